//! The library against nodes that fail, lie or are revoked.

#[allow(dead_code)]
mod fake;

use std::{
    fs,
    os::unix::fs::PermissionsExt,
    sync::Arc,
    time::{Duration, Instant},
};

use fake::{Cluster, Mood, Step, until};
use kedge_client::{Client, Code, Config, Credential, Profile};
use kedge_core::{ids::NodeId, lease::LEASE_LIFETIME};
use rustls::{
    ServerConfig,
    crypto::aws_lc_rs::{default_provider, sign::any_ecdsa_type},
    pki_types::PrivateKeyDer,
    sign::{CertifiedKey, SingleCertAndKey},
};
use tokio::{net::TcpListener, task::JoinSet};
use tokio_rustls::TlsAcceptor;

/// The node that answers a derive, which must be right.
async fn derive(client: &Client) -> NodeId {
    let key = client.derive("path", "context", 16).await.unwrap();
    assert_eq!(&*key, b"context         ");
    key.node
}

/// For requests that are meant to fail.
fn impatient(config: Config) -> Client {
    let timeout = Duration::from_secs(2);
    Client::new(Config { timeout, ..config })
}

#[tokio::test]
async fn many_requests_in_flight_each_get_their_own_answer() {
    let cluster = Cluster::start(&["a", "a"]).await;
    let (client, mut calls) = (cluster.client(), JoinSet::new());
    for number in 0..40_000 {
        let (client, context) = (client.clone(), format!("{number:016}"));
        calls.spawn(async move {
            *client.derive("path", &context, 16).await.unwrap() == *context.as_bytes()
        });
    }
    assert!(calls.join_all().await.into_iter().all(|right| right));
}

#[tokio::test]
async fn clients_spread_evenly_over_their_region_with_a_spare_and_a_refuge_each() {
    let mut cluster = Cluster::start(&["b", "a", "a", "a"]).await;
    let config = cluster.config();
    let clients: Vec<_> = (0..150).map(|_| Client::new(config.clone())).collect();
    for nodes in [3, 4] {
        // A fair share has a standard deviation of 6.
        let (fair, home) = (300 / nodes, &cluster.nodes[1..]);
        let even = || {
            home.iter()
                .all(|node| node.connections().abs_diff(fair) < 32)
        };
        until("the spread is even", async || {
            cluster.connections() == 450 && cluster.nodes[0].connections() == 150 && even()
        })
        .await;
        cluster.add("a").await;
    }
    drop(clients);
    until("all have closed", async || cluster.connections() == 0).await;
}

#[tokio::test]
async fn a_failing_node_costs_no_request() {
    let moods = [
        Mood::Dead,
        Mood::Paused,
        Mood::Refusing(Code::Unavailable),
        Mood::ShortKeys,
    ];
    for mood in moods {
        let cluster = Cluster::start(&["a", "a"]).await;
        let client = cluster.client();
        until("the spare is warm", async || cluster.connections() == 2).await;
        let first = derive(&client).await;
        cluster.node(first).set(mood);
        for _ in 0..100 {
            assert_ne!(derive(&client).await, first, "{mood:?}");
        }
    }
}

#[tokio::test]
async fn a_starved_node_comes_after_its_neighbour_and_before_another_region() {
    let cluster = Cluster::start(&["a", "a", "far"]).await;
    cluster.nodes[2].set(Mood::Far(Duration::from_millis(400)));
    let client = cluster.client();
    let home = &cluster.nodes[..2];
    until("it is warm", async || {
        home.iter().all(|it| it.connections() > 0)
    })
    .await;
    let most_are_from = async |node: usize| {
        let before = home[node].seen.lock().requests;
        for _ in 0..50 {
            derive(&client).await;
        }
        home[node].seen.lock().requests - before > 40
    };
    let first = usize::from(most_are_from(1).await);
    home[first].set(Mood::Starved);
    until("it prefers the other", async || {
        most_are_from(1 - first).await
    })
    .await;
    home[1 - first].set(Mood::Dead);
    until("it stays at home", async || most_are_from(first).await).await;
}

#[tokio::test]
async fn a_slow_or_departing_node_is_left_alone() {
    for mood in [Mood::Far(Duration::from_millis(900)), Mood::GoingAway] {
        let cluster = Cluster::start(&["a", "a"]).await;
        let client = cluster.client();
        let first = cluster.node(derive(&client).await);
        first.set(mood);
        until("it is asked nothing", async || {
            let before = first.seen.lock().requests;
            for _ in 0..50 {
                derive(&client).await;
            }
            first.seen.lock().requests == before
        })
        .await;
    }
}

