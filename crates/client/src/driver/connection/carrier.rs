//! What takes a session's datagrams to its node and back.

use std::{
    io,
    net::SocketAddr,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
};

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
