//! The cluster that a backup is of. What it acknowledges from now on is not in the restored one.

use std::io::BufRead;

use anyhow::{Result, bail, ensure};
use kedge_backup::Label;
use kedge_client::Profile;

use crate::operator::{Operator, Registry};

pub const UNDECLARED: &str = "nothing was restored. Add --old-is-dead if this cluster replaces the old one, which must never serve again. Add --drill if the old one goes on";
const FENCE: &str = "Writes that it takes are not in the new one: before any client moves, stop it with `kedge release revoke EXECUTABLE` and its admin's profile.";

/// `None` without a profile of its own, or a quorum that answers.
pub fn serves(profile: Option<Profile>, label: &Label) -> Option<bool> {
    let operator = Operator::new(profile?).ok()?;
    let status = Registry::connect(&operator).ok()?.any_status().ok()?;
    // A cluster that was restored has another id, and the same secret.
    let is_its_own = operator.trust().cluster() == label.cluster
        || status.view.secret.anchored_hash() == Some(label.secret);
    (is_its_own && status.confirmed).then(|| status.nodes.iter().any(|it| it.live))
}

/// Only the admin knows this, and at most one of the two clusters may take the clients' writes.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Purpose {
    Replacement,
    Drill,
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
