//! What takes a session's datagrams to its node and back.

use std::{
    io,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
};

use kedge_core::frames::datagram::DATAGRAM_BYTES;
use kedge_sockets::source_for;
use rustix::{io::Errno, net::SendFlags};
use tokio::{
    io::{Interest, ReadBuf},
    net::UdpSocket,
};

use crate::surroundings::Post;

pub(super) enum Carrier {
    /// Most commands end before they would need a socket.
    Unopened {
        local: SocketAddr,
        node: SocketAddr,
    },
    Udp {
        socket: Arc<UdpSocket>,
        /// Ends when the node's machine says that nothing listens.
        refusal: Pin<Box<dyn Future<Output = ()> + Send>>,
    },
    Simulated(Post),
}

impl Carrier {
    pub fn open_to(node: SocketAddr, source: Option<IpAddr>) -> io::Result<Self> {
        Self::open(local_for(node, source), node)
    }

    /// Datagrams end to end, all but the last of full size.
    pub fn send_all(&mut self, datagrams: &[u8]) -> io::Result<()> {
        (datagrams.chunks(DATAGRAM_BYTES)).try_for_each(|datagram| self.send(datagram))
    }

    /// What the kernel has no room for is lost.
    pub fn send(&mut self, datagram: &[u8]) -> io::Result<()> {
        match self {
            // Files may be short only for now.
            Self::Unopened { local, node } => Self::open(*local, *node).map_or(Ok(()), |opened| {
                *self = opened;
                self.send(datagram)
            }),
            Self::Udp { socket, .. } => {
                match rustix::net::send(&**socket, datagram, SendFlags::empty()) {
                    Ok(_) | Err(Errno::AGAIN | Errno::NOBUFS) => Ok(()),
                    Err(error) => Err(error.into()),
                }
            }
            Self::Simulated(post) => (post.to_node.send(datagram.into()))
                .or(Err(io::ErrorKind::ConnectionRefused.into())),
        }
    }

    pub fn poll_receive(
        &mut self,
        cx: &mut Context<'_>,
        datagram: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        match self {
            Self::Unopened { .. } => Poll::Pending,
            Self::Udp { socket, refusal } => match socket.poll_recv(cx, datagram) {
                Poll::Pending => {
                    ready!(refusal.as_mut().poll(cx));
                    *refusal = Box::pin(std::future::ready(()));
                    Poll::Ready(Err(io::ErrorKind::ConnectionRefused.into()))
                }
                ready => ready,
            },
            Self::Simulated(post) => {
                let bytes = ready!(post.from_node.poll_recv(cx));
                datagram.put_slice(&bytes.ok_or(io::ErrorKind::ConnectionRefused)?);
                Poll::Ready(Ok(()))
            }
        }
    }

    fn open(mut local: SocketAddr, node: SocketAddr) -> io::Result<Self> {
        local.set_port(0);
        let socket = std::net::UdpSocket::bind(local)?;
        socket.connect(node)?;
        socket.set_nonblocking(true)?;
        let socket = Arc::new(UdpSocket::from_std(socket)?);
        // `poll_recv` is not woken by an error alone.
        let watched = socket.clone();
        let refusal = Box::pin(async move { drop(watched.ready(Interest::ERROR).await) });
        Ok(Self::Udp { socket, refusal })
    }
}

/// Where to bind a socket that talks to `target`.
pub(in crate::driver) fn local_for(target: SocketAddr, source: Option<IpAddr>) -> SocketAddr {
    let any = match target {
        SocketAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
        SocketAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
    };
    (source_for(target, source).unwrap_or(any), 0).into()
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use super::*;

    #[tokio::test]
    async fn a_waiting_reader_learns_that_nothing_listens() {
        // It holds the port, but hears only itself.
        let deaf = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
        let node = deaf.local_addr().unwrap();
        deaf.connect(node).unwrap();
        let mut carrier = Carrier::Unopened { local: node, node };
        carrier.send(b"anyone?").unwrap();
        let refused = poll_fn(|cx| carrier.poll_receive(cx, &mut ReadBuf::new(&mut [0; 8])));
        let refused = tokio::time::timeout(std::time::Duration::from_secs(20), refused).await;
        assert_eq!(
            refused.unwrap().unwrap_err().kind(),
            io::ErrorKind::ConnectionRefused
        );
    }
}
