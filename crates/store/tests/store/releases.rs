//! Each release's files must open whole for ever. Unlike a small cluster's, these have checkpoints,
//! compacted segments and copied records. Those of 0.1.0 are also what 0.2.0 writes for the same blocks.

use std::{fs, path::PathBuf};

use kedge_testkit::store::{Node, Truth, Write, history};

fn folder() -> PathBuf {
    PathBuf::from(env!("CARGO_MANIFEST_DIR")).join("tests/releases")
}

/// Never change what this makes: the stored files hold it.
fn truth(release: &str) -> Truth {
    let mut truth = history(100, 4);
    if release == "0.1.0" {
        return truth;
    }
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
    }
    truth.block(&[]);
    truth
}

#[test]
fn the_files_of_every_release_open_whole() {
    let releases: Vec<_> = fs::read_dir(folder())
        .unwrap()
        .map(|entry| entry.unwrap().path())
        .collect();
    assert!(!releases.is_empty());
    for release in releases {
        let mut node = Node::new(1);
        for file in fs::read_dir(&release).unwrap().map(Result::unwrap) {
            node.disk.plant(
                file.file_name().to_str().unwrap(),
                fs::read(file.path()).unwrap(),
            );
        }
        assert!(!node.files("index").is_empty());
        node.reopen();
        let truth = truth(release.file_name().unwrap().to_str().unwrap());
        node.assert_holds(&truth);
        for block in truth.blocks.iter().rev().take(3) {
            let stored = node.store.applied_block(block.head().height).unwrap();
            assert_eq!(stored.bytes(), block.bytes());
        }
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
    node.follow(&truth);
    node.settle();
    let folder = folder().join(env!("CARGO_PKG_VERSION"));
    fs::create_dir_all(folder.parent().unwrap()).unwrap();
    fs::create_dir(&folder).expect("a release's files are never replaced");
    for (name, bytes) in node.disk.contents() {
        fs::write(folder.join(name), bytes).unwrap();
    }
}