#[tokio::test]
async fn a_node_that_answers_others_is_not_left_for_a_decrypt_that_waits() {
    let cluster = Cluster::start(&["a", "far"]).await;
    let far = &cluster.nodes[1];
    far.set(Mood::Far(Duration::from_millis(400)));
    let client = cluster.client();
    let is_home = async || cluster.node(derive(&client).await).entry.region == "a";
    until("it is warm", async || {
        far.connections() > 0 && is_home().await
    })
    .await;
    cluster.state.lock().script = fake::Script {
        steps: vec![Step::Silence, Step::Serve],
        attempts: 0,
    };
    let meanwhile = async {
        until("it is hedged", async || {
            far.seen.lock().use_height.is_some()
        })
        .await;
        assert!(is_home().await);
    };
    let (decrypted, ()) = tokio::join!(client.decrypt("key", "ciphertext", ""), meanwhile);
    assert_eq!(decrypted.unwrap_err().code, Code::NotFound);
    // Only the first node that is asked says so.
    let refusal = kedge_core::error::Error::new(Code::Invalid, "as told");
    cluster.state.lock().script = fake::Script {
        steps: vec![Step::Fail(refusal), Step::Silence],
        attempts: 0,
    };
    let first = client.derive("path", "context", 16).await.unwrap_err().node;
    assert_eq!(cluster.node(first.unwrap()).entry.region, "a");
}

#[tokio::test]
async fn a_client_whose_nodes_both_depart_finds_the_one_that_stays() {
    let cluster = Cluster::start(&["a"; 24]).await;
    let _client = cluster.client();
    until("it is warm", async || cluster.connections() == 2).await;
    let (used, unused): (Vec<_>, Vec<_>) = cluster
        .nodes
        .iter()
        .partition(|node| node.connections() > 0);
    for (node, mood) in unused[1..]
        .iter()
        .zip([Mood::Dead, Mood::GoingAway].iter().cycle())
    {
        node.set(*mood);
    }
    used.iter().for_each(|node| node.set(Mood::GoingAway));
    until("it has found it", async || unused[0].connections() == 1).await;
}

#[tokio::test]
async fn a_departing_node_is_not_left_for_a_spare_that_has_died_unnoticed() {
    let cluster = Cluster::start(&["a", "a"]).await;
    let client = cluster.client();
    until("it is warm", async || cluster.connections() == 2).await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    let used = cluster.node(derive(&client).await);
    cluster.nodes.iter().for_each(|it| it.set(Mood::Paused));
    used.set(Mood::GoingAway);
    for _ in 0..100 {
        tokio::time::sleep(Duration::from_millis(20)).await;
        assert_eq!(used.connections(), 1);
    }
    assert_eq!(derive(&client).await, used.entry.node);
    let spare = cluster
        .nodes
        .iter()
        .find(|it| it.entry.node != used.entry.node);
    spare.unwrap().set(Mood::Well);
    until("it has left", async || used.connections() == 0).await;
}

#[tokio::test]
async fn a_lost_region_is_left_for_the_nearest_and_returned_to() {
    for mood in [Mood::Dead, Mood::Paused] {
        let cluster = Cluster::start(&["a", "a", "a", "a", "far", "near"]).await;
        cluster.nodes[4].set(Mood::Far(Duration::from_millis(400)));
        cluster.nodes[5].set(Mood::Far(Duration::from_millis(20)));
        let (client, home) = (cluster.client(), &cluster.nodes[..4]);
        let region = async || cluster.node(derive(&client).await).entry.region.clone();
        until("it is at home", async || region().await == "a").await;
        home.iter().for_each(|node| node.set(mood));
        until("it has moved", async || region().await == "near").await;
        home.iter().for_each(|node| node.set(Mood::Well));
        until("it is back", async || region().await == "a").await;
    }
}

#[tokio::test]
async fn the_refuge_is_in_the_nearest_other_region() {
    let cluster = Cluster::start(&["a", "a", "far", "near"]).await;
    cluster.nodes[2].set(Mood::Far(Duration::from_millis(400)));
    cluster.nodes[3].set(Mood::Far(Duration::from_millis(20)));
    let _client = cluster.client();
    let connections = || cluster.nodes.iter().map(|node| node.connections());
    until("it has tried both", async || connections().eq([1, 1, 1, 1])).await;
    until("it has chosen", async || connections().eq([1, 1, 0, 1])).await;
}

