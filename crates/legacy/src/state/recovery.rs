//! The three commits of a recovery: stop everything, adopt the newest view, resume from a head.

use std::sync::Arc;

use kedge_core::{
    branches::{LEAPS, Mark},
    format::{Format, since_2},
    ids::{Hash, NodeId, Nonce},
    log::Header,
    policy::{PolicyChange, ReleaseState},
    seats::Seat,
    session::Stamp,
    view::{Change, Slot, View, ViewSeal},
};
use serde::{Deserialize, Serialize};

use super::{SignedOrder, State};

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Recovery {
    pub order: SignedOrder,
    pub accept_loss: bool,
    /// What the registry itself knew, before any adoption.
    pub own_view: Arc<View>,
    pub own_stamp: Stamp,
    /// Names the view that the present one was made from.
    pub adopted: Option<ViewSeal>,
    /// Revoked while it runs. A view of format 1 keeps no trace of that, so adopting one would undo it.
    pub revoked_cas: Vec<Hash>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Adoption {
    pub attempt: Nonce,
    pub source: ViewSeal,
    /// That view, with the revocations of all the others.
    pub view: View,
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
    #[serde(with = "since_2")]
    pub time_ms: u64,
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
    pub(super) fn begin_recovery(&mut self, order: SignedOrder, accept_loss: bool) {
        let (own_view, own_stamp, revoked_cas) = match self.recovery.take() {
            Some(earlier) => (earlier.own_view, earlier.own_stamp, earlier.revoked_cas),
            None => (self.view.clone(), self.stamp(0), Vec::new()),
        };
        self.recovery = Some(Recovery {
            order,
            accept_loss,
            own_view,
            own_stamp,
            adopted: None,
            revoked_cas,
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
        recovery.adopted = Some(adoption.source);
        let mut view = adoption.view;
        for &ca in &recovery.revoked_cas {
            Arc::make_mut(&mut view.policy).apply(PolicyChange::RemoveClientCa(ca));
        }
        let own_view = recovery.own_view.clone();
        let mut newest = if view.format >= Format::V4 {
            self.adopt_format_4(&mut view, &own_view)
        } else {
            keep_revocations(&mut view, &self.view);
            self.said_meanwhile.clone()
        };
        // A registry that has lost its state may have lost its format too.
        if self.blank && self.view.format == Format::V1 && view.format > Format::V1 {
            newest.extend(self.view.policy.revocations_of_format_1());
        }
        let is_banned_leaver = |it: &(&Seat, &Arc<Slot>)| it.1.leaving && view.is_banned(it.1);
        let leavers = Vec::from_iter(view.slots.iter().filter(is_banned_leaver).map(|it| *it.0));
        newest
            .into_iter()
            .for_each(|change| view.apply(Change::Policy(change)));
        view.era = view.era.max(self.view.era);
        view.epoch = view.epoch.max(self.view.epoch);
        if view.format >= Format::V4 {
            view.epoch += LEAPS.start;
        }
        self.view = Arc::new(view);
        // A process that a lost history replaced may be the one that runs.
        self.departed.clear();
        // As at the restoration itself, which knew another view.
        for seat in leavers {
            if self.view.format >= Format::V4 && !self.view.is_banned(&self.view.slots[&seat]) {
                self.edit(seat, |slot| slot.leaving = false);
            }
        }
        self.evict_revoked();
        self.next_epoch();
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
        (self.head, self.head_term) = (resumption.tip.head(), resumption.tip.term);
        self.carried.clear();
        self.time_ms = self.time_ms.max(resumption.time_ms);
        self.term = self.term.max(resumption.term) + Resumption::LEAP;
        self.blank = false;
        self.said_meanwhile.clear();
        self.descent.objections.clear();
        self.begin_term(None);
    }

    /// Only a key node that has seen format 4 objects, so this registry has gone back to before a raise.
    pub(super) fn object(&mut self, node: NodeId, seen: Mark) {
        let has_forgotten = self.stamp(0).mark().is_behind(&seen);
        let is_news = self.recovery.is_none() && !self.descent.objections.contains_key(&node);
        if is_news && has_forgotten {
            self.descent.objections.insert(node, seen);
            self.begin_term(None);
            self.next_epoch();
        }
    }
}

fn keep_revocations(view: &mut View, other: &View) {
    if view.format.max(other.format) > Format::V1 {
        return view.keep_revocations(other);
    }
    // Format 1's revocations are for good, so merging them is a union.
    view.key_generation = view.key_generation.max(other.key_generation);
    let (policy, other) = (Arc::make_mut(&mut view.policy), &other.policy);
    policy.banned_platforms.extend(&other.banned_platforms);
    policy.revoked_issuers.extend(&other.revoked_issuers);
    let releases = other.releases.iter();
    (policy.releases).extend(releases.filter(|(_, state)| **state == ReleaseState::Revoked));
    for (name, app) in other.apps.iter() {
        if app.revoked {
            policy.apply(PolicyChange::RevokeApp(name.clone()));
        }
        for instance in &app.revoked_instances {
            policy.apply(PolicyChange::RevokeInstance(name.clone(), instance.clone()));
        }
    }
}
