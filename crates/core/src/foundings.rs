//! Foundings: what an accepted loss gives up, and who may rule afterwards.
//!
//! Each `recover --accept-loss` is a *founding*. It has a number above every earlier one that anybody present knows, and
//! lists the nodes that it heard and the [branches](crate::branches) that they showed. A node whose state it gave up
//! unseen is a *stranger*: it keeps its disk, and neither serves nor stops anything. See docs/internals/rollbacks.md.

use serde::{Deserialize, Serialize};

use crate::{
    branches::{Branch, Cause, Mark},
    ids::{NodeId, PublicKey},
    log::Header,
    policy::Policy,
    trust::{AdminSet, Succession},
    view::View,
};

/// So that no clock or order, a former admin's included, leaves later foundings without a higher number.
pub const MAX_FOUNDING_BY_CLOCK: u64 = 1 << 62;

/// How something that a node remembers stands to a view's history.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Relation {
    /// The history has it, or a recovery that knew of its branch went on without it.
    Kept,
    /// The history has not come so far.
    Ahead,
    /// The history has parted from it, and no admin has agreed to that.
    Forked,
    /// The history lacks it, and a later founding than the node's own went on without that node.
    GivenUp,
}

/// When a node last heard that a majority had stored a block.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Service {
    /// Of the branch that ran then.
    pub epoch: u64,
    /// By its replicas' clocks.
    pub time_ms: u64,
}

impl View {
    /// Where this view itself stands.
    pub fn mark(&self) -> Mark {
        self.place(Mark::of_epoch(self.era, self.epoch))
    }

    /// Adds the founding and the branch to a mark of the node whose own view this is.
    pub fn place(&self, seen: Mark) -> Mark {
        // A later era may have begun with a founding that this view does not know.
        let founding = (seen.era <= self.era)
            .then(|| (self.founding()).max(self.known_founding(|it| it.era <= seen.era)));
        Mark {
            founding: founding.max(seen.founding),
            branch: seen.branch.or(self.branch_of(seen.epoch)),
            ..seen
        }
    }

    /// The highest founding, of any history, that is known to have come before the last of these branches.
    pub fn known_founding(&self, counts: impl Fn(&Branch) -> bool) -> u64 {
        let recoveries = (self.branches.0.iter()).filter(|it| it.is_recovery() && counts(it));
        // † A plain recovery comes after each founding that its signers knew of, whatever the clocks say.
        let last = recoveries.clone().next_back();
        let foundings = recoveries.filter(|it| it.cause == Cause::Loss);
        let numbers = foundings.chain(last).map(|it| it.weighed.founding);
        numbers.max().unwrap_or(0)
    }

    /// `seen` is [placed](Self::place) by the node's own view.
    pub fn relate(&self, node: &NodeId, seen: &Mark) -> Relation {
        let relation = if seen.era > self.era || seen.epoch > self.epoch {
            Relation::Ahead
        } else if self.has_dropped(seen) {
            Relation::Forked
        } else {
            return Relation::Kept;
        };
        let is_given_up = self.branches.foundings().any(|it| {
            // † A node of a later founding must stop a registry that went back to before it.
            // One that has lost its view is judged by its era, which each founding raises too.
            let is_later =
                (seen.founding).map_or(seen.era < it.era, |own| own < it.weighed.founding);
            // † A node that it heard showed all that it had, so anything else was written afterwards.
            is_later && !it.weighed.heard.contains(node)
        });
        if is_given_up {
            Relation::GivenUp
        } else {
            relation
        }
    }

    /// † Whether a recovery went on without these admins, whom a node knew at `seen`. That node gives
    /// up nothing, since former admins could have ordered the recovery on old copies.
    pub fn has_given_up_admins(&self, seen: &Mark, line: &[Succession]) -> bool {
        !extends(&self.policy.successions, line) && self.has_left(seen)
    }

    /// † A [date](Mark::dated) above every founding here, if a node has served since: the admins can't have given those
    /// writes up. `saved` is its view that a majority bore out. Only clocks tell, so this only ever adds a refusal.
    pub fn later_service(&self, saved: Option<&View>, served: Option<Service>) -> Option<u64> {
        let last = self.branches.foundings().last()?;
        let start = saved.filter(|it| !self.has_been_on(it.epoch));
        let began_ms = start.and_then(|it| Some(it.branches.last()?.began_ms));
        let elsewhere = served.filter(|it| it.epoch < last.epoch || !self.has_been_on(it.epoch));
        let time_ms = began_ms.max(elsewhere.map(|it| it.time_ms))?;
        let is_later = self.branches.foundings().all(|it| time_ms > it.began_ms);
        // † A founding's number is from an admin's clock, which may have been ahead.
        is_later
            .then(|| (time_ms.min(MAX_FOUNDING_BY_CLOCK)).max(self.founding().saturating_add(1)))
    }

    /// For a node that knew this line of admins at `seen`.
    pub fn is_stranger(&self, node: &NodeId, seen: &Mark, line: &[Succession]) -> bool {
        self.relate(node, seen) == Relation::GivenUp || self.has_given_up_admins(seen, line)
    }

    /// Whether this anchored block may have writes that a founding has given up.
    pub fn has_given_up_block(&self, block: &Header) -> bool {
        let seen = Mark::of_block(block);
        let is_held = self.branches.has_block(block);
        let mut later = (self.branches.0.iter()).filter(|it| it.era > seen.era);
        self.has_left(&seen)
            && block.height > 0
            && later.any(|it| {
                let is_past_it =
                    block.height > it.after.head.height && block.version > it.version.least();
                it.cause == Cause::Loss && (!is_held || is_past_it)
            })
    }

    /// The set that an `admin set` would name now.
    pub fn next_admins(&self, keys: Vec<PublicKey>, threshold: u8) -> AdminSet {
        AdminSet {
            generation: self.policy.admins.next_generation(self.format),
            disowns: self.format >= crate::format::Format::V6
                && (self.policy.admins.keys.iter()).any(|it| !keys.contains(it)),
            keys,
            threshold,
            founding: self.policy.custody.founding,
            awaits_order: self.policy.custody.sets_await_orders,
        }
    }
}

impl Policy {
    /// Whether this line of sets, after the trust root's, ends in the present admins or in their heirs.
    pub fn obeys<'a>(&self, line: impl IntoIterator<Item = &'a AdminSet> + Clone) -> bool {
        let mut unknown = line.clone().into_iter().skip(self.successions.len());
        // † A set from before the raise needs no receipt, and this history has not carried it out.
        let has_receipts = !self.custody.sets_await_orders || unknown.all(|it| it.awaits_order);
        has_receipts && leads_to_heirs(&self.successions, self.custody.founding, line)
    }
}

/// Whether `line` is `present`, or goes on from it with a set that was named under this founding or a later one.
pub fn leads_to_heirs<'a>(
    present: &[Succession],
    founding: u64,
    line: impl IntoIterator<Item = &'a AdminSet>,
) -> bool {
    let mut line = line.into_iter();
    // A raise gives the number 1 without giving anyone up.
    let founding = if founding == 1 { 0 } else { founding };
    // † Only the first unknown set's number counts: admins who were given up can sign any later one.
    sets(present).all(|it| line.next() == Some(it))
        && line.next().is_none_or(|it| it.founding >= founding)
}

/// Whether `line` begins with `start`.
pub fn extends(line: &[Succession], start: &[Succession]) -> bool {
    leads_to_heirs(start, 0, sets(line))
}

pub fn sets(line: &[Succession]) -> impl Iterator<Item = &AdminSet> + Clone {
    line.iter().map(|it| &it.admins)
}
