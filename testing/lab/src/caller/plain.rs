//! A client that knows only the HTTP interface. With several nodes it stays with one near node until that fails,
//! then tries others. With one node it asks once. Its [`ClientKind`] can make it steadier, or have it follow the
//! manual's [`Recipe`].

use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use bytes::Bytes;
use hyper::http::request::Builder;
use hyper::{HeaderMap, Request, header::HeaderName};
use kedge_client::{Code, Condition, Error, Listed, Listing, Secret, Which, Written};
use parking_lot::Mutex;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use rand::seq::IteratorRandom;
use rustls::ClientConfig;
use serde::Deserialize;
use serde_json::json;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::timeout;

use super::{
    http::{Connection, Protocol},
    reply::{Derived, NOT_SENT, Reply},
};
use super::{recipe::Recipe, reply::KeyBody};
use crate::record::ClientKind;
use crate::{instance::Instance, layout::KeyNode};

pub struct Plain {
    tls: Arc<ClientConfig>,
    protocol: Protocol,
    nodes: Arc<[KeyNode]>,
    region: String,
    pub source: Option<IpAddr>,
    /// How long one request may take, retries included.
    pub timeout: Duration,
    pub kind: ClientKind,
    /// Whether it sends `Kedge-Time`.
    pub stamps: bool,
    recipe: Option<Arc<Recipe>>,
    route: Mutex<Route>,
    dials: Semaphore,
}

struct Route {
    node: usize,
    since: Instant,
    idle: Vec<Connection>,
}

/// Beyond the 5 s in which a node must say something.
const TIMEOUT: Duration = Duration::from_secs(6);
/// When there are other nodes to try: above a new connection and a write across regions.
const ATTEMPT_TIMEOUT: Duration = Duration::from_millis(900);
const RETRY_PAUSE: Duration = Duration::from_millis(20);
const NEAR_ATTEMPTS: u32 = 2;
/// How long a client stays in another region before it tries its own again.
const STAY_AWAY: Duration = Duration::from_secs(5);
/// With a handshake for each waiting request, a backlog makes them all time out, which keeps the backlog.
const MAX_DIALS: usize = 2;
/// Connections that outlast an outage.
const MAX_IDLE: usize = 16;

impl Plain {
    pub fn new(
        tls: Arc<ClientConfig>,
        protocol: Protocol,
        nodes: Arc<[KeyNode]>,
        instance: &Instance,
    ) -> Self {
        let route = Route::to(pick(&nodes, Some(&instance.region), None));
        Self {
            tls,
            protocol,
            nodes,
            region: instance.region.clone(),
            source: instance.source,
            timeout: TIMEOUT,
            kind: ClientKind::Plain,
            stamps: false,
            recipe: None,
            route: Mutex::new(route),
            dials: Semaphore::new(MAX_DIALS),
        }
    }

    pub fn of_kind(mut self, kind: ClientKind) -> Self {
        let recipe = || {
            let dial = (self.tls.clone(), self.protocol, self.source);
            Recipe::new(dial, self.nodes.clone(), self.route.lock().node)
        };
        (self.kind, self.recipe) = (kind, (kind == ClientKind::Recipe).then(recipe));
        self.stamps |= self.recipe.is_some();
        self
    }

    /// The same client, with no connection yet.
    pub fn afresh(&self) -> Self {
        Self {
            tls: self.tls.clone(),
            nodes: self.nodes.clone(),
            region: self.region.clone(),
            route: Mutex::new(Route::to(pick(&self.nodes, Some(&self.region), None))),
            dials: Semaphore::new(MAX_DIALS),
            recipe: None,
            ..*self
        }
        .of_kind(self.kind)
    }

    pub async fn derive(&self, path: &str, context: &str) -> Result<Derived, Error> {
        let reply = self
            .post("/v1/derive", json!({"path": path, "context": context}))
            .await?;
        reply.keys(vec![reply.json()?])
    }

    pub async fn derive_batch(&self, requests: &[(String, String)]) -> Result<Derived, Error> {
        #[derive(Deserialize)]
        struct Body {
            keys: Vec<KeyBody>,
        }
        let requests = requests
            .iter()
            .map(|(path, context)| json!({"path": path, "context": context}));
        let body = json!({"requests": requests.collect::<Vec<_>>()});
        let reply = self.post("/v1/derive/batch", body).await?;
        reply.keys(reply.json::<Body>()?.keys)
    }

