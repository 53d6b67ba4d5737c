//! Plain clients over HTTP/2. One task serves a connection and all its streams, so the answers that a
//! round releases leave in one write.

use std::{
    future::poll_fn,
    pin::{Pin, pin},
    sync::Arc,
    task::{Context, Poll, ready},
    time::Duration,
};

use bytes::{Buf, Bytes};
use futures_util::{FutureExt as _, StreamExt as _, stream::FuturesUnordered};
use h2::{Reason, RecvStream, SendStream, server::SendResponse};
use http_body_util::BodyExt as _;
use hyper::{
    Request, StatusCode,
    body::{Body as _, Frame, SizeHint},
    header::{CONTENT_LENGTH, DATE, HeaderValue},
};
use kedge_api::{Body, Response, http1, listen};
use kedge_service::{Client, Held, Order};
use tokio::{sync::mpsc, time::timeout};

use crate::{http::Exchange, socket::STALL_TIMEOUT, tls::Stream};

pub const ALPN: &[u8] = b"h2";
const MAX_STREAMS: u32 = 256;
/// Input that a connection may have sent and nobody has yet read: four of the largest values.
const WINDOW_BYTES: u32 = 256 << 10;
/// How long the rest of a body is discarded after an early answer.
const DISCARD_PATIENCE: Duration = Duration::from_secs(5);

/// A request's body. Reading it opens the client's window.
struct Received {
    stream: RecvStream,
    declared: Option<u64>,
}

/// Part of an answer, which counts in its app's memory until it has been sent.
struct Unsent {
    bytes: Bytes,
    _held: Option<Held>,
}

pub async fn serve(stream: Box<Stream>, client: Arc<Client>) {
    let handshake = h2::server::Builder::new()
        .max_concurrent_streams(MAX_STREAMS)
        .max_header_list_size(listen::MAX_HEAD_BYTES as u32)
        .initial_connection_window_size(WINDOW_BYTES)
        .initial_window_size(WINDOW_BYTES)
        .handshake(stream);
    let Ok(mut connection) = handshake.await else {
        return;
    };
    let mut leave = pin!(client.ordered(Order::Leave).fuse());
    let mut streams = FuturesUnordered::new();
    poll_fn(|cx| {
        if leave.poll_unpin(cx).is_ready() {
            connection.graceful_shutdown();
        }
        while let Poll::Ready(Some(())) = streams.poll_next_unpin(cx) {}
        let waiting = streams.len();
        while let Poll::Ready(accepted) = connection.poll_accept(cx) {
            let Some(Ok((request, sender))) = accepted else {
                return Poll::Ready(());
            };
            streams.push(respond(&client, request, sender));
        }
        if streams.len() > waiting {
            while let Poll::Ready(Some(())) = streams.poll_next_unpin(cx) {}
        }
        Poll::Pending
    })
    .await;
}

fn respond(
    client: &Arc<Client>,
    request: Request<RecvStream>,
    mut sender: SendResponse<Unsent>,
) -> impl Future<Output = ()> {
    let (head, stream) = request.into_parts();
    let declared = (head.headers.get(CONTENT_LENGTH)).and_then(|it| it.to_str().ok()?.parse().ok());
    let (exchange, mut body) = (
        Exchange::new(client, Some(&head)),
        Received { stream, declared },
    );
    async move {
        // One derive costs less than looking for its caller would.
        let is_dear = !exchange.is_derive();
        let response = tokio::select! {
            biased;
            _ = poll_fn(|cx| sender.poll_reset(cx)), if is_dear => return,
            response = exchange.respond(&mut body) => response,
        };
        if let Ok(Some((stream, chunks))) = send(client, &mut sender, response) {
            Box::pin(send_chunks(stream, chunks)).await;
        } else if !body.is_end_stream() {
            // Leaving now would reset the stream, and curl then drops the answer.
            let discard = async { while let Some(Ok(_)) = body.frame().await {} };
            let _ = Box::pin(timeout(DISCARD_PATIENCE, discard)).await;
        }
    }
}

type Chunks = (SendStream<Unsent>, mpsc::Receiver<Bytes>);

/// Returns what is still to come, if the body is not whole.
fn send(
    client: &Client,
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
    let mut stream = sender.send_response(head, body.is_end_stream())?;
    match body {
        Body::Stream(chunks) => return Ok(Some((stream, chunks))),
        Body::Whole(bytes) if bytes.is_empty() => {}
        Body::Whole(bytes) => {
            let _held = client.hold_unsent(bytes.len().min(crate::http::SMALL_ANSWER_BYTES));
            // Without memory, only a client that lets an answer leave at once gets it.
            if _held.is_none() {
                stream.reserve_capacity(bytes.len());
            }
            match _held.is_some() || stream.capacity() >= bytes.len() {
                true => stream.send_data(Unsent { bytes, _held }, true)?,
                false => stream.send_reset(Reason::ENHANCE_YOUR_CALM),
            }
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
        let sent = stream.send_data(Unsent { bytes, _held: None }, is_last);
        sent.ok().filter(|()| !is_last)?;
    }
}

impl hyper::body::Body for Received {
    type Data = Bytes;
    type Error = h2::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, h2::Error>>> {
        let data = ready!(self.stream.poll_data(cx));
        if let Some(Ok(data)) = &data {
            let _ = self.stream.flow_control().release_capacity(data.len());
            self.declared = (self.declared).map(|left| left.saturating_sub(data.len() as u64));
        }
        Poll::Ready(data.map(|data| data.map(Frame::data)))
    }

    fn is_end_stream(&self) -> bool {
        self.stream.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.declared
            .map_or_else(SizeHint::default, SizeHint::with_exact)
    }
}

impl Buf for Unsent {
    fn remaining(&self) -> usize {
        self.bytes.len()
    }

    fn chunk(&self) -> &[u8] {
        &self.bytes
    }

    fn advance(&mut self, count: usize) {
        self.bytes.advance(count);
    }
}
