//! Deleted secrets that their app keeps for a time. Only a write that names their versions finds them.

use bytes::Bytes;
use kedge_core::{
    limits::MAX_VALUE_BYTES,
    log::{Details, Record},
    revise::Revise,
    stages::Note,
    write::Action,
};

use super::revisions::Edit;

impl Edit {
    pub fn bin(&mut self, binned_s: u32) {
        self.hide(&[self.newest_number()]);
        self.configure(Default::default()).binned_s = Some(binned_s);
    }

    /// Takes it out of the bin. Its revisions after this number stay deleted, and the rest are as before that delete.
    pub fn unbin(&mut self, number: u64) {
        let details = self.record.details.as_mut();
        if let Some(binned_s) = details.and_then(|it| it.binned_s.take()) {
            // † The bin alone has kept readers from them.
            for revision in (self.record.revisions.iter_mut()).filter(|it| it.number > number) {
                revision.deleted_s.get_or_insert(binned_s);
            }
        }
    }
}

/// The record that this write finds. `remains` are the old one's.
pub(super) fn seen_by<'a>(
    action: &Action,
    old: Option<&'a Record>,
    remains: Option<&'a Record>,
) -> Option<&'a Record> {
    match action {
        // † Or a rollback, or a correction of the time, would bring the value back.
        Action::Revise(Revise::Destroy(_)) => old,
        // † AWS's restore must not undo a forced delete.
        Action::Revise(revise @ Revise::Undelete(_)) if revise.whole_since().is_none() => {
            kept(old, remains)
        }
        _ => old.filter(|it| !it.is_gone()),
    }
}

/// The record that a list of its writers shows.
pub(super) fn kept<'a>(old: Option<&'a Record>, remains: Option<&'a Record>) -> Option<&'a Record> {
    old.filter(|it| !it.expired).or(remains)
}

/// The start of a secret that takes a binned one's name. It has the old values as deleted versions, so that a rollback
/// can undo both writes.
pub(super) fn heir(kept: Option<&Record>, now_s: u32) -> Option<Record> {
    let old = kept?;
    let (binned_s, mut heir) = (old.binned_s()?, Record::empty(old.key.clone()));
    heir.revisions = old.revisions.clone();
    for revision in &mut heir.revisions {
        revision.deleted_s.get_or_insert(binned_s);
    }
    heir.details = Some(Box::new(Details {
        inherited: old.revisions.last().map(|it| (it.number, binned_s)),
        created_s: now_s,
        updated_s: now_s,
        ..Details::default()
    }));
    Some(heir)
}

/// An heir's labels with what it must know of the old revisions, if anything.
pub(super) fn noting(bequest: Option<Note>, labels: &[u8]) -> Option<Bytes> {
    let bequest = bequest?;
    let note = Note {
        inherited_binaries: bequest.inherited_binaries,
        copies: bequest.copies,
        unlisted: bequest.unlisted,
        ..Note::of(labels).unwrap_or_default()
    };
    note.within(labels).filter(|it| it.len() <= MAX_VALUE_BYTES)
}
