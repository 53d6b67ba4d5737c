//! Translating a plain client's request, in either version of HTTP, into the service's, and its answer back.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use hyper::{Method, header::RETRY_AFTER, http::request::Parts};
use kedge_api::{
    Body, BodyReader, DeriveJson, KeyCall, KeyRoute, MAX_DERIVE_BODY_BYTES, Rejection, Response,
    Route, app, birth, render, stamp, trace,
};
use kedge_core::{
    derive::DeriveRequest,
    error::{Code, Error},
    query::{Found, Query, Values},
    trace::RequestId,
    write::{Action, Birth, Outcome, Write},
};
use kedge_service::{Answer, Call, Client, Held, Op, Request, Unread, Watch, Writing};
use tokio::{sync::mpsc, time::timeout};

use crate::socket::STALL_TIMEOUT;

/// A longer answer is counted in its app's memory until it has been sent.
pub const SMALL_ANSWER_BYTES: usize = 4 << 10;
/// About 200 µs of parsing, and a whole batch with short paths.
const PARSED_AT_ONCE_BYTES: usize = 128 << 10;
/// For each key of a batch while it is answered, besides the key's own bytes.
const BATCH_ENTRY_BYTES: usize = 160;
/// For each part in the answer to a write of several, besides its name, which JSON may make twice as long.
const WRITTEN_ENTRY_BYTES: usize = 48;
/// A caller who gives up sooner than a derive is due was not failed.
const FAIR_WAIT: Duration = Duration::from_millis(250);

pub trait RequestBody: hyper::body::Body<Data = Bytes> + Unpin + Send {}

impl<B: hyper::body::Body<Data = Bytes> + Unpin + Send> RequestBody for B {}

pub struct Exchange<'a> {
    client: &'a Arc<Client>,
    call: Call,
    pub is_head: bool,
    /// Whether the client waits for `100 Continue`.
    is_held_back: bool,
    /// `None` for a derive. Thousands wait for each round, and must still be in the cache when it comes.
    route: Option<Box<Result<Route, Rejection>>>,
    pub id: Option<RequestId>,
    birth: Option<Box<Birth>>,
}

/// The part of an answer that a request of its kind always gets.
macro_rules! part_of {
    ($answer:expr, $kind:pat => $part:expr) => {
        match $answer {
            $kind => $part,
            _ => unreachable!("an answer is of its request's kind"),
        }
    };
}
pub(crate) use part_of;

impl<'a> Exchange<'a> {
    /// It keeps nothing of a derive's head, which frees the buffer that it was read into.
    pub fn new(client: &'a Arc<Client>, head: &Parts) -> Self {
        let (route, stamp) = match stamp::of(&head.headers) {
            Ok(stamp) => (Route::parse(head), stamp),
            Err(error) => (Err(Rejection::Error(error)), None),
        };
        let mut exchange = Self::of_derive(client, stamp, trace::id_of(&head.headers));
        let is_meant = app::check(&head.headers, client.caller.app.as_str());
        if !matches!(route, Ok(Route::Derive)) || is_meant.is_err() {
            let route = route.and_then(|route| {
                let date_ms = stamp::date_ms(&head.headers).map_err(Rejection::Error)?;
                exchange.call = exchange.call.dated(date_ms);
                is_meant.map_err(Rejection::Error)?;
                exchange.birth = birth::of(&head.headers)
                    .map_err(Rejection::Error)?
                    .map(Box::new);
                Ok(route)
            });
            exchange.is_head = head.method == Method::HEAD;
            exchange.is_held_back = head.headers.contains_key(hyper::header::EXPECT);
            exchange.route = Some(Box::new(route));
        }
        exchange
    }

    pub fn of_derive(client: &'a Arc<Client>, stamp: Option<u32>, id: Option<RequestId>) -> Self {
        client.touch();
        Self {
            client,
            call: Call::stamped(stamp),
            is_head: false,
            is_held_back: false,
            route: None,
            birth: None,
            id,
        }
    }

    pub fn stamp(&self) -> Option<u32> {
        self.call.stamp
    }

    pub fn is_derive(&self) -> bool {
        self.route.is_none()
    }

