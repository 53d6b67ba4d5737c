//! The three commits of a recovery: stop everything, adopt the newest view, resume from a head.

use std::sync::Arc;

use kedge_core::{
    branches::{Branch, Cause, LEAPS, Mark, Version, Weighed},
    format::Format,
    ids::{Hash, NodeId, Nonce, PublicKey},
    log::{ERA_SHIFT, Head, Header},
    policy::PolicyChange,
    seats::Seat,
    session::Stamp,
    status::Refusal,
    view::{Change, Slot, SlotState, View, ViewSeal},
};
use serde::{Deserialize, Serialize};

use super::{
    Leap, SignedOrder, SlotChanges, State,
    words::{keep_foreign_revocations, revokes_release},
};
use crate::{
    admin::{Action, Order},
    candidate::Candidate,
};

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Recovery {
    pub order: SignedOrder,
    pub accept_loss: bool,
    /// What the registry itself knew, before any adoption.
    pub own_view: Arc<View>,
    pub own_stamp: Stamp,
    /// Names the view that the present one was made from.
    pub adopted: Option<ViewSeal>,
    /// Only format 1 had any. It keeps its place in stored states.
    revoked_cas: Vec<Hash>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Adoption {
    pub attempt: Nonce,
    pub source: ViewSeal,
    /// That view, with the revocations of all the others.
    pub view: View,
    /// Former admins whose revocations are repeated too.
    #[serde(with = "kedge_core::format::since_5")]
    pub predecessors: Vec<PublicKey>,
    /// The highest minimum in the views that the nodes have shown.
    #[serde(with = "kedge_core::format::since_7")]
    pub minimum: u16,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Resumption {
    pub attempt: Nonce,
    pub tip: Header,
    /// The highest that any node has seen.
    pub era: u32,
    pub epoch: u64,
    pub term: u64,
    /// The least that cluster time can be.
    #[serde(with = "kedge_core::format::since_2")]
    pub time_ms: u64,
    /// It takes the place of `tip`.
    #[serde(with = "kedge_core::format::since_4")]
    pub branch: Option<NewBranch>,
    /// The later of the admin's clock and most replicas', if cluster time is far past both.
    #[serde(with = "kedge_core::format::since_4")]
    pub corrected_ms: Option<u64>,
    /// Those that take effect only now, so that they had no part in picking the head.
    #[serde(with = "kedge_core::format::since_5")]
    pub revocations: Vec<PolicyChange>,
    #[serde(with = "kedge_core::format::since_7")]
    pub member: Option<NewMember>,
    /// One that most witnesses have stored, unless the log has one.
    #[serde(with = "kedge_core::format::since_7")]
    pub claim: Option<kedge_witness::Claim>,
    /// Whether members that have run on have shown that it leaves no history behind.
    #[serde(with = "kedge_core::format::since_8")]
    pub is_vouched: bool,
}

/// The node that the admins have named to be kept, if no member is left to sequence.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct NewMember {
    pub node: NodeId,
    /// Unless it has a slot.
    pub candidate: Option<Candidate>,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct NewBranch {
    pub leap: Leap,
    pub cause: Cause,
    /// The era and the epoch of the view that it goes on from.
    pub source: (u32, u64),
    pub onset: Onset,
    /// Of its era.
    pub skipped_versions: u64,
    pub weighed: Weighed,
}

/// The head that a new era begins with.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) enum Onset {
    /// The registry's own, with the blocks that it carries.
    Carried,
    Block {
        head: Head,
        /// The block's, or a later one.
        term: u64,
        version: Version,
    },
}

impl Onset {
    pub fn at(header: &Header) -> Self {
        Self::Block {
            head: header.head(),
            term: header.term,
            version: Version::Exactly(header.version),
        }
    }

    pub fn head(&self) -> Option<Head> {
        match self {
            Self::Carried => None,
            Self::Block { head, .. } => Some(*head),
        }
    }
}

impl Resumption {
    /// Epoch and term leap this far, past any that a silent node or a client may have seen.
    pub const LEAP: u64 = 1 << 20;
}

impl Recovery {
    pub fn attempt(&self) -> Nonce {
        self.order.order.nonce
    }
}

impl State {
    pub fn attempt(&self) -> Option<Nonce> {
        self.recovery.as_ref().map(Recovery::attempt)
    }

    /// Whether a recovery is under way that may give up no member's writes. Earlier formats can't say so.
    pub fn keeps_all(&self) -> bool {
        self.view.format >= Format::V7 && self.recovery.as_ref().is_some_and(|it| !it.accept_loss)
    }

    /// Whether a recovery that goes on from this block can keep the carried ones after it.
    pub fn carries_on(&self, header: &Header) -> bool {
        let hash = header.head().hash;
        self.carried.iter().any(|it| it.parent == hash)
    }

    /// Whether it has no slot, and could get one.
    pub fn could_join(&self, candidate: &Candidate) -> bool {
        self.view.seat_of_node(&candidate.node).is_none() && self.may_seat(candidate).is_ok()
    }

    /// No process is told during a recovery that it has lost its slot for good. So one that is revoked and restored
    /// meanwhile still runs, and must get its slot again.
    pub(super) fn forget_departures(&mut self) {
        if self.recovery.is_some() {
            self.departed.retain(|it| it.1 != Refusal::Revoked);
        }
    }

    /// † Whether it accepts a loss, and a recovery has begun that its signers had not seen. Replicas hold
    /// orders until a group forms, so a flag that the admins have since left out could come last.
    pub fn has_later_recovery(&self, order: &Order) -> bool {
        let Action::Recover(terms) = &order.action else {
            return false;
        };
        // † At any format: an emptied registry has the one that its cluster was born with, and another log's counts.
        let is_unseen = |it: &Recovery| terms.replaces != Some(it.attempt());
        // An adoption raises the era too, by recoveries that ended before the one under way began.
        let era = (self.recovery.as_ref()).map_or(self.view.era, |it| it.own_view.era);
        let has_one_ended = order.era < era && terms.known.era != era;
        terms.accept_loss && (has_one_ended || self.recovery.as_ref().is_some_and(is_unseen))
    }

    /// Whether this recorded order accepts a loss, and another recovery is under way in its place.
    pub fn has_replaced(&self, order: &Order) -> bool {
        matches!(&order.action, Action::Recover(it) if it.accept_loss)
            && self.attempt().is_some_and(|it| it != order.nonce)
    }

    /// Whether the log refuses a recovery. At format 4 only the leader and the desk go by [`Self::has_later_recovery`].
    pub(super) fn is_overtaken(&self, order: &Order) -> bool {
        match self.view.format >= Format::V5 {
            true => self.has_later_recovery(order),
            false => self.has_later_recovery_by_clocks(order),
        }
    }

    /// As replicas of release 0.4.0 apply the same log.
    fn has_later_recovery_by_clocks(&self, order: &Order) -> bool {
        let is_before = |order: &Order, at_ms| matches!(&order.action, Action::Recover(it) if it.clock_ms < at_ms);
        let is_under_way = |other: &Order| {
            matches!(&other.action, Action::Recover(it) if is_before(order, it.clock_ms))
                && (self.record_of(&other.hash())).is_some_and(|it| it.number > order.after)
        };
        let has_ended = |it: &Branch| it.era > order.era && is_before(order, it.weighed.founding);
        let may_lose = matches!(&order.action, Action::Recover(it) if it.accept_loss);
        (self.recovery.as_ref()).is_some_and(|it| may_lose && is_under_way(&it.order.order))
            || self.view.branches.0.iter().any(has_ended)
    }

    pub(super) fn begin_recovery(&mut self, order: SignedOrder, accept_loss: bool) {
        let (own_view, own_stamp) = match self.recovery.take() {
            Some(earlier) => (earlier.own_view, earlier.own_stamp),
            None => {
                self.keep_unsure_term();
                // † No key node has borne out what came after, and its admins may be former ones.
                let proven = self.descent.proven.take();
                let (view, stamp) = proven.unwrap_or_else(|| (self.view.clone(), self.stamp(0)));
                let left_out = self.view.branches.0.iter().skip(view.branches.0.len());
                if left_out.len() > 0 {
                    let ends = left_out.skip(1).map(|it| it.after);
                    self.descent.unproven_ends = ends.chain([self.stamp(0).mark()]).collect();
                }
                (view, stamp)
            }
        };
        self.recovery = Some(Recovery {
            order,
            accept_loss,
            own_view,
            own_stamp,
            adopted: None,
            revoked_cas: Vec::new(),
        });
        self.begin_term(None);
        // A replica that has confirmed this epoch knows that it must not answer.
        self.next_epoch();
    }

    pub(super) fn adopt(&mut self, adoption: Adoption) {
        let recovery = self.recovery.as_mut();
        let Some(recovery) = recovery.filter(|it| it.attempt() == adoption.attempt) else {
            return;
        };
        let is_own_view = adoption.source.epoch == recovery.own_view.epoch;
        recovery.adopted = Some(adoption.source);
        let mut view = adoption.view;
        let own_view = recovery.own_view.clone();
        self.keep_later_witnesses(&mut view);
        let newest = self.weigh_words(&mut view, &own_view, &adoption.predecessors);
        let is_banned_leaver = |it: &(&Seat, &Arc<Slot>)| it.1.leaving && view.is_banned(it.1);
        let leavers = Vec::from_iter(view.slots.iter().filter(is_banned_leaver).map(|it| *it.0));
        // † Cluster time stands still meanwhile, so by their times alone these could seem older.
        newest
            .into_iter()
            .for_each(|change| view.apply(Change::Policy(change)));
        view.era = view.era.max(self.view.era);
        view.epoch = view.epoch.max(self.view.epoch);
        // † That ends each proposal to restore, which the registry may have forgotten to be withdrawn.
        view.epoch += LEAPS.start;
        // † Former admins on old disks can revoke and restore any node that they have certified, or have it dropped.
        let is_foreign = !is_own_view || view.policy.admins != self.view.policy.admins;
        if view.format >= Format::V5 && is_foreign {
            self.cut_off_members.clear();
            self.dropped.clear();
        }
        self.view = Arc::new(view);
        // † Members may miss this view, as they missed the order that lowered its minimum.
        self.hold_minimum(adoption.minimum, self.view.policy.min_nodes);
        // A process that a lost history replaced may be the one that runs.
        self.departed.clear();
        // As at the restoration itself, which knew another view.
        for seat in leavers {
            if !self.view.is_banned(&self.view.slots[&seat]) {
                self.edit(seat, |slot| slot.leaving = false);
            }
        }
        self.evict_revoked();
        self.next_epoch();
        self.history.clear();
    }

    /// Returns what the admins have said meanwhile, and gives `view` what an earlier adoption had found.
    fn weigh_words(
        &mut self,
        view: &mut View,
        own_view: &View,
        predecessors: &[PublicKey],
    ) -> Vec<PolicyChange> {
        if std::mem::replace(&mut self.descent.has_adopted, true) {
            keep_foreign_revocations(view, &self.view);
        }
        let words = self.words_for(view, own_view, predecessors);
        // The generation that this registry made for it may be one that the release had in the true history.
        let rotations = u32::from(words.iter().any(revokes_release));
        view.key_generation = (view.key_generation + rotations).max(self.view.key_generation);
        words
    }

    pub(super) fn resume(&mut self, resumption: Resumption) {
        let is_ready =
            |it: &mut Recovery| it.attempt() == resumption.attempt && it.adopted.is_some();
        if self.recovery.take_if(is_ready).is_none() {
            return;
        }
        let view = Arc::make_mut(&mut self.view);
        view.era = view.era.max(resumption.era) + 1;
        view.epoch = view.epoch.max(resumption.epoch) + Resumption::LEAP;
        self.history.clear();
        let onset = (resumption.branch.as_ref()).map_or(Onset::at(&resumption.tip), |it| it.onset);
        let mut version = self.descent.version;
        if let Onset::Block {
            head,
            term,
            version: known,
        } = onset
        {
            (self.head, self.head_term, version) = (head, term, known);
            self.carried.clear();
        }
        if let Some(clock_ms) = resumption.corrected_ms {
            let cluster_ms = self.time_ms;
            self.set_time(crate::admin::SetTime {
                cluster_ms,
                clock_ms,
            });
        }
        // † An old or empty registry's time would bring back what has expired since.
        self.time_ms = self.time_ms.max(resumption.time_ms);
        self.term = self.term.max(resumption.term) + Resumption::LEAP;
        self.blank = false;
        self.said_meanwhile.clear();
        let Some(branch) = resumption.branch else {
            self.descent.objections.clear();
            return self.begin_term(None);
        };
        self.settle_descent(version);
        let after = Mark {
            term: self.head_term,
            head: self.head,
            ..Mark::of_epoch(branch.source.0, branch.source.1)
        };
        self.branch(after, branch.leap, branch.cause);
        let view = Arc::make_mut(&mut self.view);
        if let Some(new) = view.branches.0.last_mut() {
            new.first_version = (u64::from(new.era) << ERA_SHIFT) + branch.skipped_versions;
            new.weighed = branch.weighed;
        }
        if view.format >= Format::V5 {
            // † That ends every `admin set` that the founding went on without.
            let founding = view.founding().max(view.policy.custody.founding);
            Arc::make_mut(&mut view.policy).custody.edit().founding = founding;
            // The epochs of the recovery itself belong to no branch.
            if view.policy_epoch > after.epoch {
                view.policy_epoch = view.epoch;
            }
            self.revoke_at_last(resumption.revocations);
        }
        // † That view may have come through others, with members and a minimum that this state never saw.
        if !resumption.is_vouched {
            self.lose_the_past();
        }
        if let Some(member) = resumption.member {
            self.make_member(member);
        }
        self.resume_witnessed(resumption.claim);
    }

    fn make_member(&mut self, NewMember { node, candidate }: NewMember) {
        self.change_slots(SlotChanges {
            joins: Vec::from_iter(candidate),
            ..SlotChanges::default()
        });
        if let Some(seat) = self.view.seat_of_node(&node) {
            self.edit(seat, |slot| slot.state = SlotState::Member);
            self.forget_absence(node);
        }
    }

    fn revoke_at_last(&mut self, revocations: Vec<PolicyChange>) {
        if revocations.iter().any(revokes_release) {
            self.change(Change::RotateKeys);
        }
        for change in revocations {
            self.set(change);
            self.evict_revoked();
        }
    }
}
