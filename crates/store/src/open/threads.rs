//! Spreading an open's work over the cores. The results don't depend on how many there are.

use std::{num::NonZero, thread};

use parking_lot::Mutex;

/// A start that took every core of a large machine would starve its neighbours for little gain.
const MAX_THREADS: usize = 8;

#[derive(Clone, Copy)]
pub(super) struct Threads(usize);

impl Threads {
    pub const ONE: Self = Self(1);

    pub fn available() -> Self {
        Self(
            thread::available_parallelism()
                .map_or(1, NonZero::get)
                .min(MAX_THREADS),
        )
    }

    /// The results are in the items' order.
    pub fn map<T: Send, R: Send>(self, items: Vec<T>, work: impl Fn(T) -> R + Sync) -> Vec<R> {
        let helpers = self.0.min(items.len()).saturating_sub(1);
        let (queue, done) = (
            Mutex::new(items.into_iter().enumerate()),
            Mutex::new(Vec::new()),
        );
        let next = || queue.lock().next();
        let run = || {
            while let Some((at, item)) = next() {
                let result = work(item);
                done.lock().push((at, result));
            }
        };
        thread::scope(|scope| {
            // If no thread can be had, this one does it all.
            (0..helpers).for_each(|_| drop(thread::Builder::new().spawn_scoped(scope, run)));
            run();
        });
        let mut done = done.into_inner();
        done.sort_unstable_by_key(|(at, _)| *at);
        done.into_iter().map(|(_, result)| result).collect()
    }
}
