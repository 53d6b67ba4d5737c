//! Storing, applying and reading, on a disk that at worst fills up or loses power.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::SeqCst},
};

use kedge_core::log::Header;
use kedge_store::{Disk, FsDisk, Queue, Store, Which, find_sealed, write_sealed};
use kedge_testkit::MemDisk;
use rand::SeedableRng;

use kedge_testkit::store::*;

#[test]
fn an_empty_disk_is_the_whole_empty_state() {
    let node = Node::new(1);
    assert_eq!(*node.store.applied(), Header::genesis());
    node.assert_holds(&Truth::default());
    assert_eq!(node.disk.used_bytes(), 0);
}

#[test]
fn only_the_current_and_previous_versions_are_kept() {
    let mut truth = Truth::default();
    truth.block(&puts([7, 7, 7]));
    let reader = Node::with(1, &truth).store.reader();
    let found = |version| {
        reader
            .get(&key(7), Which::Version(version))
            .unwrap()
            .is_some()
    };
    assert_eq!([1, 2, 3, 4].map(found), [false, true, true, false]);
    assert_eq!(reader.get(&key(8), Which::Current), Ok(None));
}

#[test]
fn pages_cover_a_prefix_once_and_in_order() {
    let truth = history(1200, 1);
    let (reader, app) = (Node::with(1, &truth).store.reader(), key(0).app);
    let (mut names, mut after) = (Vec::new(), Some("a".to_owned()));
    while after.is_some() {
        let page = reader.list(app, "db/", after.as_deref(), 25).unwrap();
        assert_eq!((page.secrets.len(), page.version), (25, 1200));
        names.extend(page.secrets.into_iter().map(|(name, _)| name));
        after = page.next;
    }
    let expected = truth
        .state
        .keys()
        .filter(|key| key.app == app && key.name.starts_with("db/"));
    assert_eq!(
        names,
        expected.map(|key| key.name.to_string()).collect::<Vec<_>>()
    );
}

#[test]
fn expiry_follows_overwrites_deletes_and_restarts() {
    let mut truth = Truth::default();
    truth.block(
        &(0..600)
            .map(|n| Write::Expiring(n, n.into()))
            .collect::<Vec<_>>(),
    );
    truth.block(&[Write::Delete(0), Write::Put(1, 5), Write::Expiring(2, 1000)]);
    truth.block(&[]);
    let mut node = Node::with(1, &truth);
    node.crash();
    assert_eq!(node.all_due(2, 10), []);
    let mut due = node.all_due(99, 1000);
    due.sort_by_key(|key| truth.state[key].expires_ms);
    assert_eq!(due, (3..100).map(key).collect::<Vec<_>>());
    let app = due[0].app;
    due.retain(|key| key.app == app);
    assert_eq!(node.store.due(Queue::Live, app, 99, 5), due[..5]);
    for limit in [0, 1, 5, 1000] {
        let some = node.store.due_by_leaf(Queue::Live, app, 99, limit);
        let found = due.iter().filter(|key| some.contains(key)).count();
        assert_eq!([some.len(), found], [limit.min(due.len()); 2]);
        assert_eq!(some.contains(&due[0]), limit > 0);
    }
}

#[test]
fn blocks_stay_through_checkpoints_until_an_anchor_excludes_them() {
    let mut truth = history(300, 1);
    let mut node = Node::new(1);
    node.follow(&truth);
    let mut loser = truth.fork(&puts([1]));
    let lost = [loser.last().clone(), loser.block(&puts([2]))];
    let kept = [truth.block(&puts([3])), truth.block(&puts([4]))];
    for block in [&kept[1], &lost[1], &lost[0], &kept[0], &kept[1]] {
        node.store.append(block);
    }
    node.settle();
    assert_eq!(node.files("index").len(), 1);
    node.crash();
    assert_eq!(node.store.stored_headers().len(), 4);
    assert_eq!(
        node.store.block(&lost[1].head().hash).unwrap().bytes(),
        lost[1].bytes()
    );

    node.store.apply(&kept[0]);
    assert_eq!(node.store.stored_headers(), [kept[1].header().clone()]);
}

#[test]
fn recent_blocks_can_be_read_back_after_a_restart() {
    let truth = history(300, 4);
    let mut node = Node::with(1, &truth);
    node.crash();
    for block in truth.blocks.iter().rev().take(5) {
        assert_eq!(
            node.store
                .applied_block(block.head().height)
                .unwrap()
                .bytes(),
            block.bytes()
        );
    }
    assert!(node.store.applied_block(1).is_none());
    assert!(node.store.applied_block(node.height() + 1).is_none());
}

#[test]
fn a_full_disk_loses_nothing_and_heals() {
    let mut truth = history(100, 1);
    let mut node = Node::with(1, &truth);
    node.disk.set_full(true);
    for _ in 0..10 {
        truth.block(&puts(0..50));
        node.follow(&truth);
        assert!(!node.sync() && !node.store.is_synced());
        node.settle();
    }
    node.assert_holds(&truth);
    node.disk.set_full(false);
    assert!(node.sync());
    node.crash();
    node.assert_holds(&truth);
}

#[test]
fn overwrites_leave_bounded_garbage() {
    let (tight, roomy) = (after_overwrites(2_500_000), after_overwrites(1 << 30));
    assert!(tight.disk_bytes < tight.value_bytes * 3 / 2, "{tight:?}");
    assert!(roomy.disk_bytes < roomy.value_bytes * 5 / 2, "{roomy:?}");
    assert!(
        (1..tight.compacted_bytes / 2).contains(&roomy.compacted_bytes),
        "{roomy:?}"
    );
}