#[tokio::test]
async fn a_client_with_no_region_finds_the_nearest() {
    let cluster = Cluster::start(&["far", "far", "near", "near"]).await;
    let far = &cluster.nodes[..2];
    far.iter()
        .for_each(|node| node.set(Mood::Far(Duration::from_millis(500))));
    let _client = Client::new(Config {
        region: None,
        ..cluster.config()
    });
    let connections = |nodes: std::ops::Range<usize>| -> usize {
        cluster.nodes[nodes]
            .iter()
            .map(|node| node.connections())
            .sum()
    };
    until("it has moved", async || {
        (connections(0..2), connections(2..4)) == (1, 2)
    })
    .await;
}

#[tokio::test]
async fn a_region_cut_off_from_the_registry_lapses_no_lease() {
    let cluster = Cluster::start(&["a", "a", "a", "b"]).await;
    let client = impatient(cluster.config());
    until("it is served", async || client.ready().await.is_ok()).await;
    cluster.nodes[..3]
        .iter()
        .for_each(|node| node.set(Mood::CutOff));
    let cut = Instant::now();
    until("the first lease is long over", async || {
        derive(&client).await;
        cut.elapsed() > LEASE_LIFETIME + Duration::from_secs(3)
    })
    .await;
    assert!(cluster.nodes[3].seen.lock().leases >= 2);
}

#[tokio::test]
async fn a_revoked_node_that_answers_on_is_dropped() {
    let cluster = Cluster::start(&["a", "a", "a"]).await;
    let client = cluster.client();
    let revoked = cluster.node(derive(&client).await);
    cluster.revoke(revoked);
    until("it is dropped", async || revoked.connections() == 0).await;
    assert_ne!(derive(&client).await, revoked.entry.node);
}

#[tokio::test]
async fn a_revoked_node_is_dropped_although_no_other_can_take_its_place() {
    let cluster = Cluster::start(&["a"]).await;
    let client = impatient(cluster.config());
    let is_served = async || client.derive("path", "context", 16).await.is_ok();
    until("it is served", is_served).await;
    cluster.revoke(&cluster.nodes[0]);
    until("it refuses", async || !is_served().await).await;
}

#[tokio::test]
async fn a_revoked_seed_is_asked_only_for_a_lease() {
    let cluster = Cluster::start(&["a", "a"]).await;
    cluster.revoke(&cluster.nodes[0]);
    cluster.client().put("name", "value").await.unwrap();
    let seen = cluster.nodes[0].seen.lock();
    assert!(seen.leases > 0 && seen.requests == 0);
}

#[tokio::test]
async fn a_revoked_seed_that_connects_after_the_lease_is_no_last_resort() {
    let cluster = Cluster::start(&["a", "a"]).await;
    let (revoked, member) = (&cluster.nodes[0], &cluster.nodes[1]);
    cluster.revoke(revoked);
    revoked.set(Mood::Paused);
    let seeds = [revoked, member].map(|node| node.entry.address.clone());
    let client = impatient(Config {
        seeds: seeds.into(),
        ..cluster.config()
    });
    until("it is served", async || client.ready().await.is_ok()).await;
    revoked.set(Mood::Well);
    member.set(Mood::Refusing(Code::Unavailable));
    assert!(client.put("name", "value").await.is_err());
    assert_eq!(revoked.seen.lock().requests, 0);
}

#[tokio::test]
async fn nothing_is_sent_or_accepted_once_the_lease_is_over() {
    let cluster = Cluster::start(&["a"]).await;
    let (client, node) = (cluster.client(), &cluster.nodes[0]);
    derive(&client).await;
    node.set(Mood::CutOff);
    node.holds_derives(true);
    let too_late = async {
        tokio::time::sleep(LEASE_LIFETIME).await;
        let before = node.seen.lock().requests;
        node.holds_derives(false);
        let unsent = tokio::time::timeout(Duration::from_secs(1), client.put("name", "value"));
        assert!(unsent.await.is_err());
        assert_eq!(node.seen.lock().requests, before);
    };
    tokio::select! {
        _ = derive(&client) => panic!("an answer was accepted after the lease's end"),
        () = too_late => {}
    }
    node.set(Mood::Well);
    derive(&client).await;
}

