//! Disasters in a cluster with witnesses.

use std::time::Duration;

use kedge_core::write::Outcome;
use kedge_registry::admin::{Action, Recover, Revocation};
use kedge_witness::{Claim, Note, Request};

use super::*;
use crate::clients::{Operation, app};

fn witnessed(nodes: usize, seed: u64) -> Checked<Stage> {
    with_witnesses(founded(nodes, seed)?)
}

fn with_witnesses(mut stage: Stage) -> Checked<Stage> {
    stage.name_witnesses()?;
    assert!(stage.world.forks().has_witnesses());
    stage.pass(2 * SECOND)?;
    Ok(stage)
}

fn laid_out(regions: usize, nodes: usize) -> Checked<Stage> {
    let layout = Layout {
        replicas: 3,
        regions,
        min_nodes: 3,
        tuning: Tuning::tiny(),
    };
    let mut stage = Stage::new(World::new(layout, ChaCha8Rng::seed_from_u64(1)));
    found(&mut stage, nodes)?;
    Ok(stage)
}

impl Stage {
    /// With no admin's step.
    fn says_after(&mut self, span: Duration) -> Checked<String> {
        self.pass(span)?;
        let status = self
            .status(self.office.present)?
            .expect("a replica answers");
        let findings = kedge_server::overview::Overview::of(&status).findings;
        let lines = findings
            .iter()
            .map(|it| format!("{}: {}\n", it.problem, it.remedy));
        Ok(lines.collect::<String>() + status.recovery.as_deref().unwrap_or_default())
    }

    fn outcome_of(&mut self, kind: Kind) -> Checked<&Operation> {
        let number = self.world.begin(PROBE_CLIENT, kind, None);
        self.pass(6 * SECOND)?;
        Ok(&self.world.clients.operations[number])
    }

    fn serves_nothing(&mut self) -> Checked {
        for kind in [Kind::List(""), Kind::Derive("path".into())] {
            assert!(self.outcome_of(kind)?.answer.is_none());
        }
        Ok(())
    }

    fn order_recovery(&mut self, team: usize, terms: Recover) -> Checked {
        let status = self.status(team)?.expect("a replica answers");
        self.recover(team, terms, &status);
        for _ in 0..30 {
            self.pursue_recovery()?;
            self.pass(SECOND / 2)?;
        }
        Ok(())
    }

    fn median_write(&mut self, region: usize) -> Checked<Duration> {
        let world = &self.world;
        let node = (world.running_nodes())
            .find(|it| world.machines[world.processes[*it].machine].region == region);
        let mut waits = Vec::new();
        for _ in 0..101 {
            let (put, began) = (self.put(), self.world.now);
            let write = self.world.begin(PROBE_CLIENT, put, node);
            while self.world.clients.operations[write].answer.is_none() {
                self.world.run_for(SECOND / 20_000)?;
            }
            waits.push(self.world.now - began);
            let pause = self.world.up_to(SECOND / 20);
            self.world.run_for(pause)?;
        }
        waits.sort();
        Ok(waits[waits.len() / 2])
    }
}

fn losing() -> Recover {
    Recover {
        accept_loss: true,
        ..Recover::default()
    }
}

#[test]
fn every_disk_goes_back_to_just_before_an_acknowledged_write() -> Checked {
    ends_on(witnessed, SHOWN, 1, 3, |stage| {
        stage
            .world
            .witnesses
            .iter_mut()
            .for_each(|it| it.disk_delay = SECOND / 2);
        let before = stage.mark();
        stage.write()?;
        (0..3).for_each(|it| stage.world.stop_witness(it));
        stage.strike_as(before, "bbb bbb");
        stage.mend_witnesses();
        stage.serves_nothing()?;
        assert!(
            stage
                .says_after(SECOND)?
                .contains("the registry has gone back")
        );
        let refusals = (stage.world.running_nodes()).map(|it| stage.world.processes[it].refusal());
        assert_eq!(
            Vec::from_iter(refusals),
            vec![Some(Refusal::Registering); 3]
        );
        // A second restart must not lift its rank.
        stage.strike_as(0, "rrr rrr");
        stage.serves_nothing()
    })
}

