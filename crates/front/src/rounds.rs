//! One lane's requests to the node: confirms, which all waiting requests share, and writes.
//!
//! † A request joins only a round that has not been sent, so its confirm starts after it arrived.

use std::{
    collections::{HashMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use kedge_core::{
    error::{Code, Error},
    frames::RosterUpdate,
    ids::{Hash, Nonce},
    lease::{Lease, MerkleTree, Roster, nonce_leaf},
    policy::Caller,
    status::Refusal,
    write::{Action, Outcome, WriteId},
};
use kedge_node::{Permit, Reply, Request, TakenWrite};
use parking_lot::Mutex;
use tokio::{
    sync::{SetOnce, mpsc, oneshot},
    task,
    time::{Instant, sleep_until, timeout_at},
};

use crate::{
    audit::{Event, Log},
    client::overloaded,
    port::Shared,
    shares::Held,
    turns::{self, Booking, Line, Turns},
};

/// A token's low byte names its lane.
pub const MAX_LANES: usize = 256;
/// While a round is out, the next waits this long at most. Nearby, rounds then follow one another
/// and grow with the load; over a long round trip they overlap.
const OVERLAP: Duration = Duration::from_millis(2);
/// With this many requests waiting for their turn, the lane has work for longer than a round is held.
const BACKLOG: usize = 96;
/// The node answers sooner, unless its thread is stuck.
const PATIENCE: Duration = Duration::from_millis(3300);
/// For a round and then a turn.
const LONGEST_WAIT: Duration = (OVERLAP.saturating_add(PATIENCE)).saturating_add(turns::MAX_WAIT);
/// Clients renew every 2 s, so few hold an older one.
const ROSTERS_KEPT: usize = 16;

/// What a round must wait for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Need {
    View,
    /// The confirmed head, applied.
    Head,
}

pub struct Rounds {
    open: Arc<Mutex<[Option<Open>; 2]>>,
    /// Bounded by the memory that each request holds until it is answered.
    inbox: mpsc::UnboundedSender<Message>,
    rosters: Mutex<VecDeque<(Hash, Arc<Roster>)>>,
}

/// A request's place in a round.
pub struct Ticket(Arc<SetOnce<Result<Confirmed, Error>>>);

/// A nonce's place in a round.
pub struct Leasing {
    pub nonce: Nonce,
    ticket: Ticket,
    leaf: usize,
}

/// A request's place in a round, and then in its app's line.
pub struct Booked {
    ticket: Ticket,
    turn: oneshot::Receiver<()>,
}

struct Confirmed {
    permit: Permit,
    nonces: Option<MerkleTree>,
}

struct Open {
    ticket: Ticket,
    nonces: Vec<Hash>,
    bookings: Vec<Booking>,
}

struct Sent {
    ticket: Ticket,
    nonces: Option<MerkleTree>,
    bookings: Vec<Booking>,
    need: Need,
    at: Instant,
}

pub struct Forward {
    pub caller: Arc<Caller>,
    pub floor: u64,
    pub id: Option<WriteId>,
    pub write: TakenWrite,
    pub held: Held,
}

/// Outlives its connection, so that a client cannot keep a write out of the audit trail by leaving.
struct Forwarded {
    caller: Arc<Caller>,
    name: String,
    deletes: bool,
    at: Instant,
    done: oneshot::Sender<Result<Outcome, Error>>,
    _held: Held,
}

enum Message {
    Opened,
    Write(Box<Forward>, oneshot::Sender<Result<Outcome, Error>>),
    Reply(Box<Reply>),
}

pub fn lane_of(reply: &Reply) -> usize {
    let (Reply::Confirmed { token, .. } | Reply::Written { token, .. }) = reply;
    *token as usize % MAX_LANES
}

impl Rounds {
    pub fn start(lane: usize, shared: Arc<Shared>, audit: Arc<Log>, turns: Arc<Turns>) -> Self {
        let (inbox, messages) = mpsc::unbounded_channel();
        let open = Arc::<Mutex<_>>::default();
        let courier = Courier {
            shared,
            audit,
            turns,
            sent_at: [Instant::now(); 2],
            open: Arc::clone(&open),
            token: lane as u64,
            sent: VecDeque::new(),
            writes: HashMap::new(),
        };
        tokio::spawn(courier.run(messages));
        Self {
            open,
            inbox,
            rosters: Mutex::default(),
        }
    }

    pub fn confirm(&self, need: Need) -> Ticket {
        self.join(need, |_| ()).0
    }

    /// The turn comes after the confirm, or a round would release a whole storm at once.
    pub fn confirm_and_book(&self, need: Need, line: &Arc<Line>, cost: u64) -> Booked {
        let (booking, turn) = line.book(cost);
        let (ticket, ()) = self.join(need, |round| round.bookings.push(booking));
        Booked { ticket, turn }
    }

    pub fn begin_lease(&self, nonce: Nonce) -> Leasing {
        let (ticket, leaf) = self.join(Need::View, |round| {
            round.nonces.push(nonce_leaf(&nonce));
            round.nonces.len() - 1
        });
        Leasing {
            nonce,
            ticket,
            leaf,
        }
    }

    /// The roster comes as changes from the one that the client holds, if that is still known.
    pub async fn lease(
        &self,
        Leasing { ticket, leaf, .. }: Leasing,
        held: Option<Hash>,
    ) -> Result<(Lease, RosterUpdate), Error> {
        let confirmed = ticket.confirmed().await?;
        let (Some((lease, roster)), Some(nonces)) = (&confirmed.permit.lease, &confirmed.nonces)
        else {
            return Err(Refusal::NoRegistry.into());
        };
        let hash = lease.terms.unverified().roster;
        let mut rosters = self.rosters.lock();
        if rosters.front().is_none_or(|(newest, _)| *newest != hash) {
            rosters.push_front((hash, roster.clone()));
            rosters.truncate(ROSTERS_KEPT);
        }
        let update = match rosters.iter().find(|(known, _)| Some(*known) == held) {
            Some((known, _)) if *known == hash => RosterUpdate::Same,
            Some((_, old)) => RosterUpdate::between(old, roster),
            None => RosterUpdate::Whole(Roster::clone(roster)),
        };
        Ok((lease.for_leaf(nonces.path(leaf)), update))
    }

    pub async fn write(&self, forward: Forward, deadline: Instant) -> Result<Outcome, Error> {
        if Instant::now() >= deadline {
            let why = "the write ran out of time before it was sent on; try again";
            return Err(Error::new(Code::Unavailable, why));
        }
        let (done, outcome) = oneshot::channel();
        let _ = self.inbox.send(Message::Write(Box::new(forward), done));
        let Ok(Ok(outcome)) = timeout_at(deadline, outcome).await else {
            let why = "the write was sent on but not confirmed in time, so it may apply; \
                       repeat it with the same Idempotency-Key, or read the secret";
            return Err(Error::new(Code::OutcomeUnknown, why));
        };
        outcome
    }

    pub fn deliver(&self, reply: Reply) {
        let _ = self.inbox.send(Message::Reply(Box::new(reply)));
    }

    fn join<T>(&self, need: Need, add: impl FnOnce(&mut Open) -> T) -> (Ticket, T) {
        let mut open = self.open.lock();
        let round = open[need as usize].get_or_insert_with(|| {
            let _ = self.inbox.send(Message::Opened);
            Open {
                ticket: Ticket(Arc::default()),
                nonces: Vec::new(),
                bookings: Vec::new(),
            }
        });
        (Ticket(round.ticket.0.clone()), add(round))
    }
}

impl Ticket {
    pub async fn permit(&self) -> Result<&Permit, Error> {
        Ok(&self.confirmed().await?.permit)
    }

    async fn confirmed(&self) -> Result<&Confirmed, Error> {
        self.0.wait().await.as_ref().map_err(Error::clone)
    }
}

impl Booked {
    /// Only a request that has used up some of its time needs a timer.
    pub async fn permit_by(&mut self, deadline: Instant) -> Result<&Permit, Error> {
        let has_turn = if Instant::now() + LONGEST_WAIT <= deadline {
            (&mut self.turn).await.is_ok()
        } else {
            let turn = Box::pin(timeout_at(deadline, &mut self.turn));
            matches!(turn.await, Ok(Ok(())))
        };
        match self.ticket.0.get() {
            Some(Ok(confirmed)) if has_turn => Ok(&confirmed.permit),
            Some(Ok(_)) => Err(overloaded()),
            Some(Err(error)) => Err(error.clone()),
            None => {
                let why = "the request arrived too slowly to be answered in time; try again";
                Err(Error::new(Code::Unavailable, why))
            }
        }
    }
}

/// Carries a lane's requests to the node, and wakes those who wait from the lane's own thread.
struct Courier {
    shared: Arc<Shared>,
    audit: Arc<Log>,
    turns: Arc<Turns>,
    sent_at: [Instant; 2],
    open: Arc<Mutex<[Option<Open>; 2]>>,
    token: u64,
    /// Oldest first.
    sent: VecDeque<(u64, Sent)>,
    writes: HashMap<u64, Forwarded>,
}

impl Courier {
    async fn run(mut self, mut inbox: mpsc::UnboundedReceiver<Message>) {
        let mut timer = std::pin::pin!(sleep_until(Instant::now()));
        let mut wake = None;
        loop {
            tokio::select! {
                biased;
                Some(message) = inbox.recv() => self.handle(message),
                () = &mut timer, if wake.is_some() => wake = None,
                else => return,
            }
            if [Need::View, Need::Head]
                .iter()
                .any(|&need| self.is_due(need))
            {
                // Lets every connection with input join first.
                task::yield_now().await;
            }
            while let Ok(message) = inbox.try_recv() {
                self.handle(message);
            }
            let next = self.advance();
            // An early timer costs one idle wake, which is less than setting it for every round.
            if let Some(next) = next.filter(|&next| wake.is_none_or(|wake| next < wake)) {
                timer.as_mut().reset(next);
                wake = Some(next);
            }
        }
    }

    fn handle(&mut self, message: Message) {
        match message {
            Message::Opened => {}
            Message::Write(forward, done) => self.forward(*forward, done),
            Message::Reply(reply) => match *reply {
                Reply::Confirmed { token, result } => self.confirmed(token, result),
                Reply::Written { token, result } => self.written(token, result),
            },
        }
    }

    /// Sends the rounds that are due and fails those that are overdue. Returns when to come back.
    fn advance(&mut self) -> Option<Instant> {
        while let Some((token, oldest)) = self.sent.front()
            && oldest.at.elapsed() >= PATIENCE
        {
            self.confirmed(*token, Err(Refusal::NoRegistry));
        }
        let mut next = None;
        for need in [Need::View, Need::Head] {
            if self.is_due(need) {
                self.send(need);
            } else if self.open.lock()[need as usize].is_some() {
                next = next.into_iter().chain(self.held_until(need)).min();
            }
        }
        next.or(self.sent.front().map(|(_, oldest)| oldest.at + PATIENCE))
    }

    fn is_due(&self, need: Need) -> bool {
        self.open.lock()[need as usize].is_some()
            && self
                .held_until(need)
                .is_none_or(|until| until <= Instant::now())
    }

    fn held_until(&self, need: Need) -> Option<Instant> {
        let is_out = self.sent.iter().any(|(_, sent)| sent.need == need);
        (is_out || self.turns.waiting() >= BACKLOG).then(|| self.sent_at[need as usize] + OVERLAP)
    }

    fn send(&mut self, need: Need) {
        let Some(Open {
            ticket,
            nonces,
            bookings,
        }) = self.open.lock()[need as usize].take()
        else {
            return;
        };
        self.sent_at[need as usize] = Instant::now();
        let (token, nonces) = (self.next_token(), MerkleTree::new(nonces));
        let (read, root) = (need == Need::Head, nonces.as_ref().map(MerkleTree::root));
        self.sent.push_back((
            token,
            Sent {
                ticket,
                nonces,
                bookings,
                need,
                at: Instant::now(),
            },
        ));
        (self.shared.to_node)(Request::Confirm {
            token,
            read,
            nonces: root,
        });
    }

    fn confirmed(&mut self, token: u64, result: Result<Permit, Refusal>) {
        let place = self.sent.binary_search_by_key(&token, |(token, _)| *token);
        if let Some((
            _,
            Sent {
                ticket,
                nonces,
                bookings,
                at,
                ..
            },
        )) = place.ok().and_then(|place| self.sent.remove(place))
        {
            self.shared
                .timings
                .confirm
                .observe(at.elapsed().as_secs_f64());
            let is_granted = result.is_ok();
            let confirmed = result.map(|permit| Confirmed { permit, nonces });
            let _ = ticket.0.set(confirmed.map_err(Error::from));
            if is_granted {
                self.turns.admit(bookings, Instant::now());
            }
        }
    }

    fn forward(&mut self, forward: Forward, done: oneshot::Sender<Result<Outcome, Error>>) {
        let Forward {
            caller,
            floor,
            id,
            write,
            held,
        } = forward;
        let token = self.next_token();
        let forwarded = Forwarded {
            caller: caller.clone(),
            name: write.write().name.clone(),
            deletes: write.write().action == Action::Delete,
            at: Instant::now(),
            done,
            _held: held,
        };
        self.writes.insert(token, forwarded);
        (self.shared.to_node)(Request::Write {
            token,
            caller,
            floor,
            id,
            write,
        });
    }

    fn written(&mut self, token: u64, result: Result<Outcome, Error>) {
        let Some(write) = self.writes.remove(&token) else {
            return;
        };
        self.shared
            .timings
            .write
            .observe(write.at.elapsed().as_secs_f64());
        let name = &write.name;
        let version = result
            .clone()
            .and_then(Outcome::into_result)
            .map_err(|error| error.code);
        let event = match write.deletes {
            true => Event::Delete { name, version },
            false => Event::Put { name, version },
        };
        self.audit.record(Some(&write.caller), event);
        let _ = write.done.send(result);
    }

    fn next_token(&mut self) -> u64 {
        self.token += MAX_LANES as u64;
        self.token
    }
}
