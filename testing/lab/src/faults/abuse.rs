//! One app that overuses something which all apps share, as fast as it can and whatever it is told.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use hyper::{Request, StatusCode};
use kedge_client::{Client, DeriveRequest};
use kedge_core::query::Values;
use parking_lot::Mutex;
use rustls::ClientConfig;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::runtime::Runtime;
use tokio::time::{MissedTickBehavior, interval, sleep};

use crate::caller::{self, Connection, Protocol};
use crate::cluster::{Cluster, Id};
use crate::layout::Operator;
use crate::value;
use crate::workload::Abuse;

/// It has the quotas and limits of a new app.
pub const APP: &str = "greedy";

/// Abuses until it is stopped.
pub struct Abuser {
    runtime: Runtime,
    outcomes: Outcomes,
}

/// How often each thing happened.
type Outcomes = Arc<Mutex<BTreeMap<String, u64>>>;

/// One connection, and the requests on it.
struct Lane {
    abuse: Abuse,
    address: String,
    source: Option<std::net::IpAddr>,
    /// For HTTP/1.1 and HTTP/2.
    tls: [Arc<ClientConfig>; 2],
    /// Of a batch. Thousands of streams must not each make their own.
    body: Bytes,
    outcomes: Outcomes,
}

static LARGE: LazyLock<Bytes> = LazyLock::new(|| vec![b'v'; value::MAX_BYTES as usize].into());

const STREAMS: usize = 64;
const INSTANCES: usize = 32;
const REDIAL_PAUSE: Duration = Duration::from_millis(50);
const LARGE_BODY_BYTES: usize = 8_000_000;
const ORDERS_PER_S: u32 = 20;
const POLICY_CHANGE_EVERY: Duration = Duration::from_secs(15);
const CREATE_KEY: &str = r#"{"action":"create","kind":"p256"}"#;
/// As much as a library client asks without leaving its datagrams for a stream.
const DATAGRAM_PACE: (usize, Duration) = (200, Duration::from_millis(25));

impl Abuser {
    /// `amount` is connections, or for revocations the instances in each second or in the one order.
    pub fn start(cluster: &Cluster, abuse: Abuse, amount: usize, nodes: &[Id]) -> Result<Self> {
        let abuser = Self {
            runtime: Runtime::new()?,
            outcomes: Outcomes::default(),
        };
        let _entered = abuser.runtime.enter();
        let (operator, outcomes) = (cluster.operator.clone(), abuser.outcomes.clone());
        let instances = (0..INSTANCES)
            .map(|number| cluster.instance(APP, number as u32, cluster[nodes[0]].region));
        let instances = instances.collect::<Result<Vec<_>>>()?;
        match abuse {
            Abuse::Revocations => _ = tokio::spawn(keep_revoking(operator, amount, outcomes)),
            Abuse::BulkRevocation => _ = tokio::spawn(revoke(operator, amount, outcomes)),
            Abuse::PolicyChanges => {
                _ = tokio::spawn(keep_administering(operator, amount, outcomes))
            }
            Abuse::Derives | Abuse::Datagrams | Abuse::Rollbacks => {
                for instance in instances.iter().cycle().take(amount) {
                    let client = Client::new(cluster.access.library(instance)?);
                    let streams = if abuse == Abuse::Datagrams {
                        1
                    } else {
                        STREAMS
                    };
                    for _ in 0..streams {
                        tokio::spawn(keep_calling(client.clone(), abuse, outcomes.clone()));
                    }
                }
            }
            _ => {
                let tls = instances.iter().map(|it| {
                    let [http1, http2] = [Protocol::Http1, Protocol::Http2]
                        .map(|protocol| cluster.access.tls(it, protocol));
                    Ok(([http1?, http2?], it.source))
                });
                let tls = tls.collect::<Result<Vec<_>>>()?;
                let body = Bytes::from(match abuse {
                    Abuse::Signatures | Abuse::AuditRecords => uses(abuse),
                    _ => batch(),
                });
                for (&node, (tls, source)) in
                    nodes.iter().cycle().zip(tls.iter().cycle()).take(amount)
                {
                    tokio::spawn(
                        Arc::new(Lane {
                            abuse,
                            address: cluster.key_node(node)?.site.address.clone(),
                            source: *source,
                            tls: tls.clone(),
                            body: body.clone(),
                            outcomes: outcomes.clone(),
                        })
                        .run(),
                    );
                }
            }
        }
        drop(_entered);
        Ok(abuser)
    }

