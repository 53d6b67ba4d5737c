//! What is known to have been anchored, and how much of that a chain keeps.
//!
//! A loss is worked out from anchored blocks alone. The rest of a chain may have been replaced by a
//! later term, which then gave the same versions to other writes.

use std::collections::BTreeMap;

use kedge_core::{
    branches::{Branches, Cause, Kept, Mark, are_near},
    log::{ERA_SHIFT, Head, Header},
    session::DiskReport,
    view::View,
};
use kedge_witness::{Note, Written};

use super::witnesses::Panel;
use crate::{
    lead::chains::{Chain, Chains, era_of},
    state::{Recovery, State},
};

/// A block that was anchored.
#[derive(Debug, Clone, Copy)]
pub(super) struct Fact {
    pub head: Head,
    /// It was anchored by the end of this term. A node without a store does not know.
    pub term: Option<u64>,
    /// The highest version in it.
    pub version: Option<u64>,
}

pub(super) struct Evidence<'a> {
    /// Where each was heard of.
    pub marks: Vec<Mark>,
    facts: BTreeMap<Head, Fact>,
    /// Anchored too, but a chain need not have them: an earlier recovery may have given them up.
    earlier: Vec<Fact>,
    /// Of every view that is known.
    histories: Vec<&'a Branches>,
    note: Option<&'a Note>,
}

/// What resuming from a chain would mean.
pub(super) struct Verdict {
    /// Its highest block that is known to have been anchored.
    pub kept: Fact,
    /// The highest version that is known of its anchored blocks.
    pub reach: u64,
    /// Every acknowledged write up to this version stays.
    pub version: u64,
    /// The height of the highest anchored block that the chain may lack.
    pub lacks: Option<u64>,
    /// The same among those that may have writes.
    pub loses: Option<u64>,
    /// All of those.
    pub lost: Vec<Head>,
    /// Whether the chain has anchored blocks in the place of those that it lacks.
    pub is_fork: bool,
}

/// Where an anchored block's history and a chain part.
#[derive(Clone, Copy, PartialEq)]
enum Parting {
    /// The chain only ends too soon.
    Nowhere,
    After(u64),
    Unknown,
}

