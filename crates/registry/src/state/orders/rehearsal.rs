//! A large order is planned ahead on another thread, since quorum checks wait while the log plans one.
//!
//! The leader proposes it only once its own plan is ready. The log makes the same plan itself if there is none,
//! so a replica that misses this only loses time.

use std::{
    fmt,
    sync::{Arc, Mutex},
    time::Duration,
};

use kedge_core::{policy::Policy, view::View};

use super::{plan::Plan, signed::SignedOrder};
use crate::state::State;

/// The order may never reach the log.
const KEPT_FOR: Duration = Duration::from_secs(30);
/// Longer than a proposal takes to commit.
const IN_THE_LOG_FOR: Duration = Duration::from_secs(2);
const MAX_REHEARSALS: usize = 4;

pub struct Rehearsal {
    view: Arc<View>,
    signed: SignedOrder,
    /// Locked while it is made, so that the log waits for the rest rather than begin again.
    plan: Mutex<Option<Plan>>,
}

/// A large order that this replica has heard of, and that the log has yet to apply.
#[derive(Clone)]
pub(in crate::state) struct Expected {
    rehearsal: Arc<Rehearsal>,
    heard_at: Duration,
    proposed_at: Option<Duration>,
}

impl Rehearsal {
    fn new(view: &Arc<View>, signed: &SignedOrder) -> Arc<Self> {
        let (view, signed, plan) = (view.clone(), signed.clone(), Mutex::default());
        Arc::new(Self { view, signed, plan })
    }

    /// It can take a quarter of a second.
    pub fn run(&self) {
        if let Ok(mut plan) = self.plan.lock() {
            *plan = Some(State::with_view(self.view.clone()).plan(&self.signed, false));
        }
    }

    fn is_done(&self) -> bool {
        self.plan.try_lock().is_ok_and(|plan| plan.is_some())
    }

    /// Whether all that a large order's plan reads is the same. So joins and clients' revocations don't outdate it.
    fn holds_for(&self, view: &View) -> bool {
        let parts = |it: &View| {
            // With no `..`: replicas would diverge if a plan read a new field that is not compared here.
            let View {
                format,
                last_recovery,
                policy,
                era: _,
                epoch: _,
                slots: _,
                secret: _,
                key_generation: _,
                branches: _,
                policy_epoch: _,
                vacated: _,
                ended_tokens: _,
                fewest_ever: _,
            } = it;
            let Policy {
                apps,
                client_cas,
                revoked_cas,
                admins: _,
                successions: _,
                replicas: _,
                min_nodes: _,
                releases: _,
                banned_platforms: _,
                revoked_issuers: _,
                revoked_clients: _,
                standings: _,
                custody: _,
                generations: _,
                time_corrections: _,
                corrected_at_height: _,
                drop_silent_above: _,
                excuses_absent: _,
                vault: _,
            } = &**policy;
            let cas = (client_cas.clone(), revoked_cas.clone());
            (*format, *last_recovery, apps.clone(), cas)
        };
        parts(&self.view) == parts(view)
    }
}

impl State {
    /// Returns the rehearsal to run, unless this order needs none, has one, or must wait for room.
    pub fn expect(&self, signed: &SignedOrder, now: Duration) -> Option<Arc<Rehearsal>> {
        if !signed.order.action.is_large() || self.record_of(&signed.order.hash()).is_some() {
            return None;
        }
        let mut all = self.expected.borrow_mut();
        if let Some(known) = all.iter_mut().find(|it| it.is(signed)) {
            known.heard_at = now;
            return None;
        }
        if all.len() == MAX_REHEARSALS {
            let done = (0..all.len()).filter(|&at| all[at].rehearsal.is_done());
            let oldest = done.min_by_key(|&at| all[at].heard_at)?;
            all.remove(oldest);
        }
        let rehearsal = Rehearsal::new(&self.view, signed);
        all.push(Expected {
            rehearsal: rehearsal.clone(),
            heard_at: now,
            proposed_at: None,
        });
        Some(rehearsal)
    }

    /// Returns those to run again, since another order has outdated their plans.
    pub fn renew_rehearsals(&self, now: Duration) -> Vec<Arc<Rehearsal>> {
        let mut all = self.expected.borrow_mut();
        all.retain(|it| now < it.heard_at + KEPT_FOR);
        let rehearsals = all.iter_mut().map(|it| &mut it.rehearsal);
        let outdated = rehearsals.filter(|it| it.is_done() && !it.holds_for(&self.view));
        let renew = |it: &mut Arc<Rehearsal>| {
            *it = Rehearsal::new(&self.view, &it.signed);
            it.clone()
        };
        outdated.map(renew).collect()
    }

    /// For the leader, which then does. Of two large orders in the log, the first would outdate the second's plan.
    pub fn may_propose(&self, signed: &SignedOrder, now: Duration) -> bool {
        if !signed.order.action.is_large() {
            return true;
        }
        let mut all = self.expected.borrow_mut();
        let is_in_the_log =
            |it: &Expected| it.proposed_at.is_some_and(|at| now < at + IN_THE_LOG_FOR);
        let is_its_turn = !all.iter().any(|it| is_in_the_log(it) && !it.is(signed));
        let is_ready = |it: &Rehearsal| is_its_turn && it.is_done() && it.holds_for(&self.view);
        let own = all
            .iter_mut()
            .find(|it| it.is(signed) && is_ready(&it.rehearsal));
        own.map(|it| it.proposed_at = Some(now)).is_some()
    }

    pub(super) fn take_rehearsed(&self, signed: &SignedOrder) -> Option<Plan> {
        let mut all = self.expected.borrow_mut();
        let rehearsal = all.extract_if(.., |it| it.is(signed)).next()?.rehearsal;
        // † Its plan ends in whole lists of apps and CAs, which would undo any revocation of one since.
        if !rehearsal.holds_for(&self.view) {
            return None;
        }
        rehearsal.plan.lock().ok()?.take()
    }
}

impl Expected {
    fn is(&self, signed: &SignedOrder) -> bool {
        self.rehearsal.signed.order == signed.order
    }
}

impl fmt::Debug for Rehearsal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Rehearsal").finish_non_exhaustive()
    }
}
