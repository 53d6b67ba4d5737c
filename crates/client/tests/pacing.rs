//! How soon the library dials, and how hard it asks, when nodes can't serve it.

#[allow(dead_code)]
mod fake;

use std::time::Duration;

use fake::{Cluster, Mood, Seen, until};
use kedge_client::{Client, Code};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep, timeout},
};

#[tokio::test]
async fn a_new_client_follows_directions_for_a_lease_and_for_nothing_else() {
    for mood in [Mood::CutOff, Mood::Refusing(Code::Unavailable)] {
        let cluster = Cluster::start(&["a", "a", "b"]).await;
        let [seed, revoked, member] = &cluster.nodes[..] else {
            unreachable!()
        };
        seed.set(mood);
        cluster.revoke(revoked);
        cluster.state.lock().directions = vec![revoked.entry.address.clone()];
        let client = cluster.client();
        client.put("name", "value").await.unwrap();
        seed.set(Mood::Dead);
        let written = client.put("name", "value").await.unwrap();
        assert_eq!(written.node, member.entry.node);
        let seen = revoked.seen.lock();
        assert!(seen.leases > 0 && seen.requests == 0);
    }
}

#[tokio::test]
async fn a_stall_of_the_whole_cluster_costs_no_connection() {
    let cluster = Cluster::start(&["a"; 12]).await;
    let client = cluster.client();
    client.ready().await.unwrap();
    until("it is warm", async || cluster.connections() >= 2).await;
    let set = |mood| cluster.nodes.iter().for_each(|node| node.set(mood));
    let open = || cluster.nodes.iter().map(|node| node.connections());
    let old: Vec<_> = open().collect();
    set(Mood::Paused);
    let resume = async {
        // Twice the silence after which one node alone would be replaced.
        sleep(Duration::from_secs(6)).await;
        set(Mood::Well);
    };
    let (key, ()) = tokio::join!(client.derive("path", "context", 16), resume);
    key.unwrap();
    sleep(Duration::from_millis(100)).await;
    assert!(open().zip(old).all(|(now, before)| now >= before));
}

#[tokio::test]
async fn retries_that_bring_nothing_run_dry_and_those_that_win_do_not() {
    const CALLS: usize = 2000;
    let cluster = Cluster::start(&["a", "a", "a"]).await;
    let client = cluster.client();
    client.ready().await.unwrap();
    let set = |mood| cluster.nodes.iter().for_each(|node| node.set(mood));
    let asked = || -> usize { cluster.nodes.iter().map(|it| it.seen.lock().requests).sum() };
    set(Mood::Refusing(Code::Unavailable));
    let mut calls = JoinSet::new();
    for client in vec![client.clone(); CALLS] {
        calls.spawn(async move { client.derive("path", "context", 16).await.is_ok() });
    }
    until("each was sent", async || asked() >= CALLS).await;
    sleep(Duration::from_secs(1)).await;
    assert!(asked() < CALLS + CALLS / 10, "{}", asked());
    set(Mood::Well);
    assert_eq!(calls.join_all().await, [true; CALLS]);
}

#[tokio::test]
async fn a_client_whose_own_nodes_refuse_settles_on_another_at_home() {
    let cluster = Cluster::start(&["a", "a", "a", "a", "b"]).await;
    cluster.nodes[4].set(Mood::Far(Duration::from_millis(30)));
    let client = cluster.client();
    client.ready().await.unwrap();
    let server = async || client.derive("path", "context", 16).await.unwrap().node;
    let mut refusing = Vec::new();
    while refusing.len() < 3 {
        until("it is at home", async || {
            server().await != cluster.nodes[4].entry.node
        })
        .await;
        let node = server().await;
        if node != cluster.nodes[4].entry.node {
            cluster.node(node).set(Mood::Refusing(Code::Unavailable));
            refusing.push(node);
        }
    }
    until("it has found the last one", async || {
        server().await != cluster.nodes[4].entry.node
    })
    .await;
    assert!(!refusing.contains(&server().await));
}

#[tokio::test]
async fn a_client_that_is_served_does_not_press_full_nodes_for_a_spare() {
    let mut cluster = Cluster::start(&["a", "a", "a", "a", "a", "a"]).await;
    cluster.nodes[1..]
        .iter()
        .for_each(|node| node.set(Mood::Full));
    let client = cluster.client();
    client.ready().await.unwrap();
    let refused = || -> usize {
        cluster
            .nodes
            .iter()
            .map(|it| it.seen.lock().turned_away)
            .sum()
    };
    until("a spare is turned away", async || refused() > 0).await;
    sleep(Duration::from_secs(8)).await;
    assert!(refused() <= 3, "{}", refused());
    // The pauses double from 4 s, and each varies by half.
    sleep(Duration::from_secs(19)).await;
    assert!((2..=4).contains(&refused()), "{}", refused());
    client.derive("path", "context", 16).await.unwrap();

    // The pause after the fourth is 16 s at least, and a node that joins need not wait for it.
    until("the fourth is turned away", async || refused() > 3).await;
    let began = Instant::now();
    cluster.nodes[1..].iter().for_each(|it| cluster.revoke(it));
    let new = cluster.add("a").await;
    until("it dials the new node", async || new.connections() > 0).await;
    assert!(began.elapsed() < Duration::from_secs(14));
}

