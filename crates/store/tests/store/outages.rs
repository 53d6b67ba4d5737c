//! Disks that fail for a while, with no stored byte changed.

use kedge_store::{Disk, Store, Tolerate, Tuning};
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
fn one_file_that_cannot_be_synced_is_kept_and_mended_from_a_peer() {
    let truth = history(300, 2);
    let (source, mut node) = (Node::with(1, &truth), Node::with(2, &truth));
    let segments = node.files("log");
    node.disk.fail_syncs_of(&segments[0]);
    assert!(open(&node, Tolerate::FewFailedReads).is_none());
    node.store = open(&node, Tolerate::AllFailedReads).unwrap();
    assert!(!node.store.is_whole());
    node.copy_from(&source);
    node.settle();
    node.assert_holds(&truth);
    assert!(node.files("log").contains(&segments[0]));

    node.disk.fail_syncs_of(&node.files("index")[0]);
    assert!(open(&node, Tolerate::AllFailedReads).is_none());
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
    node.store.begin_copy(&truth.header);
    while let Some(request) = node.store.next_copy_request() {
        let (reply, _) = source.answer(&request).unwrap();
        node.store.merge(request, reply);
    }
    node.assert_holds(&truth);
}

/// Every value is read once while reads fail.
fn outage(node: &mut Node, truth: &Truth) {
    node.disk.set_bad_reads(Some(BadReads::Fail));
    node.check(truth);
    node.tick();
}

#[test]
fn a_value_whose_frame_is_damaged_outlasts_an_outage() {
    for (keys, restarts) in [(40, false), (40, true), (300, false), (300, true)] {
        let truth = history(keys, 600 / keys);
        let mut node = Node::with(1, &truth);
        let (checkpoint, logs) = (node.files("index").remove(0), node.files("log"));
        let is_old =
            |it: &&String| it["log-v1-".len()..][..10] < checkpoint["index-v1-".len()..][..10];
        assert!(logs.iter().any(|it| is_old(&it)));
        for name in logs.iter().filter(is_old) {
            node.disk.edit(name, |log| {
                let mut at = 0;
                while at < log.len() {
                    log[at + 20] ^= 1;
                    let field = |at| u32::from_le_bytes(log[at..][..4].try_into().unwrap());
                    at += 16 + (field(at + 8) + field(at + 12)) as usize;
                }
            });
        }
        node.assert_holds(&truth);
        outage(&mut node, &truth);
        node.store.write_off(&node.store.inquest());
        node.settle();
        node.disk.set_bad_reads(None);
        if restarts {
            node.crash();
            node.follow(&truth);
        }
        node.settle();
        node.assert_holds(&truth);
        node.crash();
        node.assert_holds(&truth);
    }
}

#[test]
fn reads_that_fail_on_and_off_take_no_room() {
    let mut truth = Truth::default();
    (0..200).for_each(|n| drop(truth.block(&[Write::Put(n, 2000)])));
    let mut node = Node::with(1, &truth);
    let before = node.store.written_bytes();
    for flap in 0..20 {
        outage(&mut node, &truth);
        node.disk.set_bad_reads(None);
        (0..flap * 3).for_each(|_| node.tick());
        assert!(node.store.written_bytes() < before * 11 / 10);
    }
    node.assert_holds(&truth);
}

#[test]
fn what_peers_give_while_reads_fail_on_and_off_never_fills_the_disk() {
    let mut truth = Truth::default();
    (0..400).for_each(|n| drop(truth.block(&[Write::Put(n, 2000)])));
    let (source, mut node) = (Node::with(1, &truth), Node::with(2, &truth));
    let size = node.disk.used_bytes() * 8 / 5;
    node.disk.set_size(size);
    node.settle();
    for _ in 0..10 {
        outage(&mut node, &truth);
        node.store.write_off(&node.store.inquest());
        for _ in 0..200 {
            if let Some(request) = node.store.next_copy_request() {
                let (reply, _) = source.answer(&request).unwrap();
                node.store.merge(request, reply);
            }
            node.tick();
            assert!(node.disk.used_bytes() < size);
        }
        node.disk.set_bad_reads(None);
        (0..10).for_each(|_| node.tick());
    }
    node.settle();
    node.assert_holds(&truth);
}

#[test]
fn a_full_disk_is_whole_again_after_an_outage_in_which_all_was_written_off() {
    let truth = history(300, 1);
    let mut node = Node::with(1, &truth);
    node.disk.set_size(1 << 30);
    node.disk.set_ballast(1 << 20).unwrap();
    node.disk.fill();
    outage(&mut node, &truth);
    node.store.write_off(&node.store.inquest());
    node.settle();
    assert!(node.store.is_whole());
    node.disk.set_bad_reads(None);
    node.settle();
    node.assert_holds(&truth);
    assert!(node.store.is_synced());
}

