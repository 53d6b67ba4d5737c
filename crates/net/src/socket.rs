//! What lies below a link's TLS: its own connection, and the [side connections](crate::side) to the same peer.

use std::{
    net::IpAddr,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
};

use kedge_sockets::{connect, look_up};
use tokio::{
    io::{AsyncWrite, BufReader, Join},
    net::{
        TcpStream,
        tcp::{OwnedReadHalf, OwnedWriteHalf},
    },
    sync::Semaphore,
};

use crate::side::{Copying, Dialler, Merging};

/// Rustls would ask the kernel for 4 KiB at a time.
const READ_BYTES: usize = 32 << 10;
/// A second, or seven long round trips.
const EXPECTED_TICKS: u32 = 10;

pub(crate) type Socket = Join<Merging<BufReader<OwnedReadHalf>>, Copying<OwnedWriteHalf, Sides>>;

/// Whether the protocol expects a backlog on a link. No other burst is copied, since its cause may be a full network.
#[derive(Default)]
pub(crate) struct Expected {
    /// Where the peer listens.
    address: OnceLock<String>,
    ticks: AtomicU32,
}

pub(crate) struct Sides {
    pub backlog: Arc<Expected>,
    pub source: Option<IpAddr>,
    /// For all of this server's links.
    pub files: Arc<Semaphore>,
}

pub(crate) fn of(main: TcpStream) -> Socket {
    let (reader, writer) = main.into_split();
    let reader = Merging::new(BufReader::with_capacity(READ_BYTES, reader));
    tokio::io::join(reader, Copying::new(writer))
}

pub(crate) fn main(socket: &Socket) -> &TcpStream {
    socket.reader().main().get_ref().as_ref()
}

impl Expected {
    pub fn expect(&self, address: &str) {
        self.address.get_or_init(|| address.into());
        self.ticks.store(EXPECTED_TICKS, Relaxed);
    }

    pub fn tick(&self) {
        let _ = (self.ticks).fetch_update(Relaxed, Relaxed, |it| it.checked_sub(1));
    }
}

impl Dialler for Sides {
    fn expects_backlog(&self) -> bool {
        self.backlog.ticks.load(Relaxed) > 0
    }

    fn files(&self) -> &Semaphore {
        &self.files
    }

    async fn dial(&self) -> Option<impl AsyncWrite + Send + Unpin> {
        let found = look_up(self.backlog.address.get()?).await.ok()?;
        let side = connect(found, self.source).await.ok()?;
        tune(&side, true);
        Some(side)
    }
}

#[cfg(target_os = "linux")]
pub(crate) fn tune(socket: &TcpStream, is_fast: bool) {
    // Doubling the wait after each lost packet would leave a full network to clients, which don't, and keep
    // the link silent for many seconds after their flood.
    let _ = socket2::SockRef::from(socket).set_tcp_thin_linear_timeouts(true);
    // Every 10 s, BBR allows only four packets in flight for 200 ms, which holds up a whole region's reads.
    // Cubic is Linux's usual default. A host that prefers BBR lets unprivileged processes choose only Reno.
    let choose = |name| rustix::net::sockopt::set_tcp_congestion(socket, name);
    if is_fast {
        let _ = choose("cubic").or_else(|_| choose("reno"));
    }
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn tune(_: &TcpStream, _: bool) {}
