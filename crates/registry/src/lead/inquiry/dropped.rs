//! The revocations and rotations that a recovery goes on without, in words for the admins.

use std::collections::{BTreeMap, BTreeSet};

use kedge_core::{
    policy::{Policy, Scope},
    view::{Change, View},
};

use super::{Review, histories::Choice};

/// Every later view carries them.
const MAX_LISTED: usize = 256;

impl Review<'_> {
    /// It logs them all, and returns those for which the view has room. The writes up to `kept_version` stay.
    pub(super) fn dropped_orders(&self, choice: &Choice, kept_version: u64) -> Vec<String> {
        let state = self.cx.state();
        let with = |view: &View, changes: Vec<_>| {
            let mut view = view.clone();
            (changes.into_iter()).for_each(|it| view.apply(Change::Policy(it)));
            view
        };
        let kept = with(&state.view, self.last_revocations(choice));
        let told = with(&kept, state.words_beside(choice.view));
        let others = self
            .all_views()
            .filter(|it| !choice.view.has_been_through(it.epoch));
        let others = Vec::from_iter(others.chain([&told]).map(|it| &*it.policy));
        let mut lines = Vec::from_iter(lacked_by(&kept.policy, &others));
        // The view keeps its hash, but its seed is a write like any other.
        let generations = kept.policy.generations.anchored.iter();
        let unseeded =
            generations.filter(|(_, it)| self.inquiry.may_lose && it.version > kept_version);
        lines.extend(unseeded.map(|(number, _)| {
            format!("generation {number} of the master secret, unless its seed is among the last writes that stay")
        }));
        for line in &lines {
            tracing::warn!("the recovery goes on without {line}");
        }
        if lines.len() > MAX_LISTED {
            let more = lines.split_off(MAX_LISTED).len();
            lines.push(format!(
                "{more} more, which the registry's leader has logged"
            ));
        }
        lines
    }
}

fn lacked_by(kept: &Policy, others: &[&Policy]) -> BTreeSet<String> {
    let (mut lines, mut clients) = (BTreeSet::new(), BTreeMap::<_, BTreeSet<_>>::new());
    for other in others {
        for (subject, word) in other.standings.iter() {
            // A restoration in another history says nothing of this revocation, whichever has the later time.
            if word.revoked && !kept.is_revoked(subject) {
                lines.insert(format!("the revocation of {subject}"));
            }
        }
        for (number, it) in &other.generations.anchored {
            if (kept.generations.anchored.get(number)).is_none_or(|own| own.hash != it.hash) {
                lines.insert(format!("generation {number} of the master secret"));
            }
        }
        for (scope, table) in other.revoked_clients.iter() {
            let own = kept.revoked_clients.get(scope);
            if own != Some(table) {
                let freed = table
                    .ids()
                    .filter(|id| own.is_none_or(|it| !it.contains(*id)));
                clients
                    .entry(name_of(scope, other))
                    .or_default()
                    .extend(freed);
            }
        }
    }
    for (scope, ids) in clients.iter().filter(|it| !it.1.is_empty()) {
        lines.insert(format!(
            "the revocation of {} of the clients {scope}",
            ids.len()
        ));
    }
    lines
}

/// The registry has only the hashes of the clients' own names.
fn name_of(scope: &Scope, policy: &Policy) -> String {
    let app = policy.apps.iter().find(|it| *scope == Scope::App(it.1.id));
    match (app, scope) {
        (Some((name, _)), _) => format!("of app {name}"),
        (None, Scope::Uris) => "that are named by URI or serial number".into(),
        (None, Scope::App(_)) => "of an unknown app".into(),
    }
}
