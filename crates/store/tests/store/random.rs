//! Random histories, in which jobs overlap with writes, copies, crashes and a hostile host.

use std::collections::VecDeque;

use kedge_core::log::Block;
use kedge_store::{
    CopyReply, CopyRequest, Disk, Maintained, MaintenanceJob, SyncDone, SyncJob, UnpackJob,
    Unpacked,
};
use kedge_testkit::MemDisk;
use proptest::{collection::vec, prelude::*, sample::Index};

use kedge_testkit::store::*;

#[derive(Debug, Clone)]
enum Step {
    Anchor(Vec<Write>),
    Fork(Vec<Write>),
    Append,
    Apply,
    Jump,
    /// Each of these takes a job one stage on: made, run, or handed back.
    Sync,
    Maintain,
    Ask,
    Merge {
        fails: bool,
    },
    Unpack,
    /// An empty disk, and a jump to the head.
    Wipe,
    Kill,
    LosePower(u64),
    Full(bool),
    Snapshot,
    Harm(Harm),
}

#[derive(Debug, Clone)]
enum Harm {
    RollBack,
    Splice(Index),
    Corrupt(Index, u64),
    Truncate(Index, u64),
    Remove(Index),
}

fn writes() -> impl Strategy<Value = Vec<Write>> {
    let write = prop_oneof![
        6 => (0..250u32, 0..400usize).prop_map(|(n, len)| Write::Put(n, len)),
        1 => (0..250u32, 0..50u64).prop_map(|(n, at)| Write::Expiring(n, at)),
        2 => (0..250u32).prop_map(Write::Delete),
        3 => (0..250u32, 0..400usize).prop_map(|(n, len)| Write::Count(n, len, 2)),
        6 => (256..268u32, 0..400usize, 1..12usize).prop_map(|(n, len, kept)| Write::Signed(n, len, kept)),
        3 => (250..260u32, 0..400usize, 1..40usize).prop_map(|(n, len, kept)| Write::Count(n, len, kept)),
        1 => (240..260u32, 0..4usize).prop_map(|(n, at)| Write::Hide(n, at)),
        1 => (240..260u32, 0..4usize).prop_map(|(n, at)| Write::Destroy(n, at)),
    ];
    vec(write, 0..30)
}

fn honest_step() -> impl Strategy<Value = Step> {
    prop_oneof![
        20 => writes().prop_map(Step::Anchor),
        2 => writes().prop_map(Step::Fork),
        10 => Just(Step::Append),
        15 => Just(Step::Apply),
        1 => Just(Step::Jump),
        50 => Just(Step::Sync),
        80 => Just(Step::Maintain),
        20 => Just(Step::Ask),
        30 => prop::bool::weighted(0.1).prop_map(|fails| Step::Merge { fails }),
        30 => Just(Step::Unpack),
        1 => Just(Step::Wipe),
        1 => Just(Step::Kill),
        2 => any::<u64>().prop_map(Step::LosePower),
        2 => prop::bool::weighted(0.2).prop_map(Step::Full),
    ]
}

fn hostile_step() -> impl Strategy<Value = Step> {
    let harm = prop_oneof![
        Just(Harm::RollBack),
        any::<Index>().prop_map(Harm::Splice),
        any::<(Index, u64)>().prop_map(|(file, at)| Harm::Corrupt(file, at)),
        (any::<Index>(), 0..9000u64).prop_map(|(file, size)| Harm::Truncate(file, size)),
        any::<Index>().prop_map(Harm::Remove),
    ];
    prop_oneof![100 => honest_step(), 1 => Just(Step::Snapshot), 3 => harm.prop_map(Step::Harm)]
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, max_shrink_iters: 2000, ..ProptestConfig::default() })]

    #[test]
    fn crashes_lose_nothing_that_a_sync_vouched_for(steps in vec(honest_step(), 0..800)) {
        World::new().run(steps);
    }

    #[test]
    fn no_harm_gives_a_wrong_answer_and_all_of_it_heals(steps in vec(hostile_step(), 0..800)) {
        World::new().run(steps);
    }
}

#[derive(Default)]
enum Stage<Job, Done> {
    #[default]
    Idle,
    Made(Job),
    Run(Done),
}

