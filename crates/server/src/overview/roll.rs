//! The members that a restarted cluster waits for.

use kedge_core::{
    ids::NodeId,
    status::{Refusal, Report},
    view::SlotState,
};
use kedge_registry::admin::Status;

use super::{
    finding::{Finding, Health, finding, some_of},
    witnesses::Guarantee,
};

pub(super) fn of_awaited(status: &Status) -> Option<Finding> {
    let (step, awaited) = (status.roll_call()?, status.awaited());
    let runs = |node: &NodeId| status.nodes.iter().any(|it| it.node == *node && it.live);
    let problem = format!(
        "the cluster has restarted, and waits for {}, which may be the only one to remember the last writes",
        some_of(&awaited)
    );
    // The registry removes no last member.
    let would_one_stay = (status.view.slots.values()).any(|it| {
        let may_stay = it.state == SlotState::Member && !it.leaving && !status.view.is_banned(it);
        may_stay && !awaited.contains(&it.node)
    });
    if awaited.iter().all(runs) {
        return Some(finding(
            Health::Down,
            problem,
            step_while_they_run(status, &awaited, would_one_stay),
        ));
    }
    let step = format!("{step}{}", way_past_a_removal(status));
    would_one_stay.then(|| finding(Health::Down, problem, step))
}

pub(super) fn of_one_region(status: &Status) -> Option<Finding> {
    let problem =
        "only one region's members answer, and the silent replicas may run on with the others";
    Some(finding(Health::Down, problem, status.second_region()?))
}

/// Their stores are still opening, or their stored writes are on their way.
fn step_while_they_run(status: &Status, awaited: &[NodeId], may_go: bool) -> String {
    let nodes = status.nodes.iter().filter(|it| awaited.contains(&it.node));
    let mut refusals = nodes.filter_map(|it| it.report.as_ref()?.refusal.as_ref());
    let wait = match refusals.find(|it| matches!(it, Refusal::Opening | Refusal::Disk(_))) {
        Some(_) => "wait until each has opened its store, or mend a disk that hangs or fails",
        None => {
            "wait until each has answered and handed its stored writes over, or mend its links to the other key nodes; if its log asks for its volume, mount that, or delete its note if the disk is gone"
        }
    };
    let ids = String::from_iter(awaited.iter().map(|it| format!(" {it:.12}")));
    match may_go {
        true => format!(
            "{wait}; only if that fails, give up whatever only they have with `kedge node remove --accept-loss{ids}`"
        ),
        false if status.view.policy.excuses_absent => wait.into(),
        false => format!(
            "{wait}; only if that fails, give up what they can't read with `kedge node excuse --accept-loss`, and cancel that afterwards"
        ),
    }
}

/// More advice, if no node has caught up since a cold start. A removal then can't end, unless they lack only empty blocks.
pub(super) fn way_past_a_removal(status: &Status) -> &'static str {
    let live = status.nodes.iter().filter(|it| it.live);
    let mut reports = live.filter_map(|it| it.report.as_ref()).peekable();
    let lacks_the_head = |it: &Report| {
        matches!(it.refusal, Some(Refusal::CatchingUp | Refusal::DataMissing))
            && it.height < Some(status.stamp.head.height)
    };
    // Among a majority, one has it.
    let are_few = 2 * reports.clone().count() <= status.margin.members as usize;
    let is_cold = status
        .view
        .branches
        .on_probation(status.stamp.stored)
        .is_some();
    match is_cold && are_few && reports.peek().is_some() && reports.all(lacks_the_head) {
        true => {
            "; a removal ends only once the running nodes have caught up, so if they don't, run `kedge recover --accept-loss` first"
        }
        false => "",
    }
}

/// What a restart of the registry would wait for, besides a majority.
pub(super) fn explain_restarts(status: &Status) -> String {
    let wait = "once most replicas have stopped, it";
    match (Guarantee::of(status), status.restart_spares) {
        (Guarantee::Witnesses, _) => {
            format!("{wait} needs two witnesses and a majority of the members")
        }
        (Guarantee::RunningNodes, _) => format!("{wait} needs a majority of the members"),
        (Guarantee::RollCall, None | Some(0)) => format!("{wait} can wait for every member"),
        (Guarantee::RollCall, Some(spare)) => {
            format!("{wait} can wait for every member, unless all but {spare} have kept running")
        }
    }
}

/// Only a note, since the silent members have their own finding.
pub(super) fn of_a_restart(status: &Status) -> Option<Finding> {
    let is_waiting = status.blocked.is_some() || status.recovery.is_some();
    (status.restart_would_wait && !is_waiting).then(|| {
        finding(
            Health::Safe,
            "if most replicas restarted now, nothing would be served until the silent members answered",
            "before you restart replicas, start those members, or remove the ones that are gone for good; witnesses end such waits",
        )
    })
}

/// Only a note.
pub(super) fn of_excuse(status: &Status) -> Option<Finding> {
    (Guarantee::of(status) == Guarantee::RunningNodes).then(|| {
        finding(
            Health::Safe,
            "a restart does not wait for members that are off, so old disks under the rest would go unnoticed",
            "to end that, run `kedge node excuse --cancel`",
        )
    })
}
