//! One stand-in node.

use std::{sync::Arc, time::Duration};

use kedge_client::{Change, Code, Reason};
use kedge_core::{
    branches::BranchId,
    crypto::{SecretKey, SigningKey},
    error::Error,
    format::Format,
    frames::{self, Reply, ReplyFrame, Request, RequestFrame, RosterUpdate},
    hello::{Hello, Need},
    ids::{ClusterId, Nonce},
    lease::{Lease, LeaseTerms, MerklePath, Roster, RosterEntry, nonce_leaf},
    query::Query,
    write::Outcome,
};
use parking_lot::Mutex;
use rcgen::{Certificate, KeyPair};
use rustls::{
    RootCertStore, ServerConfig,
    pki_types::PrivateKeyDer,
    server::{Acceptor, WebPkiClientVerifier},
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    time::sleep,
};
use tokio_rustls::LazyConfigAcceptor;

use super::{Cluster, State, Step};

const TICK: Duration = Duration::from_millis(20);
pub const LONG_PAGE_BYTES: usize = 500_000;

#[derive(Debug, Clone, Copy, PartialEq, Default)]
pub enum Mood {
    /// Refuses watches, as on a connection from before a new mapping.
    Remapped,
    #[default]
    Well,
    Dead,
    Paused,
    /// Answers this much later.
    Far(Duration),
    Refusing(Code),
    GoingAway,
    /// Turns spares away before their handshake.
    Full,
    /// Answers this much later, and says that its queue is why.
    Busy(Duration),
    /// Answers at once, and says that it is starved.
    Starved,
    /// Cannot get leases, but answers all else.
    CutOff,
    /// Applies a write, and hangs up without answering.
    LosesOutcomes,
    ReplaysLeases,
    SignsItsOwnLeases,
    /// Pairs a real lease with a roster of itself alone.
    ForgesRoster,
    /// With its leases, whatever the cluster's is.
    NamesFormat(Format),
    ShortKeys,
    /// Remembers no changes, and names the first node as the oldest.
    Young,
    /// Answers a listing late, with a long page that takes 2 s to arrive.
    Narrow(Duration),
}

