//! The join window: who becomes a joiner, and which joiners go back to waiting.
//!
//! One whose ack the anchors would need begins on trial, so it can't hold them up.
//! After a crowd has held them up, joiners are fewer than members for a while, so that it can't do so again.

use std::{collections::BTreeMap, time::Duration};

use kedge_core::{
    ids::{IncarnationId, NodeId},
    status::Refusal,
    view::SlotState,
};

use crate::{candidate::Candidate, census::Seated, lead::context::Context};

/// Anchors have stopped if this much time passes without one.
const STALL: Duration = Duration::from_millis(600);
/// By now a new sequencer has failed too, and any joiner may be the cause, whatever it reports.
const LONG_STALL: Duration = Duration::from_secs(4);
/// How long a joiner on trial may keep others waiting. It doubles each
/// time that the node is sent back, or a slow one could never join a cluster that needs its ack.
const START_WITHIN: Duration = Duration::from_secs(2);
const MAX_DOUBLINGS: u32 = 3;
/// A joiner that does no harm but fills the window goes after this long.
const SILENT_FOR: Duration = Duration::from_secs(4);
const IDLE_FOR: Duration = Duration::from_secs(30);
/// A crowd that does not fit waits this long for the far regions. If the nearest took the whole
/// window, its loss would be the worst, and the next window would be shut.
const GATHER_FOR: Duration = Duration::from_millis(150);
const FORGIVEN_AFTER: Duration = Duration::from_secs(300);

pub(super) struct Window {
    since: Duration,
    /// When the members were last too few to anchor, with or without the joiners.
    members_down_at: Duration,
    /// When nobody last waited.
    empty_at: Duration,
    /// How often each node was sent back lately, and when last.
    sent_back: BTreeMap<NodeId, (u32, Duration)>,
    /// When each joiner got its slot, whichever boot has it now.
    joined_at: BTreeMap<NodeId, Duration>,
    /// When a crowd was last sent back, which the members alone could not outvote.
    swamped_at: Option<Duration>,
}

impl Window {
    pub fn new(now: Duration) -> Self {
        Self {
            since: now,
            members_down_at: now,
            empty_at: now,
            sent_back: BTreeMap::new(),
            joined_at: BTreeMap::new(),
            swamped_at: None,
        }
    }

    pub fn admit(&mut self, cx: &Context, mut newcomers: Vec<&Candidate>) -> Vec<Candidate> {
        if !cx.state().view.secret.is_anchored() || newcomers.is_empty() {
            self.empty_at = cx.now;
            return newcomers.into_iter().cloned().collect();
        }
        newcomers.retain(|it| {
            let sent_back = self.sent_back.get(&it.node);
            sent_back.is_none_or(|&(_, at)| cx.since(at) >= self.patience(&it.node))
        });
        let room = match self.swamped_at {
            Some(at) if cx.since(at) < FORGIVEN_AFTER => room(cx).min(room_among_members(cx)),
            _ => room(cx),
        };
        if newcomers.len() > room && cx.since(self.empty_at) < GATHER_FOR {
            return Vec::new();
        }
        let mut sizes = BTreeMap::<&str, usize>::new();
        for slot in cx.state().view.slots.values() {
            *sizes.entry(&slot.region).or_default() += 1;
        }
        let is_on_trial = needs_the_next_ack(cx);
        let mut joins = Vec::new();
        for _ in 0..room {
            // Even regions keep the next window wide.
            let rank = |it: &Candidate| {
                let size = sizes.get(it.region.as_str()).copied();
                (self.sent_back.get(&it.node).map(|&(_, at)| at), size)
            };
            let Some(best) = (0..newcomers.len()).min_by_key(|&at| rank(newcomers[at])) else {
                break;
            };
            let joiner = newcomers.swap_remove(best);
            *sizes.entry(&joiner.region).or_default() += 1;
            let mut joiner = joiner.clone();
            joiner.is_on_trial = is_on_trial;
            joins.push(joiner);
        }
        joins
    }

