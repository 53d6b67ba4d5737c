//! No one replica holds up the anchor of a node's audit trail, for which its reads wait.

use kedge_core::{
    audit::AuditHead,
    ids::{Hash, Nonce},
    session::ToNode,
};

use crate::world::World;

/// The clocks of the replica in `slot` run at a fiftieth of their pace meanwhile.
fn crawl(world: &mut World, slot: usize, ms: u64) {
    for _ in 0..ms / 50 {
        *world.replicas[slot].frozen_at.get_or_insert(world.now) += 1;
        world.run(50);
    }
}

fn head(batches: u64) -> AuditHead {
    AuditHead {
        chain: Nonce([1; 16]),
        batches,
        records: 0,
        hash: Hash::default(),
    }
}

#[test]
fn every_trail_is_anchored_in_time_whichever_replicas_clock_crawls() {
    for slot in 0..3 {
        let mut world = World::with_replicas(3).with_members(3);
        crawl(&mut world, slot, 2000);
        assert!(world.leader().is_some_and(|it| it != slot));
        for batches in 1..=4 {
            world.script(0..3, |it| it.audit = Some(head(batches)));
            crawl(&mut world, slot, 1500);
            for node in &world.nodes {
                let named = node.boot.heard.iter().rev().find_map(|it| match it {
                    ToNode::Confirmed(it) => it.audit_head,
                    _ => None,
                });
                assert_eq!(named, Some(head(batches)), "beside slot {slot}");
            }
        }
    }
}

#[test]
fn a_report_that_was_passed_on_late_hides_no_newer_head() {
    let mut world = World::with_replicas(3).with_members(3);
    for batches in [5, 3] {
        world.script([1], |it| it.audit = Some(head(batches)));
        world.run(1000);
    }
    let nodes = world.status().nodes;
    let heads = nodes.iter().filter_map(|it| it.report.as_ref()?.audit);
    assert_eq!(Vec::from_iter(heads), [head(5)]);
}
