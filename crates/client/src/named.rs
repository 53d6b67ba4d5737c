//! Named keys, which stay in the cluster. Under a lease, a use waits for no other region.

use bytes::Bytes;
use kedge_core::{
    format::Format,
    frames::Page,
    named::{KeyChange, KeyImport, KeyInfo, KeyOp, KeyState, KeyUse, KeyUses, Used},
    query::{Found, Query},
    revise::MAX_KEPT,
};

use crate::{Action, Client, Code, Condition, Error, Write};

impl Client {
    /// Returns the number of the key's newest version. This client's later uses see the change.
    pub async fn change_key(&self, name: &str, change: KeyChange) -> Result<u32, Error> {
        self.write_key(name, Action::Key(change)).await
    }

    /// Makes a key from material that exists elsewhere, or adds the versions that the key lacks.
    /// Up to eight versions are one atomic write. If a longer import fails part way, repeat it.
    /// From format 6 the key is [unfinished](KeyInfo::is_unfinished) until then.
    pub async fn import_key(&self, name: &str, import: &KeyImport) -> Result<u32, Error> {
        import.check()?;
        self.needs_format_5("an import").await?;
        let newest = self.write_parts(name, import).await?;
        let last = import.versions.last().expect("it was checked");
        if last.is_retired {
            return Ok(newest);
        }
        let now = self.key(name).await.map_err(unread)?;
        let is_retired = |key: &KeyInfo, it| key.version(it).is_some_and(|it| it.is_retired);
        let live = import.versions.iter().filter(|it| !it.is_retired);
        let live = Vec::from_iter(live.map(|it| it.number));
        // A source that lacks the newest version is too old to say which are in use.
        if last.number < newest || !live.iter().any(|it| is_retired(&now, *it)) {
            now.check_finished()?;
            return Ok(newest);
        }
        let below = live[0];
        let why = format!(
            "the key has all these versions, but some that the source uses are retired here; `kedge keys retire --below {below}` brings them back"
        );
        Err(Error::new(Code::VersionMismatch, why))
    }

    /// The same from a source that lists all its versions. It then fails if older ones are in use here.
    pub async fn import_whole_key(&self, name: &str, import: &KeyImport) -> Result<u32, Error> {
        let newest = self.import_key(name, import).await?;
        let first = import.versions[0].number;
        if first == 1 {
            return Ok(newest);
        }
        let now = self.key(name).await.map_err(unread)?;
        let live = now.versions.iter().filter(|it| !it.is_retired);
        let (trimmed, kept): (Vec<_>, Vec<_>) =
            live.map(|it| it.number).partition(|it| *it < first);
        if trimmed.is_empty() {
            return Ok(newest);
        }
        // `Retire` also brings versions back, so from here it could undo another client's.
        let below = kept.first().unwrap_or(&first);
        let why = format!(
            "the key has all these versions, but older ones that the source has dropped are in use here; `kedge keys retire --below {below}` retires them"
        );
        Err(Error::new(Code::VersionMismatch, why))
    }

    async fn write_parts(&self, name: &str, import: &KeyImport) -> Result<u32, Error> {
        let held = (self.key_if_any(name).await?).map_or_else(Vec::new, |it| it.versions);
        let joint = held.last().map(|it| it.number);
        let from_joint = (import.versions.iter()).skip_while(|it| Some(it.number) != joint);
        // A refusal part way would leave a key that no repeat can finish.
        if held.len() + from_joint.skip(1).count() > MAX_KEPT as usize {
            let why = "a key has at most 1,000 versions, retired ones too, and this import would give it more; choose another name";
            return Err(Error::new(Code::VersionMismatch, why));
        }
        let format = match self.has_format(Format::V6).await? {
            true => Format::V6,
            false => Format::V5,
        };
        let mut newest = 0;
        for part in import.parts(joint, format) {
            let written = self.write_key(name, Action::ImportKey(part.into())).await;
            newest = written.map_err(|mut error| {
                if newest > 0 {
                    error.message = format!(
                        "the key has versions up to {newest}, and the rest got: {}",
                        error.message
                    );
                }
                error
            })?;
        }
        Ok(newest)
    }

    async fn write_key(&self, name: &str, action: Action) -> Result<u32, Error> {
        let written = self.write(Write::new(name, action, Condition::Always));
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
        let query = match self.has_format_5().await? {
            true => Query::KeyState,
            false => Query::Key,
        };
        Ok(self.describe(query(name.into())).await?.state)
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
        self.needs_format_5("this listing").await?;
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

fn unread(error: Error) -> Error {
    error.in_doubt("the key is imported, and reading it back got")
}
