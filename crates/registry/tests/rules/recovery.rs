mod absent;
mod claims;
mod epochs;
mod minutes;

use kedge_core::{
    genesis::Genesis, log::Header, session::TermEnd, status::Refusal, trust::Endorsed,
    view::SecretState,
};
use kedge_registry::admin::*;

use crate::{
    foundings::{keep, waits_for_a_name},
    orders::{create, replace_admins},
    revocations::{admits, instance},
    world::{World, block},
};

pub fn disks(world: &World) -> Vec<Vec<u8>> {
    world.replicas.iter().map(|it| it.disk.clone()).collect()
}

pub fn restart_from(world: &mut World, disks: Vec<Vec<u8>>) {
    (0..5).for_each(|slot| world.kill_replica(slot));
    for (slot, disk) in disks.into_iter().enumerate() {
        world.replicas[slot].disk = disk;
        world.start_replica(slot);
    }
    world.run(4000);
}

#[track_caller]
pub fn await_done(world: &mut World, order: &Endorsed<Order>) {
    let answer = world.submit(order, 40);
    assert!(matches!(answer, Answer::Done { .. }), "{answer:?}");
}

#[track_caller]
pub fn stays_pending(world: &mut World, order: &Endorsed<Order>, because: &str) {
    let answer = world.submit(order, 40);
    assert!(
        matches!(&answer, Answer::Pending(why) if why.contains(because)),
        "{answer:?}"
    );
}

/// Has a recovery show its loss, and agrees to that.
#[track_caller]
pub fn accept_named_loss(world: &mut World) -> Loss {
    let (order, era) = (world.recovery(|it| it.accept_loss = true), world.view().era);
    let Answer::WouldLose(loss) = world.submit(&order, 40) else {
        panic!("no loss was shown");
    };
    let version = loss.version + 1;
    let order =
        world.recovery(|it| (it.accept_loss, it.told) = (true, Some(Loss { version, ..loss })));
    assert!(matches!(world.submit(&order, 40), Answer::WouldLose(again) if again == loss));
    assert_eq!(world.view().era, era);
    let order = world.recovery(|it| (it.accept_loss, it.told) = (true, Some(loss)));
    await_done(world, &order);
    loss
}

pub fn highest_tip(world: &World) -> Header {
    let tips = world.nodes.iter().filter_map(|it| it.tip.clone());
    tips.max_by_key(|it| (it.term, it.height)).unwrap()
}

#[test]
fn a_revocation_outlasts_a_power_loss_with_a_minority_rolled_back() {
    let mut world = World::serving(4);
    let old = disks(&world);
    world.must(Action::Revoke(Revocation::Node(world.nodes[3].id())));
    world.run(500);
    let mut disks = disks(&world);
    (disks[0], disks[3]) = (old[0].clone(), Vec::new());
    (0..4).for_each(|node| drop(world.reboot(node)));
    restart_from(&mut world, disks);
    world.await_anchors(3000);
    assert_eq!(
        (world.denial(3), world.view().era),
        (Some(Refusal::Revoked), 0)
    );
}

#[test]
fn a_registry_that_was_rolled_back_whole_is_rebuilt_from_the_nodes() {
    for nodes_reboot in [false, true] {
        let mut world = World::serving(4);
        let old = disks(&world);
        world.add_nodes(2);
        world.until(10_000, |it| it.members() == 6);
        world.must(create(&["a"]));
        world.must(Action::Revoke(Revocation::Node(world.nodes[1].id())));
        world.run(2000);
        let (seen, secret) = (world.stamp(), world.view().secret);
        let stale = world.draft(Action::SetMinNodes(1));
        world.script(0..6, |it| it.anchors = false);
        restart_from(&mut world, old);
        assert!(world.nodes[0].boot.is_rolled_back);
        if nodes_reboot {
            world.stop_nodes(0..6);
        }
        let order = world.recovery(|_| {});
        if nodes_reboot {
            stays_pending(&mut world, &order, "shown their view");
            (0..6).for_each(|node| drop(world.reboot(node)));
        }
        await_done(&mut world, &order);

        let (stamp, view) = (world.stamp(), world.view());
        assert_eq!(
            (stamp.era, stamp.head, view.secret),
            (1, highest_tip(&world).head(), secret)
        );
        assert!(stamp.epoch > seen.epoch + 1000 && stamp.term > seen.term + 1000);
        assert_eq!((world.members(), view.policy.apps.len()), (5, 1));
        world.script(0..6, |it| it.anchors = true);
        world.await_anchors(5000);
        assert_eq!(world.denial(1), Some(Refusal::Revoked));
        assert!(!nodes_reboot || world.nodes[1].boot.keys.is_empty());
        assert!(matches!(
            world.submit(&world.keys.endorse(stale), 3),
            Answer::Refused(_)
        ));
    }
}

