//! Named keys, which stay in the cluster. Under a lease, a use waits for no other region.

mod import;

use bytes::Bytes;
use kedge_core::{
    frames::Page,
    named::{KeyChange, KeyInfo, KeyOp, KeyState, KeyUse, KeyUses, Used},
    query::{Found, Query},
};

use crate::{Action, Client, Code, Condition, Error, Write};

impl Client {
    /// Returns the number of the key's newest version. This client's later uses see the change.
    pub async fn change_key(&self, name: &str, change: KeyChange) -> Result<u32, Error> {
        let written = self.write(Write::new(name, Action::Key(change), Condition::Always));
        Ok(written.await?.added.map_or(0, |it| it.number as u32))
    }

    pub async fn key(&self, name: &str) -> Result<KeyInfo, Error> {
        self.describe(Query::Key(name.into())).await
    }

    pub async fn key_if_any(&self, name: &str) -> Result<Option<KeyInfo>, Error> {
        match self.key(name).await {
            Err(error) if error.code == Code::NotFound => Ok(None),
            found => found.map(Some),
        }
    }

    /// Unlike [`Self::key`], it takes no longer for a key with many versions.
    pub async fn key_state(&self, name: &str) -> Result<KeyState, Error> {
        Ok(self.describe(Query::KeyState(name.into())).await?.state)
    }

    async fn describe(&self, query: Query) -> Result<KeyInfo, Error> {
        match self.query(query).await? {
            Found::Key(info) => Ok(info),
            _ => unreachable!("the driver matches answers to operations"),
        }
    }

    /// One page of the keys' names.
    pub async fn keys(&self, prefix: &str, after: Option<&str>) -> Result<Page, Error> {
        let (prefix, after) = (prefix.into(), after.map(Into::into));
        self.key_names(Query::Keys { prefix, after }).await
    }

    /// The same, of the keys that are to be destroyed. A page may be empty, and not be the last.
    pub async fn doomed_keys(&self, prefix: &str, after: Option<&str>) -> Result<Page, Error> {
        let (prefix, after) = (prefix.into(), after.map(Into::into));
        self.key_names(Query::DoomedKeys { prefix, after }).await
    }

    async fn key_names(&self, query: Query) -> Result<Page, Error> {
        match self.query(query).await? {
            Found::Names(page) => Ok(page),
            _ => unreachable!("the driver matches answers to operations"),
        }
    }

    /// Up to 1,000 uses and 1 MiB in one request. Each has its own result.
    pub async fn use_keys(&self, uses: Vec<KeyUse>) -> Result<Vec<Result<Used, Error>>, Error> {
        match self
            .query(Query::Use(KeyUses { uses, seen: (0, 0) }))
            .await?
        {
            Found::Used(results) => Ok(results.into_iter().map(|it| Ok(it?)).collect()),
            _ => unreachable!("the driver matches answers to operations"),
        }
    }

    /// An HMAC or a signature that does not match fails with [`Code::VersionMismatch`](crate::Code).
    pub async fn use_key(&self, asked: KeyUse) -> Result<Used, Error> {
        self.use_keys(vec![asked]).await?.swap_remove(0)
    }

    pub async fn encrypt(
        &self,
        key: &str,
        plaintext: impl Into<Bytes>,
        associated: impl Into<Bytes>,
    ) -> Result<Bytes, Error> {
        Ok(self
            .use_key(KeyUse::new(KeyOp::Encrypt, key, plaintext, associated))
            .await?
            .data)
    }

    pub async fn decrypt(
        &self,
        key: &str,
        ciphertext: impl Into<Bytes>,
        associated: impl Into<Bytes>,
    ) -> Result<Bytes, Error> {
        Ok(self
            .use_key(KeyUse::new(KeyOp::Decrypt, key, ciphertext, associated))
            .await?
            .data)
    }
}
