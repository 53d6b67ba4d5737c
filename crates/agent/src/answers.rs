//! How local programs' requests have fared, and how long they took.

use std::{sync::LazyLock, time::Instant};

use prometheus_client::{
    metrics::{counter::Counter, family::Family, histogram::Histogram},
    registry::Registry,
};

/// Served or not found, the caller's fault, forbidden, and the cluster's.
const OUTCOMES: [&str; 4] = ["answered", "refused", "forbidden", "failed"];
/// In seconds. A derive is late after 0.25, and anything else after 2.
const BUCKETS: [f64; 13] = [
    0.000_25, 0.000_5, 0.001, 0.002_5, 0.005, 0.01, 0.025, 0.1, 0.25, 0.5, 1.0, 2.0, 5.0,
];

type Labelled<M> = Family<[(&'static str, &'static str); 1], M>;

/// Each with its members, which saves looking one up for each request.
static COUNTS: LazyLock<(Labelled<Counter>, [Counter; 4])> = LazyLock::new(|| {
    let all = Labelled::<Counter>::default();
    let each = OUTCOMES.map(|it| all.get_or_create(&[("outcome", it)]).clone());
    (all, each)
});
static WAITS: LazyLock<(Labelled<Histogram>, [Histogram; 2])> = LazyLock::new(|| {
    let all = Labelled::new_with_constructor(|| Histogram::new(BUCKETS));
    let each = ["other", "derive"].map(|it| all.get_or_create(&[("op", it)]).clone());
    (all, each)
});

pub(crate) fn count(status: u16, is_derive: bool, began: Instant) {
    let outcome = match status {
        ..400 | 404 => 0,
        403 => 2,
        429 | 500.. => 3,
        _ => 1,
    };
    COUNTS.1[outcome].inc();
    WAITS.1[usize::from(is_derive)].observe(began.elapsed().as_secs_f64());
}

pub(crate) fn register(metrics: &mut Registry) {
    metrics.register("requests", "Requests from local programs", COUNTS.0.clone());
    metrics.register(
        "request_seconds",
        "From a request's head until its answer is ready",
        WAITS.0.clone(),
    );
}