/// The disks are from the first restart, or from a while before it. Returns the version of their last write, and the one shown.
fn go_back_over_restarts(restarts: usize, written_on: Duration) -> Checked<(u64, u64)> {
    let mut stage = witnessed(3, 0)?;
    stage.are_writing = false;
    stage.pass(SECOND)?;
    let write = stage.write()?;
    let Some(Served::Written(Outcome::Done { version })) =
        stage.world.clients.operations[write].answer
    else {
        panic!("the write failed");
    };
    stage.pass(2 * SECOND)?;
    let before = stage.mark();
    stage.are_writing = true;
    stage.pass(written_on)?;
    for _ in 0..restarts {
        stage.strike_as(0, "rrr rrr");
        stage.goes_on()?;
    }
    stage.strike_as(before, "bbb bbb");
    stage.demand_recovery()?;
    let shown = stage.world.forks().version_shown_as_kept();
    Ok((version, shown.expect("a loss is shown")))
}

#[test]
fn a_loss_from_before_a_few_restarts_begins_after_the_last_write_that_is_kept() -> Checked {
    for restarts in [1, Note::MAX_RESTARTS] {
        for written_on in [Duration::ZERO, 2 * SECOND] {
            let (kept, shown) = go_back_over_restarts(restarts, written_on)?;
            assert_eq!(shown, kept, "{restarts} restarts, after {written_on:?}");
        }
    }
    Ok(())
}

#[test]
#[should_panic(expected = "every write after version 0")]
fn known_issue_a_loss_from_before_many_restarts_is_overstated() {
    let (kept, shown) = go_back_over_restarts(Note::MAX_RESTARTS + 1, Duration::ZERO).unwrap();
    assert_eq!(shown, kept, "it loses every write after version {shown}");
}

#[test]
fn every_disk_goes_back_to_just_before_a_revocation() -> Checked {
    ends_on(witnessed, SHOWN, 1, 3, |stage| {
        stage.are_writing = false;
        stage.pass(2 * SECOND)?;
        stage
            .world
            .witnesses
            .iter_mut()
            .for_each(|it| it.disk_delay = SECOND);
        let before = stage.mark();
        stage.revoke_a_client()?;
        assert_eq!(stage.office.revoked.len(), 1);
        (0..3).for_each(|it| stage.world.stop_witness(it));
        stage.strike_as(before, "bbb bbb");
        stage.mend_witnesses();
        stage.serves_nothing()
    })
}

#[test]
fn a_log_that_is_cut_short_still_names_its_witnesses() -> Checked {
    let mut stage = founded(3, 0)?;
    stage.pass(5 * SECOND)?;
    let length =
        |stage: &Stage, slot: usize| stage.world.machines[slot].disk.contents()["log"].len();
    let lengths = [0, 1, 2].map(|it| length(&stage, it));
    let mut stage = with_witnesses(stage)?;
    for (slot, length) in lengths.into_iter().enumerate() {
        stage.stop(slot);
        let disk = &stage.world.machines[slot].disk;
        disk.edit("log", |log| log.truncate(length));
        let pid = stage.world.boot(slot);
        let view = stage.world.processes[pid].registry().unwrap().view();
        assert!(!view.secret.is_anchored() || !view.policy.custody.witnesses.is_empty());
    }
    Ok(())
}

#[test]
fn a_plain_recovery_needs_no_member_that_is_off() -> Checked {
    ends_on(witnessed, PLAIN, 1, 5, |stage| {
        let write = stage.write()?;
        stage.pass(SECOND)?;
        stage.strike_as(0, "bbb rrroo");
        stage.pass(2 * SECOND)?;
        stage.order_recovery(stage.office.present, Recover::default())?;
        stage.reads_back(write)
    })
}

