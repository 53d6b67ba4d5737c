//! RSA keys that are ready for use. Checking one and setting up its arithmetic takes about as long as using it.

use std::{
    collections::HashMap,
    sync::{Arc, OnceLock},
};

use aws_lc_rs::rsa::OaepPrivateDecryptingKey;
use bytes::Bytes;

use super::signer::Signer;
use crate::error::Error;

/// A key is found by its secret bytes, so only a use that has been allowed to read those finds it.
#[derive(Default)]
pub struct ParsedKeys(HashMap<Bytes, Arc<Parsed>>);

/// Each part is made at its first use.
#[derive(Default)]
pub(super) struct Parsed {
    pub signer: OnceLock<Result<Signer, Error>>,
    pub opener: OnceLock<Option<OaepPrivateDecryptingKey>>,
}

impl ParsedKeys {
    pub(super) fn of(&mut self, pkcs8: &Bytes) -> Arc<Parsed> {
        self.0.entry(pkcs8.clone()).or_default().clone()
    }
}