impl<'a> Evidence<'a> {
    /// `view` is the one that the recovery goes on from, and `objections` what nodes have stopped the cluster with.
    pub fn new(
        (state, recovery): (&'a State, &'a Recovery),
        panel: &Panel<'a>,
        view: &View,
        objections: &[Mark],
        note: Option<&'a Note>,
    ) -> Self {
        let own = Fact::of_registry(state, recovery);
        let heard = (panel.stamps().map(|it| it.mark())).chain(objections.iter().copied());
        let heard = heard.map(|it| (it, Fact::heard(&it)));
        let applied = panel.disks().map(|it| (mark_on(it, view), applied_on(it)));
        let own_mark = Mark {
            term: state.head_term,
            ..recovery.own_stamp.mark()
        };
        let all = [(own_mark, own)].into_iter().chain(heard).chain(applied);
        let all = Vec::from_iter(all);
        let marks = all.iter().map(|it| it.0);
        let marks = (marks.filter(|it| it.epoch > 0 || view.branches.is_empty())).collect();
        let mut facts = BTreeMap::new();
        let (past, present): (Vec<_>, Vec<_>) =
            all.into_iter().partition(|it| view.has_left(&it.0));
        // † The view says where its branch began, even if no disk has a block from then or since.
        let onset = view.branches.last().map(|it| Fact {
            version: it.version.exact(),
            ..Fact::heard(&it.after)
        });
        for fact in present.into_iter().map(|it| it.1).chain(onset) {
            facts.entry(fact.head).or_insert(fact).refine(&fact);
        }
        facts.retain(|head, _| head.height > 0);
        let views = panel.views.iter().map(|it| &it.view);
        let views = views.chain([&recovery.own_view, &state.view]);
        let histories = Vec::from_iter(views.map(|it| &it.branches));
        // A node may have heard of a head only on a later branch, with that branch's term.
        for branch in histories.iter().flat_map(|it| &it.0) {
            if let Some(fact) = facts.get_mut(&branch.after.head) {
                fact.refine(&Fact::heard(&branch.after));
            }
        }
        let ends = state.descent.term_ends.iter().map(|&(term, head)| Fact {
            head,
            term: Some(term),
            version: None,
        });
        Self {
            marks,
            facts,
            earlier: past.into_iter().map(|it| it.1).chain(ends).collect(),
            histories,
            note,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.facts.is_empty()
    }

    /// Whether the chain, with these blocks after it, has all that is known to have been anchored.
    pub fn is_all_in(&self, chains: &Chains, chain: Chain, more: &[Head]) -> bool {
        let (_, lacked) = self.sort(chains, chain);
        lacked.iter().all(|it| more.contains(&it.head))
    }

    /// Whether the chain provably has all that this disk has applied.
    pub fn has_all_of(&self, chain: Chain, disk: &DiskReport) -> bool {
        [chain.disk.anchored, chain.tip.head()].contains(&disk.anchored)
            || self.leads_past(chain, &applied_on(disk))
    }

    /// For a chain that lacks no anchored block: how far it has the writes of each branch whose end `view` does not tell.
    /// `blocks` are more that it may have, each with an epoch of a branch that had it.
    pub fn kept_by(
        &self,
        chain: Chain,
        view: &View,
        blocks: impl Iterator<Item = (u64, Fact)>,
    ) -> Vec<Kept> {
        let branches = self.histories.iter().flat_map(|it| &it.0);
        let onsets = branches.flat_map(|it| {
            let onset = Fact {
                version: Some(it.version.least()),
                ..Fact::heard(&it.after)
            };
            // A recovery's need not be a block of its parent.
            let parent = (it.cause == Cause::ColdStart).then_some(it.after.epoch);
            (parent.into_iter().chain([it.epoch])).map(move |epoch| (epoch, onset))
        });
        let is_held = |it: &Fact| {
            it.head == chain.tip.head()
                || self.facts.contains_key(&it.head)
                || self.leads_past(chain, it)
        };
        let held = (onsets.chain(blocks))
            .filter(|(epoch, fact)| view.branches.end_of(*epoch).is_none() && is_held(fact));
        let held =
            held.filter_map(|(epoch, fact)| (fact.version).map(|version| Kept { epoch, version }));
        Kept::by_branch(view.branches.since_epoch()..=view.epoch, held)
    }

    pub fn judge(&self, chains: &Chains, chain: Chain) -> Verdict {
        let (mut held, lacked) = self.sort(chains, chain);
        let (tip, head) = (chain.tip, chain.tip.head());
        // † A tip counts only if it was anchored. Another term may have given its versions to other writes.
        let is_anchored = |it: &Fact| it.head == head || it.is_above(tip.term, tip.height);
        if held
            .iter()
            .chain(&lacked)
            .chain(&self.earlier)
            .any(is_anchored)
        {
            held.push(Fact::of(tip));
        }
        let is_on_chain = |it: &&Fact| it.term == Some(tip.term) && it.head.height < tip.height;
        held.extend(self.earlier.iter().filter(is_on_chain));
        let sure = held.iter().filter(|it| it.term.is_some());
        let kept = sure.max_by_key(|it| (it.head.height, it.version));
        let kept = kept.copied().unwrap_or(Fact::of(&Header::genesis()));
        let reach = held.iter().filter_map(|it| it.version).max();
        let own = reach.unwrap_or(tip.version);
        let parting = |fact: &Fact| match self.parting(chains, &kept, fact) {
            Parting::Unknown => self.parting_by_note((chains, chain), &kept, fact),
            known => known,
        };
        let partings = Vec::from_iter(lacked.iter().map(parting));
        let shared = |parting: &Parting| match *parting {
            Parting::Nowhere => own,
            Parting::After(version) => version,
            Parting::Unknown => 0,
        };
        // † Above the parting, the other history gave the same versions to writes that are lost.
        let version = partings.iter().map(shared).fold(own, u64::min);
        let lost = lacked.iter().zip(&partings).filter(|&(fact, parting)| {
            *parting == Parting::Unknown || self.most_in(fact).is_none_or(|it| it > version)
        });
        Verdict {
            lost: lost.clone().map(|it| it.0.head).collect(),
            kept,
            reach: reach.unwrap_or(0),
            version,
            lacks: lacked.iter().map(|it| it.head.height).max(),
            loses: lost.map(|it| it.0.head.height).max(),
            is_fork: partings.iter().any(|it| *it != Parting::Nowhere),
        }
    }

    /// The anchored blocks that the chain has, of any era, and those that it may lack.
    fn sort(&self, chains: &Chains, chain: Chain) -> (Vec<Fact>, Vec<Fact>) {
        let (tip, head) = (chain.tip, chain.tip.head());
        let disks = chains.through(tip).map(|it| it.disk).chain([chain.disk]);
        let applied = disks.filter(|it| it.anchored.height <= tip.height);
        let applied = BTreeMap::from_iter(applied.map(|it| (it.anchored, applied_on(it))));
        let is_held = |fact: &Fact| {
            fact.head == head || applied.contains_key(&fact.head) || self.leads_past(chain, fact)
        };
        let (mut held, lacked): (Vec<_>, _) = self.facts.values().copied().partition(is_held);
        held.extend(applied.into_values());
        (held, lacked)
    }

    /// † Whether the chain provably goes through the block. A long one may be from a term that ended
    /// before, and a later term from a registry that had forgotten it.
    fn leads_past(&self, chain: Chain, fact: &Fact) -> bool {
        let height = fact.head.height;
        let Some(term) = fact.term else {
            return height < chain.tip.height;
        };
        let descends = |later: u64| {
            let leads = |it: &&Branches| it.leads_through(later, term, fact.head);
            are_near(later, term) || self.histories.iter().any(leads)
        };
        let is_skipped = chain.end_of(term).is_some_and(|end| end < height);
        let mut terms = chain.terms_from(height).filter(|&later| later >= term);
        let is_of_later_era =
            (fact.version).is_some_and(|it| it >> ERA_SHIFT > era_of(chain.tip).into());
        height < chain.tip.height && !is_skipped && !is_of_later_era && terms.any(descends)
    }

    /// `fact` is not known to be on the chain that leads through `kept`.
    fn parting(&self, chains: &Chains, kept: &Fact, fact: &Fact) -> Parting {
        let is_higher = |own: Option<u64>, other: Option<u64>| other.is_some() && own > other;
        let skips_kept = |chain: &Chain| {
            let end = kept.term.and_then(|term| chain.end_of(term));
            chain.disk.anchored == fact.head && end.is_some_and(|it| it < kept.head.height)
        };
        // In one history it would come after `kept` in every way.
        let is_passed = kept.head.height >= fact.head.height
            || is_higher(kept.term, fact.term)
            || is_higher(kept.version, fact.version)
            || chains.shown.iter().any(skips_kept);
        let in_one_history = if is_passed {
            Parting::Unknown
        } else {
            Parting::Nowhere
        };
        let (histories, Some(own), Some(other)) = (&self.histories, kept.term, fact.term) else {
            return in_one_history;
        };
        let ours = || histories.iter().filter(|it| it.holds(own, kept.head));
        if are_near(own, other) || ours().any(|it| it.holds(other, fact.head)) {
            return in_one_history;
        }
        let theirs = histories.iter().filter(|it| it.holds(other, fact.head));
        let shared = theirs.flat_map(|other| ours().filter_map(|it| it.shared_version(other)));
        // An objector may have been stopped, and show no history. Its term still names its branch, if that is one of ours.
        let by_term = ours().filter_map(|it| {
            let begun = it.0.iter().take_while(|it| it.term <= other);
            let theirs = Branches(begun.cloned().collect());
            (it.shared_version(&theirs)).filter(|_| theirs.holds(other, fact.head))
        });
        (shared.max().or_else(|| by_term.min())).map_or(Parting::Unknown, Parting::After)
    }

    /// The witnesses' block may be of a branch that no disk knows. Their note says which blocks it descends from.
    fn parting_by_note(
        &self,
        (chains, chain): (&Chains, Chain),
        kept: &Fact,
        fact: &Fact,
    ) -> Parting {
        let note = self.note.filter(|it| it.written.block.head == fact.head);
        let restarts = note.into_iter().flat_map(|it| &it.restarts);
        let shared = |&Written { block, version }: &Written| {
            let onset = Fact {
                version: Some(version),
                ..Fact::heard(&block)
            };
            let is_held = [kept.head, chain.tip.head()].contains(&onset.head)
                || self.leads_past(chain, &onset);
            match self.parting(chains, kept, &onset) {
                _ if is_held => Some(version),
                Parting::Nowhere => Some(version),
                Parting::After(parted) => Some(parted.min(version)),
                Parting::Unknown => None,
            }
        };
        (restarts.filter_map(shared).next()).map_or(Parting::Unknown, Parting::After)
    }

    /// No write in that block has a higher version.
    fn most_in(&self, fact: &Fact) -> Option<u64> {
        let is_later = |it: &&Fact| {
            fact.term
                .is_some_and(|term| it.is_above(term, fact.head.height))
        };
        let later = self.facts.values().filter(is_later).chain([fact]);
        let version = later.filter_map(|it| it.version).min()?;
        let has_it = |it: &&&Branches| fact.term.is_some_and(|term| it.holds(term, fact.head));
        let histories = self.histories.iter().filter(has_it);
        histories
            .map(|it| it.last_write(version))
            .max()
            .or(Some(version))
    }
}

impl Verdict {
    /// Whether this disk has applied a block whose writes may be lost.
    pub fn loses_writes_of(&self, disk: &DiskReport) -> bool {
        self.lost.contains(&disk.anchored)
    }
}

impl Fact {
    pub fn of(header: &Header) -> Self {
        Self {
            head: header.head(),
            term: Some(header.term),
            version: Some(header.version),
        }
    }

