//! Disks from several histories meet, and a recovery must lose no more than the admins have chosen to.

use kedge_registry::admin::{Action, Recover, Revocation};
use kedge_server::overview::Overview;
use kedge_store::Disk;

use super::{ANY, PAST_THE_TRIED_KEYS, SHOWN, cluster, ends_in, ends_on, excused};
use crate::{
    rollbacks::stage::{SECOND, Stage},
    violation::Checked,
};

const NAMED: &str = "histories named";

impl Stage {
    /// A plain recovery that nothing has called for.
    fn recover_anyway(&mut self) -> Checked {
        let status = self.status(self.office.present)?.unwrap();
        self.recover(self.office.present, Recover::default(), &status);
        self.goes_on()
    }

    fn begin_to_recover_an_empty_registry(&mut self) -> Checked {
        self.pass(SECOND)?;
        let terms = Recover {
            accept_empty: true,
            accept_loss: true,
            ..Recover::default()
        };
        let status = self.status(self.office.present)?.unwrap();
        self.recover(self.office.present, terms, &status);
        self.pursue_recovery()?;
        self.pass(3 * SECOND)
    }

    pub(super) fn problems(&mut self) -> Checked<String> {
        let status = self.best_status(self.office.present)?.unwrap();
        let findings = Overview::of(&status).findings.into_iter();
        Ok((findings.map(|it| format!("{}: {}\n", it.problem, it.remedy))).collect())
    }
}

#[test]
fn an_empty_registry_does_not_say_that_the_master_secret_is_yet_to_be_made() -> Checked {
    let mut stage = cluster(3, 0)?;
    stage.strike_as(0, "eee ooo");
    stage.begin_to_recover_an_empty_registry()?;
    let problems = stage.problems()?;
    assert!(
        problems.contains("no key node has shown a view"),
        "{problems}"
    );
    assert!(!problems.contains("not yet made"), "{problems}");
    Ok(())
}

/// The third node comes only after the registry has adopted the first one's admins, and has the later founding.
#[test]
fn a_recovery_does_not_ask_for_admins_whom_the_registry_would_refuse() -> Checked {
    let mut stage = excused(3, 0)?;
    stage.replace_admins()?;
    stage.pass(2 * SECOND)?;
    stage.found_as(0, "rrr oor")?;
    stage.strike_as(0, "bbb bbo");
    stage.hand_the_cluster_to(0);
    stage.goes_on()?;
    stage.replace_admins()?;
    stage.pass(2 * SECOND)?;
    stage.strike_as(0, "eee roo");
    stage.begin_to_recover_an_empty_registry()?;
    while !stage.status(2)?.unwrap().view.secret.is_anchored() {
        stage.pass(SECOND / 10)?;
    }
    stage.start(stage.world.nodes().end - 1);
    stage.pass(3 * SECOND)?;
    let problems = stage.problems()?;
    assert!(problems.contains("\"Rival admins\""), "{problems}");
    stage.demand_recovery()
}

#[test]
fn a_member_that_admins_restored_during_a_recovery_returns_under_their_heirs() -> Checked {
    ends_in(ANY, 1, 5, |stage| {
        let machine = stage.world.nodes().start;
        let node = stage.world.machines[machine].node;
        assert!(stage.order(0, Action::Revoke(Revocation::Node(node)))?);
        stage.pass(2 * SECOND)?;
        // The recovery waits a moment for the second.
        stage.strike_as(0, "... oo...");
        let status = stage.status(0)?.unwrap();
        stage.recover(0, Recover::default(), &status);
        stage.pursue_recovery()?;
        stage.pass(2 * SECOND)?;
        assert!(stage.order(0, Action::Restore(Revocation::Node(node)))?);
        assert!(stage.status(0)?.unwrap().recovery.is_some());
        stage.start(machine + 1);
        stage.pass(5 * SECOND)?;
        stage.replace_admins()?;
        stage.pass(SECOND)?;
        stage.start(machine);
        stage.pass(3 * SECOND)?;
        assert!(stage.status(1)?.unwrap().view.seat_of_node(&node).is_some());
        Ok(())
    })
}

#[test]
fn a_member_that_admins_restored_while_in_office_returns_under_their_heirs() -> Checked {
    ends_in(ANY, 0, 4, |stage| {
        let machine = stage.world.nodes().start;
        let node = stage.world.machines[machine].node;
        assert!(stage.order(0, Action::Revoke(Revocation::Node(node)))?);
        stage.pass(2 * SECOND)?;
        stage.stop(machine);
        assert!(stage.order(0, Action::Restore(Revocation::Node(node)))?);
        stage.replace_admins()?;
        stage.pass(SECOND)?;
        stage.start(machine);
        stage.pass(3 * SECOND)?;
        assert!(stage.status(1)?.unwrap().view.seat_of_node(&node).is_some());
        Ok(())
    })
}

