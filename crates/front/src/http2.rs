//! Plain clients over HTTP/2. One task serves a connection and all its streams, so the answers that a
//! round releases leave in one write.

mod fragments;
mod unread;

use std::{
    future::poll_fn,
    pin::{Pin, pin},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Context, Poll, Waker, ready},
    time::Duration,
};

use bytes::Bytes;
use futures_util::{FutureExt as _, StreamExt as _, stream::FuturesUnordered};
use h2::{RecvStream, SendStream, server::SendResponse};
use http_body_util::BodyExt as _;
use hyper::{
    StatusCode,
    body::{Body as _, Frame, SizeHint},
    header::{CONTENT_LENGTH, DATE, EXPECT, HeaderValue},
    http::request::Parts,
};
use kedge_api::{
    Body, DeriveJson, MAX_DERIVE_BODY_BYTES, Response, http1, listen, render, stamp, trace,
};
use kedge_core::{
    error::Error,
    trace::{RequestId, Spent},
};
use kedge_service::{Answer, Call, Client, Op, Order, Request, traced, turns};
use tokio::{
    sync::mpsc,
    time::{Instant, sleep, timeout},
};

use self::unread::{Unread, Unsent};
use crate::{
    http::Exchange,
    socket::{STALL_TIMEOUT, Stream},
};

pub const ALPN: &[u8] = b"h2";
const MAX_STREAMS: u32 = 256;
const ANSWERS_BETWEEN_PAUSES: usize = 32;
/// Input that a connection may have sent and nobody has yet read: four of the largest values.
const WINDOW_BYTES: u32 = 256 << 10;
/// What a stream takes while it waits, besides its body.
const STREAM_BYTES: usize = 1 << 10;
/// How long the rest of a body is discarded after an early answer.
const DISCARD_PATIENCE: Duration = Duration::from_secs(5);

/// How long, at most, a derive waits for its body before it gets a future and a deadline of its own.
const BODY_PATIENCE: Duration = Duration::from_millis(200);

/// A request's body. Reading it opens the client's window.
struct Received {
    stream: RecvStream,
    declared: Option<u64>,
    /// Read, and not yet given out.
    first: Option<Result<Bytes, h2::Error>>,
    /// If the client waits for `100 Continue`. It is set, once, when the body is waited for.
    go_ahead: Option<Arc<AtomicBool>>,
}

/// The derives that came whole in one read.
#[derive(Default)]
struct Arrived {
    /// With the length of each one's body.
    senders: Vec<(Sender, usize)>,
    bodies: Vec<u8>,
    stamp: Option<u32>,
}

type Sender = (SendResponse<Unsent>, Option<RequestId>);

pub async fn serve(stream: Box<Stream>, client: Arc<Client>) {
    let handshake = h2::server::Builder::new()
        .max_concurrent_streams(MAX_STREAMS)
        .max_header_list_size(listen::MAX_HEAD_BYTES as u32)
        .initial_connection_window_size(WINDOW_BYTES)
        .initial_window_size(WINDOW_BYTES)
        .handshake(fragments::Guarded::new(stream));
    let Ok(mut connection) = handshake.await else {
        return;
    };
    let mut leave = pin!(client.ordered(Order::Leave).fuse());
    let (unread, mut unread_timer) = (Unread::default(), None);
    let (mut streams, mut derives) = (FuturesUnordered::new(), FuturesUnordered::new());
    let (mut begun, mut overdue) = (Vec::new(), pin!(sleep(BODY_PATIENCE)));
    poll_fn(|cx| {
        if leave.poll_unpin(cx).is_ready() {
            connection.graceful_shutdown();
        }
        advance(&mut derives, cx);
        advance(&mut streams, cx);
        let (waiting, mut arrived) = (streams.len(), Arrived::default());
        while let Poll::Ready(accepted) = connection.poll_accept(cx) {
            let Some(Ok((request, sender))) = accepted else {
                return Poll::Ready(());
            };
            let (head, stream) = request.into_parts();
            let (exchange, body) = (Exchange::new(&client, &head), Received::new(&head, stream));
            match exchange.is_derive() && body.go_ahead.is_none() {
                true => begun.push((exchange, body, sender)),
                false => streams.push(respond(&client, &unread, exchange, body, sender)),
            }
        }
        // Many clients send a body just after its head, in a write of its own. It is worth no future.
        let is_overdue = !begun.is_empty() && overdue.is_elapsed();
        let is_settled = |(_, body, _): &mut (_, Received, _)| body.has_begun() || is_overdue;
        for (exchange, mut body, sender) in begun.extract_if(.., is_settled) {
            match body.take_whole() {
                Some(body) => {
                    arrived.stamp = match arrived.senders.is_empty() {
                        true => exchange.stamp(),
                        false => stamp::of_both(arrived.stamp, exchange.stamp()),
                    };
                    arrived.senders.push(((sender, exchange.id), body.len()));
                    arrived.bodies.extend_from_slice(&body);
                }
                None => streams.push(respond(&client, &unread, exchange, body, sender)),
            }
        }
        if is_overdue {
            overdue.as_mut().reset(Instant::now() + BODY_PATIENCE);
        } else if !begun.is_empty() && overdue.as_mut().poll(cx).is_ready() {
            cx.waker().wake_by_ref();
        }
        if !arrived.senders.is_empty() {
            let call = Call::stamped(arrived.stamp);
            derives.push(derive_all(&client, &unread, arrived, call));
            advance(&mut derives, cx);
        }
        if streams.len() > waiting {
            advance(&mut streams, cx);
        }
        unread.poll(&mut unread_timer, cx);
        Poll::Pending
    })
    .await;
}