#[test]
fn a_power_cut_needs_no_admin_beside_dead_members_and_a_dead_witness() -> Checked {
    ends_on(witnessed, ANY, 0, 5, |stage| {
        // The witnesses may then be ahead of every disk but the leader's.
        (stage.world.machines.iter_mut()).for_each(|it| it.disk_delay = SECOND / 20);
        // Four cuts come by chance, and the rest at each step of the write's way.
        let steps = (1..=20).map(|step| Some(step * SECOND / 100));
        for span in [None; 4].into_iter().chain(steps) {
            let write = stage.write()?;
            let put = stage.put();
            stage.world.begin(PROBE_CLIENT, put, None);
            let span = span.unwrap_or_else(|| stage.world.up_to(SECOND / 20));
            stage.world.run_for(span)?;
            stage.world.stop_witness(0);
            stage.strike_as(0, "rrr rrroo");
            stage.pass(6 * SECOND)?;
            stage.reads_back(write)?;
        }
        Ok(())
    })
}

/// The write is on the leader's disk, and perhaps on the sequencer's, when the power fails.
#[test]
fn a_power_cut_that_takes_the_leaders_disk_needs_no_accepted_loss() -> Checked {
    for is_sequencer_quick in [false, true] {
        let mut stage = witnessed(3, 0)?;
        stage.are_writing = false;
        let write = stage.write()?;
        stage.pass(SECOND)?;
        let world = &mut stage.world;
        let [leader, sequencer] =
            [world.leader(), world.sequencer()].map(|it| world.processes[it.unwrap()].machine);
        let delays = Vec::from_iter(world.machines.iter().map(|it| it.disk_delay));
        let is_quick = |it: &usize| *it == leader || (*it == sequencer && is_sequencer_quick);
        for machine in (0..delays.len()).filter(|it| !is_quick(it)) {
            world.machines[machine].disk_delay = 100_000 * SECOND;
        }
        let put = stage.put();
        stage
            .world
            .begin(PROBE_CLIENT, put, stage.world.sequencer());
        stage.world.run_for(SECOND / 10)?;
        // A power cut may also complete the writes that are under way.
        let disks = crate::disasters::copy_disks(&stage.world, stage.world.replicas());
        stage.world.cut_power(0..delays.len());
        (disks.iter()).for_each(|(it, disk)| stage.world.machines[*it].disk.restore(disk));
        (stage.world.machines.iter_mut().zip(delays)).for_each(|(it, old)| it.disk_delay = old);
        stage.strike_as(0, ["err rrr", "rer rrr", "rre rrr"][leader]);
        stage.pass(5 * SECOND)?;
        if is_sequencer_quick {
            stage.serves_nothing()?;
            stage.order_recovery(stage.office.present, Recover::default())?;
        }
        stage.reads_back(write)?;
    }
    Ok(())
}

#[test]
fn a_member_that_outlived_the_others_follows_a_plain_recovery() -> Checked {
    // Whichever is the sequencer has heard of the last anchor first.
    for outlives in ["... .oo", "... o.o", "... oo."] {
        let mut stage = witnessed(3, 0)?;
        stage.are_writing = false;
        let write = stage.write()?;
        stage.pass(SECOND)?;
        stage.strike_as(0, outlives);
        stage.pass(SECOND)?;
        // Its new boot gets a seat, in an epoch that the others never see.
        stage.strike_as(0, &format!("... {}", outlives[4..].replace('.', "r")));
        stage.pass(2 * SECOND)?;
        let rest = outlives[4..].replace('o', "r").replace('.', "o");
        stage.strike_as(0, &format!("eee {rest}"));
        stage.pass(2 * SECOND)?;
        let terms = Recover {
            accept_empty: true,
            ..Recover::default()
        };
        stage.order_recovery(stage.office.present, terms)?;
        stage.reads_back(write)?;
        stage.demand_recovery()?;
        assert_eq!(stage.count(ANY), 1, "{outlives}");
    }
    Ok(())
}

#[test]
fn without_witnesses_it_objects_with_a_later_order() -> Checked {
    objects_with_a_later_order(&["bbb rro"])?;
    // No block follows this cold start, so the recovery goes on from the same branch.
    objects_with_a_later_order(&["bbb ooo", "... rro"])
}

