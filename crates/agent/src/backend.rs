//! The client, behind whichever caches were asked for.

use std::time::Duration;

use kedge_client::{Client, DeriveRequest, Error, Key, Secret, Which, Write, Written};
use kedge_core::ids::Hash;

use crate::cache::Cache;

/// At most 64 MiB of the longest keys.
const CACHED_KEYS: usize = 65_536;
/// At most 256 MiB of the longest values.
const CACHED_SECRETS: usize = 4096;

/// How long answers may be reused. By default, none is.
#[derive(Debug, Clone, Copy, Default)]
pub struct Caching {
    pub keys: Option<Duration>,
    pub secrets: Option<Duration>,
}

pub(crate) struct Backend {
    pub client: Client,
    keys: Option<Cache<Hash, Key>>,
    secrets: Option<Cache<String, Secret>>,
}

impl Backend {
    pub fn new(client: Client, caching: Caching) -> Self {
        Self {
            client,
            keys: (caching.keys).map(|lifetime| Cache::new(lifetime, CACHED_KEYS)),
            secrets: (caching.secrets).map(|lifetime| Cache::new(lifetime, CACHED_SECRETS)),
        }
    }

    pub async fn derive(&self, request: &DeriveRequest<'_>) -> Result<Key, Error> {
        let fetch = self.client.derive_request(request);
        match &self.keys {
            Some(keys) => {
                keys.get_or(Hash::of("kedge cached key", request), fetch)
                    .await
            }
            None => fetch.await,
        }
    }

    pub async fn get(&self, name: &str, which: Which) -> Result<Secret, Error> {
        let fetch = self.client.get_version(name, which);
        match &self.secrets {
            Some(secrets) if which == Which::Current => secrets.get_or(name.into(), fetch).await,
            _ => fetch.await,
        }
    }

    /// Even a refused write clears the cache, so that its author next reads the current version.
    pub async fn write(&self, write: Write) -> Result<Written, Error> {
        let cached = self
            .secrets
            .as_ref()
            .map(|cache| (cache, write.name.clone()));
        let written = self.client.write(write).await;
        if let Some((cache, name)) = cached {
            cache.invalidate(&name);
        }
        written
    }
}
