//! Admins who make mistakes, or act alone, and hosts that mislead them. Each ends with the step
//! that the manual gives, after which nothing may be missing that the threshold did not give up.

use std::time::Duration;

use kedge_core::{genesis::Genesis, ids::Hash, policy::Fate};
use kedge_registry::admin::{Action, Destruction, Revocation, SetTime};
use kedge_store::Disk;
use kedge_testkit::MemDisk;
use rand::{
    RngExt, SeedableRng,
    seq::{IndexedRandom, IteratorRandom},
};
use rand_chacha::ChaCha8Rng;
use strum::VariantArray;

use crate::{
    clients::{Load, app},
    disasters::{copy_disks, order_recovery, recovery, restart_from},
    faults::{Fault, Nemesis},
    oracle::{MAX_NODES, require},
    progress::PATIENCE,
    violation::Checked,
    world::{Ending, MachineId, World, clock::true_wall_ms, keys::measurement},
};

const SECOND: Duration = Duration::from_secs(1);
const DAY_MS: i64 = 86_400_000;
/// The shortest that the registry allows.
const DESTRUCTION_WAIT_MS: u64 = 5000;
/// Faults that take nothing away, for while an order is under way.
const HARMLESS: [Fault; 5] = [
    Fault::Weather,
    Fault::Isolate,
    Fault::PowerLoss,
    Fault::Blackout,
    Fault::Pause,
];

#[derive(Debug, Clone, Copy, PartialEq, Eq, VariantArray)]
pub(crate) enum Mistake {
    LoneRevocations,
    Destruction,
    FakedOutage,
    RegistryFromInit,
    DeadSlot,
    RealLoss,
    ForeignFolder,
}

impl Mistake {
    pub fn make(self, world: &mut World, nemesis: &mut Nemesis) -> Checked {
        tracing::info!("mistake: {self:?}");
        match self {
            Self::LoneRevocations => revoke_alone(world, nemesis),
            Self::Destruction => destroy(world),
            Self::FakedOutage => fake_an_outage(world).and_then(|()| set_time(world)),
            Self::RegistryFromInit => restore_from_init(world),
            Self::DeadSlot => answer_for_a_slot(world),
            Self::RealLoss => accept_a_loss(world),
            Self::ForeignFolder => use_a_foreign_folder(world),
        }?;
        world.demand_progress(PATIENCE)?;
        world.read_everything()
    }
}

/// One admin cuts off some of everything, and tries all that takes two. The threshold undoes it.
fn revoke_alone(world: &mut World, nemesis: &mut Nemesis) -> Checked {
    let nodes = world.nodes().filter(|&it| !world.machines[it].retired);
    let nodes: Vec<_> = nodes.map(|it| world.machines[it].node).collect();
    let others = [
        Revocation::Issuer(world.keys.issuer.public()),
        Revocation::Release(measurement(world.release)),
        Revocation::App(app(0)),
        Revocation::ClientCa(Hash::of_bytes(&world.keys.trust.client_ca)),
        Revocation::Instance(app(0), world.clients.all[0].caller.instance.clone()),
    ];
    let share = [1, 2, 4][world.rng.random_range(0..3)];
    let mut revocations: Vec<_> = nodes.iter().copied().map(Revocation::Node).collect();
    revocations.retain(|_| world.one_in(share));
    revocations.extend(others.into_iter().filter(|_| world.one_in(3)));

    let before = world.one_in(4).then(|| copy_disks(world, world.replicas()));
    for revocation in &revocations {
        world.order(Action::Revoke(revocation.clone()));
        let gap = world.up_to(SECOND / 5);
        world.run_for(gap)?;
    }
    world.await_orders()?;
    let clock_ms = true_wall_ms(world.now);
    let mut forbidden = vec![
        Action::Remove(nodes),
        Action::SetMinNodes(1),
        Action::Destroy(app(0), announcement(world)),
        Action::Recover(recovery(|it| it.accept_loss = true)),
        Action::SetTime(SetTime {
            cluster_ms: clock_ms,
            clock_ms: clock_ms + DAY_MS as u64,
        }),
    ];
    forbidden.extend(revocations.first().cloned().map(Action::Restore));
    forbidden.into_iter().for_each(|it| world.order_alone(it));
    world.await_orders()?;
    let unnoticed = [1, 3, 10][world.rng.random_range(0..3)] * SECOND;
    nemesis.storm(world, &HARMLESS, 2 * SECOND, unnoticed)?;

    for revocation in &revocations {
        world.restore(revocation.clone());
    }
    world.await_orders()?;
    // A recovery must undo no restoration.
    if let Some(disks) = before {
        world.demand_progress(PATIENCE)?;
        world.run_for(SECOND)?;
        restart_registry(world, disks);
        order_recovery(world, false);
    }
    Ok(())
}