#[tokio::test]
async fn a_replayed_or_forged_lease_or_a_false_roster_is_refused() {
    for (mood, why) in [
        (Mood::ReplaysLeases, "did not sign"),
        (Mood::SignsItsOwnLeases, "did not sign"),
        (Mood::ForgesRoster, "not the lease's"),
    ] {
        let cluster = Cluster::start(&["a", "a"]).await;
        cluster.nodes[0].set(mood);
        let client = impatient(cluster.config());
        until(why, async || {
            client
                .put("a", "b")
                .await
                .unwrap_err()
                .message
                .contains(why)
        })
        .await;
        assert_eq!(cluster.nodes[0].seen.lock().requests, 0);
    }
}

#[tokio::test]
async fn a_client_of_a_later_root_takes_no_lease_from_the_first() {
    let cluster = Cluster::start(&["a"]).await;
    let trust = kedge_client::Trust::with_ca(&cluster.root, Some(&cluster.root.node_ca)).unwrap();
    let client = impatient(kedge_client::Config {
        trust,
        ..cluster.config()
    });
    until("a refusal", async || {
        let answer = client.put("a", "b").await;
        answer.unwrap_err().message.contains("did not sign")
    })
    .await;
    assert_eq!(cluster.nodes[0].seen.lock().requests, 0);
}

#[tokio::test]
async fn a_registry_that_went_back_is_refused() {
    let went_back = async |epochs, blocks| {
        let cluster = Cluster::start(&["a"]).await;
        let client = impatient(cluster.config());
        until("it is served", async || client.ready().await.is_ok()).await;
        cluster.state.lock().epoch -= epochs;
        cluster.state.lock().height -= blocks;
        let refused = async || {
            client
                .ready()
                .await
                .is_err_and(|error| error.message.contains("is behind"))
        };
        until("it refuses", refused).await;
    };
    tokio::join!(went_back(1, 0), went_back(0, 1));
}

#[tokio::test]
async fn a_lease_from_a_new_branch_is_taken_only_if_that_has_what_the_client_wrote() {
    let restarted = async |has_write: bool| {
        let cluster = Cluster::start(&["a"]).await;
        let client = impatient(cluster.config());
        until("it writes", async || client.put("db", "new").await.is_ok()).await;
        let leases = {
            let mut state = cluster.state.lock();
            state.epoch += 1 << 24;
            state.forgot_after = Some(if has_write { u64::MAX } else { 0 });
            cluster.nodes[0].seen.lock().leases
        };
        let is_behind = |error: kedge_client::Error| error.message.contains("is behind");
        match has_write {
            true => {
                let renewed = async || cluster.nodes[0].seen.lock().leases > leases + 2;
                until("it renews", renewed).await;
                until("it is served", async || client.ready().await.is_ok()).await;
            }
            false => {
                until("it refuses", async || {
                    client.ready().await.is_err_and(is_behind)
                })
                .await
            }
        }
    };
    tokio::join!(restarted(true), restarted(false));
}

#[tokio::test]
async fn a_client_asks_about_a_new_branch_by_name_even_if_its_epoch_has_not_leapt() {
    let cluster = Cluster::start(&["a"]).await;
    let client = impatient(cluster.config());
    for (old, writes, earlier) in [(0, true, None), (1, false, Some(0)), (2, true, None)] {
        let leases = cluster.nodes[0].seen.lock().leases;
        let renewed = async || cluster.nodes[0].seen.lock().leases > leases;
        until("it renews", renewed).await;
        if writes {
            until("it writes", async || client.put("db", "new").await.is_ok()).await;
        }
        cluster.state.lock().branch = old + 1;
        let told = || cluster.nodes[0].seen.lock().told.unwrap_or_default();
        until("it asks", async || {
            told().branch.map(|it| it.0) == Some(old)
        })
        .await;
        assert_eq!(
            told().earlier.and_then(|it| it.branch).map(|it| it.0),
            earlier
        );
    }
}

#[tokio::test]
async fn strangers_are_told_apart_from_outages() {
    let (ours, theirs) = (Cluster::start(&["a"]).await, Cluster::start(&["a"]).await);
    let credential = Credential::from_pem(&theirs.pem()).unwrap();
    let stranger = Client::new(Config {
        credential,
        ..ours.config()
    });
    assert_eq!(stranger.ready().await.unwrap_err().code, Code::Forbidden);

    let lost = impatient(Config {
        seeds: theirs.config().seeds,
        ..ours.config()
    });
    let why = "not a node of this profile's cluster";
    until(why, async || {
        lost.ready().await.unwrap_err().message.contains(why)
    })
    .await;

    ours.nodes[0].set(Mood::Refusing(Code::Forbidden));
    assert_eq!(
        ours.client().ready().await.unwrap_err().code,
        Code::Forbidden
    );
}

