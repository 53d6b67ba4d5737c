//! Machines, the processes on them, and the loop that runs their events.

pub(crate) mod clock;
mod disk;
mod event;
mod ids;
mod key_node;
pub(crate) mod keys;
pub(crate) mod network;
mod process;
mod program;
mod queue;
mod replica;
mod sealer;
mod service;
mod tcp;
mod witness;

use std::{
    collections::HashMap,
    hash::{DefaultHasher, Hash as _},
    sync::Arc,
    time::Duration,
};

use clock::HostClock;
pub(crate) use event::{Ending, Event, Input};
pub(crate) use ids::{MachineId, Name, Pid};
use kedge_core::{
    attest::{Enclave, PlatformCredential, Role},
    format::Format,
    genesis::Genesis,
    ids::{IncarnationId, NodeId},
    wire,
};
use kedge_store::Tuning;
use kedge_testkit::MemDisk;
use keys::Keys;
use network::{Network, OVERHEAD_BYTES, REGIONS};
pub(crate) use process::Process;
use queue::Queue;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use serde::Serialize;

use crate::{admin::Admin, clients::Clients, oracle::Oracle, trace, violation::Checked};

#[derive(Debug, Clone)]
pub(crate) struct Layout {
    pub replicas: usize,
    pub regions: usize,
    pub min_nodes: u16,
    pub tuning: Tuning,
}

pub(crate) struct World {
    pub now: Duration,
    pub rng: ChaCha8Rng,
    pub layout: Layout,
    /// The newest that the admin has ordered. No server may send anything newer.
    pub allowed_format: Format,
    /// For each piece of a copied state, so that a small one takes as long as a large one.
    pub piece_delay: Duration,
    pub keys: Keys,
    pub machines: Vec<Machine>,
    /// The dead too.
    pub processes: Vec<Process>,
    pub network: Network,
    /// Also those that are destroyed, or no longer named.
    pub witnesses: Vec<witness::WitnessHost>,
    pub clients: Clients,
    pub admin: Admin,
    pub oracle: Oracle,
    /// What key nodes boot with.
    pub release: u32,
    /// Of every message sent, so that two runs can be compared.
    pub fingerprint: DefaultHasher,
    pub queue: Queue<Event>,
    pids: HashMap<IncarnationId, Pid>,
}

pub(crate) struct Machine {
    pub node: NodeId,
    pub region: usize,
    pub clock: HostClock,
    pub disk: Arc<MemDisk>,
    /// The longest that a disk job takes.
    pub disk_delay: Duration,
    /// What opening its store takes besides.
    pub open_delay: Duration,
    /// More than one if it is cloned.
    pub running: Vec<Pid>,
    /// When its host last changed or copied its disk.
    pub tampered_at: Option<Duration>,
    /// When its reads last began to wait for the audit trail's anchor.
    pub trail_stalled_at: Option<Duration>,
    /// Its enclave is broken, and answers a joiner with a secret of its own.
    pub forges: bool,
    /// Revoked or removed, so nobody starts it again.
    pub retired: bool,
    pub revoked: bool,
    /// What its folder remembers, outside the data directory.
    pub genesis: Genesis,
    /// A replica's note of its log's rank. `None` if its host removes that before each start.
    pub note: Option<kedge_registry::Rank>,
    pub credential: PlatformCredential,
    pub boots: usize,
}

pub(crate) const DISK_DELAY: Duration = Duration::from_millis(2);

impl World {
    /// Has the registry's machines, and nothing running.
    pub fn new(layout: Layout, rng: ChaCha8Rng) -> Self {
        Self::at_format(layout, Format::NEWEST, rng)
    }

    pub fn at_format(layout: Layout, format: Format, mut rng: ChaCha8Rng) -> Self {
        let keys = Keys::new(layout.replicas, layout.min_nodes, format, &mut rng);
        let mut world = Self {
            piece_delay: Duration::ZERO,
            allowed_format: format,
            now: Duration::ZERO,
            machines: Vec::new(),
            processes: Vec::new(),
            network: Network::default(),
            witnesses: Vec::new(),
            clients: Clients::new(&keys, layout.regions),
            admin: Admin::new(&keys),
            oracle: Oracle::default(),
            release: 1,
            fingerprint: DefaultHasher::new(),
            queue: Queue::new(),
            pids: HashMap::new(),
            rng,
            layout,
            keys,
        };
        trace::at(world.now, None);
        for slot in 0..world.layout.replicas {
            world.add_machine(slot, Role::Replica { slot: slot as u8 });
            let disk = world.first_disk(slot);
            world.machines[slot].disk.restore(&disk);
        }
        world
    }

