//! The beacon's socket, on a background thread. A flood of queries costs the replica's own thread
//! one message a millisecond.

use std::{io::ErrorKind, net::SocketAddr, time::Duration};

use anyhow::{Context, Result};
use kedge_core::{
    beacon::{DATAGRAM_BYTES, Query},
    ids::ClusterId,
};
use kedge_registry::MAX_BEACON_BATCH;
use tokio::{
    net::UdpSocket,
    sync::{mpsc, oneshot},
};

use super::driver::Input;
use crate::process::outwait_predecessor;

const SPACING: Duration = Duration::from_millis(1);

pub(super) async fn bind(address: SocketAddr) -> Result<std::net::UdpSocket> {
    let socket = outwait_predecessor(ErrorKind::AddrInUse, || std::net::UdpSocket::bind(address));
    let context = || format!("cannot listen on UDP {address}; free it, or change `listen`");
    socket.await.with_context(context)
}

pub(super) async fn serve(
    socket: std::net::UdpSocket,
    cluster: ClusterId,
    inputs: mpsc::Sender<Input>,
) -> Option<()> {
    socket.set_nonblocking(true).ok()?;
    let socket = UdpSocket::from_std(socket).ok()?;
    let mut datagram = [0; DATAGRAM_BYTES];
    loop {
        socket.readable().await.ok()?;
        let (mut senders, mut queries) = (Vec::new(), Vec::new());
        for _ in 0..MAX_BEACON_BATCH {
            let Ok((length, sender)) = socket.try_recv_from(&mut datagram) else {
                break;
            };
            if let Some(query) =
                Query::decode(&datagram[..length]).filter(|it| it.cluster == cluster)
            {
                senders.push(sender);
                queries.push(query);
            }
        }
        if !queries.is_empty() {
            let (reply, bearing) = oneshot::channel();
            inputs.send(Input::Bearing(reply)).await.ok()?;
            let answers = bearing.await.ok()?.answer(&queries, &mut rand::rng());
            for (answer, sender) in answers.iter().zip(senders) {
                // The client asks again.
                let _ = socket.send_to(answer, sender).await;
            }
        }
        tokio::time::sleep(SPACING).await;
    }
}
