//! Deleting, undeleting and destroying versions, together with the copies that AWS's stages have made of them.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use kedge_core::{
    limits::MAX_VALUE_BYTES,
    log::{Record, Revision, ValueRef},
    query::Kept,
    revise::{Past, Revise},
    stages::{Deletion, MAX_VERSIONS, Note},
    write::To,
};

use super::revisions::Edit;

/// How many numbers of dropped revisions still lead to their copies.
const MAX_DROPPED: usize = 256;

impl Edit {
    /// For the writes that name versions. `None` if one would change the newest, and names only its copy.
    pub fn turn(&mut self, revise: &Revise) -> Option<()> {
        let newest = [self.newest_number()];
        let named = match revise {
            Revise::Delete(None) | Revise::DeleteNewest => &newest,
            _ => revise.numbers(),
        };
        // † Or a deleted or destroyed password could be read under another number.
        let all = self.with_copies(named);
        let before = self.record.revisions.last().copied();
        match (revise, revise.whole_since()) {
            (Revise::Delete(_), Some(_)) => self.delete_whole(),
            (Revise::Undelete(_), Some(_)) => self.reopen(newest[0]),
            (Revise::Delete(None), _) => self.delete(&all),
            (Revise::Delete(_) | Revise::DeleteNewest, _) => self.delete_as_vault(&all),
            (Revise::Undelete(_), None) => {
                // It ends AWS's delete too.
                if named.contains(&newest[0]) && self.record.binned_s().is_none() {
                    self.reopen_whole(newest[0]);
                }
                if all.iter().any(|it| self.record.value(*it).is_some()) {
                    // What comes out of the bin is no longer the secret that AWS's delete was for.
                    if self.record.binned_s().is_some() || self.record.has_only_inherited() {
                        self.take_deletion();
                        self.note.deleted_s = None;
                        self.note.hidden_alone =
                            before.filter(|_| self.note.is_awss()).map(|it| it.version);
                    }
                    self.unbin(0);
                    self.undelete(&all);
                }
            }
            _ => self.change(&all, |it| it.value = None),
        }
        // Whoever clears away old versions does not mean the current one.
        let is_unnamed = all.contains(&newest[0]) && !named.contains(&newest[0]);
        (!is_unnamed || self.record.revisions.last() == before.as_ref()).then_some(())
    }

    /// Opens and hides versions for a rollback.
    pub fn go_back(&mut self, to: To, past: &Past) {
        let newest = self.newest_number();
        let whole = BTreeSet::from_iter(past.deletion.iter().flatten());
        let mut hidden = past.hidden.clone();
        let shown = match to {
            To::Kept(number) => {
                self.reopen(number);
                Some(number)
            }
            To::Same => Some(newest),
            To::Given => None,
            To::Hidden => {
                hidden.extend(self.record.current().map(|it| it.number));
                None
            }
            To::Deleted => {
                hidden.retain(|it| !whole.contains(it));
                self.delete_whole_as_in(past);
                None
            }
        };
        let (mut all, staying) = (
            self.with_copies(&hidden),
            self.with_copies(shown.as_slice()),
        );
        all.retain(|it| staying.binary_search(it).is_err() || past.hides(*it));
        all.retain(|it| Some(*it) != shown);
        // † Or a rollback would leave, or even make, a value readable that was deleted at its time.
        if !all.is_empty() {
            self.delete_as_vault(&all);
        }
    }

    /// Whether AWS's interface has deleted it, or may have.
    pub fn is_restorable(&self) -> bool {
        let newest = self
            .record
            .revisions
            .last()
            .filter(|_| !self.record.has_only_inherited());
        let newest = newest.map_or_else(Kept::default, |it| Kept {
            number: it.number,
            version: it.version,
            deleted_s: it.deleted_s,
            is_destroyed: it.value.is_none(),
            ..Kept::default()
        });
        self.note
            .is_restorable(&newest, self.record.expires_ms.is_some())
    }

    /// The numbers of the revisions that AWS's readers get as binary.
    pub fn binaries(&self) -> Vec<u64> {
        let own = self.note.versions.iter().filter(|it| it.is_binary);
        let mut numbers = Vec::from_iter(own.map(|it| it.number));
        numbers.extend(&self.note.inherited_binaries);
        let all = self.with_copies(&numbers).into_iter();
        all.filter(|it| self.record.value(*it).is_some()).collect()
    }

    /// Undeletes this revision, and those before it that went only with the secret as a whole.
    fn reopen(&mut self, number: u64) {
        let mut numbers = self.with_copies(&[number]);
        let inherited = self.record.details.as_ref().and_then(|it| it.inherited);
        if let Some((_, binned_s)) = inherited.filter(|it| number <= it.0) {
            let earlier = self.record.revisions.iter().filter(|it| it.number < number);
            numbers.extend(
                earlier
                    .filter(|it| it.deleted_s == Some(binned_s))
                    .map(|it| it.number),
            );
        }
        numbers.extend(self.hidden_with(number));
        self.take_deletion();
        self.unbin(number);
        self.undelete(&numbers);
    }

