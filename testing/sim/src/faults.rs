//! Hostile hosts and a busy admin: random faults, each undone after a while.
//!
//! They stay within what Kedge promises to survive. Disks are harmed, and nodes taken away, only
//! while an untouched one is left in every majority. A fixed minority of the registry is rolled
//! back or cloned. All else may happen to all machines at once.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use kedge_core::{format::Format, view::SlotState};
use kedge_registry::admin::{Action, Revocation};
use kedge_store::Disk;
use kedge_testkit::MemDisk;
use rand::{
    RngExt,
    seq::{IndexedRandom, IteratorRandom},
};
use rand_chacha::ChaCha8Rng;
use strum::VariantArray;

use crate::{
    clients::PROBE_CLIENT,
    oracle::MAX_NODES,
    violation::Checked,
    world::{
        DISK_DELAY, Ending, Event, Input, MachineId, Pid, World,
        keys::measurement,
        network::{Cut, Weather},
    },
};

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, VariantArray)]
pub enum Fault {
    Weather,
    Isolate,
    Split,
    CutOneLink,
    Kill,
    PowerLoss,
    Blackout,
    Pause,
    PlannedStop,
    Clone,
    Rollback,
    Wipe,
    Corrupt,
    Swap,
    Splice,
    FullDisk,
    SlowDisk,
    ClockRate,
    ClockJump,
    ClockSkew,
    SkewAllClocks,
    SlowAllDisks,
    Join,
    Forge,
    RevokeNode,
    RevokeRelease,
    RevokeClient,
    Remove,
    Leave,
    RaiseFormat,
}

pub(crate) struct Nemesis {
    /// How often each fault struck.
    pub struck: BTreeMap<Fault, u64>,
    /// Whether the admins let silent members be dropped, down to `min_nodes`.
    pub drops_silent: bool,
    undos: Vec<(Duration, Undo)>,
    /// An earlier state of each disk.
    old_disks: BTreeMap<MachineId, MemDisk>,
    /// Key nodes whose data may be gone.
    spent: BTreeSet<MachineId>,
    hostile_replicas: Vec<MachineId>,
}

#[derive(Debug)]
enum Undo {
    Boot(MachineId),
    Restart(Pid),
    Resume(Pid),
    EndClone(MachineId),
    MendDisk(MachineId),
    MendClock(MachineId),
}

impl Nemesis {
    pub fn new(world: &mut World) -> Self {
        let minority = (world.layout.replicas - 1) / 2;
        Self {
            struck: BTreeMap::new(),
            drops_silent: false,
            undos: Vec::new(),
            old_disks: BTreeMap::new(),
            spent: BTreeSet::new(),
            hostile_replicas: world.replicas().sample(&mut world.rng, minority),
        }
    }

    /// Strikes with these faults, `gap` apart on average, and then undoes all that can be undone.
    pub fn storm(
        &mut self,
        world: &mut World,
        faults: &[Fault],
        gap: Duration,
        length: Duration,
    ) -> Checked {
        let end = world.now + length;
        let mut strike_at = world.now;
        while world.now < end {
            if world.now >= strike_at {
                strike_at = world.now + world.up_to(2 * gap);
                let fault = *faults.choose(&mut world.rng).expect("there are faults");
                let longest = [300, 2000, 4000, 12_000][world.rng.random_range(0..4)];
                let until = end.min(world.now + world.up_to(Duration::from_millis(longest)));
                if self.strike(world, fault, until).is_some() {
                    *self.struck.entry(fault).or_default() += 1;
                }
                let machine = world.rng.random_range(0..world.machines.len());
                (self.old_disks).insert(machine, (*world.machines[machine].disk).clone());
            }
            let undo_at = self.undos.iter().map(|(at, _)| *at).min();
            world.run_for(undo_at.unwrap_or(end).min(strike_at).min(end) - world.now)?;
            let now = world.now;
            for (_, undo) in self.undos.extract_if(.., |(at, _)| *at <= now) {
                undo.run(world);
            }
        }
        tracing::info!("the faults stop");
        Ok(())
    }

