//! A library client runs through rollbacks and recoveries. It goes on just if nothing that it saw is gone without the admins' leave.

use super::{ANY, PLAIN, cluster};
use crate::{
    clients::{Kind, LIBRARY_CLIENT},
    rollbacks::stage::{SECOND, Stage},
    violation::Checked,
};

impl Stage {
    /// Returns as soon as it has its answer.
    fn answers_the_library(&mut self) -> Checked<bool> {
        let deadline = self.world.now + 30 * SECOND;
        while self.world.now < deadline {
            let read = self.world.begin(LIBRARY_CLIENT, Kind::List(""), None);
            while self.world.clients.operations[read].refused == 0 {
                self.world.run_for(SECOND / 200)?;
                if self.world.clients.operations[read].answer.is_some() {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Returns a snapshot from just before that write.
    fn show_the_library_a_write(&mut self) -> Checked<usize> {
        let before = self.mark();
        self.write()?;
        assert!(self.answers_the_library()?);
        Ok(before)
    }
}

fn with_the_library(seed: u64) -> Checked<Stage> {
    let mut stage = cluster(3, seed)?;
    if !stage.world.is_real(LIBRARY_CLIENT) {
        stage.world.start_library();
    }
    stage.pass(SECOND)?;
    Ok(stage)
}

fn the_library_goes_on(goes_on: bool, script: fn(&mut Stage) -> Checked) -> Checked {
    for seed in 0..3 {
        let mut stage = with_the_library(seed)?;
        script(&mut stage)?;
        stage.demand_recovery()?;
        assert_eq!(stage.answers_the_library()?, goes_on);
        assert!(stage.count(PLAIN) > 0 && stage.count(PLAIN) == stage.count(ANY));
    }
    Ok(())
}

/// The third node's chain leaves the client's branch too early, and leaps past its version. No view shows its orders,
/// so the recovery waits until that node has its own again.
#[test]
fn a_client_stays_out_although_no_view_is_left_of_the_cold_start_that_lost_its_write() -> Checked {
    the_library_goes_on(false, |stage| {
        let before = stage.show_the_library_a_write()?;
        stage.are_writing = false;
        stage.strike_as(before, "bbb bbb");
        stage.goes_on()?;
        stage.write()?;
        stage.pass(SECOND / 2)?;
        stage.strike_as(0, "ooo ooo");
        let with_its_view = stage.mark();
        stage.lose_view(2);
        stage.strike_as(before, "eee bbr");
        let deadline = stage.world.now + 60 * SECOND;
        while !stage.office.incident.last_status.contains("later orders") {
            assert!(stage.world.now < deadline, "it has gone on");
            stage.follow_status(SECOND / 2)?;
        }
        assert_eq!(stage.count(ANY), 0);
        stage.strike_as(with_its_view, "... ..b");
        Ok(())
    })
}

/// The recovery hears of the client's branch, but only from before its first block.
#[test]
fn a_client_stays_out_although_a_sibling_of_its_branch_has_higher_versions() -> Checked {
    the_library_goes_on(false, |stage| {
        stage.are_writing = false;
        stage.pass(SECOND)?;
        stage.strike_as(0, "ooo ooo");
        let parent = stage.mark();
        stage.strike_as(0, "rrr ooo");
        stage.pass(3 * SECOND)?;
        let on_probation = stage.mark();
        stage.demand_recovery()?;
        stage.show_the_library_a_write()?;
        stage.strike_as(parent, "bbb bbb");
        for _ in 0..4 {
            stage.demand_recovery()?;
            stage.strike_as(0, "rrr ...");
        }
        stage.demand_recovery()?;
        stage.strike_as(on_probation, "bbb ...");
        Ok(())
    })
}

#[test]
fn a_client_goes_on_after_the_registry_has_gone_back_or_lost_its_disks() -> Checked {
    the_library_goes_on(true, |stage| {
        for letters in ["bbb ...", "eee rrr", "bbb bbr", "eee rre"] {
            let before = stage.show_the_library_a_write()?;
            stage.pass(SECOND)?;
            stage.strike_as(before, letters);
            stage.demand_recovery()?;
        }
        Ok(())
    })
}

/// One node gives it a lease on a branch that the recovery leaves out.
#[test]
fn a_client_goes_on_from_a_branch_that_never_left_its_probation() -> Checked {
    the_library_goes_on(true, |stage| {
        stage.show_the_library_a_write()?;
        stage.strike_as(0, "rrr .oo");
        stage.pass(6 * SECOND)?;
        stage.strike_as(0, "eee .oo");
        Ok(())
    })
}

/// The client starts only once every disk has gone back to before that founding.
#[test]
fn a_loss_that_was_accepted_before_a_clients_history_began_does_not_let_it_on() -> Checked {
    let mut stages = (0..).map(|seed| cluster(3, seed).unwrap());
    let mut stage = stages.find(|it| !it.world.is_real(LIBRARY_CLIENT)).unwrap();
    stage.found_as(0, "rrr roo")?;
    stage.demand_recovery()?;
    let founded = stage.mark();
    stage.strike_as(0, "bbb bbb");
    stage.goes_on()?;
    stage.world.start_library();
    stage.show_the_library_a_write()?;
    stage.strike_as(founded, "bbb bbb");
    stage.demand_recovery()?;
    assert!(!stage.answers_the_library()?);
    Ok(())
}

#[test]
fn a_client_goes_on_once_the_admins_have_accepted_the_loss_of_its_write() -> Checked {
    let mut stage = cluster(3, 0)?;
    if !stage.world.is_real(LIBRARY_CLIENT) {
        stage.world.start_library();
    }
    let before = stage.show_the_library_a_write()?;
    stage.found_as(before, "bbb bee")?;
    assert!(stage.answers_the_library()?);
    Ok(())
}

/// The client takes a lease after a cold start, and nobody writes. Then disks go back to just before that start.
fn recover_with_every_write(letters: &str) -> Checked {
    let mut stage = cluster(3, 0)?;
    if !stage.world.is_real(LIBRARY_CLIENT) {
        stage.world.start_library();
    }
    stage.are_writing = false;
    stage.pass(2 * SECOND)?;
    let last = stage.write()?;
    stage.pass(2 * SECOND)?;
    let whole = stage.mark();
    stage.strike_as(0, "rrr rrr");
    stage.pass(15 * SECOND)?;
    assert!(stage.answers_the_library()?);
    let since = &stage.world.clients.operations[last + 1..];
    assert!(!since.iter().any(|it| matches!(it.kind, Kind::Write(_))));
    stage.strike_as(whole, letters);
    stage.demand_recovery()?;
    assert!(stage.count(PLAIN) > 0 && stage.count(PLAIN) == stage.count(ANY));
    stage.reads_back(last)?;
    assert!(stage.answers_the_library()?, "the client must restart");
    Ok(())
}

#[test]
fn a_client_that_lost_nothing_goes_on_if_one_node_remembers_its_branch() -> Checked {
    recover_with_every_write("eee rrr")
}

#[test]
fn a_client_that_lost_nothing_goes_on_although_no_server_remembers_its_branch() -> Checked {
    recover_with_every_write("eee bbb")
}
