//! The rights within an app that both of two policies give.

use std::collections::BTreeSet;

use super::Age;
use crate::{
    generations::GenerationChange,
    policy::{App, Grant, Moment, Policy, Right, Role},
};

impl Policy {
    pub(super) fn narrow_apps_as(&mut self, later: &Self) -> Vec<String> {
        let mut taken = Vec::new();
        for (name, theirs) in later.apps.iter() {
            let Some(mut app) = self.apps.get(name).cloned() else {
                continue;
            };
            let lost = app.narrow_as(theirs);
            if !lost.is_empty() {
                taken.extend(lost.iter().map(|it| format!("in app {name}, {it}")));
                *self.app_mut(name.clone()) = app;
            }
        }
        taken
    }

    /// The backup's generations are the only ones that the new cluster has.
    pub(super) fn retire_as(&mut self, later: &Self, age: Age, at: Moment) -> Vec<String> {
        let mut taken = Vec::new();
        for (app, numbers) in &later.generations.retired {
            for &number in numbers {
                let own = self.generations.last_ruled_ms(app, number);
                let theirs = later.generations.last_ruled_ms(app, number);
                let theirs = theirs.or((age == Age::Later).then_some(u64::from(at.0) * 1000));
                // The backup may have restored it since.
                let is_outdated = age == Age::Unknown && own.is_some() && theirs <= own;
                if is_outdated || !self.generations.knows(number) {
                    continue;
                }
                // † It was retired because someone may know it.
                if self.generations.resolve(app, number).is_ok() {
                    taken.push(format!("in app {app}, generation {number}"));
                    let retire = GenerationChange::Retire(app.clone(), number, true);
                    self.generations.edit().apply(retire);
                }
                if let Some(time_ms) = theirs.filter(|_| theirs > own) {
                    let date = GenerationChange::Date(app.clone(), number, time_ms);
                    self.generations.edit().apply(date);
                }
            }
        }
        taken
    }
}

impl App {
    /// † Leaves of each role, share and list of leased keys what `later` allows too, and names those that lose anything.
    fn narrow_as(&mut self, later: &Self) -> Vec<String> {
        // With no `..`, so that a new kind of right is not forgotten here.
        let Self {
            roles,
            shares,
            leased_decrypts,
            confirms_derives,
            id: _,
            quota: _,
            rates: _,
            revoked: _,
            revoked_instances: _,
            fate: _,
        } = self;
        let mut lost = Vec::new();
        roles.retain(|name, own| {
            let Some(theirs) = later.roles.get(name) else {
                lost.push(format!("role {name}"));
                return false;
            };
            if own
                .0
                .iter()
                .any(|it| theirs.grant_for(it.right, &it.prefix).is_none())
            {
                lost.push(format!("what role {name} has lost"));
                *own = own.common_with(theirs);
            }
            true
        });
        for (reader, prefixes) in shares {
            if narrow(
                prefixes,
                later.shares.get(reader).unwrap_or(&BTreeSet::new()),
            ) {
                lost.push(format!("what is no longer shared with {reader}"));
            }
        }
        if narrow(leased_decrypts, &later.leased_decrypts) {
            lost.push("the decrypts that are no longer leased".into());
        }
        if later.confirms_derives && !std::mem::replace(confirms_derives, true) {
            lost.push("its leases".into());
        }
        lost
    }
}

impl Role {
    fn common_with(&self, other: &Self) -> Self {
        let common = |own: &Grant, theirs: &Grant| {
            // Two different rights can include the same lesser one.
            let mut rights = [own.right, theirs.right, Right::Read, Right::Describe].into_iter();
            Some(Grant {
                right: rights.find(|it| own.right.includes(*it) && theirs.right.includes(*it))?,
                prefix: narrower(&own.prefix, &theirs.prefix)?,
            })
        };
        let grants =
            (self.0.iter()).flat_map(|own| other.0.iter().filter_map(move |it| common(own, it)));
        let grants = BTreeSet::from_iter(grants);
        // Or a role that was only narrowed could be too long for any order to repeat.
        let is_needed = |own: &&Grant| {
            let covers =
                |it: &Grant| it.right.includes(own.right) && own.prefix.starts_with(&it.prefix);
            !grants.iter().any(|it| it != *own && covers(it))
        };
        Self(grants.iter().filter(is_needed).cloned().collect())
    }
}

