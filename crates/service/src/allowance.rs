//! How many keys and decryptions one client may have on its own word that it holds a lease.
//!
//! No clock of the node's can be trusted, so only a count bounds what a revoked client gets from a node
//! that hears no news. All of a client's connections and sessions share one count.

use std::{collections::HashMap, sync::Arc};

use kedge_core::limits::MAX_LEASED_DECRYPTS;
use parking_lot::Mutex;

use crate::ticket::Ticket;

/// Beyond this a client's derives wait for a confirm.
const KEYS: usize = 4096;

#[derive(Default)]
pub struct Allowance {
    keys: Count<KEYS, { KEYS / 2 }>,
    /// So few that each is followed by a confirm, which a decryption without a lease costs too.
    decrypts: Count<MAX_LEASED_DECRYPTS, 1>,
}

/// At most `MOST` are spent at a time, and a round is asked for with each `STEP` of them.
#[derive(Default)]
struct Count<const MOST: usize, const STEP: usize> {
    /// Of the node's budget, each of which takes a new confirm.
    refills: u64,
    spent: usize,
    spent_before_refill: usize,
    /// Rounds, oldest first, and how many had been spent before each began.
    asked: Vec<(Ticket, usize)>,
}

impl Allowance {
    /// For keys. `confirm` joins a round, which is asked for early so that a busy client seldom waits.
    pub fn spend(&mut self, count: usize, refills: u64, confirm: impl FnOnce() -> Ticket) -> bool {
        self.keys.spend(count, refills, confirm)
    }

    pub fn spend_decrypts(
        &mut self,
        count: usize,
        refills: u64,
        confirm: impl FnOnce() -> Ticket,
    ) -> bool {
        self.decrypts.spend(count, refills, confirm)
    }

    fn last_used_at_refill(&self) -> u64 {
        self.keys.refills.max(self.decrypts.refills)
    }
}

impl<const MOST: usize, const STEP: usize> Count<MOST, STEP> {
    fn spend(&mut self, count: usize, refills: u64, confirm: impl FnOnce() -> Ticket) -> bool {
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
        while let Some(at) = self.asked.iter().position(|it| it.0.0.initialized()) {
            let (ticket, before) = self.asked.remove(at);
            // † A round that was held back says nothing of what has been spent since it began.
            if matches!(ticket.0.get(), Some(Ok(_))) {
                self.give_back(before);
            }
        }
        // † Or a revoked client could take all of the node's budget.
        let is_allowed = self.spent + count <= MOST;
        if is_allowed {
            self.spent += count;
        }
        if self.spent >= STEP + self.asked.last().map_or(0, |it| it.1) {
            self.asked.push((confirm(), self.spent));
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
        self.asked.retain(|it| it.1 > 0);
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
        (self.0.lock()).retain(|_, it| {
            Arc::strong_count(it) > 1 || it.lock().last_used_at_refill() + 1 >= refills
        });
    }

    pub fn is_empty(&self) -> bool {
        self.0.lock().is_empty()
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

    #[test]
    fn rounds_that_fail_return_no_decrypts_and_are_asked_for_again() {
        let (mut allowance, mut rounds) = (Allowance::default(), 0);
        let mut refused = || {
            rounds += 1;
            Ticket::default().refused()
        };
        let given = (0..40).filter(|_| allowance.spend_decrypts(1, 1, &mut refused));
        assert_eq!((given.count(), rounds), (16, 40));
    }
}
