//! A connection *rests* when its stream is closed, and its requests go in datagrams.
//!
//! Invariants: while it has a stream, all new requests go there. It rests only on a path that has been
//! proven. The outbox of one that rests holds what waits for a new stream.

use std::{
    io,
    task::{Context, Poll},
    time::Duration,
};

use kedge_core::frames::{self, Request, RequestFrame};
use tokio::time::Instant;

use super::{Connection, path};

/// A stream that some request has needed is kept for this long. Its pings cost as much as a handshake by then.
const LINGER: Duration = Duration::from_secs(30);

/// Why a connection that rests should get a stream, although no request waits for one.
#[derive(Clone, Copy)]
pub(crate) enum Waking {
    Busy,
    /// Datagrams may no longer get through. It lapses if one comes after this.
    Doubted(Instant),
}

impl Connection {
    pub fn send(&mut self, frame: &RequestFrame<'_>) {
        let start = self.outbox.len();
        frames::encode(frame, &mut self.outbox);
        let bytes = &self.outbox[start..];
        let is_write = matches!(frame.request, Request::Write { .. });
        if let (Request::Lease { .. }, Some(path)) = (&frame.request, &mut self.path) {
            path.renewal = Some(frame.id);
        }
        match (path::weight(&frame.request, bytes.len()), &mut self.path) {
            (Some(_), _) if self.stream.is_some() => {}
            (Some(weight), Some(path)) => match path.ask(frame.id, bytes, weight, is_write) {
                true => self.outbox.truncate(start),
                false => self.keep_stream(),
            },
            _ => self.keep_stream(),
        }
        if is_write && self.is_resting() && self.outbox.len() > start {
            self.unsent_writes.push(frame.id);
        }
    }

    pub fn keep_stream(&mut self) {
        self.needed = Some(Instant::now());
    }

    /// Whether a datagram is about to leave that has room for another request.
    pub fn is_loading(&self) -> bool {
        self.is_resting() && self.path.as_ref().is_some_and(path::Path::is_loading)
    }

    pub fn has_datagram(&self) -> bool {
        self.path.as_ref().is_some_and(path::Path::has_datagram)
    }

    /// Whether its node has welcomed it, and has not been heard in the session.
    pub fn is_unopened(&self) -> bool {
        self.is_resting() && self.path.as_ref().is_some_and(path::Path::is_unopened)
    }

    pub fn is_resting(&self) -> bool {
        self.stream.is_none()
    }

    /// One step towards rest. `is_idle` if nothing is awaited from it. Returns whether the next step may follow soon.
    pub fn settle(&mut self, is_idle: bool, now: Instant) -> bool {
        if self.is_resting() || self.needed.is_some_and(|needed| now < needed + LINGER) {
            return false;
        }
        match self.offered.as_mut().filter(|_| self.has_answered) {
            Some(path) if !path.is_proven() => path.probe().unwrap_or_else(|_| {
                self.offered = None;
                false
            }),
            Some(_) if is_idle && self.inbox.is_empty() && self.outbox.is_empty() => {
                (self.stream, self.path) = (None, self.offered.take());
                self.shrink();
                false
            }
            _ => false,
        }
    }

    pub fn wake(&mut self, why: Waking) {
        self.waking = self.is_resting().then_some(why);
    }

    pub fn wants_stream(&self) -> bool {
        let is_waking = match (self.waking, &self.path) {
            (Some(Waking::Doubted(since)), Some(path)) => path.heard() <= since,
            (waking, _) => waking.is_some(),
        };
        self.is_resting() && (is_waking || !self.outbox.is_empty())
    }

    /// Takes the stream of a new connection to the same process. Its own path still brings what is owed.
    pub fn attach(&mut self, new: Self) {
        (self.stream, self.offered, self.waking) = (new.stream, new.offered, None);
        self.has_answered = new.has_answered;
        // † They leave now, so their outcome is unknown if the link is lost.
        self.unsent_writes = Vec::new();
        if let Some(path) = &mut self.path {
            path.hand_over_unheard(&mut self.outbox);
        }
    }

    /// Returns whether it can go on resting.
    pub fn do_without_stream(&mut self) -> bool {
        self.waking = None;
        self.outbox.is_empty() && self.path.is_some()
    }

