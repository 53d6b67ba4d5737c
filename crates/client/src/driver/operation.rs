//! What callers ask for, kept so that it can be sent more than once, and what they get back.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use bytes::Bytes;
use kedge_core::{
    derive::DeriveRequest,
    format::Format,
    frames::{Reply, Request, Which},
    ids::{NodeId, Nonce},
    limits::MAX_VALUE_BYTES,
    query::{Found, Query},
    write::{Action, Write, WriteId},
};
use tokio::sync::mpsc;
use zeroize::Zeroizing;

use super::{
    asker::Asker,
    lease::Leaseholder,
    link::{Link, Pace},
};
use crate::{
    Changes, Error, Key, Listing, Secret, Status, Written,
    surroundings::{random, unix_ms},
};

/// 3 Mbit/s, at which the longest write still ends in time.
const NARROW_BYTES_A_SECOND: f32 = 375_000.0;

pub(crate) enum Operation {
    Derive(Derive),
    Batch(Vec<Derive>),
    Get {
        name: Box<str>,
        which: Which,
    },
    List {
        prefix: Box<str>,
        after: Option<Box<str>>,
        limit: u32,
    },
    Write(Box<Identified>),
    Watch {
        prefix: Box<str>,
        after: Option<u64>,
    },
    Query(Box<Query>),
    Status,
    Ping,
    Lease,
    /// It is never sent. A member's lease answers it, if that was asked for at this uptime or later.
    Format(Duration),
}

/// The first attempt of any write that has it fills it in.
pub type SharedNonce = Arc<OnceLock<Nonce>>;

pub(crate) struct Identified {
    /// Made at the first attempt, and the same for all.
    pub id: Option<WriteId>,
    nonce: Option<SharedNonce>,
    call: Option<[u8; 16]>,
    series: Option<u64>,
    write: Write,
}

pub(crate) enum Answer {
    Key(Key),
    Secret(Secret),
    Listing(Listing),
    Written(Written),
    /// With the app of the connection that serves it.
    Watch(
        Changes,
        mpsc::Receiver<Result<Changes, Error>>,
        Option<Arc<str>>,
    ),
    Status(Status),
    Found(Box<Found>),
    Nothing,
}

/// A [`DeriveRequest`] in one allocation.
pub(crate) struct Derive {
    path_and_context: String,
    path_bytes: usize,
    length: usize,
    generation: u32,
}

impl Derive {
    pub fn new(request: &DeriveRequest<'_>) -> Result<Self, Error> {
        request.check()?;
        Ok(Self {
            path_and_context: [request.path, request.context].concat(),
            path_bytes: request.path.len(),
            length: request.length,
            generation: request.generation,
        })
    }

    fn request(&self) -> DeriveRequest<'_> {
        let (path, context) = self.path_and_context.split_at(self.path_bytes);
        DeriveRequest {
            path,
            context,
            length: self.length,
            generation: self.generation,
        }
    }
}

impl Operation {
    pub fn write(write: Write, nonce: Option<SharedNonce>, asker: &Asker) -> Self {
        Self::Write(Box::new(Identified {
            id: None,
            // † A program that makes its call again can add a condition, or get a new key from its library.
            call: asker.call.or_else(|| write.intent()),
            series: asker.series.as_ref().and_then(|it| it.get().copied()),
            nonce,
            write,
        }))
    }

    pub(super) fn pace(&self) -> Pace {
        match self {
            Self::Derive(_) | Self::Batch(_) | Self::Status | Self::Ping => Pace::Instant,
            _ if self.uses_keys() => Pace::Instant,
            Self::Get { .. } | Self::List { .. } | Self::Watch { .. } | Self::Query(_) => {
                Pace::Read
            }
            Self::Format(_) => Pace::Read,
            Self::Write(_) => Pace::Write,
            Self::Lease => Pace::Lease,
        }
    }

    /// Only the node knows whether it answers these alone, or after a confirm.
    pub(super) fn uses_keys(&self) -> bool {
        matches!(self, Self::Query(query) if matches!(**query, Query::Use(_)))
    }

    pub(super) fn may_get_a_page(&self) -> bool {
        matches!(self, Self::List { .. } | Self::Query(_)) && !self.uses_keys()
    }

    /// How much longer than a put it may take to leave, while it keeps moving.
    pub(super) fn time_to_send(&self) -> Duration {
        let bytes = match self {
            Self::Write(it) if let Action::Batch(parts) = &it.write.action => {
                parts.iter().flat_map(|it| &it.value).map(Bytes::len).sum()
            }
            _ => 0_usize,
        };
        Duration::from_secs_f32(
            bytes.saturating_sub(MAX_VALUE_BYTES) as f32 / NARROW_BYTES_A_SECOND,
        )
    }

