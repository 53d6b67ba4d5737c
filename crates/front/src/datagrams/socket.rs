//! A UDP socket on the client port.

use std::{
    io::{self, IoSliceMut},
    net::{IpAddr, SocketAddr, UdpSocket},
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use kedge_core::frames::datagram::{DATAGRAM_BYTES, sieve::Sieve};
use quinn_udp::{BATCH_SIZE, RecvMeta, Transmit, UdpSocketState};
use socket2::{SockFilter, SockRef, Type};

/// Some 10,000 small datagrams, or a tenth of a second's work. `net.core.rmem_max` may allow less.
const KERNEL_BYTES: usize = 4 << 20;
/// The kernel may join one sender's datagrams up to this. Pages that are never written take no memory.
const JOINED_BYTES: usize = 64 << 10;
/// About what the kernel charges its buffer for a small datagram.
const CHARGED_BYTES: usize = 1 << 10;
/// A busy reader leaves datagrams for this long between [glances](super::beat), which is no sign of a queue.
const CHOSEN_WAIT: Duration = Duration::from_millis(2);

pub struct Socket {
    /// How many small datagrams the kernel keeps for it.
    pub holds: usize,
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
    /// When it was read, on the kernel's clock.
    read_us: i64,
}

impl Socket {
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let (socket, local) = kedge_sockets::socket_for(address, Type::DGRAM)?;
        socket.set_reuse_port(true)?;
        socket.set_recv_buffer_size(KERNEL_BYTES)?;
        socket.set_send_buffer_size(KERNEL_BYTES)?;
        socket.bind(&local).map_err(|error| {
            let why = format!(
                "cannot listen on UDP {address} ({error}); free it, or change `client.listen`"
            );
            io::Error::new(error.kind(), why)
        })?;
        let state = UdpSocketState::new((&socket).into())?;
        let holds = socket.recv_buffer_size()? / CHARGED_BYTES;
        let udp = socket.into();
        Ok(Self { holds, udp, state })
    }

    /// Has the kernel drop what [`Sieve::passes`] would, since even reading those could take all the thread's time.
    pub fn sift(&self, sieve: &Sieve) -> io::Result<()> {
        let attach = |spared| SockRef::from(&self.udp).attach_filter(&filter(sieve, spared));
        // A kernel may allow less than the list needs.
        attach(sieve.spared.marks()).or_else(|_| attach(&[]))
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
        batch.note_time();
        received.map_or_else(
            |error| error.kind() == io::ErrorKind::WouldBlock,
            |count| count < BATCH_SIZE,
        )
    }
}

/// Classic BPF, as in the kernel's `networking/filter.rst`.
fn filter(sieve: &Sieve, spared: &[u32]) -> Vec<SockFilter> {
    const LOAD_WORD: u16 = 0x20;
    const XOR: u16 = 0xa4;
    const MULTIPLY: u16 = 0x24;
    const SHIFT_RIGHT: u16 = 0x74;
    const JUMP_IF_ABOVE: u16 = 0x25;
    const JUMP_IF_EQUAL: u16 = 0x15;
    const KEEP_BYTES: u16 = 0x06;
    const UDP_HEADER_BYTES: u32 = 8;
    /// A datagram is compared with each run's last mark, and then with those of one run.
    const RUN: usize = 32;
    let plain = |code, value| SockFilter::new(code, 0, 0, value);
    let mut program = vec![
        plain(LOAD_WORD, UDP_HEADER_BYTES),
        plain(XOR, sieve.key.0),
        plain(MULTIPLY, sieve.key.1),
        SockFilter::new(JUMP_IF_ABOVE, 1, 0, sieve.limit()),
        plain(KEEP_BYTES, u32::MAX),
        plain(LOAD_WORD, UDP_HEADER_BYTES),
        plain(SHIFT_RIGHT, 1),
    ];
    for run in spared.chunks(RUN) {
        let (length, last) = (run.len() as u8, run[run.len() - 1]);
        program.push(SockFilter::new(JUMP_IF_ABOVE, length + 2, 0, last));
        let marks = (1..=length).rev().zip(run);
        program.extend(marks.map(|(skip, &it)| SockFilter::new(JUMP_IF_EQUAL, skip, 0, it)));
        program.extend([plain(KEEP_BYTES, 0), plain(KEEP_BYTES, u32::MAX)]);
    }
    program.push(plain(KEEP_BYTES, 0));
    program
}

