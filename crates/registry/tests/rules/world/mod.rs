//! Five replicas and any number of nodes in three regions, 65, 80 and 140 ms apart. Times are in ms.

mod admin;
pub mod node;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use kedge_core::{
    attest::{Enclave, PlatformCredential, Role},
    format::Format,
    genesis::Genesis,
    ids::*,
    log::Header,
    session::*,
    status::Refusal,
    view::*,
    wire,
};
use kedge_registry::{Clock, Config, Output, Registry, Store, admin::Reply, first_log};
use kedge_testkit::keys::{Keys, RELEASE, seed};
use node::{Boot, Node, Script};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

pub const REGIONS: [&str; 3] = ["us-east", "us-west", "eu-west"];
const ONE_WAY: [[u64; 3]; 3] = [[1, 32, 40], [32, 1, 70], [40, 70, 1]];
const START_MS: u64 = 1_800_000_000_000;

pub struct World {
    pub now: u64,
    pub keys: Keys,
    pub replicas: Vec<Replica>,
    pub nodes: Vec<Node>,
    /// The longest gap between two heads, since a test last cleared it.
    pub longest_gap: u64,
    /// How far the nodes' wall clocks have been moved.
    pub nodes_shift: i64,
    head: (u64, u64),
    rng: ChaCha20Rng,
    packets: BTreeMap<(u64, u64), Packet>,
    counter: u64,
    replies: Vec<Reply>,
    /// None runs unless the test runs it.
    /// With a list, they wait there until a test runs them.
    pub rehearsals: Option<Vec<Arc<kedge_registry::Rehearsal>>>,
    /// The replica that admins call, in place of the last one that runs.
    pub called: Option<usize>,
    pub receipts: kedge_registry::admin::Receipts,
    /// The admins in each replica's folder.
    pub remembered: (
        Vec<kedge_core::trust::Succession>,
        kedge_registry::admin::Receipts,
    ),
    /// What a replica's folder remembers when it starts.
    pub genesis: Genesis,
    /// What anchors say.
    pub version: Option<u64>,
    /// How many versions new blocks have given out in their era.
    pub written: u64,
    /// Those that run. Each stores and answers at once.
    pub witnesses: BTreeMap<IncarnationId, kedge_witness::Witness>,
    /// It runs release 0.7.0.
    pub old_witness: Option<IncarnationId>,
    /// The epoch by which each petition was heard.
    pub hearings: Vec<u64>,
    /// Whether the last one was told that a rollback could still undo a publication.
    pub could_lose_a_publication: Option<bool>,
}

pub struct Replica {
    pub credential: PlatformCredential,
    pub release: Hash,
    pub disk: Vec<u8>,
    /// `None` if it can't be written.
    pub shelf: Option<BTreeMap<Hash, Vec<u8>>>,
    pub process: Option<(IncarnationId, Registry)>,
    /// From the other replicas only.
    pub is_cut_off: bool,
    /// Added to the delay of what it sends them.
    pub lag_ms: u64,
    /// The slot that hears it without that lag.
    pub near: Option<usize>,
    pub frozen_at: Option<u64>,
    pub sync_ms: u64,
    /// How far its monotonic clock, and its wall clock, have been moved.
    pub shift: (u64, i64),
}

enum Packet {
    Peer(IncarnationId, IncarnationId, Vec<u8>),
    FromNode(IncarnationId, usize, Box<ToRegistry>),
    ToNode(usize, IncarnationId, ToNode),
    Disk(IncarnationId, Store),
}

/// A release that says that it reads only the oldest format that is served.
pub const OLD_RELEASE: Hash = Hash([0xd1; 32]);

fn newest_format(release: Hash) -> Format {
    match release {
        OLD_RELEASE => Format::OLDEST,
        _ => Format::NEWEST,
    }
}

pub fn block(term: u64, height: u64) -> Header {
    Header {
        term,
        height,
        ..Header::genesis()
    }
}

impl World {
    /// A registry with a settled leader, and no nodes.
    pub fn with_replicas(count: usize) -> Self {
        Self::at_format(count, Format::NEWEST)
    }