fn objects_with_a_later_order(strikes: &[&str]) -> Checked {
    let mut stage = excused(3, 0)?;
    stage.are_writing = false;
    stage.pass(SECOND)?;
    stage.strike_as(0, "... oo.");
    stage.pass(SECOND)?;
    let before = stage.mark();
    stage.order(
        0,
        Action::Revoke(Revocation::Instance(app(0), "thief".into())),
    )?;
    stage.pass(2 * SECOND)?;
    for letters in strikes {
        stage.strike_as(before, letters);
        stage.pass(2 * SECOND)?;
        stage.order_recovery(stage.office.present, Recover::default())?;
    }
    assert_eq!(stage.count(PLAIN), 1);
    stage.strike_as(0, "... ..r");
    stage.pass(3 * SECOND)?;
    assert_eq!(stage.status(0)?.unwrap().objectors.len(), 1);
    Ok(())
}

#[test]
fn after_a_power_cut_silent_members_are_dropped_down_to_the_floor() -> Checked {
    let mut stage = with_witnesses(laid_out(1, 9)?)?;
    assert!(stage.order(0, Action::DropSilentAbove(3))?);
    let write = stage.write()?;
    stage.pass(SECOND)?;
    stage.strike_as(0, "rrr rrrrooooo");
    stage.pass(20 * SECOND)?;
    stage.reads_back(write)?;
    stage.write().map(drop)
}

#[test]
fn without_two_witnesses_only_writes_and_restarts_wait() -> Checked {
    ends_on(witnessed, ANY, 0, 3, |stage| {
        let write = stage.write()?;
        (0..2).for_each(|it| stage.world.stop_witness(it));
        stage.pass(20 * SECOND)?;
        stage.reads_back(write)?;
        let put = stage.put();
        assert!(stage.outcome_of(put)?.has_failed());

        let revocation = Action::Revoke(Revocation::Instance(app(0), "thief".into()));
        assert!(!stage.order(0, revocation)?);
        let effect = crate::oracle::forks::Effect::RevokedInstance("thief".into());
        for pid in stage.world.running_nodes() {
            let view = stage.world.processes[pid]
                .gate()
                .unwrap()
                .standing()
                .view
                .clone();
            assert!(effect.is_in(&view.unwrap()));
        }

        stage.strike_as(0, "rrr rrr");
        stage.serves_nothing()?;
        assert!(
            stage
                .says_after(SECOND)?
                .contains("waits for two of its witnesses")
        );
        stage.world.start_witness(0);
        stage.pass(3 * SECOND)?;
        stage.reads_back(write)
    })
}

#[test]
fn one_replicas_way_to_the_witnesses_is_enough() -> Checked {
    let mut stage = with_witnesses(laid_out(3, 3)?)?;
    for linked in 0..3 {
        for host in &mut stage.world.witnesses {
            host.cut_from = (0..3).filter(|it| *it != linked).collect();
        }
        stage.strike_as(0, "rrr rrr");
        stage.pass(8 * SECOND)?;
        for node in Vec::from_iter(stage.world.running_nodes()) {
            let put = stage.put();
            let write = stage.world.begin(PROBE_CLIENT, put, Some(node));
            stage.pass(SECOND)?;
            assert!(stage.world.clients.operations[write].answer.is_some());
        }
    }
    Ok(())
}

#[test]
fn without_lost_witnesses_the_roll_is_called_again() -> Checked {
    let mut stage = witnessed(3, 0)?;
    (0..2).for_each(|it| stage.world.destroy_witness(it));
    stage.strike_as(0, "rrr rro");
    stage.pass(3 * SECOND)?;
    assert!(stage.order(0, Action::AbandonWitnesses)?);
    assert!(
        stage
            .says_after(3 * SECOND)?
            .contains("start the members that have not answered")
    );
    stage.demand_recovery()
}

