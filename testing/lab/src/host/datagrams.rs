//! A proxy's UDP side: each datagram is one question with one reply, and both meet the delays and the cuts.

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::rc::Rc;
use std::time::Duration;

use tokio::net::UdpSocket;
use tokio::task::spawn_local;
use tokio::time::{sleep, timeout};

const MAX_BYTES: usize = 2048;
const PATIENCE: Duration = Duration::from_secs(5);

/// `transit` gives a datagram's delay from an asker (direction 0) or back to it (1), or `None` if it is lost.
pub async fn relay(
    advertised: UdpSocket,
    server: SocketAddr,
    transit: impl Fn(Ipv4Addr, usize) -> Option<Duration> + 'static,
) -> io::Result<()> {
    let (advertised, transit) = (Rc::new(advertised), Rc::new(transit));
    loop {
        let mut bytes = vec![0; MAX_BYTES];
        let (length, asker) = advertised.recv_from(&mut bytes).await?;
        let (advertised, transit) = (advertised.clone(), transit.clone());
        spawn_local(timeout(PATIENCE, async move {
            let IpAddr::V4(from) = asker.ip() else {
                return None;
            };
            sleep(transit(from, 0)?).await;
            // From the asker's own address, so that the server can tell askers apart.
            let socket = UdpSocket::bind((from, 0)).await.ok()?;
            socket.connect(server).await.ok()?;
            socket.send(&bytes[..length]).await.ok()?;
            let length = socket.recv(&mut bytes).await.ok()?;
            sleep(transit(from, 1)?).await;
            advertised.send_to(&bytes[..length], asker).await.ok()
        }));
    }
}
