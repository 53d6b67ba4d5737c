//! What the mappings that are there already do to an app or a role that an order creates or restores.
//!
//! It goes by the plan's steps, so no kind of order can forget it.

use std::collections::{BTreeMap, BTreeSet};

use kedge_core::{
    format::Format,
    ids::AppName,
    policy::{ClientCa, Policy, PolicyChange, RoleName, Subject, UriMapping},
    view::Change,
};

use super::plan::{Planner, Step};
use crate::overlap::clients_withheld;

#[derive(Default)]
struct Arrivals<'a> {
    created: BTreeSet<&'a str>,
    /// Those too, and the restored ones.
    apps: BTreeSet<&'a AppName>,
    /// With their apps.
    roles: BTreeMap<&'a RoleName, BTreeSet<&'a AppName>>,
}

impl Planner<'_> {
    pub(super) fn heed_arrivals(&mut self, steps: &[Step]) {
        let is_in_basis = self.view.format >= Format::V8;
        if !is_in_basis && !self.is_preview {
            return;
        }
        let (mut arrivals, mut after) = (Arrivals::default(), self.policy);
        for step in steps {
            if let Step::Set(change) | Step::Say(change) = step {
                arrivals.note(change, self.policy);
            } else if let Step::SetAll(changes, policy) = step {
                after = policy;
                for change in changes {
                    if let Change::Policy(change) = change {
                        arrivals.note(change, self.policy);
                    }
                }
            }
        }
        let withheld = clients_withheld(after, &arrivals.created);
        // † Another team's file may have mapped its namespace while its proposal waited.
        if is_in_basis && !withheld.is_empty() {
            let outlook = &self.plan.outlook;
            self.rests_on((outlook.basis, &withheld), outlook.changes);
        }
        self.takes_away(withheld.iter().map(|(app, mapping)| {
            format!("app {app}'s clients that match {mapping}, which comes before its own mapping")
        }));
        if self.is_preview && !(arrivals.apps.is_empty() && arrivals.roles.is_empty()) {
            let cas = after.client_cas.values();
            let mappings = cas.flat_map(|it| mappings_of_rival_groups(it));
            self.takes_away(mappings.filter(|it| arrivals.wake(it)).map(ambiguous_login));
        }
    }
}

impl<'a> Arrivals<'a> {
    fn note(&mut self, change: &'a PolicyChange, before: &Policy) {
        if let PolicyChange::App(app, _) = change
            && !before.apps.contains_key(app)
        {
            self.created.insert(app.as_str());
            self.apps.insert(app);
        } else if let PolicyChange::Standing(Subject::App(app), standing) = change
            && !standing.revoked
        {
            self.apps.insert(app);
        } else if let PolicyChange::Role(app, role, Some(_)) = change
            && (before.apps.get(app)).is_none_or(|it| !it.roles.contains_key(role))
        {
            self.roles.entry(role).or_default().insert(app);
        }
    }

    /// † Whether a login has passed over a group with this mapping, and may no longer.
    fn wake(&self, mapping: &UriMapping) -> bool {
        let gives_one_of = |apps: &BTreeSet<&AppName>| {
            (mapping.app.as_ref()).map_or(!apps.is_empty(), |it| apps.contains(it))
        };
        gives_one_of(&self.apps)
            || match &mapping.role {
                Some(role) => self.roles.get(role).is_some_and(gives_one_of),
                None => mapping.role_segment().is_some() && self.roles.values().any(gives_one_of),
            }
    }
}

/// Those that may give a token's list one of several apps. Nothing says which elements come together.
pub(super) fn mappings_of_rival_groups(ca: &ClientCa) -> impl Iterator<Item = &UriMapping> {
    // Kubernetes has no lists among its own claims.
    let mut claims = ca.tokens().into_iter().flat_map(|it| &it.claims);
    let may_have_lists = claims.any(|it| !it.starts_with("/kubernetes.io/"));
    let plain = || ca.uris.mappings().iter().filter(|it| !it.is_choice);
    let first_app = plain().next().and_then(|it| it.app.as_ref());
    let has_several =
        may_have_lists && plain().any(|it| it.app.is_none() || it.app.as_ref() != first_app);
    plain().take_while(move |_| has_several)
}

pub(super) fn ambiguous_login(mapping: &UriMapping) -> String {
    format!(
        "the logins that name no app, if their token has a list that matches both {mapping} and another app's mapping"
    )
}
