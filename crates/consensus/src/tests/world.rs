//! Hosts, disks, clocks and links, all driven by one seed.

use std::{
    collections::{BTreeMap, VecDeque},
    rc::Rc,
    time::Duration,
};

use kedge_core::{format::Format, wire};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{
    checker::{Chain, GAP, History},
    ms,
};
use crate::{disk::duty_in, duty::Duty, message::Body, *};

/// The records on a disk.
pub type Image = Vec<Rc<Vec<u8>>>;

/// Given the sending host, the receiving host and the message, says whether to hold it back until `release`.
type Filter = Box<dyn FnMut(usize, usize, &Body) -> bool>;

/// Alters each message that is sent.
type Forger = Box<dyn Fn(&mut Body)>;

/// Slots 0 and 1, 2 and 3, and 4 share a region. The region of slots 2 and 3 is the best placed.
const ROUND_TRIP_MS: [[u64; 3]; 3] = [[1, 65, 140], [65, 1, 80], [140, 80, 1]];

pub struct World {
    pub slots: u8,
    pub now: Duration,
    pub rng: ChaCha8Rng,
    /// The first `slots` of them are the slots' own; the others are clones.
    pub hosts: Vec<Host>,
    pub weather: Weather,
    pub history: History,
    /// How long each proposal and each confirm took.
    pub commit_waits: Vec<Duration>,
    pub confirm_waits: Vec<Duration>,
    pub last_confirmed: Chain,
    pub stands: usize,
    pub abandoned: usize,
    /// Whether followers may apply proposals early.
    pub hurries: bool,
    /// All that has been sent, while links have a rate.
    pub sent_bytes: usize,
    /// When each link will have sent what waits on it.
    busy_until: BTreeMap<(usize, usize), Duration>,
    filter: Option<Filter>,
    forger: Option<Forger>,
    /// The state of the new cluster.
    first: Chain,
    held: Vec<Delivery>,
    queue: BTreeMap<(Duration, u64), Delivery>,
    /// Numbers deliveries and commands.
    counter: u64,
}

#[derive(Default)]
pub struct Weather {
    pub loss: f64,
    /// The share of messages that arrive a second time, up to five seconds late.
    pub replays: f64,
    pub jitter: Duration,
    /// Bytes a second on each link, on which a message waits for those before it.
    pub rate: Option<usize>,
    /// Pairs of hosts, from and to, between which everything is lost.
    pub cuts: Vec<(usize, usize)>,
}

pub struct Host {
    pub slot: Slot,
    pub disk: Image,
    pub sync_time: Duration,
    pub clock: Duration,
    /// How fast its clock runs: 0 is frozen.
    pub clock_rate: u32,
    pub paused_until: Duration,
    process: Option<Process>,
}

struct Process {
    peer: Peer,
    replica: Replica<Chain>,
    writing: Option<Write>,
    proposals: BTreeMap<ProposalId, (u64, Duration)>,
    confirms: VecDeque<(ConfirmId, usize, Duration)>,
    leading: bool,
}

struct Delivery {
    host: usize,
    to: Peer,
    input: Input,
}

enum Input {
    Tick,
    Synced,
    Message(Peer, Vec<u8>),
}

impl World {
    /// A new cluster whose processes have just started.
    pub fn new(slots: u8, seed: u64) -> Self {
        Self::raised_at(0, slots, seed)
    }

    /// Every seed runs as a new cluster does. Half run again with witnesses, and a quarter from format 6, most of
    /// which are raised at some moment.
    pub fn each_of_seed(slots: u8, seed: u64) -> impl Iterator<Item = Self> {
        let mut witnessed = Chain::default();
        witnessed.is_witnessed = true;
        let other = match seed % 4 {
            0 | 2 => Some(witnessed),
            3 => Some(Chain::raised_at(
                ChaCha8Rng::seed_from_u64(seed).random_range(1..300),
            )),
            _ => None,
        };
        let firsts = [Chain::default()].into_iter().chain(other);
        firsts.map(move |first| Self::beginning_with(first, slots, seed))
    }

