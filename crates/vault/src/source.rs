//! One client's secrets and keys, as a server reaches them.

use bytes::Bytes;
use kedge_client::{Error, KeyInfo, KeyUse, Kind, Page, Used};
use kedge_core::{
    mounts::Mount,
    named::KeyUses,
    query::{Found, History, Query, Values},
};

use crate::{Fields, KnownKey, answer::Answer};

/// A request that would change a secret, a key or a setting.
pub struct Change<'a> {
    pub mount: &'a Mount,
    /// `PUT` has become `POST`.
    pub method: &'a str,
    /// Within the mount.
    pub path: &'a str,
    pub fields: Fields,
}

pub trait Source: Sync {
    fn get(&self, name: &str) -> impl Future<Output = Result<Bytes, Error>> + Send;

    /// One page of the secrets that a read would find.
    fn list(
        &self,
        prefix: &str,
        after: Option<&str>,
    ) -> impl Future<Output = Result<Page, Error>> + Send;

    /// A listing keeps so many more bytes until it is answered.
    fn keep_names(&self, _bytes: usize) -> Result<(), Error> {
        Ok(())
    }

    fn query(&self, query: Query) -> impl Future<Output = Result<Found, Error>> + Send;

    /// For a read of values, which may come from a cache.
    fn values(
        &self,
        name: &str,
        values: Values,
    ) -> impl Future<Output = Result<Option<History>, Error>> + Send {
        history(self, name, values)
    }

    /// From the last [`Self::learn_kind`], if it remembers those.
    fn known_key(&self, _name: &str) -> Option<KnownKey> {
        None
    }

    /// To remember a key, it reads all of its versions.
    fn learn_kind(&self, name: &str) -> impl Future<Output = Result<Kind, Error>> + Send {
        kind(self, name)
    }

    fn change(&self, change: Change<'_>) -> impl Future<Output = Answer> + Send;

    /// For the first encryption under a name. It fails with [`VersionMismatch`](kedge_client::Code) if the key exists.
    fn make_key(&self, name: &str) -> impl Future<Output = Result<(), Error>> + Send;
}

/// The part of an answer that a query of its kind always gets.
macro_rules! find {
    ($source:expr, $query:expr, $kind:path) => {
        match $source.query($query).await? {
            $kind(found) => found,
            _ => unreachable!("an answer is of its query's kind"),
        }
    };
}
pub(crate) use find;

pub(crate) async fn history(
    source: &(impl Source + ?Sized),
    name: &str,
    values: Values,
) -> Result<Option<History>, Error> {
    let name = name.into();
    Ok(find!(
        source,
        Query::History { name, values },
        Found::History
    ))
}

pub(crate) async fn key(source: &impl Source, name: &str) -> Result<KeyInfo, Error> {
    Ok(find!(source, Query::Key(name.into()), Found::Key))
}

pub(crate) async fn kind(source: &(impl Source + ?Sized), name: &str) -> Result<Kind, Error> {
    Ok(find!(source, Query::KeyState(name.into()), Found::Key)
        .state
        .kind)
}

pub(crate) async fn use_keys(
    source: &impl Source,
    uses: Vec<KeyUse>,
) -> Result<Vec<Result<Used, Error>>, Error> {
    let results = find!(
        source,
        Query::Use(KeyUses { uses, seen: (0, 0) }),
        Found::Used
    );
    Ok(results.into_iter().map(|it| Ok(it?)).collect())
}
