//! What a restored policy takes from another cluster's that has its master secret.
//!
//! That cluster may have been given up because it was broken into. So this takes nothing that lets
//! a client in, or that the new admins could not undo.

mod apps;
mod certifiers;
mod mappings;
mod precautions;
mod renewals;
#[cfg(test)]
mod twice;

use std::sync::Arc;

use super::{
    Expiry, Fate, Moment, Named, Policy, PolicyChange, Quota, Scope, Standing, Subject,
    pattern::covers,
};
use crate::ids::Hash;

/// Of the other policy, against the backup's.
#[derive(Clone, Copy, PartialEq)]
enum Age {
    /// A right that it lacks has been ended.
    Later,
    /// It may never have had that right. Only an ending counts, and none that the backup has outdated.
    Unknown,
}

impl Age {
    fn of(is_later: bool) -> Self {
        if is_later { Self::Later } else { Self::Unknown }
    }
}

impl Policy {
    /// † Cuts off the clients that `later` has cut off, and says which. An outline has no revoked instances to take.
    pub fn cut_off_as(&mut self, later: &Self, at: Moment) -> Vec<String> {
        self.narrow_as(later, Age::Later, at)
    }

    /// The same, for a policy that may be older than this one, or of another history.
    pub fn take_endings_of(&mut self, other: &Self, at: Moment) -> Vec<String> {
        self.narrow_as(other, Age::Unknown, at)
    }

    fn narrow_as(&mut self, other: &Self, age: Age, at: Moment) -> Vec<String> {
        let (other, later) = &other.without_precautions(self, age);
        let has_later_listing = |hash: &Hash| age == Age::Later || later.contains(hash);
        // With no `..`, so that a new kind of right is not forgotten here.
        let Self {
            apps,
            custody,
            client_cas: _,      // `narrow_cas_as`, `narrow_mappings_as`
            revoked_cas: _,     // `bar_newer_cas`, `update_revoked_cas`
            standings: _,       // `revoke_as`
            revoked_clients: _, // `revoke_clients_as`
            generations: _,     // `retire_as`
            vault: _,           // `narrow_vault_port_as`
            // These give no client anything.
            admins: _,
            successions: _,
            replicas: _,
            min_nodes: _,
            releases: _,
            banned_platforms: _,
            revoked_issuers: _,
            time_corrections: _,
            corrected_at_height: _,
            drop_silent_above: _,
            excuses_absent: _,
        } = other;
        let mut taken = self.retire_roots_as(other, age);
        taken.extend(self.end_renewals_as(other, age));
        taken.extend(self.narrow_cas_as(other, has_later_listing));
        // An app that is made again under its name has the same keys and clients.
        for (name, _) in apps.iter().filter(|it| it.1.revoked) {
            if !self.apps.contains_key(name) {
                self.apply(PolicyChange::App(name.clone(), Quota::of_new_app()));
            }
        }
        // † These end by leaving no trace, so an older policy would seem to have ended all that is newer.
        taken.extend(self.narrow_mappings_as(other, has_later_listing, at));
        if age == Age::Later {
            taken.extend(self.narrow_apps_as(other));
            taken.extend(self.narrow_vault_port_as(other));
        }
        taken.extend(self.bar_newer_cas(other, has_later_listing, at));
        taken.extend(self.retire_as(other, age, at));
        taken.extend(self.revoke_as(other, age, has_later_listing, at));
        taken.extend(self.revoke_clients_as(other, age, at));
        self.update_revoked_cas(other, has_later_listing);
        taken.extend(self.custody.edit().dismiss_as(custody, age));
        taken
    }

