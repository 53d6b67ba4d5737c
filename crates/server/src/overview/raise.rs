//! The known risks that only a newer format ends.

use kedge_core::format::Format;

use super::finding::{Finding, Health, finding};

/// Each with the first format that is free of it.
const RISKS_BEFORE: &[(Format, &str)] = &[
    (Format::V2, "one admin's revocation is for good"),
    (Format::V2, "wrong clocks can erase secrets that expire"),
    (
        Format::V3,
        "every admin's profile holds the registry's root",
    ),
    (Format::V3, "no backup can be taken"),
    (Format::V4, "a value that every disk has lost stops backups"),
    (
        Format::V3,
        "scattered damage on every disk stops the cluster for good",
    ),
    (
        Format::V3,
        "a leftover proposal can undo a later revocation",
    ),
    (
        Format::V4,
        "after a rollback of the registry, `recover` can lose writes unasked",
    ),
    (
        Format::V4,
        "after a rollback, an incremental backup or an audit export can skip writes",
    ),
    (
        Format::V4,
        "one admin can fill the lists of what is revoked",
    ),
    (
        Format::V4,
        "a former admin and a node's host can read later secrets",
    ),
    (Format::V4, "`admin set` may not end earlier issuers"),
    (
        Format::V4,
        "a node that stopped before it had left can be removed after its restart",
    ),
    (
        Format::V4,
        "`node remove` can drop the last copy of a value that the others have lost",
    ),
    (Format::V4, "cut links are not shown here"),
    (Format::V4, "a lapsed proposal still allows its release"),
    (
        Format::V4,
        "a dismissed certifier's certificates last as long as it chose",
    ),
    (
        Format::V4,
        "two replicas that are replaced at once can cost the quorum",
    ),
    (
        Format::V4,
        "while a member is down, a new node that reaches no peer can stop writes",
    ),
    (Format::V4, "a watch that resumes can miss a new share"),
    (
        Format::V4,
        "`rollback` can exit with 0 and miss a lifetime that was taken off, or a change near a `time set`",
    ),
    (
        Format::V4,
        "while servers' clocks disagree, what has expired may be served",
    ),
    (
        Format::V4,
        "an order can say Done before key nodes have saved it, and be lost with the registry's disks",
    ),
];

/// Only notes: an upgrade waits for a safe cluster after each server, before the raise.
pub fn findings(format: Format) -> Option<Finding> {
    let open = RISKS_BEFORE.iter().filter(|(ended, _)| format < *ended);
    let risks = Vec::from_iter(open.map(|(_, risk)| *risk));
    (!risks.is_empty()).then(|| {
        finding(
            Health::Safe,
            format!("until the format is raised: {}", risks.join("; ")),
            "once every server is upgraded for good, run `kedge format raise`",
        )
    })
}
