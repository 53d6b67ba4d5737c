//! Answers that wait for the client's window. A shut window is no stalled socket, so it needs a timer of its own.

use std::{
    pin::Pin,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::Context,
};

use bytes::{Buf, Bytes};
use h2::{Reason, SendStream};
use kedge_service::Held;
use parking_lot::Mutex;
use tokio::time::{Instant, Sleep, sleep};

use crate::socket::STALL_TIMEOUT;

/// Part of an answer, which counts in its app's memory until it has been sent.
pub struct Unsent {
    bytes: Bytes,
    _held: Option<Held>,
    has_moved: Option<Arc<AtomicBool>>,
}

/// One connection's.
#[derive(Default)]
pub struct Unread(Mutex<Vec<Waiting>>);

struct Waiting {
    stream: SendStream<Unsent>,
    has_moved: Weak<AtomicBool>,
    moved_at: Instant,
}

impl Unsent {
    pub fn new(bytes: Bytes, _held: Option<Held>) -> Self {
        Self {
            bytes,
            _held,
            has_moved: None,
        }
    }
}

impl Unread {
    /// Ends the stream with this answer, or resets it.
    pub fn send(
        &self,
        mut stream: SendStream<Unsent>,
        mut answer: Unsent,
    ) -> Result<(), h2::Error> {
        stream.reserve_capacity(answer.bytes.len());
        if stream.capacity() >= answer.bytes.len() {
            return stream.send_data(answer, true);
        }
        // Without memory, only a client that lets an answer leave at once gets it.
        if answer._held.is_none() {
            stream.send_reset(Reason::ENHANCE_YOUR_CALM);
            return Ok(());
        }
        let has_moved = Arc::downgrade(answer.has_moved.insert(Arc::default()));
        stream.send_data(answer, true)?;
        self.0.lock().push(Waiting {
            stream,
            has_moved,
            moved_at: Instant::now(),
        });
        Ok(())
    }

    /// Resets each stream of whose answer nothing has left for too long.
    pub fn poll(&self, timer: &mut Option<Pin<Box<Sleep>>>, cx: &mut Context<'_>) {
        let mut waiting = self.0.lock();
        waiting.retain(|it| it.has_moved.strong_count() > 0);
        while !waiting.is_empty() {
            let look = timer.get_or_insert_with(|| Box::pin(sleep(STALL_TIMEOUT / 10)));
            if look.as_mut().poll(cx).is_pending() {
                return;
            }
            *timer = None;
            waiting.retain_mut(Waiting::goes_on);
        }
    }
}

impl Waiting {
    fn goes_on(&mut self) -> bool {
        if (self.has_moved.upgrade()).is_some_and(|it| it.swap(false, Relaxed)) {
            self.moved_at = Instant::now();
        }
        let goes_on = self.moved_at.elapsed() < STALL_TIMEOUT;
        if !goes_on {
            self.stream.send_reset(Reason::CANCEL);
        }
        goes_on
    }
}

impl Buf for Unsent {
    fn remaining(&self) -> usize {
        self.bytes.len()
    }

    fn chunk(&self) -> &[u8] {
        &self.bytes
    }

    fn advance(&mut self, count: usize) {
        self.bytes.advance(count);
        if let Some(has_moved) = &self.has_moved {
            has_moved.store(true, Relaxed);
        }
    }
}
