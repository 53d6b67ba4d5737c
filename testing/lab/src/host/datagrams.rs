//! A proxy's UDP side. Each asker gets a socket of its own towards the server, as in a NAT.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::io;
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::rc::Rc;
use std::time::Duration;

use tokio::net::UdpSocket;
use tokio::task::spawn_local;
use tokio::time::{sleep, timeout};

const MAX_BYTES: usize = 2048;
/// How long an asker is remembered after its last datagram, at least.
const MEMORY: Duration = Duration::from_secs(10);

/// What the hosts do to datagrams.
pub trait Hosts: 'static {
    /// Where an asker's datagrams really go.
    fn server(&self, asker: Ipv4Addr) -> Ipv4Addr;

    /// What arrives for one datagram from an asker (direction 0) or back to it (1), and how much later.
    /// `kept` is an earlier one, for replays.
    fn transit(
        &self,
        way: (Ipv4Addr, usize),
        datagram: Vec<u8>,
        kept: &mut Vec<u8>,
    ) -> (Vec<Vec<u8>>, Duration);
}

struct Relay<H> {
    advertised: Rc<UdpSocket>,
    hosts: Rc<H>,
    askers: RefCell<HashMap<SocketAddrV4, Rc<Asker>>>,
}

struct Asker {
    address: SocketAddrV4,
    socket: Rc<UdpSocket>,
    kept: [RefCell<Vec<u8>>; 2],
    has_asked: Cell<bool>,
}

/// `port` is the one on which the server really listens.
pub async fn relay(advertised: UdpSocket, port: u16, hosts: Rc<impl Hosts>) -> io::Result<()> {
    let relay = Rc::new(Relay {
        advertised: advertised.into(),
        hosts,
        askers: RefCell::default(),
    });
    let mut bytes = vec![0; MAX_BYTES];
    loop {
        let (length, from) = relay.advertised.recv_from(&mut bytes).await?;
        if let SocketAddr::V4(from) = from
            && let Ok(asker) = relay.asker(from)
        {
            asker.has_asked.set(true);
            let server = (relay.hosts.server(*from.ip()), port).into();
            relay.pass(&asker, 0, bytes[..length].into(), server);
        }
    }
}

impl<H: Hosts> Relay<H> {
    fn asker(self: &Rc<Self>, address: SocketAddrV4) -> io::Result<Rc<Asker>> {
        if let Some(known) = self.askers.borrow().get(&address) {
            return Ok(known.clone());
        }
        // From the asker's own address, so that the server can tell askers apart.
        let socket = std::net::UdpSocket::bind((*address.ip(), 0))?;
        socket.set_nonblocking(true)?;
        let asker = Rc::new(Asker {
            address,
            socket: UdpSocket::from_std(socket)?.into(),
            kept: Default::default(),
            has_asked: Cell::new(true),
        });
        self.askers.borrow_mut().insert(address, asker.clone());
        spawn_local(self.clone().pass_answers(asker.clone()));
        Ok(asker)
    }

    async fn pass_answers(self: Rc<Self>, asker: Rc<Asker>) {
        let mut bytes = vec![0; MAX_BYTES];
        while asker.has_asked.take() {
            let answers = async {
                while let Ok(length) = asker.socket.recv(&mut bytes).await {
                    self.pass(&asker, 1, bytes[..length].into(), asker.address.into());
                }
            };
            let _ = timeout(MEMORY, answers).await;
        }
        self.askers.borrow_mut().remove(&asker.address);
    }

    fn pass(&self, asker: &Asker, direction: usize, datagram: Vec<u8>, to: SocketAddr) {
        let kept = &mut asker.kept[direction].borrow_mut();
        let way = (*asker.address.ip(), direction);
        let (datagrams, delay) = self.hosts.transit(way, datagram, kept);
        let socket = [&asker.socket, &self.advertised][direction].clone();
        spawn_local(async move {
            if !delay.is_zero() {
                sleep(delay).await;
            }
            for datagram in datagrams {
                let _ = socket.send_to(&datagram, to).await;
            }
        });
    }
}
