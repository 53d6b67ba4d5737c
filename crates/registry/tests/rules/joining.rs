use std::sync::Arc;

use kedge_core::{
    format::Format,
    genesis::Genesis,
    ids::Hash,
    session::ToRegistry,
    status::Refusal,
    view::{SecretState, SlotState, Storers, View},
};
use kedge_registry::admin::{Action, Revocation};

use crate::{
    recovery::{await_done, disks, restart_from},
    world::World,
};

fn claim(world: &World) -> Option<Hash> {
    world.view().secret.hash()
}

fn holders(world: &World) -> usize {
    world
        .view()
        .slots
        .values()
        .filter(|it| it.holds_claim)
        .count()
}

#[test]
fn two_hundred_nodes_that_start_over_three_seconds_all_join_the_first_secret() {
    let mut world = World::with_replicas(5);
    let start = world.now;
    let mut first = None;
    for _ in 0..100 {
        world.add_nodes(2);
        world.run(30);
        first = first.or(claim(&world));
    }
    world.until(60_000, |it| it.members() == 200);
    world.await_anchors(3000);
    println!("all serve after {} ms", world.now - start);
    assert!(world.now - start < 15_000);
    assert_eq!(claim(&world), first);
}

#[test]
fn a_crowd_joins_quickly_and_never_costs_the_majority_even_without_a_region() {
    let mut world = World::serving(60);
    world.add_nodes(140);
    world.script(60..200, |it| it.copy_ms = 15_000);
    let stores = |world: &World, node: usize| {
        matches!(
            world.nodes[node].progress(world.now),
            None | Some(Refusal::Copying)
        )
    };
    let took = world.until(10_000, |it| {
        let slots = it.view().slots.len();
        for lost in 0..3 {
            let rest = (0..200).filter(|&node| node % 3 != lost && stores(it, node));
            let rest = rest.count();
            assert!(2 * rest > slots, "{rest} of {slots}");
        }
        (0..200).all(|node| stores(it, node))
    });
    println!("all hold the secret after {took} ms");
    world.until(20_000, |it| it.members() == 200);
    println!("longest gap between anchors: {} ms", world.longest_gap);
    assert!(world.longest_gap < 500);
}

/// As when all share a few cores: while many copy, none of those acknowledges in time.
#[test]
fn a_crowd_that_has_held_up_anchors_comes_back_in_parts_that_cannot() {
    let mut world = World::serving(6);
    world.add_nodes(60);
    world.script(6..66, |it| it.copy_ms = 6000);
    let mut times_held_up = 0;
    let mut was_starved = false;
    for _ in 0..1200 {
        let joiners = world.view().slots.len() - world.members();
        let is_starved = joiners > world.members() + 10;
        times_held_up += usize::from(is_starved && !was_starved);
        world.script(6..66, |it| it.acks = !is_starved);
        was_starved = is_starved;
        world.run(50);
    }
    assert_eq!((world.members(), times_held_up), (66, 1));
}

#[test]
fn after_such_a_crowd_a_revoked_member_does_not_fill_the_window() {
    let mut world = World::serving(3);
    world.add_nodes(6);
    world.script(3..9, |it| it.copy_ms = 600_000);
    world.until(10_000, |it| it.view().slots.len() == 9);
    world.script(3..9, |it| it.acks = false);
    world.until(10_000, |it| it.view().slots.len() == 3);
    world.must(Action::Revoke(Revocation::Node(world.nodes[0].id())));
    world.script(3..9, |it| (it.acks, it.copy_ms) = (true, 500));
    world.until(20_000, |it| (3..9).any(|node| it.is_member(node)));
}

#[test]
fn nothing_is_claimed_below_min_nodes() {
    let mut world = World::with_replicas(5);
    world.add_nodes(2);
    world.run(5000);
    assert_eq!((world.view().slots.len(), claim(&world)), (2, None));
    world.add_node();
    world.until(3000, |it| it.members() == 3);
}

#[test]
fn a_claim_without_holders_is_replaced_and_never_comes_back() {
    let mut world = World::with_replicas(5);
    world.add_nodes(3);
    world.script(0..3, |it| it.holds = false);
    world.until(2000, |it| claim(it).is_some());
    let hash = claim(&world).unwrap();
    world.script(0..3, |it| it.claims = false);
    world.until(4000, |it| claim(it).is_none());
    world.send(0, ToRegistry::Claim { hash });
    world.run(500);
    assert_eq!(claim(&world), None);

    world.script(0..3, |it| it.claims = true);
    world.until(2000, |it| claim(it).is_some());
    (0..3).for_each(|node| world.send(node, ToRegistry::Holding { hash }));
    world.run(500);
    assert_eq!(holders(&world), 0);
    world.script(0..3, |it| it.holds = true);
    world.until(3000, |it| it.members() == 3);

    let anchored = world.view().secret;
    world.send(
        0,
        ToRegistry::Claim {
            hash: Hash::default(),
        },
    );
    world.run(15_000);
    assert_eq!(world.view().secret, anchored);
}

