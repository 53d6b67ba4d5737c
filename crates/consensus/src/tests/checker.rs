//! A state machine whose state names its whole history, and the checks that this allows.

use std::hash::{DefaultHasher, Hash, Hasher};

use kedge_core::session::Horizon;
use serde::{Deserialize, Serialize};

use crate::{BadSnapshot, Stand, StateMachine};

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Chain {
    pub length: usize,
    /// The commands so far that were not routine.
    pub notable: usize,
    /// The length from which slots may go off duty.
    pub raised_at: usize,
    /// The highest number of a command so far.
    highest: u64,
    hash: u64,
}

impl Chain {
    pub fn raised_at(raised_at: usize) -> Self {
        Self {
            raised_at,
            ..Self::default()
        }
    }
}

impl StateMachine for Chain {
    /// The command's number, and the state after it.
    type Output = (u64, Chain);

    fn apply(&mut self, command: &[u8]) -> Self::Output {
        let number = u64::from_le_bytes(*command.first_chunk().unwrap());
        let mut hasher = DefaultHasher::new();
        (self.hash, number, command.len()).hash(&mut hasher);
        self.hash = hasher.finish();
        self.length += 1;
        self.highest = self.highest.max(number);
        self.notable += usize::from(!Self::is_routine(command));
        (number, *self)
    }

    fn is_routine(command: &[u8]) -> bool {
        !command[0].is_multiple_of(8)
    }

    fn horizon(&self) -> Option<Horizon> {
        Some(Horizon {
            epoch: self.notable as u64,
            height: self.highest,
            time_ms: 0,
        })
    }

    fn horizon_after(&self, command: &[u8]) -> Option<Horizon> {
        let height = u64::from_le_bytes(*command.first_chunk()?);
        let own = self.horizon().filter(|_| Self::is_routine(command))?;
        Some(Horizon { height, ..own })
    }

    fn knows_duty(&self) -> bool {
        self.length >= self.raised_at
    }

    fn snapshot(&self) -> Vec<u8> {
        postcard::to_stdvec(self).unwrap()
    }

    fn restore(&mut self, snapshot: &[u8]) -> Result<(), BadSnapshot> {
        *self = postcard::from_bytes(snapshot).map_err(|error| BadSnapshot(error.to_string()))?;
        Ok(())
    }

    fn summary(&self) -> Vec<u8> {
        self.snapshot()
    }
}

/// Every state that any replica has applied. A lost commit shows as a fork, or as a stale confirm.
#[derive(Default)]
pub struct History(Vec<Chain>);

impl History {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn applied(&mut self, state: Chain) {
        if state.length == self.len() + 1 {
            self.0.push(state);
        }
        self.check(state);
    }

    pub fn check(&self, state: Chain) {
        if let Some(index) = state.length.checked_sub(1) {
            assert_eq!(self.0.get(index), Some(&state), "the history forked");
        }
    }

    /// No quorum may stand for a state that lacks a notable command.
    pub fn stood(&self, stands: &[(Stand, Chain)]) {
        let newest = self.0.last().map_or(0, |state| state.notable);
        let stale = || stands.iter().filter(|(_, state)| state.notable < newest);
        for (Stand { electorates, .. }, _) in stale() {
            let agrees =
                |id: &&u64| stale().any(|(it, _)| it.id == **id && it.electorates == *electorates);
            let has_majority = |ids: &Vec<u64>| 2 * ids.iter().filter(agrees).count() > ids.len();
            assert!(
                !electorates.iter().all(has_majority),
                "stale stands: {stands:?}"
            );
        }
    }

    pub fn bounded(&self, bound: Horizon, floor: usize) {
        let due = self.0[..floor].last().and_then(Chain::horizon);
        assert_eq!(bound.widened(due.unwrap_or_default()), bound, "stale stand");
    }

    /// `floor` is the history's length when the confirm was asked for.
    pub fn confirmed(&self, summary: &[u8], floor: usize) {
        let state: Chain = postcard::from_bytes(summary).unwrap();
        assert!(state.length >= floor, "stale confirm: {state:?} < {floor}");
        self.check(state);
    }
}
