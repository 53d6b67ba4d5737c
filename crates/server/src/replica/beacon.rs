//! The beacon's socket, on a background thread. Its work is bounded whatever is asked: it rests after each
//! batch, and meanwhile the kernel drops the queries that don't fit in its buffer.

use std::{
    io::{ErrorKind, IoSliceMut},
    net::SocketAddr,
    time::Duration,
};

use anyhow::{Context, Result};
use kedge_core::{
    beacon::{DATAGRAM_BYTES, Query},
    ids::ClusterId,
};
use kedge_registry::MAX_BEACON_BATCH;
use kedge_sockets::{Type, socket_for};
use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use tokio::{
    io::Interest,
    net::UdpSocket,
    sync::{mpsc, oneshot},
    time::{Instant, sleep},
};

use crate::{process::outwait_predecessor, replica::input::Input};

const SPACING: Duration = Duration::from_millis(1);
/// A batch waits for the replica's own thread, and for a core. The busier they are, the longer the beacon rests.
const REST_FOR_WORK: u32 = 3;
/// A batch that took longer met a stall, which says nothing of the next.
const LONGEST_WORK: Duration = Duration::from_millis(30);

pub(super) async fn bind(address: SocketAddr) -> Result<std::net::UdpSocket> {
    let socket = outwait_predecessor(ErrorKind::AddrInUse, || {
        let (socket, local) = socket_for(address, Type::DGRAM)?;
        socket.bind(&local).map(|()| socket.into())
    });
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
    let state = UdpSocketState::new((&socket).into()).ok()?;
    // The kernel may join one sender's datagrams.
    let mut joined = vec![0; DATAGRAM_BYTES * state.gro_segments()];
    let mut line_ends = Instant::now();
    loop {
        socket.readable().await.ok()?;
        let (mut senders, mut queries) = (Vec::new(), Vec::new());
        for _ in 0..MAX_BEACON_BATCH {
            let mut about = [RecvMeta::default()];
            let buffers = &mut [IoSliceMut::new(&mut joined)];
            let receive = || state.recv((&socket).into(), buffers, &mut about);
            if queries.len() == MAX_BEACON_BATCH
                || socket.try_io(Interest::READABLE, receive).is_err()
            {
                break;
            }
            let [about] = about;
            let datagrams = joined[..about.len].chunks(about.stride.max(1));
            let ours = datagrams
                .filter_map(Query::decode)
                .filter(|it| it.cluster == cluster);
            queries.extend(ours.take(MAX_BEACON_BATCH - queries.len()));
            senders.resize(queries.len(), about);
        }
        let (began, mut rest) = (Instant::now(), Duration::ZERO);
        if !queries.is_empty() {
            let (reply, bearing) = oneshot::channel();
            inputs.send(Input::Bearing(reply)).await.ok()?;
            let (bearing, mut line) = (bearing.await.ok()?, line_ends - began);
            let answers = bearing.answer(&queries, &mut line, &mut rand::rng());
            line_ends = began + line;
            for (answer, sender) in answers.iter().zip(senders) {
                let answer = Transmit {
                    destination: sender.addr,
                    // A stateful firewall lets in only what comes from the address that was asked.
                    src_ip: sender.dst_ip,
                    contents: answer,
                    ecn: None,
                    segment_size: None,
                };
                // If it fails, the client asks again.
                let send = || state.try_send((&socket).into(), &answer);
                let _ = socket.async_io(Interest::WRITABLE, send).await;
            }
            rest = (began.elapsed().min(LONGEST_WORK) * REST_FOR_WORK)
                .max(bearing.time_for(answers.len()));
        }
        sleep(rest.max(SPACING)).await;
    }
}