#[tokio::test]
async fn a_write_whose_answer_is_lost_applies_once() {
    let cluster = Cluster::start(&["a", "a"]).await;
    let client = cluster.client();
    client.ready().await.unwrap();
    cluster
        .nodes
        .iter()
        .for_each(|node| node.set(Mood::LosesOutcomes));
    let attempts = || {
        cluster
            .nodes
            .iter()
            .map(|node| node.seen.lock().requests)
            .sum::<usize>()
    };
    let heal = async {
        until("it has been retried", async || attempts() >= 3).await;
        cluster.nodes[1].set(Mood::Well);
    };
    let (written, ()) = tokio::join!(client.put("name", "value"), heal);
    assert_eq!(written.unwrap().version, 1);
    assert_eq!(cluster.state.lock().changes.len(), 1);
}

#[tokio::test]
async fn a_write_is_unavailable_only_if_it_certainly_did_not_apply() {
    let cluster = Cluster::start(&["a"]).await;
    let (client, node) = (impatient(cluster.config()), &cluster.nodes[0]);
    until("it is served", async || client.ready().await.is_ok()).await;
    node.set(Mood::Refusing(Code::Unavailable));
    let code = async || client.put("name", "value").await.unwrap_err().code;
    until("it is refused for certain", async || {
        code().await == Code::Unavailable
    })
    .await;

    node.set(Mood::LosesOutcomes);
    let then_refuse = async {
        until("it applies", async || {
            !cluster.state.lock().changes.is_empty()
        })
        .await;
        node.set(Mood::Refusing(Code::Forbidden));
    };
    assert_eq!(tokio::join!(code(), then_refuse).0, Code::OutcomeUnknown);
}

#[tokio::test]
async fn a_write_gets_a_new_id_only_if_the_old_one_did_nothing() {
    let cluster = Cluster::start(&["a"]).await;
    let (client, node) = (cluster.client(), &cluster.nodes[0]);
    let forget_receipts = || {
        let mut state = cluster.state.lock();
        state.height += 10;
        state.receipts_from = state.height;
    };
    client.ready().await.unwrap();
    forget_receipts();
    assert_eq!(client.put("name", "value").await.unwrap().version, 1);

    node.set(Mood::LosesOutcomes);
    let then_forget = async {
        until("it applies", async || {
            cluster.state.lock().changes.len() == 2
        })
        .await;
        forget_receipts();
        node.set(Mood::Well);
    };
    let (written, ()) = tokio::join!(client.put("name", "value"), then_forget);
    assert_eq!(written.unwrap_err().code, Code::OutcomeUnknown);
    assert_eq!(cluster.state.lock().changes.len(), 2);
}

#[tokio::test]
async fn overload_is_not_answered_with_more_load() {
    let cluster = Cluster::start(&["a", "a", "a", "b"]).await;
    let client = cluster.client();
    client.ready().await.unwrap();
    cluster
        .nodes
        .iter()
        .for_each(|node| node.set(Mood::Refusing(Code::Overloaded)));
    assert_eq!(
        client.put("name", "value").await.unwrap_err().code,
        Code::Overloaded
    );
    let attempts = cluster.nodes.iter().map(|node| node.seen.lock().requests);
    assert!(attempts.sum::<usize>() <= 4);
}

#[tokio::test]
async fn a_watch_has_no_gap_when_its_node_fails() {
    let cluster = Cluster::start(&["a", "a", "a"]).await;
    let client = cluster.client();
    let mut watch = client.watch("", None).await.unwrap();
    let mut versions = Vec::new();
    for (mood, through) in [(Mood::Dead, 10), (Mood::Paused, 20)] {
        cluster.node(watch.next().await.unwrap().node).set(mood);
        for _ in 0..10 {
            client.put("name", "value").await.unwrap();
        }
        while watch.version() < through {
            let changes = watch.next().await.unwrap().changes;
            versions.extend(changes.iter().map(|change| change.version));
        }
    }
    assert!(versions.into_iter().eq(1..=20));
}