    pub fn at_format(count: usize, format: Format) -> Self {
        let mut rng = ChaCha20Rng::seed_from_u64(1);
        let mut keys = Keys::new(count, &mut rng);
        keys.trust.charter.format = format;
        let replica = |slot: usize| {
            let role = Role::Replica { slot: slot as u8 };
            let credential = keys.credential(seed("replica", slot), REGIONS[slot % 3], role);
            let sealing_key = keys
                .enclave(&credential, &keys.release(RELEASE))
                .sealing_key();
            Replica {
                disk: first_log(&keys.trust, &keys.root, &sealing_key, &mut rng),
                shelf: Some(BTreeMap::new()),
                credential,
                release: RELEASE,
                process: None,
                is_cut_off: false,
                lag_ms: 0,
                near: None,
                frozen_at: None,
                sync_ms: 2,
                shift: (0, 0),
            }
        };
        let mut world = Self {
            now: 0,
            replicas: (0..count).map(replica).collect(),
            nodes: Vec::new(),
            rehearsals: None,
            longest_gap: 0,
            nodes_shift: 0,
            head: (0, 0),
            packets: BTreeMap::new(),
            counter: 0,
            replies: Vec::new(),
            called: None,
            receipts: Default::default(),
            remembered: Default::default(),
            genesis: Genesis::Unknown,
            version: None,
            written: 0,
            witnesses: BTreeMap::new(),
            old_witness: None,
            hearings: Vec::new(),
            could_lose_a_publication: None,
            keys,
            rng,
        };
        (0..count).for_each(|slot| world.start_replica(slot));
        world.run(5000);
        world
    }

    /// `count` members that anchor blocks.
    pub fn serving(count: usize) -> Self {
        Self::with_replicas(5).with_members(count)
    }

    pub fn with_members(mut self, count: usize) -> Self {
        self.add_nodes(count);
        self.until(15_000, |it| it.members() == count);
        self.await_anchors(3000);
        self.run(1000);
        self.longest_gap = 0;
        self
    }

    pub fn start_replica(&mut self, slot: usize) {
        self.kill_replica(slot);
        self.counter += 1;
        let (id, keys) = (Boot::new(self.counter).id, &self.keys);
        let enclave = keys.enclave(
            &self.replicas[slot].credential,
            &keys.release(self.replicas[slot].release),
        );
        let config = Config {
            trust: keys.trust.clone(),
            root: keys.root.clone(),
            sealing_key: enclave.sealing_key(),
            incarnation: id,
            attestation: keys.attest(
                &enclave,
                id,
                newest_format(self.replicas[slot].release).in_nonce(),
            ),
            seed: seed("boot", self.counter as usize),
        };
        let mut registry = Registry::new(config, &self.replicas[slot].disk)
            .unwrap()
            .knowing(self.genesis);
        if let (line @ [_, ..], receipts) = (&self.remembered.0[..], &self.remembered.1) {
            let replicas = &keys.trust.replicas;
            registry = registry.remembering((line, receipts), replicas, &Default::default());
        }
        let [_, keeper_key] = enclave.keeper_keys();
        registry.open_deposits_with(keeper_key);
        for (other, process) in self.replicas.iter_mut().flat_map(|it| &mut it.process) {
            process.replica_connected(id);
            registry.replica_connected(*other);
        }
        self.replicas[slot].process = Some((id, registry));
        self.rehome();
    }

    pub fn kill_replica(&mut self, slot: usize) {
        if let Some((id, _)) = self.replicas[slot].process.take() {
            self.disconnect(id);
            self.rehome();
        }
    }

    pub fn disconnect(&mut self, id: IncarnationId) {
        let processes = self.replicas.iter_mut().flat_map(|it| &mut it.process);
        processes.for_each(|(_, process)| process.disconnected(id));
    }

    /// Breaks a replica's links to `count` others, and makes them again.
    pub fn break_links(&mut self, slot: usize, count: usize) {
        let id_of = |it: &Replica| it.process.as_ref().unwrap().0;
        for other in (0..self.replicas.len())
            .filter(|&it| it != slot)
            .take(count)
        {
            for (here, there) in [(slot, other), (other, slot)] {
                let id = id_of(&self.replicas[there]);
                let (_, process) = self.replicas[here].process.as_mut().unwrap();
                process.disconnected(id);
                process.replica_connected(id);
            }
        }
    }

    /// Delivers at once, and in order, all that is on its way.
    pub fn end_lags(&mut self) {
        self.replicas.iter_mut().for_each(|it| it.lag_ms = 0);
        for packet in std::mem::take(&mut self.packets).into_values() {
            self.deliver(packet);
        }
    }

