//! The room that keyed writes which change nothing may take for their answers.
//!
//! Such a write can't be answered without its key being stored, since a late repeat could then apply.

use hashbrown::HashMap;
use kedge_core::{audit::Verb, ids::AppId, limits::MIN_IDEMPOTENCY_KEYS};

use super::{Draft, Facts};
use crate::message::ClientWrite;

/// For each app that is over its share of the disks, the fewest keys that it has had since.
#[derive(Default)]
pub(super) struct IdleDeletes(HashMap<AppId, u64>);

impl Draft {
    pub(super) fn has_room_for_answer(
        &mut self,
        app: AppId,
        job: &ClientWrite,
        facts: &Facts<'_>,
    ) -> bool {
        if self.is_within_share(app, true, facts) {
            self.idle_deletes.0.remove(&app);
            return true;
        }
        if Verb::each(&job.hashed.write).any(|(verb, _)| verb != Verb::Delete) {
            return false;
        }
        // An app that clears out its data meets some names that are gone. A flood would take the room that real deletes need.
        // Keys that have ended give their room back, so only their growth counts.
        let keys = self.usage(app, facts).idempotency_keys;
        let fewest = self.idle_deletes.0.entry(app).or_insert(keys);
        *fewest = keys.min(*fewest);
        keys < *fewest + MIN_IDEMPOTENCY_KEYS
    }
}
