//! How much of the applied state most witnesses have confirmed.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use kedge_consensus::Position;
use kedge_core::witnesses::WitnessId;

use super::Records;
use crate::state::{Footing, State};

/// Beyond this, while they are down, each state takes the place of the one before.
const MAX_WAITING: usize = 4096;
/// Longer than a witness that has just come back needs to be heard, and told.
const LAGS_AFTER: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct Cover {
    /// That of all the positions.
    group: u64,
    waiting: VecDeque<Waiting>,
    covered: Option<Progress>,
    /// The position that covers the newest state.
    newest: Position,
    /// When each witness last reached what it was then owed, and what it has been owed since.
    owed: BTreeMap<WitnessId, (Duration, Position)>,
    followed_at: Duration,
}

struct Waiting {
    needs: Position,
    since: Duration,
    progress: Progress,
}

#[derive(Clone, Copy, PartialEq)]
struct Progress {
    news: u64,
    version: u64,
    actions: u64,
    footing: Footing,
    /// Whether every later block is made under the last order, and so is answered only once it is witnessed.
    is_judged: bool,
}

impl Cover {
    /// `term` is the group's present one.
    pub fn follow(&mut self, state: &State, term: Option<u64>, now: Duration) {
        let own = &state.witnessed;
        if !own.has_claim || self.group != own.group {
            *self = Self {
                group: own.group,
                ..Self::default()
            };
        }
        self.followed_at = now;
        // † A commit's term is no later than this one. A log of an earlier term may lack the entry, whatever its index.
        let Some(needs) = term.map(|term| Position {
            term,
            index: own.news,
        }) else {
            return;
        };
        let progress = Progress {
            news: own.news,
            version: own.written.map_or(0, |it| it.version),
            actions: own.actions,
            footing: state.footing(),
            is_judged: state.is_judged(own.ordered.1),
        };
        let last = self.waiting.back().map(|it| it.progress).or(self.covered);
        if own.has_claim && needs.group() == own.group && last != Some(progress) {
            self.waiting.truncate(MAX_WAITING);
            self.waiting.push_back(Waiting {
                needs,
                since: now,
                progress,
            });
            self.newest = needs;
        }
    }

    pub fn settle(&mut self, state: &State, records: &Records) {
        let is_covered = |it: &mut Waiting| {
            (state.witnesses()).are_most(|id| reaches(id, it.needs, state, records))
        };
        while let Some(it) = self.waiting.pop_front_if(is_covered) {
            self.covered = Some(it.progress);
        }
        let ids = || state.witnesses().all().map(|it| it.id);
        self.owed.retain(|id, _| ids().any(|it| it == *id));
        for id in ids() {
            if (self.owed.get(&id)).is_none_or(|it| reaches(&id, it.1, state, records)) {
                self.owed.insert(id, (self.followed_at, self.newest));
            }
        }
    }

    /// One whose disk hangs goes on answering, with the last record that it has stored.
    pub fn lags(&self, id: &WitnessId) -> bool {
        (self.owed.get(id)).is_some_and(|it| self.followed_at >= it.0 + LAGS_AFTER)
    }

    /// The position that would cover all that waits.
    pub fn awaited(&self) -> Option<Position> {
        self.waiting.back().map(|it| it.needs)
    }

    pub fn waits_since(&self) -> Option<Duration> {
        self.waiting.front().map(|it| it.since)
    }

    pub fn is_known_to(&self, id: &WitnessId, state: &State, records: &Records) -> bool {
        reaches(id, self.newest, state, records)
    }

    pub fn version(&self, state: &State) -> u64 {
        self.of(state).map_or(0, |it| it.version)
    }

    /// The index of the last entry that they had to hear of, and have.
    pub fn news(&self, state: &State) -> u64 {
        self.of(state).map_or(0, |it| it.news)
    }

    pub fn actions(&self, state: &State) -> u64 {
        self.of(state).map_or(0, |it| it.actions)
    }

    /// Whether they have a note of the state's present footing, and of every write that was answered without them.
    pub fn confirms(&self, state: &State) -> bool {
        (self.of(state)).is_some_and(|it| it.footing == state.footing() && it.is_judged)
    }

    /// The state may have moved on since it was last followed.
    fn of(&self, state: &State) -> Option<Progress> {
        (self.covered).filter(|_| state.witnessed.has_claim && state.witnessed.group == self.group)
    }
}

/// † A note under any other claim may be of another history.
fn reaches(id: &WitnessId, needs: Position, state: &State, records: &Records) -> bool {
    records.rank(id).is_some_and(|it| {
        it.claim == state.witnessed.rank.claim && (it.term, it.index) >= (needs.term, needs.index)
    })
}
