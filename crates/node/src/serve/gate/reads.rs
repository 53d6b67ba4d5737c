//! Reads under a [`Permit`]: each name is judged, and found in the app that stores it.

mod named;

use std::{
    cell::Cell,
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering::SeqCst},
};

use bytes::Bytes;
use kedge_core::{
    clock::{ClientClock, in_doubt},
    error::{Code, Error, Reason},
    format::Format,
    frames::Change,
    ids::AppId,
    limits,
    log::{Key, Record},
    named::KeyState,
    policy::{App, Caller, Policy, Right, Sight},
    query::{Found, Query, Selection, Values},
    revise,
    session::MAX_LIFETIME_LAG_MS,
};
use kedge_store::{Page, Queue, ReadError, Reader, Wanted, Which};

use super::{Gate, Permit};
use crate::serve::{unmarked::Touched, unwitnessed::Unwitnessed};

/// Each costs a page of its own.
const MAX_APPS_A_READ: usize = 8;

struct Judge<'a> {
    policy: &'a Policy,
    app: &'a App,
    caller: &'a Caller,
    format: Format,
    /// By the names that it has judged.
    touched: Cell<Touched>,
    seeds: &'a Unwitnessed,
    /// The version of the last unwitnessed seed that it has taken, or 0.
    unwitnessed: Cell<u64>,
}

/// Why a read has no answer.
enum Failure {
    Refused(Error),
    Store(ReadError),
}

impl Permit {
    /// Returns the version and the value.
    pub fn get(&self, caller: &Caller, name: &str, which: Which) -> Result<(u64, Bytes), Error> {
        limits::check_name(name)?;
        self.read(caller, |judge, reader| {
            let key = judge.key(name)?;
            match reader.get(&key, which)? {
                Some(found) => Ok(found),
                None => Err(Error::new(Code::NotFound, why_missing(reader, &key, which)?).into()),
            }
        })
    }

