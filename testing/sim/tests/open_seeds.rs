//! Open bugs that only a seed shows. A change of protocol can move one: find another seed before calling it fixed.

use kedge_sim::rollbacks;

#[test]
#[should_panic(expected = "an answer lacks what is known")]
fn known_issue_a_plain_recovery_drops_writes_that_only_a_joiner_has() {
    if let Some(violation) = rollbacks::run(838).violation {
        panic!("{violation}");
    }
}

#[test]
#[should_panic(expected = "has not yet shown its data")]
fn known_issue_an_accepted_loss_waits_for_ever_for_a_running_node() {
    if let Some(violation) = rollbacks::run(741).violation {
        panic!("{violation}");
    }
}
