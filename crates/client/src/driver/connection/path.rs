//! The client's end of a [session](kedge_core::frames::datagram), with the requests that it has out.

use std::{
    io,
    task::{Context, Poll},
    time::Duration,
};

use kedge_core::{
    frames::datagram::{
        self, DATAGRAM_BYTES, Exported, Message, Session, Side, TOKEN_DATAGRAM_BYTES,
    },
    frames::{self, Request},
    limits::DEADLINE,
};
use tokio::{io::ReadBuf, time::Instant};

use super::{carrier::Carrier, finish::Finish};

/// Datagrams have no congestion control, so a client has only this much weight out at a node. The answers
/// then fit a socket's default buffer, unless most are large. More takes a connection.
const WINDOW: usize = 256;
/// With its headers, this fits the 576 bytes that every path must carry.
const SHORT_BYTES: usize = 480;
/// The most that are read before other connections and callers get a turn.
const READ_AT_ONCE: usize = 256;
/// While UDP is blocked, one in this many chances to probe is taken.
const RAREST_PROBES: u32 = 32;
/// A NAT that changes the client's address more often than this would have it do nothing but prove the next.
const MOST_MOVES: (u8, Duration) = (4, Duration::from_secs(10));

pub(super) struct Path {
    session: Session,
    carrier: Carrier,
    /// Once a full datagram has gone each way.
    token: Option<u64>,
    /// For a short while, if it was opened in datagrams.
    pub finish: Option<Box<Finish>>,
    /// Whether the node may keep it after its connection, if any.
    owes_bye: bool,
    /// How many new tokens have come, and since when.
    moves: (u8, Instant),
    chances: u32,
    /// In the order first sent.
    asked: Vec<Asked>,
    /// The id of the last request for a lease. Its call outlasts any other's, and may yet repeat it.
    pub renewal: Option<u64>,
    /// Frames for the next flush.
    outbox: Vec<u8>,
    heard: Instant,
}

struct Asked {
    id: u64,
    frame: Vec<u8>,
    weight: usize,
    is_write: bool,
    sent: Instant,
}

impl Asked {
    /// † Only its call may send a write again, since only the call can note that its outcome is then in doubt.
    fn may_be_copied(&self) -> bool {
        !self.is_write
    }
}

/// About what its answer costs the network. `None` if it needs a connection.
pub(super) fn weight(request: &Request<'_>, frame_bytes: usize) -> Option<usize> {
    let answer = match request {
        _ if frame_bytes > datagram::MAX_MESSAGE_BYTES => return None,
        Request::Watch { .. } | Request::Cancel | Request::Clock { .. } => return None,
        Request::Derive(_) | Request::Ping | Request::Write { .. } => 1,
        Request::List { .. } | Request::Query(_) => 32,
        _ => 8,
    };
    Some(answer + 4 * (frame_bytes / DATAGRAM_BYTES))
}

impl Path {
    pub fn new(exported: &Exported, carrier: Carrier) -> Self {
        Self {
            session: Session::new(exported, Side::Client),
            carrier,
            token: None,
            finish: None,
            owes_bye: false,
            moves: (0, Instant::now()),
            chances: 0,
            asked: Vec::new(),
            renewal: None,
            outbox: Vec::new(),
            heard: Instant::now(),
        }
    }

    pub fn is_proven(&self) -> bool {
        self.token.is_some()
    }

    pub fn is_waiting(&self) -> bool {
        self.asked.iter().any(|it| it.sent.elapsed() < DEADLINE)
    }

    pub fn heard(&self) -> Instant {
        self.heard
    }

    /// Takes ever fewer of its chances. Returns whether this was the first.
    pub fn probe(&mut self) -> io::Result<bool> {
        (self.chances, self.owes_bye) = (self.chances + 1, true);
        if self.chances.is_power_of_two() || self.chances.is_multiple_of(RAREST_PROBES) {
            self.send_token(0, DATAGRAM_BYTES)?;
        }
        Ok(self.chances == 1)
    }

