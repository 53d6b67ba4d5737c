//! The library behind a load balancer, where the nodes' own addresses may lead nowhere.

#[allow(dead_code)]
mod fake;

use std::{sync::Arc, time::Duration};

use fake::{Cluster, Mood, Node, until};
use kedge_client::{Client, Config, Credential};
use kedge_core::timing::OTHER_ON_TIME;
use parking_lot::Mutex;
use tokio::{
    io::copy_bidirectional,
    net::{TcpListener, TcpStream},
    time::{sleep, timeout},
};

struct Balanced {
    cluster: Cluster,
    client: Client,
    /// The nodes that the balancer sends new connections to, in turn.
    turns: Arc<Mutex<Vec<Arc<Node>>>>,
    /// They never answer.
    _walls: Vec<TcpListener>,
}

impl Balanced {
    /// At first the balancer has so many of its nodes.
    async fn start(in_turn: usize, is_walled: bool) -> Self {
        let (cluster, mut walls) = (Cluster::start(&["a"; 20]).await, Vec::new());
        for index in (0..20).filter(|_| is_walled) {
            walls.push(TcpListener::bind("127.0.0.1:0").await.unwrap());
            cluster.state.lock().roster.0[index].address =
                walls[index].local_addr().unwrap().to_string();
        }
        let turns = Arc::new(Mutex::new(cluster.nodes[..in_turn].to_vec()));
        let (port, next) = (
            TcpListener::bind("127.0.0.1:0").await.unwrap(),
            turns.clone(),
        );
        let client = Client::new(Config {
            seeds: [port.local_addr().unwrap().to_string()].into(),
            ..cluster.config()
        });
        tokio::spawn(async move {
            while let Ok((mut front, _)) = port.accept().await {
                let address = next.lock()[0].entry.address.clone();
                next.lock().rotate_left(1);
                let mut back = TcpStream::connect(address).await.unwrap();
                tokio::spawn(async move { copy_bidirectional(&mut front, &mut back).await });
            }
        });
        client.derive("path", "", 16).await.unwrap();
        Self {
            cluster,
            client,
            turns,
            _walls: walls,
        }
    }

    /// The node in use, which the balancer then gives no new connections.
    async fn take_out(&self) -> &Node {
        let node = self
            .cluster
            .node(self.client.derive("path", "", 16).await.unwrap().node);
        let next = self
            .cluster
            .nodes
            .iter()
            .rfind(|it| it.seen.lock().dials == 0);
        *self.turns.lock() = vec![next.unwrap().clone()];
        node
    }

    /// Well within the lease, at whose end it would ask its seeds anyway.
    async fn assert_is_served_without(&self, node: &Node) {
        let key = timeout(OTHER_ON_TIME, self.client.derive("path", "", 16)).await;
        assert_ne!(key.expect("it is late").unwrap().node, node.entry.node);
    }
}

#[tokio::test]
async fn a_client_with_one_link_fails_over_through_the_balancer() {
    let balanced = Balanced::start(1, true).await;
    for mood in [Mood::Dead, Mood::Paused, Mood::Dead] {
        let node = balanced.take_out().await;
        node.set(mood);
        sleep(Duration::from_millis(100)).await;
        balanced.assert_is_served_without(node).await;
    }
}

#[tokio::test]
async fn a_node_that_is_stopping_is_left_before_it_closes() {
    let balanced = Balanced::start(1, true).await;
    for _ in 0..3 {
        let node = balanced.take_out().await;
        node.set(Mood::GoingAway);
        let is_left =
            async || balanced.client.derive("path", "", 16).await.unwrap().node != node.entry.node;
        let left = timeout(OTHER_ON_TIME, until("it has left", is_left)).await;
        left.expect("the node would have closed by now");
    }
}

#[tokio::test]
async fn it_keeps_a_spare_and_moves_both_links_to_a_new_credential() {
    let Balanced {
        cluster,
        client,
        _walls,
        ..
    } = &Balanced::start(20, true).await;
    until("it has a spare", async || cluster.connections() == 2).await;
    let credential = Credential::from_pem(&cluster.pem()).unwrap();
    let certificate = credential.certificate().to_vec();
    client.set_credential(credential).await.unwrap();
    let open = || {
        Vec::from_iter(
            cluster
                .nodes
                .iter()
                .flat_map(|it| it.seen.lock().open.clone()),
        )
    };
    until("both have moved", async || open() == [&certificate[..]; 2]).await;
    let dials = cluster.nodes.iter().map(|it| it.seen.lock().dials);
    assert_eq!(dials.sum::<usize>(), 4);
}

#[tokio::test]
async fn a_client_that_can_reach_the_nodes_does_so_although_the_first_are_dead() {
    let balanced = Balanced::start(1, false).await;
    let others = &balanced.cluster.nodes[1..];
    others.iter().for_each(|it| it.set(Mood::Dead));
    until("two misses", async || {
        others.iter().filter(|it| it.seen.lock().dials > 0).count() > 1
    })
    .await;
    others.iter().for_each(|it| it.set(Mood::Well));
    until("it has a spare", async || {
        others.iter().any(|it| it.connections() > 0)
    })
    .await;
}
