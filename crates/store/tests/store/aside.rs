//! States that are set aside.

use std::sync::Arc;

use kedge_store::{Disk, FsDisk};

use kedge_testkit::store::*;

fn open_aside(node: &Node, label: &str) -> Node {
    let mut opened = Node::new(2);
    opened.disk = Arc::new(node.disk.aside(label).unwrap());
    opened.reopen();
    opened
}

#[test]
fn a_state_that_was_set_aside_opens_whole_after_a_copy_has_replaced_it() {
    let (old, new) = (history(500, 2), history(300, 5));
    let (source, mut node) = (Node::with(1, &new), Node::new(2));
    node.follow(&old);
    node.store.set_aside("old".into(), &[]);
    node.store.begin_copy(&new.header);
    node.copy_from(&source);
    node.settle();
    node.assert_holds(&new);
    open_aside(&node, "old").assert_holds(&old);
}

#[test]
fn nothing_replaces_a_state_on_disk_before_it_is_set_aside() {
    let (old, new) = (history(500, 2), history(300, 5));
    let mut node = Node::with(2, &old);
    node.store.set_aside("old".into(), &[]);
    node.store.begin_copy(&new.header);
    node.disk.set_full(true);
    assert!(!node.sync() && node.store.maintain().is_none());
    node.disk.set_full(false);
    assert!(node.sync());
    open_aside(&node, "old").assert_holds(&old);
}

#[test]
fn a_damaged_folder_of_the_same_label_neither_stands_for_a_state_nor_is_replaced() {
    let old = history(500, 2);
    let mut node = Node::with(2, &old);
    let snapshot = node.disk.contents();
    let names = Vec::from_iter(snapshot.keys().cloned());
    names.iter().for_each(|it| node.disk.truncate(it, 9));
    node.disk.link_aside("old", &names).unwrap();
    let damaged = node.disk.contents();
    for (name, bytes) in snapshot {
        node.disk.plant(&name, bytes);
    }
    node.reopen();
    node.store.set_aside("old".into(), &[]);
    node.store.begin_copy(&history(300, 5).header);
    assert!(node.sync());
    open_aside(&node, "old+2").assert_holds(&old);
    assert!(node.disk.aside("old").unwrap().contents() == damaged);
}

#[test]
fn a_folder_is_used_again_until_a_store_file_in_it_differs() {
    let folder = tempfile::tempdir().unwrap();
    let disk = FsDisk::new(folder.path()).unwrap();
    let names = ["log-v1".into(), "view".into()];
    for (round, (last, folders)) in [(0, 1), (0, 1), (1, 2), (1, 2), (0, 2)].iter().enumerate() {
        names
            .iter()
            .for_each(|it: &String| disk.remove(it).unwrap());
        let write = |name, at, byte| disk.create(name).unwrap().write_at(at, &[byte]).unwrap();
        write("log-v1", 100_000, *last);
        write("view", 0, round as u8);
        kedge_store::set_aside(&disk, "x", &names).unwrap();
        assert_eq!(disk.list_aside().unwrap().len(), *folders);
    }
    let last = |label| std::fs::read(folder.path().join(format!("set-aside/{label}/log-v1")));
    assert_eq!(["x", "x+2"].map(|it| last(it).unwrap()[100_000]), [0, 1]);
}

#[test]
fn links_outlast_their_files_and_missing_files_are_passed_over() {
    let folder = tempfile::tempdir().unwrap();
    let disk = FsDisk::new(folder.path()).unwrap();
    disk.create("a").unwrap().write_at(0, b"kept").unwrap();
    let names = ["a".into(), "gone".into()];
    (0..2).for_each(|_| disk.link_aside("x", &names).unwrap());
    disk.remove("a").unwrap();
    let kept = std::fs::read(folder.path().join("set-aside/x/a")).unwrap();
    assert_eq!(
        (kept, disk.list_aside().unwrap()),
        (b"kept".into(), vec!["x".into()])
    );
    disk.remove_aside("x").unwrap();
    assert!(disk.list_aside().unwrap().is_empty());
}

#[test]
fn a_file_systems_own_folders_are_no_states() {
    let mut node = Node::with(2, &history(5, 1));
    for label in ["lost+found", ".snapshot", "recovery-1"] {
        let names = node.disk.list().unwrap();
        node.disk.link_aside(label, &names).unwrap();
    }
    node.reopen();
    node.tick();
    node.settle();
    assert_eq!(node.store.asides(), 1);
}