#[test]
fn empty_disks_need_leave_and_never_pass_for_a_new_cluster() {
    let mut world = World::serving(3);
    replace_admins(&mut world);
    world.run(1000);
    let secret = world.view().secret;
    world.stop_nodes(0..3);
    restart_from(&mut world, vec![Vec::new(); 5]);
    let order = world.recovery(|_| {});
    stays_pending(&mut world, &order, "no stored log");

    world.add_nodes(3);
    let order = world.recovery(|it| (it.accept_empty, it.accept_loss) = (true, true));
    stays_pending(&mut world, &order, "no key node has shown a view");
    assert!(world.view().slots.is_empty());
    (0..3).for_each(|node| drop(world.reboot(node)));
    await_done(&mut world, &order);
    world.until(10_000, |it| it.members() == 6);
    assert_eq!(
        (world.view().secret, world.view().policy.successions.len()),
        (secret, 1)
    );
}

#[test]
fn a_recovery_from_empty_disks_outlasts_a_group_that_dies_before_storing_anything() {
    let mut world = World::serving(3);
    let secret = world.view().secret;
    restart_from(&mut world, vec![Vec::new(); 5]);
    let order = world.recovery(|it| it.accept_empty = true);
    let session = world.session(&world.keys.admins[0]);
    world.begin_call(session, Call::Order(Box::new(order.clone())));
    let admins_replica = |it: &World| it.replicas[4].process.as_ref().unwrap().1.status();
    world.until(5000, |it| {
        admins_replica(it).replicas[4].processes[0].role != "outside"
    });
    // These are in other regions, so the first log has not reached them.
    for slot in [0, 2, 3] {
        world.start_replica(slot);
    }
    world.until(5000, |it| {
        (admins_replica(it).blocked).is_some_and(|why| why.contains("[0, 2, 3] have no stored log"))
    });
    await_done(&mut world, &order);
    world.await_anchors(5000);
    assert_eq!((world.stamp().era, world.view().secret), (1, secret));
}

#[test]
fn a_recorded_recovery_gives_no_leave_for_the_next_empty_disks() {
    let mut world = World::serving(3);
    restart_from(&mut world, vec![Vec::new(); 5]);
    let order = world.recovery(|it| it.accept_empty = true);
    await_done(&mut world, &order);
    for slot in [0, 2, 3] {
        world.replicas[slot].disk.clear();
        world.start_replica(slot);
    }
    stays_pending(&mut world, &order, "[0, 2, 3] have no stored log");
}

#[test]
fn replaced_admins_cannot_recover_a_registry_that_has_forgotten_their_heirs() {
    let mut world = World::serving(3);
    let (old, admins) = (disks(&world), world.keys.admins.clone());
    replace_admins(&mut world);
    world.run(1000);
    (world.keys.admins, world.keys.successions) = (admins, Vec::new());
    restart_from(&mut world, old);
    let order = world.recovery(|_| {});
    stays_pending(&mut world, &order, "newer admins");
}

#[test]
fn a_dead_slot_is_answered_for_only_when_named() {
    let mut world = World::serving(3);
    (0..5).for_each(|slot| world.kill_replica(slot));
    (1..5).for_each(|slot| world.start_replica(slot));
    let order = world.recovery(|_| {});
    stays_pending(&mut world, &order, "[0] do not answer");
    let order = world.recovery(|it| it.dead = vec![0]);
    await_done(&mut world, &order);
    world.await_anchors(3000);
}

