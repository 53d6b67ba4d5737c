//! One request of a plain client, in either version of HTTP. Every answer but a stamped derive's waits for a confirm.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use hyper::{Method, http::request::Parts};
use kedge_api::{
    Body, BodyReader, DeriveJson, KeyCall, KeyRoute, MAX_DERIVE_BODY_BYTES, Rejection, Response,
    Route, render, stamp,
};
use kedge_core::{
    audit::Verb,
    error::{Code, Error},
    query::{Found, Query, Values},
};
use kedge_service::{Call, Client, Held, Op, Watch, Writer};
use tokio::{sync::mpsc, time::timeout};

use crate::socket::STALL_TIMEOUT;

/// A longer answer is counted in its app's memory until it has been sent.
pub const SMALL_ANSWER_BYTES: usize = 4 << 10;
/// About 200 µs of parsing, and a whole batch with short paths.
const PARSED_AT_ONCE_BYTES: usize = 128 << 10;
/// For each key of a batch while it is answered, besides the key's own bytes.
const BATCH_ENTRY_BYTES: usize = 160;
/// A caller who gives up sooner than a derive is due was not failed.
const FAIR_WAIT: Duration = Duration::from_millis(250);

pub trait RequestBody: hyper::body::Body<Data = Bytes> + Unpin {}

impl<B: hyper::body::Body<Data = Bytes> + Unpin> RequestBody for B {}

pub struct Exchange<'a> {
    client: &'a Arc<Client>,
    call: Call,
    pub is_head: bool,
    /// `None` for a derive. Thousands wait for each round, and must still be in the cache when it comes.
    other: Option<Box<Other>>,
}

struct Other {
    route: Result<Route, Rejection>,
    clock_ms: Option<u64>,
}

impl<'a> Exchange<'a> {
    /// It keeps nothing of a derive's head, which frees the buffer that it was read into.
    pub fn new(client: &'a Arc<Client>, head: &Parts) -> Self {
        let (route, stamp) = match stamp::of(&head.headers) {
            Ok(stamp) => (Route::parse(head), stamp),
            Err(error) => (Err(Rejection::Error(error)), None),
        };
        let mut exchange = Self::of_derive(client, stamp);
        if !matches!(route, Ok(Route::Derive)) {
            let clock_ms = stamp::date_ms(&head.headers);
            exchange.is_head = head.method == Method::HEAD;
            exchange.other = Some(Box::new(Other { route, clock_ms }));
        }
        exchange
    }

    pub fn of_derive(client: &'a Arc<Client>, stamp: Option<u32>) -> Self {
        client.touch();
        Self {
            client,
            call: Call::stamped(stamp),
            is_head: false,
            other: None,
        }
    }

    pub fn stamp(&self) -> Option<u32> {
        self.call.stamp
    }

    pub fn is_derive(&self) -> bool {
        self.other.is_none()
    }

    pub async fn respond(mut self, body: &mut impl RequestBody) -> Response {
        let Some(other) = self.other.take() else {
            let waiting = self.wait_for(Op::Derive);
            return waiting.count(self.derive(body).await);
        };
        let response = Box::pin(self.respond_to(*other, body)).await;
        match self.is_head {
            true => render::without_body(response),
            false => response,
        }
    }

    async fn derive(&self, body: &mut impl RequestBody) -> Result<Response, Error> {
        let body = BodyReader::new(body, MAX_DERIVE_BODY_BYTES)?;
        let _held = self.client.hold(body.most_bytes())?;
        let body = body.finish(self.call.deadline()).await?;
        let request = kedge_api::parse_derive(&body)?;
        let key = self.client.derive(&[request.request()], self.call).await?;
        Ok(render::key(&request, &key))
    }

    async fn respond_to(
        &self,
        Other { route, clock_ms }: Other,
        body: &mut impl RequestBody,
    ) -> Response {
        let route = match route {
            Ok(route) => route,
            Err(rejection) => {
                let error = match &rejection {
                    Rejection::Error(error) => error.clone(),
                    Rejection::Method(_) => Error::new(Code::Invalid, ""),
                };
                self.client.answered(Op::Other, self.call, Some(&error));
                return render::rejection(&rejection);
            }
        };
        let waiting = self.wait_for(op_of(&route));
        let answer = self
            .answer(route, clock_ms, body)
            .await
            .and_then(|mut response| {
                if let Body::Whole(bytes) = response.body_mut() {
                    *bytes = until_sent(self.client, std::mem::take(bytes))?;
                }
                Ok(response)
            });
        waiting.count(answer)
    }

