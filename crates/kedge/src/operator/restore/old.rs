//! The cluster that a backup is of. What it acknowledges from now on is not in the restored one.

use std::io::BufRead;

use anyhow::{Result, bail, ensure};
use kedge_backup::Label;
use kedge_client::Profile;

use crate::operator::{Operator, Registry};

pub const FENCE: &str = "Writes that it takes are not in the new one: before any client moves, stop it with `kedge release revoke EXECUTABLE` and its admin's profile.";

/// `None` without a profile of its own, or a quorum that answers.
pub fn serves(profile: Option<Profile>, label: &Label) -> Option<bool> {
    let operator = Operator::new(profile?).ok()?;
    let status = Registry::connect(&operator).ok()?.any_status().ok()?;
    // A cluster that was restored has another id, and the same secret.
    let is_its_own = operator.trust().cluster() == label.cluster
        || status.view.secret.anchored_hash() == Some(label.secret);
    (is_its_own && status.confirmed).then(|| status.nodes.iter().any(|it| it.live))
}

/// A drill must not stop it, and only the admin knows whether this is one.
pub fn declare(serves: Option<bool>, mut input: impl BufRead) -> Result<()> {
    eprint!(
        "If the old cluster can never serve again, type `dead`. If no client will move to this one, type `drill` (--yes skips this): "
    );
    let mut typed = String::new();
    input.read_line(&mut typed)?;
    match typed.trim() {
        "dead" => check_dead(serves),
        "drill" => Ok(()),
        _ => bail!("nothing was restored. If the old cluster still runs: {FENCE}"),
    }
}

pub fn check_dead(serves: Option<bool>) -> Result<()> {
    ensure!(
        serves != Some(true),
        "nothing was restored, since the old cluster still serves. {FENCE}"
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cluster_that_serves_cannot_be_declared_dead() {
        let passes = |typed: &str| {
            [Some(true), Some(false), None].map(|it| declare(it, typed.as_bytes()).is_ok())
        };
        assert_eq!(passes("dead\n"), [false, true, true]);
        assert_eq!(passes("drill\r\n"), [true; 3]);
        assert_eq!(passes(""), [false; 3]);
    }
}
