//! Times RSA and P-384 through the library, and what a flood of them does to another app: `slow_keys PROFILE OTHER_PROFILE`.
//! It leaves keys in both apps.

use std::{
    cell::Cell,
    env,
    time::{Duration, Instant},
};

use anyhow::{Result, bail, ensure};
use futures_util::future::join_all;
use kedge_client::{Client, Error, KeyChange, KeyOp, KeyUse, Kind, Profile};

const FLOOD: Duration = Duration::from_secs(8);

fn main() -> Result<()> {
    let [_, own, other] = &Vec::from_iter(env::args())[..] else {
        bail!("usage: slow_keys PROFILE OTHER_PROFILE");
    };
    with_client(own, time_calls)?;
    for (name, callers, batch) in [
        ("nothing", 0, 0),
        ("signatures", 2000, 1),
        ("batches", 50, 200),
        ("keys", 50, 0),
    ] {
        println!("A flood of {name}:");
        std::thread::scope(|scope| {
            let flood =
                scope.spawn(|| with_client(own, async |it| flood(it, callers, batch).await));
            with_client(other, probe).and(flood.join().expect("it does not panic"))
        })?;
    }
    Ok(())
}

/// On a runtime of its own.
fn with_client(profile: &str, work: impl AsyncFn(&Client) -> Result<()>) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    runtime.block_on(async { work(&Client::from_profile(&Profile::load(profile)?)?).await })
}

async fn create(client: &Client, kind: Kind) -> Result<String, Error> {
    let name = format!("timed/{:x}", rand::random::<u64>());
    client
        .change_key(&name, KeyChange::Create(kind))
        .await
        .map(|_| name)
}

async fn time_calls(client: &Client) -> Result<()> {
    for kind in [
        Kind::P256,
        Kind::P384,
        Kind::Rsa2048,
        Kind::Rsa3072,
        Kind::Rsa4096,
    ] {
        let timed = async |what: &str, count, call: &dyn Fn() -> KeyUse| {
            time(&format!("{kind} {what}"), count, async || {
                client.use_key(call()).await
            })
            .await
        };
        let key = &time(&format!("{kind} create"), 10, async || {
            create(client, kind).await
        })
        .await?;
        for message in [vec![7; 100], vec![7; 65_536]] {
            let ask = |op, extra| KeyUse::new(op, key, message.clone(), extra);
            let size = message.len();
            let signed = timed(&format!("sign {size}"), 200, &|| {
                ask(KeyOp::Sign, Vec::new())
            })
            .await?;
            let verify = || ask(KeyOp::Verify, signed.data.to_vec()).at(signed.version);
            timed(&format!("verify {size}"), 200, &verify).await?;
        }
        if kind.is_rsa() {
            let sealed = timed("encrypt", 200, &|| {
                KeyUse::new(KeyOp::Encrypt, key, "4242", "")
            })
            .await?;
            let decrypt = || KeyUse::new(KeyOp::Decrypt, key, sealed.data.clone(), "");
            ensure!(timed("decrypt", 200, &decrypt).await?.data == "4242");
        }
    }
    Ok(())
}

/// Gives the last result.
async fn time<T>(name: &str, count: usize, call: impl AsyncFn() -> Result<T, Error>) -> Result<T> {
    let mut waits = Vec::new();
    loop {
        let (began, result) = (Instant::now(), call().await?);
        waits.push(began.elapsed());
        if waits.len() == count {
            report(name, waits);
            return Ok(result);
        }
    }
}

/// With RSA of 4,096 bits. A batch of 0 makes a key instead.
async fn flood(client: &Client, callers: usize, batch: usize) -> Result<()> {
    let sign = KeyUse::new(
        KeyOp::Sign,
        &create(client, Kind::Rsa4096).await?,
        "pay 5",
        "",
    );
    let (began, done, refused) = (Instant::now(), Cell::new(0), Cell::new(0));
    let call = async |_| {
        while began.elapsed() < FLOOD {
            let is_done = match batch {
                0 => create(client, Kind::Rsa4096).await.is_ok(),
                _ => (client.use_keys(vec![sign.clone(); batch]).await)
                    .is_ok_and(|it| it.iter().all(Result::is_ok)),
            };
            let count = if is_done { &done } else { &refused };
            count.set(count.get() + batch.max(1));
        }
    };
    join_all((0..callers).map(call)).await;
    println!(
        "  {} done and {} refused in {:.1?}",
        done.get(),
        refused.get(),
        began.elapsed()
    );
    Ok(())
}

/// Asks for each of three things 100 times a second, however slow the answers are.
async fn probe(client: &Client) -> Result<()> {
    let sign = KeyUse::new(
        KeyOp::Sign,
        &create(client, Kind::Rsa2048).await?,
        "pay 5",
        "",
    );
    client.put("timed", "4242").await?;
    let paced = async |name: &str| {
        let ask = async |step: u32| {
            tokio::time::sleep(FLOOD / 4 + Duration::from_millis(10) * step).await;
            let began = Instant::now();
            match name {
                "derive" => client.derive("timed", "", 32).await.map(drop),
                "read" => client.get("timed").await.map(drop),
                _ => client.use_key(sign.clone()).await.map(drop),
            }
            .map(|()| began.elapsed())
        };
        let waits = join_all((0..600).map(ask))
            .await
            .into_iter()
            .collect::<Result<_, _>>();
        waits.map(|it| report(&format!("  the other app's {name}"), it))
    };
    Ok(join_all(["derive", "read", "rsa2048 sign"].map(paced))
        .await
        .into_iter()
        .collect::<Result<(), _>>()?)
}

fn report(name: &str, mut waits: Vec<Duration>) {
    waits.sort();
    let [median, p99, most] = [50, 99, 100].map(|it| waits[(waits.len() - 1) * it / 100]);
    println!("{name:32} median {median:9.2?}  p99 {p99:9.2?}  longest {most:9.2?}");
}
