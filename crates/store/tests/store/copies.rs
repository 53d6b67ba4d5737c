//! Copies from peers.

use std::collections::VecDeque;

use kedge_core::wire;
use kedge_store::{ReadError, Tuning, Which};

use kedge_testkit::store::*;

#[test]
fn a_new_node_refuses_until_it_has_copied_and_then_survives_a_crash() {
    let truth = history(2000, 2);
    let (source, mut node) = (Node::with(1, &truth), Node::new(2));
    node.store.begin_copy(&truth.header);
    assert_eq!(
        node.store.reader().get(&key(1), Which::Current),
        Err(ReadError::Incomplete)
    );
    let mut progress = vec![node.store.copy_progress().unwrap()];
    while let Some(request) = node.store.next_copy_request() {
        assert!(!node.store.is_whole());
        node.store
            .merge(request.clone(), source.answer(&request).unwrap().0);
        progress.extend(node.store.copy_progress());
    }
    assert!(
        progress.is_sorted() && progress[0] == 0 && *progress.last().unwrap() > 950,
        "{progress:?}"
    );
    assert!(node.store.is_whole() && node.sync());
    node.crash();
    node.assert_holds(&truth);
}

#[test]
fn a_copy_finishes_under_constant_writes_from_sources_that_lag_and_fail() {
    let mut truth = history(2000, 1);
    let (mut source, mut node) = (Node::with(1, &truth), Node::new(2));
    node.store.begin_copy(&truth.header);
    let (mut in_flight, mut round) = (VecDeque::new(), 0);
    while !node.store.is_whole() {
        round += 1;
        assert!(round < 500, "the copy does not finish");
        if round % 4 == 0 {
            source.follow(&truth);
        }
        while let Some(request) = node.store.next_copy_request() {
            in_flight.push_back((source.answer(&request).unwrap().0, request));
        }
        let changes = (0..10).flat_map(|n| {
            [
                Write::Delete((round * 131 + n * 197) % 2500),
                Write::Put((round * 71 + n * 251) % 2500, 50),
            ]
        });
        truth.block(&changes.collect::<Vec<_>>());
        node.follow(&truth);
        for (index, (reply, request)) in in_flight.drain(..).enumerate() {
            match (round as usize + index) % 5 {
                0 => node.store.copy_failed(request),
                _ => node.store.merge(request, reply),
            }
        }
        node.tick();
    }
    node.assert_holds(&truth);
}

#[test]
fn a_late_reply_neither_brings_back_a_deleted_key_nor_undoes_a_write() {
    let mut truth = history(10, 1);
    let (source, mut node) = (Node::with(1, &truth), Node::new(2));
    node.store.begin_copy(&truth.header);
    let request = node.store.next_copy_request().unwrap();
    let (reply, _) = source.answer(&request).unwrap();
    truth.block(&[Write::Delete(1), Write::Put(2, 5)]);
    node.follow(&truth);
    node.store.merge(request, reply);
    assert!(node.store.has_all_records());
    assert_eq!(node.store.record(&key(1)), None);
    node.copy_from(&source);
    node.assert_holds(&truth);
}

#[test]
fn a_reply_from_before_the_copy_or_from_the_future_is_not_merged() {
    let mut truth = history(10, 1);
    let behind = Node::with(1, &truth);
    let header = truth.block(&puts([1])).header().clone();
    truth.block(&puts([2]));
    let (ahead, mut node) = (Node::with(2, &truth), Node::new(3));
    node.store.begin_copy(&header);
    for source in [behind, ahead] {
        let request = node.store.next_copy_request().unwrap();
        node.store
            .merge(request.clone(), source.answer(&request).unwrap().0);
        assert_eq!(node.store.stats().secrets, 0);
    }
}