    pub(super) fn may_go_under(&self, lease: &Leaseholder) -> bool {
        match self {
            Self::Lease => true,
            Self::Format(_) => false,
            // † The beacon does not name the format, and nodes of an older one would misread a read or a write.
            _ if lease.format.is_none() && matches!(self.pace(), Pace::Read | Pace::Write) => false,
            _ => lease.is_good(),
        }
    }

    /// Whether it tells a time: a read's, or that of a keyed write's present attempt.
    fn is_dated(&self) -> bool {
        match self {
            Self::Write(it) => it.write.idempotency_key.is_some(),
            _ => self.pace() == Pace::Read,
        }
    }

    /// Derives have no audit records of their own.
    pub(super) fn takes_id(&self) -> bool {
        !matches!(self, Self::Derive(_) | Self::Batch(_))
    }

    /// It tells `date_ms`, or else this machine's time.
    pub(super) fn request(
        &mut self,
        link: &mut Link,
        lease: &mut Leaseholder,
        date_ms: Option<u64>,
    ) -> Request<'_> {
        let tells_time = self.is_dated();
        // A watch outlasts any one date, so it goes by this machine's clock.
        if let Self::Watch { .. } = self
            && let Some(clock_ms) = unix_ms()
        {
            link.send(0, lease.epoch(), Request::clock(clock_ms));
        }
        let request = match self {
            Self::Derive(derive) => Request::Derive(derive.request()),
            Self::Batch(batch) => Request::Batch(batch.iter().map(Derive::request).collect()),
            Self::Get { name, which } => Request::Get {
                name,
                which: *which,
            },
            Self::List {
                prefix,
                after,
                limit,
            } => Request::List {
                prefix,
                after: after.as_deref(),
                limit: *limit,
            },
            Self::Write(write) => Request::Write {
                id: *write.id.get_or_insert_with(|| {
                    let now_ms = unix_ms();
                    let clock_ms = date_ms.or(now_ms);
                    let id = random(|mut rng| WriteId::new(lease.height(), clock_ms, &mut rng))
                        .attempted_at(now_ms.filter(|_| tells_time));
                    let shared = write.nonce.as_ref();
                    let nonce = shared.map_or(id.nonce, |it| *it.get_or_init(|| id.nonce));
                    WriteId {
                        nonce,
                        // † Any program may make a write again once its outcome is unknown.
                        may_be_repeated: true,
                        call: write.call,
                        series: write.series.filter(|_| lease.format >= Some(Format::V8)),
                        ..id
                    }
                }),
                write: write.write.clone(),
            },
            Self::Watch { prefix, after } => Request::Watch {
                prefix,
                after: *after,
            },
            Self::Query(query) => {
                if let Query::Use(uses) = &mut **query {
                    uses.seen.0 = lease.confirmed_height().unwrap_or(u64::MAX);
                }
                Request::Query(Query::clone(query))
            }
            Self::Status => Request::Status,
            Self::Ping => Request::Ping,
            Self::Lease => lease.request(link),
            Self::Format(_) => unreachable!("it may not go"),
        };
        // † Without the client's time, the servers' clocks alone would decide a lifetime.
        match tells_time.then(|| date_ms.or_else(unix_ms)).flatten() {
            Some(clock_ms) => request.dated(|| clock_ms),
            None => request,
        }
    }

    /// `None` if the reply is not of the kind, or the size, that was asked for.
    pub(super) fn answer(&self, reply: Reply<'_>, node: NodeId) -> Option<Answer> {
        let keys = |asked: &[Derive], keys: &[u8]| {
            let length: usize = asked
                .iter()
                .map(|derive| derive.request().answer_len())
                .sum();
            let bytes = (keys.len() == length).then(|| Zeroizing::new(keys.to_vec()))?;
            let first = asked
                .first()
                .and_then(|it| it.request().split(&mut &keys[..]));
            let (length, generation) = first.map_or((0, 0), |it| (it.0.len(), it.1));
            Some(Answer::Key(Key {
                bytes,
                length,
                generation,
                node,
            }))
        };
        match (self, reply) {
            (Self::Derive(one), Reply::Keys(bytes)) => keys(std::slice::from_ref(one), bytes),
            (Self::Batch(batch), Reply::Keys(bytes)) => keys(batch, bytes),
            (Self::Get { .. }, Reply::Secret { version, value }) => Some(Answer::Secret(Secret {
                value: Bytes::copy_from_slice(value),
                version,
                node,
            })),
            (Self::List { .. }, Reply::Page(page)) => Some(Answer::Listing(Listing {
                secrets: page.secrets,
                next: page.next,
                version: page.version,
                node,
            })),
            (Self::Status, Reply::Status(json)) => Some(Answer::Status(Status {
                json: json.into(),
                node,
            })),
            (Self::Query(query), Reply::Found(found)) if found.answers(query) => {
                Some(Answer::Found(Box::new(found)))
            }
            (Self::Ping, Reply::Pong) => Some(Answer::Nothing),
            _ => None,
        }
    }
}
