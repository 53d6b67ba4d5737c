//! Names for the registry's histories.
//!
//! A registry that was rolled back counts its epochs and terms again, so a higher number need not
//! descend from a lower one. But its history can fork only where a new group starts. So there a new
//! *branch* begins: epoch and term leap by chance, and the view notes where its parent ended. A view
//! lists all of its branch's ancestors, so anyone can tell what it descends from.

use std::{
    cmp::Reverse,
    ops::{Range, RangeInclusive},
};

use serde::{Deserialize, Serialize};

use crate::{
    format::{since_5, since_6, since_7, since_8},
    ids::NodeId,
    log::{ERA_SHIFT, Head, Header},
};

/// How far epoch and term rise at a new branch.
pub const LEAPS: Range<u64> = 1 << 20..1 << 32;

/// A branch's first epoch, which chance makes unique. 0 before the first cold start.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BranchId(pub u64);

/// A place in the registry's history. The epoch never falls, and within an era neither do term and height.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    pub era: u32,
    pub epoch: u64,
    pub term: u64,
    pub head: Head,
    /// The number of the last founding before it, if the node's view has [said so](crate::view::View::place).
    /// Release 0.4.0 gives the time at which its branch began, which lies between that number and the next.
    #[serde(alias = "began_ms")]
    pub founding: Option<u64>,
    /// Blocks and stamps name none. Theirs is the branch whose numbers are [near](are_near).
    #[serde(default, with = "since_5")]
    pub branch: Option<BranchId>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cause {
    ColdStart,
    Recovery,
    /// A [founding](crate::foundings): a recovery in which the admins accepted a loss.
    Loss,
    /// To format 4. It parts this history from any that goes back to before.
    Raise,
}

/// An audit export's cursor has it as JSON, so a later field within it needs a `default`, and a renamed one an `alias`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Branch {
    pub cause: Cause,
    /// The number of the registry's group.
    pub group: u64,
    /// By the latest clock, of the replicas' and any admin's who ordered it. A founding's is by most replicas' clocks.
    pub began_ms: u64,
    /// The view's, when it began.
    pub key_generation: u32,
    /// Its first of each.
    pub era: u32,
    pub epoch: u64,
    pub term: u64,
    /// Where its parent, the branch before it, ends.
    pub after: Mark,
    /// The highest version up to there.
    pub version: Version,
    /// Its era's versions begin above this one, if a recovery began it.
    pub first_version: u64,
    /// Empty unless a recovery began it.
    pub weighed: Weighed,
    /// Cluster time at its parent's end, if a cold start began it.
    #[serde(default, with = "since_6")]
    pub stopped_ms: u64,
    /// The view's [signing root](crate::view::View::signing_root), when it began.
    #[serde(default, with = "since_7")]
    pub root: Option<u32>,
    /// The first term whose end its parent had logged, and may never have committed, if a cold start began it.
    #[serde(default, with = "since_8")]
    pub unsure_term: Option<u64>,
    /// A member's block has shown that the unsure terms below this one had truly ended.
    #[serde(default, with = "since_8")]
    pub void_below: u64,
}

/// What a recovery knew. A node that remembers more was not heard, and must not give that up unasked.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Weighed {
    /// One for each branch that it heard of, of any history.
    pub extents: Vec<Extent>,
    /// Where the chain that it kept ends, and leaves each of the last few terms before.
    pub chain: Vec<TermEnd>,
    /// The nodes that showed a view, if it is a founding.
    pub heard: Vec<NodeId>,
    /// A founding's number, or the highest that a plain recovery knew of. Release 0.4.0 noted the time of either.
    #[serde(alias = "ordered_ms")]
    pub founding: u64,
    /// The kept blocks above this version may never have been anchored, and so may have rivals.
    pub sure_version: u64,
    /// The revocations and restorations that it has repeated or dropped, each by the start of its hash.
    pub orders: Vec<u64>,
    /// The last branch of its view, and each that it leaves out, if the kept chain is known to have any of its writes.
    #[serde(default, with = "since_5")]
    pub kept: Vec<Kept>,
    /// For the admins: the revocations and rotations that it knew of, and went on without.
    #[serde(default, with = "since_6")]
    pub dropped: Vec<String>,
}

/// A recovery's chain has every write that the branch of this epoch had, up to this version.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Kept {
    pub epoch: u64,
    pub version: u64,
}

