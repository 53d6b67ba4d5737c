//! How many keys one client may have on its own word that it holds a lease.
//!
//! No clock of the node's can be trusted, so only a count bounds what a revoked client gets from a node
//! that hears no news. All of a client's connections and sessions share one count.

use std::{collections::HashMap, sync::Arc};

use parking_lot::Mutex;

use crate::ticket::Ticket;

/// Beyond this a client's derives wait for a confirm.
const KEYS: usize = 4096;

#[derive(Default)]
pub struct Allowance {
    /// Of the node's budget, each of which takes a new confirm.
    refills: u64,
    spent: usize,
    /// A round, and how many keys had been spent before it began.
    asked: Option<(Ticket, usize)>,
}

impl Allowance {
    /// `confirm` joins a round, which is asked for early so that a busy client seldom waits.
    pub fn spend(&mut self, count: usize, refills: u64, confirm: impl FnOnce() -> Ticket) -> bool {
        if refills > self.refills {
            *self = Self {
                refills,
                ..Self::default()
            };
        }
        if let Some((ticket, before)) = self.asked.take_if(|(it, _)| it.0.initialized())
            && matches!(ticket.0.get(), Some(Ok(_)))
        {
            self.spent -= before;
        }
        // † Or a revoked client could take all of the node's budget.
        let is_allowed = self.spent + count <= KEYS;
        if is_allowed {
            self.spent += count;
        }
        if self.spent >= KEYS / 2 && self.asked.is_none() {
            self.asked = Some((confirm(), self.spent));
        }
        is_allowed
    }
}

/// One app's, by instance.
#[derive(Default)]
pub struct Allowances(Mutex<HashMap<String, Arc<Mutex<Allowance>>>>);

impl Allowances {
    pub fn of(&self, instance: &str) -> Arc<Mutex<Allowance>> {
        self.0.lock().entry(instance.into()).or_default().clone()
    }

    /// Forgets those for which a new one would do as well, so that hanging up gains a client nothing.
    pub fn prune(&self, refills: u64) {
        (self.0.lock()).retain(|_, it| Arc::strong_count(it) > 1 || it.lock().refills >= refills);
    }
}
