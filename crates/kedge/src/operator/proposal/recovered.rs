//! What a recovery that has ended tells the admins that it gave up.

use kedge_core::{
    branches::{Branch, Cause},
    ids::NodeId,
    view::SlotState,
};
use kedge_registry::admin::{Action, Recover, Status};
use serde_json::{Value, json};

use crate::report::Report;

const UNKNOWN: &str =
    "any writes, revocations and rotations that only silent key nodes or lost disks had";

pub(super) fn report(recover: &Recover, status: &Status, epoch: u64) -> Report {
    let view = &status.view;
    let branch = view.branches.0.iter().rfind(|it| it.is_recovery());
    let flags = Action::Recover(Recover {
        told: None,
        ..recover.clone()
    });
    let told = (recover.told).map_or(String::new(), |it| format!(", and lose {}", it.explain()));
    let mut lines = vec![format!("Done: {flags}{told}")];
    let mut lost = Value::Null;
    let unheard = unheard(status, branch);
    if recover.accept_loss || !unheard.is_empty() {
        lines.push(format!(
            "It can't know all that is lost: it has given up {UNKNOWN}."
        ));
        lines.extend((unheard.iter()).map(|it| format!("It went on without node {it}.")));
        lost = recover.told.map_or(json!({}), |it| json!(it));
        (lost["unknown"], lost["unheard"]) = (UNKNOWN.into(), json!(unheard));
    }
    let listed = branch.map_or(&[][..], |it| &it.weighed.dropped);
    lines.extend(listed.iter().map(|it| format!("It has dropped {it}.")));
    lines.push(format!(
        "The log is at block {}. `kedge status` says whether the cluster serves; \
         if most key nodes are gone for good, it needs `kedge node remove` first.",
        status.stamp.head.height
    ));
    let done = Action::Recover(recover.clone()).to_string();
    let json = json!({"done": done, "epoch": epoch, "lost": lost, "dropped": listed});
    Report::new(lines.join("\n"), json)
}

/// The members that showed a founding nothing, or that are silent under the standing excuse.
fn unheard(status: &Status, branch: Option<&Branch>) -> Vec<NodeId> {
    let view = &status.view;
    let is_silent = |node: &NodeId| !status.nodes.iter().any(|it| it.node == *node && it.live);
    let founding = branch.filter(|it| it.cause == Cause::Loss);
    let members = view
        .slots
        .values()
        .filter(|it| it.state == SlotState::Member);
    (members.map(|it| it.node))
        .filter(|node| match founding {
            Some(it) => !it.weighed.heard.contains(node),
            None => view.policy.excuses_absent && is_silent(node),
        })
        .collect()
}
