//! Reads, from any number of threads at once.

use std::{
    fmt,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use kedge_core::{
    frames::Which,
    ids::AppId,
    log::{Key, Record, Space},
    policy::Sight,
};
use parking_lot::RwLockReadGuard;

use crate::{
    CopyReply, CopyRequest, ReadError, Usage, copy,
    file::Source,
    index::{Entry, NAME_START, Queue, owner, pack_inline, pack_parts},
    state::{Located, Shared, State},
};

/// A page ends early after passing over this many deleted secrets, since blocks wait for it.
pub(crate) const MAX_HIDDEN: usize = 16_384;

/// Sees each block's effects all at once. It answers from the applied state or not at all.
#[derive(Clone)]
pub struct Reader(pub(crate) Arc<Shared>, pub(crate) Ends, pub(crate) Source);

#[derive(Default)]
pub(crate) struct Ends {
    /// Secrets that end before this time count as expired.
    hidden_before_ms: u64,
    met: Option<MetEnds>,
}

/// A copy of a reader notes nothing.
impl Clone for Ends {
    fn clone(&self) -> Self {
        Self { met: None, ..*self }
    }
}

/// The two ends that are nearest to changing a read's answer.
struct MetEnds {
    /// `u64::MAX` if there is none.
    first_live_ms: AtomicU64,
    /// 0 if there is none.
    last_expired_ms: AtomicU64,
}

#[derive(Clone, PartialEq, Eq)]
pub struct Page {
    /// Names and current versions.
    pub secrets: Vec<(String, u64)>,
    /// The `after` of the next page, if there are more names.
    pub next: Option<String>,
    /// The highest version given out in the state that this page shows.
    pub version: u64,
}

impl Reader {
    /// One that does not wait for the sequencer to mark the secrets that end before this time.
    pub fn hiding_before(&self, time_ms: u64) -> Self {
        let ends = Ends {
            hidden_before_ms: time_ms,
            met: None,
        };
        Self(self.0.clone(), ends, self.2)
    }

    /// One that notes the ends of the secrets that its reads meet, hidden ones too.
    pub fn noting_ends(mut self) -> Self {
        self.1.met = Some(MetEnds {
            first_live_ms: u64::MAX.into(),
            last_expired_ms: 0.into(),
        });
        self
    }

    /// Notes the end of one secret under `prefix` that is due in this queue at `time_ms`, if any is. Unlike a
    /// list, it passes over the parts of the index in which none is due.
    pub fn note_due(
        &self,
        sight: Sight<'_>,
        prefix: &str,
        queue: Queue,
        time_ms: u64,
    ) -> Result<(), ReadError> {
        let index = &self.verified([sight.app])?.index;
        let found = index.find_due((queue, sight.app), time_ms, |key| {
            let name = &key[NAME_START..];
            owner(key).1 == Space::Secret
                && name.starts_with(prefix.as_bytes())
                && sight.shows(&String::from_utf8_lossy(name))
        });
        if let Some(entry) = found.and_then(|key| index.get(&key)) {
            self.as_seen(entry);
        }
        Ok(())
    }

    /// The earliest that has been noted of a live secret.
    pub fn first_live_end(&self) -> Option<u64> {
        Some(self.1.met.as_ref()?.first_live_ms.load(Relaxed)).filter(|it| *it < u64::MAX)
    }

    /// The latest that has been noted of an expired secret.
    pub fn last_expired_end(&self) -> Option<u64> {
        Some(self.1.met.as_ref()?.last_expired_ms.load(Relaxed)).filter(|it| *it > 0)
    }

    /// One that fails with [`ReadError::NotCached`] where it would wait for the disk.
    pub fn cached_only(self) -> Self {
        Self(self.0, self.1, Source::Cache)
    }

    /// The secret, and its writer's name.
    pub(crate) fn value(&self, key: &[u8], located: &Located) -> Result<(Bytes, Bytes), ReadError> {
        let stored = match self.2 {
            // A read from the disk then finds out if it is damaged.
            Source::Cache => located.read_from(Source::Cache).ok_or(ReadError::NotCached),
            Source::Disk => self
                .0
                .read(key, located)
                .ok_or_else(|| self.0.why_unread(located)),
        };
        Ok(located.placed.value.split(stored?))
    }

    pub(crate) fn as_seen(&self, mut entry: Entry) -> Entry {
        // † However many expiries wait for the sequencer, none is readable for long.
        entry.held.expired |= entry
            .held
            .expires_ms
            .is_some_and(|at| at < self.1.hidden_before_ms);
        if let (Some(met), Some(end_ms)) = (&self.1.met, entry.held.expires_ms) {
            match entry.held.expired {
                true => met.last_expired_ms.fetch_max(end_ms, Relaxed),
                false => met.first_live_ms.fetch_min(end_ms, Relaxed),
            };
        }
        entry
    }

    /// Returns the version and the value.
    pub fn get(&self, key: &Key, which: Which) -> Result<Option<(u64, Bytes)>, ReadError> {
        let (key, state) = (pack_inline(key.parts()), self.verified([key.app])?);
        let found = state.index.get(&key).and_then(|entry| {
            let entry = self.as_seen(entry);
            let revision = match which {
                Which::Current => entry.held.current(),
                Which::Previous => entry.held.previous(),
                Which::Version(version) => entry.held.at_version(version),
            }?;
            let version = match which {
                Which::Version(version) => version,
                _ => revision.version,
            };
            Some((version, entry.placed(revision.readable()?)?))
        });
        let Some((version, placed)) = found else {
            return Ok(None);
        };
        let located = state.locate(placed);
        drop(state);
        let value = match self.2 {
            Source::Cache => located.cached_secret().ok_or(ReadError::NotCached)?,
            Source::Disk => self.value(&key, &located)?.0,
        };
        Ok(Some((version, value)))
    }

    /// Up to `limit` of an app's secrets, in the order of their names' bytes. `prefix` is as the app stores
    /// it. `after` and the page's names have the sight's mount.
    pub fn list<'a>(
        &self,
        sight: impl Into<Sight<'a>>,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Page, ReadError> {
        let version = |record: &Record<()>| Some(record.current()?.version);
        self.list_by(sight.into(), prefix, after, limit, version)
    }

    /// Lists the secrets to which `version` gives one.
    pub(crate) fn list_by(
        &self,
        sight: Sight<'_>,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
        version: impl Fn(&Record<()>) -> Option<u64>,
    ) -> Result<Page, ReadError> {
        let state = self.verified([sight.app])?;
        let mut page = Page {
            secrets: Vec::new(),
            next: None,
            version: state.applied.version,
        };
        let mut hidden = 0;
        self.scan(&state, sight, prefix, after, |key, entry| {
            let name = || sight.name(&key[NAME_START..]);
            match version(&entry.held) {
                Some(_) if page.secrets.len() == limit => {
                    page.next = page.secrets.last().map(|(name, _)| name.clone());
                    return false;
                }
                Some(version) => page.secrets.push((name(), version)),
                None if hidden == MAX_HIDDEN => page.next = Some(sight.next(&key[NAME_START..])),
                None => hidden += 1,
            }
            page.next.is_none()
        });
        Ok(page)
    }

    /// Visits the secrets under `prefix` and above `after` that the client may learn of, while `visit` says so.
    pub(crate) fn scan(
        &self,
        state: &State,
        sight: Sight<'_>,
        prefix: &str,
        after: Option<&str>,
        mut visit: impl FnMut(&[u8], Entry) -> bool,
    ) {
        let key = |name: &str| pack_parts(sight.app, Space::Secret, name);
        let above = (sight.unmount(after)).map(|name| [key(name), vec![0]].concat());
        let prefix = key(prefix);
        let mut start = above.max(Some(prefix.clone()));
        while let Some(from) = start.take() {
            state.index.scan(&from, |found, mut entry| {
                if !found.starts_with(&prefix) {
                    return false;
                }
                let name = &found[NAME_START..];
                start = sight.skip(name).map(|name| key(&name));
                if start.is_some() || sight.fits(name) {
                    return start.is_none() && visit(found, self.as_seen(entry));
                }
                // No later name with this stem fits either, and the next page could not start among them.
                entry.held.expired = true;
                start = visit(found, entry).then(|| [key(sight.stem(name)), vec![0xff]].concat());
                false
            });
        }
    }

    /// Reads a few MiB from disk: run it as a job. A store with damaged values still serves the others.
    pub fn serve_copy(&self, request: &CopyRequest) -> Result<CopyReply, ReadError> {
        copy::serve(&self.0, request)
    }

    pub fn usage(&self, app: AppId) -> Result<Usage, ReadError> {
        let usage = self
            .verified([app])?
            .index
            .totals()
            .by_app
            .get(&app)
            .copied();
        Ok(usage.unwrap_or_default())
    }

    /// The state, if it has the right records of these apps.
    pub(crate) fn verified(
        &self,
        apps: impl IntoIterator<Item = AppId>,
    ) -> Result<RwLockReadGuard<'_, State>, ReadError> {
        let state = self.0.state.read();
        if !state.is_exact() {
            let gap = state.gap().ok_or(ReadError::Incomplete)?;
            // † Any of that app's keys may be the one whose record is old or gone.
            if apps.into_iter().any(|it| it == gap.app) {
                return Err(ReadError::LostRecord);
            }
        }
        Ok(state)
    }
}

impl fmt::Debug for Page {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "Page({} secrets at version {})",
            self.secrets.len(),
            self.version
        )
    }
}
