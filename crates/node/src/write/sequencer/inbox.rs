//! Forwarded writes that wait for the sequencer, taken from each app in turn.

use std::collections::VecDeque;

use hashbrown::HashMap;
use kedge_core::{ids::AppName, warm};

use crate::message::Forwarded;

/// Beyond this, a write is dropped unless its app has only a few waiting. Its sender sends it again.
const MAX_BYTES: usize = 64 << 20;
const FEW: usize = 4;

/// Forwards may come just before this node learns that their term is its own.
#[derive(Default)]
pub(crate) struct Inbox {
    term: u64,
    queues: HashMap<Option<AppName>, VecDeque<Forwarded>>,
    turns: VecDeque<Option<AppName>>,
    bytes: usize,
    /// How often writes have been added.
    pub(super) arrivals: u64,
}

impl Inbox {
    /// Drops the forwards of earlier terms.
    pub fn on_term(&mut self, term: u64) {
        if term > self.term {
            *self = Self {
                term,
                ..Self::default()
            };
        }
    }

    pub fn add(&mut self, term: u64, writes: Vec<Forwarded>) {
        self.arrivals += 1;
        self.put_back(term, writes);
    }

    pub(super) fn put_back(&mut self, term: u64, writes: Vec<Forwarded>) {
        self.on_term(term);
        if term < self.term {
            return;
        }
        let jobs = || writes.iter().filter_map(|write| write.job.as_ref());
        warm::each(jobs(), |job| {
            (
                job.hashed.write.name.len(),
                job.hashed.write.condition,
                job.hashed.value_hash,
            )
        });
        warm::callers(jobs().map(|job| &*job.caller));
        warm::each(jobs(), |job| {
            (
                job.hashed.write.name.bytes().next(),
                job.hashed.write.weight(),
            )
        });
        for write in writes {
            let app = write.job.as_ref().map(|job| job.caller.app.clone());
            let queue = self.queues.entry(app).or_insert_with_key(|app| {
                self.turns.push_back(app.clone());
                VecDeque::new()
            });
            if self.bytes <= MAX_BYTES || queue.len() < FEW {
                self.bytes += write.weight();
                queue.push_back(write);
            }
        }
    }

    pub fn has(&self, term: u64) -> bool {
        self.term == term && !self.turns.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn take(&mut self, term: u64, except: Option<&AppName>) -> Option<Forwarded> {
        let may_go = |app: &Option<AppName>| except.is_none() || app.as_ref() != except;
        let turn = self.turns.iter().position(may_go);
        let app = self.turns.remove(turn.filter(|_| self.term == term)?)?;
        let queue = self.queues.get_mut(&app)?;
        let write = queue.pop_front()?;
        if queue.is_empty() {
            self.queues.remove(&app);
        } else {
            self.turns.push_back(app);
        }
        self.bytes -= write.weight();
        Some(write)
    }
}
