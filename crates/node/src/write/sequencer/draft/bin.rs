//! Deleted secrets that their app keeps for a time. An undelete brings one back, and to any other write its name is free.

use kedge_core::{
    log::{Details, Record},
    revise::Revise,
    write::Action,
};

use super::revisions::Edit;

impl Edit {
    pub fn bin(&mut self) {
        let (newest, now_s) = (self.newest_number(), self.now_s);
        self.change(&[newest], |it| it.deleted_s = it.deleted_s.or(Some(now_s)));
        self.configure(Default::default()).binned_s = Some(now_s);
    }

    /// Says whether it was in the bin.
    pub fn unbin(&mut self) -> bool {
        (self.record.details.as_mut()).is_some_and(|it| it.binned_s.take().is_some())
    }
}

/// The record that this write finds.
pub(super) fn seen_by<'a>(action: &Action, old: Option<&'a Record>) -> Option<&'a Record> {
    old.filter(|old| match action {
        Action::Revise(Revise::Undelete(_)) => !old.expired,
        _ => !old.is_gone(),
    })
}

/// The start of a secret that takes a binned one's name. It has the old values as deleted versions, so that a rollback
/// can undo both writes.
pub(super) fn heir(action: &Action, old: Option<&Record>, now_s: u32) -> Option<Record> {
    let old = old.filter(|it| !it.expired && !action.removes())?;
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
