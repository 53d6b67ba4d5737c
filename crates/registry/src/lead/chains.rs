//! Which of the key nodes' chains a recovery resumes from, and whether that may lose a write.
//!
//! The highest term does not always win. A registry that was rolled back may have granted it from an
//! old head, and then the term before has acknowledged writes that the new one lacks.

use std::collections::BTreeSet;

use kedge_core::{
    branches::{BranchId, Branches, are_near},
    format::Format,
    log::{ERA_SHIFT, Header},
    session::DiskReport,
    view::View,
};

const MOST_TERMS_OF_A_FAILOVER: u64 = 1 << 10;

/// What a fenced node with a verified state has shown.
#[derive(Clone, Copy)]
pub(super) struct Chain<'a> {
    pub disk: &'a DiskReport,
    pub tip: &'a Header,
}

impl<'a> Chain<'a> {
    pub fn of(disk: &'a DiskReport) -> Option<Self> {
        disk.tip.as_ref().map(|tip| Self { disk, tip })
    }

    /// Another on the same disk, with writes of an earlier term.
    pub fn outranked(&self) -> Option<Self> {
        let tip = self.disk.other_tip.as_ref().filter(|it| *it != self.tip)?;
        Some(Self { tip, ..*self })
    }

    /// The height at which it leaves `term` and all before it, if the node can tell.
    pub fn end_of(&self, term: u64) -> Option<u64> {
        let mut ends = self.disk.term_ends.iter();
        let end = ends.find(|end| end.term <= term && term < self.tip.term)?;
        Some(end.height)
    }

    /// The terms that it is known to have at that height or above, newest first.
    pub fn terms_from(&self, height: u64) -> impl Iterator<Item = u64> + use<'a> {
        let (ends, tip) = (self.disk.term_ends.iter(), self.tip.term);
        let ends = ends.filter(move |end| end.term < tip && end.height >= height);
        [tip].into_iter().chain(ends.map(|end| end.term))
    }
}

#[derive(Clone, Copy)]
pub(super) enum Member<'a> {
    Silent,
    /// It has answered, and has no verified state.
    Empty,
    At(&'a Header),
}

pub(super) struct Chains<'a> {
    /// The joiners' too.
    pub shown: Vec<Chain<'a>>,
    pub members: Vec<Member<'a>>,
    /// From [`first_terms`].
    pub first_terms: Vec<u64>,
    /// The term of each tip, with its [branch](branch_of) by each node that has shown it.
    pub branches: BTreeSet<(u64, Option<BranchId>)>,
    /// The registry saw all earlier terms end.
    pub open_term: u64,
}

impl<'a> Chains<'a> {
    /// The tip to resume from and, if it may lack an acknowledged write, why.
    pub fn choose(&self) -> Option<(&'a Header, Option<String>)> {
        let applied = self.shown.iter().map(|it| it.disk.anchored.height).max()?;
        // These chains hold every applied block. So does any of their term or a later one.
        let sure = || (self.shown.iter()).filter(|it| it.disk.anchored.height == applied);
        let latest = sure().map(|it| it.tip).max_by_key(|tip| rank(tip))?;
        // No write of a term was acknowledged unless a majority may have stored one of its blocks.
        let stored = (self.shown.iter().map(|it| it.tip))
            .filter(|tip| self.may_be_stored((tip.term, 0)))
            .max_by_key(|tip| rank(tip));
        let Some(stored) = stored else {
            return Some((latest, None));
        };
        let doubt = self.doubt_term(stored.term);
        // † Unless the others' disks went back. A branch's later term has all that its earlier ones anchored.
        let stored = self.later_writes(stored).unwrap_or(stored);
        let (tip, fork) = if sure().any(|it| it.tip.term <= stored.term) {
            (stored, None)
        } else {
            self.settle_fork(stored, latest, applied)
        };
        Some((tip, fork.or(doubt)))
    }

