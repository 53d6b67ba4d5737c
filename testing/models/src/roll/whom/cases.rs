//! The sizes at which the model runs, and what it must find.

use super::{
    judge::Wish,
    model::{BRIDGED, KEPT, Kind, Kind::*, RECOVERED, SPARED, Size, Steps, Whom},
    registry::Rule,
};
use crate::{Case, Rules};

const LIFTS: &[Kind] = &[Rivals, RegionRemovals, Excuses, Witnesses, Uncommitted];
const LOST_ORDERS: &[Kind] = &[Removals, Minimums, Excuses, Recoveries];

const SHRINKING: Size = size("aaa", 3, &[Removals, Minimums], [2, 4, 2]);
const CANCELS: Size = size("aaa", 3, &[Removals, Cancels, Revocations], [2, 2, 1]);
const RIVALS: Size = size("aabbb", 5, &[Rivals, RegionRemovals], [2, 2, 2]);
const GENESES: Size = size("aaaaa", 3, &[Geneses, Joins], [0, 3, 1]);
const LIFTED: Size = size("aabbb", 5, LIFTS, [3, 2, 1]);

const fn size(regions: &'static str, founders: u8, kinds: &'static [Kind], steps: [u8; 3]) -> Size {
    let [orders, blocks, starts] = steps;
    Size {
        regions,
        founders,
        minimum: 3,
        kinds,
        steps: Steps {
            orders,
            blocks,
            starts,
        },
    }
}

fn safe(name: &str, size: Size, rules: Rules<Rule>, reaches: &'static [&'static str]) -> Case {
    Case::safe(
        &format!("whom/{name}"),
        Whom::new(size, rules, None),
        reaches,
    )
}

pub fn cases() -> Vec<Case> {
    let quick = |name, size, reaches| safe(name, size, Rules::all(), reaches);
    let large = |name, size| quick(name, size, &[]).large();
    let growth = &[Joins, Removals, Minimums];
    let recoveries = &[Removals, Minimums, Recoveries];
    let changes = &[
        Joins,
        Removals,
        Cancels,
        Minimums,
        Revocations,
        Uncommitted,
        Recoveries,
    ];
    let rivalry = &[Joins, Removals, Minimums, Rivals];
    let higher = Size {
        minimum: 4,
        ..size("aaaaa", 4, changes, [2, 2, 1])
    };
    let once_alone = Size {
        minimum: 1,
        ..size("aaa", 3, recoveries, [3, 2, 1])
    };
    vec![
        quick("once-alone", once_alone, &[]),
        quick("shrinking", SHRINKING, &[SPARED]),
        quick("growing", size("aaaaa", 3, growth, [1, 4, 1]), &[SPARED]),
        quick("geneses", GENESES, &[SPARED]),
        quick("cancels", CANCELS, &[SPARED]),
        quick(
            "recoveries",
            size("aaa", 3, recoveries, [4, 3, 0]),
            &[RECOVERED],
        ),
        quick(
            "excused",
            size("aaa", 3, LOST_ORDERS, [2, 2, 1]),
            &[RECOVERED],
        ),
        quick("rivals", RIVALS, &[BRIDGED]),
        quick("lifted", LIFTED, &[BRIDGED]),
        large("every-change", size("aaaa", 3, changes, [2, 3, 1])),
        large("long", size("aaa", 3, LOST_ORDERS, [3, 4, 2])),
        large("five", size("aaaaa", 3, growth, [2, 4, 1])),
        large("minimum-of-four", higher),
        large(
            "two-regions",
            size("aabbb", 5, &[Rivals, Removals], [2, 2, 2]),
        ),
        large("three-regions", size("aabbc", 5, rivalry, [1, 3, 2])),
        large("one-region-first", size("aabbb", 2, rivalry, [1, 5, 1])),
        large("lifted-twice", size("aabbb", 5, LIFTS, [3, 2, 2])),
    ]
}

pub fn needs() -> Vec<Case> {
    let needs = |rule, size| Case::needs("whom", rule, KEPT, |it| Whom::new(size, it, None));
    vec![
        needs(Rule::KeepTheMinimumsMajority, SHRINKING),
        needs(Rule::LowerMinimumIsStored, SHRINKING),
        needs(Rule::DoubtEndsThePast, SHRINKING),
        needs(Rule::ExcusesLapse, CANCELS),
        needs(Rule::RivalsNeedTwoRegions, RIVALS),
        needs(Rule::DeadEndsThePast, RIVALS),
        needs(Rule::OneSetOfFounders, GENESES),
    ]
}

pub fn denied_wishes() -> Vec<Case> {
    let denies = |wish, steps| {
        let model = Whom::new(
            size("aaaaa", 5, &[Removals], steps),
            Rules::all(),
            Some(wish),
        );
        Case::breaks(&format!("whom/no-rule-spares-{wish:?}"), model, KEPT)
    };
    vec![
        denies(Wish::TwoDeadMembers, [1, 1, 0]),
        denies(Wish::OneDeadMemberOnceOneHasLeft, [2, 2, 1]),
    ]
}

/// A known issue: it fails.
pub fn twins() -> Case {
    safe("twins", SHRINKING, Rules::all().without(Rule::NoTwins), &[])
}

/// A known issue: it fails.
pub fn cancelled_excuse() -> Case {
    let rules = Rules::all().without(Rule::RivalsKeepTheirExcuse);
    safe("cancelled-excuse", LIFTED, rules, &[])
}
