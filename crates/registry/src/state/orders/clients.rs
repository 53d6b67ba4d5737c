//! Orders that let clients in: a CA to trust, and a certificate from the registry.

use kedge_core::{
    custody::CustodyChange,
    format::Format,
    ids::Hash,
    policy::{
        ClientCa, ClientId, Mappings, Moment, Named, PolicyChange, Standing, Subject, UriMapping,
        UriScheme,
    },
};

use super::{
    arrivals::{ambiguous_login, mappings_of_rival_groups},
    plan::{Planned, Planner, Step, unfit_unless},
    signed::require,
};
use crate::{admin::Certify, overlap::twins_of};

const MAX_CLIENT_CAS: usize = 64;

impl Planner<'_> {
    pub(super) fn add_client_ca(&mut self, new: &ClientCa) -> Planned {
        let (policy, hash) = (self.policy, Hash::of_bytes(&new.der));
        let (now, subject) = (policy.client_cas.get(&hash), Subject::ClientCa(hash));
        let (changes, is_revoked) = (
            now.is_none_or(|it| it.differs_from(new)),
            policy.is_revoked(&subject),
        );
        self.about(format!("ca {hash}"));
        self.rests_on((now, policy.standings.get(&subject)), changes);
        self.plan.description = (self.changes_of_mappings(&hash, new.uris.mappings())).map(|it| {
            let named = new.named.as_ref().map(ToString::to_string);
            let renewals = if new.renews() { ", with renewals" } else { "" };
            format!(
                "trust client CA {hash}{renewals}{}, {it}",
                named.unwrap_or_default()
            )
        });
        self.rests_on_kin(new);
        self.heed_neighbours(new);
        (self.plan.topics).extend(self.state.topics_of_keys(new, false));
        self.takes_away(now.into_iter().flat_map(|now| losses(now, new)));
        self.takes_away(is_revoked.then(|| format!("the revocation of {subject}")));
        self.state.check_named(new)?;
        require(
            policy.client_cas.len() < MAX_CLIENT_CAS
                || (now.is_some() && self.view.format >= Format::V6),
            "there are already 64 client CAs: revoke one first",
        )?;
        let mut steps = Vec::from_iter(is_revoked.then(|| self.pronounce(subject, false)));
        steps.extend(self.keep_revoked_roots(new));
        // Renewals are on or off for all of the cluster's own CAs together.
        let is_own = |ca: &ClientCa| ca.uris == UriScheme::Native;
        let has_marks = self.view.format >= Format::V6;
        // Also those that `ca add` has given mappings.
        let ends_all = has_marks && !new.renews() && now.is_some_and(|it| it.renews());
        if ends_all || (has_marks && new.renews() && !policy.renews()) {
            let word = Standing {
                at: Moment::of(self.state.time_ms),
                revoked: ends_all,
            };
            let mark =
                CustodyChange::MarkRenewals(ClientId(self.signed.order.hash().truncated()), word);
            steps.push(Step::Set(PolicyChange::Custody(mark)));
        }
        for ca in policy.client_cas.values() {
            if (ends_all || is_own(new) && is_own(ca)) && ca.renews() != new.renews() {
                let mut ca = ClientCa::clone(ca);
                ca.renewers.clone_from(&new.renewers);
                steps.push(Step::Set(PolicyChange::AddClientCa(ca)));
            }
        }
        steps.push(Step::Set(self.state.listing(new.clone())));
        self.within_limits(steps)
    }

    /// Its keys may have been withdrawn or revoked meanwhile under another listing.
    pub(super) fn rests_on_kin(&mut self, new: &ClientCa) {
        let (policy, hash, changes) = (
            self.policy,
            Hash::of_bytes(&new.der),
            self.plan.outlook.changes,
        );
        let is_listed = policy.listings().any(|it| it.0 == hash);
        // From format 7 the registry presumes twins itself, so an `iss` alone need not end a proposal.
        let by_keys = (self.view.format >= Format::V7).then(|| twins_of(policy, new));
        let is_kin = |id: &Hash, other: &Named| {
            (new.named.as_ref()).is_some_and(|own| {
                let shares_a_key = own.anchors.keys().any(|it| other.anchors.contains_key(it));
                own.name == other.name
                    || shares_a_key
                    || own.twins.contains(id)
                    || own.presumed_twins.contains(id)
                    || other.presumed_twins.contains(&hash)
                    || (!is_listed
                        && own.has_iss_of(other)
                        && by_keys.as_ref().is_none_or(|it| it.contains(id)))
            })
        };
        let kin = policy
            .listings()
            .filter(|it| it.0 != hash && is_kin(&it.0, it.1));
        let kin = Vec::from_iter(kin.map(|(id, it)| {
            (
                &it.anchors,
                it.as_of_ms,
                policy.standings.get(&Subject::ClientCa(id)),
            )
        }));
        if self.view.format >= Format::V6 && !kin.is_empty() {
            self.rests_on((self.plan.outlook.basis, kin), changes);
        }
    }

    /// † What a revoked bundle comes back without stays revoked, as a CA of its own. Its clients could come in by its root.
    fn keep_revoked_roots(&self, new: &ClientCa) -> Vec<Step> {
        let old = self.policy.revoked_cas.get(&Hash::of_bytes(&new.der));
        let Some(old) = old.filter(|_| self.view.format >= Format::V6) else {
            return Vec::new();
        };
        let mut steps = Vec::new();
        for (_, der) in old.roots() {
            let (hash, key) = (Hash::of_bytes(der), ClientId::of_ca(der));
            if !new.roots().any(|it| ClientId::of_ca(it.1) == key)
                && !self.policy.client_cas.contains_key(&hash)
                && !self.policy.revoked_cas.contains_key(&hash)
            {
                let alone = ClientCa::new(der.into(), old.uris.clone());
                steps.push(Step::Set(PolicyChange::AddClientCa(alone)));
                steps.push(self.pronounce(Subject::ClientCa(hash), true));
            }
        }
        steps
    }

    pub(super) fn set_mappings(&mut self, hash: Hash, mappings: &Mappings) -> Planned {
        let now = self.policy.client_cas.get(&hash);
        let uris = UriScheme::Mapped(mappings.clone());
        self.about(format!("ca {hash}"));
        self.replaces(now.map(|it| &it.uris), &uris);
        let now = (now.filter(|it| it.uris != UriScheme::Native)).ok_or_else(|| {
            format!("client CA {hash} is revoked, or is the cluster's own: see `kedge ca list`")
        })?;
        let mut new = ClientCa::clone(now);
        new.uris = uris;
        self.heed_neighbours(&new);
        self.takes_away([now].into_iter().flat_map(|now| losses(now, &new)));
        Ok(vec![Step::Set(PolicyChange::AddClientCa(new))])
    }

    /// It changes nothing. Its record is what lets a replica sign the certificate.
    pub(super) fn certify(&self, order: &Certify) -> Planned {
        let (policy, Certify { app, certifier, .. }) = (self.policy, order);
        unfit_unless(
            self.view.secret.is_anchored(),
            "a certificate must name the master secret, and there is none yet: start the key nodes",
        )?;
        // † Or a certifier could name one who outlasts it.
        let may_name =
            |key| policy.admins.keys.contains(key) || policy.custody.allows(key, &order.duty());
        require(
            self.signed.signers.contains(certifier) && may_name(certifier),
            "its certifier must sign it",
        )?;
        require(!self.app(app)?.revoked, format!("app {app} is revoked"))?;
        if self.view.format < Format::V8 {
            return Ok(Vec::new());
        }
        let listings = policy
            .after_certifying(&order.uri(), *certifier)
            .into_iter();
        Ok(listings
            .map(PolicyChange::AddClientCa)
            .map(Step::Set)
            .collect())
    }
}

