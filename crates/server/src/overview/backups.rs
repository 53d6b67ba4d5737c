//! Whether the cluster could be brought back if every machine were lost.

use kedge_registry::admin::Status;

use super::finding::{Finding, Health, finding};

const HOUR_MS: u64 = 3_600_000;
/// A daily job, and time for it to run.
const RECENT_HOURS: u64 = 26;

/// As if there were none, unless its date is known.
pub fn age_ms(status: &Status) -> u64 {
    known_age_ms(status).unwrap_or(status.stamp.time_ms)
}

/// A date in the future came from a time that the admins have since set back.
fn known_age_ms(status: &Status) -> Option<u64> {
    let last = status.view.policy.custody.last_backup?;
    status.stamp.time_ms.checked_sub(last.time_ms)
}

/// Only notes: no request is at risk, and a script that waits for a safe cluster must go on.
pub fn findings(status: &Status) -> Vec<Finding> {
    let (view, mut findings) = (&status.view, Vec::new());
    let (policy, custody) = (&view.policy, &view.policy.custody);
    if !view.secret.is_anchored() {
        return findings;
    }
    let mut note = |problem: &str, remedy| findings.push(finding(Health::Safe, problem, remedy));
    if custody.is_drill {
        note(
            "this cluster was restored as a drill, so no client may move to it",
            "to replace the old cluster, run `kedge restore` again with --old-is-dead",
        );
    }
    if (custody.escrow.as_ref()).is_some_and(|it| it.successions.len() < policy.successions.len()) {
        note(
            "former admins named the escrow holders, who may have left with them",
            "run `kedge backup escrow KEY... --threshold M`",
        );
    }
    if custody.roots.retired_below < custody.roots.newest()
        || !policy.earlier_own_cas(None).is_empty()
    {
        note(
            "the registry's root has been replaced, and client certificates from before still count",
            "see \"Replace the root\" in docs/operate/custody.md, which ends with `kedge root retire`",
        );
    }
    let newest = policy.generations.newest();
    let take_one = "run `kedge backup --out FILE`, and schedule it";
    match custody
        .last_backup
        .map(|_| known_age_ms(status).map(|it| it / HOUR_MS))
    {
        None => note("there is no backup of the master secret", take_one),
        Some(None) => note(
            "the last backup was taken while cluster time was ahead, so its age is unknown",
            take_one,
        ),
        Some(Some(hours @ RECENT_HOURS..)) => {
            note(&format!("the last backup is {hours} hours old"), take_one);
        }
        Some(_) if custody.last_backup.is_some_and(|it| it.generation < newest) => {
            note(&format!("no backup has generation {newest}"), take_one);
        }
        Some(_) => {}
    }
    findings
}
