//! Puts the model's states to the product's rule, and holds its verdicts to the guarantee.

use std::{collections::HashMap, hash::Hash, sync::RwLock};

use kedge_core::{ids::NodeId, view::SPANNED_FROM};
use kedge_registry::roll_rule::{self, Call, Heard, Member, Past, Roster, Verdict};

use super::registry::{Registry, Rule, Snapshot};
use crate::{Rules, set::Set};

#[derive(Clone, Copy, Hash, PartialEq, Eq)]
pub enum Occasion {
    ColdStart,
    Gap,
    /// A plain recovery, to which the nodes show this view.
    Rollback(Snapshot),
}

/// A restart that users would like to go on, beside members that have all run on. A counterexample shows that no rule
/// can grant it: that run looks the same to every server that decides.
#[derive(Clone, Copy, Debug)]
pub enum Wish {
    TwoDeadMembers,
    OneDeadMemberOnceOneHasLeft,
}

struct Memo<K, V>(RwLock<HashMap<K, V>>);

impl<K: Hash + Eq, V: Clone> Memo<K, V> {
    fn new() -> Self {
        Self(RwLock::default())
    }

    fn get(&self, key: K, make: impl FnOnce() -> V) -> V {
        let known = self.0.read().expect("no panic").get(&key).cloned();
        known.unwrap_or_else(|| {
            let value = make();
            let mut all = self.0.write().expect("no panic");
            all.entry(key).or_insert(value).clone()
        })
    }
}

pub struct Judge {
    regions: &'static str,
    rules: Rules<Rule>,
    wish: Option<Wish>,
    pasts: RwLock<Vec<Past>>,
    places: Memo<Past, u32>,
    noted: Memo<Registry, Registry>,
    quorums: Memo<(Registry, bool), Vec<Set>>,
    passed_over: Memo<(Snapshot, Occasion), Set>,
}

impl Judge {
    pub fn new(regions: &'static str, rules: Rules<Rule>, wish: Option<Wish>) -> Self {
        Self {
            regions,
            rules,
            wish,
            pasts: RwLock::new(vec![Past::default()]),
            places: Memo::new(),
            noted: Memo::new(),
            quorums: Memo::new(),
            passed_over: Memo::new(),
        }
    }

    /// As the product does after each new epoch.
    pub fn note(&self, before: Registry) -> Registry {
        self.noted.get(before, || {
            let (mut registry, mut past) = (before, self.past(before));
            let fewest = self.roster(before).fewest();
            registry.fewest_ever = before.fewest_ever.map(|it| it.min(fewest));
            past.note(&self.roster(registry));
            registry.past = self.places.get(past.clone(), || {
                let mut pasts = self.pasts.write().expect("no panic");
                pasts.push(past);
                pasts.len() as u32 - 1
            });
            registry
        })
    }

    pub fn is_quorum(&self, storers: Set, of: Set) -> bool {
        let regions = |set: Set| Set::from_iter(set.iter().map(|it| self.region_number(it))).len();
        storers.is_majority_of(of)
            && (usize::from(regions(of)) < SPANNED_FROM || regions(storers.intersection(of)) > 1)
    }

    pub fn is_a_region(&self, nodes: Set) -> bool {
        let all = Set::below(self.regions.len() as u8);
        let with = |node| all.filter(|it| self.region_number(it) == self.region_number(node));
        nodes.iter().all(|it| with(it) == nodes)
    }

    pub fn smallest_quorums(&self, registry: Registry, may_have_a_rival: bool) -> Vec<Set> {
        self.quorums.get((registry, may_have_a_rival), || {
            let roster = self.roster(registry);
            let is_held_up = |storers: Set| {
                may_have_a_rival
                    && roster.binds_a_rival()
                    && roster.are_of_one_region(|it| storers.has(number(it)))
            };
            let is_smallest = |storers: Set, of| {
                let suffices = |it: Set| self.is_quorum(it, of) && !is_held_up(it);
                suffices(storers) && !storers.iter().any(|it| suffices(storers.without(it)))
            };
            let all = registry.members.minus(registry.revoked).subsets();
            all.filter(|it| {
                is_smallest(*it, registry.members) || is_smallest(*it, registry.staying())
            })
            .collect()
        })
    }

    /// Whether `own` could go on without a write of `writer`, although the guarantee covers that.
    pub fn loses(&self, own: Snapshot, occasion: Occasion, writer: Registry, keepers: Set) -> bool {
        let registry = own.registry;
        let has_later_excuse = !registry.excuses.includes(writer.excuses);
        let is_kept_up = writer.excuses_absent || self.rules.on(Rule::RivalsKeepTheirExcuse);
        // A restart can't know that its standing excuse was cancelled later.
        let is_excused = match occasion {
            Occasion::ColdStart => registry.excuses_absent,
            Occasion::Gap => registry.excuses_absent || (has_later_excuse && is_kept_up),
            Occasion::Rollback(_) => false,
        };
        let keepers = keepers.intersection(registry.members.minus(registry.revoked));
        !is_excused
            && [registry, chosen(own, occasion).registry].map(|it| it.secret) == [writer.secret; 2]
            && registry.shrinkings.includes(writer.shrinkings)
            && !self
                .passed_over(own, occasion)
                .intersection(keepers)
                .is_empty()
    }

