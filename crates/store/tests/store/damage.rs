//! Hosts that alter the disk, before a start and under a running store.

use kedge_store::{Disk, Pool, Tuning, Which};

use kedge_testkit::store::*;

#[test]
fn one_damaged_byte_anywhere_gives_no_wrong_answer_and_a_small_repair() {
    let mut truth = history(400, 2);
    let mut node = Node::with(2, &truth);
    truth.block(&puts(0..10));
    truth.block(&[Write::Delete(11)]);
    node.follow(&truth);
    node.sync();
    let (source, snapshot) = (Node::with(1, &truth), (*node.disk).clone());
    let mut repairs = 0;
    for (name, bytes) in snapshot.contents() {
        for offset in [0, 9, 13, 20]
            .into_iter()
            .chain((100..bytes.len() as u64).step_by(1999))
        {
            node.disk.restore(&snapshot);
            node.disk.corrupt(&name, offset);
            node.reopen();
            node.check(&truth);
            node.follow(&truth);
            repairs += usize::from(!node.store.is_whole());
            node.copy_from(&source);
            assert!(
                node.store.stats().copied_bytes <= 12_000,
                "{name} at {offset}: {:?}",
                node.store.stats()
            );
            node.assert_holds(&truth);
        }
    }
    assert!(repairs > 20);
}

#[test]
fn a_rolled_back_disk_is_the_older_state_under_its_own_header() {
    let mut truth = history(100, 1);
    let mut node = Node::with(1, &truth);
    let (old, snapshot) = (truth.clone(), (*node.disk).clone());
    truth.block(&puts(0..100));
    node.follow(&truth);
    node.settle();
    node.disk.restore(&snapshot);
    node.reopen();
    node.assert_holds(&old);
}

#[test]
fn another_nodes_files_are_ignored_and_never_removed() {
    let truth = history(300, 1);
    let (source, mut node) = (Node::with(1, &truth), Node::new(2));
    node.disk.restore(&source.disk);
    node.disk.plant("secret", vec![1]);
    node.reopen();
    node.settle();
    node.assert_holds(&Truth::default());
    assert_eq!(node.files("").len(), source.files("").len() + 1);
    node.store.begin_copy(&truth.header);
    node.copy_from(&source);
    node.settle();
    let planted = source.disk.used_bytes() + 1;
    assert_eq!(
        node.disk.used_bytes(),
        node.store.stats().disk_bytes + planted
    );
}

#[test]
fn newer_files_of_its_own_that_are_put_back_while_it_runs_stay() {
    let mut truth = history(100, 1);
    let mut node = Node::with(1, &truth);
    let old = (*node.disk).clone();
    node.reopen();
    truth.block(&puts(0..100));
    node.follow(&truth);
    node.settle();
    let backup = node.disk.contents();
    node.disk.restore(&old);
    node.reopen();
    let present = node.files("");
    let put_back = Vec::from_iter(backup.into_iter().filter(|it| !present.contains(&it.0)));
    for (name, bytes) in &put_back {
        node.disk.plant(name, bytes.clone());
    }
    node.settle();
    assert!(!put_back.is_empty());
    assert!(put_back.iter().all(|it| node.files("").contains(&it.0)));
}

#[test]
fn a_read_of_a_damaged_value_fails_and_fetches_only_that_value() {
    let truth = history(15, 1);
    let (source, mut node) = (Node::with(1, &truth), Node::with(2, &truth));
    node.disk.corrupt(&node.files("log")[0], 1500);
    assert_eq!(node.check(&truth), 1);
    assert_eq!(node.check(&truth), 1);
    assert!(!node.store.is_whole());
    node.copy_from(&source);
    let stats = node.store.stats();
    assert_eq!((stats.copied_bytes, stats.damage_found), (100, 1));
    node.crash();
    node.follow(&truth);
    node.assert_holds(&truth);
}