/// The wrong app's destruction is announced, hurried by the hosts, and called off. The right one's goes through.
fn destroy(world: &mut World) -> Checked {
    let announce = |world: &mut World, index| {
        world.order(Action::Revoke(Revocation::App(app(index))));
        world.await_orders()?;
        world.order(Action::Destroy(app(index), announcement(world)));
        world.await_orders()?;
        let leader = world
            .leader()
            .and_then(|pid| world.processes[pid].registry());
        let fate = leader.map(|it| it.status().view.policy.apps[&app(index)].fate);
        Checked::Ok(match fate {
            Some(Fate::Doomed { order, .. }) => Some(order),
            _ => None,
        })
    };
    let confirmation = |world: &World, index, order| {
        let clock_ms = true_wall_ms(world.now);
        Action::Destroy(app(index), Destruction::Confirm { order, clock_ms })
    };

    let started = world.now;
    let order = announce(world, 0)?.unwrap_or_default();
    let (early, is_early) = (
        confirmation(world, 0, order),
        world.now < started + 4 * SECOND,
    );
    if is_early && world.one_in(2) {
        fake_an_outage(world)?;
        world.order_in_vain(early);
        world.await_orders()?;
        set_time(world)?;
    }
    world.order_alone(Action::Destroy(app(0), Destruction::CallOff));
    world.await_orders()?;
    if world.one_in(2) {
        announce(world, 0)?;
    }
    world.run_for(6 * SECOND)?;
    world.order_in_vain(confirmation(world, 0, order));
    world.await_orders()?;
    world.restore(Revocation::App(app(0)));

    if let Some(order) = announce(world, 1)? {
        world.run_for(6 * SECOND)?;
        world.order_alone(confirmation(world, 1, order));
        world.await_orders()?;
        world.oracle.destroyed.insert(app(1).id());
        world.order(confirmation(world, 1, order));
    }
    Ok(())
}

/// Everything restarts with its clocks days ahead, and the clocks are then set right.
fn fake_an_outage(world: &mut World) -> Checked {
    let ahead_ms = world.rng.random_range(2..400) * DAY_MS;
    let machines = 0..world.machines.len();
    for machine in machines.clone() {
        world.end_all(machine, Ending::PowerLoss);
        world.machines[machine].clock.skew_ms += ahead_ms;
    }
    world.await_service(PATIENCE)?;
    world.run_for(2 * SECOND)?;
    machines.for_each(|machine| world.mend_clock(machine));
    world.run_for(SECOND)
}

fn set_time(world: &mut World) -> Checked {
    world.oracle.times.excused_at = Some(world.now);
    world.order(Action::SetTime(SetTime {
        cluster_ms: 0,
        clock_ms: 0,
    }));
    world.await_orders()?;
    world.run_for(3 * SECOND)?;
    world.time_is_corrected()
}

/// The registry goes back to the copy that `init` left. Often the old nodes are away, and new ones start.
fn restore_from_init(world: &mut World) -> Checked {
    let old: Vec<_> = world
        .nodes()
        .filter(|&it| !world.machines[it].retired)
        .collect();
    let is_replaced = world.nodes().len() + 3 <= MAX_NODES + 1 && !world.one_in(3);
    if is_replaced {
        old.iter()
            .for_each(|&it| world.end_all(it, Ending::PowerLoss));
    }
    // The only holder that is left may have been a forger, from which no new node could join.
    world.machines.iter_mut().for_each(|it| it.forges = false);
    let forgotten = Genesis::Unknown;
    // Some folder must remember the genesis: the replicas', or the admin's, from which new nodes get it.
    let do_replicas_forget = world.one_in(2);
    if do_replicas_forget {
        (world.replicas()).for_each(|it| world.machines[it].genesis = forgotten);
    }
    let disks = world.replicas().map(|slot| (slot, world.first_disk(slot)));
    let disks = disks.collect();
    restart_registry(world, disks);
    for _ in 0..if is_replaced { 3 } else { 0 } {
        let fresh = world.add_node();
        if !do_replicas_forget && world.one_in(2) {
            world.machines[fresh].genesis = forgotten;
        }
        world.boot(fresh);
    }
    let unnoticed = SECOND + world.up_to(6 * SECOND);
    world.run_for(unnoticed)?;
    let remembers = !world.one_in(3);
    let secret = world.oracle.secret.filter(|_| remembers);
    world.order(Action::Recover(recovery(|it| it.secret = secret)));
    let away = world.up_to(5 * SECOND);
    world.run_for(away)?;
    // If neither the admin nor a replica knows of a secret, it does not wait for the old nodes.
    if !remembers && do_replicas_forget && is_replaced {
        world.await_orders()?;
        world.start_the_stopped();
        world.run_for(SECOND)?;
        order_recovery(world, false);
    }
    Ok(())
}

