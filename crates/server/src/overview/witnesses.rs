//! The witnesses, and so which guarantee holds.

use kedge_registry::admin::{LOST_WITNESSES, Status};
use serde::Serialize;

use super::finding::{Finding, Health, finding};

/// Which rollbacks are noticed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Guarantee {
    Witnesses,
    RollCall,
    /// Under the standing excuse.
    RunningNodes,
}

impl Guarantee {
    pub fn of(status: &Status) -> Self {
        let policy = &status.view.policy;
        match policy.custody.witnesses.are_in_force() {
            true => Self::Witnesses,
            false if policy.excuses_absent => Self::RunningNodes,
            false => Self::RollCall,
        }
    }

    pub fn explain(self) -> &'static str {
        match self {
            Self::Witnesses => "noticed even if every disk goes back, by the witnesses",
            Self::RollCall => {
                "noticed unless every member's disk goes back; there are no witnesses"
            }
            Self::RunningNodes => {
                "noticed only if a member that runs has not gone back; there are no witnesses"
            }
        }
    }
}

/// While nothing is served.
pub(super) fn of_wait(status: &Status) -> Option<Finding> {
    let report = Some(&status.witnesses).filter(|it| it.are_awaited)?;
    let silent = silent(status);
    Some(match &report.missing {
        Some(missing) => finding(
            Health::Down,
            format!("the registry has gone back: {missing}"),
            format!(
                "{}run `kedge recover`, which loses nothing unless you agree",
                String::from_iter(silent.map(|it| format!("start the witnesses at {it}, or ")))
            ),
        ),
        None => finding(
            Health::Down,
            "the registry has restarted, and waits for two of its witnesses",
            silent.map_or(
                "wait; if this lasts, check their disks and the leader's links to them".into(),
                |it| format!("start those at {it}, {LOST_WITNESSES}"),
            ),
        ),
    })
}

pub(super) fn of_silent(status: &Status) -> Option<Finding> {
    let (report, silent) = (&status.witnesses, silent(status));
    match silent {
        _ if report.are_awaited || status.recovery.is_some() => None,
        _ if report.are_stalled => Some(finding(
            Health::Down,
            "fewer than two witnesses confirm writes, so only reads and derives go on",
            silent.map_or("check their disks".into(), |it| {
                format!(
                    "check the disks of any that run, and start those at {it}, {LOST_WITNESSES}"
                )
            }),
        )),
        Some(silent) => Some(finding(
            Health::AtRisk,
            format!(
                "the witness at {silent} does not answer or stores nothing new, and without one more, writes and restarts would wait"
            ),
            "start it, or mend its disk; if it has lost its disk, it has a new id, so run `kedge witness set`",
        )),
        None => None,
    }
}

fn silent(status: &Status) -> Option<String> {
    let silent = status.witnesses.each.iter().filter(|it| !it.answers);
    let addresses = Vec::from_iter(silent.map(|it| it.witness.address.as_str()));
    (!addresses.is_empty()).then(|| addresses.join(" and "))
}
