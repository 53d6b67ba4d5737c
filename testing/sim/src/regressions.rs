//! The bugs that seeds have found, as scripts: a seed's run changes with every change to the code.

use std::time::Duration;

use kedge_core::status::Refusal;
use kedge_registry::admin::{Action, Recover, Revocation};
use kedge_store::{Disk, Tuning};
use kedge_testkit::MemDisk;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::{
    Promise,
    clients::{Kind, Load},
    disasters::{copy_disks, order_recovery, recovery, restart_from, revoke_a_client},
    progress::PATIENCE,
    violation::Checked,
    world::{Ending, Layout, World, clock::true_wall_ms, keys::measurement, network::Cut},
};

const SECOND: Duration = Duration::from_secs(1);

fn booting(nodes: usize, seed: u64) -> World {
    let layout = Layout {
        replicas: 3,
        regions: 3,
        min_nodes: 3,
        tuning: Tuning::tiny(),
    };
    let mut world = World::new(layout, ChaCha8Rng::seed_from_u64(seed));
    world.start(nodes);
    world
}

pub(crate) fn cluster(nodes: usize, seed: u64) -> Checked<World> {
    let mut world = booting(nodes, seed);
    world.set_load(Some(Load::Mixed(Duration::from_millis(20))));
    world.await_service(PATIENCE)?;
    world.run_for(3 * SECOND)?;
    Ok(world)
}

#[test]
fn neighbours_that_both_copy_find_a_source_in_another_region() -> Checked {
    let mut world = cluster(6, 0)?;
    world.run_for(5 * SECOND)?;
    world.set_load(None);
    for machine in world.nodes() {
        if world.machines[machine].region == 1 {
            restart_from(&mut world, machine, &MemDisk::default());
        }
    }
    world.demand_progress(PATIENCE)
}

#[test]
fn writes_go_on_after_every_clock_is_set_back() -> Checked {
    for ahead_ms in [50_000, 86_400_000] {
        let mut world = cluster(3, 0)?;
        world.set_load(None);
        world
            .machines
            .iter_mut()
            .for_each(|it| it.clock.skew_ms += ahead_ms);
        world.run_for(2 * SECOND)?;
        world
            .machines
            .iter_mut()
            .for_each(|it| it.clock.skew_ms -= ahead_ms);
        world.run_for(5 * SECOND)?;
        world.demand_progress(2 * SECOND)?;
    }
    Ok(())
}

/// Reboots raise the old registry's epoch, and a sequencer that still runs raises its head.
#[test]
fn reboots_do_not_hide_a_rolled_back_registry() -> Checked {
    for seed in 0..24 {
        let mut world = cluster(5, seed)?;
        let old = copy_disks(&world, world.replicas());
        revoke_a_client(&mut world)?;
        for (machine, disk) in old {
            restart_from(&mut world, machine, &disk);
        }
        for machine in world.nodes().skip(seed as usize % 4) {
            world.end_all(machine, Ending::PowerLoss);
            world.boot(machine);
            world.run_for(SECOND / 10 * (seed % 3) as u32)?;
        }
        world.run_for(3 * SECOND)?;
        for pid in world.in_service() {
            // One that boots after the first objection gets no confirm to judge.
            let refusal = world.processes[pid].refusal();
            let says_so = matches!(
                refusal,
                Some(Refusal::RegistryRolledBack | Refusal::Disputed)
            );
            assert!(says_so, "{refusal:?}");
        }
        let has_objection = |pid: &usize| {
            let registry = world.processes[*pid].registry();
            registry.is_some_and(|it| !it.status().objectors.is_empty())
        };
        assert!(
            world.running_replicas().iter().all(has_objection),
            "seed {seed}"
        );
        order_recovery(&mut world, false);
        world.demand_progress(PATIENCE)?;
        world.run_for(SECOND)?;
    }
    Ok(())
}

