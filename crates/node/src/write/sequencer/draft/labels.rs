//! What every write to a secret starts from and stores: its labels, and its values' references.

use bytes::Bytes;
use kedge_core::{
    limits::MAX_VALUE_BYTES,
    log::{Effect, Key, Record, ValueRef},
    policy::Quota,
    revise::Revise,
    stages::{Note, remaining_labels},
    write::Action,
};

use super::{Draft, Facts, revisions::Edit};
use crate::message::ClientWrite;

impl Draft {
    /// The record's labels, if this write has to heed them. `None` if it must wait for them.
    pub(super) fn labels(
        &mut self,
        record: Option<&Record>,
        action: &Action,
        facts: &Facts<'_>,
    ) -> Option<Bytes> {
        let Some(record) = record else {
            return Some(Bytes::new());
        };
        match action {
            Action::Revise(Revise::Destroy(_)) => self.own_labels(record, facts),
            _ if record.expired => self.remaining_labels(record, facts),
            Action::Delete | Action::Revise(Revise::Purge) if record.current().is_some() => {
                Some(Bytes::new())
            }
            _ => self.own_labels(record, facts),
        }
    }

    /// Those of the record's [remains](Record::remains). `None` if they must be waited for.
    pub(super) fn remaining_labels(&mut self, record: &Record, facts: &Facts<'_>) -> Option<Bytes> {
        Some(match record.remains() {
            Some(remains) => remaining_labels(&remains, &self.own_labels(record, facts)?),
            None => Bytes::new(),
        })
    }

    fn own_labels(&mut self, record: &Record, facts: &Facts<'_>) -> Option<Bytes> {
        match record.details.as_ref().and_then(|it| it.labels) {
            Some(labels) => Some(self.stored(&record.key, labels, facts)?.unwrap_or_default()),
            None => Some(Bytes::new()),
        }
    }

    /// `labels` are the record's, if it has any.
    pub(super) fn edit(&self, record: Record, version: u64, labels: &[u8], quota: Quota) -> Edit {
        let mut edit = Edit {
            record: Record { version, ..record },
            now_s: self.lifetimes.now_s(),
            usual: quota.versions,
            note: Note::default(),
            spared: Vec::new(),
        };
        if (edit.record.details.as_ref())
            .is_some_and(|it| it.labels.is_some() || it.binned_s.is_some())
        {
            edit.heed(labels);
        }
        edit
    }

    /// A new revision's value, and the bytes to store.
    pub(super) fn brought(
        &self,
        version: u64,
        bytes: &[u8],
        job: &ClientWrite,
    ) -> (ValueRef, Bytes) {
        (self.hashed(version, bytes)).written_by(bytes, &job.caller.instance)
    }

    pub(super) fn labels_at(&self, version: u64, labels: &[u8]) -> Option<ValueRef> {
        (!labels.is_empty()).then(|| self.hashed(version, labels).shortened())
    }

    /// Gives the record these labels with its present note, and returns their bytes.
    pub(super) fn store_note(&self, edit: &mut Edit, labels: &[u8]) -> Option<Bytes> {
        // If there is no room for a deletion, a restore brings back only the newest version.
        let noted = (edit.note.within(labels)).filter(|it| it.len() <= MAX_VALUE_BYTES)?;
        edit.relabel(&noted, self.labels_at(edit.record.version, &noted));
        Some(noted)
    }

    pub(super) fn hashed(&self, version: u64, bytes: &[u8]) -> ValueRef {
        let (len, hash) = (bytes.len() as u32, self.digest_key.value_hash(bytes));
        ValueRef { version, len, hash }
    }

    /// What must stay known of a binned secret whose name this write takes, or that it brings back after an expiry. `labels` are that secret's.
    pub(super) fn bequeathed(
        &self,
        old: Option<&Record>,
        labels: &[u8],
        action: &Action,
        quota: Quota,
    ) -> Option<Note> {
        if old.is_some_and(|it| it.expired) {
            // † Or a version that outlasts an expiry would lose its kind, and its copies would outlast a destroy.
            return Note::of(labels).filter(|_| !action.removes());
        }
        let takes_name =
            !action.removes() && !matches!(action, Action::Revise(Revise::Undelete(_)));
        let binned = old.filter(|it| takes_name && !it.expired && it.binned_s().is_some());
        let binned = self.edit(binned?.clone(), 0, labels, quota);
        let bequest = Note {
            inherited_binaries: binned.binaries(),
            copies: binned.copies(),
            ..Note::default()
        };
        (bequest != Note::default()).then(|| Note {
            unlisted: Some(binned.newest_number()),
            ..bequest
        })
    }

    /// Gives a record that this write has just made any other labels, since an effect brings only one value.
    pub(super) fn relabel(&mut self, key: &Key, labels: Option<Bytes>, facts: &Facts<'_>) {
        if let Some(value) = labels
            && let Some(old) = self.record(key, facts)
        {
            let (mut record, version) = (old.clone(), self.header.version + 1);
            record.version = version;
            record.details.get_or_insert_default().labels = self.labels_at(version, &value);
            self.push(Some(old), Effect::Put { record, value }, facts);
        }
    }
}
