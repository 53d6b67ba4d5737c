use kedge_core::session::{Confirm, Links, ToRegistry};
use kedge_registry::admin::{Action, Revocation};

use crate::world::World;

#[test]
fn a_healthy_sequencer_stays_beside_the_leader() {
    let mut world = World::serving(9);
    let term = world.stamp().term;
    world.run(30_000);
    assert_eq!(world.stamp().term, term);
    assert_eq!(
        (world.sequencer().unwrap() % 3, world.leader().unwrap() % 3),
        (0, 0)
    );
}

#[test]
fn a_lost_sequencer_is_replaced_once_and_sooner_if_its_link_breaks() {
    for (link_breaks, limit) in [(false, 1300), (true, 800)] {
        let mut world = World::serving(9);
        let (old, term) = (world.sequencer().unwrap(), world.stamp().term);
        world.stop_nodes([old]);
        if link_breaks {
            world.disconnect(world.nodes[old].boot.id);
        }
        world.run(5000);
        println!("link breaks: {link_breaks}, gap: {} ms", world.longest_gap);
        assert!((300..limit).contains(&world.longest_gap));
        assert_eq!(
            (world.stamp().term, world.sequencer().unwrap() % 3),
            (term + 1, 0)
        );
    }
}

#[test]
fn a_near_sequencer_whose_link_closes_loses_its_term_at_once_unless_it_dials_again() {
    for (dials_again, is_swamped, ends) in [
        (false, false, true),
        (true, false, false),
        (false, true, false),
    ] {
        let mut world = World::serving(9);
        world.script(0..9, |it| it.is_swamped = is_swamped);
        world.run(1000);
        world.await_anchors(1000);
        let (old, term) = (world.sequencer().unwrap(), world.stamp().term);
        let (id, leader) = (world.nodes[old].boot.id, world.leader().unwrap());
        world.stop_nodes([old]);
        world.run(5);
        world.disconnect(id);
        world.run(50);
        if dials_again {
            world.send_as(id, leader, ToRegistry::Ping { id: 0 });
        }
        // The rest of its time, a tick and a commit.
        world.run(50 + 20 + 75);
        assert_eq!(world.stamp().term > term, ends);
    }
}

#[test]
fn a_link_that_closed_before_a_term_began_does_not_end_it() {
    let mut world = World::serving(9);
    let (old, term) = (world.sequencer().unwrap(), world.stamp().term);
    // The region's other nodes go on through its second replica, and the leader never hears from them again.
    let leader = world.leader().unwrap();
    for node in [0, 3, 6].into_iter().filter(|&it| it != old) {
        world.nodes[node].boot.move_to(3 - leader);
    }
    world.run(1000);
    for node in [0, 3, 6].into_iter().filter(|&it| it != old) {
        world.disconnect(world.nodes[node].boot.id);
    }
    world.run(1000);
    world.send(old, ToRegistry::Resign { term });
    world.run(8000);
    assert_eq!(world.stamp().term, term + 1);
}

#[test]
fn failed_sequencers_go_last_and_terms_slow_down_when_all_fail() {
    let mut world = World::serving(5);
    world.script(0..5, |it| it.anchors = false);
    let (start, mut tried) = (world.now, Vec::new());
    for _ in 0..5 {
        let term = world.stamp().term;
        tried.push(world.sequencer().unwrap());
        world.until(25_000, |it| it.stamp().term > term);
    }
    tried.sort_unstable();
    assert_eq!(tried, [0, 1, 2, 3, 4]);
    assert!(world.now - start > 15_000);
}

#[test]
fn a_swamped_cluster_keeps_a_late_sequencer_and_replaces_a_dead_one_as_soon() {
    let mut world = World::serving(9);
    let (sequencer, term) = (world.sequencer().unwrap(), world.stamp().term);
    world.script(0..9, |it| it.is_swamped = true);
    world.run(1000);
    world.script([sequencer], |it| it.anchors = false);
    world.run(4000);
    world.script([sequencer], |it| it.anchors = true);
    world.run(1000);
    assert_eq!(world.stamp().term, term);
    world.stop_nodes([sequencer]);
    world.disconnect(world.nodes[sequencer].boot.id);
    world.until(800, |it| it.stamp().term == term + 1);
}

#[test]
fn a_third_of_the_members_can_end_a_term_whose_anchors_go_on() {
    let mut world = World::serving(9);
    let term = world.stamp().term;
    world.script([1, 2], |it| it.stalled_term = Some(term));
    world.run(3000);
    assert_eq!(world.stamp().term, term);
    world.script([4], |it| it.stalled_term = Some(term));
    world.run(5000);
    assert_eq!(world.stamp().term, term + 1);
}

#[test]
fn a_term_ends_at_once_when_its_sequencer_resigns_reboots_or_is_revoked() {
    let mut world = World::serving(9);
    for cause in 0..3 {
        let (old, term) = (world.sequencer().unwrap(), world.stamp().term);
        let id = world.nodes[old].boot.id;
        match cause {
            0 => world.send(old, ToRegistry::Resign { term }),
            1 => drop(world.reboot(old)),
            _ => world.must(Action::Revoke(Revocation::Node(world.nodes[old].id()))),
        }
        world.until(300, |it| it.stamp().sequencer.is_some_and(|it| it != id));
        world.await_anchors(1000);
    }
}

#[test]
fn terms_rest_while_no_majority_is_up() {
    let mut world = World::serving(6);
    world.stop_nodes([0, 1, 2, 3]);
    world.run(5000);
    let term = world.stamp().term;
    world.run(20_000);
    assert_eq!(world.stamp().term, term);
    world.reboot(1);
    world.reboot(2);
    world.await_anchors(2500);
}

