//! Plain clients, over HTTP/1.1 and HTTP/2. Every answer waits for a confirm.

use std::{convert::Infallible, pin::pin, sync::Arc, time::Duration};

use bytes::Bytes;
use futures_util::future::BoxFuture;
use http_body_util::BodyExt as _;
use hyper::{
    Method, Request, Version,
    body::{Body as _, Incoming},
    header::{CONNECTION, DATE, HeaderValue},
    server::conn::http2,
    service::service_fn,
};
use hyper_util::rt::{TokioExecutor, TokioIo};
use kedge_core::{
    error::{Code, Error},
    write::Write,
};
use tokio::{
    sync::mpsc,
    time::{Instant, timeout},
};

use crate::{
    api::{
        self, Body, BodyReader, DEADLINE, DeriveJson, MAX_DERIVE_BODY_BYTES, Rejection, Response,
        Route, listen, render,
    },
    client::{Client, Order, STALL_TIMEOUT},
    metrics::Op,
    rounds::Need,
    shares::Held,
    tls::Stream,
    watch::Watch,
};

pub const ALPN_1: &[u8] = b"http/1.1";
pub const ALPN_2: &[u8] = b"h2";
const MAX_STREAMS: u32 = 256;
/// Input that a connection may have sent and nobody has yet read: four of the largest values.
const WINDOW_BYTES: u32 = 256 << 10;
/// A longer answer is counted in its app's memory until it has been sent.
const SMALL_ANSWER_BYTES: usize = 4 << 10;
/// What is left of the published 5 s after the deadline.
const DISCARD_PATIENCE: Duration = Duration::from_millis(400);
/// About what it costs to read a request and send its answer.
const REQUEST_MICROS: u64 = 12;

pub async fn serve_1(stream: Box<Stream>, client: Arc<Client>) {
    let service = service_fn(|request| respond(client.clone(), request));
    let mut connection = listen::http1(None)
        .half_close(true)
        .serve_connection(TokioIo::new(stream), service);
    // Closing an idle connection could cross a request, so until the end a drain only marks answers.
    tokio::select! {
        biased;
        _ = std::future::poll_fn(|cx| connection.poll_without_shutdown(cx)) => {}
        () = client.ordered(Order::Close) => {
            std::pin::Pin::new(&mut connection).graceful_shutdown();
            let _ = std::future::poll_fn(|cx| connection.poll_without_shutdown(cx)).await;
        }
    }
    listen::linger(connection.into_parts().io.into_inner()).await;
}

pub async fn serve_2(stream: Box<Stream>, client: Arc<Client>) {
    let service = service_fn(|request| respond(client.clone(), request));
    let connection = http2::Builder::new(TokioExecutor::new())
        .max_concurrent_streams(MAX_STREAMS)
        .max_header_list_size(listen::MAX_HEAD_BYTES as u32)
        .initial_connection_window_size(WINDOW_BYTES)
        .initial_stream_window_size(WINDOW_BYTES)
        .serve_connection(TokioIo::new(stream), service);
    let mut connection = pin!(connection);
    tokio::select! {
        biased;
        _ = &mut connection => return,
        () = client.ordered(Order::Leave) => connection.as_mut().graceful_shutdown(),
    }
    let _ = connection.await;
}

/// Parses the head at once, which frees hyper's read buffer. A derive gets a small future of its
/// own, since thousands wait for each round and must still be in the cache when it comes.
fn respond(
    client: Arc<Client>,
    request: Request<Incoming>,
) -> BoxFuture<'static, Result<Response, Infallible>> {
    client.touch();
    let (head, body) = request.into_parts();
    let mut exchange = Exchange {
        client,
        body,
        deadline: Instant::now() + DEADLINE,
        is_head: head.method == Method::HEAD,
        version: head.version,
    };
    let clock_ms = head.headers.get(DATE).and_then(clock_ms);
    match Route::parse(&head) {
        Ok(Route::Derive) => Box::pin(async move {
            let answer = exchange.derive().await;
            let response = exchange.count(Op::Derive, answer);
            exchange.end(response).await
        }),
        Ok(route) => Box::pin(async move {
            let op = op_of(&route);
            let answer = exchange.answer(route, clock_ms).await;
            let answer = answer.and_then(|response| held(&exchange.client, response));
            let response = exchange.count(op, answer);
            exchange.end(response).await
        }),
        Err(rejection) => Box::pin(async move {
            let code = match &rejection {
                Rejection::Error(error) => error.code,
                Rejection::Method(_) => Code::Invalid,
            };
            exchange.client.lane.counts.count(Op::Other, Some(code));
            exchange.end(render::rejection(&rejection)).await
        }),
    }
}

struct Exchange {
    client: Arc<Client>,
    body: Incoming,
    deadline: Instant,
    is_head: bool,
    version: Version,
}

impl Exchange {
    async fn derive(&mut self) -> Result<Response, Error> {
        let client = &self.client;
        let body = BodyReader::new(&mut self.body, MAX_DERIVE_BODY_BYTES)?;
        let _held = client.hold(body.most_bytes())?;
        let body = body.finish(self.deadline).await?;
        let request = api::parse_derive(&body)?;
        let mut round = client.confirmed_turn(Need::View, REQUEST_MICROS);
        let permit = round.permit_by(self.deadline).await?;
        let (keys, mut key) = (permit.keys(&client.caller, 1)?, Vec::new());
        client.derive(&keys, [request.request()].into_iter(), &mut key)?;
        Ok(render::key(&request, &key))
    }

