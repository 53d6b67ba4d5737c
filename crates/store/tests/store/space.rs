//! A disk that is too small for all that is offered to it.

use kedge_store::{Disk, Tuning};
use kedge_testkit::{BadReads, store::*};

const SIZE: u64 = 400 << 10;
/// The part of the default ballast that is for the log alone.
const CORE: u64 = 8 << 20;

/// Applies the writes, as a sequencer would: puts only while there is room.
fn offer(node: &mut Node, truth: &mut Truth, writes: impl Iterator<Item = Write>) -> usize {
    let mut taken = 0;
    for write in writes {
        if matches!(write, Write::Delete(_)) || node.store.space().unwrap().room > 0 {
            truth.block(&[write]);
            node.follow(truth);
            taken += 1;
        }
        node.sync();
        while let Some(job) = node.store.maintain() {
            node.store.finish(job.run());
            node.sync();
            assert!(node.disk.used_bytes() <= SIZE);
        }
    }
    taken
}

#[test]
fn writes_that_heed_the_room_never_fill_the_disk_and_deletes_give_it_back() {
    let (mut node, mut truth) = (Node::new(1), Truth::default());
    node.disk.set_size(SIZE);
    node.tick();
    let empty = node.store.space().unwrap();
    let puts = |keys: std::ops::Range<u32>| keys.map(|n| Write::Put(n, 2000));
    let stored = offer(&mut node, &mut truth, puts(0..400));
    assert!((110..150).contains(&stored), "{stored}");

    // Every segment keeps half of its values, so all that is freed must be moved first.
    let keys = 0..stored as u32;
    offer(
        &mut node,
        &mut truth,
        keys.clone().step_by(2).map(Write::Delete),
    );
    let overwrites = (0..2000).map(|n| Write::Put(1000 + n % 20, 2000));
    assert_eq!(offer(&mut node, &mut truth, overwrites), 2000);

    let all = (0..400).chain(1000..1020).map(Write::Delete);
    offer(&mut node, &mut truth, all);
    node.settle();
    assert!(node.store.space().unwrap().room > empty.room * 9 / 10);
    node.crash();
    node.follow(&truth);
    node.assert_holds(&truth);
}

#[test]
fn every_file_that_ever_held_a_destroyed_value_goes_though_garbage_is_slight() {
    let (mut node, mut truth) = (Node::tuned(1, Tuning::default()), Truth::default());
    for writes in [puts(0..20), vec![Write::Delete(3)]] {
        truth.block(&writes);
        node.follow(&truth);
        node.sync();
        node.reopen();
    }
    let old = node.files("log-");
    let mut left_after_an_hour = || {
        (0..36_010).for_each(|_| node.tick());
        let files = node.files("log-");
        old.iter().filter(|name| files.contains(name)).count()
    };
    assert_eq!([(); 3].map(|()| left_after_an_hour()), [2, 1, 0]);
    node.crash();
    node.follow(&truth);
    node.assert_holds(&truth);
}

#[test]
fn checkpoints_under_a_flood_write_little_again() {
    let (mut node, mut truth) = (Node::new(1), Truth::default());
    let mut bytes = 0;
    for height in 1..=400 {
        let block = truth.block(&[Write::Put(height as u32 % 4, 2000)]);
        bytes += block.bytes().len() as u64;
        node.store.append(&block);
        if height > 8 {
            node.store.apply(&truth.blocks[height - 9]);
        }
        node.tick();
    }
    assert!(node.store.written_bytes() < bytes * 5 / 4);
}

#[test]
fn restarts_leave_few_segments() {
    let (mut truth, mut node) = (
        Truth::default(),
        Node::tuned(1, kedge_store::Tuning::default()),
    );
    for count in 0..200 {
        truth.block(&puts([count]));
        node.follow(&truth);
        (0..3).for_each(|_| node.tick());
        node.reopen();
        assert!(node.files("log").len() < 80, "after {count}");
    }
    node.follow(&truth);
    node.assert_holds(&truth);
}

