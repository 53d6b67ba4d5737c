//! What became of each recent write, by its id.

use hashbrown::HashMap;
use kedge_core::write::{Outcome, Receipt};

use crate::write::receipts::binds;

/// One table of half a million would stop all writes each time that it grew or was tidied.
const TABLES: usize = 256;

pub(super) struct Decided(Vec<HashMap<WriteKey, ([u8; 16], Outcome)>>);

impl Decided {
    pub fn new<'a>(receipts: impl Iterator<Item = &'a Receipt>) -> Self {
        let mut decided = Self(vec![HashMap::new(); TABLES]);
        receipts.for_each(|receipt| decided.note(receipt));
        decided
    }

    /// The hash of the request, and its outcome.
    pub fn get(&self, write: &WriteKey) -> Option<&([u8; 16], Outcome)> {
        self.0[usize::from(write[0])].get(write)
    }

    pub fn note(&mut self, receipt: &Receipt) {
        if binds(receipt) {
            let table = &mut self.0[usize::from(receipt.write[0])];
            table.insert(receipt.write, (receipt.request, receipt.outcome));
        }
    }

    pub fn forget(&mut self, write: &WriteKey) {
        self.0[usize::from(write[0])].remove(write);
    }
}

pub(super) type WriteKey = [u8; 16];