#[test]
fn a_frozen_clock_on_the_leaders_host_does_not_keep_a_dead_sequencer() {
    for replicas in [1, 5] {
        let mut world = World::with_replicas(replicas).with_members(6);
        let leader = world.leader().unwrap();
        world.replicas[leader].frozen_at = Some(world.now);
        world.stop_nodes(world.sequencer());
        world.await_anchors(3000);
    }
}

#[test]
fn a_lost_leader_or_region_pauses_anchors_briefly_and_the_sequencer_follows_the_leader() {
    let mut world = World::serving(9);
    let leader = world.leader().unwrap();
    world.kill_replica(leader);
    world.run(3000);
    println!("leader lost, gap: {} ms", world.longest_gap);
    assert!(world.longest_gap < 1500);
    world.start_replica(leader);
    world.run(5000);

    [0, 3].into_iter().for_each(|slot| world.kill_replica(slot));
    world.stop_nodes([0, 3, 6]);
    world.await_anchors(4000);
    println!("region lost, gap: {} ms", world.longest_gap);

    [0, 3]
        .into_iter()
        .for_each(|slot| world.start_replica(slot));
    [0, 3, 6]
        .into_iter()
        .for_each(|node| drop(world.reboot(node)));
    world.until(25_000, |it| {
        it.sequencer().is_some_and(|node| node % 3 == 0)
    });
}

#[test]
fn anchors_that_a_new_leader_inherits_do_not_keep_a_sequencer_that_was_cut_off() {
    for offset in (0..200).step_by(20) {
        let mut world = World::serving(9);
        world.run(offset);
        let term = world.stamp().term;
        for slot in [0, 3] {
            world.replicas[slot].is_cut_off = true;
        }
        world.stop_nodes([0, 3, 6]);
        world.until(1500, |it| it.stamp().term > term);
    }
}

#[test]
fn a_backlog_of_reports_does_not_hurry_the_leaders_timers() {
    let mut world = World::serving(9);
    let (leader, term) = (world.leader().unwrap(), world.stamp().term);
    let report = world.status().nodes[0].report.clone().unwrap();
    for step in 0..5 {
        for node in 0..9 {
            let mut report = report.clone();
            report.clock_ms += 400 * step;
            let confirm = Confirm {
                id: 0,
                epoch: u64::MAX,
                nonces: None,
                report: Some(report),
                takes_stand: false,
            };
            world.send_as(
                world.nodes[node].boot.id,
                leader,
                ToRegistry::Confirm(confirm),
            );
        }
    }
    world.run(5);
    assert!(world.status().anchor_age_ms < Some(250));
    world.run(2000);
    assert_eq!(world.stamp().term, term);
}

#[test]
fn patience_grows_while_takeovers_do_not_help_and_returns_with_steady_anchors() {
    let mut world = World::serving(12);
    let lose_sequencer = |world: &mut World| {
        let term = world.stamp().term;
        world.stop_nodes(world.sequencer());
        world.until(10_000, |it| it.stamp().term > term)
    };
    let waits = [(); 4].map(|()| lose_sequencer(&mut world));
    assert!(waits[3] > 2500, "{waits:?}");
    world.run(7000);
    assert!(lose_sequencer(&mut world) < 1000);
}

#[test]
fn no_stuck_term_lasts_as_long_as_nodes_serve_without_an_anchor() {
    let mut world = World::serving(9);
    world.script(0..9, |it| it.anchors = false);
    for _ in 0..8 {
        let term = world.stamp().term;
        world.until(7000, |it| it.stamp().term > term);
    }
}

#[test]
fn a_leader_whose_links_keep_breaking_stands_aside_until_they_hold() {
    let mut world = World::serving(9);
    let leader = world.leader().unwrap();
    world.break_links(leader, 2);
    world.run(3000);
    assert_eq!(world.leader(), Some(leader));

    for _ in 0..20 {
        world.break_links(leader, 3);
        world.run(1000);
        assert!(world.leader().is_some_and(|it| it != leader));
    }
    let other = world.leader().unwrap();
    world.kill_replica(other);
    world.until(20_000, |it| it.leader() == Some(leader));
}

/// After a cold start the nodes are stuck until the first anchor, and the backlog then holds up the second.
#[test]
fn reports_from_before_the_last_anchor_do_not_show_a_sequencer_to_be_cut_off() {
    for is_stale in [true, false] {
        let mut world = World::serving(9);
        let (sequencer, term) = (world.sequencer().unwrap(), world.stamp().term);
        let report_it_apart = |world: &mut World| {
            let view = world.view();
            let own = view.seat_of(&world.nodes[sequencer].boot.id);
            for node in 0..9 {
                let seats = view.slots.keys().copied();
                let links = Links {
                    id: 0,
                    epoch: view.epoch,
                    answered: (seats.filter(|&it| node != sequencer && Some(it) != own)).collect(),
                    is_unchecked: false,
                    was_paused: false,
                    tail_version: None,
                    remembered: None,
                    later_term: None,
                };
                world.send(node, ToRegistry::Links(links));
            }
        };
        if is_stale {
            report_it_apart(&mut world);
            world.run(30);
        }
        let height = world.stamp().head.height;
        world.until(400, |it| it.stamp().head.height > height);
        world.script([sequencer], |it| it.anchors = false);
        world.run(400);
        if !is_stale {
            report_it_apart(&mut world);
        }
        world.run(500);
        assert_eq!(world.stamp().term == term, is_stale);
    }
}
