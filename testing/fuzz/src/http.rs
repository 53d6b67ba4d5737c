//! What a plain client controls: a request's head and body, and the URI in its certificate.

use bytes::{Bytes, BytesMut};
use kedge_api::{
    self as api, KeyCall, KeyRoute, Route,
    http1::{Head, Headers},
    render,
};
use kedge_core::{
    ids::Hash,
    named::{Kind, Seed, Unlocked},
    policy::{Caller, ClientCa, ClientUri, UriMapping, UriScheme},
    query::Query,
};

use crate::seeds::texts;

/// The input is what an HTTP/1.1 connection sends. It must mean the same however it is cut up.
pub fn http_framing(input: &[u8]) {
    assert_eq!(bodies(input, input.len().max(1)), bodies(input, 7));
}

pub fn framing_seeds() -> Vec<Vec<u8>> {
    texts(&[
        "POST /v1/derive HTTP/1.1\r\nHost: k\r\nContent-Length: 2\r\n\r\n{}GET / HTTP/1.0\r\n\r\n",
        "PUT /a HTTP/1.1\r\nHost: k\r\nTransfer-Encoding: chunked\r\n\r\n2;a\r\nhi\r\n0\r\nA: b\r\n\r\n",
    ])
}

/// Of the whole requests before the first error.
fn bodies(wire: &[u8], part_bytes: usize) -> Vec<Vec<u8>> {
    let (mut input, mut parts) = (BytesMut::new(), wire.chunks(part_bytes));
    let mut next = || {
        let mut framing = loop {
            match Head::take(&mut input, Headers::OfAll).ok()? {
                Some(head) => break head.body,
                None => input.extend_from_slice(parts.next()?),
            }
        };
        let mut body = Vec::new();
        loop {
            match framing.take(&mut input).ok()? {
                Some(bytes) => body.extend(bytes),
                None if framing.is_over() => return Some(body),
                None => input.extend_from_slice(parts.next()?),
            }
        }
    };
    std::iter::from_fn(&mut next).collect()
}

/// The input is `METHOD TARGET`, then one header a line.
pub(crate) fn request(input: &[u8]) -> Option<hyper::Request<()>> {
    let mut lines = input.split(|&byte| byte == b'\n');
    let (method, target) = split_at_first(lines.next().unwrap_or_default(), b' ');
    let mut request = hyper::Request::builder().method(method).uri(target);
    for (name, value) in lines.map(|line| split_at_first(line, b':')) {
        request = request.header(name, value);
    }
    request.body(()).ok()
}

pub fn http_head(input: &[u8]) {
    let Some(request) = request(input) else {
        return;
    };
    if let Some(id) = api::trace::id_of(request.headers()) {
        let mut answer = api::Response::new(api::Body::Whole(Bytes::new()));
        api::trace::annotate(&mut answer, &id, Default::default(), Default::default());
        assert_eq!(api::trace::id_of(answer.headers()), Some(id));
    }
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
        "PUT /v1/secrets/a%2Fb?ttl=5\ndate:Thu, 31 Jan 2030 14:05:00 GMT\nif-match:\"1\", \"2\"\nidempotency-key:\"k\"",
        "GET /v1/secrets/%C3%A9?version=previous\nif-none-match:W/\"7\"",
        "DELETE /v1/secrets/a\nif-match:*",
        "GET /v1/secrets?prefix=a+b&after=c&limit=10",
        "GET /v1/watch?prefix=a&after=1\nlast-event-id:2",
        "POST /v1/derive/batch",
        "GET /v1/history/a\nx-request-id:a b\ntraceparent:00-1-2-01",
        "GET /v1/keys?prefix=a&after=b",
        "POST /v1/keys/a\nidempotency-key:k",
    ])
}

pub fn http_body(body: &[u8]) {
    drop(KeyRoute::Change("k".into(), None).call(body));
    drop(KeyRoute::UseBatch.call(body));
    drop(api::parse_read(body));
    drop(api::parse_write(body));
    if let Ok(KeyCall::Query(Query::Use(asked))) = KeyRoute::Use.call(body)
        && let Ok(versions) = asked.uses[0].versions()
    {
        for kind in [Kind::Aes256, Kind::Ed25519, Kind::P256] {
            let seeds = versions.map(|it| Seed::new(it?, &[7; 32]));
            drop(Unlocked { kind, seeds }.run(&asked.uses[0], &mut rand::rng()));
        }
    }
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
        r#"{"op":"decrypt","key":"k","data":"AQAAAAEAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA"}"#,
        r#"{"op":"verify","key":"k","data":"aGk=","signature":"aGk=","version":1}"#,
        r#"{"action":"retire","below":2}"#,
        r#"{"requests":[{"op":"hmac","key":"k","data":"aGk="}]}"#,
        r#"{"names":["a","b"],"prefixes":["c/"],"after":"a"}"#,
        r#"{"writes":[{"name":"a","value":"aGk=","ttl":9},{"name":"b","delete":true,"if_version":1}]}"#,
        r#"{"requests":[{"path":"a"},{"path":"b","length":16}]}"#,
    ])
}

/// The input is a mapping's pattern and a URI, with a space between.
pub fn client_uri(input: &[u8]) {
    let Some((pattern, uri)) = str::from_utf8(input).ok().and_then(|it| it.split_once(' ')) else {
        return;
    };
    let Ok(parsed) = ClientUri::parse(uri) else {
        return;
    };
    let uri = parsed.name;
    assert_eq!(ClientUri::parse(uri).map(|it| it.name), Ok(uri));
    let caller = |uris| {
        Caller::of(
            Hash::default(),
            &ClientCa::new(Vec::new(), uris).into(),
            parsed,
        )
    };
    if let Some(it) = caller(UriScheme::Native) {
        assert_eq!(
            uri,
            format!("kedge://{}/{}/{}", it.app, it.instance, it.access())
        );
    }
    let scheme = UriScheme::Mapped(
        vec![UriMapping {
            is_choice: false,
            pattern: pattern.into(),
            app: None,
            may_write: false,
            role: None,
        }]
        .into(),
    );
    if let Some(it) = caller(scheme) {
        assert!(it.instance == uri && !it.may_write);
        assert!(uri.split('/').any(|segment| segment == it.app.as_str()));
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
