//! Logs in at a steady rate while another client derives and reads, and prints the waits of each.
//!
//! `logins LOGIN-PROFILE OTHER-PROFILE PER-SECOND SECONDS`

use std::{env, time::Duration};

use anyhow::{Context, Result};
use kedge_client::{Client, Error, Notary, Profile, Trust};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep_until},
};

const BYSTANDER_RATE: u32 = 500;

#[tokio::main]
async fn main() -> Result<()> {
    let arguments = Vec::from_iter(env::args().skip(1));
    let [profile, other, rate, seconds] = &arguments[..] else {
        anyhow::bail!("give LOGIN-PROFILE OTHER-PROFILE PER-SECOND SECONDS");
    };
    let (profile, seconds) = (Profile::load(profile)?, seconds.parse()?);
    let login = profile.resolved_login().context("it has no [login]")?;
    let (seeds, client) = (
        profile.notary()?.seeds,
        Client::from_profile(&Profile::load(other)?)?,
    );
    client.put("bystander", "value").await?;
    let log_in = || {
        // Each is a process of its own, which knows nothing yet.
        let trust = Trust::new(&profile.trust_root).expect("it was read above");
        let (login, seeds) = (login.clone(), seeds.clone());
        async move {
            login
                .run(&Notary {
                    seeds,
                    trust,
                    source: None,
                })
                .await
                .map(drop)
        }
    };
    let derive = || {
        let client = client.clone();
        async move { client.derive("path", "", 32).await.map(drop) }
    };
    let read = || {
        let client = client.clone();
        async move { client.get("bystander").await.map(drop) }
    };
    tokio::join!(
        measure("logins", rate.parse()?, seconds, log_in),
        measure("derives", BYSTANDER_RATE, seconds, derive),
        measure("reads", BYSTANDER_RATE, seconds, read),
    );
    Ok(())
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
