//! Volumes that are mounted on the folder, or taken off it, under a running store.

use std::{
    fs, io,
    path::Path,
    sync::{Arc, Mutex},
};

use kedge_core::log::{Block, ERA_SHIFT, Notes};
use kedge_store::{Disk, File, FsDisk, Store, Tuning};
use kedge_testkit::{BadReads, MemDisk, store::*};

/// The store has begun on an empty folder, and now finds the files of `volume` there instead of its own.
fn mounted_late(volume: &Node, truth: &Truth) -> Node {
    let mut node = Node::new(1);
    node.reopen();
    node.reopen();
    node.store.begin_copy(&truth.header);
    node.copy_from(&Node::with(2, truth));
    node.disk.restore(&volume.disk);
    node.settle();
    assert!(!node.store.is_whole());
    node
}

#[test]
fn a_volume_that_is_mounted_late_does_not_bring_its_old_state_back() {
    let mut truth = history(20, 100);
    let volume = Node::with(1, &truth);
    truth.block(&puts([1]));
    let mut node = mounted_late(&volume, &truth);
    node.store.judge_strangers(|_| Some(true));
    node.store.on_caught_up(true);
    node.settle();
    truth.block(&puts([2]));
    node.follow(&truth);
    node.assert_holds(&truth);
    node.settle();
    assert_eq!(node.disk.used_bytes(), node.store.stats().disk_bytes);
    node.crash();
    node.assert_holds(&truth);
}

#[test]
fn a_late_volume_whose_history_nothing_tells_is_kept() {
    let mut truth = history(20, 100);
    let volume = Node::with(1, &truth);
    truth.block(&puts([1]));
    let mut node = mounted_late(&volume, &truth);
    node.store.judge_strangers(|_| None);
    node.store.on_caught_up(true);
    node.settle();
    node.assert_holds(&truth);
    let label = node.disk.list_aside().unwrap().remove(0);
    assert!(node.disk.aside(&label).unwrap().contents() == volume.disk.contents());
    truth.block(&puts([2]));
    node.follow(&truth);
    node.settle();
    node.crash();
    node.assert_holds(&truth);
}

/// A known issue: see docs/formats.md. Below format 4 no branches tell whose they are.
#[test]
#[should_panic(expected = "the other history is served")]
fn known_issue_until_the_raise_a_late_volumes_history_is_passed_if_it_is_the_shorter() {
    let mut ours = history(20, 100);
    let volume = Node::with(1, &ours.fork(&puts([1])));
    (2..4).for_each(|key| drop(ours.block(&puts([key]))));
    let mut node = mounted_late(&volume, &ours);
    node.store.judge_strangers(|_| None);
    assert!(
        !node.store.outranks_strangers(),
        "the other history is served"
    );
}

#[test]
fn a_block_that_a_late_volume_has_stored_and_not_applied_is_never_erased() {
    for writes in [puts([]), puts([2])] {
        let mut truth = history(20, 100);
        let (mut volume, theirs) = (Node::with(1, &truth), truth.fork(&puts([1])));
        volume.store.append(theirs.last());
        volume.sync();
        truth.block(&writes);
        let mut node = mounted_late(&volume, &truth);
        (node.store).judge_strangers(|it| Some(it != theirs.last().header()));
        node.store.on_caught_up(true);
        node.settle();
        assert_eq!(node.store.is_paused(), writes.is_empty());
        let aside = node.disk.list_aside().unwrap().pop();
        let kept = aside.map_or(node.disk.contents(), |it| {
            node.disk.aside(&it).unwrap().contents()
        });
        assert!(kept == volume.disk.contents());
    }
}

#[test]
fn a_late_volumes_files_stay_until_the_values_that_replace_them_are_durable() {
    let mut truth = history(20, 100);
    let volume = Node::with(1, &truth);
    truth.block(&puts([1]));
    let mut node = mounted_late(&volume, &truth);
    node.store.judge_strangers(|_| Some(true));
    node.store.on_caught_up(true);
    for _ in 0..300 {
        (node.store.maintain().into_iter()).for_each(|job| node.store.finish(job.run()));
        if !node.store.is_whole() {
            node.sync();
        }
    }
    assert!(node.store.is_whole() && !node.store.is_synced());
    let names = node.disk.list().unwrap();
    assert!(volume.files("log").iter().all(|it| names.contains(it)));
}

