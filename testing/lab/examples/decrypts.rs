//! Times one instance's decrypts in each of Harborline's regions, without a lease and with one.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures_util::future::try_join_all;
use kedge_client::{Client, KeyChange, Kind};
use kedge_lab::cluster::{Cluster, Spec};

const APP: &str = "payments";
const SPELL: Duration = Duration::from_secs(6);

fn main() -> Result<()> {
    let round_trips = [[0.0, 65.0, 80.0], [65.0, 0.0, 140.0], [80.0, 140.0, 0.0]];
    let cluster = Cluster::start(Spec {
        regions: ["us-east", "us-west", "eu-west"].map(Into::into).into(),
        round_trip_ms: round_trips.map(Vec::from).into(),
        ..Spec::in_three_regions(3, 0.0)
    })?;
    cluster.app(APP)?;
    cluster
        .operator
        .run(&["app", "lease-decrypts", APP, "leased"])?;
    cluster.block_on(async {
        let connect = |region| {
            let instance = cluster.instance(APP, region as u32, region)?;
            Ok(Client::new(cluster.access.library(&instance)?))
        };
        let clients: Vec<_> = (0..3).map(connect).collect::<Result<_>>()?;
        let mut keys = Vec::new();
        for key in ["default", "leased"] {
            clients[0]
                .change_key(key, KeyChange::Create(Kind::Aes256))
                .await?;
            keys.push((key, clients[0].encrypt(key, key, "").await?));
        }
        // Until the registry's leader and the sequencer have found their places.
        tokio::time::sleep(2 * SPELL).await;
        for rate in [20, 100, 200, 1000].repeat(3) {
            for (key, sealed) in &keys {
                let all = clients.iter().map(|it| time(it, key, sealed, rate));
                println!(
                    "{rate:4} a second, {key:7}: {}",
                    try_join_all(all).await?.join(" | ")
                );
            }
        }
        Ok(())
    })
}

/// Each request begins at a random moment, whether or not the others have ended.
async fn time(client: &Client, key: &'static str, sealed: &Bytes, rate: u64) -> Result<String> {
    let start = |_| {
        let (client, sealed) = (client.clone(), sealed.clone());
        tokio::spawn(async move {
            tokio::time::sleep(SPELL.mul_f64(rand::random())).await;
            let began = Instant::now();
            ensure!(client.decrypt(key, sealed, "").await? == key);
            Ok(began.elapsed())
        })
    };
    let waits = try_join_all((0..rate * SPELL.as_secs()).map(start)).await?;
    let mut waits: Vec<_> = waits.into_iter().collect::<Result<_>>()?;
    waits.sort();
    let ms = |percent: usize| 1000.0 * waits[waits.len() * percent / 100].as_secs_f64();
    Ok(format!(
        "p50 {:.1} p90 {:.1} p99 {:.1} ms",
        ms(50),
        ms(90),
        ms(99)
    ))
}
