//! Clients' URIs as text: the master secret that one names, and patterns with `*`, `{app}` and `{role}`.

use crate::ids::Hash;

/// The segments that match any, and the same with their slashes.
pub(super) const OPEN: [&str; 3] = ["*", "{app}", "{role}"];
pub(super) const OPEN_WITH_SLASH: [&str; 3] = ["*/", "{app}/", "{role}/"];

pub fn is_open(segment: &str) -> bool {
    OPEN.contains(&segment)
}

pub(super) fn matches(pattern: &str, uri: &str) -> bool {
    const HOST: usize = 2;
    let is_match = |(at, (pattern, segment)): (usize, (&str, &str))| match pattern {
        // A host in capitals looks like the same client, and would be another.
        "*" if at == HOST && segment.contains(char::is_uppercase) => false,
        _ if is_open(pattern) => !segment.is_empty(),
        _ => pattern == segment,
    };
    segments(pattern, uri).enumerate().all(is_match)
        && pattern.split('/').count() == uri.split('/').count()
}

/// Whether some URI could match both.
pub(super) fn overlap(one: &str, other: &str) -> bool {
    segments(one, other).all(|(a, b)| a == b || is_open(a) || is_open(b))
        && one.split('/').count() == other.split('/').count()
}

/// Whether each URI that matches `narrow` matches `wide`.
pub(super) fn covers(wide: &str, narrow: &str) -> bool {
    // Taken as a URI's, an open segment matches only an open one.
    matches(wide, narrow)
}

fn segments<'a>(pattern: &'a str, uri: &'a str) -> impl Iterator<Item = (&'a str, &'a str)> {
    pattern.split('/').zip(uri.split('/'))
}

/// How a client's URI names the master secret whose keys that client has.
const SECRET_QUERY: &str = "?secret=";

pub fn bind_uri(uri: String, secret: Option<Hash>) -> String {
    match secret {
        Some(secret) => format!("{uri}{SECRET_QUERY}{secret}"),
        None => uri,
    }
}

/// The URI without its secret, and that secret. `None` if it is garbled.
pub fn split_uri(uri: &str) -> Option<(&str, Option<Hash>)> {
    match uri.split_once(SECRET_QUERY) {
        Some((uri, secret)) => Some((uri, Some(secret.parse().ok()?))),
        None => Some((uri, None)),
    }
}
