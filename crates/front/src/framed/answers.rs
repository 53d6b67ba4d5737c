//! Translating frames into the service's requests, and its answers into frames.

use std::{collections::HashMap, future::ready, sync::Arc, time::Duration};

use futures_util::{
    FutureExt as _, StreamExt as _,
    future::{AbortHandle, Abortable},
};
use kedge_core::{
    derive::DeriveRequest,
    error::{Code, Error},
    format::Format,
    frames::{self, FrameError, Read, Reply, ReplyFrame, Request, RequestFrame, datagram::pacer},
    hello::Hello,
    query::Query,
    trace::RequestId,
};
use kedge_service::{
    self as service, Answer, Answered, Call, Client, Grant, Held, LeaseRequest, Leasing, Op,
    Ticket, Watch, Writing, turns,
};

use super::{
    parked::{Confirmed, Parked},
    pending::Pending,
};

/// Room for a derive's reply and its hints.
const SHORT_REPLY_BYTES: usize = 128;
/// About 30 µs of leased derives.
const FRAMES_BETWEEN_PAUSES: usize = 128;
/// A shorter queue changes nothing that a client does.
const LEAST_STATED_MS: u16 = 2;

/// The most that is read, or gathered for a write, in one turn. A longer frame needs memory from
/// its app's share.
pub(super) const TURN_BYTES: usize = 32 << 10;

pub struct Answers<'a> {
    pub out: Vec<u8>,
    /// For the long replies in `out`.
    held: Vec<Held>,
    pub pending: Pending<'a, Done>,
    /// From the run of frames that is being read.
    parked: Option<Box<Parked>>,
    /// Set by anything but a ping.
    pub was_used: bool,
    pub stated_ms: u16,
    wants_hints: bool,
    /// Whether such requests have had to wait. Leases are neither.
    pub has_read: bool,
    pub has_write: bool,
    /// It has refused something because the node does not serve, and so must say when that is over.
    pub owes_call: bool,
    /// The same for keys, and because it seems cut off. That may be over in a moment.
    pub owes_keys: bool,
    takes_watches: bool,
    client: &'a Arc<Client>,
    watches: HashMap<u64, AbortHandle>,
    key: Vec<u8>,
    /// Begun during the handshake, and not yet asked for.
    leasing: Option<Leasing>,
    /// That of the frame which is being taken.
    request_id: Option<RequestId>,
}

#[derive(Clone, Copy)]
pub struct Asked {
    pub id: u64,
    pub op: Op,
    pub call: Call,
}

/// Why a run of frames ended.
enum Run<'f> {
    /// No whole frame is left, or it is time to write.
    Over,
    Long,
    /// With its bytes as they came.
    Batch(Box<RequestFrame<'f>>, &'f [u8]),
}

pub enum Done {
    /// With the watch whose reply it is.
    Answered(Asked, Answered, Option<Box<Watch>>),
    Confirmed(Box<Confirmed>),
    Cancelled,
}

impl Asked {
    pub fn of(frame: &RequestFrame<'_>) -> Self {
        Self {
            id: frame.id,
            op: op_of(&frame.request),
            call: Call::new(frame.epoch),
        }
    }

    /// The client's clock moves from the request to the call.
    fn split(frame: RequestFrame<'_>) -> (Self, Request<'_>) {
        let mut asked = Self::of(&frame);
        let (request, clock_ms) = frame.request.undated();
        asked.call = asked.call.dated(clock_ms);
        (asked, request)
    }
}

impl<'a> Answers<'a> {
    pub fn new(client: &'a Arc<Client>) -> Self {
        Self {
            out: Vec::new(),
            held: Vec::new(),
            pending: Pending::NONE,
            parked: None,
            was_used: false,
            stated_ms: 0,
            wants_hints: true,
            has_read: false,
            has_write: false,
            owes_call: false,
            owes_keys: false,
            takes_watches: true,
            client,
            watches: HashMap::new(),
            key: Vec::new(),
            leasing: None,
            request_id: None,
        }
    }

    /// What a client is told before its first answer.
    pub fn greet(&mut self, hello: Option<Hello>, leasing: Option<Leasing>) {
        let client = self.client;
        (self.wants_hints, self.leasing) = (hello.is_some_and(|it| it.wants_hints), leasing);
        if self.leasing.is_some() {
            self.reply(0, Reply::Directions(client.directions()));
        }
        self.hint(0, Reply::Status(client.caller.app.as_str()));
    }