    /// When a request that may have been lost was last sent.
    pub fn may_have_lost(&self, id: u64) -> Option<Instant> {
        self.path.as_ref()?.sent(id)
    }

    pub fn repeat(&mut self, id: u64, now: Instant) {
        match &mut self.path {
            Some(path) if self.stream.is_some() => path.hand_over(id, &mut self.outbox),
            Some(path) => path.repeat(id, now),
            None => {}
        }
    }

    /// Whether this request, which may have been lost, filled most of a datagram or more.
    pub fn is_long(&self, id: u64) -> bool {
        self.path.as_ref().is_some_and(|path| path.is_long(id))
    }

    /// Sends it again on a stream, which then stays until a new path has been proven.
    pub fn move_to_stream(&mut self, id: u64) {
        (self.path.iter_mut()).for_each(|path| path.hand_over(id, &mut self.outbox));
        self.keep_stream();
    }

    /// For how long requests in datagrams have had no reply at all.
    pub fn unheard(&self, now: Instant) -> Duration {
        let path = self.path.as_ref().filter(|_| self.is_resting());
        path.map_or(Duration::ZERO, |path| path.silence(now))
    }

    pub(super) fn poll_paths(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let (mut replies, unsent) = (Vec::new(), self.outbox.len());
        let mut poll = |path: &mut path::Path| path.poll_read(cx, &mut replies, &mut self.outbox);
        let offered = self.offered.as_mut().map_or(Poll::Pending, &mut poll);
        let read = self.path.as_mut().map_or(Poll::Pending, &mut poll);
        if self.outbox.len() > unsent {
            self.keep_stream();
        }
        // The inbox may end in a part of a frame.
        if !replies.is_empty() {
            self.inbox.splice(..0, replies);
        }
        match (offered, read) {
            (_, Poll::Ready(Err(error))) => Poll::Ready(self.lose_path(error)),
            (Poll::Pending, Poll::Pending) => Poll::Pending,
            (offered, _) => {
                self.offered
                    .take_if(|_| matches!(offered, Poll::Ready(Err(_))));
                Poll::Ready(Ok(()))
            }
        }
    }

    pub(super) fn flush_path(&mut self) -> io::Result<()> {
        let flushed = self.path.as_mut().map_or(Ok(()), path::Path::flush);
        flushed.or_else(|error| self.lose_path(error))
    }

    /// Fails unless it had no more use for it.
    fn lose_path(&mut self, error: io::Error) -> io::Result<()> {
        match self.path.take() {
            // No write is among its requests, since the node has not named the client's app.
            Some(mut path) if error.kind() == io::ErrorKind::Unsupported && path.is_unopened() => {
                path.hand_over_all(&mut self.outbox);
                (self.waking, self.is_declined) = (Some(Waking::Busy), true);
                Ok(())
            }
            Some(path) if self.is_resting() || path.is_waiting() => Err(error),
            _ => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::task::Waker;

    use kedge_core::ids::IncarnationId;
    use tokio::{
        io::{AsyncWriteExt, BufReader, duplex},
        sync::mpsc::unbounded_channel,
    };

    use super::{super::carrier::Carrier, *};
    use crate::surroundings::Post;

    #[tokio::test]
    async fn a_session_is_probed_only_once_its_node_has_answered_on_the_stream() {
        let ((to_node, mut sent), (_to_client, from_node)) =
            (unbounded_channel(), unbounded_channel());
        let (carrier, (ours, mut theirs)) =
            (Carrier::Simulated(Post { to_node, from_node }), duplex(8));
        let mut connection = Connection::new(IncarnationId([0; _]), Duration::ZERO);
        connection.stream = Some(Box::new(BufReader::new(ours)));
        connection.offered = Some(path::Path::new(&[1; _], carrier));
        connection.settle(true, Instant::now());
        assert!(sent.try_recv().is_err());
        theirs.write_all(&[0]).await.unwrap();
        let _ = connection.poll_read(&mut Context::from_waker(Waker::noop()));
        connection.settle(true, Instant::now());
        assert!(sent.try_recv().is_ok());
    }
}
