//! The sizes at which the data log's model is checked.

use super::{
    ACKNOWLEDGED, Anchor, CUT_OFF, FORK, FRESH, INHERITED, ONE_CHAIN, PRUNED, READ, REBOOTED,
    RELEASED, Rule, SAME_TERM, STORED, Size,
};
use crate::{Case, Rules};

pub fn cases() -> Vec<Case> {
    let writes = Size {
        nodes: 3,
        terms: 2,
        blocks: 3,
        reboots: 1,
        read: false,
        carries: false,
        revokes: false,
    };
    let carries = Size {
        reboots: 0,
        carries: true,
        ..writes
    };
    let revokes = Size {
        revokes: true,
        ..carries
    };
    let reads = Size {
        blocks: 2,
        reboots: 0,
        read: true,
        ..writes
    };
    let safe = |name, size, reaches| {
        Case::safe(
            name,
            Anchor {
                size,
                rules: Rules::all(),
            },
            reaches,
        )
    };
    let needs = |rule, invariant, size| {
        Case::needs("anchor", rule, invariant, |rules| Anchor { size, rules })
    };
    vec![
        safe("anchor/writes", writes, &[FORK, PRUNED, REBOOTED]),
        safe("anchor/reads", reads, &[FORK, READ]),
        safe("anchor/revocation", revokes, &[SAME_TERM, INHERITED]),
        safe("anchor/carries", carries, &[FORK, INHERITED]),
        safe(
            "anchor/carries-and-reboots",
            Size {
                reboots: 1,
                ..carries
            },
            &[FORK, REBOOTED, INHERITED],
        )
        .large(),
        safe(
            "anchor/three-terms",
            Size {
                terms: 3,
                blocks: 4,
                reboots: 0,
                ..writes
            },
            &[FORK, PRUNED],
        )
        .large(),
        safe(
            "anchor/writes-and-reads",
            Size {
                read: true,
                ..writes
            },
            &[FORK, REBOOTED, READ],
        )
        .large(),
        needs(
            Rule::NoMemorySnapshots,
            ONE_CHAIN,
            Size {
                terms: 1,
                reboots: 0,
                ..writes
            },
        ),
        needs(Rule::KeepUntilExcluded, STORED, writes),
        needs(
            Rule::CurrentSequencer,
            ONE_CHAIN,
            Size {
                reboots: 0,
                ..writes
            },
        ),
        needs(
            Rule::RaiseHeight,
            ONE_CHAIN,
            Size {
                reboots: 0,
                ..writes
            },
        ),
        needs(
            Rule::GrantWithHead,
            ONE_CHAIN,
            Size {
                reboots: 0,
                ..writes
            },
        ),
        needs(Rule::CurrentIncarnation, STORED, writes),
        needs(Rule::ReleaseByHash, RELEASED, writes),
        needs(Rule::RoundAfterRequest, FRESH, reads),
        needs(Rule::WaitForHead, FRESH, reads),
        needs(Rule::CarryNextBlock, STORED, carries),
        needs(Rule::StoredInTerm, ACKNOWLEDGED, carries),
        needs(Rule::DoneOnceJudged, CUT_OFF, revokes),
        needs(Rule::BlocksOwnFloor, CUT_OFF, revokes),
        needs(Rule::TermBeginsInformed, CUT_OFF, revokes),
    ]
}
