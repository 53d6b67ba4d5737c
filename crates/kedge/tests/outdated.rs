//! The raise to format 7, while agents or libraries from before release 0.6.0 still run.

use std::{
    sync::{Arc, mpsc},
    thread,
};

use kedge_core::{
    error::Code,
    frames::{self, Reply, ReplyFrame, Request, RequestFrame, Which},
    lease::LEASE_RENEWAL,
};
use tokio::{
    io::{AsyncReadExt as _, AsyncWriteExt as _},
    net::TcpStream,
};
use tokio_rustls::client::TlsStream;

use crate::{
    common::{Cluster, Run, Running, archive, kedge, wait_for, wait_until},
    http::plain::{address, block_on, handshake, tls_config},
};

/// One connection with the hello of release 0.5.0.
struct OldClient(TlsStream<TcpStream>);

impl OldClient {
    fn connect(cluster: &Cluster, app: &str, node: usize) -> Self {
        let config = tls_config(cluster, Some(&cluster.manifest.apps[app].pem), "kedge/1");
        let mut config = Arc::unwrap_or_clone(config);
        config.alpn_protocols.push("kedge/1 format \x05".into());
        let mut client = Self(handshake(address(cluster, node), config.into()).unwrap());
        client.renew();
        client
    }

    fn refusal_of(&mut self, request: Request<'_>) -> Option<(Code, String)> {
        let mut bytes = Vec::new();
        frames::encode(&RequestFrame::new(1, 0, request), &mut bytes);
        block_on(async {
            self.0.write_all(&bytes).await.unwrap();
            self.0.flush().await.unwrap();
            bytes.resize(self.0.read_u32_le().await.unwrap() as usize, 0);
            self.0.read_exact(&mut bytes).await.unwrap();
        });
        match kedge_core::wire::decode::<ReplyFrame>(&bytes)
            .unwrap()
            .reply
        {
            Reply::Refused(error, _) => Some((error.code, error.message)),
            _ => None,
        }
    }

    fn renew(&mut self) {
        let (nonce, roster, signer, seen) = Default::default();
        self.refusal_of(Request::Lease {
            nonce,
            roster,
            signer,
            seen,
        });
    }

    fn refusal_of_a_read(&mut self) -> Option<(Code, String)> {
        let (name, which) = ("db/password", Which::Current);
        self.refusal_of(Request::Get { name, which })
    }

    /// Meanwhile it does only what an idle library does.
    fn runs_during<T>(&mut self, work: impl FnOnce() -> T) -> T {
        let (running, ended) = mpsc::channel::<()>();
        thread::scope(|scope| {
            let _running = running;
            scope.spawn(move || {
                while ended.recv_timeout(LEASE_RENEWAL) == Err(mpsc::RecvTimeoutError::Timeout) {
                    self.renew();
                }
            });
            work()
        })
    }
}

pub fn at_format_6() -> Cluster {
    let cluster = archive::open(&archive::archives().join("0.6.0.tar.gz"));
    assert_eq!(cluster.status()["format"], 6);
    wait_until("the registry to hear of each server's release", || {
        cluster.admin(&["format", "clients"]).code == Some(0)
    });
    cluster
}

#[test]
fn the_raise_names_an_app_whose_old_client_runs_and_passes_once_that_has_gone() {
    let cluster = at_format_6();
    drop(OldClient::connect(&cluster, "other", 0));
    let mut client = OldClient::connect(&cluster, "demo", 2);
    let refused = client.runs_during(|| cluster.admin(&["format", "raise"]));
    refused.fails(1, "in 1 app: demo (instance ");
    assert_eq!(client.refusal_of_a_read(), None);
    let listed = cluster.admin(&["format", "clients", "--json"]).json();
    for (place, app) in ["demo", "other"].into_iter().enumerate() {
        let it = &listed["clients"][place];
        assert!(it["app"] == app && it["release"] == "0.5.0", "{listed}");
    }
    drop(client);
    cluster.admin(&["format", "raise"]).ok();
    assert_eq!(cluster.status()["format"], 8);
}

#[test]
fn the_last_signer_can_cut_off_an_app_whose_client_is_then_told_to_upgrade() {
    let cluster = at_format_6();
    let [a, b] = ["a", "b"].map(|name| {
        let made = cluster.admin(&["admin", "new", "--json", "--out", name]);
        made.json()["key"].as_str().unwrap().to_owned()
    });
    (cluster.admin(&["admin", "set", &a, &b, "--threshold", "2", "--keep-clients"])).ok();
    let run = |admin: &str, words: &[&str]| {
        let mut command = kedge(cluster.path(admin));
        command.current_dir(cluster.path("")).args(words).run()
    };
    let proposed = run("a", &["format", "raise", "--json"]).json();
    let file = proposed["proposal"].as_str().unwrap();
    let sign = |app| run("b", &["proposal", "sign", file, "--cut-off", app]);
    let mut client = OldClient::connect(&cluster, "demo", 0);
    client.runs_during(|| {
        sign("other").fails(1, "--cut-off APP");
        sign("demo").ok();
    });
    let (code, message) = client.refusal_of_a_read().unwrap();
    assert!(code == Code::Invalid && message.contains("upgrade this agent"));
}

#[test]
fn the_raise_listens_again_if_a_node_has_restarted_and_forgotten_its_clients() {
    let mut cluster = at_format_6();
    let (admin, log) = (cluster.manifest.admin.clone(), cluster.path("raise.log"));
    let mut raise = Running::start(kedge(admin).args(["format", "raise"]), &log);
    let said = || std::fs::read_to_string(&log).unwrap();
    wait_until("the raise to listen", || said().contains("listening"));
    drop(OldClient::connect(&cluster, "demo", 1));
    let node = cluster.manifest.nodes[1].clone();
    cluster.kill(&node);
    cluster.restart(&node);
    cluster.await_safe();
    wait_until("it to listen again", || {
        assert!(raise.exit().is_none(), "{}", said());
        said().matches("listening").count() > 1
    });
    let mut client = OldClient::connect(&cluster, "demo", 1);
    let exit = client.runs_during(|| wait_for("its end", || raise.exit()));
    assert!(exit.code() == Some(1) && said().contains("demo (instance "));
}
