//! Importing a named key, in as many writes as it takes.

use kedge_core::{
    named::{KeyImport, KeyInfo, KeyRefusal},
    revise::MAX_KEPT,
};

use crate::{Action, Client, Code, Condition, Error, Write, Written};

impl Client {
    /// Makes a key from material that exists elsewhere, or adds the versions that the key lacks.
    /// Up to eight versions are one atomic write. If a longer import fails part way,
    /// the key is [unfinished](KeyInfo::is_unfinished) until it is repeated.
    pub async fn import_key(&self, name: &str, import: &KeyImport) -> Result<u32, Error> {
        self.import_by(name, import, |it| self.write(it)).await
    }

    /// The same from a source that lists all its versions. It then fails if older ones are in use here.
    pub async fn import_whole_key(&self, name: &str, import: &KeyImport) -> Result<u32, Error> {
        self.import_whole_key_by(name, import, |it| self.write(it))
            .await
    }

    /// `send` makes each of its writes.
    #[doc(hidden)]
    pub async fn import_whole_key_by<F: Future<Output = Result<Written, Error>>>(
        &self,
        name: &str,
        import: &KeyImport,
        send: impl Fn(Write) -> F,
    ) -> Result<u32, Error> {
        let newest = self.import_by(name, import, send).await?;
        let first = import.versions[0].number;
        if first == 1 || import.is_trial {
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

    async fn import_by<F: Future<Output = Result<Written, Error>>>(
        &self,
        name: &str,
        import: &KeyImport,
        send: impl Fn(Write) -> F,
    ) -> Result<u32, Error> {
        import.check()?;
        let parts = self.parts_of(name, import).await?;
        let write =
            |part: KeyImport| Write::new(name, Action::ImportKey(part.into()), Condition::Always);
        // † A refusal part way would leave a key that no repeat can finish.
        if parts.len() > 1 && !import.is_trial {
            for part in parts.iter().cloned() {
                let is_trial = true;
                send(write(KeyImport { is_trial, ..part })).await?;
            }
        }
        let mut newest = 0;
        for part in parts {
            let written = send(write(part)).await.map_err(|mut error| {
                if newest > 0 && !import.is_trial {
                    error.message = format!(
                        "the key has versions up to {newest}, and the rest got: {}",
                        error.message
                    );
                }
                error
            })?;
            newest = written.added.map_or(0, |it| it.number as u32);
        }
        self.check_retirements(name, import, newest)
            .await
            .map(|()| newest)
    }

    /// Refuses what the key's numbers alone rule out.
    #[doc(hidden)]
    pub async fn parts_of(&self, name: &str, import: &KeyImport) -> Result<Vec<KeyImport>, Error> {
        let held = (self.key_if_any(name).await?).map_or_else(Vec::new, |it| it.versions);
        let joint = held.last().map(|it| it.number);
        let numbers = || import.versions.iter().map(|it| Some(it.number));
        let gained = numbers().filter(|it| *it > joint).count();
        if gained > 0 && joint.is_some() && !numbers().any(|it| it == joint) {
            return Err(kedge_core::error::Error::from(KeyRefusal::Differs).into());
        } else if held.len() + gained > MAX_KEPT as usize {
            let why = "a key has at most 1,000 versions, retired ones too, and this import would give it more; choose another name";
            return Err(Error::new(Code::VersionMismatch, why));
        }
        Ok(import.parts(joint))
    }

    /// Fails if versions that the source uses are retired here.
    async fn check_retirements(
        &self,
        name: &str,
        import: &KeyImport,
        newest: u32,
    ) -> Result<(), Error> {
        let last = import.versions.last().expect("it was checked");
        if last.is_retired || import.is_trial {
            return Ok(());
        }
        let now = self.key(name).await.map_err(unread)?;
        let is_retired = |key: &KeyInfo, it| key.version(it).is_some_and(|it| it.is_retired);
        let live = import.versions.iter().filter(|it| !it.is_retired);
        let live = Vec::from_iter(live.map(|it| it.number));
        // A source that lacks the newest version is too old to say which are in use.
        if last.number < newest || !live.iter().any(|it| is_retired(&now, *it)) {
            return Ok(now.check_finished()?);
        }
        let below = live[0];
        let why = format!(
            "the key has all these versions, but some that the source uses are retired here; `kedge keys retire --below {below}` brings them back"
        );
        Err(Error::new(Code::VersionMismatch, why))
    }
}

fn unread(error: Error) -> Error {
    error.in_doubt("the key is imported, and reading it back got")
}
