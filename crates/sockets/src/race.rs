//! Opening a TCP connection to whichever of a name's addresses answers, as RFC 8305 describes.

use std::{
    collections::VecDeque,
    io,
    net::{IpAddr, SocketAddr},
    time::Duration,
};

use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tokio::{
    net::{TcpSocket, TcpStream},
    task::JoinSet,
    time::sleep,
};

use crate::names::Found;

/// A dropped SYN gives no error, so the next address is tried beside it. The RFC's least, since a derive has 250 ms.
const NEXT_AFTER: Duration = Duration::from_millis(100);

/// Whether IPv4 won the last race between the families. A family that is broken is usually so for every name.
static IPV4_WON: Mutex<Option<bool>> = Mutex::new(None);

/// `source` is used as [`source_for`] says.
pub async fn connect(found: Found, source: Option<IpAddr>) -> io::Result<TcpStream> {
    let (known, mut newer) = (found.addresses, found.newer);
    let is_ipv4_first = is_ipv4_first(source);
    let mut targets = in_order(known.clone(), is_ipv4_first);
    let (mut attempts, mut error) = (JoinSet::new(), io::Error::other("the name has no address"));
    let (stream, winner) = loop {
        if let Some(target) = targets.pop_front() {
            attempts.spawn(async move { Ok((connect_one(target, source).await?, target)) });
        }
        tokio::select! {
            ended = attempts.join_next() => match ended.transpose()? {
                Some(Ok(connected)) => break connected,
                Some(Err(last)) => error = last,
                None => return Err(error),
            },
            Some(mut fresh) = async { newer.as_ref()?.wait().await.clone().ok() } => {
                newer = None;
                fresh.retain(|it| !known.contains(it));
                targets = in_order(fresh, is_ipv4_first).into_iter().chain(targets).collect();
            }
            () = sleep(NEXT_AFTER), if !targets.is_empty() => {}
        }
    };
    if known.iter().any(|it| it.is_ipv4() != winner.is_ipv4()) {
        *IPV4_WON.lock() = Some(winner.is_ipv4());
    }
    stream.set_nodelay(true)?;
    Ok(stream)
}

/// `source`, if packets from it can reach `target`. Otherwise the system chooses.
pub fn source_for(target: SocketAddr, source: Option<IpAddr>) -> Option<IpAddr> {
    let to = target.ip();
    source.filter(|it| it.is_ipv4() == to.is_ipv4() && it.is_loopback() == to.is_loopback())
}

/// For one who can't race them: an address that [`connect`] might try first.
pub fn first_of(found: &Found, source: Option<IpAddr>) -> Option<SocketAddr> {
    in_order(found.addresses.clone(), is_ipv4_first(source)).pop_front()
}

fn is_ipv4_first(source: Option<IpAddr>) -> Option<bool> {
    source.map(|it| it.is_ipv4()).or(*IPV4_WON.lock())
}

/// The families take turns, from the resolver's first unless one is preferred. Within each the order is random, so
/// that clients spread over the machines behind one name.
fn in_order(mut addresses: Vec<SocketAddr>, is_ipv4_first: Option<bool>) -> VecDeque<SocketAddr> {
    let is_ipv4_first = is_ipv4_first.or(addresses.first().map(SocketAddr::is_ipv4));
    addresses.shuffle(&mut rand::rng());
    let is_first = |it: &SocketAddr| Some(it.is_ipv4()) == is_ipv4_first;
    let (first, second): (Vec<_>, Vec<_>) = addresses.into_iter().partition(is_first);
    let turns = (0..first.len().max(second.len())).flat_map(|at| [first.get(at), second.get(at)]);
    turns.flatten().copied().collect()
}

async fn connect_one(target: SocketAddr, source: Option<IpAddr>) -> io::Result<TcpStream> {
    let socket = match target {
        SocketAddr::V4(_) => TcpSocket::new_v4()?,
        SocketAddr::V6(_) => TcpSocket::new_v6()?,
    };
    // Or this connection's port, if it is a stopped server's, would keep that server from starting.
    socket.set_reuseaddr(true)?;
    if let Some(source) = source_for(target, source) {
        socket.bind(SocketAddr::new(source, 0))?;
    }
    socket.connect(target).await
}

#[cfg(test)]
mod tests {
    use tokio::{net::TcpListener, time::timeout};

    use super::*;
    use crate::names::Answer;

    /// One address that drops packets, one that answers, and what keeps them so.
    async fn silent_and_good() -> ([SocketAddr; 2], ([TcpListener; 2], TcpStream)) {
        let listen = |backlog| {
            let socket = TcpSocket::new_v4().unwrap();
            socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
            socket.listen(backlog).unwrap()
        };
        let listeners = [listen(0), listen(8)];
        let addresses = listeners.each_ref().map(|it| it.local_addr().unwrap());
        // With its queue full, Linux drops each further SYN.
        let queued = TcpStream::connect(addresses[0]).await.unwrap();
        (addresses, (listeners, queued))
    }

    async fn winner(addresses: Vec<SocketAddr>, newer: Option<Answer>) -> SocketAddr {
        let connected = connect(Found { addresses, newer }, None);
        let connected = timeout(Duration::from_secs(30), connected).await;
        connected.unwrap().unwrap().peer_addr().unwrap()
    }

    #[tokio::test]
    async fn an_address_that_drops_packets_hides_no_other() {
        let ([silent, good], _kept) = silent_and_good().await;
        for _ in 0..6 {
            assert_eq!(winner(vec![silent, silent, silent, good], None).await, good);
        }
    }

    #[tokio::test]
    async fn a_late_answer_joins_the_race() {
        let ([silent, good], _kept) = silent_and_good().await;
        let newer = Answer::default();
        let won = tokio::spawn(winner(vec![silent], Some(newer.clone())));
        sleep(2 * NEXT_AFTER).await;
        newer.set(Ok(vec![good])).unwrap();
        assert_eq!(won.await.unwrap(), good);
    }

    #[test]
    fn the_families_take_turns() {
        let given = ["[::1]:1", "[::2]:1", "[::3]:1", "10.0.0.1:1"].map(|it| it.parse().unwrap());
        let ipv4_at = |first| (in_order(given.into(), first).iter()).position(SocketAddr::is_ipv4);
        assert_eq!([None, Some(true)].map(ipv4_at), [Some(1), Some(0)]);
    }
}
