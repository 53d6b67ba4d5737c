//! Cluster time: the median of the replicas' [votes](crate::pace). It never falls by itself, and it
//! catches up after an outage only as far as the members' median clock.

use std::{collections::BTreeMap, time::Duration};

use kedge_core::{session::MAX_LIFETIME_LAG_MS, view::SlotState};

use crate::{lead::context::Context, state::Command};

const STEP_MS: u64 = 500;
const VOTE_COUNTS_FOR: Duration = Duration::from_secs(2);

/// After an outage, old votes arrive first. The count is believed once it has run evenly this long.
const STEADY_FOR: Duration = Duration::from_millis(400);
const LEAP: Duration = Duration::from_secs(1);

/// Every replica counts, so that a new leader need not wait to believe its count.
#[derive(Default)]
pub(crate) struct Time {
    /// `None` without a majority of votes.
    count: Option<Count>,
}

#[derive(Clone, Copy)]
struct Count {
    /// Since 1970.
    time: Duration,
    at: Duration,
    own_vote_ms: u64,
    steady_since: Duration,
}

impl Time {
    pub fn count_votes(&mut self, cx: &Context) {
        self.count = medians(cx).map(|(replicas, members)| {
            // Members' clocks can stop a leap, but not time itself.
            let ordinary = (self.count)
                .map_or(Duration::ZERO, |last| last.time + cx.since(last.at))
                .max(Duration::from_millis(cx.state().time_ms));
            let time = replicas.min(members.max(ordinary));
            let is_even = |last: &Count| last.time.abs_diff(time) < LEAP && !last.is_outdated(cx);
            let steady_since = self
                .count
                .filter(is_even)
                .map_or(cx.now, |last| last.steady_since);
            Count {
                time,
                at: cx.now,
                own_vote_ms: cx.vote_ms,
                steady_since,
            }
        });
    }

    pub fn review(&self, cx: &Context) -> Option<Command> {
        let now_ms = self.count?.time.as_millis() as u64;
        (now_ms >= cx.state().time_ms.saturating_add(STEP_MS)).then_some(Command::Time(now_ms))
    }

    /// † A lifetime that counts from long ago would end early, so its block is not anchored.
    pub fn admits(&self, lifetimes_from_ms: Option<u64>, cx: &Context) -> bool {
        let is_believed =
            |count: &Count| cx.since(count.steady_since) >= STEADY_FOR && !count.is_outdated(cx);
        let now_ms = self
            .count
            .filter(is_believed)
            .map(|count| count.time.as_millis() as u64);
        lifetimes_from_ms.is_none_or(|from_ms| {
            now_ms.is_some_and(|now_ms| now_ms.saturating_sub(from_ms) <= MAX_LIFETIME_LAG_MS)
        })
    }

    /// Whether [`Self::admits`] never will, since time only rises.
    pub fn has_passed(&self, lifetimes_from_ms: Option<u64>) -> bool {
        let now_ms = self.count.map_or(0, |count| count.time.as_millis() as u64);
        lifetimes_from_ms
            .is_some_and(|from_ms| now_ms.saturating_sub(from_ms) > MAX_LIFETIME_LAG_MS)
    }
}

impl Count {
    fn is_outdated(&self, cx: &Context) -> bool {
        Duration::from_millis(self.own_vote_ms.abs_diff(cx.vote_ms)) >= LEAP
    }
}

/// The highest times that a majority of the replicas, and of the members, have reached.
fn medians(cx: &Context) -> Option<(Duration, Duration)> {
    let state = cx.state();
    let mut by_slot = BTreeMap::new();
    for (_, fellow) in cx.fellows.iter() {
        if let Some((vote_ms, _)) = fellow
            .vote
            .filter(|&(_, at)| cx.since(at) < VOTE_COUNTS_FOR)
        {
            by_slot.insert(fellow.slot, vote_ms);
        }
    }
    by_slot.insert(cx.me.slot, cx.vote_ms);
    let replicas = median(by_slot.into_values(), state.view.policy.replicas.len())?;

    // Before genesis every slot votes, so that the first members start with the time.
    let has_members = state.view.secret.is_anchored();
    let voters = state.count(|slot| slot.state == SlotState::Member || !has_members);
    if voters == 0 {
        return Some((replicas, replicas));
    }
    let nodes = cx.census.seated.values();
    let nodes = nodes.filter(|node| node.is_member() || !has_members);
    let votes = nodes.filter_map(|node| Some(node.live_report(cx.now)?.clock_ms));
    Some((replicas, median(votes, voters)?))
}

/// The highest value that a majority of `voters` reach. A vote of 0 is none.
fn median(votes_ms: impl Iterator<Item = u64>, voters: usize) -> Option<Duration> {
    let mut votes: Vec<_> = votes_ms.filter(|&vote| vote > 0).collect();
    votes.sort_unstable();
    let vote_ms = votes.into_iter().nth_back(voters / 2)?;
    Some(Duration::from_millis(vote_ms))
}
