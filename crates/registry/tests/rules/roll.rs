//! Who must be heard after a cold start, and in a recovery.

pub mod ends;
mod past;

use kedge_core::{
    format::Format,
    ids::NodeId,
    session::{Links, ToNode, ToRegistry},
};
use kedge_registry::admin::{Action, Answer, Logbook, Revocation};

use crate::{
    branches::write_up_to,
    recovery::{await_done, disks, restart_from, stays_pending},
    world::World,
};

/// Every server stops. The replicas come back, and so many of the nodes.
fn power_cut(world: &mut World, returning: usize) {
    world.stop_nodes(0..world.nodes.len());
    restart_replicas(world);
    (0..returning).for_each(|node| drop(world.reboot(node)));
    world.run(5000);
}

fn restart_replicas(world: &mut World) {
    let same = disks(world);
    restart_from(world, same);
}

#[track_caller]
fn waits_for(world: &mut World, node: usize) -> NodeId {
    world.run(5000);
    let node = world.nodes[node].id();
    assert_eq!(world.ask_status().awaited(), [node]);
    assert_eq!(world.sequencer(), None);
    node
}

#[test]
fn a_power_cut_ends_once_every_member_has_answered_even_with_an_empty_disk() {
    for format in [Format::OLDEST, Format::NEWEST] {
        let mut world = World::at_format(5, format).with_members(3);
        power_cut(&mut world, 2);
        let node = waits_for(&mut world, 2);
        let mut status = world.ask_status();
        assert!(Format::needed_by(&status) <= format);
        status.blocked = Some("advice that names nobody".into());
        assert_eq!(status.awaited() == [node], format >= Format::V8);
        world.nodes[2].view = None;
        world.reboot(2);
        world.await_anchors(3000);
    }
}

/// No old disks name those two under a lower minimum.
fn five_of_which_two_joined_after(minimum: Action) -> World {
    let mut world = World::serving(3);
    world.must(minimum);
    world.add_nodes(2);
    world.until(15_000, |it| it.members() == 5);
    world.run(1000);
    world
}

#[test]
fn replicas_restart_by_themselves_while_most_members_run_on() {
    let mut world = five_of_which_two_joined_after(Action::DropSilentAbove(4));
    world.stop_nodes(3..5);
    for _ in 0..2 {
        restart_replicas(&mut world);
        world.await_anchors(3000);
    }
}

/// The two are a majority of the minimum, and could have gone on alone. Release 0.6.0 did not wait.
#[test]
#[should_panic(expected = "it waits for the two")]
fn known_issue_replicas_that_restart_wait_for_two_dead_members_of_five() {
    let mut world = World::serving(5);
    world.must(Action::DropSilentAbove(3));
    world.stop_nodes(3..5);
    restart_replicas(&mut world);
    world.run(3000);
    assert!(world.status().awaited().is_empty(), "it waits for the two");
}

#[test]
fn half_of_them_are_too_few() {
    let mut world = World::serving(4);
    world.stop_nodes(2..4);
    restart_replicas(&mut world);
    world.reboot(2);
    waits_for(&mut world, 3);
    // Nor has that boot run on since the registry was last beyond doubt.
    restart_replicas(&mut world);
    waits_for(&mut world, 3);
}

#[test]
fn an_answer_counts_for_one_cold_start() {
    let mut world = World::serving(3);
    power_cut(&mut world, 3);
    world.await_anchors(3000);
    power_cut(&mut world, 2);
    waits_for(&mut world, 2);
}

#[test]
fn only_an_accepted_loss_excuses_a_member() {
    let mut world = World::serving(5);
    power_cut(&mut world, 4);
    let node = waits_for(&mut world, 4);
    world.must(Action::Revoke(Revocation::Node(node)));
    world.must(Action::Remove(vec![node]));
    waits_for(&mut world, 4);
    world.must(Action::RemoveWithLoss(vec![node]));
    world.await_anchors(3000);
}

#[test]
fn a_member_that_was_revoked_before_is_not_waited_for() {
    let mut world = World::serving(3);
    world.must(Action::Revoke(Revocation::Node(world.nodes[2].id())));
    world.run(1000);
    power_cut(&mut world, 2);
    world.await_anchors(3000);
    assert!(world.is_member(2));
}

#[test]
fn a_standing_excuse_ends_this_wait_and_later_ones_until_it_is_cancelled() {
    let mut world = World::serving(3);
    power_cut(&mut world, 2);
    world.excuse_the_absent();
    world.await_anchors(3000);
    power_cut(&mut world, 2);
    world.await_anchors(3000);
    world.must(Action::ExcuseAbsent(false));
    world.run(1000);
    power_cut(&mut world, 2);
    waits_for(&mut world, 2);
}

