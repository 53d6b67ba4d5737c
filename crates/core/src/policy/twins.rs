//! One token issuer that is listed under several names, as while its audience changes.
//!
//! A client's URI starts with the listing's name, but a revocation is meant for the client.

use super::{
    Caller, ClientCa, ClientId, ClientUri, Named, Policy, Scope, Tokens, named::MAX_URIS_A_TOKEN,
};
use crate::{
    error::{Code, Error},
    ids::Hash,
};

/// More than one list of a token can have.
const MAX_OTHER_NAMES: usize = 8192;

impl Policy {
    /// † Refuses a client of CA `hash` that is revoked under another listing of its issuer.
    /// `own` has more names that it goes by, and `segments_of` is as for [`Tokens::uris`].
    pub fn check_other_names(
        &self,
        hash: &Hash,
        own: &[String],
        segments_of: impl Fn(&str) -> Result<Vec<String>, String>,
    ) -> Result<(), Error> {
        let Some(revoked) = self.revoked_clients.get(&Scope::Uris) else {
            return Ok(());
        };
        let others = self.names_under_twins(hash, segments_of)?;
        let mut uris = own.iter().cloned().chain(others);
        match uris.find(|uri| revoked.contains(ClientId::of(uri))) {
            Some(uri) => Err(Error::new(
                Code::Forbidden,
                format!("this instance has been revoked, as {uri}"),
            )),
            None => Ok(()),
        }
    }

    /// What a certificate with one of a list's URIs must say of its token's other names. The arguments are as above.
    pub fn aliases_of(
        &self,
        caller: &Caller,
        own: &[String],
        segments_of: impl Fn(&str) -> Result<Vec<String>, String>,
    ) -> Result<Vec<ClientId>, Error> {
        if own.len() <= 1 {
            return Ok(Vec::new());
        }
        let others = self.names_under_twins(&caller.ca, segments_of)?;
        let names = (own.iter().chain(&others)).filter(|it| **it != caller.instance);
        // Only a name that a mapping matches can be revoked, but a mapping may come.
        let (mapped, unmapped): (Vec<_>, Vec<_>) = names.partition(|name| {
            ClientUri::parse(name).is_ok_and(|it| self.callers_with(it).next().is_some())
        });
        let names = mapped.into_iter().chain(unmapped).take(MAX_URIS_A_TOKEN);
        Ok(names.map(|it| ClientId::of(it)).collect())
    }

    fn names_under_twins(
        &self,
        hash: &Hash,
        segments_of: impl Fn(&str) -> Result<Vec<String>, String>,
    ) -> Result<Vec<String>, Error> {
        let mut names = Vec::new();
        for (twin, tokens) in self.twins_of(hash) {
            // A token that lacks one of a listing's claims has no name under it.
            let segments_of = |claim: &str| Ok(segments_of(claim).unwrap_or_default());
            let uris = tokens.at_most(MAX_OTHER_NAMES, &twin.name, segments_of);
            names.extend(uris.map_err(|why| Error::new(Code::Forbidden, why))?);
        }
        Ok(names)
    }

    /// A certificate has only the claims of its own listing, and its aliases.
    pub(super) fn check_other_names_of(&self, caller: &Caller) -> Result<(), Error> {
        let Some(tokens) = self.client_cas.get(&caller.ca).and_then(|it| it.tokens()) else {
            return Ok(());
        };
        let mut aliases = (caller.chain.aliases.iter()).chain(&caller.chain.forwarded_aliases);
        // † A person who is revoked in one group must not go on with a certificate from another.
        if let Some(revoked) = self.revoked_clients.get(&Scope::Uris)
            && aliases.any(|it| revoked.contains(*it))
        {
            let why = "this instance has been revoked, by another element of its token's list";
            return Err(Error::new(Code::Forbidden, why));
        }
        self.check_other_names(&caller.ca, &[], |claim| {
            let from_end = tokens.claims.iter().rev().position(|it| it == claim);
            let segment = from_end.and_then(|it| caller.instance.rsplit('/').nth(it));
            Ok(Vec::from_iter(segment.map(Into::into)))
        })
    }

    /// † Before `ca` replaces its listing. Its twins must not become strangers when its keys rotate.
    pub fn note_twins(&self, ca: &mut ClientCa) {
        let hash = Hash::of_bytes(&ca.der);
        let Some(new) = &mut ca.named else { return };
        let old = self.listings().find(|it| it.0 == hash).map(|it| it.1);
        let is_twin = |other: &Named| {
            old.into_iter()
                .chain([&**new])
                .any(|it| it.shares_a_key(other))
        };
        let found = self.listings().filter(|it| it.0 != hash && is_twin(it.1));
        let known = old.into_iter().flat_map(|it| it.twins.iter().copied());
        let near = Vec::from_iter(
            found
                .map(|it| it.0)
                .chain(known)
                .chain(new.twins.iter().copied()),
        );
        // A twin's twins are its own.
        for (its_hash, other) in self.listings() {
            if near
                .iter()
                .any(|it| *it == its_hash || other.twins.contains(it))
            {
                new.twins.extend(other.twins.iter().chain([&its_hash]));
            }
        }
        new.twins.remove(&hash);
    }

    /// † For a new listing. Another with its `iss` may have come while its proposal waited.
    pub fn presume_twins(&self, ca: &mut ClientCa) {
        let hash = Hash::of_bytes(&ca.der);
        let Some(new) = &mut ca.named else { return };
        if !std::mem::take(&mut new.is_separate) && self.listings().all(|it| it.0 != hash) {
            let kin = Vec::from_iter(self.listings().filter(|it| it.1.has_iss_of(new)));
            new.presumed_twins.extend(kin.iter().map(|it| it.0));
        }
    }

    /// Kubernetes clusters often have one `iss`. So the admins can call two listings different
    /// issuers, which holds while both are trusted and have never had a key in common.
    fn twins_of<'a>(&'a self, hash: &'a Hash) -> impl Iterator<Item = (&'a Named, &'a Tokens)> {
        let own = self.client_cas.get(hash).and_then(|it| it.named.as_ref());
        self.listings().filter_map(move |(its_hash, other)| {
            let own = own.filter(|own| its_hash != *hash && own.has_iss_of(other))?;
            let is_twin = self.revoked_cas.contains_key(&its_hash)
                || own.shares_a_key(other)
                || own.twins.contains(&its_hash)
                || other.twins.contains(hash)
                || own.presumed_twins.contains(&its_hash)
                || other.presumed_twins.contains(hash);
            Some((other, other.tokens.as_ref().filter(|_| is_twin)?))
        })
    }
}

impl Named {
    /// Whether both are token issuers, with one `iss`.
    pub fn has_iss_of(&self, other: &Self) -> bool {
        let both = self.tokens.as_ref().zip(other.tokens.as_ref());
        both.is_some_and(|(own, other)| own.issuer == other.issuer)
    }

    fn shares_a_key(&self, other: &Self) -> bool {
        self.has_iss_of(other) && self.anchors.keys().any(|it| other.anchors.contains_key(it))
    }
}
