//! Finds the nearest node that takes a connection, since a login makes several round trips to it, and seeds name no region.
//!
//! Only TCP's first packets race. A farther node is called off before it has answered, so its process never hears of it.

use std::{collections::VecDeque, io, net::IpAddr, time::Duration};

use kedge_sockets::look_up;
use tokio::{
    net::TcpStream,
    task::JoinSet,
    time::{Instant, sleep_until},
};

use crate::driver::{LoginCredit, open_tcp};

/// Over a round trip inside a region. A client's whole credit is then in the race before another region can answer.
const HEAD_START: Duration = Duration::from_millis(8);

/// With its round trip.
type Reached = io::Result<(TcpStream, Duration)>;

pub(super) struct Nearest {
    source: Option<IpAddr>,
    known: Vec<String>,
    waiting: VecDeque<String>,
    /// Oldest first.
    racing: Vec<String>,
    connects: JoinSet<(String, Reached)>,
    next_at: Instant,
}

impl Nearest {
    pub fn new(addresses: Vec<String>, source: Option<IpAddr>) -> Self {
        let mut nearest = Self {
            source,
            known: Vec::new(),
            waiting: VecDeque::new(),
            racing: Vec::new(),
            connects: JoinSet::new(),
            next_at: Instant::now(),
        };
        nearest.prefer(addresses);
        nearest
    }

    /// Those that are new to it go next.
    pub fn prefer(&mut self, addresses: Vec<String>) {
        for address in addresses.into_iter().rev() {
            if !self.known.contains(&address) {
                self.known.push(address.clone());
                self.waiting.push_front(address);
                self.next_at = Instant::now();
            }
        }
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty() && self.racing.is_empty()
    }

    /// Gives each address once. Dropping the future loses nothing.
    pub async fn next(&mut self, credit: &mut LoginCredit) -> (String, Reached) {
        loop {
            self.enter_next(credit);
            tokio::select! {
                biased;
                Some(Ok((address, reached))) = self.connects.join_next() => {
                    match reached {
                        Ok(_) => self.call_off_all_but(&address, credit),
                        Err(_) => self.racing.retain(|it| *it != address),
                    }
                    self.next_at = Instant::now();
                    return (address, reached);
                }
                () = sleep_until(self.next_at), if !self.waiting.is_empty() => {}
                else => std::future::pending().await,
            }
        }
    }

    fn enter_next(&mut self, credit: &mut LoginCredit) {
        let (now, source) = (Instant::now(), self.source);
        if now < self.next_at || self.waiting.is_empty() {
            return;
        }
        if let Err(later) = credit.spend(now) {
            self.next_at = later;
        } else if let Some(address) = self.waiting.pop_front() {
            self.next_at = now + HEAD_START;
            let is_first = self.racing.is_empty() && !credit.is_ignored(now);
            self.racing.push(address.clone());
            self.connects.spawn(async move {
                let reached = async {
                    let (found, began) = (look_up(&address).await?, Instant::now());
                    Ok((open_tcp(found, source, is_first).await?, began.elapsed()))
                };
                let reached = reached.await;
                (address, reached)
            });
        }
    }

    /// Those that lost with a head start go last.
    fn call_off_all_but(&mut self, winner: &str, credit: &mut LoginCredit) {
        (1..self.racing.len()).for_each(|_| credit.refund());
        self.connects = JoinSet::new();
        while let Some(later) = self.racing.pop().filter(|it| it != winner) {
            self.waiting.push_front(later);
        }
        self.waiting.extend(self.racing.drain(..));
    }
}

#[cfg(test)]
mod tests {
    use tokio::{net::TcpSocket, time::timeout};

    use super::*;

    #[tokio::test]
    async fn a_near_node_is_found_behind_far_ones_and_the_race_costs_one_credit() {
        let listen = |backlog| {
            let socket = TcpSocket::new_v4().unwrap();
            socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
            socket.listen(backlog).unwrap()
        };
        let listeners = [0, 0, 0, 64].map(listen);
        let addresses = listeners.each_ref().map(|it| it.local_addr().unwrap());
        // With its queue full, Linux answers no further SYN.
        let _queued = addresses.map(|it| std::net::TcpStream::connect(it).unwrap());
        let (addresses, mut credit) = (addresses.map(|it| it.to_string()), LoginCredit::default());
        let mut quickest = Duration::MAX;
        for _ in 0..5 {
            let (mut nearest, began) = (Nearest::new(addresses.to_vec(), None), Instant::now());
            let found = timeout(Duration::from_secs(30), nearest.next(&mut credit)).await;
            assert_eq!(found.unwrap().0, addresses[3]);
            assert_eq!(nearest.waiting, &addresses[..3]);
            quickest = quickest.min(began.elapsed());
        }
        assert!(quickest < Duration::from_millis(65), "{quickest:?}");
        let now = Instant::now();
        // Three are left, and one probe.
        assert_eq!((0..9).filter(|_| credit.spend(now).is_ok()).count(), 4);
    }
}