    fn reopen_whole(&mut self, newest: u64) {
        if self.record.value(newest).is_some() {
            self.change(&self.hidden_with(newest), |it| it.deleted_s = None);
        }
    }

    /// The revisions before this one that the last delete of the whole secret hid, unless that was undone.
    fn hidden_with(&self, number: u64) -> Vec<u64> {
        let (Some(deletion), Some(newest)) = (&self.note.deletion, self.record.revisions.last())
        else {
            return Vec::new();
        };
        let is_its = |it: &Revision| it.number == number && it.deleted_s == Some(deletion.time_s);
        let was_newest = |it: &Revision| it.version == deletion.version;
        // An undelete of the newest gives that another version, and a put does not.
        let all = || self.record.revisions.iter();
        let is_below_puts =
            all().any(was_newest) && all().any(is_its) && deletion.numbers.contains(&number);
        let stands = was_newest(newest) || is_below_puts;
        let numbers = deletion.numbers.iter().copied();
        numbers.filter(|it| stands && *it < number).collect()
    }

    fn undelete(&mut self, numbers: &[u64]) {
        if self.record.has_only_inherited() {
            self.configure(Default::default()).inherited = None;
        }
        self.change(numbers, |it| it.deleted_s = None);
    }

    /// The numbers are in order.
    fn delete(&mut self, numbers: &[u64]) {
        self.hide(numbers);
        if let Some(deletion) = &mut self.note.deletion {
            deletion
                .numbers
                .retain(|it| numbers.binary_search(it).is_err());
        }
    }

    /// The same for a request that can't stand for AWS's delete.
    fn delete_as_vault(&mut self, numbers: &[u64]) {
        let was_shown = self.record.current().is_some();
        self.delete(numbers);
        if was_shown && self.record.current().is_none() && self.note.is_awss() {
            self.note.hidden_alone = Some(self.record.version);
        }
    }

    /// An older version that had been undeleted by itself stays open.
    fn delete_whole_as_in(&mut self, past: &Past) {
        let live = self.record.revisions.iter().filter(|it| it.is_live());
        let mut open = Vec::from_iter(live.map(|it| it.number));
        let shown = Vec::from_iter(open.iter().copied().filter(|it| past.shows(*it)));
        let (shown, on_top) = (
            self.with_copies(&shown),
            self.with_copies(&[self.newest_number()]),
        );
        open.retain(|it| shown.binary_search(it).is_ok() && on_top.binary_search(it).is_err());
        self.delete_whole();
        self.change(&open, |it| it.deleted_s = None);
    }

    fn delete_whole(&mut self) {
        let Some(newest) = self.record.revisions.last() else {
            return;
        };
        let first = Deletion {
            version: match newest.is_live() {
                true => self.record.version,
                false => newest.version,
            },
            time_s: (newest.value.and(newest.deleted_s)).unwrap_or(self.now_s),
            numbers: Vec::new(),
        };
        let mut deletion = self.take_deletion().unwrap_or(first);
        let live = self.record.revisions.iter().filter(|it| it.is_live());
        deletion.numbers.extend(live.map(|it| it.number));
        deletion.numbers.sort_unstable();
        deletion.numbers.dedup();
        self.hide(&deletion.numbers);
        (self.note.deletion, self.note.deleted_s) = (Some(deletion), None);
    }

    fn take_deletion(&mut self) -> Option<Deletion> {
        let version = self.record.revisions.last()?.version;
        self.note.deletion.take_if(|it| it.version == version)
    }

    /// These numbers, and those of all other revisions that hold the same one of AWS's versions, in order.
    fn with_copies(&self, numbers: &[u64]) -> Vec<u64> {
        let (pairs, mut all) = (self.copies(), BTreeSet::from_iter(numbers.iter().copied()));
        let back = pairs.iter().map(|&(copy, version)| (version, copy));
        for (from, to) in pairs.iter().copied().chain(back) {
            all.extend(all.contains(&from).then_some(to));
        }
        Vec::from_iter(all)
    }