#[test]
fn a_loss_is_accepted_only_when_told_to() {
    // The second is long, but from a term that ended before the head was anchored. So none of it is known to be.
    for (tip, keeps) in [
        (block(1, 2), block(1, 2)),
        (block(0, 1000), Header::genesis()),
    ] {
        let mut world = World::serving(3);
        world.script(0..3, |it| it.anchors = false);
        world.run(500);
        for node in 0..3 {
            world.nodes[node].tip = Some(tip.clone());
        }
        let order = world.recovery(|_| {});
        world.submit(&order, 2);
        (0..3).for_each(|node| drop(world.reboot(node)));
        stays_pending(&mut world, &order, "--accept-loss");
        assert_eq!(accept_named_loss(&mut world).keeps, keeps.head());
        assert_eq!(world.stamp().head, keeps.head());
    }
}

#[test]
fn a_wiped_disk_does_not_make_the_majority_that_rules_out_a_loss() {
    let mut world = World::serving(3);
    world.stop_nodes([0]);
    world.script(0..3, |it| it.anchors = false);
    world.nodes[1].tip = None;
    let order = world.recovery(|_| {});
    stays_pending(&mut world, &order, "1 of 3 members have shown their data");
    world.must_refuse(create(&["a"]), "being recovered");
    world.reboot(0);
    await_done(&mut world, &order);
}

#[test]
fn a_recovery_cannot_be_replayed() {
    let mut world = World::serving(3);
    let old = disks(&world);
    let order = world.recovery(|_| {});
    await_done(&mut world, &order);
    await_done(&mut world, &order);
    assert_eq!(world.view().era, 1);
    restart_from(&mut world, old);
    assert!(matches!(world.submit(&order, 3), Answer::Refused(why) if why.contains("stale")));
}

#[test]
fn an_absent_slots_old_disk_does_not_undo_a_recovery_from_empty_disks() {
    let mut world = World::serving(3);
    let order = world.recovery(|_| {});
    await_done(&mut world, &order);
    world.await_anchors(5000);
    world.run(60_000);
    let absent = world.replicas[4].disk.clone();
    restart_from(&mut world, vec![Vec::new(); 5]);
    world.kill_replica(4);

    let order = world.recovery(|it| (it.accept_empty, it.clock_ms) = (true, 0));
    assert!(matches!(world.submit(&order, 3), Answer::Refused(why) if why.contains("clock")));
    let order = world.recovery(|it| (it.accept_empty, it.dead) = (true, vec![4]));
    await_done(&mut world, &order);
    world.await_anchors(5000);

    let mut disks = disks(&world);
    disks[4] = absent;
    restart_from(&mut world, disks);
    world.await_anchors(5000);
    assert_eq!(world.stamp().era, 2);
}

#[test]
fn a_ca_that_is_revoked_during_a_recovery_stays_revoked() {
    let mut world = World::serving(3);
    let ca = *world.view().policy.client_cas.keys().next().unwrap();
    world.stop_nodes(0..3);
    let order = world.recovery(|_| {});
    stays_pending(&mut world, &order, "shown their view");
    world.must(Action::Revoke(Revocation::ClientCa(ca)));
    (0..3).for_each(|node| drop(world.reboot(node)));
    await_done(&mut world, &order);
    assert!(world.view().policy.client_cas.is_empty());
}

#[test]
fn a_term_from_a_rolled_back_registry_does_not_outrank_the_true_chain() {
    let mut world = World::serving(4);
    let old = disks(&world);
    world.run(2000);
    world.script(0..4, |it| it.anchors = false);
    world.run(200);
    let truth = highest_tip(&world);
    restart_from(&mut world, old);
    // This node took the old registry's word, and began a later term from an earlier head.
    world.nodes[0].tip = Some(block(truth.term + 5, truth.height));
    let order = world.recovery(|_| {});
    await_done(&mut world, &order);
    assert_eq!(world.stamp().head, truth.head());
}

/// Five members that have applied the registry's head, and its block.
pub fn at_rest() -> (World, Header) {
    let mut world = World::serving(5);
    world.script(0..5, |it| it.anchors = false);
    world.run(1000);
    let head = highest_tip(&world);
    assert_eq!(world.stamp().head, head.head());
    for node in &mut world.nodes {
        (node.tip, node.applied) = (Some(head.clone()), Some(head.head()));
    }
    (world, head)
}