/// What a node would acknowledge after a sync.
#[derive(Default, Clone)]
struct Promise {
    whole_at: Option<u64>,
    blocks: Vec<Block>,
}

/// What dies with the process.
#[derive(Default)]
struct Jobs {
    sync: Stage<SyncJob, SyncDone>,
    syncing: Promise,
    maintenance: Stage<MaintenanceJob, Maintained>,
    replies: VecDeque<(CopyRequest, CopyReply)>,
    unpacking: VecDeque<UnpackJob>,
    unpacked: VecDeque<Unpacked>,
}

struct World {
    truth: Truth,
    source: Node,
    node: Node,
    jobs: Jobs,
    promised: Promise,
    snapshot: MemDisk,
    was_harmed: bool,
}

impl World {
    fn new() -> Self {
        Self {
            truth: Truth::default(),
            source: Node::new(1),
            node: Node::new(2),
            jobs: Jobs::default(),
            promised: Promise::default(),
            snapshot: MemDisk::default(),
            was_harmed: false,
        }
    }

    fn run(mut self, steps: Vec<Step>) {
        steps.into_iter().for_each(|step| self.step(step));
        self.node.check(&self.truth);
        self.node.disk.set_full(false);
        while !matches!(self.jobs.sync, Stage::Idle) {
            self.step(Step::Sync);
        }
        while !matches!(self.jobs.maintenance, Stage::Idle) {
            self.step(Step::Maintain);
        }
        while !(self.jobs.unpacking.is_empty() && self.jobs.unpacked.is_empty()) {
            self.step(Step::Unpack);
        }
        self.jobs
            .replies
            .drain(..)
            .for_each(|(request, _)| self.node.store.copy_failed(request));

        self.truth.block(&[]);
        self.source.follow(&self.truth);
        self.node.follow(&self.truth);
        self.node.settle();
        self.node.copy_from(&self.source);
        self.node.settle();
        self.node.assert_holds(&self.truth);
        assert_eq!(
            self.node.disk.used_bytes(),
            self.node.store.stats().disk_bytes
        );
        self.node.crash();
        self.node.follow(&self.truth);
        self.node.assert_holds(&self.truth);
        let mut expired = self.node.all_due(25, usize::MAX);
        expired.sort();
        self.truth
            .state
            .retain(|_, record| record.expires_ms.is_some_and(|at| at <= 25));
        assert_eq!(expired, self.truth.state.into_keys().collect::<Vec<_>>());
    }

    fn step(&mut self, step: Step) {
        let store = &mut self.node.store;
        let later = &self.truth.blocks[store.applied().height as usize..];
        match step {
            Step::Anchor(writes) => {
                self.truth.block(&writes);
                self.source.follow(&self.truth);
            }
            Step::Fork(writes) => store.append(self.truth.fork(&writes).last()),
            Step::Append => later
                .iter()
                .rev()
                .take(3)
                .for_each(|block| store.append(block)),
            Step::Apply => later.iter().take(2).for_each(|block| store.apply(block)),
            Step::Jump => {
                store.begin_copy(&self.truth.header);
                self.promised.whole_at = None;
                self.jobs.syncing.whole_at = None;
            }
            Step::Sync => self.sync(),
            Step::Maintain => {
                self.jobs.maintenance = match std::mem::take(&mut self.jobs.maintenance) {
                    Stage::Idle => store.maintain().map_or(Stage::Idle, Stage::Made),
                    Stage::Made(job) => Stage::Run(job.run()),
                    Stage::Run(done) => {
                        store.finish(done);
                        Stage::Idle
                    }
                }
            }
            Step::Ask => {
                if let Some(request) = store.next_copy_request() {
                    let (reply, _) = self.source.answer(&request).unwrap();
                    self.jobs.replies.push_back((request, reply));
                }
            }
            Step::Merge { fails } => match self.jobs.replies.pop_front() {
                Some((request, _)) if fails => store.copy_failed(request),
                Some((request, reply)) => {
                    self.jobs.unpacking.push_back(store.unpack(request, reply))
                }
                None => {}
            },
            Step::Unpack => {
                if let Some(unpacked) = self.jobs.unpacked.pop_front() {
                    later.iter().for_each(|block| store.apply(block));
                    store.merge_unpacked(unpacked);
                }
                (self.jobs.unpacked).extend(self.jobs.unpacking.pop_front().map(UnpackJob::run));
            }
            Step::Wipe => {
                (self.node.disk, self.snapshot) = (MemDisk::new(), MemDisk::default());
                self.promised = Promise::default();
                self.restart();
                self.step(Step::Jump);
            }
            Step::Kill => self.restart(),
            Step::LosePower(seed) => {
                self.node.disk.crash_torn(seed);
                self.restart();
            }
            Step::Full(full) => self.node.disk.set_full(full),
            Step::Snapshot => self.snapshot = (*self.node.disk).clone(),
            Step::Harm(harm) => {
                self.harm(harm);
                self.was_harmed = true;
                self.node.check(&self.truth);
            }
        }
    }

