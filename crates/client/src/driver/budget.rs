//! The retry budget: how many attempts beyond each request's first the client may make.
//!
//! Hedges and retries that win earn more, so a fail-over soon has all that it needs. Those that
//! don't are what turns a stall into an overload, and they run dry.

use std::time::Duration;

use tokio::time::Instant;

/// What a quiet client starts with, and has again after each sign that a node serves.
const RESERVE: f32 = 8.0;
/// Earned by each answer.
const SHARE: f32 = 0.1;
/// Earned by each extra attempt of a request that one of them won.
const PAYBACK: f32 = 4.0;
/// With nothing earned, one more attempt is allowed this often.
const TRICKLE: Duration = Duration::from_millis(250);
/// Savings beyond the reserve fade in about this long, so that they follow the present rate.
const MEMORY: Duration = Duration::from_secs(10);

pub(super) struct Budget {
    balance: f32,
    updated: Instant,
    /// Some request waits for it.
    is_awaited: bool,
}

impl Budget {
    pub fn new(now: Instant) -> Self {
        Self {
            balance: RESERVE,
            updated: now,
            is_awaited: false,
        }
    }

    /// If it is spent, when to ask again. A request that has begun its search may overdraw, or a
    /// burst would spend it all on a spare that has failed too.
    pub fn spent_until(&mut self, has_begun: bool, now: Instant) -> Option<Instant> {
        let passed = now - std::mem::replace(&mut self.updated, now);
        self.balance = match self.balance - RESERVE {
            savings @ 0.0.. => RESERVE + savings * (-passed.div_duration_f32(MEMORY)).exp(),
            _ => RESERVE.min(self.balance + passed.div_duration_f32(TRICKLE)),
        };
        let is_spent = self.balance < if has_begun { -RESERVE } else { 1.0 };
        self.is_awaited |= is_spent;
        is_spent.then(|| now + TRICKLE)
    }

    pub fn spend(&mut self) {
        self.balance -= 1.0;
    }

    /// `useful` is the request's extra attempts, or 0 if its first won.
    pub fn earn(&mut self, useful: u8) {
        self.balance += SHARE + PAYBACK * f32::from(useful);
    }

    pub fn restore(&mut self) {
        self.balance = self.balance.max(RESERVE);
    }

    /// Whether requests that were told to wait could go on now.
    pub fn take_relief(&mut self) -> bool {
        let is_relieved = self.is_awaited && self.balance >= 1.0;
        self.is_awaited &= !is_relieved;
        is_relieved
    }
}
