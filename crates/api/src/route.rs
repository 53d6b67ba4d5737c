//! What a request's method, URL and headers ask for.

use bytes::Bytes;
use hyper::{
    HeaderMap, Method, Version,
    header::{CONTENT_LENGTH, CONTENT_RANGE},
    http::request::Parts,
};
use kedge_core::{
    error::{Code, Error},
    frames::Which,
    limits,
    write::{Action, Condition, Write},
};

use super::{
    KeyRoute, Preconditions, check_coding, invalid,
    target::{decode_query, whole_number},
};
use crate::{
    conditions::{idempotency_key, single_header},
    target::{Rejection, secret_name},
};

/// Holds the longest path and context with every byte escaped as `\u00XX`.
pub const MAX_DERIVE_BODY_BYTES: usize = 16 << 10;
/// Holds the largest batch with all of its non-ASCII text escaped.
const MAX_BATCH_BODY_BYTES: usize = 8 << 20;
/// Holds 1,000 of the longest names, likewise.
const MAX_READ_BODY_BYTES: usize = 2 << 20;
/// Holds 1 MiB in base64, and 100 of the longest names.
pub const MAX_WRITE_BODY_BYTES: usize = 2 << 20;

/// A request whose head is valid. `HEAD` is routed as `GET`.
#[derive(Clone, PartialEq, Eq)]
pub enum Route {
    Derive,
    Batch,
    Read,
    /// Of several secrets.
    Write {
        idempotency_key: Option<String>,
    },
    Put(PendingWrite),
    Delete(Write),
    Get {
        name: String,
        which: Which,
        preconditions: Preconditions,
    },
    History(String),
    Keys(KeyRoute),
    List {
        prefix: String,
        after: Option<String>,
        limit: u32,
    },
    Watch {
        prefix: String,
        after: Option<u64>,
    },
    Status,
}

/// A put that awaits its value.
#[derive(Clone, PartialEq, Eq)]
pub struct PendingWrite {
    pub name: String,
    condition: Condition,
    idempotency_key: Option<String>,
    ttl_seconds: Option<u32>,
}

impl Route {
    pub fn parse(head: &Parts) -> Result<Self, Rejection> {
        let (path, query) = (head.uri.path(), head.uri.query());
        let reads = matches!(head.method, Method::GET | Method::HEAD);
        let posts = head.method == Method::POST;
        let bare = |route| decode_query(query, []).map(|[]| route);
        if let Some(name) = path.strip_prefix("/v1/history/") {
            return match reads {
                true => Ok(bare(Self::History(secret_name(name)?))?),
                false => Err(Rejection::Method("GET, HEAD")),
            };
        }
        let route = match (path, path.strip_prefix("/v1/secrets/")) {
            ("/v1/derive", _) if posts => bare(Self::Derive),
            ("/v1/derive/batch", _) if posts => bare(Self::Batch),
            ("/v1/read", _) if posts => bare(Self::Read),
            ("/v1/write", _) if posts => write(&head.headers).and_then(bare),
            ("/v1/derive" | "/v1/derive/batch" | "/v1/read" | "/v1/write", _) => {
                return Err(Rejection::Method("POST"));
            }
            ("/v1/secrets", _) if reads => list(query),
            ("/v1/watch", _) if reads => watch(query, &head.headers),
            ("/v1/status", _) if reads => bare(Self::Status),
            ("/v1/secrets" | "/v1/watch" | "/v1/status", _) => {
                return Err(Rejection::Method("GET, HEAD"));
            }
            (_, Some(name)) => match head.method {
                Method::GET | Method::HEAD => get(name, head),
                Method::PUT => put(name, head),
                Method::DELETE => delete(name, head),
                _ => return Err(Rejection::Method("GET, HEAD, PUT, DELETE")),
            },
            (_, None) if let Some(route) = KeyRoute::parse(head) => return route.map(Self::Keys),
            (_, None) => Err(Error::new(
                Code::NotFound,
                "no such route; try /v1/derive, /v1/derive/batch, /v1/secrets, /v1/read, /v1/write, /v1/history/NAME, /v1/keys, /v1/use, /v1/watch or /v1/status",
            )),
        };
        Ok(route?)
    }

    /// The longest body that it takes, if it takes one.
    pub fn body_limit(&self) -> Option<usize> {
        match self {
            Self::Derive => Some(MAX_DERIVE_BODY_BYTES),
            Self::Batch => Some(MAX_BATCH_BODY_BYTES),
            Self::Read => Some(MAX_READ_BODY_BYTES),
            Self::Write { .. } => Some(MAX_WRITE_BODY_BYTES),
            Self::Keys(route) => route.body_limit(),
            // A delete's is read only to see that the request is whole.
            Self::Put(_) | Self::Delete(_) => Some(limits::MAX_VALUE_BYTES),
            _ => None,
        }
    }
}

impl PendingWrite {
    pub fn with_value(self, value: Bytes) -> Write {
        let ttl_seconds = self.ttl_seconds;
        Write {
            name: self.name,
            action: Action::Put { value, ttl_seconds },
            condition: self.condition,
            idempotency_key: self.idempotency_key,
        }
    }
}

