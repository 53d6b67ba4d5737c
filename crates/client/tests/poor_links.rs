//! Nodes that are well, behind links that are narrow or that a firewall has forgotten.

#[allow(dead_code, reason = "each test program uses a part")]
mod fake;

use std::time::Duration;

use fake::{Cluster, LONG_PAGE_BYTES, Mood, Script, Step, until};
use kedge_client::{Client, Config, Part};

/// With a connection to every node. It gives up before it would close silent ones.
async fn connected() -> (Cluster, Client) {
    let cluster = Cluster::start(&["a", "a"]).await;
    let client = Client::new(Config {
        timeout: Duration::from_secs(11),
        ..cluster.config()
    });
    client.ready().await.unwrap();
    until("it has a spare", async || cluster.connections() == 2).await;
    (cluster, client)
}

#[tokio::test]
async fn no_copy_shares_the_link_with_a_page_that_is_arriving() {
    // The longer delay brings a hedge before the first byte.
    for delay in [Duration::ZERO, Duration::from_millis(500)] {
        let (cluster, client) = connected().await;
        (cluster.nodes.iter()).for_each(|it| it.set(Mood::Narrow(delay)));
        client.list("").await.unwrap();
        let sent: usize = (cluster.nodes.iter().map(|it| it.seen.lock().bytes_sent)).sum();
        assert!(sent < LONG_PAGE_BYTES * 3 / 2, "{sent} after {delay:?}");
    }
}

#[tokio::test]
async fn a_client_dials_its_own_nodes_anew_when_all_its_streams_are_silent() {
    let (cluster, client) = connected().await;
    for mut seen in cluster.nodes.iter().map(|it| it.seen.lock()) {
        seen.forgotten = seen.dials;
    }
    client.derive("path", "", 16).await.unwrap();
}

#[tokio::test]
async fn a_long_write_that_has_left_is_hedged_like_any_other() {
    let cluster = Cluster::start(&["a", "a"]).await;
    // Less than it would need to leave over a narrow link.
    let timeout = Duration::from_millis(2500);
    let client = Client::new(Config {
        timeout,
        ..cluster.config()
    });
    until("it has a spare", async || cluster.connections() == 2).await;
    let (steps, attempts) = (vec![Step::Silence, Step::Serve], 0);
    cluster.state.lock().script = Script { steps, attempts };
    let parts = (0..16).map(|it| Part::put(&it.to_string(), vec![0; 65_536]));
    client.write_all(parts.collect()).await.unwrap();
}

#[tokio::test]
async fn a_page_that_nobody_awaits_any_more_leaves_the_link_free() {
    let cluster = Cluster::start(&["a"]).await;
    let (timeout, node) = (Duration::from_secs(1), &cluster.nodes[0]);
    let client = Client::new(Config {
        timeout,
        ..cluster.config()
    });
    until("it is served", async || client.ready().await.is_ok()).await;
    node.set(Mood::Narrow(Duration::ZERO));
    assert!(client.list("").await.is_err());
    until("it is served", async || client.ready().await.is_ok()).await;
    assert!(node.seen.lock().bytes_sent < LONG_PAGE_BYTES);
}
