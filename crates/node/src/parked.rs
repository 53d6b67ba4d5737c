//! Messages from a newer view than this node's, which wait for a confirm.

use kedge_core::ids::IncarnationId;

use crate::Envelope;

const MAX_BYTES: usize = 64 << 20;
/// For senders outside the view: any process can claim a newer one, but only joiners' small
/// questions are expected.
const MAX_STRANGER_BYTES: usize = 1 << 20;

#[derive(Default)]
pub(crate) struct Parked {
    messages: Vec<Letter>,
    bytes: usize,
    stranger_bytes: usize,
}

pub(crate) struct Letter {
    pub from: IncarnationId,
    pub envelope: Envelope,
    /// If the view is still too old after this round, the sender lied.
    pub round: u64,
}

impl Parked {
    pub fn add(&mut self, letter: Letter, is_known: bool) {
        let (used, limit) = match is_known {
            true => (&mut self.bytes, MAX_BYTES),
            false => (&mut self.stranger_bytes, MAX_STRANGER_BYTES),
        };
        if *used + letter.envelope.weight() <= limit {
            *used += letter.envelope.weight();
            self.messages.push(letter);
        }
    }

    pub fn take(&mut self) -> Vec<Letter> {
        std::mem::take(self).messages
    }
}
