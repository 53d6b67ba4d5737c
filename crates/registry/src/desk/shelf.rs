//! The admin log's closed volumes, as files on this replica's disk.
//!
//! The state names each volume by its hash, so a host can lose a file but not alter one. A replica
//! reads its files in turn, for ever, and asks the others for any that it lacks.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kedge_core::{
    crypto::{Cipher, SecretKey},
    ids::{Hash, IncarnationId},
    wire,
};
use rand::seq::IteratorRandom;

use crate::{
    Output, PeerMessage, Registry,
    admin::{ActionRecord, Answer},
    message::{Body, Errand},
};

/// Between two files, while some are unchecked or missing, and when none is.
const MEND_EVERY: Duration = Duration::from_millis(100);
const CHECK_EVERY: Duration = Duration::from_secs(5);
/// Files being read or written at once.
const MAX_JOBS: usize = 8;
/// After asking the others this often for a file, a replica no longer waits for it to be ready.
const MAX_MISSES: u8 = 30;

pub(crate) struct Shelf {
    /// The first root's. Every replica has the same keys, so that files can be passed on as they are.
    key: SecretKey,
    held: BTreeSet<Hash>,
    /// How often each file was not on its disk.
    misses: BTreeMap<Hash, u8>,
    /// With the replicas that want each.
    jobs: BTreeMap<Hash, BTreeSet<IncarnationId>>,
    /// What the last read found.
    opened: Option<(Hash, Option<Vec<ActionRecord>>)>,
    cursor: usize,
    tended_at: Duration,
    checked_at: Duration,
}

impl Shelf {
    pub fn new(key: SecretKey) -> Self {
        Self {
            key,
            held: BTreeSet::new(),
            misses: BTreeMap::new(),
            jobs: BTreeMap::new(),
            opened: None,
            cursor: 0,
            tended_at: Duration::ZERO,
            checked_at: Duration::ZERO,
        }
    }
}

impl Registry {
    /// One for each root, newest first. A name stands for one content, so its key never seals another.
    fn volume_ciphers(&self, name: &Hash) -> Vec<Cipher> {
        let roots = self.later_roots();
        let later = roots.iter().rev().map(|it| it.admin_log_key());
        let keys = later.chain([self.shelf.key.clone()]);
        Vec::from_iter(keys.map(|it| Cipher::new(&it.subkey("volume", &name.0))))
    }

    fn open_volume(&self, name: &Hash, file: &[u8]) -> Option<Vec<ActionRecord>> {
        let ciphers = self.volume_ciphers(name);
        let bytes = (ciphers.iter()).find_map(|it| it.open(0, &[], file.to_vec()))?;
        // † Every admin has the key, so only the hash shows that the records are the true ones.
        let is_true = Hash::of_bytes(&bytes) == *name;
        wire::decode(&bytes).ok().filter(|_| is_true)
    }

    /// The answer to [`Output::Shelf`]: what the file now holds, if it could be read.
    pub fn shelved(&mut self, name: Hash, file: Option<Vec<u8>>) {
        let askers = self.shelf.jobs.remove(&name).unwrap_or_default();
        let records = file.as_ref().and_then(|file| self.open_volume(&name, file));
        if let Some(file) = file.filter(|_| records.is_some()) {
            self.shelf.held.insert(name);
            for asker in askers {
                self.tell_fellow(asker, Body::Volume(name, file.clone()));
            }
        } else {
            self.shelf.held.remove(&name);
            let misses = self.shelf.misses.entry(name).or_default();
            *misses = misses.saturating_add(1);
            let fellows = self.fellows.iter().map(|(id, _)| id);
            // Passing a request on would send it round for ever if all had lost the file.
            if let Some(fellow) = fellows.choose(&mut self.rng).filter(|_| askers.is_empty()) {
                self.tell_fellow(fellow, Body::WantVolume(name));
            }
        }
        self.shelf.opened = Some((name, records));
    }

    /// Whether it still checks or fetches old files. Replacing the next replica meanwhile could lose them.
    pub fn is_fetching_log(&self) -> bool {
        let (volumes, shelf) = (&self.state().volumes, &self.shelf);
        let old = &volumes.closed[..volumes.closed.len() - volumes.at_hand().len()];
        let is_awaited = |name| {
            !shelf.held.contains(name) && shelf.misses.get(name).is_none_or(|it| *it < MAX_MISSES)
        };
        shelf.held.len() < volumes.closed.len() && old.iter().any(|it| is_awaited(&it.name))
    }