fn advance(futures: &mut FuturesUnordered<impl Future<Output = ()>>, cx: &mut Context<'_>) {
    while let Poll::Ready(Some(())) = futures.poll_next_unpin(cx) {}
}

/// They wait as one, and share one check of the caller.
async fn derive_all(
    client: &Client,
    unread: &Unread,
    Arrived {
        senders, bodies, ..
    }: Arrived,
    call: Call,
) {
    let answer = |(sender, id): &mut Sender, spent, answer: Result<Response, Error>| {
        client.count(Op::Derive, call, answer.as_ref().err().map(|it| it.code));
        let mut response =
            answer.unwrap_or_else(|it| crate::http::failure(client, Op::Derive, &it));
        if let Some(id) = id {
            trace::annotate(&mut response, id, spent, call.arrived.elapsed());
        }
        let _ = send(client, unread, sender, response);
    };
    let (count, mut rest) = (senders.len(), &bodies[..]);
    let held = client.hold(count * STREAM_BYTES + 2 * bodies.len());
    let (mut asked, mut waiting) = (Vec::with_capacity(count), Vec::with_capacity(count));
    for (mut sender, length) in senders {
        let body = rest.split_off(..length).unwrap_or_default();
        let admitted = held.as_ref().map_err(Error::clone);
        match admitted.and_then(|_| kedge_api::parse_derive(body)) {
            Ok(request) => {
                asked.push(request);
                waiting.push(sender);
            }
            Err(error) => answer(&mut sender, Spent::default(), Err(error)),
        }
    }
    if asked.is_empty() {
        return;
    }
    let requests: Vec<_> = asked.iter().map(DeriveJson::request).collect();
    let ids = waiting.iter().map(|(_, id)| id.clone()).collect();
    let answering = Box::pin(client.answer(Request::DeriveEach(&requests), call));
    let (answered, spent) = traced(ids, answering).await;
    let (keys, places) = match answered.result {
        Ok(Answer::EachKey(keys, places)) => (keys, places),
        Ok(_) => unreachable!("an answer is of its request's kind"),
        Err(error) => (Vec::new(), vec![Err(error); asked.len()]),
    };
    let each = waiting.into_iter().zip(&asked).zip(places);
    for (sent, ((mut sender, request), place)) in (1..).zip(each) {
        answer(
            &mut sender,
            spent,
            place.map(|it| render::key(request, &keys[it])),
        );
        if sent % ANSWERS_BETWEEN_PAUSES == 0 {
            turns::pause().await;
        }
    }
}

async fn respond(
    client: &Client,
    unread: &Unread,
    exchange: Exchange<'_>,
    mut body: Received,
    mut sender: SendResponse<Unsent>,
) {
    let go_ahead = body.go_ahead.clone();
    let response = {
        let mut responding = pin!(exchange.respond(&mut body));
        poll_fn(|cx| {
            if sender.poll_reset(cx).is_ready() {
                return Poll::Ready(None);
            }
            let response = responding.poll_unpin(cx);
            let is_wanted = |it: &Arc<AtomicBool>| it.swap(false, Relaxed);
            if response.is_pending() && go_ahead.as_ref().is_some_and(is_wanted) {
                let mut head = hyper::Response::new(());
                *head.status_mut() = StatusCode::CONTINUE;
                let _ = sender.send_informational(head);
            }
            response.map(Some)
        })
        .await
    };
    let Some(response) = response else { return };
    if let Ok(Some((stream, chunks))) = send(client, unread, &mut sender, response) {
        Box::pin(send_chunks(stream, chunks)).await;
    } else if !body.is_end_stream() {
        // Leaving now would reset the stream, and curl then drops the answer.
        let discard = async { while let Some(Ok(_)) = body.frame().await {} };
        let _ = Box::pin(timeout(DISCARD_PATIENCE, discard)).await;
    }
}