/// The admin may overrule a doubt only because the invariants take no notice of the flag.
#[test]
fn a_loss_breaks_a_promise_even_if_the_admin_has_accepted_it() -> Checked {
    let mut world = cluster(3, 0)?;
    let old = copy_disks(&world, world.nodes());
    world.run_for(2 * SECOND)?;
    for (machine, disk) in old {
        restart_from(&mut world, machine, &disk);
    }
    world.order(Action::Recover(Recover {
        accept_loss: true,
        ..Recover::default()
    }));
    let violation = world.demand_progress(PATIENCE).unwrap_err();
    assert_eq!(violation.promise, Promise::P2Saved, "{violation}");
    Ok(())
}

#[test]
fn a_joiner_whose_release_is_revoked_leaves_no_slot() -> Checked {
    let mut world = cluster(3, 0)?;
    let (joiner, revoked) = (world.add_node(), world.release + 1);
    (world.release, world.machines[joiner].retired) = (revoked, true);
    world.boot(joiner);
    world.release += 1;
    while world
        .oracle
        .view()
        .is_some_and(|view| view.slots.len() == 3)
    {
        world.run_for(SECOND / 100)?;
    }
    world.end_all(joiner, Ending::Kill);
    world.order(Action::Revoke(Revocation::Release(measurement(revoked))));
    world.demand_progress(PATIENCE)
}

/// With the members' disks slow, the registry carries the head at which a joiner starts to copy.
#[test]
fn a_joiner_counts_for_no_block_that_it_skipped() -> Checked {
    for seed in 0..12 {
        let mut world = cluster(4, seed)?;
        for machine in world.nodes().skip(seed as usize % 2).take(3) {
            world.machines[machine].disk_delay = SECOND / 2;
        }
        for _ in 0..4 {
            let joiner = world.add_node();
            world.boot(joiner);
            world.run_for(SECOND)?;
        }
        world.demand_progress(PATIENCE)?;
    }
    Ok(())
}

#[test]
fn a_claimant_that_no_peer_can_reach_does_not_win_again() -> Checked {
    for machine in 3..6 {
        let mut world = booting(5, 0);
        world.network.cuts.push(Cut {
            from: world.nodes().collect(),
            to: vec![machine],
            until: Duration::MAX,
            holds: false,
        });
        world.run_for(20 * SECOND)?;
        assert!(
            world
                .oracle
                .view()
                .is_some_and(|view| view.secret.is_anchored())
        );
    }
    Ok(())
}

/// The bytes fall in checkpoints, blocks and values alike.
#[test]
fn an_altered_byte_on_every_disk_heals_by_itself() -> Checked {
    alter_a_byte_on_every_disk(|seed, _| seed / 2 % 2 == 0)
}

#[test]
fn an_altered_checkpoint_beside_altered_logs_heals_by_itself() -> Checked {
    alter_a_byte_on_every_disk(|seed, place| place == seed % 8)
}

fn alter_a_byte_on_every_disk(is_in_checkpoint: impl Fn(usize, usize) -> bool) -> Checked {
    for seed in 0..24 {
        let mut world = cluster(3 + 2 * (seed as usize % 2), seed)?;
        world.set_load(None);
        world.run_for(SECOND)?;
        let disks = copy_disks(&world, world.nodes());
        let count = disks.len();
        for (place, (machine, disk)) in disks.into_iter().enumerate() {
            let files = disk.contents().into_iter();
            let kind = ["log-", "index-"][usize::from(is_in_checkpoint(seed as usize, place))];
            let files = files.filter(|(name, _)| name.starts_with(kind));
            let (name, bytes) = files.max_by_key(|(_, bytes)| bytes.len()).unwrap();
            disk.corrupt(&name, (bytes.len() * (2 * place + 1) / (2 * count)) as u64);
            restart_from(&mut world, machine, &disk);
        }
        world.demand_progress(PATIENCE)?;
    }
    Ok(())
}