/// The last block of a term that a chain has.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct TermEnd {
    pub term: u64,
    pub height: u64,
}

/// The newest view and the highest anchored block of one branch, as a recovery or a lease knew them.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    pub epoch: u64,
    pub height: u64,
    #[serde(default, with = "since_5")]
    pub branch: Option<BranchId>,
}

/// The registry does not know it for a head from an earlier format, or for some that a recovery chose.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Version {
    Exactly(u64),
    AtLeast(u64),
}

/// The highest of each that a client has been given.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seen {
    pub version: u64,
    pub height: u64,
    /// Its lease's, if a member has [named it](crate::frames::Reply::Leased).
    #[serde(with = "since_8")]
    pub branch: Option<BranchId>,
    /// Its last lease on the branch that gave it that version, if that was an earlier one.
    #[serde(with = "since_8")]
    pub earlier: Option<Extent>,
}

/// Oldest first, each the parent of the next.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Branches(pub Vec<Branch>);

/// Whether two epochs, or two terms, are too close for a leap to lie between them.
pub fn are_near(one: u64, other: u64) -> bool {
    one.abs_diff(other) < LEAPS.start / 2
}

impl Mark {
    /// The least that a registry knew when it had this epoch.
    pub fn of_epoch(era: u32, epoch: u64) -> Self {
        Self {
            era,
            epoch,
            term: 0,
            head: Header::genesis().head(),
            founding: None,
            branch: None,
        }
    }

    /// The least that a registry knew when it had anchored this block.
    pub fn of_block(header: &Header) -> Self {
        Self {
            era: (header.version >> ERA_SHIFT) as u32,
            epoch: header.floor,
            term: header.term,
            head: header.head(),
            founding: None,
            branch: None,
        }
    }

    /// As if a founding had been made at that time, so that no earlier one gives it up.
    pub fn dated(self, began_ms: Option<u64>) -> Self {
        let founding = self.founding.max(began_ms);
        Self { founding, ..self }
    }

    /// Whether it tells of an epoch alone, and of no block.
    pub fn is_of_view(&self) -> bool {
        self.head.height == 0
    }

    /// Whether a registry that stands here must have forgotten `seen`.
    pub fn is_behind(&self, seen: &Self) -> bool {
        let forked = self.head.height == seen.head.height && self.head != seen.head;
        let fell = self.term < seen.term || self.head.height < seen.head.height;
        self.era < seen.era || self.epoch < seen.epoch || (self.era == seen.era && (fell || forked))
    }
}

impl Kept {
    /// The highest of each branch. `own` are the epochs of the one that the recovery goes on from.
    pub fn by_branch(own: RangeInclusive<u64>, held: impl Iterator<Item = Self>) -> Vec<Self> {
        // Clients look for that one by its end, however long ago its last block was.
        let end = *own.end();
        let mut all = Vec::from_iter(held.map(|it| match own.contains(&it.epoch) {
            true => Self { epoch: end, ..it },
            false => it,
        }));
        // An empty list would pass for one of format 4.
        all.push(Self {
            epoch: end,
            version: 0,
        });
        all.sort_by_key(|it| Reverse(it.epoch));
        all.dedup_by(|earlier, last| {
            let is_same = are_near(earlier.epoch, last.epoch);
            if is_same {
                last.version = last.version.max(earlier.version);
            }
            is_same
        });
        all
    }
}

impl Extent {
    pub fn of(mark: &Mark) -> Self {
        Self {
            epoch: mark.epoch,
            height: mark.head.height,
            branch: mark.branch,
        }
    }

    pub fn is_on_branch_of(&self, other: &Self) -> bool {
        match self.branch.zip(other.branch) {
            Some((own, other)) => own == other,
            None => are_near(self.epoch, other.epoch),
        }
    }
}

impl Branch {
    pub fn is_recovery(&self) -> bool {
        matches!(self.cause, Cause::Recovery | Cause::Loss)
    }

    /// Whether it goes on from `seen` or later, which is of the branch before it or of another history.
    fn keeps(&self, seen: &Mark) -> bool {
        // A recovery may resume from a term of a branch that it leaves out, so its blocks go by their terms.
        let is_comparable = !self.is_recovery() || seen.is_of_view() || self.after.era > seen.era;
        !self.after.is_behind(seen) && is_comparable
    }