    fn rehome(&mut self) {
        for (number, node) in self.nodes.iter_mut().enumerate() {
            let up = (0..self.replicas.len()).filter(|&it| self.replicas[it].process.is_some());
            let rank = |&slot: &usize| (ONE_WAY[node.region][slot % 3], (slot + number / 3) % 2);
            node.boot.move_to(up.min_by_key(rank).unwrap_or(0));
        }
    }

    pub fn add_nodes(&mut self, count: usize) {
        for _ in 0..count {
            self.add_node();
        }
    }

    pub fn add_node(&mut self) -> usize {
        let number = self.nodes.len();
        let region = number % 3;
        self.nodes.push(Node {
            credential: (self.keys).credential(seed("node", number), REGIONS[region], Role::Node),
            release: self.keys.release(RELEASE),
            region,
            boot: Boot::default(),
            is_up: true,
            view: None,
            tip: Some(Header::genesis()),
            term_ends: Vec::new(),
            applied: None,
            blocks: Vec::new(),
            unproven: None,
            saved: None,
            keying: None,
            other_tip: None,
            script: Script::default(),
        });
        self.reboot(number);
        number
    }

    /// Returns the boot before.
    pub fn reboot(&mut self, number: usize) -> Boot {
        self.counter += 1;
        let mut boot = Boot::new(self.counter);
        let (region, count) = (self.nodes[number].region, self.replicas.len());
        let up = (0..count).filter(|&it| self.replicas[it].process.is_some());
        let rank = |&slot: &usize| (ONE_WAY[region][slot % 3], (slot + number / 3) % 2);
        boot.move_to(up.min_by_key(rank).unwrap_or(0));
        self.nodes[number].is_up = true;
        std::mem::replace(&mut self.nodes[number].boot, boot)
    }

    pub fn script(&mut self, nodes: impl IntoIterator<Item = usize>, edit: impl Fn(&mut Script)) {
        nodes
            .into_iter()
            .for_each(|it| edit(&mut self.nodes[it].script));
    }

    pub fn stop_nodes(&mut self, nodes: impl IntoIterator<Item = usize>) {
        nodes
            .into_iter()
            .for_each(|it| self.nodes[it].is_up = false);
    }

    pub fn leader(&self) -> Option<usize> {
        let leads = |it: &Replica| it.process.as_ref().is_some_and(|it| it.1.is_leading());
        self.replicas.iter().position(leads)
    }

    /// The leader's, or else any replica's.
    pub fn status(&self) -> kedge_registry::admin::Status {
        let slots = self.leader().into_iter().chain(0..self.replicas.len());
        let mut processes = slots.filter_map(|slot| self.replicas[slot].process.as_ref());
        processes.next().unwrap().1.status()
    }

    pub fn view(&self) -> Arc<View> {
        self.status().view
    }

    pub fn stamp(&self) -> Stamp {
        self.status().stamp
    }

    pub fn members(&self) -> usize {
        self.status().margin.members as usize
    }

    pub fn slot(&self, node: usize) -> Option<Arc<Slot>> {
        let view = self.view();
        Some(view.slots[&view.seat_of_node(&self.nodes[node].id())?].clone())
    }

    pub fn is_member(&self, node: usize) -> bool {
        self.slot(node)
            .is_some_and(|it| it.state == SlotState::Member)
    }

    pub fn denial(&self, node: usize) -> Option<Refusal> {
        self.nodes[node].boot.denied.clone()
    }

    pub fn sequencer(&self) -> Option<usize> {
        let id = self.stamp().sequencer?;
        self.nodes.iter().position(|it| it.boot.id == id)
    }

    pub fn send(&mut self, node: usize, message: ToRegistry) {
        let Node { boot, region, .. } = &self.nodes[node];
        let delay = ONE_WAY[*region][boot.home % 3];
        self.post(
            delay,
            Packet::FromNode(boot.id, boot.home, Box::new(message)),
        );
    }

    pub fn send_as(&mut self, from: IncarnationId, replica: usize, message: ToRegistry) {
        self.post(1, Packet::FromNode(from, replica, Box::new(message)));
    }

    pub fn run(&mut self, duration: u64) {
        (0..duration).for_each(|_| self.step());
    }

