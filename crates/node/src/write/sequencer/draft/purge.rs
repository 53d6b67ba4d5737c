//! Erasing what a destroyed app had stored, a little at a time.

use kedge_core::policy::Fate;

use super::{Draft, Facts};

/// For each sweep, of which there are five to ten a second. Other apps' writes share these blocks.
const MAX_ERASED: usize = 500;
const MAX_APPS: usize = 2000;

impl Draft {
    pub(super) fn purge(&mut self, facts: &Facts<'_>) {
        let after = self.purged_through.take();
        let apps = || facts.policy.apps.after(after.as_ref());
        self.purged_through = apps().nth(MAX_APPS - 1).map(|(name, _)| name.clone());
        // † Only the threshold's confirmation erases: not a revocation, and not the end of the wait.
        let destroyed = (apps().take(MAX_APPS)).filter(|(_, app)| app.fate == Fate::Destroyed);
        let records = destroyed.flat_map(|(_, app)| facts.store.records_of(app.id, MAX_ERASED));
        for record in records.take(MAX_ERASED) {
            if self.overlay.get(record.key.parts()).is_none() {
                self.erase(record, facts);
            }
        }
    }
}