    pub async fn respond(mut self, body: &mut impl RequestBody) -> Response {
        let response = match (self.route.take(), self.id.take()) {
            (None, None) => self.respond_to_derive(body).await,
            (None, Some(id)) => {
                self.traced(id, Box::pin(self.respond_to_derive(body)))
                    .await
            }
            (Some(route), None) => Box::pin(self.respond_to(*route, body)).await,
            (Some(route), Some(id)) => {
                self.traced(id, Box::pin(self.respond_to(*route, body)))
                    .await
            }
        };
        match self.is_head {
            true => render::without_body(response),
            false => response,
        }
    }

    async fn respond_to_derive(&self, body: &mut impl RequestBody) -> Response {
        let waiting = self.wait_for(Op::Derive);
        waiting.count(self.derive(body).await)
    }

    async fn derive(&self, body: &mut impl RequestBody) -> Result<Response, Error> {
        let body = BodyReader::new(body, MAX_DERIVE_BODY_BYTES)?;
        let _held = self.client.hold(body.most_bytes())?;
        let body = body.finish(self.call.deadline()).await?;
        let request = kedge_api::parse_derive(&body)?;
        Ok(render::key(
            &request,
            &self.keys(&[request.request()]).await?,
        ))
    }

    async fn keys(&self, asked: &[DeriveRequest<'_>]) -> Result<Vec<u8>, Error> {
        Ok(part_of!(self.ask(Request::Derive(asked)).await?, Answer::Keys(keys) => keys))
    }

    async fn ask(&self, request: Request<'_>) -> Result<Answer, Error> {
        self.client.answer(request, self.call).await.result
    }

    async fn find(&self, request: Request<'_>) -> Result<(Found, Held), Error> {
        Ok(part_of!(self.ask(request).await?, Answer::Found(found) => *found))
    }

    async fn write(
        &self,
        write: Write,
        body: Option<Unread<'_, Action>>,
        held: Held,
    ) -> Result<Outcome, Error> {
        let request = Request::write(Writing {
            write,
            body,
            id: None,
            birth: self.birth.as_deref().copied(),
            held,
        });
        Ok(part_of!(self.ask(request).await?, Answer::Written(outcome) => outcome))
    }

    /// Parses or renders so many bytes: on another thread, if that would keep this one from other apps for too long.
    async fn convert<T: Send + 'static>(
        &self,
        bytes: usize,
        work: impl FnOnce() -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        match bytes <= PARSED_AT_ONCE_BYTES {
            true => work(),
            false => self.client.parse_aside(self.call, work).await,
        }
    }

    async fn traced(&self, id: RequestId, responding: impl Future<Output = Response>) -> Response {
        let (mut response, spent) = kedge_service::traced(vec![Some(id.clone())], responding).await;
        trace::annotate(&mut response, &id, spent, self.call.arrived.elapsed());
        response
    }

    async fn respond_to(
        &self,
        route: Result<Route, Rejection>,
        body: &mut impl RequestBody,
    ) -> Response {
        let route = match route {
            Ok(route) => route,
            Err(rejection) => {
                let code = match &rejection {
                    Rejection::Error(error) => error.code,
                    Rejection::Method(_) => Code::Invalid,
                };
                self.client.count(Op::Other, self.call, Some(code));
                return render::rejection(&rejection);
            }
        };
        let op = op_of(&route);
        let waiting = self.wait_for(op);
        let answer = self.answer(route, body).await.and_then(|mut response| {
            // † A refusal would say that the write has not applied, so its answer got its memory before.
            let may_refuse = !matches!(op, Op::Put | Op::Delete);
            if let (Body::Whole(bytes), true) = (response.body_mut(), may_refuse) {
                *bytes = until_sent(self.client, std::mem::take(bytes))?;
            }
            Ok(render::of_app(response, self.client.caller.app.as_str()))
        });
        let is_overtaken = (answer.as_ref()).is_err_and(|it| Outcome::says_overtaken(&it.message));
        let mut response = waiting.count(answer);
        if matches!(op, Op::Put | Op::Delete | Op::Status)
            && let Some(height) = self.client.birth_height()
        {
            let series = self.birth.as_ref().and_then(|it| it.series);
            let series = is_overtaken.then(|| series.unwrap_or_else(rand::random));
            birth::tell(response.headers_mut(), Birth { height, series });
        }
        response
    }

