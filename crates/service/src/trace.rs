//! Which request is running, and what it waits for. Both are kept beside its future, so that no step has to pass them on.

use std::{cell::Cell, task::Poll};

use kedge_core::trace::{Phase, RequestId, Spent};
use tokio::time::Instant;

use crate::turns::Step;

tokio::task_local! {
    /// Only a request with an id has one.
    static TRACE: (RequestId, Cell<Spent>);
}

thread_local! {
    static PHASE: Cell<Phase> = const { Cell::new(Phase::Work) };
}

/// Gives this id to the audit records of the request that `work` makes, and says where its time went.
pub fn traced<T>(id: RequestId, work: impl Future<Output = T>) -> impl Future<Output = (T, Spent)> {
    let work = async { (work.await, TRACE.with(|it| it.1.get())) };
    TRACE.scope((id, Cell::default()), work)
}

pub(crate) fn request_id() -> Option<RequestId> {
    TRACE.try_with(|it| it.0.clone()).ok()
}

/// The running request's time counts as this phase, until it enters another.
pub(crate) fn enter(phase: Phase) {
    PHASE.set(phase);
}

/// Goes by the times that each [`Step`] has anyway, and never reads the clock.
pub(crate) struct Stopwatch {
    pub spent: Spent,
    pub counted_to: Instant,
    phase: Phase,
}

impl Stopwatch {
    /// It has been in this phase so far.
    pub fn new(arrived: Instant, phase: Phase) -> Self {
        Self {
            spent: Spent::default(),
            counted_to: arrived,
            phase,
        }
    }

    pub fn poll<T>(&mut self, poll: impl FnOnce() -> Poll<T>) -> Poll<T> {
        self.catch_up();
        PHASE.set(self.phase);
        let polled = poll();
        self.phase = PHASE.get();
        if polled.is_ready() {
            let _ = TRACE.try_with(|it| it.1.set(self.spent));
        }
        polled
    }

    pub fn catch_up(&mut self) {
        let Step { woken, began, .. } = Step::current();
        for (phase, end) in [(self.phase, woken), (Phase::Queue, began)] {
            if end > self.counted_to {
                self.spent.add(phase, end - self.counted_to);
                self.counted_to = end;
            }
        }
    }
}
