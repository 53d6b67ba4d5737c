//! The kernel's queue of new connections, kept as short as the node is slow.
//!
//! That queue is first come, first served, and holds thousands. In a storm the node would come to each
//! caller after it had gone. Beyond a short one the kernel ignores callers, for nothing, and they ask again.

use std::{io, time::Duration};

use futures_util::FutureExt as _;
use kedge_api::listen;
use socket2::SockRef;
use tokio::{
    net::{TcpListener, TcpStream},
    task::coop,
    time::Instant,
};

/// Once it has not been empty for this long, the queue holds only what was accepted meanwhile.
const LONGEST_WAIT: Duration = Duration::from_millis(100);
/// A longer time between two callers is a lull or a stall, and says nothing of the node's pace.
const LULL: Duration = Duration::from_secs(1);
const FEWEST: u16 = 32;

pub struct Listener {
    tcp: TcpListener,
    length: Length,
}

struct Length {
    /// The kernel holds no more than `net.core.somaxconn`.
    most: u16,
    since: Instant,
    accepted: u16,
    was_empty: bool,
}

impl Listener {
    pub fn new(tcp: std::net::TcpListener) -> io::Result<Self> {
        crate::socket::prepare(&tcp)?;
        Ok(Self {
            tcp: TcpListener::from_std(tcp)?,
            length: Length::new(u16::MAX, Instant::now()),
        })
    }

    pub async fn accept(&mut self) -> TcpStream {
        let waiting = coop::unconstrained(listen::accept(&self.tcp)).now_or_never();
        self.length.was_empty |= waiting.is_none();
        let stream = match waiting {
            Some(stream) => stream,
            None => listen::accept(&self.tcp).await,
        };
        if let Some(most) = self.length.count(Instant::now()) {
            // On a socket that listens already, this only sets the length.
            let _ = SockRef::from(&self.tcp).listen(most.into());
        }
        stream
    }
}

impl Length {
    fn new(most: u16, since: Instant) -> Self {
        Self {
            most,
            since,
            accepted: 0,
            was_empty: false,
        }
    }

    /// For each connection. Now and then it returns the length from now on.
    fn count(&mut self, now: Instant) -> Option<u16> {
        self.accepted = self.accepted.saturating_add(1);
        let most = match now - self.since {
            passed if passed < LONGEST_WAIT => return None,
            passed if passed > LULL => u16::MAX,
            _ if self.was_empty => self.most.saturating_mul(2),
            _ => self.accepted.max(FEWEST),
        };
        *self = Self::new(most, now);
        Some(most)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_queue_that_stands_is_cut_to_the_nodes_pace_until_it_empties() {
        let (mut now, step) = (Instant::now(), LONGEST_WAIT / 100);
        let mut length = Length::new(u16::MAX, now);
        let mut accept = |count, step, was_empty| {
            for _ in 0..count {
                now += step;
                length.was_empty |= was_empty;
                length.count(now);
            }
            length.most
        };
        assert_eq!(accept(200, step, true), u16::MAX);
        assert_eq!(accept(200, step, false), 100);
        assert_eq!(accept(200, step, true), 400);
        assert_eq!(accept(1, 2 * LULL, false), u16::MAX);
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn the_kernel_takes_in_no_more_callers_while_the_queue_stands() {
        let tcp = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let address = tcp.local_addr().unwrap();
        let dial = |patience| std::net::TcpStream::connect_timeout(&address, patience);
        let _crowd = Vec::from_iter((0..100).map(|_| dial(30 * LULL).unwrap()));
        let mut listener = Listener::new(tcp).unwrap();
        while listener.length.most != FEWEST {
            listener.length = Length::new(u16::MAX, Instant::now() - LONGEST_WAIT);
            listener.accept().await;
        }
        assert!(dial(LONGEST_WAIT).is_err());
    }
}