    pub(crate) fn lend_volume(&mut self, to: IncarnationId, name: Hash) {
        if self.lists_volume(&name) {
            self.start_job(name, None);
            self.shelf
                .jobs
                .entry(name)
                .and_modify(|askers| _ = askers.insert(to));
        }
    }

    pub(crate) fn take_volume(&mut self, name: Hash, file: &[u8]) {
        let is_wanted = self.lists_volume(&name) && !self.shelf.held.contains(&name);
        if is_wanted && self.open_volume(&name, file).is_some() {
            self.start_job(name, Some(file.to_vec()));
        }
    }

    /// Some records up to `last`, and with it. `None` while they are being read.
    pub(crate) fn records_through(&mut self, last: u64) -> Option<Answer> {
        let state = self.state();
        let through = |records: &mut dyn Iterator<Item = &ActionRecord>| {
            Answer::Actions(records.filter(|it| it.number <= last).cloned().collect())
        };
        let volume = state.volumes.closed.iter().find(|it| it.last >= last);
        let is_at_hand = state.actions.front().is_none_or(|it| it.number <= last);
        let Some(name) = volume.filter(|_| !is_at_hand).map(|it| it.name) else {
            return Some(through(&mut state.actions.iter()));
        };
        match self.shelf.opened.take_if(|(opened, _)| *opened == name) {
            Some((_, Some(records))) => Some(through(&mut records.iter())),
            Some((_, None)) => Some(Answer::Pending(
                format!("no replica that answers has the file admin-log/{name}, with order {last}")
                    .into(),
            )),
            None => {
                self.start_job(name, None);
                None
            }
        }
    }

    pub(crate) fn tend_shelf(&mut self, now: Duration) {
        if now < self.shelf.tended_at + MEND_EVERY {
            return;
        }
        self.shelf.tended_at = now;
        let (volumes, slot) = (&self.state().volumes, self.me.slot);
        // A replica that has just left may have the newest root that this one has.
        let at_hand = Some(volumes.at_hand()).filter(|_| !self.awaits_root());
        for volume in Vec::from(at_hand.unwrap_or_default()) {
            if !self.shelf.held.contains(&volume.name) {
                let mut file = self.state().encode_volume(volume.last);
                self.volume_ciphers(&volume.name)[0].seal(0, &[], &mut file, 0);
                return self.start_job(volume.name, Some(file));
            } else if !volume.is_held_by(slot) {
                self.tell_leader(Errand::Shelved(slot, volume.name));
            }
        }
        let (closed, shelf) = (&self.group.machine().volumes.closed, &mut self.shelf);
        let is_check_due = now >= shelf.checked_at + CHECK_EVERY;
        if !is_check_due && shelf.held.len() == closed.len() {
            return;
        }
        let turns = (1..=closed.len()).map(|step| (shelf.cursor + step) % closed.len());
        let due = turns.filter(|&it| is_check_due || !shelf.held.contains(&closed[it].name));
        // Half of the jobs are left for what the others send, or ask for.
        let count = if is_check_due { 1 } else { MAX_JOBS / 2 };
        for (next, name) in Vec::from_iter(due.take(count).map(|it| (it, closed[it].name))) {
            (self.shelf.cursor, self.shelf.checked_at) = (next, now);
            self.start_job(name, None);
        }
    }

    fn lists_volume(&self, name: &Hash) -> bool {
        (self.state().volumes.closed.iter()).any(|it| it.name == *name)
    }

    fn start_job(&mut self, name: Hash, write: Option<Vec<u8>>) {
        if self.shelf.jobs.len() < MAX_JOBS && !self.shelf.jobs.contains_key(&name) {
            self.shelf.jobs.insert(name, BTreeSet::new());
            self.outputs.push_back(Output::Shelf(name, write));
        }
    }

    pub(crate) fn tell_fellow(&mut self, to: IncarnationId, body: Body) {
        (self.outputs).push_back(Output::ToReplica(to, PeerMessage(body)));
    }
}
