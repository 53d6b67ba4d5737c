//! Vault on its own Raft storage. Its nearest thing to a derive is the transit engine's HMAC.
//!
//! It is given every advantage: a lazy garbage collector, no audit log, the root token, and all load on the active node.

use std::fs;
use std::process::Command;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use aws_lc_rs::hmac;
use base64::{Engine, prelude::BASE64_STANDARD};
use hyper::{HeaderMap, Request};
use serde_json::{Value, json};

use super::Work;
use super::peer::{CA, CERTIFICATE, CLIENT_PORT, KEY, PEER_PORT, Peer};
use super::{
    http::{self, Script},
    system::System,
};
use crate::bench::operation::Derives;
use crate::bench::{
    loops::{Figures, Loops},
    operation::Shape,
};
use crate::caller::Protocol;
use crate::wait;

pub struct Vault {
    peer: Peer,
    script: Arc<Script>,
}

const TOKEN: &str = "x-vault-token";

impl Vault {
    pub fn start(nodes: usize) -> Result<Self> {
        let mut peer = Peer::new(nodes)?;
        for number in 0..nodes {
            let file = format!("{number}.json");
            fs::create_dir(peer.path(&number.to_string()))?;
            fs::write(peer.path(&file), configuration(&peer, number).to_string())?;
            peer.spawn(
                Command::new("vault")
                    .args(["server", "-config", &file])
                    .env("GOGC", "1000"),
            )?;
        }
        let call = |node, token, route: &str, body: Value| {
            wait::for_ok(&format!("Vault answers {route}"), || {
                peer.runtime
                    .block_on(call(&peer, node, token, route, &body))
            })
        };
        let made = call(
            0,
            "",
            "PUT sys/init",
            json!({"secret_shares": 1, "secret_threshold": 1}),
        )?;
        let token = made["root_token"].as_str().context("Vault gave no token")?;
        let unseal = |node| call(node, "", "PUT sys/unseal", json!({"key": made["keys"][0]}));
        unseal(0)?;
        call(
            0,
            token,
            "POST sys/mounts/transit",
            json!({"type": "transit"}),
        )?;
        call(
            0,
            token,
            "POST transit/keys/lab",
            json!({"exportable": true}),
        )?;
        for node in 1..nodes {
            let read = |name| fs::read_to_string(peer.path(name));
            let leader = json!({
                "leader_api_addr": format!("https://{}:{CLIENT_PORT}", peer.hosts[0]),
                "leader_ca_cert": read(CA)?,
                "leader_client_cert": read(CERTIFICATE)?,
                "leader_client_key": read(KEY)?,
            });
            call(node, "", "POST sys/storage/raft/join", leader)?;
            unseal(node)?;
        }
        for node in 1..nodes {
            call(node, "", "GET sys/health?standbyok=true", Value::Null)?;
        }

        let exported = call(0, token, "GET transit/export/hmac-key/lab", Value::Null)?;
        let key = exported["data"]["keys"]["1"]
            .as_str()
            .context("Vault gave no key")?;
        let key = hmac::Key::new(hmac::HMAC_SHA256, &BASE64_STANDARD.decode(key)?);
        let input = |path: &str, context: &str| format!("{path} {context}");
        let derives = Derives::new(|path, context| {
            let tag = hmac::sign(&key, input(path, context).as_bytes());
            tag.as_ref()
                .try_into()
                .expect("a key is as long as a SHA-256 hash")
        });
        let headers = HeaderMap::from_iter([(TOKEN.parse()?, token.parse()?)]);
        let body = |path: &str, context: &str| json!({"input": BASE64_STANDARD.encode(input(path, context))});
        let script = Script::new("/v1/transit/hmac/lab", headers, &derives, body);
        Ok(Self { peer, script })
    }
}

impl System for Vault {
    fn measure(&mut self, loops: &Loops, work: Work, shape: Shape) -> Result<Figures> {
        let dial = |client, protocol| self.peer.dial(client, 0, protocol);
        http::measure(loops, work, shape, &self.script, dial, || self.peer.cpu_s())
    }
}

fn configuration(peer: &Peer, number: usize) -> Value {
    let host = peer.hosts[number];
    json!({
        "api_addr": format!("https://{host}:{CLIENT_PORT}"),
        "cluster_addr": format!("https://{host}:{PEER_PORT}"),
        "disable_mlock": true,
        "storage": {"raft": {"path": number.to_string(), "node_id": number.to_string()}},
        "listener": [{"tcp": {
            "address": format!("{host}:{CLIENT_PORT}"),
            "tls_cert_file": CERTIFICATE,
            "tls_key_file": KEY,
            "tls_client_ca_file": CA,
            "tls_require_and_verify_client_cert": true,
        }}],
    })
}

/// `route` is a method, a space, and a path under `/v1/`.
async fn call(peer: &Peer, node: usize, token: &str, route: &str, body: &Value) -> Result<Value> {
    let (method, path) = route.split_once(' ').context("a route has a method")?;
    let request = Request::builder().method(method).uri(format!("/v1/{path}"));
    let request = request.header(TOKEN, token).body(body.to_string().into())?;
    let dial = peer.dial(0, node, Protocol::Http1)?;
    let response = dial.open().await?.send(&dial.address, request).await?;
    let text = String::from_utf8_lossy(response.body());
    ensure!(
        response.status().is_success(),
        "{}: {text}",
        response.status()
    );
    Ok(serde_json::from_str(&text).unwrap_or_default())
}