    /// Kills, pauses or cuts off about half of the key nodes. A storm of this `length` must follow, to undo that.
    pub fn wave(&mut self, world: &mut World, length: Duration) {
        tracing::info!("a wave strikes");
        let all = Vec::from_iter(0..world.machines.len());
        for machine in world.nodes() {
            let until = world.now + length - world.up_to(length / 2);
            match (
                world.machines[machine].running.first(),
                world.rng.random_range(0..7),
            ) {
                (_, 0 | 1) => {
                    world.end_all(machine, Ending::Kill);
                    self.undos.push((until, Undo::Boot(machine)));
                }
                (Some(&pid), 2) => {
                    world.processes[pid].backlog.get_or_insert_default();
                    self.undos.push((until, Undo::Resume(pid)));
                }
                (_, 3) => {
                    let holds = world.one_in(2);
                    let ways = [(vec![machine], all.clone()), (all.clone(), vec![machine])];
                    (world.network.cuts).extend(ways.map(|(from, to)| Cut {
                        from,
                        to,
                        until,
                        holds,
                    }));
                }
                _ => {}
            }
        }
    }

    /// `None` if the fault is not possible, or not allowed, now.
    fn strike(&mut self, world: &mut World, fault: Fault, until: Duration) -> Option<()> {
        let machine = victim(world);
        let is_node = world.nodes().contains(&machine);
        let pid = world.machines[machine].running.first().copied();
        tracing::info!("fault: {fault:?}, at machine {machine}, until {until:.3?}");
        let undo = match fault {
            Fault::Weather | Fault::Isolate | Fault::Split | Fault::CutOneLink => {
                disturb_network(world, fault, machine, until);
                return Some(());
            }
            Fault::Kill | Fault::PowerLoss => {
                let is_kill = fault == Fault::Kill;
                world.end(
                    pid?,
                    if is_kill {
                        Ending::Kill
                    } else {
                        Ending::PowerLoss
                    },
                );
                Undo::Boot(machine)
            }
            Fault::Blackout => {
                let region = world.one_in(2).then_some(world.machines[machine].region);
                for machine in 0..world.machines.len() {
                    if region.is_none_or(|region| region == world.machines[machine].region) {
                        world.end_all(machine, Ending::PowerLoss);
                        let at = world.now + world.up_to(until - world.now);
                        self.undos.push((at, Undo::Boot(machine)));
                    }
                }
                return Some(());
            }
            Fault::Pause => {
                world.processes[pid?].backlog.get_or_insert_default();
                Undo::Resume(pid?)
            }
            Fault::PlannedStop | Fault::Leave => {
                let (pid, leave) = (pid?, fault == Fault::Leave);
                if leave {
                    self.spend(world, machine)?;
                }
                world.after(Duration::ZERO, Event::Input(pid, Input::Stop { leave }));
                Undo::Restart(pid)
            }
            Fault::Clone => {
                pid.filter(|_| world.machines[machine].running.len() == 1)?;
                self.tamper(world, machine)?;
                let old = self.old_disks.get(&machine).filter(|_| world.one_in(2));
                let copy = old.unwrap_or(&world.machines[machine].disk).clone();
                world.boot_from(machine, Arc::new(copy));
                Undo::EndClone(machine)
            }
            Fault::Rollback | Fault::Wipe | Fault::Corrupt | Fault::Swap | Fault::Splice => {
                self.tamper(world, machine)?;
                let is_down = !is_node || world.one_in(2);
                if is_down {
                    world.end_all(machine, Ending::Kill);
                }
                self.harm_disk(world, fault, machine);
                Undo::Boot(machine)
            }
            Fault::FullDisk => {
                world.machines[machine].disk.set_full(is_node);
                Undo::MendDisk(machine)
            }
            Fault::SlowDisk => {
                world.machines[machine].disk_delay = world.up_to(Duration::from_millis(800));
                Undo::MendDisk(machine)
            }
            Fault::ClockRate | Fault::ClockJump | Fault::ClockSkew => {
                let (clock, rng) = (&mut world.machines[machine].clock, &mut world.rng);
                match fault {
                    Fault::ClockRate => {
                        clock.set_rate(world.now, [0, 0, 10, 50, 300][rng.random_range(0..5)]);
                    }
                    Fault::ClockJump => clock.jump(world.now, rng.random_range(-4000..20_000)),
                    _ => clock.skew_ms += rng.random_range(-120_000..120_000),
                }
                world.nudge(machine);
                Undo::MendClock(machine)
            }
            Fault::SkewAllClocks | Fault::SlowAllDisks => {
                let (skew_ms, delay) = (
                    world.rng.random_range(-120_000..120_000)
                        * [1, 30_000][world.rng.random_range(0..2)],
                    world.up_to(Duration::from_secs(2)),
                );
                for (id, machine) in world.machines.iter_mut().enumerate() {
                    if fault == Fault::SkewAllClocks {
                        machine.clock.skew_ms += skew_ms;
                        self.undos.push((until, Undo::MendClock(id)));
                    } else {
                        machine.disk_delay = delay;
                        self.undos.push((until, Undo::MendDisk(id)));
                    }
                }
                return Some(());
            }
            Fault::RaiseFormat => {
                let was = std::mem::replace(&mut world.allowed_format, Format::NEWEST);
                return (was < world.allowed_format)
                    .then(|| world.order(Action::RaiseFormat(world.allowed_format)));
            }
            Fault::Join
            | Fault::Forge
            | Fault::RevokeNode
            | Fault::RevokeRelease
            | Fault::RevokeClient
            | Fault::Remove => return self.administer(world, fault, machine, until),
        };
        self.undos.push((until, undo));
        Some(())
    }

