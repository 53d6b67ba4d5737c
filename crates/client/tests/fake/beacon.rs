//! A stand-in for a registry of one replica, as its beacon shows it.

use kedge_core::{
    beacon::{Answer, DATAGRAM_BYTES, Finding, Query, SEED_PREFIX, Stand, Testimony, place},
    lease::{MerklePath, RosterEntry},
    wire,
};
use tokio::net::UdpSocket;

use super::Cluster;

impl Cluster {
    /// Returns its seed.
    pub async fn beacon(&self) -> String {
        let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
        let seed = format!("{SEED_PREFIX}{}", socket.local_addr().unwrap());
        let (state, mut datagram) = (self.state.clone(), [0; DATAGRAM_BYTES]);
        let answer = move |query: Query| {
            let state = state.lock();
            let is_asked = |it: &&RosterEntry| query.places.contains(&place(&it.address));
            let members = state.roster.0.iter().filter(is_asked);
            let finding = Finding {
                pause_ms: 0,
                nonce: query.nonce,
                members: members.map(|it| (it.incarnation, it.node)).collect(),
                directions: state.roster.0.iter().map(|it| it.address.clone()).collect(),
            };
            let testimony = Testimony {
                findings: finding.leaf(),

                stand: Some(Stand {
                    id: 1,
                    electorates: vec![vec![1]],
                    epoch: state.epoch,
                    height: state.height,
                }),
            };
            wire::encode(&Answer {
                testimony: state.registry.sign(&query.cluster, testimony),
                path: MerklePath::default(),
                finding,
            })
        };
        tokio::spawn(async move {
            while let Ok((_, client)) = socket.recv_from(&mut datagram).await {
                // Clients also try UDP at their nodes' TCP ports, one of which may have this number.
                if let Some(query) = Query::decode(&datagram) {
                    let _ = socket.send_to(&answer(query), client).await;
                }
            }
        });
        seed
    }
}
