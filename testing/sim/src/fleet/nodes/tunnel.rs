//! A stand-in node's network, if that takes no time from its thread: one bounded queue for both directions.

use std::time::Duration;

use tokio::time::{Instant, sleep, sleep_until};

use super::Node;

/// TCP's shortest wait before it sends a packet again.
const RESENT_AFTER: Duration = Duration::from_millis(200);

pub struct Tunnel {
    pub each_packet: Duration,
    /// A packet that would wait for longer is lost.
    pub depth: Duration,
    /// Added each way, whatever the load.
    pub delay: Duration,
    free_at: Instant,
    counts: (u32, Duration),
}

impl Tunnel {
    pub fn new(each_packet: Duration, depth: Duration) -> Self {
        Self {
            each_packet,
            depth,
            delay: Duration::ZERO,
            free_at: Instant::now(),
            counts: Default::default(),
        }
    }

    /// As when its machine's host lends the cores to others.
    pub fn stop(&mut self, span: Duration) {
        self.free_at = self.free_at.max(Instant::now()) + span;
    }

    pub fn queue(&self) -> Duration {
        self.free_at.saturating_duration_since(Instant::now())
    }

    /// The packets since the last call, and their longest wait.
    pub fn take_counts(&mut self) -> (u32, Duration) {
        std::mem::take(&mut self.counts)
    }

    /// When they will have passed, unless they are lost.
    fn enter(&mut self, packets: u32) -> Option<Instant> {
        let now = Instant::now();
        (self.free_at < now + self.depth).then(|| {
            self.free_at = self.free_at.max(now) + self.each_packet * packets;
            self.counts = (self.counts.0 + packets, self.counts.1.max(self.free_at - now));
            self.free_at + self.delay
        })
    }
}

impl Node {
    pub(super) fn has_tunnel(&self) -> bool {
        self.tunnel.lock().unwrap().is_some()
    }

    /// Returns whether they have got through.
    pub(super) async fn pass(&self, packets: u32) -> bool {
        let entered = (self.tunnel.lock().unwrap().as_mut()).map(|it| it.enter(packets));
        if let Some(Some(passed_at)) = entered {
            sleep_until(passed_at).await;
        }
        entered != Some(None)
    }

    pub(super) async fn pass_in_stream(&self, packets: u32) {
        let mut wait = RESENT_AFTER;
        while !self.pass(packets).await {
            sleep(wait).await;
            wait *= 2;
        }
    }
}