#[test]
fn a_copy_of_quite_other_data_fits_a_disk_of_the_documented_size() {
    let big = |keys: std::ops::Range<u32>| Vec::from_iter(keys.map(|n| Write::Put(n, 2000)));
    let mut truth = Truth::default();
    big(0..1000).chunks(4).for_each(|it| drop(truth.block(it)));
    let mut node = Node::with(2, &truth);
    let size = node.disk.used_bytes() * 8 / 5;
    node.disk.set_size(size);
    node.settle();
    for (n, write) in (0..).zip(big(1000..2000)) {
        truth.block(&[Write::Delete(n), write]);
    }
    let source = Node::with(1, &truth);
    node.store.begin_copy(&truth.header);
    for _ in 0..5000 {
        if let Some(request) = node.store.next_copy_request() {
            let (reply, _) = source.answer(&request).unwrap();
            node.store.merge(request, reply);
        }
        node.tick();
        assert!(node.disk.used_bytes() < size);
    }
    node.assert_holds(&truth);
}

#[test]
fn a_disk_that_something_else_has_filled_takes_deletes_and_offers_no_room() {
    let (mut node, mut truth) = (Node::tuned(1, Tuning::default()), history(300, 1));
    node.disk.set_size(1 << 30);
    node.follow(&truth);
    node.settle();
    let ballast = node.disk.ballast();
    node.disk.fill();
    for n in 0..300 {
        truth.block(&[Write::Delete(n)]);
        node.follow(&truth);
        assert!(node.sync());
        node.tick();
    }
    assert_eq!(node.store.space().unwrap().room, 0);
    node.crash();
    node.assert_holds(&truth);
    node.disk.set_full(false);
    node.settle();
    assert!(node.disk.ballast() >= ballast);
}

fn on_a_filled_disk() -> (Node, Truth) {
    let mut truth = Truth::default();
    let writes = Vec::from_iter((0..3000).map(|n| Write::Put(n, 1000)));
    writes.chunks(8).for_each(|it| drop(truth.block(it)));
    let mut node = Node::with(1, &truth);
    node.disk.set_size(1 << 30);
    node.settle();
    node.disk.fill();
    (node, truth)
}

#[test]
fn scattered_deletes_give_room_back_on_a_filled_disk() {
    let (mut node, mut truth) = on_a_filled_disk();
    let used = node.disk.used_bytes();
    for n in (0..3000).step_by(5) {
        truth.block(&[Write::Delete(n)]);
        node.follow(&truth);
        let is_stored = node.sync();
        assert!(is_stored || n > 0, "it had no ballast");
        assert!(is_stored, "the ballast is used up");
        node.tick();
    }
    assert!(node.disk.used_bytes() < used * 9 / 10);
    node.crash();
    node.follow(&truth);
    node.assert_holds(&truth);
}

#[test]
fn blocks_that_free_nothing_never_use_up_a_filled_disks_ballast() {
    free_nothing(false);
}

/// A known issue: see docs/reference/known-issues.md.
#[test]
#[should_panic(expected = "the ballast is used up")]
fn known_issue_a_filler_that_is_quicker_than_the_ballast_uses_it_up() {
    free_nothing(true);
}

/// As under a backlog of expiries, or in an idle cluster.
fn free_nothing(is_filler_quicker: bool) {
    let (mut node, mut truth) = on_a_filled_disk();
    for n in 0..2400 {
        let ballast = node.disk.ballast();
        truth.block(&Vec::from_iter(
            (n % 2 == 0).then_some(Write::Hide(n / 2, 0)),
        ));
        node.follow(&truth);
        assert!(node.sync(), "the ballast is used up after {n}");
        node.tick();
        if is_filler_quicker && node.disk.ballast() > ballast {
            node.disk.set_ballast(ballast).unwrap();
            node.disk.fill();
        }
        if n % 1000 == 999 {
            node.reopen();
        }
    }
    node.follow(&truth);
    node.assert_holds(&truth);
}