#[test]
fn genesis_needs_a_majority_of_current_processes_and_sends_the_rest_back() {
    let mut world = World::with_replicas(5);
    world.add_nodes(5);
    world.script(2..5, |it| it.holds = false);
    world.until(3000, |it| holders(it) == 2);
    world.script([1], |it| it.holds = false);
    world.reboot(1);
    world.until(1000, |it| holders(it) == 1);
    world.script([2], |it| it.holds = true);
    world.run(2500);
    assert!(matches!(world.view().secret, SecretState::Claimed(_)));

    world.script([3], |it| it.holds = true);
    world.until(3000, |it| it.view().secret.is_anchored());
    assert_eq!(world.view().slots.len(), 3);
    assert!([0, 2, 3].iter().all(|&node| world.is_member(node)));
    world.until(10_000, |it| it.members() == 5);
}

fn three_with_a_claim() -> (World, Option<Hash>) {
    let mut world = World::with_replicas(5);
    world.add_nodes(3);
    world.until(3000, |it| holders(it) == 3);
    assert!(!world.view().secret.is_anchored());
    let first = claim(&world);
    (world, first)
}

/// Those would take writes of which the first founders' roll call knows nothing.
#[test]
fn disks_from_the_genesis_give_its_secret_no_other_founders() {
    let (mut world, first) = three_with_a_claim();
    let early = disks(&world);
    world.await_anchors(5000);
    assert_eq!(claim(&world), first);

    world.stop_nodes(0..3);
    world.nodes[0].view = None;
    world.reboot(0);
    world.add_nodes(2);
    restart_from(&mut world, early);
    world.until(30_000, |it| it.view().secret.is_anchored());
    assert_ne!(claim(&world), first);
}

#[test]
fn a_recovery_brings_back_a_secret_whose_claim_such_disks_have_dropped() {
    let (mut world, first) = three_with_a_claim();
    let early = disks(&world);
    world.await_anchors(5000);
    world.genesis = Genesis::Made(first.unwrap());
    world.stop_nodes(0..3);
    restart_from(&mut world, early);
    assert_eq!(claim(&world), None);
    (0..3).for_each(|node| drop(world.reboot(node)));
    let order = world.recovery(|_| {});
    await_done(&mut world, &order);
    assert_eq!(claim(&world), first);
}

/// The old leader's disk may have an anchor that was never committed.
#[test]
fn a_new_leader_begins_the_genesis_again() {
    let (mut world, first) = three_with_a_claim();
    world.kill_replica(world.leader().unwrap());
    world.until(5000, |it| it.members() == 3);
    assert_ne!(claim(&world), first);
}

#[test]
fn nodes_that_die_before_genesis_do_not_block_it() {
    let mut world = World::with_replicas(5);
    world.add_nodes(9);
    world.script(0..9, |it| it.holds = false);
    world.run(1500);
    world.stop_nodes(3..9);
    world.script(0..3, |it| it.holds = true);
    world.until(8000, |it| it.members() == 3);
}

#[test]
fn a_joiner_that_holds_up_anchors_goes_back_to_waiting() {
    // The first never starts. The second stores blocks, and then its host drops them.
    for exchange_ms in [u64::MAX / 2, 200] {
        let mut world = World::serving(3);
        let joiner = world.add_node();
        world.script([joiner], |it| {
            (it.exchange_ms, it.copy_ms) = (exchange_ms, 600_000)
        });
        world.run(3000);
        assert!(world.slot(joiner).is_some());
        world.stop_nodes([(world.sequencer().unwrap() + 1) % 3]);
        world.script([joiner], |it| it.acks = false);
        world.until(5000, |it| it.denial(joiner) == Some(Refusal::Waiting));
        world.await_anchors(2000);
    }
}

/// Of three members one is down, so that anchors need the ack of any joiner.
fn needing_a_joiner(format: Format) -> (World, usize) {
    let mut world = World::at_format(5, format).with_members(3);
    world.stop_nodes([(world.sequencer().unwrap() + 1) % 3]);
    world.run(3000);
    let joiner = world.add_node();
    (world, joiner)
}

#[test]
fn a_joiner_whose_disk_fails_is_given_no_time_to_start() {
    for format in [Format::OLDEST, Format::NEWEST] {
        let (mut world, joiner) = needing_a_joiner(format);
        world.script([joiner], |it| it.disk_fails = true);
        world.until(2000, |it| it.slot(joiner).is_some());
        world.until(1200, |it| it.slot(joiner).is_none());
        world.await_anchors(2000);
    }
}