    fn administer(
        &mut self,
        world: &mut World,
        fault: Fault,
        machine: MachineId,
        until: Duration,
    ) -> Option<()> {
        let node = world.machines[machine].node;
        match fault {
            Fault::Join => {
                let room = MAX_NODES.checked_sub(world.nodes().len() + 1)?;
                for _ in 0..=world.rng.random_range(0..=room.min(2)) {
                    let joiner = world.add_node();
                    world.boot(joiner);
                }
            }
            Fault::Forge => {
                self.spend(world, machine)?;
                world.machines[machine].forges = true;
                // Else hardly anyone asks it for the secret.
                self.administer(world, Fault::Join, machine, until);
            }
            Fault::RevokeNode => {
                self.spend(world, machine)?;

                keep_in_the_dark(world, machine, until);
                self.undos.push((until, Undo::MendClock(machine)));
                world.revoke_node(machine);
            }
            Fault::RevokeRelease => {
                let revoked = measurement(world.release);
                world.release += 1;
                for other in world.nodes() {
                    if other == machine {
                        keep_in_the_dark(world, machine, until);
                        self.undos.push((until, Undo::MendClock(machine)));
                    } else if let Some(&pid) = world.machines[other].running.first() {
                        let at = world.now + world.up_to(until - world.now) / 2;
                        self.undos.push((at, Undo::Restart(pid)));
                    }
                }
                world.order(Action::Revoke(Revocation::Release(revoked)));
            }
            Fault::RevokeClient => {
                let client = world
                    .rng
                    .random_range(PROBE_CLIENT + 1..world.clients.all.len());
                world.revoke_client(client);
            }
            _ => {
                self.spend(world, machine)?;
                if world.one_in(2) {
                    world.machines[machine].retired = true;

                    world.end_all(machine, Ending::Kill);
                }
                world.order(Action::Remove(vec![node]));
            }
        }
        Some(())
    }

    fn harm_disk(&mut self, world: &mut World, fault: Fault, machine: MachineId) -> Option<()> {
        let (disk, rng) = (&world.machines[machine].disk, &mut world.rng);
        match fault {
            Fault::Rollback => disk.restore(self.old_disks.get(&machine)?),
            Fault::Swap => disk.restore(&world.machines.choose(rng)?.disk),
            Fault::Wipe => disk.restore(&MemDisk::default()),
            Fault::Splice => {
                for (name, bytes) in self.old_disks.get(&machine)?.contents() {
                    if rng.random() {
                        disk.plant(&name, bytes);
                    }
                }
            }
            _ => corrupt(disk, rng)?,
        }
        Some(())
    }

    fn tamper(&mut self, world: &mut World, machine: MachineId) -> Option<()> {
        if !self.hostile_replicas.contains(&machine) {
            self.spend(world, machine)?;
        }
        world.machines[machine].tampered_at = Some(world.now);
        Some(())
    }

    /// Allows the loss of key nodes only while the unharmed members are a majority by themselves.
    pub fn spend(&mut self, world: &World, machine: MachineId) -> Option<()> {
        (world.nodes().contains(&machine) && !world.machines[machine].retired).then_some(())?;
        let spent: BTreeSet<_> = self.spent.iter().copied().chain([machine]).collect();
        // Drops may leave a write on a majority of the floor.
        (!self.drops_silent || 2 * spent.len() < world.layout.min_nodes.into()).then_some(())?;
        let view = world.oracle.view()?;
        let is_member = |machine: &MachineId| {
            let seat = view.seat_of_node(&world.machines[*machine].node);
            seat.is_some_and(|seat| view.slots[&seat].state == SlotState::Member)
        };
        let unharmed = world
            .nodes()
            .filter(is_member)
            .filter(|it| !spent.contains(it));
        // Of three slots, two hold the secret by the time that it is anchored.
        let may_spare_one =
            !view.secret.is_anchored() && world.layout.min_nodes >= 3 && world.nodes().len() > 3;
        (unharmed.count() > spent.len() || (may_spare_one && spent.len() == 1))
            .then(|| self.spent = spent)
    }
}