#[test]
fn no_checkpoint_is_drafted_until_the_index_fits() {
    let mut truth = history(2000, 1);
    let mut node = Node::with(1, &truth);
    node.settle();
    let before = node.files("index");
    for _ in 0..400 {
        node.disk.set_size(node.disk.used_bytes() + (10 << 10));
        (0..11).for_each(|_| node.tick());
        truth.block(&[Write::Put(0, 2000)]);
        node.follow(&truth);
    }
    assert_eq!(node.files("index"), before);
    node.disk.set_size(1 << 30);
    node.settle();
    assert_ne!(node.files("index"), before);
    node.crash();
    node.assert_holds(&truth);
}

/// The node has missed an overwrite of most values, and has jumped. Old and new don't both fit its disk.
fn jumped_on_a_small_disk(count: u32, len: usize) -> (Node, Node, Truth, u64) {
    let mut truth = Truth::default();
    let overwrite = |truth: &mut Truth, keys: std::ops::Range<u32>| {
        let puts = Vec::from_iter(keys.map(|n| Write::Put(n * 37 % count, len)));
        (puts.chunks(2000 / len)).for_each(|it| drop(truth.block(it)))
    };
    overwrite(&mut truth, 0..2 * count);
    let mut node = Node::with(2, &truth);
    let size = node.disk.used_bytes() * 5 / 4;
    node.disk.set_size(size);
    node.settle();
    overwrite(&mut truth, 0..count);
    node.store.begin_copy(&truth.header);
    (node, Node::with(1, &truth), truth, size)
}

#[test]
fn a_copy_asks_for_no_more_at_once_than_its_disk_has_room_for() {
    let (mut node, source, truth, size) = jumped_on_a_small_disk(3000, 150);
    for _ in 0..2000 {
        for request in Vec::from_iter(std::iter::from_fn(|| node.store.next_copy_request())) {
            let (reply, _) = source.answer(&request).unwrap();
            node.store.merge(request, reply);
        }
        node.sync();
        // The last eighth is for upkeep.
        assert!(node.disk.used_bytes() < size / 8 * 7);
        node.tick();
    }
    node.assert_holds(&truth);
}

#[test]
fn new_blocks_leave_a_copy_the_room_to_end_however_long_no_peer_answers() {
    let overwrite = |n| vec![Write::Put(n * 7 % 300, 2000)];
    let replace = |n| vec![Write::Delete(n), Write::Put(300 + n, 2000)];
    for writes in [overwrite, replace] {
        let (mut node, mut source, mut truth, size) = jumped_on_a_small_disk(300, 2000);
        (0..size as u32 / 1000).for_each(|n| drop(truth.block(&writes(n))));
        source.follow(&truth);
        let mut early = Vec::new();
        for tick in 0..5000 {
            // As a node does, it takes blocks while the store says so, and keeps an answer until it has that one's.
            while let Some(block) = truth.blocks.get(node.height() as usize)
                && node.store.has_room()
            {
                node.store.apply(block);
            }
            if let Some(request) = (tick > 100)
                .then(|| node.store.next_copy_request())
                .flatten()
            {
                early.push((source.answer(&request).unwrap().0, request));
            }
            for (reply, request) in std::mem::take(&mut early) {
                match node.store.can_take(reply.head().height) {
                    true => node.store.merge(request, reply),
                    false => early.push((reply, request)),
                }
            }
            node.tick();
            assert!(node.disk.used_bytes() < size, "it is full");
        }
        node.assert_holds(&truth);
        assert!(node.sync());
        node.crash();
        node.assert_holds(&truth);
    }
}

