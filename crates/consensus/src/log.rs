//! A log as it is stored, and as it travels in a cold start.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{BadSnapshot, Position, StateMachine};

/// A committed snapshot and the entries after it. It holds no membership: no identity outlives its process.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Log {
    pub base: Position,
    pub snapshot: Bytes,
    pub entries: Vec<Entry>,
    /// An index known to be committed. Later ones may be, too.
    pub committed: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Entry {
    pub term: u64,
    /// `None` for Raft's own entries.
    pub command: Option<Bytes>,
}

impl Log {
    /// The log of a new cluster. It starts at index 1, so that an empty learner always needs a snapshot.
    pub fn first(snapshot: Vec<u8>) -> Self {
        let base = Position { term: 1, index: 1 };
        Self {
            base,
            snapshot: snapshot.into(),
            entries: Vec::new(),
            committed: base.index,
        }
    }

    /// The position of the last entry.
    pub fn rank(&self) -> Position {
        let term = self
            .entries
            .last()
            .map_or(self.base.term, |entry| entry.term);
        Position {
            term,
            index: self.base.index.saturating_add(self.entries.len() as u64),
        }
    }

    pub fn contains(&self, position: Position) -> bool {
        position == self.base || self.positioned().any(|(at, _)| at == position)
    }

    /// Brings `machine` to the last state that is known to be committed.
    pub fn replay(&self, machine: &mut impl StateMachine) -> Result<Position, BadSnapshot> {
        machine.restore(&self.snapshot)?;
        let mut applied = self.base;
        for (position, entry) in self
            .positioned()
            .take_while(|(at, _)| at.index <= self.committed)
        {
            if let Some(command) = &entry.command {
                machine.apply(command);
            }
            applied = position;
        }
        Ok(applied)
    }

    pub fn positioned(&self) -> impl Iterator<Item = (Position, &Entry)> {
        let indices = self.base.index.saturating_add(1)..u64::MAX;
        indices.zip(&self.entries).map(|(index, entry)| {
            (
                Position {
                    term: entry.term,
                    index,
                },
                entry,
            )
        })
    }
}

impl Entry {
    /// Roughly the bytes that it takes when stored.
    pub fn size(&self) -> usize {
        16 + self.command.as_ref().map_or(0, Bytes::len)
    }
}
