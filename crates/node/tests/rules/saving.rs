//! An admin's command waits until key nodes have saved its order.

use std::time::Duration;

use kedge_core::policy::{ClientId, Expiry, Moment, PolicyChange, Scope};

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
