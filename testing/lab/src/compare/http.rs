//! Derives over HTTP. Kedge, Vault and the bare server all get their load from this one client.

use std::net::IpAddr;
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use base64::{Engine, prelude::BASE64_STANDARD};
use bytes::Bytes;
use hyper::{HeaderMap, Method, Request, StatusCode, Uri};
use rustls::ClientConfig;

use super::table::Work;
use crate::bench::operation::Derives;
use crate::bench::{
    loops::{self, Figures, Loops},
    operation::Shape,
};
use crate::caller::{Connection, Protocol, stamp};

/// Requests that are ready to send.
pub struct Script {
    target: Uri,
    headers: HeaderMap,
    /// Each body, and the key in base64 that its answer must hold.
    calls: Vec<(Bytes, String)>,
}

/// Where one client connects, and as whom.
#[derive(Clone)]
pub struct Dial {
    pub tls: Arc<ClientConfig>,
    pub protocol: Protocol,
    pub source: Option<IpAddr>,
    pub address: String,
}

pub struct Lane {
    script: Arc<Script>,
    next: usize,
    connection: Connection,
    host: String,
    /// For a new connection before each request.
    redial: Option<Dial>,
    /// Adds the headers that differ between requests.
    mark: fn(&mut HeaderMap),
}

/// `dial` is given a client's number.
pub fn measure(
    loops: &Loops,
    work: Work,
    shape: Shape,
    script: &Arc<Script>,
    dial: impl Fn(usize, Protocol) -> Result<Dial> + Sync,
    cpu_s: impl Fn() -> f64,
) -> Result<Figures> {
    let (protocol, redials) = match work {
        Work::Http(protocol) | Work::Stamped(protocol) | Work::Traced(protocol) => {
            (protocol, false)
        }
        Work::Connect => (Protocol::Http1, true),
        _ => bail!("{work:?} is no work for an HTTP client"),
    };
    let connect = async |client| {
        let dial = dial(client, protocol)?;
        let first = dial.open().await?;
        let mut connections: Vec<_> = (1..shape.in_flight).map_while(|_| first.share()).collect();
        connections.push(first);
        let lane = |connection| Lane {
            redial: redials.then(|| dial.clone()),
            mark: match work {
                Work::Stamped(_) => stamp,
                Work::Traced(_) => trace,
                _ => |_| (),
            },
            ..Lane::new(script, connection, &dial.address)
        };
        Ok(connections.into_iter().map(lane).collect())
    };
    loops.measure(shape.clients, connect, cpu_s)
}

fn trace(headers: &mut HeaderMap) {
    let (trace, span): (u128, u64) = rand::random();
    let parent = format!("00-{trace:032x}-{span:016x}-01").try_into();
    headers.insert("traceparent", parent.expect("it is printable"));
}

impl Script {
    /// Kedge's interface.
    pub fn native(derives: &Derives) -> Arc<Self> {
        let body =
            |path: &str, context: &str| serde_json::json!({"path": path, "context": context});
        Self::new("/v1/derive", HeaderMap::new(), derives, body)
    }

    pub fn new(
        target: &'static str,
        headers: HeaderMap,
        derives: &Derives,
        body: impl Fn(&str, &str) -> serde_json::Value,
    ) -> Arc<Self> {
        let calls = derives.iter().map(|((path, context), key)| {
            (
                body(path, context).to_string().into(),
                BASE64_STANDARD.encode(key),
            )
        });
        Arc::new(Self {
            target: Uri::from_static(target),
            headers,
            calls: calls.collect(),
        })
    }
}

impl Dial {
    pub async fn open(&self) -> Result<Connection> {
        Connection::open(self.tls.clone(), self.protocol, self.source, &self.address).await
    }
}

impl Lane {
    pub fn new(script: &Arc<Script>, connection: Connection, host: &str) -> Self {
        Self {
            next: rand::random_range(0..script.calls.len()),
            script: script.clone(),
            connection,
            host: host.into(),
            redial: None,
            mark: |_| (),
        }
    }
}

impl loops::Lane for Lane {
    async fn perform(&mut self) -> Result<bool> {
        if let Some(dial) = &self.redial {
            self.connection = Box::pin(dial.open()).await?;
        }
        self.next = (self.next + 1) % self.script.calls.len();
        let (body, key) = &self.script.calls[self.next];
        let mut request = Request::new(body.clone());
        *request.method_mut() = Method::POST;
        *request.uri_mut() = self.script.target.clone();
        *request.headers_mut() = self.script.headers.clone();
        (self.mark)(request.headers_mut());
        ensure!(
            self.connection.ready().await,
            "the server closed a connection"
        );
        let response = self.connection.send(&self.host, request).await?;
        let text = str::from_utf8(response.body())?;
        match response.status() {
            StatusCode::OK if text.contains(key) => Ok(true),
            StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE => Ok(false),
            status => bail!("a wrong answer with status {status}: {text}"),
        }
    }
}
