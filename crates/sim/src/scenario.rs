//! One seed's run: a cluster of some shape, a storm of faults, perhaps a disaster, then progress.

use std::{
    collections::BTreeMap,
    hash::Hasher,
    ops::Range,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{
        atomic::{AtomicU64, Ordering::Relaxed},
        mpsc,
    },
    time::Duration,
};

use kedge_core::{ids::Nonce, policy::Quota};
use kedge_registry::admin::{Action, Recover, Revocation};
use kedge_store::{MemDisk, Tuning};
use rand::{
    RngExt, SeedableRng,
    seq::{IndexedRandom, IteratorRandom},
};
use rand_chacha::ChaCha8Rng;

use crate::{
    Promise, Violation,
    clients::{APPS, Load, app},
    faults::{FAULTS, Nemesis},
    oracle::Checked,
    world::{Ending, Layout, MachineId, World},
};

/// How long the cluster may take to serve again.
const PATIENCE: Duration = Duration::from_secs(40);

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Report {
    pub seed: u64,
    pub violation: Option<Violation>,
    /// A hash of every message and its time.
    pub fingerprint: u64,
    pub simulated: Duration,
    /// How often each fault struck, and how much else happened.
    pub counts: BTreeMap<String, u64>,
}

pub fn run(seed: u64) -> Report {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let layout = Layout {
        replicas: [1, 3, 3, 3, 3, 5][rng.random_range(0..6)],
        regions: [1, 2, 3, 3][rng.random_range(0..4)],
        min_nodes: [1, 3, 3, 3][rng.random_range(0..4)],
        tuning: match rng.random_ratio(1, 8) {
            true => Tuning::default(),
            false => Tuning::tiny(),
        },
    };
    let mut world = World::new(layout, rng);
    let mut nemesis = Nemesis::new(&mut world);
    let mut counts = BTreeMap::new();
    let outcome = catch_unwind(AssertUnwindSafe(|| {
        play(&mut world, &mut nemesis, &mut counts)
    }));
    let violation = outcome.map_or_else(|panic| Some(panicked(&*panic)), Result::err);
    violation.iter().for_each(|it| tracing::error!("{it}"));

    let answers = world.clients.operations.iter().flat_map(|it| &it.answer);
    counts.extend(
        nemesis
            .struck
            .iter()
            .map(|(it, count)| (format!("fault {it:?}"), *count)),
    );
    counts.insert("answers".to_owned(), answers.count() as u64);
    counts.insert("blocks".to_owned(), world.oracle.history.head.height);
    counts.insert("events".to_owned(), world.queue.pushed);
    counts.insert(
        "forged secrets".to_owned(),
        world.oracle.forged.len() as u64,
    );
    counts.insert("revocations".to_owned(), world.oracle.revoked.len() as u64);
    Report {
        seed,
        violation,
        fingerprint: world.fingerprint.finish(),
        simulated: world.now,
        counts,
    }
}

/// Hands each report to `take` as it comes. The threads share nothing but the next seed.
pub fn run_many(seeds: Range<u64>, threads: usize, take: impl FnMut(Report)) {
    let (next, (sender, reports)) = (AtomicU64::new(seeds.start), mpsc::sync_channel(threads));
    std::thread::scope(|scope| {
        for sender in std::iter::repeat_n(sender, threads) {
            let ours = std::iter::repeat_with(|| next.fetch_add(1, Relaxed));
            let mut ours = ours.take_while(|seed| seeds.contains(seed));
            scope.spawn(move || ours.try_for_each(|seed| sender.send(run(seed))).is_ok());
        }
        reports.into_iter().for_each(take);
    });
}

impl World {
    /// Boots the registry and this many key nodes at once, and creates the clients' apps.
    pub(crate) fn start(&mut self, nodes: usize) {
        tracing::info!("{nodes} nodes in {:?}", self.layout);
        (0..nodes).for_each(|_| _ = self.add_node());
        (0..self.machines.len()).for_each(|machine| _ = self.boot(machine));
        let apps = (0..APPS.len()).map(|index| (app(index), Quota::default()));
        self.order(Action::CreateApps(apps.collect()));
    }
}