/// A node with a real folder, `data`, and the one that is to take its place, `volume`, with what `source` has.
fn on_real_folders(source: &Node, truth: &Truth) -> (Node, tempfile::TempDir) {
    let (mut node, outer) = (Node::new(1), tempfile::tempdir().unwrap());
    let [data, volume] = ["data", "volume"].map(|it| FsDisk::new(outer.path().join(it)).unwrap());
    for (name, bytes) in source.disk.contents() {
        volume.create(&name).unwrap().write_at(0, &bytes).unwrap();
    }
    node.store = Store::open(Arc::new(data), &node.keys, digest_key(), &secret(9)).unwrap();
    node.follow(truth);
    node.settle();
    (node, outer)
}

fn mount(outer: &Path) {
    fs::rename(outer.join("data"), outer.join("hidden")).unwrap();
    fs::rename(outer.join("volume"), outer.join("data")).unwrap();
}

#[test]
fn nothing_is_changed_in_a_folder_that_has_files_under_an_unknown_key() {
    let truth = history(20, 100);
    let volume = Node::with(2, &truth);
    let (mut node, outer) = on_real_folders(&volume, &truth);
    mount(outer.path());
    for _ in 0..2 {
        node.settle();
        node.store.on_caught_up(true);
    }
    assert!(node.store.has_strangers() && !node.store.outranks_strangers());
    let names = FsDisk::new(outer.path().join("data")).unwrap().list();
    assert_eq!(names.unwrap(), volume.disk.list().unwrap());
}

#[test]
fn a_store_that_was_setting_its_state_aside_moves_to_an_empty_folder() {
    let truth = history(20, 100);
    let (mut node, outer) = on_real_folders(&Node::new(1), &truth);
    node.store.require_applied();
    node.sync();
    node.store.set_aside("old".into(), &[]);
    mount(outer.path());
    node.settle();
    assert!(node.store.is_synced());
    node.assert_holds(&truth);
}

#[test]
fn an_earlier_eras_files_are_passed_only_if_the_history_holds_them() {
    for is_held in [Some(true), Some(false), None] {
        let mut truth = history(20, 100);
        let volume = Node::with(1, &truth);
        let (last, mut leap) = (truth.header.head(), truth.header.clone());
        (leap.height, leap.parent, leap.version) = (last.height + 1, last.hash, 1 << ERA_SHIFT);
        truth.blocks.push(Block::of(leap, &[], Notes::default()));
        truth.header = truth.last().header().clone();
        truth.block(&puts([1]));
        let mut node = mounted_late(&volume, &truth);
        node.store.judge_strangers(|_| is_held);
        assert_eq!(node.store.outranks_strangers(), is_held == Some(true));
    }
}

#[test]
fn no_registry_lets_a_store_pass_a_later_state_or_one_of_another_history() {
    for is_foreign in [false, true] {
        let early = history(20, 100);
        let mut late = early.clone();
        late.block(&puts([1]));
        let (ours, theirs) = if is_foreign {
            (late, early)
        } else {
            (early, late)
        };
        let mut node = mounted_late(&Node::with(1, &theirs), &ours);
        node.store.judge_strangers(|_| Some(!is_foreign));
        node.store.on_caught_up(true);
        node.settle();
        assert!(!node.store.outranks_strangers());
        node.crash();
        node.assert_holds(&theirs);
    }
}

#[test]
fn files_that_could_not_be_read_at_first_are_read_again() {
    let early = history(20, 100);
    let mut late = early.clone();
    late.block(&puts([1]));
    let mut node = Node::with(1, &early);
    let mut volume = Node::new(1);
    volume.reopen();
    volume.follow(&late);
    volume.settle();
    node.disk.restore(&volume.disk);
    node.disk.set_bad_reads(Some(BadReads::Fail));
    node.settle();
    assert!(node.store.is_paused() && !node.store.has_strangers());
    node.disk.set_bad_reads(None);
    node.settle();
    assert!(node.store.has_strangers() && !node.store.outranks_strangers());
}