impl Route {
    /// Datagrams end to end, all but the last of full size. What the kernel has no room for is lost.
    pub fn send(&self, datagrams: &[u8]) {
        let Socket { udp, state, .. } = &*self.socket;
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
            read_us: 0,
        }
    }

    /// Whether the socket had no more.
    pub fn is_all(&self) -> bool {
        self.count < BATCH_SIZE
    }

    /// How long the last has waited in the kernel.
    pub fn waited(&self) -> Duration {
        let last = self.arrivals[..self.count].last();
        last.map_or(Duration::ZERO, |last| waited(last, self.read_us))
    }

    /// Likewise the first.
    pub fn longest_wait(&self) -> Duration {
        let first = self.arrivals[..self.count].first();
        first.map_or(Duration::ZERO, |first| waited(first, self.read_us))
    }

    /// Each with how long it has waited.
    pub fn datagrams(&mut self) -> impl Iterator<Item = (&mut [u8], &RecvMeta, Duration)> {
        let (buffers, read_us) = (self.bytes.chunks_mut(JOINED_BYTES), self.read_us);
        (buffers.zip(&self.arrivals[..self.count])).flat_map(move |(buffer, arrival)| {
            let joined = buffer[..arrival.len].chunks_mut(arrival.stride.max(1));
            joined.map(move |datagram| (datagram, arrival, waited(arrival, read_us)))
        })
    }

    /// A datagram that had nothing behind it is taken to have just come.
    fn note_time(&mut self) {
        let now_us = UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as i64;
        let last = self.arrivals[..self.count].last();
        if let Some(arrived) = last
            .and_then(|it| it.timestamp)
            .filter(|_| self.count < BATCH_SIZE)
        {
            self.skew_us = now_us - arrived.as_micros() as i64;
        }
        self.read_us = now_us - self.skew_us;
    }
}

fn waited(arrival: &RecvMeta, read_us: i64) -> Duration {
    let waited_us = (arrival.timestamp).map_or(0, |arrived| read_us - arrived.as_micros() as i64);
    Duration::from_micros(waited_us.max(0) as u64).saturating_sub(CHOSEN_WAIT)
}

#[cfg(test)]
mod tests {
    use kedge_core::frames::datagram::sieve::spared::{MOST_SPARED, Pace, Survey};

    use super::*;

    #[test]
    fn the_kernel_drops_just_what_the_sieve_would() {
        let (mut sieve, second) = (Sieve::new(rand::random()), Duration::from_secs(1));
        for step in 0.. {
            sieve.note(second * step / 20, second / 10, second / 40);
            if sieve.share() < 0.5 {
                break;
            }
        }
        let sessions = Vec::from_iter((0..4 * MOST_SPARED).map(|_| rand::random::<u64>()));
        let mut survey = Survey::default();
        for (place, &session) in sessions.iter().enumerate() {
            survey.add(place % 4 == 0, session, Pace::default(), 0);
        }
        sieve.spared = survey.modest().1.into();
        assert_eq!(sieve.spared.marks().len(), MOST_SPARED);
        let socket = Socket::bind(([127, 0, 0, 1], 0).into()).unwrap();
        (0..2).for_each(|_| socket.sift(&sieve).unwrap());
        let sender = UdpSocket::bind("127.0.0.1:0").unwrap();
        sender.connect(socket.udp.local_addr().unwrap()).unwrap();
        socket.udp.set_nonblocking(false).unwrap();
        socket.udp.set_read_timeout(Some(20 * second)).unwrap();
        for datagram in sessions.into_iter().map(u64::to_le_bytes) {
            sender.send(&datagram).unwrap();
            if sieve.passes(&datagram) {
                let mut received = [0; 8];
                socket.udp.recv(&mut received).unwrap();
                assert_eq!(received, datagram);
            }
        }
    }
}