/// With a spare and a refuge, and eight more nodes that it could dial.
async fn settled() -> (Cluster, Client) {
    let cluster = Cluster::start(&["a", "a", "a", "a", "a", "a", "b", "b", "b", "b", "b"]).await;
    let client = cluster.client();
    let abroad = || cluster.nodes[6..].iter().any(|node| node.connections() > 0);
    until("it has settled", async || {
        // Its seed may not be one of the two nodes that it wants, and it dials those within 2 s.
        let dials = total(&cluster, |seen| seen.dials);
        tokio::time::sleep(Duration::from_millis(2500)).await;
        abroad() && cluster.connections() == 3 && total(&cluster, |seen| seen.dials) == dials
    })
    .await;
    (cluster, client)
}

fn total(cluster: &Cluster, count: impl Fn(&Seen) -> usize) -> usize {
    cluster.nodes.iter().map(|it| count(&it.seen.lock())).sum()
}

#[tokio::test]
async fn late_requests_bring_no_dial_and_few_copies() {
    const CALLS: usize = 30;
    const LATE: Duration = Duration::from_millis(120);
    let lateness = async |mood, most_copies| {
        let (cluster, client) = settled().await;
        let dials = total(&cluster, |seen| seen.dials);
        cluster.nodes.iter().for_each(|node| node.set(mood));
        for _ in 0..CALLS {
            client.derive("path", "context", 16).await.unwrap();
        }
        assert_eq!(total(&cluster, |seen| seen.dials), dials, "{mood:?}");
        let copies = total(&cluster, |seen| seen.requests) - CALLS;
        assert!(copies <= most_copies, "{mood:?}: {copies}");
    };
    // Nodes that do not say why they are late leave it to the budget.
    tokio::join!(lateness(Mood::Busy(LATE), 6), lateness(Mood::Far(LATE), 20));
}

#[tokio::test]
async fn a_burst_leaves_a_frozen_region_although_the_budget_could_pay_for_few() {
    let (cluster, client) = settled().await;
    cluster.nodes[..6]
        .iter()
        .for_each(|node| node.set(Mood::Paused));
    let mut calls = JoinSet::new();
    for client in vec![client; 2000] {
        calls.spawn(async move { client.derive("path", "context", 16).await.is_ok() });
    }
    assert_eq!(calls.join_all().await, [true; 2000]);
}

#[tokio::test]
async fn a_client_whose_links_are_all_silent_dials_a_node_that_is_not() {
    let (cluster, client) = settled().await;
    let linked = cluster.nodes.iter().filter(|node| node.connections() > 0);
    linked.for_each(|node| node.set(Mood::Paused));
    client.derive("path", "context", 16).await.unwrap();
    assert!(cluster.connections() > 3);
}

/// Whether a client dials at most once in 3 s, after the 10 that its credit and its first probe allow.
async fn dials_seldom_when_hung_up_on() -> bool {
    let cluster = Cluster::start(&["a"; 6]).await;
    let (client, began) = (cluster.client(), Instant::now());
    client.ready().await.unwrap();
    cluster
        .nodes
        .iter()
        .for_each(|node| node.set(Mood::LosesOutcomes));
    let writing = timeout(Duration::from_secs(4), client.put("name", "value"));
    assert!(writing.await.is_err());
    let dials = total(&cluster, |seen| seen.dials) as u64;
    let seconds = began.elapsed().as_secs();
    assert!((5..=9 + seconds).contains(&dials), "{dials}");
    dials <= 10 + seconds / 3
}

#[tokio::test]
async fn nodes_that_hang_up_after_every_handshake_are_soon_dialled_seldom() {
    let mut verdicts = Vec::new();
    for _ in 0..6 {
        let clients = JoinSet::from_iter((0..16).map(|_| dials_seldom_when_hung_up_on()));
        verdicts.extend(clients.join_all().await);
    }
    // Probes are 1 to 3 s apart at random, so under a tenth of the clients draw two short pauses.
    let hasty = verdicts.iter().filter(|it| !**it).count();
    assert!(hasty <= verdicts.len() / 4, "{hasty}");
}
