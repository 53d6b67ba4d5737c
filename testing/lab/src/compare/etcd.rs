//! etcd with its defaults, and mutual TLS to clients and between members. The load speaks gRPC to the members in turn.

use std::process::Command;

use anyhow::{Context, Result, ensure};
use bytes::{Buf, BufMut, Bytes};
use hyper::Request;
use prost::Message;

use super::peer::{CA, CERTIFICATE, CLIENT_PORT, KEY, PEER_PORT, Peer};
use super::store::{self, Client as _, Store, Stored};
use crate::caller::{Connection, Protocol};
use crate::wait;

pub struct Client {
    connection: Connection,
    address: String,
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

pub fn start(members: usize) -> Result<Store<Client>> {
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
    Ok(Store::new(peer))
}

impl store::Client for Client {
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

    async fn get(&mut self, name: &str) -> Result<Option<Stored>> {
        let pair = self.call("Range", name, Vec::new()).await?.pairs.pop();
        Ok(pair.map(|pair| (pair.mod_revision, pair.value)))
    }
}

impl Client {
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
        let cause = head
            .headers
            .get("grpc-message")
            .and_then(|it| it.to_str().ok());
        ensure!(
            body.len() > GRPC_PREFIX_BYTES,
            "{}",
            cause.unwrap_or("an answer without a message")
        );
        body.advance(GRPC_PREFIX_BYTES);
        Ok(Answer::decode(body)?)
    }
}
