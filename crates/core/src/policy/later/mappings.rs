//! The mappings that give no client more than either of two lists does.
//!
//! The first match decides, and no mapping denies. So what can't be kept exactly is left out.

use std::{collections::BTreeSet, sync::Arc};

use crate::{
    ids::{AppName, Hash},
    policy::{ClientCa, Mappings, Moment, Policy, Subject, UriMapping, UriScheme},
};

impl Policy {
    /// Revokes a CA of whose mappings nothing is left, or whose clients another CA would take instead.
    pub(super) fn narrow_mappings_as(
        &mut self,
        later: &Self,
        is_later: impl Fn(&Hash) -> bool,
        at: Moment,
    ) -> Vec<String> {
        let (mut taken, mut barred) = (Vec::new(), Vec::new());
        for (hash, own) in &mut self.client_cas {
            let Some(theirs) = later
                .client_cas
                .get(hash)
                .filter(|it| is_later(hash) && it.uris != own.uris)
            else {
                continue;
            };
            let kept = common(own.uris.mappings(), theirs.uris.mappings());
            if kept.is_empty() {
                barred.push(*hash);
            } else if kept != *own.uris.mappings() {
                taken.push(format!("what the mappings of client CA {hash} have lost"));
                Arc::make_mut(own).uris = UriScheme::Mapped(kept);
            }
        }
        let displaced = (later.client_cas.iter()).filter(|(hash, ca)| {
            is_later(hash)
                && !barred.contains(hash)
                && !self.revoked_cas.contains_key(hash)
                && self.would_pass_over(hash, ca)
        });
        barred.extend(Vec::from_iter(displaced.map(|it| *it.0)));
        for hash in barred {
            let subject = Subject::ClientCa(hash);
            taken.push(format!("{subject}, whose clients could otherwise regain rights: check it, and run `kedge ca restore`"));
            self.client_cas
                .entry(hash)
                .or_insert_with(|| later.client_cas[&hash].clone());
            self.bar(hash, at, true);
        }
        taken
    }

    /// † An intermediate's mappings decide before its root's. Whether another CA here could be that root, and
    /// would give more to a client that this policy does not leave to `theirs`.
    fn would_pass_over(&self, hash: &Hash, theirs: &ClientCa) -> bool {
        let has_its_roots =
            |own: &&Arc<ClientCa>| theirs.roots().all(|root| own.roots().any(|it| it == root));
        let own = self.client_cas.get(hash).filter(has_its_roots);
        let is_hidden = |it: &UriMapping| {
            own.is_some_and(|own| own.uris.mappings().first_match(&it.pattern).is_some())
        };
        let mut passed_over = (theirs.uris.mappings().iter()).filter(|it| !is_hidden(it));
        let others = (self.client_cas.iter()).filter(|it| it.0 != hash && it.1.tokens().is_none());
        let others = Vec::from_iter(others.map(|it| it.1.uris.mappings()));
        theirs.tokens().is_none()
            && passed_over.any(|own| {
                others.iter().any(|list| {
                    let mut overlapping = list.overlapping(&own.pattern).into_iter();
                    overlapping.any(|at| !list[at].gives_no_more_than(own))
                })
            })
    }
}

fn common(own: &Mappings, theirs: &Mappings) -> Mappings {
    // Each app that a login can name has a first match of its own. What both lists begin with is safe for all.
    if own.has_choices() || theirs.has_choices() {
        let same = own.iter().zip(theirs.iter()).take_while(|(a, b)| a == b);
        return same.map(|it| it.0.clone()).collect();
    }
    let both = Mappings::from_iter(own.iter().chain(theirs.iter()).cloned());
    let (mut kept, mut patterns) = (Vec::new(), BTreeSet::new());
    // A wide mapping may be fit only after the other list's exceptions to it.
    for mapping in both.iter().chain(own.iter()) {
        let is_hidden = |it: &UriMapping| {
            (both.covering(&it.pattern)).any(|at| patterns.contains(&both[at].pattern))
        };
        if !is_hidden(mapping)
            && mapping.is_within(own, is_hidden)
            && mapping.is_within(theirs, is_hidden)
        {
            kept.push(mapping.clone());
            patterns.insert(&mapping.pattern);
        }
    }
    kept.into()
}

impl UriMapping {
    /// † Whether `list` gives as much to each client that this would match, after those that hide others.
    fn is_within(&self, list: &Mappings, is_hidden: impl Fn(&Self) -> bool) -> bool {
        let Some(last) = list.covering(&self.pattern).min() else {
            return false;
        };
        let overlapping = list.overlapping(&self.pattern).into_iter();
        let earlier = overlapping.take_while(|&at| at <= last).map(|at| &list[at]);
        let mut deciding = earlier.filter(|it| !is_hidden(it));
        deciding.all(|it| self.gives_no_more_than(it))
    }

    /// To a client that matches both.
    fn gives_no_more_than(&self, other: &Self) -> bool {
        let is_same = |name: fn(&Self) -> &Option<AppName>, segment: fn(&Self) -> Option<usize>| {
            let spells = |one: &Self, at| {
                (name(one).as_ref())
                    .is_some_and(|it| one.pattern.split('/').nth(at) == Some(it.as_str()))
            };
            match (segment(self), segment(other)) {
                (None, None) => name(self) == name(other),
                (None, Some(at)) => spells(self, at),
                (Some(at), None) => spells(other, at),
                (own, theirs) => own == theirs,
            }
        };
        let has_role = |it: &Self| it.role.is_some() || it.role_segment().is_some();
        is_same(|it| &it.app, Self::app_segment)
            && match (has_role(self), has_role(other)) {
                (true, true) => is_same(|it| &it.role, Self::role_segment),
                (false, true) => false,
                (true, false) => other.may_write,
                (false, false) => other.may_write || !self.may_write,
            }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        format::Format,
        policy::{
            Access, PolicyChange,
            mappings::tests::list,
            pattern::{matches, overlap},
        },
        trust::TrustRoot,
    };