/// As after a rollback to `base`: the node has stored the first block of another branch, which has landed as near as
/// is still told from a failover.
fn follow_false_term(world: &mut World, node: usize, base: &Header) -> Header {
    let (term, height) = (base.term, base.height);
    let tip = block(term + 1024, height + 1);
    world.nodes[node].tip = Some(tip.clone());
    world.nodes[node].term_ends = vec![TermEnd { term, height }];
    tip
}

#[test]
fn a_write_that_only_a_silent_node_acknowledged_outlasts_a_false_term() {
    let (mut world, base) = at_rest();
    let write = block(base.term, base.height + 1);
    follow_false_term(&mut world, 0, &base);
    for node in &mut world.nodes[1..] {
        node.applied = Some(block(base.term, base.height - 1).head());
        node.tip = Some(write.clone());
    }
    world.stop_nodes([4]);
    let order = world.recovery(|_| {});
    await_done(&mut world, &order);
    assert_eq!(world.stamp().head, write.head());
}

#[test]
fn a_minoritys_term_is_taken_unasked_only_if_it_skips_no_possible_write() {
    for holders in [0, 2] {
        let (mut world, base) = at_rest();
        let tip = follow_false_term(&mut world, 0, &base);
        world.nodes[0].applied = Some(tip.head());
        for node in &mut world.nodes[1..=holders] {
            node.tip = Some(block(base.term, base.height + 1));
        }
        if holders > 0 {
            let order = world.recovery(|_| {});
            stays_pending(&mut world, &order, "may lack acknowledged writes of term");
        }
        let order = world.recovery(|it| it.accept_loss = holders > 0);
        await_done(&mut world, &order);
        assert_eq!(world.stamp().head, tip.head());
    }
}

#[test]
fn a_term_of_another_branch_is_a_fork_however_near_it_has_landed() {
    let (mut world, base) = at_rest();
    follow_false_term(&mut world, 0, &base);
    let tip = Header {
        floor: world.view().epoch + kedge_core::branches::LEAPS.start,
        ..block(base.term + 1, base.height + 1)
    };
    (world.nodes[0].tip, world.nodes[0].applied) = (Some(tip.clone()), Some(tip.head()));
    for node in &mut world.nodes[1..=2] {
        node.tip = Some(block(base.term, base.height + 1));
    }
    let order = world.recovery(|_| {});
    stays_pending(&mut world, &order, "may lack acknowledged writes of term");
}

#[test]
fn a_minoritys_term_is_no_fork_if_one_branch_granted_it_and_the_term_before() {
    is_no_fork(|_, _| {});
}

#[test]
fn nor_if_the_registry_has_gone_back_to_before_that_term() {
    is_no_fork(|world, old| {
        world.stop_nodes(0..5);
        restart_from(world, old);
    });
}

/// `then` gets the replicas' disks from before the failover.
fn is_no_fork(then: fn(&mut World, Vec<Vec<u8>>)) {
    let mut world = World::serving(5);
    let old = disks(&world);
    world.script(0..5, |it| it.anchors = false);
    world.run(1000);
    let base = highest_tip(&world);
    for node in &mut world.nodes {
        (node.tip, node.applied) = (Some(base.clone()), Some(base.head()));
    }
    let (term, height) = (base.term, base.height);
    world.until(10_000, |it| it.stamp().term > term);
    then(&mut world, old);
    let tip = block(term + 1, height + 1);
    let first = &mut world.nodes[0];
    (first.tip, first.applied) = (Some(tip.clone()), Some(tip.head()));
    first.term_ends = vec![TermEnd { term, height }];
    for node in &mut world.nodes[1..=2] {
        node.tip = Some(block(term, height + 1));
    }
    let order = world.recovery(|_| {});
    world.submit(&order, 2);
    for node in 0..5 {
        if !world.nodes[node].is_up {
            world.reboot(node);
        }
    }
    await_done(&mut world, &order);
    assert_eq!(world.stamp().head, tip.head());
}

#[test]
fn a_term_whose_majority_rests_on_silent_members_waits_for_them() {
    let (mut world, base) = at_rest();
    let write = block(base.term, base.height + 1);
    follow_false_term(&mut world, 0, &base);
    world.stop_nodes([3, 4]);
    let order = world.recovery(|_| {});
    stays_pending(&mut world, &order, "only silent members have");
    for node in [3, 4] {
        world.nodes[node].tip = Some(write.clone());
        world.reboot(node);
    }
    await_done(&mut world, &order);
    assert_eq!(world.stamp().head, write.head());
}

