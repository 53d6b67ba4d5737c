//! Reading the whole state of one block, while later blocks are applied.
//!
//! Before a block changes a record that a snapshot has yet to read, the snapshot gets the old one,
//! with its hold on the values' files. What it has read must add up to its block's digest.

use std::{collections::BTreeMap, sync::Arc, thread};

use bytes::Bytes;
use kedge_core::{
    ids::AppId,
    log::{Digest, DigestKey, Header, Record},
};
use parking_lot::Mutex;

use crate::{
    ReadError, Reader,
    file::Source,
    index::{END, pack},
    state::{Held, Shared, Unread},
};

/// Each hold of the lock ends at either, since blocks wait for it.
const PAGE_RECORDS: usize = 512;
const PAGE_BYTES: usize = 4 << 20;
/// Roughly what a record takes in memory.
const RECORD_BYTES: usize = 256;
/// Values that are not in memory lie far apart, and a disk finds several at once.
const DISK_READERS: usize = 16;

pub struct Snapshot {
    pub header: Header,
    pub records: u64,
    /// Its records are written off, so none of them is read.
    pub lost_app: Option<AppId>,
    shared: Arc<Shared>,
    unread: Arc<Mutex<Unread>>,
    digest_key: DigestKey,
    digest: Digest,
    /// How many more missing values may be left out.
    excused: u64,
    /// How many were lost when it began.
    lost: u64,
}

impl Reader {
    /// From now on, each key that a block changes is noted in this.
    pub(crate) fn note_changes(&self) -> Arc<Mutex<Unread>> {
        let unread = Arc::default();
        self.0.snapshots.lock().0.push(Arc::downgrade(&unread));
        unread
    }

    pub fn snapshot(&self, digest_key: DigestKey) -> Result<Snapshot, ReadError> {
        let mut snapshots = self.0.snapshots.lock();
        let (header, lost, records, lack) = self.verified([]).map(|it| {
            (
                it.applied.clone(),
                it.lost_values(),
                it.index.totals().records,
                it.lack(),
            )
        })?;
        let unread = Arc::default();
        snapshots.0.push(Arc::downgrade(&unread));
        Ok(Snapshot {
            header,
            records,
            lost_app: lack.map(|it| it.app),
            shared: self.0.clone(),
            unread,
            digest_key,
            digest: lack.map(|it| it.digest).unwrap_or_default(),
            excused: 0,
            lost,
        })
    }
}

impl Snapshot {
    /// Makes values that are lost come as destroyed, instead of failing their pages. Returns how many there are.
    pub fn leave_out_lost(&mut self) -> u64 {
        self.excused = self.lost;
        self.lost
    }
    /// At least about `bytes` of the next records, in the order of their keys, or `None` after the last. Those above version
    /// `since` come with one value for each of [`Record::values`].
    #[expect(clippy::type_complexity, reason = "a name would only hide the pair")]
    pub fn next_page(
        &mut self,
        since: u64,
        bytes: usize,
    ) -> Result<Option<Vec<(Record, Vec<Bytes>)>>, ReadError> {
        let Some(mut page) = self.take_page() else {
            // † A copy or a repair changes records without a block.
            return (self.digest == self.header.digest)
                .then_some(None)
                .ok_or(ReadError::Incomplete);
        };
        let weight = |page: &[Held]| {
            let values = page.iter().flat_map(|held| held.record.values());
            RECORD_BYTES * page.len() + values.map(|it| it.len as usize).sum::<usize>()
        };
        while weight(&page) < bytes
            && let Some(more) = self.take_page()
        {
            page.extend(more);
        }
        for held in &mut page {
            self.digest ^= self.digest_key.record(&held.record);
            if held.record.version <= since {
                held.values.clear();
            }
            for lost in held.values.extract_if(.., |it| it.placed.is_missing()) {
                self.excused = self.excused.checked_sub(1).ok_or(ReadError::Damaged)?;
                let Record {
                    revisions, details, ..
                } = &mut held.record;
                let revisions = revisions.iter_mut().map(|it| &mut it.value);
                for value in revisions.chain(details.iter_mut().map(|it| &mut it.labels)) {
                    value.take_if(|it| *it == lost.placed.value);
                }
            }
        }
        let mut values = self.read(&page)?.into_iter();
        let fill = |held: Held| {
            (
                held.record,
                values.by_ref().take(held.values.len()).collect(),
            )
        };
        Ok(Some(page.into_iter().map(fill).collect()))
    }

    fn take_page(&self) -> Option<Vec<Held>> {
        let (state, unread) = (self.shared.state.read(), &mut *self.unread.lock());
        if unread.from == END {
            return None;
        }
        let (mut page, mut bytes, mut end) = (BTreeMap::new(), 0, END.to_vec());
        state.index.scan(&unread.from, |key, entry| {
            if page.len() == PAGE_RECORDS || bytes >= PAGE_BYTES {
                end = key.to_vec();
                return false;
            }
            bytes += entry
                .placed_values()
                .map(|it| it.value.len as usize)
                .sum::<usize>();
            page.insert(key.to_vec(), Some(Held::of(key, &entry, &state)));
            true
        });
        // Or the page would take in all that a purge has deleted since.
        if let Some(sooner) = unread.earlier.keys().nth(PAGE_RECORDS) {
            end = end.min(sooner.clone());
            page.split_off(&end);
        }
        let later = unread.earlier.split_off(&end);
        page.extend(std::mem::replace(&mut unread.earlier, later));
        unread.from = end;
        let is_trusted = |it: &Held| Some(it.record.key.app) != self.lost_app;
        Some(page.into_values().flatten().filter(is_trusted).collect())
    }

    fn read(&self, page: &[Held]) -> Result<Vec<Bytes>, ReadError> {
        let places = || (page.iter()).flat_map(|it| it.values.iter().map(move |at| (it, at)));
        let mut values = Vec::from_iter(places().map(|(_, at)| at.read_from(Source::Cache)));
        let mut cold = Vec::from_iter(places().zip(&mut values).filter(|it| it.1.is_none()));
        let (each, shared) = (cold.len().div_ceil(DISK_READERS).max(1), &self.shared);
        thread::scope(|scope| {
            for part in cold.chunks_mut(each) {
                scope.spawn(move || {
                    for ((held, at), value) in part {
                        **value = shared.read(&pack(&held.record.key), at);
                    }
                });
            }
        });
        (values.into_iter().collect::<Option<_>>()).ok_or(ReadError::Damaged)
    }
}
