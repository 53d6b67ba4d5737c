//! Deleting, undeleting and destroying versions, together with the copies that AWS's stages have made of them.

use kedge_core::{
    log::{Revision, ValueRef},
    revise::Revise,
    stages::Deletion,
};

use super::revisions::Edit;

impl Edit {
    /// For the three writes that name versions. `None` if one names only a copy of the newest.
    pub fn turn(&mut self, revise: &Revise) -> Option<()> {
        let newest = [self.newest_number()];
        let named = match revise {
            Revise::Delete(None) => &newest,
            _ => revise.numbers(),
        };
        // † Or a deleted or destroyed password could be read under another number.
        let all = self.with_copies(named);
        // Whoever clears away old versions does not mean the current one.
        if all.contains(&newest[0]) && !named.contains(&newest[0]) {
            return None;
        }
        match (revise, revise.whole_since()) {
            (Revise::Delete(_), Some(_)) => self.delete_whole(),
            (Revise::Undelete(_), Some(_)) => self.reopen(newest[0]),
            (Revise::Delete(_), None) => {
                self.hide(&all);
                if let Some(deletion) = &mut self.note.deletion {
                    deletion.numbers.retain(|it| !all.contains(it));
                }
            }
            (Revise::Undelete(_), None) => {
                if named.iter().any(|it| self.record.value(*it).is_some()) {
                    self.unbin(0);
                    self.undelete(&all);
                }
            }
            _ => self.change(&all, |it| it.value = None),
        }
        Some(())
    }

    /// Undeletes this revision, and those before it that went only with the secret as a whole.
    pub fn reopen(&mut self, number: u64) {
        let mut numbers = self.with_copies(&[number]);
        let hidden = self.take_deletion().into_iter().flat_map(|it| it.numbers);
        numbers.extend(hidden.filter(|it| *it < number));
        self.unbin(number);
        self.undelete(&numbers);
    }

    fn undelete(&mut self, numbers: &[u64]) {
        if self.record.has_only_inherited() {
            self.configure(Default::default()).inherited = None;
        }
        self.change(numbers, |it| it.deleted_s = None);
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
        self.note.deletion = Some(deletion);
    }

    fn take_deletion(&mut self) -> Option<Deletion> {
        let version = self.record.revisions.last()?.version;
        self.note.deletion.take_if(|it| it.version == version)
    }

    /// These numbers, and those of all other revisions that hold the same one of AWS's versions.
    fn with_copies(&self, numbers: &[u64]) -> Vec<u64> {
        let inherited = self.record.details.as_ref().and_then(|it| it.inherited);
        let known = inherited.map_or(0, |it| it.0) + 1..=self.note.newest;
        let mut named = Vec::from_iter(self.note.versions.iter().map(|it| it.number));
        named.sort_unstable();
        let entry = |it: &Revision| Some((it.value.map(ValueRef::content)?, it.number));
        let revisions = self.record.revisions.iter();
        let known = revisions.filter(|it| known.contains(&it.number));
        let (mut versions, copies): (Vec<_>, Vec<_>) =
            (known.filter_map(entry)).partition(|it| named.binary_search(&it.1).is_ok());
        versions.sort_unstable();
        // A version moves up as it is copied, so a copy is of the next version with its value. Only those
        // that stand for the previous value come after theirs.
        let with_version = |copy: &(_, u64)| {
            let next = versions.partition_point(|it| it < copy);
            let near = [next, next.wrapping_sub(1)].map(|at| versions.get(at));
            let version = near.into_iter().flatten().find(|it| it.0 == copy.0);
            let version = version.or_else(|| copies.iter().find(|it| it.0 == copy.0));
            Some((copy.1, version?.1))
        };
        let pairs = Vec::from_iter(copies.iter().filter_map(with_version));
        let mut all = numbers.to_vec();
        all.extend(
            pairs
                .iter()
                .filter(|it| numbers.contains(&it.0))
                .map(|it| it.1),
        );
        let copies = pairs.iter().filter(|it| all.contains(&it.1));
        all.extend(Vec::from_iter(copies.map(|it| it.0)));
        all
    }
}
