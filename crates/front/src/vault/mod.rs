//! One thread's part of the port for Vault's clients, which need no certificate.
//!
//! A connection is a *stranger's* until a request shows a good token. It then runs in the line of that token's app, as a
//! `holder`'s, for as long as its requests show the same. All of it is read through [`confirmed`].

mod confirmed;
mod holder;
mod source;
mod stranger;
mod visit;

use std::{
    collections::BTreeMap,
    io,
    ops::ControlFlow,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use kedge_api::listen;
use kedge_core::{bearer::Signers, hello::Need, limits::DEADLINE, status::Refusal};
use kedge_service::{
    Lane, Order,
    turns::{self, Line, Task},
};
use kedge_vault::answer::Answer;
use parking_lot::Mutex;
use tokio::{
    net::{TcpListener, TcpStream},
    sync::watch,
    time::{sleep, timeout},
};

use self::{
    confirmed::{Confirmed, is_open},
    holder::Holder,
    visit::{Asked, Visit},
};
use crate::{socket::Socket, tls::Tls};

/// Before a thread that had no time looks again. New callers wait in the kernel meanwhile.
const BUSY_PAUSE: Duration = Duration::from_millis(10);

pub struct VaultPort {
    lane: Arc<Lane>,
    tls: Arc<Tls>,
    signers: Signers,
    /// Apart from the client port's strangers, and with the share of one app.
    line: Arc<Line>,
    /// By age. When they are too many the oldest goes, so silent ones cannot keep others out.
    strangers: Mutex<BTreeMap<u64, Task<()>>>,
    max_strangers: usize,
    next_id: AtomicU64,
    /// Each connection has a receiver, and so has the listener.
    closing: watch::Sender<bool>,
}

/// Keeps a stranger in its port's list.
struct Listed(Arc<VaultPort>, u64);

impl VaultPort {
    /// Runs on the lane's runtime. All threads share the listener, and each takes callers when it has time.
    pub fn start(
        lane: Arc<Lane>,
        listener: &std::net::TcpListener,
        (tls, signers): (Arc<Tls>, Signers),
        max_strangers: usize,
    ) -> io::Result<Arc<Self>> {
        crate::socket::prepare(listener)?;
        let listener = TcpListener::from_std(listener.try_clone()?)?;
        let port = Arc::new(Self {
            line: lane.strangers.turns().strangers_line(),
            lane,
            tls,
            signers,
            strangers: Mutex::default(),
            max_strangers,
            next_id: AtomicU64::new(0),
            closing: watch::Sender::new(false),
        });
        // Before the task runs, or a stop just now would find no listener to wait for.
        let closing = port.closing.subscribe();
        (port.line.spawn(port.clone().accept(listener, closing))).detach();
        Ok(port)
    }

    /// Until it is told to close, a draining node takes callers, and ends each connection with its next answer.
    /// They have no other node to move to before their balancer has learnt of the stop.
    pub fn order_all(&self, order: Order) {
        (self.closing).send_replace(matches!(order, Order::Close) || !is_open(&self.lane));
    }

    pub fn has_callers(&self) -> bool {
        self.closing.receiver_count() > 0
    }

    async fn accept(self: Arc<Self>, listener: TcpListener, mut closing: watch::Receiver<bool>) {
        loop {
            let stream = tokio::select! {
                biased;
                _ = closing.wait_for(|it| *it) => return,
                stream = self.next_caller(&listener) => stream,
            };
            let refusal = self.lane.service.plain_refusal();
            if is_open(&self.lane) && refusal.is_none_or(|it| it == Refusal::Stopping) {
                self.spawn_stranger(self.clone().greet(stream));
            }
        }
    }

    async fn next_caller(&self, listener: &TcpListener) -> TcpStream {
        // Behind the handshakes that have begun, so that they set the pace.
        tokio::task::yield_now().await;
        // Clients that have come in go first.
        while self.line.turns().queue() >= Need::Spare.longest_queue() {
            sleep(BUSY_PAUSE).await;
        }
        listen::accept(listener).await
    }

    async fn greet(self: Arc<Self>, stream: TcpStream) {
        let closing = self.closing.subscribe();
        let handshake = async {
            let from = stream.peer_addr()?.ip().to_canonical();
            let mut start = self
                .tls
                .read_hello(Confirmed::new(Socket::new(stream)))
                .await?;
            start.io.confirm_from_now_on(self.lane.clone());
            let stream = self.tls.accept_anyone(start, &self.lane).await?;
            io::Result::Ok(Visit::new(stream, from, closing))
        };
        match timeout(DEADLINE, handshake).await {
            Ok(Ok(visit)) => self.serve_stranger(visit, None).await,
            _ => _ = self.lane.meters.handshakes_failed.fetch_add(1, Relaxed),
        }
    }

    /// A request that is refused, or needs no token, ends the connection. So each costs its sender a handshake.
    async fn serve_stranger(self: Arc<Self>, mut visit: Box<Visit>, mut next: Option<Asked>) {
        loop {
            let asked = match next.take() {
                Some(asked) => Some(asked),
                None => visit.next().await,
            };
            let Some(asked) = asked else { break };
            let (answer, trace) = asked.traced(self.receive(&mut visit, &asked)).await;
            let answer = match answer {
                ControlFlow::Continue(answer) => answer,
                ControlFlow::Break(holder) => return self.spawn_holder(holder, visit, asked),
            };
            let stays = answer.is_ok() && kedge_vault::is_login(&asked.parts);
            let response = trace.annotate(answer.unwrap_or_else(Into::into));
            if !visit
                .answer(asked, response, stays && !self.lane.service.is_draining())
                .await
            {
                break;
            }
            turns::pause().await;
        }
        visit.close().await;
    }

    /// It breaks off at a good token.
    async fn receive(&self, visit: &mut Visit, asked: &Asked) -> ControlFlow<Holder, Answer> {
        ControlFlow::Continue(match stranger::needs_no_token(asked) {
            true => stranger::answer(&self.lane, &self.signers, visit, asked).await,
            false => match Holder::of(&self.lane, &self.signers, visit, asked) {
                Ok(holder) => return ControlFlow::Break(holder),
                Err(error) => Err(error.into()),
            },
        })
    }

    fn spawn_holder(self: Arc<Self>, holder: Holder, mut visit: Box<Visit>, asked: Asked) {
        let client = holder.client.clone();
        let serve = async move {
            match holder.serve(&mut visit, asked).await {
                Some(other) => self.spawn_stranger(self.clone().serve_stranger(visit, Some(other))),
                None => visit.close().await,
            }
        };
        client.spawn(serve).detach();
    }

    fn spawn_stranger(self: &Arc<Self>, work: impl Future<Output = ()> + Send + 'static) {
        let listed = Listed(self.clone(), self.next_id.fetch_add(1, Relaxed));
        let (id, mut strangers) = (listed.1, self.strangers.lock());
        if strangers.len() >= self.max_strangers {
            strangers.pop_first();
            self.lane.meters.handshakes_shed.fetch_add(1, Relaxed);
        }
        let work = async move {
            let _listed = listed;
            work.await
        };
        strangers.insert(id, self.line.spawn(work));
    }
}

impl Drop for Listed {
    fn drop(&mut self) {
        self.0.strangers.lock().remove(&self.1);
    }
}
