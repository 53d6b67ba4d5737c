//! When to end a term, and who gets the next.

use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

use kedge_core::{
    ids::{IncarnationId, NodeId},
    status::Refusal,
    timing::{
        MAX_SEQUENCER_SLOW_FOR, SEQUENCER_REDIALS_WITHIN, SEQUENCER_SILENT_FOR, SEQUENCER_SLOW_FOR,
        TREE_QUIET_AFTER,
    },
    view::SlotState,
};

use crate::{
    census::{Census, Seated},
    lead::{context::Context, ended::Reason},
    state::{Command, State},
};

/// How long anchors may stop if the sequencer's link broke.
const UNLINKED_FOR: Duration = Duration::from_millis(300);
/// After a cold start, far members first dial the new boots and fetch the last blocks. No other sequencer would be quicker.
const FIRST_ANCHOR_TAKES: Duration = Duration::from_secs(1);
/// Each term that fails doubles the waits, until anchors have been steady for this long. If the next
/// sequencer is no better, the cause is load, and takeovers add to it.
const STEADY_AFTER: Duration = Duration::from_secs(5);
const MAX_DOUBLINGS: u32 = 4;
/// Callers that gave up in a report's few seconds. A few do so at any time.
const SWAMPED_BY_CALLERS: u64 = 100;
/// For the links of a sequencer that was merely stalled with everyone else to be reported too.
const APART_FOR: Duration = Duration::from_millis(100);
/// Longer than the links of nodes that are no longer stuck are remembered.
const OUTLIVED_FOR: Duration = Duration::from_millis(1500);
/// For the sequencer to find a new leader.
const NEW_LEADER_GRACE: Duration = Duration::from_millis(300);
/// A working sequencer moves to the leader's region once both have been in place this long.
const MOVE_AFTER: Duration = Duration::from_secs(10);
const FAILURE_COUNTS_FOR: Duration = Duration::from_secs(60);

pub(super) struct Terms {
    term: u64,
    sequencer: Option<IncarnationId>,
    began_at: Duration,
    /// The last term that had a block when this leader began. A later one may have come with its election.
    inherited: u64,
    /// When the sequencer last had an excuse: the term was new, or no majority was up.
    excused_at: Duration,
    unlinked_at: Option<Duration>,
    /// Since when a majority has been stuck, and out of the sequencer's reach.
    apart_since: Option<Duration>,
    resigned: Option<u64>,
    /// A term with a block that can never be anchored, as after an outage.
    doomed: Option<u64>,
    failed_at: BTreeMap<NodeId, Duration>,
    /// Terms that failed since anchors were last steady.
    failures: u32,
    troubled_at: Duration,
}

/// Ends the term along with an election, if nothing has come from the sequencer's region since the
/// last leader fell silent, or its link is gone. A mistake costs little: the sequencer would soon be moved here anyway.
pub(super) fn after_lost_region(cx: &mut Context, is_linked: bool) -> Option<Command> {
    let (state, term) = (cx.state(), cx.state().term);
    // † This choice knows nothing of stored writes.
    if state.is_on_probation() {
        return None;
    }
    let region = &cx.census.seated.get(&state.sequencer?)?.slot.region;
    let is_heard =
        |node: &Seated| node.slot.region == *region && node.silence(cx.now) < UNLINKED_FOR;
    if *region == cx.me.region || (is_linked && cx.census.seated.values().any(is_heard)) {
        return None;
    }
    let near = cx.census.members().filter_map(|(&id, node)| {
        let report = node.live_report(cx.now).filter(|it| it.refusal.is_none())?;
        let is_fit =
            node.slot.region == cx.me.region && node.silence(cx.now) < SEQUENCER_SILENT_FOR;
        let rank = (
            !node.slot.leaving,
            Reverse(cx.starvation.handicap(&id, cx.now)),
            report.height?,
            Reverse(node.silence(cx.now)),
        );
        is_fit.then_some((rank, id, node.slot.node))
    });
    let (_, id, next) = near.max()?;
    cx.ended_terms
        .note(term, Reason::LostWithLeader, Some(next));
    Some(Command::Term {
        after: term,
        sequencer: Some(id),
    })
}

/// Whether most members have more clients than they can take. Links then lose packets under any sequencer.
fn is_swamped(census: &Census) -> bool {
    let reports = census.members().filter_map(|(_, it)| it.report.as_ref());
    let served = reports.filter_map(|(report, _)| report.served.as_ref());
    let swamped =
        served.filter(|it| it.ignored_percent > 0 || it.handshakes_shed >= SWAMPED_BY_CALLERS);
    2 * swamped.count() > census.members().count()
}

