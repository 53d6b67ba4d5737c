//! A host's proxy, one process for each server. It listens on the server's advertised ports, delays traffic by
//! region, applies the lab's rules, and counts bytes. Every connection crosses one proxy: that of the host dialled.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::future::poll_fn;
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::pin::Pin;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncWriteExt, ReadBuf};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpSocket, TcpStream, UdpSocket};
use tokio::task::{LocalSet, spawn_blocking, spawn_local};
use tokio::time::{Instant, sleep, sleep_until};

use super::datagrams;
use super::network::{self, Harm, Rule};
use super::process::{hear_from_lab, tell_lab};
use super::records::Records;
use crate::record::{self, Micros};

/// The lab's first message. Each later one replaces the rules. Every message is answered with the [`Links`].
#[derive(Debug, Serialize, Deserialize)]
pub struct Setup {
    pub host: Ipv4Addr,
    /// Pairs of an advertised port and the port on which the server really listens.
    pub ports: Vec<(u16, u16)>,
    pub round_trip_ms: Vec<Vec<f64>>,
    pub seed: u64,
}

/// By the address that dialled: what flowed towards this host, and what flowed back.
pub type Links = BTreeMap<Ipv4Addr, [Flow; 2]>;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Flow {
    pub bytes: u64,
    /// When a connection that had carried more than a handshake last took a record with room for data, or 0.
    pub last_data: Micros,
}

/// A TLS handshake with a hybrid key exchange and a certificate, and a short refusal, fit in this each way.
const HANDSHAKE_BYTES: u64 = 4096;
/// Bytes in flight one way, like a TCP window: 100 MB/s at 80 ms.
const WINDOW_BYTES: usize = 8 << 20;
const CHUNK_BYTES: usize = 64 << 10;
/// How often a cut link with bytes waiting looks whether it has healed.
const HEAL_POLL: Duration = Duration::from_millis(20);
/// Timers fire up to a millisecond late, so delays aim early by half of that.
const TIMER_BIAS: Duration = Duration::from_micros(500);

struct Proxy {
    setup: Setup,
    rules: RefCell<Vec<Rule>>,
    links: RefCell<Links>,
    rng: RefCell<ChaCha8Rng>,
    /// Shared by all connections, so that an idle one costs no buffer.
    scratch: RefCell<Vec<u8>>,
}

/// One direction of one connection.
struct Pump<'a> {
    proxy: &'a Proxy,
    dialler: Ipv4Addr,
    /// 0 towards the host, 1 back.
    direction: usize,
    redirected: Option<Ipv4Addr>,
    /// Chunks with the time at which each arrives. An empty one ends the stream.
    in_flight: VecDeque<(Instant, Vec<u8>)>,
    in_flight_bytes: usize,
    carried: u64,
    records: Records,
    replayable: Vec<u8>,
}

/// Serves until standard input closes.
pub fn run() -> Result<()> {
    let Some(setup) = hear_from_lab::<Setup>()? else {
        return Ok(());
    };
    let rng = RefCell::new(ChaCha8Rng::seed_from_u64(setup.seed));
    let scratch = RefCell::new(vec![0; CHUNK_BYTES]);
    let proxy = Rc::new(Proxy {
        setup,
        rules: RefCell::default(),
        links: RefCell::default(),
        rng,
        scratch,
    });
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    LocalSet::new().block_on(&runtime, async {
        for &(advertised, real) in &proxy.setup.ports {
            let address = SocketAddr::from((proxy.setup.host, advertised));
            let listener =
                listen(address).with_context(|| format!("cannot listen on {address}"))?;
            spawn_local(proxy.clone().accept(listener, real));
            let socket = UdpSocket::bind(address).await?;
            rustix::net::sockopt::set_socket_recv_buffer_size(&socket, WINDOW_BYTES)?;
            spawn_local(datagrams::relay(socket, real, proxy.clone()));
        }
        loop {
            tell_lab(&proxy.links)?;
            let Some(rules) = spawn_blocking(hear_from_lab).await?? else {
                return Ok(());
            };
            proxy.rules.replace(rules);
        }
    })
}

fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = TcpSocket::new_v4()?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(4096)
}

impl Proxy {
    async fn accept(self: Rc<Self>, listener: TcpListener, port: u16) {
        loop {
            match listener.accept().await {
                Ok((stream, from)) => {
                    if let IpAddr::V4(dialler) = from.ip() {
                        spawn_local(self.clone().relay(stream, dialler, port));
                    }
                }
                Err(error) => {
                    eprintln!(
                        "the proxy of {} cannot accept a connection: {error}",
                        self.setup.host
                    );
                    sleep(Duration::from_secs(1)).await;
                }
            }
        }
    }

    async fn relay(
        self: Rc<Self>,
        mut near: TcpStream,
        dialler: Ipv4Addr,
        port: u16,
    ) -> io::Result<()> {
        let [inward, outward] = [0, 1].map(|direction| Pump::new(&self, dialler, direction));
        // TCP's own handshake takes a round trip, and needs both directions.
        let round_trip = inward.delay() + outward.delay();
        if !round_trip.is_zero() {
            sleep(round_trip).await;
        }
        let give_up = Instant::now() + Duration::from_secs(10);
        while inward.is_cut() || outward.is_cut() {
            sleep(HEAL_POLL).await;
            if Instant::now() > give_up {
                return Ok(());
            }
        }
        let mut far =
            TcpStream::connect((inward.redirected.unwrap_or(self.setup.host), port)).await?;
        near.set_nodelay(true)?;
        far.set_nodelay(true)?;
        let ((from_near, to_near), (from_far, to_far)) = (near.split(), far.split());
        tokio::try_join!(
            inward.run(from_near, to_far),
            outward.run(from_far, to_near)
        )
        .map(drop)
    }

    fn harms(&self, from: Ipv4Addr, to: Ipv4Addr) -> Vec<Harm> {
        let rules = self.rules.borrow();
        rules
            .iter()
            .filter(|rule| rule.from.contains(&from) && rule.to.contains(&to))
            .map(|rule| rule.harm)
            .collect()
    }

    fn redirection(&self, dialler: Ipv4Addr) -> Option<Ipv4Addr> {
        let redirect = |harm| {
            if let Harm::Redirect(host) = harm {
                Some(host)
            } else {
                None
            }
        };
        self.harms(dialler, self.setup.host)
            .into_iter()
            .find_map(redirect)
    }

    /// The next chunk, or an empty one if the stream has ended or failed.
    async fn read(&self, from: &mut ReadHalf<'_>) -> Vec<u8> {
        poll_fn(|context| {
            let mut scratch = self.scratch.borrow_mut();
            let mut buffer = ReadBuf::new(&mut scratch);
            Pin::new(&mut *from)
                .poll_read(context, &mut buffer)
                .map(|_| buffer.filled().to_vec())
        })
        .await
    }
}

impl datagrams::Hosts for Proxy {
    fn server(&self, asker: Ipv4Addr) -> Ipv4Addr {
        self.redirection(asker).unwrap_or(self.setup.host)
    }

    fn transit(
        &self,
        (asker, direction): (Ipv4Addr, usize),
        datagram: Vec<u8>,
        kept: &mut Vec<u8>,
    ) -> (Vec<Vec<u8>>, Duration) {
        let way = Pump::new(self, asker, direction);
        let is_lost = way.is_cut() || way.harms().contains(&Harm::CutDatagrams);
        if is_lost || datagram.is_empty() {
            return Default::default();
        }
        self.links.borrow_mut().entry(asker).or_default()[direction].bytes += datagram.len() as u64;
        let delay = way.delay().saturating_sub(TIMER_BIAS);
        (way.tamper(datagram, kept), delay)
    }
}

impl<'a> Pump<'a> {
    fn new(proxy: &'a Proxy, dialler: Ipv4Addr, direction: usize) -> Self {
        let (redirected, in_flight) = (proxy.redirection(dialler), VecDeque::new());
        Self {
            proxy,
            dialler,
            direction,
            redirected,
            in_flight,
            in_flight_bytes: 0,
            carried: 0,
            records: Records::default(),
            replayable: Vec::new(),
        }
    }

