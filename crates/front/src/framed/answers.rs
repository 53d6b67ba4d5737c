//! What each frame is answered with, at once or when its round has come.

use std::{collections::HashMap, sync::Arc, time::Duration};

use bytes::Bytes;
use futures_util::{
    FutureExt as _, StreamExt as _,
    future::{AbortHandle, Abortable, BoxFuture},
    stream::FuturesUnordered,
};
use kedge_core::{
    audit::Verb,
    derive::DeriveRequest,
    error::{Code, Error},
    frames::{self, Change, FrameError, Reply, ReplyFrame, Request, RequestFrame},
    query::Query,
    view::SlotState,
};
use kedge_service::{Call, Client, Grant, Held, Leasing, Op, Watch, Writer, turns};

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
    pub pending: FuturesUnordered<BoxFuture<'a, Done>>,
    /// Set by anything but a ping.
    pub was_used: bool,
    pub stated_ms: u16,
    /// Whether such requests have had to wait. Leases are neither.
    pub has_read: bool,
    pub has_write: bool,
    takes_watches: bool,
    client: &'a Arc<Client>,
    watches: HashMap<u64, AbortHandle>,
    key: Vec<u8>,
    /// Begun during the handshake, and not yet asked for.
    leasing: Option<Leasing>,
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

pub struct Done {
    asked: Asked,
    result: Result<Later, Error>,
}

/// A [`Reply`] that owns its bytes.
enum Later {
    Reply(Box<Reply<'static>>),
    Keys(Vec<u8>),
    Secret(u64, Bytes),
    Changes(Vec<Change>, u64, Box<Watch>),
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
}

impl<'a> Answers<'a> {
    pub fn new(client: &'a Arc<Client>, leasing: Option<Leasing>) -> Self {
        let mut answers = Self {
            out: Vec::new(),
            held: Vec::new(),
            pending: FuturesUnordered::new(),
            was_used: false,
            stated_ms: 0,
            has_read: false,
            has_write: false,
            takes_watches: true,
            client,
            watches: HashMap::new(),
            key: Vec::new(),
            leasing,
        };
        if answers.leasing.is_some() {
            answers.reply(0, Reply::Directions(client.directions()));
        }
        answers
    }

    /// For datagrams, in which nothing would hold back the changes that a client does not read.
    pub fn without_watches(client: &'a Arc<Client>) -> Self {
        Self {
            takes_watches: false,
            ..Self::new(client, None)
        }
    }

    /// `waited` is how long the input that is about to be answered had to wait for the thread. The end
    /// of a queue is told a few times, since the client does not believe one quick turn.
    pub fn state_queue(&mut self, waited: Duration) {
        let ms = u16::try_from(waited.as_millis()).unwrap_or(u16::MAX);
        self.stated_ms = ms.max(self.stated_ms / 2);
        if self.stated_ms >= LEAST_STATED_MS {
            self.reply(0, Reply::Queue { ms });
        }
    }