#[test]
fn two_damaged_nodes_repair_each_other() {
    let truth = history(15, 1);
    let [mut a, mut b] = [(1, 1200), (2, 1500)].map(|(id, offset)| {
        let mut node = Node::with(id, &truth);
        node.disk.corrupt(&node.files("log")[0], offset);
        node.settle();
        assert_eq!(node.store.stats().damaged_records, 1, "the scrub finds it");
        assert_eq!(node.store.stats().damage_found, 1);
        node
    });
    a.copy_from(&b);
    b.copy_from(&a);
    [a, b].iter().for_each(|node| node.assert_holds(&truth));
}

#[test]
fn the_scrub_replaces_a_rotten_checkpoint_without_any_peer() {
    let truth = history(300, 2);
    let mut node = Node::with(1, &truth);
    node.disk.corrupt(&node.files("index")[0], 5000);
    node.settle();
    assert_eq!(node.store.stats().damage_found, 1);
    node.crash();
    node.assert_holds(&truth);
}

#[test]
fn a_small_checkpoint_outlasts_a_damaged_byte_without_any_peer() {
    outlasts_damage_to_its_checkpoint(history(60, 8), 1, 97);
}

#[test]
fn a_large_checkpoint_outlasts_a_damaged_sector_without_any_peer() {
    outlasts_damage_to_its_checkpoint(history(2000, 2), 256, 499);
}

/// A block with a new key, a new value and a delete. The damage is at its frame's start, or all around it.
#[test]
fn a_block_that_is_lost_from_the_log_costs_only_its_values() {
    for (idle_blocks, around) in [(2, 0), (60, 1500)] {
        let (mut truth, mut node) = (history(100, 1), Node::tuned(1, Tuning::default()));
        let mut go_on = |writes: &[Write], idle_blocks| {
            for writes in std::iter::once(writes).chain(vec![&[][..]; idle_blocks]) {
                truth.block(writes);
                node.follow(&truth);
                node.tick();
            }
            node.disk.contents().pop_first().unwrap()
        };
        let at = go_on(&[], 100).1.len();
        let writes = [Write::Put(500, 9), Write::Put(1, 9), Write::Delete(2)];
        let (name, _) = go_on(&writes, idle_blocks);
        (node.disk).edit(&name, |it| it[at - around..at + 20 + around].fill(0));
        node.reopen();
        node.follow(&truth);
        assert!(node.store.has_all_records());
        assert_eq!((node.store.missing_values(), node.check(&truth)), (2, 2));
    }
}

#[test]
fn a_burst_that_is_too_large_for_an_echo_is_soon_in_a_checkpoint() {
    let (mut truth, mut node) = (Truth::default(), Node::tuned(1, Tuning::default()));
    for writes in [puts(0..9000), Vec::new()] {
        truth.block(&writes);
        node.follow(&truth);
        (0..10).for_each(|_| node.tick());
    }
    node.disk.corrupt(&node.files("log")[0], 20);
    node.crash();
    node.follow(&truth);
    assert!(node.store.has_all_records());
}

#[test]
fn a_flood_on_few_keys_has_no_echo_and_its_last_block_is_soon_in_a_checkpoint() {
    let (mut truth, mut node) = (Truth::default(), Node::tuned(1, Tuning::default()));
    let mut go_on = |node: &mut Node, writes: Vec<Write>, ticks| {
        truth.block(&writes);
        node.follow(&truth);
        (0..ticks).for_each(|_| node.tick());
        node.disk.contents()[&node.files("log")[0]].len()
    };
    let sizes = [(); 5].map(|()| go_on(&mut node, puts(0..2100), 1));
    let [.., after] = [(); 3].map(|()| go_on(&mut node, Vec::new(), 1));
    assert!(after < sizes[4] + 2100, "an echo took {}", after - sizes[4]);
    go_on(&mut node, Vec::new(), 20);
    node.disk
        .corrupt(&node.files("log")[0], sizes[3] as u64 + 500);
    node.crash();
    node.follow(&truth);
    assert!(node.store.has_all_records());
}

fn outlasts_damage_to_its_checkpoint(truth: Truth, bytes: usize, step: usize) {
    let mut node = Node::new(1);
    node.follow(&truth);
    node.settle();
    let (name, whole) = (node.files("index").remove(0), (*node.disk).clone());
    let size = whole.contents()[&name].len();
    for offset in (0..size).step_by(step) {
        node.disk.restore(&whole);
        for offset in (offset..size).take(bytes) {
            node.disk.corrupt(&name, offset as u64);
        }
        node.reopen();
        node.assert_holds(&truth);
    }
}

