//! Frees old policies on a thread of its own, since that can take a protocol's tens of milliseconds.

use std::{
    any::Any,
    sync::{Arc, LazyLock, mpsc},
    thread,
    time::Duration,
};

type Value = Arc<dyn Any + Send + Sync>;

const CHECK_EVERY: Duration = Duration::from_millis(200);

static QUEUE: LazyLock<mpsc::Sender<Value>> = LazyLock::new(|| {
    let (queue, values) = mpsc::channel();
    let thread = thread::Builder::new().name("discards".into());
    if let Err(error) = thread.spawn(|| outlast(values)) {
        tracing::warn!("cannot start the thread that frees old policies: {error}");
    }
    queue
});

/// Holds it until nothing else does.
pub(crate) fn free_aside(value: Value) {
    let _ = QUEUE.send(value);
}

fn outlast(values: mpsc::Receiver<Value>) {
    let mut held = Vec::<Value>::new();
    loop {
        if held.is_empty() {
            held.extend(values.recv());
        }
        thread::sleep(CHECK_EVERY);
        held.extend(values.try_iter());
        // Two handles of one value would keep each other.
        held.sort_unstable_by_key(|it| Arc::as_ptr(it).addr());
        held.dedup_by(|one, other| Arc::ptr_eq(one, other));
        held.retain(|it| Arc::strong_count(it) > 1);
    }
}

#[test]
fn a_value_is_freed_after_its_last_other_holder_even_if_it_is_given_twice() {
    struct Tells(mpsc::Sender<Option<String>>);
    impl Drop for Tells {
        fn drop(&mut self) {
            let _ = self.0.send(thread::current().name().map(Into::into));
        }
    }
    let (sender, freed_by) = mpsc::channel();
    let value = Arc::new(Tells(sender));
    (0..2).for_each(|_| free_aside(value.clone()));
    assert!(freed_by.recv_timeout(2 * CHECK_EVERY).is_err());
    drop(value);
    let thread = freed_by.recv_timeout(Duration::from_secs(60));
    assert_eq!(thread, Ok(Some("discards".into())));
}
