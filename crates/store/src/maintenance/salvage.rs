//! Looking on the store's own disk for the values that are missing, while no peer gives them.
//!
//! A record from a peer does not say where its value lies here, and a start may have failed to read it. So a
//! segment that may have a missing value stays, however empty it looks, until all of it has been read without one.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use kedge_core::log::ValueRef;
use rustc_hash::FxHashMap;

use crate::{
    Store,
    file::{DataFile, Source},
    index::{PackedKey, Place},
    state::{Shared, State},
};

/// Peers go first, since they need no search.
const PEERS_TICKS: u64 = 10;
/// Between passes over the segments that could not be read.
const REST_TICKS: u64 = 30;

/// By version.
type Missing = FxHashMap<u64, (PackedKey, ValueRef)>;

#[derive(Default)]
pub(super) struct Salvage {
    unsearched: BTreeSet<u32>,
    pass: Option<Pass>,
    /// The first tick at which the next step may run.
    due: u64,
    /// Whether a pass has found nothing, so that the next need not hurry.
    is_in_vain: bool,
}

struct Pass {
    /// The last is being searched.
    left: Vec<u32>,
    offset: u64,
    /// How far its frames follow each other from its start, with no missing value unread.
    sound_to: u64,
    missing: Option<Arc<Missing>>,
    /// Those in which more has gone missing since the pass began.
    doubted: BTreeSet<u32>,
}

pub(super) struct Search {
    segment: Arc<DataFile>,
    offset: u64,
    sound_to: u64,
    missing: Option<Arc<Missing>>,
}

pub(super) struct Searched {
    search: Search,
    found: Vec<((PackedKey, ValueRef), Bytes)>,
}

impl Search {
    pub fn run(mut self, shared: &Shared) -> Searched {
        let missing = &*self.missing.get_or_insert_with(|| list_missing(shared));
        let (segment, mut found) = (&self.segment, Vec::new());
        let end = self.offset + shared.tuning.batch_bytes as u64;
        let stretch = segment.read_stretch(self.offset..end, |frame| {
            shared.count_read();
            let mut is_sound = frame.offset == self.sound_to;
            for (value, offset) in frame.values() {
                if let Some(wanted) = missing.get(&value.version).filter(|it| it.1 == value) {
                    shared.count_read();
                    let bytes = segment.read_value(offset, &value, Source::Disk);
                    is_sound &= bytes.is_some();
                    found.extend(bytes.map(|bytes| (wanted.clone(), bytes.into())));
                }
            }
            if is_sound {
                self.sound_to = frame.end;
            }
        });
        let durable = segment.durable();
        self.offset = (stretch.frames.map_or(0, |it| it.end)).max(end.min(durable));
        Searched {
            search: self,
            found,
        }
    }
}

fn list_missing(shared: &Shared) -> Arc<Missing> {
    let (mut missing, mut next) = (Missing::default(), Some(Vec::new()));
    while let Some(start) = next {
        let index = &shared.state.read().index;
        next = index.scan_missing(&start, shared.tuning.batch_items, |key, entry| {
            // A place that is in doubt keeps its segment, and is tried again without a copy.
            for placed in entry
                .placed_values()
                .filter(|it| it.place == Place::MISSING)
            {
                missing.insert(placed.value.version, (key.to_vec(), placed.value));
            }
            true
        });
    }
    Arc::new(missing)
}

impl Salvage {
    fn doubt(&mut self, segment: u32) {
        self.unsearched.insert(segment);
        (self.pass.iter_mut()).for_each(|pass| _ = pass.doubted.insert(segment));
    }
}

impl Store {
    /// For when records have come without their values' places.
    pub(crate) fn doubt_all_segments(&mut self) {
        let mut state = self.shared.state.write();
        if state.is_verified() && state.index.totals().missing_values > 0 {
            state.losses += 1;
        }
        if state.is_verified() && state.index.totals().lacks_places() {
            (state.segments.keys()).for_each(|id| self.maintenance.salvage.doubt(*id));
        }
    }

