//! Asks the registry's [beacon](kedge_core::beacon) while the client has trouble getting a lease.

use std::{
    collections::{BTreeSet, VecDeque},
    net::{IpAddr, SocketAddr},
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use kedge_core::{
    beacon::{self, Answer, DATAGRAM_BYTES, Finding, MAX_NODES, Query, Tally, Vouched},
    wire,
};
use kedge_sockets::look_up;
use tokio::{
    net::UdpSocket,
    sync::{mpsc, watch},
    task::JoinSet,
    time::{Instant, sleep_until},
};

use crate::{
    Trust,
    driver::{challenge::Challenge, connection::local_for},
    surroundings::jittered,
};

/// Often at first, since a datagram may be lost, or a replica be about to apply an order. Then less
/// and less, since a whole fleet may be asking.
const FIRST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(12);
/// For so long, each node that the client dials is asked about at once.
const EAGER: Duration = Duration::from_secs(1);
/// Covers the longest round trip at the first pace.
const OPEN_ROUNDS: usize = 8;
/// How often a replica's name is looked up again, since the replica may have moved.
const LOOK_UP_EVERY: Duration = Duration::from_secs(2);
/// Of one replica's name.
const MAX_ADDRESSES: usize = 4;

pub(super) enum News {
    Directions(Vec<String>),
    Vouched(Challenge, Vouched),
    /// A replica has answered, and none wants another query for so long.
    Pause(Duration),
    /// All of one replica's answer to a single query. It is only a hint, since no quorum vouches for it.
    Found(Finding),
}

/// Asks until it is dropped.
pub(super) struct Beacon {
    places: watch::Sender<Vec<[u8; 8]>>,
    news: mpsc::Receiver<News>,
    _tasks: JoinSet<()>,
}

impl Beacon {
    /// Asks all in rounds, so that a quorum can vouch for nodes.
    pub fn start(replicas: &[String], trust: &Arc<Trust>, source: Option<IpAddr>) -> Self {
        Self::new(replicas, &[], trust, source, true)
    }

    /// One query to one replica, which is enough for directions, and for news of the nodes at these addresses.
    pub fn once(
        replica: String,
        about: &[&str],
        trust: &Arc<Trust>,
        source: Option<IpAddr>,
    ) -> Self {
        Self::new(&[replica], about, trust, source, false)
    }

    fn new(
        replicas: &[String],
        about: &[&str],
        trust: &Arc<Trust>,
        source: Option<IpAddr>,
        repeats: bool,
    ) -> Self {
        let (places, wanted) = watch::channel(about.iter().map(|it| beacon::place(it)).collect());
        let (tell, news) = mpsc::channel(OPEN_ROUNDS);
        let (query, queries) = watch::channel(Vec::new());
        let (heard, answers) = mpsc::channel(OPEN_ROUNDS);
        let mut tasks = JoinSet::new();
        for replica in replicas {
            tasks.spawn(talk(
                replica.clone(),
                source,
                queries.clone(),
                heard.clone(),
            ));
        }
        tasks.spawn(count(trust.clone(), wanted, query, answers, tell, repeats));
        Self {
            places,
            news,
            _tasks: tasks,
        }
    }

    /// The nodes about which to ask. At first, a change starts a round at once.
    pub fn ask_about<'a>(&self, addresses: impl Iterator<Item = &'a str>) {
        let mut places: Vec<_> = addresses.take(MAX_NODES).map(beacon::place).collect();
        places.sort_unstable();
        self.places.send_if_modified(|old| {
            let is_news = places.iter().any(|place| !old.contains(place));
            *old = places;
            is_news
        });
    }

    pub fn poll(&mut self, cx: &mut Context<'_>) -> Option<News> {
        match self.news.poll_recv(cx) {
            Poll::Ready(news) => news,
            Poll::Pending => None,
        }
    }

    /// The first directions that any replica gives.
    pub async fn directions(mut self) -> Vec<String> {
        while let Some(news) = self.news.recv().await {
            if let News::Directions(addresses) = news {
                return addresses;
            }
        }
        Vec::new()
    }
}

