//! Confirm rounds: asking the registry for its state.
//!
//! † A round vouches only for what arrived before it started. So whoever needs one takes the number
//! of the *next* round, and waits until that round or a later one has been answered.

use std::{collections::VecDeque, sync::atomic::Ordering::SeqCst, time::Duration};

use kedge_core::{
    ids::Hash,
    lag,
    session::{Confirm, ToRegistry},
    status::Report,
    timing::IDLE_CONFIRM_PERIOD,
};

use crate::{context::Context, knowledge::Known, replicas::Replicas, serve::trail::Trail};

const REPORT_PERIOD: Duration = Duration::from_millis(250);
/// While reads wait for the audit trail's anchor, which only the answer to a report names.
const HURRIED_REPORT_PERIOD: Duration = Duration::from_millis(50);
/// Overlapping rounds start at least this far apart, or a sixteenth of a round if that is more.
const MIN_SPACING: Duration = Duration::from_millis(1);
/// Short enough that a second round, at another replica, still ends within a derive's 250 ms.
const MIN_PATIENCE: Duration = Duration::from_millis(90);
const MAX_PATIENCE: Duration = Duration::from_secs(1);
/// Far more than can start within [`MAX_PATIENCE`] at the usual spacing.
const MAX_OPEN: usize = 256;
const NO_ROUND: u64 = 0;

pub(crate) struct Rounds {
    next: u64,
    answered: u64,
    /// When that round started, and how much of the gate's budget had been spent by then.
    pub answered_from: Duration,
    pub spent_before: i64,
    wanted: bool,
    open: VecDeque<Round>,
    started_at: Duration,
    usual: Duration,
    /// How far rounds usually are from `usual`.
    jitter: Duration,
    reported_at: Duration,
    reported_lag: Duration,
    /// When all replicas last got a report.
    spread_at: Duration,
    pub trail: Trail,
}

pub(crate) struct Round {
    pub id: u64,
    pub started_at: Duration,
    /// The replica that was asked, until it has been given up on. Its answer still counts then.
    awaited: Option<u8>,
    has_report: bool,
    pub known: Known,
    spent_before: i64,
}

impl Rounds {
    pub fn new() -> Self {
        Self {
            next: NO_ROUND + 1,
            answered: 0,
            answered_from: Duration::ZERO,
            spent_before: 0,
            wanted: false,
            open: VecDeque::new(),
            started_at: Duration::ZERO,
            usual: Duration::from_millis(50),
            jitter: Duration::from_millis(25),
            reported_at: Duration::ZERO,
            trail: Trail::default(),
            reported_lag: Duration::ZERO,
            spread_at: Duration::ZERO,
        }
    }

    /// Asks for a round, and returns its number.
    pub fn want(&mut self) -> u64 {
        self.wanted = true;
        self.next
    }

    /// Asks for a round that carries a report.
    pub fn want_report(&mut self) {
        self.reported_at = Duration::ZERO;
        self.wanted = true;
    }

    pub fn usual(&self) -> Duration {
        self.usual
    }

    pub fn next(&self) -> u64 {
        self.next
    }

    pub fn answered(&self) -> u64 {
        self.answered
    }

    pub fn is_answered(&self, round: u64) -> bool {
        self.answered >= round
    }

    /// Whether some replica is still expected to answer a round.
    pub fn awaits_any(&self) -> bool {
        self.open.iter().any(|round| round.awaited.is_some())
    }

    pub fn is_idle(&self) -> bool {
        self.open.is_empty()
    }

    /// Whether a round has been given up on, and no later one answered.
    pub fn is_overdue(&self) -> bool {
        (self.open.front()).is_some_and(|round| round.awaited.is_none())
    }

    pub fn is_due(&mut self, replicas: &mut Replicas, cx: &mut Context) -> bool {
        if self.is_idle()
            && Trail::is_awaited(cx)
            && cx.due(self.reported_at + HURRIED_REPORT_PERIOD)
        {
            self.want_report();
        }
        let awaited = |round: &Round| Some((round.awaited?, round.started_at));
        match self.open.iter().find_map(awaited) {
            Some((slot, since)) if cx.due(since + self.patience()) => {
                self.give_up_on(slot, replicas, cx.now);
                true
            }
            Some(_) => self.wanted && cx.due(self.started_at + MIN_SPACING.max(self.usual / 16)),
            None => self.wanted || cx.due(self.started_at + IDLE_CONFIRM_PERIOD),
        }
    }

