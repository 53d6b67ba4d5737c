//! One app's use of the whole node: its rates, and its share of the keys between two anchors.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use kedge_core::{error::Error, policy::Rates};
use kedge_node::{ANSWER_BUDGET, Budget};
use parking_lot::Mutex;
use tokio::{sync::Semaphore, time::Instant};

use crate::{allowance::Allowances, aside, shares::Share};

/// Each second at each node, for keys, reads and writes. Backstops: below them, the shares protect.
const DEFAULT_RATES: [u32; 3] = [10_000_000, 1_000_000, 100_000];
/// An app that has been quiet may use this much of its rate at once.
const BURST: Duration = Duration::from_secs(1);
/// The end of the budget of keys, which only apps that have had few may use.
const RESERVED_KEYS: i64 = ANSWER_BUDGET / 8;
/// An app's places among the reads that are out at peers. A secret takes one, so at 80 ms each, that is 25,000 a second.
const LOANS_AN_APP: usize = 2048;

#[derive(Debug, Clone, Copy)]
pub enum Rate {
    Derives,
    Reads,
    Writes,
}

pub struct Account {
    pub connections: Share,
    pub watches: Share,
    pub disk: Arc<Semaphore>,
    pub loans: Semaphore,
    pub slow: SlowTurns,
    pub allowances: Allowances,
    /// Since the node's last review.
    pub refused: AtomicU64,
    pub over_quota: AtomicU64,
    pub busy_us: AtomicU64,
    spending: Mutex<Spending>,
}

/// Each lets one request at a time go on to the [threads for slow work](crate::slow).
pub struct SlowTurns {
    pub uses: Arc<Semaphore>,
    pub batch: Arc<Semaphore>,
    pub key: Arc<Semaphore>,
}

struct Spending {
    rates: [u32; 3],
    /// When all that it has used will have been earned, at each rate.
    paid_at: [Instant; 3],
    /// Which budget of keys it last drew from, and how many.
    keys: (u64, i64),
    /// Of each rate, since the last review.
    used: [u64; 3],
}

impl Account {
    pub fn new(connections: Share, watches: Share) -> Self {
        let [uses, batch, key] = [(); 3].map(|()| Arc::new(Semaphore::new(1)));
        Self {
            connections,
            watches,
            disk: Arc::new(Semaphore::new(aside::READS_AN_APP)),
            loans: Semaphore::new(LOANS_AN_APP),
            slow: SlowTurns { uses, batch, key },
            allowances: Allowances::default(),
            refused: AtomicU64::new(0),
            over_quota: AtomicU64::new(0),
            busy_us: AtomicU64::new(0),
            spending: Mutex::new(Spending {
                rates: DEFAULT_RATES,
                paid_at: [Instant::now(); 3],
                keys: (0, 0),
                used: [0; 3],
            }),
        }
    }

    pub fn limits(
        Rates {
            derives,
            reads,
            writes,
        }: Rates,
    ) -> [u32; 3] {
        let given = [derives, reads, writes];
        std::array::from_fn(|kind| given[kind].unwrap_or(DEFAULT_RATES[kind]))
    }

    pub fn take_used(&self) -> [u64; 3] {
        std::mem::take(&mut self.spending.lock().used)
    }

    pub fn set_rates(&self, rates: Rates) {
        let rates = Self::limits(rates);
        let spending = &mut *self.spending.lock();
        // A debt was counted at the old rate.
        if std::mem::replace(&mut spending.rates, rates) != rates {
            spending.paid_at = [Instant::now(); 3];
        }
    }

    pub fn spend(&self, rate: Rate, count: usize, now: Instant) -> Result<(), Error> {
        self.spending.lock().spend(rate, count, now)
    }

    /// For work that is already done.
    pub fn owe(&self, rate: Rate, count: usize) {
        let spending = &mut *self.spending.lock();
        let cost = spending.cost(rate, count);
        spending.paid_at[rate as usize] += cost;
        spending.used[rate as usize] += count as u64;
    }

    /// False if the app has had its share of this budget.
    pub fn spend_keys(&self, count: usize, budget: Budget, now: Instant) -> Result<bool, Error> {
        let spending = &mut *self.spending.lock();
        let Some(after) = spending.keys_after(count, budget) else {
            return Ok(false);
        };
        spending.spend(Rate::Derives, count, now)?;
        spending.keys = after;
        Ok(true)
    }

    /// Takes one from the app's share of this budget, for a write, which has its own rate.
    pub fn spend_share(&self, budget: Budget) -> bool {
        let spending = &mut *self.spending.lock();
        let after = spending.keys_after(1, budget);
        after.inspect(|&it| spending.keys = it).is_some()
    }

    /// For keys that were granted and not asked for.
    pub fn refund_keys(&self, count: usize) {
        let spending = &mut *self.spending.lock();
        let cost = spending.cost(Rate::Derives, count);
        let paid_at = &mut spending.paid_at[Rate::Derives as usize];
        *paid_at = paid_at.checked_sub(cost).unwrap_or(*paid_at);
        let used = &mut spending.used[Rate::Derives as usize];
        *used = used.saturating_sub(count as u64);
    }

