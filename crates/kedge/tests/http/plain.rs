//! A plain client that keeps one connection, so that tests can see what happens to it.

use std::{
    collections::BTreeMap,
    io,
    path::Path,
    sync::{Arc, LazyLock},
};

use bytes::Bytes;
use http_body_util::{BodyExt as _, Full};
use hyper::{
    HeaderMap, Request,
    body::Incoming,
    client::conn::{http1, http2},
};
use hyper_util::rt::{TokioExecutor, TokioIo};
use kedge_core::{
    frames::{self, Reply, ReplyFrame, RequestFrame},
    hello::Hello,
};
use rustls::{
    ClientConfig, RootCertStore,
    pki_types::{CertificateDer, PrivateKeyDer, ServerName, pem::PemObject as _},
};
use serde_json::{Value, json};
use tokio::{
    io::{AsyncReadExt as _, AsyncWriteExt as _},
    net::{TcpStream, UnixStream},
    runtime::Runtime,
    time::timeout,
};
use tokio_rustls::{TlsConnector, client::TlsStream};

use crate::{
    common::{self, Cluster, PATIENCE},
    http::openapi,
};

pub const HTTP_1: &str = "http/1.1";
pub const HTTP_2: &str = "h2";

pub type Headers<'a> = &'a [(&'a str, &'a str)];

pub struct Plain {
    sender: Sender,
    url: String,
}

enum Sender {
    One(http1::SendRequest<Full<Bytes>>),
    Two(http2::SendRequest<Full<Bytes>>),
}

#[derive(Debug)]
pub struct Answer {
    pub status: u16,
    pub headers: HeaderMap,
    pub body: Bytes,
}

pub struct Events {
    body: Incoming,
    text: Vec<u8>,
}

pub fn block_on<T>(future: impl Future<Output = T>) -> T {
    static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
        tokio::runtime::Builder::new_multi_thread()
            .worker_threads(2)
            .enable_all()
            .build()
            .unwrap()
    });
    RUNTIME
        .block_on(async { timeout(PATIENCE, future).await })
        .expect("the node should answer or hang up")
}

pub fn tls_config(cluster: &Cluster, pem: Option<&Path>, protocol: &str) -> Arc<ClientConfig> {
    let mut roots = RootCertStore::empty();
    roots
        .add(CertificateDer::from_pem_file(&cluster.manifest.ca).unwrap())
        .unwrap();
    let builder = ClientConfig::builder_with_provider(Arc::new(
        rustls::crypto::aws_lc_rs::default_provider(),
    ))
    .with_safe_default_protocol_versions()
    .unwrap()
    .with_root_certificates(roots);
    let mut config = match pem {
        Some(pem) => {
            let chain = CertificateDer::pem_file_iter(pem)
                .unwrap()
                .map(Result::unwrap)
                .collect();
            builder
                .with_client_auth_cert(chain, PrivateKeyDer::from_pem_file(pem).unwrap())
                .unwrap()
        }
        None => builder.with_no_client_auth(),
    };
    config.alpn_protocols = vec![protocol.into()];
    Arc::new(config)
}

pub fn address(cluster: &Cluster, node: usize) -> &str {
    cluster.manifest.nodes[node]
        .url
        .trim_start_matches("https://")
}

pub fn handshake(address: &str, config: Arc<ClientConfig>) -> io::Result<TlsStream<TcpStream>> {
    block_on(async {
        let stream = TcpStream::connect(address).await?;
        stream.set_nodelay(true)?;
        let name = ServerName::from(stream.peer_addr()?.ip());
        TlsConnector::from(config).connect(name, stream).await
    })
}

/// A TLS connection of the app `demo`, on which to write anything.
pub fn raw(cluster: &Cluster, protocol: &str) -> TlsStream<TcpStream> {
    let config = tls_config(cluster, Some(&cluster.manifest.apps["demo"].pem), protocol);
    handshake(address(cluster, 0), config).unwrap()
}

/// The same, for frames, and with no hints among them.
pub fn framed(cluster: &Cluster) -> TlsStream<TcpStream> {
    let config = tls_config(cluster, Some(&cluster.manifest.apps["demo"].pem), "");
    let mut config = Arc::unwrap_or_clone(config);
    config.alpn_protocols = Hello::without_hints().protocols();
    handshake(address(cluster, 0), config.into()).unwrap()
}

