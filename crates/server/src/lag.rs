//! Measures this process's [lag](kedge_core::lag).
//!
//! Wake-ups are timed on a thread that only sleeps, and syncs on the thread that makes them. On the protocol's
//! thread they would include its own work, and every busy sequencer or leader would look starved.

use std::{
    sync::{LazyLock, Mutex, PoisonError},
    thread,
    time::{Duration, Instant},
};

use kedge_core::lag::{LagMeter, PROBE_PERIOD};

static METER: LazyLock<(Instant, Mutex<LagMeter>)> = LazyLock::new(|| {
    if let Err(error) = thread::Builder::new().name("lag".into()).spawn(probe) {
        tracing::warn!("cannot measure how slow this machine is: {error}");
    }
    (Instant::now(), Mutex::default())
});

pub(crate) fn current() -> Duration {
    with_meter(|meter, _| meter.lag())
}

pub(crate) fn time_sync<T>(sync: impl FnOnce() -> T) -> T {
    with_meter(LagMeter::on_sync_began);
    let done = sync();
    with_meter(LagMeter::on_sync_ended);
    done
}

fn probe() {
    loop {
        let pause = rand::random_range(PROBE_PERIOD / 2..PROBE_PERIOD * 3 / 2);
        let due = Instant::now() + pause;
        thread::sleep(pause);
        let late = due.elapsed();
        with_meter(|meter, now| meter.on_wake(late, now));
    }
}

fn with_meter<T>(act: impl FnOnce(&mut LagMeter, Duration) -> T) -> T {
    let (began, meter) = &*METER;
    let mut meter = meter.lock().unwrap_or_else(PoisonError::into_inner);
    act(&mut meter, began.elapsed())
}
