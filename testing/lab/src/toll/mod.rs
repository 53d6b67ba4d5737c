//! A workload's `[toll]`: servers on few cores, which pay for each packet as a virtual machine's do.
//!
//! On loopback a server drops a packet for nothing, so a fleet that sends too many never overloads it.

mod packet;
mod tunnel;
mod wire;

use std::fmt::Write as _;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Result, ensure};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use self::packet::Counts;
use self::wire::{Machine, Wire};
use crate::cluster::{Cluster, Id};
use crate::faults::Strike;
use crate::record::{self, Micros, SECOND};
use crate::timeline::Timeline;
use crate::workload::{Action, Toll};

/// For clients that have just connected to make their spare sessions, so that the run is not one of handshakes.
const SETTLING: Duration = Duration::from_secs(5);

/// The cores that are set aside for servers. The lab and its load keep the rest.
pub struct Reserved {
    toll: Toll,
    nodes: Vec<usize>,
    replicas: Vec<usize>,
}

pub struct Tolled {
    wire: Arc<Wire>,
    places: Vec<(Id, CpuSet)>,
}

pub struct Levied {
    wire: Arc<Wire>,
    term: u32,
    stops: Vec<usize>,
}

impl Reserved {
    /// Call it before this process starts any thread: only later ones get the private network and the load's cores.
    pub fn new(toll: Toll, strikes: &[Strike]) -> Result<Self> {
        for action in strikes.iter().map(|strike| strike.fault.action) {
            use Action::*;
            ensure!(
                matches!(action, Kill | Restart | Pause | Slow | Abuse),
                "with a [toll], a fault is kill, restart, pause, slow or abuse, not {action}"
            );
        }
        let mut rest = sched_getaffinity(None)?;
        let wanted = toll.node_cores.get() + toll.replica_cores.get();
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
            replicas: nodes.split_off(toll.node_cores.get()),
            nodes,
            toll,
        })
    }

    /// Before the servers start.
    pub fn connect(&self, cluster: &Cluster) -> Result<Tolled> {
        let (mut machines, mut places) = (Vec::new(), Vec::new());
        for (servers, cores, toll_us) in [
            (cluster.nodes(), &self.nodes, self.toll.node_us),
            (cluster.replicas(), &self.replicas, self.toll.replica_us),
        ] {
            for (number, &id) in servers.iter().enumerate() {
                let mut own = CpuSet::new();
                let shared_out = cores[number % cores.len()..].iter().step_by(servers.len());
                shared_out.for_each(|&core| own.set(core));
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
        let wire = Wire::start(machines, cluster.spec.round_trip_ms.clone())?;
        Ok(Tolled { wire, places })
    }
}

impl Tolled {
    /// Moves the servers to their own cores, and makes them pay from now on.
    pub fn levy(self, cluster: &Cluster) -> Result<Levied> {
        thread::sleep(SETTLING);
        for &(id, cores) in &self.places {
            cluster[id].confine(cores);
        }
        self.wire.levy()?;
        Ok(Levied {
            wire: self.wire,
            term: term(cluster),
            stops: stops(cluster),
        })
    }
}

impl Levied {
    /// Writes the packets of each second to a CSV file, once those seconds have passed.
    pub fn count(&self, start: Micros, seconds: u64, file: PathBuf) -> JoinHandle<io::Result<()>> {
        let wire = self.wire.clone();
        thread::spawn(move || {
            let counts_until = |second: u64| {
                let wait = (start + second * SECOND).saturating_sub(record::now());
                thread::sleep(Duration::from_micros(wait));
                wire.take_counts().0.map(|count| count.to_string())
            };
            counts_until(0);
            let mut csv = format!("second,{}\n", Counts::NAMES.join(","));
            for second in 0..seconds {
                _ = writeln!(csv, "{second},{}", counts_until(second + 1).join(","));
            }
            std::fs::write(file, csv)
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
