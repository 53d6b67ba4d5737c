//! One new client with a certificate, among three regions.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use kedge_client::{Client, Config};
use kedge_core::timing::DERIVE_ON_TIME;
use tokio::time::Instant;

use super::{
    Fleet, Udp,
    distances::{Distances, region_of},
};
use crate::clients::CERTIFICATE;

/// The wait for its first key, and the hellos abroad until then. Node `n` is in region `n % 3`, and its home is the first seed's.
async fn first_key(seeds: &[usize], dead: &[usize], run: u64) -> (Duration, usize) {
    let fleet = Fleet::placed(Udp::Open, run, (9, 20), Some(Distances::default()));
    for (number, node) in fleet.nodes.iter().enumerate() {
        node.confirm_in(Duration::from_millis(20));
        node.is_dead.store(dead.contains(&number), Relaxed);
    }
    let home = seeds[0] % 3;
    let seeds = Vec::from_iter(
        seeds
            .iter()
            .map(|&it| fleet.nodes[it].entry.address.clone()),
    );
    let config = Config::new(seeds, fleet.trust.clone(), CERTIFICATE.1.clone());
    let began = Instant::now();
    Client::new(config).derive("path", "", 32).await.unwrap();
    let abroad = fleet.nodes.iter().filter(|it| region_of(&it.entry) != home);
    let hellos = abroad.map(|it| it.hellos.load(Relaxed));
    (began.elapsed(), hellos.sum())
}

/// The median, since some packets are slow.
async fn usually(seeds: &[usize], dead: &[usize]) -> (Duration, usize) {
    let mut runs = Vec::new();
    for run in 0..9 {
        runs.push(first_key(seeds, dead, run).await);
    }
    runs.sort();
    println!("{runs:?}");
    runs[4]
}

#[tokio::test(start_paused = true)]
async fn a_far_seed_does_not_hold_up_a_nearer_one_once_home_has_failed() {
    let home = [1, 4, 7];
    let (near_first, _) = usually(&[1, 4, 0, 2], &home).await;
    let (far_first, _) = usually(&[1, 4, 2, 0], &home).await;
    assert!(
        far_first < near_first + DERIVE_ON_TIME / 10,
        "{far_first:?}, {near_first:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn one_dead_seed_costs_no_handshake_abroad() {
    assert_eq!(usually(&[1, 4, 0, 2], &[1]).await.1, 0);
}
