//! How many writes a client has out once the cluster has refused one as overloaded.
//!
//! A refusal costs a node a good part of what a write does, so callers that try again at once would
//! crowd out the writes that fit. The excess waits here instead, briefly, and is refused here.

use std::{collections::VecDeque, time::Duration};

use tokio::time::Instant;

use super::call::Call;

/// How long a write waits for its turn.
const HOLD: Duration = Duration::from_millis(100);
/// The limit is lifted this long after the last refusal. Nodes tell HTTP clients the same.
const CALM: Duration = Duration::from_secs(1);
/// The least after a write that got in, or a client that lost a flood's first burst would starve for seconds.
const RESUMED_LIMIT: f32 = 32.0;
const GROWTH: f32 = 0.25;

#[derive(Default)]
pub(super) struct Throttle {
    out: usize,
    /// Falls by one with each refusal, and rises by [`GROWTH`] with each other result. Nodes refuse
    /// their greediest clients first, which evens the limits out.
    limit: f32,
    until: Option<Instant>,
    /// Oldest first, each with the end of its wait. They count towards the driver's bound on calls.
    held: VecDeque<(Instant, Call)>,
}

pub(super) enum Turn {
    Go(Call),
    Refused(Call),
}

impl Throttle {
    pub fn push(&mut self, write: Call, now: Instant) {
        self.held.push_back((now + HOLD, write));
    }

    /// The next write that has waited long enough. One that goes must be reported to [`Self::ended`].
    pub fn pop(&mut self, now: Instant) -> Option<Turn> {
        if !self.is_limited(now) || self.out < self.limit as usize {
            let (_, write) = self.held.pop_front()?;
            self.out += 1;
            return Some(Turn::Go(write));
        }
        let (_, write) = self.held.pop_front_if(|(until, _)| *until <= now)?;
        Some(Turn::Refused(write))
    }

    pub fn ended(&mut self, overloaded: bool, now: Instant) {
        self.out -= 1;
        if overloaded {
            let lower = match self.is_limited(now) {
                true => self.limit - 1.0,
                false => self.out as f32,
            };
            (self.limit, self.until) = (lower.max(1.0), Some(now + CALM));
        } else if self.is_limited(now) {
            self.limit = RESUMED_LIMIT.max(self.limit + GROWTH);
        }
    }

    pub fn held(&self) -> usize {
        self.held.len()
    }

    pub fn due(&self) -> Option<Instant> {
        self.held.front().map(|(until, _)| *until)
    }

    fn is_limited(&self, now: Instant) -> bool {
        self.until.is_some_and(|until| now < until)
    }
}