#[test]
fn a_plain_recovery_waits_for_the_same_members() {
    for comes_back in [true, false] {
        let mut world = World::serving(3);
        power_cut(&mut world, 0);
        let (mut order, node) = (world.recovery(|_| {}), world.nodes[2].id());
        world.submit(&order, 3);
        (0..2).for_each(|node| drop(world.reboot(node)));
        stays_pending(&mut world, &order, &format!("start {node:.8}"));
        match comes_back {
            true => drop(world.reboot(2)),
            false => order = world.recovery(|it| it.accept_loss = true),
        }
        await_done(&mut world, &order);
        world.await_anchors(5000);
    }
}

#[test]
fn a_pending_removal_does_not_stop_a_majority_that_runs_on() {
    let mut world = World::serving(3);
    world.stop_nodes([2]);
    world.must(Action::Remove(vec![world.nodes[0].id()]));
    restart_replicas(&mut world);
    world.await_anchors(3000);
}

#[test]
fn a_member_with_a_revoked_release_is_waited_for_only_while_it_is_off() {
    let (mut world, release) = (World::serving(3), kedge_core::ids::Hash([9; 32]));
    world.nodes[2].release = world.keys.release(release);
    world.reboot(2);
    world.run(3000);
    world.must(Action::Revoke(Revocation::Release(release)));
    world.run(3000);
    power_cut(&mut world, 2);
    waits_for(&mut world, 2);
    world.reboot(2);
    world.await_anchors(3000);
}

#[test]
fn a_proposal_to_give_a_member_up_lapses_at_the_next_cold_start() {
    let mut world = World::serving(3);
    power_cut(&mut world, 2);
    let order = world.draft(Action::RemoveWithLoss(vec![world.nodes[2].id()]));
    world.reboot(2);
    world.await_anchors(3000);
    power_cut(&mut world, 2);
    let answer = world.submit(&world.keys.endorse(order), 5);
    assert!(matches!(answer, Answer::Refused(_)), "{answer:?}");
}

#[test]
fn a_member_that_shows_a_recovery_only_its_view_has_not_answered() {
    let mut world = World::serving(3);
    power_cut(&mut world, 0);
    world.kill_replica(0);
    let (order, node) = (world.recovery(|it| it.dead = vec![0]), world.nodes[2].id());
    world.submit(&order, 10);
    world.script([2], |it| it.opens = false);
    (0..3).for_each(|node| drop(world.reboot(node)));
    stays_pending(&mut world, &order, &format!("start {node:.8}"));
    stays_pending(&mut world, &order, "`kedge recover --accept-loss --dead 0`");
}

#[test]
fn old_disks_bring_back_a_cancelled_removal_without_its_excuse() {
    let mut world = World::serving(3);
    world.script(0..3, |it| it.anchors = false);
    world.must(Action::RemoveWithLoss(vec![world.nodes[2].id()]));
    let old = disks(&world);
    world.must(Action::CancelRemoval);
    world.script(0..3, |it| it.anchors = true);
    world.await_anchors(5000);
    world.stop_nodes(0..3);
    restart_from(&mut world, old);
    for node in 0..2 {
        world.nodes[node].view = None;
        world.reboot(node);
    }
    let node = waits_for(&mut world, 2);
    world.must(Action::RemoveWithLoss(vec![node]));
    world.await_anchors(3000);
}

#[test]
fn the_first_sequencer_after_a_cold_start_has_the_latest_stored_write() {
    for (holder, is_excused) in [(0, false), (1, false), (2, false), (1, true), (2, true)] {
        let mut world = World::serving(3);
        if is_excused {
            world.excuse_the_absent();
        }
        world.script([0], |it| it.tail_version = Some(7));
        world.script([holder], |it| {
            (it.tail_version, it.opens) = (Some(8), false)
        });
        power_cut(&mut world, 3);
        assert_eq!(world.sequencer(), None, "one has yet to read its disk");
        world.script([holder], |it| it.opens = true);
        world.until(3000, |it| it.sequencer().is_some());
        assert_eq!(world.sequencer(), Some(holder));
    }
}

