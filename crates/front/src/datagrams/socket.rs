//! A UDP socket on the client port.

use std::{
    io::{self, IoSliceMut},
    net::{IpAddr, SocketAddr, UdpSocket},
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use kedge_core::frames::datagram::DATAGRAM_BYTES;
use quinn_udp::{BATCH_SIZE, RecvMeta, Transmit, UdpSocketState};
use socket2::{Domain, Type};

/// Some 10,000 small datagrams, or a tenth of a second's work. `net.core.rmem_max` may allow less.
const KERNEL_BYTES: usize = 4 << 20;
/// The kernel may join one sender's datagrams up to this. Pages that are never written take no memory.
const JOINED_BYTES: usize = 64 << 10;

pub struct Socket {
    udp: UdpSocket,
    state: UdpSocketState,
}

/// The way back to a sender.
#[derive(Clone)]
pub struct Route {
    pub socket: Arc<Socket>,
    pub to: SocketAddr,
    /// The address that it asked, since it hears no other.
    pub from: Option<IpAddr>,
}

/// What one call has read.
pub struct Batch {
    bytes: Vec<u8>,
    arrivals: [RecvMeta; BATCH_SIZE],
    pub count: usize,
    /// This process's clock less the kernel's, as far as it is known: a host may set the two apart.
    skew_us: i64,
}

impl Socket {
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = socket2::Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
        socket.set_reuse_port(true)?;
        socket.set_recv_buffer_size(KERNEL_BYTES)?;
        socket.set_send_buffer_size(KERNEL_BYTES)?;
        socket.bind(&address.into()).map_err(|error| {
            let why = format!(
                "cannot listen on UDP {address} ({error}); free it, or change `client.listen`"
            );
            io::Error::new(error.kind(), why)
        })?;
        let state = UdpSocketState::new((&socket).into())?;
        let udp = socket.into();
        Ok(Self { udp, state })
    }

    /// Another on the same port, which takes its share of the senders for as long as it is open.
    pub fn sibling(&self) -> io::Result<Self> {
        Self::bind(self.udp.local_addr()?)
    }

    /// While this lasts, each datagram wakes the thread.
    pub fn watch(&self) -> io::Result<tokio::net::UdpSocket> {
        tokio::net::UdpSocket::from_std(self.udp.try_clone()?)
    }

    /// Never waits. Returns whether it has emptied the socket.
    pub fn receive(&self, batch: &mut Batch) -> bool {
        let mut buffers = batch.bytes.chunks_mut(JOINED_BYTES).map(IoSliceMut::new);
        let mut buffers: [_; BATCH_SIZE] =
            std::array::from_fn(|_| buffers.next().expect("there is one for each"));
        let received = (self.state).recv((&self.udp).into(), &mut buffers, &mut batch.arrivals);
        batch.count = *received.as_ref().unwrap_or(&0);
        received.map_or_else(
            |error| error.kind() == io::ErrorKind::WouldBlock,
            |count| count < BATCH_SIZE,
        )
    }
}

impl Route {
    /// Datagrams end to end, all but the last of full size. What the kernel has no room for is lost.
    pub fn send(&self, datagrams: &[u8]) {
        let Socket { udp, state } = &*self.socket;
        for contents in datagrams.chunks(state.max_gso_segments() * DATAGRAM_BYTES) {
            let transmit = Transmit {
                destination: self.to,
                ecn: None,
                contents,
                segment_size: Some(DATAGRAM_BYTES),
                src_ip: self.from,
            };
            let _ = state.try_send(udp.into(), &transmit);
        }
    }
}

impl Batch {
    pub fn new() -> Self {
        Self {
            bytes: vec![0; BATCH_SIZE * JOINED_BYTES],
            arrivals: [RecvMeta::default(); BATCH_SIZE],
            count: 0,
            skew_us: 0,
        }
    }

    /// How long the first has waited in the kernel, by the measure of the last that found nothing behind it.
    pub fn waited(&mut self) -> Duration {
        let now_us = UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as i64;
        let age_us = |index: usize| {
            let arrived = self.arrivals[..self.count].get(index)?.timestamp?;
            Some(now_us - arrived.as_micros() as i64)
        };
        if self.count < BATCH_SIZE {
            self.skew_us = age_us(self.count.saturating_sub(1)).unwrap_or(0);
        }
        let waited_us = age_us(0).map_or(0, |age| age - self.skew_us);
        Duration::from_micros(waited_us.max(0) as u64)
    }

    pub fn datagrams(&mut self) -> impl Iterator<Item = (&mut [u8], &RecvMeta)> {
        let buffers = self.bytes.chunks_mut(JOINED_BYTES);
        (buffers.zip(&self.arrivals[..self.count])).flat_map(|(buffer, arrival)| {
            let joined = buffer[..arrival.len].chunks_mut(arrival.stride.max(1));
            joined.map(move |datagram| (datagram, arrival))
        })
    }
}
