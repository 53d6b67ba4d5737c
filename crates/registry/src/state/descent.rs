//! The branch that each new group begins, its probation, and the key nodes' objections.
//!
//! A registry that starts cold can't know whether its disks went back. Until a majority of key nodes
//! has stored a block of its new term, it keeps what it was before, and does nothing that a recovery
//! could not undo.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use kedge_core::{
    branches::{Branch, BranchId, Cause, LEAPS, Mark, Version, Weighed},
    format::Format,
    foundings::Relation,
    ids::NodeId,
    log::{Head, Header},
    session::Stamp,
    trust::AdminSet,
    view::View,
};
use rand::{Rng, RngExt};
use serde::{Deserialize, Serialize};

use super::{State, ends::UnsureEnd, unsure::UnsureEpochs, words::Word};
use crate::admin::{Action, When};

/// Old disks are seldom more changes of sequencer behind.
const MAX_TERM_ENDS: usize = 256;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Descent {
    /// The one that the present branch belongs to.
    pub(super) group: Option<u64>,
    /// The highest in the head's block.
    pub version: Version,
    /// The last anchored block of each recent term. A disk that has one may never have marked it so.
    pub term_ends: VecDeque<(u64, Head)>,
    /// While the branch is on probation: the state that the key nodes last bore out.
    pub(super) proven: Option<(Arc<View>, Stamp)>,
    /// The admins to whom the present ones hand over once the probation ends.
    pub(super) heirs: Option<AdminSet>,
    /// During a recovery: the ends of the branches that were on probation when it began.
    pub unproven_ends: Vec<Mark>,
    /// Given on probation, or since a recovery fell due.
    pub(super) words: Vec<Word>,
    /// Whether the view is one that the recovery under way has adopted.
    pub has_adopted: bool,
    /// What each remembers, and this history lacks. Only a recovery ends them.
    pub objections: BTreeMap<NodeId, Mark>,
    /// See [`State::has_passed_over`].
    #[serde(with = "kedge_core::format::since_6")]
    pub passed_over: BTreeSet<NodeId>,
    /// Whether only gaps, and no cold start, have put the branch on probation.
    #[serde(with = "kedge_core::format::since_7")]
    pub is_after_gap: bool,
    #[serde(with = "kedge_core::format::since_8")]
    pub(super) unsure_end: Option<UnsureEnd>,
    /// Whether members that have run on have shown, on this probation, that no history was left behind.
    #[serde(with = "kedge_core::format::since_8")]
    pub(super) is_vouched: bool,
    #[serde(with = "kedge_core::format::since_8")]
    pub(super) unsure: UnsureEpochs,
}

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Leap {
    group: u64,
    at_ms: u64,
    epochs: u64,
    terms: u64,
}

impl Leap {
    pub fn new(group: u64, at_ms: u64, rng: &mut impl Rng) -> Self {
        Self {
            group,
            at_ms,
            epochs: rng.random_range(LEAPS),
            terms: rng.random_range(LEAPS),
        }
    }
}

impl State {
    /// Until its branch has begun, a group proposes nothing else and confirms nothing.
    pub fn needs_branch(&self, group: Option<u64>) -> bool {
        // † New boots and revocations make epochs in a dispute too, and a recovery would take those for a lost history's.
        let is_counting = self.view.format >= Format::V8 && self.awaits_a_recovery();
        (self.is_open() || is_counting) && self.descent.group != group
    }

    /// Whether the format was raised since the last group began.
    pub fn is_unnamed(&self) -> bool {
        self.descent.group.is_none()
    }

    /// The highest version in the head's block, if it is known.
    pub fn head_version(&self) -> Option<u64> {
        let stored = self.stored_version.filter(|_| self.carried.is_empty());
        self.descent.version.exact().or(stored)
    }

    pub fn is_on_probation(&self) -> bool {
        self.descent.proven.is_some()
    }

    /// Whether the registry may have gone back, so that the members must be heard, and their stored writes kept.
    pub fn needs_roll_call(&self) -> bool {
        self.is_on_probation() && !self.has_witnesses_word()
    }

    /// Whether a leader of release 0.6.0 has let reads begin without this member's word, on this probation. What it has
    /// stored above the head must not apply. No later release does that, and no raise happens on probation.
    pub fn has_passed_over(&self, node: &NodeId) -> bool {
        self.descent.passed_over.contains(node)
    }