    /// It is at format 6 until its history has this length.
    pub fn raised_at(length: usize, slots: u8, seed: u64) -> Self {
        Self::beginning_with(Chain::raised_at(length), slots, seed)
    }

    pub fn beginning_with(first: Chain, slots: u8, seed: u64) -> Self {
        let mut world = Self {
            slots,
            now: Duration::ZERO,
            rng: ChaCha8Rng::seed_from_u64(seed),
            hosts: Vec::new(),
            weather: Weather::default(),
            history: History::default(),
            commit_waits: Vec::new(),
            confirm_waits: Vec::new(),
            last_confirmed: first,
            stands: 0,
            abandoned: 0,
            hurries: !seed.is_multiple_of(3),
            sent_bytes: 0,
            busy_until: BTreeMap::new(),
            filter: None,
            forger: None,
            first,
            held: Vec::new(),
            queue: BTreeMap::new(),
            counter: 0,
        };
        for slot in 0..slots {
            world.add_host(slot, vec![Rc::new(first_record(&world.first))]);
        }
        world
    }

    /// A cluster that has committed something, and whose leader has found its place.
    pub fn running(slots: u8, seed: u64) -> Self {
        let mut world = Self::new(slots, seed);
        world.settle();
        world.run(ms(4000));
        world
    }

    pub fn add_host(&mut self, slot: Slot, disk: Image) -> usize {
        self.hosts.push(Host {
            slot,
            disk,
            sync_time: ms(2),
            clock: Duration::ZERO,
            clock_rate: 1,
            paused_until: Duration::ZERO,
            process: None,
        });
        self.restart(self.hosts.len() - 1);
        self.hosts.len() - 1
    }

    /// A write that is under way is lost, torn or complete.
    pub fn kill(&mut self, host: usize) {
        let host = &mut self.hosts[host];
        let Some(mut write) = host.process.take().and_then(|process| process.writing) else {
            return;
        };
        match self.rng.random_range(0..3) {
            0 => host.store(write),
            1 if !write.replace => {
                let torn = &write.record[..self.rng.random_range(0..write.record.len())];
                write.record = torn.to_vec().into();
                host.store(write);
            }
            _ => {}
        }
    }

    /// Unlike a machine that loses power, it leaves its links closed.
    pub fn kill_and_close(&mut self, host: usize) {
        let peer = self.hosts[host].process.as_ref().map(|it| it.peer);
        self.kill(host);
        for other in self.live() {
            peer.into_iter()
                .for_each(|it| self.replica(other).unlinked(it));
        }
    }

    /// Its last messages are lost too. One that came after the close would pass for a sign of life.
    pub fn crash(&mut self, host: usize) {
        let peer = self.hosts[host].process.as_ref().map(|it| it.peer);
        self.kill_and_close(host);
        (self.queue)
            .retain(|_, it| !matches!(it.input, Input::Message(from, _) if Some(from) == peer));
    }

    pub fn restart(&mut self, host: usize) {
        self.kill(host);
        let (slot, incarnation) = (self.hosts[host].slot, self.rng.random());
        let records = self.hosts[host].records();
        let config = Config {
            slots: self.slots,
            slot,
            incarnation,
        };
        let replica = Replica::new(config, self.first, &records).unwrap();
        let peer = Peer { slot, incarnation };
        self.hosts[host].process = Some(Process {
            peer,
            replica,
            writing: None,
            proposals: BTreeMap::new(),
            confirms: VecDeque::new(),
            leading: false,
        });
        let phase = self.random_wait(POLL_INTERVAL);
        self.schedule(phase, host, peer, Input::Tick);
    }

    pub fn restart_from(&mut self, host: usize, disk: Image) {
        self.kill(host);
        self.hosts[host].disk = disk;
        self.restart(host);
    }