#[tokio::test]
async fn a_new_certificate_is_taken_up_without_a_failed_request() {
    let cluster = Cluster::start(&["a", "a"]).await;
    let folder = tempfile::tempdir().unwrap();
    let pem = folder.path().join("app.pem");
    fs::write(&pem, cluster.pem()).unwrap();
    fs::set_permissions(&pem, fs::Permissions::from_mode(0o600)).unwrap();
    let mut profile = Profile::new(cluster.config().seeds.to_vec(), cluster.root.clone());
    profile.credential = Some("app.pem".into());
    let path = folder.path().join("app.toml");
    fs::write(
        &path,
        format!("\u{feff}{}", profile.to_toml().replace('\n', "\r\n")),
    )
    .unwrap();
    let client = Client::from_profile(&Profile::load(&path).unwrap()).unwrap();
    derive(&client).await;

    let (certificate, key) = cluster.issue();
    let indented = (certificate.pem() + &key.serialize_pem()).replace('\n', "\r\n  ");
    fs::write(&pem, indented).unwrap();
    let new = [certificate.der().to_vec()];
    until("only the new one is in use", async || {
        derive(&client).await;
        cluster
            .nodes
            .iter()
            .all(|node| node.seen.lock().open == new)
    })
    .await;
}

#[tokio::test]
async fn a_nodes_certificate_is_worthless_without_its_key() {
    let cluster = Cluster::start(&["a"]).await;
    let (certificate, own) = cluster.issue();
    for (key, is_own) in [(own, true), (cluster.issue().1, false)] {
        let signer = any_ecdsa_type(&PrivateKeyDer::Pkcs8(key.serialize_der().into())).unwrap();
        let shown = CertifiedKey::new(vec![certificate.der().clone()], signer);
        let tls = ServerConfig::builder_with_provider(default_provider().into())
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_no_client_auth()
            .with_cert_resolver(Arc::new(SingleCertAndKey::from(shown)));
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = Client::new(Config {
            seeds: [listener.local_addr().unwrap().to_string()].into(),
            ..cluster.config()
        });
        tokio::spawn(async move { client.ready().await });
        let (stream, _) = listener.accept().await.unwrap();
        let handshake = TlsAcceptor::from(Arc::new(tls)).accept(stream).await;
        assert_eq!(handshake.is_ok(), is_own);
    }
}

#[tokio::test]
async fn with_no_node_to_give_a_lease_the_registry_vouches_for_members_alone() {
    let cluster = Cluster::start(&["a", "b"]).await;
    let [revoked, member] = &cluster.nodes[..] else {
        unreachable!()
    };
    cluster.revoke(revoked);
    cluster.nodes.iter().for_each(|node| node.set(Mood::CutOff));
    let seeds = [revoked.entry.address.clone(), cluster.beacon().await];
    let client = Client::new(Config {
        seeds: seeds.into(),
        ..cluster.config()
    });
    assert_eq!(derive(&client).await, member.entry.node);
    assert_eq!(revoked.seen.lock().requests, 0);
}

#[tokio::test]
async fn the_beacons_height_does_not_spare_a_use_of_a_named_key_its_confirm() {
    for (mood, needed) in [(Mood::Well, 10), (Mood::CutOff, u64::MAX)] {
        let cluster = Cluster::start(&["a"]).await;
        let node = &cluster.nodes[0];
        node.set(mood);
        let mut seeds = vec![node.entry.address.clone()];
        if mood == Mood::CutOff {
            seeds.push(cluster.beacon().await);
        }
        let client = Client::new(Config {
            seeds: seeds.into(),
            ..cluster.config()
        });
        let refused = client.encrypt("key", "plain", "").await.unwrap_err();
        assert_eq!(refused.code, Code::NotFound);
        assert_eq!(node.seen.lock().use_height, Some(needed));
    }
}

#[tokio::test]
async fn a_client_that_wrote_before_its_first_lease_asks_about_a_new_branch_too() {
    let cluster = Cluster::start(&["a"]).await;
    let node = &cluster.nodes[0];
    node.set(Mood::CutOff);
    let seeds = [node.entry.address.clone(), cluster.beacon().await];
    let client = Client::new(Config {
        seeds: seeds.into(),
        ..cluster.config()
    });
    until("it writes", async || client.put("db", "new").await.is_ok()).await;
    {
        let mut state = cluster.state.lock();
        state.epoch += 1 << 24;
        state.forgot_after = Some(0);
    }
    node.set(Mood::Well);
    let is_behind = |error: kedge_client::Error| error.message.contains("is behind");
    until("it refuses", async || {
        client.ready().await.is_err_and(is_behind)
    })
    .await;
}
