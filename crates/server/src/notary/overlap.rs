//! When one listed CA admits the clients of another, so that revoking that one alone stops nobody.

use std::collections::BTreeSet;

use jsonwebtoken::jwk::{Jwk, ThumbprintHash};
use kedge_core::{
    ids::Hash,
    policy::{CaName, ClientCa, ClientId, Policy, Subject},
};
use x509_parser::parse_x509_certificate;

/// What vouches for a CA's clients.
enum Anchor<'a> {
    Root(&'a [u8]),
    /// By its thumbprint, since a key can have many ids. One key may sign for many issuers.
    TokenKey {
        issuer: &'a str,
        key: String,
    },
}

impl Anchor<'_> {
    fn all_of(ca: &ClientCa) -> Vec<Anchor<'_>> {
        let Some((named, tokens)) = ca.named.as_ref().zip(ca.tokens()) else {
            return ca.roots().map(|it| Anchor::Root(it.1)).collect();
        };
        let jwks = (named.anchors.values()).filter_map(|it| serde_json::from_slice::<Jwk>(it).ok());
        let keys = jwks.filter_map(|it| it.thumbprint(ThumbprintHash::SHA256).ok());
        let issuer = &tokens.issuer;
        keys.map(|key| Anchor::TokenKey { issuer, key }).collect()
    }

    fn has_key_of(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Root(own), Self::Root(other)) => ClientId::of_ca(own) == ClientId::of_ca(other),
            (
                Self::TokenKey { issuer, key },
                Self::TokenKey {
                    issuer: its_issuer,
                    key: its_key,
                },
            ) => (issuer, key) == (its_issuer, its_key),
            _ => false,
        }
    }

    fn is_among(&self, others: &[Self]) -> bool {
        others.iter().any(|it| self.has_key_of(it))
    }

    fn is_issued_by(&self, other: &Self) -> bool {
        let (Self::Root(issued), Self::Root(issuer)) = (self, other) else {
            return false;
        };
        matches!([*issuer, *issued].map(parse_x509_certificate), [Ok((_, issuer)), Ok((_, issued))]
            if issued.verify_signature(Some(issuer.public_key())).is_ok())
    }

    /// How it vouches for some of the clients that `other` does.
    fn overlap_with(&self, other: &Self) -> Option<&'static str> {
        match self.has_key_of(other) {
            true => Some("has the same key"),
            false => (self.is_issued_by(other)).then_some("is an intermediate under it"),
        }
    }
}

/// Another trusted CA through which some clients of CA `id` would come in after its revocation.
pub fn other_way_in(policy: &Policy, id: &Hash) -> Option<String> {
    let ca = policy.client_cas.get(id)?;
    let (anchors, audience) = (Anchor::all_of(ca), ca.tokens().map(|it| &it.audience));
    let others = policy.client_cas.iter().filter(|it| it.0 != id);
    // A listing with another audience takes none of its tokens.
    let mut others = others.filter(|it| it.1.tokens().map(|it| &it.audience) == audience);
    others.find_map(|(id, other)| {
        let overlap = |its: &Anchor<'_>| anchors.iter().find_map(|own| its.overlap_with(own));
        let relation = Anchor::all_of(other).iter().find_map(overlap)?;
        Some(format!("the listed CA {id} {relation}"))
    })
}

/// The other listings of its issuer that have one of its keys, under whichever id.
pub fn twins_of(policy: &Policy, new: &ClientCa) -> BTreeSet<Hash> {
    let keys = Anchor::all_of(new);
    let cas = policy.client_cas.iter().chain(&policy.revoked_cas);
    let others = cas.filter(|(_, it)| it.tokens().is_some() && it.der != new.der);
    let twins = others.filter(|(_, it)| Anchor::all_of(it).iter().any(|key| key.is_among(&keys)));
    twins.map(|(&hash, _)| hash).collect()
}

/// † Only an order that names a revoked CA lets its clients back in. `new` is to be added, replaced or restored.
pub fn check_revives_none(policy: &Policy, new: &ClientCa) -> Result<(), String> {
    let is_it =
        |ca: &ClientCa| ca.der == new.der || name_of(ca).is_some_and(|it| Some(it) == name_of(new));
    let revoked_at = |id: &Hash| {
        policy
            .standings
            .get(&Subject::ClientCa(*id))
            .map(|it| it.at)
    };
    let anchors = Anchor::all_of(new);
    let trusted = policy.client_cas.values().find(|it| is_it(it));
    for (id, revoked) in &policy.revoked_cas {
        let barred = Anchor::all_of(revoked);
        if trusted.is_none() && is_it(revoked) {
            check_forgets_none(&barred, &anchors)?;
            continue;
        }
        // What it was left with at that revocation. Of two that are alike, either may come back first.
        let mut listings = (policy.revoked_cas.iter()).filter(|(_, it)| is_it(it));
        let is_alike = anchors.iter().all(|it| it.is_among(&barred));
        let outlasted = listings.find(|it| is_alike || revoked_at(it.0) > revoked_at(id));
        let had =
            (trusted.or(outlasted.map(|it| it.1))).map_or(Vec::new(), |it| Anchor::all_of(it));
        if let Some(relation) = new_overlap(&had, &anchors, &barred) {
            let name = name_of(revoked).map_or(String::new(), |it| format!(" ({it})"));
            return Err(format!(
                "client CA {id}{name} is revoked, and one of these roots or keys {relation}: \
                 leave that one out, unless the admins first restore that CA or add it again"
            ));
        }
    }
    Ok(())
}

/// A CA that was left to serve a revoked one's clients is its successor, and may go on rotating.
fn new_overlap(
    had: &[Anchor<'_>],
    anchors: &[Anchor<'_>],
    barred: &[Anchor<'_>],
) -> Option<&'static str> {
    let is_renamed = |it: &Anchor<'_>| matches!(it, Anchor::TokenKey { .. }) && it.is_among(barred);
    if had.iter().any(is_renamed) {
        return None;
    }
    let mut gained = anchors.iter().filter(|it| !it.is_among(had));
    gained.find_map(|anchor| {
        let is_news = |key: &&Anchor<'_>| {
            anchor.has_key_of(key) || had.iter().all(|it| it.overlap_with(key).is_none())
        };
        barred
            .iter()
            .filter(is_news)
            .find_map(|key| anchor.overlap_with(key))
    })
}

/// Only its revoked listing keeps an intermediate's clients from coming in by way of its root.
fn check_forgets_none(barred: &[Anchor<'_>], anchors: &[Anchor<'_>]) -> Result<(), String> {
    let is_intermediate = |it: &&Anchor<'_>| matches!(it, Anchor::Root(_)) && !it.is_issued_by(it);
    match barred.iter().filter(is_intermediate).all(|it| it.is_among(anchors)) {
        true => Ok(()),
        false => Err("this would end the revocation of an intermediate CA that has this name: choose another name".into()),
    }
}

fn name_of(ca: &ClientCa) -> Option<&CaName> {
    ca.named.as_ref().map(|it| &it.name)
}