    fn wait_for(&self, op: Op) -> Waiting<'_> {
        Waiting {
            client: self.client,
            call: self.call,
            op: Some(op),
        }
    }

    async fn answer(
        &self,
        route: Route,
        clock_ms: Option<u64>,
        raw: &mut impl RequestBody,
    ) -> Result<Response, Error> {
        let (client, call, limit) = (self.client, self.call, route.body_limit());
        let body = BodyReader::new(&mut *raw, limit.unwrap_or(usize::MAX))?;
        let held = client.hold(limit.map_or(0, |_| body.most_bytes()))?;
        match route {
            Route::Derive => self.derive(raw).await,
            Route::Batch => self.batch(body.finish(call.deadline()).await?).await,
            Route::Read => self.read(body.finish(call.deadline()).await?).await,
            Route::Get {
                name,
                which,
                preconditions,
            } => {
                let (version, value) = client.get(&name, which, call).await?;
                render::secret(version, value, &preconditions)
            }
            Route::List {
                prefix,
                after,
                limit,
            } => {
                let (page, _held) = client.list(&prefix, after.as_deref(), limit, call).await?;
                Ok(render::json(&page))
            }
            Route::Keys(route) => {
                // Confirmed before the body is read, so that no plaintext enters a revoked node.
                let confirmed = match route {
                    KeyRoute::Use | KeyRoute::UseBatch => client.confirm_for_uses(call).await?,
                    _ => (call, 0),
                };
                let body = match limit {
                    Some(_) => body.finish(call.deadline()).await?,
                    None => Bytes::new(),
                };
                let writer = Writer::Plain { clock_ms };
                Box::pin(self.keys(route, body, confirmed, writer, held)).await
            }
            Route::History(name) => self.history(name).await,
            Route::Put(pending) => {
                // † Confirmed before the value is read, so that it never enters a revoked node.
                let writing = client.begin_write(Verb::Put, &pending.name, call).await?;
                let write = pending.with_value(body.finish(call.deadline()).await?);
                let outcome = writing
                    .finish(write, Writer::Plain { clock_ms }, held)
                    .await?;
                outcome.into_result().map(render::stored)
            }
            Route::Delete(write) => {
                let writing = client.begin_write(Verb::Delete, &write.name, call).await?;
                body.finish(call.deadline()).await?;
                let outcome = writing
                    .finish(write, Writer::Plain { clock_ms }, held)
                    .await?;
                outcome.into_result().map(render::deleted)
            }
            Route::Watch { prefix, after } => {
                let watch = Watch::start(client.clone(), prefix, after, call).await?;
                let (chunks, stream) = mpsc::channel(1);
                let events = send_events(client.clone(), watch, chunks);
                client.spawn(events).detach();
                Ok(render::of_app(
                    render::event_stream(stream),
                    client.caller.app.as_str(),
                ))
            }
            Route::Status => Ok(render::linked(
                render::json(&client.status()?),
                &client.refuges(),
            )),
        }
    }

    async fn read(&self, body: Bytes) -> Result<Response, Error> {
        let (client, call) = (self.client, self.call);
        let is_short = body.len() <= PARSED_AT_ONCE_BYTES;
        let parse = move || kedge_api::parse_read(&body);
        let selection = match is_short {
            true => parse()?,
            false => client.parse_aside(call, parse).await?,
        };
        let (found, _held) = client.ask(&Query::Secrets(selection), call).await?;
        let is_short = found.weight() <= PARSED_AT_ONCE_BYTES;
        let Found::Secrets(page) = found else {
            unreachable!("a query's answer is of its kind")
        };
        let render = move || Ok(kedge_api::render_read(&page));
        match is_short {
            true => render(),
            false => client.parse_aside(call, render).await,
        }
    }

    async fn keys(
        &self,
        route: KeyRoute,
        body: Bytes,
        (call, height): (Call, u64),
        writer: Writer,
        held: Held,
    ) -> Result<Response, Error> {
        let (client, parsed) = (self.client, route.clone());
        let is_short = body.len() <= PARSED_AT_ONCE_BYTES;
        let parse = move || parsed.call(&body);
        let mut query = match if is_short {
            parse()?
        } else {
            client.parse_aside(call, parse).await?
        } {
            KeyCall::Query(query) => query,
            KeyCall::Write(write) => {
                let writing = client.begin_write(Verb::of(&write.action), &write.name, call);
                let outcome = writing.await?.finish(write, writer, held).await?;
                return outcome
                    .into_result()
                    .map(|_| render::json(&KeyRoute::changed(outcome.added())));
            }
        };
        if let Query::Use(uses) = &mut query {
            uses.seen.0 = height;
        }
        let (found, _held) = client.ask(&query, call).await?;
        let is_short = found.weight() <= PARSED_AT_ONCE_BYTES;
        let render = move || Ok(render::json(&route.answer(&query, found)?));
        match is_short {
            true => render(),
            false => client.parse_aside(call, render).await,
        }
    }

    async fn history(&self, name: String) -> Result<Response, Error> {
        let query = Query::History {
            name: name.clone(),
            values: Values::Writers,
        };
        let (Found::History(history), _held) = self.client.ask(&query, self.call).await? else {
            unreachable!("a query's answer is of its kind")
        };
        let described = kedge_api::describe_history(&name, history.as_ref())?;
        Ok(render::json(&described))
    }

    async fn batch(&self, body: Bytes) -> Result<Response, Error> {
        let (client, call) = (self.client, self.call);
        let asked = match body.len() <= PARSED_AT_ONCE_BYTES {
            true => kedge_api::parse_batch(&body)?,
            false => {
                let parse = move || {
                    let asked = kedge_api::parse_batch(&body)?.into_iter();
                    Ok(asked.map(DeriveJson::into_owned).collect())
                };
                client.parse_aside(call, parse).await?
            }
        };
        let requests: Vec<_> = asked.iter().map(DeriveJson::request).collect();
        // The keys, and then a third more as text.
        let bytes = Client::key_bytes(&requests) * 7 / 3 + requests.len() * BATCH_ENTRY_BYTES;
        let _held = client.hold(bytes)?;
        Ok(render::keys(&asked, &client.derive(&requests, call).await?))
    }
}