    /// Whether this is a recovery whose chain leads through a block that was anchored by the end of `term`.
    fn has_kept_block(&self, term: u64, head: Head) -> bool {
        // A term's chain has every block that its branch anchored before.
        (self.weighed.chain.iter())
            .any(|end| are_near(end.term, term) && term <= end.term && head.height <= end.height)
    }

    fn has_heard_of(&self, lease: &Extent) -> bool {
        (self.weighed.extents.iter()).any(|it| it.is_on_branch_of(lease))
    }

    /// Whether it is known to have begun with all that this lease has shown, up to this version.
    fn vouches_for(&self, lease: &Extent, version: u64, is_of_parent: bool) -> bool {
        let kept = &self.weighed.kept;
        let epoch = match is_of_parent {
            true => self.after.epoch,
            false => lease.epoch,
        };
        // † A recovery's own version says nothing: its chain may have leapt there on a branch that no view lists.
        if !kept.is_empty() {
            return (kept.iter()).any(|it| are_near(it.epoch, epoch) && version <= it.version);
        }
        // † Format 4 has no room for that list. There only a recovery leaps, which shows by its era.
        let known = (version >> ERA_SHIFT).max(self.after.era.into());
        (is_of_parent || self.has_heard_of(lease))
            && self.version.least() >> ERA_SHIFT <= known
            && (self.cause == Cause::Raise || self.version.may_reach(version))
    }

    /// Whether this is a later recovery that knew of `seen`, or that was allowed to lose it. `end` is the
    /// last epoch of its branch, if that is in this history.
    fn has_weighed(&self, seen: &Mark, end: Option<u64>, may_be_lost: bool) -> bool {
        let own = Extent {
            epoch: end.unwrap_or(seen.epoch),
            ..Extent::of(seen)
        };
        let mut extents = (self.weighed.extents.iter()).filter(|it| it.is_on_branch_of(&own));
        self.era > seen.era
            && match self.cause {
                _ if !seen.is_of_view() && self.has_kept_block(seen.term, seen.head) => true,
                // † A branch that it never heard of may have begun after it, from older disks.
                Cause::Loss if may_be_lost => end.is_some() || extents.next().is_some(),
                _ if seen.is_of_view() => extents.any(|it| seen.epoch <= it.epoch),
                _ => extents.any(|it| seen.head.height <= it.height),
            }
    }
}

impl Default for Version {
    fn default() -> Self {
        Self::AtLeast(0)
    }
}

impl Version {
    pub fn least(self) -> u64 {
        match self {
            Self::Exactly(version) | Self::AtLeast(version) => version,
        }
    }

    pub fn exact(self) -> Option<u64> {
        matches!(self, Self::Exactly(_)).then(|| self.least())
    }

    fn may_reach(self, other: u64) -> bool {
        match self {
            Self::Exactly(version) => other <= version,
            Self::AtLeast(version) => other >> ERA_SHIFT <= version >> ERA_SHIFT,
        }
    }
}

impl Branches {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn last(&self) -> Option<&Branch> {
        self.0.last()
    }

    /// The first of the last cold starts, if a majority has stored no block since: `stored` is the height that it has.
    pub fn on_probation(&self, stored: u64) -> Option<&Branch> {
        self.unproven(stored).last()
    }

    /// Those cold starts, newest first.
    fn unproven(&self, stored: u64) -> impl Iterator<Item = &Branch> {
        let is_unproven =
            move |it: &&Branch| it.cause == Cause::ColdStart && stored <= it.after.head.height;
        self.0.iter().rev().take_while(is_unproven)
    }

    /// Each of those, with the first term of its parent that may have anchored blocks above the head.
    pub fn open_terms(&self, stored: u64) -> impl Iterator<Item = (&Branch, u64)> {
        self.unproven(stored).scan(0, |void_below, start| {
            *void_below = start.void_below.max(*void_below);
            // † Its parent's log may be that of a leader without a quorum, whose successor let a term go on.
            let unsure = start.unsure_term.map(|it| it.max(*void_below));
            Some((start, unsure.unwrap_or(u64::MAX).min(start.after.term)))
        })
    }

    /// The first of those terms whose end the registry has logged.
    pub fn first_unsure_term(&self, stored: u64) -> Option<u64> {
        let ended = (self.open_terms(stored)).filter(|(start, open)| *open < start.after.term);
        ended.map(|(_, open)| open).min()
    }

