//! The client, behind whichever caches were asked for.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use kedge_client::{
    Action, Client, Condition, DeriveRequest, Error, Key, Secret, Which, Write, Written,
};
use kedge_core::{
    ids::Hash,
    query::{History, Values},
    revise::Revise,
};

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
    pub copies: Copies,
    keys: Option<Cache<Hash, Key>>,
    secrets: Option<Cache<String, Secret>>,
    histories: Option<Cache<String, Option<History>>>,
    /// A cluster's format never falls, so only a "no" is asked again.
    keeps_histories: AtomicBool,
}

impl Backend {
    pub fn new(client: Client, caching: Caching) -> Self {
        Self {
            client,
            keys: (caching.keys).map(|lifetime| Cache::new(lifetime, CACHED_KEYS)),
            secrets: (caching.secrets).map(|lifetime| Cache::new(lifetime, CACHED_SECRETS)),
            histories: (caching.secrets).map(|lifetime| Cache::new(lifetime, CACHED_SECRETS)),
            copies: Copies::default(),
            keeps_histories: AtomicBool::new(false),
        }
    }

    pub async fn derive(&self, request: &DeriveRequest<'_>) -> Result<Key, Error> {
        let fetch = self.client.derive_request(request);
        match &self.keys {
            Some(keys) if request.generation != kedge_client::NEWEST => {
                keys.get_or(Hash::of("kedge cached key", request), fetch)
                    .await
            }
            _ => fetch.await,
        }
    }

    pub async fn get(&self, name: &str, which: Which) -> Result<Secret, Error> {
        let fetch = self.client.get_version(name, which);
        match &self.secrets {
            Some(secrets) if which == Which::Current => secrets.get_or(name.into(), fetch).await,
            _ => fetch.await,
        }
    }

    pub async fn history(&self, name: &str, values: Values) -> Result<Option<History>, Error> {
        let fetch = self.client.history(name, values);
        let Some(histories) = self.histories.as_ref().filter(|_| values == Values::Newest) else {
            return fetch.await;
        };
        let history = histories.get_or(name.into(), fetch).await?;
        // Like a plain read, it keeps no absence.
        if history
            .as_ref()
            .and_then(|it| it.revisions.last()?.value.as_ref())
            .is_none()
        {
            histories.invalidate(&name.into());
        }
        Ok(history)
    }

    pub async fn keeps_histories(&self) -> Result<bool, Error> {
        if !self.keeps_histories.load(Relaxed) && self.client.settings().await?.is_some() {
            self.keeps_histories.store(true, Relaxed);
        }
        Ok(self.keeps_histories.load(Relaxed))
    }

    pub async fn revise(&self, name: &str, revise: Revise) -> Result<Written, Error> {
        let write = Write::new(name, Action::Revise(revise), Condition::Always);
        self.write(write).await
    }

    /// Even a refused write clears the caches, so that its author next reads the current version.
    pub async fn write(&self, write: Write) -> Result<Written, Error> {
        let caches = self.secrets.as_ref().zip(self.histories.as_ref());
        let cached = caches.map(|caches| (caches, write.name.clone()));
        let written = self.client.write(write).await;
        if let Some(((secrets, histories), name)) = cached {
            secrets.invalidate(&name);
            histories.invalidate(&name);
        }
        written
    }
}

#[derive(Default)]
pub(crate) struct Copies {
    pub is_done: AtomicBool,
    /// The cluster was at format 1 when last asked.
    pub must_wait: AtomicBool,
}
