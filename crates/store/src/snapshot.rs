//! Reading the whole state of one block, while later blocks are applied.
//!
//! Before a block changes a record that a snapshot has yet to read, the snapshot gets the old one,
//! with its hold on the values' files. What it has read must add up to its block's digest.

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    thread::{self, JoinHandle},
};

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
    /// How many missing values may be left out.
    excused: u64,
    /// How many were lost when it began.
    lost: u64,
}

/// A record, with one value for each of [`Record::values`] if those were asked for.
type Saved = (Record, Vec<Bytes>);

/// A snapshot's records in the order of their keys. Each page is read, and made into a `T`, by a thread of its own.
pub struct Pages<T> {
    snapshot: Snapshot,
    reading: Arc<Reading<T>>,
    /// Oldest first, with their records' digests.
    ahead: VecDeque<JoinHandle<Result<(T, Digest), ReadError>>>,
    page_bytes: usize,
}

struct Reading<T> {
    shared: Arc<Shared>,
    digest_key: DigestKey,
    since: u64,
    threads: usize,
    /// How many more missing values may be left out.
    excused: AtomicU64,
    pack: Box<dyn Fn(Vec<Saved>) -> T + Send + Sync>,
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

    /// Only records above version `since` come with their values. So many `threads` read pages of about `page_bytes` at once.
    pub fn pages<T>(
        self,
        since: u64,
        (threads, page_bytes): (usize, usize),
        pack: impl Fn(Vec<Saved>) -> T + Send + Sync + 'static,
    ) -> Pages<T> {
        let reading = Reading {
            shared: self.shared.clone(),
            digest_key: self.digest_key.clone(),
            since,
            threads,
            excused: self.excused.into(),
            pack: Box::new(pack),
        };
        Pages {
            snapshot: self,
            reading: reading.into(),
            ahead: VecDeque::new(),
            page_bytes,
        }
    }

    /// `None` after the last.
    fn take_page(&self, bytes: usize) -> Option<Vec<Held>> {
        let mut page = Vec::new();
        let mut weight = self.take_some(&mut page)?;
        while weight < bytes
            && let Some(more) = self.take_some(&mut page)
        {
            weight += more;
        }
        Some(page)
    }

    /// Under one hold of the lock. Returns roughly the memory that they take with their values.
    fn take_some(&self, page: &mut Vec<Held>) -> Option<usize> {
        let (state, unread) = (self.shared.state.read(), &mut *self.unread.lock());
        if unread.from == END {
            return None;
        }
        // Or it would take in all that a purge has deleted since.
        let mut end = (unread.earlier.keys().nth(PAGE_RECORDS)).map_or(END.to_vec(), Vec::clone);
        let (start, mut count, mut bytes) = (page.len(), 0, 0);
        state.index.scan(&unread.from, |key, entry| {
            if count == PAGE_RECORDS || bytes >= PAGE_BYTES || key >= &end[..] {
                end = key.min(&end).to_vec();
                return false;
            }
            count += 1;
            bytes += (entry.held.values())
                .map(|it| it.len as usize)
                .sum::<usize>();
            if !unread.earlier.contains_key(key) {
                page.push(Held::of(key, &entry, &state));
            }
            true
        });
        let later = unread.earlier.split_off(&end);
        let changed = std::mem::replace(&mut unread.earlier, later);
        if !changed.is_empty() {
            page.extend(changed.into_values().flatten());
            page[start..].sort_by(|a, b| a.record.key.cmp(&b.record.key));
        }
        unread.from = end;
        let is_lost = |it: &mut Held| Some(it.record.key.app) == self.lost_app;
        page.extract_if(start.., is_lost).for_each(drop);
        let values = page[start..].iter().flat_map(|held| held.record.values());
        Some(RECORD_BYTES * (page.len() - start) + values.map(|it| it.len as usize).sum::<usize>())
    }
}

impl<T: Send + 'static> Pages<T> {
    /// `None` after the last.
    pub fn next_page(&mut self) -> Result<Option<T>, ReadError> {
        while self.ahead.len() < self.reading.threads
            && let Some(page) = self.snapshot.take_page(self.page_bytes)
        {
            let reading = self.reading.clone();
            self.ahead
                .push_back(thread::spawn(move || reading.run(page)));
        }
        let Snapshot { digest, header, .. } = &mut self.snapshot;
        let Some(thread) = self.ahead.pop_front() else {
            // † A copy or a repair changes records without a block.
            return (*digest == header.digest)
                .then_some(None)
                .ok_or(ReadError::Incomplete);
        };
        let (packed, its_digest) = thread.join().expect("no reader panics")?;
        *digest ^= its_digest;
        Ok(Some(packed))
    }
}

impl<T> Reading<T> {
    fn run(&self, mut page: Vec<Held>) -> Result<(T, Digest), ReadError> {
        let mut digest = Digest::default();
        for held in &mut page {
            digest ^= self.digest_key.record(&held.record);
            if held.record.version <= self.since {
                held.values.clear();
            }
            for lost in held.values.extract_if(.., |it| it.placed.is_missing()) {
                let left = (self.excused).fetch_update(Relaxed, Relaxed, |it| it.checked_sub(1));
                left.map_err(|_| ReadError::Damaged)?;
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
        Ok(((self.pack)(page.into_iter().map(fill).collect()), digest))
    }

    fn read(&self, page: &[Held]) -> Result<Vec<Bytes>, ReadError> {
        let places = || (page.iter()).flat_map(|it| it.values.iter().map(move |at| (it, at)));
        let mut values = Vec::from_iter(places().map(|(_, at)| at.read_from(Source::Cache)));
        let mut cold = Vec::from_iter(places().zip(&mut values).filter(|it| it.1.is_none()));
        let (readers, shared) = (DISK_READERS.div_ceil(self.threads), &self.shared);
        let each = cold.len().div_ceil(readers).max(1);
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
