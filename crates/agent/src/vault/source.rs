//! The agent as the source of Vault's answers.

use std::time::Duration;

use bytes::Bytes;
use kedge_client::{Error, KeyChange, Kind, Page, Which};
use kedge_core::{
    limits::MAX_PAGE,
    mounts::Engine,
    query::{Found, History, Query, Values},
};
use kedge_vault::{Change, KnownKey, Source, answer::Answer};
use tokio::time::timeout;

use super::{keys, kv1, kv2};
use crate::backend::Backend;

/// Longer than a new agent's first lease takes, and within the second for which probes wait.
const HEALTH_PATIENCE: Duration = Duration::from_millis(600);

/// An agent that the cluster does not serve is of as much use as a sealed Vault.
pub(super) async fn is_ready(backend: &Backend) -> bool {
    matches!(
        timeout(HEALTH_PATIENCE, backend.client.ready()).await,
        Ok(Ok(_))
    )
}

impl Source for Backend {
    async fn get(&self, name: &str) -> Result<Bytes, Error> {
        Ok(self.get(name, Which::Current).await?.value)
    }

    async fn list(&self, prefix: &str, after: Option<&str>) -> Result<Page, Error> {
        let listing = self.client.list_page(prefix, after, MAX_PAGE).await?;
        Ok(Page {
            secrets: listing.secrets,
            next: listing.next,
            version: listing.version,
        })
    }

    async fn query(&self, query: Query) -> Result<Found, Error> {
        self.client.query(query).await
    }

    async fn values(&self, name: &str, values: Values) -> Result<Option<History>, Error> {
        self.history(name, values).await
    }

    fn known_key(&self, name: &str) -> Option<KnownKey> {
        self.known_key(name)
    }

    async fn learn_kind(&self, name: &str) -> Result<Kind, Error> {
        Ok(self.key(name).await?.state.kind)
    }

    async fn change(&self, change: Change<'_>) -> Answer {
        match change.mount.engine {
            Engine::Kv1 => kv1::change(self, change).await,
            Engine::Kv2 => kv2::change(self, change).await,
            Engine::Transit => keys::change(self, change).await,
        }
    }

    async fn make_key(&self, name: &str) -> Result<(), Error> {
        (self.change_key(name, KeyChange::Create(Kind::Aes256)).await).map(drop)
    }
}
