//! Disks come back with the writes that an accepted loss gave up.

use std::time::Duration;

use kedge_core::named::KeyChange;
use kedge_registry::admin::Loss;

use super::{ANY, LARGE, cluster, excused};
use crate::{
    clients::{Kind, PROBE_CLIENT, Served},
    disk_faults::{hit_frames_of, reads_junk},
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
fn lose_a_record(written_on: Duration) -> Checked<Stage> {
    let write_on = |stage: &mut Stage| {
        (stage.world).begin(PROBE_CLIENT, change_the_key(KeyChange::Rotate), None);
        stage.pass(written_on)
    };
    lose_a_record_between(write_on, "bbb bbboo", |it| it.pass(15 * SECOND))
}

/// The damage must come once the registry has dropped the block, and before its echo.
fn lose_a_record_between(
    before: impl Fn(&mut Stage) -> Checked,
    letters: &str,
    mut after: impl FnMut(&mut Stage) -> Checked,
) -> Checked<Stage> {
    let moments = |seed| (2..12).rev().map(move |it| (seed, it));
    for (seed, twentieths) in (0..4).flat_map(moments) {
        let mut stage = excused(5, seed)?;
        let world = &mut stage.world;
        world.run_for(2 * SECOND)?;
        let junk = Kind::Write(world.put("junk".into(), LARGE));
        world.begin(PROBE_CLIENT, junk, None);
        world.run_for(twentieths * SECOND / 20)?;
        let early = stage.mark();
        before(&mut stage)?;
        stage.strike_as(early, letters);
        for machine in stage.world.nodes().take(3) {
            stage.stop(machine);
            hit_frames_of(&stage.world.machines[machine].disk, |_, _, it| it >= LARGE);
            stage.world.forks().node_is_damaged(machine, false);
            stage.world.has_stopped(machine);
            stage.start(machine);
        }
        stage.are_writing = false;
        after(&mut stage)?;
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

/// The other two have been through a restart, so the accepted loss makes them strangers. Also returns the loss that it showed.
fn go_on_from_damaged_disks() -> Checked<(Stage, Option<Loss>)> {
    let mut told = None;
    let restart = |stage: &mut Stage| {
        stage.strike_as(0, "rrr rrrrr");
        stage.goes_on()
    };
    let stage = lose_a_record_between(restart, "eee bbboo", |stage| {
        (stage.office.incident.is_hasty, told) = (true, None);
        while stage.count(ANY) == 0 {
            assert!(stage.world.now < 4 * PATIENCE, "{}", stage.problems()?);
            stage.follow_status(SECOND / 2)?;
            told = told.or(stage.office.incident.terms().and_then(|it| it.told));
        }
        stage.pass(30 * SECOND)
    })?;
    Ok((stage, told))
}

#[test]
fn a_recovery_says_that_no_disk_that_it_goes_on_from_is_whole() -> Checked {
    let (_, told) = go_on_from_damaged_disks()?;
    let shown = told.map(|it| it.explain()).unwrap_or_default();
    assert!(shown.contains("any record, however old"), "{shown:?}");
    Ok(())
}

#[test]
fn status_spares_the_strangers_that_have_what_every_member_lacks() -> Checked {
    let (mut stage, _) = go_on_from_damaged_disks()?;
    stage.demand_recovery()?;
    assert_eq!(stage.count("strangers gone back to"), 1);
    assert!(reads_junk(&mut stage.world)?);
    Ok(())
}

/// No client hears of the write until a second history keeps it. Every disk then goes back to the first, which gave it up.
#[test]
fn an_accepted_loss_covers_a_write_that_only_a_later_history_showed() -> Checked {
    let mut stage = cluster(3, 0)?;
    let (early, first) = (stage.mark(), stage.world.nodes().start);
    stage.strike_as(0, "rrr rrr");
    stage.goes_on()?;
    stage.world.run_for(SECOND)?;
    let (put, entry) = (stage.put(), stage.world.machines[first].running[0]);
    let write = stage.world.begin(PROBE_CLIENT, put, Some(entry));
    while !stage.world.has_unapplied_writes(first + 1) {
        stage.world.run_for(SECOND / 5000)?;
    }
    stage.stop(first);
    // The client does not try again.
    stage.world.clients.operations[write].attempts += 1;
    stage.world.run_for(3 * SECOND)?;
    assert!(stage.world.clients.operations[write].answer.is_none());

    stage.found_as(early, "eee boo")?;
    let without_it = stage.mark();
    stage.found_as(0, "eee orr")?;
    stage.reads_back(write)?;
    stage.strike_as(without_it, "bbb bbb");
    stage.pass(10 * SECOND)?;
    assert_eq!(stage.refusal_of(0), None);
    assert!(stage.world.forks().has_applied(first + 1, write));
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