#[test]
fn replicas_stop_once_their_clones_have_taken_a_write() -> Checked {
    let mut stage = witnessed(3, 0)?;
    stage.are_writing = false;
    stage.pass(2 * SECOND)?;
    let before = stage.mark();
    let world = &mut stage.world;
    let first = [0, 1, 2].map(|it| world.machines[it].running.remove(0));
    for (slot, pid) in first.into_iter().enumerate() {
        world.processes[pid].backlog = Some(Vec::new());
        world.boot_from(slot, (*world.machines[slot].disk).clone().into());
    }
    stage.strike_as(0, "... rrr");
    stage.pass(5 * SECOND)?;
    stage.write()?;
    (0..6).for_each(|it| stage.stop(it));
    for (slot, pid) in first.into_iter().enumerate() {
        stage.world.processes[pid].backlog = Some(Vec::new());
        stage.world.machines[slot].running.push(pid);
        stage.world.resume(pid);
    }
    stage.world.run_for(2 * SECOND)?;
    stage.strike_as(before, "... bbb");
    stage.serves_nothing()?;
    assert!(
        stage
            .says_after(SECOND)?
            .contains("the registry has gone back")
    );
    Ok(())
}

#[test]
fn a_registry_that_is_outbid_claims_again() -> Checked {
    let mut stage = witnessed(3, 0)?;
    let leader = stage.world.leader().expect("one leads");
    // One witness lies, and another has heard from a group that came to nothing.
    for (index, number) in [(0, u64::MAX), (1, 9)] {
        let claim = Request::Claim(Claim {
            number,
            ..Claim::default()
        });
        let name = stage.world.witnesses[index].name.clone();
        stage.world.send_to_witness(leader, &name, &claim);
    }
    stage.pass(2 * SECOND)?;
    let write = stage.put();
    assert!(stage.outcome_of(write)?.answer.is_some());
    Ok(())
}

#[test]
fn given_up_writes_return_only_by_name() -> Checked {
    let mut stage = witnessed(3, 0)?;
    let early = stage.mark();
    stage.write()?;
    stage.pass(SECOND)?;
    stage.are_writing = false;
    stage.pass(SECOND)?;
    let late = stage.mark();
    stage.strike_as(early, "bbb bbb");
    stage.demand_recovery()?;
    stage.strike_as(late, "bbb bbb");
    stage.serves_nothing()?;
    stage.order_recovery(0, losing())?;
    assert!(
        stage
            .says_after(15 * SECOND)?
            .contains("from before an accepted loss")
    );
    stage.demand_recovery()?;
    assert_eq!(
        stage.world.forks().counts["histories named by the admins"],
        1
    );
    Ok(())
}

#[test]
fn former_admins_cannot_accept_the_loss_of_their_successors() -> Checked {
    let mut stage = witnessed(3, 0)?;
    let before = stage.mark();
    stage.replace_admins()?;
    stage.strike_as(before, "bbb bbb");
    stage.pass(2 * SECOND)?;
    stage.order_recovery(0, losing())?;
    stage.pass(10 * SECOND)?;
    stage.order_recovery(0, losing())?;
    stage.serves_nothing()?;
    assert!(
        stage
            .says_after(SECOND)?
            .contains("the witnesses know of later admins")
    );
    stage.office.incident.order = None;
    stage.demand_recovery()
}

#[test]
fn old_disks_are_led_from_their_witnesses_to_the_present_ones() -> Checked {
    ends_on(witnessed, SHOWN, 2, 3, |stage| {
        let before = stage.mark();
        let new = [0, 0, 0].map(|it| stage.world.add_witness(it));
        assert!(stage.set_witnesses(&new)?);
        stage.pass(2 * SECOND)?;
        let late = stage.mark();
        stage.strike_as(before, "bbb bbb");
        stage.serves_nothing()?;
        stage.demand_recovery()?;
        let status = stage.status(0)?.expect("a replica answers");
        assert_eq!(stage.witnesses_of(&status), new);
        stage.strike_as(late, "bbb bbb");
        stage.serves_nothing()
    })
}