/// A known issue: see the README.
#[test]
#[should_panic(expected = "it does not fit")]
fn known_issue_a_late_volume_must_hold_two_states() {
    let mut truth = history(600, 1);
    let volume = Node::with(1, &truth);
    truth.block(&puts([1]));
    let mut node = mounted_late(&volume, &truth);
    node.store.judge_strangers(|_| Some(true));
    node.store.on_caught_up(true);
    for _ in 0..3000 {
        (node.store.maintain().into_iter()).for_each(|job| node.store.finish(job.run()));
        node.sync();
        assert!(
            node.disk.used_bytes() < volume.disk.used_bytes() * 8 / 5,
            "it does not fit"
        );
    }
}

/// A known issue: see the README.
#[test]
#[should_panic(expected = "it stays lost")]
fn known_issue_a_lost_value_on_a_late_volume_is_found_only_after_a_restart() {
    let truth = history(15, 1);
    let (volume, mut node) = (Node::with(1, &truth), Node::new(1));
    node.reopen();
    node.follow(&truth);
    node.sync();
    node.disk.corrupt(&node.files("log")[0], 1500);
    node.settle();
    assert_eq!(node.check(&truth), 1);
    node.disk.restore(&volume.disk);
    for _ in 0..2 {
        node.settle();
        node.store.on_caught_up(true);
    }
    let failed = node.check(&truth);
    node.crash();
    node.settle();
    assert_eq!(node.check(&truth), 0);
    assert!(failed == 0, "it stays lost");
}

#[test]
fn a_late_volume_whose_files_have_known_names_is_left_as_it_is() {
    let mut truth = history(20, 100);
    let (mut volume, mut node) = (Node::tuned(1, Tuning::default()), Node::new(1));
    volume.reopen();
    volume.follow(&truth);
    volume.sync();
    node.disk.restore(&volume.disk);
    node.reopen();
    node.settle();
    truth.block(&puts([1]));
    volume.follow(&truth);
    volume.store.require_applied();
    volume.sync();
    node.disk.restore(&volume.disk);
    for _ in 0..3 {
        node.settle();
        node.store.on_caught_up(true);
    }
    node.crash();
    let is_kept = node.store.applied().height == truth.header.height;
    assert!(is_kept, "the later state is gone");
}

#[test]
fn a_late_volume_with_a_bad_sector_is_left_to_a_start() {
    let truth = history(20, 100);
    let (volume, mut node) = (Node::with(1, &truth), Node::new(1));
    node.reopen();
    node.reopen();
    node.disk.restore(&volume.disk);
    for (name, bytes) in node.disk.contents() {
        node.disk.wear_out(&name, bytes.len().saturating_sub(1));
    }
    (0..100).for_each(|_| node.settle());
    let is_decided = node.store.has_strangers() || !node.store.is_paused();
    assert!(is_decided, "it waits for good");
    assert!(!node.store.outranks_strangers());
}

#[test]
fn a_volume_with_a_later_state_is_left_as_it_is_whatever_its_numbers() {
    for writes_first in [false, true] {
        let early = history(20, 100);
        let mut late = early.clone();
        late.block(&puts([1]));
        let mut volume = Node::tuned(1, Tuning::default());
        volume.reopen();
        volume.reopen();
        volume.follow(&late);
        volume.store.require_applied();
        volume.sync();
        let mut node = Node::with(1, &early);
        node.store.append(early.fork(&[]).last());
        node.sync();
        node.disk.restore(&volume.disk);
        if writes_first {
            node.store.append(early.fork(&puts([2])).last());
            assert!(!node.sync());
            node.sync();
        }
        node.settle();
        assert!(node.disk.contents() == volume.disk.contents());
        assert!(node.store.has_strangers() && !node.store.outranks_strangers());
        node.reopen();
        node.assert_holds(&late);
    }
}

