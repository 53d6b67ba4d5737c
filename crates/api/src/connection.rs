//! A server's end of an HTTP/1.1 connection: one request at a time, each answered with one write.

use std::{
    future::poll_fn,
    io,
    pin::Pin,
    task::{Context, Poll, ready},
    time::Duration,
};

use bytes::{Buf as _, Bytes, BytesMut};
use hyper::{
    StatusCode,
    body::{Frame, SizeHint},
};
use tokio::io::{AsyncBufRead, AsyncWrite, AsyncWriteExt as _};

use crate::{
    Body, Response,
    http1::{self, Framing, Head, Headers},
    listen, render,
};

/// What a connection keeps of its input buffer between requests.
const IDLE_BUFFER_BYTES: usize = 2 << 10;
const ANSWER_BUFFER_BYTES: usize = 512;
/// Longer than the gap between a watch's heartbeats.
const PROBE_PAUSE: Duration = Duration::from_millis(1500);
const CLOSE: &str = "connection: close\r\n";

/// As a [`hyper::body::Body`], it is the body of the request in progress.
pub struct Connection<S> {
    stream: S,
    input: BytesMut,
    body: Framing,
    /// What is unsent of the go-ahead for which the client waits.
    go_ahead: &'static [u8],
}

impl<S: AsyncBufRead + AsyncWrite + Unpin> Connection<S> {
    pub fn new(stream: S) -> Self {
        Self {
            stream,
            input: BytesMut::new(),
            body: Framing::Length(0),
            go_ahead: &[],
        }
    }

    /// `None` if no request follows, or `close` ends before one has begun.
    pub async fn next_head(
        &mut self,
        headers: Headers,
        mut close: Pin<&mut impl Future>,
    ) -> io::Result<Option<Head>> {
        loop {
            let head = match self.input.is_empty() {
                true => Ok(None),
                false => Head::take(&mut self.input, headers),
            };
            match head {
                Ok(Some(head)) => {
                    self.body = head.body;
                    self.go_ahead = if head.expects_continue {
                        http1::CONTINUE
                    } else {
                        &[]
                    };
                    return Ok(Some(head));
                }
                Ok(None) => {
                    let more = |cx: &mut Context<'_>| match self.poll_more(cx) {
                        Poll::Pending if self.input.is_empty() => {
                            close.as_mut().poll(cx).map(|_| Ok(false))
                        }
                        more => more,
                    };
                    if !poll_fn(more).await? {
                        return Ok(None);
                    }
                }
                Err(status) => {
                    let response =
                        render::with_status(status, Response::new(Body::Whole(Bytes::new())));
                    Box::pin(self.send(response, false, CLOSE)).await?;
                    return Ok(None);
                }
            }
        }
    }

    /// Returns whether another request may follow. `is_head` says that the method was `HEAD`.
    pub async fn answer(
        &mut self,
        head: &Head,
        response: Response,
        is_head: bool,
    ) -> io::Result<bool> {
        // Where the next request starts is known only if the rest of this one is here.
        while let Ok(Some(_)) = self.body.take(&mut self.input) {}
        let is_unframed = head.is_1_0 && matches!(response.body(), Body::Stream(_));
        let keeps_alive = head.keeps_alive && self.body.is_over() && !is_unframed;
        let connection = match (keeps_alive, head.is_1_0) {
            (false, _) => CLOSE,
            (true, true) => "connection: keep-alive\r\n",
            (true, false) => "",
        };
        match response.body() {
            Body::Whole(_) => self.send(response, is_head, connection).await?,
            Body::Stream(_) => Box::pin(self.stream(response, !is_unframed, connection)).await?,
        }
        if self.input.is_empty() && self.input.try_reclaim(IDLE_BUFFER_BYTES) {
            self.input = BytesMut::new();
        }
        Ok(keeps_alive)
    }

    /// Whether the next request has begun to arrive.
    pub fn has_input(&self) -> bool {
        !self.input.is_empty()
    }

    pub async fn close(self) {
        Box::pin(listen::linger(self.stream)).await;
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
            let has_length = !is_head
                && !matches!(
                    head.status,
                    StatusCode::NOT_MODIFIED | StatusCode::NO_CONTENT
                );
            if !has_length {
                body.clear();
            }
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
            let chunk = tokio::select! {
                biased;
                chunk = chunks.recv() => chunk,
                probe = self.probe() => Some(probe?),
            };
            match chunk {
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

    /// A caller that has hung up looks like one that has only finished sending, and only a write
    /// tells them apart. So a silent stream sends such a caller comments.
    async fn probe(&mut self) -> io::Result<Bytes> {
        if self.input.is_empty() {
            poll_fn(|cx| self.poll_more(cx)).await?;
        }
        tokio::time::sleep(PROBE_PAUSE).await;
        Ok(Bytes::from_static(b":\n\n"))
    }

    /// Adds one buffer of the stream at most to the input. False at its end.
    fn poll_more(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<bool>> {
        let arrived = ready!(Pin::new(&mut self.stream).poll_fill_buf(cx))?;
        let count = arrived.len();
        self.input.extend_from_slice(arrived);
        Pin::new(&mut self.stream).consume(count);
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

impl<S: AsyncBufRead + AsyncWrite + Unpin> hyper::body::Body for Connection<S> {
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

#[cfg(test)]
mod tests {
    use tokio::{
        io::{AsyncReadExt as _, BufReader, duplex},
        sync::mpsc,
    };

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_silent_watch_outlasts_its_callers_last_byte_and_ends_when_the_caller_goes() {
        let (mut caller, ours) = duplex(4096);
        let (events, stream) = mpsc::channel(1);
        let serving = tokio::spawn(async move {
            let mut connection = Connection::new(BufReader::new(ours));
            let never = std::pin::pin!(std::future::pending::<()>());
            let head = connection.next_head(Headers::OfAll, never).await?.unwrap();
            (connection.answer(&head, render::event_stream(stream), false)).await
        });
        caller.write_all(b"GET / HTTP/1.0\r\n\r\n").await.unwrap();
        caller.shutdown().await.unwrap();
        tokio::time::sleep(3 * PROBE_PAUSE).await;
        events.send("data: 1\n\n".into()).await.unwrap();
        let mut heard = Vec::new();
        while !heard.ends_with(b"data: 1\n\n") {
            assert!(caller.read_buf(&mut heard).await.unwrap() > 0);
        }
        assert!(
            String::from_utf8(heard)
                .unwrap()
                .contains("x-accel-buffering: no")
        );
        drop(caller);
        let ended = tokio::time::timeout(2 * PROBE_PAUSE, serving).await;
        assert!(ended.unwrap().unwrap().is_err() && events.is_closed());
    }
}
