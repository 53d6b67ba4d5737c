//! A request's id, from `X-Request-Id` or `traceparent`, and what its answer then says.

use std::time::Duration;

use hyper::{
    HeaderMap,
    header::{HeaderName, HeaderValue},
};
use kedge_core::trace::{RequestId, Spent};

use crate::Response;

static REQUEST_ID: HeaderName = HeaderName::from_static("x-request-id");
static TRACEPARENT: HeaderName = HeaderName::from_static("traceparent");
static SERVER_TIMING: HeaderName = HeaderName::from_static("server-timing");
/// Three phases and the total.
const USUAL_TIMING_BYTES: usize = 80;

pub fn id_of(headers: &HeaderMap) -> Option<RequestId> {
    id_by(|name| Some(headers.get(name)?.as_bytes()))
}

/// For a request that is answered unread. `None` until its head has ended.
pub fn id_in(head: &[u8]) -> Option<Option<RequestId>> {
    let mut headers = [httparse::EMPTY_HEADER; 100];
    let mut request = httparse::Request::new(&mut headers);
    let is_partial = request.parse(head).is_ok_and(|it| it.is_partial());
    (!is_partial).then(|| id_among(request.headers))
}

pub fn echo(headers: &mut HeaderMap, id: Option<RequestId>) {
    let value = id.and_then(|it| HeaderValue::from_str(it.as_str()).ok());
    headers.extend(value.map(|it| (REQUEST_ID.clone(), it)));
}

pub(crate) fn id_among(headers: &[httparse::Header<'_>]) -> Option<RequestId> {
    id_by(|name| Some(headers.iter().find(|it| name == it.name)?.value))
}

/// A value that is no [`RequestId`] is passed over, since a proxy may have added it.
fn id_by<'a>(first_value: impl Fn(&HeaderName) -> Option<&'a [u8]>) -> Option<RequestId> {
    let id = |name| str::from_utf8(first_value(name)?).ok()?.parse().ok();
    id(&REQUEST_ID).or_else(|| id(&TRACEPARENT))
}

pub fn annotate(response: &mut Response, id: &RequestId, spent: Spent, total: Duration) {
    let all = spent.phases().chain([("total", total.as_secs_f64() * 1e3)]);
    let (mut timing, mut digits) = (
        String::with_capacity(USUAL_TIMING_BYTES),
        itoa::Buffer::new(),
    );
    for (name, ms) in all {
        // Formatting these as floats would cost more than a key does.
        let (us, comma) = (
            (ms * 1e3).round() as u64,
            if timing.is_empty() { "" } else { ", " },
        );
        timing.extend([comma, name, ";dur=", digits.format(us / 1000), "."]);
        timing.push_str(&digits.format(1000 + us % 1000)[1..]);
    }
    for (name, text) in [(&REQUEST_ID, id.as_str()), (&SERVER_TIMING, &timing)] {
        let mut value = HeaderValue::from_str(text).expect("it is printable");
        // So HTTP/2 keeps it out of its table of headers, where it would only push out those that do repeat.
        value.set_sensitive(true);
        response.headers_mut().insert(name, value);
    }
}

#[test]
fn times_have_three_decimals() {
    use kedge_core::trace::Phase;
    let (mut response, mut spent) = (crate::render::deleted(1), Spent::default());
    spent.add(Phase::Queue, Duration::from_micros(21));
    spent.add(Phase::Quorum, Duration::from_micros(65_001));
    annotate(
        &mut response,
        &"a".parse().unwrap(),
        spent,
        Duration::from_secs(2),
    );
    assert_eq!(
        response.headers()[&SERVER_TIMING],
        "queue;dur=0.021, quorum;dur=65.001, total;dur=2000.000"
    );
}
