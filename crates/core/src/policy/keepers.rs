//! Who may replace a named CA's keys. A URI alone says little, since any CA and any certifier can write one.

use std::collections::BTreeSet;

use super::{
    Bond, Caller, ClientCa, Policy, SetId, UriScheme,
    pattern::{matches, overlap},
};
use crate::{
    custody::Duty,
    ids::{AppName, Hash, PublicKey},
};

/// The certificates that the admin log has, or some of the newest.
#[derive(Default)]
pub struct Issued {
    /// Each one's URI and who signed for it, newest first.
    pub newest: Vec<(String, Vec<PublicKey>)>,
    pub is_all: bool,
}

impl Policy {
    /// † Whether this client, which is authorized, may replace the keys of `ca`. The error says why not.
    pub fn check_keeper(&self, ca: &ClientCa, caller: &Caller) -> Result<(), String> {
        let uri = caller.uri();
        let named = ca.named.as_ref();
        let Some(bond) = (named.and_then(|it| it.keeper.as_ref()))
            .filter(|pattern| matches(pattern, &uri))
            .and_then(|_| self.bond_of(ca))
        else {
            return Err(format!("{uri} is not its --keeper"));
        };
        let is_own = (self.client_cas.get(&caller.ca)).is_some_and(|it| it.is_own());
        let is_its_ca = bond.cas.contains(&Some(caller.ca).filter(|_| !is_own));
        if !is_its_ca || !bond.has_app(&Some(caller.app.clone())) {
            return Err(format!(
                "{uri} is its --keeper only as {bond}; the admins can name it again"
            ));
        }
        let certifier = caller.chain.certifier.or(caller.chain.forwarded_certifier);
        match certifier.filter(|it| !self.certifies_as_admin(it) && !bond.counts(it)) {
            Some(key) => Err(format!(
                "key {key} can't certify its --keeper; have an admin issue that certificate, or name the keeper anew"
            )),
            None => Ok(()),
        }
    }

    /// A keeper that was named before format 8 is bound to all who could have certified it by now.
    pub fn bond_of(&self, ca: &ClientCa) -> Option<Bond> {
        let named = ca.named.as_ref()?;
        let pattern = named.keeper.as_ref()?;
        // † Or another CA would take the place of the keeper's own, once that is revoked.
        let cas = self.client_cas.iter().chain(&self.revoked_cas);
        let unbound = || Bond {
            history: named.first_history(),
            ..self.bond_among(cas.map(|it| (*it.0, &**it.1)), ca, pattern)
        };
        Some(named.bond.clone().unwrap_or_else(unbound))
    }

    /// For an order that lists `new`. A keeper that stays keeps its certifiers, unless one of them has gone.
    pub fn next_bond<E>(
        &self,
        new: &ClientCa,
        issued: impl FnOnce() -> Result<Issued, E>,
    ) -> Result<Option<Bond>, E> {
        let Some((named, pattern)) =
            (new.named.as_ref()).and_then(|it| Some((it, it.keeper.as_ref()?)))
        else {
            return Ok(None);
        };
        let cas = self.client_cas.iter().map(|it| (*it.0, &**it.1));
        let (mut bond, hash) = (self.bond_among(cas, new, pattern), Hash::of_bytes(&new.der));
        let old = self.listings().find(|it| it.0 == hash).map(|it| it.1);
        let was = old.and_then(|it| it.bond.as_ref());
        let keys = SetId::of(&named.anchors);
        if let Some(old) = old {
            bond.history = was.map_or_else(|| old.first_history(), |it| it.history.clone());
            if old.anchors != named.anchors {
                let only_withdraws = named.anchors.keys().all(|it| old.anchors.contains_key(it));
                (bond.history).on_order(
                    (SetId::of(&old.anchors), keys),
                    only_withdraws,
                    named.as_of_ms,
                );
            }
        }
        bond.history.note_order(keys);
        let stays = old.is_some_and(|it| it.keeper == named.keeper);
        match was.filter(|it| stays && !it.is_vacant) {
            // † A new mapping must not hand the keeper to the certifiers that have come since.
            Some(was) if was.certifiers.is_subset(&bond.presumed) => {
                (bond.certifiers, bond.presumed) = (was.certifiers.clone(), was.presumed.clone());
            }
            Some(was) => {
                let (staying, gone): (BTreeSet<_>, _) = was
                    .certifiers
                    .iter()
                    .partition(|it| bond.presumed.contains(it));
                let is_kept = |it: &PublicKey| !self.custody.has_ended_all(it);
                bond.presumed.extend(gone.iter().copied().filter(is_kept));
                if !self.settle(&mut bond, pattern, &issued()?) {
                    bond.certifiers = gone;
                }
                bond.certifiers.extend(staying);
                bond.presumed = &bond.presumed & &was.presumed;
            }
            None if bond.presumed.is_empty() => {}
            None => {
                let issued = issued()?;
                bond.is_vacant = !self.settle(&mut bond, pattern, &issued) && issued.is_all;
            }
        }
        Ok(Some(bond))
    }

