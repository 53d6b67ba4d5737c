//! A witness, without I/O. It keeps one [`Record`], which only rises, and tells it to whoever asks.
//!
//! It judges nothing: the registry compares the record with its own state. `docs/operate/witnesses.md` has the rules.

pub mod file;
mod record;

use kedge_core::format::Format;
pub use record::{Claim, LineEnd, Note, Rank, Record, Request, Written};

/// Feed it with `receive` and `stored`, and after each of those call `next_write`.
pub struct Witness {
    record: Record,
    /// † Only this is told, since a power cut would leave only this.
    durable: Record,
    storing: Option<Record>,
}

impl Witness {
    /// `record` must be on the disk, and synced.
    pub fn new(record: Record) -> Self {
        Self {
            durable: record.clone(),
            record,
            storing: None,
        }
    }

    /// Takes a request from one of its cluster's attested replicas. Returns the answer, unless that follows `stored`.
    pub fn receive(&mut self, request: Request) -> Option<Record> {
        let reads = matches!(request, Request::AskFormat).then_some(Format::NEWEST);
        (!self.record.take(request)).then(|| Record {
            reads,
            ..self.durable.clone()
        })
    }

    /// A record to write and sync, one at a time. Whatever arrives meanwhile goes into the next.
    pub fn next_write(&mut self) -> Option<&Record> {
        let is_due = self.storing.is_none() && self.record != self.durable;
        is_due.then(|| &*self.storing.insert(self.record.clone()))
    }

    /// The write is durable. Returns what to send to every replica, so that none has to hear it from the leader.
    pub fn stored(&mut self) -> &Record {
        if let Some(record) = self.storing.take() {
            self.durable = record;
        }
        &self.durable
    }

    pub fn durable(&self) -> &Record {
        &self.durable
    }
}

#[cfg(test)]
mod tests;