/// The last node is revoked and restored. The one before stops, and so misses a write. The letters' snapshot is from between the two orders.
fn go_back_to_a_revocation(letters: &str) -> Checked {
    let mut stage = cluster(7, 0)?;
    let machine = stage.world.nodes().end - 1;
    let node = Revocation::Node(stage.world.machines[machine].node);
    assert!(stage.order(0, Action::Revoke(node.clone()))?);
    stage.pass(2 * SECOND)?;
    let revoked = stage.mark();
    assert!(stage.order(0, Action::Restore(node))?);
    stage.strike_as(0, "... ......r");
    stage.goes_on()?;
    stage.stop(machine - 1);
    stage.pass(2 * SECOND)?;
    stage.are_writing = false;
    let write = stage.write()?;
    stage.pass(SECOND)?;
    stage.strike_as(revoked, letters);
    stage.pass(2 * SECOND)?;
    stage.start(machine - 1);
    stage.pass(3 * SECOND)?;
    if stage.problems()?.contains("kedge recover") {
        // These admins neither restore nor restart it.
        let status = stage.status(0)?.unwrap();
        let terms = Recover {
            accept_loss: true,
            ..Recover::default()
        };
        stage.recover(0, terms, &status);
        for _ in 0..30 {
            stage.pursue_recovery()?;
            stage.pass(SECOND)?;
        }
        assert_eq!(stage.count(ANY), 1, "{letters}: {}", stage.problems()?);
    }
    stage.reads_back(write)
}

#[test]
fn a_recovery_hears_a_node_that_old_disks_have_called_revoked() -> Checked {
    go_back_to_a_revocation("bbb bbbbbor")?;
    go_back_to_a_revocation("bbb bbbbbo.")
}

#[test]
fn rival_admins_are_parted_although_every_disk_is_damaged() -> Checked {
    ends_on(excused, "rivalries settled", 1, 3, |stage| {
        stage.replace_admins()?;
        stage.pass(2 * SECOND)?;
        stage.strike_as(0, "bbb bbo");
        stage.hand_the_cluster_to(0);
        stage.goes_on()?;
        stage.replace_admins()?;
        stage.pass(2 * SECOND)?;
        stage.strike_as(0, "... ooo");
        for machine in stage.world.nodes() {
            stage.lose_view(machine - stage.world.nodes().start);
            stage.world.forks().node_is_damaged(machine, false);
        }
        Ok(())
    })
}

/// The one whole disk has saved no view of its admins, and the registry is from a history with others.
#[test]
fn rival_admins_are_parted_although_the_last_disk_has_only_noted_its_own() -> Checked {
    ends_in(ANY, 1, 3, |stage| {
        stage.replace_admins()?;
        stage.pass(2 * SECOND)?;
        let first = stage.mark();
        stage.strike_as(0, "bbb bbb");
        stage.hand_the_cluster_to(0);
        stage.goes_on()?;
        stage.replace_admins()?;
        stage.pass(2 * SECOND)?;
        stage.strike_as(0, "... bee");
        stage.pass(2 * SECOND)?;
        stage.strike_as(first, "bbb rrr");
        Ok(())
    })
}

/// A recovery by a fast clock dates the third node's history after each later founding, so it is no stranger to any.
#[test]
fn a_rival_that_a_fast_clock_has_dated_ahead_is_emptied_as_the_manual_says() -> Checked {
    // The admins may also take its side.
    for seed in 0..12 {
        let mut stage = excused(3, seed)?;
        stage.office.teams[0].clock_skew_ms = 3_600_000;
        stage.recover_anyway()?;
        stage.replace_admins()?;
        stage.pass(2 * SECOND)?;
        stage.strike_as(0, "ooo ooo");
        stage.hand_the_cluster_to(0);
        stage.found_as(0, "eee boo")?;
        stage.strike_as(0, "... .e.");
        stage.demand_recovery()?;
        if stage.count("rivals' data moved away") == 1 {
            return Ok(());
        }
    }
    panic!("it never lost twice");
}

