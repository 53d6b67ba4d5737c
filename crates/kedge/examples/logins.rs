//! Logs in to a development cluster at a steady rate while another client derives and reads. Prints the
//! waits of each, first without the logins, and the servers' CPU time for one login.
//!
//! `logins KEDGE PER-SECOND SECONDS`, on Linux.

use std::{
    env, fs,
    path::Path,
    process::{Command, Stdio},
    thread,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use jsonwebtoken::{Algorithm, EncodingKey, Header, jwk::Jwk};
use kedge_client::{Client, Error, Notary, Profile, Trust};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tokio::{
    runtime::{Builder, Runtime},
    task::JoinSet,
    time::{Instant, sleep_until},
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BYSTANDER_RATE: u32 = 500;

fn main() -> Result<()> {
    let arguments = Vec::from_iter(env::args().skip(1));
    let [kedge, rate, seconds] = &arguments[..] else {
        anyhow::bail!("give KEDGE PER-SECOND SECONDS");
    };
    let (rate, seconds) = (rate.parse()?, seconds.parse()?);
    let (kedge, folder) = (fs::canonicalize(kedge)?, tempfile::tempdir()?);
    env::set_current_dir(&folder)?;
    let mut dev = Command::new(&kedge)
        .args(["dev", "--dir", "dev"])
        .stdout(Stdio::null())
        .spawn()?;
    while !Path::new("dev/cluster.json").exists() {
        ensure!(dev.try_wait()?.is_none(), "the cluster did not start");
        thread::sleep(Duration::from_millis(100));
    }
    let ran = trust_an_issuer(&kedge).and_then(|()| run(rate, seconds));
    kill_process(Pid::from_child(&dev), Signal::TERM)?;
    dev.wait()?;
    ran
}

/// Its token is signed and shaped like one of Kubernetes'.
fn trust_an_issuer(kedge: &Path) -> Result<()> {
    let new_key = "openssl genrsa 2048 | openssl rsa -traditional -outform DER";
    let key = EncodingKey::from_rsa_der(&Command::new("sh").args(["-c", new_key]).output()?.stdout);
    let keys = [Jwk::from_encoding_key(&key, Algorithm::RS256)?];
    fs::write("keys", json!({"keys": keys}).to_string())?;
    let named = |name| json!({"name": name, "uid": "0".repeat(36)});
    let pod = json!({"namespace": "shop", "serviceaccount": named("api"), "pod": named("api-1"), "node": named("n1")});
    let claims = json!({"iss": "k8s", "aud": ["kedge"], "exp": u32::MAX, "kubernetes.io": pod});
    fs::write(
        "token",
        jsonwebtoken::encode(&Header::new(Algorithm::RS256), &claims, &key)?,
    )?;
    for line in [
        "ca add-issuer prod --kubernetes --issuer k8s --audience kedge --keys keys --map oidc://prod/shop/api/*,app=other",
        "ca profile prod --token-file token",
    ] {
        let ran = Command::new(kedge)
            .env("KEDGE_PROFILE", "dev/cluster/admin.toml")
            .args(line.split(' '))
            .output()?;
        ensure!(
            ran.status.success(),
            "{}",
            String::from_utf8_lossy(&ran.stderr)
        );
    }
    Ok(())
}

fn run(rate: u32, seconds: u32) -> Result<()> {
    let profile = Profile::load("kedge.toml")?;
    let (login, seeds) = (
        profile.resolved_login().context("no [login]")?,
        profile.notary()?.seeds,
    );
    let log_in = || {
        // Like a process that knows nothing yet.
        let trust = Trust::new(&profile.trust_root).expect("it was read above");
        let (login, seeds, source) = (login.clone(), seeds.clone(), None);
        async move {
            login
                .run(&Notary {
                    seeds,
                    trust,
                    source,
                })
                .await
                .map(drop)
        }
    };
    // With a thread of its own, so that it does not wait behind the other clients' work.
    let own = Builder::new_current_thread().enable_all().build()?;
    let client =
        own.block_on(async { Client::from_profile(&Profile::load("dev/apps/demo.toml")?) })?;
    own.block_on(client.put("name", "value"))?;
    let derive = || {
        let client = client.clone();
        async move { client.derive("path", "", 32).await.map(drop) }
    };
    let read = || {
        let client = client.clone();
        async move { client.get("name").await.map(drop) }
    };
    let stand_by = || {
        let derives = measure("derives", BYSTANDER_RATE, seconds, derive);
        let reads = measure("reads", BYSTANDER_RATE, seconds, read);
        own.block_on(async { tokio::join!(derives, reads) });
    };
    let (crowd, start) = (Runtime::new()?, cpu_ms()?);
    stand_by();
    let quiet = cpu_ms()?;
    thread::scope(|threads| {
        threads.spawn(stand_by);
        crowd.block_on(measure("logins", rate, seconds, log_in));
    });
    let (busy, count) = (cpu_ms()?, f64::from(rate * seconds));
    for (at, whose) in ["nodes", "notaries", "the rest of the replicas"]
        .iter()
        .enumerate()
    {
        let each = (busy[at] - 2.0 * quiet[at] + start[at]) / count;
        println!("{each:.3} ms of CPU a login in {whose}");
    }
    Ok(())
}

fn cpu_ms() -> Result<[f64; 3]> {
    let cluster: Value = serde_json::from_slice(&fs::read("dev/cluster.json")?)?;
    let mut spent = [0.0; 3];
    for (kind, at) in [("nodes", 0), ("registry", 2)] {
        for server in cluster[kind].as_array().into_iter().flatten() {
            for task in fs::read_dir(format!("/proc/{}/task", server["pid"]))?.flatten() {
                let read = |name| fs::read_to_string(task.path().join(name)).unwrap_or_default();
                let nanoseconds = read("schedstat")
                    .split(' ')
                    .next()
                    .and_then(|it| it.parse().ok());
                spent[if read("comm") == "notary\n" { 1 } else { at }] +=
                    nanoseconds.unwrap_or(0.0) / 1e6;
            }
        }
    }
    Ok(spent)
}

/// A wait counts from when the request was due.
async fn measure<F>(what: &str, rate: u32, seconds: u32, ask: impl Fn() -> F)
where
    F: Future<Output = Result<(), Error>> + Send + 'static,
{
    let (start, mut asked) = (Instant::now(), JoinSet::new());
    for number in 0..rate * seconds {
        let due = start + Duration::from_secs(number.into()) / rate;
        sleep_until(due).await;
        let answer = ask();
        asked.spawn(async move { (answer.await, due.elapsed()) });
    }
    let (results, mut waits): (Vec<_>, Vec<_>) = asked.join_all().await.into_iter().unzip();
    let failures = Vec::from_iter(results.into_iter().filter_map(Result::err));
    waits.sort();
    let at = |percent: usize| {
        waits
            .get(waits.len().saturating_sub(1) * percent / 100)
            .copied()
            .unwrap_or_default()
    };
    println!(
        "{} {what}, {} failed; p50 {:.1?}, p99 {:.1?}, longest {:.1?} {}",
        waits.len(),
        failures.len(),
        at(50),
        at(99),
        at(100),
        failures.first().map_or("", |it| &it.message),
    );
}