    fn revoke_as(
        &mut self,
        other: &Self,
        age: Age,
        is_later: impl Fn(&Hash) -> bool,
        at: Moment,
    ) -> Vec<String> {
        let apps = self.apps.iter().filter(|(name, app)| {
            !app.revoked && other.apps.get(*name).is_some_and(|it| it.revoked)
        });
        let cas = (self.client_cas.keys()).filter(|it| other.revoked_cas.contains_key(it));
        let port =
            Some(Subject::VaultPort).filter(|it| other.is_revoked(it) && !self.is_revoked(it));
        // † The backup may have restored it since.
        let is_news = |it: &Subject| {
            let own = self.standings.get(it).filter(|_| age == Age::Unknown);
            own.is_none_or(|own| other.standings.get(it) > Some(own))
        };
        let keyless = self.client_cas.iter().filter(|(hash, own)| {
            let theirs = other.client_cas.get(hash).and_then(|it| it.named.as_ref());
            own.named.as_ref().zip(theirs).is_some_and(|(own, it)| {
                it.has_newer_keys(own, Age::of(is_later(hash)))
                    && !own.anchors.keys().any(|id| it.anchors.contains_key(id))
            })
        });
        let subjects = (apps.map(|it| Subject::App(it.0.clone())))
            .chain(cas.map(|it| Subject::ClientCa(*it)))
            .chain(port)
            .filter(is_news);
        let (subjects, keyless) = (
            Vec::from_iter(subjects),
            Vec::from_iter(keyless.map(|it| *it.0)),
        );
        // A backup from between two revocations may have restored it.
        let repeated = other.standings.iter().filter(|(subject, theirs)| {
            theirs.revoked && self.is_revoked(subject) && **theirs > self.standings[subject]
        });
        for (subject, theirs) in Vec::from_iter(repeated) {
            self.apply(PolicyChange::Standing(subject.clone(), *theirs));
        }
        let (mut taken, revoked) = (Vec::new(), true);
        for subject in subjects {
            taken.push(subject.to_string());
            self.apply(PolicyChange::Standing(subject, Standing { at, revoked }));
        }
        for hash in keyless {
            taken.push(Subject::ClientCa(hash).to_string());
            self.bar(hash, at, is_later(&hash));
        }
        taken
    }

    fn revoke_clients_as(&mut self, other: &Self, age: Age, at: Moment) -> Vec<String> {
        let mut taken = Vec::new();
        for (&scope, theirs) in other.revoked_clients.iter() {
            let own = self.revoked_clients.get(&scope);
            let mut ids = theirs.outlasting(own);
            if let Some(own) = own.filter(|_| age == Age::Unknown) {
                ids.retain(|&id| theirs.has_revoked_since(id, own));
            }
            if !ids.is_empty() {
                taken.push(format!("{} of {}", ids.len(), other.clients_in(scope)));
                let never = Some(Expiry::NEVER);
                self.apply(PolicyChange::Clients(scope, ids, at, never, None));
            }
            self.revoked_clients.edit(scope).take_dates(theirs);
            if self.revoked_clients.edit(scope).take_lapses(theirs) {
                taken.push(format!("the pruned ones of {}", other.clients_in(scope)));
            }
        }
        taken
    }

    /// Or `ca restore` would bring back the keys and mappings that were withdrawn.
    fn update_revoked_cas(&mut self, other: &Self, is_later: impl Fn(&Hash) -> bool) {
        for (hash, own) in &mut self.revoked_cas {
            let Some(theirs) = other.client_cas.get(hash).or(other.revoked_cas.get(hash)) else {
                continue;
            };
            let own = Arc::make_mut(own);
            if is_later(hash) {
                (own.named, own.uris) = (theirs.named.clone(), theirs.uris.clone());
            } else if let Some((own, theirs)) = own.named.as_mut().zip(theirs.named.as_ref())
                // † Nor must it bring back those that the backup has withdrawn.
                && theirs.has_newer_keys(own, Age::Unknown)
            {
                (own.anchors, own.as_of_ms) = (theirs.anchors.clone(), theirs.as_of_ms);
                own.add_history_of(theirs);
            }
        }
    }

    /// Those among whom `outline` may have revoked more.
    pub fn clients_in_doubt(&self, outline: &Self) -> Vec<String> {
        let own = self.outline().revoked_clients;
        let differing = (outline.revoked_clients.iter())
            .filter(|(scope, theirs)| theirs.is_outline() && own.get(scope) != Some(theirs));
        // A destruction drops its app's entries.
        let destroyed = outline.apps.iter().filter(|(name, app)| {
            app.fate == Fate::Destroyed
                && self
                    .apps
                    .get(*name)
                    .is_none_or(|it| it.fate != Fate::Destroyed)
        });
        let scopes = differing
            .map(|it| *it.0)
            .chain(destroyed.map(|it| Scope::App(it.1.id)));
        scopes.map(|it| outline.clients_in(it)).collect()
    }

