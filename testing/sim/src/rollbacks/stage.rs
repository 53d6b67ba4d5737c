//! Lets time pass, while clients ask and the hosts copy every disk at random moments.

use std::time::Duration;

use kedge_core::{
    named::KeyChange,
    write::{Action, Condition, Write},
};
use kedge_testkit::MemDisk;
use rand::{RngExt, seq::IndexedRandom};

use super::office::Office;
use crate::{
    clients::Kind,
    disasters::copy_disks,
    oracle::forks::{Forks, Past, name_of},
    violation::Checked,
    world::{Ending, MachineId, World},
};

pub(super) const SECOND: Duration = Duration::from_secs(1);
/// The first key nodes. They are in every view, and the true admins never revoke them.
pub(super) const FOUNDERS: usize = 3;
const STEP: Duration = Duration::from_millis(100);
/// Those of the first app: two plain, and two with leases.
const CLIENTS: usize = 4;

pub(super) struct Stage {
    pub world: World,
    pub snapshots: Vec<Snapshot>,
    pub office: Office,
    /// How many partings the tree had when all last agreed, if no key node has lost anything since.
    pub unharmed_since: Option<u64>,
    snapshot_at: Duration,
    /// In some stretches nobody writes, so that two histories differ only in blocks or orders.
    pub are_writing: bool,
    written: Vec<usize>,
    /// Whether the hosts hold orders back, and admins let things slide. A script does without chance there.
    pub is_hostile: bool,
    pub wants_witnesses: bool,
    /// When the last order that a host holds arrives.
    pub held_until: Duration,
    /// When machines that are off come back unbidden.
    pub returns: Vec<(Duration, MachineId)>,
}

pub(super) struct Snapshot {
    pub at: Duration,
    pub disks: Vec<(MachineId, MemDisk)>,
    pub past: Past,
}

impl Stage {
    pub fn new(mut world: World) -> Self {
        world.oracle.forks = Some(Forks::default());
        Self {
            office: Office::new(&world.keys),
            world,
            snapshots: Vec::new(),
            unharmed_since: Some(0),
            snapshot_at: Duration::ZERO,
            are_writing: true,
            written: Vec::new(),
            is_hostile: false,
            wants_witnesses: false,
            held_until: Duration::ZERO,
            returns: Vec::new(),
        }
    }

    /// A stretch of at most this length.
    pub fn work(&mut self, longest: Duration) -> Checked {
        self.are_writing = !self.world.one_in(4);
        let span = self.world.up_to(longest);
        self.pass(span)
    }

    pub fn pass(&mut self, span: Duration) -> Checked {
        let end = self.world.now + span;
        while self.world.now < end {
            self.ask();
            let step = self.world.up_to(STEP).min(end - self.world.now);
            self.world.run_for(step)?;
            self.world.look_at_views();
            self.world.look_at_the_registry()?;
            self.hand_out_receipts();
            if self.world.now >= self.snapshot_at {
                self.take_snapshot();
            }
            let now = self.world.now;
            for (_, machine) in Vec::from_iter(self.returns.extract_if(.., |it| it.0 <= now)) {
                self.start(machine);
            }
        }
        Ok(())
    }

    pub fn take_snapshot(&mut self) {
        let world = &mut self.world;
        world.look_at_views();
        let serves = (world.running_nodes()).any(|pid| world.processes[pid].refusal().is_none());
        self.snapshot_at = world.now + world.up_to(if serves { 3 } else { 20 } * SECOND);
        self.snapshots.push(Snapshot {
            at: world.now,
            disks: copy_disks(world, 0..world.machines.len()),
            past: world.forks().past(),
        });
    }

    pub fn start(&mut self, machine: MachineId) {
        if self.world.machines[machine].running.is_empty() {
            self.world.boot(machine);
            self.world.has_started(machine);
            // Nobody gives up a member that has only just been started.
            self.office.incident.awaited_since = None;
            // It may have been ruled out only because it was off.
            let node = self.world.machines[machine].node;
            self.office.incident.misnamed.retain(|it| *it != node);
        }
    }

    pub fn stop(&mut self, machine: MachineId) {
        let world = &mut self.world;
        let ending = [Ending::Kill, Ending::PowerLoss][world.rng.random_range(0..2)];
        world.look_at_views();
        world.end_all(machine, ending);
        if world.nodes().contains(&machine) {
            world.has_stopped(machine);
        }
    }

    pub fn put(&mut self) -> Kind {
        let number = self.world.clients.operations.len();
        self.written.push(number);
        let len = self.world.rng.random_range(0..600);
        Kind::Write(self.world.put(name_of(number), len))
    }

    fn ask(&mut self) {
        let client = self.world.rng.random_range(0..CLIENTS);
        self.world.renew_lease(client);
        let kind = match self.world.rng.random_range(0..8) {
            0..3 if self.are_writing => self.put(),
            3 | 4 => Kind::List(""),
            5 => {
                let recent = &self.written[self.written.len().saturating_sub(20)..];
                Kind::Get(name_of(*recent.choose(&mut self.world.rng).unwrap_or(&0)))
            }
            6 => Kind::Derive("path".to_owned()),
            7 if self.are_writing && !self.world.is_real(client) && self.world.one_in(3) => {
                change_the_key(KeyChange::Rotate)
            }
            _ => return,
        };
        self.world.begin(client, kind, None);
    }
}

/// There is one named key, so that any two histories rotate the same.
pub(super) fn change_the_key(change: KeyChange) -> Kind {
    Kind::Write(Write {
        name: "key".to_owned(),
        action: Action::Key(change),
        condition: Condition::Always,
        idempotency_key: None,
    })
}