#[test]
fn files_removed_under_a_running_store_are_written_again_from_their_handles() {
    let mut truth = history(300, 2);
    let mut node = Node::with(1, &truth);
    let stored = truth.fork(&puts([1]));
    node.store.append(stored.last());
    node.sync();
    node.files("")
        .iter()
        .for_each(|name| node.disk.remove(name).unwrap());
    node.settle();
    node.crash();
    node.assert_holds(&truth);
    assert_eq!(node.store.stored_headers(), [stored.header]);
    truth.block(&[]);
    node.follow(&truth);
    node.assert_holds(&truth);
}

#[test]
fn a_sync_into_a_removed_or_truncated_file_is_not_reported_as_durable() {
    let harms: [fn(&Node, &str); 3] = [
        |node, name| node.disk.remove(name).unwrap(),
        |node, name| node.disk.truncate(name, 50),
        |node, name| node.disk.plant(name, vec![7; 100_000]),
    ];
    for harm in harms {
        let mut truth = history(15, 1);
        let mut node = Node::with(2, &truth);
        harm(&node, &node.files("log")[0]);
        truth.block(&puts([1]));
        node.follow(&truth);
        assert!(!node.sync() && !node.store.is_whole());
        node.copy_from(&Node::with(1, &truth));
        node.crash();
        node.assert_holds(&truth);
    }
}

/// Returns whether the node then has all its records.
fn pool(node: &mut Node, peers: &[Node]) -> bool {
    let mut pool = Pool::new(&node.store);
    peers.iter().any(|peer| {
        pool.turn_to_next_peer();
        while let Some(request) = pool.next_request(&node.store) {
            let (reply, _) = peer.answer(&request).unwrap();
            assert!(pool.take(&node.store, request, reply));
        }
        node.store.mend(&pool)
    })
}

fn without_block(id: u8, truth: &Truth, lost: usize) -> Node {
    without_blocks(id, truth, &[lost])
}

/// A node whose log has lost the frames of these blocks.
fn without_blocks(id: u8, truth: &Truth, lost: &[usize]) -> Node {
    let mut node = Node::tuned(id, Tuning::default());
    node.follow(truth);
    node.sync();
    let (name, log) = node.disk.contents().into_iter().next().unwrap();
    let field = |at: usize| u32::from_le_bytes(log[at..][..4].try_into().unwrap()) as usize;
    // Each block is followed by the frame that says that it is applied.
    for lost in lost {
        let place = (0..2 * lost).fold(0, |at, _| at + 16 + field(at + 8) + field(at + 12));
        node.disk.corrupt(&name, place as u64 + 20);
    }
    node.reopen();
    node.follow(truth);
    assert!(!node.store.has_all_records());
    node
}

#[test]
fn nodes_that_have_each_lost_another_block_pool_their_records() {
    let mut truth = history(300, 1);
    let first = truth.blocks.len();
    let deletes = |keys: std::ops::Range<u32>| Vec::from_iter(keys.map(Write::Delete));
    // Each brings many new keys, new values for old ones, and many deletes.
    for step in 0..3 {
        let keys = |from: u32| from + 50 * step..from + 50 * (step + 1);
        truth.block(&[puts(keys(1000)), puts(keys(0)), deletes(keys(150))].concat());
    }
    truth.block(&puts([0]));
    truth.block(&[]);
    let [mut a, b, c] = [0, 1, 2].map(|at| without_block(1 + at, &truth, first + usize::from(at)));
    let peers = [b, c];
    assert!(
        !pool(&mut a, &peers[..1]),
        "one peer can't tell so many deletes from losses"
    );
    a.check(&truth);
    assert!(pool(&mut a, &peers));
    a.copy_from(&peers[0]);
    a.crash();
    a.follow(&truth);
    a.assert_holds(&truth);
}

