//! Sessions: the library's [frames](crate::frames) in sealed UDP datagrams, so that a client needs no connection.
//!
//! Both ends of a TLS connection export a session's keys from it, as Network Time Security does
//! (RFC 8915). The session outlives the connection, and is known only to the process whose key
//! signed that handshake. Its records follow DTLS: a number is the nonce, and a sliding window refuses
//! replays.
//!
//! A datagram is the session's id (8 bytes), its own number (4), and then, under AES-256-GCM with
//! those as associated data: a kind (1), a place among its message's pieces (1), and a body. The id
//! alone, unsealed, is a *reset*: the node has no such session.
//!
//! Invariants: no number seals two datagrams under one key, and none is opened twice.

pub mod pacer;
pub mod sieve;
pub mod sounder;
pub mod stalled;

use std::{borrow::Cow, time::Duration};

use crate::{
    crypto::{Cipher, SecretKey},
    frames::{self, Reply, ReplyFrame, Request, RequestFrame},
    warm,
};

/// Crosses any path that QUIC does.
pub const DATAGRAM_BYTES: usize = 1200;
/// The longest frame that goes in datagrams. It holds a value of 16 KiB.
pub const MAX_MESSAGE_BYTES: usize = MAX_PIECES * BODY_BYTES;
/// The shortest datagram that holds a [`Message::Token`].
pub const TOKEN_DATAGRAM_BYTES: usize = OVERHEAD_BYTES + size_of::<u64>();
/// Fewer sessions have little work to share, and don't fill a node's network.
pub const CROWD: usize = 256;
/// For TLS's exporter, with no context.
pub const EXPORTER_LABEL: &[u8] = b"EXPORTER-kedge-datagrams-1";

const ID_BYTES: usize = size_of::<SessionId>();
const HEADER_BYTES: usize = ID_BYTES + size_of::<u32>();
const OVERHEAD_BYTES: usize = HEADER_BYTES + 2 + Cipher::TAG_BYTES;
const BODY_BYTES: usize = DATAGRAM_BYTES - OVERHEAD_BYTES;
const MAX_PIECES: usize = 16;
/// Messages of which some pieces have come. A further one takes the place of the oldest.
const MAX_UNFINISHED: usize = 4;
/// No more bytes than TLS 1.3 seals under one AES-GCM key (RFC 8446, section 5.5).
const MAX_NUMBER: u32 = 1 << 28;

/// Leaves a derive that is answered the time for a trip abroad.
const STALE: Duration = Duration::from_millis(100);
/// Clients repeat renewals and pings outside their budget, so a queue as long as their patience would feed itself.
const SUPERSEDED: Duration = Duration::from_millis(500);

const FRAMES: u8 = 0;
const TOKEN: u8 = 1;
const TOO_LONG: u8 = 2;
const BYE: u8 = 3;

pub type SessionId = u64;
/// The id, the client's key and the node's.
pub type Exported = [u8; ID_BYTES + 64];

#[derive(Clone, Copy)]
pub enum Side {
    Client,
    Node,
}

#[derive(Clone, PartialEq, Eq)]
pub enum Message<'a> {
    /// Whole frames, but no watch.
    Frames(Cow<'a, [u8]>),
    /// A node answers an address only once the client has sent back the token that went there. A
    /// client asks for its first with a full datagram, and gets a full one, which proves the path.
    Token { token: u64, datagram_bytes: usize },
    /// The reply to the frame with this id needs a connection.
    TooLong(u64),
    /// The sender has forgotten the session.
    Bye,
}

/// One end of a session.
pub struct Session {
    pub id: SessionId,
    sealing: SecretKey,
    opening: SecretKey,
    sealed: u32,
    opened: Window,
    unfinished: Vec<Unfinished>,
}

/// Why a datagram gave no message.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Unopened {
    /// Not sealed by the other end, or not as this release seals.
    Forged,
    /// Or too old to tell.
    Replayed,
    /// Its message lacks other pieces.
    Unfinished,
}

#[derive(Default)]
struct Window {
    /// One above the highest number.
    end: u32,
    /// Bit `n` stands for the number `end - 1 - n`.
    seen: u128,
}

struct Unfinished {
    /// The number of its first piece, and the place of its last.
    span: (u32, u8),
    pieces: u16,
    bytes: Vec<u8>,
}

