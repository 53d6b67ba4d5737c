//! One state of the registry, and what orders and blocks do to it.

use kedge_registry::roll_rule::Witnessed;

use crate::{Rules, set::Set};

/// The rules that the product keeps outside that function.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// A removal that leaves too few members takes an accepted loss.
    KeepTheMinimumsMajority,
    LowerMinimumIsStored,
    /// A start or a recovery ends each removal's accepted loss.
    ExcusesLapse,
    /// A start for which no running members vouch gives the record of the past up.
    DoubtEndsThePast,
    /// So does a recovery with `--dead`.
    DeadEndsThePast,
    RivalsNeedTwoRegions,
    /// Disks from the genesis get other founders only [with another secret](crate::genesis::founders).
    OneSetOfFounders,
    /// The last two are conditions, and no rules of the product.
    NoTwins,
    RivalsKeepTheirExcuse,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq, PartialOrd, Ord)]
pub struct Snapshot {
    pub registry: Registry,
    /// Whether a minority of its group may run on, and so cross a gap.
    pub runs_on: bool,
    /// The nodes that have stored a block which it lacks. Each has restarted since, or objects.
    pub since: Set,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq, PartialOrd, Ord)]
pub struct Registry {
    /// Clients and nodes take a history with another one for another cluster.
    pub secret: u8,
    pub members: Set,
    pub leaving: Set,
    pub accepts_loss: Set,
    pub revoked: Set,
    pub vacated: Set,
    pub minimum: u8,
    /// A higher one, which counts until the next block.
    former_minimum: u8,
    pub fewest_ever: Option<u16>,
    pub excuses_absent: bool,
    pub witnessed: Witnessed,
    /// The orders in its history that have left too few members, by their numbers.
    pub shrinkings: Set,
    /// And those that gave the standing excuse.
    pub excuses: Set,
    /// The product's record, by its place in the judge's table.
    pub past: u32,
}

/// A drop, an orderly leave and a node issuer's order can do no more than `Remove`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Order {
    Remove(Set),
    RemoveWithLoss(Set),
    CancelRemoval,
    Minimum(u8),
    RevokeOrRestore(u8),
    ExcuseOrCancel,
    NameOrRemoveWitnesses,
}

impl Registry {
    pub fn first(members: Set, minimum: u8) -> Self {
        let none = Set::default();
        Self {
            secret: 0,
            members,
            leaving: none,
            accepts_loss: none,
            revoked: none,
            vacated: none,
            minimum,
            former_minimum: 0,
            fewest_ever: Some(u16::MAX),
            excuses_absent: false,
            witnessed: Witnessed::No,
            shrinkings: none,
            excuses: none,
            past: 0,
        }
    }

    pub fn staying(self) -> Set {
        self.members.minus(self.leaving)
    }

    pub fn leaves_too_few(self, nodes: Set) -> bool {
        self.staying().minus(nodes).len() / 2 < self.minimum.max(self.former_minimum) / 2
    }

    pub fn obey(mut self, order: Order, number: u8, rules: &Rules<Rule>) -> Self {
        match order {
            Order::Remove(nodes) => self.leaving = self.leaving.union(nodes),
            Order::RemoveWithLoss(nodes) => {
                if self.leaves_too_few(nodes) {
                    self.shrinkings = self.shrinkings.with(number);
                }
                self.leaving = self.leaving.union(nodes);
                self.accepts_loss = self.accepts_loss.union(nodes);
            }
            Order::CancelRemoval => (self.leaving, self.accepts_loss) = Default::default(),
            Order::Minimum(count) => {
                if count < self.minimum && rules.on(Rule::LowerMinimumIsStored) {
                    self.former_minimum = self.former_minimum.max(self.minimum);
                }
                self.minimum = count;
            }
            Order::RevokeOrRestore(node) if self.revoked.has(node) => {
                self.revoked = self.revoked.without(node);
            }
            Order::RevokeOrRestore(node) => self.revoked = self.revoked.with(node),
            Order::ExcuseOrCancel if self.excuses_absent => self.excuses_absent = false,
            Order::ExcuseOrCancel => {
                (self.excuses_absent, self.excuses) = (true, self.excuses.with(number));
            }
            Order::NameOrRemoveWitnesses if self.witnessed == Witnessed::No => {
                self.witnessed = Witnessed::Named;
            }
            Order::NameOrRemoveWitnesses => self.witnessed = Witnessed::No,
        }
        self
    }

    pub fn store(mut self, completes_removal: bool, joiner: Option<u8>) -> Self {
        if completes_removal {
            (self.members, self.vacated) = (self.staying(), self.vacated.union(self.leaving));
            (self.leaving, self.accepts_loss) = Default::default();
        }
        self.members = joiner.into_iter().fold(self.members, Set::with);
        self.former_minimum = 0;
        if self.witnessed == Witnessed::Named {
            self.witnessed = Witnessed::Stored;
        }
        self
    }

    pub fn restarted(mut self, rules: &Rules<Rule>) -> Self {
        if rules.on(Rule::ExcusesLapse) {
            self.accepts_loss = Set::default();
        }
        self
    }
}
