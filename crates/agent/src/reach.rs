//! Whether callers can reach this agent. Its probes fail while they can't, and its log says why.

use std::{
    collections::BTreeMap,
    pin::pin,
    sync::LazyLock,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use prometheus_client::{metrics::counter::Counter, registry::Registry};
use tokio::time::timeout;

/// A new caller that waits for this long is late.
const PATIENCE: Duration = Duration::from_secs(1);
const BETWEEN_WARNINGS: Duration = Duration::from_secs(60);

/// By what is out of reach.
static TROUBLES: Mutex<BTreeMap<String, String>> = Mutex::new(BTreeMap::new());
static CLOSED: LazyLock<Counter> = LazyLock::new(Counter::default);
static WARNED: Mutex<Option<Instant>> = Mutex::new(None);

pub(crate) fn note(what: &str, trouble: Option<String>) {
    let mut troubles = TROUBLES.lock();
    match trouble {
        Some(why) if troubles.get(what) != Some(&why) => {
            tracing::warn!("callers can't reach {what}: {why}");
            troubles.insert(what.into(), why);
        }
        Some(_) => {}
        None => drop(troubles.remove(what)),
    }
}

pub(crate) fn is_reachable() -> bool {
    TROUBLES.lock().is_empty()
}

/// Waits until a new caller has one of so many places.
pub(crate) async fn await_place(placed: impl Future, places: u32) {
    let mut placed = pin!(placed);
    if timeout(PATIENCE, &mut placed).await.is_err() {
        let why = format!("all its {places} connections are in a request or a watch");
        note("this agent", Some(why));
        placed.await;
        note("this agent", None);
    }
}

pub(crate) fn count_closed(count: u64, places: u32) {
    if count == 0 {
        return;
    }
    CLOSED.inc_by(count);
    let mut warned = WARNED.lock();
    if warned.is_none_or(|at| at.elapsed() > BETWEEN_WARNINGS) {
        *warned = Some(Instant::now());
        tracing::warn!(
            "it has {places} connections, so it closes idle ones for new callers; does the service make a client for each request?"
        );
    }
}

pub(crate) fn register(metrics: &mut Registry) {
    metrics.register(
        "connections_displaced",
        "Idle or silent connections that were closed for new callers",
        CLOSED.clone(),
    );
}
