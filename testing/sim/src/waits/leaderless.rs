//! Plain clients' derives, while the registry's leader dies, hangs or limps.

use std::time::Duration;

use kedge_core::timing::DERIVE_ON_TIME;

use crate::{
    clients::{Kind, Load},
    cuts::settled,
    violation::Checked,
    world::{Ending, Pid, World},
};

const MS: Duration = Duration::from_millis(1);
const REGIONS_PLAIN_CLIENTS: [usize; 3] = [0, 4, 2];

fn none_is_late_after(strike: impl Fn(&mut World, Pid)) -> Checked {
    let mut worst = [Duration::ZERO; 3];
    for seed in 0..6 {
        let mut world = settled(9, seed)?;
        world.set_load(Some(Load::Puts(10 * MS)));
        let derives = |world: &mut World, steps| {
            world.time_requests_of(REGIONS_PLAIN_CLIENTS, steps, |_| Kind::Derive("a".into()))
        };
        derives(&mut world, 2000)?;
        let leader = world.leader().expect("the cluster serves");
        strike(&mut world, leader);
        for (worst, waits) in worst.iter_mut().zip(derives(&mut world, 10_000)?) {
            *worst = waits.into_iter().fold(*worst, Duration::max);
        }
    }
    println!("the slowest in each region: {worst:?}");
    assert!(worst.iter().all(|it| *it < DERIVE_ON_TIME));
    Ok(())
}

#[test]
fn no_plain_derive_is_late_when_the_leader_dies() -> Checked {
    none_is_late_after(|world, leader| world.end(leader, Ending::Kill))
}

#[test]
fn no_plain_derive_is_late_when_the_leader_hangs() -> Checked {
    none_is_late_after(|world, leader| world.processes[leader].backlog = Some(Default::default()))
}

#[test]
fn no_plain_derive_is_late_while_the_leader_limps() -> Checked {
    none_is_late_after(|world, leader| {
        world.processes[leader].cpu.throttle = Some((5 * MS, 250 * MS));
    })
}
