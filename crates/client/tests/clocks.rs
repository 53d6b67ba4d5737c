//! Reads tell the client's time, wherever the nodes can take it.

#[allow(dead_code, reason = "each test program uses a part")]
mod fake;

use std::time::{Duration, UNIX_EPOCH};

use fake::{Cluster, Mood};
use kedge_client::{Client, Code, Config, Selection, Values};
use kedge_core::format::Format;

/// Of the last read at the last node. The stand-ins find no secret.
fn told<T>(cluster: &Cluster, read: Result<T, kedge_client::Error>) -> Option<u64> {
    assert_eq!(read.err().unwrap().code, Code::NotFound);
    cluster.nodes.last().unwrap().seen.lock().clock_ms.take()
}

/// Its profiles name format 4.
async fn raised(regions: &[&str]) -> Cluster {
    Cluster::begun_at(Format::V4, regions).await
}

#[tokio::test]
async fn every_read_tells_its_own_time_or_its_callers() {
    let cluster = Cluster::start(&["a"]).await;
    let (client, began) = (cluster.client(), UNIX_EPOCH.elapsed().unwrap().as_secs());
    for clock_ms in [
        told(&cluster, client.get("name").await),
        told(&cluster, client.list("").await),
        told(&cluster, client.read(Selection::prefix("")).await),
        told(&cluster, client.history("name", Values::Newest).await),
    ] {
        let since = began..=UNIX_EPOCH.elapsed().unwrap().as_secs();
        assert!(since.contains(&(clock_ms.unwrap() / 1000)));
    }
    let anothers = client.dated(Some(7000)).get("name").await;
    assert_eq!(told(&cluster, anothers), Some(7000));
}

#[tokio::test]
async fn reads_tell_no_time_until_the_raise() {
    let cluster = raised(&["a"]).await;
    cluster.state.lock().format = Format::V4;
    let client = cluster.client();
    assert_eq!(told(&cluster, client.get("name").await), None);
    cluster.state.lock().format = Format::V5;
    let tells = async || told(&cluster, client.get("name").await).is_some();
    fake::until("a read tells the time", tells).await;
}

#[tokio::test]
async fn a_read_that_the_beacon_would_allow_waits_to_learn_the_format() {
    let cluster = raised(&["a"]).await;
    let node = &cluster.nodes[0];
    node.set(Mood::CutOff);
    let client = Client::new(Config {
        seeds: [node.entry.address.clone(), cluster.beacon().await].into(),
        ..cluster.config()
    });
    client.derive("path", "", 16).await.unwrap();
    let mend = async {
        tokio::time::sleep(Duration::from_millis(300)).await;
        node.set(Mood::Well);
    };
    let (read, ()) = tokio::join!(client.get("name"), mend);
    assert!(told(&cluster, read).is_some());
}

#[tokio::test]
async fn a_revoked_seed_cannot_talk_a_client_out_of_telling_its_time() {
    let cluster = raised(&["a", "a"]).await;
    cluster.revoke(&cluster.nodes[0]);
    cluster.nodes[0].set(Mood::NamesFormat(Format::V4));
    assert!(told(&cluster, cluster.client().get("name").await).is_some());
}