    /// Whether a new account would do as well, so that hanging up gains an app nothing.
    pub fn is_settled(&self, budget: Budget, now: Instant) -> bool {
        let spending = self.spending.lock();
        spending.paid_at.iter().all(|at| *at <= now)
            && spending.keys.0 != budget.refills
            && self.refused.load(Relaxed) == 0
            // † A refill may come of a confirm that was held back, and must not renew them.
            && self.allowances.is_empty()
    }
}

impl Spending {
    /// What `keys` would be after so many more, unless that is past the app's share.
    fn keys_after(&self, count: usize, budget: Budget) -> Option<(u64, i64)> {
        let ((refills, spent), left) = (self.keys, budget.left - count as i64);
        let spent = count as i64 + if refills == budget.refills { spent } else { 0 };
        // † An app leaves most of the budget's end to others. When all is spent, the gate says why.
        if left >= 0 && spent > (8 * (left - RESERVED_KEYS)).max(left / 2) {
            return None;
        }
        Some((budget.refills, spent))
    }

    /// The last request may overdraw, so that a batch larger than a second's worth can pass.
    fn spend(&mut self, rate: Rate, count: usize, now: Instant) -> Result<(), Error> {
        let (limit, paid_at) = (self.rates[rate as usize], self.paid_at[rate as usize]);
        if limit == 0 || paid_at >= now + BURST {
            let kind = ["derives", "reads", "writes"][rate as usize];
            let why = format!(
                "this app may make {limit} {kind} a second at each node; ask an admin for `kedge app rates`"
            );
            let wait = paid_at.saturating_duration_since(now + BURST);
            return Err(Error::past_rate(&why, wait));
        }
        self.paid_at[rate as usize] = paid_at.max(now) + self.cost(rate, count);
        self.used[rate as usize] += count as u64;
        Ok(())
    }

    fn cost(&self, rate: Rate, count: usize) -> Duration {
        let limit = u64::from(self.rates[rate as usize].max(1));
        Duration::from_nanos(count as u64 * 1_000_000_000 / limit)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::shares::Pool;

    fn account() -> Account {
        Account::new(Pool::new(1).share(), Pool::new(1).share())
    }

    #[test]
    fn greedy_apps_leave_keys_for_a_modest_one_and_get_more_at_the_next_anchor() {
        let (left, now) = (ANSWER_BUDGET, Instant::now());
        let mut budget = Budget { refills: 1, left };
        let take_all = |account: &Account, budget: &mut Budget| {
            let before = budget.left;
            while budget.left >= 1000 && account.spend_keys(1000, *budget, now) == Ok(true) {
                budget.left -= 1000;
            }
            before - budget.left
        };
        let first = account();
        let taken = take_all(&first, &mut budget);
        assert!((ANSWER_BUDGET * 3 / 4..ANSWER_BUDGET * 7 / 8).contains(&taken));
        (0..4).for_each(|_| _ = take_all(&account(), &mut budget));
        assert!(take_all(&account(), &mut budget) >= 20_000);
        assert_eq!(take_all(&first, &mut Budget { refills: 2, left }), taken);
    }

    #[test]
    fn an_account_is_kept_until_a_round_has_followed_its_clients_last_use() {
        let account = account();
        let rounds = |answered: u64| kedge_node::RoundNumbers {
            next: 9.max(answered + 1),
            answered,
        };
        assert!((account.allowances.of("gone").lock()).spend_decrypts(16, rounds(7), || ()));
        let is_settled = |refills| {
            account.allowances.prune(rounds(refills));
            account.is_settled(Budget { refills, left: 0 }, Instant::now())
        };
        assert_eq!([8, 9].map(is_settled), [false, true]);
    }

    #[test]
    fn a_refusal_states_a_wait_that_is_just_long_enough() {
        let wait = |error: Error| error.retry_after();
        for (rate, batch) in [(1, 1), (7, 1000), (100, 300), (999, 1000)] {
            let account = account();
            account.set_rates(Rates {
                derives: Some(rate),
                reads: None,
                writes: None,
            });
            let now = Instant::now();
            let spend = |count, after| account.spend(Rate::Derives, count, now + after);
            spend(batch, Duration::ZERO).unwrap();
            let stated = wait(spend(1, Duration::ZERO).unwrap_err()).unwrap();
            assert!(spend(1, stated - Duration::from_secs(1)).is_err());
            assert_eq!(spend(1, stated), Ok(()));
        }
    }

    #[test]
    fn a_rate_allows_a_seconds_worth_at_once_and_then_keeps_its_pace() {
        let account = account();
        account.set_rates(Rates {
            derives: Some(0),
            reads: Some(100),
            writes: None,
        });
        let began = Instant::now();
        let passed = |rate, ms| {
            let now = began + Duration::from_millis(ms);
            (0..1000)
                .filter(|_| account.spend(rate, 1, now).is_ok())
                .count()
        };
        assert_eq!(
            [0, 0, 500, 60_000].map(|ms| passed(Rate::Reads, ms)),
            [100, 0, 50, 100]
        );
        assert_eq!(
            [Rate::Derives, Rate::Writes].map(|rate| passed(rate, 0)),
            [0, 1000]
        );
    }
}