#[test]
fn a_node_that_is_behind_fetches_in_proportion_to_what_it_missed() {
    let sent = |keys: u32, missed: u32| {
        let mut truth = history(keys, 1);
        let [mut source, mut node] = [1, 2].map(|id| Node::tuned(id, Tuning::default()));
        node.follow(&truth);
        truth.block(
            &(0..missed)
                .map(|n| [Write::Put(n * 97, 100), Write::Delete(n * 97)][n as usize % 2].clone())
                .collect::<Vec<_>>(),
        );
        source.follow(&truth);
        node.store.begin_copy(&truth.header);
        let sent = node.copy_from(&source);
        node.assert_holds(&truth);
        sent
    };
    for (keys, missed) in [(3000, 1), (30_000, 1), (30_000, 20)] {
        let sent = sent(keys, missed);
        assert!(
            sent < 8000 * missed as usize,
            "{sent} bytes for {missed} of {keys}"
        );
    }
}

#[test]
fn a_store_of_many_strides_is_compared_and_repaired_to_its_end() {
    let mut truth = history(30_000, 1);
    let [mut source, mut node] = [1, 2].map(Node::new);
    node.follow(&truth);
    truth.block(&[
        Write::Delete(0),
        Write::Delete(15_001),
        Write::Delete(29_999),
    ]);
    source.follow(&truth);
    node.store.begin_copy(&truth.header);
    let sent = node.copy_from(&source);
    assert!(sent < 30_000, "{sent}");

    let files = node.files("log");
    for file in &files[files.len() - 10..] {
        node.disk.corrupt(file, 3000);
    }
    assert!(node.check(&truth) > 0);
    node.copy_from(&source);
    node.assert_holds(&truth);
}

#[test]
fn a_node_drops_any_number_of_keys_that_were_deleted_while_it_was_away() {
    let mut truth = history(2000, 1);
    let mut node = Node::with(2, &truth);
    truth.block(&(3..2000).map(Write::Delete).collect::<Vec<_>>());
    node.store.begin_copy(&truth.header);
    node.copy_from(&Node::with(1, &truth));
    node.assert_holds(&truth);
}

#[test]
fn a_copy_resumes_after_a_crash_with_what_it_had() {
    let truth = history(2000, 1);
    let (source, mut node) = (Node::with(1, &truth), Node::new(2));
    node.store.begin_copy(&truth.header);
    while node.store.stats().copied_bytes < 150_000 {
        let request = node.store.next_copy_request().unwrap();
        node.store
            .merge(request.clone(), source.answer(&request).unwrap().0);
    }
    node.sync();
    node.crash();
    assert!(!node.store.is_whole());
    node.copy_from(&source);
    assert!(node.store.stats().copied_bytes <= 50_000);
    node.assert_holds(&truth);
}

#[test]
fn altered_messages_cause_no_panic_and_no_wrong_answer() {
    let truth = history(200, 1);
    let (source, mut node) = (Node::with(1, &truth), Node::new(2));
    node.store.begin_copy(&truth.header);
    let mut finished = 0;
    for round in 0..3000 {
        node.tick();
        if node.store.is_whole() {
            node.assert_holds(&truth);
            finished += 1;
            node = Node::new(2);
            node.store.begin_copy(&truth.header);
        }
        let Some(request) = node.store.next_copy_request() else {
            continue;
        };
        let alter = |mut bytes: Vec<u8>| {
            let at = round * 7919 % bytes.len();
            bytes[at] ^= u8::from(round % 5 == 0) << (round % 8);
            bytes
        };
        if let Ok(altered) = wire::decode(&alter(wire::encode(&request))) {
            source.answer(&altered);
        }
        match wire::decode(&alter(wire::encode(&source.answer(&request).unwrap().0))) {
            Ok(reply) => node.store.merge(request, reply),
            Err(_) => node.store.copy_failed(request),
        }
    }
    assert!(finished > 20);
}

#[test]
fn a_copy_that_a_block_completes_needs_a_sync_too() {
    let mut truth = history(10, 1);
    let mut node = Node::new(2);
    node.store.begin_copy(&truth.header);
    let block = truth.block(&(0..10).map(Write::Delete).collect::<Vec<_>>());
    node.store.append(&block);
    node.sync();
    node.store.apply(&block);
    assert!(node.store.is_whole() && !node.store.is_synced());
    node.sync();
    node.crash();
    node.assert_holds(&truth);
}
