//! Deciding the usual put without decoding its record, or touching its value.
//!
//! It takes only a put that [`Draft::write`] would simply grant, and gives the same record. Any other it leaves alone.

use kedge_core::{
    ids::AppId,
    log::{Entry, Key, PutsAt, PutsRecord, Record, Space, ValueRef},
    policy::Quota,
    revise::{self, KEPT_BY_PUT},
    write::Action,
};

use super::{
    Draft, Facts, revisions,
    secrets::{REVISION_BYTES, allows, spare},
};
use crate::message::ClientWrite;

impl Draft {
    /// The put's version, if it is done.
    pub(super) fn append(
        &mut self,
        app: AppId,
        quota: Quota,
        job: &ClientWrite,
        facts: &Facts<'_>,
    ) -> Option<u64> {
        let Action::Put {
            value,
            ttl_seconds: None,
        } = &job.hashed.write.action
        else {
            return None;
        };
        let value = ValueRef {
            version: self.header.version + 1,
            len: value.len() as u32,
            hash: job.hashed.value_hash,
        };
        let value = value.naming(&job.caller.instance);
        let old_at = self.copy_puts(app, &job.hashed.write.name, facts)?;
        let mut room = std::mem::take(&mut self.room);
        let version = self.append_to((app, quota), (old_at, value), job, facts, &mut room);
        self.room = room;
        version
    }

    fn append_to(
        &mut self,
        (app, quota): (AppId, Quota),
        (old_at, value): (PutsAt, ValueRef),
        job: &ClientWrite,
        facts: &Facts<'_>,
        room: &mut Vec<u8>,
    ) -> Option<u64> {
        let (settings, before) = (self.settings(app, facts), *self.usage(app, facts));
        let (write, old) = (&job.hashed.write, old_at.within(&self.decisions.old_steps));
        let newest = old.newest();
        let revision = revisions::next_revision(newest.as_ref(), value, self.lifetimes.now_s());
        let kept = revise::kept(None, settings, quota.versions).max(KEPT_BY_PUT);
        let (puts, mut after) = (old.then(&revision, kept, room)?, before);
        after.count_put(old, puts);
        let is_no_larger = puts.stored_bytes() <= old.stored_bytes();
        // † The quick way grants no put that the usual one would refuse.
        let is_granted = write.condition.holds(newest.map(|it| it.version))
            && allows(spare(quota), before, after)
            && self.is_within_share(app, is_no_larger, facts);
        if !is_granted {
            return None;
        }
        let name = write.name.as_bytes();
        let record = PutsRecord { app, name, puts };
        // Checks the quick path against the general one. Off in release builds, since it does each put twice; the cost
        // was not measured. Build with debug assertions after changing either path. See journal/a-put-on-the-bytes.md.
        if cfg!(debug_assertions) {
            let key = Key::secret(app, &write.name);
            let old = self.record(&key, facts).unwrap_or(Record::empty(key));
            let mut edit = self.edit(old, value.version, &[], quota);
            edit.put(value, settings);
            assert_eq!(edit.record, record.decode());
        }
        *self.usage(app, facts) = after;
        self.bytes += REVISION_BYTES * puts.count().saturating_sub(2);
        self.header.version = value.version;
        self.overlay.push_puts(record);
        self.decisions.appended.push((old_at, job.clone()));
        Some(value.version)
    }

    /// The job that packs the batch will hash them.
    fn copy_puts(&mut self, app: AppId, name: &str, facts: &Facts<'_>) -> Option<PutsAt> {
        let out = &mut self.decisions.old_steps;
        match self.overlay.get((app, Space::Secret, name.as_bytes())) {
            Some(Entry::Puts(record)) => Some(record.puts.write(out)),
            Some(Entry::Whole(_)) => None,
            None => facts.store.with_puts(app, name, |puts| puts.write(out)),
        }
    }
}
