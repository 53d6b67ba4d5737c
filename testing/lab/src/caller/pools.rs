//! The connections that a plain client keeps, by node.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use hyper::Request;
use parking_lot::Mutex;
use rustls::ClientConfig;

use super::{
    http::{Connection, Protocol},
    reply::Reply,
};
use crate::layout::KeyNode;

/// To each node, over HTTP/1.1.
const MAX_IDLE: usize = 16;

pub(super) type Dial = (Arc<ClientConfig>, Protocol, Option<IpAddr>);

pub(super) struct Pools {
    pub nodes: Arc<[KeyNode]>,
    dial: Dial,
    /// By position in `nodes`. The last one used goes first, since it is the likeliest to have a lease.
    idle: Mutex<BTreeMap<usize, Vec<Connection>>>,
}

impl Pools {
    pub fn new(dial: Dial, nodes: Arc<[KeyNode]>) -> Self {
        let idle = Mutex::default();
        Self { nodes, dial, idle }
    }

    pub async fn ask(&self, node: usize, request: Request<Bytes>) -> Result<Reply> {
        let ((tls, protocol, source), KeyNode { id, site }) = (&self.dial, &self.nodes[node]);
        let take = |idle: &mut Vec<Connection>| idle.last()?.share().or_else(|| idle.pop());
        let mut connection = loop {
            let Some(mut idle) = self.with(node, take) else {
                break Box::pin(Connection::open(
                    tls.clone(),
                    *protocol,
                    *source,
                    &site.address,
                ))
                .await?;
            };
            if idle.ready().await {
                break idle;
            }
            self.with(node, Vec::clear);
        };
        let keep = |connection, most| {
            self.with(node, |idle| {
                idle.extend((idle.len() < most).then_some(connection))
            })
        };
        connection
            .share()
            .into_iter()
            .for_each(|shared| keep(shared, 1));
        let response = connection.send(&site.address, request).await?;
        if *protocol == Protocol::Http1 {
            keep(connection, MAX_IDLE);
        }
        Ok(Reply {
            response,
            node: *id,
        })
    }

    fn with<T>(&self, node: usize, change: impl FnOnce(&mut Vec<Connection>) -> T) -> T {
        change(self.idle.lock().entry(node).or_default())
    }
}
