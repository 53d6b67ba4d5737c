//! What is known to have been anchored, and how much of that a chain keeps.
//!
//! A loss is worked out from anchored blocks alone. The rest of a chain may have been replaced by a
//! later term, which then gave the same versions to other writes.

use std::collections::BTreeMap;

use kedge_core::{
    log::{ERA_SHIFT, Head, Header},
    session::DiskReport,
    view::View,
};

use super::witnesses::Panel;
use crate::{
    lead::chains::{Chain, Chains, era_of},
    state::{Recovery, State},
};

/// A block that was anchored.
#[derive(Debug, Clone, Copy)]
pub(super) struct Fact {
    pub head: Head,
    /// It was anchored by the end of this term. A damaged disk may not know.
    pub term: Option<u64>,
    /// The highest version in it.
    pub version: Option<u64>,
}

pub(super) struct Evidence {
    facts: BTreeMap<Head, Fact>,
}

/// What resuming from a chain would mean.
pub(super) struct Verdict {
    /// Every acknowledged write up to this version stays.
    pub version: u64,
    /// The height of the highest anchored block that the chain may lack.
    pub lacks: Option<u64>,
    /// The same among those that may have writes.
    pub loses: Option<u64>,
    /// Whether the chain has anchored blocks in the place of those that it lacks.
    pub is_fork: bool,
}

impl Evidence {
    /// `view` is the one that the recovery goes on from.
    pub fn new(state: &State, recovery: &Recovery, panel: &Panel, view: &View) -> Self {
        let own = Fact {
            head: recovery.own_stamp.head,
            term: Some(state.head_term),
            version: state.stored_version.filter(|_| state.carried.is_empty()),
        };
        let heard = panel.stamps().map(|it| {
            let (head, term, version) = (it.head, Some(it.term), None);
            (
                it.era,
                Fact {
                    head,
                    term,
                    version,
                },
            )
        });
        let applied = (panel.disks()).map(|it| (era_on(it).unwrap_or(view.era), applied_on(it)));
        let all = [(recovery.own_stamp.era, own)].into_iter();
        let mut facts = BTreeMap::new();
        // What an earlier recovery gave up is not lost again.
        for (_, fact) in all
            .chain(heard)
            .chain(applied)
            .filter(|it| it.0 >= view.era)
        {
            let known: &mut Fact = facts.entry(fact.head).or_insert(fact);
            known.term = known.term.into_iter().chain(fact.term).min();
            known.version = known.version.or(fact.version);
        }
        facts.retain(|head, _| head.height > 0);
        Self { facts }
    }

    pub fn is_empty(&self) -> bool {
        self.facts.is_empty()
    }

    pub fn judge(&self, chains: &Chains, tip: &Header) -> Verdict {
        let chain = chains.longest_memory(tip);
        let applied = chains.through(tip).map(|it| applied_on(it.disk));
        let applied = Vec::from_iter(applied.filter(|it| it.head.height <= tip.height));
        let is_held =
            |fact: &Fact| applied.iter().any(|it| it.head == fact.head) || holds(chain, fact);
        let (mut held, lacked): (Vec<_>, Vec<_>) = self.facts.values().copied().partition(is_held);
        held.extend(&applied);
        // † A tip counts only if it was anchored. Another term may have given its versions to other writes.
        let is_anchored = |it: &Fact| it.head == tip.head() || it.is_above(tip.term, tip.height);
        if held.iter().chain(&lacked).any(is_anchored) {
            held.push(Fact::of(tip));
        }
        let kept = held.iter().max_by_key(|it| it.head.height);
        let forks = |fact: &Fact| {
            kept.is_some_and(|kept| {
                kept.head.height >= fact.head.height
                    || (fact.term.is_some() && kept.term > fact.term)
            })
        };
        let is_fork = lacked.iter().any(forks);
        // Below format 3 a disk does not say which version it has applied.
        let version = (held.iter().filter_map(|it| it.version).max()).unwrap_or(tip.version);
        // Nothing says where the two parted.
        let version = if is_fork {
            version >> ERA_SHIFT << ERA_SHIFT
        } else {
            version
        };
        let may_have_writes =
            |it: &&Fact| is_fork || self.most_in(it).is_none_or(|it| it > version);
        let height = |it: &Fact| it.head.height;
        Verdict {
            version,
            lacks: lacked.iter().map(height).max(),
            loses: lacked.iter().filter(may_have_writes).map(height).max(),
            is_fork,
        }
    }

    /// No version in that block is higher.
    fn most_in(&self, fact: &Fact) -> Option<u64> {
        let is_later = |it: &&Fact| {
            fact.term
                .is_some_and(|term| it.is_above(term, fact.head.height))
        };
        let later = self.facts.values().filter(is_later).chain([fact]);
        later.filter_map(|it| it.version).min()
    }
}

impl Fact {
    fn of(header: &Header) -> Self {
        Self {
            head: header.head(),
            term: Some(header.term),
            version: Some(header.version),
        }
    }

    /// A term's blocks are one chain, so this one leads through that term's block at that height.
    fn is_above(&self, term: u64, height: u64) -> bool {
        self.term == Some(term) && self.head.height > height
    }
}

/// † Whether the chain provably goes through the block. A long one may be from a term that ended before.
fn holds(chain: Chain, fact: &Fact) -> bool {
    let (tip, height) = (chain.tip, fact.head.height);
    if height >= tip.height {
        return fact.head == tip.head();
    }
    let Some(term) = fact.term else {
        return true;
    };
    let is_skipped = chain.end_of(term).is_some_and(|end| end < height);
    tip.term >= term && !is_skipped
}

fn applied_on(disk: &DiskReport) -> Fact {
    let whole = (disk.tip.as_ref()).filter(|tip| tip.head() == disk.anchored);
    whole.map(Fact::of).unwrap_or_else(|| Fact {
        head: disk.anchored,
        term: Chain::of(disk).map(|it| it.latest_term_at(disk.anchored.height)),
        version: disk.applied_version,
    })
}

/// That of its applied block, or a later one.
fn era_on(disk: &DiskReport) -> Option<u32> {
    let by_version = disk.applied_version.map(|it| (it >> ERA_SHIFT) as u32);
    by_version.or(disk.tip.as_ref().map(era_of))
}