#[test]
fn a_joiner_gains_no_time_by_restarting() {
    for format in [Format::OLDEST, Format::NEWEST] {
        let (mut world, joiner) = needing_a_joiner(format);
        world.script([joiner], |it| it.exchange_ms = 60_000);
        world.until(2000, |it| it.slot(joiner).is_some());
        // On trial it holds up nothing but the next joiner.
        world.add_nodes(1);
        for _ in 0..3 {
            world.reboot(joiner);
            world.run(1000);
        }
        assert!(world.slot(joiner).is_none());
    }
}

#[test]
fn a_slow_copier_stays_and_a_dead_joiner_frees_the_window() {
    let mut world = World::serving(3);
    let slow = world.add_node();
    world.script([slow], |it| it.copy_ms = 45_000);
    world.run(2000);
    let since = world.slot(slow).unwrap();
    let dead = world.add_node();
    world.until(2000, |it| it.slot(dead).is_some());
    world.stop_nodes([dead]);
    let last = world.add_node();
    world.until(8000, |it| it.is_member(last));
    world.until(45_000, |it| it.is_member(slow));
    assert_eq!(world.slot(slow).unwrap().incarnation, since.incarnation);
}

#[test]
fn a_needed_joiner_that_reaches_no_peer_holds_up_neither_anchors_nor_the_next_joiner() {
    let (mut world, joiner) = needing_a_joiner(Format::NEWEST);
    world.script([joiner], |it| it.exchange_ms = 600_000);
    world.longest_gap = 0;
    world.run(25_000);
    let next = world.add_node();
    world.until(3000, |it| it.is_member(next));
    assert!(world.longest_gap < 500, "{}", world.longest_gap);
}

#[test]
fn a_needed_joiner_counts_once_it_stores_blocks_and_goes_at_once_if_it_stops() {
    let (mut world, joiner) = needing_a_joiner(Format::NEWEST);
    world.script([joiner], |it| it.copy_ms = 600_000);
    let counts = |it: &World| {
        it.slot(joiner)
            .is_some_and(|it| it.state == SlotState::Joining)
    };
    for _ in 0..4 {
        world.script([joiner], |it| it.exchange_ms = 200);
        world.until(20_000, counts);
        world.script([joiner], |it| it.exchange_ms = 600_000);
        world.longest_gap = 0;
        world.until(2000, |it| it.slot(joiner).is_none());
        world.await_anchors(2000);
        assert!(world.longest_gap < 1500, "{}", world.longest_gap);
    }
}

#[test]
fn a_joiner_that_copies_does_not_count_while_it_says_that_it_is_idle() {
    let (mut world, joiner) = needing_a_joiner(Format::NEWEST);
    world.script([joiner], |it| {
        (it.copy_ms, it.acks, it.is_idle) = (600_000, false, true)
    });
    let state = |it: &World| it.slot(joiner).map(|it| it.state);
    world.until(2000, |it| state(it) == Some(SlotState::Trial));
    for _ in 0..100 {
        world.run(20);
        assert_ne!(state(&world), Some(SlotState::Joining));
    }
    world.script([joiner], |it| (it.acks, it.is_idle) = (true, false));
    world.until(20_000, |it| state(it) == Some(SlotState::Joining));
}

#[test]
fn the_ack_of_a_slot_on_trial_makes_no_majority() {
    let mut view = View::clone(&World::serving(5).view());
    let seats = Vec::from_iter(view.slots.keys().copied());
    Arc::make_mut(view.slots.get_mut(&seats[3]).unwrap()).state = SlotState::Joining;
    let mut storers = Storers {
        epoch: view.epoch,
        whole: seats[..2].iter().copied().collect(),
        ..Storers::default()
    };
    storers.tail.insert(seats[4]);
    for (state, is_quorum) in [(SlotState::Joining, true), (SlotState::Trial, false)] {
        Arc::make_mut(view.slots.get_mut(&seats[4]).unwrap()).state = state;
        (view.slots.values_mut()).for_each(|it| Arc::make_mut(it).region = "one".into());
        assert_eq!(view.is_quorum(&storers), is_quorum);
    }
}

#[test]
fn the_margin_counts_the_second_region_too() {
    let mut world = World::serving(13);
    let far = (3..13).filter(|it| it % 3 != 0);
    world.must(Action::Remove(far.map(|it| world.nodes[it].id()).collect()));
    world.until(5000, |it| it.members() == 7);
    assert_eq!(world.status().margin.spare, 1);
}

#[test]
fn while_no_member_stores_blocks_an_idle_joiner_gives_the_next_its_turn() {
    let mut world = World::serving(3);
    let first = world.add_node();
    world.script([first], |it| it.copy_ms = 600_000);
    world.run(3000);
    world.stop_nodes(0..3);
    world.run(3000);
    world.script([first], |it| it.exchange_ms = 600_000);
    world.reboot(first);
    world.run(3000);
    assert_eq!(world.slot(first).unwrap().state, SlotState::Joining);
    let next = world.add_node();
    world.until(5000, |it| it.slot(next).is_some());
}
