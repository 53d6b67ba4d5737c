//! Finding the bytes of a trail that a reader can do without, if it wants only what came after some time.
//!
//! Each chain's last old batch stays, as the reader's proof. So a mistake here shows as a gap, and hides nothing.

use std::{
    collections::{BTreeMap, HashMap, hash_map::Entry},
    io::{self, Seek as _, SeekFrom},
    ops::Range,
};

use kedge_core::{audit::AuditKey, ids::Nonce};
use kedge_folder::{Folder, Subfolder, if_found};
use parking_lot::Mutex;
use rangemap::RangeSet;

use crate::{
    files::{self, Batch, Batches, Name},
    kept::Run,
};

/// By file.
pub type Needless = BTreeMap<Name, RangeSet<u64>>;

/// Remembers the runs of each kept file, which are of many chains and never change.
#[derive(Default)]
pub struct Past(Mutex<HashMap<Name, Outline>>);

type Outline = Vec<(Range<u64>, Run)>;

impl Past {
    pub fn before(
        &self,
        since_ms: u64,
        folder: &Subfolder,
        keys: &[AuditKey],
    ) -> io::Result<Needless> {
        let mut needless = Needless::new();
        let Some(folder) = if_found(folder.open())?.filter(|_| since_ms > 0) else {
            return Ok(needless);
        };
        let mut files = files::list(&folder)?;
        files.sort_by_key(|(name, _)| std::cmp::Reverse(*name));
        let (kept, whole): (Vec<_>, Vec<_>) = files.into_iter().partition(|it| it.0.is_kept);
        // How many of each chain's records are known to be old.
        let mut old = HashMap::<Nonce, u64>::new();
        for (name, about) in whole {
            let mut end = about.len();
            if let Entry::Vacant(unknown) = old.entry(name.chain) {
                let found = last_old_batch(&folder, (name, end), keys, since_ms);
                let Some((offset, batch)) = if_found(found)?.flatten() else {
                    continue;
                };
                unknown.insert(batch.head.records);
                end = offset;
            }
            needless
                .entry(name)
                .or_default()
                .extend((end > 0).then_some(0..end));
        }

        let outlines = &mut *self.0.lock();
        let mut known = std::mem::take(outlines);
        for (name, _) in kept {
            let runs = known
                .remove(&name)
                .map_or_else(|| outline(&folder, name, keys), Ok);
            outlines.extend(if_found(runs)?.map(|it| (name, it)));
        }
        let runs = || {
            outlines
                .iter()
                .flat_map(|(name, runs)| runs.iter().map(move |it| (name, it)))
        };
        for (_, (_, run)) in runs() {
            if run.reach.is_some_and(|it| it.time_ms < since_ms) {
                let old = old.entry(run.chain).or_default();
                *old = run.last().max(*old);
            }
        }
        for (name, (bytes, run)) in runs() {
            if old.get(&run.chain) > Some(&run.last()) {
                needless.entry(*name).or_default().insert(bytes.clone());
            }
        }
        Ok(needless)
    }
}

/// With its offset, by halving the file's bytes.
fn last_old_batch(
    folder: &Folder,
    (name, bytes): (Name, u64),
    keys: &[AuditKey],
    since_ms: u64,
) -> io::Result<Option<(u64, Batch)>> {
    let (mut found, mut open, mut from) = (None, 0..bytes, 0);
    while !open.is_empty() {
        let mut file = name.open_in(folder)?;
        file.seek(SeekFrom::Start(from))?;
        let next = authentic(Batches::new(file, name, keys))
            .next()
            .transpose()?;
        match next.filter(|(_, batch)| batch.reach().is_some_and(|it| it.time_ms < since_ms)) {
            Some((offset, batch)) => {
                open.start = from + offset + batch.bytes;
                found = Some((from + offset, batch));
            }
            None => open.end = from,
        }
        from = open.start.midpoint(open.end);
    }
    Ok(found)
}

fn outline(folder: &Folder, name: Name, keys: &[AuditKey]) -> io::Result<Outline> {
    let mut runs = Outline::new();
    for batch in authentic(Batches::new(name.open_in(folder)?, name, keys)) {
        let (offset, batch) = batch?;
        runs.extend(Run::of(&batch).map(|(run, _)| (offset..offset + batch.bytes, run)));
    }
    Ok(runs)
}

fn authentic(batches: Batches) -> impl Iterator<Item = io::Result<(u64, Batch)>> {
    batches.filter_map(|it| it.map(|(offset, batch)| Some((offset, batch?))).transpose())
}
