//! What an order for one CA's mappings has to do with the CAs that may be above or under it.

use kedge_core::{
    format::Format,
    ids::Hash,
    policy::{ClientCa, Mappings, UriMapping},
};

use super::plan::Planner;
use crate::overlap::Family;

type Listings<'a> = Vec<(&'a Hash, &'a ClientCa)>;

impl Planner<'_> {
    /// `new` is to be added, replaced or restored. A client that two listings take goes by only one's mappings.
    pub(super) fn heed_neighbours(&mut self, new: &ClientCa) {
        let is_in_basis = self.view.format >= Format::V8;
        if !is_in_basis && !self.is_preview {
            return;
        }
        let (policy, family) = (self.policy, Family::of(self.policy, new));
        let own = family.lineage(new);
        let (mut above, mut under) = (Vec::new(), Vec::new());
        for (id, other) in policy.client_cas.iter().filter(|it| it.1.der != new.der) {
            let (its, listing) = (family.lineage(other), (id, &**other));
            above.extend(own.under(&its).map(|_| listing));
            under.extend(its.under(&own).map(|_| listing));
        }
        // † The lists of CAs that share clients are one list, and its signers have seen what it does to that.
        if is_in_basis && !(above.is_empty() && under.is_empty()) {
            let lists = Vec::from_iter(above.iter().chain(&under).map(|it| (it.0, &it.1.uris)));
            let outlook = &self.plan.outlook;
            self.rests_on((outlook.basis, lists), outlook.changes);
        }
        self.rests_on_apps_passed_over(new, &above);
        if !self.is_preview {
            return;
        }
        self.note_shadows(new);
        let (now, none) = (
            policy.client_cas.get(&Hash::of_bytes(&new.der)),
            Mappings::default(),
        );
        let (mappings, old) = (
            new.uris.mappings(),
            now.map_or(&none, |it| it.uris.mappings()),
        );
        self.takes_away(held_back(old, mappings));
        if under.is_empty() && policy.revoked_cas.is_empty() {
            return;
        }
        // With other roots, each mapping has other clients.
        let gained = match now.is_some_and(|it| it.roots().eq(new.roots())) {
            true => mappings.without(old),
            false => mappings.clone(),
        };
        for (id, other) in under {
            self.takes_away(gained.iter().flat_map(|own| {
                let first = other.uris.mappings().overriding(own);
                first.map(move |(_, theirs)| {
                    format!("the mapping {own}, where {theirs} of CA {id:.16} may match first")
                })
            }));
        }
        // † `ca revoke --only` spares a CA under the revoked one, whose new mappings can let more of those clients in.
        for (id, revoked) in policy.revoked_cas.iter().filter(|it| it.1.der != new.der) {
            if own.under(&family.lineage(revoked)).is_some() {
                self.takes_away(gained.iter().map(|it| {
                    format!(
                        "the revocation of client CA {id}, for those of its clients that match {it}"
                    )
                }));
            }
        }
    }

    /// † A mapping for a namespace that was nobody's when it was proposed must not take the clients of an app that is made meanwhile.
    fn rests_on_apps_passed_over(&mut self, new: &ClientCa, above: &Listings<'_>) {
        let (policy, none) = (self.policy, Mappings::default());
        let now = policy.client_cas.get(&Hash::of_bytes(&new.der));
        let (mappings, old) = (new.uris.mappings(), now.map(|it| it.uris.mappings()));
        // An app may have been made while this CA was revoked.
        let is_revoked = policy.revoked_cas.contains_key(&Hash::of_bytes(&new.der));
        let before = old.or(is_revoked.then_some(&none));
        let mut passed = (before.map(|it| mappings.apps_passed_over(it))).unwrap_or_default();
        for (_, other) in above {
            passed
                .extend(mappings.apps_passed_over_in(other.uris.mappings(), old.unwrap_or(&none)));
        }
        passed.retain(|it| policy.apps.contains_key(&it.0));
        if self.view.format >= Format::V8 && !passed.is_empty() {
            let outlook = &self.plan.outlook;
            self.rests_on((outlook.basis, &passed), outlook.changes);
        }
        self.takes_away(
            (passed.iter())
                .map(|(app, at)| format!("app {app}'s clients that match {}", mappings[*at])),
        );
    }

    /// With other roots it may be under other CAs than it was.
    fn note_shadows(&mut self, new: &ClientCa) {
        let (policy, hash) = (self.policy, Hash::of_bytes(&new.der));
        let now = policy.client_cas.get(&hash).map(|it| &**it);
        let family = Family::of(policy, new);
        let versions = [now, Some(new)].map(|ca| ca.map(|it| (it, family.lineage(it))));
        for (id, other) in policy.client_cas.iter().filter(|it| *it.0 != hash) {
            let its = family.lineage(other);
            let [before, after] = versions.each_ref().map(|ca| {
                let ca = ca.as_ref().filter(|it| it.1.under(&its).is_some());
                ca.map_or_else(Mappings::default, |it| it.0.uris.mappings().clone())
            });
            let [lost, gained] = match now.is_some_and(|it| it.roots().eq(new.roots())) {
                true => [before.without(&after), after.without(&before)],
                false => [before, after],
            };
            self.takes_away(other.uris.mappings().iter().flat_map(|theirs| {
                let first = gained.overriding(theirs).map(move |(_, own)| {
                    format!("the mapping {theirs}, where {own} of CA {hash:.16} may match first")
                });
                first.chain(lost.overriding(theirs).map(move |(_, own)| {
                    format!("the mapping {own}, where {theirs} of CA {id:.16} may match instead")
                }))
            }));
        }
    }
}

/// Where another app's mapping, which stays, keeps clients from a new one.
fn held_back<'a>(old: &'a Mappings, new: &'a Mappings) -> impl Iterator<Item = String> {
    let plain = |it: &UriMapping| it.app.is_some() && !it.is_choice;
    let kept = old.iter().filter(move |it| plain(it));
    let kept = kept.filter_map(|it| Some((new.position(it)?, it)));
    kept.flat_map(move |(place, first)| {
        let later = new.overriding(first).filter(move |&(at, own)| {
            at > place && plain(own) && own.app != first.app && !old.contains(own)
        });
        later.map(move |(_, own)| format!("the mapping {own}, where {first} would match first"))
    })
}
