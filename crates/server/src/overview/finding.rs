//! One thing that is wrong, how badly, and what to do.

use kedge_core::ids::NodeId;
use serde::Serialize;

const NAMED_NODES: usize = 6;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Health {
    /// Requests are refused.
    Down,
    /// It serves, and one more failure could stop it.
    AtRisk,
    /// It serves, with margin, and something needs attention.
    Degraded,
    Safe,
}

#[derive(Debug, Serialize)]
pub struct Finding {
    pub health: Health,
    pub problem: String,
    pub remedy: String,
}

pub(super) fn some_of(ids: &[NodeId]) -> String {
    let named: Vec<_> = ids
        .iter()
        .take(NAMED_NODES)
        .map(|id| format!("{id:.8}"))
        .collect();
    let more = if ids.len() > NAMED_NODES { " ..." } else { "" };
    match ids.len() {
        1 => format!("node {}", named[0]),
        several => format!("each of {several} nodes ({}{more})", named.join(" ")),
    }
}

pub(super) fn finding(
    health: Health,
    problem: impl Into<String>,
    remedy: impl Into<String>,
) -> Finding {
    Finding {
        health,
        problem: problem.into(),
        remedy: remedy.into(),
    }
}

/// Such as "1 node" or "3 nodes".
pub fn count(number: usize, noun: &str) -> String {
    format!("{number} {noun}{}", if number == 1 { "" } else { "s" })
}