/// A known issue: see docs/reference/known-issues.md. No file may go until the log is durable.
#[test]
#[should_panic(expected = "it stays full")]
fn known_issue_a_copy_that_has_filled_its_disk_makes_no_room() {
    let (mut node, mut source, mut truth, size) = jumped_on_a_small_disk(300, 2000);
    // New blocks fill it before any answer comes, as 0.5.0 let them, and more wait in memory.
    for n in 0.. {
        truth.block(&[Write::Put(n * 7 % 300, 2000)]);
        node.follow(&truth);
        match node.disk.used_bytes() < size {
            true => drop(node.sync()),
            false if node.store.stats().unsynced_bytes > 50_000 => break,
            false => {}
        }
    }
    source.follow(&truth);
    for _ in 0..3000 {
        let waiting = node.store.stats().unsynced_bytes;
        node.disk.set_full(node.disk.used_bytes() + waiting > size);
        if let Some(request) = node.store.next_copy_request() {
            let (reply, _) = source.answer(&request).unwrap();
            node.store.merge(request, reply);
        }
        node.tick();
    }
    assert_eq!(node.store.space().unwrap().room, 0, "`status` goes by this");
    assert!(
        node.store.is_whole() && node.store.is_synced(),
        "it stays full"
    );
    node.assert_holds(&truth);
    node.crash();
    node.assert_holds(&truth);
}

#[test]
fn a_full_disk_after_a_copy_gives_up_nothing_that_was_durable() {
    let (mut node, source, mut truth, _) = jumped_on_a_small_disk(300, 2000);
    node.copy_from(&source);
    node.settle();
    // Garbage enough for a compaction.
    truth.block(&Vec::from_iter((0..200).map(Write::Delete)));
    node.follow(&truth);
    node.sync();
    node.disk.set_full(true);
    truth.block(&puts([1]));
    node.follow(&truth);
    node.sync();
    node.settle();
    node.disk.set_full(false);
    node.reopen();
    node.follow(&truth);
    node.assert_holds(&truth);
}

#[test]
fn values_that_are_found_again_on_a_full_disk_keep_their_files() {
    let truth = history(300, 1);
    let mut node = Node::with(1, &truth);
    node.disk.set_bad_reads(Some(BadReads::Fail));
    node.check(&truth);
    node.tick();
    node.store.write_off(&node.store.inquest());
    node.settle();
    node.disk.set_bad_reads(None);
    node.disk.set_full(true);
    node.reopen();
    node.settle();
    node.disk.set_full(false);
    node.reopen();
    node.settle();
    node.assert_holds(&truth);
}

#[test]
fn what_a_copy_could_not_write_is_collected() {
    let truth = history(100, 1);
    let (source, mut node) = (Node::with(1, &truth), Node::new(2));
    node.store.begin_copy(&truth.header);
    while node.store.stats().copied_bytes == 0
        || node.disk.used_bytes() == node.store.stats().disk_bytes
    {
        node.disk.set_full(node.store.stats().copied_bytes > 0);
        let request = node.store.next_copy_request().unwrap();
        let (reply, _) = source.answer(&request).unwrap();
        node.store.merge(request, reply);
    }
    node.store.begin_copy(&truth.header);
    node.disk.set_full(false);
    node.copy_from(&source);
    node.settle();
    node.assert_holds(&truth);
    assert_eq!(node.disk.used_bytes(), node.store.stats().disk_bytes);
}

#[test]
fn upkeep_takes_no_more_room_than_slow_syncs_give_back() {
    let mut truth = Truth::default();
    (0..600).for_each(|n| drop(truth.block(&[Write::Put(n, 2000)])));
    let mut node = Node::with(1, &truth);
    let size = node.disk.used_bytes() * 8 / 7;
    node.disk.set_size(size);
    node.settle();
    // Not every third, which would be one app's, and empty whole segments.
    truth.block(&Vec::from_iter((0..600).step_by(5).map(Write::Delete)));
    node.follow(&truth);
    for _ in 0..20 {
        for _ in 0..500 {
            if let Some(job) = node.store.maintain() {
                node.store.finish(job.run());
            }
        }
        node.sync();
        assert!(node.disk.used_bytes() < size);
    }
    assert!(node.disk.used_bytes() < size * 4 / 5);
    node.assert_holds(&truth);
}

