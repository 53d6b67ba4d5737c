//! A network in which each packet costs its servers' cores some time, before they can read or drop it.
//!
//! Every packet of a private network namespace is routed into one TUN device. One of a few switch threads reads it, and passes it
//! through its sender's card, the delay between the two regions, and its receiver's card, back into the device.
//! A card is two bounded queues, first come, first served. Clients have none, and a key node may have a
//! [tunnel](super::tunnel) instead.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::net::Ipv4Addr;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rustix::thread::{CpuSet, UnshareFlags, sched_setaffinity};
use tun_rs::{DeviceBuilder, SyncDevice};

use super::packet::{Counts, Packet};
use super::tunnel::{Passed, Tunnel};
use crate::host::network::{Cuts, regions};
use crate::host::routes::ip;
use crate::workload;

const DEVICE: &str = "wire";
/// As between real regions. A larger one would hide how long TCP takes to open its windows, which count packets.
const MTU: u16 = 1500;
/// One thread passes about 70,000 packets a second, which a megabyte of writes to 20 nodes nearly takes.
const MAX_SWITCHES: usize = 4;
/// Each way, as in a network card's ring.
const QUEUE_PACKETS: usize = 2048;
/// From one queue, before the next has its turn.
const BURST: usize = 32;
/// Idle threads look for work this often. On loopback a sender would pay for waking its receiver instead.
const TICK: Duration = Duration::from_micros(500);
/// Ahead of the servers, as the kernel's own work on a packet is.
const CARD_NICENESS: i32 = -10;

/// A server as the wire knows it.
pub struct Machine {
    pub ip: Ipv4Addr,
    pub is_replica: bool,
    /// Where its card works.
    pub cores: CpuSet,
    pub toll: Duration,
    pub tunnel: Option<workload::Tunnel>,
    /// The lab's own probes of this port go round the card.
    pub metrics_port: u16,
}

/// Its threads end when it is dropped.
pub struct Wire {
    switches: Vec<Switch>,
    cards: HashMap<Ipv4Addr, Card>,
    round_trip_ms: Vec<Vec<f64>>,
    cuts: Cuts,
    is_levied: AtomicBool,
    counts: Mutex<Counts>,
}

/// A connection keeps to one, both ways, so its packets stay in order.
struct Switch {
    /// One of the device's queues.
    device: SyncDevice,
    /// By delay, with when each packet arrives.
    in_flight: Mutex<BTreeMap<Duration, VecDeque<(Instant, Packet)>>>,
}

struct Card {
    machine: Machine,
    incoming: Mutex<VecDeque<Packet>>,
    outgoing: Mutex<VecDeque<Packet>>,
    tunnel: Option<Mutex<Tunnel<(Way, Packet)>>>,
    passed: Mutex<Passed>,
}

#[derive(Clone, Copy)]
enum Way {
    In,
    Out,
}

/// Moves this thread, and the threads and processes that it starts from now on, to a new network namespace.
pub fn enter_private_network() -> Result<()> {
    #[expect(deprecated, reason = "only unsharing the file table is unsound")]
    let entered = rustix::thread::unshare(UnshareFlags::NEWNET);
    entered.context("cannot make a network namespace; a [toll] needs root")?;
    ip("link set lo up\n")
}

impl Wire {
    /// Packets are delayed from now on, but are free until [`Self::levy`].
    pub fn start(
        machines: Vec<Machine>,
        round_trip_ms: Vec<Vec<f64>>,
        cuts: Cuts,
    ) -> Result<Arc<Self>> {
        let card = |machine: Machine| {
            let card = Card {
                tunnel: machine.tunnel.map(|size| Tunnel::new(size).into()),
                machine,
                incoming: Mutex::default(),
                outgoing: Mutex::default(),
                passed: Mutex::default(),
            };
            (card.machine.ip, card)
        };
        let switch = |device| Switch {
            device,
            in_flight: Mutex::default(),
        };
        let count = (thread::available_parallelism()?.get() / 2).clamp(1, MAX_SWITCHES);
        let queues = divert_loopback(count).context("cannot set up a TUN device for the [toll]")?;
        let wire = Arc::new(Self {
            switches: queues.into_iter().map(switch).collect(),
            cards: machines.into_iter().map(card).collect(),
            round_trip_ms,
            cuts,
            is_levied: AtomicBool::new(false),
            counts: Mutex::default(),
        });
        for number in 0..count {
            let mut buffer = vec![0; MTU.into()];
            let step = move |wire: &Self| wire.switch(&wire.switches[number], &mut buffer);
            wire.repeat("switch", None, step)?;
        }
        Ok(wire)
    }

