//! etcd with its defaults, and mutual TLS to clients and between members. The load speaks gRPC to the members in turn.

use std::process::Command;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use bytes::{Buf, BufMut, Bytes};
use futures_util::{StreamExt, TryStreamExt, stream};
use hyper::Request;
use prost::Message;

use super::peer::{CA, CERTIFICATE, CLIENT_PORT, KEY, PEER_PORT, Peer};
use super::{System, Work};
use crate::bench::loops::{self, Figures, Loops};
use crate::bench::operation::{SECRETS, Secrets};
use crate::bench::{Operation, Shape};
use crate::caller::{Connection, Protocol};
use crate::{value, wait};

pub struct Etcd {
    peer: Peer,
    secrets: Arc<Secrets>,
}

struct Client {
    connection: Connection,
    address: String,
}

struct Reader {
    client: Client,
    secrets: Arc<Secrets>,
}

struct Writer {
    client: Client,
    own_key: u32,
    value_bytes: u32,
    /// The last write's value and revision.
    written: (Vec<u8>, u64),
}

/// A `PutRequest`, or without a value a `RangeRequest`, which is linearizable by default.
#[derive(Message)]
struct Ask {
    #[prost(string, tag = 1)]
    key: String,
    #[prost(bytes = "vec", tag = 2)]
    value: Vec<u8>,
}

/// A `RangeResponse`, or with only its header a `PutResponse`.
#[derive(Message)]
struct Answer {
    #[prost(message, required, tag = 1)]
    header: Header,
    #[prost(message, repeated, tag = 2)]
    pairs: Vec<Pair>,
}

#[derive(Message)]
struct Header {
    #[prost(uint64, tag = 3)]
    revision: u64,
}

#[derive(Message)]
struct Pair {
    #[prost(uint64, tag = 3)]
    mod_revision: u64,
    #[prost(bytes = "bytes", tag = 5)]
    value: Bytes,
}

/// A compression flag and a length.
const GRPC_PREFIX_BYTES: usize = 5;

impl Etcd {
    pub fn start(members: usize) -> Result<Self> {
        let mut peer = Peer::new(members)?;
        let member = |host| format!("{host}=https://{host}:{PEER_PORT}");
        let all: Vec<_> = peer.hosts.iter().map(member).collect();
        for host in peer.hosts.clone() {
            let mut command = Command::new("etcd");
            command.args([
                "--name",
                &host.to_string(),
                "--initial-cluster",
                &all.join(","),
            ]);
            for (port, flags) in [
                (CLIENT_PORT, ["listen-client", "advertise-client"]),
                (PEER_PORT, ["listen-peer", "initial-advertise-peer"]),
            ] {
                command.args(flags.map(|flag| format!("--{flag}-urls=https://{host}:{port}")));
            }
            for side in ["", "peer-"] {
                command.args([
                    format!("--{side}cert-file={CERTIFICATE}"),
                    format!("--{side}key-file={KEY}"),
                    format!("--{side}trusted-ca-file={CA}"),
                    format!("--{side}client-cert-auth"),
                ]);
            }
            peer.spawn(&mut command)?;
        }
        for member in 0..members {
            let read = async || {
                Client::open(&peer, member)
                    .await?
                    .call("Range", "any", Vec::new())
                    .await
            };
            wait::for_ok("etcd serves", || peer.runtime.block_on(read()))?;
        }
        let secrets = Arc::default();
        Ok(Self { peer, secrets })
    }

    async fn preload(&self, shape: Shape) -> Result<Secrets> {
        let client = Client::open(&self.peer, 0).await?;
        let put = async |(name, value): (String, Vec<u8>)| {
            let revision = client.share()?.put(&name, value.clone()).await?;
            anyhow::Ok((name, revision, value))
        };
        stream::iter(shape.secrets())
            .map(put)
            .buffered(128)
            .try_collect()
            .await
    }