    /// The certifier of each name that the keeper can have is the last who gave that out, and could vouch for it.
    /// Returns whether the log has any.
    pub fn settle(&self, bond: &mut Bond, pattern: &str, issued: &Issued) -> bool {
        let (mut names, mut seen) = (BTreeSet::new(), BTreeSet::<PublicKey>::new());
        for (uri, signers) in issued.newest.iter().filter(|it| matches(pattern, &it.0)) {
            let delegates = Vec::from_iter(signers.iter().filter(|it| bond.presumed.contains(it)));
            let could_vouch =
                !delegates.is_empty() || signers.iter().any(|it| self.certifies_as_admin(it));
            // † The admins mean the client that has this name now, and not whom its app's other certifiers give that.
            if could_vouch && names.insert(uri.as_str()) {
                bond.certifiers.extend(delegates);
            }
            seen.extend(signers);
        }
        let is_whole = names.contains(pattern) || (issued.is_all && !names.is_empty());
        // † Nothing is presumed of one whom the log shows, or where it shows all.
        bond.presumed.retain(|it| !is_whole && !seen.contains(it));
        !names.is_empty()
    }

    /// The listings whose keepers' bonds change when `certifier` gives out this URI, as they are then.
    pub fn after_certifying(&self, uri: &str, certifier: PublicKey) -> Vec<ClientCa> {
        let change = |listed: &ClientCa| {
            let pattern = listed.named.as_ref()?.keeper.as_ref();
            let was = pattern
                .filter(|it| matches(it, uri))
                .and_then(|_| self.bond_of(listed))?;
            let mut bond = was.clone();
            self.note_certificate(&mut bond, certifier);
            (bond != was).then(|| listed.with_bond(bond))
        };
        Vec::from_iter(self.client_cas.values().filter_map(|it| change(it)))
    }

    /// For a bond that a proposal has carried, while others may have certified its keeper.
    pub fn catch_up(&self, bond: &mut Bond, pattern: &str, issued: &Issued) {
        let named = issued
            .newest
            .iter()
            .rev()
            .filter(|it| matches(pattern, &it.0));
        (named.flat_map(|it| &it.1)).for_each(|it| self.note_certificate(bond, *it));
    }

    fn note_certificate(&self, bond: &mut Bond, certifier: PublicKey) {
        if bond.counts(&certifier) || self.certifies_as_admin(&certifier) {
            bond.fill(Some(certifier));
        }
        // † It counted only for what it had certified before the keeper was bound.
        bond.presumed.remove(&certifier);
    }

    /// The CAs that are nearest to `kept`, of those that admit its keeper. It has none if they differ on the app.
    fn bond_among<'a>(
        &self,
        cas: impl Iterator<Item = (Hash, &'a ClientCa)>,
        kept: &'a ClientCa,
        pattern: &str,
    ) -> Bond {
        let hash = Hash::of_bytes(&kept.der);
        let cas = cas.filter(|it| it.0 != hash).chain([(hash, kept)]);
        let distance = |id: Hash, ca: &ClientCa| (!ca.is_own(), id != hash, ca.tokens().is_none());
        let admitting = cas.map(|(id, ca)| {
            let name = Some(id).filter(|_| !ca.is_own());
            (distance(id, ca), name, ca.uris.apps_for(pattern))
        });
        let mut admitting = Vec::from_iter(admitting.filter(|it| !it.2.is_empty()));
        let nearest = admitting.iter().map(|it| it.0).min();
        admitting.retain(|it| Some(it.0) == nearest);
        if admitting.iter().any(|it| it.2 != admitting[0].2) {
            admitting.clear();
        }
        // † A duty with limits is for a visit, and a keeper's keys outlast it.
        let is_fit = |it: &Duty| matches!(it, Duty::Certify(app) if may_certify(pattern, app));
        let delegates = self.custody.delegates.iter();
        let delegates = delegates.filter(|it| it.1.iter().any(is_fit));
        // † Nor does a restore lift those limits.
        let upheld = self
            .custody
            .upheld
            .difference(&self.custody.upheld_visitors);
        let upheld = upheld.filter(|it| may_certify(pattern, &it.1));
        Bond {
            cas: admitting.iter().map(|it| it.1).collect(),
            apps: admitting.into_iter().flat_map(|it| it.2).collect(),
            presumed: (delegates.map(|it| *it.0).chain(upheld.map(|it| it.0))).collect(),
            ..Bond::default()
        }
    }

    /// Whether it is an admin, or was one and no delegate.
    fn certifies_as_admin(&self, key: &PublicKey) -> bool {
        let custody = &self.custody;
        let mut ends = custody.graces.get(key).into_iter().flatten();
        let is_delegate =
            custody.certified_by(key).next().is_some() || ends.any(|it| it.0.is_some());
        // † A restore or a recovery can forget a delegate, whose certificates still work.
        let is_known = custody.upheld_admins.contains(key) || custody.dismissed.contains(key);
        self.admins.keys.contains(key) || (is_known && !is_delegate && !custody.has_ended_all(key))
    }
}

fn may_certify(pattern: &str, app: &AppName) -> bool {
    overlap(pattern, &format!("kedge://{app}/*/*"))
}

impl ClientCa {
    pub fn with_bond(&self, bond: Bond) -> Self {
        let mut ca = self.clone();
        if let Some(named) = &mut ca.named {
            named.bond = Some(bond);
        }
        ca
    }

    /// One of the cluster's own.
    fn is_own(&self) -> bool {
        self.uris == UriScheme::Native
    }
}

impl UriScheme {
    /// Those that it could give a URI like this. `None` stands for whichever that names.
    fn apps_for(&self, pattern: &str) -> BTreeSet<Option<AppName>> {
        let Self::Mapped(mappings) = self else {
            let app = pattern.split('/').nth(2).and_then(|it| it.parse().ok());
            return BTreeSet::from_iter(overlap(pattern, "kedge://*/*/*").then_some(app));
        };
        (mappings.reached_by(pattern).map(|it| it.app_of(pattern))).collect()
    }
}

#[cfg(test)]
mod tests;
