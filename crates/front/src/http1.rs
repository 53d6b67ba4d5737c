//! Plain clients over HTTP/1.1: one request at a time, each answered with one write.

use std::{
    io,
    pin::{Pin, pin},
    sync::Arc,
    task::{Context, Poll, ready},
};

use bytes::{Buf as _, Bytes, BytesMut};
use hyper::{
    StatusCode,
    body::{Frame, SizeHint},
};
use kedge_api::{
    Body, Response,
    http1::{self, Framing, Head},
    listen, render,
};
use kedge_service::{Client, Order, turns};
use tokio::io::{AsyncBufRead as _, AsyncWrite as _, AsyncWriteExt as _};

use crate::{http::Exchange, tls::Stream};

pub const ALPN: &[u8] = b"http/1.1";
/// What a connection keeps of its input buffer between requests.
const IDLE_BUFFER_BYTES: usize = 2 << 10;
const ANSWER_BUFFER_BYTES: usize = 512;
const CLOSE: &str = "connection: close\r\n";

/// As a [`hyper::body::Body`], it is the body of the request in progress.
struct Connection {
    stream: Box<Stream>,
    input: BytesMut,
    body: Framing,
    /// What is unsent of the go-ahead for which the client waits.
    go_ahead: &'static [u8],
}

pub async fn serve(stream: Box<Stream>, client: Arc<Client>) {
    let mut connection = Connection {
        stream,
        input: BytesMut::new(),
        body: Framing::Length(0),
        go_ahead: &[],
    };
    if connection.run(&client).await.is_ok() {
        Box::pin(listen::linger(connection.stream)).await;
    }
}

impl Connection {
    async fn run(&mut self, client: &Arc<Client>) -> io::Result<()> {
        // Closing an idle connection could cross a request, so until the end a drain only marks answers.
        let mut close = pin!(client.ordered(Order::Close));
        loop {
            let head = match self.input.is_empty() {
                true => Ok(None),
                false => Head::take(&mut self.input),
            };
            let keeps_alive = match head {
                Ok(Some(head)) => self.exchange(client, head).await?,
                Ok(None) => {
                    let more = |cx: &mut Context<'_>| match self.poll_more(cx) {
                        Poll::Pending if self.input.is_empty() => {
                            close.as_mut().poll(cx).map(|()| Ok(false))
                        }
                        more => more,
                    };
                    std::future::poll_fn(more).await?
                }
                Err(status) => {
                    let response =
                        render::with_status(status, Response::new(Body::Whole(Bytes::new())));
                    Box::pin(self.send(response, false, CLOSE)).await?;
                    false
                }
            };
            if !keeps_alive {
                return Ok(());
            }
        }
    }

    /// Returns whether another request may follow.
    async fn exchange(&mut self, client: &Arc<Client>, mut head: Head) -> io::Result<bool> {
        let exchange = Exchange::new(client, head.parts.take().as_deref());
        let is_head = exchange.is_head;
        self.body = head.body;
        self.go_ahead = if head.expects_continue {
            http1::CONTINUE
        } else {
            &[]
        };
        let response = exchange.respond(self).await;
        // Where the next request starts is known only if the rest of this one is here.
        while let Ok(Some(_)) = self.body.take(&mut self.input) {}
        let is_unframed = head.is_1_0 && matches!(response.body(), Body::Stream(_));
        let keeps_alive = head.keeps_alive
            && self.body.is_over()
            && !is_unframed
            && !client.lane.service.is_draining();
        let connection = match (keeps_alive, head.is_1_0) {
            (false, _) => CLOSE,
            (true, true) => "connection: keep-alive\r\n",
            (true, false) => "",
        };
        match response.body() {
            Body::Whole(_) => self.send(response, is_head, connection).await?,
            Body::Stream(_) => Box::pin(self.stream(response, !is_unframed, connection)).await?,
        }
        if !self.input.is_empty() {
            turns::pause().await;
        } else if self.input.try_reclaim(IDLE_BUFFER_BYTES) {
            self.input = BytesMut::new();
        }
        Ok(keeps_alive)
    }

    async fn send(
        &mut self,
        response: Response,
        is_head: bool,
        connection: &str,
    ) -> io::Result<()> {
        let (out, body) = {
            let (head, Body::Whole(mut body)) = response.into_parts() else {
                return Ok(());
            };
            let has_length = !is_head && head.status != StatusCode::NOT_MODIFIED;
            let mut out = Vec::with_capacity(ANSWER_BUFFER_BYTES);
            http1::push_head(
                &mut out,
                &head,
                has_length.then_some(body.len()),
                &[connection],
            );
            if body.len() <= out.capacity() - out.len() {
                out.extend_from_slice(&std::mem::take(&mut body));
            }
            (out, body)
        };
        match body.is_empty() {
            true => self.stream.write_all(&out).await?,
            false => {
                self.stream
                    .write_all_buf(&mut (&out[..]).chain(body))
                    .await?
            }
        }
        self.stream.flush().await
    }

    async fn stream(
        &mut self,
        response: Response,
        is_chunked: bool,
        connection: &str,
    ) -> io::Result<()> {
        let (head, Body::Stream(mut chunks)) = response.into_parts() else {
            return Ok(());
        };
        let mut out = Vec::new();
        let coding = if is_chunked {
            "transfer-encoding: chunked\r\n"
        } else {
            ""
        };
        http1::push_head(&mut out, &head, None, &[connection, coding]);
        loop {
            self.stream.write_all(&std::mem::take(&mut out)).await?;
            self.stream.flush().await?;
            match chunks.recv().await {
                Some(chunk) if is_chunked => http1::push_chunk(&mut out, &chunk),
                Some(chunk) => out = chunk.into(),
                None => break,
            }
        }
        if is_chunked {
            self.stream.write_all(http1::LAST_CHUNK).await?;
        }
        self.stream.flush().await
    }

    /// Adds one TLS record at most to the input. False at its end.
    fn poll_more(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<bool>> {
        let arrived = ready!(Pin::new(&mut *self.stream).poll_fill_buf(cx))?;
        let count = arrived.len();
        self.input.extend_from_slice(arrived);
        Pin::new(&mut *self.stream).consume(count);
        Poll::Ready(Ok(count > 0))
    }

    fn poll_body(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<Option<Bytes>>> {
        loop {
            let bytes = self.body.take(&mut self.input);
            let bytes = bytes.map_err(|_| io::ErrorKind::InvalidData)?;
            if bytes.is_some() || self.body.is_over() {
                return Poll::Ready(Ok(bytes));
            }
            while !self.go_ahead.is_empty() {
                let sent = ready!(Pin::new(&mut self.stream).poll_write(cx, self.go_ahead))?;
                self.go_ahead = &self.go_ahead[sent..];
            }
            ready!(Pin::new(&mut self.stream).poll_flush(cx))?;
            if !ready!(self.poll_more(cx))? {
                return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into()));
            }
        }
    }
}

impl hyper::body::Body for Connection {
    type Data = Bytes;
    type Error = io::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<io::Result<Frame<Bytes>>>> {
        (self.poll_body(cx)).map(|bytes| Some(bytes.transpose()?.map(Frame::data)))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_over()
    }

    fn size_hint(&self) -> SizeHint {
        match self.body {
            Framing::Length(left) => SizeHint::with_exact(left),
            _ => SizeHint::default(),
        }
    }
}