    fn count(&self, op: Op, answer: Result<Response, Error>) -> Response {
        self.client.answered(op, answer.as_ref().err());
        answer.unwrap_or_else(|error| render::error(&error))
    }

    async fn end(&mut self, mut response: Response) -> Result<Response, Infallible> {
        if self.version == Version::HTTP_2 && !self.body.is_end_stream() {
            // An answer before the body's end resets the stream, and curl then drops the answer.
            let discard = async { while let Some(Ok(_)) = self.body.frame().await {} };
            let _ = Box::pin(timeout(DISCARD_PATIENCE, discard)).await;
        } else if self.version < Version::HTTP_2 && self.client.lane.shared.is_draining() {
            response
                .headers_mut()
                .insert(CONNECTION, HeaderValue::from_static("close"));
        }
        Ok(if self.is_head {
            render::without_body(response)
        } else {
            response
        })
    }

    async fn answer(&mut self, route: Route, clock_ms: Option<u64>) -> Result<Response, Error> {
        let (client, deadline, limit) = (&self.client, self.deadline, route.body_limit());
        let body = BodyReader::new(&mut self.body, limit.unwrap_or(usize::MAX))?;
        let held = client.hold(limit.map_or(0, |_| body.most_bytes()))?;
        client.charge(REQUEST_MICROS);
        match route {
            Route::Derive => self.derive().await,
            Route::Batch => {
                let body = body.finish(deadline).await?;
                let mut round = client.confirmed_turn(Need::View, body.len() as u64 / 64);
                let permit = round.permit_by(deadline).await?;
                let requests = api::parse_batch(&body)?;
                let (keys, mut out) = (permit.keys(&client.caller, requests.len())?, Vec::new());
                client.derive(&keys, requests.iter().map(DeriveJson::request), &mut out)?;
                Ok(render::keys(&requests, &out))
            }
            Route::Get {
                name,
                which,
                preconditions,
            } => {
                let (version, value) = client.get(&name, which, deadline).await?;
                render::secret(version, value, &preconditions)
            }
            Route::List {
                prefix,
                after,
                limit,
            } => Ok(render::json(
                &client
                    .list(&prefix, after.as_deref(), limit, deadline)
                    .await?,
            )),
            Route::Put(pending) => {
                // † Confirmed before the value is read, so that it never enters a revoked node.
                let floor = client.may_write(&pending.name, false, None).await?;
                let write = pending.with_value(body.finish(deadline).await?);
                Box::pin(self::write(
                    client,
                    write,
                    (floor, clock_ms),
                    held,
                    deadline,
                ))
                .await
                .map(render::stored)
            }
            Route::Delete(write) => {
                let floor = client.may_write(&write.name, true, None).await?;
                Box::pin(self::write(
                    client,
                    write,
                    (floor, clock_ms),
                    held,
                    deadline,
                ))
                .await
                .map(render::deleted)
            }
            Route::Watch { prefix, after } => {
                let watch = Box::pin(Watch::start(client.clone(), prefix, after)).await?;
                let (chunks, stream) = mpsc::channel(1);
                tokio::spawn(send_events(watch, chunks));
                Ok(render::event_stream(stream))
            }
            Route::Status => Ok(render::json(&client.status()?)),
        }
    }
}

async fn write(
    client: &Client,
    write: Write,
    (floor, clock_ms): (u64, Option<u64>),
    held: Held,
    deadline: Instant,
) -> Result<u64, Error> {
    client
        .write(write, floor, (None, clock_ms), held, deadline)
        .await?
        .into_result()
}

/// A date that can't be read tells no time, which is the safe side.
fn clock_ms(date: &HeaderValue) -> Option<u64> {
    let time = httpdate::parse_http_date(date.to_str().ok()?).ok()?;
    Some(time.duration_since(std::time::UNIX_EPOCH).ok()?.as_millis() as u64)
}

async fn send_events(mut watch: Watch, chunks: mpsc::Sender<Bytes>) {
    loop {
        let next = tokio::select! {
            next = watch.next() => next,
            () = chunks.closed() => return,
        };
        let chunk = match &next {
            Ok((changes, through)) => render::events(changes, *through),
            Err(error) => render::error_event(error),
        };
        let sent = timeout(STALL_TIMEOUT, chunks.send(chunk)).await;
        if next.is_err() || !matches!(sent, Ok(Ok(()))) {
            return;
        }
    }
}

fn held(client: &Client, mut response: Response) -> Result<Response, Error> {
    struct Unsent {
        bytes: Bytes,
        _held: Held,
    }

    impl AsRef<[u8]> for Unsent {
        fn as_ref(&self) -> &[u8] {
            &self.bytes
        }
    }

    if let Body::Whole(bytes) = response.body_mut()
        && bytes.len() > SMALL_ANSWER_BYTES
    {
        let _held = client.hold(bytes.len())?;
        *bytes = Bytes::from_owner(Unsent {
            bytes: std::mem::take(bytes),
            _held,
        });
    }
    Ok(response)
}

fn op_of(route: &Route) -> Op {
    match route {
        Route::Derive => Op::Derive,
        Route::Batch => Op::Batch,
        Route::Put(_) => Op::Put,
        Route::Delete(_) => Op::Delete,
        Route::Get { .. } => Op::Get,
        Route::List { .. } => Op::List,
        Route::Watch { .. } => Op::Watch,
        Route::Status => Op::Status,
    }
}