fn play(world: &mut World, nemesis: &mut Nemesis, counts: &mut BTreeMap<String, u64>) -> Checked {
    let nodes = world.rng.random_range(world.layout.min_nodes.into()..=7);
    world.start(nodes);
    let load = Load::Mixed(Duration::from_millis(
        [15, 40, 80, 80][world.rng.random_range(0..4)],
    ));
    world.set_load(Some(load));
    if !world.one_in(5) {
        world.await_service(PATIENCE)?;
    }
    // A few kinds at a time reach states that an even mix of all would not.
    let kinds = [2, 4, 8, FAULTS.len()][world.rng.random_range(0..4)];
    let faults: Vec<_> = FAULTS.sample(&mut world.rng, kinds).copied().collect();
    let gap = Duration::from_millis([200, 500, 1200][world.rng.random_range(0..3)]);
    let length = Duration::from_secs([3, 6, 6, 12][world.rng.random_range(0..4)]);
    nemesis.storm(world, &faults, gap, length)?;
    world.demand_progress(PATIENCE)?;

    let disaster = match world.rng.random_range(0..10) {
        0 => Some((
            "disaster: every key node rolled back",
            roll_back_nodes(world),
        )),
        1 => Some((
            "disaster: every replica rolled back",
            roll_back_registry(world),
        )),
        _ => None,
    };
    if let Some((name, outcome)) = disaster {
        counts.insert(name.to_owned(), 1);
        outcome?;
        world.demand_progress(PATIENCE)?;
    }
    world.p7_goes_quiet()
}

/// Every key node restarts from an old disk. Later one gets its true disk back.
fn roll_back_nodes(world: &mut World) -> Checked {
    let old = copy_disks(world, world.nodes());
    let age = world.up_to(Duration::from_secs(2));
    world.run_for(age)?;
    tracing::info!("every key node is rolled back by {age:?}");
    let newest = copy_disks(world, world.nodes());
    for (machine, disk) in old {
        restart_from(world, machine, &disk);
    }
    let outage = Duration::from_secs(1) + world.up_to(Duration::from_secs(5));
    world.run_for(outage)?;
    let Some(head) = world.stamp().map(|stamp| stamp.head) else {
        return Ok(());
    };
    let good = newest.iter().filter(|(machine, disk)| {
        !world.machines[*machine].retired && world.can_rebuild(*machine, disk, head)
    });
    // With none, the old disks had the head, and the cluster has moved on.
    if let Some((machine, disk)) = good.collect::<Vec<_>>().choose(&mut world.rng) {
        tracing::info!("machine {machine} gets its disk back");
        world.end_all(*machine, Ending::Kill);
        world.machines[*machine].disk.restore(disk);
        world.machines[*machine].forges = false;
    }
    Ok(())
}

/// Every replica restarts from before a revocation, or from nothing, and the admin recovers.
fn roll_back_registry(world: &mut World) -> Checked {
    let old = copy_disks(world, world.replicas());
    let caller = world.clients.all[1].caller.clone();
    let revocation = Revocation::Instance(caller.app.clone(), caller.instance.clone());
    world.order(Action::Revoke(revocation));
    world.demand_progress(PATIENCE)?;

    let accept_empty = world.one_in(4);
    tracing::info!("every replica is rolled back; to an empty disk: {accept_empty}");
    for (machine, disk) in old {
        let disk = if accept_empty {
            MemDisk::default()
        } else {
            disk
        };
        restart_from(world, machine, &disk);
    }
    let count = world.rng.random_range(0..=world.nodes().len());
    for machine in world.nodes().sample(&mut world.rng, count) {
        if world.one_in(2) && !world.machines[machine].retired {
            world.end_all(machine, Ending::PowerLoss);
            world.boot(machine);
        }
    }
    let unnoticed = world.up_to(Duration::from_secs(4));
    world.run_for(unnoticed)?;
    world.order(Action::Recover(Recover {
        challenge: Nonce::default(),
        clock_ms: 0,
        dead: Vec::new(),
        accept_empty,
        accept_loss: false,
    }));
    Ok(())
}

fn copy_disks(world: &World, machines: Range<MachineId>) -> Vec<(MachineId, MemDisk)> {
    let copy = |machine: MachineId| (machine, (*world.machines[machine].disk).clone());
    machines.map(copy).collect()
}

fn restart_from(world: &mut World, machine: MachineId, disk: &MemDisk) {
    world.end_all(machine, Ending::Kill);
    world.machines[machine].disk.restore(disk);
    world.machines[machine].tampered_at = Some(world.now);
    if !world.machines[machine].retired {
        world.boot(machine);
    }
}

fn panicked(panic: &(dyn std::any::Any + Send)) -> Violation {
    let text = panic.downcast_ref::<String>().map(String::as_str);
    let text = text.or(panic.downcast_ref::<&str>().copied());
    Violation {
        promise: Promise::NoPanic,
        what: text.unwrap_or("a panic").to_owned(),
    }
}
