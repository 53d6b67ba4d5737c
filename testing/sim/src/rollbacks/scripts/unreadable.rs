//! A member's store fails to open after a cold start.

use std::time::Duration;

use kedge_registry::admin::Recover;
use kedge_testkit::MemDisk;

use super::{ANY, cluster};
use crate::{
    rollbacks::{
        hosts::Lot,
        stage::{SECOND, Stage},
    },
    violation::Checked,
    world::MachineId,
};

/// Longer than a node ever tries before it goes on without what it can't read.
const LONG: Duration = Duration::from_secs(200);

impl Stage {
    /// Of a node that is off. Returns its disk as it was.
    fn wear_out(&mut self, machine: MachineId, kind: &str) -> MemDisk {
        let disk = &self.world.machines[machine].disk;
        let sound = disk.after_power_loss();
        let files = disk.contents().into_iter();
        let mut files = files.filter(|it| it.0.starts_with(kind) && it.1.len() > 1000);
        let (name, bytes) = files.next_back().unwrap();
        disk.wear_out(&name, bytes.len() / 2);
        sound
    }

    /// The same, with zeros for all of its store.
    fn garble(&mut self, machine: MachineId) -> MemDisk {
        let disk = &self.world.machines[machine].disk;
        let sound = disk.after_power_loss();
        (disk.contents().into_iter())
            .filter(|it| it.0.contains("-v1-"))
            .for_each(|(name, bytes)| disk.plant(&name, vec![0; bytes.len()]));
        sound
    }

    fn says(&mut self, words: &str) -> Checked {
        assert!(self.follow_status(SECOND)?.is_none());
        let said = &self.office.incident.last_status;
        assert!(said.contains(words), "{said}");
        Ok(())
    }
}

fn waits_for_the_only_holder(recovers: bool, gives_zeros: bool) -> Checked {
    let mut stage = cluster(3, 0)?;
    let (write, behind) = stage.forget_an_anchor()?;
    stage.world.network.narrows = None;
    stage.strike_as(0, "... ooo");
    let holders = Vec::from_iter(stage.world.nodes().filter(|it| *it != behind));
    let old = Lot {
        back_to: Some(0),
        ..Lot::default()
    };
    stage.befall(holders[0], old);
    let sound = match gives_zeros {
        true => stage.garble(holders[1]),
        false => stage.wear_out(holders[1], "log-"),
    };
    stage.world.nodes().for_each(|it| stage.start(it));
    stage.pass(10 * SECOND)?;
    if recovers {
        let status = stage.status(stage.office.present)?.unwrap();
        stage.recover(stage.office.present, Recover::default(), &status);
        stage.follow_status(2 * SECOND)?;
    }
    stage.world.run_for(LONG)?;
    let node = stage.world.machines[holders[1]].node;
    stage.says(&format!("{node:.8}"))?;
    stage.says("mend")?;
    stage.stop(holders[1]);
    stage.world.machines[holders[1]].disk.restore(&sound);
    stage.demand_recovery()?;
    stage.reads_back(write)
}

#[test]
fn a_cold_start_waits_for_a_log_that_cannot_be_read() -> Checked {
    waits_for_the_only_holder(false, false)
}

#[test]
fn so_does_a_plain_recovery() -> Checked {
    waits_for_the_only_holder(true, false)
}

#[test]
fn both_wait_for_a_log_that_reads_as_zeros() -> Checked {
    waits_for_the_only_holder(false, true)?;
    waits_for_the_only_holder(true, true)
}

#[test]
fn emptying_a_disk_of_zeros_ends_that_wait() -> Checked {
    let mut stage = cluster(3, 0)?;
    let write = stage.write()?;
    stage.pass(10 * SECOND)?;
    stage.strike_as(0, "ooo ooo");
    stage.garble(stage.world.nodes().start);
    stage.strike_as(0, "... ...");
    stage.pass(15 * SECOND)?;
    stage.says("mend")?;
    stage.strike_as(0, "... e..");
    stage.pass(15 * SECOND)?;
    assert!(stage.follow_status(SECOND)?.is_some());
    assert_eq!(stage.count(ANY), 0);
    stage.reads_back(write)
}

#[test]
fn a_power_cut_does_not_wait_for_a_disk_that_can_hide_no_write() -> Checked {
    for harm in ["index", "read-only"] {
        let mut stage = cluster(3, 0)?;
        let machine = stage.world.nodes().start;
        let disk = stage.world.machines[machine].disk.clone();
        stage.pass(10 * SECOND)?;
        stage.strike_as(0, "ooo ooo");
        match harm {
            "index" => drop(stage.wear_out(machine, "index")),
            _ => disk.set_syncs_fail(true),
        }
        stage.strike_as(0, "... ...");
        stage.pass(15 * SECOND)?;
        assert!(stage.follow_status(SECOND)?.is_some(), "{harm}");
        assert_eq!(stage.count(ANY), 0);
    }
    Ok(())
}
