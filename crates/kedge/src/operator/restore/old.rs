//! The cluster that a backup is of. What it acknowledges from now on is not in the restored one.

use std::{
    io::BufRead,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, bail, ensure};
use kedge_backup::Label;
use kedge_client::Profile;
use kedge_registry::admin::Status;

use crate::operator::{Operator, Registry, migration::status_of_each};

pub const UNDECLARED: &str = "nothing was restored. Add --old-is-dead if this cluster replaces the old one, which must never serve again. Add --drill if the old one goes on";
const FENCE: &str = "Writes that it takes are not in the new one: before any client moves, stop it with `kedge release revoke EXECUTABLE` and its admin's profile.";

/// Time for an election, and for key nodes to report to a replica that has just started.
const SETTLES_IN: Duration = Duration::from_secs(5);

/// `None` unless the profile is one of its admins', and a replica answers.
pub fn reach(profile: Option<Profile>, label: &Label) -> Option<(Operator, Registry, Status)> {
    let operator = Operator::new(profile?).ok()?;
    let registry = Registry::connect(&operator).ok()?;
    let status = registry.any_status().ok()?;
    // A cluster that was restored has another id, and the same secret.
    let is_its_own = operator.trust().cluster() == label.cluster
        || status.view.secret.anchored_hash() == Some(label.secret);
    is_its_own.then_some((operator, registry, status))
}

/// `None` without a profile of its own, or a quorum that answers.
pub fn serves(profile: Option<Profile>, label: &Label) -> Option<bool> {
    let (operator, registry, status) = reach(profile, label)?;
    let verdict = |it: Status| it.confirmed.then(|| it.nodes.iter().any(|it| it.live));
    let ask = || {
        Vec::from_iter(
            status_of_each(&registry, &operator)
                .into_iter()
                .map(verdict),
        )
    };
    by_any_replica(verdict(status), ask)
}

/// One replica's word shows that it serves. Only the lasting word of all shows that it does not.
fn by_any_replica(
    mut verdict: Option<bool>,
    mut ask_each: impl FnMut() -> Vec<Option<bool>>,
) -> Option<bool> {
    let (deadline, mut is_last) = (Instant::now() + SETTLES_IN, false);
    while verdict != Some(true) && !is_last {
        thread::sleep(SETTLES_IN / 25);
        is_last = Instant::now() > deadline;
        verdict = ask_each().into_iter().fold(verdict, Option::max);
    }
    verdict
}

/// Only the admin knows this, and at most one of the two clusters may take the clients' writes.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Purpose {
    Replacement,
    Drill,
    /// A drill on loopback, which may be tried with the old cluster's certificates.
    Development,
}

impl Purpose {
    pub(super) fn ask(mut input: impl BufRead) -> Result<Self> {
        eprint!(
            "If the old cluster can never serve again, type `dead`. If no client will move to this one, type `drill`: "
        );
        let mut typed = String::new();
        input.read_line(&mut typed)?;
        match typed.trim() {
            "dead" => Ok(Self::Replacement),
            "drill" => Ok(Self::Drill),
            _ => bail!(UNDECLARED),
        }
    }

    pub(super) fn check(self, old_serves: Option<bool>) -> Result<Self> {
        ensure!(
            self != Self::Replacement || old_serves != Some(true),
            "nothing was restored, since the old cluster still serves. {FENCE}"
        );
        Ok(self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_replica_that_has_not_heard_of_the_nodes_does_not_speak_for_the_cluster() {
        // One has no quorum, one hears of the nodes late, and one is cut off from them.
        let mut asked = 0;
        let ask = || {
            asked += 1;
            vec![None, Some(asked > 2), Some(false)]
        };
        assert_eq!(by_any_replica(Some(false), ask), Some(true));
    }

    #[test]
    fn a_cluster_that_serves_cannot_be_declared_dead() {
        let passes = |typed: &str| {
            let declare = |serves| Purpose::ask(typed.as_bytes())?.check(serves);
            [Some(true), Some(false), None].map(|it| declare(it).is_ok())
        };
        assert_eq!(passes("dead\n"), [false, true, true]);
        assert_eq!(passes("drill\r\n"), [true; 3]);
        assert_eq!(passes(""), [false; 3]);
    }
}
