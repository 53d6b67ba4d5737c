//! One set of requests for both kinds of client: the library, and plain HTTP.

mod http;
mod plain;
mod pools;
mod recipe;
mod reply;

use std::sync::Arc;

use bytes::Bytes;
use kedge_client::{
    Client, Condition, DeriveRequest, Error, Listed, Listing, Secret, Which, Written,
};

pub use self::http::{Connection, Protocol, dial};
pub use self::plain::{Plain, stamp};
use self::reply::Derived;
pub use self::reply::NOT_SENT;
use crate::record::ClientKind;

#[derive(Clone)]
pub enum Caller {
    Library(Client),
    Plain(Arc<Plain>),
}

/// The length of every key that the lab asks for.
pub const KEY_BYTES: usize = 32;

impl Caller {
    pub fn kind(&self) -> ClientKind {
        match self {
            Self::Library(_) => ClientKind::Library,
            Self::Plain(plain) => plain.kind,
        }
    }

    pub async fn derive(&self, path: &str, context: &str) -> Result<Derived, Error> {
        match self {
            Self::Library(client) => {
                let key = client.derive(path, context, KEY_BYTES).await?;
                Ok(Derived {
                    bytes: key.to_vec(),
                    node: key.node,
                })
            }
            Self::Plain(plain) => plain.derive(path, context).await,
        }
    }

    /// Takes pairs of a path and a context.
    pub async fn derive_batch(&self, requests: &[(String, String)]) -> Result<Derived, Error> {
        match self {
            Self::Library(client) => {
                let requests = requests.iter().map(|(path, context)| DeriveRequest {
                    path,
                    context,
                    length: KEY_BYTES,
                    generation: 0,
                });
                let keys = client.derive_batch(&requests.collect::<Vec<_>>()).await?;
                Ok(Derived {
                    bytes: keys.iter().collect::<Vec<_>>().concat(),
                    node: keys.node,
                })
            }
            Self::Plain(plain) => plain.derive_batch(requests).await,
        }
    }

    pub async fn get(&self, name: &str, which: Which) -> Result<Secret, Error> {
        match self {
            Self::Library(client) => client.get_version(name, which).await,
            Self::Plain(plain) => plain.get(name, which).await,
        }
    }

    pub async fn put(
        &self,
        name: &str,
        value: Bytes,
        condition: Condition,
    ) -> Result<Written, Error> {
        match self {
            Self::Library(client) => client.put_if(name, value, condition).await,
            Self::Plain(plain) => plain.write(name, Some(value), condition).await,
        }
    }

    pub async fn delete(&self, name: &str, condition: Condition) -> Result<Written, Error> {
        match self {
            Self::Library(client) => client.delete_if(name, condition).await,
            Self::Plain(plain) => plain.write(name, None, condition).await,
        }
    }

    pub async fn list(
        &self,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Listing, Error> {
        match self {
            Self::Library(client) => client.list_page(prefix, after, limit).await,
            Self::Plain(plain) => plain.list(prefix, after, limit).await,
        }
    }

    /// Every page.
    pub async fn list_all(&self, prefix: &str) -> Result<Vec<Listed>, Error> {
        let (mut all, mut after) = (Vec::new(), None);
        loop {
            let page = self
                .list(prefix, after.as_deref(), kedge_core::limits::MAX_PAGE)
                .await?;
            all.extend(page.secrets);
            after = page.next;
            if after.is_none() {
                return Ok(all);
            }
        }
    }
}

impl From<Plain> for Caller {
    fn from(plain: Plain) -> Self {
        Self::Plain(Arc::new(plain))
    }
}
