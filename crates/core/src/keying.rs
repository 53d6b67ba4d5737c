//! What leads to the keys of a node's disk.
//!
//! A node writes under a view's keys before it may save that view. So it notes this much
//! first. If the registry then forgets those keys, the node objects, and a recovery takes them from the note.
//! It also takes an era's blocks before it may save a view of that era, so the note says which founding they are of.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{
    branches::Mark,
    custody::CustodyChange,
    foundings::sets,
    guard::Guard,
    policy::PolicyChange,
    roots::RootChange,
    trust::{Succession, TrustRoot},
    view::View,
};

/// A replica derives a key for each generation at each admission, so a broken node must not ask for millions.
const MAX_FORGOTTEN_GENERATIONS: u32 = 1024;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Keying {
    /// The view that they are from, or the node's first of a later era.
    pub given_at: Mark,
    pub generation: u32,
    pub guards: Vec<Guard>,
    /// Those that made the guards' admins.
    pub successions: Vec<Succession>,
}

impl Keying {
    pub fn of(view: &View) -> Self {
        Self {
            given_at: view.mark(),
            generation: view.key_generation,
            guards: view.policy.custody.guards.clone(),
            successions: view.policy.successions.clone(),
        }
    }

    /// † Keys that a probation has only inherited date from before it, where a loss may have given them up.
    /// `stored` is the height that a majority has.
    pub fn at(view: &View, stored: u64) -> Self {
        let mut keying = Self::of(view);
        let first = view.branches.on_probation(stored);
        if let Some(it) = first.filter(|it| it.key_generation == view.key_generation) {
            keying.given_at = view.place(Mark::of_epoch(it.after.era, it.after.epoch));
        }
        keying
    }

    /// Adds the founding to a mark of this disk's, if the node's view [could not](View::place).
    pub fn place(&self, seen: Mark) -> Mark {
        // † Any other era may have begun with a later founding, whose nodes must object.
        let noted = (self.given_at.founding).filter(|_| seen.era == self.given_at.era);
        Mark {
            founding: seen.founding.or(noted),
            ..seen
        }
    }

    /// Whether every view leads to these keys.
    pub fn is_first(&self) -> bool {
        self.is_within(0, &[])
    }

    pub fn is_in(&self, view: &View) -> bool {
        self.is_within(view.key_generation, &view.policy.custody.guards)
    }

    pub fn is_within(&self, generation: u32, guards: &[Guard]) -> bool {
        self.generation <= generation && self.guards.iter().all(|it| guards.contains(it))
    }

    pub fn covers(&self, other: &Self) -> bool {
        other.is_within(self.generation, &self.guards)
    }

    /// Makes the view lead to these keys, unless it has other admins in the place of theirs.
    pub fn add_to(&self, view: &mut View, trust: &TrustRoot) {
        if self.generation <= (view.key_generation).saturating_add(MAX_FORGOTTEN_GENERATIONS) {
            view.key_generation = view.key_generation.max(self.generation);
        }
        // † What a guard opens must not be left to the admins whom it shuts out.
        hand_over(view, &self.successions, trust);
        for guard in &self.guards {
            let policy = &view.policy;
            let has_admins = |hash| policy.successions.iter().any(|it| it.admins.hash() == hash);
            if !policy.custody.guards.contains(guard) && guard.admins.is_none_or(has_admins) {
                let change = PolicyChange::Custody(CustodyChange::Guard(guard.clone()));
                Arc::make_mut(&mut view.policy).apply(change);
            }
        }
    }
}

/// Repeats the `admin set` orders of this line that no key node remembers, with the new keys that those bring.
pub fn put_in_office(view: &mut View, line: &[Succession], trust: &TrustRoot) {
    if hand_over(view, line, trust) {
        // Those who leave could read the audit trails.
        view.key_generation += 1;
    }
    // † New data is stored under the last guard, which must shut the former admins out.
    let last = view.policy.custody.guards.last();
    if let Some(guard) = (view.guard()).filter(|new| last.is_none_or(|it| it.admins != new.admins))
    {
        Arc::make_mut(&mut view.policy).apply(PolicyChange::Custody(CustodyChange::Guard(guard)));
    }
}

/// Returns whether the line led to heirs of the view's admins.
fn hand_over(view: &mut View, line: &[Succession], trust: &TrustRoot) -> bool {
    let known = view.policy.successions.len();
    let has_heirs =
        line.len() > known && view.policy.obeys(sets(line)) && trust.admins_after(line).is_ok();
    if has_heirs {
        line[known..]
            .iter()
            .for_each(|next| replace_admins(view, next));
    }
    has_heirs
}

fn replace_admins(view: &mut View, next: &Succession) {
    let policy = Arc::make_mut(&mut view.policy);
    let mut leavers = policy.admins.keys.clone();
    leavers.retain(|key| !next.admins.keys.contains(key));
    let new_root = (!leavers.is_empty()).then_some(CustodyChange::Roots(RootChange::Order));
    for change in leavers
        .into_iter()
        .map(|key| next.admins.dismissal_of(key))
        .chain(new_root)
    {
        policy.apply(PolicyChange::Custody(change));
    }
    policy.apply(PolicyChange::Admins(next.clone()));
}
