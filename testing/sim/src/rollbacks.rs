//! One seed's rounds of disasters that no majority masks. In each, any disks go back to any earlier
//! moment, are damaged or emptied, or stay off, and the admins then do only what `status` says.

mod calls;
mod chores;
mod hosts;
mod office;
mod recovering;
mod remedies;
mod rivals;
#[cfg(test)]
mod scripts;
mod stage;
mod tending;
mod witnesses;

use std::hash::Hasher;

use kedge_core::{format::Format, named::KeyChange};
use kedge_registry::admin::{Action, Recover};
use kedge_store::Tuning;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use stage::{FOUNDERS, SECOND, Stage, change_the_key};

use crate::{
    Report,
    clients::PROBE_CLIENT,
    oracle::require,
    progress::PATIENCE,
    scenario::violation_in,
    violation::Checked,
    world::{Layout, World},
};

pub fn run(seed: u64) -> Report {
    run_with(seed, false)
}

/// The witnesses stop, lag, and are lost or replaced, but never go back.
pub fn run_with_witnesses(seed: u64) -> Report {
    run_with(seed, true)
}

fn run_with(seed: u64, wants_witnesses: bool) -> Report {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let layout = Layout {
        replicas: [1, 3, 3, 3, 3, 5][rng.random_range(0..6)],
        regions: [1, 1, 3][rng.random_range(0..3)],
        min_nodes: FOUNDERS as u16,
        tuning: match rng.random_ratio(1, 4) {
            true => Tuning::default(),
            false => Tuning::tiny(),
        },
    };
    // The promises hold from the raise on.
    let format = [Format::OLDEST, Format::NEWEST][usize::from(!rng.random_ratio(1, 4))];
    let mut stage = Stage::new(World::at_format(layout, format, rng));
    stage.wants_witnesses = wants_witnesses;
    // The standing excuse hides every fault of the roll call, and lets more histories part.
    let is_excused = seed.is_multiple_of(3);
    let violation = violation_in(|| play(&mut stage, seed % 4 == 1, is_excused));
    let world = &mut stage.world;
    let mut counts = std::mem::take(&mut world.forks().counts);
    let name = "seeds without the standing excuse";
    counts.insert(name.to_owned(), (!is_excused).into());
    counts.insert("partings".to_owned(), world.forks().partings());
    counts.insert("library results".to_owned(), world.clients.library_results);
    Report {
        seed,
        violation,
        fingerprint: world.fingerprint.finish(),
        simulated: world.now,
        counts,
    }
}

fn play(stage: &mut Stage, drops_silent: bool, excuses_absent: bool) -> Checked {
    let nodes = [3, 3, 4, 5][stage.world.rng.random_range(0..4)];
    found(stage, nodes)?;
    if excuses_absent {
        stage.excuse_the_absent()?;
    }
    if drops_silent {
        stage.world.order(Action::DropSilentAbove(FOUNDERS as u16));
        stage.world.await_service(PATIENCE)?;
    }
    stage.is_hostile = true;
    let mut is_calm = true;
    for round in 0..stage.world.rng.random_range(3..=5) {
        tracing::info!("round {round}");
        if stage.wants_witnesses && is_calm {
            stage.renew_witnesses()?;
        }
        is_calm = false;
        for _ in 0..stage.world.rng.random_range(1..=3) {
            stage.work(2 * SECOND)?;
            stage.chore()?;
        }
        if stage.wants_witnesses && stage.world.one_in(3) {
            stage.tend_witnesses()?;
        }
        if stage.world.one_in(3) {
            stage.trespass()?;
        }
        stage.work(2 * SECOND)?;
        let (mut lots, is_site_lost) = (stage.draw_lots(), stage.world.one_in(4));
        if is_site_lost {
            stage.lose_a_site(&mut lots);
        }
        if stage.wants_witnesses {
            stage.take_everything_back(&mut lots);
            stage.harm_witnesses();
        }
        stage.strike(&lots);
        stage.plan_returns();
        stage.set_a_clock_wrong();
        if is_site_lost {
            go_on_without_the_site(stage)?;
            continue;
        }
        // Until an admin looks, a second history may grow.
        for _ in 0..stage.world.rng.random_range(0..=2) {
            stage.work(4 * SECOND)?;
            match stage.world.rng.random_range(0..4) {
                0 => stage.chore()?,
                1 => stage.revoke_a_client()?,
                _ => stage.trespass()?,
            }
        }
        match stage.world.rng.random_range(0..6) {
            // The next disaster may come in the middle of a recovery.
            0 => {
                let span = stage.world.up_to(8 * SECOND);
                stage.follow_status(span)?;
            }
            1 | 2 => stage.follow_while_it_moves(PATIENCE, |_| true)?,
            choice => {
                if choice == 3 {
                    let span = stage.world.up_to(PATIENCE);
                    stage.follow_while_it_moves(span, |_| true)?;
                }
                stage.demand_recovery()?;
                is_calm = true;
            }
        }
    }
    stage.demand_recovery()?;
    stage.world.no_term_has_two_chains()
}

/// The admins wait for nobody, so the next round has strangers.
fn go_on_without_the_site(stage: &mut Stage) -> Checked {
    stage.office.incident.is_hasty = true;
    stage.pass(SECOND)?;
    if let Some(status) = stage.status(stage.office.present)? {
        let (accept_loss, accept_empty) = (true, true);
        let terms = Recover {
            accept_loss,
            accept_empty,
            ..Recover::default()
        };
        stage.recover(stage.office.present, terms, &status);
    }
    stage.follow_while_it_moves(PATIENCE, |it| it.office.incident.order.is_some())?;
    stage.remove_silent_nodes()
}

/// Ends with the first snapshot.
fn found(stage: &mut Stage, nodes: usize) -> Checked {
    let world = &mut stage.world;
    world.start(nodes);
    world.await_service(PATIENCE)?;
    world.allowed_format = Format::NEWEST;
    // A replica refuses until it has heard what each node reads.
    while (world
        .leader()
        .and_then(|pid| world.processes[pid].registry()))
    .is_none_or(|it| it.view().format < Format::NEWEST)
    {
        require!(Progress, world.now < PATIENCE, "the format is not raised");
        world.order(Action::RaiseFormat(Format::NEWEST));
        world.await_service(PATIENCE)?;
    }
    if world.one_in(3) {
        world.start_library();
    }
    for machine in 0..world.machines.len() {
        world.machines[machine].genesis.learn(world.oracle.secret);
        world.has_started(machine);
    }
    world.begin(
        PROBE_CLIENT,
        change_the_key(KeyChange::Create(Default::default())),
        None,
    );
    world.run_for(SECOND)?;
    stage.take_snapshot();
    Ok(())
}