fn get(name: &str, head: &Parts) -> Result<Route, Error> {
    let [version] = decode_query(head.uri.query(), ["version"])?;
    let which = match version.as_deref() {
        None => Some(Which::Current),
        Some("previous") => Some(Which::Previous),
        Some(number) => whole_number(number).map(Which::Version),
    };
    Ok(Route::Get {
        name: secret_name(name)?,
        which: which.ok_or_else(|| invalid("`version` is a whole number, or `previous`"))?,
        preconditions: Preconditions::parse(&head.headers)?,
    })
}

fn put(name: &str, head: &Parts) -> Result<Route, Error> {
    if head.headers.contains_key(CONTENT_RANGE) {
        return Err(invalid("a value is written whole; drop Content-Range"));
    }
    if head.version == Version::HTTP_10 && !head.headers.contains_key(CONTENT_LENGTH) {
        return Err(invalid("over HTTP/1.0 a value needs Content-Length"));
    }
    check_coding(&head.headers)?;
    let [ttl] = decode_query(head.uri.query(), ["ttl"])?;
    Ok(Route::Put(PendingWrite {
        name: secret_name(name)?,
        condition: Preconditions::parse(&head.headers)?.for_write()?,
        idempotency_key: idempotency_key(&head.headers)?,
        ttl_seconds: ttl.map(|ttl| count("ttl", &ttl, u32::MAX)).transpose()?,
    }))
}

fn delete(name: &str, head: &Parts) -> Result<Route, Error> {
    let [] = decode_query(head.uri.query(), [])?;
    Ok(Route::Delete(Write {
        name: secret_name(name)?,
        action: Action::Delete,
        condition: Preconditions::parse(&head.headers)?.for_write()?,
        idempotency_key: idempotency_key(&head.headers)?,
    }))
}

fn write(headers: &HeaderMap) -> Result<Route, Error> {
    if Preconditions::parse(headers)?.for_write()? != Condition::Always {
        let why = "give each write its own `if_version` or `if_absent`, not a header";
        return Err(invalid(why));
    }
    check_coding(headers)?;
    let idempotency_key = idempotency_key(headers)?;
    Ok(Route::Write { idempotency_key })
}

fn list(query: Option<&str>) -> Result<Route, Error> {
    let [prefix, after, limit] = decode_query(query, ["prefix", "after", "limit"])?.map(given);
    let (usual, most) = (limits::MAX_PAGE as u32, limits::MAX_LONG_PAGE as u32);
    let prefix = prefix.unwrap_or_default();
    limits::check_name_part(&prefix)?;
    limits::check_name_part(after.as_deref().unwrap_or_default())?;
    let limit = limit.map_or(Ok(usual), |limit| count("limit", &limit, most))?;
    Ok(Route::List {
        prefix,
        after,
        limit,
    })
}

fn watch(query: Option<&str>, headers: &HeaderMap) -> Result<Route, Error> {
    let [prefix, after] = decode_query(query, ["prefix", "after"])?.map(given);
    let prefix = prefix.unwrap_or_default();
    limits::check_name_part(&prefix)?;
    // A reconnecting event source repeats its first URL, and names its place in this header.
    let after = given(single_header(headers, "Last-Event-ID")?).or(after);
    let version = |text: String| {
        whole_number(&text).ok_or_else(|| invalid("a watch starts after a version, a whole number"))
    };
    let after = after.map(version).transpose()?;
    Ok(Route::Watch { prefix, after })
}

fn count(name: &str, text: &str, most: u32) -> Result<u32, Error> {
    let number = whole_number(text).filter(|number| (1..=most).contains(number));
    number.ok_or_else(|| invalid(format!("`{name}` is a whole number from 1 to {most}")))
}

/// An empty value asks for the default.
fn given(value: Option<String>) -> Option<String> {
    value.filter(|value| !value.is_empty())
}

#[cfg(test)]
mod tests {
    use hyper::Request;
    use proptest::prelude::*;

    use super::*;

    fn parse(method: &str, uri: &str) -> Option<Result<Route, Rejection>> {
        let request = Request::builder().method(method).uri(uri).body(()).ok()?;
        Some(Route::parse(&request.into_parts().0))
    }

    #[test]
    fn empty_list_parameters_ask_for_the_defaults() {
        let route = parse("GET", "/v1/secrets?prefix=&after=&limit=");
        assert!(matches!(route, Some(Ok(Route::List { limit: 1000, .. }))));
        assert!(route == parse("GET", "/v1/secrets"));
    }

    #[test]
    fn a_compressed_value_is_refused() {
        let is_taken = |header, coding| {
            let request = Request::put("/v1/secrets/a").header(header, coding);
            Route::parse(&request.body(()).unwrap().into_parts().0).is_ok()
        };
        assert!(is_taken("Content-Encoding", "Identity"));
        assert!(is_taken("Transfer-Encoding", "chunked"));
        assert!(!is_taken("Content-Encoding", "identity, br"));
        assert!(!is_taken("Transfer-Encoding", "gzip, chunked"));
    }

    #[test]
    fn a_known_path_names_its_methods() {
        assert!(parse("GET", "/v1/derive") == Some(Err(Rejection::Method("POST"))));
    }

    proptest! {
        #[test]
        fn a_write_that_parses_is_within_the_limits(target in "[a./%2Ef+?=&t0-9l]{0,12}") {
            if let Some(Ok(Route::Put(put))) = parse("PUT", &format!("/v1/secrets/{target}")) {
                prop_assert_eq!(put.with_value(Bytes::new()).check(), Ok(()));
            }
        }
    }
}
