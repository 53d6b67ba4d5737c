//! What waits for the witnesses.

use kedge_core::{format::Format, ids::IncarnationId, witnesses::Witness};
use kedge_registry::admin::{Action, Answer};

use crate::{
    orders::create,
    revocations::{instance, with_app},
    trust::certification,
    world::World,
};

#[test]
fn an_order_is_done_only_once_the_witnesses_know_of_it() {
    for action in [create(&["later"]), Action::Revoke(instance("thief"))] {
        let mut world = with_app(3);
        world.name_witnesses();
        let off = std::mem::take(&mut world.witnesses);
        let order = world.draft(action);
        let order = world.keys.endorse(order);
        let answer = world.submit(&order, 5);
        let waits = matches!(&answer, Answer::Pending(why) if why.contains("witnesses"));
        assert!(waits, "{answer:?}");
        world.witnesses = off;
        assert!(matches!(world.submit(&order, 2), Answer::Done { .. }));
    }
}

/// Only they can tell of a group that the admins have formed in its place.
#[test]
fn after_a_gap_nothing_is_served_before_the_witnesses_have_answered() {
    let mut world = World::serving(3);
    world.name_witnesses();
    (0..2).for_each(|slot| world.kill_replica(slot));
    world.run(5000);
    let branches = world.view().branches.0.len();
    let off = std::mem::take(&mut world.witnesses);
    world.start_replica(4);
    world.until(3000, |it| it.view().branches.0.len() > branches);
    world.run(5000);
    assert!(world.status().witnesses.are_awaited);
    assert_eq!(world.sequencer(), None);
    world.witnesses = off;
    world.await_anchors(3000);
}

#[test]
fn the_format_rises_only_once_every_witness_reads_it() {
    let mut world = World::at_format(3, Format::V7).with_members(3);
    world.old_witness = Some(IncarnationId([2; 32]));
    world.name_witnesses();
    let raise = || Action::RaiseFormat(Format::V8);
    world.must_refuse(raise(), "is silent, or can't read format 8");
    // This one gets its former release back.
    world.old_witness = Some(IncarnationId([3; 32]));
    world.run(3000);
    world.must_refuse(raise(), "is silent, or can't read format 8");
    world.old_witness = None;
    world.run(1000);
    world.must(raise());
    assert_eq!(world.view().format, Format::V8);
}

#[test]
fn no_witness_is_named_that_cannot_read_the_format() {
    let mut world = World::serving(3);
    world.name_witnesses();
    let ids = [1, 2, 4].map(|it| IncarnationId([it; 32]));
    let new = kedge_witness::Witness::new(Default::default());
    world.witnesses.insert(ids[2], new);
    world.old_witness = Some(ids[2]);
    let address = || "host:1".into();
    let members = ids.map(|id| Witness {
        id,
        address: address(),
    });
    let order = world.draft(Action::SetWitnesses(members.into()));
    let order = world.keys.endorse(order);
    let answer = world.submit(&order, 5);
    let waits = matches!(&answer, Answer::Pending(why) if why.contains("its release"));
    assert!(waits, "{answer:?}");
    world.old_witness = None;
    assert!(matches!(world.submit(&order, 5), Answer::Done { .. }));
}

#[test]
fn a_certificate_is_given_only_once_the_witnesses_know_of_its_entry() {
    let mut world = World::serving(3);
    world.name_witnesses();
    let order = certification(&mut world);
    let off = std::mem::take(&mut world.witnesses);
    let answer = world.submit(&order, 5);
    let waits = matches!(&answer, Answer::Pending(why) if why.contains("witnesses"));
    assert!(waits, "{answer:?}");
    world.witnesses = off;
    assert!(matches!(world.submit(&order, 2), Answer::MayCertify(..)));
}
