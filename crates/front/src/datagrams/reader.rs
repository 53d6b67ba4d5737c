//! Which threads read datagrams, and when.
//!
//! Waking a thread costs more than a derive. So one thread reads for as long as it keeps up, and only glances
//! at its socket while datagrams come steadily. When it falls behind, others open sockets on the same
//! port, and the kernel spreads the senders over them.

use std::{io, time::Duration};

use kedge_service::turns::{self, Step};
use tokio::{
    io::Interest,
    time::{Instant, sleep},
};

use super::{
    Datagrams,
    socket::{Batch, Socket},
};

/// Datagrams a second from which a glance each millisecond wakes a thread less often than they would.
const STEADY_RATE: f32 = 1500.0;
const COUNTED_OVER: Duration = Duration::from_millis(50);
/// A thread is behind if its queue was never shorter than this while it counted.
pub const BEHIND: Duration = Duration::from_millis(1);
/// A helper leaves once it has had under this many datagrams a second, and has not been behind, for this long.
const SLACK: (f32, Duration) = (10_000.0, Duration::from_secs(5));

/// What one thread has read lately.
struct Traffic {
    since: Instant,
    datagrams: usize,
    least_queue: Duration,
    is_steady: bool,
    needed_at: Instant,
}

impl Datagrams {
    pub(super) async fn read_first(&self) {
        self.read(&self.port.socket, false).await;
    }

    pub(super) async fn help(&self) {
        loop {
            self.port.is_behind.notified().await;
            if let Ok(socket) = self.port.socket.sibling() {
                self.read(&socket, true).await;
            }
        }
    }

    async fn read(&self, socket: &Socket, may_leave: bool) {
        let (mut batch, mut watched, mut traffic) =
            (Batch::new(), socket.watch().ok(), Traffic::new());
        loop {
            match &watched {
                Some(watched) => drop(watched.readable().await),
                // Timers round up, so this ends at their next tick.
                None => sleep(Duration::from_nanos(1)).await,
            }
            while !self.read_batch(socket, &mut batch, &mut traffic) {
                turns::pause().await;
            }
            if may_leave && Step::current().began > traffic.needed_at + SLACK.1 {
                return;
            }
            if let Some(watched) = &watched {
                let emptied = || Err::<(), _>(io::ErrorKind::WouldBlock.into());
                let _ = watched.try_io(Interest::READABLE, emptied);
            }
            watched = match traffic.is_steady {
                true => None,
                false => watched.or_else(|| socket.watch().ok()),
            };
            turns::pause().await;
        }
    }

    /// Returns whether it has emptied the socket.
    fn read_batch(&self, socket: &Socket, batch: &mut Batch, traffic: &mut Traffic) -> bool {
        let is_empty = socket.receive(batch);
        let (step, waited) = (Step::current(), batch.waited());
        let queue = match is_empty {
            true => step.began.saturating_duration_since(step.woken),
            false => waited,
        };
        traffic.datagrams += batch.count;
        traffic.least_queue = traffic
            .least_queue
            .min(queue.max(self.lane.strangers.turns().queue()));
        let passed = step.began.saturating_duration_since(traffic.since);
        if passed >= COUNTED_OVER {
            let (rate, is_behind) = (
                traffic.datagrams as f32 / passed.as_secs_f32(),
                traffic.least_queue >= BEHIND,
            );
            if is_behind {
                self.port.is_behind.notify_one();
            }
            *traffic = Traffic {
                is_steady: rate >= STEADY_RATE && super::beat::is_crowd(&self.lane),
                needed_at: if is_behind || rate >= SLACK.0 {
                    step.began
                } else {
                    traffic.needed_at
                },
                ..Traffic::new()
            };
        }
        self.take_all(batch, waited);
        is_empty
    }
}

impl Traffic {
    fn new() -> Self {
        let now = Step::current().began;
        Self {
            since: now,
            datagrams: 0,
            least_queue: Duration::MAX,
            is_steady: false,
            needed_at: now,
        }
    }
}
