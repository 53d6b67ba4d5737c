//! The settled clients of `testing/workloads/regions`: 2,400 on nine nodes in three regions, whose networks they half fill.

use std::{
    mem::take,
    sync::{Arc, Mutex},
    time::Duration,
};

use kedge_client::{Client, Config};
use kedge_core::timing::{DERIVE_ON_TIME, OTHER_ON_TIME};
use rand::RngExt;
use tokio::{
    task::JoinSet,
    time::{Instant, sleep, sleep_until},
};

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
/// Late requests that stand for 99.999% at full size.
const BUDGET: usize = 14;
const SECOND: Duration = Duration::from_secs(1);

struct Regions {
    fleet: Fleet,
}

impl Regions {
    async fn settled() -> Self {
        let fleet = Fleet::placed(Udp::Open, 1, (9, 20), Some(Distances::default()));
        for node in &fleet.nodes {
            node.confirm_in(ROUND);
            *node.tunnel.lock().unwrap() = Some(Tunnel::new(EACH_PACKET, 2 * SECOND));
        }
        let mut regions = Self { fleet };
        for _ in 0..CLIENTS {
            regions.add_client();
            sleep(SECOND / 300).await;
        }
        sleep(8 * SECOND).await;
        assert_eq!(sum(&regions.run(2, 1.0).await), 0);
        regions
    }

    fn add_client(&mut self) {
        let Fleet {
            nodes,
            clients,
            trust,
            ..
        } = &mut self.fleet;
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

    /// Its machine stops for a moment, `after` so long.
    fn hiccup(&self, node: usize, after: Duration) {
        let node = self.fleet.nodes[node].clone();
        tokio::spawn(async move {
            sleep(after).await;
            (node.tunnel.lock().unwrap().iter_mut()).for_each(|it| it.stop(SECOND / 5));
        });
    }

    fn freeze(&self, region: usize, span: Duration) {
        (self.nodes_in(region)).for_each(|it| drop(tokio::spawn(it.stall(span))));
    }

    /// Returns the late requests of each second, at so many `times` the usual rate.
    async fn run(&mut self, seconds: usize, times: f64) -> Vec<usize> {
        let late = Arc::new(Mutex::new(vec![0; seconds]));
        self.ask(&late, times).await;
        self.ask(&Arc::new(Mutex::new(vec![0; 2])), times.min(1.0))
            .await;
        let late = late.lock().unwrap().clone();
        println!("late: {late:?}");
        late
    }

    /// Each request counts as `late` in its second, until it is known to be on time.
    async fn ask(&mut self, late: &Arc<Mutex<Vec<usize>>>, times: f64) {
        let (began, seconds, mut at) = (Instant::now(), late.lock().unwrap().len(), 0.0);
        while (at as usize) < seconds {
            sleep_until(began + SECOND.mul_f64(at)).await;
            let (rng, clients, second) = (&mut self.fleet.rng, &self.fleet.clients, at as usize);
            at -= rng.random::<f64>().ln() / (RATE * times);
            let client = clients[rng.random_range(0..clients.len())].clone();
            let (is_read, late) = (rng.random_ratio(1, 6), late.clone());
            late.lock().unwrap()[second] += 1;
            tokio::spawn(async move {
                let asked = Instant::now();
                let (is_answered, limit) = match is_read {
                    true => (client.get("name").await.is_ok(), OTHER_ON_TIME),
                    false => (client.derive("path", "", 32).await.is_ok(), DERIVE_ON_TIME),
                };
                let is_on_time = is_answered && asked.elapsed() <= limit;
                late.lock().unwrap()[second] -= usize::from(is_on_time);
            });
        }
    }

    /// Since the last call.
    fn packets(&self) -> u32 {
        let of = |node: &Node| Some(take(&mut node.tunnel.lock().unwrap().as_mut()?.packets));
        self.fleet.nodes.iter().filter_map(|it| of(it)).sum()
    }
}

fn sum(late: &[usize]) -> usize {
    late.iter().sum()
}

#[tokio::test(start_paused = true)]
async fn a_request_takes_under_two_and_a_half_packets() {
    let mut regions = Regions::settled().await;
    regions.run(8, 1.0).await;
    regions.packets();
    assert_eq!(sum(&regions.run(8, 1.0).await), 0);
    let each = f64::from(regions.packets()) / (10.0 * RATE);
    println!("{each} packets");
    assert!(each < 2.5, "{each}");
}

/// The three hold up about 1,000 derives, and the far region's jitter makes some of those late.
#[tokio::test(start_paused = true)]
async fn a_frozen_region_makes_next_to_nobody_late_although_a_refuge_has_hiccups() {
    let mut regions = Regions::settled().await;
    regions.hiccup(0, 2 * SECOND);
    regions.hiccup(3, 6 * SECOND);
    regions.freeze(1, 100 * SECOND);
    regions.hiccup(6, Duration::ZERO);
    let late = regions.run(9, 1.0).await;
    assert!(sum(&late) <= 2 * BUDGET, "{late:?}");
}

/// It must first notice, and then shake hands abroad.
/// The longest, of clients whose region freezes before they have a refuge.
async fn wait_of_the_young() -> Duration {
    let mut regions = Regions::settled().await;
    (0..60).for_each(|_| regions.add_client());
    let (young, mut waits) = (&regions.fleet.clients[CLIENTS..], JoinSet::new());
    let mut ask = || {
        for client in young {
            let client = client.clone();
            waits.spawn(async move {
                let asked = Instant::now();
                client.derive("path", "", 32).await.unwrap();
                asked.elapsed()
            });
        }
    };
    ask();
    sleep(SECOND * 2 / 5).await;
    regions.freeze(1, 100 * SECOND);
    ask();
    sleep(DERIVE_ON_TIME + SECOND / 200).await;
    ask();
    waits.join_all().await.into_iter().max().unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_young_client_that_has_no_refuge_dials_one_in_time() {
    let longest = wait_of_the_young().await;
    assert!(longest <= DERIVE_ON_TIME, "{longest:?}");
}

#[tokio::test(start_paused = true)]
async fn a_region_that_is_cut_off_and_comes_back_makes_nobody_late() {
    let mut regions = Regions::settled().await;
    regions.cut_off(2, 12 * SECOND);
    assert_eq!(sum(&regions.run(15, 1.0).await), 0);
}

/// Only the reads that it outlasts are.
#[tokio::test(start_paused = true)]
async fn the_end_of_a_stall_of_the_registry_makes_next_to_nobody_late() {
    let mut regions = Regions::settled().await;
    regions.stall_registry(SECOND * 14 / 5);
    let late = regions.run(6, 1.0).await;
    assert!(sum(&late[2..]) <= BUDGET, "{late:?}");
}

#[tokio::test(start_paused = true)]
async fn a_surge_to_the_networks_capacity_is_on_time() {
    let late = Regions::settled().await.run(6, 2.6).await;
    assert!(sum(&late) <= BUDGET, "{late:?}");
}

/// Its first moments fill the queues, before any client knows.
#[tokio::test(start_paused = true)]
async fn a_surge_to_a_fifth_past_the_capacity_is_on_time_after_five_seconds() {
    let late = Regions::settled().await.run(9, 3.2).await;
    assert!(sum(&late[5..]) <= BUDGET, "{late:?}");
}

mod onset;
mod unleased;