    /// For datagrams, in which nothing would hold back the changes that a client does not read.
    pub fn without_watches(client: &'a Arc<Client>) -> Self {
        Self {
            takes_watches: false,
            out: Vec::with_capacity(SHORT_REPLY_BYTES),
            ..Self::new(client)
        }
    }

    /// `waited` is how long the input that is about to be answered had to wait for the thread. The end
    /// of a queue is told a few times, since the client does not believe one quick turn.
    pub fn state_queue(&mut self, waited: Duration) {
        let ms = u16::try_from(waited.as_millis()).unwrap_or(u16::MAX);
        self.stated_ms = ms.max(self.stated_ms / 2);
        if self.stated_ms >= LEAST_STATED_MS {
            self.hint(0, Reply::Queue { ms });
        }
        if self.client.lane.service.gate.is_starved() && self.client.format >= Format::V5 {
            self.hint(0, Reply::Starved);
        }
    }

    /// Takes frames off `input` until no whole one is left, or it is time to write.
    pub async fn answer_turn(&mut self, input: &mut &[u8]) -> Result<(), FrameError> {
        loop {
            let run = self.answer_run(input);
            if let Some(parked) = self.parked.take() {
                let confirmed = parked.confirm(self.client).map(Done::Confirmed);
                self.pending.push(Box::pin(confirmed));
            }
            match run? {
                Run::Over => return Ok(()),
                Run::Long => turns::pause().await,
                Run::Batch(frame, bytes) => Box::pin(self.answer_batch(*frame, bytes)).await,
            }
        }
    }

    /// Whether it is time to write.
    pub fn is_full(&self) -> bool {
        self.out.len() >= TURN_BYTES
    }

    pub fn finish_ready(&mut self) {
        while !self.is_full()
            && let Some(Some(done)) = self.pending.next().now_or_never()
        {
            self.finish(done);
        }
    }

    pub fn sent(&mut self) {
        self.held.clear();
        self.out.clear();
        self.out.shrink_to(2 * TURN_BYTES);
    }

