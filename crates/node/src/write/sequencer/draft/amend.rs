//! Deciding the writes that replace labels: a secret's, together with new values, and a key's.

use bytes::Bytes;
use kedge_core::{
    ids::AppId,
    log::{Effect, Key, Record, ValueRef},
    policy::Quota,
    revise::Amendment,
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
        let seen = old.as_ref().filter(|it| !it.expired);
        if seen.map_or(0, |it| it.version) != amendment.unchanged_since {
            let current = seen.and_then(Record::current).map(|it| it.version);
            return Outcome::VersionMismatch { current };
        }
        let settings = self.settings(key.app, facts);
        let heir = bin::heir(&job.hashed.write.action, seen);
        let mut edit = Edit {
            record: heir
                .or_else(|| seen.cloned())
                .unwrap_or_else(|| Record::empty(key)),
            now_s: self.lifetimes.now_s(),
            usual: quota.versions,
        };
        edit.record.version = self.header.version + 1;
        let mut steps = Vec::new();
        for bytes in &amendment.values {
            let value = ValueRef {
                version: edit.record.version,
                len: bytes.len() as u32,
                hash: self.digest_key.value_hash(bytes),
            };
            let (value, bytes) = value.written_by(bytes, &job.caller.instance);
            edit.add_sparing(value, settings, &amendment.spared);
            edit.record.expires_ms = None;
            steps.push((edit.record.clone(), bytes));
            edit.record.version += 1;
        }
        edit.configure(Default::default());
        steps.push(labelled(edit.record, job));
        self.store_all(quota, old, steps, facts)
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
