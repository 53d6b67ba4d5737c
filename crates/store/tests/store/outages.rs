//! Disks that fail for a while, with no stored byte changed.

use kedge_store::{Store, Tolerate, Tuning};
use kedge_testkit::{BadReads, store::*};

fn open(node: &Node, tolerate: Tolerate) -> Option<Store> {
    let (disk, tuning) = (node.disk.clone(), Tuning::tiny());
    Store::open_tolerating(
        disk,
        &node.keys,
        digest_key(),
        &secret(99),
        tuning,
        tolerate,
    )
    .ok()
}

#[test]
fn values_that_could_not_be_read_are_found_again_without_a_peer() {
    for reads in [BadReads::Fail, BadReads::GiveZeros] {
        for restarts in [false, true] {
            let mut truth = history(300, 2);
            let mut node = Node::with(1, &truth);
            node.disk.set_bad_reads(Some(reads));
            for _ in 0..3 {
                truth.block(&puts(1000..1200));
                node.follow(&truth);
                node.settle();
            }
            assert!(node.store.missing_values() > 0);
            node.disk.set_bad_reads(None);
            if restarts {
                node.crash();
                node.follow(&truth);
            }
            node.settle();
            node.assert_holds(&truth);
        }
    }
}

#[test]
fn values_that_came_in_spans_are_found_again_too() {
    let truth = history(600, 1);
    let mut node = Node::new(2);
    node.store.allow_spans();
    node.store.begin_copy(&truth.header);
    node.copy_from(&Node::with(1, &truth));
    node.disk.set_bad_reads(Some(BadReads::Fail));
    node.settle();
    node.disk.set_bad_reads(None);
    node.settle();
    node.assert_holds(&truth);
}

#[test]
fn an_open_fails_while_reads_do() {
    let node = Node::with(1, &history(300, 2));
    node.disk.set_bad_reads(Some(BadReads::Fail));
    assert!(open(&node, Tolerate::NoFailedReads).is_none());
    assert!(open(&node, Tolerate::FewFailedReads).is_none());
    assert!(kedge_store::last_applied(&*node.disk, &node.keys).is_err());
    node.disk.set_bad_reads(Some(BadReads::GiveZeros));
    assert!(open(&node, Tolerate::NoFailedReads).is_none());
}

#[test]
fn a_store_that_could_not_read_its_records_removes_no_file() {
    for reads in [BadReads::Fail, BadReads::GiveZeros] {
        let truth = history(300, 2);
        let mut node = Node::with(1, &truth);
        node.disk.set_bad_reads(Some(reads));
        node.store = open(&node, Tolerate::AllFailedReads).unwrap();
        node.settle();
        node.disk.set_bad_reads(None);
        node.settle();
        node.crash();
        node.assert_holds(&truth);
    }
}

#[test]
fn a_bad_sector_is_mended_from_a_peer() {
    let truth = history(300, 2);
    let (source, mut node) = (Node::with(1, &truth), Node::with(2, &truth));
    node.disk.wear_out(&node.files("index")[0], 5000);
    assert!(open(&node, Tolerate::NoFailedReads).is_none());
    node.store = open(&node, Tolerate::FewFailedReads).unwrap();
    node.copy_from(&source);
    node.settle();
    node.crash();
    node.assert_holds(&truth);
}

#[test]
fn what_a_failed_sync_left_in_the_cache_is_not_taken_for_stored() {
    let truth = history(15, 1);
    let mut node = Node::with(1, &truth);
    node.disk.set_syncs_fail(true);
    node.store.append(truth.fork(&puts([1])).last());
    assert!(!node.sync());
    node.disk.set_syncs_fail(false);
    node.reopen();
    let vouched = node.store.stored_headers();
    node.crash();
    assert_eq!(node.store.stored_headers(), vouched);
}

#[test]
fn a_span_that_lacks_a_value_does_not_cost_the_one_that_is_here() {
    let mut truth = history(10, 1);
    let mut node = Node::with(2, &truth);
    let mut source = Node::with(1, &truth);
    source.disk.corrupt(&source.files("log")[0], 1000);
    source.settle();
    truth.block(&puts(10..200));
    source.follow(&truth);
    assert_eq!(source.store.missing_values(), 1);
    node.store.allow_spans();
    node.store.begin_copy(&truth.header);
    while let Some(request) = node.store.next_copy_request() {
        let (reply, _) = source.answer(&request).unwrap();
        node.store.merge(request, reply);
    }
    node.assert_holds(&truth);
}
