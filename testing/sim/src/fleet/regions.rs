//! The settled clients of `testing/workloads/regions`: 2,400 on nine nodes in three regions, whose networks they half fill.

use std::{
    sync::{Arc, Mutex, atomic::Ordering::Relaxed},
    time::Duration,
};

use kedge_client::{Client, Config};
use kedge_core::timing::{DERIVE_ON_TIME, OTHER_ON_TIME};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::{Instant, sleep};

use super::{
    Fleet, Udp,
    distances::{Distances, region_of},
    nodes::{Node, Tunnel},
};
use crate::clients::CERTIFICATE;

const CLIENTS: usize = 2400;
/// Requests a second, of which a sixth are reads.
const RATE: f64 = 5760.0;
const EACH_PACKET: Duration = Duration::from_micros(260);
const ROUND: Duration = Duration::from_millis(85);
const SECOND: Duration = Duration::from_secs(1);

struct Regions {
    fleet: Fleet,
    late: Arc<Mutex<Vec<usize>>>,
}

pub fn var(name: &str, default: f64) -> f64 {
    std::env::var(name).map_or(default, |it| it.parse().unwrap())
}

impl Regions {
    async fn settled() -> Self {
        let fleet = Fleet::placed(Udp::Open, var("SEED", 1.0) as u64, (9, 20), Some(Distances::default()));
        for node in &fleet.nodes {
            node.confirm_in(ROUND);
            *node.tunnel.lock().unwrap() = Some(Tunnel::new(EACH_PACKET, 2 * SECOND));
        }
        let late = Arc::default();
        let mut regions = Self { fleet, late };
        for _ in 0..CLIENTS {
            regions.add_client();
            sleep(SECOND / 300).await;
        }
        sleep(8 * SECOND).await;
        regions.hiccup();
        let nodes = regions.fleet.nodes.clone();
        if var("FINE", 0.0) > 0.0 { tokio::spawn(async move { loop {
            sleep(SECOND / 10).await;
            println!("  {:?} {:?}", Vec::from_iter(nodes.iter().map(|it| (2 * it.tunnel.lock().unwrap().as_ref().unwrap().queue().as_millis(), it.standing().as_millis()))), std::mem::take(&mut *kedge_core::COUNTS.lock().unwrap()));
        }}); }
        regions.run(2, 1.0).await;
        regions
    }

    fn add_client(&mut self) {
        let Fleet { nodes, clients, trust, .. } = &mut self.fleet;
        let home = &nodes[clients.len() % nodes.len()].entry;
        clients.push(Client::new(Config {
            region: Some(home.region.clone()),
            ..Config::new([home.address.clone()], trust.clone(), CERTIFICATE.1.clone())
        }));
    }

    fn nodes_in(&self, region: usize) -> impl Iterator<Item = Arc<Node>> {
        let nodes = self.fleet.nodes.iter().cloned();
        nodes.filter(move |it| region_of(&it.entry) == region)
    }

    fn cut_off(&self, region: usize, span: Duration) {
        (self.nodes_in(region)).for_each(|it| drop(tokio::spawn(it.lose_registry(true, span))));
    }

    fn stall_registry(&self, span: Duration) {
        let nodes = self.fleet.nodes.iter().cloned();
        nodes.for_each(|it| drop(tokio::spawn(it.lose_registry(false, span))));
    }

    fn hiccup(&mut self) {
        let (nodes, mut rng) = (self.fleet.nodes.clone(), ChaCha8Rng::from_rng(&mut self.fleet.rng));
        let every = var("HIC", 0.0);
        if every > 0.0 { tokio::spawn(async move {
            loop {
                sleep(SECOND.mul_f64(every * rng.random_range(0.5..1.5))).await;
                let stop = Duration::from_millis(20 << rng.random_range(0..5));
                let node = &nodes[rng.random_range(0..nodes.len())];
                node.tunnel.lock().unwrap().iter_mut().for_each(|it| it.stop(stop));
            }
        }); }
    }

    fn freeze(&self, region: usize, span: Duration) {
        (self.nodes_in(region)).for_each(|it| drop(tokio::spawn(it.stall(span))));
    }