    pub async fn get(&self, name: &str, which: Which) -> Result<Secret, Error> {
        let query = match which {
            Which::Current => String::new(),
            Which::Previous => "?version=previous".into(),
            Which::Version(version) => format!("?version={version}"),
        };
        let request = Request::get(format!("/v1/secrets/{}{query}", encode(name)));
        let reply = self.call(request, Bytes::new(), Code::Unavailable).await?;
        let etag = reply.response.headers().get("etag");
        let version = etag.and_then(|etag| etag.to_str().ok()?.trim_matches('"').parse().ok());
        Ok(Secret {
            version: version.ok_or_else(|| reply.malformed())?,
            node: reply.node,
            value: reply.response.into_body(),
        })
    }

    /// Puts the value, or deletes if there is none.
    pub async fn write(
        &self,
        name: &str,
        value: Option<Bytes>,
        condition: Condition,
    ) -> Result<Written, Error> {
        #[derive(Deserialize)]
        struct Body {
            version: u64,
        }
        let tags = |versions: &[u64]| {
            let used = versions.iter().filter(|&&version| version != 0);
            used.map(|version| format!("\"{version}\""))
                .collect::<Vec<_>>()
                .join(", ")
        };
        let request = Request::builder()
            .method(if value.is_some() { "PUT" } else { "DELETE" })
            .uri(format!("/v1/secrets/{}", encode(name)))
            .header("idempotency-key", format!("{:x}", rand::random::<u128>()));
        let request = match condition {
            Condition::Always => request,
            Condition::Absent => request.header("if-none-match", "*"),
            Condition::Present => request.header("if-match", "*"),
            Condition::Version(version) => request.header("if-match", tags(&[version])),
            Condition::OneOf(versions) => request.header("if-match", tags(&versions)),
            Condition::NoneOf(versions) => request.header("if-none-match", tags(&versions)),
        };
        let reply = self
            .call(request, value.unwrap_or_default(), Code::OutcomeUnknown)
            .await?;
        Ok(Written {
            added: None,
            parts: Default::default(),
            version: reply.json::<Body>()?.version,
            node: reply.node,
        })
    }

