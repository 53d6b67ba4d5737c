//! The client's credit, which pays for whatever it sends that may bring no answer.
//!
//! A request's first attempt at a node that answers is free, since that node can ask for a
//! [pause](kedge_core::frames::datagram::pacer). All else spends credit, and only servers restore it: by
//! useful answers, and by calling back. Time restores none. Without credit a client may only *probe*:
//! send one thing, ever more rarely, to learn whether the trouble is over.
//!
//! Invariant: the less a client is answered, the less it sends.

use std::time::Duration;

use kedge_core::hello::Need;
use rand::RngExt;
use tokio::time::Instant;

use crate::surroundings::{jittered, random};

/// Savings beyond a reserve fade in about this long, so that they follow the present rate.
const MEMORY: Duration = Duration::from_secs(10);
/// The time between two probes grows from one spacing to so many, in case a node has less CPU than it thinks.
const MOST_SPACINGS: u64 = 4;
/// A dial costs a node about as much as so many probes, even if it is turned away.
pub(super) const DIAL_SPREAD: u32 = 10;
/// That of 250 clients for each thread.
const CROWDS_SPACING: Duration = Duration::from_millis(50);
const LONGEST_DIAL_DELAY: Duration = Duration::from_secs(16);

/// What credit is spent on. Each kind has an account, so that hedges can't use up what a dial needs.
#[derive(Clone, Copy)]
enum Kind {
    Packet,
    Dial,
    Query,
}

struct Terms {
    /// What a new client has, and what leases restore it to.
    reserve: f32,
    per_answer: f32,
    per_lease: f32,
    /// The time between two probes is this part of the time for which credit has been short...
    probe_part: f32,
    /// ...within these bounds.
    probe_ms: (u64, u64),
}

impl Kind {
    const ALL: [Self; 3] = [Self::Packet, Self::Dial, Self::Query];

    fn terms(self) -> Terms {
        let (reserve, per_answer, per_lease, probe_part, probe_ms) = match self {
            Self::Packet => (8.0, 0.1, 1.0, 0.33, (250, 4000)),
            // Fifty answers cost a node about three times what a handshake does.
            Self::Dial => (8.0, 0.02, 0.5, 0.5, (2000, 4000)),
            Self::Query => (3.0, 0.0, 0.5, 0.5, (5000, 30_000)),
        };
        Terms {
            reserve,
            per_answer,
            per_lease,
            probe_part,
            probe_ms,
        }
    }
}

#[derive(Clone, Copy)]
pub(super) enum Claim {
    /// A hedge. The answer is later than usual, but so are many on a busy machine.
    Hunch,
    /// A hedge, or the repeat of a datagram.
    Overdue,
    /// The request is at two nodes, or was surely lost.
    Further,
    /// A request that no node has any more.
    Retry,
    Lease,
    /// Anything for a node that has fallen silent, or refuses. What it has been sent already will show when that is over.
    LongShot,
    Dial(Need),
    /// A question to one replica's beacon.
    Query,
}

impl Claim {
    /// Its account, the least balance at which that pays for it, and whether it may probe. So the last
    /// credit is kept for what is the most likely to be a fail-over.
    fn terms(self) -> (Kind, f32, bool) {
        match self {
            Self::Hunch => (Kind::Packet, 4.0, false),
            Self::LongShot => (Kind::Packet, 7.0, true),
            Self::Overdue => (Kind::Packet, 2.0, false),
            Self::Retry => (Kind::Packet, 2.0, true),
            Self::Further => (Kind::Packet, 1.0, false),
            Self::Lease => (Kind::Packet, 1.0, true),
            Self::Dial(Need::Spare) => (Kind::Dial, 3.0, false),
            Self::Dial(Need::Extra) => (Kind::Dial, 2.0, true),
            Self::Dial(Need::Only) => (Kind::Dial, 1.0, true),
            Self::Query => (Kind::Query, 1.0, true),
        }
    }
}