#[test]
fn writes_of_a_branch_on_probation_go_unasked_only_if_every_node_shows_that_it_marked_none() {
    for is_one_silent in [false, true] {
        let (mut world, base) = at_rest();
        let same = disks(&world);
        restart_from(&mut world, same);
        let anchored = block(base.term, base.height + 1);
        let unanchored = Header {
            version: 7,
            ..block(world.stamp().term, base.height + 3)
        };
        for node in 0..4 {
            follow_false_term(&mut world, node, &base);
            world.nodes[node].tip = Some(unanchored.clone());
        }
        let last = &mut world.nodes[4];
        (last.applied, last.tip) = (Some(anchored.head()), Some(anchored.clone()));
        world.stop_nodes(is_one_silent.then_some(0));
        let order = world.recovery(|_| {});
        if is_one_silent {
            stays_pending(&mut world, &order, "may lack acknowledged writes of term");
            world.reboot(0);
        }
        await_done(&mut world, &order);
        assert_eq!(world.stamp().head, anchored.head());
    }
}

#[test]
fn an_applied_block_that_a_longer_chain_has_replaced_is_a_loss() {
    let (mut world, base) = at_rest();
    let (write, tip) = (
        block(base.term, base.height + 1),
        block(base.term + 5, base.height + 9),
    );
    for node in 0..4 {
        follow_false_term(&mut world, node, &base);
        (world.nodes[node].applied, world.nodes[node].tip) = (Some(tip.head()), Some(tip.clone()));
    }
    (world.nodes[4].applied, world.nodes[4].tip) = (Some(write.head()), Some(write));
    let order = world.recovery(|_| {});
    stays_pending(&mut world, &order, "a later term has gone on without it");
    waits_for_a_name(&mut world);
    assert_eq!(keep(&mut world, 0).unwrap().anchored, Some(base.height + 1));
    assert_eq!(world.stamp().head, tip.head());
}

#[test]
fn only_missing_writes_need_a_second_order_and_not_empty_blocks() {
    for versions in [0, 7] {
        let mut world = World::serving(3);
        let old = highest_tip(&world);
        world.version = Some(versions);
        world.run(2000);
        world.stop_nodes(0..3);
        (world.nodes[0].tip, world.nodes[0].script.anchors) = (Some(old.clone()), false);
        let order = world.recovery(|it| it.accept_loss = true);
        world.submit(&order, 2);
        world.reboot(0);
        match versions {
            0 => await_done(&mut world, &order),
            _ => assert_eq!(accept_named_loss(&mut world).versions, Some(versions)),
        }
        assert_eq!(world.stamp().head, old.head());
    }
}

#[test]
fn a_loss_waits_for_a_survivor_that_is_still_reading_its_disk() {
    let (mut world, head) = at_rest();
    world.stop_nodes(0..5);
    restart_from(&mut world, vec![Vec::new(); 5]);
    (world.nodes[0].tip, world.nodes[0].applied) = (Some(block(head.term, 1)), None);
    world.nodes[1].script.opens = false;
    (0..2).for_each(|node| drop(world.reboot(node)));
    let order = world.recovery(|it| (it.accept_empty, it.accept_loss) = (true, true));
    stays_pending(&mut world, &order, "has not yet shown its data");
    world.nodes[1].script.opens = true;
    await_done(&mut world, &order);
    assert_eq!(world.stamp().head, head.head());
}

#[test]
fn no_recovery_ends_without_a_member_that_has_a_whole_state() {
    for are_revoked in [false, true] {
        let (mut world, _) = at_rest();
        let order = world.recovery(|it| it.accept_loss = true);
        world.stop_nodes(0..5);
        world.submit(&order, 2);
        for node in 0..5 {
            match are_revoked {
                true => world.must(Action::Revoke(Revocation::Node(world.nodes[node].id()))),
                false => world.nodes[node].tip = None,
            }
            world.reboot(node);
        }
        let why = if are_revoked {
            "every member is revoked"
        } else {
            "a whole state"
        };
        stays_pending(&mut world, &order, why);
    }
}