    pub async fn list(
        &self,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Listing, Error> {
        #[derive(Deserialize)]
        struct Body {
            secrets: Vec<Listed>,
            next: Option<String>,
            version: u64,
        }
        let after = after.map_or(String::new(), |after| format!("&after={}", encode(after)));
        let target = format!("/v1/secrets?prefix={}{after}&limit={limit}", encode(prefix));
        let reply = self
            .call(Request::get(target), Bytes::new(), Code::Unavailable)
            .await?;
        let Body {
            secrets,
            next,
            version,
        } = reply.json()?;
        Ok(Listing {
            secrets,
            next,
            version,
            node: reply.node,
        })
    }

    pub async fn status(&self) -> Result<serde_json::Value, Error> {
        self.call(Request::get("/v1/status"), Bytes::new(), Code::Unavailable)
            .await?
            .json()
    }

    async fn post(&self, target: &str, body: serde_json::Value) -> Result<Reply, Error> {
        let request = Request::post(target).header("content-type", "application/json");
        self.call(request, body.to_string().into(), Code::Unavailable)
            .await
    }

    /// `if_lost` is what it means when a request that was sent gets no answer.
    async fn call(&self, request: Builder, body: Bytes, if_lost: Code) -> Result<Reply, Error> {
        let mut request = request.body(body).expect("names are percent-encoded");
        if self.stamps {
            stamp(request.headers_mut());
        }
        let deadline = Instant::now() + self.timeout;
        if let Some(recipe) = &self.recipe {
            return Box::pin(recipe.call(request, deadline.into(), if_lost)).await;
        }
        let alone = self.nodes.len() == 1;
        let (mut uncertain, mut failures) = (None, 0);
        loop {
            let (mut node, mut idle) = self.route();
            let mut dial = None;
            if idle.is_none() {
                let Ok(Ok(turn)) =
                    tokio::time::timeout_at(deadline.into(), self.dials.acquire()).await
                else {
                    let unsent = Error::new(
                        Code::Unavailable,
                        format!("{NOT_SENT}: no connection was free"),
                    );
                    return Err(uncertain.unwrap_or(unsent));
                };
                (node, idle) = self.route();
                dial = idle.is_none().then_some(turn);
            }
            let left = deadline.saturating_duration_since(Instant::now());
            let limit = if alone {
                left
            } else {
                left.min(ATTEMPT_TIMEOUT)
            };
            let (mut sent, mut refuge) = (false, None);
            let attempt = timeout(
                limit,
                self.attempt(node, idle, dial, request.clone(), &mut sent),
            )
            .await;
            let error = match attempt.map_err(anyhow::Error::from).flatten() {
                Ok(reply) if reply.response.status().is_success() => return Ok(reply),
                Ok(reply) => {
                    refuge = reply.linked(&self.nodes).first().copied();
                    reply.error()
                }
                Err(cause) => {
                    let (code, fate) = match sent {
                        true => (if_lost, "no answer"),
                        false => (Code::Unavailable, NOT_SENT),
                    };
                    let address = &self.nodes[node].site.address;
                    Error::new(code, format!("{address}: {fate}: {cause:#}"))
                }
            };
            match error.code {
                Code::OutcomeUnknown => uncertain = Some(error.clone()),
                Code::Unavailable | Code::Overloaded => {}
                _ => return Err(error),
            }
            failures += 1;
            self.leave(node, failures, refuge);
            let pause = RETRY_PAUSE * (failures - 1);
            if alone || Instant::now() + pause >= deadline {
                return Err(uncertain.unwrap_or(error));
            }
            tokio::time::sleep(pause).await;
        }
    }

    async fn attempt(
        &self,
        node: usize,
        mut idle: Option<Connection>,
        dial: Option<SemaphorePermit<'_>>,
        request: Request<Bytes>,
        sent: &mut bool,
    ) -> anyhow::Result<Reply> {
        let KeyNode { id, site } = &self.nodes[node];
        if let Some(connection) = &mut idle
            && !connection.ready().await
        {
            idle = None;
        }
        let mut connection = match idle {
            Some(connection) => connection,
            // Boxed, so that the handshake's state does not make every request's future large.
            None => {
                Box::pin(Connection::open(
                    self.tls.clone(),
                    self.protocol,
                    self.source,
                    &site.address,
                ))
                .await?
            }
        };
        drop(dial);
        *sent = true;
        let response = connection.send(&site.address, request).await?;
        let mut route = self.route.lock();
        if route.node == node && route.idle.len() < MAX_IDLE {
            route.idle.push(connection);
        }
        Ok(Reply {
            response,
            node: *id,
        })
    }

    fn route(&self) -> (usize, Option<Connection>) {
        let mut route = self.route.lock();
        let is_away = self.nodes[route.node].site.region != self.region;
        if is_away && self.kind != ClientKind::Steady && route.since.elapsed() > STAY_AWAY {
            *route = Route::to(pick(&self.nodes, Some(&self.region), None));
        }
        (route.node, route.idle.pop())
    }

    /// `refuge` is the node that the failed one named first.
    fn leave(&self, failed: usize, failures: u32, refuge: Option<usize>) {
        let mut route = self.route.lock();
        if route.node == failed {
            let region = (failures < NEAR_ATTEMPTS).then_some(self.region.as_str());
            let refuge = refuge.filter(|_| self.kind == ClientKind::Steady && region.is_none());
            *route = Route::to(refuge.unwrap_or_else(|| pick(&self.nodes, region, Some(failed))));
        }
    }
}

impl Route {
    fn to(node: usize) -> Self {
        Self {
            node,
            since: Instant::now(),
            idle: Vec::new(),
        }
    }
}

pub fn stamp(headers: &mut HeaderMap) {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    headers.insert(HeaderName::from_static("kedge-time"), now.as_secs().into());
}

/// A random node, in `region` and other than `failed` where there is such a one.
fn pick(nodes: &[KeyNode], region: Option<&str>, failed: Option<usize>) -> usize {
    let others = || (0..nodes.len()).filter(|&node| Some(node) != failed);
    let near = others().filter(|&node| Some(nodes[node].site.region.as_str()) == region);
    let rng = &mut rand::rng();
    near.choose(rng)
        .or_else(|| others().choose(rng))
        .unwrap_or(0)
}

fn encode(text: &str) -> impl std::fmt::Display {
    utf8_percent_encode(text, NON_ALPHANUMERIC)
}