#[test]
fn the_admins_choose_between_a_state_that_was_partly_given_up_and_a_much_older_one() -> Checked {
    ends_in(NAMED, 1, 3, |stage| {
        let kept = stage.mark();
        stage.pass(2 * SECOND)?;
        let given_up = stage.mark();
        stage.found_as(kept, "bbb boo")?;
        stage.strike_as(given_up, "... boo");
        stage.strike_as(0, "... .be");
        Ok(())
    })
}

/// The third node's view is in both histories, and its writes are only in the registry's.
#[test]
fn the_admins_choose_although_only_the_registry_has_the_view_of_a_nodes_writes() -> Checked {
    ends_in(NAMED, 1, 3, |stage| {
        let written = stage.mark();
        stage.revoke_a_client()?;
        let ordered = stage.mark();
        stage.strike_as(0, "eee bbb");
        stage.goes_on()?;
        stage.strike_as(ordered, "bbb ..o");
        stage.strike_as(written, "... ..b");
        Ok(())
    })
}

#[test]
fn a_revocation_outlasts_its_history_although_the_other_has_changed_its_admins() -> Checked {
    ends_in(SHOWN, 1, 3, |stage| {
        stage.revoke_a_release()?;
        stage.goes_on()?;
        let revoked = stage.mark();
        stage.strike_as(0, "bbb bbb");
        stage.goes_on()?;
        stage.replace_admins()?;
        stage.pass(2 * SECOND)?;
        stage.strike_as(revoked, "bbb ...");
        Ok(())
    })
}

/// The second revocation makes the same disk keys as the first, which every server has forgotten.
#[test]
fn files_that_a_node_could_not_read_do_not_come_back_with_their_keys() -> Checked {
    let mut stage = cluster(3, 0)?;
    (0..PAST_THE_TRIED_KEYS).try_for_each(|_| stage.revoke_a_release())?;
    stage.pass(20 * SECOND)?;
    stage.strike_as(0, "ooo ooo");
    let machine = stage.world.nodes().end - 1;
    let disk = stage.world.machines[machine].disk.clone();
    let unread = disk.list().unwrap();
    super::lose_view_and_keys(&disk);
    disk.sync().unwrap();
    stage.world.forks().node_is_damaged(machine, true);
    stage.strike_as(0, "bbb bbo");
    stage.world.forks().node_forgets_its_writes(machine);
    stage.start(machine);
    stage.goes_on()?;
    stage.demand_recovery()?;
    stage.revoke_a_release()?;
    stage.demand_recovery()?;

    let last_log = unread.iter().filter(|it| it.starts_with("log-")).max();
    let labels = disk.list_aside().unwrap();
    let mut folders = labels.iter().map(|it| disk.aside(it).unwrap());
    assert!(folders.any(|it| it.list().unwrap().contains(last_log.unwrap())));
    Ok(())
}

/// A limit: see docs/trust-model.md. The first replica looks like the only one that was not rolled back.
#[test]
#[should_panic(expected = "the revocation is gone")]
fn known_issue_an_order_in_the_registry_only_is_lost_to_a_replica_with_a_later_log() {
    let play = || {
        let mut stage = cluster(3, 0)?;
        stage.recover_anyway()?;
        let later = stage.mark();
        stage.strike_as(0, "bbb ...");
        stage.pass(2 * SECOND)?;
        stage.strike_as(later, "b.. ...");
        while stage.office.revoked.is_empty() {
            stage.revoke_a_client()?;
        }
        stage.demand_recovery()?;
        let view = stage.status(0)?.unwrap().view;
        Checked::Ok(stage.office.revoked[0].1.is_in(&view))
    };
    assert!(play().unwrap(), "the revocation is gone");
}

/// The same limit. It looks like what former admins have ordered on old disks.
#[test]
#[should_panic(expected = "the revocation is gone")]
fn known_issue_an_order_in_the_registry_only_is_lost_once_its_admins_have_left() {
    let play = || {
        let mut stage = cluster(3, 0)?;
        stage.strike_as(0, "ooo ooo");
        let before = stage.mark();
        stage.strike_as(0, "rrr ooo");
        stage.pass(2 * SECOND)?;
        stage.revoke_a_client()?;
        let revoked = stage.mark();
        stage.strike_as(before, "bbb rrr");
        stage.goes_on()?;
        stage.replace_admins()?;
        stage.pass(2 * SECOND)?;
        stage.strike_as(revoked, "bbb ...");
        stage.demand_recovery()?;
        let view = stage.status(1)?.unwrap().view;
        Checked::Ok(stage.office.revoked[0].1.is_in(&view))
    };
    assert!(play().unwrap(), "the revocation is gone");
}