    /// Returns how long it took.
    #[track_caller]
    pub fn until(&mut self, limit: u64, mut done: impl FnMut(&Self) -> bool) -> u64 {
        let start = self.now;
        while !done(self) {
            assert!(
                self.now < start + limit,
                "not in {limit} ms: {:?}",
                self.status().recovery
            );
            self.run(10);
        }
        self.now - start
    }

    /// Until a block that is made from now on is anchored.
    #[track_caller]
    pub fn await_anchors(&mut self, limit: u64) -> u64 {
        let height = self.stamp().head.height;
        self.until(limit, |it| it.stamp().head.height > height + 1)
    }

    fn post(&mut self, delay: u64, packet: Packet) {
        self.counter += 1;
        self.packets
            .insert((self.now + delay, self.counter), packet);
    }

    fn clock(&self, slot: usize) -> Clock {
        let now = self.replicas[slot].frozen_at.unwrap_or(self.now);
        let (monotonic, wall) = self.replicas[slot].shift;
        Clock {
            since_boot: Duration::from_millis(now + monotonic),
            unix_ms: (START_MS + now).saturating_add_signed(wall),
        }
    }

    pub fn unix_ms(&self) -> u64 {
        START_MS + self.now
    }

    fn slot_of(&self, id: IncarnationId) -> Option<usize> {
        let is_it = |it: &Replica| it.process.as_ref().is_some_and(|it| it.0 == id);
        self.replicas.iter().position(is_it)
    }

    pub fn process(&mut self, slot: usize) -> Option<&mut Registry> {
        Some(&mut self.replicas[slot].process.as_mut()?.1)
    }

    fn step(&mut self) {
        self.now += 1;
        while let Some(entry) = self
            .packets
            .first_entry()
            .filter(|it| it.key().0 <= self.now)
        {
            let packet = entry.remove();
            self.deliver(packet);
        }
        for slot in 0..self.replicas.len() {
            let clock = self.clock(slot);
            while let Some(output) = self.process(slot).and_then(|it| it.poll(clock)) {
                self.route(slot, output);
            }
        }
        for number in (self.now as usize % 10..self.nodes.len()).step_by(10) {
            if self.nodes[number].is_up {
                let unix_ms = self.unix_ms().saturating_add_signed(self.nodes_shift);
                let messages = self.nodes[number].talk(self.now, unix_ms, &self.keys);
                messages.into_iter().for_each(|it| self.send(number, it));
                self.sequence(number);
            }
        }
    }

    fn deliver(&mut self, packet: Packet) -> Option<()> {
        match packet {
            Packet::Peer(from, to, bytes) => {
                let (source, slot) = (self.slot_of(from)?, self.slot_of(to)?);
                if !self.replicas[source].is_cut_off && !self.replicas[slot].is_cut_off {
                    let (clock, message) = (self.clock(slot), wire::decode(&bytes).unwrap());
                    self.process(slot)?.receive_replica(clock, from, message);
                }
            }
            Packet::FromNode(from, slot, message) => {
                let clock = self.clock(slot);
                self.process(slot)?.receive_node(clock, from, *message);
            }
            Packet::ToNode(slot, to, message) => {
                if let ToNode::Notice(stamp) = &message
                    && stamp.head.height > self.head.0
                {
                    self.longest_gap = self.longest_gap.max(self.now - self.head.1);
                    self.head = (stamp.head.height, self.now);
                }
                let node = self
                    .nodes
                    .iter_mut()
                    .find(|it| it.is_up && it.boot.id == to)?;
                node.hear(self.now, slot, message);
            }
            Packet::Disk(id, store) => {
                let slot = self.slot_of(id)?;
                if store.replace {
                    self.replicas[slot].disk.clear();
                }
                self.replicas[slot].disk.extend(store.bytes.into_vec());
                self.process(slot)?.stored(store.ticket);
            }
        }
        Some(())
    }

