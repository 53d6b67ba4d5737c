//! Deciding a part of a batch that puts a secret back as it was.

use bytes::Bytes;
use kedge_core::{
    log::{Effect, Key, Record, Revision, ValueRef},
    policy::Quota,
    revise::Revise,
    write::{Outcome, Restore, To},
};

use super::{Draft, Facts, bin, revisions::REVISION_BYTES};
use crate::message::ClientWrite;

impl Draft {
    /// `kept` is as [`bin::kept`] gives it.
    pub(super) fn can_restore(
        &self,
        restore: &Restore,
        kept: Option<&Record>,
        job: &ClientWrite,
    ) -> bool {
        let now_ms = job.id.latest_clock_ms().max(Some(self.lifetimes.date_ms()));
        // † Reads hide a secret only a little after its end, so they would give one that has ended.
        let is_in_time = restore.expires_ms.is_none() || restore.expires_ms > now_ms;
        kept.map_or(0, |it| it.version) == restore.unchanged_since
            && match restore.to {
                To::Kept(number) => is_in_time && kept.and_then(|it| it.value(number)).is_some(),
                To::Given => is_in_time,
                To::Hidden => true,
                To::Deleted => kept
                    .is_some_and(|it| !it.is_gone() && it.revisions.iter().any(Revision::is_live)),
            }
    }

    /// `value` is that of a new revision, if it takes one. New labels are left for another effect.
    pub(super) fn plan_restore(
        &mut self,
        quota: Quota,
        (key, old, version): (Key, Option<&Record>, u64),
        (restore, value, labels): (&Restore, Option<&Bytes>, &[u8]),
        job: &ClientWrite,
        facts: &Facts<'_>,
    ) -> Result<Effect, Outcome> {
        let (app, remains) = (key.app, old.and_then(Record::remains));
        let kept = bin::kept(old, remains.as_ref());
        let heir = bin::heir(kept, self.lifetimes.now_s()).filter(|_| restore.to == To::Given);
        let record = heir.or_else(|| kept.cloned());
        let mut edit = self.edit(record.unwrap_or(Record::empty(key)), version, labels, quota);
        match restore.to {
            To::Kept(number) => edit.reopen(number),
            To::Given if restore.expires_ms.is_some() && edit.is_restorable() => {
                return Err(Outcome::Restorable);
            }
            To::Given => {}
            To::Deleted => unreachable!("it is planned as a write of its own is"),
            To::Hidden => _ = edit.turn(&Revise::Delete(None)),
        }
        if restore.to != To::Hidden {
            if restore.expires_ms.is_some() && !self.has_room_to_expire(app, quota, facts) {
                return Err(Outcome::QuotaExceeded);
            }
            edit.record.expires_ms = restore.expires_ms;
        }
        let (stored, bytes) = value.map(|it| self.brought(version, it, job)).unzip();
        let former_labels = edit.record.details.as_ref().and_then(|it| it.labels);
        if let Some(labels) = &restore.labels {
            edit.relabel(labels, self.labels_at(0, labels));
        }
        if let Some(stored) = stored {
            self.put_within(quota, old, &mut edit, stored, facts);
        }
        edit.mark_change(old);
        let mut record = edit.record;
        if !self.fits_beside_unasked(quota, old, &record, facts) {
            return Err(Outcome::QuotaExceeded);
        } else if !self.has_disk_for(old, &record, facts) {
            return Err(Outcome::DisksFull);
        }
        (record.details.iter_mut()).for_each(|it| it.labels = former_labels);
        let value = bytes.unwrap_or_default();
        self.bytes += REVISION_BYTES * record.revisions.len() + value.len();
        Ok(Effect::Put { record, value })
    }
}

/// The value that it copies to the top. A newest one that is hidden is only undeleted.
pub(super) fn to_copy(restore: &Restore, kept: Option<&Record>) -> Option<ValueRef> {
    let (To::Kept(number), kept) = (restore.to, kept?) else {
        return None;
    };
    let is_on_top = kept.current().is_none() && kept.revisions.last()?.number == number;
    kept.value(number).filter(|_| !is_on_top)
}
