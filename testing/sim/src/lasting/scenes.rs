//! Lasting faults that seeds have found. Unlike a seed, each stays what it is when the protocol changes.

use super::*;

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

/// Three replicas are sound, and would agree on the time. See journal/bugs/a-half-cut-leader-doubts-the-time.md.
#[test]
#[should_panic(expected = "does not write")]
fn known_issue_a_half_cut_leader_that_hears_a_stopped_clock_takes_no_undated_write() {
    serves_under_a_half_cut_leader(true).unwrap();
}