/// Only a preview needs them, and two lists can have more than it shows.
fn losses<'a>(now: &'a ClientCa, new: &'a ClientCa) -> impl Iterator<Item = String> {
    let (mut lost, mut lists) = (Vec::new(), None);
    if let (UriScheme::Mapped(old), UriScheme::Mapped(kept)) = (&now.uris, &new.uris) {
        lists = Some((old, kept));
    } else if now.uris != new.uris {
        lost.push(format!("the mapping {}", now.uris));
    }
    for (id, key) in now.named.iter().flat_map(|it| &it.anchors) {
        if !new.named.iter().any(|it| it.anchors.contains_key(id)) {
            lost.push(format!("the key {:.16}", Hash::of_bytes(key)));
        }
    }
    let keeper = |ca: &ClientCa| ca.named.as_ref()?.keeper.clone();
    let former = keeper(now).filter(|_| keeper(now) != keeper(new));
    lost.extend(former.map(|it| format!("the keeper {it}")));
    lost.extend((now.renews() && !new.renews()).then(|| "every renewed certificate".into()));
    let of_lists = move |(old, kept)| {
        (lost_mappings(old, kept).chain(moved_clients(old, kept))).chain(ambiguous_logins(old, new))
    };
    lists.into_iter().flat_map(of_lists).chain(lost)
}

