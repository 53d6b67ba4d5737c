//! When one listed CA admits the clients of another, so that revoking that one alone stops nobody.

use jsonwebtoken::jwk::{Jwk, ThumbprintHash};
use kedge_core::{
    ids::Hash,
    policy::{ClientCa, ClientId, Policy},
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

/// † Only an order that names a revoked CA lets its clients back in. So `new` may gain no key of one, and no root under one.
pub fn check_revives_none(policy: &Policy, new: &ClientCa) -> Result<(), String> {
    let name = |ca: &ClientCa| ca.named.as_ref().map(|it| it.name.clone());
    let is_it = |ca: &ClientCa| ca.der == new.der || (ca.named.is_some() && name(ca) == name(new));
    let had = match policy.client_cas.values().find(|it| is_it(it)) {
        Some(listed) => Anchor::all_of(listed),
        None => (policy.revoked_cas.values().filter(|it| is_it(it)))
            .flat_map(|it| Anchor::all_of(it))
            .collect(),
    };
    let is_new = |anchor: &Anchor<'_>| !had.iter().any(|it| it.has_key_of(anchor));
    let gained = Vec::from_iter(Anchor::all_of(new).into_iter().filter(is_new));
    for (id, revoked) in &policy.revoked_cas {
        // `ca revoke --only` has left it the keys that it has.
        let mut barred = Anchor::all_of(revoked).into_iter().filter(is_new);
        let overlap = |barred| gained.iter().find_map(|it| it.overlap_with(&barred));
        if let Some(relation) = barred.find_map(overlap) {
            let name = name(revoked).map_or(String::new(), |it| format!(" ({it})"));
            return Err(format!(
                "client CA {id}{name} is revoked, and one of these roots or keys {relation}: \
                 leave that one out, unless the admins first restore that CA or add it again"
            ));
        }
    }
    Ok(())
}