    fn clients_in(&self, scope: Scope) -> String {
        match self.apps.iter().find(|it| Scope::App(it.1.id) == scope) {
            Some((name, _)) => format!("the clients of app {name}"),
            None => "the clients that go by a URI or a serial number".into(),
        }
    }

    fn narrow_vault_port_as(&mut self, later: &Self) -> Vec<String> {
        let Some((own, theirs)) = self.vault.as_mut().zip(later.vault.as_ref()) else {
            return Vec::new();
        };
        let gone = own.mounts.keep_only(&theirs.mounts);
        let mut taken = Vec::from_iter(
            gone.iter()
                .map(|it| format!("the mount {it} of Vault's port")),
        );
        if theirs.lifetime_s < own.lifetime_s {
            own.lifetime_s = theirs.lifetime_s;
            taken.push("the longer lifetime of Vault's tokens".into());
        }
        taken
    }

    /// Only a listing keeps a revoked intermediate's clients from its root, and an issuer's from its other names.
    fn bar_newer_cas(
        &mut self,
        later: &Self,
        is_later: impl Fn(&Hash) -> bool,
        at: Moment,
    ) -> Vec<String> {
        let twins = later.client_cas.iter().filter(|(_, ca)| {
            (ca.named.as_ref()).is_some_and(|it| it.twins.len() + it.presumed_twins.len() > 0)
        });
        let mut taken = Vec::new();
        for (hash, ca) in later.revoked_cas.iter().chain(twins) {
            if !self.client_cas.contains_key(hash) && !self.revoked_cas.contains_key(hash) {
                let subject = Subject::ClientCa(*hash);
                taken.push(format!("{subject}, which is newer than the backup"));
                self.client_cas.insert(*hash, ca.clone());
                match later.revoked_cas.contains_key(hash) {
                    true => self.apply(PolicyChange::Standing(
                        subject,
                        Standing { at, revoked: true },
                    )),
                    false => self.bar(*hash, at, is_later(hash)),
                }
            }
        }
        taken
    }

    /// Drops withdrawn keys and keepers.
    fn narrow_cas_as(&mut self, other: &Self, is_later: impl Fn(&Hash) -> bool) -> Vec<String> {
        let mut taken = Vec::new();
        for (hash, theirs) in &other.client_cas {
            if let Some((own, theirs)) = self.client_cas.get_mut(hash).zip(theirs.named.as_ref())
                && let Some(own) = &mut Arc::make_mut(own).named
            {
                let age = Age::of(is_later(hash));
                let has_newer_keys = theirs.has_newer_keys(own, age);
                taken.extend(own.narrow_as(theirs, age));
                if has_newer_keys {
                    self.note_keys_left_out(*hash, theirs);
                }
            }
        }
        taken
    }
}

impl Named {
    fn has_newer_keys(&self, backups: &Self, age: Age) -> bool {
        age == Age::Later || self.as_of_ms > backups.as_of_ms
    }

    fn add_history_of(&mut self, other: &Self) {
        if let Some((own, theirs)) = self.bond.as_mut().zip(other.bond.as_ref()) {
            own.history.add(&theirs.history);
        }
    }