#[test]
fn a_member_that_restarts_leads_only_by_what_it_tells_anew() {
    let mut world = World::serving(3);
    world.script([0], |it| (it.tail_version, it.opens) = (Some(7), false));
    world.script([2], |it| it.tail_version = Some(8));
    power_cut(&mut world, 3);
    world.script([2], |it| {
        (it.tail_version, it.answers_roll_calls) = (None, false)
    });
    world.reboot(2);
    world.script([0], |it| it.opens = true);
    world.run(3000);
    assert_eq!(world.sequencer(), None);
    world.script([2], |it| it.answers_roll_calls = true);
    world.until(3000, |it| it.sequencer().is_some());
    assert_eq!(world.sequencer(), Some(0));
}

#[test]
fn a_holder_that_restarts_and_never_answers_again_is_named_and_can_be_excused() {
    for is_removed in [false, true] {
        let mut world = World::serving(3);
        world.script([0], |it| it.opens = false);
        world.script([2], |it| it.tail_version = Some(8));
        power_cut(&mut world, 3);
        world.script([2], |it| it.answers_roll_calls = false);
        world.reboot(2);
        world.script([0], |it| it.opens = true);
        let node = waits_for(&mut world, 2);
        match is_removed {
            true => world.must(Action::RemoveWithLoss(vec![node])),
            false => world.excuse_the_absent(),
        }
        world.await_anchors(15_000);
    }
}

#[test]
fn a_store_that_never_opens_holds_up_a_cold_start_until_it_is_excused() {
    let mut world = World::serving(3);
    world.script([2], |it| it.opens = false);
    power_cut(&mut world, 3);
    world.run(15_000);
    waits_for(&mut world, 2);
    world.excuse_the_absent();
    world.await_anchors(15_000);
}

#[test]
fn nothing_is_read_before_a_stored_write_is_anchored_again() {
    for tail_version in [None, Some(7)] {
        let mut world = World::serving(3);
        write_up_to(&mut world, 10);
        world.script(0..3, |it| {
            (it.reaches_all, it.disk_fails, it.anchors) = (true, true, false)
        });
        world.script([2], |it| it.tail_version = tail_version);
        power_cut(&mut world, 3);
        assert_eq!(has_read(&world), Some(tail_version.is_none()));
    }
}

/// `None` if node 0 may not even derive.
fn has_read(world: &World) -> Option<bool> {
    let reads = world.nodes[0].boot.heard.iter().filter_map(|it| match it {
        ToNode::Reach(it) => Some(!it.is_for_keys_only),
        _ => None,
    });
    reads.max()
}

/// Each could come back with a tail, and lead with it.
#[test]
fn no_read_goes_ahead_of_the_first_anchor_without_a_members_word() {
    for how in ["standing excuse", "accepted loss", "revoked"] {
        let mut world = World::serving(3);
        let node = world.nodes[2].id();
        write_up_to(&mut world, 10);
        match how {
            "standing excuse" => world.excuse_the_absent(),
            "revoked" => world.must(Action::Revoke(Revocation::Node(node))),
            _ => {}
        }
        world.run(1000);
        world.script(0..3, |it| {
            (it.reaches_all, it.disk_fails, it.anchors) = (true, true, false)
        });
        power_cut(&mut world, 2);
        if how == "accepted loss" {
            world.must(Action::RemoveWithLoss(vec![node]));
        }
        world.run(60_000);
        assert_eq!(has_read(&world), Some(false), "{how}");
        world.script(0..2, |it| (it.disk_fails, it.anchors) = (false, true));
        world.await_anchors(5000);
    }
}

/// Another member may have taken that tail, and be yet to say so.
#[test]
fn no_read_goes_ahead_of_the_first_anchor_once_a_tail_was_told_of() {
    let mut world = World::serving(3);
    write_up_to(&mut world, 10);
    world.script(0..3, |it| {
        (it.reaches_all, it.disk_fails, it.anchors) = (true, true, false)
    });
    world.script([2], |it| it.tail_version = Some(7));
    power_cut(&mut world, 3);
    world.script([2], |it| it.tail_version = None);
    world.run(5000);
    assert_eq!(has_read(&world), Some(false));
}

#[test]
fn stores_that_all_open_slowly_are_waited_for_and_named() {
    for is_excused in [false, true] {
        let mut world = World::serving(3);
        if is_excused {
            world.excuse_the_absent();
        }
        world.script(0..3, |it| (it.tail_version, it.opens) = (Some(7), false));
        world.script([2], |it| it.tail_version = Some(8));
        power_cut(&mut world, 3);
        world.run(60_000);
        assert_eq!(world.ask_status().awaited().len(), 3);
        world.script(0..2, |it| it.opens = true);
        waits_for(&mut world, 2);
        world.script([2], |it| it.opens = true);
        world.until(3000, |it| it.sequencer().is_some());
        assert_eq!(world.sequencer(), Some(2));
        world.await_anchors(3000);
    }
}

