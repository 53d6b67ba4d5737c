//! Two nodes that a founding gave up take writes afterwards, with replicas on older disks. No founding covers those.

use std::ops::Range;

use kedge_core::status::Refusal;
use kedge_registry::admin::Action;

use super::{ANY, PLAIN, SHOWN, ends_on, excused};
use crate::{
    progress::PATIENCE,
    rollbacks::stage::{SECOND, Stage},
    violation::Checked,
    world::MachineId,
};

const HOUR_MS: i64 = 3_600_000;
const EVERY_SERVER: Range<MachineId> = 0..6;
const BY_A_COLD_START: &str = "bbb obb";
const BY_A_RECOVERY: &str = "eee bbb";

impl Stage {
    fn move_clocks(&mut self, machines: Range<MachineId>, by_ms: i64) {
        (self.world.machines[machines].iter_mut()).for_each(|it| it.clock.skew_ms += by_ms);
    }

    /// The first node goes on alone, while the admin's clock is so far off. Returns a snapshot of that history.
    fn give_up_two(&mut self, skew_ms: i64) -> Checked<usize> {
        // The others are to go on from here, under the standing excuse.
        self.snapshots.clear();
        self.mark();
        self.office.teams[0].clock_skew_ms = skew_ms;
        self.found_as(0, "eee roo")?;
        self.office.teams[0].clock_skew_ms = 0;
        Ok(self.mark())
    }

    /// While the servers' clocks are so far off.
    fn let_the_two_write(&mut self, letters: &str, skew_ms: i64) -> Checked<usize> {
        self.move_clocks(EVERY_SERVER, skew_ms);
        self.strike_as(0, letters);
        self.goes_on()?;
        assert_eq!(self.status(0)?.unwrap().view.founding(), 0);
        let write = self.write()?;
        self.pass(SECOND)?;
        self.move_clocks(EVERY_SERVER, -skew_ms);
        Ok(write)
    }

    fn return_to(&mut self, founded: usize) -> Checked {
        self.strike_as(founded, "bbb b..");
        self.pass(5 * SECOND)
    }
}

/// Whatever the script has left, the cluster goes on only once the admins have named a history and seen what that loses.
fn the_admins_choose(script: fn(&mut Stage) -> Checked) -> Checked {
    ends_on(excused, "histories named", 1, 3, script)
}

fn they_object_and_the_loss_is_shown(stage: &mut Stage, founded: usize) -> Checked {
    stage.return_to(founded)?;
    assert!(!stage.status(0)?.unwrap().objectors.is_empty());
    the_loss_is_shown(stage)
}

fn the_loss_is_shown(stage: &mut Stage) -> Checked {
    let shown = stage.count(SHOWN);
    stage.demand_recovery()?;
    assert_eq!(stage.count(SHOWN), shown + 1, "no loss is shown");
    Ok(())
}

#[test]
fn a_loss_does_not_cover_what_its_silent_nodes_write_later_elsewhere() -> Checked {
    the_admins_choose(|stage| {
        let founded = stage.give_up_two(0)?;
        stage.let_the_two_write(BY_A_COLD_START, 0)?;
        they_object_and_the_loss_is_shown(stage, founded)
    })
}

#[test]
fn nor_if_its_admins_clock_was_ahead() -> Checked {
    the_admins_choose(|stage| {
        let founded = stage.give_up_two(HOUR_MS)?;
        stage.let_the_two_write(BY_A_COLD_START, 0)?;
        they_object_and_the_loss_is_shown(stage, founded)
    })
}

#[test]
fn nor_if_one_replicas_clock_was() -> Checked {
    the_admins_choose(|stage| {
        stage.move_clocks(1..2, HOUR_MS);
        let founded = stage.give_up_two(0)?;
        stage.move_clocks(1..2, -HOUR_MS);
        stage.let_the_two_write(BY_A_COLD_START, 0)?;
        they_object_and_the_loss_is_shown(stage, founded)
    })
}

