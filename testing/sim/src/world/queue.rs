//! Events in the order of their time, and among equals in the order of their making.

use std::{cmp::Reverse, collections::BinaryHeap, time::Duration};

pub(crate) struct Queue<T> {
    order: BinaryHeap<Reverse<(u64, u64, usize)>>,
    events: Vec<Option<T>>,
    free: Vec<usize>,
    pub pushed: u64,
}

impl<T> Queue<T> {
    pub fn new() -> Self {
        Self {
            order: BinaryHeap::new(),
            events: Vec::new(),
            free: Vec::new(),
            pushed: 0,
        }
    }

    pub fn push(&mut self, at: Duration, event: T) {
        let place = self.free.pop().unwrap_or_else(|| {
            self.events.push(None);
            self.events.len() - 1
        });
        self.events[place] = Some(event);
        self.pushed += 1;
        (self.order).push(Reverse((at.as_nanos() as u64, self.pushed, place)));
    }

    /// The first event, unless it is after `limit`.
    pub fn pop(&mut self, limit: Duration) -> Option<(Duration, T)> {
        let &Reverse((at, _, place)) = self.order.peek()?;
        let at = Some(Duration::from_nanos(at)).filter(|at| *at <= limit)?;
        self.order.pop();
        self.free.push(place);
        Some((at, self.events[place].take()?))
    }
}