async fn count(
    trust: Arc<Trust>,
    mut places: watch::Receiver<Vec<[u8; 8]>>,
    query: watch::Sender<Vec<u8>>,
    mut answers: mpsc::Receiver<Answer>,
    tell: mpsc::Sender<News>,
    repeats: bool,
) {
    let mut rounds = VecDeque::<(Challenge, Tally, bool)>::new();
    let began = Instant::now();
    loop {
        let challenge = Challenge::new();
        let asked = Query {
            cluster: trust.cluster,
            takes_pause: true,
            nonce: challenge.nonce,
            signer: trust.signer,
            places: places.borrow_and_update().clone(),
        };
        query.send_replace(asked.encode());
        rounds.push_front((challenge, Tally::default(), false));
        rounds.truncate(OPEN_ROUNDS);
        let now = Instant::now();
        let mut next = now + jittered(LONGEST_PAUSE.min(FIRST_PAUSE + (now - began)));
        let mut is_eager = repeats && now - began < EAGER;
        loop {
            let answer = tokio::select! {
                Some(answer) = answers.recv() => answer,
                Ok(()) = places.changed(), if is_eager => break,
                () = sleep_until(next), if repeats => break,
                else => return,
            };
            let round = rounds
                .iter_mut()
                .find(|it| it.0.nonce == answer.finding.nonce);
            let Some((challenge, tally, has_directed)) = round else {
                continue;
            };
            let Some((testimony, finding)) = answer.verify(&trust.registry, &trust.cluster) else {
                continue;
            };
            let pause = Duration::from_millis(finding.pause_ms.into());
            next = next.max(Instant::now() + pause);
            is_eager &= pause < FIRST_PAUSE;
            if !repeats {
                let _ = tell.try_send(News::Pause(pause));
                let _ = tell.try_send(News::Found(finding.clone()));
            }
            // The first answer is the nearest replica's.
            if !finding.directions.is_empty() && !std::mem::replace(has_directed, true) {
                let _ = tell.try_send(News::Directions(finding.directions.clone()));
            }
            if let Some(vouched) = tally.record(testimony, finding) {
                let _ = tell.try_send(News::Vouched(*challenge, vouched));
            }
        }
    }
}

/// Each replica has a task, so that a name that is slow to resolve holds up no other.
///
/// It is asked at each of its addresses: a datagram to one on which it does not listen just vanishes.
async fn talk(
    replica: String,
    source: Option<IpAddr>,
    queries: watch::Receiver<Vec<u8>>,
    heard: mpsc::Sender<Answer>,
) {
    let (mut talks, mut asked) = (JoinSet::new(), BTreeSet::new());
    loop {
        let targets = look_up(&replica)
            .await
            .map_or(Vec::new(), |it| it.addresses);
        let found = BTreeSet::from_iter(targets.iter().copied());
        // A talk ends if it could get no socket.
        if found != asked || talks.try_join_next().is_some() {
            let talk = |target| talk_at(target, source, queries.clone(), heard.clone());
            talks = targets.into_iter().take(MAX_ADDRESSES).map(talk).collect();
            asked = found;
        }
        tokio::time::sleep(jittered(LOOK_UP_EVERY)).await;
    }
}

async fn talk_at(
    target: SocketAddr,
    source: Option<IpAddr>,
    mut queries: watch::Receiver<Vec<u8>>,
    heard: mpsc::Sender<Answer>,
) -> Option<()> {
    let socket = UdpSocket::bind(local_for(target, source)).await.ok()?;
    let mut datagram = vec![0; DATAGRAM_BYTES];
    loop {
        tokio::select! {
            Ok(()) = queries.changed() => {
                let query = queries.borrow_and_update().clone();
                let _ = socket.send_to(&query, target).await;
            }
            // Not connected: nothing is trusted for the address that it came from.
            Ok((length, _)) = socket.recv_from(&mut datagram) => {
                if let Ok(answer) = wire::decode(&datagram[..length]) {
                    let _ = heard.try_send(answer);
                }
            }
            else => return None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_replica_is_asked_at_every_address_of_its_name() {
        for address in look_up("localhost:0").await.unwrap().addresses {
            let Ok(replica) = UdpSocket::bind(address).await else {
                continue;
            };
            let name = format!("localhost:{}", replica.local_addr().unwrap().port());
            let (query, queries) = watch::channel(Vec::new());
            query.send_replace(vec![7]);
            let mut datagram = [0];
            tokio::select! {
                () = talk(name, None, queries, mpsc::channel(1).0) => {}
                _ = replica.recv(&mut datagram) => {}
                () = tokio::time::sleep(Duration::from_secs(60)) => {}
            }
            assert_eq!(datagram, [7], "{address}");
        }
    }
}
