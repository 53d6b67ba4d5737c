//! What must hold after an accepted loss, and the two limits that no design can lift.

use kedge_core::status::Refusal;
use kedge_registry::admin::Recover;

use super::{cluster, ends_in};
use crate::{
    progress::PATIENCE,
    rollbacks::{
        go_on_without_the_site,
        stage::{SECOND, Stage},
    },
    violation::Checked,
};

impl Stage {
    /// The admins accept the loss of the nodes that these letters keep off, and the cluster takes writes.
    fn found_as(&mut self, snapshot: usize, letters: &str) -> Checked {
        self.strike_as(snapshot, letters);
        go_on_without_the_site(self)?;
        self.goes_on()
    }

    fn refusal_of(&self, node: usize) -> Option<Refusal> {
        let host = &self.world.machines[self.world.nodes().start + node];
        self.world.processes[host.running[0]].refusal()
    }
}

#[test]
fn the_admins_must_name_one_of_two_histories() -> Checked {
    ends_in("histories named", 1, 3, |stage| {
        stage.strike_as(0, "bbb bbo");
        stage.goes_on()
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

/// Limit A. The servers have the same disks as after a power cut in which the third node died.
#[test]
#[should_panic(expected = "the last write is gone")]
fn known_issue_old_values_are_served_while_nobody_who_runs_remembers() {
    let play = || {
        let mut stage = cluster(3, 0)?;
        let write = stage.write()?;
        stage.strike_as(0, "bbb bbo");
        stage.goes_on()?;
        stage.reads_back(write)
    };
    play().unwrap();
}

/// Limit B. What the two bring back looks the same as if they had written it before the founding.
#[test]
#[should_panic(expected = "the last write is gone")]
fn known_issue_what_strangers_write_later_on_old_disks_is_not_served() {
    let play = || {
        let mut stage = cluster(3, 0)?;
        stage.found_as(0, "eee roo")?;
        let founded = stage.mark();
        stage.strike_as(0, "bbb obb");
        stage.goes_on()?;
        let write = stage.write()?;
        stage.strike_as(founded, "bbb b..");
        stage.pass(5 * SECOND)?;
        assert_eq!(stage.refusal_of(1), Some(Refusal::Stranger));
        stage.strike_as(0, "... .oo");
        let mut nodes = stage.world.nodes();
        assert!(nodes.any(|it| stage.world.forks().has_applied(it, write)));
        stage.reads_back(write)
    };
    play().unwrap();
}