#[test]
fn a_first_log_makes_a_second_secret_only_if_nothing_remembers_and_no_recovery_keeps_that() {
    for remembers in [true, false] {
        let world = World::with_replicas(5);
        let first_logs = disks(&world);
        let mut world = world.with_members(3);
        let first = world.view().secret;
        world.stop_nodes(0..3);
        if remembers {
            world.genesis = Genesis::Made(first.hash().unwrap());
        }
        restart_from(&mut world, first_logs);
        world.add_nodes(3);
        world.run(10_000);
        assert_eq!(world.view().secret == SecretState::Unclaimed, remembers);
        let order = world.recovery(|it| it.accept_loss = true);
        if remembers {
            stays_pending(&mut world, &order, "a view with the master secret");
        }
        world.script(0..6, |it| it.anchors = false);
        world.submit(&order, 1);
        (0..3).for_each(|node| drop(world.reboot(node)));
        if remembers {
            await_done(&mut world, &order);
            assert_eq!(world.view().secret, first);
        } else {
            stays_pending(&mut world, &order, "more than one master secret");
        }
    }
}

#[test]
fn a_first_log_does_not_refuse_to_revoke_a_client_whose_app_it_lacks() {
    let world = World::with_replicas(5);
    let first_logs = disks(&world);
    let mut world = world.with_members(3);
    world.must(create(&["pay"]));
    world.run(1000);
    world.stop_nodes(0..3);
    world.genesis = Genesis::Made(world.view().secret.hash().unwrap());
    restart_from(&mut world, first_logs);
    let revocation = world.draft(Action::Revoke(instance("thief")));
    let revocation = world.keys.endorse(revocation);
    stays_pending(&mut world, &revocation, "once `kedge recover` has begun");
    let recovery = world.recovery(|_| {});
    world.submit(&recovery, 3);
    await_done(&mut world, &revocation);
    (0..3).for_each(|node| drop(world.reboot(node)));
    await_done(&mut world, &recovery);
    assert!(!admits(&world, "thief") && admits(&world, "other"));
}

#[test]
fn a_revoked_member_counts_as_one_that_has_not_answered() {
    let mut world = World::serving(3);
    world.must(Action::Revoke(Revocation::Node(world.nodes[0].id())));
    world.script(0..3, |it| it.anchors = false);
    world.run(1000);
    world.nodes[1].tip = None;
    let order = world.recovery(|_| {});
    stays_pending(&mut world, &order, "1 of 3 members have shown their data");
}

#[test]
fn a_longer_chain_from_an_earlier_era_does_not_hide_the_loss_of_this_ones() {
    for one_is_current in [false, true] {
        let (mut world, base) = at_rest();
        let order = world.recovery(|it| it.accept_loss = true);
        await_done(&mut world, &order);
        world.script(0..5, |it| it.anchors = true);
        world.await_anchors(5000);
        world.script(0..5, |it| it.anchors = false);
        world.run(1000);
        let (head, given_up) = (highest_tip(&world), block(base.term, base.height + 1000));
        assert_eq!(world.stamp().head, head.head());
        for node in &mut world.nodes {
            (node.applied, node.tip) = (Some(given_up.head()), Some(given_up.clone()));
        }
        if one_is_current {
            // Another history's terms may be the higher.
            world.nodes[1].tip = Some(block(head.term + 1, given_up.height + 1));
            let (mut tip, node) = (block(head.term, head.height + 1), &mut world.nodes[0]);
            tip.version = head.version;
            (node.applied, node.tip) = (Some(head.head()), Some(tip));
        }
        let order = world.recovery(|_| {});
        if one_is_current {
            await_done(&mut world, &order);
            assert_eq!(world.stamp().head.height, head.height + 1);
            continue;
        }
        stays_pending(&mut world, &order, "--accept-loss");
        let loss = keep(&mut world, 0).unwrap();
        assert_eq!(
            (loss.keeps, loss.anchored),
            (given_up.head(), Some(head.height))
        );
    }
}