pub struct Node {
    pub entry: RosterEntry,
    pub seen: Mutex<Seen>,
    /// How many more replies its watches may give.
    pub watch_replies: Mutex<usize>,
    mood: Mutex<Mood>,
    holds_derives: Mutex<bool>,
    cluster: ClusterId,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
pub struct Seen {
    /// All but leases and pings.
    pub requests: usize,
    /// The time that the last of those told, if it was a read.
    pub clock_ms: Option<u64>,
    pub leases: usize,
    /// With the client's last question about a new branch.
    pub told: Option<kedge_core::branches::Seen>,
    pub dials: usize,
    /// The connections of so many first dials pass nothing any more.
    pub forgotten: usize,
    /// Of long pages.
    pub bytes_sent: usize,
    pub turned_away: usize,
    /// The height that the last use of a named key needed, to go without a confirm.
    pub use_height: Option<u64>,
    /// The client's certificate on each open connection.
    pub open: Vec<Vec<u8>>,
}

/// A watch's id, and the version through which it has been told.
type Watches = Vec<(u64, u64)>;

impl Node {
    pub(super) fn start(
        cluster: &Cluster,
        entry: RosterEntry,
        listener: TcpListener,
        certificate: &Certificate,
        key: &KeyPair,
    ) -> Arc<Self> {
        let mut roots = RootCertStore::empty();
        roots.add(cluster.root.client_ca.clone().into()).unwrap();
        let key = PrivateKeyDer::Pkcs8(key.serialize_der().into());
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let clients = WebPkiClientVerifier::builder_with_provider(roots.into(), provider.clone());
        let mut tls = ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_client_cert_verifier(clients.build().unwrap())
            .with_single_cert(vec![certificate.der().clone()], key)
            .unwrap();
        tls.alpn_protocols = vec![frames::ALPN.into()];
        let tls = Arc::new(tls);
        let node = Arc::new(Self {
            entry,
            seen: Mutex::default(),
            mood: Mutex::default(),
            holds_derives: Mutex::default(),
            watch_replies: Mutex::new(usize::MAX),
            cluster: cluster.root.cluster(),
            state: cluster.state.clone(),
        });
        let serving = node.clone();
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                tokio::spawn(serving.clone().accept(tls.clone(), stream));
            }
        });
        node
    }

    pub fn set(&self, mood: Mood) {
        *self.mood.lock() = mood;
    }

    /// While set, it keeps its answers to derives back.
    pub fn holds_derives(&self, holds: bool) {
        *self.holds_derives.lock() = holds;
    }

    pub fn connections(&self) -> usize {
        self.seen.lock().open.len()
    }

    async fn mood(&self) -> Option<Mood> {
        loop {
            let mood = *self.mood.lock();
            match mood {
                Mood::Dead => return None,
                Mood::Paused => sleep(TICK).await,
                mood => return Some(mood),
            }
        }
    }

    async fn accept(self: Arc<Self>, tls: Arc<ServerConfig>, stream: TcpStream) -> Option<()> {
        let dial = {
            let mut seen = self.seen.lock();
            seen.dials += 1;
            seen.dials
        };
        let mood = self.mood().await?;
        stream.set_nodelay(true).ok()?;
        let mut start = (LazyConfigAcceptor::new(Acceptor::default(), stream).await).ok()?;
        let hello = Hello::read(start.client_hello().alpn()?)?;
        if mood == Mood::Full && hello.need() == Need::Spare {
            self.seen.lock().turned_away += 1;
            return start.io.write_all(&[21, 3, 3, 0, 2, 2, 80]).await.ok();
        }
        let stream = start.into_stream(tls).await.ok()?;
        let client = stream.get_ref().1.peer_certificates()?[0].to_vec();
        self.seen.lock().open.push(client.clone());
        let app = self.state.lock().apps.get(&client).copied();
        self.converse(stream, app, dial).await;
        let open = &mut self.seen.lock().open;
        open.swap_remove(open.iter().position(|its| *its == client)?);
        Some(())
    }

    async fn converse(
        &self,
        mut stream: impl AsyncReadExt + AsyncWriteExt + Unpin,
        app: Option<&'static str>,
        dial: usize,
    ) -> Option<()> {
        if let Some(reply) = app.map(Reply::Status) {
            let mut hint = Vec::new();
            frames::encode(&ReplyFrame { id: 0, reply }, &mut hint);
            stream.write_all(&hint).await.ok()?;
        }
        let (mut input, mut held, mut watches) = (Vec::new(), Vec::new(), Watches::new());
        loop {
            input.reserve(16 << 10);
            if let Ok(read) = tokio::time::timeout(TICK, stream.read_buf(&mut input)).await {
                read.ok().filter(|&count| count > 0)?;
            }
            if dial <= self.seen.lock().forgotten {
                continue;
            }
            let (mood, mut output, mut done) = (self.mood().await?, Vec::new(), 0);
            if let (Mood::Busy(queue), false) = (mood, input.is_empty()) {
                let reply = Reply::Queue {
                    ms: queue.as_millis() as u16,
                };
                frames::encode(&ReplyFrame { id: 0, reply }, &mut output);
            }
            if matches!(mood, Mood::Starved) && !input.is_empty() {
                let reply = Reply::Starved;
                frames::encode(&ReplyFrame { id: 0, reply }, &mut output);
            }
            while let Some((frame, length)) = frames::decode(&input[done..]).unwrap() {
                let frame: RequestFrame = frame;
                if let Request::Write { .. } = frame.request {
                    self.state.lock().writers.extend(app);
                }
                let is_derive = matches!(frame.request, Request::Derive(_));
                self.answer(
                    frame,
                    mood,
                    &mut watches,
                    if is_derive { &mut held } else { &mut output },
                )?;
                done += length;
            }
            input.drain(..done);
            if !*self.holds_derives.lock() {
                output.append(&mut held);
            }
            if self.state.lock().script.is_new() {
                for (id, _) in watches.drain(..) {
                    let reply = Reply::Error(Error::new(Code::Unavailable, "as told"));
                    frames::encode(&ReplyFrame { id, reply }, &mut output);
                }
            }
            for (id, told) in &mut watches {
                let mut left = self.watch_replies.lock();
                let Some(fewer) = left.checked_sub(1) else {
                    break;
                };
                *left = fewer;
                let changes = self.state.lock().changes[*told as usize..].to_vec();
                *told += changes.len() as u64;
                let reply = Reply::Changes {
                    changes,
                    through: *told,
                };
                frames::encode(&ReplyFrame { id: *id, reply }, &mut output);
            }
            match mood {
                Mood::Far(delay) | Mood::Busy(delay) if done > 0 => sleep(delay).await,
                Mood::Narrow(delay) if output.len() > LONG_PAGE_BYTES => {
                    sleep(delay).await;
                    for piece in std::mem::take(&mut output).chunks(LONG_PAGE_BYTES / 100) {
                        stream.write_all(piece).await.ok()?;
                        stream.flush().await.ok()?;
                        self.seen.lock().bytes_sent += piece.len();
                        sleep(TICK).await;
                    }
                }
                Mood::GoingAway => frames::encode(
                    &ReplyFrame {
                        id: 0,
                        reply: Reply::GoingAway,
                    },
                    &mut output,
                ),
                _ => {}
            }
            stream.write_all(&output).await.ok()?;
            stream.flush().await.ok()?;
        }
    }

    fn answer(
        &self,
        mut frame: RequestFrame<'_>,
        mood: Mood,
        watches: &mut Watches,
        output: &mut Vec<u8>,
    ) -> Option<()> {
        let (mut state, id) = (self.state.lock(), frame.id);
        let (request, clock_ms) = frame.request.undated();
        frame.request = request;
        let mut step = None;
        match frame.request {
            Request::Ping | Request::Clock { .. } => {}
            Request::Lease { seen: told, .. } => {
                let mut seen = self.seen.lock();
                seen.leases += 1;
                seen.told = told.or(seen.told);
            }
            Request::Cancel => self.seen.lock().requests += 1,
            _ => {
                let mut seen = self.seen.lock();
                (seen.requests, seen.clock_ms) = (seen.requests + 1, clock_ms);
                step = state.script.next();
            }
        }
        let mut send = |reply: Reply<'_>, format| {
            frames::encode(&ReplyFrame { id, reply }.for_client(format), output);
            Some(())
        };
        match (step, &frame.request) {
            (Some(Step::HangUp), _) => return None,
            (Some(Step::Silence), _) => return Some(()),
            (Some(Step::Fail(error)), _) if error.code == Code::VersionMismatch => {
                let outcome = Outcome::VersionMismatch { current: None };
                return send(Reply::Written(outcome), state.format);
            }
            (Some(Step::Fail(error)), _) => return send(Reply::Error(error), state.format),
            (Some(Step::Serve), Request::Get { .. }) => {
                return send(
                    Reply::Secret {
                        version: 1,
                        value: b"value",
                    },
                    state.format,
                );
            }
            _ => {}
        }
        if let Request::Query(Query::Use(uses)) = &frame.request {
            self.seen.lock().use_height = Some(uses.seen.0);
        }
        if matches!(frame.request, Request::Lease { roster: None, .. }) {
            let reply = Reply::Directions(state.directions.clone());
            frames::encode(&ReplyFrame { id: 0, reply }, output);
        }
        let key;
        let reply = match (frame.request, mood) {
            (_, Mood::Refusing(code)) => Reply::Error(Error::new(code, "as told")),
            (Request::Ping, _) => Reply::Pong,
            (Request::Lease { .. }, Mood::CutOff) => return Some(()),
            (Request::Lease { .. }, Mood::ReplaysLeases) => {
                self.lease(&state, Nonce::default(), mood)
            }
            (Request::Lease { seen, .. }, _)
                if state
                    .forgot_after
                    .is_some_and(|it| seen.is_some_and(|seen| seen.version > it)) =>
            {
                Reply::Error(Error::new(Code::Unavailable, "the cluster is behind"))
            }
            (Request::Lease { nonce, .. }, _) => self.lease(&state, nonce, mood),
            (Request::List { .. }, Mood::Narrow(_)) => {
                let (name, version) = ("n".repeat(500), 1);
                let secrets = vec![frames::Listed { name, version }; LONG_PAGE_BYTES / 500];
                Reply::Page(frames::Page {
                    secrets,
                    next: None,
                    version,
                })
            }
            (Request::Derive(_), Mood::ShortKeys) => Reply::Keys(b"short"),
            (Request::Derive(derive), _) => {
                key = format!("{:1$}", derive.context, derive.length);
                Reply::Keys(key.as_bytes())
            }
            (Request::Write { id, .. }, _) if id.birth < state.receipts_from => {
                Reply::Written(Outcome::IdTooOld)
            }
            (Request::Write { id, write }, _) => {
                let next = state.changes.len() as u64 + 1;
                let version = *state.receipts.entry(id.nonce).or_insert(next);
                if version == next {
                    state.changes.push(Change {
                        name: write.name,
                        version,
                        deleted: false,
                    });
                }
                (mood != Mood::LosesOutcomes)
                    .then_some(Reply::Written(Outcome::Done { version }))?
            }
            (Request::Watch { .. }, Mood::Remapped) => {
                Reply::Error(Error::new(Code::Forbidden, "as told").because(Reason::Reconnect))
            }
            (Request::Watch { .. }, Mood::Young) => {
                let reply = Reply::Directions(vec![state.roster.0[0].address.clone()]);
                frames::encode(&ReplyFrame { id, reply }, output);
                Reply::Error(Error::new(Code::TooOld, "as told"))
            }
            (Request::Watch { .. }, _) if watches.iter().any(|it| it.0 == id) => {
                Reply::Error(Error::new(Code::Invalid, "a watch has this id already"))
            }
            (Request::Watch { after, .. }, _) => {
                watches.push((id, after.unwrap_or(state.changes.len() as u64)));
                return Some(());
            }
            (Request::Clock { .. }, _) => return Some(()),
            (Request::Cancel, _) => {
                watches.retain(|watch| watch.0 != id);
                return Some(());
            }
            _ => Reply::Error(Error::new(Code::NotFound, "no secret has this name")),
        };
        frames::encode(&ReplyFrame { id, reply }.for_client(state.format), output);
        Some(())
    }

    fn lease(&self, state: &State, nonce: Nonce, mood: Mood) -> Reply<'static> {
        let terms = LeaseTerms {
            nonces: nonce_leaf(&nonce),
            era: 0,
            epoch: state.epoch,
            height: state.height,
            roster: state.roster.hash(),
        };
        let own = SigningKey::from_seed(&SecretKey::from_bytes([1; 32]));
        let signer = if mood == Mood::SignsItsOwnLeases {
            &own
        } else {
            &state.registry
        };
        let lease = Lease {
            terms: signer.sign(&self.cluster, terms),
            path: MerklePath::default(),
            later: Vec::new(),
        };
        let roster = RosterUpdate::Whole(match mood {
            Mood::ForgesRoster => Roster(vec![self.entry.clone()]),
            _ => state.roster.clone(),
        });
        Reply::Leased {
            lease,
            roster,
            format: match mood {
                Mood::NamesFormat(format) => format,
                _ => state.format,
            },
            branch: Some(BranchId(state.branch)),
        }
    }
}