async fn send_events(client: Arc<Client>, mut watch: Watch, chunks: mpsc::Sender<Bytes>) {
    while let Ok(Ok(place)) = timeout(STALL_TIMEOUT, chunks.reserve()).await {
        let next = tokio::select! {
            next = watch.next() => next,
            () = chunks.closed() => return,
        };
        match next
            .and_then(|(changes, through)| until_sent(&client, render::events(&changes, through)))
        {
            Ok(chunk) => place.send(chunk),
            Err(error) => return place.send(render::error_event(&error)),
        }
    }
}

/// Counts a request once: by its answer, or as failed if its caller tires of waiting.
struct Waiting<'a> {
    client: &'a Client,
    call: Call,
    op: Option<Op>,
}

impl Waiting<'_> {
    fn count(mut self, answer: Result<Response, Error>) -> Response {
        if let Some(op) = self.op.take() {
            self.client.answered(op, self.call, answer.as_ref().err());
        }
        answer.unwrap_or_else(|error| failure(self.client, &error))
    }
}

pub fn failure(client: &Client, error: &Error) -> Response {
    match error.code {
        Code::Unavailable => render::linked(render::error(error), &client.refuges()),
        _ => render::error(error),
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        if let Some(op) = self.op.filter(|_| self.call.arrived.elapsed() > FAIR_WAIT) {
            let gone = Error::new(Code::Unavailable, "its caller gave up");
            self.client.answered(op, self.call, Some(&gone));
        }
    }
}

fn until_sent(client: &Client, bytes: Bytes) -> Result<Bytes, Error> {
    struct Unsent {
        bytes: Bytes,
        _held: Held,
    }

    impl AsRef<[u8]> for Unsent {
        fn as_ref(&self) -> &[u8] {
            &self.bytes
        }
    }

    if bytes.len() <= SMALL_ANSWER_BYTES {
        return Ok(bytes);
    }
    let _held = client.hold(bytes.len())?;
    Ok(Bytes::from_owner(Unsent { bytes, _held }))
}

fn op_of(route: &Route) -> Op {
    match route {
        Route::Derive => Op::Derive,
        Route::Batch => Op::Batch,
        Route::Put(_) => Op::Put,
        Route::Delete(_) => Op::Delete,
        Route::Get { .. } | Route::Read | Route::History(_) => Op::Get,
        Route::Keys(KeyRoute::Change(..)) => Op::Put,
        Route::Keys(_) => Op::Get,
        Route::List { .. } => Op::List,
        Route::Watch { .. } => Op::Watch,
        Route::Status => Op::Status,
    }
}
