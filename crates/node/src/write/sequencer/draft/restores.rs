//! Noting how a secret was before each change, and deciding a part of a batch that puts it back so.

use bytes::Bytes;
use kedge_core::{
    log::{Effect, Key, Record, ValueRef},
    policy::Quota,
    revise::Past,
    stages::Note,
    write::{Outcome, Restore, To},
};

use super::{Draft, Facts, bin, revisions::REVISION_BYTES};
use crate::message::ClientWrite;

impl Draft {
    /// `version` is that of the change's first effect.
    pub(super) fn note_past(&mut self, version: u64, past: Past) {
        self.decisions.pasts.push((version, past));
    }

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
                To::Hidden | To::Same => true,
                To::Deleted => has_work(restore, kept),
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
        let deletes = edit.note.deletes();
        if restore.to == To::Given && restore.expires_ms.is_some() && edit.is_restorable() {
            return Err(Outcome::Restorable);
        }
        edit.go_back(restore.to, &restore.past);
        // As any delete, it goes on whatever the app has used up.
        if restore.to.only_hides() {
            let is_noted = edit.note.deletes() != deletes;
            let noted = is_noted.then(|| self.store_note(&mut edit, labels));
            edit.mark_change(old);
            let (record, value) = (edit.record, noted.flatten().unwrap_or_default());
            self.bytes += REVISION_BYTES * record.revisions.len() + value.len();
            return Ok(Effect::Put { record, value });
        }
        if restore.expires_ms.is_some() && !self.has_room_to_expire(app, quota, facts) {
            return Err(Outcome::QuotaExceeded);
        }
        edit.record.expires_ms = restore.expires_ms;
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

/// `labels` are the record's.
pub(super) fn past(old: Option<&Record>, labels: &[u8]) -> Past {
    let deletion = |old: &Record| {
        let newest = old
            .revisions
            .last()
            .filter(|it| !it.is_live() && !old.is_gone())?;
        Some(
            Note::of(labels)?
                .deletion_at(newest.version)?
                .numbers
                .clone(),
        )
    };
    // The next secret of an expired one's name takes its numbers.
    let remains = old.and_then(Record::remains);
    let mut past = bin::kept(old, remains.as_ref())
        .map(Past::of)
        .unwrap_or_default();
    let numbers = old.and_then(deletion).map(Vec::into_iter);
    past.deletion = numbers.map(|all| all.filter(|it| past.hides(*it)).collect());
    past
}

/// One that only hides may find nothing to hide.
pub(super) fn has_work(restore: &Restore, kept: Option<&Record>) -> bool {
    let shown = kept.filter(|it| !it.is_gone());
    let mut live = (shown.iter().flat_map(|it| &it.revisions)).filter(|it| it.is_live());
    match restore.to {
        To::Kept(_) | To::Given => true,
        To::Hidden if shown.and_then(Record::current).is_some() => true,
        To::Hidden | To::Same => live.any(|it| restore.past.hides(it.number)),
        To::Deleted => live.next().is_some(),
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