/// Sends frames, each with its epoch, without waiting. Returns what `each` makes of their replies.
pub fn pipeline<'a, T>(
    cluster: &Cluster,
    requests: impl Iterator<Item = (u64, frames::Request<'a>)>,
    each: impl Fn(Reply) -> T,
) -> Vec<T> {
    let (mut bytes, mut count) = (Vec::new(), 0);
    for ((epoch, request), id) in requests.zip(1..) {
        frames::encode(&RequestFrame::new(id, epoch, request), &mut bytes);
        count += 1;
    }
    let (mut reader, mut writer) = tokio::io::split(framed(cluster));
    let write = async {
        writer.write_all(&bytes).await.unwrap();
        writer.flush().await.unwrap();
    };
    let read = async {
        let (mut input, mut answers) = (Vec::new(), BTreeMap::new());
        while answers.len() < count {
            assert_ne!(reader.read_buf(&mut input).await.unwrap(), 0);
            while let Some((ReplyFrame { id, reply }, length)) = frames::decode(&input).unwrap() {
                assert!(answers.insert(id, each(reply)).is_none());
                input.drain(..length);
            }
        }
        answers.into_values().collect()
    };
    block_on(async { tokio::join!(write, read) }).1
}

/// One sample of a node's metrics, by its name and labels.
pub fn metric(cluster: &Cluster, node: usize, sample: &str) -> f64 {
    common::metric(&cluster.manifest.nodes[node], sample).unwrap_or(0.0)
}

impl Plain {
    pub fn new(cluster: &Cluster, app: &str, node: usize) -> Self {
        Self::speaking(cluster, app, node, HTTP_1)
    }

    pub fn speaking(cluster: &Cluster, app: &str, node: usize, protocol: &str) -> Self {
        Self::connect(
            cluster,
            Some(&cluster.manifest.apps[app].pem),
            node,
            protocol,
        )
        .unwrap()
    }

    pub fn connect(
        cluster: &Cluster,
        pem: Option<&Path>,
        node: usize,
        protocol: &str,
    ) -> anyhow::Result<Self> {
        let stream = TokioIo::new(handshake(
            address(cluster, node),
            tls_config(cluster, pem, protocol),
        )?);
        let sender = block_on(async {
            if protocol == HTTP_2 {
                let (sender, connection) = http2::handshake(TokioExecutor::new(), stream).await?;
                tokio::spawn(connection);
                return hyper::Result::Ok(Sender::Two(sender));
            }
            let (sender, connection) = http1::handshake(stream).await?;
            tokio::spawn(connection);
            Ok(Sender::One(sender))
        })?;
        Ok(Self {
            sender,
            url: cluster.manifest.nodes[node].url.clone(),
        })
    }

    /// To an agent.
    pub fn through(socket: &Path) -> Self {
        let (sender, url) = block_on(async {
            let stream = TokioIo::new(UnixStream::connect(socket).await.unwrap());
            let (sender, connection) = http1::handshake(stream).await.unwrap();
            tokio::spawn(connection);
            (Sender::One(sender), String::new())
        });
        Self { sender, url }
    }

    pub fn is_closed(&self) -> bool {
        match &self.sender {
            Sender::One(sender) => sender.is_closed(),
            Sender::Two(sender) => sender.is_closed(),
        }
    }

    #[track_caller]
    pub fn ask(
        &mut self,
        method: &str,
        target: &str,
        headers: Headers,
        body: impl AsRef<[u8]>,
    ) -> Answer {
        self.try_ask(method, target, headers, body).unwrap()
    }

    pub fn try_ask(
        &mut self,
        method: &str,
        target: &str,
        headers: Headers,
        body: impl AsRef<[u8]>,
    ) -> hyper::Result<Answer> {
        let answer = Answer::read(self.send(method, target, headers, body.as_ref())?)?;
        openapi::check_exchange(method, target, body.as_ref(), &answer);
        Ok(answer)
    }

    pub fn get(&mut self, name: &str) -> Answer {
        self.ask("GET", &format!("/v1/secrets/{name}"), &[], "")
    }

    pub fn put(&mut self, name: &str, value: impl AsRef<[u8]>) -> Answer {
        self.put_with(name, &[], value)
    }

    pub fn put_with(&mut self, name: &str, headers: Headers, value: impl AsRef<[u8]>) -> Answer {
        self.ask("PUT", &format!("/v1/secrets/{name}"), headers, value)
    }

    pub fn delete(&mut self, name: &str, headers: Headers) -> Answer {
        self.ask("DELETE", &format!("/v1/secrets/{name}"), headers, "")
    }

    pub fn list(&mut self, query: &str) -> Value {
        self.ask("GET", &format!("/v1/secrets?{query}"), &[], "")
            .json()
    }

