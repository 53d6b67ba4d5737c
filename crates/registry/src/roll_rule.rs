//! Whom a cold start, a gap or a recovery must hear, and what each answer proves.
//!
//! This is the whole decision, as a pure function. The model `roll::whom` calls it, and holds it to the guarantee while
//! any disks go back to any moments. So a new short cut belongs here, and must pass that model.

mod past;
mod roster;

use std::collections::BTreeSet;

use kedge_core::ids::NodeId;
pub use past::Past;
pub use roster::{Member, NO_LONE_MEMBER, Roster, Witnessed};

/// What a node's answer proves.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Heard {
    /// It is off, can't read its disk, or has a note of more than that disk.
    Nothing,
    /// The disk that its host shows it has nothing that the registry lacks.
    Disk,
    /// Nor has it stored more on any other disk, since its process had its seat in the roster and has run on.
    RanOn,
}

#[derive(Clone, Copy)]
pub enum Occasion<'a> {
    /// Or a recovery in which nothing shows that the registry has gone back.
    ColdStart,
    /// The log is whole, but the admins may have declared this group dead.
    Gap,
    /// A recovery of a registry that is known to have gone back.
    Rollback {
        /// Its own, and those that nodes have shown.
        known: &'a [Roster<'a>],
        /// Members of later views, of which only the signers' logbooks tell.
        logged: &'a [NodeId],
    },
}

pub struct Call<'a> {
    pub occasion: Occasion<'a>,
    /// Of the view that the registry would go on from.
    pub roster: &'a Roster<'a>,
    /// The registry's own record.
    pub past: &'a Past,
    /// Whether witnesses have shown that no acknowledged write is missing.
    pub has_witnesses_word: bool,
    /// Whether the registry's own view has the standing excuse.
    pub excuses_absent: bool,
}

/// Why those that are silent need not be awaited.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Leave {
    /// Those that ran on would know of any block that the registry lacks.
    RanOn,
    Witnesses,
    Excuse,
}

#[derive(Debug, PartialEq, Eq)]
pub struct Verdict {
    /// Those that have a say, and have not answered.
    pub silent: Vec<NodeId>,
    pub leave: Option<Leave>,
}

impl Verdict {
    /// Nothing is served until there are none.
    pub fn awaited(self) -> Vec<NodeId> {
        match self.leave {
            Some(_) => Vec::new(),
            None => self.silent,
        }
    }

    /// Otherwise the disks may have left a history behind, with any members and any minimum.
    pub fn is_vouched(&self) -> bool {
        self.leave == Some(Leave::RanOn)
    }
}

impl Call<'_> {
    pub fn decide(&self, hear: impl Fn(&NodeId) -> Heard) -> Verdict {
        let members = || self.roster.members.iter();
        let ran_on = members().filter(|it| hear(&it.node) == Heard::RanOn);
        let ran_on = BTreeSet::from_iter(ran_on.map(|it| it.node));
        let has_run_on = |node: &NodeId| ran_on.contains(node);
        let have_most_run_on = 2 * ran_on.len() > members().count();
        let unexcused = members().filter(|it| !it.is_revoked && !it.accepts_loss);
        let mut called = Vec::from_iter(unexcused.map(|it| it.node));
        let (is_vouched, is_excused) = match self.occasion {
            Occasion::ColdStart => (self.past.vouches(has_run_on), self.excuses_absent),
            // † After a gap the log is whole, but the admins may have declared the group dead, and gone on with any of the others.
            Occasion::Gap => (
                self.past.vouches(has_run_on) || self.past.rules_out_a_rival(has_run_on),
                self.excuses_absent,
            ),
            Occasion::Rollback { known, logged } => {
                // † Whether members that have run on since the chosen view would know of any write that others have stored.
                let is_last = have_most_run_on
                    && logged.is_empty()
                    && Past::of_views(self.roster, known).vouches(has_run_on);
                if !is_last {
                    called.extend(self.members_elsewhere(known, logged));
                }
                // † An excuse on disks that are known to be old may have been cancelled since.
                (false, false)
            }
        };
        called.retain(|it| hear(it) == Heard::Nothing);
        let leaves = [
            (is_vouched && have_most_run_on, Leave::RanOn),
            (self.has_witnesses_word, Leave::Witnesses),
            (is_excused, Leave::Excuse),
        ];
        Verdict {
            silent: called,
            leave: leaves.into_iter().find(|it| it.0).map(|it| it.1),
        }
    }

    /// How many members, whichever they are, may be off or have restarted, and none be awaited.
    pub fn spare(&self) -> usize {
        let mut members = Vec::from_iter(self.roster.unrevoked());
        self.past.sort_by_need(&mut members);
        let does_without = |&count: &usize| {
            let ran_on = BTreeSet::from_iter(&members[count..]);
            let verdict = self.decide(|node| match ran_on.contains(node) {
                true => Heard::RanOn,
                false => Heard::Nothing,
            });
            verdict.leave.is_some()
        };
        Vec::from_iter(1..=members.len()).partition_point(does_without)
    }

    /// † The unrevoked members of every other view that is known. The chosen one may be from a time when they were
    /// out, and they may have been let back since.
    fn members_elsewhere(&self, known: &[Roster], logged: &[NodeId]) -> BTreeSet<NodeId> {
        let mut all = BTreeSet::from_iter(known.iter().flat_map(Roster::unrevoked));
        all.extend(logged);
        self.roster.unrevoked().for_each(|it| _ = all.remove(&it));
        all
    }
}