fn after_overwrites(disk_bytes: u64) -> kedge_store::Stats {
    let (mut truth, mut node) = (Truth::default(), Node::new(1));
    node.disk.set_size(disk_bytes);
    for round in 0..600 {
        // A cold key in every block keeps each segment partly in use.
        let hot = (0..9).map(|n| Write::Put((round * 9 + n) % 100, 1000));
        truth.block(
            &hot.chain([Write::Put(1000 + round, 1000)])
                .collect::<Vec<_>>(),
        );
        node.follow(&truth);
        node.tick();
    }
    node.settle();
    let stats = node.store.stats();
    assert_eq!(stats.disk_bytes, node.disk.used_bytes());
    node.crash();
    node.follow(&truth);
    node.assert_holds(&truth);
    stats
}

#[test]
fn neither_idling_nor_rebooting_fills_the_disk() {
    let mut truth = history(10, 1);
    let mut node = Node::with(1, &truth);
    for round in 0..5000 {
        truth.block(&[]);
        node.follow(&truth);
        node.tick();
        if round > 4000 && round % 3 == 0 {
            node.crash();
        }
        assert!(node.disk.used_bytes() < 80 << 10 && node.files("").len() < 100);
    }
}

#[test]
fn nothing_is_readable_on_disk_and_clones_share_no_new_file() {
    let mut truth = history(300, 2);
    let mut node = Node::with(1, &truth);
    for bytes in node.disk.contents().values() {
        assert!(!bytes.windows(6).any(|window| window == b"hidden"));
    }
    let (before, snapshot) = (node.disk.contents(), (*node.disk).clone());
    truth.block(&puts([1]));
    let [first, second] = [(); 2].map(|()| {
        node.disk.restore(&snapshot);
        node.reopen();
        node.follow(&truth);
        assert!(node.sync());
        let mut files = node.disk.contents();
        files.retain(|name, bytes| before.get(name) != Some(bytes));
        assert_eq!(files.len(), 1);
        files.pop_first().unwrap()
    });
    assert!(first.0 != second.0 && first.1[16..64] != second.1[16..64]);
}

#[test]
fn a_new_key_seals_new_data_and_old_data_stays_readable() {
    let mut truth = history(10, 1);
    let mut node = Node::with(1, &truth);
    node.store.add_key(secret(9));
    truth.block(&puts([1]));
    node.follow(&truth);
    node.sync();
    node.crash();
    assert!(
        node.height() < truth.header.height,
        "the old key opens nothing new"
    );
    node.keys.push(secret(9));
    node.reopen();
    node.assert_holds(&truth);
}

#[test]
fn readers_see_whole_blocks_while_a_real_folder_is_compacted() {
    let folder = tempfile::tempdir().unwrap();
    let disk = Arc::new(FsDisk::new(folder.path().join("data")).unwrap());
    let open = |seed| {
        Store::open_tuned(
            disk.clone(),
            &[secret(1)],
            digest_key(),
            &secret(seed),
            kedge_store::Tuning::tiny(),
        )
    };
    let (mut node, mut truth) = (Node::new(1), Truth::default());
    node.store = open(2).unwrap();
    let (reader, is_done) = (node.store.reader(), Arc::new(AtomicBool::new(false)));
    let stop = is_done.clone();
    let reading = std::thread::spawn(move || {
        while !stop.load(SeqCst) {
            let page = reader.list(key(0).app, "", None, 100).unwrap();
            assert!(
                page.secrets
                    .iter()
                    .all(|(_, version)| page.version - version < 30)
            );
            if let Some((version, value)) = reader.get(&key(0), Which::Current).unwrap() {
                assert!(value.starts_with(format!("{version} ").as_bytes()));
            }
        }
    });
    for _ in 0..60 {
        truth.block(&puts(0..30));
        node.follow(&truth);
        node.tick();
    }
    is_done.store(true, SeqCst);
    reading.join().unwrap();
    node.store = open(3).unwrap();
    node.assert_holds(&truth);
}

#[test]
fn a_sealed_file_opens_only_unchanged_under_its_name_and_key() {
    let (disk, mut rng) = (MemDisk::new(), rand_chacha::ChaCha20Rng::seed_from_u64(1));
    write_sealed(&*disk, "a", &secret(1), b"first", &mut rng).unwrap();
    disk.set_full(true);
    assert!(write_sealed(&*disk, "a", &secret(1), b"second", &mut rng).is_err());
    disk.crash();
    assert_eq!(
        read_sealed(&*disk, "a", &[secret(1), secret(2)]).unwrap(),
        b"first"
    );
    assert_eq!(read_sealed(&*disk, "a", &[secret(2)]), None);
    for offset in 0..disk.used_bytes() {
        disk.corrupt("a", offset);
        assert_eq!(read_sealed(&*disk, "a", &[secret(1)]), None);
        disk.corrupt("a", offset);
    }
    disk.rename("a", "b").unwrap();
    assert_eq!(read_sealed(&*disk, "b", &[secret(1)]), None);
}

fn read_sealed(
    disk: &dyn Disk,
    name: &str,
    keys: &[kedge_core::crypto::SecretKey],
) -> Option<Vec<u8>> {
    find_sealed(disk, [name; 2], keys).unwrap().opened()
}
