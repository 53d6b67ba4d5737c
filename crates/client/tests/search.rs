//! The library, when none of the nodes that it knows will serve again.

#[allow(dead_code)]
mod fake;

use fake::{Cluster, Mood};
use kedge_client::{Client, Code, Config};
use kedge_core::lease::LEASE_LIFETIME;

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
