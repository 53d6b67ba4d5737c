//! Raft's own log. It lives in memory only, as does the identity that it belongs to.

use std::collections::VecDeque;

use raft::{
    GetEntriesContext, RaftState, Storage, StorageError,
    eraftpb::{Entry, Snapshot},
};

use crate::Position;

/// Applied entries are kept for followers that lag, about four seconds' worth; those further behind get a snapshot.
const KEEP_ENTRIES: usize = 8192;
const KEEP_BYTES: usize = 16 << 20;

#[derive(Default)]
pub(super) struct Memory {
    initial: RaftState,
    /// The position just before the first entry.
    base: Position,
    entries: VecDeque<Entry>,
    bytes: usize,
    applied: u64,
}

impl Memory {
    pub fn new(initial: RaftState, base: Position) -> Self {
        Self {
            initial,
            base,
            applied: base.index,
            ..Self::default()
        }
    }

    /// Replaces everything from the entry's index on.
    pub fn put(&mut self, entry: Entry) {
        while let Some(dropped) = self.entries.pop_back_if(|last| last.index >= entry.index) {
            self.bytes -= dropped.data.len();
        }
        self.bytes += entry.data.len();
        self.entries.push_back(entry);
    }

    pub fn set_applied(&mut self, applied: u64) {
        self.applied = applied;
        while (self.entries.len() > KEEP_ENTRIES || self.bytes > KEEP_BYTES)
            && let Some(dropped) = self.entries.pop_front_if(|first| first.index <= applied)
        {
            self.bytes -= dropped.data.len();
            self.base = Position {
                term: dropped.term,
                index: dropped.index,
            };
        }
    }

    pub fn last(&self) -> Position {
        self.entries.back().map_or(self.base, |entry| Position {
            term: entry.term,
            index: entry.index,
        })
    }

    pub fn get(&self, index: u64) -> Option<&Entry> {
        self.entries
            .get(index.checked_sub(self.base.index + 1)? as usize)
    }

    /// The entries after `index`, which must not be below the base.
    pub fn after(&self, index: u64) -> impl Iterator<Item = &Entry> {
        self.entries
            .range(((index - self.base.index) as usize).min(self.entries.len())..)
    }
}

impl Storage for Memory {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(self.initial.clone())
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        if low <= self.base.index {
            return Err(StorageError::Compacted.into());
        }
        let limit = max_size.into().unwrap_or(u64::MAX);
        let mut size = 0;
        let wanted = self.after(low - 1).take_while(|entry| {
            size += entry.data.len() as u64;
            entry.index < high && (entry.index == low || size <= limit)
        });
        Ok(wanted.cloned().collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match index.checked_sub(self.base.index) {
            None => Err(StorageError::Compacted.into()),
            Some(0) => Ok(self.base.term),
            Some(_) => Ok(self.get(index).ok_or(StorageError::Unavailable)?.term),
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last().index)
    }

    /// Only a marker. The state and membership are read as the message leaves, so they include a learner just added.
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<Snapshot> {
        let mut snapshot = Snapshot::default();
        snapshot.mut_metadata().index = self.applied;
        snapshot.mut_metadata().term = self.term(self.applied)?;
        Ok(snapshot)
    }
}