    /// During a recovery: whether it did, and this block above the head is from before that cold start.
    pub fn has_voided(&self, block: &Header) -> bool {
        let is_older = (self.recovery.as_ref()).is_some_and(|it| block.term <= it.own_stamp.term);
        !self.descent.passed_over.is_empty() && is_older
    }

    /// On probation: the last view that the key nodes bore out.
    pub fn proven_view(&self) -> Option<&View> {
        self.descent.proven.as_ref().map(|it| &*it.0)
    }

    pub fn is_disputed(&self) -> bool {
        !self.descent.objections.is_empty()
    }

    fn awaits_a_recovery(&self) -> bool {
        self.is_disputed() && !self.blank && !self.broken && self.recovery.is_none()
    }

    /// Whether an order must wait for the end of the probation. A majority may need a removal, or a release, first.
    pub fn defers(&self, action: &Action) -> bool {
        // Replicas of release 0.4.0 apply the same log, and let that one wait.
        let is_allowed = action.terms().when <= When::OnProbation
            && (self.view.format >= Format::V5 || !matches!(action, Action::RemoveWithLoss(_)));
        self.is_on_probation() && self.is_open() && !is_allowed && !self.names_heirs(action)
    }

    pub(super) fn start_group(&mut self, leap: Leap, cause: Cause) {
        if !self.needs_branch(Some(leap.group)) {
            return;
        }
        self.descent.is_after_gap = false;
        self.begin_in_doubt(leap, cause);
    }

    /// † Its own log is whole, but the admins may have declared this group dead, and gone on without it.
    pub(super) fn bridge_gap(&mut self, leap: Leap) {
        // † They stand in for the roll call, and would tell of that other group.
        self.claim_anew();
        if !self.is_open() || self.needs_branch(Some(leap.group)) {
            return;
        }
        // † A cold start's roll call must not be cut short.
        self.descent.is_after_gap |= !self.is_on_probation();
        // It has seen this term end, so no member's stored blocks need be proposed again.
        self.begin_term(None);
        // † Unless this entry is never committed, and a cold start takes it up.
        let unsure_end = self.descent.unsure_end.take();
        self.begin_in_doubt(leap, Cause::ColdStart);
        self.descent.unsure_end = unsure_end;
    }

    /// A member has a block of this term on the head. So that term began there, and earlier ones anchored no more.
    pub(super) fn void_terms_below(&mut self, term: u64, leap: Leap) {
        if self.view.branches.ends_a_doubt(term, self.stored()) {
            self.branch(self.stamp(0).mark(), leap, Cause::ColdStart);
            if let Some(new) = Arc::make_mut(&mut self.view).branches.0.last_mut() {
                new.void_below = term;
            }
        }
    }

    fn begin_in_doubt(&mut self, leap: Leap, cause: Cause) {
        if !self.view.secret.is_anchored() {
            self.descent.group = Some(leap.group);
            // † A history that the disks have lost may have anchored the claimed secret, and gone on to write.
            // Without a claim it would have another secret, which shows by its hash.
            if self.view.secret.hash().is_some() && self.view.format >= Format::V5 {
                self.branch(self.stamp(0).mark(), leap, cause);
            }
            return;
        }
        // † The disks may have been anywhere since an earlier word.
        self.descent.is_vouched = false;
        if cause == Cause::ColdStart && !self.is_on_probation() {
            self.descent.proven = Some((self.view.clone(), self.stamp(0)));
        }
        if cause == Cause::Raise {
            self.descent.version = Version::AtLeast(self.stored_version.unwrap_or(0));
        }
        self.branch(self.stamp(0).mark(), leap, cause);
    }

