//! Keeping a trail within its room, so that no account can displace another's records.
//!
//! † Only an account that has more than all those that lose nothing loses records, and then its oldest.

use std::{collections::HashMap, io, sync::Arc};

use kedge_core::{audit::AuditKey, ids::NodeId, wire};
use kedge_folder::Folder;

use crate::{
    Event, Record, Tie,
    files::{self, Batches, Name},
    kept::{Draft, Remnant, UNDATED, first_known},
    record::Account,
};

#[derive(Debug, Clone, Copy)]
pub struct Room {
    /// A full disk would stop the node from storing blocks.
    pub folder_bytes: u64,
    pub file_bytes: u64,
}

pub struct Thinner {
    node: NodeId,
    room: Room,
    tie: Arc<Tie>,
    /// Of files that no longer grow. `None` for one that this node cannot show to be its own.
    surveys: HashMap<Name, Option<Survey>>,
}

struct Survey {
    from_ms: u64,
    bytes: u64,
    /// The accounts' parts of `bytes`, which include the batches' headers.
    parts: HashMap<Account, f64>,
    bytes_per_record_byte: f64,
}

impl Default for Room {
    fn default() -> Self {
        Self {
            folder_bytes: 1 << 30,
            file_bytes: 64 << 20,
        }
    }
}

impl Thinner {
    pub fn new(node: NodeId, room: Room, tie: Arc<Tie>) -> Self {
        Self {
            node,
            room,
            tie,
            surveys: HashMap::new(),
        }
    }

    /// `growing` names the file that is being written. It is asked after the folder is listed.
    pub fn make_room(
        &mut self,
        folder: &Folder,
        keys: &[AuditKey],
        growing: impl FnOnce() -> Option<Name>,
    ) -> io::Result<()> {
        let (mut files, growing) = (files::list(folder)?, growing());
        files.retain(|(name, _)| name.node == self.node && Some(*name) != growing);
        let sizes = files.iter().map(|(_, about)| about.len());
        let most = self.room.folder_bytes - self.room.file_bytes;
        if sizes.sum::<u64>() <= most {
            return Ok(());
        }
        let mut known = std::mem::take(&mut self.surveys);
        for (name, about) in &files {
            let survey = known.remove(name);
            let survey = survey.map_or_else(|| Survey::of(folder, name, about.len(), keys), Ok)?;
            self.surveys.insert(*name, survey);
        }
        let surveyed = |(name, _)| Some((self.surveys[&name].as_ref()?, name));
        let mut files: Vec<_> = files.into_iter().filter_map(surveyed).collect();
        files.sort_by_key(|(survey, name)| (survey.from_ms, !name.is_kept, *name));
        // An eighth at a time, since a pass may rewrite every file.
        let excess = excess(files.iter().map(|it| it.0), (most - most / 8) as f64);
        self.remove(folder, excess, &files, keys)
    }

    /// Only neighbours in age are merged, so the files keep their order.
    fn remove(
        &self,
        folder: &Folder,
        mut excess: HashMap<Account, f64>,
        oldest_first: &[(&Survey, Name)],
        keys: &[AuditKey],
    ) -> io::Result<()> {
        let Some(newest_key) = keys.last() else {
            return Ok(());
        };
        let mut open: Option<(Draft<'_>, Vec<Name>)> = None;
        for (survey, name) in oldest_first {
            let is_scrap = name.is_kept && survey.bytes < self.room.file_bytes / 16;
            let is_due = is_scrap || survey.parts.keys().any(|it| excess.contains_key(it));
            let is_full = |draft: &Draft| draft.bytes >= self.room.file_bytes / 2;
            if let Some(done) = open.take_if(|(draft, _)| !is_due || is_full(draft)) {
                self.replace(folder, done)?;
            }
            if !is_due {
                continue;
            }
            let (draft, sources) = match &mut open {
                Some(open) => open,
                None => open.insert((Draft::new(folder, self.node, newest_key)?, Vec::new())),
            };
            each_remnant(folder, name, keys, |mut remnant| {
                remnant.records.retain(|(_, record)| {
                    // † A flood must not take the only word of where an earlier chain ended.
                    let may_go = !matches!(record.event, Event::Follows(_));
                    let account = record.account();
                    let Some(left) = excess.get_mut(&account).filter(|_| may_go) else {
                        return true;
                    };
                    *left -= weight(record) * survey.bytes_per_record_byte;
                    if *left <= 0.0 {
                        excess.remove(&account);
                    }
                    false
                });
                draft.add(remnant)
            })?;
            sources.push(*name);
        }
        open.map_or(Ok(()), |done| self.replace(folder, done))
    }

    /// A crash in between leaves records twice, and a reader takes each once.
    fn replace(&self, folder: &Folder, (draft, sources): (Draft<'_>, Vec<Name>)) -> io::Result<()> {
        draft.finish()?;
        (sources.iter()).try_for_each(|it| folder.remove(&it.to_string()))?;
        if let Some(thinned) = &mut *self.tie.thinned.lock() {
            thinned.extend(sources);
        }
        Ok(())
    }
}

impl Survey {
    fn of(folder: &Folder, name: &Name, bytes: u64, keys: &[AuditKey]) -> io::Result<Option<Self>> {
        let (mut from_ms, mut parts) = (None, HashMap::<_, f64>::new());
        each_remnant(folder, name, keys, |remnant| {
            from_ms = Some(first_known(from_ms.unwrap_or(UNDATED), remnant.from_ms));
            for (_, record) in &remnant.records {
                *parts.entry(record.account()).or_default() += weight(record);
            }
            Ok(())
        })?;
        let ratio = bytes as f64 / parts.values().sum::<f64>().max(1.0);
        parts.values_mut().for_each(|part| *part *= ratio);
        Ok(from_ms.map(|from_ms| Self {
            from_ms,
            bytes,
            parts,
            bytes_per_record_byte: ratio,
        }))
    }
}

/// What each account has above the highest level at which all fit in `room`.
fn excess<'a>(surveys: impl Iterator<Item = &'a Survey>, mut room: f64) -> HashMap<Account, f64> {
    let mut totals = HashMap::<_, f64>::new();
    for (account, part) in surveys.flat_map(|survey| &survey.parts) {
        *totals.entry(*account).or_default() += part;
    }
    let mut largest_first: Vec<_> = totals.into_iter().collect();
    largest_first.sort_by(|a, b| b.1.total_cmp(&a.1));
    while let Some(&(_, smallest)) = largest_first.last()
        && smallest * largest_first.len() as f64 <= room
    {
        room -= smallest;
        largest_first.pop();
    }
    let level = room / largest_first.len() as f64;
    let above = |(account, total)| (account, total - level);
    largest_first.into_iter().map(above).collect()
}

/// Skips what is damaged, which then shows as missing.
pub fn each_remnant(
    folder: &Folder,
    name: &Name,
    keys: &[AuditKey],
    mut each: impl FnMut(Remnant<'_>) -> io::Result<()>,
) -> io::Result<()> {
    for batch in Batches::new(name.open_in(folder)?, *name, keys) {
        let (_, batch) = batch?;
        let remnant = batch.as_ref().and_then(|it| Remnant::of_any(name, it));
        remnant.map_or(Ok(()), &mut each)?;
    }
    Ok(())
}

fn weight(record: &Record<'_>) -> f64 {
    wire::encode(record).len() as f64
}