/// After a blackout one replica stays down. It comes back once the admins have answered for it.
fn answer_for_a_slot(world: &mut World) -> Checked {
    if world.layout.replicas < 3 {
        return Ok(());
    }
    let dead = world.rng.random_range(world.replicas());
    (0..world.machines.len()).for_each(|machine| world.end_all(machine, Ending::PowerLoss));
    world.machines[dead].retired = true;
    world.order(Action::Recover(recovery(|it| it.dead = vec![dead as u8])));
    world.await_orders()?;
    world.run_for(2 * SECOND)?;
    world.machines[dead].retired = false;
    Ok(())
}

/// Every node has lost the last writes. No recovery goes on until the admins agree to just that.
fn accept_a_loss(world: &mut World) -> Checked {
    let stored = world.stamp().map_or(0, |stamp| stamp.stored);
    let old = copy_disks(world, world.nodes());
    world.demand_progress(PATIENCE)?;
    world.run_for(SECOND)?;
    for (machine, disk) in old {
        restart_from(world, machine, &disk);
    }
    let accept_loss = world.one_in(2);
    if !accept_loss {
        order_recovery(world, false);
        world.run_for(6 * SECOND)?;
        world.admin.give_up();
    }
    world.oracle.losses.may_lose_above = Some(stored);
    world.order(Action::Recover(recovery(|it| it.accept_loss = true)));
    world.await_orders()
}

/// A node starts on another cluster's data, past the server's own check of the folder.
fn use_a_foreign_folder(world: &mut World) -> Checked {
    let pid = world.in_service().choose(&mut world.rng.clone());
    let Some(machine) = pid.map(|pid| world.processes[pid].machine) else {
        return Ok(());
    };
    if world.in_service().count() < 3 {
        return Ok(());
    }
    let mut other = World::new(world.layout.clone(), ChaCha8Rng::from_rng(&mut world.rng));
    other.start(3);
    other.set_load(Some(Load::Puts(SECOND / 20)));
    other.await_service(PATIENCE)?;
    other.run_for(SECOND)?;
    let theirs: Vec<MachineId> = other.nodes().collect();
    let disk = other.machines[*theirs.choose(&mut world.rng).expect("it has three")]
        .disk
        .after_power_loss();
    // It must fetch the secret again, and the other holders may all be forgers.
    world.machines.iter_mut().for_each(|it| it.forges = false);
    restart_from(world, machine, &disk);
    world.demand_progress(PATIENCE)?;
    world.run_for(2 * SECOND)?;
    let own = &world.machines[machine].disk;
    let labels = own.list_aside().unwrap_or_default();
    let asides = labels.iter().filter_map(|it| own.aside(it));
    let now = Vec::from_iter(asides.flat_map(|it| it.contents()).chain(own.contents()));
    for (name, bytes) in disk.contents() {
        require!(
            NothingLost,
            bytes.is_empty() || name.ends_with(".new") || now.iter().any(|it| it.1 == bytes),
            "another cluster's file {name} is gone"
        );
    }
    Ok(())
}

fn restart_registry(world: &mut World, disks: Vec<(MachineId, MemDisk)>) {
    for (machine, disk) in disks {
        restart_from(world, machine, &disk);
    }
}

fn announcement(world: &World) -> Destruction {
    Destruction::Announce {
        wait_ms: DESTRUCTION_WAIT_MS,
        clock_ms: true_wall_ms(world.now),
    }
}
