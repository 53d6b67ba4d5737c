//! Learns the newest committed summary in one round trip, from any replica, with no clock involved.
//!
//! A later leader needs votes from a quorum that meets any quorum of the present leader's configuration, and a cold
//! start needs those voters to leave. So if such a quorum still reports the leader's term after a round began,
//! nothing that the leader lacks was committed before it began.

use std::{collections::BTreeMap, time::Duration};

use crate::{
    ConfirmId, Confirmed,
    membership::MAX_SLOTS,
    message::{Committed, Witness},
};

const RETRY_AFTER: Duration = Duration::from_millis(50);

/// Enough for a new round every 0.15 ms over the longest link. Beyond it, confirms wait to share a round.
const MAX_ROUNDS: usize = 1024;

/// A voter, an outgoing voter, a learner and a removed clone of each slot.
const MAX_WITNESSES: usize = 4 * MAX_SLOTS;

pub(crate) struct Confirms {
    /// The highest ids that were handed out, covered by a round, and answered.
    asked: u64,
    started: u64,
    answered: u64,
    next_round: u64,
    retry_at: Duration,
    rounds: BTreeMap<u64, Round>,
}

struct Round {
    covers: u64,
    witnesses: Vec<Witness>,
}

impl Confirms {
    /// Rounds count up from a random number, so that no answer to another process fits them.
    pub fn new(random: u64) -> Self {
        Self {
            asked: 0,
            started: 0,
            answered: 0,
            next_round: random >> 1,
            retry_at: Duration::ZERO,
            rounds: BTreeMap::new(),
        }
    }

    pub fn ask(&mut self) -> ConfirmId {
        // † Only a round that starts after this call may answer it.
        self.asked = self.started + 1;
        ConfirmId(self.asked)
    }

    /// The number of a round to send now, if one is due. A retry is a new round.
    pub fn start_round(&mut self, now: Duration) -> Option<u64> {
        let fresh = self.asked > self.started && self.rounds.len() < MAX_ROUNDS;
        let overdue = self.asked > self.answered && now >= self.retry_at;
        if !fresh && !overdue {
            return None;
        }
        if self.rounds.len() == MAX_ROUNDS {
            self.rounds.pop_first();
        }
        self.started = self.asked;
        self.retry_at = now + RETRY_AFTER;
        self.next_round += 1;
        self.rounds.insert(
            self.next_round,
            Round {
                covers: self.asked,
                witnesses: Vec::new(),
            },
        );
        Some(self.next_round)
    }

    pub fn record(&mut self, number: u64, witness: Witness) -> Option<Confirmed> {
        let round = self
            .rounds
            .get_mut(&number)
            .filter(|round| round.witnesses.len() < MAX_WITNESSES)?;
        round.witnesses.push(witness);
        let Committed {
            position, summary, ..
        } = round.outcome()?.clone();
        self.answered = round.covers;
        self.rounds.retain(|_, round| round.covers > self.answered);
        Some(Confirmed {
            id: ConfirmId(self.answered),
            position,
            summary,
        })
    }
}

impl Round {
    fn outcome(&self) -> Option<&Committed> {
        self.witnesses.iter().find_map(|leader| {
            let committed = leader.committed.as_ref()?;
            // † Counted by Raft identity in the leader's configuration: a slot's other processes prove nothing.
            let in_term = |id| {
                self.witnesses
                    .iter()
                    .any(|witness| witness.id == id && witness.term == leader.term)
            };
            committed
                .membership
                .has_quorum(in_term)
                .then_some(committed)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Position, membership::Membership};

    fn follower(id: u64, term: u64) -> Witness {
        Witness {
            id,
            term,
            committed: None,
        }
    }

    fn leader(id: u64, term: u64) -> Witness {
        let membership = Membership {
            voters: vec![1, 2, 3],
            ..Membership::default()
        };
        let committed = Committed {
            position: Position { term, index: 9 },
            summary: "head".into(),
            membership,
        };
        Witness {
            id,
            term,
            committed: Some(committed),
        }
    }

    #[test]
    fn only_the_leaders_voters_in_its_term_count() {
        let mut confirms = Confirms::new(0);
        let id = confirms.ask();
        let round = confirms.start_round(Duration::ZERO).unwrap();
        for witness in [leader(1, 5), leader(1, 5), follower(2, 6), follower(4, 5)] {
            assert!(confirms.record(round, witness).is_none());
        }
        assert_eq!(confirms.record(round, follower(3, 5)).unwrap().id, id);
        assert_eq!(confirms.start_round(Duration::from_secs(1)), None);
    }

    #[test]
    fn a_round_does_not_answer_what_was_asked_after_it_began() {
        let mut confirms = Confirms::new(0);
        let early = confirms.ask();
        let round = confirms.start_round(Duration::ZERO).unwrap();
        let late = confirms.ask();
        confirms.record(round, leader(1, 5));
        assert_eq!(confirms.record(round, follower(2, 5)).unwrap().id, early);
        assert!(late > early && confirms.start_round(Duration::ZERO).is_some());
    }
}
