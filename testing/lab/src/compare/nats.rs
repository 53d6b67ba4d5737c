//! A NATS key-value bucket on every server's disk, with mutual TLS to clients and between servers.
//!
//! It keeps its defaults, which promise less than Kedge: a write is not synced, and a read may be stale.

use std::collections::HashMap;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use base64::{Engine, prelude::BASE64_STANDARD};
use bytes::Bytes;
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::io::{AsyncBufRead, AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::sync::{mpsc, oneshot};
use tokio_rustls::TlsConnector;

use super::peer::{CA, CERTIFICATE, CLIENT_PORT, KEY, PEER_PORT, Peer};
use super::store::{self, Client as _, Store, Stored};
use crate::caller::Protocol;
use crate::wait;

#[derive(Clone)]
pub struct Client {
    output: mpsc::UnboundedSender<Vec<u8>>,
    waiting: Arc<Waiting>,
    inbox: Arc<str>,
}

/// By the subject that the reply will come to.
type Waiting = Mutex<HashMap<String, oneshot::Sender<Reply>>>;

struct Reply {
    headers: String,
    body: Bytes,
}

const STREAM: &str = "KV_lab";
const SUBJECTS: &str = "$KV.lab";
/// As its own clients have.
const TIMEOUT: Duration = Duration::from_secs(5);

pub fn start(servers: usize) -> Result<Store<Client>> {
    let mut peer = Peer::new(servers)?;
    let route = |host| format!("nats://{host}:{PEER_PORT}");
    let routes: Vec<_> = peer.hosts.iter().map(route).collect();
    let tls = json!({"cert_file": CERTIFICATE, "key_file": KEY, "ca_file": CA, "verify": true});
    for (number, host) in peer.hosts.clone().iter().enumerate() {
        let config = json!({
            "server_name": format!("n{number}"),
            "listen": format!("{host}:{CLIENT_PORT}"),
            "tls": tls,
            "jetstream": {"store_dir": format!("n{number}")},
            "cluster": {"name": "lab", "listen": format!("{host}:{PEER_PORT}"), "routes": routes, "tls": tls},
        });
        let path = peer.path(&format!("n{number}.conf"));
        std::fs::write(&path, serde_json::to_vec_pretty(&config)?)?;
        peer.spawn(Command::new("nats-server").arg("--config").arg(path))?;
    }
    // What `nats kv add` asks for.
    let bucket = json!({
        "name": STREAM, "subjects": [format!("{SUBJECTS}.>")], "num_replicas": servers, "storage": "file",
        "max_msgs_per_subject": 1, "discard": "new", "allow_direct": true, "allow_rollup_hdrs": true,
        "deny_delete": true,
    });
    for server in 0..servers {
        let write = async || {
            let mut client = Client::open(&peer, server).await?;
            let create = format!("$JS.API.STREAM.CREATE.{STREAM}");
            client.call(&create, bucket.to_string().as_bytes()).await?;
            client.put("any", Vec::new()).await
        };
        wait::for_ok("NATS serves", || peer.runtime.block_on(write()))?;
    }
    Ok(Store::new(peer))
}

impl store::Client for Client {
    async fn open(peer: &Peer, number: usize) -> Result<Self> {
        let mut tls = (*peer.dial(number, number, Protocol::Http1)?.tls).clone();
        tls.alpn_protocols.clear();
        let host = peer.hosts[number % peer.hosts.len()];
        let mut plain = BufReader::new(TcpStream::connect((host, CLIENT_PORT)).await?);
        plain.get_ref().set_nodelay(true)?;
        // The server greets in the clear.
        plain.read_line(&mut String::new()).await?;
        let stream = TlsConnector::from(Arc::new(tls))
            .connect(std::net::IpAddr::from(host).into(), plain.into_inner());
        let (reader, mut writer) = tokio::io::split(stream.await?);

        let (output, mut queued) = mpsc::unbounded_channel::<Vec<u8>>();
        let client = Self {
            output,
            waiting: Arc::default(),
            inbox: format!("_INBOX.{}", rand::random::<u64>()).into(),
        };
        let options = json!({"verbose": false, "headers": true, "no_responders": true});
        let hello = format!("CONNECT {options}\r\nSUB {}.* 1\r\n", client.inbox);
        client.output.send(hello.into())?;
        tokio::spawn(async move {
            let mut batch = Vec::new();
            while queued.recv_many(&mut batch, usize::MAX).await > 0 {
                writer.write_all(&batch.concat()).await?;
                writer.flush().await?;
                batch.clear();
            }
            writer.shutdown().await
        });
        let (pongs, waiting) = (client.output.downgrade(), client.waiting.clone());
        tokio::spawn(listen(
            BufReader::with_capacity(1 << 16, reader),
            pongs,
            waiting,
        ));
        Ok(client)
    }

    fn share(&self) -> Result<Self> {
        Ok(self.clone())
    }

    async fn put(&mut self, name: &str, value: Vec<u8>) -> Result<u64> {
        let ack = self.call(&format!("{SUBJECTS}.{name}"), &value).await?;
        ack["seq"].as_u64().context("the answer has no revision")
    }

    async fn get(&mut self, name: &str) -> Result<Option<Stored>> {
        let subject = format!("$JS.API.DIRECT.GET.{STREAM}.{SUBJECTS}.{name}");
        let Reply { headers, body } = self.request(&subject, &[]).await?;
        let revision = headers
            .lines()
            .find_map(|line| line.strip_prefix("Nats-Sequence: ")?.parse().ok());
        Ok(Some((
            revision.with_context(|| headers.trim().to_owned())?,
            body,
        )))
    }

    async fn get_newest(&mut self, name: &str) -> Result<Option<Stored>> {
        let wanted = json!({"last_by_subj": format!("{SUBJECTS}.{name}")}).to_string();
        let found = self
            .call(
                &format!("$JS.API.STREAM.MSG.GET.{STREAM}"),
                wanted.as_bytes(),
            )
            .await?;
        let value =
            BASE64_STANDARD.decode(found["message"]["data"].as_str().unwrap_or_default())?;
        Ok(found["message"]["seq"]
            .as_u64()
            .map(|revision| (revision, value.into())))
    }
}

impl Client {
    /// A request whose reply is JSON.
    async fn call(&self, subject: &str, body: &[u8]) -> Result<Value> {
        let Reply { headers, body } = self.request(subject, body).await?;
        let answer: Value =
            serde_json::from_slice(&body).with_context(|| headers.trim().to_owned())?;
        match answer["error"]["description"].as_str() {
            Some(cause) => bail!("{cause}"),
            None => Ok(answer),
        }
    }

    async fn request(&self, subject: &str, body: &[u8]) -> Result<Reply> {
        let reply_to = format!("{}.{:x}", self.inbox, rand::random::<u64>());
        let head = format!("PUB {subject} {reply_to} {}\r\n", body.len());
        let (sender, reply) = oneshot::channel();
        self.waiting.lock().insert(reply_to, sender);
        self.output
            .send([head.as_bytes(), body, b"\r\n"].concat())?;
        Ok(tokio::time::timeout(TIMEOUT, reply).await??)
    }
}

async fn listen(
    mut input: impl AsyncBufRead + Unpin,
    pongs: mpsc::WeakUnboundedSender<Vec<u8>>,
    waiting: Arc<Waiting>,
) -> Result<()> {
    let mut line = String::new();
    while input.read_line(&mut line).await? > 0 {
        let (subject, header_bytes, bytes) = match line.split_whitespace().collect::<Vec<_>>()[..] {
            ["MSG", subject, .., bytes] => (subject, 0, bytes.parse()?),
            ["HMSG", subject, .., headers, bytes] => {
                (subject, headers.parse()?, bytes.parse::<usize>()?)
            }
            ref other => {
                if other == ["PING"] {
                    pongs
                        .upgrade()
                        .context("the client has gone")?
                        .send("PONG\r\n".into())?;
                }
                line.clear();
                continue;
            }
        };
        let mut message = vec![0; bytes + "\r\n".len()];
        input.read_exact(&mut message).await?;
        let headers = String::from_utf8_lossy(&message[..header_bytes]).into();
        let body = Bytes::from(message).slice(header_bytes..bytes);
        if let Some(asker) = waiting.lock().remove(subject) {
            _ = asker.send(Reply { headers, body });
        }
        line.clear();
    }
    Ok(())
}
