//! Holds questions until a quorum round that began after they arrived has succeeded.

use std::{collections::VecDeque, time::Duration};

use kedge_consensus::{ConfirmId, Confirmed, Position};
use kedge_core::{
    ids::{Hash, IncarnationId},
    session::Stamp,
    wire,
};

use crate::lead::{Freshness, Time};

/// Rounds overlap, but start no closer than this, which keeps the other replicas' load flat.
const SPACING: Duration = Duration::from_millis(1);

/// 200 nodes asking every millisecond over the longest round trip. The oldest give way.
const MAX_QUESTIONS: usize = 1 << 15;
/// Anyone can ask, and those without a slot must not crowd out those with one.
const MAX_STRANGERS: usize = MAX_QUESTIONS / 8;
const MAX_HELD: usize = MAX_QUESTIONS / 8;

pub(crate) struct Question {
    pub from: IncarnationId,
    pub is_stranger: bool,
    pub ask: Ask,
}

pub(crate) enum Ask {
    Confirm {
        id: u64,
        epoch: u64,
        nonces: Option<Hash>,
        takes_stand: bool,
    },
    /// The sender's keys, or why it has no slot.
    Keys,
    /// Why the sender has no slot, if so.
    Standing,
    /// The carried blocks above this height.
    Carried(u64),
    /// Whether this recovery still runs.
    Fence(kedge_core::ids::Nonce),
    Petition(u64, Box<kedge_core::login::Petition>),
}

impl Ask {
    /// Whether a quorum's word on the view and the time is of use to it.
    fn takes_stand(&self) -> bool {
        match self {
            Self::Confirm { takes_stand, .. } => *takes_stand,
            Self::Petition(..) => true,
            Self::Keys | Self::Standing | Self::Carried(_) | Self::Fence(_) => false,
        }
    }

    pub fn awaits_time(&self, freshness: Freshness, time: &Time) -> bool {
        match self {
            Self::Confirm { .. } | Self::Petition(..) => matches!(freshness, Freshness::CatchingUp),
            // Time catches up only once the members are back, so their certificates go by the replicas.
            Self::Keys => time.by_replicas_ms().is_none(),
            Self::Standing | Self::Carried(_) | Self::Fence(_) => false,
        }
    }
}

/// What the leader had committed.
#[derive(Clone, Copy)]
pub(crate) struct Outcome {
    pub position: Position,
    pub stamp: Stamp,
}

#[derive(Default)]
pub(crate) struct Rounds {
    /// For the next round.
    unasked: Vec<Question>,
    /// They have had a round, and will have another once cluster time has caught up.
    held: VecDeque<Question>,
    wanted: bool,
    running: VecDeque<Round>,
    questions: usize,
    strangers: usize,
    started: u64,
    started_at: Duration,
    finished: u64,
    /// The last round whose questions have had a stand.
    stood: u64,
    /// What the leader had committed at that round.
    committed: Option<Position>,
}

struct Round {
    number: u64,
    id: ConfirmId,
    questions: Vec<Question>,
    outcome: Option<Outcome>,
}

impl Rounds {
    pub fn push(&mut self, question: Question) {
        if self.questions >= MAX_QUESTIONS {
            self.pop();
        }
        if self.questions < MAX_QUESTIONS
            && !(question.is_stranger && self.strangers >= MAX_STRANGERS)
        {
            self.questions += 1;
            self.strangers += usize::from(question.is_stranger);
            self.unasked.push(question);
            self.wanted = true;
        }
    }

    /// Nodes ask again, so the oldest give way.
    pub fn hold(&mut self, question: Question) {
        if self.held.len() == MAX_HELD {
            self.held.pop_front();
        }
        self.held.push_back(question);
    }

    pub fn release(&mut self, is_ready: impl Fn(&Ask) -> bool) {
        for question in std::mem::take(&mut self.held) {
            match is_ready(&question.ask) {
                true => self.push(question),
                false => self.held.push_back(question),
            }
        }
    }

    /// The number of a round that has yet to start.
    pub fn request(&mut self) -> u64 {
        self.wanted = true;
        self.started + 1
    }

    pub fn has_finished(&self, round: u64) -> bool {
        self.finished >= round
    }

    /// At least what the leader had committed at that round, once it has finished.
    pub fn committed_by(&self, round: u64) -> Option<Position> {
        self.committed.filter(|_| self.has_finished(round))
    }

    pub fn is_idle(&self) -> bool {
        self.running.is_empty()
    }

    /// How long until the next round should start, if one is wanted.
    pub fn due_in(&self, now: Duration) -> Option<Duration> {
        let spacing = if self.is_idle() {
            Duration::ZERO
        } else {
            SPACING
        };
        (self.wanted).then(|| (self.started_at + spacing).saturating_sub(now))
    }

    pub fn next_takes_stand(&self) -> bool {
        self.unasked.iter().any(|it| it.ask.takes_stand())
    }

    /// † `id` must be asked for now, after these questions arrived.
    pub fn start(&mut self, id: ConfirmId, now: Duration) {
        if self.running.len() >= MAX_QUESTIONS {
            self.pop();
        }
        (self.wanted, self.started_at) = (false, now);
        self.started += 1;
        self.running.push_back(Round {
            number: self.started,
            id,
            questions: std::mem::take(&mut self.unasked),
            outcome: None,
        });
    }

    pub fn confirmed(&mut self, confirmed: &Confirmed) {
        let Ok(Some(stamp)) = wire::decode(&confirmed.summary) else {
            return;
        };
        let position = confirmed.position;
        let open = self.running.partition_point(|it| it.outcome.is_some());
        let covered = self.running.range_mut(open..);
        for round in covered.take_while(|round| round.id <= confirmed.id) {
            round.outcome = Some(Outcome { position, stamp });
        }
    }

    /// Shows `answer` each question that takes this stand, once. It returns whether that one needs nothing more.
    pub fn stand(&mut self, id: ConfirmId, mut answer: impl FnMut(&Question) -> bool) {
        let first = self.running.partition_point(|it| it.number <= self.stood);
        // † The stands of an earlier round may be from before these questions came.
        for round in self.running.range_mut(first..).take_while(|it| it.id <= id) {
            let is_done = |it: &mut Question| it.ask.takes_stand() && !it.is_stranger && answer(it);
            self.questions -= round.questions.extract_if(.., is_done).count();
            self.stood = round.number;
        }
    }

    /// The questions of the oldest rounds, once this replica has applied enough to answer them.
    pub fn finish(&mut self, knows: impl Fn(&Outcome) -> bool) -> Option<(Stamp, Vec<Question>)> {
        let mut finished: Option<(Stamp, Vec<Question>)> = None;
        while let Some(outcome) = self.running.front().and_then(|round| round.outcome)
            && knows(&outcome)
            && let Some(mut round) = self.pop()
        {
            (self.finished, self.committed) = (round.number, Some(outcome.position));
            if let Some((_, earlier)) = finished.take() {
                round.questions.splice(..0, earlier);
            }
            finished = Some((outcome.stamp, round.questions));
        }
        finished
    }

    fn pop(&mut self) -> Option<Round> {
        let round = self.running.pop_front()?;
        self.questions -= round.questions.len();
        self.strangers -= round.questions.iter().filter(|it| it.is_stranger).count();
        Some(round)
    }
}
