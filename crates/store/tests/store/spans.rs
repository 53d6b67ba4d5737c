//! Copies whose records travel with their values.

use kedge_core::wire;
use kedge_store::Tuning;

use kedge_testkit::store::*;

fn joiner(truth: &Truth) -> Node {
    let mut node = Node::new(2);
    node.store.begin_copy(&truth.header);
    node
}

#[test]
fn a_full_copy_sends_each_key_once_and_survives_a_crash() {
    let truth = history(4000, 2);
    let mut source = Node::with(1, &truth);
    source.disk.set_size(1 << 30);
    source.settle();
    let mut node = joiner(&truth);
    while let Some(request) = node.store.next_copy_request() {
        let (reply, _) = source.answer(&request).unwrap();
        node.store.merge(request, reply);
        let unsent = node.store.stats().damaged_records;
        assert_eq!(unsent, 0, "their keys must travel again");
    }
    let sent = joiner(&truth).copy_from(&source) as u64;
    // The source has each key once in its index, and each value once in its log.
    let needed = source.store.space().unwrap().used;
    assert!(sent < needed, "{sent} against {needed}");
    assert!(node.sync());
    node.crash();
    node.assert_holds(&truth);
    node.settle();
    node.crash();
    node.assert_holds(&truth);
}

#[test]
fn a_late_span_neither_brings_back_a_deleted_key_nor_undoes_a_write() {
    let mut truth = history(2000, 1);
    let (source, mut node) = (Node::with(1, &truth), joiner(&truth));
    let changes = (0..100).map(|n| [Write::Delete(n * 20), Write::Put(n * 20 + 1, 5)]);
    truth.block(&changes.flatten().collect::<Vec<_>>());
    node.follow(&truth);
    // The source never hears of that block, so one pass must be right.
    for _ in 0..1000 {
        if let Some(request) = node.store.next_copy_request() {
            let (reply, _) = source.answer(&request).unwrap();
            node.store.merge(request, reply);
        }
    }
    node.assert_holds(&truth);
    node.sync();
    node.crash();
    node.assert_holds(&truth);
}

#[test]
fn a_node_far_behind_takes_only_what_is_newer_in_few_rounds() {
    let mut truth = history(100_000, 1);
    let [mut source, mut node] = [1, 2].map(|id| Node::tuned(id, Tuning::default()));
    node.follow(&truth);
    truth.block(&puts((0..5000).map(|n| n * 20)));
    truth.block(&[Write::Delete(1)]);
    source.follow(&truth);
    node.sync();
    node.store.begin_copy(&truth.header);
    let (mut sent, mut rounds) = (0, 0);
    while !node.store.is_whole() {
        let requests: Vec<_> = std::iter::from_fn(|| node.store.next_copy_request()).collect();
        for request in requests {
            let (reply, bytes) = source.answer(&request).unwrap();
            node.store.merge(request, reply);
            sent += bytes;
        }
        rounds += 1;
        assert!(rounds < 10);
    }
    assert!(sent < 5000 * 250, "{sent} bytes");
    node.assert_holds(&truth);
}

#[test]
fn an_altered_span_gives_no_wrong_value() {
    let truth = history(500, 1);
    let (source, mut node) = (Node::with(1, &truth), joiner(&truth));
    let mut altered = 0;
    while !node.store.has_all_records() {
        let request = node.store.next_copy_request().unwrap();
        let mut bytes = wire::encode(&source.answer(&request).unwrap().0);
        if let Some(at) = bytes.windows(12).position(|it| it == b"hidden-value") {
            bytes[at] ^= 1;
            altered += 1;
        }
        node.store.merge(request, wire::decode(&bytes).unwrap());
    }
    assert!(altered > 0);
    assert_eq!(node.check(&truth), altered);
    node.copy_from(&source);
    node.assert_holds(&truth);
}

#[test]
fn a_full_disk_takes_no_span_and_keeps_none_in_memory() {
    let truth = history(2000, 1);
    let (source, mut node) = (Node::with(1, &truth), joiner(&truth));
    node.disk.set_full(true);
    let mut failures = 0;
    for _ in 0..200 {
        let request = node.store.next_copy_request().unwrap();
        let job = (node.store).unpack(request.clone(), source.answer(&request).unwrap().0);
        failures += usize::from(!node.store.merge_unpacked(job.run()));
    }
    assert!(failures > 100 && node.store.stats().secrets == 0);
    node.disk.set_full(false);
    node.copy_from(&source);
    node.crash();
    node.assert_holds(&truth);
}

#[test]
fn a_node_that_is_still_copying_serves_the_ranges_that_it_has_and_no_others() {
    let truth = history(4000, 1);
    let (source, mut half, mut node) = (Node::with(1, &truth), joiner(&truth), joiner(&truth));
    while half.store.stats().secrets < 2000 {
        let request = half.store.next_copy_request().unwrap();
        (half.store).merge(request.clone(), source.answer(&request).unwrap().0);
    }
    let mut served = [0, 0];
    while !node.store.is_whole() {
        let mut request = node.store.next_copy_request().unwrap();
        let is_shared = request.is_for_spans() && half.store.can_serve(&mut request);
        let peer = if is_shared { &half } else { &source };
        let reply = peer.store.reader().serve_copy(&request).unwrap();
        served[usize::from(is_shared)] += usize::from(request.is_for_spans());
        node.store.merge(request, reply);
        assert!(
            served[1] < 100,
            "it took wrong ranges, and went round again"
        );
    }
    assert!(served[1] > served[0] / 2, "{served:?}");
    node.assert_holds(&truth);
}
