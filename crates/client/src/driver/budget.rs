//! The retry budget: how many attempts beyond each request's first the client may make.
//!
//! Invariant: copies that bring nothing stay under a tenth of the answers, plus the reserve and the
//! trickle. Only answers and time add to it. An attempt that proves a node to have failed is given
//! back, and the requests that follow it away from that node cost nothing.

use std::time::Duration;

use tokio::time::Instant;

const RESERVE: f32 = 8.0;
/// Earned by each answer.
const SHARE: f32 = 0.1;
/// One is earned this often. No more often than a lease is renewed, which any fleet costs already.
const TRICKLE: Duration = Duration::from_secs(2);
/// Savings beyond the reserve fade in about this long, so that they follow the present rate.
const MEMORY: Duration = Duration::from_secs(10);
/// With nothing to spend, one request that no node has may ask this often whether an outage is over.
pub(super) const PROBE: Duration = Duration::from_millis(250);

/// The last credits are kept for the attempts that are the most likely to be a fail-over.
#[derive(Clone, Copy)]
pub(super) enum Claim {
    /// The answer is later than usual, but so are many on a busy machine.
    Hunch,
    Overdue,
    /// The request has tried two nodes, or was surely lost. Without this, a burst would spend all on a spare that has failed too.
    Further,
}

pub(super) struct Budget {
    balance: f32,
    updated: Instant,
    probe_at: Instant,
    /// Some request waits for it.
    is_awaited: bool,
    /// Since then, a node has been found to serve.
    has_news: bool,
}

impl Claim {
    fn least_balance(self) -> f32 {
        match self {
            Self::Hunch => RESERVE / 2.0,
            Self::Overdue => 2.0,
            Self::Further => 1.0,
        }
    }
}

impl Budget {
    pub fn new(now: Instant) -> Self {
        Self {
            balance: RESERVE,
            updated: now,
            probe_at: now,
            is_awaited: false,
            has_news: false,
        }
    }

    /// Returns whether it could pay for one attempt.
    pub fn spend(&mut self, claim: Claim, now: Instant) -> bool {
        let passed = now - std::mem::replace(&mut self.updated, now);
        self.balance = match self.balance - RESERVE {
            savings @ 0.0.. => RESERVE + savings * (-passed.div_duration_f32(MEMORY)).exp(),
            _ => RESERVE.min(self.balance + passed.div_duration_f32(TRICKLE)),
        };
        let can_pay = self.balance >= claim.least_balance();
        self.balance -= f32::from(can_pay);
        self.is_awaited |= !can_pay;
        can_pay
    }

    pub fn probe(&mut self, now: Instant) -> bool {
        let is_due = self.probe_at <= now;
        if is_due {
            self.probe_at = now + PROBE;
        }
        is_due
    }

    pub fn earn(&mut self) {
        self.balance += SHARE;
    }

    /// A node serves, and has time. `spent` is what it cost to find that out.
    pub fn found(&mut self, spent: u8) {
        self.balance += f32::from(spent);
        self.has_news = self.is_awaited;
    }

    /// Whether requests that were told to wait might go on now.
    pub fn take_relief(&mut self) -> bool {
        let can_pay = self.balance >= Claim::Hunch.least_balance();
        let is_relieved = std::mem::take(&mut self.has_news) || self.is_awaited && can_pay;
        self.is_awaited &= !is_relieved;
        is_relieved
    }
}
