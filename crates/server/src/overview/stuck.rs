//! Key nodes that have no room to finish a repair or a copy.
//!
//! Emptying such a disk ends that, but it may hold a value's last copy, so the admin decides. See
//! journal/a-stuck-disk-is-emptied-by-hand.md.

use kedge_core::{
    status::{DiskSpace, Refusal, Report},
    view::SlotState,
};
use kedge_registry::admin::{NodeStatus, Status};

const MAY_EMPTY: &str = "free space on the disk, or enlarge it; if it is still stuck after some minutes, stop it, \
    move all but `audit/` out of its `data/`, and start it, one node at a time. Keep what you moved until it serves";
const MUST_KEEP: &str = "free space on the disk, or enlarge it; don't empty it, since no majority of the others has all the data";
const TOO_SMALL: &str =
    "free space on the disk, or enlarge it; even emptied, it has no room for the data";

/// The reason and the remedy, if this node is stuck.
pub(super) fn explain(report: &Report, status: &Status) -> Option<(String, &'static str)> {
    let (refusal, disk) = (report.refusal.as_ref()?, report.disk?);
    let needs_room = matches!(
        refusal,
        Refusal::Copying | Refusal::CatchingUp | Refusal::DataMissing | Refusal::Disk(_)
    );
    (needs_room && disk.room == 0).then(|| {
        let whole = status
            .nodes
            .iter()
            .filter_map(|it| bytes_if_whole(it, status));
        let remedy = remedy(disk, &Vec::from_iter(whole), status.margin.members as usize);
        (format!("{refusal}, and its disk has no room left"), remedy)
    })
}

/// What a member stores, if it serves and lacks no value.
fn bytes_if_whole(node: &NodeStatus, status: &Status) -> Option<u64> {
    let (report, seat) = (node.report.as_ref()?, status.view.seat_of_node(&node.node)?);
    let is_member = node.live && status.view.slots[&seat].state == SlotState::Member;
    let is_whole = report.refusal.is_none() && report.copied.is_none();
    (is_member && is_whole).then(|| report.disk.map_or(0, |it| it.used))
}

fn remedy(disk: DiskSpace, whole: &[u64], members: usize) -> &'static str {
    if 2 * whole.len() <= members {
        MUST_KEEP
    } else if whole.iter().all(|&bytes| bytes > disk.capacity) {
        TOO_SMALL
    } else {
        MAY_EMPTY
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn emptying_is_advised_only_if_a_majority_has_the_data_and_the_disk_can_hold_it() {
        let disk = DiskSpace {
            capacity: 100,
            used: 150,
            room: 0,
        };
        assert_eq!(remedy(disk, &[90, 90], 3), MAY_EMPTY);
        assert_eq!(remedy(disk, &[90, 90], 4), MUST_KEEP);
        assert_eq!(remedy(disk, &[110, 110], 3), TOO_SMALL);
    }
}
