//! After a cold start: which members have stored writes above the head, and so must make the first blocks.
//!
//! A registry that went back has forgotten that it anchored those, and a member that never heard of that can't object.
//! So no time-out gives a member up. Only arithmetic does, or the admins' signature.

use std::time::Duration;

use kedge_core::{
    format::Format,
    ids::{IncarnationId, NodeId},
    status::Refusal,
    view::Slot,
};

use super::{Census, Seated};
use crate::{
    roll::{Log, members},
    state::State,
};

/// The standing excuse covers every member. One that runs still gets this long, once most have opened their stores.
const COURTESY: Duration = Duration::from_secs(15);
/// A holder that can lead has usually anchored its tail by then.
const HANDS_OVER_AFTER: Duration = Duration::from_secs(2);
/// Until then `status` names only members that are off.
const NAMED_AFTER: Duration = Duration::from_secs(3);
/// For a member that has yet to tell.
const ANY_VERSION: u64 = u64::MAX;

/// The highest version that each awaited member may have stored. `None` until the roll call has ended.
pub(crate) struct Tails(Option<Vec<(u64, NodeId)>>);

impl Tails {
    /// Whether no member may have stored later writes than this one.
    pub fn lets_lead(&self, node: &NodeId) -> bool {
        match self.latest() {
            Some(version) => version != ANY_VERSION && self.holders().any(|it| it == *node),
            None => self.0.is_some(),
        }
    }

    fn latest(&self) -> Option<u64> {
        self.0.iter().flatten().map(|it| it.0).max()
    }

    fn holders(&self) -> impl Iterator<Item = NodeId> {
        let latest = self.latest();
        (self.0.iter().flatten()).filter_map(move |it| (Some(it.0) == latest).then_some(it.1))
    }
}

impl Census {
    pub fn review_roll(&mut self, state: &State, now: Duration) {
        if !state.is_on_probation() {
            return;
        }
        let view = &state.view;
        if self.roll.ended_at.is_none()
            && self.roll.has_quorum(view, |_| true)
            && self.awaited(state).is_empty()
        {
            self.roll.ended_at = Some(now);
        }
        if self.roll.opened_at.is_none()
            && self
                .roll
                .has_quorum(view, |it| matches!(it, Log::Read { .. }))
        {
            self.roll.opened_at = Some(now);
        }
    }

    /// Whether nodes may read before a block is anchored. Only that anchor ends the tail of a member that was given up,
    /// or revoked. Until then it could come back and lead, and renew a secret that a read has found ended.
    pub fn lets_read(&self, state: &State) -> bool {
        let mut nodes = members(&state.view).map(|it| it.node);
        !state.is_on_probation()
            || nodes.all(|it| self.roll.has_no_tail(&it) || state.has_passed_over(&it))
    }

    /// Whether it has told of a tail, and restarted since. It may be back with another disk.
    pub fn may_have_lost_its_tail(&self, state: &State, node: &NodeId) -> bool {
        let has_told = self.roll.log_of(node).tail_version().is_some();
        state.is_on_probation() && has_told && !self.roll.has_present_answer(&state.view, node)
    }

    /// Whether it would lead with a tail that release 0.6.0 has let reads go on without. It drops that once it hears of them.
    pub fn comes_too_late(&self, state: &State, member: &Seated) -> bool {
        state.has_passed_over(&member.slot.node) && !self.graph.tells_of_no_tail(member.seat)
    }

    /// The term below which the tails are void, while the view does not say so yet.
    pub fn later_term(&self, state: &State) -> Option<u64> {
        (self.roll.later_term).filter(|it| state.view.branches.ends_a_doubt(*it, state.stored()))
    }