    /// † By chance, so that no other history that leaves from here has the same epochs or terms.
    pub(super) fn branch(&mut self, after: Mark, leap: Leap, cause: Cause) {
        self.descent.group = Some(leap.group);
        self.keep_unsure_epochs();
        let unsure_term = self.unsure_term();
        self.term += leap.terms;
        let view = Arc::make_mut(&mut self.view);
        view.epoch += leap.epochs;
        if cause == Cause::Loss {
            let leavers = view.slots.values_mut().filter(|it| it.leaving);
            leavers.for_each(|it| Arc::make_mut(it).accepts_loss = true);
        }
        let is_cold_at_format_6 = cause == Cause::ColdStart && view.format >= Format::V6;
        // † The admins may have cancelled that removal since, and the member gone on to store more.
        if is_cold_at_format_6 {
            let excused = view.slots.values_mut().filter(|it| it.accepts_loss);
            excused.for_each(|it| Arc::make_mut(it).accepts_loss = false);
        }
        view.branches.0.push(Branch {
            cause,
            group: leap.group,
            began_ms: leap.at_ms,
            key_generation: view.key_generation,
            era: view.era,
            epoch: view.epoch,
            term: self.term,
            after,
            version: self.descent.version,
            first_version: 0,
            weighed: Weighed::default(),
            stopped_ms: if is_cold_at_format_6 { self.time_ms } else { 0 },
            root: view.signing_root(),
            unsure_term,
            void_below: 0,
        });
        if view.format >= Format::V8 && view.branches.last().is_some_and(Branch::is_recovery) {
            view.last_recovery = Some(BranchId(view.epoch));
        }
        self.history.clear();
        self.begin_term(None);
        // The view tells of it from here on.
        self.descent.unsure_end = None;
    }

    /// A majority has stored the block at this height.
    pub(super) fn end_probation(&mut self, stored: u64) {
        let is_borne_out = |(_, stamp): &mut (_, Stamp)| stored > stamp.head.height;
        if self.descent.proven.take_if(is_borne_out).is_some() {
            self.forget_unsure_epochs();
            self.descent.words.clear();
            self.descent.heirs = None;
            self.descent.passed_over.clear();
            self.descent.is_after_gap = false;
            // † Every disk may have gone back, and those that were left behind can serve again.
            if !std::mem::take(&mut self.descent.is_vouched) {
                self.lose_the_past();
            }
        }
    }

    /// Only release 0.6.0 proposes it. It ends the term, whose sequencer may be one of them.
    pub(super) fn pass_over(&mut self, term: u64, members: BTreeSet<NodeId>) {
        if term == self.term && self.is_on_probation() {
            self.descent.passed_over = members;
            self.begin_term(None);
        }
    }

    pub(super) fn note_term_end(&mut self) {
        let (ends, end) = (&mut self.descent.term_ends, (self.head_term, self.head));
        if ends.back() != Some(&end) {
            ends.push_back(end);
            ends.drain(..ends.len().saturating_sub(MAX_TERM_ENDS));
        }
    }

    /// After a recovery, with the version at its head.
    pub(super) fn settle_descent(&mut self, version: Version) {
        self.descent = Descent {
            version,
            term_ends: std::mem::take(&mut self.descent.term_ends),
            ..Descent::default()
        };
    }

    /// `None` if the head has moved to a block whose version nobody told.
    pub(super) fn note_version(&mut self, version: Option<u64>) {
        let least = Version::AtLeast(self.descent.version.least());
        self.descent.version = version.map_or(least, Version::Exactly);
    }

    /// Whether a node that remembers this has more to say against the registry.
    pub fn heeds(&self, node: &NodeId, seen: &Mark) -> bool {
        // † A stranger stops nothing.
        self.is_news(node, seen) && self.view.relate(node, seen) != Relation::GivenUp
    }

    fn is_news(&self, node: &NodeId, seen: &Mark) -> bool {
        // † A node's host can make it refuse for other reasons, and that must not stop the rest.
        let has_forgotten = self.stamp(0).mark().is_behind(seen) || self.view.has_dropped(seen);
        let is_news = self.recovery.is_none() && !self.descent.objections.contains_key(node);
        is_news && has_forgotten
    }

    /// As replicas of release 0.4.0 apply the same log. They know fewer strangers.
    fn heeds_at_format_4(&self, node: &NodeId, seen: &Mark) -> bool {
        let is_given_up = self.view.branches.foundings().any(|it| {
            (it.era > seen.era && it.epoch > seen.epoch)
                && seen.founding.is_some_and(|own| own < it.weighed.founding)
                && !it.weighed.heard.contains(node)
        });
        self.is_news(node, seen) && (self.stamp(0).mark().is_behind(seen) || !is_given_up)
    }

    /// † One node's memory stops the cluster: the others may all have gone back, or have missed the writes.
    pub(super) fn object(&mut self, node: NodeId, seen: Mark) {
        let is_heeded = match self.view.format >= Format::V5 {
            true => self.heeds(&node, &seen),
            false => self.heeds_at_format_4(&node, &seen),
        };
        if is_heeded {
            self.descent.objections.insert(node, seen);
            self.begin_term(None);
            // A replica that has confirmed this epoch knows that it must not answer.
            self.next_epoch();
        }
    }
}
