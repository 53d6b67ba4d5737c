//! A stand-in for a registry of one replica, as its beacon shows it.

use kedge_core::{
    beacon::{Answer, DATAGRAM_BYTES, Finding, Query, SEED_PREFIX, Stand, Testimony, place},
    lease::{MerklePath, RosterEntry},
    wire,
};
use tokio::net::{TcpListener, UdpSocket};

use super::Cluster;

impl Cluster {
    /// Returns its seed.
    pub async fn beacon(&self) -> String {
        let (socket, reserved) = bind().await;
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
            let _reserved = reserved;
            while let Ok((length, client)) = socket.recv_from(&mut datagram).await {
                let bytes = &datagram[..length];
                let query = Query::decode(bytes)
                    .unwrap_or_else(|| panic!("{client} sent the beacon {bytes:02x?}"));
                let _ = socket.send_to(&answer(query), client).await;
            }
        });
        seed
    }
}

/// Clients also try UDP at their nodes' TCP ports. So, as a replica does, it holds its number for both.
async fn bind() -> (UdpSocket, TcpListener) {
    loop {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        match UdpSocket::bind(listener.local_addr().unwrap()).await {
            Err(error) if error.kind() == std::io::ErrorKind::AddrInUse => {}
            socket => return (socket.unwrap(), listener),
        }
    }
}