    pub fn list(
        &self,
        caller: &Caller,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Page, Error> {
        self.read(caller, |judge, reader| {
            let (sight, prefix) = judge.sight(Right::List, prefix)?;
            Ok(reader.list(sight, prefix, after, limit)?)
        })
    }

    /// The version from which a watch of `prefix` starts now.
    pub fn version_for_watch(&self, caller: &Caller, prefix: &str) -> Result<u64, Error> {
        self.read(caller, |judge, reader| {
            let (sight, prefix) = judge.sight(Right::Watch, prefix)?;
            Ok(reader.list(sight, prefix, None, 1)?.version)
        })
    }

    /// Fails if a list of `prefix` would for its secrets' lifetimes. A watch then tells of an expiry that may not be
    /// due, or is silent about one that is.
    pub fn check_lifetimes(&self, caller: &Caller, prefix: &str) -> Result<(), Error> {
        let clock = self.clock_ms.map(ClientClock::at);
        let ahead_ms = (clock.filter(|it| it.is_ahead(self.time_ms))).map(|it| it.told_ms);
        let ended_by_ms = ahead_ms.max((1000 * u64::from(self.latest_s)).checked_sub(1));
        // Cluster time may have leapt since this permit, so a clock that seems close to it can still dispute an expiry.
        let lasts_past_ms = clock.map(|it| match it.is_behind(self.time_ms) {
            true => it.told_ms,
            false => it.told_ms + it.good_for_ms,
        });
        self.read(caller, |judge, reader| {
            let (sight, prefix) = judge.sight(Right::Watch, prefix)?;
            for (queue, time_ms) in [
                (Queue::Live, ended_by_ms),
                (Queue::Revivable, lasts_past_ms),
            ] {
                time_ms.map_or(Ok(()), |it| reader.note_due(sight, prefix, queue, it))?;
            }
            Ok(())
        })
    }

    pub fn query(&self, caller: &Caller, query: &Query) -> Result<Found, Error> {
        self.read(caller, |judge, reader| {
            Ok(match query {
                Query::History { name, values } => {
                    let key = judge.key(name)?;
                    let mut history = reader.history(&key, *values)?;
                    if let Some(history) = history.as_mut().filter(|it| it.settings.is_none())
                        && key.app == judge.app.id
                        && judge.format >= Format::V7
                    {
                        let usual = judge.app.quota.versions;
                        let kept = revise::kept(None, reader.settings(key.app)?, usual);
                        history.kept = kept.max(revise::KEPT_BY_PUT);
                    }
                    Found::History(history)
                }
                Query::Names { prefix, after } | Query::Binned { prefix, after } => {
                    let of_binned = matches!(query, Query::Binned { .. });
                    let (sight, prefix) = judge.sight(Right::List, prefix)?;
                    Found::Names(reader.names(sight, prefix, after.as_deref(), of_binned)?)
                }
                Query::Key(name) => Found::Key(judge.describe(reader, name, true)?),
                Query::KeyState(name) => Found::Key(judge.describe(reader, name, false)?),
                Query::KeyLabels(name) => {
                    let key = judge.named(Right::Describe, name)?;
                    // † A key's values are its seeds.
                    Found::History(reader.history(&key, Values::None)?)
                }
                Query::Keys { prefix, after }
                | Query::Aliases { prefix, after }
                | Query::DoomedKeys { prefix, after } => {
                    let is_listed = |record: &Record<()>| match query {
                        Query::DoomedKeys { .. } => KeyState::of(record).doomed_from_s.is_some(),
                        Query::Aliases { .. } => record.revisions.is_empty(),
                        _ => !record.revisions.is_empty(),
                    };
                    let prefix = judge.named(Right::Describe, prefix)?;
                    judge.touched.set(Touched::Everything);
                    Found::Names(reader.key_names(&prefix, after.as_deref(), is_listed)?)
                }
                Query::Use(_) => unreachable!("uses go through `unlock`"),
                Query::Timeline(_) | Query::Batched(..) | Query::Changed(..) => {
                    unreachable!("the store has none")
                }
                Query::Settings => {
                    judge.touch(Key::settings(judge.app.id));
                    Found::Settings(Some(reader.settings(judge.app.id)?))
                }
                Query::Secrets(asked) => {
                    // † Even a page of no names gives the version of the whole state.
                    judge.touched.set(Touched::Everything);
                    let (wanted, after) = (judge.split(asked)?, asked.after.as_deref());
                    let page = reader.secrets(&wanted, after);
                    if matches!(page, Err(ReadError::Lost))
                        && let Some(name) = reader.first_name(&wanted, after)
                    {
                        let mut error = Error::from(Failure::Store(ReadError::Lost));
                        error.message = format!("{name:?}: {}", error.message);
                        return Err(error.into());
                    }
                    Found::Secrets(page?)
                }
            })
        })
    }

    fn read<T>(
        &self,
        caller: &Caller,
        read: impl Fn(&Judge<'_>, &Reader) -> Result<T, Failure>,
    ) -> Result<T, Error> {
        assert!(self.read, "a read needs a permit that waited for the head");
        let mut before = self.gate.standing();
        loop {
            let (right, view) = before.reading()?;
            // No block that is anchored after this head treats those secrets as there.
            let ended_before_ms = self.time_ms.saturating_sub(MAX_LIFETIME_LAG_MS);
            let mut reader = right.reader.hiding_before(ended_before_ms);
            if self.latest_s > 0 || self.clock_ms.is_some() {
                reader = reader.noting_ends();
            }
            if self.is_cached_only {
                reader = reader.cached_only();
            }
            let app = self.gate.judge(view, caller)?;
            view.policy.role_of(app, caller)?;
            let judge = Judge {
                policy: &view.policy,
                app,
                caller,
                format: view.format,
                touched: Cell::default(),
                seeds: &right.unmarked.seeds,
                unwitnessed: Cell::default(),
            };
            let mut result = read(&judge, &reader);
            if let change @ 1.. = right.unmarked.awaited_by(judge.touched.get()) {
                self.awaited.0.fetch_max(change, SeqCst);
            }
            if let version @ 1.. = judge.unwitnessed.get() {
                self.awaited.1.fetch_max(version, SeqCst);
            }
            if let Err(error) = self.check_ends(&reader) {
                result = Err(error.into());
            }
            // The data may be newer than the view, and a newer policy may give a name another meaning.
            let after = self.gate.standing();
            if Arc::ptr_eq(&before, &after) {
                return Ok(result?);
            }
            let newer = after.reading()?.1;
            self.gate.judge(newer, caller)?;
            if newer.policy.apps == view.policy.apps {
                return Ok(result?);
            }
            before = after;
        }
    }

    /// Refuses an answer that the true time might change.
    fn check_ends(&self, reader: &Reader) -> Result<(), Error> {
        let (live, expired) = (reader.first_live_end(), reader.last_expired_end());
        // † Cluster time may be behind, so that secret may have ended.
        if live.is_some_and(|end_ms| end_ms < 1000 * u64::from(self.latest_s)) {
            return Err(in_doubt("whether a secret's lifetime has ended"));
        }
        let Some(clock) = self.clock_ms.map(ClientClock::at) else {
            return Ok(());
        };
        let disputes = |end: Option<u64>, has_ended| {
            end.is_some_and(|it| clock.disputes(it, has_ended, self.time_ms))
        };
        // † Most servers' clocks can be wrong together, and only the client's then shows it.
        match disputes(live, false) || disputes(expired, true) {
            true => Err(clock.veto(self.time_ms)),
            false => Ok(()),
        }
    }
}

impl Gate {
    /// Judges a watch or a read of `prefix`. Of its changes it keeps those that the caller may learn of, under
    /// the names by which the caller knows them. Returns the app that `prefix` now lies in, and whether a
    /// share has hidden any of them.
    pub fn show_changes(
        &self,
        caller: &Caller,
        right: Right,
        prefix: &str,
        changes: &mut Vec<Change>,
    ) -> Result<(AppId, bool), Error> {
        let standing = self.standing();
        let view = standing.reading()?.1;
        let app = self.judge(view, caller)?;
        let (sight, _) = view.policy.sight(app, caller, right, prefix)?;
        let hides = changes.iter().any(|it| sight.is_mounted_over(&it.name));
        changes.retain(|it| sight.shows(&it.name));
        (changes.iter_mut()).for_each(|it| it.name.insert_str(0, sight.mount));
        Ok((sight.app, hides))
    }

    /// Whether the app may have secrets of its own whose names start so.
    pub fn stores_under(&self, app: AppId, mount: &str) -> Result<bool, Error> {
        let standing = self.standing();
        let page = standing.reading()?.0.reader.list(app, mount, None, 1);
        let page = page.map_err(Failure::Store)?;
        Ok(!page.secrets.is_empty() || page.next.is_some())
    }
}

impl<'a> Judge<'a> {
    fn key(&self, name: &str) -> Result<Key, Error> {
        let place = (self.policy).allow(self.app, self.caller, Right::Read, name)?;
        Ok(self.touch(Key::secret(place.app, place.name)))
    }

    fn touch(&self, key: Key) -> Key {
        self.touched.update(|it| it.and(key.parts()));
        key
    }

    fn sight(&self, right: Right, name: &'a str) -> Result<(Sight<'a>, &'a str), Error> {
        // A page names the version of the whole state.
        self.touched.set(Touched::Everything);
        self.policy.sight(self.app, self.caller, right, name)
    }

    fn split(&self, asked: &'a Selection) -> Result<Vec<Wanted<'a>>, Error> {
        let names = asked.names.iter().map(|name| (Right::Read, name));
        let prefixes = asked.prefixes.iter().map(|prefix| (Right::List, prefix));
        let mut by_mount = BTreeMap::new();
        for (right, name) in names.chain(prefixes) {
            let (sight, name) = self.sight(right, name)?;
            let wanted = by_mount.entry(sight.mount).or_insert_with(|| Wanted {
                sight,
                names: Vec::new(),
                prefixes: Vec::new(),
            });
            match right {
                Right::Read => wanted.names.push(name),
                _ => wanted.prefixes.push(name),
            }
        }
        if by_mount.len() > MAX_APPS_A_READ {
            let why = "one read takes the secrets of at most 8 apps; split it";
            return Err(Error::new(Code::TooLarge, why));
        }
        Ok(by_mount.into_values().collect())
    }
}

fn why_missing(reader: &Reader, key: &Key, which: Which) -> Result<&'static str, ReadError> {
    let history = match which {
        Which::Current => None,
        _ => reader.history(key, Values::None)?,
    };
    let Some(history) = history else {
        return Ok("no secret has this name");
    };
    let mut kept = history.revisions.iter().rev();
    let meant = match which {
        Which::Version(version) => kept.find(|it| it.version == version),
        _ => kept.nth(1),
    };
    let has_deleted =
        (history.revisions.iter()).any(|it| it.deleted_s.is_some() && !it.is_destroyed);
    Ok(match meant {
        Some(it) if it.is_destroyed => "this version was destroyed",
        // Hiding the newest gives it another version, so the one that was asked for may be that one.
        _ if has_deleted => {
            "no version that can be read is the one asked for, but Vault's undelete can bring some back"
        }
        _ => "this version does not exist, or is no longer kept",
    })
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self::Refused(error)
    }
}

impl From<ReadError> for Failure {
    fn from(error: ReadError) -> Self {
        Self::Store(error)
    }
}

impl From<Failure> for Error {
    fn from(failure: Failure) -> Self {
        match failure {
            Failure::Refused(error) => error,
            Failure::Store(error @ ReadError::NotCached) => {
                Self::new(Code::Unavailable, error.to_string()).because(Reason::NotCached)
            }
            Failure::Store(error @ ReadError::Lost) => Self::new(
                Code::Unavailable,
                format!(
                    "{error}; ask an admin to bring back a disk that has it, or write the secret again, or delete it"
                ),
            ).because(Reason::LostValue),
            Failure::Store(ReadError::LostRecord) => Self::lost_record(),
            Failure::Store(error) => Self::new(
                Code::Unavailable,
                format!("this node is repairing its data ({error}); try another node"),
            ),
        }
    }
}
