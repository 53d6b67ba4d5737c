//! Which request is running, and what it waits for. Both are kept beside its future, so that no step has to pass them on.

use std::{cell::Cell, task::Poll};

use kedge_core::trace::{Phase, RequestId, Spent};
use tokio::time::Instant;

use crate::turns::Step;

tokio::task_local! {
    /// With a place for each of the requests that wait as one. A lone request has it only if it has an id.
    static TRACE: (Vec<Option<RequestId>>, Cell<Spent>);
}

thread_local! {
    static PHASE: Cell<Phase> = const { Cell::new(Phase::Work) };
}

/// Gives these ids to the records of the requests that `work` makes, and says where their time went.
pub fn traced<T>(
    ids: Vec<Option<RequestId>>,
    work: impl Future<Output = T>,
) -> impl Future<Output = (T, Spent)> {
    let work = async { (work.await, TRACE.with(|it| it.1.get())) };
    TRACE.scope((ids, Cell::default()), work)
}

pub(crate) fn request_id() -> Option<RequestId> {
    id_at(0)
}

/// Those of all the running requests that have one.
pub(crate) fn request_ids() -> Vec<RequestId> {
    let ids = TRACE.try_with(|it| it.0.iter().flatten().cloned().collect());
    ids.unwrap_or_default()
}

/// Runs `record` as the request in this place alone.
pub(crate) fn single_out(place: usize, record: impl FnOnce()) {
    TRACE.sync_scope((vec![id_at(place)], Cell::default()), record);
}

fn id_at(place: usize) -> Option<RequestId> {
    TRACE.try_with(|it| it.0.get(place)?.clone()).ok()?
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
