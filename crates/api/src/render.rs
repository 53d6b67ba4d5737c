//! Answers and errors as HTTP responses, and changes as server-sent events. No cache may keep any.

use std::io::Write as _;

use base64::{Engine as _, engine::general_purpose::STANDARD};
use bytes::Bytes;
use hyper::{
    StatusCode,
    header::{
        ALLOW, CACHE_CONTROL, CONTENT_LENGTH, CONTENT_TYPE, ETAG, HeaderValue, LINK, RETRY_AFTER,
        X_CONTENT_TYPE_OPTIONS,
    },
};
use kedge_core::{
    error::{Code, Error},
    frames::Change,
};
use serde::Serialize;
use serde_json::json;
use tokio::sync::mpsc;

use super::{Body, DeriveJson, Preconditions, Rejection, Response, Verdict, invalid};

pub(crate) const JSON: &str = "application/json";

pub fn key(request: &DeriveJson<'_>, mut answer: &[u8]) -> Response {
    let Some((key, generation)) = request.request().split(&mut answer) else {
        return keys_are_missing();
    };
    let mut text = String::with_capacity(key_json_bytes(key.len()));
    push_key(&mut text, key, generation);
    whole(JSON, text)
}

/// `keys` holds one answer for each request, end to end.
pub fn keys(requests: &[DeriveJson<'_>], mut keys: &[u8]) -> Response {
    let requests = requests.iter().map(DeriveJson::request);
    let sizes = requests.clone().map(|asked| key_json_bytes(asked.length));
    let mut text = String::with_capacity(16 + sizes.sum::<usize>());
    text.push_str(r#"{"keys":["#);
    for (place, request) in requests.enumerate() {
        let Some((key, generation)) = request.split(&mut keys) else {
            return keys_are_missing();
        };
        text.push_str(if place == 0 { "" } else { "," });
        push_key(&mut text, key, generation);
    }
    text.push_str("]}");
    whole(JSON, text)
}

pub fn secret(version: u64, value: Bytes, conditions: &Preconditions) -> Result<Response, Error> {
    let response = match conditions.for_read(version)? {
        Verdict::Send => {
            let mut response = whole("application/octet-stream", value);
            let nosniff = HeaderValue::from_static("nosniff");
            response
                .headers_mut()
                .insert(X_CONTENT_TYPE_OPTIONS, nosniff);
            response
        }
        Verdict::NotModified => {
            let mut response = with_status(StatusCode::NOT_MODIFIED, whole(JSON, ""));
            response.headers_mut().remove(CONTENT_TYPE);
            response
        }
    };
    Ok(tagged(version, response))
}

pub fn stored(version: u64) -> Response {
    tagged(version, deleted(version))
}

pub fn deleted(version: u64) -> Response {
    whole(JSON, format!(r#"{{"version":{version}}}"#))
}

/// For a page of a listing, or a status.
pub fn json(value: &impl Serialize) -> Response {
    let text = serde_json::to_vec(value).expect("answers have only text keys");
    whole(JSON, text)
}

/// A watch's response. Each chunk comes from [`events`], and a last one from [`error_event`].
pub fn event_stream(chunks: mpsc::Receiver<Bytes>) -> Response {
    let mut response = response("text/event-stream", Body::Stream(chunks));
    // Or nginx holds the events until a buffer is full.
    let no = HeaderValue::from_static("no");
    response.headers_mut().insert("x-accel-buffering", no);
    response
}

/// Says whose secrets a watch follows. Its version would be as good in any other app.
pub fn of_app(mut response: Response, app: &str) -> Response {
    if let Ok(app) = HeaderValue::from_str(app) {
        response.headers_mut().insert(crate::app::HEADER, app);
    }
    response
}

/// An event for each change, then a heartbeat unless the last change is at `through`.
pub fn events(changes: &[Change], through: u64) -> Bytes {
    let mut text = Vec::new();
    for change in changes {
        let kind = if change.deleted { "delete" } else { "put" };
        push_event(&mut text, Some(change.version), kind, change);
    }
    if changes.last().is_none_or(|last| last.version < through) {
        let heartbeat = json!({"version": through});
        push_event(&mut text, Some(through), "heartbeat", &heartbeat);
    }
    text.into()
}

pub fn error_event(error: &Error) -> Bytes {
    let mut text = Vec::new();
    push_event(&mut text, None, "error", &ErrorJson::of(error));
    text.into()
}

pub fn error(error: &Error) -> Response {
    as_failure(error, json(&ErrorJson::of(error)))
}

#[derive(Serialize)]
struct ErrorJson<'a> {
    code: Code,
    message: &'a str,
    #[serde(skip_serializing_if = "Option::is_none")]
    reason: Option<&'static str>,
}

impl<'a> ErrorJson<'a> {
    fn of(error: &'a Error) -> Self {
        Self {
            code: error.code,
            message: &error.message,
            reason: error.reason.map(|it| it.name()),
        }
    }
}

/// Gives a response the error's status and headers.
pub fn as_failure(error: &Error, response: Response) -> Response {
    let status = StatusCode::from_u16(error.code.http_status());
    let mut response = with_status(status.expect("each code has a status"), response);
    if let Some(wait) = error.retry_after() {
        (response.headers_mut()).insert(RETRY_AFTER, wait.as_secs().into());
    }
    response
}

/// Names other nodes, given as `HOST:PORT`. An address that is not plainly one is left out.
pub fn linked(mut response: Response, addresses: &[String]) -> Response {
    let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b".-_:[]".contains(&byte);
    let plain = addresses.iter().filter(|it| it.bytes().all(is_plain));
    let links: Vec<_> = plain
        .map(|it| format!("<https://{it}>; rel=alternate"))
        .collect();
    if !links.is_empty() {
        let links = links.join(", ").try_into().expect("they are printable");
        response.headers_mut().insert(LINK, links);
    }
    response
}

pub fn rejection(rejection: &Rejection) -> Response {
    match rejection {
        Rejection::Error(cause) => error(cause),
        Rejection::Method(allowed) => {
            let cause = invalid(format!("this path takes only {allowed}"));
            let mut response = with_status(StatusCode::METHOD_NOT_ALLOWED, json(&cause));
            let allowed = HeaderValue::from_static(allowed);
            response.headers_mut().insert(ALLOW, allowed);
            response
        }
    }
}

/// The answer to `HEAD`, from the answer to `GET`.
pub fn without_body(mut response: Response) -> Response {
    let body = std::mem::replace(response.body_mut(), Body::Whole(Bytes::new()));
    if let Body::Whole(bytes) = body
        && response.status() != StatusCode::NOT_MODIFIED
    {
        let length = bytes.len().into();
        response.headers_mut().insert(CONTENT_LENGTH, length);
    }
    response
}

pub fn whole(content_type: &'static str, bytes: impl Into<Bytes>) -> Response {
    response(content_type, Body::Whole(bytes.into()))
}

pub fn with_status(status: StatusCode, mut response: Response) -> Response {
    *response.status_mut() = status;
    response
}

fn response(content_type: &'static str, body: Body) -> Response {
    let mut response = Response::new(body);
    let headers = response.headers_mut();
    headers.insert(CONTENT_TYPE, HeaderValue::from_static(content_type));
    headers.insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
    response
}

fn tagged(version: u64, mut response: Response) -> Response {
    let tag = HeaderValue::try_from(format!("\"{version}\""));
    let tag = tag.expect("digits and quotes make a header");
    response.headers_mut().insert(ETAG, tag);
    response
}

fn key_json_bytes(length: usize) -> usize {
    length.div_ceil(3) * 4 + r#"{"key":"","generation":0},"#.len()
}

fn keys_are_missing() -> Response {
    error(&Error::new(
        Code::Unavailable,
        "keys are missing; try again",
    ))
}

fn push_key(text: &mut String, key: &[u8], generation: u32) {
    text.push_str(r#"{"key":""#);
    STANDARD.encode_string(key, text);
    let mut digits = itoa::Buffer::new();
    text.extend([r#"","generation":"#, digits.format(generation), "}"]);
}

/// JSON escapes line ends, so no name can end its event early.
fn push_event(text: &mut Vec<u8>, id: Option<u64>, kind: &str, data: &impl Serialize) {
    let data = serde_json::to_string(data).expect("events have only text keys");
    let id = id.map(|id| format!("id: {id}\n")).unwrap_or_default();
    write!(text, "{id}event: {kind}\ndata: {data}\n\n").expect("a vector takes any bytes");
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn events_carry_the_version_to_resume_from() {
        let change = Change {
            name: "a\"b".into(),
            version: 7,
            deleted: true,
        };
        let expected = concat!(
            "id: 7\nevent: delete\n",
            r#"data: {"name":"a\"b","version":7,"deleted":true}"#,
            "\n\nid: 9\nevent: heartbeat\ndata: {\"version\":9}\n\n",
        );
        assert_eq!(events(&[change], 9), expected);
    }
}
