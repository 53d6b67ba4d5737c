//! A request's id, from `X-Request-Id` or `traceparent`, and what its answer then says.

use std::time::Duration;

use hyper::{HeaderMap, header::HeaderName};
use kedge_core::trace::{RequestId, Spent};

use crate::Response;

static REQUEST_ID: HeaderName = HeaderName::from_static("x-request-id");
static TRACEPARENT: HeaderName = HeaderName::from_static("traceparent");

pub(crate) fn is_header(name: &str) -> bool {
    REQUEST_ID == name || TRACEPARENT == name
}

/// A value that is no [`RequestId`] is passed over, since a proxy may have added it.
pub fn id_of(headers: &HeaderMap) -> Option<RequestId> {
    let id = |name| headers.get(name)?.to_str().ok()?.parse().ok();
    id(&REQUEST_ID).or_else(|| id(&TRACEPARENT))
}

pub fn annotate(response: &mut Response, id: &RequestId, spent: Spent, total: Duration) {
    let all = spent.phases().chain([("total", total.as_secs_f64() * 1e3)]);
    let timing = Vec::from_iter(all.map(|(name, ms)| format!("{name};dur={ms:.3}"))).join(", ");
    for (name, text) in [
        (REQUEST_ID.as_str(), id.as_str()),
        ("server-timing", &timing),
    ] {
        let value = text.parse().expect("it is printable");
        response.headers_mut().insert(name, value);
    }
}
