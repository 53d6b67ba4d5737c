//! Deciding the writes that replace labels: a secret's, together with new values, and a key's.

use bytes::Bytes;
use kedge_core::{
    ids::AppId,
    log::{Effect, Key, Record, Revision, ValueRef},
    policy::Quota,
    revise::{Amendment, Copied, MAX_KEPT},
    stages::Note,
    write::Outcome,
};

use super::{
    Draft, Facts, bin,
    revisions::{Edit, REVISION_BYTES},
};
use crate::message::ClientWrite;

/// More than a version takes in a note, unless its stages have long names.
const LISTED_VERSION_BYTES: usize = 512;

/// What an amendment stores, in the order of their versions. An effect brings one.
type Brought = Vec<(ValueRef, Bytes)>;

impl Draft {
    /// `labels` are the old record's. `None` if it can't be decided yet.
    pub(super) fn amend(
        &mut self,
        (key, old, labels): (Key, Option<Record>, &[u8]),
        quota: Quota,
        amendment: &Amendment,
        job: &ClientWrite,
        facts: &Facts<'_>,
    ) -> Option<Outcome> {
        // Its labels name revisions by number, so its writer must know of a binned secret's too.
        let remains = old.as_ref().and_then(Record::remains);
        let seen = bin::kept(old.as_ref(), remains.as_ref());
        let current = seen.and_then(Record::current).map(|it| it.version);
        let mismatch = Some(Outcome::VersionMismatch { current });
        if seen.map_or(0, |it| it.version) != amendment.unchanged_since {
            return mismatch;
        }
        let record = bin::heir(seen, self.lifetimes.now_s()).or_else(|| seen.cloned());
        let (start, version) = (
            record.unwrap_or(Record::empty(key)),
            self.header.version + 1,
        );
        let mut edit = self.edit(start.clone(), version, labels, quota);
        let mut brought = match &amendment.copied {
            Some(copied) => {
                let first = copied.revisions.first();
                if first.is_some_and(|it| u64::from(it.number) <= edit.newest_number()) {
                    return mismatch;
                }
                self.copy(&mut edit, copied, &amendment.values, job)
            }
            None => self.add_all(&mut edit, amendment, job, facts)?,
        };
        let is_in_step = match Note::of(&amendment.labels) {
            Some(note) => {
                amendment.copied.is_some()
                    || brought.is_empty()
                    || note.newest == edit.newest_number()
            }
            None => edit.note.essence() == Note::default(),
        };
        // † Or AWS's versions and stages would be erased, or name other values.
        if !is_in_step {
            return mismatch;
        }
        let is_free = old
            .as_ref()
            .is_some_and(|it| only_notes_a_delete(it, labels, amendment));
        let bytes = edit.completing(&amendment.labels, &start);
        edit.configure(Default::default()).reserved_bytes = edit.bytes_to_reserve();
        let labels = self.labels_at(version, &bytes);
        edit.configure(Default::default()).labels = labels;
        brought.splice(..0, labels.map(|it| (it, bytes)));
        let is_shown = edit.record.current().is_some();
        if !is_shown && edit.record.version > version {
            // A watch would take an effect that has the newest revision's version for a delete.
            edit.record.version += 1;
        }
        edit.mark_change(old.as_ref());
        let steps = steps(start, brought, edit.record);
        Some(match is_free {
            true => self.store_steps(old, steps, facts),
            false => self.store_all(quota, old, steps, facts),
        })
    }

    /// `None` if it must wait for the previous value.
    fn add_all(
        &mut self,
        edit: &mut Edit,
        amendment: &Amendment,
        job: &ClientWrite,
        facts: &Facts<'_>,
    ) -> Option<Brought> {
        let content = edit
            .record
            .current()
            .and_then(|it| it.value)
            .map(ValueRef::content);
        let is_current = |it: &Bytes| content == Some(self.hashed(0, it).content());
        let mut values = Vec::from_iter(amendment.values.iter().cloned().map(Some));
        edit.spared.clone_from(&amendment.spared);
        let (second, mut deleted_s) = (edit.newest_number() + 2, None);
        // † A value that is only pending changes neither the current one's lifetime, nor the previous one.
        if matches!(&amendment.values[..], [_, a, b] if a == b && is_current(b)) {
            // A deleted one gets a deleted copy, which its undelete opens too.
            let before = edit.record.before_current();
            deleted_s = before.and_then(|it| it.deleted_s);
            values[1] = match before.and_then(|it| it.value) {
                Some(previous) => self.stored(&edit.record.key, previous, facts)?,
                None => None,
            };
            edit.spared.push(second);
        } else if !values.is_empty() {
            edit.record.expires_ms = None;
        }
        let settings = self.settings(edit.record.key.app, facts);
        let mut brought = Brought::new();
        for (number, bytes) in (edit.newest_number() + 1..).zip(values) {
            let Some(bytes) = bytes else { continue };
            edit.record.version += 1;
            let (value, bytes) = self.brought(edit.record.version, &bytes, job);
            edit.add(value, settings);
            let added = edit.record.revisions.last_mut()?;
            (added.number, added.deleted_s) = (number, deleted_s.filter(|_| number == second));
            brought.push((value, bytes));
        }
        Some(brought)
    }