    pub fn tails(&self, state: &State, now: Duration) -> Tails {
        if !state.needs_roll_call() {
            return Tails(Some(Vec::new()));
        }
        // † The longest may be a void one.
        if self.later_term(state).is_some() {
            return Tails(None);
        }
        // † Whatever another leader has heard, this one does not know what those have stored.
        let unheard = self.verdict(state).map_or(Vec::new(), |it| it.silent);
        let is_awaited = |slot: &Slot, version| {
            let node = slot.node;
            let is_moot = self.strangers.contains_key(&node) || state.has_passed_over(&node);
            // † However long it takes, and whether or not it still runs.
            let is_awaited = match state.view.policy.excuses_absent {
                true => self.deserves_courtesy(state, &node, version, now),
                false => self.roll.has_answered(&node) || unheard.contains(&node),
            };
            is_awaited && !is_moot && !slot.accepts_loss
        };
        let logs = || members(&state.view).map(|it| (it, self.roll.log_of(&it.node)));
        let told = logs().filter_map(|(slot, log)| {
            let version = log.tail_version()?;
            let is_owed = is_awaited(slot, version) && !self.roll.disproves(state, version);
            is_owed.then_some((version, slot.node))
        });
        let told = Vec::from_iter(told);
        let kept = (told.iter().map(|it| it.0)).fold(state.descent.version.least(), u64::max);
        // † One that has run on may have lost what it told of, and then the others' disks count again.
        let is_all_told = self.roll.disproves(state, kept.saturating_add(1));
        let untold = logs().filter(|&(slot, log)| {
            // † A store that does not open is passed only if its log can be read, and has nothing more.
            let may_have_more = matches!(log, Log::Unread { .. }) && !log.has_none_above(kept);
            may_have_more && !is_all_told && is_awaited(slot, ANY_VERSION)
        });
        let owed = untold.map(|it| (ANY_VERSION, it.0.node)).chain(told);
        Tails(self.roll.ended_at.map(|_| owed.collect()))
    }

    fn deserves_courtesy(&self, state: &State, node: &NodeId, version: u64, now: Duration) -> bool {
        let is_out = |it: &Refusal| {
            it.is_stranger()
                || matches!(
                    it,
                    Refusal::Disk(_) | Refusal::Stopping | Refusal::AwaitingSecret
                )
        };
        let is_early = (self.roll.opened_at).is_none_or(|at| now < at + COURTESY);
        let report = self.member(node).and_then(|it| it.live_report(now));
        report.is_some_and(|it| {
            // An earlier boot's word lets it not lead, so it must hold up nobody.
            let has_told = version != ANY_VERSION
                && it.height.is_some()
                && !self.may_have_lost_its_tail(state, node);
            (is_early || has_told) && !it.refusal.as_ref().is_some_and(is_out)
        })
    }

    /// The member that is to get the holder's tail through the registry, among those that this replica `reaches`.
    /// They take turns until one can lead with it, so no fault of the holder or of its links stops them.
    pub fn taker_for(
        &self,
        holder: &IncarnationId,
        state: &State,
        now: Duration,
        reaches: impl Fn(&IncarnationId) -> bool,
    ) -> Option<IncarnationId> {
        let is_late = (self.roll.opened_at).is_some_and(|at| now >= at + HANDS_OVER_AFTER);
        if !is_late || !state.is_on_probation() || state.view.format < Format::V7 {
            return None;
        }
        let tails = self.tails(state, now);
        let runs = |it: &NodeId| self.member(it).is_some_and(|it| it.is_live(now));
        if tails.holders().find(runs)? != self.seated.get(holder)?.slot.node {
            return None;
        }
        let is_linked = |it: &Seated| self.graph.majority().map(|all| all.contains(it.seat));
        let takers = self.lacking(&tails, now).filter(|it| reaches(it.0));
        let best = takers.max_by_key(|(_, it)| (is_linked(it), it.seat));
        best.map(|it| *it.0)
    }

    /// The members that could store the latest tail, and have only a part of it or none.
    fn lacking(
        &self,
        tails: &Tails,
        now: Duration,
    ) -> impl Iterator<Item = (&IncarnationId, &Seated)> {
        let latest = tails.latest().filter(|&it| it != ANY_VERSION);
        self.members().filter(move |(_, it)| {
            let log = self.roll.log_of(&it.slot.node);
            it.is_storing(now) && matches!(log, Log::Read { tail_version } if tail_version < latest)
        })
    }

    /// The members whose stores or stored writes hold everything up.
    pub fn overdue(&self, state: &State, now: Duration) -> Vec<NodeId> {
        let tails = self.tails(state, now);
        let is_late = (self.roll.ended_at).is_some_and(|at| now >= at + NAMED_AFTER);
        let is_off = |it: &NodeId| !self.member(it).is_some_and(|it| it.is_live(now));
        // Otherwise it is not their fault that nothing is anchored.
        let is_needed = tails.latest() == Some(ANY_VERSION)
            || (self.can_anchor(&state.view, now) && self.lacking(&tails, now).next().is_some());
        let is_due = tails.holders().all(|it| is_off(&it)) || (is_late && is_needed);
        tails.holders().filter(|_| is_due).collect()
    }

    fn member(&self, node: &NodeId) -> Option<&Seated> {
        (self.members().map(|it| it.1)).find(|it| it.slot.node == *node)
    }
}