#[test]
fn a_member_that_stops_again_before_its_store_opens_is_waited_for() {
    let mut world = World::serving(3);
    world.script([2], |it| it.opens = false);
    power_cut(&mut world, 3);
    world.stop_nodes([2]);
    world.run(60_000);
    waits_for(&mut world, 2);
    world.script([2], |it| it.opens = true);
    world.reboot(2);
    world.await_anchors(3000);
}

/// The scripted nodes answer the roll call only while there is no sequencer, and real ones while it anchors nothing.
fn tell_of_tail(world: &mut World, node: usize, tail_version: Option<u64>) {
    let links = Links {
        id: 0,
        epoch: world.view().epoch,
        answered: Default::default(),
        is_unchecked: false,
        was_paused: false,
        tail_version,
        remembered: None,
        later_term: None,
    };
    world.send(node, ToRegistry::Links(links));
}

#[test]
fn a_head_counts_as_remembered_only_once_most_members_name_it() {
    for holders in 1..=3 {
        let mut world = World::serving(3);
        write_up_to(&mut world, 10);
        world.script(0..3, |it| it.anchors = false);
        world.run(200);
        let head = world.stamp().head;
        let mut other = head;
        other.height -= 1;
        for node in (0..3).cycle().take(6) {
            let links = Links {
                id: u64::MAX,
                epoch: world.view().epoch,
                answered: world.view().slots.keys().copied().collect(),
                is_unchecked: false,
                was_paused: false,
                tail_version: None,
                remembered: Some(if node < holders { head } else { other }),
                later_term: None,
            };
            world.send(node, ToRegistry::Links(links));
            world.run(100);
        }
        let last = world.nodes[0]
            .boot
            .heard
            .iter()
            .rev()
            .find_map(|it| match it {
                ToNode::Reach(it) if it.id == u64::MAX => Some(it.remembered),
                _ => None,
            });
        assert_eq!(last, Some((holders > 1).then_some(head)));
    }
}

#[test]
fn a_leader_that_never_heard_the_holder_waits_for_it_too() {
    let mut world = World::serving(3);
    world.script([2], |it| (it.tail_version, it.anchors) = (Some(7), false));
    power_cut(&mut world, 3);
    let head = world.stamp().head;
    world.stop_nodes([2]);
    for slot in 0..world.replicas.len() {
        world.kill_replica(slot);
        world.start_replica(slot);
        world.run(5000);
    }
    (0..2).for_each(|node| tell_of_tail(&mut world, node, None));
    world.run(20_000);
    assert_eq!(world.stamp().head, head);
    assert_eq!(world.ask_status().awaited(), [world.nodes[2].id()]);
}

#[test]
fn a_new_leader_leaves_the_term_with_the_member_that_has_a_stored_write() {
    for holder in 0..3 {
        let mut world = World::serving(3);
        world.script([holder], |it| {
            (it.tail_version, it.anchors) = (Some(7), false)
        });
        power_cut(&mut world, 3);
        let head = world.stamp().head;
        for _ in 0..5 {
            let leader = world.leader().unwrap();
            world.kill_replica(leader);
            world.run(3000);
            world.start_replica(leader);
            world.run(5000);
            assert_eq!(world.stamp().head, head);
        }
    }
}

#[test]
fn a_member_with_a_stored_write_that_cannot_anchor_is_given_up_only_if_the_rest_have_run_on() {
    for have_run_on in [false, true] {
        let mut world = World::serving(3);
        world.script([2], |it| (it.tail_version, it.anchors) = (Some(7), false));
        match have_run_on {
            true => restart_replicas(&mut world),
            false => power_cut(&mut world, 3),
        }
        world.run(30_000);
        assert_eq!(world.sequencer() == Some(2), !have_run_on);
    }
}

#[test]
fn an_emptied_disk_does_not_unsay_what_a_member_that_had_run_on_has_told() {
    let mut world = World::serving(3);
    write_up_to(&mut world, 10);
    world.script([0, 2], |it| it.tail_version = Some(11));
    world.stop_nodes([2]);
    restart_replicas(&mut world);
    world.until(3000, |it| it.sequencer() == Some(0));
    world.script([0], |it| it.tail_version = None);
    world.reboot(0);
    world.script([0, 1], |it| it.anchors = true);
    waits_for(&mut world, 2);
    world.reboot(2);
    world.until(3000, |it| it.sequencer().is_some());
    assert_eq!(world.sequencer(), Some(2));
}