    fn sync(&mut self) {
        let store = &mut self.node.store;
        self.jobs.sync = match std::mem::take(&mut self.jobs.sync) {
            Stage::Idle => {
                let headers = store.stored_headers().into_iter();
                let blocks = headers
                    .map(|header| store.block(&header.head().hash).unwrap())
                    .collect();
                self.jobs.syncing = Promise {
                    whole_at: store.is_whole().then(|| store.applied().height),
                    blocks,
                };
                if store.is_synced() {
                    self.promised = self.jobs.syncing.clone();
                }
                store.sync().map_or(Stage::Idle, Stage::Made)
            }
            Stage::Made(job) => Stage::Run(job.run()),
            Stage::Run(done) => {
                if store.synced(done).is_ok() {
                    self.promised = self.jobs.syncing.clone();
                }
                Stage::Idle
            }
        }
    }

    fn restart(&mut self) {
        self.jobs = Jobs::default();
        self.node.reopen();
        let failed = self.node.check(&self.truth);
        assert!(failed == 0 || !self.node.store.is_whole());
        let promised = std::mem::take(&mut self.promised);
        if self.was_harmed {
            return;
        }
        let store = &mut self.node.store;
        for block in promised
            .blocks
            .iter()
            .filter(|block| block.head().height > store.applied().height)
        {
            let is_anchored = self
                .truth
                .blocks
                .iter()
                .any(|anchored| anchored.head() == block.head());
            let may_win = is_anchored || block.header().parent == store.applied().head().hash;
            assert!(
                !may_win || store.block(&block.head().hash).is_some(),
                "{block:?} is lost"
            );
        }
        let Some(height) = promised.whole_at else {
            return;
        };
        // A block can be applied before it is synced here, and be torn. Those who anchored it have it.
        let mut later = self
            .truth
            .blocks
            .iter()
            .take(store.applied().height as usize)
            .skip(height as usize);
        if !later.all(|block| {
            promised
                .blocks
                .iter()
                .any(|synced| synced.head() == block.head())
        }) {
            return;
        }
        while store.applied().height < height {
            let next = self.truth.blocks[store.applied().height as usize].head();
            store.apply(&store.block(&next.hash).expect("an applied block is lost"));
        }
        assert!(
            store.is_whole(),
            "the state was whole at {height}, and is not at {}",
            store.applied().height
        );
    }

    fn harm(&mut self, harm: Harm) {
        let (disk, names) = (&self.node.disk, self.node.files(""));
        let old: Vec<_> = self.snapshot.contents().into_iter().collect();
        match harm {
            Harm::RollBack => disk.restore(&self.snapshot),
            Harm::Splice(file) if !old.is_empty() => {
                disk.plant(&file.get(&old).0, file.get(&old).1.clone())
            }
            Harm::Corrupt(file, at) if !names.is_empty() => {
                _ = disk.corrupt(file.get::<String>(&names), at);
            }
            Harm::Truncate(file, size) if !names.is_empty() => {
                disk.truncate(file.get::<String>(&names), size)
            }
            Harm::Remove(file) if !names.is_empty() => {
                disk.remove(file.get::<String>(&names)).unwrap()
            }
            _ => {}
        }
    }
}
