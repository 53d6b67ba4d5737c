//! Revokes made-up instances at a steady rate, one order each, and says how long the orders took.
//!
//! `cargo run --release --example revocations -- ADMIN_PROFILE APP ORDERS_A_SECOND SECONDS`

use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use kedge_client::Profile;
use kedge_core::{ids::Nonce, trust::Endorsed};
use kedge_registry::admin::{Action, Answer, Call, Order, Revocation};
use kedge_server::{
    admin::Admin,
    files::{OwnKey, Stored},
};
use serde::Deserialize;
use tokio::task::JoinSet;

/// What a revocation is promised.
const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Deserialize)]
struct Settings {
    registry: Vec<String>,
    key: Option<String>,
    key_file: Option<PathBuf>,
}

impl Settings {
    fn key(&self, profile: &Path) -> Result<OwnKey> {
        match (&self.key, &self.key_file) {
            (Some(text), _) => OwnKey::from_text(text),
            (None, Some(file)) => OwnKey::load(&match file.strip_prefix("~") {
                Ok(rest) => std::env::home_dir().context("HOME is not set")?.join(rest),
                Err(_) => profile.with_file_name(file),
            }),
            (None, None) => bail!("the profile has no admin's key"),
        }
    }
}

fn main() -> Result<()> {
    println!("{}", measure(&Vec::from_iter(std::env::args().skip(1)))?);
    Ok(())
}

#[tokio::main(worker_threads = 2)]
pub async fn measure(arguments: &[String]) -> Result<String> {
    let [path, app, rate, seconds] = arguments else {
        bail!("give an admin's profile, an app, the orders a second, and the seconds");
    };
    let (rate, seconds): (u32, u32) = (rate.parse()?, seconds.parse()?);
    ensure!(rate > 0 && seconds > 0, "that would be no order");
    let profile = Profile::load(Path::new(path))?;
    let settings: Settings = profile.admin.context("it is no admin's")?.try_into()?;
    let key = settings.key(Path::new(path))?.signer();
    let (root, cluster) = (&profile.trust_root, profile.trust_root.cluster());
    let admin = Arc::new(Admin::new(root, settings.registry, &key, Vec::new()));
    let Answer::Status(status) = admin.call(Call::Status).await? else {
        bail!("the registry gives no status");
    };

    let (start, mut orders) = (Instant::now(), JoinSet::new());
    for number in 0..rate * seconds {
        let due = start + Duration::from_secs(1) * number / rate;
        tokio::time::sleep_until(due.into()).await;
        let nonce = Nonce::random(&mut rand::rng());
        let revocation = Revocation::Instance(app.parse()?, format!("made-up-{nonce:.12}"));
        let order = Order::new(Action::Revoke(revocation), &status, nonce);
        let order = Endorsed::unsigned(order, Vec::new()).signed_by(&key, &cluster);
        let (admin, call) = (admin.clone(), Call::Order(Box::new(order)));
        orders.spawn(async move {
            while due.elapsed() < PATIENCE {
                if let Ok(Answer::Done { .. }) = admin.call(call.clone()).await {
                    break;
                }
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
            due.elapsed()
        });
    }
    let mut waits = orders.join_all().await;
    waits.sort_unstable();
    let late = waits.iter().filter(|&&wait| wait >= PATIENCE).count();
    let at = |share: usize| waits[(waits.len() - 1) * share / 100];
    let (count, p50, p99, most) = (waits.len(), at(50), at(99), at(100));
    Ok(format!(
        "{count} orders, {late} not done in 10 s; p50 {p50:.0?}, p99 {p99:.0?}, most {most:.0?}"
    ))
}
