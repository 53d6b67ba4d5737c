//! Reads tell the client's time.

#[allow(dead_code, reason = "each test program uses a part")]
mod fake;

use std::time::UNIX_EPOCH;

use fake::Cluster;
use kedge_client::{Code, Selection, Values};

/// Of the last read at the last node. The stand-ins find no secret.
fn told<T>(cluster: &Cluster, read: Result<T, kedge_client::Error>) -> Option<u64> {
    assert_eq!(read.err().unwrap().code, Code::NotFound);
    cluster.nodes.last().unwrap().seen.lock().clock_ms.take()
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