    /// Closes its connections, and says what it got.
    pub fn stop(self) -> String {
        self.runtime.shutdown_background();
        let outcomes = self.outcomes.lock();
        let counts = outcomes
            .iter()
            .map(|(what, count)| format!("{count} × {what}"));
        counts.collect::<Vec<_>>().join(", ")
    }
}

impl Lane {
    async fn run(self: Arc<Self>) {
        loop {
            if self.connect_and_abuse().await.is_err() {
                count(&self.outcomes, "closed");
                sleep(REDIAL_PAUSE).await;
            }
        }
    }

    async fn connect_and_abuse(self: &Arc<Self>) -> Result<()> {
        if self.abuse == Abuse::SilentConnections {
            let mut stream = TcpStream::connect(&self.address).await?;
            count(&self.outcomes, "connected");
            return Ok(stream.read_u8().await.map(drop)?);
        }
        let is_raw = matches!(
            self.abuse,
            Abuse::Handshakes | Abuse::Connections | Abuse::SlowReaders | Abuse::SlowWriters
        );
        let tls = self.tls[usize::from(!is_raw)].clone();
        let mut stream = caller::dial(tls, self.source, &self.address).await?;
        count(&self.outcomes, "connected");
        match self.abuse {
            Abuse::Handshakes => return Ok(()),
            Abuse::Connections => {}
            Abuse::SlowWriters => {
                stream
                    .write_all(batch_head(LARGE_BODY_BYTES).as_bytes())
                    .await?;
                stream.write_all(&vec![b' '; LARGE_BODY_BYTES / 8]).await?;
                loop {
                    stream.write_all(b" ").await?;
                    stream.flush().await?;
                    sleep(REDIAL_PAUSE).await;
                }
            }
            Abuse::SlowReaders => {
                let body = batch();
                stream
                    .write_all((batch_head(body.len()) + &body).repeat(4).as_bytes())
                    .await?;
                stream.flush().await?;
            }
            _ => {
                let connection = Connection::over(stream, Protocol::Http2).await?;
                let mut streams = tokio::task::JoinSet::new();
                for number in 0..STREAMS {
                    streams.spawn(
                        self.clone()
                            .keep_asking(connection.share().context("it is HTTP/2")?, number),
                    );
                }
                return streams.join_next().await.context("there are streams")??;
            }
        }
        std::future::pending().await
    }

    async fn keep_asking(self: Arc<Self>, mut connection: Connection, stream: usize) -> Result<()> {
        let (body, large) = (&self.body, &*LARGE);
        let mut has_written = stream > 0;
        loop {
            let (name, small) = (rand::random::<u64>(), large.slice(..100));
            let put = |query: &str| Request::put(format!("/v1/secrets/n{name:x}{query}"));
            let get = |target: &str| Request::get(target).body(Bytes::new());
            let request = match self.abuse {
                Abuse::Batches => Request::post("/v1/derive/batch").body(body.clone()),
                Abuse::Reads if !has_written => {
                    Request::put("/v1/secrets/large").body(large.clone())
                }
                Abuse::Reads => get("/v1/secrets/large"),
                Abuse::Malformed => Request::post("/v1/derive").body(small),
                Abuse::MissingNames => get(&format!("/v1/secrets/{name:0512}")),
                Abuse::Lists => get("/v1/secrets"),
                // A watch never ends, so the first stream makes the changes that the others follow.
                Abuse::Watches if stream > 0 => get("/v1/watch"),
                Abuse::Expiries => put("?ttl=1").body(small),
                Abuse::Signatures if !has_written => change_key("signer", CREATE_KEY),
                Abuse::Signatures | Abuse::AuditRecords => {
                    Request::post("/v1/use/batch").body(body.clone())
                }
                Abuse::KeyChanges => {
                    let change = if name % 8 == 0 {
                        CREATE_KEY
                    } else {
                        r#"{"action":"rotate"}"#
                    };
                    change_key(&format!("k{}", name % 1001), change)
                }
                Abuse::Repeats => Request::put(format!("/v1/secrets/r{}", name % 1000))
                    .header("idempotency-key", name % 1000)
                    .body(small),
                Abuse::LargeWrites => put("").body(large.clone()),
                _ => put("").header("idempotency-key", name).body(small),
            };
            let status = connection.send(&self.address, request?).await?.status();
            has_written |= status.is_success() || status == StatusCode::PRECONDITION_FAILED;
            count(&self.outcomes, status.as_str());
        }
    }
}

