//! Whatever the records are within the documented limits, each answer of a copy fits a link.

use kedge_core::{limits::MAX_VALUE_BYTES, revise::MAX_KEPT};
use kedge_store::Tuning;
use kedge_testkit::store::*;

const KEPT: usize = MAX_KEPT as usize;

/// Returns the largest exchange.
fn copy(truth: &Truth) -> usize {
    let [mut source, mut node] = [1, 2].map(|id| Node::tuned(id, Tuning::default()));
    source.follow(truth);
    source.sync();
    node.store.begin_copy(&truth.header);
    let mut largest = 0;
    for _ in 0..1000 {
        while let Some(request) = node.store.next_copy_request() {
            let (reply, bytes) = source.answer(&request).unwrap();
            node.store.merge(request, reply);
            largest = largest.max(bytes);
        }
        node.tick();
        if node.store.is_whole() {
            return largest;
        }
    }
    panic!("the copy did not finish");
}

#[test]
fn the_largest_history_is_copied_in_parts() {
    let mut truth = history(8000, 1);
    for _ in 0..KEPT / 10 {
        truth.block(&vec![Write::Signed(4000, MAX_VALUE_BYTES, KEPT); 10]);
    }
    assert!(copy(&truth) < 4 << 20);
}
