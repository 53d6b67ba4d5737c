//! Opening a TCP connection soon after a cut has healed.

use std::{io, net::IpAddr, time::Duration};

use kedge_sockets::{connect, look_up};
use tokio::{
    net::TcpStream,
    time::{sleep, timeout},
};

/// Well over the longest round trip. The kernel repeats a lost SYN only after 1 s, and then after 3.
const PERIOD: Duration = Duration::from_millis(250);

/// The first try lasts, for a slow path. Beside it, short ones follow each other.
pub(crate) async fn open(address: &str, source: Option<IpAddr>) -> io::Result<TcpStream> {
    let once = async || connect(look_up(address).await?, source).await;
    let again = async {
        sleep(PERIOD).await;
        loop {
            if let Ok(ended) = timeout(PERIOD, once()).await {
                return ended;
            }
        }
    };
    tokio::select! {
        biased;
        ended = once() => ended,
        ended = again => ended,
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpSocket;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_lost_syn_is_repeated_sooner_than_by_the_kernel() {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let listener = socket.listen(0).unwrap();
        let address = listener.local_addr().unwrap().to_string();
        // With its queue full, Linux drops each further SYN.
        let _queued = TcpStream::connect(&address).await.unwrap();
        let mut opening = std::pin::pin!(open(&address, None));
        assert!(timeout(3 * PERIOD, &mut opening).await.is_err());

        listener.accept().await.unwrap();
        // On the paused clock this takes no time, so the kernel's own repeat does not come.
        timeout(8 * PERIOD, opening).await.unwrap().unwrap();
    }
}
