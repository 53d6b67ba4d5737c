//! Makes requests, and records each with its answer.

use std::cell::{Cell, RefCell};
use std::path::Path;
use std::pin::pin;

use anyhow::Result;
use kedge_client::{Code, Error, Listing, Which};
use kedge_core::ids::NodeId;

use crate::caller::Caller;
use crate::record::{self, Answer, Condition, Micros, Page, Record, RecordWriter, Request, Stage};
use crate::{stalls::counting_stalls, value};

pub struct Recorder {
    writer: RefCell<RecordWriter>,
    failure: RefCell<Option<anyhow::Error>>,
    last_write: Cell<u64>,
    last_refusal: RefCell<String>,
}

#[derive(Clone, Copy)]
pub struct Ask {
    pub app: u32,
    pub region: u8,
    pub request: Request,
    /// A put's bytes, or a list's limit.
    pub size: u32,
    pub stage: Stage,
    pub due: Micros,
}

impl Ask {
    pub fn unmeasured(app: u32, request: Request, size: u32) -> Self {
        Self {
            app,
            region: 0,
            request,
            size,
            stage: Stage::Unmeasured,
            due: record::now(),
        }
    }
}

impl Recorder {
    pub fn create(path: &Path) -> Result<Self> {
        Ok(Self {
            writer: RefCell::new(RecordWriter::create(path)?),
            failure: RefCell::default(),
            // Random, so that no two loads on one cluster give a write the same id.
            last_write: Cell::new(rand::random::<u64>() >> 8),
            last_refusal: RefCell::default(),
        })
    }

    /// A put whose value no other has.
    pub fn put(&self, key: u32, condition: Condition) -> Request {
        self.last_write.update(|write| write + 1);
        Request::Put {
            key,
            write: self.last_write.get(),
            condition,
        }
    }

    pub async fn ask(&self, caller: &Caller, ask: Ask) -> Answer {
        let sent = record::now();
        let (outcome, stalled) = counting_stalls(pin!(send(caller, ask))).await;
        let (answer, node) = outcome.unwrap_or_else(|error| {
            let answer = match error.code {
                Code::NotFound => Answer::NotFound,
                Code::VersionMismatch => Answer::Mismatch,
                Code::Unavailable | Code::Overloaded | Code::QuotaExceeded => Answer::Refused,
                Code::OutcomeUnknown => Answer::Unknown,
                code => Answer::Nonsense(format!("{code:?}: {error}")),
            };
            if !answer.is_answer() {
                self.last_refusal.replace(error.message);
            }
            (answer, error.node)
        });
        self.note(caller, ask, (sent, stalled), answer.clone(), node);
        answer
    }

    /// Records a request that ended just now.
    pub fn note(
        &self,
        caller: &Caller,
        ask: Ask,
        (sent, stalled): (Micros, Micros),
        answer: Answer,
        node: Option<NodeId>,
    ) {
        let since_due = |time: Micros| time.saturating_sub(ask.due).min(u32::MAX.into()) as u32;
        let record = Record {
            due: ask.due,
            lag: since_due(sent),
            wait: since_due(record::now()),
            stalled: stalled.min(u32::MAX.into()) as u32,
            stage: ask.stage,
            client: caller.kind(),
            app: ask.app,
            region: ask.region,
            node: node.map_or(0, record::node_tag),
            request: ask.request,
            answer,
        };
        if let Err(error) = self.writer.borrow_mut().append(&record) {
            self.failure.replace(Some(error));
        }
    }

    pub fn last_refusal(&self) -> String {
        self.last_refusal.borrow().clone()
    }

    /// Fails if any record was lost.
    pub fn flush(&self) -> Result<()> {
        self.failure
            .take()
            .map_or_else(|| self.writer.borrow_mut().flush(), Err)
    }
}

async fn send(
    caller: &Caller,
    Ask {
        app, request, size, ..
    }: Ask,
) -> Result<(Answer, Option<NodeId>), Error> {
    let (answer, node) = match request {
        Request::Derive { path, context } => {
            let (path, context) = value::derive_request(path, context);
            let key = caller.derive(&path, &context).await?;
            (
                Answer::Key(value::fingerprint(&key.bytes).to_le_bytes()),
                key.node,
            )
        }
        Request::Get { key, previous } => {
            let which = if previous {
                Which::Previous
            } else {
                Which::Current
            };
            let secret = caller.get(&value::secret_name(key), which).await?;
            let content = value::identify(app, key, &secret.value);
            (
                Answer::Value {
                    version: secret.version,
                    content,
                },
                secret.node,
            )
        }
        Request::Put {
            key,
            write,
            condition,
        } => {
            let value = value::make(app, key, write, size).into();
            let written = caller
                .put(&value::secret_name(key), value, for_client(condition))
                .await?;
            (
                Answer::Written {
                    version: written.version,
                },
                written.node,
            )
        }
        Request::Delete { key, condition } => {
            let written = caller
                .delete(&value::secret_name(key), for_client(condition))
                .await?;
            (
                Answer::Written {
                    version: written.version,
                },
                written.node,
            )
        }
        Request::List { from } => {
            let after = from.checked_sub(1).map(value::secret_name);
            let listing = caller
                .list(value::NAME_PREFIX, after.as_deref(), size as usize)
                .await?;
            (page(&listing), listing.node)
        }
    };
    Ok((answer, Some(node)))
}

fn page(listing: &Listing) -> Answer {
    let entries = listing
        .secrets
        .iter()
        .map(|secret| Some((value::key_of(&secret.name)?, secret.version)));
    match entries.collect() {
        Some(entries) => Answer::Page(Box::new(Page {
            entries,
            more: listing.next.is_some(),
            version: listing.version,
        })),
        None => Answer::Nonsense("a list shows a name that no client wrote".into()),
    }
}

fn for_client(condition: Condition) -> kedge_client::Condition {
    match condition {
        Condition::None => kedge_client::Condition::Always,
        Condition::Absent => kedge_client::Condition::Absent,
        Condition::Version(version) => kedge_client::Condition::Version(version),
    }
}
