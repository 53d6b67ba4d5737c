//! Going on without one app, when no peer has all of its records.
//!
//! Nothing says which of its keys is wrong, so all its reads and writes fail. Blocks keep the true digest, and the
//! store goes on comparing its records with its peers'. So a disk that comes back mends everyone.

use kedge_core::ids::AppId;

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
    pub(super) fn spare_own_records(&self, lack: Lack, changes: &mut Vec<Change>) {
        let state = self.shared.state.read();
        let are_right = state.gap().is_some_and(|it| it.app != lack.app)
            || state.index.digest_of(lack.app) == lack.digest;
        let adds = |change: &Change| match change {
            Change::Put(record) if !are_right => (state.index.get(&pack(&record.key)))
                .is_none_or(|ours| ours.held.version < record.version),
            _ => false,
        };
        // † This may be the only disk with the record that the peer has lost.
        changes.retain(|it| it.key().app != lack.app || adds(it));
    }
}

fn locator_of_index(state: &State) -> Locator {
    let apps = state.index.totals().by_app.keys();
    apps.fold(Locator::default(), |sum, app| {
        sum.with(*app, state.index.digest_of(*app))
    })
}
