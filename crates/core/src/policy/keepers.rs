//! Who may replace a named CA's keys. A URI alone says little, since any CA and any certifier can write one.

use std::collections::BTreeSet;

use super::{
    Bond, Caller, ClientCa, Named, Policy, UriScheme,
    pattern::{matches, overlap},
};
use crate::{
    custody::Duty,
    ids::{AppName, Hash, PublicKey},
};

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
        match certifier.filter(|it| self.is_delegate(it) && !bond.certifiers.contains(it)) {
            Some(key) => Err(format!(
                "key {key} can't certify its --keeper; have an admin issue that certificate"
            )),
            None => Ok(()),
        }
    }

    /// A keeper that was named before format 8 is bound as if it were named now.
    pub fn bond_of(&self, ca: &ClientCa) -> Option<Bond> {
        let named = ca.named.as_ref()?;
        let pattern = named.keeper.as_ref()?;
        // † Or another CA would take the place of the keeper's own, once that is revoked.
        let cas = self.client_cas.iter().chain(&self.revoked_cas);
        let unbound = || self.bond_among(cas.map(|it| (*it.0, &**it.1)), ca, pattern);
        Some(named.bond.clone().unwrap_or_else(unbound))
    }

    /// For an order that lists `new`. A keeper that stays keeps its certifiers, unless one of them has gone.
    pub fn next_bond(&self, new: &ClientCa) -> Option<Bond> {
        let named = new.named.as_ref()?;
        let cas = self.client_cas.iter().map(|it| (*it.0, &**it.1));
        let mut bond = self.bond_among(cas, new, named.keeper.as_ref()?);
        let hash = Hash::of_bytes(&new.der);
        let old =
            (self.listings().find(|it| it.0 == hash)).filter(|it| it.1.keeper == named.keeper);
        if let Some((
            _,
            old @ Named {
                bond: Some(was), ..
            },
        )) = old
        {
            // † A new mapping must not hand the keeper to the certifiers that have come since.
            if was.certifiers.is_subset(&bond.certifiers) {
                (bond.certifiers, bond.is_settled) = (was.certifiers.clone(), was.is_settled);
            }
            if old.anchors == named.anchors {
                bond.changed_ms = was.changed_ms;
            }
        }
        Some(bond)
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
        let may_certify = |app: &AppName| overlap(pattern, &format!("kedge://{app}/*/*"));
        // † A duty with limits is for a visit, and a keeper's keys outlast it.
        let is_fit = |it: &Duty| matches!(it, Duty::Certify(app) if may_certify(app));
        let delegates = self.custody.delegates.iter();
        let delegates = delegates.filter(|it| it.1.iter().any(is_fit));
        let upheld = self.custody.upheld.iter().filter(|it| may_certify(&it.1));
        Bond {
            cas: admitting.iter().map(|it| it.1).collect(),
            apps: admitting.into_iter().flat_map(|it| it.2).collect(),
            certifiers: (delegates.map(|it| *it.0).chain(upheld.map(|it| it.0))).collect(),
            is_settled: false,
            changed_ms: 0,
        }
    }

    /// Or was one. Any other certifier whose certificates count is or was an admin.
    fn is_delegate(&self, key: &PublicKey) -> bool {
        let mut ends = self.custody.graces.get(key).into_iter().flatten();
        !self.admins.keys.contains(key)
            && (self.custody.certified_by(key).next().is_some() || ends.any(|it| it.0.is_some()))
    }
}

impl ClientCa {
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
