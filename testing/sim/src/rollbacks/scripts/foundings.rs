//! What must hold after an accepted loss, and where it does not.

use kedge_core::{named::KeyChange, status::Refusal};
use kedge_registry::admin::{Action, Recover};
use kedge_server::overview::Overview;
use kedge_store::{Disk, is_store_file};

use super::{ANY, PLAIN, cluster, ends_in, ends_on, excused, founded};
use crate::{
    clients::PROBE_CLIENT,
    progress::PATIENCE,
    rollbacks::{
        go_on_without_the_site,
        hosts::Lot,
        office::Team,
        stage::{SECOND, Stage, change_the_key},
    },
    violation::Checked,
};

impl Stage {
    /// The admins accept the loss of the nodes that these letters keep off, and the cluster takes writes.
    pub(super) fn found_as(&mut self, snapshot: usize, letters: &str) -> Checked {
        self.strike_as(snapshot, letters);
        go_on_without_the_site(self)?;
        self.goes_on()
    }

    /// By admins whose folders have forgotten the last founding.
    fn found_in_the_same_era(&mut self, letters: &str) -> Checked {
        let era = self.status(0)?.unwrap().view.era;
        self.office.teams[0] = Team::new(self.world.keys.admins.clone());
        self.found_as(0, letters)?;
        assert_eq!(self.status(0)?.unwrap().view.era, era);
        Ok(())
    }

    fn lose_view_and_note(&mut self, node: usize, loses_note: bool) {
        self.lose_view(node);
        let machine = self.world.nodes().start + node;
        let disk = &self.world.machines[machine].disk;
        if loses_note {
            disk.remove("keys").and_then(|()| disk.sync()).unwrap();
        }
        self.world.forks().node_is_damaged(machine, false);
        (self.world.forks()).node_loses_files(machine, [true, loses_note]);
    }

    pub(super) fn refusal_of(&self, node: usize) -> Option<Refusal> {
        let host = &self.world.machines[self.world.nodes().start + node];
        self.world.processes[host.running[0]].refusal()
    }

    pub(super) fn count(&mut self, what: &str) -> u64 {
        let counts = self.world.forks().counts.iter();
        counts
            .filter(|it| it.0.starts_with(what))
            .map(|it| it.1)
            .sum()
    }
}

#[test]
fn a_node_of_an_earlier_try_stops_nothing_even_if_the_admins_clock_went_back() -> Checked {
    ends_in(ANY, 2, 3, |stage| {
        stage.found_as(0, "bbb obb")?;
        stage.office.teams[0].clock_skew_ms = -3_600_000;
        stage.found_as(0, "bbb bbo")?;
        stage.strike_as(0, "... ..r");
        stage.pass(5 * SECOND)?;
        assert_eq!(stage.refusal_of(2), Some(Refusal::Stranger));
        assert_eq!(stage.refusal_of(0), None);
        Ok(())
    })
}

#[test]
fn a_majority_that_was_given_up_does_not_win_the_next_recovery() -> Checked {
    ends_on(excused, "histories named", 0, 3, |stage| {
        stage.strike_as(0, "rrr orr");
        stage.goes_on()?;
        stage.found_as(0, "eee roo")?;
        let write = stage.write()?;
        stage.strike_as(0, "eee rrr");
        go_on_without_the_site(stage)?;
        stage.demand_recovery()?;
        stage.reads_back(write)
    })
}

#[test]
fn the_admins_must_name_one_of_two_histories() -> Checked {
    ends_on(excused, "histories named", 1, 3, |stage| {
        stage.strike_as(0, "bbb bbo");
        stage.goes_on()
    })
}

#[test]
fn admins_that_were_given_up_have_no_power_and_those_in_office_have_it_all() -> Checked {
    ends_in(ANY, 2, 3, |stage| {
        stage.replace_admins()?;
        stage.pass(2 * SECOND)?;
        stage.hand_the_cluster_to(0);
        stage.found_as(0, "bbb bbo")?;
        stage.smuggle_a_node(1)?;
        assert!(matches!(stage.refusal_of(3), Some(Refusal::Rejected(_))));
        stage.usurp(1)?;
        let done = stage.count("orders done");
        stage.revoke_a_client()?;
        assert_eq!(stage.count("orders done"), done + 1);
        stage.strike_as(0, "eee rrrr");
        stage.demand_recovery()?;
        assert_eq!(stage.office.present, 0);
        Ok(())
    })
}