    /// Returns whether it had room.
    pub fn ask(&mut self, id: u64, frame: &[u8], weight: usize, is_write: bool) -> bool {
        let sent = Instant::now();
        let is_open = |it: &Asked| sent < it.sent + DEADLINE || Some(it.id) == self.renewal;
        (self.asked).retain(|asked| asked.id != id && is_open(asked));
        let has_room = self.asked.iter().map(|it| it.weight).sum::<usize>() + weight <= WINDOW;
        if has_room {
            self.outbox.extend_from_slice(frame);
            self.asked.push(Asked {
                id,
                frame: frame.into(),
                weight,
                is_write,
                sent,
            });
        }
        has_room
    }

    /// When this request was last sent, if it has had no reply.
    pub fn sent(&self, id: u64) -> Option<Instant> {
        let asked = self.asked.iter().find(|asked| asked.id == id);
        asked.map(|asked| asked.sent)
    }

    pub fn is_long(&self, id: u64) -> bool {
        (self.asked.iter()).any(|asked| asked.id == id && asked.frame.len() > SHORT_BYTES)
    }

    /// For how long the node has said nothing, although it was asked.
    pub fn silence(&self, now: Instant) -> Duration {
        let sent = self.asked.iter().map(|asked| asked.sent);
        let first = sent.filter(|&sent| sent >= self.heard).min();
        first.map_or(Duration::ZERO, |first| now - first)
    }

    pub fn repeat(&mut self, id: u64, now: Instant) {
        if let Some(asked) = self.asked.iter_mut().find(|asked| asked.id == id) {
            self.outbox.extend_from_slice(&asked.frame);
            asked.sent = now;
        }
    }

    /// Moves a request to a connection's outbox.
    pub fn hand_over(&mut self, id: u64, outbox: &mut Vec<u8>) {
        let asked = self.asked.extract_if(.., |asked| asked.id == id);
        outbox.extend(asked.flat_map(|asked| asked.frame));
    }

    /// Likewise all that it has sent since it last heard from the node.
    pub fn hand_over_unheard(&mut self, outbox: &mut Vec<u8>) {
        let is_moved = |asked: &mut Asked| asked.may_be_copied() && asked.sent >= self.heard;
        let asked = self.asked.extract_if(.., is_moved);
        outbox.extend(asked.flat_map(|asked| asked.frame));
    }

    pub fn hand_over_all(&mut self, outbox: &mut Vec<u8>) {
        outbox.extend(self.asked.drain(..).flat_map(|asked| asked.frame));
    }

    /// Whether its node has yet to let it in.
    pub fn is_unopened(&self) -> bool {
        self.finish.as_ref().is_some_and(|it| !it.is_greeted)
    }

    pub fn has_datagram(&self) -> bool {
        !self.outbox.is_empty()
    }

    pub fn is_loading(&self) -> bool {
        (1..DATAGRAM_BYTES * 3 / 4).contains(&self.outbox.len())
    }

    pub fn flush(&mut self) -> io::Result<()> {
        let mut frames = std::mem::take(&mut self.outbox);
        if let Some(finish) = &mut self.finish {
            finish.send(&mut frames, &mut self.carrier)?;
        }
        let is_first = self.is_unopened();
        datagram::pack(&frames).try_for_each(|message| match message {
            Message::Frames(frames) if is_first => self.send(&Message::First(frames)),
            message => self.send(&message),
        })
    }

