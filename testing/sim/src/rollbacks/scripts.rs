//! Set disasters, under the same oracle and admin. Unlike a seed, each stays what it is when the protocol changes.

use kedge_store::Tuning;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::{
    found,
    hosts::Lot,
    stage::{SECOND, Stage},
};
use crate::{
    disasters::restart_from,
    progress::PATIENCE,
    violation::Checked,
    world::{Layout, World},
};

const ANY: &str = "recoveries";
const PLAIN: &str = "recoveries, plain";
const SHOWN: &str = "recoveries with a shown loss";

fn cluster(nodes: usize, seed: u64) -> Checked<Stage> {
    let layout = Layout {
        replicas: 3,
        regions: 1,
        min_nodes: 3,
        tuning: Tuning::tiny(),
    };
    let mut stage = Stage::new(World::new(layout, ChaCha8Rng::seed_from_u64(seed)));
    found(&mut stage, nodes)?;
    stage.pass(2 * SECOND)?;
    Ok(stage)
}

/// Plays the script with a few seeds, starts every machine, and counts the recoveries of one kind.
fn ends_in(kind: &str, count: u64, nodes: usize, script: fn(&mut Stage) -> Checked) -> Checked {
    for seed in 0..3 {
        let mut stage = cluster(nodes, seed)?;
        script(&mut stage)?;
        stage.demand_recovery()?;
        stage.world.no_term_has_two_chains()?;
        let counts = &stage.world.forks().counts;
        let of_kind = counts.iter().filter(|it| it.0.starts_with(kind));
        assert_eq!(of_kind.map(|it| it.1).sum::<u64>(), count, "{counts:?}");
    }
    Ok(())
}

impl Stage {
    /// A letter for each replica, a space, and one for each node: `b` goes back to the snapshot, `e` is
    /// emptied, `o` stays off, `r` restarts, and `.` is left alone.
    fn strike_as(&mut self, snapshot: usize, letters: &str) {
        let lot = |letter| Lot {
            back_to: (letter == 'b').then_some(snapshot),
            is_emptied: letter == 'e',
            is_damaged: false,
            restarts: letter == 'r',
            stays_off: letter == 'o',
        };
        self.strike(&Vec::from_iter(letters.replace(' ', "").chars().map(lot)));
    }

    fn mark(&mut self) -> usize {
        self.take_snapshot();
        self.snapshots.len() - 1
    }

    /// The cluster serves, and takes writes.
    fn goes_on(&mut self) -> Checked {
        assert!(self.follow_status(PATIENCE)?.is_some());
        self.pass(3 * SECOND)
    }
}

#[test]
fn a_minority_of_the_registry_goes_back_and_needs_no_admin() -> Checked {
    ends_in(ANY, 0, 3, |stage| {
        stage.strike_as(0, "brr bbr");
        Ok(())
    })
}

#[test]
fn the_registry_goes_back_and_one_node_remembers() -> Checked {
    ends_in(PLAIN, 1, 3, |stage| {
        stage.strike_as(0, "bbb bbr");
        stage.pass(5 * SECOND)
    })
}

#[test]
fn two_histories_have_writes_and_the_loss_is_shown() -> Checked {
    ends_in(SHOWN, 1, 3, |stage| {
        stage.strike_as(0, "bbb bbo");
        stage.goes_on()
    })
}

#[test]
fn only_nodes_that_joined_later_remember() -> Checked {
    ends_in(ANY, 1, 3, |stage| {
        stage.grow(2)?;
        stage.pass(3 * SECOND)?;
        stage.strike_as(0, "bbb bbb..");
        Ok(())
    })
}

#[test]
fn empty_disks_do_not_vouch_for_an_old_one() -> Checked {
    ends_in(PLAIN, 1, 3, |stage| {
        stage.strike_as(0, "eee beo");
        stage.office.incident = Default::default();
        assert!(stage.follow_status(PATIENCE)?.is_none());
        Ok(())
    })
}

#[test]
fn former_admins_orders_do_not_outlast_the_recovery() -> Checked {
    ends_in(PLAIN, 1, 3, |stage| {
        stage.revoke_a_release()?;
        stage.pass(2 * SECOND)?;
        let before = stage.mark();
        stage.replace_admins()?;
        stage.pass(2 * SECOND)?;
        stage.strike_as(before, "bbb ooo");
        stage.pass(SECOND)?;
        (0..8).try_for_each(|_| stage.trespass())
    })
}

#[test]
fn a_node_from_a_later_era_takes_no_writes_away_unasked() -> Checked {
    ends_in(SHOWN, 1, 3, |stage| {
        stage.strike_as(0, "bbb ...");
        stage.demand_recovery()?;
        stage.strike_as(0, "bbb bbo");
        stage.goes_on()
    })
}

/// One node runs alone for a while. The registry then goes back, and the other nodes' disks are lost.
fn leave_one_disk(stage: &mut Stage, revokes: bool) -> Checked {
    let before = stage.mark();
    stage.strike_as(0, "... .oo");
    stage.pass(10 * SECOND)?;
    if revokes {
        stage.revoke_a_release()?;
    }
    stage.pass(SECOND)?;
    stage.strike_as(before, "bbb ree");
    stage.demand_recovery()
}

#[test]
fn the_one_disk_that_is_left_is_enough() -> Checked {
    leave_one_disk(&mut cluster(3, 0)?, false)
}

#[test]
#[should_panic(expected = "it does not yet hold the secret")]
fn known_issue_a_disk_gets_keys_that_no_saved_view_leads_to() {
    leave_one_disk(&mut cluster(3, 0).unwrap(), true).unwrap();
}

#[test]
#[should_panic(expected = "a recovery does not end")]
fn known_issue_a_replica_with_a_disk_from_an_abandoned_recovery_never_votes() {
    let played = ends_in(PLAIN, 1, 3, |stage| {
        stage.strike_as(0, "bbb ...");
        stage.demand_recovery()?;
        let recovered = stage.mark();
        stage.strike_as(0, "bbb bbb");
        stage.goes_on()?;
        stage.strike_as(recovered, "b.. ...");
        Ok(())
    });
    played.unwrap();
}

#[test]
fn the_oracle_notices_a_rollback_that_it_is_not_told_of() -> Checked {
    let mut stage = cluster(3, 0)?;
    for (machine, disk) in &stage.snapshots[0].disks {
        restart_from(&mut stage.world, *machine, disk);
    }
    let violation = stage.pass(PATIENCE).unwrap_err();
    assert!(
        violation.what.contains("lacks what is known"),
        "{violation}"
    );
    Ok(())
}