#[test]
fn a_held_order_to_accept_a_loss_lapses_at_the_next_recovery() -> Checked {
    ends_in("recoveries with", 0, 3, |stage| {
        stage.strike_as(0, "bbb roo");
        stage.pass(2 * SECOND)?;
        let first = stage.status(0)?.unwrap();
        stage.office.teams[0].clock_skew_ms = 3_600_000;
        let terms = Recover {
            accept_loss: true,
            ..Recover::default()
        };
        stage.recover_late(terms, &first, 15 * SECOND);
        stage.office.teams[0].clock_skew_ms = 0;
        // The same replica would have a new challenge afterwards.
        let mut second = first.clone();
        while second.replica == first.replica {
            second = stage.status(0)?.unwrap();
        }
        stage.recover(0, Recover::default(), &second);
        stage.pursue_recovery()?;
        stage.pass(PATIENCE)
    })
}

#[test]
fn no_number_repeats_after_a_rollback_that_nobody_can_notice() -> Checked {
    ends_in(ANY, 0, 3, |stage| {
        for _ in 0..2 {
            assert!(stage.order(0, Action::Rotate)?);
            let before = stage.count("named keys' versions");
            stage
                .world
                .begin(PROBE_CLIENT, change_the_key(KeyChange::Rotate), None);
            stage.write()?;
            stage.pass(2 * SECOND)?;
            assert!(stage.count("named keys' versions") > before);
            stage.strike_as(0, "bbb bbb");
            stage.goes_on()?;
        }
        Ok(())
    })
}

/// The servers have the same disks as after a power cut in which the third node died.
#[test]
fn nothing_is_served_or_recovered_while_the_only_node_that_remembers_is_off() -> Checked {
    let mut stage = founded(3, 0)?;
    let write = stage.write()?;
    stage.strike_as(0, "bbb bbo");
    stage.office.incident.is_hasty = false;
    assert!(stage.follow_status(10 * SECOND)?.is_none());
    let status = stage.status(0)?.unwrap();
    stage.recover(0, Recover::default(), &status);
    assert!(stage.follow_status(20 * SECOND)?.is_none());
    stage.demand_recovery()?;
    assert_eq!(stage.count(ANY), stage.count(PLAIN));
    stage.reads_back(write)
}

/// Every node runs an allowed release by the time that the admins name the stranger.
fn keep_a_stranger_after_revoking_its_release(registry_restarts: bool) -> Checked {
    let mut stage = cluster(3, 0)?;
    let write = stage.write()?;
    stage.pass(SECOND)?;
    stage.found_as(0, "eee boo")?;
    if registry_restarts {
        stage.strike_as(0, "rrr ooo");
        stage.pass(3 * SECOND)?;
    }
    stage.revoke_a_release()?;
    stage.strike_as(0, "... ooo");
    for machine in stage.world.nodes() {
        stage.world.machines[machine].open_delay = SECOND / 3;
    }
    stage.strike_as(0, "... rrr");
    stage.keep(stage.world.nodes().end - 1)?;
    for _ in 0..120 {
        stage.pursue_recovery()?;
        stage.pass(SECOND / 4)?;
    }
    let status = stage.status(0)?.unwrap();
    assert_eq!(status.recovery, None, "the recovery does not end");
    stage.reads_back(write)
}

#[test]
fn the_admins_go_back_to_a_stranger_whose_release_they_have_revoked() -> Checked {
    keep_a_stranger_after_revoking_its_release(false)
}

#[test]
fn so_too_if_a_restarted_registry_has_revoked_it() -> Checked {
    keep_a_stranger_after_revoking_its_release(true)
}

#[test]
fn status_says_to_cancel_a_removal_once_only_those_who_leave_are_left() -> Checked {
    ends_in("removals cancelled", 1, 4, |stage| {
        let world = &stage.world;
        let nodes = Vec::from_iter(world.nodes().map(|it| world.machines[it].node));
        assert!(stage.order(0, Action::Remove(nodes[..2].into()))?);
        stage.pass(SECOND)?;
        stage.strike_as(0, "... oo.o");
        stage.pass(SECOND)?;
        stage.order(0, Action::Remove(vec![nodes[2]]))?;
        stage.revoke_a_node()?;
        stage.demand_recovery()?;
        assert!(stage.world.now < PATIENCE, "the advice comes late");
        Ok(())
    })
}

/// Two foundings know nothing of each other, and begin the same era. A node of the first returns without its view.
fn return_without_a_view(has_note: bool, has_mark: bool) -> Checked<Stage> {
    let mut stage = cluster(3, 0)?;
    stage.found_as(0, "bbb oob")?;
    stage.found_in_the_same_era("bbb boo")?;
    stage.lose_view_and_note(2, !has_note);
    let disk = &stage.world.machines[stage.world.nodes().start + 2].disk;
    for name in (disk.contents().keys()).filter(|it| it.starts_with("mark-") && !has_mark) {
        disk.remove(name).and_then(|()| disk.sync()).unwrap();
    }
    stage.strike_as(0, "... .or");
    stage.pass(5 * SECOND)?;
    Ok(stage)
}

