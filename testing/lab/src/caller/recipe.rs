//! A plain client's choice of node, by the recipe in `docs/api.md`, whose steps the comments number.

use std::net::IpAddr;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use futures_util::future::select_ok;
use hyper::{Request, Response, header::LINK};
use kedge_client::{Code, Error};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use rustls::ClientConfig;
use tokio::time::{sleep, timeout};

use super::{
    http::{Connection, Protocol},
    reply::{NOT_SENT, Reply},
};
use crate::layout::KeyNode;

const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(1);
const REST_FACTOR: u32 = 10;
const ROUND_PAUSE: Duration = Duration::from_millis(50);
const FIRST_UPKEEP: Duration = Duration::from_secs(1);
const UPKEEP: Duration = Duration::from_secs(50);
/// To the standby, over HTTP/1.1.
const STANDBY_CONNECTIONS: usize = 3;
const MAX_IDLE: usize = 16;

pub(super) type Dial = (Arc<ClientConfig>, Protocol, Option<IpAddr>);

pub(super) struct Recipe {
    dial: Dial,
    nodes: Arc<[KeyNode]>,
    /// Home, the standby, and then the rest.
    order: Mutex<Vec<Peer>>,
}

struct Peer {
    node: usize,
    idle: Vec<Connection>,
    rests_until: Instant,
}

impl Recipe {
    pub fn new(dial: Dial, nodes: Arc<[KeyNode]>, home: usize) -> Arc<Self> {
        let mut order: Vec<_> = (0..nodes.len()).collect();
        order.shuffle(&mut rand::rng());
        order.sort_by_key(|&node| {
            (
                node != home,
                nodes[node].site.region != nodes[home].site.region,
            )
        });
        let peer = |node| Peer {
            node,
            idle: Vec::new(),
            rests_until: Instant::now(),
        };
        let order = Mutex::new(order.into_iter().map(peer).collect());
        let recipe = Arc::new(Self { dial, nodes, order });
        tokio::spawn(keep_standby(Arc::downgrade(&recipe)));
        recipe
    }

    pub async fn call(
        &self,
        request: Request<Bytes>,
        deadline: Instant,
        if_lost: Code,
    ) -> Result<Reply, Error> {
        let (mut tried, mut trouble) = (Vec::new(), Error::new(Code::Unavailable, NOT_SENT));
        while let Some(left) = deadline.checked_duration_since(Instant::now()) {
            let Some(node) = self.next(&tried) else {
                tried.clear();
                sleep(ROUND_PAUSE).await;
                continue;
            };
            tried.push(node);
            let began = Instant::now();
            let asked = timeout(left.min(ATTEMPT_TIMEOUT), self.ask(node, request.clone())).await;
            let error = match asked.map_err(anyhow::Error::from).flatten() {
                Ok(response) => match (Reply {
                    response,
                    node: self.nodes[node].id,
                }) {
                    reply if reply.response.status().is_success() => return Ok(reply),
                    reply => reply.error(),
                },
                Err(cause) => Error::new(if_lost, format!("no answer: {cause:#}")),
            };
            if !matches!(
                error.code,
                Code::Unavailable | Code::Overloaded | Code::OutcomeUnknown
            ) {
                return Err(error);
            }
            // Step 3.
            let rest = error.retry_after().unwrap_or(began.elapsed() * REST_FACTOR);
            self.with(node, |peer| peer.rests_until = Instant::now() + rest);
            if trouble.code != Code::OutcomeUnknown {
                trouble = error;
            }
        }
        Err(trouble)
    }

    /// Step 2. A node that rests comes last.
    fn next(&self, tried: &[usize]) -> Option<usize> {
        let (order, now) = (self.order.lock(), Instant::now());
        let untried = order.iter().filter(|peer| !tried.contains(&peer.node));
        Some(untried.min_by_key(|peer| peer.rests_until.max(now))?.node)
    }

    async fn ask(&self, node: usize, request: Request<Bytes>) -> Result<Response<Bytes>> {
        let take = |peer: &mut Peer| peer.idle.last()?.share().or_else(|| peer.idle.pop());
        let mut connection = loop {
            let Some(mut idle) = self.with(node, take) else {
                break self.open(node).await?;
            };
            if idle.ready().await {
                break idle;
            }
            self.with(node, |peer| peer.idle.clear());
        };
        let response = connection
            .send(&self.nodes[node].site.address, request)
            .await?;
        let is_shared = self.dial.1 == Protocol::Http2;
        self.with(node, |peer| {
            if peer.idle.len() < if is_shared { 1 } else { MAX_IDLE } {
                peer.idle.push(connection);
            }
        });
        Ok(response)
    }

    async fn open(&self, node: usize) -> Result<Connection> {
        let (tls, protocol, source) = self.dial.clone();
        Connection::open(tls, protocol, source, &self.nodes[node].site.address).await
    }

    async fn status(&self, node: usize) -> Result<Response<Bytes>> {
        let request = Request::get("/v1/status").body(Bytes::new())?;
        timeout(ATTEMPT_TIMEOUT, self.ask(node, request)).await?
    }

    /// Step 1.
    async fn choose_standby(&self) -> Result<usize> {
        let home = self.order.lock()[0].node;
        let status = self.status(home).await?;
        let links = status
            .headers()
            .get(LINK)
            .map_or(Ok(""), |it| it.to_str())?;
        let is_linked =
            |node: &usize| links.contains(&format!("<https://{}>", self.nodes[*node].site.address));
        let ask = |node| Box::pin(async move { self.status(node).await.map(|_| node) });
        let asked: Vec<_> = (0..self.nodes.len()).filter(is_linked).map(ask).collect();
        anyhow::ensure!(!asked.is_empty(), "it names no other node");
        let (standby, _) = select_ok(asked).await?;
        self.order
            .lock()
            .sort_by_key(|peer| (peer.node != home, peer.node != standby));
        Ok(standby)
    }

    fn with<T>(&self, node: usize, change: impl FnOnce(&mut Peer) -> T) -> T {
        let mut order = self.order.lock();
        change(
            order
                .iter_mut()
                .find(|peer| peer.node == node)
                .expect("every node is a peer"),
        )
    }
}

async fn keep_standby(recipe: Weak<Recipe>) -> Option<()> {
    let (mut standby, mut pause) = (None, FIRST_UPKEEP);
    loop {
        sleep(pause.mul_f64(rand::random_range(1.0..1.2))).await;
        let recipe = recipe.upgrade()?;
        if standby.is_none() {
            standby = recipe.choose_standby().await.ok();
        }
        if let Some(node) = standby {
            let asked = (0..STANDBY_CONNECTIONS).map(|_| recipe.status(node));
            standby = futures_util::future::try_join_all(asked)
                .await
                .ok()
                .and(standby);
        }
        pause = if standby.is_some() {
            UPKEEP
        } else {
            UPKEEP / 10
        };
    }
}