#[test]
fn unanchored_blocks_of_an_earlier_era_do_not_compete_whatever_their_term() {
    let (mut world, base) = at_rest();
    let order = world.recovery(|_| {});
    await_done(&mut world, &order);
    world.script(0..5, |it| it.anchors = true);
    world.await_anchors(5000);
    world.script(0..5, |it| it.anchors = false);
    world.run(1000);
    let head = highest_tip(&world);
    let mut left_out = block(head.term + 1, head.height + 1000);
    left_out.version = base.version + 4;
    for node in &mut world.nodes[1..] {
        (node.applied, node.tip) = (Some(base.head()), Some(left_out.clone()));
    }
    let order = world.recovery(|_| {});
    await_done(&mut world, &order);
    assert_eq!(world.stamp().head, head.head());
}

#[test]
fn a_shown_loss_covers_the_versions_that_a_later_term_gave_out_again() {
    let (mut world, base) = at_rest();
    let order = world.recovery(|_| {});
    await_done(&mut world, &order);
    world.script(0..5, |it| it.anchors = true);
    world.await_anchors(5000);
    world.script(0..5, |it| it.anchors = false);
    world.run(1000);
    let mut never_anchored = block(base.term, base.height + 1);
    never_anchored.version = base.version + 4;
    for node in &mut world.nodes {
        (node.applied, node.tip) = (Some(base.head()), Some(never_anchored.clone()));
    }
    let loss = accept_named_loss(&mut world);
    assert_eq!((loss.keeps, loss.version), (base.head(), base.version));
}

/// Two replicas each hold one while a third is silent, and either may reach the leader first.
#[test]
fn an_earlier_recovery_does_not_take_the_place_of_a_later_one() {
    let mut world = World::serving(3);
    world.stop_nodes(0..3);
    world.kill_replica(4);
    let earlier = world.recovery(|it| (it.accept_loss, it.dead) = (true, vec![4]));
    world.start_replica(4);
    world.run(3000);
    let later = world.recovery(|_| {});
    world.submit(&later, 3);
    world.kill_replica(4);
    world.run(3000);
    let answer = world.submit(&earlier, 10);
    let is_refused = matches!(&answer, Answer::Refused(why) if why.contains("a later"));
    assert!(is_refused, "{answer:?}");

    // One that is made in sight of the other counts, whatever its clock.
    let order = world.recovery(|it| {
        (it.accept_loss, it.dead) = (true, vec![4]);
        it.clock_ms -= 3_600_000;
    });
    (0..3).for_each(|node| drop(world.reboot(node)));
    await_done(&mut world, &order);
}

#[test]
fn no_fast_clock_keeps_an_accepted_loss_against_a_plain_recovery() {
    let mut world = World::serving(3);
    world.stop_nodes(0..3);
    world.kill_replica(4);
    let plain = world.recovery(|it| it.dead = vec![4]);
    world.start_replica(4);
    world.run(3000);
    let fast = world.recovery(|it| (it.accept_loss, it.clock_ms) = (true, it.clock_ms + 60_000));
    world.submit(&fast, 3);
    world.kill_replica(4);
    world.run(3000);
    let answer = world.submit(&plain, 10);
    assert!(!matches!(answer, Answer::Refused(_)), "{answer:?}");
    let note = world.status().recovery.unwrap();
    assert!(
        note.contains("or run `kedge recover --accept-loss --dead 4`"),
        "{note}"
    );
}

#[test]
fn nor_does_it_follow_one_that_has_ended() {
    let mut world = World::serving(3);
    world.kill_replica(4);
    let earlier = world.recovery(|it| (it.accept_loss, it.dead) = (true, vec![4]));
    world.start_replica(4);
    world.run(3000);
    let later = world.recovery(|_| {});
    await_done(&mut world, &later);
    world.kill_replica(4);
    world.run(3000);
    let answer = world.submit(&earlier, 10);
    let is_refused = matches!(&answer, Answer::Refused(why) if why.contains("a later"));
    assert!(is_refused, "{answer:?}");
}

#[test]
fn nor_one_that_has_ended_beside_a_slow_clock() {
    let mut world = World::serving(3);
    world.replicas[1].shift.1 = -300_000;
    world.kill_replica(4);
    let earlier = world.recovery(|it| (it.accept_loss, it.dead) = (true, vec![4]));
    world.start_replica(4);
    world.run(3000);
    let later = world.recovery(|_| {});
    await_done(&mut world, &later);
    world.kill_replica(4);
    world.run(3000);
    let answer = world.submit(&earlier, 10);
    assert!(matches!(answer, Answer::Refused(_)), "it is carried out");
}
