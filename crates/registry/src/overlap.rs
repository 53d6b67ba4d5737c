//! When one listed CA admits the clients of another, so that revoking that one alone stops nobody.

mod family;

use std::collections::BTreeSet;

use jsonwebtoken::jwk::{Jwk, ThumbprintHash};
use kedge_core::{
    ids::{AppName, Hash},
    policy::{CaName, ClientCa, ClientId, Policy, UriMapping},
};
use x509_parser::parse_x509_certificate;

pub use self::family::Family;
use self::family::{HAS_THE_KEY, IS_UNDER, may_have_issued};
use crate::admin::{Action, Revocation};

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
            (Self::Root(own), Self::Root(other)) => {
                ClientId::of_ca(own).is_some_and(|it| Some(it) == ClientId::of_ca(other))
            }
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
        match [*issuer, *issued].map(parse_x509_certificate) {
            [Ok((_, issuer)), Ok((_, issued))] => may_have_issued(&issuer, &issued),
            _ => false,
        }
    }

    /// How it vouches for some of the clients that `other` does.
    fn overlap_with(&self, other: &Self) -> Option<&'static str> {
        match self.has_key_of(other) {
            true => Some(HAS_THE_KEY),
            false => (self.is_issued_by(other)).then_some(IS_UNDER),
        }
    }
}

/// Another trusted CA through which some clients of CA `id` would come in after its revocation.
pub fn other_way_in(policy: &Policy, id: &Hash) -> Option<String> {
    let ca = policy.client_cas.get(id).or(policy.revoked_cas.get(id))?;
    let (anchors, audience) = (Anchor::all_of(ca), ca.tokens().map(|it| &it.audience));
    let others = policy.client_cas.iter().filter(|it| it.0 != id);
    // A listing with another audience takes none of its tokens.
    let mut others = others.filter(|it| it.1.tokens().map(|it| &it.audience) == audience);
    let family = Family::of(policy, ca);
    let own = family.lineage(ca);
    others.find_map(|(id, other)| {
        let has_a_key = Anchor::all_of(other).iter().any(|it| it.is_among(&anchors));
        let relation = has_a_key.then_some(HAS_THE_KEY);
        let relation = relation.or_else(|| family.lineage(other).under(&own))?;
        Some(format!("the listed CA {id} {relation}"))
    })
}

/// Each mapping that spells one of `apps` where a mapping with `{app}` would give it those clients, but that
/// comes first and gives them to another app.
pub fn clients_withheld<'a>(
    policy: &'a Policy,
    apps: &BTreeSet<&str>,
) -> Vec<(AppName, &'a UriMapping)> {
    let mut withheld = Vec::new();
    let cas = policy.client_cas.values().filter(|_| !apps.is_empty());
    let all = cas.flat_map(|it| it.uris.mappings().iter());
    let wide = all.filter(|it| it.app.is_none());
    let segments = BTreeSet::from_iter(wide.filter_map(UriMapping::app_segment));
    for ca in policy.client_cas.values().filter(|_| !segments.is_empty()) {
        let own = ca.uris.mappings();
        let spells_one = |(_, it): &(usize, &UriMapping)| {
            let mut spelt = segments
                .iter()
                .flat_map(|&at| it.pattern.split('/').nth(at));
            spelt.any(|it| apps.contains(it))
        };
        let suspects = Vec::from_iter(own.iter().enumerate().filter(spells_one));
        if suspects.is_empty() {
            continue;
        }
        let family = Family::of(policy, ca);
        let lineage = family.lineage(ca);
        let others = policy.client_cas.values().filter(|it| it.der != ca.der);
        let above =
            Vec::from_iter(others.filter(|it| lineage.under(&family.lineage(it)).is_some()));
        for (place, mapping) in suspects {
            let lists = above.iter().map(|it| (it.uris.mappings(), 0));
            let lists = lists.chain([(own, place + 1)]);
            let mut taken = BTreeSet::from_iter(
                lists.flat_map(|(list, from)| list.apps_taken_by(mapping, from)),
            );
            taken.retain(|it| apps.contains(it.as_str()));
            withheld.extend(taken.into_iter().map(|app| (app, mapping)));
        }
    }
    withheld
}

