//! Opening a TCP connection to whichever of a name's addresses answers.

use std::{
    io,
    net::{IpAddr, SocketAddr},
    time::Duration,
};

use tokio::{
    net::{TcpSocket, TcpStream},
    task::JoinSet,
    time::sleep,
};

/// A dropped SYN gives no error, so the next address is tried beside it (RFC 8305, section 5).
const NEXT_AFTER: Duration = Duration::from_millis(250);

pub(crate) async fn connect(
    targets: Vec<SocketAddr>,
    source: Option<IpAddr>,
) -> io::Result<TcpStream> {
    let (mut attempts, mut targets) = (JoinSet::new(), targets.into_iter());
    let mut error = io::Error::other("the name has no address");
    loop {
        if let Some(target) = targets.next() {
            attempts.spawn(connect_one(target, source));
        }
        tokio::select! {
            ended = attempts.join_next() => match ended.transpose()? {
                Some(Ok(stream)) => return Ok(stream),
                Some(Err(last)) => error = last,
                None => return Err(error),
            },
            () = sleep(NEXT_AFTER), if targets.len() > 0 => {}
        }
    }
}

async fn connect_one(target: SocketAddr, source: Option<IpAddr>) -> io::Result<TcpStream> {
    let socket = match target {
        SocketAddr::V4(_) => TcpSocket::new_v4()?,
        SocketAddr::V6(_) => TcpSocket::new_v6()?,
    };
    // Or this connection's port, if it is a stopped server's, would keep that server from starting.
    socket.set_reuseaddr(true)?;
    let reaches = |source: &IpAddr| {
        source.is_ipv4() == target.is_ipv4() && source.is_loopback() == target.ip().is_loopback()
    };
    if let Some(source) = source.filter(reaches) {
        socket.bind(SocketAddr::new(source, 0))?;
    }
    socket.connect(target).await
}

#[cfg(test)]
mod tests {
    use tokio::time::timeout;

    use super::*;

    #[tokio::test]
    async fn an_address_that_drops_packets_hides_no_later_one() {
        let listen = |backlog| {
            let socket = TcpSocket::new_v4().unwrap();
            socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
            socket.listen(backlog).unwrap()
        };
        let listeners = [listen(0), listen(8)];
        let [silent, good] = listeners.each_ref().map(|it| it.local_addr().unwrap());
        // With its queue full, Linux drops each further SYN.
        let _queued = TcpStream::connect(silent).await.unwrap();
        let connected = timeout(Duration::from_secs(30), connect(vec![silent, good], None));
        assert_eq!(connected.await.unwrap().unwrap().peer_addr().unwrap(), good);
    }
}