pub(super) struct Credit {
    accounts: [Account; Kind::ALL.len()],
    /// Some request waits for it.
    is_awaited: bool,
    /// Since then, a node has been found to serve.
    has_news: bool,
    /// Unknown until the first lease.
    spacing: Option<Duration>,
    /// How much longer this client waits before a silence of all its nodes makes it dial.
    pub dial_delay: Duration,
}

struct Account {
    balance: f32,
    spent_at: Instant,
    /// From the first probe, until the reserve is nearly whole again.
    short_since: Option<Instant>,
    probe_at: Instant,
}

impl Credit {
    pub fn new(now: Instant) -> Self {
        Self {
            accounts: Kind::ALL.map(|kind| Account {
                balance: kind.terms().reserve,
                spent_at: now,
                short_since: None,
                probe_at: now,
            }),
            is_awaited: false,
            has_news: false,
            spacing: None,
            dial_delay: Duration::ZERO,
        }
    }

    /// As its nodes [have asked](kedge_core::frames::datagram::pacer::spacing).
    pub fn set_spacing(&mut self, spacing: Duration) {
        self.spacing = Some(spacing);
        let spread = (DIAL_SPREAD * spacing).min(LONGEST_DIAL_DELAY);
        self.dial_delay = spread.mul_f32(random(|rng| rng.random()));
    }

    /// Whether its nodes have so many clients that a dial from each would hold them up.
    pub fn is_in_a_crowd(&self) -> bool {
        self.spacing >= Some(CROWDS_SPACING)
    }

    fn terms(&self, kind: Kind) -> Terms {
        let mut terms = kind.terms();
        if let (Kind::Packet, Some(spacing)) = (kind, self.spacing) {
            let (ms, (least, most)) = (spacing.as_millis() as u64, terms.probe_ms);
            terms.probe_ms = (
                ms.clamp(least, most),
                (MOST_SPACINGS * ms).clamp(least, most),
            );
        }
        terms
    }

    pub fn allows(&self, claim: Claim, now: Instant) -> bool {
        let (kind, least, may_probe) = claim.terms();
        let account = &self.accounts[kind as usize];
        account.balance >= least || may_probe && account.probe_at <= now
    }

    /// Fails with when to ask again, unless [`Self::take_relief`] says so sooner.
    pub fn spend(&mut self, claim: Claim, now: Instant) -> Result<(), Instant> {
        let ((kind, least, _), is_allowed) = (claim.terms(), self.allows(claim, now));
        let (terms, account) = (self.terms(kind), &mut self.accounts[kind as usize]);
        if !is_allowed {
            self.is_awaited |= matches!(kind, Kind::Packet);
            let next = Some(account.probe_at).filter(|at| *at > now);
            return Err(next.unwrap_or(now + Duration::from_millis(terms.probe_ms.0)));
        }
        let passed = now - std::mem::replace(&mut account.spent_at, now);
        if let savings @ 0.0.. = account.balance - terms.reserve {
            account.balance = terms.reserve + savings * (-passed.div_duration_f32(MEMORY)).exp();
        }
        match account.balance >= least {
            true => account.balance -= 1.0,
            false => account.put_off_probe(&terms, now),
        }
        Ok(())
    }

    /// A server has no room for such claims, and the next must wait for `pause` at least.
    pub fn refused(&mut self, claim: Claim, pause: Duration, now: Instant) {
        let (kind, least, may_probe) = claim.terms();
        let (terms, account) = (self.terms(kind), &mut self.accounts[kind as usize]);
        account.balance = account.balance.min(least - 1.0);
        if may_probe {
            account.put_off_probe(&terms, now);
            account.probe_at = account.probe_at.max(now + pause);
        }
    }

    pub fn probe_at(&self, claim: Claim) -> Instant {
        self.accounts[claim.terms().0 as usize].probe_at
    }

    pub fn is_short_of(&self, claim: Claim) -> bool {
        let (kind, least, _) = claim.terms();
        self.accounts[kind as usize].balance < least
    }