#[test]
fn a_stored_write_is_waited_for_if_its_member_stops_again() {
    let mut world = World::serving(3);
    world.script([2], |it| (it.tail_version, it.anchors) = (Some(7), false));
    power_cut(&mut world, 3);
    world.stop_nodes([2]);
    world.run(20_000);
    assert!(
        !matches!(world.sequencer(), Some(0 | 1)),
        "it goes on without"
    );
    let node = world.nodes[2].id();
    assert_eq!(world.ask_status().awaited(), [node]);
    world.must(Action::RemoveWithLoss(vec![node]));
    world.await_anchors(5000);
}

#[test]
fn a_member_whose_store_fails_to_open_is_waited_for_unless_its_log_has_nothing_more() {
    for (highest, told, is_awaited) in [
        (None, None, true),
        (Some(11), None, true),
        (Some(12), Some(11), true),
        (Some(10), None, false),
        (Some(11), Some(11), false),
    ] {
        let mut world = World::serving(3);
        write_up_to(&mut world, 10);
        world.script([0, 1], |it| (it.tail_version, it.anchors) = (told, true));
        world.script([2], |it| {
            (it.tail_version, it.opens, it.disk_fails) = (highest, false, true)
        });
        power_cut(&mut world, 3);
        if is_awaited {
            world.run(20_000);
            let node = waits_for(&mut world, 2);
            world.must(Action::RemoveWithLoss(vec![node]));
        }
        world.await_anchors(5000);
    }
}

/// See docs/reference/known-issues.md.
#[test]
#[should_panic(expected = "it waits for the admins")]
fn known_issue_a_restart_waits_for_a_member_that_stays_off() {
    let mut world = World::serving(3);
    power_cut(&mut world, 2);
    world.run(60_000);
    assert!(world.sequencer().is_some(), "it waits for the admins");
}

/// Whether a plain recovery does without two dead members, once its signer has signed these nodes' removal in vain.
fn recovers_after_abandoning_the_removal_of(nodes: &[usize]) -> bool {
    let mut world = five_of_which_two_joined_after(Action::SetMinNodes(4));
    let nodes = nodes.iter().map(|&it| world.nodes[it].id()).collect();
    let mut logbook = Logbook::default();
    logbook.note(&world.ask_status());
    logbook.note_order(&world.draft(Action::Remove(nodes)));
    world.stop_nodes(3..5);
    let order = world.recovery(|_| {});
    (0..30).any(|_| {
        world.run(1000);
        let answer = world.call(logbook.call_to_recover(order.clone()));
        matches!(answer, Answer::Done { .. })
    })
}

/// See docs/reference/known-issues.md.
#[test]
#[should_panic(expected = "it needs --accept-loss")]
fn known_issue_an_abandoned_removal_holds_up_a_plain_recovery() {
    assert!(recovers_after_abandoning_the_removal_of(&[]));
    let is_done = recovers_after_abandoning_the_removal_of(&[0, 1]);
    assert!(is_done, "it needs --accept-loss");
}

#[test]
fn a_tail_that_is_not_anchored_is_offered_to_another_member_from_format_7() {
    for format in [Format::V6, Format::V7] {
        let mut world = World::at_format(5, format).with_members(3);
        world.script([2], |it| (it.tail_version, it.anchors) = (Some(7), false));
        power_cut(&mut world, 3);
        let (holder, home) = (world.nodes[2].boot.id, world.nodes[2].boot.home);
        (0..2).for_each(|node| world.nodes[node].boot.move_to(home));
        world.run(2000);
        tell_of_tail(&mut world, 2, Some(7));
        world.run(100);
        let heard = world.nodes.iter().flat_map(|it| &it.boot.heard);
        let offers = heard.filter(|it| matches!(it, ToNode::Handover(from, _) if *from == holder));
        assert_eq!(offers.count() > 0, format == Format::V7);
        assert_eq!(world.ask_status().awaited(), [world.nodes[2].id()]);
    }
}

/// See docs/reference/known-issues.md.
#[test]
#[should_panic(expected = "reads wait for an anchor")]
fn known_issue_full_disks_and_an_absent_member_stop_reads() {
    let mut world = World::serving(3);
    world.excuse_the_absent();
    write_up_to(&mut world, 10);
    world.script(0..3, |it| {
        (it.reaches_all, it.disk_fails, it.anchors) = (true, true, false)
    });
    power_cut(&mut world, 2);
    world.run(60_000);
    assert!(has_read(&world) == Some(true), "reads wait for an anchor");
}