    /// Starts the cards: one thread for those that share their cores.
    pub fn levy(self: &Arc<Self>) -> Result<()> {
        let mut places = Vec::new();
        for Card { machine, .. } in self.cards.values() {
            if !machine.toll.is_zero() && !places.contains(&machine.cores) {
                places.push(machine.cores);
            }
        }
        for cores in places {
            self.repeat("card", Some(cores), move |wire| {
                let cards = wire.cards.values().filter(|it| it.machine.cores == cores);
                cards.fold(false, |has_more, card| wire.work(card) | has_more)
            })?;
        }
        self.is_levied.store(true, Relaxed);
        Ok(())
    }

    /// Since the last call.
    pub fn take_counts(&self) -> Counts {
        std::mem::take(&mut self.counts.lock())
    }

    /// Since the last call, if that server has a tunnel.
    pub fn take_passed(&self, server: Ipv4Addr) -> Option<Passed> {
        let card = self.cards.get(&server).filter(|it| it.tunnel.is_some())?;
        Some(std::mem::take(&mut card.passed.lock()))
    }

    /// `step` returns whether it has more to do at once.
    fn repeat(
        self: &Arc<Self>,
        name: &str,
        cores: Option<CpuSet>,
        mut step: impl FnMut(&Self) -> bool + Send + 'static,
    ) -> Result<()> {
        let (wire, (tell, settled)) = (Arc::downgrade(self), std::sync::mpsc::channel());
        thread::Builder::new().name(name.into()).spawn(move || {
            let moved = cores.map_or(Ok(()), |cores| sched_setaffinity(None, &cores));
            _ = tell.send(moved.and(rustix::process::setpriority_process(None, CARD_NICENESS)));
            while let Some(has_more) = Weak::upgrade(&wire).map(|wire| step(&wire)) {
                if !has_more {
                    thread::sleep(TICK);
                }
            }
        })?;
        settled.recv()?.context("cannot raise a thread's priority")
    }

    fn switch(&self, switch: &Switch, buffer: &mut [u8]) -> bool {
        let mut read = 0;
        while read < BURST
            && let Ok(length) = switch.device.recv(buffer)
        {
            read += 1;
            let Some(packet) = Packet::parse(&buffer[..length]) else {
                continue;
            };
            match self.card_at(packet.from) {
                Some(card) => self.enqueue(card, Way::Out, packet),
                None => self.launch(packet),
            }
            // Or a full tunnel would give all its room to what leaves.
            self.land(switch);
        }
        for tunnel in self.cards.values().filter_map(|it| it.tunnel.as_ref()) {
            let (mut tunnel, now) = (tunnel.lock(), Instant::now());
            while let Some((way, packet)) = tunnel.leave(now) {
                self.pass_on(way, packet);
            }
        }
        self.land(switch);
        read == BURST
    }

    fn switch_of(&self, packet: &Packet) -> &Switch {
        let hash = |end| BuildHasherDefault::<DefaultHasher>::new().hash_one(end);
        &self.switches[(hash(packet.from) ^ hash(packet.to)) as usize % self.switches.len()]
    }

    fn land(&self, switch: &Switch) {
        let (now, mut arrived) = (Instant::now(), Vec::new());
        for queue in switch.in_flight.lock().values_mut() {
            let due = queue.partition_point(|(at, _)| *at <= now);
            arrived.extend(queue.drain(..due).map(|(_, packet)| packet));
        }
        for packet in arrived {
            match self.card_at(packet.to) {
                Some(card) => self.enqueue(card, Way::In, packet),
                None => self.pass_on(Way::In, packet),
            }
        }
    }

    fn pass_on(&self, way: Way, packet: Packet) {
        match way {
            Way::In => _ = self.switch_of(&packet).device.send(&packet.bytes),
            Way::Out => self.launch(packet),
        }
    }

