//! Polling a task again at once when it has woken itself.
//!
//! hyper wakes a connection's own task whenever a body is read. Tokio would come back to it after
//! every other connection, with a cold cache, and find nothing to do.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU8, Ordering::SeqCst},
    },
    task::{Context, Poll, Wake, Waker},
};

const IDLE: u8 = 0;
const POLLING: u8 = 1;
const WOKEN: u8 = 2;

struct Relay {
    state: AtomicU8,
    task: Waker,
}

/// Polls twice at most each time, so a connection that is always ready still gives way to others.
pub async fn settled<T>(mut poll: impl FnMut(&mut Context<'_>) -> Poll<T>) -> T {
    let mut known: Option<(Arc<Relay>, Waker)> = None;
    std::future::poll_fn(|cx| {
        known.take_if(|(relay, _)| !relay.task.will_wake(cx.waker()));
        let (relay, waker) = known.get_or_insert_with(|| {
            let (state, task) = (IDLE.into(), cx.waker().clone());
            let relay = Arc::new(Relay { state, task });
            (relay.clone(), relay.into())
        });
        let cx = &mut Context::from_waker(waker);
        relay.state.store(POLLING, SeqCst);
        let polled = poll(cx);
        match relay.state.swap(IDLE, SeqCst) {
            WOKEN if polled.is_pending() => poll(cx),
            _ => polled,
        }
    })
    .await
}

impl Wake for Relay {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if self.state.compare_exchange(POLLING, WOKEN, SeqCst, SeqCst) == Err(IDLE) {
            self.task.wake_by_ref();
        }
    }
}