    /// Cuts every link between these hosts and the others.
    pub fn isolate(&mut self, side: &[usize]) {
        for outside in (0..self.hosts.len()).filter(|host| !side.contains(host)) {
            let links = side
                .iter()
                .flat_map(|&inside| [(inside, outside), (outside, inside)]);
            self.weather.cuts.extend(links);
        }
    }

    pub fn live(&self) -> Vec<usize> {
        (0..self.hosts.len())
            .filter(|&host| self.hosts[host].process.is_some())
            .collect()
    }

    pub fn replica(&mut self, host: usize) -> &mut Replica<Chain> {
        &mut self.hosts[host].process.as_mut().unwrap().replica
    }

    pub fn peer(&self, host: usize) -> Peer {
        self.hosts[host].process.as_ref().unwrap().peer
    }

    pub fn role(&mut self, host: usize) -> Role {
        let peer = self.peer(host);
        let processes = self.replica(host).status().processes;
        processes
            .iter()
            .find(|each| each.peer == peer)
            .unwrap()
            .role
    }

    /// Of the hosts that believe they lead, the one in the highest term.
    pub fn leader(&self) -> Option<usize> {
        let terms = self.hosts.iter().enumerate().filter_map(|(index, host)| {
            let process = host.process.as_ref().filter(|process| process.leading)?;
            Some((process.replica.applied().term, index))
        });
        terms.max().map(|(_, host)| host)
    }

    /// Proposes `count` commands of at least `size` bytes, and says whether all were taken.
    pub fn propose(&mut self, host: usize, count: usize, size: usize) -> bool {
        let process = self.hosts[host].process.as_mut().unwrap();
        let taken = (0..count).all(|_| {
            self.counter += 1;
            let mut command = self.counter.to_le_bytes().to_vec();
            command.resize(size.max(command.len()), 0);
            let proposed = process.replica.propose(command);
            proposed
                .map(|id| process.proposals.insert(id, (self.counter, self.now)))
                .is_ok()
        });
        if self.hurries {
            process.replica.hurry();
        }
        self.poll(host);
        taken
    }

    pub fn confirm(&mut self, host: usize) {
        let process = self.hosts[host].process.as_mut().unwrap();
        let id = match process.replica.machine().knows_duty() {
            true => process.replica.confirm_or_stand(),
            false => process.replica.confirm(),
        };
        process
            .confirms
            .push_back((id, self.history.len(), self.now));
        self.poll(host);
    }

    pub fn is_waiting(&self, host: usize) -> bool {
        let process = self.hosts[host].process.as_ref().unwrap();
        !process.confirms.is_empty() || !process.proposals.is_empty()
    }

    pub fn run(&mut self, time: Duration) {
        let end = self.now + time;
        while let Some(next) = self.queue.first_entry().filter(|next| next.key().0 <= end) {
            let ((at, _), delivery) = next.remove_entry();
            self.advance_to(at);
            let before = self.history.len();
            self.deliver(delivery);
            if self.history.len() > before {
                self.check_stands();
            }
        }
        self.advance_to(end);
    }

    fn check_stands(&self) {
        let live = self.hosts.iter().filter_map(|host| host.process.as_ref());
        let stands = live.filter_map(|it| Some((it.replica.stand()?, *it.replica.machine())));
        self.history.stood(&stands.collect::<Vec<_>>());
    }

    /// Returns how long it took, which must be less than half a minute.
    #[track_caller]
    pub fn until(&mut self, mut done: impl FnMut(&mut Self) -> bool) -> Duration {
        let start = self.now;
        while !done(self) {
            if self.now > start + ms(30_000) {
                let statuses = self
                    .live()
                    .into_iter()
                    .map(|host| format!("\n{:?}", self.replica(host).status()));
                panic!("no progress:{}", statuses.collect::<String>());
            }
            self.run(ms(5));
        }
        self.now - start
    }