#[test]
fn a_store_that_lags_less_than_the_volume_goes_on_and_keeps_its_files() {
    let mut truth = history(20, 100);
    let volume = Node::with(1, &truth);
    truth.block(&puts([1]));
    let mut node = mounted_late(&volume, &truth);
    assert!(node.store.outranks_strangers());
    node.settle();
    node.crash();
    node.assert_holds(&truth);
    let label = node.disk.list_aside().unwrap().remove(0);
    assert!(node.disk.aside(&label).unwrap().contents() == volume.disk.contents());
}

/// What is mounted, and how many times that has changed. Each change kills the handles from before it.
#[derive(Clone)]
struct Mount(Arc<Mutex<(Arc<MemDisk>, u32)>>);

struct Handle(Arc<dyn File>, Mount, u32);

impl Mount {
    fn change_to(&self, disk: Arc<MemDisk>) {
        let mut mount = self.0.lock().unwrap();
        *mount = (disk, mount.1 + 1);
    }

    fn disk(&self) -> Arc<MemDisk> {
        self.0.lock().unwrap().0.clone()
    }

    fn handle(&self, file: Arc<dyn File>) -> Arc<dyn File> {
        Arc::new(Handle(file, self.clone(), self.0.lock().unwrap().1))
    }
}

impl Handle {
    fn live(&self) -> io::Result<&dyn File> {
        let is_live = self.1.0.lock().unwrap().1 == self.2;
        (is_live.then_some(&*self.0)).ok_or(io::ErrorKind::StaleNetworkFileHandle.into())
    }
}

macro_rules! pass_on {
    ($to:ident: $($name:ident($($arg:ident: $type:ty),*) -> $result:ty;)*) => {
        $(fn $name(&self, $($arg: $type),*) -> $result {
            pass_on!(@$to self).$name($($arg),*)
        })*
    };
    (@disk $self:ident) => { $self.disk() };
    (@file $self:ident) => { $self.live()? };
}

impl Disk for Mount {
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(self.handle(self.disk().create(name)?))
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(self.handle(self.disk().open(name)?))
    }

    pass_on! { disk:
        list() -> io::Result<Vec<String>>;
        rename(from: &str, to: &str) -> io::Result<()>;
        remove(name: &str) -> io::Result<()>;
        sync() -> io::Result<()>;
        free_bytes() -> Option<u64>;
        ballast() -> u64;
        set_ballast(bytes: u64) -> io::Result<()>;
        link_aside(label: &str, names: &[String]) -> io::Result<()>;
        list_aside() -> io::Result<Vec<String>>;
        remove_aside(label: &str) -> io::Result<()>;
    }
}

impl File for Handle {
    pass_on! { file:
        identity() -> io::Result<u64>;
        size() -> io::Result<u64>;
        read_at(offset: u64, buffer: &mut [u8]) -> io::Result<()>;
        write_at(offset: u64, bytes: &[u8]) -> io::Result<()>;
        sync() -> io::Result<()>;
    }
}

#[test]
fn a_volume_that_is_mounted_again_is_read_and_written_again() {
    for is_away_for_long in [false, true] {
        let (mut truth, mut node) = (history(300, 1), Node::new(1));
        let mount = Mount(Arc::new(Mutex::new((node.disk.clone(), 0))));
        let (disk, tuning) = (Arc::new(mount.clone()), Tuning::tiny());
        node.store = Store::open_tuned(disk, &node.keys, digest_key(), &secret(9), tuning).unwrap();
        node.follow(&truth);
        node.settle();
        if is_away_for_long {
            mount.change_to(MemDisk::new());
            node.settle();
            node.store.write_off(&node.store.inquest());
            node.settle();
        }
        mount.change_to(node.disk.clone());
        truth.block(&puts([1]));
        node.follow(&truth);
        for _ in 0..2 {
            node.settle();
            node.store.on_caught_up(true);
        }
        node.settle();
        assert!(node.store.is_synced());
        assert!(node.store.stats().compacted_bytes < 10_000);
        node.assert_holds(&truth);
        node.crash();
        node.follow(&truth);
        node.assert_holds(&truth);
    }
}
