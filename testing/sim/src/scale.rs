//! What a large cluster costs: a cold start, an idle spell, a write load, and a storm of joins.

mod catch_up;
#[cfg(test)]
mod first_answers;
mod ramp;

use std::{fmt, sync::atomic::Ordering::Relaxed, time::Duration};

pub use catch_up::{Absence, Return, Shock, catch_up};
use kedge_node::Counters;
use kedge_store::Tuning;
pub use ramp::{Ramp, Second, ramp};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::{
    Violation,
    clients::Load,
    violation::Checked,
    world::{
        Layout, MachineId, Pid, World,
        network::{Cut, on_the_wire},
    },
};

const PATIENCE: Duration = Duration::from_secs(120);
/// Long enough for the sequencer to move next to the registry's leader.
const SETTLE: Duration = Duration::from_secs(12);
const MEASURE: Duration = Duration::from_secs(4);

/// Bytes include 80 a message for framing, TLS, TCP and IP, and leave out clients' traffic.
#[derive(Debug)]
pub struct Steady {
    pub nodes: usize,
    /// From the moment at which all processes boot, with nothing anchored.
    pub all_serving: Duration,
    pub rival_claims_wiped: u64,
    pub idle: Rates,
    pub loaded: Rates,
    /// What the node that sends most sends, for each write of 1 KB.
    pub busiest_bytes_per_write: f64,
    /// The longest gap between writes once no node's messages reach the sequencer.
    pub takeover: Duration,
    /// While no node's messages reach another.
    pub stalled: Rates,
}

#[derive(Debug, Clone, Copy)]
pub struct Rates {
    pub median_node: Rate,
    pub busiest_node: Rate,
    pub sequencer: Rate,
    pub registry_leader: Rate,
}

/// Each second.
#[derive(Debug, Clone, Copy, Default)]
pub struct Rate {
    pub messages_out: f64,
    pub bytes_out: f64,
    pub messages_in: f64,
    pub bytes_in: f64,
}

#[derive(Debug)]
pub struct JoinStorm {
    pub all_serving: Duration,
    pub all_hold_secret: Duration,
    /// Of all sealed exchanges, at the holder that made the most.
    pub largest_share: f64,
    pub longest_write_gap: Duration,
    /// The most that any node sent during the storm.
    pub busiest_node_bytes: u64,
    /// How long the median joiner's interface was busy taking in. No copy can be quicker.
    pub least_copy: Duration,
}

/// Starts `nodes` nodes at once in three regions, lets them idle, writes at this rate, and
/// then stalls the writes.
pub fn steady(nodes: usize, writes_a_second: u32, seed: u64) -> Result<Steady, Violation> {
    let mut world = harborline(nodes, seed);
    let all_serving = world.await_service(PATIENCE)?;
    let rival_claims_wiped = world.counts(|it| it.claims_wiped.load(Relaxed)).sum();
    world.run_for(SETTLE)?;
    let idle = world.measure()?;

    world.set_load(Some(Load::Puts(Duration::from_secs(1) / writes_a_second)));
    world.run_for(Duration::from_secs(1))?;
    let version = world.oracle.history.floor;
    let loaded = world.measure()?;
    let writes = (world.oracle.history.floor - version) as f64;
    world.set_load(Some(Load::Puts(Duration::from_millis(10))));
    world.oracle.longest_write_gap = Duration::ZERO;
    let sequencer = world.sequencer().map(|pid| world.processes[pid].machine);
    world.deafen(sequencer.into_iter().collect());
    world.run_for(MEASURE + Duration::from_secs(1))?;
    let takeover = world.oracle.longest_write_gap;
    world.deafen(world.nodes().collect());
    let stalled = world.measure()?;
    world.set_load(None);
    world.demand_progress(PATIENCE)?;
    Ok(Steady {
        takeover,
        stalled,
        nodes,
        all_serving,
        rival_claims_wiped,
        idle,
        loaded,
        busiest_bytes_per_write: loaded.busiest_node.bytes_out * MEASURE.as_secs_f64() / writes,
    })
}

