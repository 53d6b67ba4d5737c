//! An admin's command waits until key nodes have saved its order.

use std::time::Duration;

use kedge_core::{
    log::Header,
    policy::{ClientId, Expiry, Moment, PolicyChange, Scope},
    session::ToRegistry,
};
use kedge_node::Output;

use kedge_testkit::script::*;

#[test]
fn revocations_in_a_row_are_saved_without_a_pause() {
    let mut script = Script::serving();
    script.commit();
    script.confirm();
    for number in 0..5 {
        let (before, began) = (script.disk.contents()["view"].clone(), script.clock());
        let (ids, until) = (vec![ClientId([number; 8])], Some(Expiry::NEVER));
        script.change_policy(PolicyChange::Clients(
            Scope::Uris,
            ids,
            Moment::default(),
            until,
            None,
        ));
        script.tell(kedge_core::session::ToNode::Notice(script.stamp));
        script.confirm();
        script.pass(Duration::from_millis(10));
        assert!(script.disk.contents()["view"] != before);
        assert!(script.clock().since_boot < began.since_boot + Duration::from_millis(400));
    }
}

#[test]
fn a_node_reports_a_blocks_epoch_only_once_its_disk_marks_that_block() {
    let marked = |script: &mut Script| {
        script.await_new(|output| match output {
            Output::Registry {
                message: ToRegistry::Confirm(confirm),
                ..
            } => Some(confirm.report.as_ref()?.marked_epoch),
            _ => None,
        })
    };
    let mut script = Script::serving();
    let floor = script.view.epoch;
    let first = block(Header {
        floor,
        ..child_of(&script.header).header().clone()
    });
    script.spread(&first);
    script.anchor(&first);
    script.held_syncs = Some(Vec::new());
    script.confirm();
    assert!(script.has_applied(&first));
    script.commit();
    assert!(marked(&mut script) < floor);
    (0..2).for_each(|_| script.finish_syncs());
    assert_eq!(marked(&mut script), floor);
}
