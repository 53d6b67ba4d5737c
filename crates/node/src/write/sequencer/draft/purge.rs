//! Erasing what no app can erase, a little at a time: what a destroyed app had stored, and keys' lost answers.

use bytes::Bytes;
use kedge_core::{
    limits::IDEMPOTENCY_WINDOW,
    log::{Effect, Record, Revision, Space},
    policy::Fate,
};

use super::{Draft, Facts, forgotten};

/// For each sweep, of which there are five to ten a second. Other apps' writes share these blocks.
const MAX_ERASED: usize = 500;
const MAX_APPS: usize = 2000;

impl Draft {
    pub(super) fn purge(&mut self, facts: &Facts<'_>) {
        let after = self.purged_through.take();
        let apps = || facts.policy.apps.after(after.as_ref(), MAX_APPS);
        self.purged_through = apps().nth(MAX_APPS - 1).map(|(name, _)| name.clone());
        // † Only the threshold's confirmation erases: not a revocation, and not the end of the wait.
        let destroyed = apps().filter(|(_, app)| app.fate == Fate::Destroyed);
        let destroyed = destroyed.filter(|(_, app)| Some(app.id) != facts.store.lost_app());
        let records = destroyed.flat_map(|(_, app)| facts.store.records_of(app.id, MAX_ERASED));
        for record in records.take(MAX_ERASED) {
            if self.overlay.get(record.key.parts()).is_none() {
                self.erase(record, facts);
            }
        }
        self.drop_lost_answers(facts);
    }

    /// No app can delete a key, so its lost answer would stay missing. The key itself stays, since it stops a repeat.
    fn drop_lost_answers(&mut self, facts: &Facts<'_>) {
        // While a repeat is timely, its answer may yet come back with a disk.
        let window_ms = IDEMPOTENCY_WINDOW.as_millis() as u64;
        let has_ended = |key: &Record| {
            let latest_ms = forgotten::began_ms(key).map(|it| it + 2 * window_ms);
            let mut ends = key.expires_ms.into_iter().chain(latest_ms);
            forgotten::is_note(&key.key) || ends.any(|it| it <= facts.time_ms)
        };
        for old in facts.store.lost_records(&mut self.next_lost, MAX_ERASED) {
            let is_wanted = old.key.space != Space::Idempotency || !has_ended(&old);
            if is_wanted || self.overlay.get(old.key.parts()).is_some() {
                continue;
            }
            let emptied = old
                .revisions
                .last()
                .map(|it| Revision { value: None, ..*it });
            let record = Record {
                version: self.header.version + 1,
                revisions: emptied.into_iter().collect(),
                ..old.clone()
            };
            let value = Bytes::new();
            self.push(Some(old), Effect::Put { record, value }, facts);
        }
    }
}