async fn keep_calling(client: Client, abuse: Abuse, outcomes: Outcomes) {
    loop {
        let result = match abuse {
            Abuse::Datagrams => {
                sleep(DATAGRAM_PACE.1).await;
                let request = DeriveRequest {
                    path: "any",
                    context: "",
                    length: caller::KEY_BYTES,
                    generation: 0,
                };
                let batch = vec![request; DATAGRAM_PACE.0];
                client.derive_batch(&batch).await.map(drop)
            }
            // What `kedge rollback` does for each secret.
            Abuse::Rollbacks => {
                let name = format!("h{}", rand::random::<u8>());
                match client.history(&name, Values::All).await {
                    Ok(_) => client.put(&name, vec![b'v'; 4096]).await.map(drop),
                    Err(error) => Err(error),
                }
            }
            _ => client.derive("any", "", caller::KEY_BYTES).await.map(drop),
        };
        match result {
            Ok(()) => count(&outcomes, "answered"),
            Err(error) => count(&outcomes, &format!("{:?}", error.code)),
        }
        tokio::task::coop::consume_budget().await;
    }
}

async fn keep_revoking(operator: Operator, per_s: usize, outcomes: Outcomes) {
    let mut pace = interval(Duration::from_secs(1) / ORDERS_PER_S);
    pace.set_missed_tick_behavior(MissedTickBehavior::Burst);
    loop {
        pace.tick().await;
        tokio::spawn(revoke(
            operator.clone(),
            per_s.div_ceil(ORDERS_PER_S as usize),
            outcomes.clone(),
        ));
    }
}

async fn keep_administering(operator: Operator, instances: usize, outcomes: Outcomes) {
    let mut pace = interval(POLICY_CHANGE_EVERY);
    pace.set_missed_tick_behavior(MissedTickBehavior::Delay);
    for round in 1.. {
        pace.tick().await;
        let (operator, outcomes) = (operator.clone(), outcomes.clone());
        let administer = move || match crate::platform::administer(&operator, round, instances) {
            Ok(()) => count(
                &outcomes,
                &format!("policy changed and {instances} revoked"),
            ),
            Err(error) => count(&outcomes, &error.to_string()),
        };
        let _ = tokio::task::spawn_blocking(administer).await;
    }
}

async fn revoke(operator: Operator, instances: usize, outcomes: Outcomes) {
    let order = async {
        let list = tempfile::NamedTempFile::new()?;
        let names = (0..instances).map(|_| format!("lost-{:x}\n", rand::random::<u64>()));
        std::fs::write(&list, names.collect::<String>())?;
        let mut command = operator.command(["app", "revoke", APP, "--from-file"]);
        command.arg(list.path());
        let output = tokio::process::Command::from(command)
            .kill_on_drop(true)
            .output()
            .await?;
        ensure!(
            output.status.success(),
            "{}",
            String::from_utf8_lossy(&output.stderr).trim()
        );
        Ok(format!("{instances} revoked"))
    };
    count(
        &outcomes,
        &order.await.unwrap_or_else(|error| error.to_string()),
    );
}

fn batch_head(bytes: usize) -> String {
    format!("POST /v1/derive/batch HTTP/1.1\r\nhost: a\r\ncontent-length: {bytes}\r\n\r\n")
}

/// The largest that is allowed.
fn batch() -> String {
    let requests = vec![r#"{"path":"a","length":1024}"#; 1000];
    format!(r#"{{"requests":[{}]}}"#, requests.join(","))
}

/// The most signatures in one request, or else the most records for the audit trail.
fn uses(abuse: Abuse) -> String {
    let uses = (0..1000).map(|number| match abuse {
        Abuse::Signatures => r#"{"op":"sign","key":"signer","data":"AA=="}"#.into(),
        _ => format!(r#"{{"op":"sign","key":"{number:0200}","data":"AA=="}}"#),
    });
    format!(r#"{{"requests":[{}]}}"#, Vec::from_iter(uses).join(","))
}

fn change_key(name: &str, change: &'static str) -> hyper::http::Result<Request<Bytes>> {
    Request::post(format!("/v1/keys/{name}")).body(change.into())
}

fn count(outcomes: &Outcomes, what: &str) {
    *outcomes.lock().entry(what.into()).or_default() += 1;
}