    pub fn of_registry(state: &State, recovery: &Recovery) -> Self {
        Self {
            head: recovery.own_stamp.head,
            term: Some(state.head_term),
            version: state.head_version(),
        }
    }

    fn heard(mark: &Mark) -> Self {
        Self {
            head: mark.head,
            term: Some(mark.term),
            version: None,
        }
    }

    /// With another account of the same block.
    fn refine(&mut self, other: &Self) {
        self.term = self.term.into_iter().chain(other.term).min();
        self.version = self.version.or(other.version);
    }

    /// A term's blocks are one chain, so this one leads through that term's block at that height.
    fn is_above(&self, term: u64, height: u64) -> bool {
        self.term == Some(term) && self.head.height > height
    }
}

pub(super) fn applied_on(disk: &DiskReport) -> Fact {
    let tip = (disk.tip.as_ref()).filter(|tip| tip.height == disk.anchored.height);
    match disk
        .applied
        .as_ref()
        .or(tip.filter(|it| it.head() == disk.anchored))
    {
        Some(header) => Fact::of(header),
        None => Fact {
            head: disk.anchored,
            term: Chain::of(disk).and_then(|it| it.terms_from(disk.anchored.height).last()),
            version: disk.applied_version,
        },
    }
}

/// Of its applied block. A node without a store tells no epoch, and no era but the view's.
pub(super) fn mark_on(disk: &DiskReport, view: &View) -> Mark {
    let era = era_on(disk).unwrap_or(view.era);
    let older = Mark {
        head: disk.anchored,
        term: applied_on(disk).term.unwrap_or(0),
        ..Mark::of_epoch(era, 0)
    };
    disk.applied.as_ref().map_or(older, Mark::of_block)
}

/// That of its applied block, or a later one.
fn era_on(disk: &DiskReport) -> Option<u32> {
    let by_version = disk.applied_version.map(|it| (it >> ERA_SHIFT) as u32);
    by_version.or(disk.tip.as_ref().map(era_of))
}
