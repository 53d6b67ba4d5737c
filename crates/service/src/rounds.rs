//! One lane's requests to the node: confirms, which all waiting requests share, writes and loans.

use std::{
    collections::{HashMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use kedge_audit::Event;
use kedge_core::{
    audit::Verb,
    error::{Code, Error},
    frames::RosterUpdate,
    ids::{Hash, IncarnationId, Nonce},
    lease::{Lease, Roster, nonce_leaf},
    policy::Caller,
    status::Refusal,
    timing::ROUND_PATIENCE,
    trace::{Phase, RequestId},
    write::Outcome,
};
use kedge_node::{Borrowed, Permit, Reply, Request, Wanted};
use parking_lot::{Mutex, MutexGuard};
use tokio::{
    sync::{mpsc, oneshot},
    task,
    time::{Instant, sleep_until, timeout_at},
};

use crate::{
    Call, Service,
    audit::Log,
    gather::{Open, Part},
    mailbox::{Borrowing, Forward, Message},
    shares::Held,
    ticket::{Confirmed, MAX_LANES, Need, Ticket},
    trace::enter,
    turns::{self, Step},
};

/// Of the lane's slices. They take longer than [`OVERLAP`], so this only matters on a frozen clock.
const MAX_GATHERING_PASSES: usize = 64;
/// Cheaper than a way for the node to wake each lane, since it runs only while a round is out.
const CUT_OFF_POLL: Duration = Duration::from_millis(10);
/// Clients renew every 2 s, so few hold an older one.
const ROSTERS_KEPT: usize = 16;

/// Answers a peer's question with this id.
pub type Lend = Box<dyn Fn((IncarnationId, u64), Arc<Wanted>) + Send + Sync>;

pub struct Rounds {
    lane: usize,
    service: Arc<Service>,
    rosters: Mutex<VecDeque<(Hash, Arc<Roster>)>>,
}

/// A nonce's place in a round.
pub struct Leasing {
    pub nonce: Nonce,
    ticket: Ticket,
    leaf: usize,
}

/// Outlives its connection, so that a client cannot keep a write out of the audit trail by leaving.
struct Forwarded {
    caller: Arc<Caller>,
    request_id: Option<RequestId>,
    taken: kedge_node::TakenWrite,
    at: Instant,
    done: oneshot::Sender<Result<Outcome, Error>>,
    _held: Held,
}

impl Rounds {
    pub fn start(lane: usize, service: Arc<Service>, audit: Arc<Log>, lend: Lend) -> Self {
        let messages = service.mailboxes[lane].receiver.lock().take();
        let courier = Courier {
            lane,
            service: service.clone(),
            audit,
            token: lane as u64,
            writes: HashMap::new(),
            borrowings: HashMap::new(),
            lend,
        };
        tokio::spawn(courier.run(messages.expect("each lane starts once")));
        Self {
            lane,
            service,
            rosters: Mutex::default(),
        }
    }

    pub fn confirm(&self, need: Need) -> Ticket {
        self.join(need, |round| round.ticket.clone())
    }

    /// The library asks other nodes by itself. A caller without a lease must be told to.
    pub fn confirm_for(&self, need: Need, requests: usize, call: Call) -> Ticket {
        if call.lease == 0 && self.service.gate.is_cut_off() {
            return Ticket::default().refused();
        }
        self.join(need, |round| {
            round.requests += requests.saturating_sub(1);
            match call.lease {
                0 => round.hasty.get_or_insert_default().clone(),
                _ => round.ticket.clone(),
            }
        })
    }

    /// About how long the next round for keys will take.
    pub fn last_stand(&self) -> Duration {
        let took = self.service.gather.part(self.lane).stand_took;
        took.unwrap_or_else(|| self.service.gate.distances.to_quorum())
    }

    pub fn begin_lease(&self, nonce: Nonce) -> Leasing {
        let (ticket, leaf) = self.join(Need::Lease, |round| {
            round.nonces.push(nonce_leaf(&nonce));
            (round.ticket.clone(), round.nonces.len() - 1)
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
        // A whole roster is tens of kilobytes, and one connection may ask for thousands.
        turns::pause().await;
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
        enter(Phase::Commit);
        self.send(Message::Write(Box::new(forward), done));
        let Ok(Ok(outcome)) = timeout_at(deadline, outcome).await else {
            let why = "the write was sent on but not confirmed in time, so it may apply; \
                       repeat it with the same Idempotency-Key, or read the secret";
            return Err(Error::new(Code::OutcomeUnknown, why));
        };
        outcome
    }

    pub async fn borrow(
        &self,
        permit: Permit,
        wanted: Option<Box<Wanted>>,
    ) -> Result<Borrowed, Error> {
        let (done, borrowed) = oneshot::channel();
        self.send(Message::Borrow(permit.into(), wanted, done));
        Ok(borrowed.await.unwrap_or(Err(Refusal::Stopping))?)
    }

    fn join<T>(&self, need: Need, add: impl FnOnce(&mut Open) -> T) -> T {
        let mut part = self.service.gather.part(self.lane);
        let round = part.join(need, || self.send(Message::Opened));
        if Step::current().is_modest && !std::mem::replace(&mut round.is_urgent, true) {
            self.send(Message::Opened);
        }
        add(round)
    }

    fn send(&self, message: Message) {
        let _ = self.service.mailboxes[self.lane].sender.send(message);
    }
}

/// Carries a lane's requests to the node, and wakes those who wait from the lane's own thread.
struct Courier {
    lane: usize,
    service: Arc<Service>,
    audit: Arc<Log>,
    token: u64,
    writes: HashMap<u64, Forwarded>,
    borrowings: HashMap<u64, Borrowing>,
    lend: Lend,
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
            // Lets every connection with input join first, for as long as more keep coming.
            let mut joined = 0;
            for _ in 0..MAX_GATHERING_PASSES {
                if !self.is_gathering(&mut joined) {
                    break;
                }
                task::yield_now().await;
                self.handle_all(&mut inbox);
            }
            self.handle_all(&mut inbox);
            let next = self.advance();
            // An early timer costs one idle wake, which is less than setting it for every round.
            if let Some(next) = next.filter(|&next| wake.is_none_or(|wake| next < wake)) {
                timer.as_mut().reset(next);
                wake = Some(next);
            }
        }
    }

    fn handle_all(&mut self, inbox: &mut mpsc::UnboundedReceiver<Message>) {
        while let Ok(message) = inbox.try_recv() {
            self.handle(message);
        }
    }

    fn handle(&mut self, message: Message) {
        match message {
            Message::Opened => {}
            Message::Write(forward, done) => self.forward(*forward, done),
            Message::Borrow(permit, wanted, done) => {
                let (token, permit) = (self.next_token(), *permit);
                self.borrowings.insert(token, done);
                (self.service.to_node)(Request::Borrow {
                    token,
                    permit,
                    wanted,
                });
            }
            Message::Reply(reply) => match *reply {
                Reply::Confirmed { token, result } => self.confirmed(token, result),
                Reply::Written { token, result } => self.written(token, result),
                Reply::Borrowed { token, result } => {
                    if let Some(done) = self.borrowings.remove(&token) {
                        let _ = done.send(result);
                    }
                }
                Reply::Asked { from, id, wanted } => (self.lend)((from, id), wanted),
            },
        }
    }

    /// `joined` is how many requests it had last time.
    fn is_gathering(&self, joined: &mut usize) -> bool {
        let (part, now) = (self.part(), Instant::now());
        let before = std::mem::replace(joined, part.requests());
        let has_work = self.service.meters[self.lane].turns.waiting() > 0;
        let may_grow = (has_work || *joined > before) && part.waits_until(now, has_work).is_some();
        part.due_at().is_some_and(|due| due <= now) && (before == 0 || may_grow)
    }

    /// Sends a round if one is due, and fails those that are overdue. Returns when to come back.
    fn advance(&self) -> Option<Instant> {
        let now = Instant::now();
        let expiry =
            || (self.part().oldest_sent()).map(|sent| (sent.token, sent.at + ROUND_PATIENCE));
        while let Some((token, _)) = expiry().filter(|(_, at)| *at <= now) {
            self.confirmed(token, Err(Refusal::NoRegistry));
        }
        let due = self.part().due_at();
        match due {
            Some(due) if due > now => return Some(due),
            Some(_) => match self.service.gather.leave(self.lane, now) {
                Ok(requests) => requests.into_iter().for_each(&self.service.to_node),
                Err(until) => return Some(until),
            },
            None => {}
        }
        let look_at = self.refuse_if_cut_off().then_some(now + CUT_OFF_POLL);
        look_at.or(expiry().map(|(_, at)| at))
    }

    /// Returns whether any who would be refused are still waiting.
    fn refuse_if_cut_off(&self) -> bool {
        let mut part = self.part();
        if part.hasty().next().is_some() && self.service.gate.is_cut_off() {
            (part.hasty().filter_map(Option::take)).for_each(|ticket| drop(ticket.refused()));
        }
        part.hasty().next().is_some()
    }

    fn part(&self) -> MutexGuard<'_, Part> {
        self.service.gather.part(self.lane)
    }

    fn confirmed(&self, token: u64, result: Result<Permit, Refusal>) {
        let now = Instant::now();
        let Some(sent) = self.part().answered(token, now) else {
            return;
        };
        let waited = now - sent.at;
        self.service.timings.confirm.observe(waited.as_secs_f64());
        if sent.need == Need::Stand && result.is_ok() {
            self.part().stand_took = Some(waited);
        }
        let (at, nonces) = (now, sent.nonces);
        let result = result.map_err(Error::from);
        if let Some(hasty) = sent.hasty {
            let confirmed = |permit| Confirmed {
                permit,
                at,
                nonces: None,
            };
            let _ = hasty.0.set(result.clone().map(confirmed));
        }
        let _ = (sent.ticket.0).set(result.map(|permit| Confirmed { permit, at, nonces }));
    }

    fn forward(&mut self, forward: Forward, done: oneshot::Sender<Result<Outcome, Error>>) {
        let Forward {
            caller,
            floor,
            id,
            write,
            held,
            request_id,
        } = forward;
        let token = self.next_token();
        let forwarded = Forwarded {
            caller: caller.clone(),
            request_id,
            taken: write.clone(),
            at: Instant::now(),
            done,
            _held: held,
        };
        self.writes.insert(token, forwarded);
        (self.service.to_node)(Request::Write {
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
        let (service, waited) = (&self.service, write.at.elapsed());
        service.timings.write.observe(waited.as_secs_f64());
        let version = result
            .clone()
            .and_then(Outcome::into_result)
            .map_err(|error| error.code);
        let parts = result.as_ref().ok().and_then(|it| it.parts());
        let asked = write.taken.write();
        // A trial changes nothing, and its version is another write's.
        let is_trial =
            matches!(&asked.action, kedge_core::write::Action::ImportKey(it) if it.is_trial);
        let is_recorded = !is_trial || version == Err(Code::Forbidden);
        for (place, (verb, name)) in Verb::each(asked).enumerate().filter(|_| is_recorded) {
            let version = parts.map_or(version, |it| it.of(place).ok_or(Code::NotFound));
            let event = Event::of_write(verb, name, version);
            self.audit
                .record_request(&write.caller, write.request_id.as_ref(), event);
        }
        let _ = write.done.send(result);
    }

    fn next_token(&mut self) -> u64 {
        self.token += MAX_LANES as u64;
        self.token
    }
}