    /// Takes frames off `input` until no whole one is left, or it is time to write.
    pub async fn answer_turn(&mut self, input: &mut &[u8]) -> Result<(), FrameError> {
        loop {
            match self.answer_run(input)? {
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
        let (client, asked, id) = (self.client, Asked::of(&frame), frame.id);
        let answered = match &frame.request {
            Request::Cancel => return self.cancel(id),
            Request::Ping => (client.ping())
                .map(|()| self.reply(id, Reply::Pong))
                .map(Some),
            Request::Status => (client.status())
                .map(|status| self.reply(id, Reply::Status(&status.to_string())))
                .map(Some),
            Request::Watch { .. } if !self.takes_watches => {
                Err(Error::new(Code::Invalid, "a watch needs a connection"))
            }
            Request::Watch { .. } if self.watches.contains_key(&id) => {
                Err(Error::new(Code::Invalid, "a watch has this id already"))
            }
            _ => Ok(None),
        };
        self.conclude(answered, asked, frame.request, bytes);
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

    pub fn finish(&mut self, Done { asked, result }: Done) {
        let result = self.date(asked, result);
        let (id, start) = (asked.id, self.out.len());
        self.was_used = true;
        let refusal = match &result {
            Ok(Later::Reply(reply)) => match **reply {
                Reply::Written(outcome) => outcome.into_result().err(),
                _ => None,
            },
            _ => None,
        };
        let watch = result.and_then(|later| {
            self.check_branch(asked, &later)?;
            let watch = self.reply_later(id, later);
            self.hold_reply(start).map(|()| watch)
        });
        match watch {
            Ok(Some(watch)) => self.follow(asked, async { Ok(watch) }),
            Ok(None) if asked.op == Op::Watch => {}
            Ok(None) => self.client.answered(asked.op, asked.call, refusal.as_ref()),
            Err(error) => {
                if asked.op == Op::Watch {
                    self.watches.remove(&id);
                }
                self.fail(asked, error);
            }
        }
    }

    pub fn reply(&mut self, id: u64, reply: Reply<'_>) {
        frames::encode(&ReplyFrame { id, reply }, &mut self.out);
    }

    pub fn fail(&mut self, Asked { id, op, call }: Asked, error: Error) {
        self.client.answered(op, call, Some(&error));
        if error.code == Code::TooOld && self.client.reads_hints {
            self.reply(id, Reply::Directions(self.elders()));
        }
        self.reply(id, Reply::Error(error));
    }

    /// The members that have run the longest, and longer than this node, and so may remember more changes.
    fn elders(&self) -> Vec<String> {
        let gate = &self.client.lane.service.gate;
        let standing = gate.standing();
        let all = standing.view.iter().flat_map(|it| it.incarnations());
        let mut members =
            Vec::from_iter(all.filter(|(_, slot, _)| slot.state == SlotState::Member));
        members.sort_by_key(|(.., process)| process.since_epoch);
        let older = members
            .iter()
            .take_while(|(_, slot, _)| slot.node != gate.node);
        let addresses = older.map(|(.., process)| process.client_address.clone());
        addresses.take(frames::MAX_DIRECTIONS).collect()
    }

    /// † An answer without a version, such as "not found", may rest on a write too. So the version goes
    /// ahead of it, in an empty page that nobody asked for, and the client can later tell a rollback.
    fn date(&mut self, asked: Asked, result: Result<Later, Error>) -> Result<Later, Error> {
        let has_no_version = match &result {
            Ok(Later::Reply(reply)) => reply.hides_its_version(),
            Ok(_) => false,
            Err(error) => error.code == Code::NotFound,
        };
        let version = has_no_version.then(|| self.client.version_reached());
        let Some(version) = version.flatten() else {
            return result;
        };
        match self.client.check_branch(asked.call) {
            Ok(()) if self.client.reads_hints => self.reply(0, Reply::reached(version)),
            // † The secret may be missing only from a history that the lease knows nothing of.
            Err(stale) if result.is_err() => return Err(stale),
            _ => {}
        }
        result
    }

    /// The registry may have started cold while the request waited.
    fn check_branch(&self, Asked { op, call, .. }: Asked, later: &Later) -> Result<(), Error> {
        match (op, later) {
            (Op::Lease, _) | (_, Later::Keys(_) | Later::Cancelled) => Ok(()),
            (Op::Put | Op::Delete, _) => (self.client.check_branch(call))
                .map_err(|error| Error::new(Code::OutcomeUnknown, error.message)),
            _ => self.client.check_branch(call),
        }
    }

    /// Returns the watch, if the reply is from one that goes on.
    fn reply_later(&mut self, id: u64, later: Later) -> Option<Box<Watch>> {
        match later {
            Later::Reply(reply) => self.reply(id, *reply),
            Later::Keys(keys) => self.reply(id, Reply::Keys(&keys)),
            Later::Secret(version, ref value) => self.reply(id, Reply::Secret { version, value }),
            Later::Changes(changes, through, watch) => {
                self.reply(id, Reply::Changes { changes, through });
                return Some(watch);
            }
            Later::Cancelled => {}
        }
        None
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
            Ok(Some(())) => self.client.answered(asked.op, asked.call, None),
            Ok(None) => match self.client.hold(2 * bytes.len() + keys) {
                Ok(held) => self.defer(asked, request, bytes, held),
                Err(error) => self.fail(asked, error),
            },
            Err(error) => self.fail(asked, error),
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
                self.client.answered(op, call, None);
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
        let (held, mut keys) = (held.transpose()?, Vec::with_capacity(bytes));
        let derived = (self.client).derive_batch_leased(requests, call.lease, &mut keys);
        Ok(derived.await?.map(|()| {
            self.held.extend(held);
            self.reply(id, Reply::Keys(&keys));
        }))
    }

    fn defer(&mut self, asked: Asked, request: Request<'_>, bytes: &[u8], held: Held) {
        let (client, call) = (self.client, asked.call);
        self.has_write |= matches!(request, Request::Write { .. });
        self.has_read |= !matches!(request, Request::Write { .. } | Request::Lease { .. });
        let boxed = |reply| Later::Reply(Box::new(reply));
        match request {
            Request::Get { name, which } => {
                let name = name.to_owned();
                self.push(asked, async move {
                    let _held = held;
                    let (version, value) = client.get(&name, which, call).await?;
                    Ok(Later::Secret(version, value))
                });
            }
            Request::List {
                prefix,
                after,
                limit,
            } => {
                let (prefix, after) = (prefix.to_owned(), after.map(String::from));
                self.push(asked, async move {
                    let _held = held;
                    let (page, _) = client.list(&prefix, after.as_deref(), limit, call).await?;
                    Ok(boxed(Reply::Page(page)))
                });
            }
            Request::Query(query) => self.push(asked, async move {
                let _held = held;
                Ok(boxed(Reply::Found(client.ask(&query, call).await?.0)))
            }),
            Request::Write { id, write } => self.push(asked, async move {
                write.check()?;
                client.check_branch(call)?;
                let writing = client.begin_write(Verb::of(&write.action), &write.name, call);
                let outcome = writing
                    .await?
                    .finish(write, Writer::Library(id), held)
                    .await?;
                Ok(boxed(Reply::Written(outcome)))
            }),
            Request::Lease {
                nonce,
                roster,
                signer,
                seen,
            } => {
                let begun = self.leasing.take();
                self.push(asked, async move {
                    let _held = held;
                    let (lease, roster) = client.lease(nonce, roster, begun).await?;
                    let why = "this node's replica does not have the root that the client's profile names";
                    let lease = (lease.signed_by(signer)).ok_or_else(|| Error::new(Code::Unavailable, why))?;
                    client.check_memory(call, seen.unwrap_or_default())?;
                    Ok(boxed(Reply::Lease { lease, roster }))
                });
            }
            Request::Watch { prefix, after } => {
                client.answered(asked.op, call, None);
                let start = Watch::start(client.clone(), prefix.to_owned(), after, call);
                self.follow(asked, async move {
                    let _held = held;
                    start.await.map(Box::new)
                });
            }
            _ => {
                let bytes = bytes.to_vec();
                self.push(asked, async move {
                    let _held = held;
                    let keys = client.derive(&derives_of(&bytes)?, call).await?;
                    Ok(Later::Keys(keys))
                });
            }
        }
    }

    fn push(
        &mut self,
        asked: Asked,
        answer: impl Future<Output = Result<Later, Error>> + Send + 'a,
    ) {
        self.pending
            .push(Box::pin(answer.map(move |result| Done { asked, result })));
    }

    /// Waits for a watch's next reply.
    fn follow(
        &mut self,
        asked: Asked,
        watch: impl Future<Output = Result<Box<Watch>, Error>> + Send + 'a,
    ) {
        let (cancel, cancelled) = AbortHandle::new_pair();
        self.watches.insert(asked.id, cancel);
        let next = async {
            let mut watch = watch.await?;
            let (changes, through) = watch.next().await?;
            Ok(Later::Changes(changes, through, watch))
        };
        let next = Abortable::new(next, cancelled);
        self.push(asked, next.map(|next| next.unwrap_or(Ok(Later::Cancelled))));
    }

    fn cancel(&mut self, id: u64) {
        if let Some(watch) = self.watches.remove(&id) {
            watch.abort();
        }
    }
}

fn derives_of(frame: &[u8]) -> Result<Vec<DeriveRequest<'_>>, Error> {
    let frame = frames::decode::<RequestFrame>(frame).ok().flatten();
    match frame.map(|(frame, _)| frame.request) {
        Some(Request::Derive(request)) => Ok(vec![request]),
        Some(Request::Batch(requests)) => Ok(requests),
        _ => Err(Error::new(Code::Invalid, "this frame is not a derive")),
    }
}

fn op_of(request: &Request<'_>) -> Op {
    match request {
        Request::Derive(_) => Op::Derive,
        Request::Batch(_) => Op::Batch,
        Request::Lease { .. } => Op::Lease,
        Request::Get { .. } => Op::Get,
        Request::List { .. } | Request::Query(Query::Names { .. }) => Op::List,
        Request::Query(_) | Request::Dated { .. } => Op::Get,
        Request::Write { write, .. } if write.action.removes() => Op::Delete,
        Request::Write { .. } => Op::Put,
        Request::Watch { .. } | Request::Cancel => Op::Watch,
        Request::Status | Request::Ping => Op::Status,
    }
}