    fn time<L: loops::Lane>(
        &self,
        loops: &Loops,
        shape: Shape,
        lane: impl Fn(Client, u32) -> L + Sync,
    ) -> Result<Figures> {
        let connect = async |number| {
            let client = Client::open(&self.peer, number).await?;
            let lanes = shape.lanes(number);
            lanes
                .map(|number| Ok(lane(client.share()?, number)))
                .collect()
        };
        loops.measure(shape.clients, connect, || self.peer.cpu_s())
    }
}

impl System for Etcd {
    fn measure(&mut self, loops: &Loops, work: Work, shape: Shape) -> Result<Figures> {
        match work {
            Work::Bench(Operation::Get) => {
                if self.secrets.is_empty() {
                    self.secrets = Arc::new(self.peer.runtime.block_on(self.preload(shape))?);
                }
                self.time(loops, shape, |client, _| Reader {
                    client,
                    secrets: self.secrets.clone(),
                })
            }
            Work::Bench(Operation::Put) => self.time(loops, shape, |client, number| Writer {
                client,
                own_key: SECRETS + number,
                value_bytes: shape.value_bytes,
                written: Default::default(),
            }),
            _ => bail!("etcd has no {work:?}"),
        }
    }
}

impl Client {
    async fn open(peer: &Peer, number: usize) -> Result<Self> {
        let dial = peer.dial(number, number, Protocol::Http2)?;
        Ok(Self {
            connection: dial.open().await?,
            address: dial.address,
        })
    }

    fn share(&self) -> Result<Self> {
        Ok(Self {
            connection: self.connection.share().context("gRPC needs HTTP/2")?,
            address: self.address.clone(),
        })
    }

    async fn put(&mut self, name: &str, value: Vec<u8>) -> Result<u64> {
        Ok(self.call("Put", name, value).await?.header.revision)
    }

    async fn expect(&mut self, name: &str, revision: u64, value: &[u8]) -> Result<()> {
        match &self.call("Range", name, Vec::new()).await?.pairs[..] {
            [pair] if pair.mod_revision == revision && pair.value == value => Ok(()),
            _ => bail!("etcd gave a wrong answer"),
        }
    }

    async fn call(&mut self, method: &str, key: &str, value: Vec<u8>) -> Result<Answer> {
        let ask = Ask {
            key: key.into(),
            value,
        };
        let mut body = Vec::with_capacity(GRPC_PREFIX_BYTES + ask.encoded_len());
        body.put_u8(0);
        body.put_u32(ask.encoded_len() as u32);
        ask.encode(&mut body)?;
        let request = Request::post(format!("/etcdserverpb.KV/{method}"))
            .header("content-type", "application/grpc")
            .header("te", "trailers")
            .body(body.into())?;
        let (head, mut body) = self
            .connection
            .send(&self.address, request)
            .await?
            .into_parts();
        ensure!(
            body.len() > GRPC_PREFIX_BYTES,
            "etcd failed: {:?}",
            head.headers
        );
        body.advance(GRPC_PREFIX_BYTES);
        Ok(Answer::decode(body)?)
    }
}

impl loops::Lane for Reader {
    async fn perform(&mut self) -> Result<bool> {
        let (name, revision, value) = &self.secrets[rand::random_range(0..self.secrets.len())];
        self.client.expect(name, *revision, value).await?;
        Ok(true)
    }
}

impl loops::Lane for Writer {
    async fn perform(&mut self) -> Result<bool> {
        let (key, before) = (self.own_key, self.written.1);
        let value = value::make(0, key, before, self.value_bytes);
        let revision = self
            .client
            .put(&value::secret_name(key), value.clone())
            .await?;
        ensure!(revision > before, "etcd's revision did not rise");
        self.written = (value, revision);
        Ok(true)
    }

    async fn finish(&mut self) -> Result<()> {
        let (name, (value, revision)) = (value::secret_name(self.own_key), &self.written);
        self.client.expect(&name, *revision, value).await
    }
}