#[test]
fn nor_under_any_clocks_if_admins_who_knew_of_it_have_recovered_those_nodes() -> Checked {
    the_admins_choose(|stage| {
        let founded = stage.give_up_two(0)?;
        stage.office.teams[0].clock_skew_ms = -HOUR_MS;
        stage.let_the_two_write(BY_A_RECOVERY, -HOUR_MS)?;
        stage.office.teams[0].clock_skew_ms = 0;
        they_object_and_the_loss_is_shown(stage, founded)
    })
}

/// Disaster seed 1303290, as it first ran.
#[test]
fn a_plain_recovery_from_the_foundings_one_node_does_not_pass_over_such_writes() -> Checked {
    the_admins_choose(|stage| {
        let founded = stage.give_up_two(HOUR_MS)?;
        stage.let_the_two_write(BY_A_RECOVERY, 0)?;
        stage.strike_as(founded, "eee brb");
        the_loss_is_shown(stage)
    })
}

#[test]
fn nor_over_those_of_a_node_that_has_lost_its_view() -> Checked {
    let mut stage = excused(3, 0)?;
    let founded = stage.give_up_two(0)?;
    stage.let_the_two_write(BY_A_COLD_START, 0)?;
    stage.strike_as(0, "ooo ooo");
    stage.lose_view(1);
    stage.strike_as(founded, "eee bro");
    stage.office.incident.is_hasty = true;
    stage.follow_status(2 * PATIENCE)?;
    assert_eq!(stage.count(PLAIN), 0, "it goes on unasked");
    assert_eq!(stage.count(SHOWN), 1, "no loss is shown");
    Ok(())
}

#[test]
fn a_node_that_is_turned_away_tells_of_such_writes_whatever_the_admins_clock_was() -> Checked {
    let mut stage = excused(3, 0)?;
    stage.give_up_two(HOUR_MS)?;
    let view = stage.status(0)?.unwrap().view;
    let release = *view.policy.releases.keys().next().unwrap();
    assert!(stage.order(0, Action::DeprecateRelease(release))?);
    stage.pass(2 * SECOND)?;
    let founded = stage.mark();
    stage.let_the_two_write(BY_A_COLD_START, 0)?;
    stage.strike_as(founded, "bbb bro");
    stage.pass(5 * SECOND)?;
    assert!(!stage.status(0)?.unwrap().objectors.is_empty());
    Ok(())
}

/// By those clocks, what the two bring back looks as if they had written it before the founding.
#[test]
#[should_panic(expected = "runs, and remembers it")]
fn known_issue_what_strangers_write_later_under_slow_clocks_is_not_served() {
    let play = || {
        let mut stage = excused(3, 0)?;
        let founded = stage.give_up_two(0)?;
        let write = stage.let_the_two_write(BY_A_COLD_START, -HOUR_MS)?;
        stage.return_to(founded)?;
        assert_eq!(stage.status(0)?.unwrap().objectors, []);
        assert_eq!(stage.refusal_of(1), Some(Refusal::Stranger));
        stage.strike_as(0, "... .oo");
        let mut nodes = stage.world.nodes();
        assert!(nodes.any(|it| stage.world.forks().has_applied(it, write)));
        stage.reads_back(write)
    };
    play().unwrap();
}

/// Their last service stays in the future, and must not stop the cluster after each founding.
#[test]
fn one_more_accepted_loss_ends_a_stop_by_nodes_whose_clocks_were_ahead() -> Checked {
    for has_view in [true, false] {
        let mut stage = excused(3, 0)?;
        let founded = stage.give_up_two(0)?;
        stage.let_the_two_write(BY_A_COLD_START, HOUR_MS)?;
        stage.strike_as(0, "ooo ooo");
        if !has_view {
            stage.lose_view(2);
        }
        stage.strike_as(founded, "bbb brr");
        stage.pass(5 * SECOND)?;
        stage.keep(stage.world.nodes().start)?;
        stage.demand_recovery()?;
        stage.strike_as(0, "rrr rrr");
        stage.demand_recovery()?;
        assert_eq!(stage.count(ANY), 2);
    }
    Ok(())
}