    fn wait_for(&self, op: Op) -> Waiting<'_> {
        Waiting {
            client: self.client,
            call: self.call,
            op: Some(op),
        }
    }

    async fn answer(&self, route: Route, raw: &mut impl RequestBody) -> Result<Response, Error> {
        let (client, call, limit) = (self.client, self.call, route.body_limit());
        let body = BodyReader::new(&mut *raw, limit.unwrap_or(usize::MAX))?;
        // A write's memory can outlast its request, so that is taken whole.
        let is_write = matches!(op_of(&route), Op::Put | Op::Delete);
        let first = match is_write {
            true => body.most_bytes(),
            false => body.declared_bytes(),
        };
        let (held, mut grown) = (client.hold(limit.map_or(0, |_| first))?, Vec::new());
        let body = body.paid_by(|more| {
            grown.extend((!is_write).then(|| client.hold(more)).transpose()?);
            Ok(())
        });
        match route {
            Route::Derive => self.derive(raw).await,
            Route::Batch => self.batch(body.finish(call.deadline()).await?).await,
            Route::Read => self.read(body.finish(call.deadline()).await?).await,
            Route::Get {
                name,
                which,
                preconditions,
            } => {
                let answer = self.ask(Request::Get { name: &name, which }).await?;
                let (version, value) =
                    part_of!(answer, Answer::Secret { version, value } => (version, value));
                render::secret(version, value, &preconditions)
            }
            Route::List {
                prefix,
                after,
                limit,
            } => {
                let (prefix, after) = (&prefix, after.as_deref());
                let answer = self
                    .ask(Request::List {
                        prefix,
                        after,
                        limit,
                    })
                    .await?;
                Ok(part_of!(answer, Answer::Page(page) => render::json(&page.0)))
            }
            Route::Keys(route) => {
                let body = limit.map(|_| Box::pin(body.finish(call.deadline())) as Unread<_>);
                Box::pin(self.named_keys(route, body, held)).await
            }
            Route::History(name) => self.history(name).await,
            Route::Put(pending) => {
                let write = pending.clone().with_value(Bytes::new());
                let body = async {
                    Ok(pending
                        .with_value(body.finish(call.deadline()).await?)
                        .action)
                };
                let outcome = self.write(write, Some(Box::pin(body)), held).await?;
                outcome.into_result().map(render::stored)
            }
            Route::Delete(write) => {
                let body = async { body.finish(call.deadline()).await.map(|_| Action::Delete) };
                let outcome = self.write(write, Some(Box::pin(body)), held).await?;
                outcome.into_result().map(render::deleted)
            }
            Route::Write { idempotency_key } => {
                let write = Write {
                    idempotency_key,
                    ..Write::batch(Vec::new())
                };
                let (mut parts, mut room) = (Vec::new(), None);
                let body = async {
                    let body = body.finish(call.deadline()).await?;
                    parts =
                        (self.convert(body.len(), move || kedge_api::parse_write(&body))).await?;
                    let entries = parts
                        .iter()
                        .map(|it| WRITTEN_ENTRY_BYTES + 2 * it.name.len());
                    room = Some(client.hold(entries.sum())?);
                    Ok(Action::Batch(parts.clone()))
                };
                let outcome = self.write(write, Some(Box::pin(body)), held).await?;
                outcome.into_result()?;
                let versions = outcome.parts().unwrap_or_default();
                let mut response = render::json(&kedge_api::describe_write(&parts, versions));
                if let (Body::Whole(bytes), Some(room)) = (response.body_mut(), room) {
                    *bytes = holding(room, std::mem::take(bytes));
                }
                Ok(response)
            }
            Route::Watch { ref prefix, after } => {
                let answer = self.ask(Request::Watch { prefix, after }).await?;
                let watch = part_of!(answer, Answer::Watching(watch) => watch);
                let (chunks, stream) = mpsc::channel(1);
                let events = send_events(client.clone(), watch, call, chunks);
                client.spawn(events).detach();
                Ok(render::event_stream(stream))
            }
            Route::Status => {
                let status = part_of!(self.ask(Request::Status).await?, Answer::Status(it) => it);
                Ok(render::linked(render::json(&status), &client.refuges()))
            }
        }
    }

    async fn read(&self, body: Bytes) -> Result<Response, Error> {
        let query = (self.convert(body.len(), move || kedge_api::parse_read(&body))).await?;
        let (found, _held) = self.find(Request::Query(&query)).await?;
        let bytes = found.weight();
        let page = part_of!(found, Found::Secrets(page) => page);
        self.convert(bytes, move || Ok(kedge_api::render_read(&page)))
            .await
    }

    async fn named_keys(
        &self,
        route: KeyRoute,
        body: Option<Unread<'_, Bytes>>,
        held: Held,
    ) -> Result<Response, Error> {
        let parsed = async {
            let (route, body) = match body {
                Some(body) => (route.clone(), body.await?),
                None => (route.clone(), Bytes::new()),
            };
            self.convert(body.len(), move || route.call(&body)).await
        };
        let mut query = None;
        let place = &mut query;
        let request = match route {
            KeyRoute::Use | KeyRoute::UseBatch => Request::UnreadUses {
                is_held_back: self.is_held_back,
                query: Box::pin(async move {
                    Ok(&*place.insert(part_of!(parsed.await?, KeyCall::Query(query) => query)))
                }),
            },
            _ => match parsed.await? {
                KeyCall::Query(query) => Request::Query(place.insert(query)),
                KeyCall::Write(write) => {
                    let outcome = self.write(write, None, held).await?;
                    let changed = KeyRoute::changed(outcome.added());
                    return outcome.into_result().map(|_| render::json(&changed));
                }
            },
        };
        let (found, _held) = self.find(request).await?;
        let (query, bytes) = (query.expect("it was answered"), found.weight());
        self.convert(bytes, move || {
            Ok(render::json(&route.answer(&query, found)?))
        })
        .await
    }

    async fn history(&self, name: String) -> Result<Response, Error> {
        let query = Query::History {
            name: name.clone(),
            values: Values::Writers,
        };
        let (found, _held) = self.find(Request::Query(&query)).await?;
        let history = part_of!(found, Found::History(history) => history);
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
        Ok(render::keys(&asked, &self.keys(&requests).await?))
    }
}

