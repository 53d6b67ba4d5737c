//! Each release's files must open whole for ever. Unlike a small cluster's, these have checkpoints,
//! compacted segments and copied records. Those of 0.1.0 are also what 0.2.0 writes for the same blocks.

use std::{
    fs,
    path::{Path, PathBuf},
};

use kedge_core::{
    log::{Details, Notes, ValueKind},
    revise::{Former, Past},
};
use kedge_testkit::store::{Node, Truth, Write, history, puts};

use crate::lost_apps::{assert_serves_only_the_others, damaged, write_off};

/// Ends the name of a store that has written off an app's records.
const WITHOUT_AN_APP: &str = "-without-an-app";

fn folder() -> PathBuf {
    PathBuf::from(env!("CARGO_MANIFEST_DIR")).join("tests/releases")
}

/// Never change what this makes: the stored files hold it.
fn truth(release: &str) -> Truth {
    let mut truth = history(100, 4);
    if release == "0.1.0" {
        return truth;
    }
    let has_format_6 = !["0.3.0", "0.4.0", "0.5.0"].contains(&release);
    // Every layout of a record and of a block, over records that format 1 wrote.
    for round in 0..30 {
        let n = round * 7 % 20 * 6;
        truth.block(&[
            Write::Count(n, 40, 5),
            Write::Count(n, 0, 5),
            Write::Hide(n, 1),
            Write::Signed(n + 1, 300, 3),
            Write::Signed(n + 1, 20, 3),
            Write::Destroy(n + 1, 0),
            Write::Signed(n + 2, 100, 10),
            Write::Expiring(n + 3, 1_900_000_000_000),
            Write::Delete(n + 4),
        ]);
        if has_format_6 {
            add_details_and_notes(&mut truth, round);
        }
    }
    truth.block(&[]);
    truth
}

fn add_details_and_notes(truth: &mut Truth, round: u32) {
    let (n, version) = (200 + round, truth.header.version + 2);
    let details = Details {
        kind: (round % 2 == 1).then_some((1, ValueKind::JsonObject)),
        inherited: (round % 3 == 1).then_some((0, 1_700_000_000)),
        reserved_bytes: round % 5 * 300,
        created_s: 1_800_000_000,
        updated_s: 1_800_000_000 + round,
        ..Details::default()
    };
    let former = Former {
        version,
        was_shown: true,
        expires_ms: Some(1_900_000_000_000),
    };
    let past = Past {
        newest: 3,
        hidden: vec![1, 3],
        deletion: Some(vec![3]),
    };
    let notes = Notes {
        formers: vec![former],
        pasts: vec![(version, past)],
        ..Notes::default()
    };
    let writes = [Write::Signed(n, 50, 3), Write::Detail(n, details.into())];
    truth.block_with(&writes, notes);
}

/// Never change this either. Also returns the height of the block that no disk has.
fn truth_with_a_loss() -> (Truth, u64) {
    let mut truth = history(100, 1);
    let lost = truth.block(&puts([1])).head().height;
    truth.block(&puts([0, 2]));
    truth.block(&[]);
    (truth, lost)
}

fn open(release: &Path) -> Node {
    let mut node = Node::new(1);
    for file in fs::read_dir(release).unwrap().map(Result::unwrap) {
        node.disk.plant(
            file.file_name().to_str().unwrap(),
            fs::read(file.path()).unwrap(),
        );
    }
    assert!(!node.files("index").is_empty());
    node.reopen();
    node
}

#[test]
fn the_files_of_every_release_open_whole() {
    let releases: Vec<_> = fs::read_dir(folder())
        .unwrap()
        .map(|entry| entry.unwrap().path())
        .collect();
    assert!(!releases.is_empty());
    for release in releases {
        let (node, name) = (open(&release), release.file_name().unwrap());
        let name = name.to_str().unwrap();
        if name.ends_with(WITHOUT_AN_APP) {
            assert_serves_only_the_others(&node, &truth_with_a_loss().0);
            continue;
        }
        let truth = truth(name);
        node.assert_holds(&truth);
        for block in truth.blocks.iter().rev().take(3) {
            let stored = node.store.applied_block(block.head().height).unwrap();
            assert_eq!(stored.bytes(), block.bytes());
        }
    }
}

fn save(mut node: Node, suffix: &str) {
    node.settle();
    let folder = folder().join(format!("{}{suffix}", env!("CARGO_PKG_VERSION")));
    fs::create_dir(&folder).expect("a release's files are never replaced");
    for (name, bytes) in node.disk.contents() {
        fs::write(folder.join(name), bytes).unwrap();
    }
}

#[test]
#[ignore = "run once for each release, and commit the files"]
fn record_this_release() {
    let (mut node, early) = (Node::new(1), history(100, 1));
    node.store.begin_copy(&early.header);
    node.copy_from(&Node::with(2, &early));
    let truth = truth(env!("CARGO_PKG_VERSION"));
    node.store.begin_copy(truth.blocks[9].header());
    let mut source = Node::new(3);
    truth.blocks[..10]
        .iter()
        .for_each(|block| source.store.apply(block));
    node.copy_from(&source);
    for block in &truth.blocks[10..] {
        node.store.keep_locator();
        node.store.append(block);
        node.store.apply(block);
    }
    save(node, "");

    let (truth, lost) = truth_with_a_loss();
    let mut node = damaged(1, &truth, &[lost]);
    write_off(&mut node);
    save(node, WITHOUT_AN_APP);
}