    /// The same for revisions that bring their own numbers and dates.
    fn copy(
        &self,
        edit: &mut Edit,
        copied: &Copied,
        values: &[Bytes],
        job: &ClientWrite,
    ) -> Brought {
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
        let inherited = details.inherited.map_or(0, |it| it.0);
        let (record, mut values, mut brought) = (&mut edit.record, values.iter(), Brought::new());
        // † Or an import that stops would leave a long-replaced value current.
        let unfinished = Some(copied.updated_s).filter(|it| *it == Copied::UNFINISHED);
        let own = record
            .revisions
            .iter_mut()
            .filter(|it| it.number > inherited);
        for revision in own.filter(|it| it.deleted_s == Some(Copied::UNFINISHED)) {
            revision.deleted_s = unfinished;
        }
        for given in &copied.revisions {
            (record.version, record.expires_ms) = (record.version + 1, None);
            let bytes = (!given.is_destroyed).then(|| values.next()).flatten();
            let value = bytes.map(|it| self.brought(record.version, it, job));
            let before_s = record.revisions.last().map_or(1, |it| it.created_s);
            if record.revisions.len() >= MAX_KEPT as usize {
                let is_free = |it: &Revision| !edit.spared.contains(&it.number);
                record
                    .revisions
                    .remove(record.revisions.iter().position(is_free).unwrap_or(0));
            }
            let deleted_s = given.deleted_s.map(|it| date(it.max(1)));
            record.revisions.push(Revision {
                number: given.number.into(),
                version: record.version,
                value: value.as_ref().map(|it| it.0),
                created_s: date(given.created_s.max(before_s)),
                deleted_s: deleted_s.or(bytes.and(unfinished)),
            });
            brought.extend(value);
        }
        brought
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
        old: Option<Record>,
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
        self.store_steps(old, steps, facts)
    }

    fn store_steps(
        &mut self,
        mut old: Option<Record>,
        steps: Vec<(Record, Bytes)>,
        facts: &Facts<'_>,
    ) -> Outcome {
        for (record, value) in steps {
            // Versions have no gaps, so one that a revision took without a value erases a name that none can have.
            for version in self.header.version + 1..record.version {
                let key = Key::secret(record.key.app, "");
                self.bytes += REVISION_BYTES;
                self.push(None, Effect::Erase { key, version }, facts);
            }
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

/// Whether it is AWS's delete of a secret with no value to hide. Like any delete, that needs no room.
fn only_notes_a_delete(old: &Record, labels: &[u8], amendment: &Amendment) -> bool {
    // Its writer also lists the versions that other interfaces have put.
    let rest = |labels: &[u8]| {
        let note = Note {
            deleted_s: None,
            newest: 0,
            versions: Vec::new(),
            ..Note::of(labels).unwrap_or_default()
        };
        note.within(labels)
    };
    let most = LISTED_VERSION_BYTES * (old.revisions.len() + 1);
    !old.is_gone()
        && old.current().is_none()
        && amendment.values.is_empty()
        && amendment.copied.is_none()
        && Note::of(&amendment.labels).is_some_and(|it| it.deleted_s.is_some())
        && rest(labels).is_some_and(|it| {
            amendment.labels.len() <= it.len() + most && Some(it) == rest(&amendment.labels)
        })
}

/// The records that lead from this one to `end`, each with what it brings. Until the last, the former newest revision
/// stays on top and the new ones are hidden, so watchers learn of one change.
fn steps(mut record: Record, brought: Brought, end: Record) -> Vec<(Record, Bytes)> {
    let labels = end.details.as_ref().and_then(|it| it.labels);
    let (mut steps, mut last) = (Vec::new(), Bytes::new());
    for (value, bytes) in brought {
        if value.version == end.version {
            last = bytes;
            break;
        }
        record.version = value.version;
        let details = record.details.get_or_insert_default();
        if Some(value) == labels {
            details.labels = labels;
        } else {
            let hidden = Revision {
                version: 0,
                deleted_s: Some(Copied::UNFINISHED),
                ..Revision::plain(value)
            };
            let below_top = record.revisions.len().saturating_sub(1);
            record.revisions.insert(below_top, hidden);
        }
        steps.push((record.clone(), bytes));
    }
    steps.push((end, last));
    steps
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
