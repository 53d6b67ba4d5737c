//! Cluster time: the lower of the members' and the replicas' median clocks.

use std::{collections::BTreeMap, time::Duration};

use kedge_core::{session::MAX_LIFETIME_LAG_MS, view::SlotState};

use super::Context;
use crate::{clock::majority_range, state::Command};

const STEP_MS: u64 = 500;
/// Time goes back only if a majority is this far behind it, which means that it was wrong. Until
/// then it stands still, and no write that needs a lifetime is decided.
const CORRECTION_MS: u64 = 4_000;
const VOTE_COUNTS_FOR: Duration = Duration::from_secs(2);

/// After an outage, old votes arrive first. The count is believed once it has run evenly this long.
const STEADY_FOR: Duration = Duration::from_millis(400);
const LEAP_MS: u64 = 1000;

#[derive(Default)]
pub(super) struct Time {
    /// `None` without a majority of votes.
    count: Option<Count>,
}

#[derive(Clone, Copy)]
struct Count {
    low: u64,
    high: u64,
    own_clock_ms: u64,
    steady_since: Duration,
}

impl Time {
    pub fn count_votes(&mut self, cx: &Context) {
        self.count = range(cx).map(|(low, high)| {
            let is_even = |last: &Count| last.low.abs_diff(low) < LEAP_MS && !last.is_outdated(cx);
            let steady_since = self
                .count
                .filter(is_even)
                .map_or(cx.now, |last| last.steady_since);
            Count {
                low,
                high,
                own_clock_ms: cx.unix_ms,
                steady_since,
            }
        });
    }

    pub fn review(&self, cx: &Context) -> Option<Command> {
        let (Count { low, high, .. }, time_ms) = (self.count?, cx.state().time_ms);
        if low >= time_ms.saturating_add(STEP_MS) {
            Some(Command::Time(low))
        } else {
            (high.saturating_add(CORRECTION_MS) < time_ms).then_some(Command::Time(high))
        }
    }

    /// † A lifetime that counts from long ago would end early, so its block is not anchored.
    pub fn admits(&self, lifetimes_from_ms: Option<u64>, cx: &Context) -> bool {
        let is_believed =
            |count: &Count| cx.since(count.steady_since) >= STEADY_FOR && !count.is_outdated(cx);
        let now_ms = self.count.filter(is_believed).map(|count| count.low);
        lifetimes_from_ms.is_none_or(|from_ms| {
            now_ms.is_some_and(|now_ms| now_ms.saturating_sub(from_ms) <= MAX_LIFETIME_LAG_MS)
        })
    }
}

impl Count {
    fn is_outdated(&self, cx: &Context) -> bool {
        self.own_clock_ms.abs_diff(cx.unix_ms) >= LEAP_MS
    }
}

/// The highest time that a majority has reached, and the lowest that a majority has not passed.
fn range(cx: &Context) -> Option<(u64, u64)> {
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
    Some((low, high))
}