/// Leaves what `theirs` cover too, and says whether that is less.
fn narrow(own: &mut BTreeSet<String>, theirs: &BTreeSet<String>) -> bool {
    let is_less = !(own.iter()).all(|own| theirs.iter().any(|it| own.starts_with(it)));
    if is_less {
        let with = |own| theirs.iter().filter_map(move |it| narrower(own, it));
        *own = own.iter().map(String::as_str).flat_map(with).collect();
    }
    is_less
}

/// The prefix that covers just what both cover.
fn narrower(one: &str, other: &str) -> Option<String> {
    let mut orders = [(one, other), (other, one)].into_iter();
    (orders.find(|(long, short)| long.starts_with(short))).map(|it| it.0.into())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        format::Format,
        ids::AppName,
        policy::{Moment, PolicyChange},
        trust::TrustRoot,
    };

    const RIGHTS: [Right; 9] = [
        Right::Read,
        Right::Write,
        Right::List,
        Right::Derive,
        Right::Describe,
        Right::Encrypt,
        Right::Sign,
        Right::Manage,
        Right::Rotate,
    ];
    const PREFIXES: [&str; 4] = ["", "a", "ab", "b"];

    fn pay() -> AppName {
        "pay".parse().unwrap()
    }

    fn policy(changes: impl IntoIterator<Item = PolicyChange>) -> Policy {
        let mut policy = Policy::first(&TrustRoot::empty(Format::NEWEST));
        policy.apply(PolicyChange::App(pay(), Default::default()));
        changes.into_iter().for_each(|it| policy.apply(it));
        policy
    }

    #[test]
    fn a_restored_role_allows_just_what_it_did_both_at_the_backup_and_at_the_end() {
        let grants = RIGHTS.map(|right| {
            PREFIXES.map(|it| Grant {
                right,
                prefix: it.into(),
            })
        });
        let grants = grants.as_flattened();
        let roles = Vec::from_iter(
            grants
                .iter()
                .map(|it| Some(Role([it.clone()].into())))
                .chain([None]),
        );
        let with = |role: &Option<Role>| policy([PolicyChange::Role(pay(), pay(), role.clone())]);
        let allows = |policy: &Policy, asked: &Grant| {
            (policy.apps[&pay()].roles.get(&pay()))
                .is_some_and(|it| it.allow(asked.right, &asked.prefix).is_ok())
        };
        for before in roles.iter().map(with) {
            for after in roles.iter().map(with) {
                let mut restored = before.clone();
                let taken = restored.cut_off_as(&after, Moment::default());
                for asked in grants {
                    assert_eq!(
                        allows(&restored, asked),
                        allows(&before, asked) && allows(&after, asked)
                    );
                }
                let has_lost = grants
                    .iter()
                    .any(|it| allows(&before, it) && !allows(&after, it));
                assert_eq!(taken.len(), usize::from(has_lost));
            }
        }
    }

    #[test]
    fn a_role_that_was_only_narrowed_is_restored_with_no_further_grants() {
        let with = |grants: &[(Right, &str)]| {
            let grant = |&(right, prefix): &(_, &str)| Grant {
                right,
                prefix: prefix.into(),
            };
            let role = Role(grants.iter().map(grant).collect());
            policy([PolicyChange::Role(pay(), pay(), Some(role))])
        };
        let mut restored = with(&[(Right::Write, ""), (Right::List, "")]);
        let later = with(&[(Right::List, "a"), (Right::List, "b")]);
        restored.cut_off_as(&later, Moment::default());
        assert_eq!(restored.apps, later.apps);
    }

    #[test]
    fn shares_and_leased_keys_keep_only_their_common_prefixes() {
        let with = |prefixes: &[&str]| {
            let all = BTreeSet::from_iter(prefixes.iter().map(|it| it.to_string()));
            policy([
                PolicyChange::Share(pay(), "shop".parse().unwrap(), all.clone()),
                PolicyChange::LeasedDecrypts(pay(), all),
            ])
        };
        let mut restored = with(&["a", "b/c", "d"]);
        assert_eq!(
            restored
                .cut_off_as(&with(&["a/b", "b", "e"]), Moment::default())
                .len(),
            2
        );
        assert_eq!(restored.apps, with(&["a/b", "b/c"]).apps);
    }

    #[test]
    fn a_generation_that_was_retired_since_the_backup_stays_so() {
        let retire =
            |number| PolicyChange::Generations(GenerationChange::Retire(pay(), number, true));
        let mut restored = policy([]);
        let taken = restored.cut_off_as(&policy([retire(0), retire(7)]), Moment::default());
        assert_eq!(taken, ["in app pay, generation 0"]);
        assert!(restored.generations.resolve(&pay(), 0).is_err());
    }
}