    async fn run(mut self, mut from: ReadHalf<'_>, mut to: WriteHalf<'_>) -> io::Result<()> {
        let mut open = true;
        loop {
            let now = Instant::now();
            let cut = !self.in_flight.is_empty() && self.is_cut();
            while let Some((_, chunk)) = self
                .in_flight
                .pop_front_if(|(arrives, _)| !cut && *arrives <= now)
            {
                if chunk.is_empty() {
                    return to.shutdown().await;
                }
                self.in_flight_bytes -= chunk.len();
                to.write_all(&chunk).await?;
            }
            let wake = self
                .in_flight
                .front()
                .map(|&(arrives, _)| if cut { now + HEAL_POLL } else { arrives });
            tokio::select! {
                biased;
                chunk = self.proxy.read(&mut from), if open && self.in_flight_bytes < WINDOW_BYTES => {
                    if self.proxy.redirection(self.dialler) != self.redirected {
                        return Err(io::ErrorKind::ConnectionReset.into());
                    }
                    open = !chunk.is_empty();
                    self.send(chunk);
                }
                () = async { sleep_until(wake.unwrap_or(now)).await }, if wake.is_some() => {}
            }
        }
    }

    fn send(&mut self, mut chunk: Vec<u8>) {
        if !chunk.is_empty() {
            self.count(&chunk);
            let mut kept = std::mem::take(&mut self.replayable);
            let chunks = self.tamper(chunk, &mut kept).into_iter();
            self.replayable = kept;
            match chunks.reduce(|first, replayed| [first, replayed].concat()) {
                Some(tampered) => chunk = tampered,
                None => return,
            }
        }
        self.in_flight_bytes += chunk.len();
        self.in_flight.push_back((
            Instant::now() + self.delay().saturating_sub(TIMER_BIAS),
            chunk,
        ));
    }

    /// The chunk unless it is dropped, and then any that are replayed.
    fn tamper(&self, chunk: Vec<u8>, kept: &mut Vec<u8>) -> Vec<Vec<u8>> {
        let (mut rng, mut chunks) = (self.proxy.rng.borrow_mut(), vec![chunk]);
        for harm in self.harms() {
            match harm {
                Harm::Drop(share) if rng.random::<f64>() < share => return Vec::new(),
                Harm::DropLarger(bytes) if chunks[0].len() > bytes => return Vec::new(),
                Harm::FlipBit(share) if rng.random::<f64>() < share => {
                    let byte = rng.random_range(0..chunks[0].len());
                    chunks[0][byte] ^= 1 << rng.random_range(0..8);
                }
                Harm::Replay(share) => {
                    let earlier = std::mem::replace(kept, chunks[0].clone());
                    if rng.random::<f64>() < share {
                        chunks.push(earlier);
                    }
                }
                _ => {}
            }
        }
        chunks
    }

    fn count(&mut self, chunk: &[u8]) {
        let bytes = chunk.len() as u64;
        self.carried += bytes;
        let mut links = self.proxy.links.borrow_mut();
        let flow = &mut links.entry(self.dialler).or_default()[self.direction];
        flow.bytes += bytes;
        if self.records.has_data(chunk) && self.carried > HANDSHAKE_BYTES {
            flow.last_data = record::now();
        }
    }

    fn harms(&self) -> Vec<Harm> {
        let ends = [self.dialler, self.proxy.setup.host];
        self.proxy
            .harms(ends[self.direction], ends[1 - self.direction])
    }

    fn is_cut(&self) -> bool {
        self.harms().contains(&Harm::Cut)
    }

    fn delay(&self) -> Duration {
        let setup = &self.proxy.setup;
        let regions = network::regions(self.dialler, setup.host);
        let round_trip = regions
            .and_then(|(a, b)| setup.round_trip_ms.get(a)?.get(b).copied())
            .unwrap_or(0.0);
        let extra = self
            .harms()
            .into_iter()
            .map(|harm| if let Harm::DelayMs(ms) = harm { ms } else { 0 })
            .sum();
        Duration::from_secs_f64(round_trip / 2000.0) + Duration::from_millis(extra)
    }
}