    /// As `init` leaves it.
    pub fn first_disk(&mut self, slot: usize) -> MemDisk {
        let (keys, disk) = (&self.keys, MemDisk::default());
        let sealing_key = keys
            .launch(&self.machines[slot].credential, 0)
            .sealing_key();
        let log = kedge_registry::first_log(&keys.trust, &keys.root, &sealing_key, &mut self.rng);
        disk.plant(replica::LOG, log);
        disk
    }

    /// The regions take turns.
    pub fn add_node(&mut self) -> MachineId {
        self.add_node_in(self.nodes().len() % self.layout.regions)
    }

    pub fn add_node_in(&mut self, region: usize) -> MachineId {
        self.add_machine(region, Role::Node)
    }

    /// The present admins certify a key node's platform anew.
    pub fn reissue(&mut self, machine: MachineId) {
        let host = &mut self.machines[machine];
        host.credential = (self.keys).credential(machine, REGIONS[host.region], Role::Node);
    }

    pub fn replicas(&self) -> std::ops::Range<MachineId> {
        0..self.layout.replicas
    }

    pub fn nodes(&self) -> std::ops::Range<MachineId> {
        self.layout.replicas..self.machines.len()
    }

    pub fn running_nodes(&self) -> impl Iterator<Item = Pid> + '_ {
        let machines = self.machines[self.nodes()].iter();
        machines.flat_map(|machine| machine.running.iter().copied())
    }

    pub fn pid(&self, id: &IncarnationId) -> Option<Pid> {
        self.pids.get(id).copied()
    }

    pub fn run_for(&mut self, span: Duration) -> Checked {
        let end = self.now + span;
        while let Some((at, event)) = self.queue.pop(end) {
            self.now = at;
            trace::at(at, None);
            match event {
                Event::Wake(pid) => self.wake(pid),
                Event::Input(pid, input) => self.step(pid, input),
                Event::RunJob(pid, job) => self.run_job(pid, job),
                Event::Client(event) => self.on_client_event(event),
                Event::AdminTick => self.admin_tick(),
                Event::ToAdmin(bytes) => self.on_admin_reply(&bytes),
                Event::Witness(index, input) => {
                    self.step_witness(index, input);
                    Ok(())
                }
            }?;
        }
        self.now = end;
        trace::at(end, None);
        Ok(())
    }

    pub fn after(&mut self, delay: Duration, event: Event) {
        self.queue.push(self.now + delay, event);
    }

    pub fn up_to(&mut self, longest: Duration) -> Duration {
        Duration::from_micros(self.rng.random_range(0..=longest.as_micros() as u64))
    }

    pub fn one_in(&mut self, count: u32) -> bool {
        self.rng.random_ratio(1, count)
    }

    /// The process that answers at a replica's address. Clones share its callers.
    pub fn replica_at(&self, slot: usize, caller: Pid) -> Option<Pid> {
        let running = &self.machines[..self.layout.replicas].get(slot)?.running;
        Some(running[caller.checked_rem(running.len())?])
    }

    fn add_machine(&mut self, turn: usize, role: Role) -> MachineId {
        let (id, region) = (self.machines.len(), turn % self.layout.regions);
        let credential = self.keys.credential(id, REGIONS[region], role);
        self.network.attach(region);
        self.machines.push(Machine {
            node: credential.node(),
            region,
            clock: HostClock::new(),
            disk: MemDisk::new(),
            disk_delay: DISK_DELAY,
            open_delay: Duration::ZERO,
            running: Vec::new(),
            tampered_at: None,
            trail_stalled_at: None,
            note: None,
            forges: false,
            retired: false,
            revoked: false,
            genesis: self.oracle.secret.map_or(Genesis::Unknown, Genesis::Made),
            credential,
            boots: 0,
        });
        id
    }

    fn send(&mut self, from: Pid, to: Pid, message: &(impl Serialize + std::fmt::Debug)) {
        tracing::trace!("to {}: {message:?}", self.processes[to].name);
        let bytes = wire::encode(message);
        assert!(
            Format(bytes[0]) <= self.allowed_format,
            "a message of a later format: {message:?}"
        );
        let size = bytes.len() + OVERHEAD_BYTES;
        (self.now, to, &bytes).hash(&mut self.fingerprint);
        self.processes[from].sent.count(size);
        let route = (self.processes[from].machine, self.processes[to].machine);
        let [first, second] = self.network.arrivals(route, size, self.now, &mut self.rng);
        let event = |bytes| Event::Input(to, Input::Message { from, bytes });
        if let Some(at) = second {
            self.queue.push(at, event(bytes.clone()));
        }
        if let Some(at) = first {
            self.queue.push(at, event(bytes));
        }
    }
}
