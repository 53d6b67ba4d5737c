//! An order's preview is its plan, and every proposal names the state that it was made against.

use kedge_core::{
    custody::CustodyChange, format::Format, ids::NodeId, policy::Quota, roots::RootChange,
};
use kedge_registry::admin::{Action, Answer, Call, Outlook, Revocation, SetTime};

use crate::{orders::create, world::World};

fn preview(world: &mut World, action: &Action) -> Outlook {
    match world.call(Call::Foresee(Box::new(action.clone()))) {
        Answer::Foreseen(outlook) => outlook,
        other => panic!("{other:?}"),
    }
}

#[test]
fn no_proposal_is_carried_out_without_a_basis() {
    for format in [Format::OLDEST, Format::NEWEST] {
        let mut world = World::at_format(3, format).with_members(4);
        let (node, platform) = (world.slot(3).unwrap().node, NodeId([7; 16]));
        let (cluster_ms, clock_ms) = (world.stamp().time_ms, world.unix_ms());
        let before = world.ask_status().actions;
        for action in [
            Action::ReplaceReplica { slot: 0, platform },
            Action::Remove(vec![node]),
            Action::RemoveWithLoss(vec![node]),
            Action::CancelRemoval,
            Action::SetTime(SetTime {
                cluster_ms,
                clock_ms,
            }),
            Action::Prune { clock_ms },
            Action::Rotate,
            Action::Custody(CustodyChange::Roots(RootChange::Order)),
            Action::SetMinNodes(2),
            create(&["pay"]),
        ] {
            let mut order = world.draft(action.clone());
            order.basis = None;
            let answer = world.submit(&world.keys.endorse(order), 5);
            let is_refused =
                matches!(&answer, Answer::Refused(why) if why.contains("made against"));
            assert!(is_refused, "{action} at format {format}: {answer:?}");
        }
        assert_eq!(world.ask_status().actions, before);
    }
}

#[test]
fn a_preview_gives_the_refusal_that_the_order_gets() {
    let mut world = World::serving(3);
    let (pay, stranger) = (|| "pay".parse().unwrap(), NodeId([7; 16]));
    for (action, is_refused) in [
        (Action::SetQuota(pay(), Quota::default()), true),
        (create(&["pay"]), false),
        (Action::SetQuota(pay(), Quota::default()), false),
        (Action::Restore(Revocation::App(pay())), true),
        (Action::Revoke(Revocation::App(pay())), false),
        (create(&["pay"]), true),
        (Action::Restore(Revocation::App(pay())), false),
        (Action::Retire(pay(), 3, true), true),
        (Action::Remove(vec![stranger]), true),
        (Action::SetMinNodes(0), true),
        (Action::RaiseFormat(Format::NEWEST), false),
    ] {
        let refusal = preview(&mut world, &action).refusal;
        assert_eq!(refusal.is_some(), is_refused, "{action}: {refusal:?}");
        match refusal {
            Some(why) => world.must_refuse(action, &why),
            None => world.must(action),
        }
    }
}

#[test]
fn a_preview_is_written_in_the_clusters_format() {
    let mut world = World::at_format(3, Format::OLDEST);
    let outlook = preview(&mut world, &Action::SetMinNodes(0));
    assert!(Format::needed_by(&outlook) <= Format::OLDEST);
}
