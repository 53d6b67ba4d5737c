//! Random disk faults that pass, on any number of key nodes at once, among crashes and power losses.
//!
//! None changes a stored byte, so the cluster must lose nothing. A quarter of the seeds also lack a value everywhere.

use std::time::Duration;

use kedge_core::write::{Action, Condition, Write};
use kedge_store::Disk;
use kedge_testkit::{BadReads, MemDisk};
use rand::{RngExt, seq::IndexedRandom};
use strum::VariantArray;

use super::lose_a_value;
use crate::{
    clients::{Kind, Load, PROBE_CLIENT},
    faults::{Fault, Nemesis},
    progress::PATIENCE,
    regressions::cluster,
    scenario::violation_in,
    violation::Checked,
};

#[derive(Debug, Clone, Copy, PartialEq, VariantArray)]
enum Trouble {
    ReadsFail,
    ReadsGiveZeros,
    SyncsFail,
    Unlistable,
    Full,
    FilledBesideBallast,
}

/// A power loss drops the renames that were not synced, half of the time.
const BESIDES: [Fault; 6] = [
    Fault::Kill,
    Fault::PowerLoss,
    Fault::Blackout,
    Fault::Pause,
    Fault::Isolate,
    Fault::Join,
];

fn set(disk: &MemDisk, trouble: Option<Trouble>) {
    disk.set_bad_reads(match trouble {
        Some(Trouble::ReadsFail) => Some(BadReads::Fail),
        Some(Trouble::ReadsGiveZeros) => Some(BadReads::GiveZeros),
        _ => None,
    });
    disk.set_syncs_fail(trouble == Some(Trouble::SyncsFail));
    disk.set_unlistable(trouble == Some(Trouble::Unlistable));
    disk.set_full(trouble == Some(Trouble::Full));
    if trouble == Some(Trouble::FilledBesideBallast) {
        disk.set_ballast(64 << 10).unwrap();
        disk.fill();
    }
}

fn storm(seed: u64) -> Checked {
    let mut world = cluster(3 + seed as usize % 3, seed)?;
    let has_loss = world.one_in(4);
    if has_loss {
        lose_a_value(&mut world)?;
        world.set_load(Some(Load::Mixed(Duration::from_millis(40))));
    }
    let mut nemesis = Nemesis::new(&mut world);
    for _ in 0..3 {
        let trouble = *Trouble::VARIANTS.choose(&mut world.rng).unwrap();
        let strikes_all = world.one_in(2);
        for machine in world.nodes() {
            let trouble = (strikes_all || world.one_in(2)).then_some(trouble);
            tracing::info!("disk fault: {trouble:?}, at machine {machine}");
            set(&world.machines[machine].disk, trouble);
        }
        let gap = Duration::from_millis([400, 1500, 6000][world.rng.random_range(0..3)]);
        let length = Duration::from_secs([1, 3, 9][world.rng.random_range(0..3)]);
        nemesis.storm(&mut world, &BESIDES, gap, length)?;
    }
    (world.nodes()).for_each(|machine| set(&world.machines[machine].disk, None));
    world.demand_progress(PATIENCE)?;
    if has_loss {
        let delete = Write::new("junk", Action::Delete, Condition::Always);
        world.begin(PROBE_CLIENT, Kind::Write(delete), None);
    }
    world.p7_goes_quiet()
}

/// For others, set `KEDGE_DISK_SEEDS=FIRST..END`. A single one is traced.
#[test]
fn no_storm_of_disk_faults_loses_anything() {
    let seeds = std::env::var("KEDGE_DISK_SEEDS").unwrap_or("0..40".into());
    let (first, end) = seeds.split_once("..").unwrap();
    let seeds = first.parse().unwrap()..end.parse::<u64>().unwrap();
    let run = |seed| match seeds.end - seeds.start {
        1 => crate::with_trace(tracing::Level::INFO, std::io::stdout, || {
            violation_in(|| storm(seed))
        }),
        _ => violation_in(|| storm(seed)),
    };
    let failed = seeds
        .clone()
        .filter_map(|it| Some(format!("{it}: {}", run(it)?)));
    let failed = Vec::from_iter(failed);
    assert!(failed.is_empty(), "{}", failed.join("\n"));
}

/// Its seed did that when this was written.
#[test]
fn a_joiner_that_was_sent_back_before_it_could_save_its_secret_asks_again() -> Checked {
    storm(13105)
}
