//! How far numbers leap on a new [branch](crate::branches), and versions in a new term, from format 5.
//!
//! A cluster that starts cold can't know whether its disks went back, and so which numbers it has already given
//! out. Only chance can part the new numbers from those. Each leap is taken when the branch first gives out a number
//! of its kind, so a restart alone uses none up. See journal/numbers-leap-by-chance.md.

use serde::{Deserialize, Serialize};

use crate::{
    branches::{Branch, Branches, Cause},
    ids::Hash,
    log::ERA_SHIFT,
};

/// Each era begins this many generations, and versions of named keys, after the one before.
pub const PER_ERA: u32 = 1000;
/// No leap has fewer lengths to choose from, so two agree less than once in a million.
pub const CHOICES: u64 = 1 << 20;
/// A term never has this many versions in blocks that are not anchored.
pub const TERM_GAP: u64 = 1 << 20;
/// The versions' first leap in an era has this many, and the Nth an Nth of them. Their sum then grows only as log N.
const FIRST_CHOICES: u64 = 1 << 33;
/// The last of each era's versions are kept for expiries and erasures, which no client asks for.
const RESERVED_VERSIONS: u64 = 1 << 32;

/// Where the present branch's numbers start. All zero until a branch begins at format 5.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leaps {
    /// The branch's writes have higher versions than this, and all earlier writes do not.
    pub version: u64,
    /// Added to the generations' offset, for good once one of them is anchored.
    pub generations: u32,
}

impl Leaps {
    /// For the last of these branches, whose epoch and term were drawn by chance.
    pub fn draw(branches: &Branches) -> Option<Self> {
        let branch = branches.last()?;
        let chance = |label| chance(label, (branch.epoch, branch.term));
        let of_era = Vec::from_iter(branches.0.iter().filter(|it| it.era == branch.era));
        let ends = of_era
            .iter()
            .map(|it| it.first_version.max(it.version.least()));
        let last = ends.fold(u64::from(branch.era) << ERA_SHIFT, u64::max);
        let leap = version_leap(&of_era, chance("kedge version leap"));
        Some(Self {
            version: within_era(last, leap),
            generations: seed_leap(chance("kedge generation leap")),
        })
    }
}

fn chance(label: &'static str, drawn: (u64, u64)) -> u64 {
    u64::from_le_bytes(Hash::of(label, &drawn).truncated())
}

/// A term's writes have higher versions than this. The fixed part passes all that the term which wrote `last` went on
/// to number. Chance parts it from the terms since, which began from `last` too.
pub fn term_start(last: u64, chance: u64) -> u64 {
    within_era(last, TERM_GAP + chance % CHOICES)
}

fn within_era(last: u64, leap: u64) -> u64 {
    (last + leap).min(last_client_version(last)).max(last)
}

fn version_leap(of_era: &[&Branch], chance: u64) -> u64 {
    // Only a restore makes a cold start the first branch of a later era.
    let begins_era = matches!(of_era, [only] if only.era > 0);
    match of_era.last().map(|it| it.cause) {
        Some(Cause::ColdStart) if !begins_era => {
            let leaps = of_era.chunk_by(|a, b| a.version == b.version).count();
            let choices = (FIRST_CHOICES / leaps as u64).max(CHOICES);
            // The fixed part passes what the last branch went on to write, if the disks were copied while it ran.
            choices + chance % choices
        }
        // Less than a second's versions, so that a later recovery or restore still has the higher ones.
        _ => chance % CHOICES,
    }
}

/// For a generation, or a version of a named key.
pub fn seed_leap(chance: u64) -> u32 {
    PER_ERA + (chance % CHOICES) as u32
}

/// The highest that a client's write can get in this version's era.
pub fn last_client_version(version: u64) -> u64 {
    (((version >> ERA_SHIFT) + 1) << ERA_SHIFT) - RESERVED_VERSIONS
}

#[test]
fn a_restored_clusters_first_start_leaps_less_than_its_clock_does_in_a_second() {
    use crate::branches::{Mark, Version};
    let cold_start = |era| Branch {
        cause: Cause::ColdStart,
        group: 0,
        began_ms: 0,
        stopped_ms: 0,
        unsure_term: None,
        void_below: 0,
        root: None,
        key_generation: 0,
        era,
        epoch: 0,
        term: 0,
        after: Mark::of_block(&Default::default()),
        version: Version::Exactly(0),
        first_version: 0,
        weighed: Default::default(),
    };
    let (new, restored) = (cold_start(0), cold_start(512));
    let is_small =
        |of_era: &[&Branch]| version_leap(of_era, u64::MAX) < 1 << crate::log::SECOND_SHIFT;
    assert!(is_small(&[&restored]));
    assert!(!is_small(&[&restored, &restored]) && !is_small(&[&new]));
}