    fn work(&self, card: &Card) -> bool {
        let pass = |queue: &Mutex<VecDeque<Packet>>, way| {
            let packets = std::iter::from_fn(|| queue.lock().pop_front());
            for packet in packets.take(BURST) {
                let began = Instant::now();
                while began.elapsed() < card.machine.toll {}
                self.pass_on(way, packet);
            }
            !queue.lock().is_empty()
        };
        pass(&card.incoming, Way::In) | pass(&card.outgoing, Way::Out)
    }

    fn card_at(&self, (ip, port): (Ipv4Addr, u16)) -> Option<&Card> {
        let card = self.cards.get(&ip)?;
        (self.is_levied.load(Relaxed) && port != card.machine.metrics_port).then_some(card)
    }

    /// Whether its sender and its receiver are replicas, if they are servers.
    fn ends(&self, packet: &Packet) -> [Option<bool>; 2] {
        [packet.from, packet.to].map(|end| Some(self.card_at(end)?.machine.is_replica))
    }

    fn goes_round(&self, card: &Card, packet: &Packet) -> bool {
        match card.machine.tunnel {
            Some(tunnel) => tunnel.clients_only && self.ends(packet).iter().all(Option::is_some),
            None => card.machine.toll.is_zero(),
        }
    }

    fn enqueue(&self, card: &Card, way: Way, packet: Packet) {
        let lose = |packet| self.counts.lock().add_lost(self.ends(&packet));
        let mut queue = match (&card.tunnel, way) {
            _ if self.goes_round(card, &packet) => return self.pass_on(way, packet),
            (Some(tunnel), _) => {
                let passed = &mut *card.passed.lock();
                passed.dials += u64::from(packet.is_dial());
                *match way {
                    _ if packet.is_tcp() => &mut passed.tcp,
                    Way::In => &mut passed.datagrams_in,
                    Way::Out => &mut passed.datagrams_out,
                } += 1;
                match tunnel.lock().enter((way, packet), Instant::now()) {
                    Ok(wait) => passed.longest_wait = passed.longest_wait.max(wait),
                    Err((_, packet)) => {
                        passed.lost += 1;
                        lose(packet);
                    }
                }
                return;
            }
            (None, Way::In) => card.incoming.lock(),
            (None, Way::Out) => card.outgoing.lock(),
        };
        match queue.len() {
            ..QUEUE_PACKETS => queue.push_back(packet),
            _ => lose(packet),
        }
    }

    fn launch(&self, packet: Packet) {
        if self.cuts.read().contains(&(packet.from.0, packet.to.0)) {
            return;
        }
        self.counts.lock().add_sent(self.ends(&packet), &packet);
        let round_trip_ms = regions(packet.from.0, packet.to.0)
            .and_then(|(a, b)| self.round_trip_ms.get(a)?.get(b).copied());
        let delay = Duration::from_secs_f64(round_trip_ms.unwrap_or(0.0) / 2000.0);
        let mut in_flight = self.switch_of(&packet).in_flight.lock();
        let queue = in_flight.entry(delay).or_default();
        queue.push_back((Instant::now() + delay, packet));
    }
}

/// What the namespace sends goes into the device. What is written to the device is delivered.
fn divert_loopback(count: usize) -> Result<Vec<SyncDevice>> {
    let mut queues = vec![
        DeviceBuilder::new()
            .name(DEVICE)
            .multi_queue(true)
            .build_sync()?,
    ];
    while queues.len() < count {
        queues.push(queues[0].try_clone()?);
    }
    queues.iter().try_for_each(|it| it.set_nonblocking(true))?;
    for (setting, value) in [
        ("route_localnet", "1"),
        ("accept_local", "1"),
        ("rp_filter", "0"),
    ] {
        for scope in ["all", DEVICE] {
            std::fs::write(format!("/proc/sys/net/ipv4/conf/{scope}/{setting}"), value)?;
        }
    }
    ip(&format!(
        "link set {DEVICE} mtu {MTU} txqueuelen 16384 up
         route add 127.0.0.0/8 dev {DEVICE} src 127.0.0.1 table 100
         rule add pref 1 iif lo lookup 100
         rule add pref 2 lookup local
         rule del pref 0\n"
    ))?;
    Ok(queues)
}
