//! Reading one block's whole state while others are applied, and loading it into another store.

use bytes::Bytes;
use kedge_core::log::Record;
use kedge_store::{Pages, ReadError, Snapshot};

use kedge_testkit::store::{Node, Truth, Write, digest_key, history, puts};

fn snapshot(node: &Node) -> Snapshot {
    node.store.reader().snapshot(digest_key()).unwrap()
}

fn pages(snapshot: Snapshot, threads: usize) -> Pages<Vec<(Record, Vec<Bytes>)>> {
    snapshot.pages(0, (threads, 0), |page| page)
}

#[test]
fn a_snapshot_keeps_its_height_through_writes_deletes_and_compaction() {
    let mut truth = history(3000, 2);
    let (mut node, mut copy, then) = (Node::with(1, &truth), Node::new(2), truth.clone());
    // So that compaction does not wait.
    node.disk.set_size(4 * node.disk.used_bytes());
    let (snapshot, mut found, mut round) = (snapshot(&node), Vec::new(), 0);
    assert_eq!(snapshot.header, then.header);
    let mut pages = pages(snapshot, 1);
    while let Some(page) = pages.next_page().unwrap() {
        copy.store.load(&page).unwrap();
        found.extend(page.into_iter().map(|(record, _)| record));
        round += 1;
        truth.block(&puts((0..4000).filter(|n| (n + round) % 3 != 0)));
        truth.block(&Vec::from_iter((round..3000).step_by(4).map(Write::Delete)));
        node.follow(&truth);
        node.settle();
    }
    assert!(round > 4 && node.store.stats().compacted_bytes > 0);
    assert!(found.iter().eq(then.state.values()));

    let store = std::mem::replace(&mut copy.store, Node::new(3).store);
    let header = store.finish_loading(then.header.version).unwrap();
    copy.crash();
    assert!(copy.store.is_whole() && *copy.store.applied() == header);
    assert_eq!(header.digest, then.header.digest);
    let read = |pages: &mut Pages<_>| pages.next_page().unwrap();
    let mut loaded = self::pages(self::snapshot(&copy), 4);
    let mut original = self::pages(self::snapshot(&Node::with(4, &then)), 1);
    while let Some(page) = read(&mut original) {
        assert_eq!(read(&mut loaded), Some(page));
    }
}

#[test]
fn a_snapshot_fails_if_a_copy_changes_the_state_under_it() {
    let mut truth: Truth = history(2000, 1);
    let mut node = Node::with(1, &truth);
    let mut pages = pages(snapshot(&node), 1);
    pages.next_page().unwrap();
    truth.block(&puts(0..2000));
    truth.block(&[]);
    node.store.begin_copy(&truth.header);
    node.copy_from(&Node::with(2, &truth));
    let ending = std::iter::repeat_with(|| pages.next_page()).find(|it| !matches!(it, Ok(Some(_))));
    assert_eq!(ending, Some(Err(ReadError::Incomplete)));
}

#[test]
fn a_value_that_is_written_off_comes_as_destroyed_if_that_is_asked_for() {
    let truth = history(15, 1);
    let mut node = Node::with(1, &truth);
    node.disk.corrupt(&node.files("log")[0], 1500);
    node.settle();
    let page = |node: &Node, leaves_out: bool| {
        let mut snapshot = snapshot(node);
        if leaves_out {
            snapshot.leave_out_lost();
        }
        pages(snapshot, 1).next_page()
    };
    assert_eq!(page(&node, true), Err(ReadError::Damaged));
    node.store.write_off(&node.store.inquest());
    assert_eq!(page(&node, false), Err(ReadError::Damaged));
    let page = page(&node, true).unwrap().unwrap();
    let values = page.iter().flat_map(|(_, values)| values);
    assert_eq!((page.len(), values.count()), (15, 14));

    let mut restored = Node::new(2);
    restored.store.load(&page).unwrap();
    let store = std::mem::replace(&mut restored.store, Node::new(3).store);
    store.finish_loading(truth.header.version).unwrap();
    restored.crash();
    assert!(restored.store.is_whole());
}
