//! Reads that came together wait for their confirm as the bytes that they came in.
//!
//! A future for each is a kilobyte or two, which has left the processor's cache when the confirm returns.
//! See journal/reads-wait-as-bytes.md.

use kedge_core::frames::{self, RequestFrame};
use kedge_service::{Call, Client, Held, Ticket};

pub struct Parked {
    /// The first one's.
    call: Call,
    frames: Vec<u8>,
    /// Each one's place in its app's memory.
    held: Vec<Held>,
}

/// No read can be added to these, so their confirm began after each of them arrived.
pub struct Confirmed {
    pub call: Call,
    /// `None` if each must get its own.
    pub ticket: Option<Ticket>,
    frames: Vec<u8>,
    taken: usize,
    held: std::vec::IntoIter<Held>,
}

impl Parked {
    pub fn new(call: Call) -> Self {
        let (frames, held) = Default::default();
        Self { call, frames, held }
    }

    pub fn add(&mut self, frame: &[u8], held: Held) {
        self.frames.extend_from_slice(frame);
        self.held.push(held);
    }

    pub async fn confirm(self, client: &Client) -> Box<Confirmed> {
        Box::new(Confirmed {
            ticket: client.confirm_reads(self.held.len(), self.call).await,
            call: self.call,
            frames: self.frames,
            taken: 0,
            held: self.held.into_iter(),
        })
    }
}

impl Confirmed {
    /// Gives `begin` the next few, each with its bytes. Returns whether more are left.
    pub fn take(&mut self, mut begin: impl FnMut(RequestFrame<'_>, &[u8], Held)) -> bool {
        /// Their futures fit the nearest cache.
        const AT_ONCE: usize = 8;
        for held in self.held.by_ref().take(AT_ONCE) {
            let rest = &self.frames[self.taken..];
            let decoded = frames::decode(rest).ok().flatten();
            let (frame, length) = decoded.expect("it has been decoded before");
            self.taken += length;
            begin(frame, &rest[..length], held);
        }
        self.taken < self.frames.len()
    }
}