/// Three segments and more, on a disk with room, of whose values only those that `stay` are left.
fn thinned_out(stay: fn(&u32) -> bool, fill: fn(&Node)) -> (Node, Truth) {
    let (mut node, mut truth) = (Node::tuned(1, Tuning::default()), Truth::default());
    node.disk.set_size(1 << 30);
    for n in 0..1200 {
        truth.block(&[Write::Put(n, 50_000)]);
        node.follow(&truth);
        node.tick();
    }
    fill(&node);
    let deletes = (0..1200).filter(|n| !stay(n)).map(Write::Delete);
    truth.block(&Vec::from_iter(deletes));
    node.follow(&truth);
    assert!(node.sync());
    (node, truth)
}

#[test]
fn compaction_begins_no_segment_whose_values_do_not_fit() {
    const LEFT: u64 = 4 << 20;
    let leave_little = |node: &Node| node.disk.set_size(node.disk.used_bytes() + CORE + LEFT);
    let (mut node, truth) = thinned_out(|n| n % 5 > 0, leave_little);
    for _ in 0..300 {
        if let Some(job) = node.store.maintain() {
            node.store.finish(job.run());
        }
        let free = node.disk.free_bytes().unwrap() + node.disk.ballast() - CORE;
        assert!(node.store.stats().unsynced_bytes < free);
        node.sync();
    }
    node.assert_holds(&truth);
}

#[test]
fn a_compaction_whose_room_is_taken_leaves_the_ballast_to_deletes() {
    let leave_enough = |node: &Node| {
        node.disk
            .set_size(node.disk.used_bytes() + CORE + (20 << 20))
    };
    let (mut node, mut truth) = thinned_out(|n| n % 5 > 0, leave_enough);
    // No sync ends while it runs.
    for _ in 0..300 {
        if let Some(job) = node.store.maintain() {
            node.store.finish(job.run());
        }
        if node.store.stats().compacted_bytes == 0 {
            node.sync();
        }
    }
    assert!(node.store.stats().compacted_bytes > 0);
    let ballast = node.disk.ballast();
    node.disk.fill();
    truth.block(&[Write::Delete(1)]);
    node.follow(&truth);
    assert!(node.sync());
    node.settle();
    assert!(node.store.is_synced() && node.disk.ballast() > ballast / 4 * 3);
    node.crash();
    node.follow(&truth);
    node.assert_holds(&truth);
}

#[test]
fn deletes_give_room_back_on_a_disk_that_something_else_keeps_full() {
    let (mut node, truth) = thinned_out(|n| n % 100 == 0, |node| node.disk.fill());
    let (used, ballast) = (node.disk.used_bytes(), node.disk.ballast());
    node.settle();
    assert!(node.disk.used_bytes() < used / 3);
    assert!(node.store.is_synced() && node.disk.ballast() > ballast / 4 * 3);
    node.crash();
    node.follow(&truth);
    node.assert_holds(&truth);
}

/// A known issue: see docs/reference/known-issues.md. The node has missed an overwrite of every tenth value.
#[test]
#[should_panic(expected = "the copy never ends")]
fn known_issue_one_filled_disk_uses_up_its_ballast_in_a_copy() {
    let (mut node, mut truth) = on_a_filled_disk();
    (0..300).for_each(|n| drop(truth.block(&[Write::Put(n * 10, 1000)])));
    let source = Node::with(2, &truth);
    node.store.begin_copy(&truth.header);
    for _ in 0..1000 {
        if let Some(request) = node.store.next_copy_request() {
            let (reply, _) = source.answer(&request).unwrap();
            node.store.merge(request, reply);
        }
        node.tick();
    }
    assert!(node.store.is_whole() && node.sync(), "the copy never ends");
    node.assert_holds(&truth);
}