impl Session {
    pub fn new(exported: &Exported, side: Side) -> Self {
        let (id, keys) = exported.split_first_chunk().expect("it is long enough");
        let key = |side: usize| SecretKey::from_bytes(keys.as_chunks().0[side]);
        Self {
            id: SessionId::from_le_bytes(*id),
            // † Each direction has its own key, so a datagram that is sent back is not opened.
            sealing: key(side as usize),
            opening: key(1 - side as usize),
            sealed: 0,
            opened: Window::default(),
            unfinished: Vec::new(),
        }
    }

    /// [Fetches](warm) their keys.
    pub fn warm<'a>(sessions: impl Iterator<Item = &'a Self>) {
        warm::each(sessions, |it| {
            it.sealing.expose()[0] ^ it.opening.expose()[0]
        });
    }

    /// Whether it seals nothing more.
    pub fn is_spent(&self) -> bool {
        self.sealed >= MAX_NUMBER
    }

    /// Appends the message's datagrams end to end. All but the last have [`DATAGRAM_BYTES`].
    pub fn seal(&mut self, message: &Message<'_>, out: &mut Vec<u8>) {
        match message {
            _ if self.is_spent() => {}
            Message::Frames(frames) => {
                assert!(frames.len() <= MAX_MESSAGE_BYTES);
                let last = frames.len().saturating_sub(1) / BODY_BYTES;
                for (place, body) in frames.chunks(BODY_BYTES).enumerate() {
                    self.seal_one([FRAMES, (place << 4 | last) as u8], body, 0, out);
                }
            }
            Message::Token {
                token,
                datagram_bytes,
            } => {
                let padding = datagram_bytes.clamp(&TOKEN_DATAGRAM_BYTES, &DATAGRAM_BYTES);
                let padding = padding - TOKEN_DATAGRAM_BYTES;
                self.seal_one([TOKEN, 0], &token.to_le_bytes(), padding, out);
            }
            Message::TooLong(id) => self.seal_one([TOO_LONG, 0], &id.to_le_bytes(), 0, out),
            Message::Bye => self.seal_one([BYE, 0], &[], 0, out),
        }
    }

    pub fn open<'a>(&mut self, datagram: &'a mut [u8]) -> Result<Message<'a>, Unopened> {
        let datagram_bytes = datagram.len();
        if !(OVERHEAD_BYTES..=DATAGRAM_BYTES).contains(&datagram_bytes) {
            return Err(Unopened::Forged);
        }
        let (header, sealed) = datagram.split_at_mut(HEADER_BYTES);
        let number = u32::from_le_bytes(*header.last_chunk().expect("it ends with one"));
        // † Else a recorded request could spend its app's rates, and fill the audit trail.
        if !self.opened.is_new(number) {
            return Err(Unopened::Replayed);
        }
        let plain = Cipher::new(&self.opening).open_in_place(number.into(), header, sealed);
        let Some([kind, place, body @ ..]) = plain else {
            return Err(Unopened::Forged);
        };
        self.opened.note(number);
        match (*kind, body.first_chunk().copied().map(u64::from_le_bytes)) {
            (FRAMES, _) if *place == 0 => Ok(Message::Frames(body.into())),
            (FRAMES, _) => (self.join(number, place >> 4, place & 15, body))
                .map(|frames| Message::Frames(frames.into())),
            (TOKEN, Some(token)) => Ok(Message::Token {
                token,
                datagram_bytes,
            }),
            (TOO_LONG, Some(id)) => Ok(Message::TooLong(id)),
            (BYE, _) => Ok(Message::Bye),
            _ => Err(Unopened::Forged),
        }
    }

    /// What the messages that lack pieces may take.
    pub fn unfinished_bytes(&self) -> usize {
        self.unfinished.iter().map(|it| it.bytes.capacity()).sum()
    }

    pub fn forget_unfinished(&mut self) {
        self.unfinished = Vec::new();
    }

    fn seal_one(&mut self, lead: [u8; 2], body: &[u8], padding: usize, out: &mut Vec<u8>) {
        let mut header = [0; HEADER_BYTES];
        header[..ID_BYTES].copy_from_slice(&self.id.to_le_bytes());
        header[ID_BYTES..].copy_from_slice(&self.sealed.to_le_bytes());
        out.reserve(OVERHEAD_BYTES + body.len() + padding);
        out.extend_from_slice(&header);
        let start = out.len();
        out.extend_from_slice(&lead);
        out.extend_from_slice(body);
        out.resize(out.len() + padding, 0);
        Cipher::new(&self.sealing).seal(self.sealed.into(), &header, out, start);
        self.sealed += 1;
    }

    /// A message's pieces have consecutive numbers, and come in any order.
    fn join(&mut self, number: u32, place: u8, last: u8, body: &[u8]) -> Result<Vec<u8>, Unopened> {
        let fits = place == last || (place < last && body.len() == BODY_BYTES);
        let first = number.checked_sub(place.into()).filter(|_| fits);
        let span = (first.ok_or(Unopened::Forged)?, last);
        let known = self.unfinished.iter().position(|it| it.span == span);
        let mut message = match known {
            Some(index) => self.unfinished.remove(index),
            None => Unfinished {
                span,
                pieces: 0,
                bytes: vec![0; (usize::from(last) + 1) * BODY_BYTES],
            },
        };
        let start = usize::from(place) * BODY_BYTES;
        message.bytes[start..][..body.len()].copy_from_slice(body);
        if place == last {
            message.bytes.truncate(start + body.len());
        }
        message.pieces |= 1 << place;
        if message.pieces.count_ones() > last.into() {
            self.unfinished.shrink_to_fit();
            return Ok(message.bytes);
        }
        if self.unfinished.len() == MAX_UNFINISHED {
            self.unfinished.remove(0);
        }
        self.unfinished.push(message);
        Err(Unopened::Unfinished)
    }
}