impl Terms {
    pub fn new(state: &State, census: &Census, now: Duration) -> Self {
        Self {
            term: state.term,
            sequencer: state.sequencer,
            began_at: now,
            inherited: state.head_term,
            // A term without a block may have begun with this leader's first commit.
            excused_at: (census.anchored_at.filter(|_| state.head_term == state.term))
                .unwrap_or(now),
            unlinked_at: None,
            apart_since: None,
            resigned: None,
            doomed: None,
            failed_at: BTreeMap::new(),
            failures: 0,
            troubled_at: now,
        }
    }

    pub fn resigned(&mut self, term: u64) {
        self.resigned = Some(term);
    }

    pub fn doomed(&mut self, term: u64) {
        self.doomed = Some(term);
    }

    pub fn disconnected(&mut self, peer: IncarnationId, now: Duration) {
        if self.sequencer == Some(peer) {
            self.unlinked_at = Some(now);
        }
    }

    pub fn review(&mut self, cx: &mut Context, leading_since: Duration) -> Option<Command> {
        let state = cx.state();
        if state.term != self.term {
            (self.term, self.sequencer) = (state.term, state.sequencer);
            (self.began_at, self.excused_at, self.unlinked_at) = (cx.now, cx.now, None);
            self.apart_since = None;
        }
        self.failed_at
            .retain(|_, at| cx.since(*at) < FAILURE_COUNTS_FOR);
        // It could not end the term, and the next leader would count the same one again.
        if cx.group.is_handing_over() {
            return None;
        }

        let current = state.sequencer.and_then(|id| cx.census.seated.get(&id));
        let reason = match current {
            None => Reason::Vacant,
            Some(_) if self.resigned == Some(self.term) => Reason::Resigned,
            Some(current) if self.is_cut_off(cx, current) => Reason::CutOff,
            Some(_) if self.doomed == Some(self.term) && self.failures == 0 => Reason::Slow,
            Some(_) if cx.since(leading_since) < NEW_LEADER_GRACE => return None,
            Some(current) => self.complaint(cx, current, leading_since)?,
        };
        if matches!(
            reason,
            Reason::CutOff | Reason::Silent | Reason::Slow | Reason::Stalls
        ) && current.is_some_and(|it| self.is_excused_by_load(cx, it))
        {
            return None;
        }
        let has_failed = !matches!(reason, Reason::FarFromLeader | Reason::Starved);
        if let Some(current) = current.filter(|_| has_failed) {
            self.failed_at.insert(current.slot.node, cx.now);
        }
        let next = self.choose(cx);
        let is_gain = |(id, next): (_, &Seated)| {
            // One that has just come back may have much to catch up on.
            let is_settled = (cx.census.graph.stuck_at(next.seat))
                .is_none_or(|at| cx.since(at) >= MOVE_AFTER)
                && next
                    .live_report(cx.now)
                    .is_some_and(|it| it.refusal.is_none());
            next.slot.region == cx.me.region
                && is_settled
                && cx.starvation.handicap(&id, cx.now).is_zero()
                && !self.failed_at.contains_key(&next.slot.node)
        };
        match reason {
            Reason::FarFromLeader if !next.is_some_and(is_gain) => return None,
            Reason::FarFromLeader | Reason::Resigned | Reason::Starved => {}
            _ if next.is_none() => return None,
            Reason::Vacant | Reason::LostWithLeader => {}
            Reason::CutOff | Reason::Silent | Reason::Slow | Reason::Stalls => {
                (self.failures, self.troubled_at) = (MAX_DOUBLINGS.min(self.failures + 1), cx.now);
            }
        }
        let node = next.map(|(_, next)| next.slot.node);
        cx.ended_terms.note(self.term, reason, node);
        Some(Command::Term {
            after: self.term,
            sequencer: next.map(|(id, _)| id),
        })
    }