#[test]
fn a_stranger_that_has_lost_its_view_stops_nothing() -> Checked {
    let stage = return_without_a_view(true, false)?;
    let refusals = [0, 2].map(|it| stage.refusal_of(it));
    assert_eq!(refusals, [None, Some(Refusal::Stranger)]);
    Ok(())
}

#[test]
fn nor_does_one_whose_blocks_are_of_a_later_era_than_its_view() -> Checked {
    return_with_later_blocks(false)
}

#[test]
fn not_even_if_it_took_them_beside_a_file_that_it_could_not_read() -> Checked {
    return_with_later_blocks(true)
}

/// It takes the first founding's blocks on probation, where it may save no view.
fn return_with_later_blocks(has_foreign_file: bool) -> Checked {
    let mut stage = cluster(5, 0)?;
    stage.found_as(0, "rrr rrooo")?;
    let write = stage.write()?;
    stage.pass(SECOND)?;
    let machine = stage.world.nodes().end - 1;
    if has_foreign_file {
        let mut files = stage.world.machines[machine - 1]
            .disk
            .contents()
            .into_iter();
        let (name, bytes) = files.find(|it| is_store_file(&it.0)).unwrap();
        stage.world.machines[machine].disk.plant(&name, bytes);
    }
    stage.strike_as(0, "rrr .ooor");
    stage.pass(5 * SECOND)?;
    stage.found_in_the_same_era("bbb oobbo")?;
    assert!(stage.world.forks().has_applied(machine, write));
    stage.strike_as(0, "... oo..r");
    stage.pass(5 * SECOND)?;
    let refusals = |stage: &Stage| [2, 4].map(|it| stage.refusal_of(it));
    assert_eq!(refusals(&stage), [None, Some(Refusal::Stranger)]);

    let status = stage.status(0)?.unwrap();
    stage.recover(0, Recover::default(), &status);
    for _ in 0..40 {
        stage.pursue_recovery()?;
        stage.pass(SECOND / 4)?;
    }
    let after = stage.status(0)?.unwrap();
    assert_eq!(after.recovery, None, "it holds up a recovery");
    assert!(after.view.era > status.view.era);
    assert_eq!(refusals(&stage), [None, Some(Refusal::Stranger)]);
    Ok(())
}

fn the_first_node_alone_objects(stage: &mut Stage) -> Checked {
    let node = stage.world.machines[stage.world.nodes().start].node;
    assert_eq!(stage.status(0)?.unwrap().objectors, [node]);
    // One that objects before it has its slot again leaves the check to the registry.
    let own = stage.refusal_of(0).unwrap();
    assert!([Refusal::RegistryRolledBack, Refusal::Disputed].contains(&own));
    assert_eq!(stage.refusal_of(2), Some(Refusal::Disputed));
    Ok(())
}

#[test]
fn a_node_of_the_later_founding_objects_even_without_its_view() -> Checked {
    let mut stage = cluster(3, 0)?;
    stage.found_as(0, "bbb oob")?;
    let first = stage.mark();
    stage.found_in_the_same_era("bbb boo")?;
    stage.strike_as(first, "bbb oob");
    stage.lose_view_and_note(0, false);
    stage.strike_as(0, "... ro.");
    stage.pass(5 * SECOND)?;
    the_first_node_alone_objects(&mut stage)
}

/// Of three foundings, the node has the first one's note and the third one's blocks. The registry has the second.
#[test]
fn an_old_note_makes_no_stranger_of_a_later_foundings_node() -> Checked {
    let mut stage = cluster(3, 0)?;
    stage.found_as(0, "rrr ror")?;
    let first = stage.mark();
    let disk = stage.world.machines[stage.world.nodes().start].disk.clone();
    let note = disk.contents()["keys"].clone();
    stage.found_as(first, "rrr oor")?;
    let second = stage.mark();
    stage.found_as(first, "bbb boo")?;
    stage.strike_as(second, "bbb oob");
    stage.lose_view_and_note(0, false);
    disk.plant("keys", note);
    stage.strike_as(0, "... ro.");
    stage.pass(5 * SECOND)?;
    the_first_node_alone_objects(&mut stage)
}

/// Only its mark says which of the two foundings was the later.
#[test]
fn a_stranger_that_has_lost_its_view_and_its_note_stops_nothing() {
    let stage = return_without_a_view(false, true).unwrap();
    assert_eq!(
        [0, 2].map(|it| stage.refusal_of(it)),
        [None, Some(Refusal::Stranger)]
    );
}