async fn send_events(
    client: Arc<Client>,
    mut watch: Box<Watch>,
    call: Call,
    chunks: mpsc::Sender<Bytes>,
) {
    while let Ok(Ok(place)) = timeout(STALL_TIMEOUT, chunks.reserve()).await {
        let next = tokio::select! {
            next = client.answer(Request::Changes(&mut watch), call) => next.result,
            () = chunks.closed() => return,
        };
        let chunk = next.and_then(|answer| {
            let (changes, through) =
                part_of!(answer, Answer::Changes { changes, through } => (changes, through));
            until_sent(&client, render::events(&changes, through))
        });
        match chunk {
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
        let (client, op) = (self.client, self.op.take().expect("it is counted once"));
        client.count(op, self.call, answer.as_ref().err().map(|it| it.code));
        answer.unwrap_or_else(|error| failure(client, op, &error))
    }
}

pub fn failure(client: &Client, op: Op, error: &Error) -> Response {
    let response = with_advice(render::error(error), client, op, error);
    match error.code {
        Code::Unavailable => render::linked(response, &client.refuges()),
        _ => response,
    }
}

/// Tells a client that is one too many how long to wait.
pub fn with_advice(mut response: Response, client: &Client, op: Op, error: &Error) -> Response {
    if error.code == Code::Overloaded && error.reason.is_none() {
        let wait_s = client.retry_after(op).as_secs();
        response.headers_mut().insert(RETRY_AFTER, wait_s.into());
    }
    response
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        if let Some(op) = self.op.filter(|_| self.call.arrived.elapsed() > FAIR_WAIT) {
            self.client.count(op, self.call, Some(Code::Unavailable));
        }
    }
}

pub fn until_sent(client: &Client, bytes: Bytes) -> Result<Bytes, Error> {
    if bytes.len() <= SMALL_ANSWER_BYTES {
        return Ok(bytes);
    }
    Ok(holding(client.hold(bytes.len())?, bytes))
}

fn holding(_held: Held, bytes: Bytes) -> Bytes {
    struct Unsent {
        bytes: Bytes,
        _held: Held,
    }

    impl AsRef<[u8]> for Unsent {
        fn as_ref(&self) -> &[u8] {
            &self.bytes
        }
    }

    Bytes::from_owner(Unsent { bytes, _held })
}

fn op_of(route: &Route) -> Op {
    match route {
        Route::Derive => Op::Derive,
        Route::Batch => Op::Batch,
        Route::Put(_) | Route::Write { .. } => Op::Put,
        Route::Delete(_) => Op::Delete,
        Route::Get { .. } | Route::Read | Route::History(_) => Op::Get,
        Route::Keys(KeyRoute::Change(..)) => Op::Put,
        Route::Keys(_) => Op::Get,
        Route::List { .. } => Op::List,
        Route::Watch { .. } => Op::Watch,
        Route::Status => Op::Status,
    }
}
