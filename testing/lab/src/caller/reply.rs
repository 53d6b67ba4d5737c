//! What a caller gets back.

use std::time::Duration;

use base64::{Engine, prelude::BASE64_STANDARD};
use bytes::Bytes;
use hyper::{
    Response,
    header::{LINK, RETRY_AFTER},
};
use kedge_client::{Code, Error};
use kedge_core::ids::NodeId;
use serde::{Deserialize, de::DeserializeOwned};

use crate::layout::KeyNode;

/// Derived keys, joined in the order asked.
#[derive(Clone, Debug)]
pub struct Derived {
    pub bytes: Vec<u8>,
    pub node: NodeId,
}

pub(super) struct Reply {
    pub response: Response<Bytes>,
    pub node: NodeId,
}

/// In the message of an error that came before the request left.
pub const NOT_SENT: &str = "not sent";

impl Reply {
    pub(super) fn json<T: DeserializeOwned>(&self) -> Result<T, Error> {
        serde_json::from_slice(self.response.body()).map_err(|_| self.malformed())
    }

    pub(super) fn keys(&self, keys: Vec<KeyBody>) -> Result<Derived, Error> {
        let mut bytes = Vec::new();
        for KeyBody { key } in keys {
            BASE64_STANDARD
                .decode_vec(key, &mut bytes)
                .map_err(|_| self.malformed())?;
        }
        Ok(Derived {
            bytes,
            node: self.node,
        })
    }

    /// Its error, if another node or a later try may do better.
    pub fn passing_error(&self) -> Option<Error> {
        let error = (!self.response.status().is_success()).then(|| self.error())?;
        matches!(
            error.code,
            Code::Unavailable | Code::Overloaded | Code::OutcomeUnknown
        )
        .then_some(error)
    }

    /// The positions among `nodes` of those in its `Link`, nearest first.
    pub fn linked(&self, nodes: &[KeyNode]) -> Vec<usize> {
        let links = self
            .response
            .headers()
            .get(LINK)
            .and_then(|it| it.to_str().ok());
        let position = |link: &str| {
            let (address, _) = link.split_once('>')?;
            nodes.iter().position(|it| it.site.address == address)
        };
        links
            .unwrap_or_default()
            .split("<https://")
            .filter_map(position)
            .collect()
    }

    pub fn retry_after(&self) -> Option<Duration> {
        let seconds = self.response.headers().get(RETRY_AFTER)?.to_str().ok()?;
        seconds.parse().ok().map(Duration::from_secs)
    }

    pub fn error(&self) -> Error {
        match self.json::<kedge_core::error::Error>() {
            Ok(error) if error.code.http_status() == self.response.status() => Error {
                node: Some(self.node),
                ..error.into()
            },
            _ => self.malformed(),
        }
    }

    pub(super) fn malformed(&self) -> Error {
        let message = format!("a malformed answer with status {}", self.response.status());
        Error {
            node: Some(self.node),
            ..Error::new(Code::Invalid, message)
        }
    }
}

#[derive(Deserialize)]
pub(super) struct KeyBody {
    key: String,
}
