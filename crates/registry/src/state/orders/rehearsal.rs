//! A large order is planned ahead on another thread, since quorum checks wait while the log plans one.
//!
//! The log makes the same plan itself if there is none, so a replica that misses this only loses time.

use std::{
    fmt,
    sync::{Arc, Mutex},
    time::Duration,
};

use kedge_core::view::View;

use super::{plan::Plan, signed::SignedOrder};
use crate::state::State;

/// After this the leader proposes the order anyway.
const AWAITED_FOR: Duration = Duration::from_secs(2);
/// The order may never reach the log.
const KEPT_FOR: Duration = Duration::from_secs(5);

pub struct Rehearsal {
    view: Arc<View>,
    signed: SignedOrder,
    began: Duration,
    /// Locked while it is made, so that the log waits for the rest rather than begin again.
    plan: Mutex<Option<Plan>>,
}

impl Rehearsal {
    /// It can take a quarter of a second.
    pub fn run(&self) {
        if let Ok(mut plan) = self.plan.lock() {
            *plan = Some(State::with_view(self.view.clone()).plan(&self.signed, false));
        }
    }
}

impl State {
    /// There is one at a time.
    pub fn begin_rehearsal(&self, signed: &SignedOrder, now: Duration) -> Option<Arc<Rehearsal>> {
        let mut current = self.rehearsal.borrow_mut();
        if !signed.order.action.is_large()
            || current.is_some()
            || self.record_of(&signed.order.hash()).is_some()
        {
            return None;
        }
        *current = Some(Arc::new(Rehearsal {
            view: self.view.clone(),
            signed: signed.clone(),
            began: now,
            plan: Mutex::default(),
        }));
        current.clone()
    }

    pub fn is_rehearsing(&self, signed: &SignedOrder, now: Duration) -> bool {
        self.rehearsal.borrow().as_ref().is_some_and(|it| {
            let is_done = it.plan.try_lock().is_ok_and(|plan| plan.is_some());
            it.signed.order == signed.order && !is_done && now < it.began + AWAITED_FOR
        })
    }

    pub fn expire_rehearsal(&self, now: Duration) {
        (self.rehearsal.borrow_mut()).take_if(|it| now >= it.began + KEPT_FOR);
    }

    pub(super) fn take_rehearsed(&self, signed: &SignedOrder) -> Option<Plan> {
        let rehearsal =
            (self.rehearsal.borrow_mut()).take_if(|it| it.signed.order == signed.order)?;
        // † Its plan ends in a whole view, which would undo any revocation since. The reference that it
        // holds makes the state copy its view before it changes it.
        if !Arc::ptr_eq(&rehearsal.view, &self.view) {
            return None;
        }
        rehearsal.plan.lock().ok()?.take()
    }
}

impl fmt::Debug for Rehearsal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Rehearsal").finish_non_exhaustive()
    }
}