#[test]
fn two_nodes_tell_a_few_deletes_from_losses_and_change_nothing_if_both_lack_a_block() {
    let mut truth = history(100, 1);
    let first = truth.blocks.len();
    truth.block(&[Write::Put(500, 9), Write::Delete(1), Write::Delete(2)]);
    truth.block(&[puts(501..511), vec![Write::Put(2, 9), Write::Delete(3)]].concat());
    truth.block(&puts([0]));
    truth.block(&[]);
    let mut a = without_block(1, &truth, first);
    let before = a.store.stats().secrets;
    let mut worse = without_block(2, &truth, first);
    assert!(!pool(&mut a, std::slice::from_ref(&worse)));
    assert_eq!(a.store.stats().secrets, before);
    // This one also lacks a key that is not lost, which must not be taken for deleted.
    assert!(!pool(
        &mut a,
        &[without_blocks(4, &truth, &[first, first + 1])]
    ));
    assert_eq!(a.store.stats().secrets, before);

    let b = [without_block(3, &truth, first + 1)];
    for node in [&mut a, &mut worse] {
        assert!(pool(node, &b));
        node.copy_from(&b[0]);
        node.assert_holds(&truth);
    }
}

#[test]
fn a_small_checkpoint_outlasts_a_damaged_sector_wherever_it_ends() {
    for keys in [3, 20, 40, 60, 80] {
        outlasts_damage_to_its_checkpoint(history(keys, 400 / keys), 256, 61);
    }
}

#[test]
fn a_checkpoint_keeps_its_sums_when_it_is_mended() {
    let (truth, mut node) = (history(60, 8), Node::new(1));
    node.follow(&truth);
    node.settle();
    for _ in 0..3 {
        node.settle();
        let name = node.files("index").remove(0);
        let size = node.disk.contents()[&name].len() as u64;
        node.disk.corrupt(&name, size / 3);
        node.reopen();
        node.assert_holds(&truth);
    }
}

#[test]
fn a_value_that_is_written_off_is_still_missed_after_a_restart() {
    // Too many for a start to check them all.
    let (mut truth, mut node) = (history(17_000, 1), Node::new(1));
    let last = (0..17_000).max_by_key(|n| key(*n)).unwrap();
    truth.block(&[Write::Put(last, 5000)]);
    node.follow(&truth);
    node.sync();
    let logs = node.disk.contents().into_iter();
    let (name, log) = logs.rev().find(|(_, log)| log.len() > 5000).unwrap();
    (0..20).for_each(|_| node.tick());
    node.disk.corrupt(&name, log.len() as u64 - 2500);
    assert!(node.store.reader().get(&key(last), Which::Current).is_err());
    node.tick();
    node.store.write_off(&node.store.inquest());
    while !node.store.is_whole() {
        node.tick();
    }
    node.crash();
    assert!(!node.store.is_whole());
}

#[test]
fn a_stored_block_with_a_damaged_value_is_kept_and_costs_only_that_value() {
    for (comes_whole, is_torn_later) in [(false, false), (false, true), (true, false)] {
        let mut truth = history(100, 1);
        let mut node = Node::with(1, &truth);
        let writes = [Write::Put(1, 9), Write::Delete(2), Write::Put(500, 3000)];
        let damaged = truth.block(&writes);
        node.store.append(&damaged);
        node.sync();
        let name = node.files("log").pop().unwrap();
        (node.disk).edit(&name, |log| *log.iter_mut().nth_back(1000).unwrap() ^= 1);
        if is_torn_later {
            node.disk.edit(&name, |log| log.extend([1; 9]));
        }
        // Neither upkeep nor restarts may drop it.
        for _ in 0..40 {
            node.crash();
            node.store.append(truth.fork(&[]).last());
            node.tick();
        }
        let child = truth.block(&puts([3]));
        node.store.append(&child);
        let first = node.store.first_damaged_before(child.head());
        assert_eq!(first.as_ref(), Some(damaged.header()));
        if !comes_whole {
            node.store.apply_damaged(damaged.header());
        }
        for _ in 0..2 {
            node.follow(&truth);
            node.settle();
            assert!(node.store.has_all_records());
            assert_eq!(node.check(&truth), usize::from(!comes_whole));
            node.crash();
        }
    }
}