    /// Those that end in the term of `tip`, and so are one chain with it.
    pub fn through(&self, tip: &Header) -> impl Iterator<Item = &Chain<'a>> {
        self.shown.iter().filter(|it| it.tip.term == tip.term)
    }

    /// The chain of `tip`, as told by the node that remembers most of its terms.
    pub fn longest_memory(&self, tip: &'a Header) -> Chain<'a> {
        let best = self
            .through(tip)
            .max_by_key(|it| (it.disk.term_ends.len(), it.tip == tip, it.disk.anchored));
        let disk = best.expect("a node has shown this tip").disk;
        Chain { disk, tip }
    }

    /// One for each tip, by falling term and height.
    pub fn best_first(&self) -> Vec<Chain<'a>> {
        let mut tips = Vec::from_iter(self.shown.iter().map(|it| it.tip));
        tips.sort_by_key(|tip| std::cmp::Reverse(rank(tip)));
        tips.dedup();
        tips.into_iter()
            .map(|tip| self.longest_memory(tip))
            .collect()
    }

    /// The best tip with unapplied writes in a later term of that one's branch, which the registry has not seen end.
    fn later_writes(&self, stored: &Header) -> Option<&'a Header> {
        let has_writes = |it: &&Chain| Some(it.tip.version) > it.disk.applied_version;
        let is_later = |it: &&Header| {
            let branches = self.branch_of(it).zip(self.branch_of(stored));
            it.term > stored.term
                && are_near(it.term, stored.term)
                && branches.is_none_or(|(own, other)| own == other)
        };
        let tips = self.shown.iter().filter(has_writes).map(|it| it.tip);
        (tips.filter(is_later).filter(|it| it.term >= self.open_term)).max_by_key(|tip| rank(tip))
    }

    /// Only a minority has gone on to the term of `latest`, but they have applied the most.
    fn settle_fork(
        &self,
        stored: &'a Header,
        latest: &'a Header,
        applied: u64,
    ) -> (&'a Header, Option<String>) {
        // Only a cold start can roll the registry back. Without one, a later term has all that an earlier one anchored.
        let has_leapt = (self.first_terms.iter()).any(|&first| are_near(first, stored.term));
        // † Two branches from the same disks can land near each other, but hardly this near.
        let is_near = latest.term.abs_diff(stored.term) < MOST_TERMS_OF_A_FAILOVER;
        // † And if they do, the views of the nodes that have those blocks name them apart.
        let is_one_branch =
            (self.branch_of(latest)).is_some_and(|it| Some(it) == self.branch_of(stored));
        if has_leapt && is_near && is_one_branch {
            return (latest, None);
        }
        match self.longest_memory(latest).end_of(stored.term) {
            Some(end) if !self.may_be_stored((stored.term, end + 1)) => (latest, None),
            Some(end) if applied <= end => (stored, None),
            _ => {
                let (old, height, new) = (stored.term, stored.height, latest.term);
                let risk = format!(
                    "the chain of term {new} may lack acknowledged writes of term {old}, up to \
                     block {height}: bring back any member that is silent"
                );
                (latest, Some(risk))
            }
        }
    }

    /// `None` unless some node can name it, and none names another.
    fn branch_of(&self, tip: &Header) -> Option<BranchId> {
        let of_its_term = self.branches.iter().filter(|it| it.0 == tip.term);
        let mut names = of_its_term.filter_map(|it| it.1);
        names.next().filter(|_| names.next().is_none())
    }

    /// If the silent members never followed `term`, they may hold writes that it skipped.
    fn doubt_term(&self, term: u64) -> Option<String> {
        let is_behind = |it: &Member| matches!(it, Member::At(tip) if tip.term < term);
        let is_past = |it: &Member| !is_behind(it) && !matches!(it, Member::Silent);
        (self.members.iter().any(is_behind) && !self.is_majority(is_past)).then(|| {
            format!(
                "the chain of term {term} may lack acknowledged writes that only silent members \
                 have: bring them back"
            )
        })
    }

    /// Whether a majority may have stored a block of this term and height, or a later term's.
    fn may_be_stored(&self, least: (u64, u64)) -> bool {
        self.is_majority(|it| !matches!(it, Member::At(tip) if rank(tip) < least))
    }

    fn is_majority(&self, counts: impl Fn(&Member) -> bool) -> bool {
        2 * self.members.iter().filter(|it| counts(it)).count() > self.members.len()
    }
}

/// Of the branches that only a leap can end. The terms near one are its own, whether or not the registry remembers them.
pub(super) fn first_terms(branches: &Branches, born: Format) -> Vec<u64> {
    // Before format 5, a cold start of the first branch need not leap.
    let first = (born >= Format::V5).then_some(0);
    Vec::from_iter(first.into_iter().chain(branches.0.iter().map(|it| it.term)))
}

/// The branch that this block was made on, if the view has been on that.
pub(super) fn branch_of(block: &Header, view: &View) -> Option<BranchId> {
    (view.has_been_on(block.floor)).then(|| view.branches.id_at(block.floor))
}

pub(super) fn era_of(block: &Header) -> u32 {
    (block.version >> ERA_SHIFT) as u32
}

fn rank(tip: &Header) -> (u64, u64) {
    (tip.term, tip.height)
}
