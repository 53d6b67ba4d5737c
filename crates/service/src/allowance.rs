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
    spent_before_refill: usize,
    /// A round, and how many keys had been spent before it began.
    asked: Option<(Ticket, usize)>,
}

impl Allowance {
    /// `confirm` joins a round, which is asked for early so that a busy client seldom waits.
    pub fn spend(&mut self, count: usize, refills: u64, confirm: impl FnOnce() -> Ticket) -> bool {
        if refills > self.refills {
            // † A host can hold a confirm back. That of a refill may have begun just after the refill before.
            let vouched = if refills == self.refills + 1 {
                self.spent_before_refill
            } else {
                self.spent
            };
            self.give_back(vouched);
            (self.refills, self.spent_before_refill) = (refills, self.spent);
        }
        if let Some((ticket, before)) = self
            .asked
            .take_if(|(it, before)| it.0.initialized() || *before == 0)
            && matches!(ticket.0.get(), Some(Ok(_)))
        {
            self.give_back(before);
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

    /// The oldest of what is spent.
    fn give_back(&mut self, count: usize) {
        self.spent -= count;
        let before_round = self.asked.iter_mut().map(|it| &mut it.1);
        for earlier in before_round.chain([&mut self.spent_before_refill]) {
            *earlier = earlier.saturating_sub(count);
        }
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
        (self.0.lock())
            .retain(|_, it| Arc::strong_count(it) > 1 || it.lock().refills + 1 >= refills);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Over a new connection, whose own confirms are never answered.
    fn take_all(allowances: &Allowances, refills: u64) -> usize {
        allowances.prune(refills);
        let allowance = allowances.of("instance");
        let unanswered = || Ticket(Arc::default());
        (0..)
            .take_while(|_| allowance.lock().spend(1, refills, unanswered))
            .count()
    }

    #[test]
    fn a_refill_returns_only_what_was_spent_before_its_confirm_began() {
        let allowances = Allowances::default();
        let taken = [1, 1, 2, 3, 5].map(|refills| take_all(&allowances, refills));
        assert_eq!(taken, [KEYS, 0, 0, KEYS, KEYS]);
    }
}