    fn common_by_scans(own: &[UriMapping], theirs: &[UriMapping]) -> Vec<UriMapping> {
        let mut kept = Vec::<UriMapping>::new();
        for new in own.iter().chain(theirs).chain(own) {
            let is_hidden =
                |it: &UriMapping| kept.iter().any(|by| matches(&by.pattern, &it.pattern));
            let is_within = |list: &[UriMapping]| {
                let last = list
                    .iter()
                    .position(|it| matches(&it.pattern, &new.pattern));
                last.is_some_and(|last| {
                    (list[..=last].iter())
                        .filter(|it| overlap(&it.pattern, &new.pattern) && !is_hidden(it))
                        .all(|it| new.gives_no_more_than(it))
                })
            };
            if !is_hidden(new) && is_within(own) && is_within(theirs) {
                kept.push(new.clone());
            }
        }
        kept
    }

    proptest::proptest! {
        #[test]
        fn the_index_keeps_what_scans_do(own in list(), theirs in list()) {
            let kept = common_by_scans(&own, &theirs);
            assert_eq!(common(&own.into(), &theirs.into())[..], kept);
        }
    }

    fn mapping(pattern: &str, app: &str, access: &str) -> UriMapping {
        let access: Access = access.parse().unwrap();
        UriMapping {
            is_choice: false,
            pattern: format!("x://{pattern}"),
            app: app.parse().ok(),
            may_write: access == Access::Write,
            role: access.role(),
        }
    }

    fn policy(cas: &[(&str, &[UriMapping])]) -> Policy {
        let mut policy = Policy::first(&TrustRoot::empty(Format::NEWEST));
        for (der, list) in cas {
            let ca = ClientCa::new(
                der.as_bytes().into(),
                UriScheme::Mapped(list.to_vec().into()),
            );
            policy.apply(PolicyChange::AddClientCa(ca));
        }
        policy
    }

    fn restored(before: &[(&str, &[UriMapping])], after: &[(&str, &[UriMapping])]) -> Policy {
        let mut restored = policy(before);
        restored.cut_off_as(&policy(after), Moment::default());
        restored
    }

    #[test]
    fn no_client_gets_more_than_either_list_gave_it() {
        let mut all = Vec::new();
        for (pattern, app) in [
            ("*/*", "a"),
            ("a/*", "a"),
            ("a/b", "b"),
            ("*/b", "a"),
            ("{app}/*", ""),
        ] {
            all.extend(["read", "write", "role=r"].map(|it| mapping(pattern, app, it)));
        }
        all.extend([("*/{role}", "a"), ("{app}/{role}", "")].map(|it| mapping(it.0, it.1, "read")));
        all.push(mapping("a/b", "a", "role=b"));
        let lists = Vec::from_iter(all.iter().flat_map(|one| {
            all.iter()
                .map(|it| Mappings::from(vec![one.clone(), it.clone()]))
        }));
        for (own, theirs) in lists
            .iter()
            .flat_map(|own| lists.iter().map(move |it| (own, it)))
        {
            let [kept, own, theirs] =
                [common(own, theirs), own.clone(), theirs.clone()].map(UriScheme::Mapped);
            for uri in ["x://a/a", "x://a/b", "x://b/a", "x://b/b"] {
                let Some((app, access)) = kept.grant(uri) else {
                    assert!(own != theirs || own.grant(uri).is_none());
                    continue;
                };
                for list in [&own, &theirs] {
                    let had = list.grant(uri).filter(|it| it.0 == app).map(|it| it.1);
                    assert!(
                        had.is_some_and(|it| it == access || it == Access::Write),
                        "{uri}: {kept} of {own} and {theirs}"
                    );
                }
            }
        }
    }

    #[test]
    fn what_both_lists_give_stays() {
        let [all, one, new] = [("a/*", "write"), ("a/b", "read"), ("c/*", "write")]
            .map(|it| mapping(it.0, "a", it.1));
        let [wide, narrow, grown] = [
            vec![all.clone()],
            vec![one.clone(), all.clone()],
            vec![new, all],
        ];
        for (before, after, left) in [
            (&wide, &narrow, &narrow),
            (&narrow, &wide, &narrow),
            (&wide, &grown, &wide),
            (&grown, &wide, &wide),
            (&wide, &vec![one.clone()], &vec![one.clone()]),
        ] {
            assert_eq!(
                restored(&[("ca", before)], &[("ca", after)]),
                policy(&[("ca", left)])
            );
        }
    }

    #[test]
    fn a_ca_is_revoked_if_nothing_is_left_or_its_clients_would_go_by_another() {
        let [write, read, other] = [("a/*", "write"), ("a/*", "read"), ("c/*", "read")]
            .map(|it| [mapping(it.0, "a", it.1)]);
        let revoked = |it: Policy| {
            Vec::from_iter(
                it.revoked_cas
                    .values()
                    .map(|it| (it.der.clone(), it.uris.mappings().to_vec())),
            )
        };
        assert_eq!(
            revoked(restored(&[("ca", &write)], &[("ca", &other)])),
            [(b"ca".into(), other.to_vec())]
        );
        let root = ("root", &write[..]);
        assert_eq!(
            revoked(restored(&[root], &[root, ("near", &read)])),
            [(b"near".into(), read.to_vec())]
        );
        assert_eq!(revoked(restored(&[root], &[root, ("apart", &other)])), []);
    }
}
