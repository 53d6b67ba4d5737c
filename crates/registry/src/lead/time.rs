//! Cluster time: the lower of the members' and the replicas' median clocks.

use std::{collections::BTreeMap, time::Duration};

use kedge_core::view::SlotState;

use super::Context;
use crate::{clock::majority_range, state::Command};

const STEP_MS: u64 = 500;
/// Time goes back only if a majority is this far behind it, which means that it was wrong. Until
/// then it stands still, and no write that needs a lifetime is decided.
const CORRECTION_MS: u64 = 4_000;
const VOTE_COUNTS_FOR: Duration = Duration::from_secs(2);

pub(super) fn review(cx: &Context) -> Option<Command> {
    let state = cx.state();
    let mut by_slot = BTreeMap::new();
    for (_, fellow) in cx.fellows.iter() {
        if let Some((clock_ms, _)) = fellow
            .vote
            .filter(|&(_, at)| cx.since(at) < VOTE_COUNTS_FOR)
        {
            by_slot.insert(fellow.slot, clock_ms);
        }
    }
    by_slot.insert(cx.me.slot, cx.unix_ms);
    let replicas = state.view.policy.replicas.len();
    let (mut low, mut high) = majority_range(by_slot.into_values().collect(), replicas)?;

    // Before genesis every slot votes, so that the first members start with the time.
    let has_members = state.view.secret.is_anchored();
    let voters = state.count(|slot| slot.state == SlotState::Member || !has_members);
    if voters > 0 {
        let nodes = cx.census.seated.values();
        let nodes = nodes.filter(|node| node.is_member() || !has_members);
        let votes = nodes.filter_map(|node| Some(node.live_report(cx.now)?.clock_ms));
        let (nodes_low, nodes_high) = majority_range(votes.collect(), voters)?;
        (low, high) = (low.min(nodes_low), high.min(nodes_high));
    }
    if low >= state.time_ms.saturating_add(STEP_MS) {
        Some(Command::Time(low))
    } else {
        (high.saturating_add(CORRECTION_MS) < state.time_ms).then_some(Command::Time(high))
    }
}
