//! The library, when none of the nodes that it knows will serve again.

#[allow(dead_code)]
mod fake;

use fake::{Cluster, Mood};
use kedge_client::{Client, Code, Config};
use kedge_core::{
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
    let cluster = Cluster::start(&["a"; 100]).await;
    let seeds = [
        cluster.nodes[0].entry.address.clone(),
        cluster.beacon().await,
    ];
    // One could come upon the survivor by chance.
    let clients = [(); 4].map(|()| {
        Client::new(Config {
            seeds: seeds.clone().into(),
            timeout: OTHER_ON_TIME,
            ..cluster.config()
        })
    });
    for client in &clients {
        client.derive("path", "", 16).await.unwrap();
    }
    tokio::time::sleep(LEASE_RENEWAL).await;
    let survivor = cluster.nodes.iter().rfind(|it| it.connections() == 0);
    let survivor = survivor.unwrap().entry.node;
    for node in cluster.nodes.iter().filter(|it| it.entry.node != survivor) {
        node.set(Mood::Paused);
        cluster.revoke(node);
    }
    for client in &clients {
        let key = client.derive("path", "", 16).await;
        assert_eq!(key.expect("no survivor was found").node, survivor);
    }
}
