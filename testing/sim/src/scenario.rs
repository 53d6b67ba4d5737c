//! One seed's run: a cluster of some shape, a storm of faults, perhaps a disaster or a mistake, then progress.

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

use kedge_core::{format::Format, policy::Quota};
use kedge_registry::admin::Action;
use kedge_store::Tuning;
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use strum::VariantArray;

use crate::{
    Promise, Violation,
    clients::{APPS, Load, app},
    disasters::DISASTERS,
    faults::{Fault, Nemesis},
    mistakes::Mistake,
    progress::PATIENCE,
    sequences,
    violation::Checked,
    world::{Layout, World},
};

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
    run_as(seed, false)
}

/// Half of its writes are of several secrets.
pub fn run_with_batches(seed: u64) -> Report {
    run_as(seed, true)
}

fn run_as(seed: u64, has_batches: bool) -> Report {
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
    // As a cluster that came from an earlier release.
    let format = match seed % 8 {
        3 | 7 => Format::OLDEST,
        _ => Format::NEWEST,
    };
    let mut world = World::at_format(layout, format, rng);
    world.clients.has_batches = has_batches;
    for replica in world.replicas() {
        world.machines[replica].note = seed.is_multiple_of(3).then(Default::default);
    }
    // So that faults meet nodes that read through their peers.
    world.piece_delay = Duration::from_millis([0, 0, 0, 100, 400][seed as usize % 5]);
    let mut nemesis = Nemesis::new(&mut world);
    nemesis.drops_silent = seed % 4 == 1;
    let mut counts = BTreeMap::new();
    let violation = violation_in(|| play(&mut world, &mut nemesis, &mut counts));

    let answers = world.clients.operations.iter().flat_map(|it| &it.answer);
    counts.extend(
        nemesis
            .struck
            .iter()
            .map(|(it, count)| (format!("fault {it:?}"), *count)),
    );
    counts.insert("answers".to_owned(), answers.count() as u64);
    counts.insert(
        "batches".to_owned(),
        world.oracle.history.batches.len() as u64,
    );
    counts.insert("blocks".to_owned(), world.oracle.history.head.height);
    counts.insert(
        "removals with a loss".to_owned(),
        world.admin.removals_with_loss,
    );
    counts.insert("doubts overruled".to_owned(), world.admin.doubts_overruled);
    counts.insert(
        "harmed majorities".to_owned(),
        world.admin.harmed_majorities,
    );
    counts.insert("library results".to_owned(), world.clients.library_results);
    counts.insert(
        "datagram requests".to_owned(),
        world.clients.datagram_requests,
    );
    counts.insert("retired members excused".to_owned(), world.admin.excuses);
    counts.insert("loans".to_owned(), world.oracle.loans);
    counts.insert("losses agreed".to_owned(), world.oracle.losses.taken);
    counts.insert("events".to_owned(), world.queue.pushed);
    counts.insert(
        "forged secrets".to_owned(),
        world.oracle.forged.len() as u64,
    );
    let views = world.oracle.views.values();
    let drops = views.clone().zip(views.skip(1)).map(|(old, new)| {
        let silent = old.slots.values().filter(|it| it.is_silent);
        silent
            .filter(|it| new.seat_of_node(&it.node).is_none())
            .count() as u64
    });
    counts.insert("members dropped".to_owned(), drops.sum());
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
pub fn run_many(
    run: fn(u64) -> Report,
    seeds: Range<u64>,
    threads: usize,
    take: impl FnMut(Report),
) {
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
    if world.one_in(4) {
        for machine in world.nodes() {
            world.machines[machine].open_delay = world.up_to(Duration::from_secs(3));
        }
    }
    let load = Load::Mixed(Duration::from_millis(
        [15, 40, 80, 80][world.rng.random_range(0..4)],
    ));
    world.set_load(Some(load));
    if world.one_in(2) {
        world.start_library();
    }
    if !world.one_in(5) {
        world.await_service(PATIENCE)?;
    }
    // A few kinds at a time reach states that an even mix of all would not.
    let kinds = [2, 4, 8, Fault::VARIANTS.len()][world.rng.random_range(0..4)];
    let mut faults: Vec<_> = Fault::VARIANTS
        .sample(&mut world.rng, kinds)
        .copied()
        .collect();
    if world.allowed_format < Format::NEWEST && world.one_in(2) {
        faults.push(Fault::RaiseFormat);
    }
    let gap = Duration::from_millis([200, 500, 1200][world.rng.random_range(0..3)]);
    let length = Duration::from_secs([3, 6, 6, 12][world.rng.random_range(0..4)]);
    if nemesis.drops_silent {
        counts.insert("orders to drop the silent".to_owned(), 1);
        world.order(Action::DropSilentAbove(world.layout.min_nodes));
        for _ in 0..2 {
            nemesis.storm(world, &faults, 2 * gap, length)?;
            nemesis.wave(world, length);
        }
    }
    nemesis.storm(world, &faults, gap, length)?;
    if world.allowed_format < Format::NEWEST && world.one_in(2) {
        counts.insert("raises ordered".to_owned(), 1);
        world.demand_progress(PATIENCE)?;
        world.allowed_format = Format::NEWEST;
        world.order(Action::RaiseFormat(Format::NEWEST));
        nemesis.storm(world, &faults, gap, length / 2)?;
    }
    world.demand_progress(PATIENCE)?;

    if world.layout.replicas > 1 && world.one_in(3) {
        counts.insert("losses in sequence".to_owned(), 1);
        sequences::strike(world)?;
        world.demand_progress(PATIENCE)?;
    }
    if let Some(disaster) = DISASTERS.get(world.rng.random_range(0..14)) {
        counts.insert(format!("disaster {disaster:?}"), 1);
        disaster.strike(world, nemesis)?;
        world.demand_progress(PATIENCE)?;
    }
    if let Some(mistake) = Mistake::VARIANTS.get(world.rng.random_range(0..16)) {
        counts.insert(format!("mistake {mistake:?}"), 1);
        mistake.make(world, nemesis)?;
    }
    world.p7_goes_quiet()?;
    world.lifetimes_end()
}

pub(crate) fn violation_in(play: impl FnOnce() -> Checked) -> Option<Violation> {
    let outcome = catch_unwind(AssertUnwindSafe(play));
    let violation = outcome.map_or_else(|panic| Some(panicked(&*panic)), Result::err);
    violation.inspect(|it| tracing::error!("{it}"))
}

fn panicked(panic: &(dyn std::any::Any + Send)) -> Violation {
    let text = panic.downcast_ref::<String>().map(String::as_str);
    let text = text.or(panic.downcast_ref::<&str>().copied());
    Violation {
        promise: Promise::NoPanic,
        what: text.unwrap_or("a panic").to_owned(),
    }
}