    /// Proposes until a new command commits, and returns how long that took.
    #[track_caller]
    pub fn commit(&mut self) -> Duration {
        let before = self.commit_waits.len();
        self.until(|world| {
            let done = world.commit_waits.len() > before;
            if let Some(leader) = world
                .leader()
                .filter(|&leader| !done && !world.is_waiting(leader))
            {
                world.propose(leader, 1, 0);
            }
            done
        })
    }

    /// Waits until every running process votes, has applied and stored a new commit, and can confirm it.
    #[track_caller]
    pub fn settle(&mut self) {
        let live = self.live();
        self.until(|world| {
            live.iter()
                .all(|&host| matches!(world.role(host), Role::Voter | Role::Leader))
        });
        self.commit();
        live.iter().for_each(|&host| self.confirm(host));
        self.until(|world| {
            live.iter().all(|&host| {
                let process = world.hosts[host].process.as_ref().unwrap();
                process.replica.machine().length == world.history.len()
                    && process.writing.is_none()
                    && !world.is_waiting(host)
            })
        });
    }

    pub fn hold(&mut self, filter: impl FnMut(usize, usize, &Body) -> bool + 'static) {
        self.filter = Some(Box::new(filter));
    }

    pub fn forge(&mut self, forger: impl Fn(&mut Body) + 'static) {
        self.forger = Some(Box::new(forger));
    }

    pub fn held(&self) -> usize {
        self.held.len()
    }

    pub fn release(&mut self) {
        self.filter = None;
        for Delivery { host, to, input } in std::mem::take(&mut self.held) {
            self.schedule(Duration::ZERO, host, to, input);
        }
    }

    pub fn random_wait(&mut self, limit: Duration) -> Duration {
        limit * self.rng.random_range(0..1000) / 1000
    }

    fn advance_to(&mut self, time: Duration) {
        for host in &mut self.hosts {
            host.clock += (time - self.now) * host.clock_rate;
        }
        self.now = time;
    }

    fn schedule(&mut self, after: Duration, host: usize, to: Peer, input: Input) {
        self.counter += 1;
        self.queue.insert(
            (self.now + after, self.counter),
            Delivery { host, to, input },
        );
    }

    fn deliver(
        &mut self,
        Delivery {
            host: index,
            to,
            input,
        }: Delivery,
    ) {
        let Some(host) = self.hosts.get_mut(index) else {
            return;
        };
        let Some(process) = host.process.as_mut().filter(|process| process.peer == to) else {
            return;
        };
        if host.paused_until > self.now {
            let pause = host.paused_until - self.now;
            return self.schedule(pause, index, to, input);
        }
        match input {
            Input::Tick => self.schedule(POLL_INTERVAL, index, to, Input::Tick),
            Input::Synced => {
                let write = process.writing.take().unwrap();
                process.replica.stored(write.ticket);
                host.store(write);
            }
            Input::Message(from, bytes) => {
                process
                    .replica
                    .receive(host.clock, from, wire::decode(&bytes).unwrap())
            }
        }
        self.poll(index);
    }

    fn poll(&mut self, host: usize) {
        let mut process = self.hosts[host].process.take().unwrap();
        while let Some(event) = process.replica.poll(self.hosts[host].clock) {
            self.act(host, &mut process, event);
        }
        self.history.check(*process.replica.machine());
        assert_eq!(process.leading, process.replica.is_leading());
        let is_elected = process.replica.leader() == Some(process.peer);
        assert!(is_elected || process.proposals.is_empty());
        self.hosts[host].process = Some(process);
    }