    pub fn derive(&mut self, path: &str) -> Answer {
        self.ask("POST", "/v1/derive", &[], json!({"path": path}).to_string())
    }

    pub fn watch(&mut self, query: &str, headers: Headers) -> Result<Events, Answer> {
        self.try_watch(query, headers).unwrap()
    }

    pub fn try_watch(
        &mut self,
        query: &str,
        headers: Headers,
    ) -> hyper::Result<Result<Events, Answer>> {
        let target = format!("/v1/watch?{query}");
        let response = self.send("GET", &target, headers, b"")?;
        let (status, headers) = (response.status().as_u16(), response.headers().clone());
        let events = match status {
            200 => Ok(Events {
                body: response.into_body(),
                text: Vec::new(),
            }),
            _ => Err(Answer::read(response).unwrap()),
        };
        let head = Answer {
            status,
            headers,
            body: Bytes::new(),
        };
        openapi::check_exchange("GET", &target, b"", events.as_ref().err().unwrap_or(&head));
        Ok(events)
    }

    fn send(
        &mut self,
        method: &str,
        target: &str,
        headers: Headers,
        body: &[u8],
    ) -> hyper::Result<hyper::Response<Incoming>> {
        let request = Request::builder().method(method);
        let request = headers.iter().fold(request, |request, (name, value)| {
            request.header(*name, *value)
        });
        let body = Full::new(Bytes::copy_from_slice(body));
        block_on(async {
            match &mut self.sender {
                Sender::One(sender) => {
                    sender.ready().await?;
                    sender
                        .send_request(
                            request
                                .uri(target)
                                .header("Host", "kedge")
                                .body(body)
                                .unwrap(),
                        )
                        .await
                }
                Sender::Two(sender) => {
                    sender
                        .send_request(
                            request
                                .uri(format!("{}{target}", self.url))
                                .body(body)
                                .unwrap(),
                        )
                        .await
                }
            }
        })
    }
}

impl Answer {
    fn read(response: hyper::Response<Incoming>) -> hyper::Result<Self> {
        let (head, body) = response.into_parts();
        let body = block_on(body.collect())?.to_bytes();
        Ok(Self {
            status: head.status.as_u16(),
            headers: head.headers,
            body,
        })
    }

    #[track_caller]
    pub fn ok(&self) -> &[u8] {
        assert_eq!(self.status, 200, "{:?}", self.body);
        &self.body
    }

    #[track_caller]
    pub fn json(&self) -> Value {
        serde_json::from_slice(self.ok()).unwrap()
    }

    #[track_caller]
    pub fn version(&self) -> u64 {
        self.json()["version"].as_u64().unwrap()
    }

    pub fn tag(&self) -> String {
        self.headers["etag"].to_str().unwrap().into()
    }

    #[track_caller]
    pub fn fails(&self, status: u16, code: &str) {
        let error: Value = serde_json::from_slice(&self.body).unwrap_or_default();
        assert_eq!(
            (self.status, error["code"].as_str()),
            (status, Some(code)),
            "{:?}",
            self.body
        );
    }
}

impl Events {
    /// The next changes, as (name, version, deleted).
    pub fn changes(&mut self, count: usize) -> Vec<(String, u64, bool)> {
        let changes = self.filter(|(kind, _)| kind != "heartbeat").take(count);
        let change = |(kind, data): (String, Value)| {
            assert_ne!(kind, "error", "{data}");
            (
                data["name"].as_str().unwrap().into(),
                data["version"].as_u64().unwrap(),
                kind == "delete",
            )
        };
        changes.map(change).collect()
    }
}

impl Iterator for Events {
    type Item = (String, Value);

    fn next(&mut self) -> Option<Self::Item> {
        let end = loop {
            match self.text.windows(2).position(|pair| pair == b"\n\n") {
                Some(end) => break end + 2,
                None => self
                    .text
                    .extend(block_on(self.body.frame())?.ok()?.into_data().ok()?),
            }
        };
        let event = String::from_utf8(self.text.drain(..end).collect()).unwrap();
        let field = |name| event.lines().find_map(|line| line.strip_prefix(name));
        let (kind, data): (_, Value) = (
            field("event: ").unwrap(),
            field("data: ").unwrap().parse().unwrap(),
        );
        assert_eq!(
            field("id: ").map(|id| id.parse().unwrap()),
            data["version"].as_u64()
        );
        openapi::check_event(kind, &data);
        Some((kind.into(), data))
    }
}