/// The two others are told to copy, and so jump over blocks that only the registry still has.
/// A wipe soon afterwards takes the source's records too.
#[test]
fn what_only_the_registry_carries_outlasts_the_one_disk_that_had_it() -> Checked {
    for wiped_after_ms in [None, Some(100), Some(200), Some(300), Some(400)] {
        let mut world = cluster(3, 0)?;
        let source = world.processes[world.sequencer().expect("a term has begun")].machine;
        let others = Vec::from_iter(world.nodes().filter(|it| *it != source));
        let fill = |world: &World, is_full| {
            (others.iter()).for_each(|it| world.machines[*it].disk.set_full(is_full))
        };
        fill(&world, true);
        world.run_for(SECOND / 2)?;
        world.set_load(None);
        world.machines[source].tampered_at = Some(world.now);
        let disk = world.machines[source].disk.clone();
        for (name, _) in disk.contents() {
            if name.starts_with("log-") {
                disk.truncate(&name, 0);
            }
        }
        world.run_for(Duration::from_millis(wiped_after_ms.unwrap_or(1000)))?;
        if wiped_after_ms.is_some() {
            restart_from(&mut world, source, &MemDisk::default());
        }
        fill(&world, false);
        world.demand_progress(PATIENCE)?;
    }
    Ok(())
}

/// Writes keep the term alive, and no timer of the sequencer's fires.
#[test]
fn a_secret_expires_though_the_sequencers_clock_stands_still() -> Checked {
    let mut world = cluster(3, 0)?;
    world.set_load(Some(Load::Puts(Duration::from_millis(20))));
    let mut write = world.put("brief".into(), 10);
    if let kedge_core::write::Action::Put { ttl_seconds, .. } = &mut write.action {
        *ttl_seconds = Some(1);
    }
    let number = world.begin(0, Kind::Write(write), None);
    world.run_for(7 * SECOND / 2)?;
    assert!(world.clients.operations[number].answer.is_some());
    let sequencer = world.sequencer().expect("a term has begun");
    let machine = world.processes[sequencer].machine;
    world.machines[machine].clock.set_rate(world.now, 0);
    world.run_for(7 * SECOND / 2)?;
    assert_eq!(world.sequencer(), Some(sequencer));
    world.lifetimes_end()
}

/// And only if they have not outvoted it before, which takes them under 6 s.
#[test]
fn a_slow_replica_holds_time_back_only_while_the_right_ones_are_no_majority() -> Checked {
    for (seconds_before, is_outvoted) in [(6, true), (2, false)] {
        let mut world = cluster(3, 0)?;
        let lag_ms = |world: &World| true_wall_ms(world.now) - world.stamp().unwrap().time_ms;
        world.machines[0].clock.set_rate(world.now, 20);
        world.run_for(seconds_before * SECOND)?;
        assert!(lag_ms(&world) < 1000);
        let sound = world.processes[world.machines[1].running[0]]
            .registry()
            .unwrap();
        assert_eq!(sound.status().wrong_clocks == [0], is_outvoted);
        world.end_all(2, Ending::Kill);
        world.run_for(8 * SECOND)?;
        let lags_ms = if is_outvoted { 0..1000 } else { 3001..9000 };
        assert!(lags_ms.contains(&lag_ms(&world)), "{}", lag_ms(&world));
        world.boot(2);
        world.run_for(3 * SECOND)?;
        assert!(lag_ms(&world) < 1000);
    }
    Ok(())
}

/// While the replicas are apart, cluster time stands still, so a clock that is set back can seem to agree with it.
#[test]
fn clocks_that_step_back_for_a_moment_in_an_outage_leave_no_lag() -> Checked {
    let mut world = cluster(3, 0)?;
    world.set_load(None);
    let skew = |world: &mut World, by_ms: i64| {
        (world.machines.iter_mut()).for_each(|it| it.clock.skew_ms += by_ms);
    };
    world.network.cuts.push(Cut {
        from: world.replicas().collect(),
        to: world.replicas().collect(),
        until: world.now + 10 * SECOND,
        holds: false,
    });
    world.run_for(9 * SECOND)?;
    let replicas = world.processes.iter().filter_map(|it| it.registry());
    let stood_ms = replicas.map(|it| it.status().stamp.time_ms).max().unwrap();
    let lag_ms = true_wall_ms(world.now) - stood_ms;
    assert!(lag_ms > 4000);
    skew(&mut world, 1000 - lag_ms as i64);
    world.run_for(SECOND / 5)?;
    skew(&mut world, lag_ms as i64 - 1000);
    world.run_for(5 * SECOND)?;
    assert!(true_wall_ms(world.now) - world.stamp().unwrap().time_ms < 1000);
    Ok(())
}

