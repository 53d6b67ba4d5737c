//! A way out of a machine that fills while its cores have room: one queue for both directions, first come, first served.
//!
//! It only works out when a core of its own would have finished each packet, so it needs none.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use crate::workload;

pub struct Tunnel<T> {
    size: workload::Tunnel,
    /// With when each has passed.
    queue: VecDeque<(Instant, T)>,
}

impl<T> Tunnel<T> {
    pub fn new(size: workload::Tunnel) -> Self {
        let queue = VecDeque::new();
        Self { size, queue }
    }

    /// Gives the packet back if it has no room.
    pub fn enter(&mut self, packet: T, now: Instant) -> Result<(), T> {
        let passed = self.queue.partition_point(|(at, _)| *at <= now);
        if self.queue.len() - passed >= self.size.packets.get() {
            return Err(packet);
        }
        let free_at = self.queue.back().map_or(now, |(at, _)| now.max(*at));
        let passes_at = free_at + Duration::from_micros(self.size.us.into());
        self.queue.push_back((passes_at, packet));
        Ok(())
    }

    pub fn leave(&mut self, now: Instant) -> Option<T> {
        Some(self.queue.pop_front_if(|(at, _)| *at <= now)?.1)
    }
}

#[test]
fn it_passes_packets_at_its_pace_and_loses_those_that_find_it_full() {
    let (us, packets, now) = (1000, 3.try_into().unwrap(), Instant::now());
    let (mut tunnel, ms) = (
        Tunnel::new(workload::Tunnel { us, packets }),
        Duration::from_millis(1),
    );
    let entered = [1, 2, 3, 4].map(|it| tunnel.enter(it, now));
    assert_eq!(entered, [Ok(()), Ok(()), Ok(()), Err(4)]);
    assert_eq!(tunnel.enter(5, now + ms), Ok(()));
    let left = [0, 2, 2, 2, 4, 4].map(|after| tunnel.leave(now + after * ms));
    assert_eq!(left, [None, Some(1), Some(2), None, Some(3), Some(5)]);
}
