//! The library, when none of the nodes that it knows will serve again.

#[allow(dead_code)]
mod fake;

use std::time::Duration;

use fake::{Cluster, Mood};
use kedge_client::{Client, Code, Config};
use kedge_core::{
    beacon,
    lease::{LEASE_LIFETIME, LEASE_RENEWAL},
    timing::OTHER_ON_TIME,
};

#[tokio::test]
async fn a_client_whose_nodes_were_all_replaced_and_run_on_finds_the_new_ones() {
    let mut cluster = Cluster::start(&["a", "a", "a", "a"]).await;
    let old = cluster.nodes.clone();
    let seeds = [old[0].entry.address.clone(), cluster.beacon().await];
    let client = Client::new(Config {
        seeds: seeds.into(),
        timeout: 3 * LEASE_LIFETIME,
        ..cluster.config()
    });
    client.derive("path", "", 16).await.unwrap();
    for node in &old {
        node.set(Mood::Refusing(Code::Unavailable));
        cluster.revoke(node);
    }
    let new = cluster.add("a").await;
    let key = client.derive("path", "", 16).await.unwrap();
    assert_eq!(key.node, new.entry.node);
}

#[tokio::test]
async fn a_client_whose_nodes_were_all_dropped_finds_a_survivor_in_time() {
    find_the_survivor(Duration::ZERO).await;
}

#[tokio::test]
async fn a_client_whose_nodes_were_the_last_of_a_wave_finds_a_survivor_too() {
    find_the_survivor(Duration::from_secs(4)).await;
}

async fn find_the_survivor(dropped_after: Duration) {
    let cluster = Cluster::start(&["a"; 100]).await;
    let seeds = [
        cluster.nodes[0].entry.address.clone(),
        cluster.beacon().await,
    ];
    // One could come upon the survivor by chance.
    let clients = [(); 4].map(|()| {
        Client::new(Config {
            seeds: seeds.clone().into(),
            timeout: dropped_after + OTHER_ON_TIME,
            ..cluster.config()
        })
    });
    for client in &clients {
        client.derive("path", "", 16).await.unwrap();
    }
    tokio::time::sleep(LEASE_RENEWAL).await;
    let survivor = cluster.nodes.iter().rfind(|it| it.connections() == 0);
    let survivor = survivor.unwrap().entry.node;
    let others = cluster.nodes.iter().filter(|it| it.entry.node != survivor);
    others.clone().for_each(|node| node.set(Mood::Paused));
    let keys = clients.map(|it| tokio::spawn(async move { it.derive("path", "", 16).await }));
    tokio::time::sleep(dropped_after).await;
    others.for_each(|node| cluster.revoke(node));
    for key in keys {
        let key = key.await.unwrap();
        assert_eq!(key.expect("no survivor was found").node, survivor);
    }
}

#[tokio::test]
async fn a_new_clients_first_query_also_asks_about_the_seeds_that_it_has_yet_to_dial() {
    let cluster = Cluster::start(&["a"; 4]).await;
    (cluster.nodes.iter()).for_each(|node| node.set(Mood::Paused));
    let replica = tokio::net::UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let mut seeds = Vec::from_iter(cluster.nodes.iter().map(|it| it.entry.address.clone()));
    let last = beacon::place(&seeds[3]);
    seeds.push(format!("registry@{}", replica.local_addr().unwrap()));
    let client = Client::new(Config {
        seeds: seeds.into(),
        ..cluster.config()
    });
    let mut query = [0; beacon::DATAGRAM_BYTES];
    tokio::select! {
        key = client.derive("path", "", 16) => panic!("{:?}", key.err()),
        length = replica.recv(&mut query) => drop(length.unwrap()),
    }
    assert!(query.windows(last.len()).any(|it| it == last));
}