    /// For a useful answer.
    pub fn earn(&mut self, is_lease: bool) {
        for (kind, account) in Kind::ALL.into_iter().zip(&mut self.accounts) {
            let terms = kind.terms();
            let earned = match is_lease {
                true => (terms.reserve - account.balance).clamp(0.0, terms.per_lease),
                false => terms.per_answer,
            };
            account.add(earned, &terms);
        }
    }

    /// A node serves, and has time. `packets` is what it cost to find that out.
    pub fn found(&mut self, packets: u8) {
        self.give(Kind::Packet, packets.into());
        self.has_news = self.is_awaited;
    }

    /// For a dial that cost no serving node anything.
    pub fn refund_dial(&mut self) {
        self.give(Kind::Dial, 1.0);
    }

    /// A node has room for this client again.
    pub fn called_back(&mut self) {
        self.restore(Kind::Packet, Claim::Hunch.terms().1);
        self.found(0);
    }

    /// The client has new nodes to meet, or a new credential to show them.
    pub fn restore_dials(&mut self) {
        self.restore(Kind::Dial, Kind::Dial.terms().reserve);
    }

    /// Whether requests that were told to wait might go on now.
    pub fn take_relief(&mut self) -> bool {
        let can_pay = self.accounts[Kind::Packet as usize].balance >= Claim::Hunch.terms().1;
        let is_relieved = std::mem::take(&mut self.has_news) || self.is_awaited && can_pay;
        self.is_awaited &= !is_relieved;
        is_relieved
    }

    fn restore(&mut self, kind: Kind, balance: f32) {
        let lack = balance - self.accounts[kind as usize].balance;
        self.give(kind, lack.max(0.0));
    }

    fn give(&mut self, kind: Kind, amount: f32) {
        self.accounts[kind as usize].add(amount, &kind.terms());
    }
}

impl Account {
    fn add(&mut self, amount: f32, terms: &Terms) {
        self.balance += amount;
        self.short_since
            .take_if(|_| self.balance >= terms.reserve - 1.0);
    }

    fn put_off_probe(&mut self, terms: &Terms, now: Instant) {
        let short_for = now - *self.short_since.get_or_insert(now);
        let [least, most] = [terms.probe_ms.0, terms.probe_ms.1].map(Duration::from_millis);
        self.probe_at = now + jittered(short_for.mul_f32(terms.probe_part).clamp(least, most));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many are allowed in these seconds of an outage, to a client that tries all the time.
    fn allowed(claim: Claim, seconds: std::ops::Range<u64>) -> usize {
        let began = Instant::now();
        let mut credit = Credit::new(began);
        let is_paid = |ms: &u64| {
            credit
                .spend(claim, began + Duration::from_millis(*ms))
                .is_ok()
        };
        let paid = (0..1000 * seconds.end).step_by(10).filter(is_paid);
        paid.filter(|ms| *ms >= 1000 * seconds.start).count()
    }

    #[test]
    fn without_answers_a_client_sends_little_but_never_stops() {
        assert!((100..200).contains(&allowed(Claim::LongShot, 20..620)));
        assert!((100..200).contains(&allowed(Claim::Dial(Need::Only), 20..620)));
        assert!((10..45).contains(&allowed(Claim::Query, 20..620)));
        assert_eq!(allowed(Claim::Hunch, 1..620), 0);
        assert_eq!(allowed(Claim::Dial(Need::Spare), 1..620), 0);
    }

    #[test]
    fn hunches_and_long_shots_leave_enough_for_a_fail_over() {
        let now = Instant::now();
        let mut credit = Credit::new(now);
        for claim in [Claim::LongShot, Claim::Hunch, Claim::Dial(Need::Spare)] {
            while credit.spend(claim, now).is_ok() {}
        }
        for claim in [Claim::Overdue, Claim::Further, Claim::Dial(Need::Extra)] {
            assert!(!credit.is_short_of(claim) && credit.spend(claim, now).is_ok());
        }
    }
}