#[test]
fn witnesses_hide_behind_the_round_trip_between_regions() -> Checked {
    for regions in [3, 1] {
        let mut stage = laid_out(regions, 6)?;
        stage.pass(5 * SECOND)?;
        let medians = |stage: &mut Stage| (0..regions).map(|it| stage.median_write(it)).collect();
        let without: Checked<Vec<_>> = medians(&mut stage);
        let with: Checked<Vec<_>> = medians(&mut with_witnesses(stage)?);
        println!("{regions} regions: {without:?} without witnesses, and {with:?} with them");
        for (with, without) in with?.into_iter().zip(without?).filter(|_| regions == 3) {
            assert!(
                with <= without.mul_f64(1.05),
                "{with:?} against {without:?}"
            );
        }
    }
    Ok(())
}

/// The leader stores that recovery's end just as it loses the other replicas, and `--dead` then carries it out.
#[test]
fn a_founding_whose_end_nobody_saw_need_not_bring_back_an_earlier_loss() -> Checked {
    for seed in 0..12 {
        let mut stage = witnessed(3, seed)?;
        let before = stage.mark();
        stage.write()?;
        stage.pass(SECOND)?;
        stage.strike_as(before, "... bbb");
        stage.demand_recovery()?;
        (1..3).for_each(|it| stage.world.stop_witness(it));
        stage.strike_as(0, "rrr ...");
        stage.pass(2 * SECOND)?;
        stage.order_recovery(0, losing())?;
        let slot = stage.office.incident.order.as_ref().unwrap().slot;
        let (dead, emptied) = ((slot + 1) % 3, (slot + 2) % 3);
        let mut letters = *b"... ...";
        (letters[dead], letters[emptied]) = (b'o', b'e');
        stage.mend_witnesses();
        stage.strike_as(0, str::from_utf8(&letters).unwrap());
        stage.pass(2 * SECOND)?;
        let terms = Recover {
            dead: vec![dead as u8],
            accept_empty: true,
            ..losing()
        };
        stage.order_recovery(0, terms)?;
        stage.demand_recovery()?;
        let view = stage.status(0)?.unwrap().view;
        if view.branches.foundings().count() as u64 > stage.count(ANY) {
            return Ok(());
        }
    }
    panic!("the oracle saw every end");
}

#[test]
fn the_admins_name_a_node_again_that_was_off_when_they_first_named_it() -> Checked {
    ends_on(witnessed, "histories named", 1, 3, |stage| {
        let before = stage.mark();
        stage.write()?;
        stage.pass(SECOND)?;
        stage.strike_as(before, "... bbb");
        stage.demand_recovery()?;
        stage.strike_as(before, "bbb bee");
        let last = stage.world.nodes().start;
        stage.stop(last);
        stage.pass(2 * SECOND)?;
        stage.keep(last)?;
        stage.follow_status(8 * SECOND)?;
        assert!(!stage.office.incident.misnamed.is_empty());
        Ok(())
    })
}

/// See journal/bugs/each-order-waits-again.md.
#[test]
#[should_panic(expected = "it has waited again")]
fn known_issue_an_order_that_only_adds_keep_waits_for_more_nodes_again() {
    let play = || {
        let mut stage = witnessed(3, 0)?;
        let before = stage.mark();
        stage.write()?;
        stage.pass(SECOND)?;
        stage.strike_as(before, "... bbb");
        stage.demand_recovery()?;
        stage.strike_as(before, "bbb bee");
        let has_named =
            |it: &Stage| (it.office.incident.terms()).is_some_and(|it| it.keep.is_some());
        while !has_named(&stage) {
            assert!(stage.world.now < 4 * PATIENCE, "no node is asked for");
            stage.follow_status(SECOND / 2)?;
        }
        let named_at = stage.world.now;
        stage.demand_recovery()?;
        Checked::Ok(stage.world.now - named_at)
    };
    let took = play().unwrap();
    assert!(took < 15 * SECOND, "it has waited again, and took {took:?}");
}
