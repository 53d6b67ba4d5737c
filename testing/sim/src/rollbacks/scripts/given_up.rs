//! Disks come back with the writes that an accepted loss gave up.

use std::time::Duration;

use kedge_core::named::KeyChange;

use super::{ANY, LARGE, cluster, excused};
use crate::{
    clients::{Kind, PROBE_CLIENT, Served},
    disk_faults::hit_frames_of,
    oracle::forks::name_of,
    progress::PATIENCE,
    rollbacks::{
        go_on_without_the_site,
        stage::{SECOND, Stage, change_the_key},
    },
    violation::Checked,
    world::MachineId,
};

/// Three of five nodes go back to just after a write, and lose its record. The other two have written on for so long, and are off.
/// The damage must come once the registry has dropped the block, and before its echo.
fn lose_a_record(written_on: Duration) -> Checked<Stage> {
    let moments = |seed| (2..12).rev().map(move |it| (seed, it));
    for (seed, twentieths) in (0..4).flat_map(moments) {
        let mut stage = excused(5, seed)?;
        let world = &mut stage.world;
        world.run_for(2 * SECOND)?;
        let junk = Kind::Write(world.put("junk".into(), LARGE));
        world.begin(PROBE_CLIENT, junk, None);
        world.run_for(twentieths * SECOND / 20)?;
        let early = stage.mark();
        (stage.world).begin(PROBE_CLIENT, change_the_key(KeyChange::Rotate), None);
        stage.pass(written_on)?;
        stage.strike_as(early, "bbb bbboo");
        for machine in stage.world.nodes().take(3) {
            stage.stop(machine);
            hit_frames_of(&stage.world.machines[machine].disk, |_, _, it| it >= LARGE);
            stage.world.forks().node_is_damaged(machine, false);
            stage.world.has_stopped(machine);
            stage.start(machine);
        }
        stage.are_writing = false;
        stage.pass(15 * SECOND)?;
        let has_lost = |it: MachineId| {
            let store = stage.world.open(it, &stage.world.machines[it].disk);
            store.is_some_and(|it| it.lost_app().is_some())
        };
        if stage.world.nodes().take(3).all(has_lost) {
            return Ok(stage);
        }
    }
    panic!("no record was lost");
}

/// After the longer time, the nodes no longer have the block at which the histories part.
#[test]
fn a_given_up_disk_mends_a_lost_record_and_replaces_no_right_one() -> Checked {
    for written_on in [SECOND / 2, 30 * SECOND] {
        let mut stage = lose_a_record(written_on)?;
        stage.office.incident.is_hasty = true;
        stage.accept_a_loss(None)?;
        stage.follow_while_it_moves(PATIENCE, |it| it.office.incident.order.is_some())?;
        stage.demand_recovery()?;
        let counts = &stage.world.forks().counts;
        let recoveries = counts.iter().filter(|it| it.0.starts_with(ANY));
        assert_eq!(recoveries.map(|it| it.1).sum::<u64>(), 1, "{counts:?}");
    }
    Ok(())
}

/// A limit. The servers would have the same disks after a power cut at that moment, and must then keep the write.
#[test]
#[should_panic(expected = "a write that was given up is back")]
fn known_issue_given_up_writes_return_when_every_disk_goes_back() {
    let is_read = |stage: &mut Stage, write| -> Checked<bool> {
        stage.demand_recovery()?;
        let read = (stage.world).begin(PROBE_CLIENT, Kind::Get(name_of(write)), None);
        stage.pass(SECOND)?;
        match &stage.world.clients.operations[read].answer {
            Some(Served::Value(found)) => Ok(found.is_some()),
            _ => panic!("the read failed"),
        }
    };
    let play = || -> Checked<bool> {
        let mut stage = cluster(3, 0)?;
        let before = stage.mark();
        let write = stage.write()?;
        stage.pass(SECOND)?;
        let after = stage.mark();
        stage.strike_as(before, "rrr bbb");
        assert!(!is_read(&mut stage, write)?, "no loss was accepted");
        stage.strike_as(after, "bbb bbb");
        is_read(&mut stage, write)
    };
    assert!(!play().unwrap(), "a write that was given up is back");
}

/// It keeps that disk while it runs alone, so only another recovery can help.
#[test]
fn status_leads_on_when_the_only_member_gets_a_disk_whose_keys_were_given_up() -> Checked {
    let mut stage = cluster(3, 0)?;
    let early = stage.mark();
    stage.replace_admins()?;
    stage.pass(2 * SECOND)?;
    let late = stage.mark();
    stage.replace_admins()?;
    stage.pass(2 * SECOND)?;
    stage.strike_as(early, "eee boo");
    go_on_without_the_site(&mut stage)?;
    stage.pass(2 * SECOND)?;
    stage.strike_as(late, "... b..");
    stage.demand_recovery()
}