    fn complaint(
        &mut self,
        cx: &Context,
        current: &Seated,
        leading_since: Duration,
    ) -> Option<Reason> {
        let (state, census) = (cx.state(), cx.census);
        let quiet = self.quiet(cx);
        let silence = current.silence(cx.now);
        if quiet >= UNLINKED_FOR && !census.can_anchor(&state.view, cx.now) {
            // No sequencer could do better. A live one gets its time again when the majority is back.
            if silence < SEQUENCER_SILENT_FOR {
                self.excused_at = cx.now - UNLINKED_FOR;
            }
            return None;
        }
        let members = state.count(|slot| slot.state == SlotState::Member && !slot.is_silent);
        // Those that the tree does not reach would stall under any sequencer.
        let reports = census
            .members()
            .filter(|(_, it)| !census.graph.is_stuck(it.seat))
            .filter_map(|(_, it)| it.live_report(cx.now));
        let stalls = reports.filter(|it| it.stalled_term == Some(self.term));
        let is_stalled = 3 * stalls.count() >= members;
        if is_stalled || quiet >= SEQUENCER_SILENT_FOR {
            self.troubled_at = cx.now;
        } else if cx.since(self.troubled_at) >= STEADY_AFTER {
            self.failures = 0;
        }
        let slow_for = MAX_SEQUENCER_SLOW_FOR.min(SEQUENCER_SLOW_FOR * (1 << self.failures));
        // Two machines often die together, so the first failure does not slow this.
        let is_unlinked = self
            .unlinked_at
            .is_some_and(|at| cx.since(at) < SEQUENCER_SILENT_FOR);
        let silent_for = if is_unlinked {
            UNLINKED_FOR
        } else {
            SEQUENCER_SILENT_FOR
        };
        let silent_for = silent_for * (1 << self.failures.saturating_sub(1));
        // If most members seem silent too, it is more likely this replica that hears late.
        let heard = census
            .members()
            .filter(|(_, it)| it.silence(cx.now) < SEQUENCER_SILENT_FOR);
        let age = cx.since(self.began_at);
        // An inherited term's last anchors are applied only once the election is over.
        let is_inherited =
            (census.anchored_at).is_some_and(|at| at.max(self.began_at) <= leading_since);
        let unheard = if is_inherited {
            silence
        } else {
            quiet.min(silence)
        };
        if (unheard >= silent_for || self.has_died(cx, current)) && 2 * heard.count() > members {
            Some(Reason::Silent)
        } else if quiet >= slow_for {
            Some(Reason::Slow)
        } else if is_stalled && age >= slow_for {
            Some(Reason::Stalls)
        } else if self.is_outdone(cx, current) {
            Some(Reason::Starved)
        } else {
            let is_far = current.slot.region != cx.me.region;
            let is_calm = age.min(cx.since(self.troubled_at)) >= MOVE_AFTER;
            (is_far && is_calm).then_some(Reason::FarFromLeader)
        }
    }

    /// Its last anchors still commit for a round trip, and show nothing of that. Under load a handshake may be slow.
    fn has_died(&self, cx: &Context, current: &Seated) -> bool {
        // One that can't dial this replica works on through the others, which pass on its reports.
        let is_last_word = |at: Duration| {
            let reported_at = current.report.as_ref().map(|it| it.1);
            at >= self.began_at && reported_at < Some(at + SEQUENCER_REDIALS_WITHIN / 2)
        };
        let waited = SEQUENCER_REDIALS_WITHIN..UNLINKED_FOR;
        (current.hung_up_at).is_some_and(|at| is_last_word(at) && waited.contains(&cx.since(at)))
            && current.slot.region == cx.me.region
            && self.failures == 0
            && !is_swamped(cx.census)
    }

    /// Whether the sequencer is starved, and writes would be quicker under a node that is not.
    fn is_outdone(&self, cx: &Context, current: &Seated) -> bool {
        let handicap = |id| cx.starvation.handicap(&id, cx.now);
        let own = self.sequencer.map(handicap).unwrap_or_default();
        if own.is_zero() || !cx.starvation.sequencer.may_end(cx.now) {
            return false;
        }
        let distance = distances(cx);
        self.choose(cx).is_some_and(|(id, next)| {
            let serves = (next.live_report(cx.now)).is_some_and(|it| it.refusal.is_none());
            serves
                && next.silence(cx.now) < SEQUENCER_SILENT_FOR
                && handicap(id).is_zero()
                && distance(next) < distance(current).saturating_add(own)
        })
    }