    /// Whether a block of this term, on the head, shows that one of those ends was true.
    pub fn ends_a_doubt(&self, term: u64, stored: u64) -> bool {
        (self.open_terms(stored)).any(|(start, open)| open < term && term <= start.after.term)
    }

    pub fn highest_group(&self) -> Option<u64> {
        self.0.iter().map(|it| it.group).max()
    }

    /// The first epoch of the present branch.
    pub fn since_epoch(&self) -> u64 {
        self.last().map_or(0, |it| it.epoch)
    }

    /// Those that began after this epoch. The first ended its branch, if that is in this history at all.
    fn after(&self, epoch: u64) -> &[Branch] {
        &self.0[self.0.partition_point(|it| it.epoch <= epoch)..]
    }

    /// Those that began after the branch of this epoch, and where the first ended that, if it is in this history.
    fn since(&self, epoch: u64, branch: Option<BranchId>) -> (&[Branch], Option<u64>) {
        match branch {
            // † A branch can have any number of epochs, so a lost one's may reach its successors', and pass them.
            Some(id) if self.lists(id) => (self.after(id.0), self.end_of(id.0)),
            Some(_) => (self.after(epoch), None),
            None => (self.after(epoch), self.end_of(epoch)),
        }
    }

    fn lists(&self, id: BranchId) -> bool {
        self.id_at(id.0) == id
    }

    /// † What was seen is measured by where its own branch ends, and not by the present counters.
    /// Only a recovery that has weighed it excuses its loss.
    pub fn has_dropped(&self, seen: &Mark) -> bool {
        self.has_dropped_if(seen, true)
    }

    /// Unless it `may_be_lost`, a founding covers only as much of it as a plain recovery would.
    pub(crate) fn has_dropped_if(&self, seen: &Mark, may_be_lost: bool) -> bool {
        let (later, end) = self.since(seen.epoch, seen.branch);
        (later.first()).is_some_and(|next| self.is_foreign(seen) || !next.keeps(seen))
            && !later
                .iter()
                .any(|it| it.has_weighed(seen, end, may_be_lost))
    }

    /// The last that began by this epoch.
    pub fn id_at(&self, epoch: u64) -> BranchId {
        let branch = self.0.iter().rfind(|it| it.epoch <= epoch);
        BranchId(branch.map_or(0, |it| it.epoch))
    }

    /// † Whether it names another branch than this history has at its epoch. Two leaps can land close together.
    pub(crate) fn is_foreign(&self, seen: &Mark) -> bool {
        seen.branch.is_some_and(|it| it != self.id_at(seen.epoch))
    }

    pub fn foundings(&self) -> impl Iterator<Item = &Branch> {
        self.0.iter().filter(|it| it.cause == Cause::Loss)
    }

    /// Whether this history has parted from that epoch's, within the present era.
    pub fn disowns(&self, epoch: u64) -> bool {
        self.has_parted_from(epoch, None)
    }

    fn has_parted_from(&self, epoch: u64, branch: Option<BranchId>) -> bool {
        let (later, _) = self.since(epoch, branch);
        let is_left_out = branch.is_some_and(|id| !self.lists(id));
        (is_left_out || later.first().is_some_and(|next| next.after.epoch < epoch))
            && !later.iter().any(Branch::is_recovery)
    }

    /// Whether a client with a lease of this epoch must not go on here.
    pub fn is_behind(&self, epoch: u64, seen: &Seen) -> bool {
        let lease = Extent {
            epoch,
            height: seen.height,
            branch: seen.branch,
        };
        // A branch that has given it no new version need not be known here, if the one before it is.
        let is_kept = |it: Extent| !self.has_forgotten(&it, seen.version);
        let version = match seen.earlier.is_some_and(is_kept) {
            true => 0,
            false => seen.version,
        };
        self.has_forgotten(&lease, version) || self.has_lost_block(&lease)
    }

