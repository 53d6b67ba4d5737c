use std::{net::SocketAddr, sync::Arc};

use kedge_core::{
    crypto::SecretKey,
    format::Format,
    frames::datagram::{
        DATAGRAM_BYTES,
        opening::{Heard, Lobby},
    },
    trust::TrustRoot,
};
use tokio::net::{TcpListener, TcpSocket, UdpSocket};

use super::*;
use crate::Trust;

/// One port for both protocols, on which no tap is answered.
async fn listen(backlog: u32) -> (SocketAddr, TcpListener, UdpSocket) {
    loop {
        let tcp = TcpSocket::new_v4().unwrap();
        tcp.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let address = tcp.local_addr().unwrap();
        if let Ok(udp) = UdpSocket::bind(address).await {
            return (address, tcp.listen(backlog).unwrap(), udp);
        }
    }
}

async fn answer_taps(udp: UdpSocket) {
    let mut lobby = Lobby::<()>::new(SecretKey::random(&mut rand::rng()));
    let mut datagram = [0; DATAGRAM_BYTES];
    while let Ok((len, from)) = udp.recv_from(&mut datagram).await {
        if let Some(Heard::Tap(visitor)) = lobby.hear(&datagram[..len], from.ip(), Duration::ZERO) {
            _ = udp.send_to(&lobby.here(visitor, Fitness::Well), from).await;
        }
    }
}

fn hearing() -> Hearing {
    let ca = rcgen::generate_simple_self_signed([]).unwrap();
    let root = TrustRoot {
        node_ca: ca.cert.der().to_vec(),
        ..TrustRoot::empty(Format::NEWEST)
    };
    Hearing {
        trust: Trust::new(&root).unwrap(),
        source: None,
        plea: Arc::new(|_| unreachable!("no handshake is made")),
        stay: None,
    }
}

#[tokio::test]
async fn a_near_node_is_found_behind_far_ones_and_the_race_costs_one_credit() {
    for is_udp_blocked in [false, true] {
        let far = [listen(0).await, listen(0).await, listen(0).await];
        // With its queue full, Linux answers no further SYN.
        let _queued = (far.each_ref()).map(|it| std::net::TcpStream::connect(it.0).unwrap());
        let far_ones = far.each_ref().map(|it| it.0.to_string());
        let (near, _listener, udp) = listen(64).await;
        let mut udp = Some(udp);
        (udp.take_if(|_| !is_udp_blocked)).map(|it| tokio::spawn(answer_taps(it)));

        let addresses = [&far_ones[..], &[near.to_string()]].concat();
        let (mut credit, mut quickest) = (LoginCredit::default(), Duration::MAX);
        for _ in 0..5 {
            let (mut ways, began) = (
                Ways::new(addresses.clone(), hearing(), false),
                Instant::now(),
            );
            let found = timeout(Duration::from_secs(30), ways.next(&mut credit, true)).await;
            quickest = quickest.min(began.elapsed());
            let (winner, reached) = found.unwrap();
            assert_eq!(winner, near.to_string());
            let is_dialled = matches!(reached.unwrap().0, Reached::Dialled(_));
            assert_eq!(is_dialled, is_udp_blocked);
            ways.call_off_all_but(&winner, &mut credit);
            assert_eq!(ways.taps.waiting, far_ones);
        }
        assert!(quickest < Duration::from_millis(65), "{quickest:?}");
        let now = Instant::now();
        // Three are left, and one probe.
        assert_eq!((0..9).filter(|_| credit.spend(now).is_ok()).count(), 4);
    }
}

/// Races six nodes, of which only the last answers: at once if the client lags, and otherwise late. Returns how many got a hello or a dial.
async fn bothered_while_turns_take(turn: Duration) -> usize {
    let mut nodes = Vec::new();
    for _ in 0..6 {
        nodes.push(listen(64).await);
    }
    let addresses = Vec::from_iter(nodes.iter().map(|it| it.0.to_string()));
    let (_, _listener, udp) = nodes.pop().unwrap();
    let others = tokio::spawn(async move {
        loop {
            std::thread::sleep(turn);
            tokio::task::yield_now().await;
        }
    });
    tokio::spawn(async move {
        udp.readable().await.unwrap();
        if turn.is_zero() {
            tokio::time::sleep(HURRY.1).await;
        }
        answer_taps(udp).await;
    });
    let mut ways = Ways::new(addresses, hearing(), true);
    assert!(ways.next(&mut LoginCredit::default(), true).await.1.is_ok());
    others.abort();
    let is_bothered = |(_, tcp, udp): (_, TcpListener, UdpSocket)| {
        let udp = udp.into_std().unwrap();
        let datagrams = std::iter::from_fn(|| udp.recv(&mut [0]).ok()).count();
        datagrams > 1 || tcp.into_std().unwrap().accept().is_ok()
    };
    nodes.into_iter().map(is_bothered).filter(|it| *it).count()
}

#[tokio::test]
async fn a_client_hurries_for_silent_nodes_and_not_for_its_own_lag() {
    let (mut lagging, mut prompt) = (Vec::new(), Vec::new());
    // A busy machine adds lag of its own.
    for _ in 0..9 {
        lagging.push(bothered_while_turns_take(4 * LAG).await);
        prompt.push(bothered_while_turns_take(Duration::ZERO).await);
    }
    lagging.sort_unstable();
    assert!(
        lagging[4] == 0 && prompt.contains(&5),
        "{lagging:?} {prompt:?}"
    );
}
