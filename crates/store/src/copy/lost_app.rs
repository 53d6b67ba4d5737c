//! Going on without one app, when no peer has all of its records.
//!
//! Nothing says which of its keys is wrong, so all its reads and writes fail. Blocks keep the true digest, and the
//! store goes on comparing its records with its peers'. So a disk that comes back mends everyone.

use kedge_core::{ids::AppId, log::Digest};

use super::pool::{Doubt, choices, subset_with_sum, sum};
use crate::{
    Store,
    frame::Change,
    gap::{Gap, Lack, Locator},
    index::pack,
    state::State,
};

impl Store {
    /// The app whose records are written off. No block may change them, since its shifts would be wrong.
    pub fn lost_app(&self) -> Option<AppId> {
        self.shared.state.read().gap().map(|it| it.app)
    }

    /// Whether it goes on without some values, or without an app.
    pub fn has_losses(&self) -> bool {
        self.has_lost_values() || self.lost_app().is_some()
    }

    /// Call it often, from format 6. After a copy it walks the index once.
    pub fn keep_locator(&mut self) {
        let state = self.shared.state.read();
        if state.clues.locator.is_none() && state.is_verified() {
            let own = locator_of_index(&state);
            let locator = state.gap().map_or(own, |it| own.with(it.app, it.residue));
            drop(state);
            self.shared.state.write().clues.locator = Some(locator);
        }
    }

    /// True once for each write-off after which upkeep would remove files that the open could not read in full.
    pub fn take_damage_to_keep(&mut self) -> bool {
        std::mem::take(&mut self.copy.has_damage_to_keep)
    }

    /// The one of `apps` whose records are wrong, if all others' are right.
    pub(super) fn locate(&self, mut apps: impl Iterator<Item = AppId>) -> Option<Lack> {
        let state = self.shared.state.read();
        let (truth, residue) = (state.clues.locator?, state.residue());
        let own = locator_of_index(&state);
        // † Any other app would be served from records that may be old.
        let app = apps.find(|app| own.with(*app, residue) == truth)?;
        let digest = state.index.digest_of(app) ^ residue;
        Some(Lack { app, digest })
    }

    /// Does nothing unless every other app's records are right.
    pub(super) fn do_without(&mut self, Lack { app, digest }: Lack) {
        let state = self.shared.state.read();
        let residue = state.index.digest_of(app) ^ digest;
        if residue != state.residue() || state.is_verified() {
            return;
        }
        drop(state);
        let earlier = (self.shared.state.write().clues.gap).replace(Gap { app, residue });
        self.check_digest();
        self.copy.has_damage_to_keep |= earlier.is_none() && self.opened_damaged;
    }

    /// Of a peer's records of the app that it lacks, keeps only those that add to ours.
    pub(super) fn spare_own_records(&mut self, lack: Lack, changes: &mut Vec<Change>) {
        let state = self.shared.state.read();
        let are_right = state.gap().is_some_and(|it| it.app != lack.app)
            || state.index.digest_of(lack.app) == lack.digest;
        let adds = |change: &Change| match change {
            Change::Put(record) if !are_right => (state.index.get(&pack(&record.key)))
                .is_none_or(|ours| ours.held.version < record.version),
            _ => false,
        };
        if let Some(comparison) = self.copy.comparison.as_mut().filter(|_| !are_right) {
            for change in changes.iter().filter(|it| it.key().app == lack.app) {
                let (key, is_ours) = (pack(change.key()), !matches!(change, Change::Put(_)));
                if is_ours || state.index.get(&key).is_none() {
                    comparison.disputed.entry(key).or_insert(is_ours);
                }
            }
        }
        // † This may be the only disk with the record that the peer has lost.
        changes.retain(|it| it.key().app != lack.app || adds(it));
    }

    /// It has kept each disputed key, though some were deleted. It drops those, if the digest says which.
    pub(super) fn settle_disputes(&mut self) {
        let state = self.shared.state.read();
        let (Some(gap), Some(comparison)) = (state.gap(), &self.copy.comparison) else {
            return;
        };
        let mut sides: [Vec<Doubt>; 2] = Default::default();
        for (key, is_ours) in &comparison.disputed {
            let record = state.index.get(key).map(|it| it.record(key));
            let doubt = record.map(|it| (it.clone(), self.digest_key.record(&it)));
            sides[usize::from(*is_ours)].extend(doubt);
        }
        drop(state);
        let deleted = deleted_among(sides, gap.residue)
            .unwrap_or_default()
            .into_iter();
        self.merge_changes(deleted.map(|(it, _)| Change::Delete(it.key, 0)).collect());
    }
}

/// Those whose digests add up to the residue.
fn deleted_among([theirs, mut ours]: [Vec<Doubt>; 2], residue: Digest) -> Option<Vec<Doubt>> {
    // However far behind this store was, the peer may be wrong about just one key.
    let odd = sum(&ours) ^ residue;
    if let Some(at) = ours.iter().position(|it| it.1 == odd) {
        ours.remove(at);
        return Some(ours);
    }
    if let Some(doubt) = theirs.iter().find(|it| it.1 == odd) {
        ours.push(doubt.clone());
        return Some(ours);
    }
    let choices = choices(
        [theirs, ours]
            .into_iter()
            .filter(|it| !it.is_empty())
            .collect(),
    );
    let chosen = subset_with_sum(&Vec::from_iter(choices.iter().map(|it| sum(it))), residue)?;
    let deleted = (0..).zip(choices).filter(|(at, _)| chosen >> at & 1 == 1);
    Some(deleted.flat_map(|it: (u32, _)| it.1).collect())
}

fn locator_of_index(state: &State) -> Locator {
    let apps = state.index.totals().by_app.keys();
    apps.fold(Locator::default(), |sum, app| {
        sum.with(*app, state.index.digest_of(*app))
    })
}
