//! The certifiers whose clients both of two policies let in.

use std::collections::{BTreeMap, BTreeSet};

use super::Age;
use crate::{
    custody::{Custody, CustodyChange, ENDED},
    ids::{AppName, PublicKey},
};

type Ends = BTreeMap<Option<AppName>, u64>;

impl Custody {
    pub(super) fn dismiss_as(&mut self, other: &Self, age: Age) -> Vec<String> {
        let mut taken = Vec::new();
        for (&key, theirs) in &other.graces {
            let own = self.graces.get(&key).cloned().unwrap_or_default();
            // † A key that was dismissed before has the same ends after each time.
            let date =
                (other.dismissed_ms.get(&key)).filter(|&it| Some(it) > self.dismissed_ms.get(&key));
            if age == Age::Unknown && date.is_none() && !has_later_word(theirs, &own) {
                continue;
            }
            if self.take_dismissal(other, key) {
                taken.push(format!("key {key}, as a certifier"));
            }
        }
        taken
    }

    /// Whether that ends any certificate here.
    pub(in crate::policy) fn take_dismissal(&mut self, other: &Self, key: PublicKey) -> bool {
        let date = other.dismissed_ms.get(&key).copied();
        let is_news = date > self.dismissed_ms.get(&key).copied();
        (self.dismissed_ms).extend(date.filter(|_| is_news).map(|it| (key, it)));
        let own = self.graces.get(&key).cloned().unwrap_or_default();
        let apps = BTreeSet::from_iter(self.certified_by(&key).chain(other.certified_by(&key)));
        let ends = self.earlier_ends(other, &key, &apps);
        let standing = apps.into_iter().filter(|app| self.stands_by(&key, app));
        // † A restored cluster has no delegates, and stands by its certifiers all the same.
        let (kept, lost): (Vec<_>, Vec<_>) =
            (standing.cloned()).partition(|app| other.stands_by(&key, app));
        let ends_any = ends != own || !lost.is_empty() || !self.dismissed.contains(&key);
        if ends_any || is_news {
            self.apply(CustodyChange::Dismiss(key));
            self.upheld.extend(kept.into_iter().map(|app| (key, app)));
            self.graces.insert(key, ends);
        }
        ends_any
    }

    /// `apps` are those that either has it as a certifier of.
    fn earlier_ends(&self, other: &Self, key: &PublicKey, apps: &BTreeSet<&AppName>) -> Ends {
        let named = [self, other]
            .map(|it| it.graces.get(key))
            .into_iter()
            .flatten();
        let named = named.flat_map(Ends::keys).cloned();
        let mut ends = self.graces.get(key).cloned().unwrap_or_default();
        for app in BTreeSet::from_iter(named.chain(apps.iter().map(|&it| Some(it.clone())))) {
            let end_of = |custody: &Self| {
                let goes_on = app.as_ref().is_some_and(|it| custody.stands_by(key, it));
                end_in(custody.graces.get(key).filter(|_| !goes_on)?, &app)
            };
            // † Certificates that have ended get no grace back.
            let end = end_of(self).into_iter().chain(end_of(other)).min();
            if let Some(end) = end.filter(|it| Some(*it) != end_in(&ends, &app)) {
                ends.insert(app, end);
            }
        }
        ends
    }
}

fn end_in(ends: &Ends, app: &Option<AppName>) -> Option<u64> {
    ends.get(app).or(ends.get(&None)).copied()
}