    /// At so many `times` the usual rate. Returns how many were late.
    async fn run(&mut self, seconds: usize, times: f64) -> usize {
        let first = self.late.lock().unwrap().len();
        self.ask(seconds, times).await;
        self.late_in(first..first + seconds).await
    }

    async fn late_in(&mut self, seconds: std::ops::Range<usize>) -> usize {
        self.ask(2, 1.0).await;
        let late = &self.late.lock().unwrap()[seconds];
        println!("LATE {} {late:?}", late.iter().sum::<usize>());
        late.iter().sum()
    }

    async fn ask(&mut self, seconds: usize, times: f64) {
        for _ in 0..seconds {
            let (second, began) = (self.late.lock().unwrap().len(), Instant::now());
            self.late.lock().unwrap().push(0);
            let mut at = 0.0;
            while at < 1.0 {
                tokio::time::sleep_until(began + SECOND.mul_f64(at)).await;
                let (rng, clients) = (&mut self.fleet.rng, &self.fleet.clients);
                at -= rng.random::<f64>().ln() / (RATE * times);
                let client = clients[rng.random_range(0..clients.len())].clone();
                let (is_read, late) = (rng.random_ratio(1, 6), self.late.clone());
                // It counts as late until it is known to be on time.
                late.lock().unwrap()[second] += 1;
                tokio::spawn(async move {
                    let asked = Instant::now();
                    let (is_answered, limit) = match is_read {
                        true => (client.get("name").await.is_ok(), OTHER_ON_TIME),
                        false => (client.derive("path", "", 32).await.is_ok(), DERIVE_ON_TIME),
                    };
                    late.lock().unwrap()[second] -= usize::from(is_answered && asked.elapsed() <= limit);
                });
            }
            let mut by_region = [(0, 0, Duration::ZERO, Duration::ZERO); 3];
            for node in &self.fleet.nodes {
                let sums = &mut by_region[region_of(&node.entry)];
                let (packets, longest) = node.tunnel.lock().unwrap().as_mut().unwrap().take_counts();
                *sums = (sums.0 + node.datagrams.swap(0, Relaxed), sums.1 + packets, longest.max(sums.2), node.line().max(sums.3));
            }
            println!("{second}: {by_region:.0?}, {} hs {:?}", self.fleet.handshakes(), std::mem::take(&mut *kedge_core::COUNTS.lock().unwrap()));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn rig_frozen() {
    let mut regions = Regions::settled().await;
    regions.freeze(var("R", 1.0) as usize, 20 * SECOND);
    regions.run(var("S", 14.0) as usize, var("X", 1.0)).await;
}

#[tokio::test(start_paused = true)]
async fn rig_cut() {
    let mut regions = Regions::settled().await;
    regions.cut_off(var("R", 1.0) as usize, 20 * SECOND);
    regions.run(var("S", 14.0) as usize, var("X", 1.0)).await;
}

#[tokio::test(start_paused = true)]
async fn rig_stall() {
    let mut regions = Regions::settled().await;
    regions.stall_registry(SECOND.mul_f64(var("T", 2.0)));
    regions.run(9, var("X", 1.0)).await;
}

#[tokio::test(start_paused = true)]
async fn rig_surge() {
    let mut regions = Regions::settled().await;
    regions.run(var("S", 12.0) as usize, var("X", 2.6)).await;
    let end = regions.late.lock().unwrap().len();
    regions.late_in(end - 2..end).await;
}

#[tokio::test(start_paused = true)]
async fn rig_deep() {
    let mut regions = Regions::settled().await;
    regions.fleet.nodes.iter().for_each(|it| it.tunnel.lock().unwrap().as_mut().unwrap().each_packet = EACH_PACKET.mul_f64(var("X", 6.0)));
    regions.run(var("S", 20.0) as usize, 1.0).await;
}

#[tokio::test(start_paused = true)]
async fn rig_calm() {
    let mut regions = Regions::settled().await;
    regions.ask(14, 1.0).await;
    regions.run(10, 1.0).await;
}

#[tokio::test(start_paused = true)]
async fn rig_second() {
    let mut regions = Regions::settled().await;
    regions.freeze(1, 100 * SECOND);
    regions.ask(12, 0.5).await;
    regions.freeze(0, 100 * SECOND);
    regions.cut_off(2, 100 * SECOND);
    regions.run(6, 0.5).await;
}
