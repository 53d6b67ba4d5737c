//! What a plain client controls: a request's head and body, and the URI in its certificate.

use bytes::Bytes;
use kedge_api::{self as api, Route, render};
use kedge_core::policy::{Access, UriMapping, UriScheme};
use kedge_front::identity;

use crate::texts;

/// The input is `METHOD TARGET`, then one header a line. Splitting real requests is hyper's job.
pub fn http_head(input: &[u8]) {
    let mut lines = input.split(|&byte| byte == b'\n');
    let (method, target) = split_at_first(lines.next().unwrap_or_default(), b' ');
    let mut request = hyper::Request::builder().method(method).uri(target);
    for (name, value) in lines.map(|line| split_at_first(line, b':')) {
        request = request.header(name, value);
    }
    let Ok(request) = request.body(()) else {
        return;
    };
    match Route::parse(&request.into_parts().0) {
        Ok(Route::Put(pending)) => pending.with_value(Bytes::new()).check().unwrap(),
        Ok(Route::Delete(write)) => write.check().unwrap(),
        Ok(Route::Get { preconditions, .. }) => {
            drop(render::secret(7, Bytes::new(), &preconditions))
        }
        Ok(_) => {}
        Err(rejection) => drop(render::rejection(&rejection)),
    }
}

pub fn head_seeds() -> Vec<Vec<u8>> {
    texts(&[
        "PUT /v1/secrets/a%2Fb?ttl_seconds=5\nif-match:\"1\", \"2\"\nidempotency-key:\"k\"",
        "GET /v1/secrets/%C3%A9?version=previous\nif-none-match:W/\"7\"",
        "DELETE /v1/secrets/a\nif-match:*",
        "GET /v1/secrets?prefix=a+b&after=c&limit=10",
        "GET /v1/watch?prefix=a&after=1\nlast-event-id:2",
        "POST /v1/derive/batch",
    ])
}

pub fn http_body(body: &[u8]) {
    let single = api::parse_derive(body).map(|request| vec![request]);
    for parsed in [single, api::parse_batch(body)] {
        match parsed {
            Ok(requests) => requests.iter().for_each(|it| drop(it.request().check())),
            Err(error) => drop(render::error(&error)),
        }
    }
}

pub fn body_seeds() -> Vec<Vec<u8>> {
    texts(&[
        r#"{"path":"a\u00e9","context":"b","length":32,"generation":0}"#,
        r#"{"requests":[{"path":"a"},{"path":"b","length":16}]}"#,
    ])
}

/// The input is a mapping's pattern and a URI, with a space between.
pub fn client_uri(input: &[u8]) {
    let Some((pattern, uri)) = str::from_utf8(input).ok().and_then(|it| it.split_once(' ')) else {
        return;
    };
    if let Some((app, instance, access)) = identity::name(&UriScheme::Native, uri) {
        assert_eq!(uri, format!("kedge://{app}/{instance}/{access}"));
    }
    let scheme = UriScheme::Mapped(vec![UriMapping {
        pattern: pattern.into(),
        app: None,
        may_write: false,
        role: None,
    }]);
    if let Some((app, instance, access)) = identity::name(&scheme, uri) {
        assert!(instance == uri && access != Access::Write);
        assert!(uri.split('/').any(|segment| segment == app.as_str()));
    }
}

pub fn uri_seeds() -> Vec<Vec<u8>> {
    texts(&[
        "spiffe://corp/ns/{app}/sa/* spiffe://corp/ns/pay/sa/web",
        "kedge://{app}/*/read kedge://pay/web-1/write",
    ])
}

fn split_at_first(bytes: &[u8], separator: u8) -> (&[u8], &[u8]) {
    let mut parts = bytes.splitn(2, |&byte| byte == separator);
    let mut next = || parts.next().unwrap_or_default();
    (next(), next())
}