/// A known issue: see docs/reference/known-issues.md. Its blocks do not say which of the two foundings was the later.
#[test]
#[should_panic(expected = "it stops the cluster")]
fn known_issue_a_stranger_that_has_lost_its_view_its_note_and_its_mark_can_stop_the_cluster() {
    let mut stage = return_without_a_view(false, false).unwrap();
    let status = stage.status(0).unwrap().unwrap();
    assert!(status.objectors.is_empty(), "it stops the cluster");
}

#[test]
fn a_node_that_has_lost_its_view_objects_no_more_after_one_recovery() -> Checked {
    let mut stage = return_without_a_view(false, false)?;
    let before = stage.count(ANY);
    stage.demand_recovery()?;
    stage.strike_as(0, "rrr rrr");
    stage.demand_recovery()?;
    assert_eq!(stage.count(ANY), before + 1);
    Ok(())
}

#[test]
fn status_says_that_no_state_is_whole_once_the_nodes_have_failed_to_pool_theirs() -> Checked {
    for letters in ["rrr", "rre", "rro"] {
        let mut stage = cluster(3, 0)?;
        // The nodes would go on without a single app.
        let world = &mut stage.world;
        let other =
            (world.clients.all.iter()).position(|it| it.caller.app == crate::clients::app(1));
        let write = crate::clients::Kind::Write(world.put("other".into(), 10));
        world.begin(other.unwrap(), write, None);
        stage.pass(10 * SECOND)?;
        stage.strike_as(0, "... ooo");
        for machine in stage.world.nodes() {
            let disk = &stage.world.machines[machine].disk;
            let mut files = disk.list().unwrap();
            files.retain(|it| it.contains("-v1-"));
            files.pop();
            files.iter().for_each(|it| disk.remove(it).unwrap());
            disk.sync().unwrap();
            stage.world.forks().node_is_damaged(machine, false);
        }
        // A disaster would keep one sound disk.
        for (machine, letter) in stage
            .world
            .nodes()
            .zip(letters.chars())
            .filter(|it| it.1 != 'o')
        {
            stage.befall(
                machine,
                Lot {
                    is_emptied: letter == 'e',
                    ..Lot::default()
                },
            );
            stage.start(machine);
        }
        (stage.office.incident.is_hasty, stage.unharmed_since) = (true, None);
        while stage.count(ANY) == 0 {
            assert!(
                stage.world.now < 4 * PATIENCE,
                "{}",
                stage.office.incident.last_status
            );
            stage.follow_status(SECOND / 2)?;
        }
        for _ in 0..6 {
            stage.pass(5 * SECOND)?;
            let findings = Overview::of(&stage.status(0)?.unwrap()).findings;
            let problems = Vec::from_iter(findings.iter().map(|it| &it.problem));
            assert!(
                problems[0].contains("no running key node has"),
                "{letters}: {problems:?}"
            );
        }
    }
    Ok(())
}

/// A known issue: see docs/reference/known-issues.md. One node ran on, and has the founding's view in memory only.
#[test]
#[should_panic(expected = "a loss is asked for without need")]
fn known_issue_an_accepted_loss_that_stored_nothing_is_asked_for_again() {
    let play = || {
        let mut stage = cluster(3, 0)?;
        stage.strike_as(0, "eee .oo");
        stage.office.incident.is_hasty = true;
        stage.follow_status(PATIENCE)?;
        assert!(stage.status(0)?.unwrap().view.founding() > 0);
        stage.unharmed_since = Some(stage.world.forks().partings());
        stage.strike_as(0, "eee .rr");
        stage.demand_recovery()
    };
    play().unwrap();
}

/// The strangers are members again by then. One node is left beside them, or two.
#[test]
fn status_says_that_the_data_is_lost_although_members_are_back_as_strangers() -> Checked {
    for (nodes, founding, strangers, others) in [
        (3, "eee boo", "... obb", "... b.."),
        (4, "eee bboo", "... oobb", "... bb.."),
    ] {
        let mut stage = cluster(nodes, 0)?;
        stage.strike_as(0, &format!("rrr {}", "r".repeat(nodes)));
        stage.goes_on()?;
        let given_up = stage.mark();
        stage.found_as(0, founding)?;
        stage.demand_recovery()?;
        stage.pass(5 * SECOND)?;
        stage.strike_as(given_up, strangers);
        stage.strike_as(0, others);
        stage.pass(10 * SECOND)?;
        assert_eq!(stage.refusal_of(2), Some(Refusal::Stranger));
        stage.demand_recovery()?;
    }
    Ok(())
}
