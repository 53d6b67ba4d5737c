//! What each frame is answered with, at once or when its round has come.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
    time::SystemTime,
};

use bytes::Bytes;
use futures_util::{
    FutureExt as _,
    future::{AbortHandle, Abortable, BoxFuture},
    stream::FuturesUnordered,
};
use kedge_core::{
    derive::DeriveRequest,
    error::{Code, Error},
    frames::{self, Change, Reply, ReplyFrame, Request, RequestFrame},
    limits,
    query::Query,
    status::Refusal,
    view::{SlotState, View},
};
use kedge_node::Keys;
use rand::seq::SliceRandom as _;
use tokio::time::Instant;

use crate::{
    api::DEADLINE,
    client::{Client, check_lease},
    metrics::Op,
    rounds::{Leasing, Need},
    shares::Held,
    watch::Watch,
};

/// The most leased derives that share one check of the caller. Each check spends that many of the
/// node's answers, so it starts at one and doubles.
const MAX_GRANT: usize = 64;

pub struct Answers<'a> {
    pub out: Vec<u8>,
    pub pending: FuturesUnordered<BoxFuture<'a, Done>>,
    client: &'a Arc<Client>,
    watches: HashMap<u64, AbortHandle>,
    keys: Vec<u8>,
    /// Begun during the handshake, and not yet asked for.
    leasing: Option<Leasing>,
}

/// Leave to derive a few more keys, for the frames of one read.
pub struct Grant<'a> {
    keys: Keys<'a>,
    epoch: u64,
    size: usize,
    left: usize,
    /// Read once for all the frames that arrived together.
    unix_ms: u64,
}

pub struct Done {
    id: u64,
    op: Op,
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

impl<'a> Answers<'a> {
    pub fn new(client: &'a Arc<Client>, leasing: Option<Leasing>) -> Self {
        let mut answers = Self {
            out: Vec::new(),
            pending: FuturesUnordered::new(),
            client,
            watches: HashMap::new(),
            keys: Vec::new(),
            leasing,
        };
        if answers.leasing.is_some() {
            answers.reply(0, Reply::Directions(directions(client)));
        }
        answers
    }

    /// `bytes` is the frame as it came. Without a turn, only what keeps the client alive is answered.
    pub fn answer(
        &mut self,
        frame: RequestFrame<'_>,
        bytes: &[u8],
        turn: &Result<(), Error>,
        arrived: Instant,
        grant: &mut Option<Grant<'a>>,
    ) {
        let RequestFrame { id, epoch, request } = frame;
        let (client, op) = (self.client, op_of(&request));
        let answered = match &request {
            Request::Cancel => return self.cancel(id),
            Request::Ping => client
                .lane
                .shared
                .gate
                .authorize(&client.caller)
                .map(|_| self.reply(id, Reply::Pong))
                .map(Some),
            Request::Status => client
                .status()
                .map(|status| self.reply(id, Reply::Status(&status.to_string())))
                .map(Some),
            Request::Lease { .. } => Ok(None),
            _ if turn.is_err() => turn.clone().map(Some),
            Request::Derive(request) => self.derive_leased(id, epoch, &[*request], grant),
            Request::Batch(requests) => self.derive_leased(id, epoch, requests, grant),
            Request::Watch { .. } if self.watches.contains_key(&id) => {
                Err(Error::new(Code::Invalid, "a watch has this id already"))
            }
            _ => Ok(None),
        };
        match answered {
            Ok(Some(())) => client.answered(op, None),
            Ok(None) => match client.hold(2 * bytes.len()) {
                Ok(held) => self.defer(RequestFrame { id, epoch, request }, bytes, held, arrived),
                Err(error) => self.fail(id, op, error),
            },
            Err(error) => self.fail(id, op, error),
        }
    }

    pub fn finish(&mut self, Done { id, op, result }: Done) {
        match result {
            Ok(Later::Reply(reply)) => self.reply(id, *reply),
            Ok(Later::Keys(keys)) => self.reply(id, Reply::Keys(&keys)),
            Ok(Later::Secret(version, value)) => self.reply(
                id,
                Reply::Secret {
                    version,
                    value: &value,
                },
            ),
            Ok(Later::Changes(changes, through, watch)) => {
                self.reply(id, Reply::Changes { changes, through });
                return self.follow(id, async { Ok(watch) });
            }
            Ok(Later::Cancelled) => return,
            Err(error) => {
                if op == Op::Watch {
                    self.watches.remove(&id);
                }
                return self.fail(id, op, error);
            }
        }
        self.client.answered(op, None);
    }