#[test]
fn many_values_that_are_written_off_need_only_the_ballast_at_the_next_start() {
    let truth = history(300, 1);
    let mut node = Node::with(1, &truth);
    for name in node.files("log").iter().take(3) {
        node.disk.edit(name, |log| log[8..].fill(0));
    }
    node.settle();
    assert!(node.store.missing_values() > 64);
    node.store.write_off(&node.store.inquest());
    node.settle();
    node.disk.set_size(1 << 30);
    node.disk.set_ballast(1 << 20).unwrap();
    node.disk.fill();
    node.crash();
    node.store.write_off(&node.store.inquest());
    node.settle();
    assert!(node.store.is_whole() && node.store.is_synced());
}

#[test]
fn a_start_knows_of_a_loss_although_the_first_of_many_lost_values_are_deleted() {
    let mut truth = history(17_000, 1);
    let mut node = Node::with(1, &truth);
    let mut last = Vec::from_iter(0..17_000);
    last.sort_by_key(|n| key(*n));
    let last = last.split_off(16_800);
    for n in &last {
        truth.block(&[Write::Put(*n, 5000)]);
    }
    node.follow(&truth);
    node.settle();
    for name in node.files("log") {
        let is_hit = |log: &mut Vec<u8>| {
            let mut at = 0;
            while at < log.len() {
                let field = |at| u32::from_le_bytes(log[at..][..4].try_into().unwrap()) as usize;
                let values = field(at + 12);
                at += 16 + field(at + 8) + values;
                log[at - 1] ^= u8::from(values == 5016);
            }
        };
        node.disk.edit(&name, is_hit);
    }
    node.check(&truth);
    node.tick();
    assert!(node.store.missing_values() > 150);
    node.store.write_off(&node.store.inquest());
    truth.block(&Vec::from_iter(
        last[..150].iter().copied().map(Write::Delete),
    ));
    node.follow(&truth);
    (0..2).for_each(|_| node.tick());
    node.crash();
    assert!(!node.store.is_whole());
}

#[test]
fn a_disk_of_the_documented_size_is_mended_when_all_its_values_are_damaged() {
    let large = Vec::from_iter((0..1000).map(|n| Write::Put(n, 2000)));
    let small = Vec::from_iter((0..3000).map(|n| Write::Put(n * 1237 % 3000, 300)));
    let harms = [(false, false), (true, false), (true, true)];
    let cases = harms.map(|harm| [(harm, large.chunks(1)), (harm, small.chunks(10))]);
    for ((is_marker_hit, restarts), blocks) in cases.into_iter().flatten() {
        let mut truth = Truth::default();
        blocks.for_each(|it| drop(truth.block(it)));
        let (source, mut node) = (Node::with(1, &truth), Node::with(2, &truth));
        let size = node.disk.used_bytes() * 8 / 5;
        node.disk.set_size(size);
        node.settle();
        for name in node.files("log") {
            (node.disk).edit(&name, |log| {
                log[if is_marker_hit { 0 } else { 8 }..].fill(0)
            });
        }
        for tick in 0..3000 {
            if restarts && tick == 300 {
                node.crash();
                node.follow(&truth);
            }
            for request in Vec::from_iter(std::iter::from_fn(|| node.store.next_copy_request())) {
                let (reply, _) = source.answer(&request).unwrap();
                node.store.merge(request, reply);
            }
            node.tick();
            assert!(node.disk.used_bytes() < size);
        }
        node.assert_holds(&truth);
    }
}

#[test]
fn damage_that_is_found_little_by_little_is_mended_in_the_last_room() {
    let mut truth = Truth::default();
    let writes = Vec::from_iter((0..3000).map(|n| Write::Put(n * 1237 % 3000, 300)));
    writes.chunks(10).for_each(|it| drop(truth.block(it)));
    let (source, mut node) = (Node::with(1, &truth), Node::with(2, &truth));
    let size = node.disk.used_bytes() * 8 / 5;
    node.disk.set_size(size);
    node.settle();
    for name in node.files("log") {
        node.disk.edit(&name, |log| log[8..].fill(0));
    }
    let fetch = |node: &mut Node| {
        while let Some(request) = node.store.next_copy_request() {
            let (reply, _) = source.answer(&request).unwrap();
            node.store.merge(request, reply);
        }
        node.sync();
    };
    // Clients find it before upkeep has a turn.
    for n in 0..3000 {
        let _ = node
            .store
            .reader()
            .get(&key(n), kedge_store::Which::Current);
        if node.disk.used_bytes() < size * 9 / 10 {
            fetch(&mut node);
        }
    }
    for _ in 0..3000 {
        fetch(&mut node);
        node.tick();
        assert!(node.disk.used_bytes() < size);
    }
    assert!(node.store.is_whole(), "it is never mended");
    node.assert_holds(&truth);
}