/// `joiners` nodes boot at once next to `members` that hold `secrets` and take 100 writes a second.
pub fn join_storm(
    members: usize,
    joiners: usize,
    secrets: u32,
    seed: u64,
) -> Result<JoinStorm, Violation> {
    let mut world = harborline(members, seed);
    world.await_service(PATIENCE)?;
    world.set_load(Some(Load::Puts(SETTLE / secrets)));
    world.run_for(SETTLE)?;
    world.set_load(Some(Load::Puts(Duration::from_millis(10))));
    let sealed = |world: &World| -> Vec<u64> {
        world.counts(|it| it.secrets_sealed.load(Relaxed)).collect()
    };
    let sent = |world: &World| -> Vec<u64> {
        (world.in_service().map(|it| world.processes[it].sent.bytes)).collect()
    };
    world.network.intakes = Some(Default::default());
    for _ in 0..joiners {
        let joiner = world.add_node();
        world.boot(joiner);
    }
    let (start, sealed_before, sent_before) = (world.now, sealed(&world), sent(&world));
    world.oracle.longest_write_gap = Duration::ZERO;
    while !world.in_service().all(|pid| world.holds_secret(pid)) && world.now < start + PATIENCE {
        world.run_for(Duration::from_millis(100))?;
    }
    let all_hold_secret = world.now - start;
    world.await_service(PATIENCE)?;
    let since = |after: Vec<u64>, before: Vec<u64>| -> Vec<u64> {
        after.iter().zip(before).map(|(it, old)| it - old).collect()
    };
    let (sealed, sent) = (
        since(sealed(&world), sealed_before),
        since(sent(&world), sent_before),
    );
    let received = world.in_service().skip(members);
    let mut received = Vec::from_iter(received.map(|it| world.processes[it].received.bytes));
    received.sort_unstable();
    let storm = JoinStorm {
        least_copy: on_the_wire(received[received.len() / 2]),
        all_serving: world.now - start,
        all_hold_secret,
        largest_share: *sealed.iter().max().unwrap_or(&0) as f64
            / sealed.iter().sum::<u64>() as f64,
        longest_write_gap: world.oracle.longest_write_gap,
        busiest_node_bytes: sent.into_iter().max().unwrap_or(0),
    };
    world.set_load(None);
    world.demand_progress(PATIENCE)?;
    Ok(storm)
}

fn harborline(nodes: usize, seed: u64) -> World {
    let layout = Layout {
        replicas: 5,
        regions: 3,
        min_nodes: 3,
        tuning: Tuning::default(),
    };
    let mut world = World::new(layout, ChaCha8Rng::seed_from_u64(seed));
    world.start(nodes);
    world
}

impl World {
    fn counts(&self, read: impl Fn(&Counters) -> u64) -> impl Iterator<Item = u64> {
        let gates = self.in_service().filter_map(|it| self.processes[it].gate());
        gates.map(move |gate| read(&gate.counters))
    }

    fn deafen(&mut self, to: Vec<MachineId>) {
        self.network.cuts.push(Cut {
            from: self.nodes().collect(),
            to,
            until: self.now + MEASURE,
            holds: false,
        });
    }

    fn measure(&mut self) -> Checked<Rates> {
        let before: Vec<_> = (self.processes.iter().map(|it| (it.sent, it.received))).collect();
        self.run_for(MEASURE)?;
        let rate = |pid: Pid| {
            let ((sent, received), process) = (before[pid], &self.processes[pid]);
            let each_second = |now: u64, then: u64| (now - then) as f64 / MEASURE.as_secs_f64();
            Rate {
                messages_out: each_second(process.sent.messages, sent.messages),
                bytes_out: each_second(process.sent.bytes, sent.bytes),
                messages_in: each_second(process.received.messages, received.messages),
                bytes_in: each_second(process.received.bytes, received.bytes),
            }
        };
        let mut nodes: Vec<_> = self.in_service().map(rate).collect();
        nodes.sort_by(|a, b| a.bytes_out.total_cmp(&b.bytes_out));
        Ok(Rates {
            median_node: nodes[nodes.len() / 2],
            busiest_node: nodes[nodes.len() - 1],
            sequencer: self.sequencer().map(rate).unwrap_or_default(),
            registry_leader: self.leader().map(rate).unwrap_or_default(),
        })
    }
}

impl fmt::Display for Steady {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            "{} nodes: all serve after {:.1?}, and {} rival claims were wiped",
            self.nodes, self.all_serving, self.rival_claims_wiped
        )?;
        write!(
            f,
            "idle\n{}writing\n{}stalled\n{}",
            self.idle, self.loaded, self.stalled
        )?;
        write!(
            f,
            "the busiest node sends {:.0} bytes a write; a deaf sequencer stops writes for {:.1?}",
            self.busiest_bytes_per_write, self.takeover
        )
    }
}

impl fmt::Display for Rates {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let rows = [
            ("median node", self.median_node),
            ("busiest node", self.busiest_node),
            ("sequencer", self.sequencer),
            ("registry leader", self.registry_leader),
        ];
        rows.iter().try_for_each(|(name, rate)| {
            writeln!(
                f,
                "  {name:16} out {:7.0} messages/s {:9.1} KB/s   in {:7.0} messages/s {:9.1} KB/s",
                rate.messages_out,
                rate.bytes_out / 1e3,
                rate.messages_in,
                rate.bytes_in / 1e3
            )
        })
    }
}

impl fmt::Display for JoinStorm {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "all hold the secret after {:.1?}, and serve after {:.1?}; one copy takes {:.1?} on the wire\n\
             one holder sealed at most {:.1}% of the exchanges, and sent at most {:.1} MB\n\
             the longest gap between writes was {:.0?}",
            self.all_hold_secret,
            self.all_serving,
            self.least_copy,
            100.0 * self.largest_share,
            self.busiest_node_bytes as f64 / 1e6,
            self.longest_write_gap
        )
    }
}