    fn route(&mut self, slot: usize, output: Output) {
        let me = self.replicas[slot].process.as_ref().unwrap().0;
        let (to, message) = match output {
            Output::ToNode(to, message) => (to, message),
            Output::Hear(hearing) => {
                self.could_lose_a_publication = Some(hearing.awaits_witnesses);
                return self.hearings.push(hearing.view.epoch);
            }
            Output::ToWitness(to, request) => {
                let is_unread = self.old_witness == Some(to.id)
                    && matches!(request, kedge_witness::Request::AskFormat);
                if let Some(witness) = self.witnesses.get_mut(&to.id).filter(|_| !is_unread) {
                    let answer = witness.receive(request);
                    witness.next_write();
                    let stored = witness.stored().clone();
                    let (record, clock) = (answer.unwrap_or(stored), self.clock(slot));
                    (self.process(slot).unwrap()).receive_witness(clock, to.id, record);
                }
                return;
            }
            Output::Rehearse(order) if let Some(held) = &mut self.rehearsals => {
                return held.push(order);
            }
            Output::Rehearse(order) => return order.run(),
            Output::SlowlyToAdmin(_, reply) => return self.replies.push(reply.make()),
            Output::Admit(to, admit) => {
                // The certificate is only its date.
                let admission = admit.admission(admit.time_ms.to_be_bytes().into(), Vec::new());
                (to, ToNode::Admitted(admission))
            }
            Output::ToReplica(to, message) => {
                let delay = ONE_WAY[slot % 3][self.slot_of(to).unwrap_or(0) % 3];
                let sender = &self.replicas[slot];
                let is_near = sender.near.is_some() && sender.near == self.slot_of(to);
                let delay = delay + if is_near { 0 } else { sender.lag_ms };
                return self.post(delay, Packet::Peer(me, to, wire::encode(&message)));
            }
            Output::ToAdmin(_, reply) => {
                admin::check_meaning(&reply.answer, self.process(slot).unwrap().view().format);
                return self.replies.push(reply);
            }
            Output::Shelf(name, write) => {
                let file = self.replicas[slot].shelf.as_mut().and_then(|shelf| {
                    shelf.extend(write.map(|bytes| (name, bytes)));
                    shelf.get(&name).cloned()
                });
                return self.process(slot).unwrap().shelved(name, file);
            }
            Output::Store(store) => {
                return self.post(self.replicas[slot].sync_ms, Packet::Disk(me, store));
            }
        };
        if let Some(node) = self.nodes.iter().find(|it| it.boot.id == to) {
            self.post(
                ONE_WAY[slot % 3][node.region],
                Packet::ToNode(slot, to, message),
            );
        }
    }

    /// A sequencer makes a block every 200 ms. Every node that can stores it, and acks in 80 ms.
    fn sequence(&mut self, number: usize) -> Option<()> {
        let (now, node) = (self.now, &mut self.nodes[number]);
        let stamp = node
            .boot
            .stamp
            .filter(|it| it.sequencer == Some(node.boot.id))?;
        if !node.script.anchors || node.progress(now).is_some() {
            return None;
        }
        let view = node.view.as_ref()?.view.clone();
        node.boot
            .chain
            .take_if(|(anchor, _)| anchor.term != stamp.term);
        let first = Anchor {
            idle: None,
            lifetimes_from_ms: None,
            version: None,
            term: stamp.term,
            base: stamp.head,
            head: stamp.head,
            known_height: stamp.head.height,
            storers: Storers::default(),
            floor: 0,
        };
        let (anchor, due) = node.boot.chain.get_or_insert((first, now));
        if now < *due {
            return None;
        }
        let header = Header {
            version: u64::from(view.era) << kedge_core::log::ERA_SHIFT | self.written,
            ..block(stamp.term, anchor.head.height + 1)
        };
        (anchor.head, *due) = (header.head(), now + 200);
        let (mut anchor, from, home) = (anchor.clone(), node.boot.id, node.boot.home);
        (anchor.storers.epoch, anchor.version) = (view.epoch, self.version);
        anchor.idle = (view.format >= Format::V6).then(|| header.clone().into());
        anchor.floor = view.epoch.min(self.nodes[number].script.judges_by);
        for node in self
            .nodes
            .iter_mut()
            .filter(|it| it.is_up && it.script.acks)
        {
            match (view.seat_of(&node.boot.id), node.progress(now)) {
                (Some(seat), None) => {
                    anchor.storers.whole.insert(seat);
                    node.tip = Some(header.clone());
                    node.blocks.push(header.clone());
                }
                (Some(seat), Some(Refusal::Copying)) => anchor.storers.tail.insert(seat),
                _ => {}
            }
        }
        self.post(
            80,
            Packet::FromNode(from, home, Box::new(ToRegistry::Anchor(anchor))),
        );
        Some(())
    }
}
