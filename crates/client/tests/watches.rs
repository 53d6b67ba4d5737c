//! A watch gives every change, or ends with an error.

#[allow(dead_code, reason = "each test program uses a part")]
mod fake;

use std::time::Duration;

use fake::{Cluster, Mood, until};
use kedge_client::{Client, Code, Config};
use kedge_core::lease::LEASE_LIFETIME;
use tokio::time::sleep;

#[tokio::test]
async fn a_first_reply_that_came_without_a_lease_is_not_skipped() {
    let cluster = Cluster::start(&["a"]).await;
    let (client, node) = (cluster.client(), &cluster.nodes[0]);
    client.put("first", "value").await.unwrap();
    *node.watch_replies.lock() = 0;
    let asked = node.seen.lock().requests;
    let watch = tokio::spawn(async move { client.watch("", Some(0)).await?.next().await });
    until("the watch is asked for", async || {
        node.seen.lock().requests > asked
    })
    .await;
    node.set(Mood::CutOff);
    sleep(LEASE_LIFETIME + Duration::from_millis(300)).await;
    // Only one: a second would have the client cancel the watch before it asks again.
    *node.watch_replies.lock() = 1;
    until("it has replied", async || *node.watch_replies.lock() == 0).await;
    node.set(Mood::Well);
    until("it is asked for again", async || {
        node.seen.lock().requests > asked + 1
    })
    .await;
    *node.watch_replies.lock() = usize::MAX;
    let changes = watch.await.unwrap().unwrap().changes;
    assert_eq!(Vec::from_iter(changes.iter().map(|it| &it.name)), ["first"]);
}

#[tokio::test]
async fn a_watch_that_is_too_old_for_its_own_nodes_asks_the_oldest() {
    let cluster = Cluster::start(&["c", "a", "a", "a", "b"]).await;
    let (oldest, young) = cluster.nodes.split_first().unwrap();
    young.iter().for_each(|node| node.set(Mood::Young));
    let client = || {
        Client::new(Config {
            seeds: [young[0].entry.address.clone()].into(),
            ..cluster.config()
        })
    };
    client().put("first", "value").await.unwrap();
    let first = async || client().watch("", Some(0)).await?.next().await;
    assert_eq!(first().await.unwrap().node, oldest.entry.node);

    for mood in [Mood::Young, Mood::Dead] {
        oldest.set(mood);
        assert_eq!(first().await.unwrap_err().code, Code::TooOld);
    }
}

#[tokio::test]
async fn a_watch_waits_out_the_refusal_of_a_connection_from_before_a_new_mapping() {
    let cluster = Cluster::start(&["a"]).await;
    let (client, node) = (cluster.client(), &cluster.nodes[0]);
    let mut watch = client.watch("", None).await.unwrap();
    node.set(Mood::Remapped);
    *node.watch_replies.lock() = 0;
    let asked = node.seen.lock().requests;
    let resumed = tokio::spawn(async move {
        while watch.starts() == 1 {
            watch.next().await?;
        }
        Ok::<_, kedge_client::Error>(())
    });
    until("it is refused", async || node.seen.lock().requests > asked).await;
    sleep(Duration::from_millis(200)).await;
    node.set(Mood::Well);
    *node.watch_replies.lock() = usize::MAX;
    resumed.await.unwrap().unwrap();
}
