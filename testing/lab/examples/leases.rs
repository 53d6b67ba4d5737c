//! Times one instance's decrypts or derives in each of Harborline's regions, without a lease and with one.

use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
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
    cluster.block_on(async {
        let connect = |region| {
            let instance = cluster.instance(APP, region as u32, region)?;
            Ok(Client::new(cluster.access.library(&instance)?))
        };
        let clients: Vec<_> = (0..3).map(connect).collect::<Result<_>>()?;
        // Until the registry's leader and the sequencer have found their places.
        tokio::time::sleep(2 * SPELL).await;
        match std::env::args().nth(1).as_deref() {
            Some("decrypts") => decrypts(&cluster, &clients).await,
            Some("derives") => derives(&cluster, &clients).await,
            _ => bail!("say what to time: decrypts or derives"),
        }
    })
}

async fn decrypts(cluster: &Cluster, clients: &[Client]) -> Result<()> {
    (cluster.operator).run(&["app", "lease-decrypts", APP, "leased"])?;
    let mut keys = Vec::new();
    for key in ["default", "leased"] {
        (clients[0].change_key(key, KeyChange::Create(Kind::Aes256))).await?;
        keys.push((key, clients[0].encrypt(key, key, "").await?));
    }
    for rate in [20, 100, 200, 1000].repeat(3) {
        for &(key, ref sealed) in &keys {
            let decrypt = |client: Client| {
                let sealed = sealed.clone();
                async move { Ok(client.decrypt(key, sealed, "").await? == key) }
            };
            report(key, rate, clients, decrypt).await?;
        }
    }
    Ok(())
}

async fn derives(cluster: &Cluster, clients: &[Client]) -> Result<()> {
    let first = clients[0].derive("db/main", "", 32).await?.to_vec();
    for rate in [20, 1000].repeat(3) {
        for leases in ["on", "off"] {
            (cluster.operator).run(&["app", "lease-derives", APP, leases])?;
            let derive = |client: Client| {
                let first = first.clone();
                async move { Ok(client.derive("db/main", "", 32).await?[..] == first) }
            };
            report(leases, rate, clients, derive).await?;
        }
    }
    Ok(())
}

/// `ask` tells whether its answer was right.
async fn report<F: Future<Output = Result<bool>> + Send + 'static>(
    name: &str,
    rate: u64,
    clients: &[Client],
    ask: impl Fn(Client) -> F,
) -> Result<()> {
    let all = clients.iter().map(|it| time(rate, || ask(it.clone())));
    let all = try_join_all(all).await?;
    println!("{rate:4} a second, {name:7}: {}", all.join(" | "));
    Ok(())
}

/// Each request begins at a random moment, whether or not the others have ended.
async fn time<F: Future<Output = Result<bool>> + Send + 'static>(
    rate: u64,
    ask: impl Fn() -> F,
) -> Result<String> {
    let start = |_| {
        let request = ask();
        tokio::spawn(async move {
            tokio::time::sleep(SPELL.mul_f64(rand::random())).await;
            let began = Instant::now();
            ensure!(request.await?, "an answer was wrong");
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
