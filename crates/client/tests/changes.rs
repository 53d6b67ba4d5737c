//! A client whose app, or whose cluster's format, changes while it runs.

#[allow(dead_code, reason = "each test program uses a part")]
mod fake;

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use fake::{Cluster, Mood, Script, Step, until};
use kedge_client::{Client, Code, Config, Reason};
use kedge_core::format::Format;

/// With a connection to each of two nodes.
async fn client_of_pay() -> (Cluster, Client) {
    let cluster = Cluster::start(&["a", "a"]).await;
    let client = Client::new(Config {
        credential: cluster.credential_of("pay"),
        ..cluster.config()
    });
    client.ready().await.unwrap();
    until("it has a spare", async || cluster.connections() == 2).await;
    (cluster, client)
}

async fn move_to_shop(cluster: &Cluster, client: &Client) {
    let (before, credential) = (client.app_changes(), cluster.credential_of("shop"));
    client.set_credential(credential).await.unwrap();
    until("it answers as the new app", async || {
        client.derive("path", "", 16).await.unwrap();
        client.app_changes() > before
    })
    .await;
}

fn script(cluster: &Cluster, steps: &[Step]) {
    let (steps, attempts) = (steps.to_vec(), 0);
    cluster.state.lock().script = Script { steps, attempts };
}

#[tokio::test]
async fn no_retry_goes_back_to_the_former_app() {
    let (cluster, client) = client_of_pay().await;
    move_to_shop(&cluster, &client).await;
    let refusal = kedge_core::error::Error::new(Code::Unavailable, "as told");
    script(&cluster, &[Step::Fail(refusal), Step::Serve]);
    client.put("name", "value").await.unwrap();
    let writers = cluster.state.lock().writers.clone();
    assert!(
        writers.len() >= 2 && !writers.contains(&"pay"),
        "{writers:?}"
    );
}

#[tokio::test]
async fn a_write_that_may_have_applied_is_not_repeated_in_the_next_app() {
    let (cluster, client) = client_of_pay().await;
    let unknown = kedge_core::error::Error::new(Code::OutcomeUnknown, "as told");
    script(&cluster, &[Step::Fail(unknown)]);
    let change = async {
        until("it is sent", async || {
            !cluster.state.lock().writers.is_empty()
        })
        .await;
        client.set_credential(cluster.credential_of("shop")).await
    };
    let (written, _) = tokio::join!(client.put("name", "value"), change);
    assert_eq!(written.unwrap_err().code, Code::OutcomeUnknown);
    assert!(!cluster.state.lock().writers.contains(&"shop"));
}

#[tokio::test]
async fn a_write_that_is_under_way_at_the_change_gets_its_outcome() {
    let (cluster, client) = client_of_pay().await;
    let set = |mood| cluster.nodes.iter().for_each(|it| it.set(mood));
    set(Mood::Far(Duration::from_secs(2)));
    let change = async {
        until("it is sent", async || {
            !cluster.state.lock().writers.is_empty()
        })
        .await;
        set(Mood::Well);
        move_to_shop(&cluster, &client).await;
    };
    let job = client.for_one_app(None);
    tokio::join!(job.put("name", "value"), change).0.unwrap();
    assert_eq!(job.only_app(), Some("pay"));
    assert!(!cluster.state.lock().writers.contains(&"shop"));
}

#[tokio::test]
async fn a_job_of_several_requests_does_not_go_on_in_the_next_app() {
    let (cluster, client) = client_of_pay().await;
    let job = client.for_one_app(None);
    job.put("first", "value").await.unwrap();
    move_to_shop(&cluster, &client).await;
    let refusal = job.put("second", "value").await.unwrap_err();
    assert_eq!(refusal.reason, Some(Reason::Reconnect));
    assert!(!cluster.state.lock().writers.contains(&"shop"));
}

#[tokio::test]
async fn only_the_end_of_the_present_certificate_is_final() {
    let (cluster, client) = client_of_pay().await;
    let why = "this certificate has expired; ask for a new one";
    let expired = Step::Fail(kedge_core::error::Error::new(Code::Forbidden, why));
    script(&cluster, &[expired.clone(), Step::Serve]);
    // No task runs between these two, so the read leaves on a connection of the former certificate.
    (client.set_credential(cluster.credential_of("pay")).await).unwrap();
    client.get("name").await.unwrap();
    script(&cluster, &[expired]);
    assert_eq!(client.get("name").await.unwrap_err().code, Code::Forbidden);
}

#[tokio::test]
async fn a_raise_is_known_at_once_even_with_an_older_lease_on_its_way() {
    let cluster = Cluster::begun_at(Format::V6, &["a"]).await;
    cluster.state.lock().format = Format::V6;
    let (client, node) = (cluster.client(), &cluster.nodes[0]);
    assert!(!client.has_format(Format::V7).await.unwrap());
    node.set(Mood::Far(Duration::from_millis(250)));
    let leases = node.seen.lock().leases;
    until("a renewal", async || node.seen.lock().leases > leases).await;
    cluster.state.lock().format = Format::V7;
    assert!(client.has_format(Format::V7).await.unwrap());
}

#[tokio::test]
async fn a_revoked_seed_cannot_feign_a_raise() {
    let cluster = Cluster::begun_at(Format::V6, &["a", "a"]).await;
    cluster.state.lock().format = Format::V6;
    cluster.revoke(&cluster.nodes[0]);
    cluster.nodes[0].set(Mood::NamesFormat(Format::V7));
    let client = cluster.client();
    client.derive("path", "", 16).await.unwrap();
    assert!(!client.has_format(Format::V7).await.unwrap());
}

#[tokio::test]
async fn a_cluster_of_an_older_format_gets_no_read_or_write_until_its_raise() {
    for format in [Format::V4, Format::V5] {
        let cluster = Cluster::begun_at(format, &["a"]).await;
        cluster.state.lock().format = format;
        let node = &cluster.nodes[0];
        let client = Client::new(Config {
            seeds: [node.entry.address.clone(), cluster.beacon().await].into(),
            timeout: Duration::from_secs(2),
            ..cluster.config()
        });
        let put = || client.put("name", "value");
        let (read, written) = tokio::join!(client.get("name"), put());
        for error in [read.err().unwrap(), written.unwrap_err()] {
            assert_eq!(error.code, Code::Unavailable);
            let why = format!("the cluster has format {format}");
            assert!(error.message.contains(&why), "{error}");
        }
        assert_eq!(node.seen.lock().requests, 0);

        cluster.state.lock().format = Format::V6;
        until("a write is taken", async || put().await.is_ok()).await;
    }
}

#[tokio::test]
async fn a_write_whose_author_goes_while_it_awaits_a_lease_is_never_sent() {
    let cluster = Cluster::start(&["a"]).await;
    let (client, waits) = (cluster.client(), AtomicBool::new(true));
    let brief = client.awaited_while(move || waits.swap(false, Relaxed));
    let refusal = brief.put("name", "value").await.unwrap_err();
    assert_eq!(refusal.code, Code::Unavailable);
    client.ready().await.unwrap();
    assert!(cluster.state.lock().writers.is_empty());
}