    fn narrow_as(&mut self, later: &Self, age: Age) -> Vec<String> {
        let has_newer_keys = later.has_newer_keys(self, age);
        self.add_history_of(later);
        // With no `..`, so that a new field is not forgotten here.
        let Self {
            name,
            anchors,
            as_of_ms,
            keeper,
            tokens,
            twins,
            presumed_twins,
            is_separate: _,
            bond,
        } = self;
        let mut taken = Vec::new();
        // † A client that is revoked under one name stays out under the others.
        twins.extend(&later.twins);
        presumed_twins.extend(&later.presumed_twins);
        let mut kept = anchors.clone();
        kept.retain(|id, _| !has_newer_keys || later.anchors.contains_key(id));
        // With no key left, the CA is revoked instead.
        if !kept.is_empty() {
            *as_of_ms = later.as_of_ms.max(*as_of_ms);
            taken.extend((kept != *anchors).then(|| format!("the withdrawn keys of {name}")));
            *anchors = kept;
        }
        if age == Age::Unknown {
            return taken;
        }
        // † A keeper can replace every key.
        if let Some(own) =
            keeper.take_if(|own| !later.keeper.as_ref().is_some_and(|it| covers(it, own)))
        {
            taken.push(format!("the former keeper of {name}"));
            *keeper = later.keeper.clone().filter(|it| covers(&own, it));
        }
        if let Some(theirs) = &later.bond {
            bond.get_or_insert_with(|| theirs.clone()).narrow_as(theirs);
        }
        bond.take_if(|_| keeper.is_none());
        if let Some((own, theirs)) = tokens.as_mut().zip(later.tokens.as_ref()) {
            own.lifetime_seconds = own.lifetime_seconds.min(theirs.lifetime_seconds);
        }
        taken
    }
}

