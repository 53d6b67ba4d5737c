//! Restarts while a member is off.

use std::time::Duration;

use kedge_testkit::MemDisk;

use crate::{
    disasters::restart_from,
    progress::PATIENCE,
    regressions::cluster,
    violation::Checked,
    world::{MachineId, World},
};

const SECOND: Duration = Duration::from_secs(1);

impl World {
    fn boot_all(&mut self, machines: impl IntoIterator<Item = MachineId>) {
        machines.into_iter().for_each(|it| _ = self.boot(it));
    }

    /// How many nodes would derive a key, and how many would read.
    fn serving(&self) -> (usize, usize) {
        let gates = self
            .running_nodes()
            .filter_map(|it| self.processes[it].gate());
        let all = Vec::from_iter(gates.map(|it| it.standing().clone()));
        let deriving = all
            .iter()
            .filter(|it| it.derive_refusal().is_none())
            .count();
        (
            deriving,
            all.iter()
                .filter(|it| it.service_refusal().is_none())
                .count(),
        )
    }
}

#[test]
fn after_a_power_cut_nothing_is_served_until_the_last_member_answers() -> Checked {
    let mut world = cluster(3, 0)?;
    world.cut_power(0..6);
    world.boot_all(0..5);
    for _ in 0..100 {
        world.run_for(SECOND / 10)?;
        assert_eq!(world.serving(), (0, 0));
    }
    restart_from(&mut world, 5, &MemDisk::default());
    world.demand_progress(PATIENCE)
}

#[test]
fn a_pause_of_long_ago_does_not_hold_up_a_restart_of_the_replicas() -> Checked {
    let mut world = cluster(3, 0)?;
    let pid = world.machines[3].running[0];
    world.processes[pid].backlog.get_or_insert_default();
    world.run_for(3 * SECOND)?;
    world.resume(pid);
    world.run_for(3 * SECOND)?;
    world.cut_power([0, 1, 2, 5]);
    world.run_for(20 * SECOND)?;
    world.boot_all(0..3);
    world.run_for(5 * SECOND)?;
    assert_eq!(world.serving(), (2, 2));
    Ok(())
}

#[test]
fn a_member_that_cannot_read_its_log_answers_with_its_mark_unless_that_is_old() -> Checked {
    for (is_old, is_tail) in [(false, false), (true, false), (false, true), (true, true)] {
        let mut world = cluster(3, 0)?;
        let disk = world.machines[5].disk.clone();
        world.run_for(SECOND)?;
        let old = disk
            .contents()
            .into_iter()
            .find(|it| it.0.starts_with("mark-"));
        world.cut_power([5]);
        world.boot(5);
        world.run_for(3 * SECOND)?;
        world.cut_power(0..6);
        for (name, bytes) in disk.contents() {
            if name.starts_with("log-") && !bytes.is_empty() {
                disk.wear_out(&name, if is_tail { bytes.len() - 1 } else { 0 });
            }
        }
        if let Some((name, bytes)) = old.filter(|_| is_old) {
            disk.plant(&name, bytes);
        }
        world.machines[5].tampered_at = Some(world.now);
        world.boot_all(0..6);
        world.run_for(15 * SECOND)?;
        let (deriving, reading) = world.serving();
        match is_tail {
            false => assert_eq!((deriving >= 2, reading), (!is_old, 0)),
            // That byte may be a value's, which nobody needs to find the log's end. The oracle judges what is served.
            true => assert!(is_old || deriving >= 2),
        }
    }
    Ok(())
}
