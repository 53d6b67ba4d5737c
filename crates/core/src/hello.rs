//! What a library client says in its TLS hello, before the node has spent anything on it.
//!
//! It travels as further protocols beside [`frames::ALPN`], which no node chooses and older ones ignore.
//! Nothing here is proved, so it decides only whose handshake comes first, and what the client asks to be refused.

use std::time::Duration;

use crate::{
    format::Format,
    frames,
    ids::{Hash, Nonce},
};

const NEED_PREFIX: &[u8] = b"kedge/1 need ";
const FORMAT_PREFIX: &[u8] = b"kedge/1 format ";
const HINTS: &[u8] = b"kedge/1 hints";
const PIN_PREFIX: &[u8] = b"kedge/1 secret ";

/// Names the only master secret that the client takes. The handshake's signatures cover it.
pub fn pin_offer(secret: Hash) -> Vec<u8> {
    [PIN_PREFIX, &secret.0].concat()
}

pub fn pin_among<'a>(mut protocols: impl Iterator<Item = &'a [u8]>) -> Option<Hash> {
    protocols.find_map(|it| it.strip_prefix(PIN_PREFIX)?.try_into().ok().map(Hash))
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Hello {
    /// Of a first lease.
    pub nonce: Option<Nonce>,
    pub need: Need,
    /// The newest whose replies it reads. Release 0.4.0 states none.
    pub format: Format,
    /// Whether it asks for the frames that can come ahead of a reply: its app, the queue, a version and directions.
    pub wants_hints: bool,
}

/// How much a client needs a connection. A node that is short of something turns the last away first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Need {
    /// It has no other hope of an answer.
    Only,
    /// It would use it at once, but has other connections or dials.
    Extra,
    /// It would keep it for a fail-over.
    Spare,
}

impl Need {
    const ALL: [Self; 3] = [Self::Only, Self::Extra, Self::Spare];

    /// How many handshakes may be waiting at a node's thread for it still to join them. Each takes about 0.5 ms.
    pub fn longest_line(self) -> usize {
        match self {
            Self::Only => usize::MAX,
            Self::Extra => 128,
            Self::Spare => 32,
        }
    }

    /// How long requests may be waiting for a node's thread for it still to shake hands.
    pub fn longest_queue(self) -> Duration {
        match self {
            Self::Only => Duration::MAX,
            Self::Extra => Duration::from_millis(40),
            Self::Spare => Duration::from_millis(10),
        }
    }

    fn word(self) -> &'static [u8] {
        match self {
            Self::Only => b"only",
            Self::Extra => b"extra",
            Self::Spare => b"spare",
        }
    }
}

impl Hello {
    /// This release's.
    pub fn new(nonce: Option<Nonce>, need: Need) -> Self {
        let format = Format::NEWEST;
        Self {
            nonce,
            need,
            format,
            wants_hints: true,
        }
    }

    /// For a caller that takes only its requests' replies.
    pub fn without_hints() -> Self {
        Self {
            wants_hints: false,
            ..Self::new(None, Need::Only)
        }
    }

    pub fn protocols(&self) -> Vec<Vec<u8>> {
        let mut offers = vec![frames::ALPN.to_vec()];
        offers.extend((self.nonce).map(|nonce| [frames::NONCE_ALPN_PREFIX, &nonce.0].concat()));
        offers.push([NEED_PREFIX, self.need.word()].concat());
        offers.extend(self.wants_hints.then(|| HINTS.to_vec()));
        offers.push([FORMAT_PREFIX, &[self.format.0]].concat());
        offers
    }

    /// `None` if the caller is not the library.
    pub fn read<'a>(protocols: impl Iterator<Item = &'a [u8]>) -> Option<Self> {
        let (mut is_library, mut nonce, mut need, mut format) = (false, None, None, Format::V4);
        let mut wants_hints = false;
        for offer in protocols {
            wants_hints |= offer == HINTS;
            is_library |= offer == frames::ALPN;
            if let Some(bytes) = offer.strip_prefix(frames::NONCE_ALPN_PREFIX) {
                nonce = nonce.or(bytes.try_into().ok().map(Nonce));
            } else if let Some(word) = offer.strip_prefix(NEED_PREFIX) {
                need = need.or(Need::ALL.into_iter().find(|need| need.word() == word));
            } else if let Some(&[number]) = offer.strip_prefix(FORMAT_PREFIX) {
                format = Format(number);
            }
        }
        let need = need.unwrap_or(Need::Only);
        is_library.then_some(Self {
            nonce,
            need,
            format,
            wants_hints,
        })
    }

    pub fn need(&self) -> Need {
        self.need
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(protocols: &[Vec<u8>]) -> Option<Hello> {
        Hello::read(protocols.iter().map(Vec::as_slice))
    }

    #[test]
    fn a_hello_is_read_as_it_was_written_and_other_offers_are_ignored() {
        for need in Need::ALL {
            for nonce in [None, Some(Nonce([7; 16]))] {
                let hello = Hello::new(nonce, need);
                let mut protocols = hello.protocols();
                protocols.insert(1, [NEED_PREFIX, b"more"].concat());
                protocols.insert(1, [frames::NONCE_ALPN_PREFIX, b"short"].concat());
                assert_eq!(read(&protocols), Some(hello));
                assert_eq!(read(&protocols[1..]), None);
            }
        }
    }

    #[test]
    fn the_hello_of_0_4_0_reads_format_4() {
        let offers = ["kedge/1", "kedge/1 need spare", "kedge/1 hints"].map(Vec::from);
        let hello = read(&offers).unwrap();
        assert_eq!((hello.need, hello.format), (Need::Spare, Format::V4));
    }
}