    /// The number of each copy, with that of its version's revision.
    pub fn copies(&self) -> Vec<(u64, u64)> {
        let inherited = self.record.details.as_ref().and_then(|it| it.inherited);
        // A full note has dropped its first versions that had no stage.
        let listed = self.note.versions.iter().find(|it| it.stages.is_empty());
        let listed = listed.filter(|_| self.note.versions.len() >= MAX_VERSIONS);
        let last = inherited
            .map(|it| it.0)
            .max(self.note.unlisted)
            .max(listed.map(|it| it.number));
        let known = last.unwrap_or(0).saturating_add(1)..=self.note.newest;
        let mut named = Vec::from_iter(self.note.versions.iter().map(|it| it.number));
        named.sort_unstable();
        let entry = |it: &Revision| Some((it.value.map(ValueRef::content)?, it.number));
        let revisions = self.record.revisions.iter();
        let known = revisions.filter(|it| known.contains(&it.number));
        let (mut versions, mut copies): (Vec<_>, Vec<_>) =
            (known.filter_map(entry)).partition(|it| named.binary_search(&it.1).is_ok());
        versions.sort_unstable();
        copies.sort_unstable();
        // For the copies that 0.5.0 made, which are not noted. A version moves up as it is copied, so
        // a copy is of the next version with its value.
        let with_version = |copy: &(_, u64)| {
            let next = versions.partition_point(|it| it < copy);
            let near = [next, next.wrapping_sub(1)].map(|at| versions.get(at));
            let version = near.into_iter().flatten().find(|it| it.0 == copy.0);
            let version = version.or(copies.get(copies.partition_point(|it| it.0 < copy.0)));
            Some((copy.1, version?.1))
        };
        let mut pairs = BTreeMap::from_iter(copies.iter().filter_map(with_version));
        let mut noted = BTreeMap::<u64, Vec<u64>>::new();
        for &(copy, version) in &self.note.copies {
            pairs.remove(&copy);
            noted.entry(version).or_insert(vec![version]).push(copy);
        }
        let (is_kept, mut room) = (|it: &u64| self.record.value(*it).is_some(), 0..MAX_DROPPED);
        for numbers in noted.into_values() {
            let Some(kept) = numbers.iter().copied().find(is_kept) else {
                continue;
            };
            let version = pairs.get(&kept).copied().unwrap_or(kept);
            for number in numbers.into_iter().filter(|it| *it != version) {
                if is_kept(&number) || room.next().is_some() {
                    pairs.entry(number).or_insert(version);
                }
            }
        }
        Vec::from_iter(pairs)
    }

    /// [`Self::copies`], and those that an amendment with this note has just made.
    fn copies_after(&self, old: &Record, note: &Note) -> Vec<(u64, u64)> {
        let (mut pairs, top) = (BTreeMap::from_iter(self.copies()), self.newest_number());
        let old_top = old.revisions.last().map_or(0, |it| it.number);
        let is_unnamed = |number: &u64| note.versions.iter().all(|it| it.number != *number);
        let content = |number| self.record.value(number).map(ValueRef::content);
        // The version on top has left the one revision with its value that was no copy, and now holds none.
        let has_left = |it: &&Revision| {
            it.is_live()
                && content(it.number) == content(top)
                && !pairs.contains_key(&it.number)
                && is_unnamed(&it.number)
        };
        if top > old_top
            && note
                .versions
                .iter()
                .any(|it| it.number == top && it.created_s.is_some())
            && let Some(left) = old.revisions.iter().rfind(has_left)
        {
            (pairs.values_mut().filter(|it| **it == left.number)).for_each(|it| *it = top);
            pairs.insert(left.number, top);
            // A pending put stores the previous value below it, if there is one.
            if top - 1 > old_top && content(top - 1).is_some() && is_unnamed(&(top - 1)) {
                let is_hidden = self.record.previous().is_none();
                let previous = old.before_current().filter(|it| it.is_live() || is_hidden);
                let previous = previous.map_or(top, |it| it.number);
                pairs.insert(top - 1, pairs.get(&previous).copied().unwrap_or(previous));
            }
        }
        Vec::from_iter(pairs)
    }

    /// An amendment's labels, with the parts of the note that the sequencer keeps. `old` is the record that it amends.
    pub fn completing(&mut self, labels: &Bytes, old: &Record) -> Bytes {
        let Some(given) = Note::of(labels) else {
            return labels.clone();
        };
        // Those that this write drops may have copies too.
        let all = old.revisions.iter().chain(&self.record.revisions);
        let all = BTreeMap::from_iter(all.map(|it| (it.number, *it))).into_values();
        let kept = std::mem::replace(&mut self.record.revisions, all.collect());
        let (copies, stored) = (
            self.copies_after(old, &given),
            std::mem::take(&mut self.note),
        );
        let mut placed = BTreeSet::from_iter(copies.iter().map(|it| it.0));
        placed.extend(given.versions.iter().map(|it| it.number));
        let mut numbers = self
            .record
            .revisions
            .iter()
            .filter_map(|it| it.value.and(Some(it.number)));
        self.note = Note {
            unlisted: numbers.rfind(|it| *it <= given.newest && !placed.contains(it)),
            deletion: stored.deletion,
            inherited_binaries: stored.inherited_binaries,
            copies,
            ..given.clone()
        };
        self.record.revisions = kept;
        let whole = (self.note != given).then(|| self.note.within(labels));
        let whole = whole.flatten().filter(|it| it.len() <= MAX_VALUE_BYTES);
        whole.unwrap_or_else(|| labels.clone())
    }
}
