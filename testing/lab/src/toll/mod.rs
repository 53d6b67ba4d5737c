//! A workload's `[toll]`: servers on few cores, which pay for each packet as a virtual machine's do.
//!
//! On loopback a server drops a packet for nothing, so a fleet that sends too many never overloads it.

mod packet;
mod tunnel;
mod wire;

use std::fmt::Write as _;
use std::io;
use std::net::Ipv4Addr;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Result, ensure};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use self::packet::Counts;
use self::tunnel::Passed;
use self::wire::{Machine, Wire};
use crate::cluster::{Cluster, Id};
use crate::faults::Strike;
use crate::record::{self, Micros, SECOND};
use crate::timeline::{Span, Timeline};
use crate::workload::{Action, Toll};

/// For clients that have just connected to make their spare sessions, so that the run is not one of handshakes.
const SETTLING: Duration = Duration::from_secs(5);
/// A queue that can make a request late.
const LONG_QUEUE: Duration = Duration::from_millis(40);

/// The cores that are set aside for servers. The lab and its load keep the rest.
pub struct Reserved {
    toll: Toll,
    nodes: Vec<usize>,
    replicas: Vec<usize>,
    rest: CpuSet,
}

pub struct Tolled {
    wire: Arc<Wire>,
    places: Vec<(Id, CpuSet)>,
    from_the_start: bool,
}

pub struct Levied {
    wire: Arc<Wire>,
    /// Each key node's name, region and address.
    nodes: Vec<(Id, usize, Ipv4Addr)>,
    term: u32,
    stops: Vec<usize>,
}

impl Reserved {
    /// Call it before this process starts any thread: only later ones get the private network and the load's cores.
    pub fn new(toll: Toll, strikes: &[Strike]) -> Result<Self> {
        for action in strikes.iter().map(|strike| strike.fault.action) {
            use Action::*;
            ensure!(
                !matches!(action, Add | Clone | TamperNetwork | RedirectNetwork),
                "{action} does not work with a [toll]"
            );
        }
        let mut rest = sched_getaffinity(None)?;
        let [for_nodes, for_replicas] =
            [toll.node_cores, toll.replica_cores].map(|it| it.map_or(0, NonZeroUsize::get));
        let wanted = for_nodes + for_replicas;
        ensure!(
            rest.count() as usize > wanted,
            "the [toll] gives the servers {wanted} cores, and the load needs one more at least"
        );
        let cores = (0..CpuSet::MAX_CPU).filter(|&core| rest.is_set(core));
        let mut nodes: Vec<_> = cores.take(wanted).collect();
        nodes.iter().for_each(|&core| rest.unset(core));
        sched_setaffinity(None, &rest)?;
        wire::enter_private_network()?;
        Ok(Self {
            replicas: nodes.split_off(for_nodes),
            nodes,
            rest,
            toll,
        })
    }

    /// Before the servers start.
    pub fn connect(&self, cluster: &mut Cluster) -> Result<Tolled> {
        let (mut machines, mut places) = (Vec::new(), Vec::new());
        for (servers, cores, toll_us) in [
            (cluster.nodes(), &self.nodes, self.toll.node_us),
            (cluster.replicas(), &self.replicas, self.toll.replica_us),
        ] {
            for (number, &id) in servers.iter().enumerate() {
                let mut own = self.rest;
                if let Some(first) = number.checked_rem(cores.len()) {
                    own.clear();
                    let shared_out = cores[first..].iter().step_by(servers.len());
                    shared_out.for_each(|&core| own.set(core));
                }
                places.push((id, own));
                machines.push(Machine {
                    ip: cluster[id].ip,
                    is_replica: matches!(id, Id::Replica(_)),
                    cores: own,
                    toll: Duration::from_micros(toll_us.into()),
                    tunnel: self.toll.tunnel.filter(|_| !matches!(id, Id::Replica(_))),
                    metrics_port: cluster[id].metrics_port(),
                });
            }
        }
        let wire = Wire::start(machines, cluster.spec.round_trip_ms.clone(), cluster.cuts())?;
        let from_the_start = self.toll.from_the_start;
        if from_the_start {
            wire.levy()?;
        }
        Ok(Tolled {
            wire,
            places,
            from_the_start,
        })
    }
}

impl Tolled {
    /// Moves the servers to their own cores, and makes them pay from now on.
    pub fn levy(self, cluster: &Cluster) -> Result<Levied> {
        thread::sleep(SETTLING * u32::from(!self.from_the_start));
        for &(id, cores) in &self.places {
            cluster[id].confine(cores);
        }
        if !self.from_the_start {
            self.wire.levy()?;
        }
        let node = |id| (id, cluster[id].region, cluster[id].ip);
        Ok(Levied {
            wire: self.wire,
            nodes: cluster.nodes().into_iter().map(node).collect(),
            term: term(cluster),
            stops: stops(cluster),
        })
    }
}

impl Levied {
    /// Writes the packets of each second to `packets.csv` and `tunnels.csv`, once those seconds have passed.
    /// Returns the seconds with a long queue.
    pub fn count(
        &self,
        start: Micros,
        seconds: u64,
        folder: PathBuf,
    ) -> JoinHandle<io::Result<Vec<Span>>> {
        let (wire, nodes) = (self.wire.clone(), self.nodes.clone());
        thread::spawn(move || {
            let counts_until = |second: u64| {
                let wait = (start + second * SECOND).saturating_sub(record::now());
                thread::sleep(Duration::from_micros(wait));
                let passed = |&(id, region, ip)| Some((id, region, wire.take_passed(ip)?));
                let passed = Vec::from_iter(nodes.iter().filter_map(passed));
                (wire.take_counts().0.map(|it| it.to_string()), passed)
            };
            counts_until(0);
            let mut csv = format!("second,{}\n", Counts::NAMES.join(","));
            let mut tunnels = format!("second,node,region,{}\n", Passed::NAMES);
            let mut queues = Vec::new();
            for second in 0..seconds {
                let (counts, passed) = counts_until(second + 1);
                _ = writeln!(csv, "{second},{}", counts.join(","));
                for (id, region, passed) in &passed {
                    _ = writeln!(tunnels, "{second},{id},{region},{passed}");
                }
                if passed.iter().any(|it| it.2.longest_wait >= LONG_QUEUE) {
                    let from = start + second * SECOND;
                    let to = Some(from + SECOND);
                    queues.push(Span { from, to });
                }
            }
            std::fs::write(folder.join("packets.csv"), csv)?;
            std::fs::write(folder.join("tunnels.csv"), tunnels)?;
            Ok(queues)
        })
    }

    /// Adds what has happened to the cluster since the toll began.
    pub fn observe(&self, cluster: &Cluster, timeline: &mut Timeline) {
        timeline.terms_ended = Some(term(cluster).saturating_sub(self.term));
        let stops = stops(cluster).into_iter().zip(&self.stops);
        timeline.nodes_stopped = Some(stops.filter(|(now, then)| now > then).count() as u32);
    }
}

fn term(cluster: &Cluster) -> u32 {
    let of = |id| cluster[id].metric("kedge_term ").unwrap_or(0.0) as u32;
    cluster.nodes().into_iter().map(of).max().unwrap_or(0)
}

/// How often each key node has said that it does not serve.
fn stops(cluster: &Cluster) -> Vec<usize> {
    let of = |id| cluster[id].log().matches("not serving").count();
    cluster.nodes().into_iter().map(of).collect()
}