/// A token whose list gives several apps must name one.
fn ambiguous_logins<'a>(old: &'a Mappings, new: &'a ClientCa) -> impl Iterator<Item = String> {
    let gives_anew = move |it: &&UriMapping| {
        let was = old.first_match(&it.pattern);
        was.is_none_or(|was| was.app != it.app || was.role != it.role) && !old.contains(it)
    };
    (mappings_of_rival_groups(new).filter(gives_anew)).map(ambiguous_login)
}

/// The clients of a mapping that is gone go by the next match, which may be another app's.
fn moved_clients<'a>(old: &'a Mappings, new: &'a Mappings) -> impl Iterator<Item = String> {
    let gone = old.iter().filter(|it| !new.contains(it));
    gone.flat_map(|gone| {
        let heirs = new.heirs_of(gone);
        heirs.map(move |it| format!("the app of the clients of {gone}, where {it} would match"))
    })
}

fn lost_mappings<'a>(old: &'a Mappings, new: &'a Mappings) -> impl Iterator<Item = String> {
    let gone = old.iter().filter(|it| !new.contains(it));
    let was_at = Vec::from_iter(new.iter().map(|it| old.position(it)));
    let overtaken = old.iter().flat_map(move |mapping| {
        let places = old.position(mapping).zip(new.position(mapping));
        let first = places.into_iter().flat_map(|(was, is)| {
            let was_at = &was_at;
            let overriding = new.overriding(mapping);
            overriding.filter(move |&(at, _)| at < is && was_at[at].is_none_or(|it| it >= was))
        });
        Vec::from_iter(
            first.map(|(_, it)| format!("the mapping {mapping}, where {it} would match first")),
        )
    });
    gone.map(|it| format!("the mapping {it}")).chain(overtaken)
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*, sample::select};

    use super::*;

    fn list() -> impl Strategy<Value = Vec<UriMapping>> {
        let segments = vec(select(&["a", "b", "*", "{app}"][..]), 2);
        let mapping = (segments, any::<bool>()).prop_map(|(segments, may_write)| UriMapping {
            is_choice: false,
            pattern: segments.join("/"),
            app: None,
            may_write,
            role: None,
        });
        vec(mapping, 0..30)
    }

    proptest! {
        #[test]
        fn the_index_finds_the_losses_that_scans_do(old in list(), new in list()) {
            let gone = old.iter().filter(|it| !new.contains(it));
            let mut lost = Vec::from_iter(gone.map(|it| format!("the mapping {it}")));
            for mapping in old.iter().filter(|it| new.contains(it)) {
                let [were_first, are_first] =
                    [&old, &new].map(|all| all.split(|it| it == mapping).next().unwrap());
                for it in are_first.iter().filter(|it| !were_first.contains(it) && it.overrides(mapping)) {
                    lost.push(format!("the mapping {mapping}, where {it} would match first"));
                }
            }
            prop_assert_eq!(Vec::from_iter(lost_mappings(&old.into(), &new.into())), lost);
        }
    }
}
