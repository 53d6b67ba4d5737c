//! What tells a call from others.

use hyper::{Method, http::request::Parts};
use kedge_core::ids::Hash;
use serde::{Deserialize, Serialize};

/// The same for each attempt at a call.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[cfg_attr(test, derive(Default))]
pub(crate) struct CallId {
    hash: [u8; 16],
    /// Otherwise it is that of any call with the same method and path.
    pub(super) is_named: bool,
}

/// What an AWS SDK sends with each attempt at one call. PHP's and Android's use the second name.
pub(crate) fn invocation(head: &Parts) -> Option<&[u8]> {
    let names = ["amz-sdk-invocation-id", "aws-sdk-invocation-id"];
    (names.iter()).find_map(|name| Some(head.headers.get(*name)?.as_bytes()))
}

impl CallId {
    pub fn of(head: &Parts) -> Option<Self> {
        if matches!(head.method, Method::GET | Method::HEAD) {
            return None;
        }
        let header = |name| head.headers.get(name).map(|it| it.as_bytes());
        let name = header("idempotency-key").or(invocation(head));
        let request = (
            head.method.as_str(),
            head.uri.path(),
            header("x-amz-target"),
        );
        Some(Self {
            hash: Hash::of("kedge call", &(name, request)).truncated(),
            is_named: name.is_some(),
        })
    }
}
