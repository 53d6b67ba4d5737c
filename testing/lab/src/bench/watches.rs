//! What many watches cost, when each write concerns only one of them.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use kedge_client::{Client, Watch};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::Bench;
use super::operation::APP;

const WATCHES_A_CLIENT: usize = 20;
const WRITES_A_SECOND: u32 = 200;
const PATIENCE: Duration = Duration::from_secs(10);

/// A watch's number, a change's version, and when the one heard of the other.
type Heard = (usize, u64, Instant);

impl Bench {
    /// All watches are one app's, each of its own prefix. Returns the figures by name. A change that does not reach
    /// its watch, or reaches another, is an error.
    pub async fn watches(&self, count: usize, length: Duration) -> Result<Vec<(&str, f64)>> {
        let connect = |number| {
            let instance = self.cluster.instance(APP, number as u32, 0)?;
            Ok(Client::new(self.cluster.access.library(&instance)?))
        };
        let clients: Vec<_> =
            Result::<_>::from_iter((0..count.div_ceil(WATCHES_A_CLIENT)).map(connect))?;
        let resident_bytes = || {
            let nodes = self.cluster.nodes().into_iter();
            nodes
                .map(|id| self.cluster[id].footprint().resident_bytes as f64)
                .sum::<f64>()
        };
        let bare_bytes = resident_bytes();
        let start = async |number: usize| {
            let (client, prefix) = (&clients[number / WATCHES_A_CLIENT], format!("{number}/"));
            let watch = client.watch(&prefix, None).await;
            anyhow::Ok((
                number,
                watch.with_context(|| format!("cannot start watch {number}"))?,
            ))
        };
        let mut started = std::pin::pin!(stream::iter(0..count).map(start).buffered(256));
        let (tell, mut heard) = mpsc::unbounded_channel();
        let (mut followers, restarts) = (JoinSet::new(), Arc::new(AtomicU64::new(0)));
        while let Some((number, watch)) = started.try_next().await? {
            followers.spawn(follow(number, watch, tell.clone(), restarts.clone()));
        }

        let cores_since =
            |(cpu_s, at): (f64, Instant)| (self.cpu_s() - cpu_s) / at.elapsed().as_secs_f64();
        let idle = (self.cpu_s(), Instant::now());
        sleep(length).await;
        let (idle_cores, busy) = (cores_since(idle), (self.cpu_s(), Instant::now()));
        let write = async |turn: u32| {
            sleep_until(busy.1 + Duration::from_secs(1) * turn / WRITES_A_SECOND).await;
            let (number, began) = (rand::random_range(0..count), Instant::now());
            let name = format!("{number}/secret");
            let written = clients[0].put(&name, "value").await?;
            anyhow::Ok((written.version, (number, began)))
        };
        let writes = stream::iter(0..WRITES_A_SECOND * length.as_secs() as u32).map(write);
        let mut unheard: HashMap<_, _> = writes.buffered(256).try_collect().await?;
        let (busy_cores, mut waits) = (cores_since(busy), Vec::new());
        while !unheard.is_empty() {
            let next = timeout(PATIENCE, heard.recv()).await.ok().flatten();
            let (number, version, at) = next.context("a watch has missed a change")??;
            let (meant, began) = unheard
                .remove(&version)
                .context("a change was told twice")?;
            ensure!(
                number == meant,
                "watch {number} was told of another's change"
            );
            waits.push(at - began);
        }
        waits.sort();
        let wait_ms = |percent: usize| 1e3 * waits[waits.len() * percent / 100].as_secs_f64();
        Ok(vec![
            ("bytes_each", (resident_bytes() - bare_bytes) / count as f64),
            ("idle_cores", idle_cores),
            ("busy_cores", busy_cores),
            ("p50_ms", wait_ms(50)),
            ("p99_ms", wait_ms(99)),
            ("restarts", restarts.load(Relaxed) as f64),
        ])
    }
}

async fn follow(
    number: usize,
    mut watch: Watch,
    tell: mpsc::UnboundedSender<Result<Heard>>,
    restarts: Arc<AtomicU64>,
) {
    loop {
        let starts = watch.starts();
        match watch.next().await {
            Ok(next) => {
                for change in next.changes {
                    let _ = tell.send(Ok((number, change.version, Instant::now())));
                }
            }
            Err(error) => return drop(tell.send(Err(error.into()))),
        }
        restarts.fetch_add(watch.starts() - starts, Relaxed);
    }
}
