//! An *opening*: TLS 1.3's own records, carried in datagrams, so that a [session](super) needs no connection.
//!
//! The client sends a *hello*, the node a *welcome*, and the client a *finish*, which holds its certificate and its first
//! requests. Both then export the session, as from a connection. These three *flights* are cut into pieces, and only
//! the client repeats any. Nothing here is secret or trusted: TLS takes the carrier for hostile.
//!
//! A client can *tap* first, which shows for two short datagrams whether a node is there, and how far.
//!
//! A datagram is the opening's id (8 bytes), a number that no session reaches (4), a kind (1), a place among the
//! flight's pieces (1), the flight's length (2), a token (8), and the piece. A node that takes no opening answers with
//! a [reset](super::reset), as release 0.6.0 does, and the client then dials.

mod knock;
mod lobby;

use std::time::Duration;

pub use self::{
    knock::{Knock, Told},
    lobby::{Heard, Lobby, Visitor},
};
use super::{DATAGRAM_BYTES, sieve::QUEUE};

/// In the place of a session's number.
pub const MARK: [u8; 4] = [0xff; 4];
const HEADER_BYTES: usize = 24;
const PIECE_BYTES: usize = DATAGRAM_BYTES - HEADER_BYTES;
/// The kind that asks for the hello again. In the place of a length it has a wait, in milliseconds.
const AGAIN: u8 = 3;
const TAP: u8 = 4;
/// Answers a tap, or a hello that is still waiting. In the place of a length it has the node's [`Fitness`].
const HERE: u8 = 5;
/// The client will send no finish.
const LEAVE: u8 = 6;
/// One in so many.
const LET_INTO_A_JAM: u64 = 16;

/// The client's choice, at random.
pub type OpeningId = u64;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Flight {
    Hello,
    Welcome,
    Finish,
}

/// What a node says of itself. Anyone may forge it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Fitness {
    Well,
    /// It can carry no plea to the registry.
    CutOff,
    /// Its network is, so a hello would only lengthen the queue.
    Full,
}

/// What all datagrams of one opening have.
#[derive(Clone, Copy)]
struct Label {
    id: OpeningId,
    /// The node's, for this id and the client's address. 0 until the client has heard it.
    token: u64,
}

enum Content<'a> {
    Piece(Piece<'a>),
    Again(Duration),
    Tap,
    Here(Fitness),
    Leave,
}

struct Piece<'a> {
    flight: Flight,
    flight_bytes: usize,
    place: usize,
    body: &'a [u8],
}

/// A flight of which some pieces may have come, in any order.
#[derive(Default)]
struct Gathering {
    bytes: Vec<u8>,
    /// Bit `n` stands for place `n`.
    places: u16,
}

/// Whether it belongs to an opening, and so to no session.
pub fn is_opening(datagram: &[u8]) -> bool {
    datagram
        .get(size_of::<OpeningId>()..)
        .is_some_and(|it| it.starts_with(&MARK))
}

impl Fitness {
    const ALL: [Self; 3] = [Self::Well, Self::CutOff, Self::Full];

    /// For a tap at a node whose network makes datagrams wait for so long. Some are let in, since a jam may last.
    pub fn behind(wait: Duration, id: OpeningId) -> Self {
        match wait >= QUEUE / 2 && !id.is_multiple_of(LET_INTO_A_JAM) {
            true => Self::Full,
            false => Self::Well,
        }
    }
}

impl Flight {
    const ALL: [Self; 3] = [Self::Hello, Self::Welcome, Self::Finish];

    /// Anyone can make a node hold a hello, so that is short. A longer flight needs a connection.
    fn fits(self, bytes: usize) -> bool {
        let most_pieces = match self {
            Self::Hello => 2,
            Self::Welcome => 4,
            Self::Finish => 16,
        };
        (1..=most_pieces * PIECE_BYTES).contains(&bytes)
    }

    /// A hello's pieces are padded, which pays for the welcome and proves the path.
    fn padded(self, body_bytes: usize) -> usize {
        match self {
            Self::Hello => PIECE_BYTES,
            Self::Welcome | Self::Finish => body_bytes,
        }
    }
}

impl Label {
    /// The flight's datagrams, end to end. All but the last have [`DATAGRAM_BYTES`].
    fn cut(self, flight: Flight, bytes: &[u8]) -> Vec<u8> {
        let mut datagrams = Vec::new();
        for (place, body) in bytes.chunks(PIECE_BYTES).enumerate() {
            datagrams.extend(self.header([flight as u8, place as u8], bytes.len() as u16));
            let end = datagrams.len() + flight.padded(body.len());
            datagrams.extend_from_slice(body);
            datagrams.resize(end, 0);
        }
        datagrams
    }

    fn again(self, wait: Duration) -> Vec<u8> {
        self.header([AGAIN, 0], wait.as_millis().try_into().unwrap_or(u16::MAX))
    }

    /// As long as a session's shortest datagram, so that release 0.6.0 declines it.
    fn tap(self) -> Vec<u8> {
        let mut tap = self.header([TAP, 0], 0);
        tap.resize(super::OVERHEAD_BYTES, 0);
        tap
    }

    fn here(self, fitness: Fitness) -> Vec<u8> {
        self.header([HERE, 0], fitness as u16)
    }

    fn header(self, lead: [u8; 2], length: u16) -> Vec<u8> {
        let (id, token) = (self.id.to_le_bytes(), self.token.to_le_bytes());
        [&id[..], &MARK, &lead, &length.to_le_bytes(), &token].concat()
    }
}

fn parse(datagram: &[u8]) -> Option<(Label, Content<'_>)> {
    let (id, rest) = datagram.split_first_chunk()?;
    let (&[kind, place, low, high], rest) = rest.strip_prefix(&MARK)?.split_first_chunk()?;
    let (token, rest) = rest.split_first_chunk()?;
    let (length, place) = (u16::from_le_bytes([low, high]), usize::from(place));
    let label = Label {
        id: u64::from_le_bytes(*id),
        token: u64::from_le_bytes(*token),
    };
    let (flight, flight_bytes) = match kind {
        AGAIN => return Some((label, Content::Again(Duration::from_millis(length.into())))),
        TAP => return Some((label, Content::Tap)),
        HERE => {
            return Some((
                label,
                Content::Here(*Fitness::ALL.get(usize::from(length))?),
            ));
        }
        LEAVE => return Some((label, Content::Leave)),
        _ => (*Flight::ALL.get(usize::from(kind))?, usize::from(length)),
    };
    let body_bytes = (flight_bytes.saturating_sub(place * PIECE_BYTES)).min(PIECE_BYTES);
    if !flight.fits(flight_bytes) || body_bytes == 0 || rest.len() != flight.padded(body_bytes) {
        return None;
    }
    let piece = Piece {
        flight,
        flight_bytes,
        place,
        body: &rest[..body_bytes],
    };
    Some((label, Content::Piece(piece)))
}

impl Gathering {
    /// Returns the flight with its last missing piece, and is then empty.
    fn add(&mut self, piece: &Piece<'_>) -> Option<Vec<u8>> {
        if self.bytes.len() != piece.flight_bytes {
            (self.bytes, self.places) = (vec![0; piece.flight_bytes], 0);
        }
        self.bytes[piece.place * PIECE_BYTES..][..piece.body.len()].copy_from_slice(piece.body);
        self.places |= 1 << piece.place;
        let is_whole = self.places.count_ones() as usize * PIECE_BYTES >= piece.flight_bytes;
        is_whole.then(|| std::mem::take(self).bytes)
    }
}

#[cfg(test)]
mod tests;