    pub fn reply(&mut self, id: u64, reply: Reply<'_>) {
        frames::encode(&ReplyFrame { id, reply }, &mut self.out);
    }

    pub fn fail(&mut self, id: u64, op: Op, error: Error) {
        self.client.answered(op, Some(&error));
        self.reply(id, Reply::Error(error));
    }

    /// `None` if it needs a confirm: the client has no lease, or one newer than this node's view.
    fn derive_leased(
        &mut self,
        id: u64,
        epoch: u64,
        requests: &[DeriveRequest<'_>],
        grant: &mut Option<Grant<'a>>,
    ) -> Result<Option<()>, Error> {
        let (client, count) = (self.client, requests.len());
        if count > limits::MAX_BATCH {
            return Err(Error::new(
                Code::Invalid,
                "a batch has at most 1,000 requests",
            ));
        }
        if epoch == 0 {
            return Ok(None);
        }
        let grant = match grant {
            Some(grant) if grant.epoch == epoch && grant.left >= count => grant,
            _ => {
                let (size, unix_ms) = match grant.take() {
                    Some(spent) => (MAX_GRANT.min(2 * spent.size), spent.unix_ms),
                    None => (
                        1,
                        SystemTime::UNIX_EPOCH
                            .elapsed()
                            .unwrap_or_default()
                            .as_millis() as u64,
                    ),
                };
                let (gate, size) = (&client.lane.shared.gate, size.max(count));
                let Some(keys) = gate.leased(&client.caller, epoch, size, unix_ms)? else {
                    return Ok(None);
                };
                grant.insert(Grant {
                    keys,
                    epoch,
                    size,
                    left: size,
                    unix_ms,
                })
            }
        };
        grant.left -= count;
        self.keys.clear();
        let derived = client.derive(&grant.keys, requests.iter().copied(), &mut self.keys);
        if derived.is_ok() {
            frames::encode(
                &ReplyFrame {
                    id,
                    reply: Reply::Keys(&self.keys),
                },
                &mut self.out,
            );
        }
        if self.keys.capacity() > *limits::KEY_LENGTHS.end() {
            self.keys = Vec::new();
        }
        derived.map(Some)
    }

    fn defer(&mut self, frame: RequestFrame<'_>, bytes: &[u8], held: Held, arrived: Instant) {
        let RequestFrame { id, epoch, request } = frame;
        let (client, op) = (self.client, op_of(&request));
        let deadline = arrived + DEADLINE;
        client.charge(1);
        let boxed = |reply| Later::Reply(Box::new(reply));
        match request {
            Request::Get { name, which } => {
                let name = name.to_owned();
                self.push(id, op, async move {
                    let _held = held;
                    let (version, value) = client.get(&name, which, deadline).await?;
                    check_view(client, epoch)?;
                    Ok(Later::Secret(version, value))
                });
            }
            Request::List {
                prefix,
                after,
                limit,
            } => {
                let (prefix, after) = (prefix.to_owned(), after.map(String::from));
                self.push(id, op, async move {
                    let _held = held;
                    let page = client
                        .list(&prefix, after.as_deref(), limit, deadline)
                        .await?;
                    check_view(client, epoch)?;
                    Ok(boxed(Reply::Page(page)))
                });
            }
            Request::Query(query) => self.push(id, op, async move {
                let _held = held;
                let found = client.query(&query, deadline).await?;
                check_view(client, epoch)?;
                Ok(boxed(Reply::Found(found)))
            }),
            Request::Write {
                id: write_id,
                write,
            } => self.push(id, op, async move {
                write.check()?;
                let lease = (epoch > 0).then_some(epoch);
                let floor = client
                    .may_write(&write.name, op == Op::Delete, lease)
                    .await?;
                let outcome = client
                    .write(write, floor, (Some(write_id), None), held, deadline)
                    .await?;
                Ok(boxed(Reply::Written(outcome)))
            }),
            Request::Lease { nonce, roster } => {
                let begun = self.leasing.take().filter(|begun| begun.nonce == nonce);
                self.push(id, op, async move {
                    let (_held, lane) = (held, &client.lane);
                    // A new client can do nothing until it has a lease, so it had better try elsewhere.
                    if roster.is_none() && lane.shared.gate.is_out_of_touch() {
                        return Err(Refusal::NoRegistry.into());
                    }
                    let leasing = begun.unwrap_or_else(|| lane.rounds.begin_lease(nonce));
                    let (lease, roster) = lane.rounds.lease(leasing, roster).await?;
                    lane.shared.gate.authorize(&client.caller)?;
                    Ok(boxed(Reply::Lease { lease, roster }))
                });
            }
            Request::Watch { prefix, after } => {
                client.answered(op, None);
                let start = Watch::start(client.clone(), prefix.to_owned(), after);
                self.follow(id, async move {
                    let _held = held;
                    let watch = start.await?;
                    check_view(client, epoch)?;
                    Ok(Box::new(watch))
                });
            }
            _ => {
                let bytes = bytes.to_vec();
                self.push(id, op, async move {
                    let _held = held;
                    derive_confirmed(client, &bytes, deadline)
                        .await
                        .map(Later::Keys)
                });
            }
        }
    }

    fn push(
        &mut self,
        id: u64,
        op: Op,
        answer: impl Future<Output = Result<Later, Error>> + Send + 'a,
    ) {
        self.pending
            .push(Box::pin(answer.map(move |result| Done { id, op, result })));
    }

    /// Waits for a watch's next reply.
    fn follow(
        &mut self,
        id: u64,
        watch: impl Future<Output = Result<Box<Watch>, Error>> + Send + 'a,
    ) {
        let (cancel, cancelled) = AbortHandle::new_pair();
        self.watches.insert(id, cancel);
        let next = async {
            let mut watch = watch.await?;
            let (changes, through) = watch.next().await?;
            Ok(Later::Changes(changes, through, watch))
        };
        let next = Abortable::new(next, cancelled);
        self.push(
            id,
            Op::Watch,
            next.map(|next| next.unwrap_or(Ok(Later::Cancelled))),
        );
    }

    fn cancel(&mut self, id: u64) {
        if let Some(watch) = self.watches.remove(&id) {
            watch.abort();
        }
    }
}

async fn derive_confirmed(
    client: &Client,
    bytes: &[u8],
    deadline: Instant,
) -> Result<Vec<u8>, Error> {
    let mut round = client.confirmed_turn(Need::View, 1 + bytes.len() as u64 / 64);
    let permit = round.permit_by(deadline).await?;
    let frame = frames::decode::<RequestFrame>(bytes).ok().flatten();
    let (epoch, requests) = match frame.map(|(frame, _)| (frame.epoch, frame.request)) {
        Some((epoch, Request::Derive(request))) => (epoch, vec![request]),
        Some((epoch, Request::Batch(requests))) => (epoch, requests),
        _ => return Err(Error::new(Code::Invalid, "this frame is not a derive")),
    };
    check_lease(epoch, permit.epoch)?;
    let mut keys = Vec::new();
    client.derive(
        &permit.keys(&client.caller, requests.len())?,
        requests.into_iter(),
        &mut keys,
    )?;
    Ok(keys)
}

/// Another member of each region, at random. A node that refuses all else still gives these.
fn directions(client: &Client) -> Vec<String> {
    let gate = &client.lane.shared.gate;
    let standing = gate.standing();
    let may_ask = |view: &&View| {
        view.policy
            .authorize(&client.caller, gate.time_ms())
            .is_ok()
    };
    let view = standing.view.as_deref().filter(may_ask);
    let mut others: Vec<_> = (view.into_iter().flat_map(View::incarnations))
        .filter(|(_, slot, _)| slot.state == SlotState::Member && slot.node != gate.node)
        .collect();
    others.shuffle(&mut rand::rng());
    let mut regions = HashSet::new();
    others.retain(|(_, slot, _)| regions.insert(&slot.region));
    let others = others.iter().take(frames::MAX_DIRECTIONS);
    others
        .map(|(.., node)| node.client_address.clone())
        .collect()
}

fn check_view(client: &Client, leased_epoch: u64) -> Result<(), Error> {
    check_lease(leased_epoch, client.lane.shared.gate.standing().epoch())
}

fn op_of(request: &Request<'_>) -> Op {
    match request {
        Request::Derive(_) => Op::Derive,
        Request::Batch(_) => Op::Batch,
        Request::Lease { .. } => Op::Lease,
        Request::Get { .. } => Op::Get,
        Request::List { .. } | Request::Query(Query::Names { .. }) => Op::List,
        Request::Query(_) => Op::Get,
        Request::Write { write, .. } if write.action.removes() => Op::Delete,
        Request::Write { .. } => Op::Put,
        Request::Watch { .. } | Request::Cancel => Op::Watch,
        Request::Status | Request::Ping => Op::Status,
    }
}
