//! The client port's listening socket, whose kernel filter lets in only the callers that [`Admission`] has places for.

use std::{collections::BTreeSet, io, net::IpAddr};

use kedge_api::listen;
use socket2::{SockFilter, SockRef};
use tokio::{
    net::{TcpListener, TcpStream},
    time::{Interval, MissedTickBehavior, interval},
};

use crate::admission::{Admission, Ignored, Progress, TICK};

pub struct Listener {
    tcp: TcpListener,
    admission: Admission,
    ticks: Interval,
}

impl Listener {
    pub fn new(tcp: std::net::TcpListener, threads: usize) -> io::Result<Self> {
        crate::socket::prepare(&tcp)?;
        let mut ticks = interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Ok(Self {
            tcp: TcpListener::from_std(tcp)?,
            admission: Admission::new(threads),
            ticks,
        })
    }

    pub async fn accept(&mut self, progress: impl Fn() -> Progress) -> TcpStream {
        loop {
            tokio::select! {
                biased;
                _ = self.ticks.tick(), if !self.admission.is_full() => {
                    ignore(&self.tcp, self.admission.tick(progress()));
                }
                stream = listen::accept(&self.tcp) => {
                    if let Ok(from) = stream.peer_addr() {
                        ignore(&self.tcp, self.admission.arrived(from.ip()));
                        return stream;
                    }
                }
            }
        }
    }
}

fn ignore(tcp: &TcpListener, change: Option<&Ignored>) {
    let socket = SockRef::from(tcp);
    // If the kernel has no memory for a filter, callers come in as before, and the door turns them away.
    let _ = match change {
        None => return,
        Some(Ignored::Nobody) => socket.detach_filter(),
        Some(Ignored::Addresses(addresses)) => socket.attach_filter(&filter(Some(addresses))),
        Some(Ignored::Everyone) => socket.attach_filter(&filter(None)),
    };
}

/// Classic BPF, as in the kernel's `networking/filter.rst`, which drops the SYNs of these addresses, or of all.
/// It drops nothing else, since connections inherit it. An address is known by its last four bytes.
fn filter(addresses: Option<&BTreeSet<IpAddr>>) -> Vec<SockFilter> {
    const LOAD_BYTE: u16 = 0x30;
    const LOAD_WORD: u16 = 0x20;
    const JUMP: u16 = 0x05;
    const JUMP_IF_EQUAL: u16 = 0x15;
    const JUMP_IF_ANY_BIT: u16 = 0x45;
    const KEEP_BYTES: u16 = 0x06;
    const TCP_FLAGS: u32 = 13;
    const SYN: u32 = 0x02;
    /// `SKF_NET_OFF`
    const IP_HEADER: u32 = (-0x10_0000_i32).cast_unsigned();
    const VERSION_IS_6: u32 = 0x20;
    let plain = |code, value| SockFilter::new(code, 0, 0, value);
    let mut program = vec![
        plain(LOAD_BYTE, TCP_FLAGS),
        SockFilter::new(JUMP_IF_ANY_BIT, 1, 0, SYN),
        plain(KEEP_BYTES, u32::MAX),
    ];
    if let Some(addresses) = addresses {
        program.extend([
            plain(LOAD_BYTE, IP_HEADER),
            SockFilter::new(JUMP_IF_ANY_BIT, 2, 0, VERSION_IS_6),
            plain(LOAD_WORD, IP_HEADER + 12),
            plain(JUMP, 1),
            plain(LOAD_WORD, IP_HEADER + 20),
        ]);
        for (skip, address) in (1..=addresses.len() as u8).rev().zip(addresses) {
            let last_word = match address {
                IpAddr::V4(address) => address.to_bits(),
                IpAddr::V6(address) => address.to_bits() as u32,
            };
            program.push(SockFilter::new(JUMP_IF_EQUAL, skip, 0, last_word));
        }
        program.push(plain(KEEP_BYTES, u32::MAX));
    }
    program.push(plain(KEEP_BYTES, 0));
    program
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::{
        io::{AsyncReadExt as _, AsyncWriteExt as _},
        net::TcpSocket,
        time::timeout,
    };

    use super::*;

    /// Under the second after which TCP asks again.
    const PATIENCE: Duration = Duration::from_millis(300);

    async fn dial(from: IpAddr, to: std::net::SocketAddr) -> Option<TcpStream> {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind((from, 0).into()).unwrap();
        timeout(PATIENCE, socket.connect(to))
            .await
            .ok()
            .map(Result::unwrap)
    }

    #[tokio::test]
    async fn the_kernel_ignores_whom_it_is_told_to_and_harms_no_connection() {
        let [flood, other]: [IpAddr; 2] = [[127, 0, 0, 2].into(), [127, 0, 0, 3].into()];
        let tcp = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = tcp.local_addr().unwrap();
        let floods = [[10, 0, 0, 1].into(), flood, [192, 0, 2, 1].into()];
        ignore(&tcp, Some(&Ignored::Addresses(floods.into())));
        assert!(dial(flood, address).await.is_none());
        let mut connected = dial(other, address).await.unwrap();
        ignore(&tcp, Some(&Ignored::Everyone));
        assert!(dial(other, address).await.is_none());
        connected.write_u8(7).await.unwrap();
        assert_eq!(tcp.accept().await.unwrap().0.read_u8().await.unwrap(), 7);
        ignore(&tcp, Some(&Ignored::Nobody));
        assert!(dial(flood, address).await.is_some());
    }

    #[tokio::test]
    async fn a_flood_that_ends_in_no_handshake_is_shut_out_until_the_node_is_idle() {
        let tcp = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let address = tcp.local_addr().unwrap();
        let mut listener = Listener::new(tcp, 1).unwrap();
        let mut let_in = 0;
        while dial(address.ip(), address).await.is_some() {
            listener.accept(Progress::default).await;
            let_in += 1;
            assert!(let_in < 5000);
        }
        let idle = || Progress {
            is_idle: true,
            ..Progress::default()
        };
        let both = async { tokio::join!(listener.accept(idle), TcpStream::connect(address)) };
        timeout(100 * PATIENCE, both).await.unwrap().1.unwrap();
    }
}
