//! Finding the seeds for uses of named keys, under a confirm or a client's lease.

use kedge_core::{
    error::{Code, Error},
    log::{ERA_SHIFT, Key, Record},
    named::{
        ContextUse, KeyInfo, KeyRefusal, KeyState, KeyUse, KeyVersion, Seed, UNFINISHED, Unlocked,
        was_imported,
    },
    policy::{Caller, Right},
    revise::MAX_KEPT,
};
use kedge_store::{ReadError, Reader};

use super::{Failure, Judge};
use crate::serve::gate::{Keys, Permit};

/// One for each use.
pub type Unlockings = Vec<Result<Unlocked, Error>>;

impl Permit {
    /// A thread that may not wait for the disk takes at most `quick` uses.
    pub fn unlock(
        &self,
        caller: &Caller,
        uses: &[KeyUse],
        quick: usize,
    ) -> Result<Unlockings, Error> {
        if self.is_cached_only && uses.len() > quick {
            return Err(Failure::Store(ReadError::NotCached).into());
        }
        self.read(caller, |judge, reader| judge.unlock(reader, uses))
    }
}

impl Keys<'_> {
    /// `seen` is [`KeyUses::seen`](kedge_core::named::KeyUses::seen).
    /// `None` if they need a [`Permit`]. So does any refusal, since the key may be newer than this node knows.
    pub fn unlock(&self, caller: &Caller, uses: &[KeyUse], seen: (u64, u64)) -> Option<Unlockings> {
        let (right, view) = self.standing.reading().ok()?;
        let reader = right.reader.clone().cached_only();
        let (height, version) = reader.applied().ok()?;
        // † A lease lasts 8 s by its client's clock, and names a head after every earlier disabling.
        let is_current = height >= seen.0 && version >> ERA_SHIFT == u64::from(view.era);
        if !is_current || version < seen.1 {
            return None;
        }
        let app = view.policy.apps.get(self.app)?;
        // Only this view is known to be as new as the lease.
        if uses
            .iter()
            .any(|it| it.needs_confirm(|key| app.leases_decrypts(key)))
        {
            return None;
        }
        let judge = Judge {
            policy: &view.policy,
            app,
            caller,
            format: view.format,
            touched: Default::default(),
            seeds: &right.unmarked.seeds,
            unwitnessed: Default::default(),
        };
        let unlocked = judge.unlock(&reader, uses).ok()?;
        let is_marked = right.unmarked.awaited_by(judge.touched.get()) == 0;
        (is_marked && judge.unwitnessed.get() == 0 && unlocked.iter().all(Result::is_ok))
            .then_some(unlocked)
    }
}

impl Judge<'_> {
    pub(super) fn named(&self, right: Right, name: &str) -> Result<Key, Error> {
        (self.policy).allow(self.app, self.caller, right, name)?;
        Ok(self.touch(Key::named(self.app.id, name)))
    }

    pub(super) fn describe(
        &self,
        reader: &Reader,
        name: &str,
        with_versions: bool,
    ) -> Result<KeyInfo, Failure> {
        let found = reader.key(&self.named(Right::Describe, name)?, |_, _| with_versions)?;
        let (record, seeds) = found.ok_or(Error::from(KeyRefusal::Missing))?;
        let mut state = KeyState::of(&record);
        state.leases_decrypts = state.kind.encrypts() && self.app.leases_decrypts(name);
        let listed = record.revisions.iter().take_while(|_| with_versions);
        let versions = listed.map(|it| {
            let seed = seed(&seeds, it.number);
            let is_imported = it.value.is_some_and(was_imported);
            KeyVersion {
                number: it.number as u32,
                created_s: it.created_s,
                is_retired: !it.is_live(),
                public_key: seed.as_ref().and_then(|it| it.public_key(state.kind)),
                is_imported,
                scheme: (seed.and_then(|it| it.scheme(state.kind)))
                    .filter(|it| is_imported || it.context != ContextUse::Bound),
            }
        });
        let versions = Vec::from_iter(versions);
        if let Some(last) = versions.iter().rfind(|it| it.public_key.is_some()) {
            self.await_witnesses(&record, last.number.into())?;
        }
        Ok(KeyInfo { state, versions })
    }

    /// For an answer that rests on the seeds up to this number.
    fn await_witnesses(&self, record: &Record<()>, number: u64) -> Result<(), Error> {
        let revision = record.revisions.iter().rfind(|it| it.number == number);
        let awaited = self
            .seeds
            .awaited_by(revision.map_or(record.version, |it| it.version))?;
        self.unwitnessed.update(|it| it.max(awaited));
        Ok(())
    }

    fn unlock(&self, reader: &Reader, uses: &[KeyUse]) -> Result<Unlockings, Failure> {
        let mut all = Unlockings::with_capacity(uses.len());
        let mut last = None;
        for asked in uses {
            let wanted = asked.versions().map(|it| (asked.op, &asked.key, it));
            let unlocked = match (&wanted, all.last()) {
                (Err(error), _) => Err(error.clone()),
                (Ok(wanted), Some(same)) if Some(*wanted) == last => same.clone(),
                (Ok((.., versions)), _) => match self.unlock_one(reader, asked, *versions) {
                    Ok(unlocked) => Ok(unlocked),
                    Err(Failure::Refused(error)) => Err(error),
                    Err(failure) => return Err(failure),
                },
            };
            all.push(unlocked);
            last = wanted.ok();
        }
        Ok(all)
    }

    fn unlock_one(
        &self,
        reader: &Reader,
        asked: &KeyUse,
        versions: [Option<u32>; 2],
    ) -> Result<Unlocked, Failure> {
        let key = self.named(asked.op.right(), &asked.key)?;
        let found = reader.key(&key, |it, is_newest| {
            versions.contains(&Some(it.number as u32)) || (is_newest && versions[1] == Some(0))
        })?;
        let (record, seeds) = found.ok_or(Error::from(KeyRefusal::Missing))?;
        let state = KeyState::of(&record);
        state.check_usable()?;
        let newest = record.revisions.last().map_or(0, |it| it.number);
        let find = |version: u32| {
            let number = if version == 0 { newest } else { version.into() };
            let seed = seed(&seeds, number).ok_or_else(|| lacks(&record, number))?;
            self.await_witnesses(&record, number).map(|()| seed)
        };
        let [opening, making] = versions.map(|it| it.map(find).transpose());
        Ok(Unlocked {
            kind: state.kind,
            seeds: [opening?, making?],
        })
    }
}

/// Why this version can't be used.
fn lacks(Record { revisions, .. }: &Record<()>, number: u64) -> Error {
    let oldest = revisions.first().map_or(0, |it| it.number);
    let is_listed = revisions.iter().any(|it| it.number == number);
    let was_dropped = number < oldest && revisions.len() == MAX_KEPT as usize;
    let why = if revisions.last().is_some_and(|it| it.deleted_s.is_some()) {
        UNFINISHED.into()
    } else if is_listed || was_dropped {
        format!("version {number} of this key is retired")
    } else {
        format!(
            "this key has no version {number}; is this another key's, or was it lost in a restore or a recovery?"
        )
    };
    Error::new(Code::Invalid, why)
}

fn seed(seeds: &[(u64, bytes::Bytes)], number: u64) -> Option<Seed> {
    let (_, stored) = seeds.iter().find(|it| it.0 == number)?;
    Seed::new(number as u32, stored)
}