/// A later dismissal gives a later end, or cuts the clients off.
fn has_later_word(theirs: &Ends, own: &Ends) -> bool {
    let rank = |end: u64| if end == ENDED { u64::MAX } else { end };
    (theirs.iter()).any(|(app, &end)| Some(rank(end)) > end_in(own, app).map(rank))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::custody::Duty;

    const KEY: PublicKey = PublicKey([1; 32]);
    const APPS: [&str; 2] = ["pay", "ops"];

    /// Every state after one more order, as the registry carries those out.
    fn next(custody: &Custody, end_ms: u64) -> Vec<Custody> {
        let grant = |app: &str| {
            let duties = [Duty::Certify(app.parse().unwrap())].into();
            vec![CustodyChange::Grant(KEY, duties)]
        };
        let mut orders = Vec::from(APPS.map(grant));
        orders.push(vec![CustodyChange::Disown(KEY)]);
        if custody.can_dismiss(&KEY) {
            let apps = custody.certified_by(&KEY).cloned().map(Some);
            let apps = apps.chain((!custody.graces.contains_key(&KEY)).then_some(None));
            let graces = apps.map(|app| CustodyChange::Grace(KEY, app, end_ms));
            orders.push(graces.chain([CustodyChange::Dismiss(KEY)]).collect());
        }
        let after = |changes: Vec<_>| {
            let mut custody = custody.clone();
            changes.into_iter().for_each(|it| custody.apply(it));
            custody
        };
        orders.into_iter().map(after).collect()
    }

    /// With itself, for orders on these days.
    fn futures(custody: &Custody, days: [u64; 3]) -> Vec<Custody> {
        days.into_iter().fold(vec![custody.clone()], |all, day| {
            let later = all.iter().flat_map(|it| next(it, 10 * day));
            let mut all = Vec::from_iter(later.chain(all.iter().cloned()));
            all.sort_by_cached_key(crate::wire::encode);
            all.dedup();
            all
        })
    }

    fn restored(old: &Custody) -> Custody {
        let mut new = Custody::default();
        new.inherit(old);
        new
    }

    /// For each app, whether its clients are let in on each day, and may renew.
    fn rights(custody: &Custody) -> Vec<bool> {
        let of = |app: &str| {
            let app = app.parse().unwrap();
            let days = (0..8).map(|day| !custody.has_ended(&KEY, &app, 10 * day + 5));
            Vec::from_iter(days.chain([custody.stands_by(&KEY, &app)]))
        };
        APPS.into_iter().flat_map(of).collect()
    }

    fn merged(backup: &Custody, other: &Custody, age: Age) -> (Vec<bool>, usize) {
        let mut own = backup.clone();
        let taken = own.dismiss_as(other, age);
        (rights(&restored(&own)), taken.len())
    }

    #[test]
    fn a_certifiers_clients_get_just_what_both_the_backup_and_its_future_give() {
        for backup in futures(&Custody::default(), [1, 2, 3]) {
            let starts = [backup.clone(), restored(&backup)];
            for later in starts.iter().flat_map(|it| futures(it, [4, 5, 6])) {
                let both = rights(&backup).into_iter().zip(rights(&later));
                let both = Vec::from_iter(both.map(|(own, theirs)| own && theirs));
                let got = merged(&backup, &later, Age::Later).0;
                assert_eq!(got, both, "{backup:?} {later:?}");
            }
            assert_eq!(merged(&backup, &starts[1], Age::Later).1, 0);
        }
    }

    #[test]
    fn a_key_that_was_dismissed_before_is_dismissed_anew_only_by_a_later_date() {
        let remove = |custody: &Custody, time_ms| {
            let mut custody = next(custody, 0).swap_remove(2);
            custody.apply(CustodyChange::DateDismissal(KEY, time_ms));
            custody
        };
        let add = |custody: &Custody| next(custody, 0).swap_remove(0);
        let first = remove(&add(&Custody::default()), 10);
        let backup = add(&first);
        for base in [&backup, &add(&Custody::default())] {
            let again = remove(&restored(base), 20);
            assert_eq!(merged(&backup, &again, Age::Unknown), (rights(&again), 1));
        }
        let got = merged(&backup, &restored(&first), Age::Unknown);
        assert_eq!(got, (rights(&backup), 0));
    }

    #[test]
    fn a_backups_past_changes_no_certifier_and_a_new_dismissal_counts_at_any_age() {
        for older in futures(&Custody::default(), [1, 2, 3]) {
            for backup in futures(&older, [4, 5, 6]) {
                let got = merged(&backup, &restored(&older), Age::Unknown);
                assert_eq!(got, (rights(&backup), 0), "{backup:?} {older:?}");
            }
        }
        let backup = &next(&Custody::default(), 0)[0];
        let disowned = &next(backup, 0)[2];
        assert_eq!(
            merged(backup, disowned, Age::Unknown),
            (rights(disowned), 1)
        );
    }
}