    /// † It may have the last copy of a value that is missing, so it must stay.
    pub(super) fn may_have_missing(&self, state: &State, segment: u32) -> bool {
        let is_unsearched = self.maintenance.salvage.unsearched.contains(&segment);
        is_unsearched || state.index.totals().doubted.contains_key(&segment)
    }

    pub(crate) fn on_values_from_peer(&mut self) {
        self.maintenance.salvage.due = self.maintenance.ticks + PEERS_TICKS;
    }

    pub(super) fn end_needless_search(&mut self) {
        if self.has_all_records() && !self.shared.state.read().index.totals().lacks_places() {
            self.copy.is_fed &= self.missing_values() > 0;
            self.end_search();
        }
    }

    pub(crate) fn end_search(&mut self) {
        self.maintenance.salvage = Salvage {
            due: self.maintenance.ticks + PEERS_TICKS,
            ..Salvage::default()
        };
    }

    pub(crate) fn is_searching(&self) -> bool {
        !self.maintenance.salvage.unsearched.is_empty()
    }

    /// Whether a whole pass has left some that it could not read.
    pub(crate) fn keeps_unreadable_segments(&self) -> bool {
        self.is_searching() && self.maintenance.salvage.is_in_vain
    }

    pub(super) fn next_search(&mut self) -> Option<Search> {
        let now = self.maintenance.ticks;
        let is_idle = self.is_disk_behind() || self.awaits_retirement();
        let is_urgent = !self.maintenance.salvage.is_in_vain && self.is_short_of_room();
        let (salvage, state) = (&mut self.maintenance.salvage, self.shared.state.read());
        if is_idle || !state.is_verified() || (now < salvage.due && !is_urgent) {
            return None;
        }
        (salvage.unsearched).retain(|id| state.segments.contains_key(id));
        salvage.unsearched.first()?;
        let pass = salvage.pass.get_or_insert_with(|| Pass {
            left: salvage.unsearched.iter().copied().collect(),
            offset: 0,
            sound_to: 0,
            missing: None,
            doubted: BTreeSet::new(),
        });
        let Some(segment) = pass.left.last().and_then(|id| state.segments.get(id)) else {
            salvage.pass = None;
            return None;
        };
        Some(Search {
            segment: segment.clone(),
            offset: pass.offset,
            sound_to: pass.sound_to,
            missing: pass.missing.clone(),
        })
    }

    pub(super) fn searched(&mut self, Searched { search, mut found }: Searched) {
        let state = self.shared.state.read();
        found.retain(|((key, value), _)| {
            let placed = state.index.get(key).and_then(|entry| entry.placed(*value));
            placed.is_some_and(|it| it.is_missing())
        });
        drop(state);
        let (wanted, values): (Vec<_>, Vec<_>) = found.into_iter().unzip();
        if !wanted.is_empty() {
            self.maintenance.salvage.is_in_vain = false;
            self.write_values(wanted, &values);
        }
        let (now, salvage) = (self.maintenance.ticks, &mut self.maintenance.salvage);
        let (id, end) = (search.segment.id, search.segment.durable());
        let Some(pass) = (salvage.pass.as_mut()).filter(|it| it.left.last() == Some(&id)) else {
            return;
        };
        (pass.offset, pass.sound_to, pass.missing) =
            (search.offset, search.sound_to, search.missing);
        salvage.due = salvage.due.max(now + u64::from(salvage.is_in_vain));
        if pass.offset >= end {
            if pass.sound_to == search.segment.size() && !pass.doubted.contains(&id) {
                salvage.unsearched.remove(&id);
            }
            pass.left.pop();
            (pass.offset, pass.sound_to) = (0, 0);
        }
        if pass.left.is_empty() {
            (salvage.pass, salvage.is_in_vain, salvage.due) = (None, true, now + REST_TICKS);
        }
    }
}
