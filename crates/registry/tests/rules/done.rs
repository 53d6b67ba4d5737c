//! "Done" is true, and what has ended stays ended, in whichever history the registry goes on.

use kedge_core::{
    ended::Ending,
    format::Format,
    ids::{AppId, Hash},
    login::{Petition, Publication, Ruling},
    policy::{ClientId, ClientUri},
    session::{ToNode, ToRegistry},
};
use kedge_registry::admin::*;

use crate::{
    branches::{Snapshot, go_back, snapshot, write_up_to},
    foundings::keep,
    orders::create,
    proposals::{add_issuer, one_key, propose, refusal},
    recovery::{await_done, disks, restart_from},
    revocations::{instance, with_app},
    vault::open,
    world::World,
};

#[test]
fn an_epoch_that_the_replicas_have_lost_is_not_saved_by_a_higher_one() {
    for goes_back in [false, true] {
        let mut world = with_app(3);
        world.run(1000);
        world.stop_nodes(0..3);
        let old = disks(&world);
        let Answer::Done { epoch, .. } = world.order(Action::Revoke(instance("thief"))) else {
            panic!("it is not in force");
        };
        world.run(500);
        let logs = if goes_back { old } else { disks(&world) };
        restart_from(&mut world, logs);
        (0..3).for_each(|node| drop(world.reboot(node)));
        world.await_anchors(10_000);
        let present = world.view().epoch;
        world.script(0..3, |it| it.saved_epoch = present);
        world.run(2000);
        match world.call(Call::Saved(epoch.into())) {
            Answer::Saved(true) => assert!(!goes_back),
            Answer::Refused(_) => assert!(goes_back),
            other => panic!("{other:?}"),
        }
    }
}

#[test]
fn a_nodes_epoch_of_a_lost_history_saves_nothing() {
    let mut world = with_app(3);
    world.stop_nodes(0..3);
    let (old, epoch) = (disks(&world), world.view().epoch);
    restart_from(&mut world, old);
    (0..3).for_each(|node| drop(world.reboot(node)));
    world.await_anchors(10_000);
    let since = world.view().branches.since_epoch();
    for (saved, counts) in [(since - 1, false), (since, true)] {
        world.script(0..3, |it| it.saved_epoch = saved);
        world.run(2000);
        let answer = world.call(Call::Saved(epoch.into()));
        assert_eq!(matches!(answer, Answer::Saved(true)), counts, "{answer:?}");
    }
}

#[test]
fn a_tokens_lost_end_is_not_kept_by_marks_from_before_its_repeat() {
    let mut world = World::serving(3);
    world.must(open(900));
    let token = Ending {
        series: world.view().token_series().unwrap(),
        minute: world.stamp().time_ms / 60_000 + 15,
        app: AppId::default(),
        id: [7; 8],
    };
    let end = |world: &mut World| {
        world.process(0).unwrap().end_token(token);
        world.until(2000, |it| it.view().has_ended(&token));
        world.view().epoch
    };
    world.run(1000);
    world.stop_nodes(0..3);
    let old = disks(&world);
    let lost = end(&mut world);
    restart_from(&mut world, old);
    (0..3).for_each(|node| drop(world.reboot(node)));
    world.await_anchors(10_000);
    let marked = world.view().epoch;
    world.script(0..3, |it| it.marked_epoch = marked);
    end(&mut world);
    world.run(2000);
    let petition = Box::new(Petition::IsEndKept(token, lost.into()));
    world.send(0, ToRegistry::Petition(1, petition));
    world.run(500);
    let ruling = world.nodes[0].boot.heard.iter().find_map(|it| match it {
        ToNode::Ruling(1, ruling) => Some(matches!(**ruling, Ruling::EndKept(true))),
        _ => None,
    });
    assert_eq!(ruling, Some(false));
}

#[test]
fn the_witnesses_learn_of_a_publication_whenever_the_last_write_comes() {
    let mut world = with_app(3);
    world.must(add_issuer("ci", 0));
    world.name_witnesses();
    let uri = ClientUri::parse("oidc://ci/keeper").unwrap();
    let mut keeper = world.view().policy.callers_with(uri).next().unwrap();
    for round in 1..=20u8 {
        let (actions, version) = (world.status().actions, u64::from(round));
        keeper.chain.anchor = Some(ClientId([round - 1; 8]));
        let file = Publication {
            ca: keeper.ca,
            keeper: keeper.clone(),
            anchors: one_key(round),
            as_of_ms: version,
            copy: Default::default(),
        };
        (world.version, world.written) = (Some(version), version);
        world.run(10 * version);
        world.process(0).unwrap().publish(file.into());
        world.run(2000 - 10 * version);
        for witness in world.witnesses.values_mut() {
            let note = witness.stored().note.as_ref().unwrap().unverified();
            assert_eq!((note.actions, note.written.version), (actions + 1, version));
        }
    }
}

/// With Vault's port open.
fn with_a_snapshot(format: Format, has_witnesses: bool) -> (World, Snapshot) {
    let mut world = World::at_format(5, format).with_members(3);
    world.must(open(900));
    if has_witnesses {
        world.name_witnesses();
    }
    write_up_to(&mut world, 10);
    let old = snapshot(&world);
    write_up_to(&mut world, 20);
    (world, old)
}

#[test]
fn two_recoveries_that_begin_one_era_share_no_token_and_no_proposal() {
    let (mut world, old) = with_a_snapshot(Format::NEWEST, false);
    let recover = |world: &mut World| {
        go_back(world, &old, 0..3);
        let order = world.recovery(|_| {});
        await_done(world, &order);
        world.view()
    };
    let first = recover(&mut world);
    let withdrawn = propose(&mut world, create(&["later"]));
    world.must(Action::Withdraw(withdrawn.statement.hash()));
    let second = recover(&mut world);
    assert_eq!(first.era, second.era);
    assert_ne!(first.token_series(), second.token_series());
    assert_eq!(refusal(&mut world, &withdrawn).unwrap(), CHANGED_SINCE);
    let fresh = propose(&mut world, create(&["later"]));
    assert_eq!(refusal(&mut world, &fresh), None);
}

#[test]
fn a_recovery_begins_a_later_era_than_the_witnesses_know_of() {
    let (mut world, old) = with_a_snapshot(Format::V7, true);
    let [first, second] = [(); 2].map(|()| {
        go_back(&mut world, &old, 0..3);
        keep(&mut world, 0);
        world.view()
    });
    assert!(first.era < second.era);
    assert_ne!(first.token_series(), second.token_series());
}

#[test]
fn the_raise_ends_no_token_and_no_proposal_of_a_cluster_that_was_recovered() {
    let (mut world, _) = with_a_snapshot(Format::V7, false);
    let order = world.recovery(|_| {});
    await_done(&mut world, &order);
    world.script(0..3, |it| it.anchors = true);
    let series = world.view().token_series();
    let proposal = propose(&mut world, Action::AllowRelease(Hash([5; 32])));
    world.must(Action::RaiseFormat(Format::V8));
    assert_eq!(world.view().token_series(), series);
    assert_eq!(refusal(&mut world, &proposal), None);
}
