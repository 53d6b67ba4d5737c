//! The client port's listening socket, whose kernel filter lets in only the callers that [`Admission`] has places for.

use std::{io, net::IpAddr};

use futures_util::FutureExt as _;
use kedge_api::listen;
use kedge_service::Rush;
use socket2::{SockFilter, SockRef};
use tokio::{
    net::{TcpListener, TcpStream},
    task::coop,
    time::{Interval, MissedTickBehavior, interval},
};

use crate::admission::{Admission, Limit, Progress, TICK};

/// The threads that take its callers.
pub trait Takers {
    fn progress(&self) -> Progress;
    fn note(&self, rush: Rush);
}

pub struct Listener {
    tcp: TcpListener,
    admission: Admission,
    ticks: Interval,
    /// Whether the kernel's queue of new connections was, in this tick.
    was_emptied: bool,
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
            was_emptied: true,
        })
    }

    pub async fn accept(&mut self, takers: &impl Takers) -> TcpStream {
        loop {
            tokio::select! {
                biased;
                _ = self.ticks.tick(), if !self.admission.is_full() => self.tick(takers),
                stream = next(&self.tcp, &mut self.was_emptied) => {
                    if let Ok(from) = stream.peer_addr() {
                        impose(&self.tcp, self.admission.arrived(from.ip()));
                        return stream;
                    }
                }
            }
        }
    }

    /// Keeps the filter up to date while no caller can be taken in.
    pub async fn wait_for(&mut self, work: impl Future, takers: &impl Takers) {
        let mut work = std::pin::pin!(work);
        loop {
            tokio::select! {
                biased;
                _ = &mut work => return,
                _ = self.ticks.tick() => self.tick(takers),
            }
        }
    }

    fn tick(&mut self, takers: &impl Takers) {
        let was_emptied = std::mem::take(&mut self.was_emptied);
        impose(
            &self.tcp,
            self.admission.tick(takers.progress(), was_emptied),
        );
        takers.note(self.admission.rush());
    }
}

async fn next(tcp: &TcpListener, was_emptied: &mut bool) -> TcpStream {
    if let Some(stream) = coop::unconstrained(listen::accept(tcp)).now_or_never() {
        return stream;
    }
    *was_emptied = true;
    listen::accept(tcp).await
}

fn impose(tcp: &TcpListener, change: Option<&Limit>) {
    // If the kernel has no memory for a filter, callers come in as before, and the door turns them away.
    let _ = match change {
        None => return,
        Some(Limit {
            floods_share: 1.0..,
            ..
        }) => SockRef::from(tcp).detach_filter(),
        Some(limit) => SockRef::from(tcp).attach_filter(&filter(limit)),
    };
}

/// Classic BPF, as in the kernel's `networking/filter.rst`. It drops only SYNs, since connections inherit it.
/// An address is known by its last four bytes.
fn filter(limit: &Limit) -> Vec<SockFilter> {
    const JUMP_IF_ABOVE: u16 = 0x25;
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
    /// `SKF_AD_OFF + SKF_AD_RANDOM`
    const RANDOM: u32 = (-0x1000_i32 + 56).cast_unsigned();
    const VERSION_IS_6: u32 = 0x20;
    let plain = |code, value| SockFilter::new(code, 0, 0, value);
    let mut program = vec![
        plain(LOAD_BYTE, TCP_FLAGS),
        SockFilter::new(JUMP_IF_ANY_BIT, 1, 0, SYN),
        plain(KEEP_BYTES, u32::MAX),
        plain(LOAD_BYTE, IP_HEADER),
        SockFilter::new(JUMP_IF_ANY_BIT, 2, 0, VERSION_IS_6),
        plain(LOAD_WORD, IP_HEADER + 12),
        plain(JUMP, 1),
        plain(LOAD_WORD, IP_HEADER + 20),
    ];
    let [others, floods] = [limit.others_share, limit.floods_share].map(|share| {
        [
            plain(LOAD_WORD, RANDOM),
            SockFilter::new(JUMP_IF_ABOVE, 1, 0, (share * u32::MAX as f32) as u32),
            plain(KEEP_BYTES, u32::MAX),
            plain(KEEP_BYTES, 0),
        ]
    });
    for (later, address) in (0..limit.floods.len()).rev().zip(&limit.floods) {
        let last_word = match address {
            IpAddr::V4(address) => address.to_bits(),
            IpAddr::V6(address) => address.to_bits() as u32,
        };
        let skip = (later + others.len()) as u8;
        program.push(SockFilter::new(JUMP_IF_EQUAL, skip, 0, last_word));
    }
    program.extend(others.into_iter().chain(floods));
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

    impl Takers for Progress {
        fn progress(&self) -> Progress {
            *self
        }

        fn note(&self, _: Rush) {}
    }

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
        let limit = |floods_share, others_share| {
            impose(
                &tcp,
                Some(&Limit {
                    floods: floods.into(),
                    floods_share,
                    others_share,
                }),
            )
        };
        limit(0.0, 1.0);
        assert!(dial(flood, address).await.is_none());
        let mut connected = dial(other, address).await.unwrap();
        limit(0.0, 0.0);
        assert!(dial(other, address).await.is_none());
        connected.write_u8(7).await.unwrap();
        assert_eq!(tcp.accept().await.unwrap().0.read_u8().await.unwrap(), 7);
        limit(0.0, 0.5);
        let dials = futures_util::future::join_all((0..100).map(|_| dial(other, address))).await;
        assert!((20..80).contains(&dials.iter().flatten().count()));
        limit(1.0, 1.0);
        assert!(dial(flood, address).await.is_some());
    }

    #[tokio::test]
    async fn a_flood_that_ends_in_no_handshake_is_shut_out_until_the_node_is_idle() {
        let tcp = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let address = tcp.local_addr().unwrap();
        let mut listener = Listener::new(tcp, 1).unwrap();
        let mut let_in = 0;
        while dial(address.ip(), address).await.is_some() {
            listener.accept(&Progress::default()).await;
            let_in += 1;
            assert!(let_in < 5000);
        }
        let idle = &Progress {
            is_idle: true,
            ..Progress::default()
        };
        let both = async { tokio::join!(listener.accept(idle), TcpStream::connect(address)) };
        timeout(100 * PATIENCE, both).await.unwrap().1.unwrap();
    }
}