type Chunks = (SendStream<Unsent>, mpsc::Receiver<Bytes>);

/// Returns what is still to come, if the body is not whole.
fn send(
    client: &Client,
    unread: &Unread,
    sender: &mut SendResponse<Unsent>,
    response: Response,
) -> Result<Option<Chunks>, h2::Error> {
    let (mut head, body) = response.into_parts();
    head.headers
        .insert(DATE, http1::with_date(HeaderValue::clone));
    if let Body::Whole(bytes) = &body
        && head.status != StatusCode::NOT_MODIFIED
    {
        (head.headers.entry(CONTENT_LENGTH)).or_insert_with(|| bytes.len().into());
    }
    let head = hyper::Response::from_parts(head, ());
    let stream = sender.send_response(head, body.is_end_stream())?;
    match body {
        Body::Stream(chunks) => return Ok(Some((stream, chunks))),
        Body::Whole(bytes) if bytes.is_empty() => {}
        Body::Whole(bytes) => {
            let held = client.hold_unsent(bytes.len().min(crate::http::SMALL_ANSWER_BYTES));
            unread.send(stream, Unsent::new(bytes, held))?;
        }
    }
    Ok(None)
}

/// Takes a chunk only once the one before has left.
async fn send_chunks(
    mut stream: SendStream<Unsent>,
    mut chunks: mpsc::Receiver<Bytes>,
) -> Option<()> {
    loop {
        let chunk = tokio::select! {
            chunk = chunks.recv() => chunk,
            _ = poll_fn(|cx| stream.poll_reset(cx)) => return None,
        };
        stream.reserve_capacity(1);
        while chunk.is_some() && stream.capacity() == 0 {
            let opened = timeout(STALL_TIMEOUT, poll_fn(|cx| stream.poll_capacity(cx)));
            opened.await.ok()??.ok()?;
        }
        let (is_last, bytes) = (chunk.is_none(), chunk.unwrap_or_default());
        let sent = stream.send_data(Unsent::new(bytes, None), is_last);
        sent.ok().filter(|()| !is_last)?;
    }
}

impl Received {
    fn new(head: &Parts, stream: RecvStream) -> Self {
        let declared = head.headers.get(CONTENT_LENGTH);
        let expects = head.headers.get(EXPECT).map(HeaderValue::as_bytes);
        let expects = expects.filter(|it| it.eq_ignore_ascii_case(b"100-continue"));
        Self {
            go_ahead: expects.map(|_| Arc::default()),
            stream,
            declared: declared.and_then(|it| it.to_str().ok()?.parse().ok()),
            first: None,
        }
    }

    /// It wakes nobody: data arrives only while the connection is polled, which then looks again.
    fn has_begun(&mut self) -> bool {
        let data = self.poll_data(&mut Context::from_waker(Waker::noop()));
        data.map(|first| self.first = first).is_ready()
    }

    /// A derive's body, if it has all come in one frame.
    fn take_whole(&mut self) -> Option<Bytes> {
        let is_whole = |first: &mut Result<Bytes, _>| {
            matches!(first, Ok(body) if body.len() <= MAX_DERIVE_BODY_BYTES)
                && self.stream.is_end_stream()
        };
        self.first.take_if(is_whole)?.ok()
    }

    fn poll_data(&mut self, cx: &mut Context<'_>) -> Poll<Option<Result<Bytes, h2::Error>>> {
        let data = ready!(self.stream.poll_data(cx));
        if let Some(Ok(data)) = &data {
            let _ = self.stream.flow_control().release_capacity(data.len());
        }
        Poll::Ready(data)
    }
}

impl hyper::body::Body for Received {
    type Data = Bytes;
    type Error = h2::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, h2::Error>>> {
        if let Some(go_ahead) = self.go_ahead.take() {
            go_ahead.store(true, Relaxed);
        }
        let data = match self.first.take() {
            None => ready!(self.poll_data(cx)),
            first => first,
        };
        if let Some(Ok(data)) = &data {
            self.declared = (self.declared).map(|left| left.saturating_sub(data.len() as u64));
        }
        Poll::Ready(data.map(|data| data.map(Frame::data)))
    }

    fn is_end_stream(&self) -> bool {
        self.first.is_none() && self.stream.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.declared
            .map_or_else(SizeHint::default, SizeHint::with_exact)
    }
}