#[test]
fn it_takes_newer_revoked_cas_and_ended_certificates_but_no_destruction() {
    use super::{ClientCa, ClientId, UriScheme};
    use crate::{
        custody::CustodyChange,
        format::Format,
        ids::{AppName, PublicKey},
        trust::TrustRoot,
    };

    let (pay, key): (AppName, _) = ("pay".parse().unwrap(), PublicKey([1; 32]));
    let mut own = Policy::first(&TrustRoot::empty(Format::NEWEST));
    own.apply(PolicyChange::App(pay.clone(), Default::default()));
    own.custody.edit().apply(CustodyChange::Grant(
        key,
        [crate::custody::Duty::Certify(pay.clone())].into(),
    ));
    let (mut later, at, stolen) = (own.clone(), Moment::default(), Hash::of_bytes(b"stolen"));
    for change in [
        PolicyChange::AddClientCa(ClientCa::new(b"stolen".into(), UriScheme::Native)),
        PolicyChange::AddClientCa(ClientCa::new(b"planted".into(), UriScheme::Native)),
        PolicyChange::Standing(Subject::ClientCa(stolen), Standing { at, revoked: true }),
        PolicyChange::Custody(CustodyChange::Disown(key)),
        PolicyChange::Custody(CustodyChange::MarkRenewals(
            ClientId([2; 8]),
            Standing { at, revoked: true },
        )),
        PolicyChange::Fate(pay.clone(), Fate::Destroyed),
    ] {
        later.apply(change);
    }
    let mut recovered = own.clone();
    recovered.keep_revocations(&later);
    assert!(recovered.custody.has_ended(&key, &pay, 0));
    assert_eq!(recovered.custody.renewal_mark, later.custody.renewal_mark);

    assert_eq!(own.clients_in_doubt(&later), ["the clients of app pay"]);
    own.cut_off_as(&later, at);
    assert!(own.revoked_cas.contains_key(&stolen) && own.client_cas.len() == 1);
    assert!(own.custody.has_ended(&key, &pay, 0));
    assert_eq!(own.custody.renewal_mark, later.custody.renewal_mark);
    assert!(own.apps[&pay].revoked && own.apps[&pay].fate == Fate::Kept);
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        custody::CustodyChange,
        format::Format,
        ids::{AppName, PublicKey},
        policy::{ClientCa, ClientId, UriScheme},
        roots::{Root, RootChange},
        trust::TrustRoot,
    };

    fn first() -> (Policy, AppName, Moment) {
        let policy = Policy::first(&TrustRoot::empty(Format::NEWEST));
        (policy, "pay".parse().unwrap(), Moment::default())
    }

    #[test]
    fn an_app_that_is_newer_than_the_backup_stays_revoked() {
        for fate in [Fate::Kept, Fate::Destroyed] {
            let (mut own, pay, at) = first();
            let mut later = own.clone();
            later.apply(PolicyChange::App("ops".parse().unwrap(), Quota::default()));
            later.apply(PolicyChange::RevokeApp(pay.clone()));
            later.apply(PolicyChange::Fate(pay.clone(), fate));
            assert_eq!(own.clients_in_doubt(&later).is_empty(), fate == Fate::Kept);
            assert_eq!(own.cut_off_as(&later, at), ["app pay"]);
            assert!(own.apps[&pay].revoked && own.apps.len() == 1);
        }
    }

    #[test]
    fn an_upheld_certifier_that_was_dismissed_again_stays_so() {
        let ((mut own, pay, at), key) = (first(), PublicKey([1; 32]));
        own.custody.edit().apply(CustodyChange::Disown(key));
        own.custody.edit().upheld.insert((key, pay.clone()));
        let mut later = own.clone();
        assert!(own.cut_off_as(&later, at).is_empty() && own.custody.stands_by(&key, &pay));
        later.custody.edit().apply(CustodyChange::Disown(key));
        assert_eq!(own.cut_off_as(&later, at).len(), 1);
        assert!(own.custody.has_ended(&key, &pay, 0));
    }

    #[test]
    fn an_issuer_gets_back_no_keeper_or_lifetime_and_keeps_its_twins() {
        let issuer = |keeper: Option<&str>, lifetime_seconds, twins: &[u8]| Named {
            name: "ci".parse().unwrap(),
            anchors: [(ClientId([1; 8]), vec![1])].into(),
            as_of_ms: 0,
            keeper: keeper.map(Into::into),
            tokens: Some(crate::policy::Tokens {
                issuer: "https://ci".into(),
                audience: "kedge".into(),
                claims: vec!["sub".into()],
                lifetime_seconds,
            }),
            twins: twins.iter().map(|it| crate::ids::Hash([*it; 32])).collect(),
            presumed_twins: twins
                .iter()
                .map(|it| crate::ids::Hash([!*it; 32]))
                .collect(),
            is_separate: false,
            bond: None,
        };
        let [any, one, other] = ["oidc://ci/*", "oidc://ci/a", "oidc://ci/b"].map(Some);
        for (before, after, left) in [
            (one, None, None),
            (one, other, None),
            (any, one, one),
            (one, any, one),
            (None, one, None),
        ] {
            let ((mut own, _, at), (mut later, ..)) = (first(), first());
            let listed = |named| PolicyChange::AddClientCa(ClientCa::named(named, Vec::new()));
            own.apply(listed(issuer(before, 3600, &[1])));
            later.apply(listed(issuer(after, 60, &[2])));
            own.cut_off_as(&later, at);
            assert_eq!(*own.listings().next().unwrap().1, issuer(left, 60, &[1, 2]));
        }
    }

    #[test]
    fn a_client_that_was_pruned_since_the_backup_stays_out() {
        let (mut own, pay, at) = first();
        let (mut later, scope, end_ms) = (own.clone(), Scope::App(pay.id()), 1_800_000_000_000);
        let (ids, expiry) = (vec![ClientId([2; 8])], Expiry::after(end_ms));
        later.apply(PolicyChange::Clients(scope, ids, at, Some(expiry), None));
        later.apply(PolicyChange::Lapse(expiry));
        assert_eq!(own.cut_off_as(&later, at).len(), 1);
        assert!(own.revoked_clients[&scope].has_outlived(end_ms));
    }

    fn issuer(key: u8, as_of_ms: u64) -> ClientCa {
        let named = Named {
            name: "ci".parse().unwrap(),
            anchors: [key, key + 1]
                .map(|it| (ClientId([it; 8]), vec![it]))
                .into(),
            as_of_ms,
            keeper: (key > 1).then(|| "oidc://ci/keeper".into()),
            tokens: None,
            twins: Default::default(),
            presumed_twins: Default::default(),
            is_separate: false,
            bond: None,
        };
        ClientCa::named(named, Vec::new())
    }

    fn root(number: u32, name: &str) -> PolicyChange {
        PolicyChange::Custody(CustodyChange::Roots(RootChange::Add(Root {
            number,
            node_ca: name.into(),
            client_ca: Vec::new(),
            copies: Default::default(),
        })))
    }

    fn retire(below: u32) -> PolicyChange {
        PolicyChange::Custody(CustodyChange::Roots(RootChange::Retire(below)))
    }

    fn renewing(renewers: &[&str]) -> PolicyChange {
        let mut ca = ClientCa::new(b"own".into(), UriScheme::Native);
        ca.renewers = renewers.iter().map(|&it| it.into()).collect();
        PolicyChange::AddClientCa(ca)
    }

    /// The policy after each step of a history that gives, ends and gives again.
    fn history() -> Vec<Policy> {
        let (mut policy, pay, _) = first();
        let ci = Subject::ClientCa(Hash::of_bytes(&issuer(1, 0).der));
        let mut steps = vec![
            PolicyChange::App(pay.clone(), Quota::default()),
            renewing(&["first"]),
        ];
        let mut seconds = 0;
        let mut word = |revoked| {
            seconds += 10;
            Standing {
                at: Moment(seconds),
                revoked,
            }
        };
        for (turn, revoked) in [(1, true), (2, false), (4, true), (5, false)] {
            let (client, scope) = (vec![ClientId([9; 8])], Scope::App(pay.id()));
            let mark = CustodyChange::MarkRenewals(ClientId([turn; 8]), word(revoked));
            steps.extend([
                PolicyChange::Standing(ci.clone(), word(false)),
                PolicyChange::AddClientCa(issuer(turn, turn.into())),
                PolicyChange::Custody(mark),
                root(turn.into(), &format!("root {turn}")),
                retire(turn.into()),
                PolicyChange::Clients(
                    scope,
                    client,
                    word(true).at,
                    revoked.then_some(Expiry::NEVER),
                    None,
                ),
            ]);
            let subjects = [Subject::App(pay.clone()), Subject::VaultPort, ci.clone()];
            steps.extend(subjects.map(|it| PolicyChange::Standing(it, word(revoked))));
        }
        let after = |change| {
            policy.apply(change);
            policy.clone()
        };
        steps.into_iter().map(after).collect()
    }

    #[test]
    fn a_backup_takes_nothing_from_its_own_past() {
        let mut history = history();
        // Rights that only the newest has.
        let (mut newest, pay) = (history.last().unwrap().clone(), first().1);
        let app = newest.app_mut(pay);
        (app.shares).insert("ops".parse().unwrap(), ["db/".into()].into());
        history.push(newest);
        for (count, backup) in history.iter().enumerate() {
            for (step, older) in history[..=count].iter().enumerate() {
                let mut own = backup.clone();
                let taken = own.take_endings_of(older, Moment(1000));
                assert!(taken.is_empty(), "{step} of {count}: {taken:?}");
                assert!(own == *backup, "{step} of {count}");
            }
        }
    }

    #[test]
    fn an_ending_is_taken_also_from_a_policy_that_is_not_known_to_be_later() {
        let mut count = 0;
        for pair in history().windows(2) {
            let [mut proven, mut unproven] = [(); 2].map(|()| pair[0].clone());
            let taken = proven.cut_off_as(&pair[1], Moment(1000));
            count += taken.len();
            let is_first_root = pair[1].custody.roots.retired_below == 1;
            if unproven.take_endings_of(&pair[1], Moment(1000)) != taken {
                // Nothing shows whose first root that is.
                assert!(is_first_root, "{taken:?}");
            }
        }
        assert!(count >= 12, "{count}");
    }

    #[test]
    fn a_root_that_a_restored_cluster_has_given_up_renews_no_more() {
        let policy = |changes: Vec<_>| {
            let mut policy = first().0;
            changes.into_iter().for_each(|it| policy.apply(it));
            policy
        };
        let backup = policy(vec![renewing(&["first"]), root(1, "second")]);
        let all = renewing(&["first", "second", "new"]);
        for (changes, below) in [
            (vec![all.clone()], 0),
            (vec![renewing(&["second", "new"])], 1),
            (vec![all, root(1, "newer"), retire(1)], 2),
        ] {
            let mut own = backup.clone();
            own.cut_off_as(&policy(changes), Moment::default());
            assert_eq!(own.custody.roots.retired_below, below);
        }
    }
}
