//! How many keys and decryptions one client may have on its own word that it holds a lease.
//!
//! No clock of the node's can be trusted, so only a count bounds what a revoked client gets from a node
//! that hears no news. All of a client's connections and sessions share one count.
//!
//! Any round that the registry answers gives back to every client what it had spent before that round began. So
//! busy clients share their rounds.

use std::{collections::HashMap, sync::Arc};

use kedge_core::limits::{MAX_BATCH, MAX_LEASED_DECRYPTS};
use kedge_node::RoundNumbers;
use parking_lot::Mutex;

/// Beyond this a client's derives wait for a confirm.
const KEYS: usize = 4096;

#[derive(Default)]
pub struct Allowance {
    /// A round follows each whole batch, so that four fit in one round trip.
    keys: Count<KEYS, MAX_BATCH>,
    /// So few that each is followed by a confirm, which a decryption without a lease costs too.
    decrypts: Count<MAX_LEASED_DECRYPTS, 1>,
}

/// At most `MOST` are spent at a time, and a round is asked for with each `STEP` that none has yet followed.
#[derive(Default)]
struct Count<const MOST: usize, const STEP: usize> {
    latest: Spent,
    /// Empty unless the client asked while a round was out.
    earlier: Vec<Spent>,
}

#[derive(Clone, Copy, Default)]
struct Spent {
    before_round: u64,
    count: usize,
}

impl Allowance {
    /// For keys. `confirm` asks for a round, early enough that a busy client seldom waits.
    pub fn spend(&mut self, count: usize, rounds: RoundNumbers, confirm: impl FnOnce()) -> bool {
        self.keys.spend(count, rounds, confirm)
    }

    pub fn spend_decrypts(
        &mut self,
        count: usize,
        rounds: RoundNumbers,
        confirm: impl FnOnce(),
    ) -> bool {
        self.decrypts.spend(count, rounds, confirm)
    }

    fn is_whole(&self, rounds: RoundNumbers) -> bool {
        self.keys.latest.left(rounds) + self.decrypts.latest.left(rounds) == 0
    }
}

impl<const MOST: usize, const STEP: usize> Count<MOST, STEP> {
    fn spend(&mut self, count: usize, rounds: RoundNumbers, confirm: impl FnOnce()) -> bool {
        self.earlier.retain(|it| it.left(rounds) > 0);
        let all = self.earlier.iter().chain([&self.latest]);
        let spent: usize = all.map(|it| it.left(rounds)).sum();
        // † Or a revoked client could take all of the node's budget.
        if spent + count > MOST {
            return false;
        }
        if self.latest.before_round < rounds.next && count > 0 {
            let ended = std::mem::take(&mut self.latest);
            if ended.left(rounds) > 0 {
                self.earlier.push(ended);
            }
            self.latest.before_round = rounds.next;
        }
        let steps = self.latest.count / STEP;
        self.latest.count += count;
        if self.latest.count / STEP > steps {
            confirm();
        }
        true
    }
}

impl Spent {
    fn left(&self, rounds: RoundNumbers) -> usize {
        // † A host can hold a round's answer back, so it says nothing of what was spent after it began.
        match self.before_round <= rounds.answered {
            true => 0,
            false => self.count,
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
    pub fn prune(&self, rounds: RoundNumbers) {
        (self.0.lock()).retain(|_, it| Arc::strong_count(it) > 1 || !it.lock().is_whole(rounds));
    }

    pub fn is_empty(&self) -> bool {
        self.0.lock().is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Over a new connection.
    fn take_all(allowances: &Allowances, (next, answered): (u64, u64)) -> usize {
        let rounds = RoundNumbers { next, answered };
        allowances.prune(rounds);
        let allowance = allowances.of("instance");
        (0..2 * KEYS)
            .take_while(|_| allowance.lock().spend(1, rounds, || ()))
            .count()
    }

    #[test]
    fn a_round_returns_only_what_was_spent_before_it_began() {
        let allowances = Allowances::default();
        let rounds = [(3, 1), (3, 1), (3, 2), (4, 2), (4, 3), (9, 8)];
        let taken = rounds.map(|it| take_all(&allowances, it));
        assert_eq!(taken, [KEYS, 0, 0, 0, KEYS, KEYS]);
    }

    #[test]
    fn busy_clients_share_their_rounds() {
        let (mut clients, mut answered) = (<[Allowance; 8]>::default(), 0);
        for turn in 0..8 * 10 * KEYS {
            let rounds = RoundNumbers {
                next: answered + 1,
                answered,
            };
            assert!(clients[turn % 8].spend(1, rounds, || answered += 1));
        }
        assert_eq!(answered, (10 * KEYS / MAX_BATCH) as u64);
    }

    #[test]
    fn four_batches_in_each_round_trip_never_wait() {
        let (mut allowance, mut began) = (Allowance::default(), Vec::new());
        for now in 0..100 {
            let answered = began.iter().filter(|at| **at + 4 <= now).count() as u64;
            let next = began.len() as u64 + 1;
            let rounds = RoundNumbers { next, answered };
            assert!(allowance.spend(MAX_BATCH, rounds, || began.push(now)));
        }
    }

    #[test]
    fn rounds_that_fail_return_no_decrypts_and_each_decrypt_asks_for_one() {
        let (mut allowance, mut next, answered) = (Allowance::default(), 1, 0);
        let mut decrypt =
            || allowance.spend_decrypts(1, RoundNumbers { next, answered }, || next += 1);
        let given = (0..40).filter(|_| decrypt()).count();
        assert_eq!((given, next - 1), (16, 16));
    }
}
