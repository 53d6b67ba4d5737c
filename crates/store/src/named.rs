//! Reads of named keys. No read of secrets reaches their space.

use bytes::Bytes;
use kedge_core::{
    frames::{Listed, Page},
    limits::MAX_PAGE,
    log::{Key, Record, Revision},
    status::DoomedKeys,
};
use smallvec::SmallVec;

use crate::{
    ReadError, Reader, Store,
    file::Source,
    index::{NAME_START, pack, pack_inline},
};

/// The most seeds that a thread reads which may not wait for the disk.
const QUICK_SEEDS: usize = 8;
/// How many apps a report of doomed keys names.
const NAMED_APPS: usize = 16;

/// A key's record, and some of its seeds with their numbers, in no order.
pub type KeyRecord = (Record<()>, SmallVec<[(u64, Bytes); 2]>);

impl Store {
    pub fn doomed_keys(&self) -> Option<DoomedKeys> {
        let mut first = Vec::from_iter(self.shared.state.read().index.totals().doomed_keys.clone());
        let keys = first.iter().map(|(_, keys)| keys).sum();
        first.sort_unstable();
        first.truncate(NAMED_APPS);
        (keys > 0).then_some(DoomedKeys { keys, first })
    }
}

impl Reader {
    /// The height and the version that have been applied.
    pub fn applied(&self) -> Result<(u64, u64), ReadError> {
        let state = self.verified([])?;
        Ok((state.applied.height, state.applied.version))
    }

    /// Gives no retired version's seed. `wants` is also told whether the version is the newest.
    pub fn key(
        &self,
        key: &Key,
        wants: impl Fn(&Revision, bool) -> bool,
    ) -> Result<Option<KeyRecord>, ReadError> {
        let (key, state) = (pack_inline(key.parts()), self.verified([key.app])?);
        let Some(entry) = state.index.get(&key) else {
            return Ok(None);
        };
        // An alias has none.
        if entry.held.revisions.is_empty() {
            return Ok(None);
        }
        let revisions = entry.held.revisions.iter().rev().enumerate();
        let wanted = revisions.filter(|(age, it)| wants(it, *age == 0));
        let place = |(_, it): (_, &Revision)| Some((it.number, entry.placed(it.readable()?)?));
        let (mut seeds, mut unread) = (SmallVec::new(), Vec::new());
        for (number, placed) in wanted.filter_map(place) {
            match self.0.seeds.get(placed) {
                Some(seed) => seeds.push((number, seed)),
                None => unread.push((number, state.locate(placed))),
            }
        }
        drop(state);
        if self.2 == Source::Cache && seeds.len() + unread.len() > QUICK_SEEDS {
            return Err(ReadError::NotCached);
        }
        for (number, located) in unread {
            let (seed, _) = self.value(&key, &located)?;
            self.0.seeds.keep(located.placed, &seed);
            seeds.push((number, seed));
        }
        Ok(Some((entry.held, seeds)))
    }

    /// One page of the names of an app's keys and aliases. Those that are not listed count towards the page's size too.
    pub fn key_names(
        &self,
        prefix: &Key,
        after: Option<&str>,
        is_listed: impl Fn(&Record<()>) -> bool,
    ) -> Result<Page, ReadError> {
        let above = after.map(|name| [pack(&Key::named(prefix.app, name)), vec![0]].concat());
        let (prefix, state) = (pack(prefix), self.verified([prefix.app])?);
        let mut page = Page {
            secrets: Vec::new(),
            next: None,
            version: state.applied.version,
        };
        let (mut passed, mut last) = (0, String::new());
        (state.index).scan((&prefix).max(&above.unwrap_or_default()), |key, entry| {
            if !key.starts_with(&prefix) {
                return false;
            } else if passed == MAX_PAGE {
                page.next = Some(last.clone());
                return false;
            }
            passed += 1;
            last = String::from_utf8_lossy(&key[NAME_START..]).into();
            if is_listed(&entry.held) {
                let (name, version) = (last.clone(), entry.held.version);
                page.secrets.push(Listed { name, version });
            }
            true
        });
        Ok(page)
    }
}