#[test]
fn a_read_that_does_not_end_is_noticed() {
    let mut node = Node::with(1, &history(10, 1));
    let job = std::iter::repeat_with(|| node.store.maintain())
        .flatten()
        .next()
        .unwrap();
    let is_hung_after = [100, 100].map(|ticks| {
        (0..ticks).for_each(|_| node.tick());
        node.store.is_hung()
    });
    assert_eq!(is_hung_after, [false, true]);
    node.store.finish(job.run());
    assert!(!node.store.is_hung());
}

#[test]
fn a_read_that_hangs_is_noticed_in_every_job_that_only_reads() {
    use std::sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    };
    let mut truth = history(300, 1);
    let (mut node, has_read) = (Node::with(1, &truth), Arc::new(AtomicBool::new(false)));
    node.settle();
    let noted = has_read.clone();
    node.disk.make_cold(move || noted.store(true, Relaxed));
    truth.block(&Vec::from_iter(
        (0..300).filter(|n| n % 8 > 0).map(Write::Delete),
    ));
    for reads in [None, Some(BadReads::Fail)] {
        node.disk.set_bad_reads(reads);
        for _ in 0..200 {
            truth.block(&puts([0]));
            node.follow(&truth);
            node.sync();
            let Some(job) = node.store.maintain() else {
                continue;
            };
            (0..200).for_each(|_| assert!(node.store.maintain().is_none()));
            let is_noticed = node.store.is_hung();
            has_read.store(false, Relaxed);
            let (used, done) = (node.disk.used_bytes(), job.run());
            let has_written = node.disk.used_bytes() != used;
            assert!(is_noticed || has_written || !has_read.load(Relaxed));
            node.store.finish(done);
        }
    }
    assert!(node.store.stats().compacted_bytes > 0 && node.store.missing_values() > 0);
}

#[test]
fn reads_that_are_slow_do_not_count_as_hung() {
    let mut node = Node::with(1, &history(300, 1));
    let (began, reads) = std::sync::mpsc::sync_channel(0);
    node.disk.make_cold(move || _ = began.send(()));
    for _ in 0..300 {
        let Some(job) = node.store.maintain() else {
            continue;
        };
        let thread = std::thread::spawn(|| job.run());
        // Each read takes a second.
        while !thread.is_finished() {
            if reads.try_recv().is_ok() {
                (0..10).for_each(|_| assert!(node.store.maintain().is_none()));
                assert!(!node.store.is_hung());
            }
            std::thread::yield_now();
        }
        node.store.finish(thread.join().unwrap());
    }
}

/// Zeroes the log, and this much of the checkpoint, and then lets a peer answer.
fn is_mended(index_tenths: usize, harm: fn(&Node, &Node)) -> bool {
    let mut truth = Truth::default();
    let writes = Vec::from_iter((0..2000).map(|n| Write::Put(n * 1237 % 2000, 600)));
    writes.chunks(5).for_each(|it| drop(truth.block(it)));
    let (source, mut node) = (Node::with(1, &truth), Node::with(2, &truth));
    let size = node.disk.used_bytes() * 8 / 5;
    node.disk.set_size(size);
    node.settle();
    harm(&node, &source);
    node.disk.edit(&node.files("index")[0], |file| {
        let kept = file.len() * (10 - index_tenths) / 10;
        file[kept..].fill(0)
    });
    let damaged = node.files("log");
    for name in &damaged {
        node.disk.edit(name, |file| file[8..].fill(0));
    }
    node.reopen();
    if node.store.applied() != &truth.header {
        node.store.begin_copy(&truth.header);
    }
    for _ in 0..5000 {
        node.tick();
        for request in Vec::from_iter(std::iter::from_fn(|| node.store.next_copy_request())) {
            let (reply, _) = source.answer(&request).unwrap();
            node.store.merge(request, reply);
        }
        node.store.on_caught_up(true);
        assert!(node.disk.used_bytes() < size);
    }
    assert!(node.sync() && (!node.store.is_whole() || node.check(&truth) == 0));
    let files = node.files("log");
    // The last has no value.
    let mut of_values = damaged.iter().rev().skip(1);
    assert!(node.store.is_whole() || of_values.all(|it| files.contains(it)));
    node.store.is_whole()
}

#[test]
fn a_widely_damaged_disk_is_mended_although_something_else_has_filled_it() {
    assert!(is_mended(0, |node, _| node.disk.fill()));
}

#[test]
fn a_widely_damaged_disk_is_mended_although_its_index_is_damaged_too() {
    assert_eq!(
        [2, 4, 6, 8, 10].map(|tenths| is_mended(tenths, |_, _| ())),
        [true; 5]
    );
}

#[test]
fn damaged_segments_stay_while_a_value_without_a_place_is_at_no_peer() {
    let lose_some_values = |_: &Node, source: &Node| {
        for name in &source.files("log")[..3] {
            source.disk.edit(name, |file| file[8..].fill(0));
        }
    };
    assert!(!is_mended(6, lose_some_values));
}