impl Undo {
    fn run(self, world: &mut World) {
        match self {
            Self::Boot(machine) => {
                // A revoked machine may try again. One that was removed as dead stays so.
                let host = &world.machines[machine];
                if host.running.is_empty() && (!host.retired || host.revoked) {
                    world.boot(machine);
                }
            }
            Self::Restart(pid) => {
                let machine = world.processes[pid].machine;
                if world.machines[machine].running.contains(&pid) {
                    world.end(pid, Ending::Kill);
                }
                Self::Boot(machine).run(world);
            }
            Self::Resume(pid) => world.resume(pid),
            Self::EndClone(machine) => {
                if let [first, second] = world.machines[machine].running[..] {
                    let loser = if world.one_in(2) { first } else { second };
                    world.end(loser, Ending::Kill);
                }
                if let Some(&pid) = world.machines[machine].running.first() {
                    let disk = world.processes[pid].mount.disk.clone();
                    disk.set_full(false);
                    world.machines[machine].disk = disk;
                }
            }
            Self::MendDisk(machine) => {
                world.machines[machine].disk.set_full(false);
                world.machines[machine].disk_delay = DISK_DELAY;
            }
            Self::MendClock(machine) => world.mend_clock(machine),
        }
    }
}

/// Alters, shortens or removes a few files.
pub(crate) fn corrupt(disk: &MemDisk, rng: &mut ChaCha8Rng) -> Option<()> {
    for _ in 0..rng.random_range(1..4) {
        let name = disk.list().ok()?.into_iter().choose(rng)?;
        match rng.random_range(0..4) {
            0 => disk.truncate(&name, rng.random_range(0..4000)),
            1 => disk.remove(&name).ok()?,
            _ => drop(disk.corrupt(&name, rng.random())),
        }
    }
    Some(())
}

/// Any machine, but most often one with a special role.
fn victim(world: &mut World) -> MachineId {
    let special = match world.rng.random_range(0..6) {
        0 | 1 => world.sequencer(),
        2 => world.leader(),
        _ => None,
    };
    let any = world.rng.random_range(0..world.machines.len());
    special.map_or(any, |pid| world.processes[pid].machine)
}

/// A host that fears a revocation may freeze its clock, and cut off the registry, and an accomplice's.
fn keep_in_the_dark(world: &mut World, machine: MachineId, until: Duration) {
    if world.one_in(2) {
        world.machines[machine].clock.set_rate(world.now, 0);
    }
    let accomplice = world.nodes().choose(&mut world.rng);
    let accomplice = accomplice.filter(|_| world.one_in(2));
    if !world.one_in(4) {
        world.network.cuts.push(Cut {
            from: world.replicas().collect(),
            to: accomplice.into_iter().chain([machine]).collect(),
            until,
            holds: false,
        });
    }
}

fn disturb_network(world: &mut World, fault: Fault, machine: MachineId, until: Duration) {
    let (all, rng) = (0..world.machines.len(), &mut world.rng);
    let side: Vec<_> = match fault {
        Fault::Weather => {
            world.network.weather = Weather {
                loss: rng.random_range(0..30),
                repeats: rng.random_range(0..15),
                stragglers: rng.random_range(0..30),
                longest_delay: Duration::from_millis([20, 300, 3000][rng.random_range(0..3)]),
                until,
            };
            return tracing::info!("{:?}", world.network.weather);
        }
        Fault::Split => all.clone().filter(|_| rng.random()).collect(),
        _ => vec![machine],
    };
    let others = all.filter(|it| !side.contains(it));
    let others: Vec<_> = match (fault, rng.random_range(0..4)) {
        (Fault::CutOneLink, _) => others.sample(rng, 1),
        (Fault::Isolate, 0) => others.filter(|it| *it < world.layout.replicas).collect(),
        (Fault::Isolate, 1) => others.filter(|it| *it >= world.layout.replicas).collect(),
        _ => others.collect(),
    };
    let (holds, ways) = (rng.random(), rng.random_range(0..4));
    for (way, (from, to)) in [(&side, &others), (&others, &side)].into_iter().enumerate() {
        if ways != way {
            let cut = Cut {
                from: from.clone(),
                to: to.clone(),
                until,
                holds,
            };
            tracing::info!("{cut:?}");
            world.network.cuts.push(cut);
        }
    }
}