/// Those who run can't tell this from a restart with one node down.
#[test]
fn no_older_value_is_served_while_every_node_that_knows_better_is_off() {
    let mut world = cluster(3, 0).unwrap();
    let (absent, back, current) = (3, 4, 5);
    world.end_all(absent, Ending::PowerLoss);
    let mut old = copy_disks(&world, world.replicas());
    old.extend(copy_disks(&world, back..current));
    world.run_for(5 * SECOND).unwrap();
    world.end_all(current, Ending::PowerLoss);
    for (machine, disk) in old {
        restart_from(&mut world, machine, &disk);
    }
    world.boot(absent);
    world.run_for(10 * SECOND).unwrap();
}

/// See journal/bugs/a-recovery-waits-for-nodes-that-run.md.
#[test]
fn a_recovery_asks_for_a_loss_only_if_the_nodes_without_a_view_could_have_gone_on_alone() -> Checked
{
    let needs_a_loss = |damaged, mends_for| -> Checked<bool> {
        let mut world = cluster(6, 0)?;
        for machine in world.nodes().take(damaged) {
            world.machines[machine].disk.plant("view", vec![0; 100]);
            world.machines[machine].tampered_at = Some(world.now);
        }
        world.run_for(mends_for)?;
        for machine in world.nodes() {
            world.end_all(machine, Ending::PowerLoss);
        }
        for slot in world.replicas() {
            let disk = world.first_disk(slot);
            restart_from(&mut world, slot, &disk);
        }
        world.order(Action::Recover(Recover::default()));
        world.demand_progress(PATIENCE)?;
        world.read_everything()?;
        Ok(world.oracle.view().unwrap().founding() > 0)
    };
    assert!(!needs_a_loss(1, Duration::ZERO)?);
    assert!(!needs_a_loss(2, 6 * SECOND)?);
    assert!(needs_a_loss(2, Duration::ZERO)?);
    Ok(())
}

/// See journal/bugs/a-state-was-not-set-aside-twice.md. A change to the protocol can move the seed.
#[test]
fn a_state_is_set_aside_beside_a_damaged_folder_of_its_name() {
    if let Some(violation) = crate::rollbacks::run(2659).violation {
        panic!("{violation}");
    }
}

/// Only a confirm makes a claim the anchored secret, and a recovery gives none.
#[test]
fn a_recovery_does_not_wait_for_a_node_whose_disk_has_only_a_claim() -> Checked {
    let mut world = booting(3, 0);
    let early = world.nodes().start;
    while world.machines[early].disk.open("secret").is_err() {
        world.run_for(SECOND / 1000)?;
    }
    let claim = (*world.machines[early].disk).clone();
    world.await_service(PATIENCE)?;
    world.run_for(3 * SECOND)?;
    let stored = world.stamp().unwrap().stored;
    let others = copy_disks(&world, early + 1..world.nodes().end);
    world.demand_progress(PATIENCE)?;
    world.run_for(SECOND)?;
    world.end_all(early, Ending::Kill);
    for (machine, disk) in others {
        restart_from(&mut world, machine, &disk);
    }
    world.oracle.losses.may_lose_above = Some(stored);
    world.order(Action::Recover(recovery(|it| it.accept_loss = true)));
    world.run_for(2 * SECOND)?;
    restart_from(&mut world, early, &claim);
    world.await_orders()?;
    world.demand_progress(PATIENCE)
}
