//! What a caller gets back.

use base64::{Engine, prelude::BASE64_STANDARD};
use bytes::Bytes;
use hyper::Response;
use kedge_client::{Code, Error};
use kedge_core::ids::NodeId;
use serde::{Deserialize, de::DeserializeOwned};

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
