//! What leads to the keys of a node's disk.
//!
//! A node writes under a view's keys before it may save that view. So from format 4 it notes this much
//! first. If the registry then forgets those keys, the node objects, and a recovery takes them from the note.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{
    branches::Mark,
    custody::CustodyChange,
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
    /// The view that they are from.
    pub given_at: Mark,
    pub generation: u32,
    pub guards: Vec<Guard>,
    /// Those that made the guards' admins.
    pub successions: Vec<Succession>,
}

impl Keying {
    pub fn of(view: &View) -> Self {
        Self {
            given_at: view.date(Mark::of_epoch(view.era, view.epoch)),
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
            keying.given_at = view.date(Mark::of_epoch(it.after.era, it.after.epoch));
        }
        keying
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
        let known = &view.policy.successions;
        let is_ahead = self.successions.len() > known.len()
            && !are_rivals(known, &self.successions)
            && trust.admins_after(&self.successions).is_ok();
        // † What a guard opens must not be left to the admins whom it shuts out.
        for next in self
            .successions
            .iter()
            .skip(known.len())
            .filter(|_| is_ahead)
        {
            hand_over(view, next);
        }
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

/// Whether two histories have each made an `admin set` in the place of the other's.
pub fn are_rivals(one: &[Succession], other: &[Succession]) -> bool {
    (one.iter().zip(other)).any(|(one, other)| one.admins != other.admins)
}

/// Repeats an `admin set` that the view has forgotten.
fn hand_over(view: &mut View, next: &Succession) {
    let policy = Arc::make_mut(&mut view.policy);
    let mut leavers = policy.admins.keys.clone();
    leavers.retain(|key| !next.admins.keys.contains(key));
    let new_root = (!leavers.is_empty()).then_some(CustodyChange::Roots(RootChange::Order));
    for change in leavers
        .into_iter()
        .map(CustodyChange::Dismiss)
        .chain(new_root)
    {
        policy.apply(PolicyChange::Custody(change));
    }
    policy.apply(PolicyChange::Admins(next.clone()));
}