    /// Passes over a replica, and asks another what it was asked.
    pub fn give_up_on(&mut self, slot: u8, replicas: &mut Replicas, now: Duration) {
        replicas.failed(slot, now);
        for round in &mut self.open {
            let is_lost = round.awaited.take_if(|asked| *asked == slot).is_some();
            self.wanted |= is_lost;
            // † While it asks the replicas in turn, each report could fall to the same dead one.
            if is_lost && round.has_report {
                self.reported_at = Duration::ZERO;
            }
        }
    }

    fn patience(&self) -> Duration {
        (self.usual + self.usual / 4 + 4 * self.jitter).clamp(MIN_PATIENCE, MAX_PATIENCE)
    }

    /// A leap in its lag goes with the next round, or a peer that the same load has struck would seem the only slow one.
    pub fn is_report_due(&self, cx: &Context) -> bool {
        let has_leapt = |lag| lag::is_far_above(lag, self.reported_lag);
        self.reported_at.is_zero()
            || self.trail.is_report_due(cx)
            || cx.now >= self.reported_at + REPORT_PERIOD
            || cx.gate.counters.lag().is_some_and(has_leapt)
    }

    pub fn start(
        &mut self,
        (epoch, takes_stand, second): (u64, bool, Option<u8>),
        nonces: Option<Hash>,
        report: Option<Report>,
        known: Known,
        replicas: &Replicas,
        cx: &mut Context,
    ) {
        let slot = replicas.best(cx.now);
        let second = second.filter(|it| takes_stand && *it != slot);
        if let Some(report) = &report {
            let others = (replicas.all()).filter(|it| *it != slot && Some(*it) != second);
            self.spread(report, others, cx);
            self.trail.on_reported(report.audit, cx);
            self.reported_at = cx.now;
            self.reported_lag = cx.gate.counters.lag().unwrap_or_default();
        }
        if self.open.len() == MAX_OPEN {
            self.open.pop_front();
        }
        let id = self.next;
        self.open.push_back(Round {
            id,
            started_at: cx.now,
            awaited: Some(slot),
            has_report: report.is_some(),
            known,
            spent_before: cx.gate.spent(),
        });
        (self.next, self.wanted, self.started_at) = (id + 1, false, cx.now);
        cx.gate.next_round.store(self.next, SeqCst);
        let confirm = |report| {
            ToRegistry::Confirm(Confirm {
                id,
                epoch,
                nonces,
                report,
                takes_stand,
            })
        };
        cx.tell_registry(slot, confirm(report.clone()));
        // † With the report too. While its answers come first, nothing shows that the other has fallen silent.
        if let Some(other) = second {
            cx.tell_registry(other, confirm(report));
        }
        cx.due(cx.now + MIN_PATIENCE);
    }

    /// Their answers end no round, and bring no view. They only name the trail's anchor.
    fn spread(&mut self, report: &Report, to: impl Iterator<Item = u8>, cx: &mut Context) {
        let is_due = cx.now >= self.spread_at + REPORT_PERIOD || self.trail.is_report_due(cx);
        // † One replica can answer every round, and yet pass on no report, or name no anchor.
        if !(self.trail.is_slow() && is_due) {
            return;
        }
        self.spread_at = cx.now;
        for slot in to {
            let confirm = Confirm {
                id: NO_ROUND,
                epoch: u64::MAX,
                nonces: None,
                report: Some(report.clone()),
                takes_stand: false,
            };
            cx.tell_registry(slot, ToRegistry::Confirm(confirm));
        }
    }

    /// Takes the round that a replica has answered, unless a later one was answered first.
    ///
    /// An answer that `lacks_view` ends no earlier round, since that one's answer may be bringing the view.
    pub fn close(&mut self, id: u64, lacks_view: bool, now: Duration) -> Option<Round> {
        let position = self.open.iter().position(|round| round.id == id)?;
        let first = if lacks_view { position } else { 0 };
        let round = self.open.drain(first..=position).next_back()?;
        // Rounds that a cut has held back end together, and say nothing of how long the next should take.
        let most = match round.awaited {
            Some(_) => MAX_PATIENCE,
            None => (2 * self.usual).clamp(MIN_PATIENCE, MAX_PATIENCE),
        };
        let took = (now - round.started_at).min(most);
        self.jitter = (7 * self.jitter + took.abs_diff(self.usual)) / 8;
        self.usual = (7 * self.usual + took) / 8;
        Some(round)
    }

    /// Releases those who waited for this round, once its answer has been checked and adopted.
    pub fn vouch(&mut self, round: &Round) {
        (self.answered, self.spent_before) = (round.id, round.spent_before);
        self.answered_from = round.started_at;
    }
}
