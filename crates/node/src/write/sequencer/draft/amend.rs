//! Deciding the writes that replace labels: a secret's, together with new values, and a key's.

use bytes::Bytes;
use kedge_core::{
    ids::AppId,
    log::{Effect, Key, Record, Revision, ValueRef},
    policy::Quota,
    revise::{Amendment, Copied, MAX_KEPT},
    write::Outcome,
};

use super::{
    Draft, Facts, bin,
    revisions::{Edit, REVISION_BYTES},
};
use crate::message::ClientWrite;

impl Draft {
    /// An effect brings one value, so each value takes one, and the labels the last.
    pub(super) fn amend(
        &mut self,
        (key, old): (Key, Option<Record>),
        quota: Quota,
        amendment: &Amendment,
        job: &ClientWrite,
        facts: &Facts<'_>,
    ) -> Outcome {
        // Its labels name revisions by number, so its writer must know of a binned secret's too.
        let remains = old.as_ref().and_then(Record::remains);
        let seen = old.as_ref().filter(|it| !it.expired).or(remains.as_ref());
        let current = seen.and_then(Record::current).map(|it| it.version);
        let mismatch = Outcome::VersionMismatch { current };
        if seen.map_or(0, |it| it.version) != amendment.unchanged_since {
            return mismatch;
        }
        let settings = self.settings(key.app, facts);
        let heir = bin::heir(&job.hashed.write.action, seen, self.lifetimes.now_s());
        let mut edit = Edit {
            record: heir
                .or_else(|| seen.cloned())
                .unwrap_or_else(|| Record::empty(key)),
            now_s: self.lifetimes.now_s(),
            usual: quota.versions,
        };
        edit.record.version = self.header.version + 1;
        if let Some(copied) = &amendment.copied {
            let is_taken = |number: u32| u64::from(number) <= edit.newest_number();
            if copied
                .revisions
                .first()
                .is_some_and(|it| is_taken(it.number))
            {
                return mismatch;
            }
            let steps = self.copy(edit, copied, &amendment.values, job);
            return self.store_all(quota, old, steps, facts);
        }
        let mut steps = Vec::new();
        for bytes in &amendment.values {
            let (value, bytes) = self.brought(edit.record.version, bytes, job);
            edit.add_sparing(value, settings, &amendment.spared);
            edit.record.expires_ms = None;
            steps.push((edit.record.clone(), bytes));
            edit.record.version += 1;
        }
        edit.configure(Default::default());
        steps.push(labelled(edit.record, job));
        self.store_all(quota, old, steps, facts)
    }

    /// The same steps for revisions that bring their own numbers and dates.
    fn copy(
        &self,
        mut edit: Edit,
        copied: &Copied,
        values: &[Bytes],
        job: &ClientWrite,
    ) -> Vec<(Record, Bytes)> {
        // † Or a writer could date a bad value before the time to which its app is rolled back.
        let is_new = match &edit.record.details {
            Some(details) => details.updated_s == Copied::UNFINISHED && details.created_s > 0,
            None => edit.record.revisions.is_empty(),
        };
        let now_s = edit.now_s;
        let date = |given: u32| if is_new { given.min(now_s) } else { now_s };
        let details = edit.configure(Default::default());
        (details.settings, details.updated_s) = (copied.settings, date(copied.updated_s));
        details.created_s = details.created_s.min(date(copied.created_s.max(1)));
        edit.record.expires_ms = None;
        let (mut record, mut values, mut steps) = (edit.record, values.iter(), Vec::new());
        for given in &copied.revisions {
            let bytes = if given.is_destroyed {
                None
            } else {
                values.next()
            };
            let (value, bytes) = bytes
                .map(|it| self.brought(record.version, it, job))
                .unzip();
            let before_s = record.revisions.last().map_or(1, |it| it.created_s);
            if record.revisions.len() >= MAX_KEPT as usize {
                record.revisions.remove(0);
            }
            record.revisions.push(Revision {
                number: given.number.into(),
                version: record.version,
                value,
                created_s: date(given.created_s.max(before_s)),
                deleted_s: given.deleted_s.map(date),
            });
            if let Some(bytes) = bytes {
                steps.push((record.clone(), bytes));
                record.version += 1;
            }
        }
        steps.push(labelled(record, job));
        steps
    }

    fn brought(&self, version: u64, bytes: &Bytes, job: &ClientWrite) -> (ValueRef, Bytes) {
        let (len, hash) = (bytes.len() as u32, self.digest_key.value_hash(bytes));
        ValueRef { version, len, hash }.written_by(bytes, &job.caller.instance)
    }

    pub(super) fn label_key(
        &mut self,
        (app, quota): (AppId, Quota),
        unchanged_since: u64,
        job: &ClientWrite,
        facts: &Facts<'_>,
    ) -> Outcome {
        let key = Key::named(app, &job.hashed.write.name);
        let old = self.record(&key, facts);
        let current = old.as_ref().map(|it| it.version);
        if current.unwrap_or(0) != unchanged_since {
            return Outcome::VersionMismatch { current };
        }
        let mut record = old.clone().unwrap_or_else(|| Record::empty(key));
        record.version = self.header.version + 1;
        let (record, labels) = labelled(record, job);
        if !record.revisions.is_empty() || !labels.is_empty() {
            return self.store_all(quota, old, vec![(record, labels)], facts);
        }
        let version = old.map_or(0, |old| self.delete(record.key, Some(old), facts));
        Outcome::Done { version }
    }

    /// Makes an effect of each record with its value, or of none if the last does not fit.
    pub(super) fn store_all(
        &mut self,
        quota: Quota,
        mut old: Option<Record>,
        steps: Vec<(Record, Bytes)>,
        facts: &Facts<'_>,
    ) -> Outcome {
        let (last, _) = steps.last().expect("there is always a step");
        if !self.fits(quota, old.as_ref(), last, facts) {
            return Outcome::QuotaExceeded;
        }
        if !steps
            .iter()
            .all(|(it, _)| self.has_disk_for(old.as_ref(), it, facts))
        {
            return Outcome::DisksFull;
        }
        for (record, value) in steps {
            self.bytes += REVISION_BYTES * record.revisions.len();
            self.push(
                old.replace(record.clone()),
                Effect::Put { record, value },
                facts,
            );
        }
        let version = self.header.version;
        Outcome::Done { version }
    }
}

/// The record with the write's labels, and their bytes.
fn labelled(mut record: Record, job: &ClientWrite) -> (Record, Bytes) {
    let labels = job.hashed.write.action.value().cloned().unwrap_or_default();
    let value = ValueRef {
        version: record.version,
        len: labels.len() as u32,
        hash: job.hashed.value_hash,
    };
    record.details.get_or_insert_default().labels = (!labels.is_empty()).then(|| value.shortened());
    (record, labels)
}