    /// Takes frames off `input` for as long as none needs a pause.
    fn answer_run<'f>(&mut self, input: &mut &'f [u8]) -> Result<Run<'f>, FrameError> {
        let mut grant = None;
        for _ in 0..FRAMES_BETWEEN_PAUSES {
            if self.is_full() {
                return Ok(Run::Over);
            }
            // A frame is large, so a leased derive is answered where it lies.
            let decoded = frames::decode::<RequestFrame>(input);
            if let Ok(Some((frame, length))) = &decoded
                && self.derive_leased(frame, &mut grant).is_some()
            {
                (*input, self.was_used) = (&input[*length..], true);
                continue;
            }
            let Some((frame, length)) = decoded? else {
                return Ok(Run::Over);
            };
            let bytes;
            (bytes, *input) = input.split_at(length);
            self.was_used |= !matches!(frame.request, Request::Ping);
            match frame.request {
                Request::Batch(_) => return Ok(Run::Batch(Box::new(frame), bytes)),
                _ => self.answer(frame, bytes),
            }
        }
        Ok(Run::Long)
    }

    /// `bytes` is the frame as it came.
    fn answer(&mut self, frame: RequestFrame<'_>, bytes: &[u8]) {
        let request_id = frame.request_id;
        let (asked @ Asked { id, .. }, request) = Asked::split(frame);
        let answered = match &request {
            Request::Cancel => return self.cancel(id),
            Request::Clock { clock_s } => {
                let call = asked.call.dated(Some(1000 * u64::from(*clock_s)));
                return self.client.date_watches(call);
            }
            Request::Ping => return self.answer_at_once(asked, service::Request::Ping),
            Request::Status => return self.answer_at_once(asked, service::Request::Status),
            Request::Watch { .. } if !self.takes_watches => {
                Err(Error::new(Code::Invalid, "a watch needs a connection"))
            }
            Request::Watch { .. } if self.watches.contains_key(&id) => {
                Err(Error::new(Code::Invalid, "a watch has this id already"))
            }
            _ => Ok(None),
        };
        if !request_id.is_empty() {
            self.request_id = request_id.parse().ok();
        }
        self.conclude(answered, asked, request, bytes);
        self.request_id = None;
    }

    fn answer_at_once(&mut self, asked: Asked, request: service::Request<'_>) {
        let answered = self.client.answer(request, asked.call).now_or_never();
        self.send(asked, answered.expect("it waits for nothing"), None);
    }

    /// A batch may pause for other apps. The connection reads nothing meanwhile.
    async fn answer_batch(&mut self, frame: RequestFrame<'_>, bytes: &[u8]) {
        let asked = Asked::of(&frame);
        let answered = match &frame.request {
            Request::Batch(requests) => self.batch_leased(asked, requests).await,
            _ => Ok(None),
        };
        self.conclude(answered, asked, frame.request, bytes);
    }

    pub fn finish(&mut self, done: Done) {
        self.was_used = true;
        match done {
            Done::Answered(asked, answered, watch) => self.send(asked, answered, watch),
            Done::Confirmed(reads) => self.resume(reads),
            Done::Cancelled => {}
        }
    }

    fn resume(&mut self, mut reads: Box<Confirmed>) {
        let (arrived, ticket) = (reads.call.arrived, reads.ticket.clone());
        let has_more = reads.take(|frame, bytes, held| {
            let (mut asked, request) = Asked::split(frame);
            asked.call.arrived = arrived;
            self.defer(asked, request, bytes, held, ticket.clone());
        });
        if has_more {
            self.pending.push(Box::pin(ready(Done::Confirmed(reads))));
        }
    }

    pub fn reply(&mut self, id: u64, reply: Reply<'_>) {
        let frame = ReplyFrame { id, reply }.for_client(self.client.format);
        frames::encode(&frame, &mut self.out);
    }

    pub(super) fn hint(&mut self, id: u64, hint: Reply<'_>) {
        if self.wants_hints {
            self.reply(id, hint);
        }
    }

    pub fn fail(&mut self, Asked { id, op, call }: Asked, error: Error) {
        self.client.count(op, call, Some(error.code));
        let can_be_called = self.wants_hints && self.client.format >= Format::V5;
        if can_be_called && error.code == Code::Unavailable {
            let lane = &self.client.lane;
            let owes_keys =
                matches!(op, Op::Derive | Op::Batch) && lane.service.gate.was_found_cut_off();
            self.owes_keys |= owes_keys;
            self.owes_call |= owes_keys || !lane.serves();
        }
        if error.code == Code::TooOld {
            self.hint(id, Reply::Directions(self.client.elders()));
        } else if matches!((op, error.code), (Op::Watch, Code::Unavailable))
            && let Some(member) = self.client.stand_in()
        {
            self.hint(id, Reply::Directions(vec![member]));
        }
        self.reply(id, Reply::Error(error));
    }

    fn send(&mut self, asked: Asked, answered: Answered, watch: Option<Box<Watch>>) {
        if let Some(version) = answered.reached {
            self.hint(0, Reply::Reached(version));
        }
        let refusal = match answered.result {
            Ok(Answer::Written(outcome)) => outcome.into_result().err().map(|it| it.code),
            _ => None,
        };
        let (id, start) = (asked.id, self.out.len());
        let sent = answered.result.and_then(|answer| {
            self.encode(id, answer);
            self.hold_reply(start)
        });
        match (sent, watch) {
            (Ok(()), Some(watch)) => self.follow(asked, async { Ok(watch) }),
            (Ok(()), None) => self.client.count(asked.op, asked.call, refusal),
            (Err(error), _) => {
                if asked.op == Op::Watch {
                    self.watches.remove(&id);
                }
                self.fail(asked, error);
            }
        }
    }

    fn encode(&mut self, id: u64, answer: Answer) {
        if matches!(answer, Answer::Keys(_) | Answer::Pong | Answer::Lease(_))
            && self.client.format >= Format::V8
            && let Some(check) = self.client.check_before_derives()
        {
            let ms = u16::try_from(check.as_millis()).unwrap_or(u16::MAX);
            self.hint(0, Reply::Check { ms });
        }
        match answer {
            Answer::Pong => self.reply(id, Reply::Pong),
            Answer::Status(status) => self.reply(id, Reply::Status(&status.to_string())),
            Answer::Lease(leased) => {
                let (lease, roster, format, branch) = *leased;
                if self.client.format >= Format::V5 {
                    self.hint(0, pacer::spacing(self.client.lane.service.crowd()));
                }
                self.reply(
                    id,
                    Reply::Leased {
                        lease,
                        roster,
                        format,
                        branch,
                    },
                );
            }
            Answer::Keys(keys) => self.reply(id, Reply::Keys(&keys)),
            Answer::Secret { version, ref value } => {
                self.reply(id, Reply::Secret { version, value })
            }
            Answer::Page(page) => self.reply(id, Reply::Page(page.0)),
            Answer::Found(found) => self.reply(id, Reply::Found(found.0)),
            Answer::Written(outcome) => self.reply(id, Reply::Written(outcome)),
            Answer::Changes { changes, through } => {
                self.reply(id, Reply::Changes { changes, through })
            }
            Answer::EachKey(..) | Answer::Watching(_) => unreachable!("no frame carries it"),
        }
    }

    /// Takes the reply at `start` back, if it is long and the app has no memory for it.
    fn hold_reply(&mut self, start: usize) -> Result<(), Error> {
        let bytes = self.out.len() - start;
        if bytes > TURN_BYTES {
            let held = self.client.hold(bytes);
            self.held
                .push(held.inspect_err(|_| self.out.truncate(start))?);
        }
        Ok(())
    }

    /// `Ok(None)` is a request that must wait.
    fn conclude(
        &mut self,
        answered: Result<Option<()>, Error>,
        asked: Asked,
        request: Request<'_>,
        bytes: &[u8],
    ) {
        let keys = match (&answered, &request) {
            (Ok(None), Request::Batch(requests)) => Client::key_bytes(requests),
            _ => 0,
        };
        match answered {
            Ok(Some(())) => self.client.count(asked.op, asked.call, None),
            Ok(None) => match self.client.hold(2 * bytes.len() + keys) {
                Ok(held) if asked.call.lease > 0 && self.may_park(&request) => {
                    let parked = || Parked::new(asked.call).into();
                    self.parked.get_or_insert_with(parked).add(bytes, held);
                    self.has_read = true;
                }
                Ok(held) => self.defer(asked, request, bytes, held, None),
                Err(error) => self.fail(asked, error),
            },
            Err(error) => self.fail(asked, error),
        }
    }

    fn may_park(&self, request: &Request<'_>) -> bool {
        match request {
            _ if self.request_id.is_some() => false,
            Request::Get { .. } => true,
            // Decoding a batch again would cost more than its future does.
            Request::Query(Query::Use(asked)) => {
                asked.uses.len() == 1 && self.client.needs_confirm(&asked.uses)
            }
            _ => false,
        }
    }

    /// `None` if it is no derive, or must wait.
    fn derive_leased(
        &mut self,
        frame: &RequestFrame<'_>,
        grant: &mut Option<Grant<'a>>,
    ) -> Option<()> {
        let Request::Derive(request) = &frame.request else {
            return None;
        };
        self.key.clear();
        let derived = (self.client).derive_leased(request, frame.epoch, grant, &mut self.key);
        let asked @ Asked { id, op, call } = Asked::of(frame);
        match derived.transpose()? {
            Ok(()) => {
                let reply = Reply::Keys(&self.key);
                frames::encode(&ReplyFrame { id, reply }, &mut self.out);
                self.client.count(op, call, None);
            }
            Err(error) => self.fail(asked, error),
        }
        Some(())
    }

    async fn batch_leased(
        &mut self,
        Asked { id, call, .. }: Asked,
        requests: &[DeriveRequest<'_>],
    ) -> Result<Option<()>, Error> {
        let bytes = Client::key_bytes(requests);
        let held = (bytes > TURN_BYTES).then(|| self.client.hold(bytes));
        let held = held.transpose()?;
        let derived = self.client.derive_batch_leased(requests, call.lease);
        Ok(derived.await?.map(|keys| {
            self.held.extend(held);
            self.reply(id, Reply::Keys(&keys));
        }))
    }

    fn defer(
        &mut self,
        asked: Asked,
        request: Request<'_>,
        bytes: &[u8],
        held: Held,
        ticket: Option<Ticket>,
    ) {
        let (client, call) = (self.client, asked.call);
        self.has_write |= matches!(request, Request::Write { .. });
        self.has_read |= !matches!(request, Request::Write { .. } | Request::Lease { .. });
        match request {
            Request::Get { name, which } => {
                let name = name.to_owned();
                self.push(asked, async move {
                    let (_held, name) = (held, &name);
                    client
                        .answer_after(service::Request::Get { name, which }, call, ticket.as_ref())
                        .await
                });
            }
            Request::List {
                prefix,
                after,
                limit,
            } => {
                let (prefix, after) = (prefix.to_owned(), after.map(String::from));
                self.push(asked, async move {
                    let (_held, prefix, after) = (held, &prefix, after.as_deref());
                    client
                        .answer(
                            service::Request::List {
                                prefix,
                                after,
                                limit,
                            },
                            call,
                        )
                        .await
                });
            }
            Request::Query(query) => self.push(asked, async move {
                let _held = held;
                client
                    .answer_after(service::Request::Query(&query), call, ticket.as_ref())
                    .await
            }),
            Request::Write { id, write } => {
                let (id, body) = (Some(id), None);
                let writing = Writing {
                    write,
                    body,
                    id,
                    birth: None,
                    held,
                };
                self.push(asked, client.answer(service::Request::write(writing), call));
            }
            Request::Lease {
                nonce,
                roster,
                signer,
                seen,
            } => {
                let (seen, begun) = (seen.unwrap_or_default(), self.leasing.take());
                let lease = Box::new(LeaseRequest {
                    nonce,
                    roster,
                    signer,
                    seen,
                    begun,
                });
                self.push(asked, async move {
                    let _held = held;
                    client.answer(service::Request::Lease(lease), call).await
                });
            }
            Request::Watch { prefix, after } => {
                client.count(asked.op, call, None);
                let prefix = prefix.to_owned();
                self.follow(asked, async move {
                    let (_held, prefix) = (held, &prefix);
                    let answered = client.answer(service::Request::Watch { prefix, after }, call);
                    match answered.await.result? {
                        Answer::Watching(watch) => Ok(watch),
                        _ => unreachable!("an answer is of its request's kind"),
                    }
                });
            }
            Request::Derive(_) | Request::Batch(_) => {
                let bytes = bytes.to_vec();
                self.push(asked, async move {
                    let (_held, derives) = (held, derives_of(&bytes));
                    client
                        .answer(service::Request::Derive(&derives), call)
                        .await
                });
            }
            Request::Cancel
            | Request::Clock { .. }
            | Request::Status
            | Request::Ping
            | Request::Dated { .. } => {
                unreachable!("`answer` has dealt with it")
            }
        }
    }

    fn push(&mut self, asked: Asked, answer: impl Future<Output = Answered> + Send + 'a) {
        let done = move |answered| Done::Answered(asked, answered, None);
        self.wait_for(answer.map(done));
    }

    fn wait_for(&mut self, done: impl Future<Output = Done> + Send + 'a) {
        match self.request_id.take() {
            None => self.pending.push(Box::pin(done)),
            id => (self.pending).push(Box::pin(service::traced(vec![id], done).map(|it| it.0))),
        }
    }

    /// Waits for a watch's next reply.
    fn follow(
        &mut self,
        asked: Asked,
        watch: impl Future<Output = Result<Box<Watch>, Error>> + Send + 'a,
    ) {
        let (client, (cancel, cancelled)) = (self.client, AbortHandle::new_pair());
        self.watches.insert(asked.id, cancel);
        let next = async move {
            match watch.await {
                Ok(mut watch) => {
                    let next = client.answer(service::Request::Changes(&mut watch), asked.call);
                    Done::Answered(asked, next.await, Some(watch))
                }
                Err(error) => Done::Answered(asked, error.into(), None),
            }
        };
        self.wait_for(async move {
            let done = Abortable::new(next, cancelled).await;
            done.unwrap_or(Done::Cancelled)
        });
    }

    fn cancel(&mut self, id: u64) {
        if let Some(watch) = self.watches.remove(&id) {
            watch.abort();
        }
    }
}

fn derives_of(frame: &[u8]) -> Vec<DeriveRequest<'_>> {
    let frame = frames::decode::<RequestFrame>(frame).ok().flatten();
    match frame.map(|(frame, _)| frame.request) {
        Some(Request::Derive(request)) => vec![request],
        Some(Request::Batch(requests)) => requests,
        _ => unreachable!("it was a derive when it was first decoded"),
    }
}

fn op_of(request: &Request<'_>) -> Op {
    match request {
        Request::Derive(_) => Op::Derive,
        Request::Batch(_) => Op::Batch,
        Request::Lease { .. } => Op::Lease,
        Request::Get { .. } => Op::Get,
        Request::List { .. } | Request::Query(Query::Names { .. }) => Op::List,
        Request::Dated {
            read: Read::List { .. } | Read::Query(Query::Names { .. }),
            ..
        } => Op::List,
        Request::Watch { .. } | Request::Cancel | Request::Clock { .. } => Op::Watch,
        Request::Query(_) | Request::Dated { .. } => Op::Get,
        Request::Write { write, .. } if write.action.removes() => Op::Delete,
        Request::Write { .. } => Op::Put,
        Request::Status | Request::Ping => Op::Status,
    }
}
