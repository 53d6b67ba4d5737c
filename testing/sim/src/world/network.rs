//! When a message between two machines arrives, if it does.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use super::{ids::MachineId, tcp::Connections};

pub(crate) const REGIONS: [&str; 3] = ["east", "west", "europe"];
/// Harborline's round trips.
const ROUND_TRIP_US: [[u64; 3]; 3] = [
    [500, 65_000, 80_000],
    [65_000, 500, 140_000],
    [80_000, 140_000, 500],
];
/// What framing, TLS, TCP and IP add to a message that travels alone.
pub(crate) const OVERHEAD_BYTES: usize = 80;
/// 1 Gbit/s from each machine.
const NANOS_PER_BYTE: u64 = 8;
/// Smaller messages are on other connections, which get their fair share of a full path.
const LARGE_BYTES: usize = 64 << 10;

#[derive(Default)]
pub(crate) struct Network {
    pub cuts: Vec<Cut>,
    pub weather: Weather,
    /// In Mbit/s, for large messages from one region to another.
    pub ocean_limit: Option<u64>,
    /// Until when each such path is busy, and all the bytes that have crossed one.
    oceans: [[Duration; 3]; 3],
    pub ocean_bytes: u64,
    pub narrows: Option<Narrows>,
    /// What the way from one machine to another takes besides its regions' distance.
    pub detours: BTreeMap<(MachineId, MachineId), Duration>,
    /// Without these, every link is open and as fast as its machine.
    pub connections: Option<Connections>,
    /// Each machine's region, and until when its interface is busy.
    ports: Vec<(usize, Duration)>,
    /// If set, a machine takes in large messages no faster than it can send them. These are the times taken, in order.
    pub intakes: Option<BTreeMap<MachineId, Vec<Range<Duration>>>>,
}

/// One queue for all that these machines send to each other.
pub(crate) struct Narrows {
    machines: Range<MachineId>,
    mbit_s: u64,
    busy_until: Duration,
}

impl Narrows {
    pub fn new(machines: Range<MachineId>, mbit_s: u64) -> Self {
        Self {
            machines,
            mbit_s,
            busy_until: Duration::ZERO,
        }
    }
}

fn at_rate(bytes: usize, mbit_s: u64) -> Duration {
    Duration::from_nanos(8000 * bytes as u64 / mbit_s)
}

/// Stops what `from` sends to `to`.
#[derive(Debug, Clone)]
pub(crate) struct Cut {
    pub from: Vec<MachineId>,
    pub to: Vec<MachineId>,
    pub until: Duration,
    /// Deliver it all at the end, as a connection that survives would.
    pub holds: bool,
}

/// The percentages of all messages that are lost, repeated, or overtaken by others.
#[derive(Debug, Default)]
pub(crate) struct Weather {
    pub loss: u32,
    pub repeats: u32,
    pub stragglers: u32,
    pub longest_delay: Duration,
    pub until: Duration,
}

pub(crate) fn one_way(from_region: usize, to_region: usize) -> Duration {
    Duration::from_micros(ROUND_TRIP_US[from_region][to_region] / 2)
}

pub(crate) fn on_the_wire(bytes: u64) -> Duration {
    Duration::from_nanos(NANOS_PER_BYTE * bytes)
}

/// Takes a time as long as `wanted`, and no earlier. Returns its end.
fn take_first_gap(taken: &mut Vec<Range<Duration>>, mut wanted: Range<Duration>) -> Duration {
    let mut at = taken.partition_point(|it| it.end <= wanted.start);
    while let Some(other) = taken.get(at).filter(|it| it.start < wanted.end) {
        (wanted, at) = (other.end..other.end + (wanted.end - wanted.start), at + 1);
    }
    taken.insert(at, wanted.clone());
    wanted.end
}

impl Network {
    pub fn attach(&mut self, region: usize) {
        self.ports.push((region, Duration::ZERO));
    }

    /// When the message arrives, and when its duplicate does.
    pub fn arrivals(
        &mut self,
        (from, to): (MachineId, MachineId),
        bytes: usize,
        now: Duration,
        rng: &mut ChaCha8Rng,
    ) -> [Option<Duration>; 2] {
        let (region, busy) = &mut self.ports[from];
        *busy = now.max(*busy) + on_the_wire(bytes as u64);
        let (region, mut sent) = (*region, *busy);
        let far = self.ports[to].0;
        if let Some(connections) = &mut self.connections {
            sent = connections.send((from, to), bytes, 2 * one_way(region, far), sent);
        }
        if far != region {
            self.ocean_bytes += bytes as u64;
            if let Some(limit) = self.ocean_limit.filter(|_| bytes > LARGE_BYTES) {
                let busy = &mut self.oceans[region][far];
                *busy = sent.max(*busy) + at_rate(bytes, limit);
                sent = *busy;
            }
        }
        self.cuts.retain(|cut| now < cut.until);
        for cut in &self.cuts {
            if cut.from.contains(&from) && cut.to.contains(&to) {
                if !cut.holds {
                    return [None; 2];
                }
                sent = sent.max(cut.until);
            }
        }
        if let Some(it) = &mut self.narrows
            && it.machines.contains(&from)
            && it.machines.contains(&to)
        {
            it.busy_until = it.busy_until.max(now) + at_rate(bytes, it.mbit_s);
            sent = sent.max(it.busy_until);
        }
        sent += self.detours.get(&(from, to)).copied().unwrap_or_default();
        let (mut due, weather) = (sent + one_way(region, self.ports[to].0), &self.weather);
        if let Some(intakes) = self.intakes.as_mut().filter(|_| bytes > LARGE_BYTES) {
            let taken = intakes.entry(to).or_default();
            taken.retain(|it| it.end > now);
            due = take_first_gap(taken, due - on_the_wire(bytes as u64)..due);
        }
        if now >= weather.until {
            return [Some(due), None];
        }
        let late = due + rng.random_range(Duration::ZERO..=weather.longest_delay);
        let mut happens = |percent| rng.random_ratio(percent, 100);
        let first = if happens(weather.stragglers) {
            late
        } else {
            due
        };
        [
            (!happens(weather.loss)).then_some(first),
            happens(weather.repeats).then_some(late),
        ]
    }
}