    fn act(&mut self, host: usize, process: &mut Process, event: Event<(u64, Chain)>) {
        match event {
            Event::Send {
                slot,
                incarnation,
                mut message,
            } => {
                self.check_format(&wire::encode(&message), process);
                self.forger.iter().for_each(|forge| forge(&mut message.0));
                for index in 0..self.hosts.len() {
                    if let Some(to) = self.hosts[index]
                        .process
                        .as_ref()
                        .map(|process| process.peer)
                        && to.slot == slot
                        && incarnation.is_none_or(|wanted| wanted == to.incarnation)
                    {
                        self.transmit((host, process.peer), (index, to), &message);
                    }
                }
            }
            Event::Store(write) => {
                self.check_format(&write.record, process);
                assert!(process.writing.replace(write).is_none());
                self.schedule(
                    self.hosts[host].sync_time,
                    host,
                    process.peer,
                    Input::Synced,
                );
            }
            Event::Applied {
                proposal,
                output: (number, state),
                ..
            } => {
                self.history.applied(state);
                if let Some(id) = proposal {
                    let (proposed, at) = process.proposals.remove(&id).unwrap();
                    assert_eq!(proposed, number, "a proposal got another's result");
                    (self.commit_waits).extend((number != GAP).then(|| self.now - at));
                }
            }
            Event::Abandoned(id) => {
                process.proposals.remove(&id).unwrap();
                self.abandoned += 1;
            }
            Event::Confirmed(confirmed) => {
                while let Some((_, floor, at)) = process
                    .confirms
                    .pop_front_if(|(id, ..)| *id <= confirmed.id)
                {
                    self.last_confirmed = self.history.confirmed(&confirmed.summary, floor);
                    self.confirm_waits.push(self.now - at);
                }
            }
            Event::Gap => {
                let id = process.replica.bridge_gap(GAP.to_le_bytes().into());
                process.proposals.insert(id, (GAP, self.now));
            }
            Event::Stood(covered, bound) => {
                let asked = process.confirms.iter().filter(|(id, ..)| *id <= covered);
                asked.for_each(|(_, floor, _)| self.history.bounded(bound, *floor));
                self.stands += 1;
            }
            Event::StartedLeading { .. } => assert!(!std::mem::replace(&mut process.leading, true)),
            Event::StoppedLeading => assert!(std::mem::take(&mut process.leading)),
            Event::Restored { .. } | Event::Elected => {}
        }
    }

    /// Replicas of the last release may run until the raise is committed.
    fn check_format(&self, bytes: &[u8], sender: &Process) {
        let length = self.history.len().max(sender.replica.machine().length);
        assert!(Format(bytes[0]) <= Format::V6 || length >= self.first.raised_at);
    }

    fn transmit(
        &mut self,
        (source, from): (usize, Peer),
        (host, to): (usize, Peer),
        message: &Message,
    ) {
        if self.weather.cuts.contains(&(source, host)) || self.rng.random_bool(self.weather.loss) {
            return;
        }
        let input = || Input::Message(from, wire::encode(message));
        if self
            .filter
            .as_mut()
            .is_some_and(|holds| holds(source, host, &message.0))
        {
            return self.held.push(Delivery {
                host,
                to,
                input: input(),
            });
        }
        let region = |peer: Peer| {
            usize::from(if self.slots == 5 {
                peer.slot / 2
            } else {
                peer.slot
            })
        };
        let mut delay =
            ms(ROUND_TRIP_MS[region(from)][region(to)]) / 2 + self.random_wait(self.weather.jitter);
        if let Some(rate) = self.weather.rate {
            let bytes = wire::encode(message).len();
            let free = self.busy_until.entry((source, host)).or_default();
            *free = self.now.max(*free) + Duration::from_secs_f64(bytes as f64 / rate as f64);
            delay += *free - self.now;
            self.sent_bytes += bytes;
        }
        self.schedule(delay, host, to, input());
        if self.rng.random_bool(self.weather.replays) {
            let delay = self.random_wait(ms(5000));
            self.schedule(delay, host, to, input());
        }
    }
}

impl Host {
    pub fn records(&self) -> Vec<Vec<u8>> {
        self.disk.iter().map(|record| record.to_vec()).collect()
    }

    /// As its disk has it.
    pub fn duty(&self) -> Duty {
        let last = self.disk.iter().rev().find_map(|it| duty_in(it));
        last.unwrap_or_default()
    }

    fn store(&mut self, write: Write) {
        if write.replace {
            self.disk.clear();
        }
        self.disk.push(Rc::new(write.record.into_vec()));
    }
}