/// The other listings of its issuer that have one of its keys, under whichever id.
pub fn twins_of(policy: &Policy, new: &ClientCa) -> BTreeSet<Hash> {
    let keys = Anchor::all_of(new);
    let cas = policy.client_cas.iter().chain(&policy.revoked_cas);
    let others = cas.filter(|(_, it)| it.tokens().is_some() && it.der != new.der);
    let twins = others.filter(|(_, it)| Anchor::all_of(it).iter().any(|key| key.is_among(&keys)));
    twins.map(|(&hash, _)| hash).collect()
}

/// For an order on its way to the log.
pub fn check_order(policy: &Policy, action: &Action) -> Result<(), String> {
    check_logged_order(policy, action)?;
    match action {
        Action::AddClientCa(ca) => check_gains_none(policy, ca),
        _ => Ok(()),
    }
}

/// As [`check_revives_none`], for any order. Of two revoked CAs that bar each other, either may be restored.
pub(crate) fn check_logged_order(policy: &Policy, action: &Action) -> Result<(), String> {
    match action {
        Action::AddClientCa(ca) => check_revives_none(policy, ca),
        Action::Restore(Revocation::ClientCa(id)) if let Some(ca) = policy.revoked_cas.get(id) => {
            let could_go_first =
                |other: &ClientCa| check_among(policy, other, &|it| it.der == ca.der).is_ok();
            check_among(policy, ca, &could_go_first)
        }
        _ => Ok(()),
    }
}

/// † Only an order that names a revoked CA lets its clients back in. `new` is to be added, replaced or restored.
pub fn check_revives_none(policy: &Policy, new: &ClientCa) -> Result<(), String> {
    check_among(policy, new, &|_| true)
}

/// What the certificates don't rule out. The log refuses only what they prove.
///
/// A bundle that was spared may go on rotating, and a CA that is listed by itself is meant.
pub fn check_gains_none(policy: &Policy, new: &ClientCa) -> Result<(), String> {
    let now = policy.client_cas.get(&Hash::of_bytes(&new.der));
    let Some(now) = now.filter(|it| !policy.revoked_cas.is_empty() && !it.roots().eq(new.roots()))
    else {
        return Ok(());
    };
    let family = Family::of(policy, new);
    let [before, after] = [now, new].map(|it| family.lineage(it));
    for (id, revoked) in &policy.revoked_cas {
        let its = family.lineage(revoked);
        if let (None, Some(relation)) = (before.under(&its), after.under(&its)) {
            return Err(format!(
                "client CA {id} is revoked, and one of these roots {relation}: \
                 leave that one out. The admins can list it as a CA of its own"
            ));
        }
    }
    Ok(())
}

/// For those revoked CAs that `counts`.
fn check_among(
    policy: &Policy,
    new: &ClientCa,
    counts: &dyn Fn(&ClientCa) -> bool,
) -> Result<(), String> {
    let is_it =
        |ca: &ClientCa| ca.der == new.der || name_of(ca).is_some_and(|it| Some(it) == name_of(new));
    let anchors = Anchor::all_of(new);
    let trusted = policy.client_cas.values().find(|it| is_it(it));
    for (id, revoked) in &policy.revoked_cas {
        let barred = Anchor::all_of(revoked);
        if trusted.is_none() && is_it(revoked) {
            continue;
        }
        // If it has no other clients, an order that names it can only mean those.
        let is_under = |own: &Anchor<'_>| barred.iter().any(|it| own.overlap_with(it).is_some());
        let last = policy.revoked_cas.values().filter(|it| is_it(it));
        let had = match trusted {
            Some(trusted) => Anchor::all_of(trusted),
            None if anchors.iter().all(is_under) => {
                last.flat_map(|it| Anchor::all_of(it)).collect()
            }
            None => Vec::new(),
        };
        if let Some(relation) = new_overlap(&had, &anchors, &barred).filter(|_| counts(revoked)) {
            let name = name_of(revoked).map_or(String::new(), |it| format!(" ({it})"));
            return Err(format!(
                "client CA {id}{name} is revoked, and one of these roots or keys {relation}: \
                 leave that one out. If its clients are to come back, the admins first restore that CA, \
                 or add a revoked one again with only such roots or keys"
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
        (barred.iter()).find_map(|key| anchor.overlap_with(key).filter(|_| is_news(&key)))
    })
}

fn name_of(ca: &ClientCa) -> Option<&CaName> {
    ca.named.as_ref().map(|it| &it.name)
}
