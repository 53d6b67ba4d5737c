//! The connections that a plain client keeps, by node.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use hyper::Request;
use parking_lot::Mutex;
use rustls::ClientConfig;
use tokio::{sync::Semaphore, time::Instant};

use super::{
    http::{Connection, Protocol},
    reply::Reply,
};
use crate::layout::KeyNode;

/// To each node, over HTTP/1.1.
const MAX_IDLE: usize = 16;
/// With a handshake for each waiting request, an overload would keep itself going.
const MAX_DIALS: usize = 2;

pub(super) const DERIVE: &str = "/v1/derive";

pub(super) type Dial = (Arc<ClientConfig>, Protocol, Option<IpAddr>);

pub(super) struct Pools {
    pub nodes: Arc<[KeyNode]>,
    dial: Dial,
    /// By position in `nodes`.
    pools: Mutex<BTreeMap<usize, Pool>>,
}

struct Pool {
    idle: Vec<Connection>,
    /// Over HTTP/1.1, one is kept for derives, since a lease is its connection's.
    for_derives: Option<Connection>,
    dials: Arc<Semaphore>,
    /// When the node last finished a handshake or an answer.
    heard: Option<Instant>,
}

impl Pools {
    pub fn new(dial: Dial, nodes: Arc<[KeyNode]>) -> Self {
        let pools = Mutex::default();
        Self { nodes, dial, pools }
    }

    pub fn has_heard(&self, node: usize, since: Instant) -> bool {
        self.with(node, |pool| pool.heard >= Some(since))
    }

    pub async fn ask(&self, node: usize, request: Request<Bytes>) -> Result<Reply> {
        let KeyNode { id, site } = &self.nodes[node];
        let is_derive = request.uri().path() == DERIVE;
        let mut connection = match self.take(node, is_derive).await {
            Some(idle) => idle,
            None => Box::pin(self.open(node)).await?,
        };
        let response = connection.send(&site.address, request).await?;
        let mut unshared = (self.dial.1 == Protocol::Http1).then_some(connection);
        self.with(node, |pool| {
            if is_derive && pool.for_derives.is_none() {
                pool.for_derives = unshared.take();
            }
        });
        self.hear(node, unshared);
        Ok(Reply {
            response,
            node: *id,
        })
    }

    async fn take(&self, node: usize, is_derive: bool) -> Option<Connection> {
        let take = |pool: &mut Pool| {
            let leased = pool.for_derives.take_if(|_| is_derive);
            leased.or_else(|| pool.idle.last()?.share().or_else(|| pool.idle.pop()))
        };
        let mut idle = self.with(node, take)?;
        if idle.ready().await {
            return Some(idle);
        }
        self.with(node, |pool| pool.idle.clear());
        None
    }

    async fn open(&self, node: usize) -> Result<Connection> {
        let _turn = self
            .with(node, |pool| pool.dials.clone())
            .acquire_owned()
            .await?;
        if let Some(idle) = self.take(node, false).await {
            return Ok(idle);
        }
        let ((tls, protocol, source), site) = (self.dial.clone(), &self.nodes[node].site);
        let connection = Connection::open(tls, protocol, source, &site.address).await?;
        self.hear(node, connection.share());
        Ok(connection)
    }

    fn hear(&self, node: usize, idle: Option<Connection>) {
        self.with(node, |pool| {
            pool.heard = Some(Instant::now());
            pool.idle
                .extend(idle.filter(|_| pool.idle.len() < MAX_IDLE));
        })
    }

    fn with<T>(&self, node: usize, change: impl FnOnce(&mut Pool) -> T) -> T {
        let dials = match self.dial.1 {
            Protocol::Http1 => MAX_DIALS,
            Protocol::Http2 => 1,
        };
        let new = || Pool {
            idle: Vec::new(),
            for_derives: None,
            dials: Semaphore::new(dials).into(),
            heard: None,
        };
        change(self.pools.lock().entry(node).or_insert_with(new))
    }
}
