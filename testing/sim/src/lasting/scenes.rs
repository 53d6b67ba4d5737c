//! Lasting faults that seeds have found. Unlike a seed, each stays what it is when the protocol changes.

use super::*;
use crate::clients::{Kind, PROBE_CLIENT};

/// With the leader in its place.
pub(super) fn in_three_regions(replicas: usize, nodes: usize) -> Checked<World> {
    let layout = Layout {
        replicas,
        regions: 3,
        min_nodes: 3,
        tuning: Tuning::holding(1 << 20),
    };
    let mut world = World::new(layout, ChaCha8Rng::seed_from_u64(0));
    world.start(nodes);
    world.await_service(PATIENCE)?;
    world.run_for(4 * SECOND)?;
    Ok(world)
}

fn five_replicas() -> Checked<World> {
    let layout = Layout {
        replicas: 5,
        regions: 1,
        min_nodes: 3,
        tuning: Tuning::tiny(),
    };
    let mut world = World::new(layout, ChaCha8Rng::seed_from_u64(0));
    world.start(3);
    world.await_service(PATIENCE)?;
    Ok(world)
}

/// The leader is cut off from two replicas, and the clock of one that it still hears may stop.
fn serves_under_a_half_cut_leader(stops_a_clock: bool) -> Checked {
    let (mut world, mut harms) = (five_replicas()?, Harms::default());
    let leader = world.processes[world.leader().expect("one leads")].machine;
    let others = [1, 2, 3].map(|it| (leader + it) % 5);
    if stops_a_clock {
        harms.strike_with_any(&mut world, others[2], &[Harm::StoppedClock]);
    }
    harms.cut(&mut world, leader, &others[..2], &others[..2]);
    demand::lasting_service(&mut world, &mut harms)
}

#[test]
fn a_leader_that_hears_a_bare_majority_serves() -> Checked {
    serves_under_a_half_cut_leader(false)
}

/// Three replicas are sound, and agree on the time. See journal/bugs/a-half-cut-leader-doubts-the-time.md.
#[test]
fn a_half_cut_leader_that_hears_a_stopped_clock_gives_way() -> Checked {
    serves_under_a_half_cut_leader(true)
}

#[test]
fn reads_go_on_whichever_replicas_clock_crawls() -> Checked {
    for slot in 0..3 {
        let (mut world, mut harms) = (in_three_regions(3, 3)?, Harms::default());
        world.machines[slot].clock.set_rate(world.now, 1);
        demand::lasting_service(&mut world, &mut harms)?;
    }
    Ok(())
}

/// The log grows by more than one message holds, since the registry carries each write.
#[test]
fn reads_go_on_in_the_region_of_a_former_leader_whose_disk_hangs() -> Checked {
    let (mut world, mut harms) = (in_three_regions(3, 3)?, Harms::default());
    let hung = world.leader().expect("one leads");
    let machine = world.processes[hung].machine;
    harms.strike_with_any(&mut world, machine, &[Harm::HungDisk]);
    world.run_for(3 * SECOND)?;
    for _ in 0..80 {
        let put = Kind::Write(world.put("large".into(), 20_000));
        world.begin(PROBE_CLIENT, put, None);
        world.run_for(SECOND / 5)?;
    }
    demand::lasting_service(&mut world, &mut harms)?;
    let status = world.processes[hung].registry().expect("it runs").status();
    assert!(status.anchor_age_ms.is_some_and(|it| it < 1000));
    Ok(())
}

/// The west has two replicas. Its nodes ask the farther, and for derives also the nearer, which answers first.
#[test]
fn reads_go_on_while_a_second_replica_ends_every_round() -> Checked {
    let (mut world, mut harms) = (in_three_regions(5, 5)?, Harms::default());
    let leader = world.processes[world.leader().expect("one leads")].machine;
    let west = Vec::from_iter(world.nodes().filter(|it| world.machines[*it].region == 1));
    let to_nodes = west.iter().map(|&node| (1, node, 1500));
    for (one, other, micros) in to_nodes.chain([(leader, 1, 3500), (leader, 4, 3500)]) {
        let delay = Duration::from_micros(micros);
        (world.network.detours).extend([((one, other), delay), ((other, one), delay)]);
    }
    let farther = world.machines[1].running[0];
    for step in 0..3000 {
        match step {
            600 => world.processes[farther].backlog = Some(Vec::new()),
            800 => world.resume(farther),
            _ => {}
        }
        for &node in &west {
            let pid = world.machines[node].running[0];
            world.begin(PROBE_CLIENT, Kind::Derive("plain".into()), Some(pid));
        }
        world.run_for(SECOND / 200)?;
    }
    demand::lasting_service(&mut world, &mut harms)
}

/// Too few of the others' pings reach it to show that its clock crawls, so it goes on leading.
#[test]
fn reads_go_on_under_a_half_cut_leader_whose_clock_crawls() -> Checked {
    for (replicas, percent) in [(3, 1), (3, 10), (5, 1), (5, 5)] {
        let (mut world, mut harms) = (in_three_regions(replicas, 3)?, Harms::default());
        let leader = world.processes[world.leader().expect("one leads")].machine;
        let cut = Vec::from_iter((1..=replicas / 2).map(|it| (leader + it) % replicas));
        world.machines[leader].clock.set_rate(world.now, percent);
        harms.cut(&mut world, leader, &cut, &cut);
        demand::lasting_service(&mut world, &mut harms)?;
    }
    Ok(())
}