    /// † Whether a client that has seen this version, under this lease, knows of what this
    /// history has lost without the admins' leave.
    pub fn has_forgotten(&self, lease: &Extent, version: u64) -> bool {
        let (later, end) = self.since(lease.epoch, lease.branch);
        let (epoch, is_listed) = (lease.epoch, end.is_some());
        let vouches = |(place, it): (_, &Branch)| {
            // † Another history's versions say nothing of this one's.
            it.vouches_for(lease, version, is_listed && place == 0)
        };
        let is_lost = version > 0 && !later.is_empty() && !later.iter().enumerate().any(vouches);
        let is_later = |it: &Branch| it.epoch > epoch || u64::from(it.era) > version >> ERA_SHIFT;
        let mut before_a_loss = later.iter().rev().skip_while(|it| it.cause != Cause::Loss);
        // † As with a stranger, the client's branch may have begun after a founding that never heard of it.
        let is_known = is_listed || before_a_loss.any(|it| it.has_heard_of(lease));
        let is_excused = is_known && self.foundings().any(is_later);
        self.has_parted_from(epoch, lease.branch) || (is_lost && !is_excused)
    }

    /// Whether this history lacks the block that this lease named, and no recovery has weighed that.
    /// An answer without a version, such as "not found", may have rested on it.
    pub fn has_lost_block(&self, lease: &Extent) -> bool {
        let (later, _) = self.since(lease.epoch, lease.branch);
        (later.first()).is_some_and(|next| next.after.head.height < lease.height)
            && !later.iter().any(Branch::is_recovery)
    }

    /// What is read or written under an earlier lease could not be told from what a lost history gave.
    pub fn least_lease(&self) -> u64 {
        let last = self.last().filter(|it| it.cause != Cause::Raise);
        last.map_or(0, |it| it.epoch)
    }

    /// Where this history left the branch of that epoch, if it has been on it.
    pub fn end_of(&self, epoch: u64) -> Option<u64> {
        let end = self.after(epoch).first().map(|it| it.after.epoch);
        end.filter(|&end| epoch <= end || are_near(epoch, end))
    }

    /// The last version that a write may have, if a block has this one. An era's first is no write's.
    pub fn last_write(&self, version: u64) -> u64 {
        let recoveries = self.0.iter().rev().filter(|it| it.is_recovery());
        recoveries.fold(version, |version, it| {
            let is_first = [u64::from(it.era) << ERA_SHIFT, it.first_version].contains(&version);
            it.version.exact().filter(|_| is_first).unwrap_or(version)
        })
    }

    /// Whether this history has a block that was anchored by the end of `term`.
    pub fn holds(&self, term: u64, head: Head) -> bool {
        holds(&self.0, term, head)
    }

    /// As [`Self::holds`], or a recovery has taken the block over from another history.
    pub fn has_block(&self, block: &Header) -> bool {
        let (term, head) = (block.term, block.head());
        self.holds(term, head) || self.0.iter().any(|it| it.has_kept_block(term, head))
    }

    /// Whether every chain of the `later` term goes through that block, as far as this history tells.
    pub fn leads_through(&self, later: u64, term: u64, head: Head) -> bool {
        let before = &self.0[..self.0.partition_point(|it| it.term <= later)];
        before.last().is_some_and(|it| are_near(it.term, later)) && holds(before, term, head)
    }

    /// The version above which this history gives out again what `earlier` had, up to `highest`.
    pub fn repeats_above(&self, earlier: &Self, highest: u64) -> Option<u64> {
        let shared = self.shared_version(earlier).filter(|&it| it < highest)?;
        let goes_on = |next: &Branch| next.is_recovery() || next.version.exact().is_none();
        let later = self.0.strip_prefix(&earlier.0[..]);
        (!later.is_some_and(|it| it.first().is_none_or(goes_on))).then_some(shared)
    }

    /// A version up to which two histories have the same writes. `None` if neither leaves the other.
    pub fn shared_version(&self, other: &Self) -> Option<u64> {
        let pairs = self.0.iter().zip(&other.0);
        let shared = pairs.take_while(|(own, other)| own == other).count();
        let version = |it: &Branch| match it.cause {
            Cause::Recovery | Cause::Loss => it.weighed.sure_version,
            _ => it.version.least().max(u64::from(it.era) << ERA_SHIFT),
        };
        let next = self.0.get(shared).into_iter().chain(other.0.get(shared));
        next.map(version).min()
    }
}

fn holds(branches: &[Branch], term: u64, head: Head) -> bool {
    let is_within = match branches.iter().find(|it| term < it.term) {
        Some(next) => term <= next.after.term && head.height < next.after.head.height,
        None => are_near(branches.last().map_or(0, |it| it.term), term),
    };
    is_within || branches.iter().any(|it| it.after.head == head)
}
