//! A key node as the source of the answers to one of Vault's requests.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use kedge_client::{Code, Error, Page, Which};
use kedge_core::{
    limits::MAX_PAGE,
    query::{Found, Query},
};
use kedge_service::{Answer, Call, Client, Held, Op, Request, Ticket};
use kedge_vault::{Change, Source, answer::invalid};
use parking_lot::Mutex;

use crate::http::part_of;

/// What one listing may keep of its names. An idle thread has room for that, so a larger one is not told to try again.
const MAX_LISTING_BYTES: usize = 30 << 20;

pub struct Node<'a> {
    client: &'a Client,
    /// The confirm that let the request be read. Its first step needs no other, nor does a key's use after a look at its kind.
    ticket: Mutex<Option<Ticket>>,
    date_ms: Option<u64>,
    /// For what it keeps of its steps' results.
    held: Mutex<Vec<Held>>,
    listed_bytes: AtomicUsize,
}

impl<'a> Node<'a> {
    pub fn new(client: &'a Client, ticket: Option<Ticket>, date_ms: Option<u64>) -> Self {
        Self {
            client,
            ticket: ticket.into(),
            date_ms,
            held: Mutex::default(),
            listed_bytes: AtomicUsize::new(0),
        }
    }

    async fn ask(&self, op: Op, request: Request<'_>) -> Result<Answer, Error> {
        let ticket = match request {
            Request::Query(Query::KeyState(_)) => self.ticket.lock().clone(),
            _ => self.ticket.lock().take(),
        };
        let call = Call::new(0).dated(self.date_ms);
        let answered = self
            .client
            .answer_after(request, call, ticket.as_ref())
            .await;
        (self.client).count(op, call, answered.result.as_ref().err().map(|it| it.code));
        Ok(answered.result?)
    }
}

impl Source for Node<'_> {
    async fn get(&self, name: &str) -> Result<Bytes, Error> {
        let which = Which::Current;
        let answer = self.ask(Op::Get, Request::Get { name, which }).await?;
        Ok(part_of!(answer, Answer::Secret { value, .. } => value))
    }

    async fn list(&self, prefix: &str, after: Option<&str>) -> Result<Page, Error> {
        let limit = MAX_PAGE as u32;
        let answer = self
            .ask(
                Op::List,
                Request::List {
                    prefix,
                    after,
                    limit,
                },
            )
            .await?;
        Ok(part_of!(answer, Answer::Page(page) => page.0))
    }

    fn keep_names(&self, bytes: usize) -> Result<(), Error> {
        if self.listed_bytes.fetch_add(bytes, Relaxed) + bytes > MAX_LISTING_BYTES {
            let why = "at a key node a listing has at most 30 MiB of names; list it through a `kedge agent`";
            return Err(Error::new(Code::TooLarge, why));
        }
        let held = self.client.hold_between_steps(bytes)?;
        self.held.lock().push(held);
        Ok(())
    }

    async fn query(&self, query: Query) -> Result<Found, Error> {
        let op = match query {
            Query::Names { .. } | Query::Keys { .. } => Op::List,
            _ => Op::Get,
        };
        let answer = self.ask(op, Request::Query(&query)).await?;
        let (found, held) = part_of!(answer, Answer::Found(found) => *found);
        // A page is gone before the next step.
        (self.held.lock()).extend((op != Op::List).then_some(held));
        Ok(found)
    }

    /// A write that timed out could apply after its repeat through another node. An agent prevents that by its memory.
    async fn change(
        &self,
        Change {
            mount,
            method,
            path,
            ..
        }: Change<'_>,
    ) -> kedge_vault::answer::Answer {
        let section = path.split('/').next().unwrap_or_default();
        Err(invalid(format!(
            "nothing was changed: key nodes take no writes in Vault's protocol, such as this {method} to {}{section}; \
             send it to a `kedge agent`, or use the `kedge` command",
            mount.path
        )))
    }

    async fn make_key(&self, _: &str) -> Result<(), Error> {
        let why = "this key does not exist, and key nodes make none in Vault's protocol; run `kedge keys create`";
        Err(Error::new(Code::Invalid, why))
    }
}