    /// Appends whole frames to `replies`, and requests that need a connection to `outbox`. Ready means that
    /// there may be more. It fails with `Unsupported` if its opening is declined.
    pub fn poll_read(
        &mut self,
        cx: &mut Context<'_>,
        replies: &mut Vec<u8>,
        outbox: &mut Vec<u8>,
    ) -> Poll<io::Result<()>> {
        let mut buffer = [std::mem::MaybeUninit::uninit(); DATAGRAM_BYTES];
        for _ in 0..READ_AT_ONCE {
            let mut datagram = ReadBuf::uninit(&mut buffer);
            std::task::ready!(self.carrier.poll_receive(cx, &mut datagram))?;
            (self.finish)
                .take_if(|it| it.is_greeted && it.ruling.is_none() && it.ends <= Instant::now());
            // As with TCP, whoever sees the traffic can end it.
            let is_reset = datagram.filled() == datagram::reset(self.session.id);
            match self.finish.as_deref_mut() {
                Some(finish) if is_reset && Instant::now() < finish.ends => finish.was_reset = true,
                _ if is_reset => return Poll::Ready(Err(io::ErrorKind::ConnectionReset.into())),
                _ => {}
            }
            if (self.finish.as_mut()).is_some_and(|it| it.is_declined_by(datagram.filled())) {
                return Poll::Ready(Err(io::ErrorKind::Unsupported.into()));
            }
            if let Ok(message) = self.session.open(datagram.filled_mut()) {
                self.take(message, replies, outbox)?;
            }
            if let Some(finish) = &mut self.finish
                && finish.is_greeted
                && std::mem::take(&mut finish.was_reset)
            {
                self.repeat_all();
            }
        }
        Poll::Ready(Ok(()))
    }

    fn take(
        &mut self,
        message: Message<'_>,
        replies: &mut Vec<u8>,
        outbox: &mut Vec<u8>,
    ) -> io::Result<()> {
        match message {
            Message::Frames(frames) => {
                self.owes_bye = true;
                if self.finish.as_mut().is_some_and(|it| !it.admits(&frames)) {
                    return Ok(());
                }
                let mut rest = &frames[..];
                while let Some((id, length)) = frames::outline(rest) {
                    self.asked.retain(|asked| asked.id != id);
                    replies.extend_from_slice(&rest[..length]);
                    rest = &rest[length..];
                }
            }
            Message::Ruling(ruling) => {
                if let Some(pleader) = self.finish.as_mut().and_then(|it| it.ruling.take()) {
                    _ = pleader.send(ruling.into());
                }
                return Ok(());
            }
            Message::Token { token, .. } => self.prove(token)?,
            Message::TooLong(id) => self.hand_over(id, outbox),
            Message::Bye => return Err(io::ErrorKind::UnexpectedEof.into()),
            Message::First(_) => {}
        }
        self.heard = Instant::now();
        Ok(())
    }

    fn repeat_all(&mut self) {
        let repeated = self.asked.iter().filter(|asked| asked.may_be_copied());
        self.outbox.extend(repeated.flat_map(|asked| &asked.frame));
    }

    /// A new token means a new address, and the node has dropped what came from there.
    fn prove(&mut self, token: u64) -> io::Result<()> {
        // The first in an opened session is likelier a sounding.
        let is_opened = self.owes_bye && self.chances == 0;
        if (self.token.replace(token)).map_or(!is_opened, |old| old != token) {
            if self.moves.1.elapsed() > MOST_MOVES.1 {
                self.moves = (0, Instant::now());
            }
            self.moves.0 += 1;
            if self.moves.0 > MOST_MOVES.0 {
                return Err(io::Error::other("this client's address keeps changing"));
            }
            self.repeat_all();
        }
        self.send_token(token, TOKEN_DATAGRAM_BYTES)
    }

    fn send_token(&mut self, token: u64, datagram_bytes: usize) -> io::Result<()> {
        self.send(&Message::Token {
            token,
            datagram_bytes,
        })
    }

    fn send(&mut self, message: &Message<'_>) -> io::Result<()> {
        if self.session.is_spent() {
            return Err(io::Error::other("the session's keys are used up"));
        }
        let mut datagrams = Vec::new();
        self.session.seal(message, &mut datagrams);
        self.carrier.send_all(&datagrams)
    }
}

impl Drop for Path {
    fn drop(&mut self) {
        if self.owes_bye {
            let _ = self.send(&Message::Bye);
        }
    }
}

#[cfg(test)]
mod tests;
