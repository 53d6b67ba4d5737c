//! Messages from a newer view than this node's, which wait for a confirm.

use kedge_core::{ids::IncarnationId, wire};

use crate::Envelope;

/// A window of catch-up's answers, and the blocks that come meanwhile.
const MAX_BYTES: usize = 160 << 20;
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
        let mut weight = letter.envelope.weight();
        let (used, limit) = if is_known {
            (&mut self.bytes, MAX_BYTES)
        } else {
            // A stranger can fill the fields that are usually small.
            weight = weight.max(wire::encode(&letter.envelope).len());
            (&mut self.stranger_bytes, MAX_STRANGER_BYTES)
        };
        if *used + weight <= limit {
            *used += weight;
            self.messages.push(letter);
        }
    }

    pub fn take(&mut self) -> Vec<Letter> {
        std::mem::take(self).messages
    }
}

#[cfg(test)]
mod tests {
    use kedge_core::log::Header;

    use super::*;
    use crate::message::{AckGroup, Message};

    #[test]
    fn a_strangers_message_counts_for_all_its_bytes() {
        let group = AckGroup {
            head: Header::genesis().head(),
            whole: [u16::MAX].into_iter().collect(),
            tail: Default::default(),
            lost: None,
        };
        let (term, groups) = (0, vec![group; 16]);
        let envelope = Envelope {
            era: 0,
            epoch: u64::MAX,
            message: Message::Acks { term, groups },
        };
        let mut parked = Parked::default();
        for _ in 0..100 {
            let (from, envelope, round) = (IncarnationId::default(), envelope.clone(), 1);
            parked.add(
                Letter {
                    from,
                    envelope,
                    round,
                },
                false,
            );
        }
        assert_eq!(parked.take().len(), 7);
    }
}
