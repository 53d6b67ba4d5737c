//! A volume that fails, and is mounted again under a running store.

use std::{
    io,
    sync::{Arc, Mutex},
};

use kedge_store::{Disk, File, Store, Tuning};
use kedge_testkit::{MemDisk, store::*};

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
        open_aside(label: &str, name: &str) -> io::Result<Arc<dyn File>>;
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
