//! Reads, from any number of threads at once.

use std::{fmt, sync::Arc};

use bytes::Bytes;
use kedge_core::{
    frames::Which,
    ids::AppId,
    log::{Key, Space},
};
use parking_lot::RwLockReadGuard;

use crate::{
    CopyReply, CopyRequest, ReadError, copy,
    index::{NAME_START, pack, pack_parts},
    state::{Shared, State},
};

/// Sees each block's effects all at once. It answers from the applied state or not at all.
#[derive(Clone)]
pub struct Reader(pub(crate) Arc<Shared>);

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
    /// Returns the version and the value.
    pub fn get(&self, key: &Key, which: Which) -> Result<Option<(u64, Bytes)>, ReadError> {
        let key = pack(key);
        let state = self.verified()?;
        let slot = state.index.get(&key).and_then(|entry| match which {
            Which::Current => Some(entry.current),
            Which::Previous => entry.previous,
            Which::Version(version) => entry.slots().find(|slot| slot.value.version == version),
        });
        let Some(slot) = slot else { return Ok(None) };
        let located = state.locate(slot);
        drop(state);
        let value = self.0.read(&key, &located).ok_or(ReadError::Damaged)?;
        Ok(Some((slot.value.version, value)))
    }

    /// Up to `limit` of an app's secrets, in the order of their names' bytes.
    pub fn list(
        &self,
        app: AppId,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Page, ReadError> {
        let prefix = pack_parts(app, Space::Secret, prefix);
        let next_name = after.map(|name| [pack_parts(app, Space::Secret, name), vec![0]].concat());
        let start = next_name.as_ref().map_or(&prefix, |name| name.max(&prefix));
        let state = self.verified()?;
        let mut page = Page {
            secrets: Vec::new(),
            next: None,
            version: state.applied.version,
        };
        state.index.scan(start, |key, entry| {
            if !key.starts_with(&prefix) {
                return false;
            }
            if page.secrets.len() == limit {
                page.next = page.secrets.last().map(|(name, _)| name.clone());
                return false;
            }
            let name = String::from_utf8_lossy(&key[NAME_START..]).into_owned();
            page.secrets.push((name, entry.current.value.version));
            true
        });
        Ok(page)
    }

    /// Reads a few MiB from disk: run it as a job. A store with damaged values still serves the others.
    pub fn serve_copy(&self, request: &CopyRequest) -> Result<CopyReply, ReadError> {
        copy::serve(&self.0, request)
    }

    fn verified(&self) -> Result<RwLockReadGuard<'_, State>, ReadError> {
        Some(self.0.state.read())
            .filter(|state| state.is_verified())
            .ok_or(ReadError::Incomplete)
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
