//! What a restored policy takes from a later one of the old cluster.
//!
//! That cluster may have been given up because it was broken into. So this takes nothing that lets
//! a client in, or that the new admins could not undo.

mod apps;
mod mappings;

use std::sync::Arc;

use super::{
    ClientCa, Expiry, Fate, Moment, Named, Policy, PolicyChange, Quota, Scope, Standing, Subject,
    pattern::covers,
};
use crate::custody::CustodyChange;

impl Policy {
    /// † Cuts off the clients that `later` has cut off, and says which. An outline has no revoked instances to take.
    pub fn cut_off_as(&mut self, later: &Self, at: Moment) -> Vec<String> {
        let mut taken = self.narrow_cas_as(later);
        taken.extend(self.narrow_mappings_as(later, at));
        taken.extend(self.bar_newer_cas(later, at));
        // An app that is made again under its name has the same keys and clients.
        for (name, _) in later.apps.iter().filter(|it| it.1.revoked) {
            if !self.apps.contains_key(name) {
                self.apply(PolicyChange::App(name.clone(), Quota::of_new_app()));
            }
        }
        taken.extend(self.narrow_apps_as(later));
        taken.extend(self.retire_as(later));
        taken.extend(self.narrow_vault_port_as(later));
        let apps = self.apps.iter().filter(|(name, app)| {
            !app.revoked && later.apps.get(*name).is_some_and(|it| it.revoked)
        });
        let cas = self.client_cas.iter().filter(|(hash, ca)| {
            let has_no_key = |theirs: &Arc<ClientCa>| {
                let both = ca.named.as_ref().zip(theirs.named.as_ref());
                both.is_some_and(|(own, it)| {
                    !own.anchors.keys().any(|id| it.anchors.contains_key(id))
                })
            };
            later.revoked_cas.contains_key(hash)
                || later.client_cas.get(hash).is_some_and(has_no_key)
        });
        let subjects = (apps.map(|it| Subject::App(it.0.clone())))
            .chain(cas.map(|it| Subject::ClientCa(*it.0)))
            .chain(
                Some(Subject::VaultPort).filter(|it| later.is_revoked(it) && !self.is_revoked(it)),
            );
        for subject in Vec::from_iter(subjects) {
            taken.push(subject.to_string());
            self.apply(PolicyChange::Standing(
                subject,
                Standing { at, revoked: true },
            ));
        }
        for (&scope, theirs) in later.revoked_clients.iter() {
            let ids = theirs.outlasting(self.revoked_clients.get(&scope));
            if !ids.is_empty() {
                taken.push(format!("{} of {}", ids.len(), later.clients_in(scope)));
                self.apply(PolicyChange::Clients(
                    scope,
                    ids,
                    at,
                    Some(Expiry::NEVER),
                    None,
                ));
            }
            if self.revoked_clients.edit(scope).take_lapses(theirs) {
                taken.push(format!("the pruned ones of {}", later.clients_in(scope)));
            }
        }
        // Or `ca restore` would bring back the keys and mappings that were withdrawn.
        for (hash, own) in &mut self.revoked_cas {
            if let Some(theirs) = later.client_cas.get(hash).or(later.revoked_cas.get(hash)) {
                let own = Arc::make_mut(own);
                (own.named, own.uris) = (theirs.named.clone(), theirs.uris.clone());
            }
        }
        let roots = &mut self.custody.edit().roots;
        if later
            .custody
            .roots
            .later
            .iter()
            .zip(&roots.later)
            .all(|(a, b)| a.node_ca == b.node_ca)
        {
            roots.retired_below = roots.retired_below.max(later.custody.roots.retired_below);
        }
        taken.extend(self.dismiss_as(later));
        taken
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
    fn bar_newer_cas(&mut self, later: &Self, at: Moment) -> Vec<String> {
        let twins = later.client_cas.iter().filter(|(_, ca)| {
            (ca.named.as_ref()).is_some_and(|it| it.twins.len() + it.presumed_twins.len() > 0)
        });
        let mut taken = Vec::new();
        for (hash, ca) in later.revoked_cas.iter().chain(twins) {
            if !self.client_cas.contains_key(hash) && !self.revoked_cas.contains_key(hash) {
                let subject = Subject::ClientCa(*hash);
                taken.push(format!("{subject}, which is newer than the backup"));
                self.client_cas.insert(*hash, ca.clone());
                self.apply(PolicyChange::Standing(
                    subject,
                    Standing { at, revoked: true },
                ));
            }
        }
        taken
    }

    /// Drops withdrawn keys and keepers, and ends renewed certificates.
    fn narrow_cas_as(&mut self, later: &Self) -> Vec<String> {
        let mut taken = Vec::new();
        let is_marked_anew = self.custody.renewal_mark != later.custody.renewal_mark;
        let custody = self.custody.edit();
        custody.renewal_mark = later.custody.renewal_mark;
        custody.renewals = later
            .custody
            .renewals
            .filter(|it| it.revoked)
            .or(custody.renewals);
        for (hash, own) in &mut self.client_cas {
            let Some(theirs) = later.client_cas.get(hash) else {
                continue;
            };
            let own = Arc::make_mut(own);
            if own.renews() && (is_marked_anew || !theirs.renews()) {
                taken.push(format!("the ended renewals of client CA {hash}"));
                own.renewers.retain(|_| theirs.renews());
            }
            if let Some((own, theirs)) = own.named.as_mut().zip(theirs.named.as_ref()) {
                taken.extend(own.narrow_as(theirs));
            }
        }
        taken
    }

    fn dismiss_as(&mut self, later: &Self) -> Vec<String> {
        let (own, theirs, mut taken) = (self.custody.edit(), &later.custody, Vec::new());
        for (&key, ends) in &theirs.graces {
            let mut duties = own.delegates.get(&key).cloned().unwrap_or_default();
            let had = duties.len();
            duties.retain(|duty| theirs.has(&key, duty));
            let was_upheld = own.upheld.difference(&theirs.upheld).any(|it| it.0 == key);
            if own.graces.get(&key) != Some(ends) || duties.len() < had || was_upheld {
                taken.push(format!("key {key}, as a certifier"));
                own.apply(CustodyChange::Dismiss(key));
                own.apply(CustodyChange::Grant(key, duties));
                own.graces.insert(key, ends.clone());
            }
        }
        taken
    }
}

impl Named {
    fn narrow_as(&mut self, later: &Self) -> Vec<String> {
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
        } = self;
        let mut taken = Vec::new();
        *as_of_ms = later.as_of_ms.max(*as_of_ms);
        let mut kept = anchors.clone();
        kept.retain(|id, _| later.anchors.contains_key(id));
        if (1..anchors.len()).contains(&kept.len()) {
            taken.push(format!("the withdrawn keys of {name}"));
            *anchors = kept;
        }
        // † A keeper can replace every key.
        if let Some(own) =
            keeper.take_if(|own| !later.keeper.as_ref().is_some_and(|it| covers(it, own)))
        {
            taken.push(format!("the former keeper of {name}"));
            *keeper = later.keeper.clone().filter(|it| covers(&own, it));
        }
        if let Some((own, theirs)) = tokens.as_mut().zip(later.tokens.as_ref()) {
            own.lifetime_seconds = own.lifetime_seconds.min(theirs.lifetime_seconds);
        }
        // † A client that is revoked under one name stays out under the others.
        twins.extend(&later.twins);
        presumed_twins.extend(&later.presumed_twins);
        taken
    }
}

#[test]
fn it_takes_newer_revoked_cas_and_ended_certificates_but_no_destruction() {
    use super::{ClientId, UriScheme};
    use crate::{
        format::Format,
        ids::{AppName, Hash, PublicKey},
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
        format::Format,
        ids::{AppName, PublicKey},
        policy::ClientId,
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
}