    pub fn evict(&mut self, cx: &Context, others_wait: bool) -> Vec<IncarnationId> {
        let (state, census) = (cx.state(), cx.census);
        self.sent_back
            .retain(|_, (_, at)| cx.since(*at) < FORGIVEN_AFTER);
        let members = state.count(|slot| slot.state == SlotState::Member && !slot.leaving);
        let storing = census.members().map(|(_, node)| node);
        let storing = storing.filter(|node| !node.slot.leaving && node.is_storing(cx.now));
        let storing = storing.count();
        if 2 * storing <= members {
            self.members_down_at = cx.now;
        }
        let anchored_at = census.anchored_at.unwrap_or_default();
        let stall = cx.since(anchored_at.max(self.members_down_at));
        let costs_majority = stall >= STALL && !census.can_anchor(&state.view, cx.now);
        let is_joining_open = state.view.secret.is_anchored();

        let joiners = census.seated.iter().filter(|(_, node)| !node.is_member());
        let joined_at = |(_, it): (_, &Seated)| {
            let known = self.joined_at.get(&it.slot.node).copied();
            (it.slot.node, known.unwrap_or(it.since.max(self.since)))
        };
        self.joined_at = joiners.clone().map(joined_at).collect();

        let must_go = |node: &Seated| {
            let silence = node.silence(cx.now).min(cx.since(self.since));
            let age = cx.since(node.since.max(self.since));
            let platform = &node.slot.node;
            let had_time = cx.since(self.joined_at[platform]) >= self.patience(platform);
            let is_idle = !node.is_storing(cx.now);
            let has_died = node.report.is_some() && silence >= 2 * STALL;
            let refusal = node.live_report(cx.now).and_then(|it| it.refusal.as_ref());
            let has_failed = matches!(refusal, Some(Refusal::Disk(_)));
            if refusal.is_some_and(Refusal::is_stranger) {
                return true;
            }
            // While no member stores blocks, one of those who wait may have the only disk.
            let is_in_the_way = others_wait && is_idle && had_time;
            if is_in_the_way && is_joining_open && storing == 0 {
                return true;
            }
            if node.slot.state == SlotState::Trial {
                return silence >= SILENT_FOR || has_failed || is_in_the_way;
            }
            // It can start again on trial, for as long as it needs.
            let had_time = had_time || costs_majority || age >= START_WITHIN;
            silence >= SILENT_FOR
                || (costs_majority && is_idle && (had_time || has_died || has_failed))
                || (stall >= LONG_STALL && had_time)
                || (is_joining_open && others_wait && is_idle && age >= IDLE_FOR)
        };
        let evicted: Vec<_> = joiners.filter(|(_, node)| must_go(node)).collect();
        if evicted.len() > 1 && stall >= STALL && 2 * storing <= state.view.slots.len() {
            self.swamped_at = Some(cx.now);
        }
        for (_, node) in &evicted {
            tracing::warn!(node = %node.slot.node, "sending a joiner back to waiting");
            let (count, at) = self.sent_back.entry(node.slot.node).or_default();
            (*count, *at) = (*count + 1, cx.now);
        }
        evicted.into_iter().map(|(&id, _)| id).collect()
    }

    fn patience(&self, node: &NodeId) -> Duration {
        let count = self.sent_back.get(node).map_or(0, |&(count, _)| count);
        START_WITHIN * (1 << count.min(MAX_DOUBLINGS))
    }
}

/// Whether those that store blocks would be no majority with one more slot.
fn needs_the_next_ack(cx: &Context) -> bool {
    let seated = cx.census.seated.values();
    let storing = seated.filter(|it| it.slot.state != SlotState::Trial && it.is_storing(cx.now));
    2 * storing.count() <= cx.state().count(|slot| slot.state != SlotState::Trial) + 1
}

/// How many more slots leave the members a majority by themselves, and half of that margin. One joiner always fits.
fn room_among_members(cx: &Context) -> usize {
    let members = cx.census.members();
    let storing = members.filter(|(_, it)| it.is_storing(cx.now)).count();
    // The census lacks a revoked member, which has a slot and no process.
    let members = cx.state().count(|slot| slot.state == SlotState::Member);
    let most_joiners = ((2 * storing).saturating_sub(members) / 2).max(1);
    most_joiners.saturating_sub(cx.state().view.slots.len() - members)
}

/// How many more slots leave those that store blocks a majority, also after the worst likely loss.
fn room(cx: &Context) -> usize {
    let mut by_region = BTreeMap::<&str, usize>::new();
    let mut has_idle_joiner = false;
    for node in cx.census.seated.values() {
        if node.is_storing(cx.now) {
            *by_region.entry(&node.slot.region).or_default() += 1;
        } else {
            has_idle_joiner |= !node.is_member();
        }
    }
    let storing: usize = by_region.values().sum();
    let largest = by_region.into_values().max().unwrap_or(0);
    // No window can make up for a region that holds half. Then a third of the nodes may fail.
    let lost = if 2 * largest < storing {
        largest
    } else {
        storing / 3
    };
    let room = (2 * (storing - lost)).saturating_sub(cx.state().view.slots.len() + 1);
    room.max(usize::from(!has_idle_joiner))
}