    /// Whether it can go on without some member, and by no excuse.
    pub fn spares(&self, own: Snapshot, occasion: Occasion) -> bool {
        let counted = own.registry.members.minus(own.registry.revoked);
        let spared = self.passed_over(own, occasion).intersection(counted);
        !own.registry.excuses_absent && !spared.is_empty()
    }

    pub fn spares_a_region(&self, own: Snapshot) -> bool {
        let at_a_restart = self.passed_over(own, Occasion::ColdStart);
        let is_more = |silent| {
            self.goes_on(own, Occasion::Gap, silent, Set::default())
                && !self.goes_on(own, Occasion::ColdStart, silent, Set::default())
        };
        !at_a_restart.is_empty() && own.registry.members.subsets().any(is_more)
    }

    /// If every process has run on that can have.
    pub fn is_vouched(&self, own: Snapshot, occasion: Occasion) -> bool {
        let none = Set::default();
        self.verdict(own, occasion, none, none).is_vouched()
    }

    /// Every node that is silent in some roll call which ends.
    fn passed_over(&self, own: Snapshot, occasion: Occasion) -> Set {
        self.passed_over.get((own, occasion), || {
            let chosen = chosen(own, occasion).registry.members;
            let ends = |silent: &Set| {
                let restarts = chosen.minus(*silent).subsets().chain([Set::default()]);
                chosen.minus(*silent).is_majority_of(chosen) && { restarts }
                    .any(|it| self.goes_on(own, occasion, *silent, it))
            };
            let all = chosen.union(own.registry.members).subsets();
            all.filter(ends).fold(Set::default(), Set::union)
        })
    }

    fn goes_on(&self, own: Snapshot, occasion: Occasion, silent: Set, restarted: Set) -> bool {
        let Registry {
            members, vacated, ..
        } = own.registry;
        let is_wished = match self.wish {
            Some(Wish::TwoDeadMembers) => (silent.len(), vacated.len()) == (2, 0),
            Some(Wish::OneDeadMemberOnceOneHasLeft) => (silent.len(), vacated.len()) == (1, 1),
            None => false,
        };
        let have_run_on = silent.includes(own.since.union(restarted).intersection(members));
        (is_wished && have_run_on && own.registry.leaving.is_empty())
            || (self.verdict(own, occasion, silent, restarted).awaited()).is_empty()
    }

    fn verdict(&self, own: Snapshot, occasion: Occasion, silent: Set, restarted: Set) -> Verdict {
        let chosen = chosen(own, occasion);
        let known = [self.roster(own.registry)];
        let call = Call {
            occasion: match occasion {
                Occasion::ColdStart => roll_rule::Occasion::ColdStart,
                Occasion::Gap => roll_rule::Occasion::Gap,
                Occasion::Rollback(_) => roll_rule::Occasion::Rollback {
                    known: &known,
                    logged: &[],
                },
            },
            roster: &self.roster(chosen.registry.restarted(&self.rules)),
            past: &self.past(own.registry),
            // Their model is another.
            has_witnesses_word: false,
            excuses_absent: own.registry.excuses_absent,
        };
        let broken = (restarted.union(chosen.since)).union(chosen.registry.revoked);
        call.decide(|node| match number(node) {
            node if silent.has(node) => Heard::Nothing,
            node if broken.has(node) => Heard::Disk,
            _ => Heard::RanOn,
        })
    }

    fn past(&self, registry: Registry) -> Past {
        self.pasts.read().expect("no panic")[registry.past as usize].clone()
    }

    fn roster(&self, registry: Registry) -> Roster<'static> {
        let member = |node| Member {
            node: id(node),
            region: &self.regions[usize::from(node)..][..1],
            is_leaving: registry.leaving.has(node),
            is_revoked: registry.revoked.has(node),
            accepts_loss: registry.accepts_loss.has(node),
        };
        Roster {
            members: registry.members.iter().map(member).collect(),
            vacated: registry.vacated.iter().map(id).collect(),
            minimum: registry.minimum.into(),
            fewest_ever: registry.fewest_ever,
            excuses_absent: registry.excuses_absent,
            witnessed: registry.witnessed,
        }
    }

    fn region_number(&self, node: u8) -> u8 {
        self.regions.as_bytes()[usize::from(node)] - b'a'
    }
}

fn chosen(own: Snapshot, occasion: Occasion) -> Snapshot {
    match occasion {
        Occasion::ColdStart | Occasion::Gap => own,
        Occasion::Rollback(shown) => shown,
    }
}

fn id(node: u8) -> NodeId {
    NodeId([node; 16])
}

fn number(node: &NodeId) -> u8 {
    node.0[0]
}
