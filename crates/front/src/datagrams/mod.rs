//! Library clients without a connection, over [sessions](kedge_core::frames::datagram).
//!
//! A thread's reader opens each datagram. Its frames are then answered as a connection's are, by a task
//! in their app's line.
//!
//! Invariants: nothing is charged to an app, or recorded, for a datagram that is forged or replayed.
//! An address that has not shown that it hears gets no more bytes than came from it.

mod beat;
mod call_back;
mod early;
mod openings;
mod reader;
mod sessions;
mod socket;
mod soundings;
mod survey;

use std::{
    collections::HashSet,
    io,
    net::{IpAddr, SocketAddr},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures_util::StreamExt as _;
use kedge_core::{
    crypto::SecretKey,
    error::Code,
    frames::datagram::{
        self, Message, SessionId, Unopened, opening,
        pacer::{Arrival, Pacer},
        sieve::{
            Sieve,
            spared::{Pace, Spared},
        },
        stalled::Stalled,
    },
    frames::{self, Reply, ReplyFrame},
    hello::{Hello, Need},
    ids::AppName,
};
use kedge_service::{Call, Held, Lane, Op, Order, turns};
use parking_lot::Mutex;
use quinn_udp::RecvMeta;
use tokio::{
    sync::Notify,
    time::{Instant, sleep},
};

pub use self::beat::{Beat, is_crowd};
pub use self::sessions::Sessions;
use self::{
    beat::Beats,
    openings::Openings,
    sessions::{Remote, SHARDS},
    socket::{Batch, Route, Socket},
    soundings::Network,
};
use crate::{
    connections::{DERIVE_SUM_SECONDS, must_go},
    framed::Answers,
    tls::Greeting,
};

/// What all threads have in common.
pub struct Port {
    pub sessions: Arc<Sessions>,
    /// The first reader's. All replies leave through it.
    socket: Arc<Socket>,
    is_behind: Notify,
    /// It sifts, or asks for pauses.
    is_short: Notify,
    owes_calls: Notify,
    /// Calls that are due only once it is no longer cut off.
    owes_keys: Notify,
    bound: Instant,
    pacer: Mutex<Pacer>,
    stalled: Mutex<Stalled>,
    /// Of the sessions, at the last survey.
    paused_percent: AtomicU64,
    /// The apps that are asked for no pause.
    modest: Mutex<HashSet<AppName>>,
    spared: Mutex<Arc<Spared>>,
    /// Of the datagrams that belong to no session.
    junk: Mutex<Pace>,
    token_key: SecretKey,
    openings: Openings,
}

/// One thread's part.
pub struct Datagrams {
    lane: Arc<Lane>,
    port: Arc<Port>,
    beats: Arc<Beats>,
    /// The shards that it keeps tidy.
    shards: Vec<usize>,
}

impl Port {
    pub fn bind(address: SocketAddr) -> io::Result<Arc<Self>> {
        Ok(Arc::new(Self {
            sessions: Sessions::new(),
            socket: Socket::bind(address)?.into(),
            is_behind: Notify::new(),
            is_short: Notify::new(),
            owes_calls: Notify::new(),
            owes_keys: Notify::new(),
            bound: Instant::now(),
            pacer: Mutex::default(),
            stalled: Mutex::default(),
            paused_percent: AtomicU64::new(0),
            modest: Mutex::default(),
            spared: Mutex::default(),
            junk: Mutex::default(),
            token_key: SecretKey::random(&mut rand::rng()),
            openings: Openings::new(),
        }))
    }

    /// The queue forms in the kernel when many apps share the load, and in an app's line when one makes it. A
    /// refusal would cost as much as the answer, and so would a pause: a session that is due one is answered.
    fn drops(
        &self,
        remote: &mut Remote,
        frames: &[u8],
        waited: Duration,
        arrival: Arrival,
    ) -> bool {
        let stale = datagram::stale_derives(frames, waited);
        let Some(count) = stale.filter(|_| !call_back::is_due_a_pause(remote, arrival)) else {
            return false;
        };
        for _ in 0..count {
            (remote.client).count(Op::Derive, Call::new(0), Some(Code::Unavailable));
        }
        self.owe_call(remote);
        true
    }
}

impl Datagrams {
    /// The lane is number `index` of `lanes`. The last reads first, since the first accepts connections.
    pub fn start(
        lane: Arc<Lane>,
        (index, lanes): (usize, usize),
        port: Arc<Port>,
    ) -> io::Result<Arc<Self>> {
        let shards = (index..SHARDS).step_by(lanes).collect();
        let beats = Beats::start()?.into();
        let datagrams = Arc::new(Self {
            lane,
            port,
            beats,
            shards,
        });
        // A line of its own, so that no rush of handshakes holds it up.
        let line = datagrams.lane.strangers.turns().readers_line();
        let (reader, sweeper) = (datagrams.clone(), datagrams.clone());
        let read = async move {
            match index + 1 == lanes {
                true => reader.read_first().await,
                false => reader.help().await,
            }
        };
        line.spawn(read).detach();
        if index + 1 == lanes {
            let surveyor = datagrams.clone();
            line.spawn(async move { surveyor.survey().await }).detach();
            let caller = datagrams.clone();
            line.spawn(async move { caller.call_back().await }).detach();
            let caller = datagrams.clone();
            (line.spawn(async move { caller.call_back_after_outages().await })).detach();
            let caller = datagrams.clone();
            (line.spawn(async move { caller.call_back_after_cuts().await })).detach();
        }
        line.spawn(async move { sweeper.keep().await }).detach();
        Ok(datagrams)
    }

    /// From any thread. It returns before the order is carried out.
    pub fn order_all(self: &Arc<Self>, order: Order) {
        let (this, mut going_away) = (self.clone(), Vec::new());
        let (id, reply) = (0, Reply::GoingAway);
        frames::encode(&ReplyFrame { id, reply }, &mut going_away);
        let tell = async move {
            for &shard in &this.shards {
                this.port.sessions.retain(shard, |remote| {
                    remote.send_frames(&going_away);
                    matches!(order, Order::Leave)
                });
                turns::pause().await;
            }
        };
        self.lane.strangers.spawn(tell).detach();
    }

    fn take_all(&self, batch: &mut Batch, sieve: &Sieve, mut network: Network) {
        for (datagram, arrival, waited) in batch.datagrams() {
            // The kernel may have let it in before the sieve narrowed.
            if sieve.passes(datagram)
                && self
                    .take(datagram, arrival, waited, sieve, &mut network)
                    .is_none()
            {
                self.lane.meters.datagrams_refused.fetch_add(1, Relaxed);
            }
        }
    }

    fn take(
        &self,
        datagram: &mut [u8],
        arrival: &RecvMeta,
        waited: Duration,
        sieve: &Sieve,
        network: &mut Network,
    ) -> Option<()> {
        let route = Route {
            socket: self.port.socket.clone(),
            to: arrival.addr,
            from: arrival.dst_ip,
        };
        if opening::is_opening(datagram) {
            return self.take_opening(datagram, route, waited, sieve);
        }
        let (id, datagram_bytes) = (datagram::session_of(datagram)?, datagram.len());
        let mut shared = self.port.sessions.get(id);
        if shared.is_none() {
            self.port.junk.lock().note(self.lane.seconds());
            if self.port.openings.early.keep(id, route.to, datagram) {
                return Some(());
            }
            // It may have begun just now.
            shared = self.port.sessions.get(id);
        }
        let Some(shared) = shared else {
            // Anyone can send these, so they get no time that clients are waiting for.
            if waited < reader::BEHIND {
                route.send(&datagram::reset(id));
            }
            return None;
        };
        let mut remote = shared.lock();
        remote.pace.note(self.lane.seconds());
        if !sieve.passes_for_app(datagram, remote.client.line_wait()) {
            self.port.owe_call(&mut remote);
            return None;
        }
        let message = match remote.session.open(datagram) {
            Ok(message) => Some(message),
            Err(Unopened::Unfinished) => None,
            Err(Unopened::Forged | Unopened::Replayed) => return None,
        };
        if message == Some(Message::Bye) || self.adopt(&mut remote).is_none() {
            remote.route = None;
            drop(remote);
            self.port.sessions.remove(id);
            return Some(());
        }
        // † Else a client could aim long answers at any address that it names.
        let is_proven = match &message {
            Some(Message::Token { token, .. }) => *token == self.token(id, route.to.ip()),
            _ => (remote.route.as_ref()).is_some_and(|known| known.to.ip() == route.to.ip()),
        };
        if !is_proven {
            let token = self.token(id, route.to.ip());
            let challenge = Message::Token {
                token,
                datagram_bytes,
            };
            if datagram_bytes >= datagram::TOKEN_DATAGRAM_BYTES {
                remote.way.moved();
                self.port.time_token(&mut remote);
                sessions::send(&mut remote.session, &challenge, &route);
            }
            return Some(());
        }
        remote.route = Some(route);
        match message {
            Some(Message::Token { .. }) => self.port.hear_echo(&mut remote, waited),
            _ if std::mem::take(&mut network.wants_sounding) => {
                self.sound(&mut remote, arrival.addr.ip())
            }
            _ => {}
        }
        let arrival = Arrival::new(waited, network.wait, sieve);
        let greeting = matches!(message, Some(Message::First(_))).then(|| {
            let (hello, leasing) = (Hello::new(None, Need::Only), None);
            Box::new(Greeting { hello, leasing })
        });
        if let Some(Message::Frames(frames) | Message::First(frames)) = message
            && !self.port.drops(&mut remote, &frames, waited, arrival)
        {
            // Beyond the app's share for requests, so that each is refused in words.
            let held = remote.client.hold_unsent(frames.len())?;
            let answer = answer(
                shared.clone(),
                (frames.into(), held),
                greeting,
                arrival,
                (self.port.clone(), self.beats.clone()),
            );
            remote.client.spawn(answer).detach();
        }
        Some(())
    }

    /// Makes it a client of this thread, and charges its app for what it takes.
    fn adopt(&self, remote: &mut Remote) -> Option<()> {
        if !remote.client.is_a_sessions() || !Arc::ptr_eq(&remote.client.lane, &self.lane) {
            remote.client = remote.client.for_session(self.lane.clone())?;
        }
        remote.client.touch();
        remote.unfinished = None;
        if let bytes @ 1.. = remote.session.unfinished_bytes() {
            remote.unfinished = remote.client.hold_unsent(bytes);
            if remote.unfinished.is_none() {
                remote.session.forget_unfinished();
            }
        }
        Some(())
    }

    fn token(&self, session: SessionId, address: IpAddr) -> u64 {
        datagram::token(&self.port.token_key, session, address)
    }

    /// Comes to each session once for each sum of its derives. As for connections, this is only tidiness.
    async fn keep(&self) {
        let parts = self.shards.len().div_ceil(DERIVE_SUM_SECONDS as usize);
        for shards in self.shards.chunks(parts).cycle() {
            sleep(Lane::TICK).await;
            self.port.expire_openings();
            for &shard in shards {
                self.port.sessions.retain(shard, |remote| {
                    remote.client.record_derives();
                    remote.session.forget_unfinished();
                    remote.unfinished = None;
                    remote.has_connection || !must_go(&remote.client)
                });
                turns::pause().await;
            }
        }
    }
}

/// With a greeting, these are among an opened session's first frames.
async fn answer(
    remote: Arc<Mutex<Remote>>,
    (frames, held): (Vec<u8>, Held),
    greeting: Option<Box<Greeting>>,
    mut arrival: Arrival,
    (port, beats): (Arc<Port>, Arc<Beats>),
) {
    let (client, step) = (remote.lock().client.clone(), turns::Step::current());
    let queued = step.began.saturating_duration_since(step.woken);
    arrival.waited += queued;
    let came = port.now();
    let (mut answers, is_first) = (Answers::without_watches(&client), greeting.is_some());
    if let Some(greeting) = greeting {
        answers.greet(Some(greeting.hello), greeting.leasing);
    }
    {
        let mut remote = remote.lock();
        if !is_first && port.drops(&mut remote, &frames, queued, arrival) {
            return;
        }
        answers.stated_ms = remote.stated_ms;
        let queue = (port.pacer.lock()).queue(&mut remote.place, port.now(), arrival);
        answers.state_queue(queue);
        remote.stated_ms = answers.stated_ms;
        remote.place.answered(port.now());
        (answers.out).extend(port.pause(&mut remote, arrival).unwrap_or_default());
    }
    let hints = answers.out.len();
    let send = |answers: &mut Answers<'_>| {
        remote.lock().send_frames(&answers.out);
        answers.sent();
    };
    // The first notice may have been lost.
    if client.lane.service.is_draining() {
        answers.reply(0, Reply::GoingAway);
    }
    let (mut rest, mut has_sent) = (&frames[..], false);
    while answers.answer_turn(&mut rest).await.is_ok() && answers.is_full() {
        send(&mut answers);
        has_sent = true;
    }
    drop((frames, held));
    // Hints alone are not worth a packet, so they wait for the first answer, unless the client would repeat its finish meanwhile.
    if has_sent || is_first || answers.out.len() > hints {
        send(&mut answers);
    }
    // A new client has had its beat at the door, and its requests wait for this lease.
    if let Some(beat) = beats.of(&answers, &client.lane).filter(|_| !is_first) {
        beat.next().await;
    }
    while let Some(done) = answers.pending.next().await {
        let now = port.now();
        if Stalled::is_long(now.saturating_sub(came)) && is_crowd(&client.lane) {
            let delay = port.stalled.lock().delay(came, now);
            if !delay.is_zero() {
                sleep(delay).await;
            }
        }
        answers.finish(done);
        answers.finish_ready();
        send(&mut answers);
    }
    if answers.owes_keys {
        port.owe_keys(&mut remote.lock());
    }
}
