//! The beacon of a replica that has several addresses.

use std::{fs, net::UdpSocket, time::Duration};

use crate::common::{Cluster, own_ip, wait_for};
use kedge_client::Profile;
use kedge_core::{beacon::Query, ids::Nonce};

#[test]
fn a_replica_answers_from_the_address_that_was_asked() {
    let mut cluster = Cluster::start();
    let replica = cluster.manifest.registry[0].clone();
    let path = replica.command.last().unwrap();
    let mut settings: toml::Table = fs::read_to_string(path).unwrap().parse().unwrap();
    let listen = settings["listen"].as_str().unwrap().to_owned();
    let (_, port) = listen.rsplit_once(':').unwrap();
    settings["listen"] = format!("0.0.0.0:{port}").into();
    fs::write(path, settings.to_string()).unwrap();
    cluster.kill(&replica);
    cluster.restart(&replica);

    let profile = Profile::load(&cluster.manifest.apps["demo"].profile).unwrap();
    let query = Query {
        cluster: profile.trust_root.cluster(),
        takes_pause: true,
        nonce: Nonce(rand::random()),
        places: Vec::new(),
        signer: None,
    };
    // Like a firewall, a connected socket takes datagrams from one address only.
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    socket.connect(format!("{}:{port}", own_ip())).unwrap();
    (socket.set_read_timeout(Some(Duration::from_millis(200)))).unwrap();
    wait_for("an answer", || {
        socket.send(&query.encode()).ok()?;
        socket.recv(&mut [0; 2048]).ok()
    });
}