    /// Whether a majority reach each other, and not the sequencer.
    fn is_cut_off(&mut self, cx: &Context, current: &Seated) -> bool {
        let graph = &cx.census.graph;
        let is_apart = (graph.majority()).is_some_and(|seats| !seats.contains(current.seat));
        self.apart_since = is_apart.then(|| self.apart_since.unwrap_or(cx.now));
        let Some(since) = self.apart_since else {
            return false;
        };
        let patience = 1 << self.failures.saturating_sub(1);
        // It has tried too, and reached nobody of them. An earlier report is about the term before its own, or about
        // a wait that an anchor has ended.
        let tried_from = Some(self.began_at + TREE_QUIET_AFTER).max(cx.census.anchored_at);
        let has_tried = self.term == self.inherited || graph.stuck_at(current.seat) >= tried_from;
        let allowed = match cx.state().is_on_probation() {
            true => FIRST_ANCHOR_TAKES,
            false => UNLINKED_FOR,
        };
        let is_stuck = has_tried && graph.is_stuck(current.seat) && self.quiet(cx) >= allowed;
        // A new leader need not give it time to call: the nodes have missed it too.
        let is_gone =
            self.term == self.inherited && current.silence(cx.now) >= SEQUENCER_SILENT_FOR;
        let wait = if is_stuck { APART_FOR } else { OUTLIVED_FOR };
        is_gone || cx.since(since) >= wait * patience
    }

    /// In a swamped cluster, a takeover helps only if the sequencer is gone, or has not anchored for very long.
    fn is_excused_by_load(&self, cx: &Context, current: &Seated) -> bool {
        let (quiet, silence) = (self.quiet(cx), current.silence(cx.now));
        let is_unlinked = self.unlinked_at.is_some_and(|at| cx.since(at) <= silence);
        let is_gone = is_unlinked || quiet.min(silence) >= MAX_SEQUENCER_SLOW_FOR / 2;
        let can_anchor = self.doomed != Some(self.term) && quiet < MAX_SEQUENCER_SLOW_FOR;
        !is_gone && can_anchor && is_swamped(cx.census)
    }

    fn quiet(&self, cx: &Context) -> Duration {
        cx.since((self.excused_at).max(cx.census.anchored_at.unwrap_or_default()))
    }

    fn choose<'a>(&self, cx: &Context<'a>) -> Option<(IncarnationId, &'a Seated)> {
        let distance = distances(cx);
        let is_moving =
            (cx.census.anchored_at).is_some_and(|at| cx.since(at) < SEQUENCER_SILENT_FOR);
        let tails = cx.census.tails(cx.state(), cx.now);
        // † Any other's first block would take the place of writes that may have been acknowledged.
        let has_longest_log = |it: &Seated| tails.lets_lead(&it.slot.node);
        let members = cx.census.members().filter(|it| has_longest_log(it.1));
        // † Only its present process's word shows that it still has them.
        let members = members.filter(|it| {
            !cx.census
                .may_have_lost_its_tail(cx.state(), &it.1.slot.node)
        });
        // † Reads have shown that its writes did not apply.
        let members = members.filter(|it| !cx.census.comes_too_late(cx.state(), it.1));
        let ranked = members.filter_map(|(&id, node)| {
            let report = node.live_report(cx.now)?;
            let height = report.height.filter(|_| node.is_storing(cx.now))?;
            let is_caught_up = report.refusal.is_none() || height >= cx.state().head.height;
            let has_resigned = self.resigned == Some(self.term) && self.sequencer == Some(id);
            let is_willing = !has_resigned && report.refusal != Some(Refusal::Stopping);
            let graph = &cx.census.graph;
            let is_apart = match graph.majority() {
                Some(seats) => !seats.contains(node.seat),
                None => is_moving && graph.is_stuck(node.seat),
            };
            let rank = (
                is_apart,
                node.silence(cx.now) >= SEQUENCER_SILENT_FOR,
                self.failed_at.get(&node.slot.node),
                node.slot.leaving,
                distance(node).saturating_add(cx.starvation.handicap(&id, cx.now)),
                Reverse(graph.majority().map(|_| graph.degree(node.seat))),
                Reverse(height),
                node.silence(cx.now),
            );
            (is_caught_up && is_willing).then_some((rank, id, node))
        });
        let (_, id, node) = ranked.min_by_key(|&(rank, ..)| rank)?;
        Some((id, node))
    }
}

/// The round trip from this replica to a node's region.
fn distances<'a>(cx: &Context<'a>) -> impl Fn(&Seated) -> Duration + use<'a> {
    let mut distances = BTreeMap::from([(cx.me.region.as_str(), Duration::ZERO)]);
    for process in cx.group.status().processes {
        if let Some(fellow) = cx.fellows.get(&IncarnationId(process.peer.incarnation))
            && let Some(round_trip) = process.round_trip
        {
            distances.entry(&fellow.region).or_insert(round_trip);
        }
    }
    move |node| {
        *distances
            .get(node.slot.region.as_str())
            .unwrap_or(&Duration::MAX)
    }
}