impl Window {
    fn is_new(&self, number: u32) -> bool {
        match self.end.checked_sub(number) {
            Some(behind @ 1..) => behind <= u128::BITS && self.seen >> (behind - 1) & 1 == 0,
            _ => number < u32::MAX,
        }
    }

    fn note(&mut self, number: u32) {
        if number >= self.end {
            self.seen = self.seen.unbounded_shl(number + 1 - self.end);
            self.end = number + 1;
        }
        self.seen |= 1 << (self.end - 1 - number);
    }
}

/// `None` if it is too short to have been sealed, as a reset is. So no reset is ever answered.
pub fn session_of(datagram: &[u8]) -> Option<SessionId> {
    let id = datagram.first_chunk();
    let id = id.filter(|_| datagram.len() >= OVERHEAD_BYTES)?;
    Some(SessionId::from_le_bytes(*id))
}

pub fn reset(session: SessionId) -> [u8; ID_BYTES] {
    session.to_le_bytes()
}

/// How many derives are among these frames, if a node should drop them all after this wait in one of its
/// queues. Past its capacity it would otherwise answer every derive late.
pub fn stale_derives(mut frames: &[u8], waited: Duration) -> Option<usize> {
    let mut count = 0;
    while waited > STALE
        && let Ok(Some((RequestFrame { request, .. }, length))) = frames::decode(frames)
    {
        match request {
            Request::Derive(_) => count += 1,
            Request::Lease { .. } | Request::Ping if waited > SUPERSEDED => {}
            _ => return None,
        }
        frames = &frames[length..];
    }
    frames.is_empty().then_some(count)
}

/// Packs encoded frames into messages. A frame is cut into pieces only if no datagram holds it,
/// so that a lost datagram costs few. One that no message holds becomes [`Message::TooLong`].
pub fn pack(frames: &[u8]) -> impl Iterator<Item = Message<'_>> {
    pack_by(frames, frames::outline)
}

/// Likewise for a node's frames. [`Reply::Reached`] stays with the answer that it dates, so that it is never lost alone.
pub fn pack_replies(frames: &[u8]) -> impl Iterator<Item = Message<'_>> {
    pack_by(frames, |frames| {
        let (id, length) = frames::outline(frames)?;
        let is_version = || {
            let decoded = frames::decode::<ReplyFrame<'_>>(frames);
            matches!(decoded, Ok(Some((it, _))) if matches!(it.reply, Reply::Reached(_) | Reply::Page(_)))
        };
        let dated = frames::outline(&frames[length..]).filter(|_| id == 0 && is_version());
        Some(dated.map_or((id, length), |(id, more)| (id, length + more)))
    })
}

fn pack_by(
    mut frames: &[u8],
    outline: fn(&[u8]) -> Option<(u64, usize)>,
) -> impl Iterator<Item = Message<'_>> {
    std::iter::from_fn(move || {
        let (id, mut length) = outline(frames)?;
        while let Some((_, next)) = outline(&frames[length..])
            && length + next <= BODY_BYTES
        {
            length += next;
        }
        Some(match frames.split_off(..length)? {
            run if length <= MAX_MESSAGE_BYTES => Message::Frames(run.into()),
            _ => Message::TooLong(id),
        })
    })
}

#[cfg(test)]
mod tests;
