//! A way out of a machine that fills while its cores have room: one queue for both directions, first come, first served.
//!
//! It only works out when a core of its own would have finished each packet, so it needs none.

use std::collections::VecDeque;
use std::fmt;
use std::time::{Duration, Instant};

use crate::workload;

pub struct Tunnel<T> {
    size: workload::Tunnel,
    /// With when each has passed.
    queue: VecDeque<(Instant, T)>,
}

/// What came to one tunnel in some stretch of time.
#[derive(Default)]
pub struct Passed {
    pub datagrams_in: u64,
    pub datagrams_out: u64,
    pub tcp: u64,
    /// They are among the TCP packets too.
    pub dials: u64,
    pub lost: u64,
    pub longest_wait: Duration,
}

impl Passed {
    pub const NAMES: &str = "datagrams_in,datagrams_out,tcp,dials,lost,longest_wait_ms";
}

impl fmt::Display for Passed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (came, left) = (self.datagrams_in, self.datagrams_out);
        let (tcp, dials, lost) = (self.tcp, self.dials, self.lost);
        let wait = self.longest_wait.as_millis();
        write!(f, "{came},{left},{tcp},{dials},{lost},{wait}")
    }
}

impl<T> Tunnel<T> {
    pub fn new(size: workload::Tunnel) -> Self {
        let queue = VecDeque::new();
        Self { size, queue }
    }

    /// Returns how long the packet will take, or gives it back if there is no room.
    pub fn enter(&mut self, packet: T, now: Instant) -> Result<Duration, T> {
        let passed = self.queue.partition_point(|(at, _)| *at <= now);
        if self.queue.len() - passed >= self.size.packets.get() {
            return Err(packet);
        }
        let free_at = self.queue.back().map_or(now, |(at, _)| now.max(*at));
        let passes_at = free_at + Duration::from_micros(self.size.us.into());
        self.queue.push_back((passes_at, packet));
        Ok(passes_at - now)
    }

    pub fn leave(&mut self, now: Instant) -> Option<T> {
        Some(self.queue.pop_front_if(|(at, _)| *at <= now)?.1)
    }
}

#[test]
fn it_passes_packets_at_its_pace_and_loses_those_that_find_it_full() {
    let mut tunnel = Tunnel::new(toml::from_str("us = 1000\npackets = 3").unwrap());
    let (now, ms) = (Instant::now(), Duration::from_millis(1));
    let entered = [1, 2, 3, 4].map(|it| tunnel.enter(it, now));
    assert_eq!(entered, [Ok(ms), Ok(2 * ms), Ok(3 * ms), Err(4)]);
    assert_eq!(tunnel.enter(5, now + ms), Ok(3 * ms));
    let left = [0, 2, 2, 2, 4, 4].map(|after| tunnel.leave(now + after * ms));
    assert_eq!(left, [None, Some(1), Some(2), None, Some(3), Some(5)]);
}
