//! Records with many revisions, beside those of format 1.

use kedge_testkit::store::*;

#[test]
fn a_deleted_value_is_unread_but_survives_restarts_and_copies() {
    let mut truth = history(50, 2);
    let counts: Vec<_> = (0..300).map(|_| Write::Count(7, 30, 1000)).collect();
    truth.block(&counts);
    truth.block(&[Write::Hide(7, 301), Write::Hide(7, 0), Write::Destroy(7, 1)]);
    let mut source = Node::with(1, &truth);
    source.crash();
    source.follow(&truth);
    source.assert_holds(&truth);

    let mut node = Node::new(2);
    node.store.begin_copy(&truth.header);
    node.copy_from(&source);
    truth.block(&[Write::Hide(7, 301), Write::Hide(7, 0)]);
    node.follow(&truth);
    node.assert_holds(&truth);
    assert!(truth.state[&key(7)].current().is_some());
}
