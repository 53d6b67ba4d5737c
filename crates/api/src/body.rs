//! Reading a request's body within a limit, and the body of a response.

use std::{
    convert::Infallible,
    future::poll_fn,
    pin::Pin,
    task::{Context, Poll, ready},
};

use bytes::Bytes;
use hyper::{
    HeaderMap,
    body::{Frame, Incoming, SizeHint},
    header::{CONTENT_ENCODING, TRANSFER_ENCODING},
};
use kedge_core::error::{Code, Error};
use tokio::{sync::mpsc, time::Instant};

use super::invalid;

pub type Response = hyper::Response<Body>;

pub enum Body {
    Whole(Bytes),
    /// Ends when its sender is dropped.
    Stream(mpsc::Receiver<Bytes>),
}

impl hyper::body::Body for Body {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        let chunk = match self.get_mut() {
            Self::Whole(bytes) => (!bytes.is_empty()).then(|| std::mem::take(bytes)),
            Self::Stream(chunks) => ready!(chunks.poll_recv(cx)),
        };
        Poll::Ready(chunk.map(|chunk| Ok(Frame::data(chunk))))
    }

    fn is_end_stream(&self) -> bool {
        matches!(self, Self::Whole(bytes) if bytes.is_empty())
    }

    fn size_hint(&self) -> SizeHint {
        match self {
            Self::Whole(bytes) => SizeHint::with_exact(bytes.len() as u64),
            Self::Stream(_) => SizeHint::default(),
        }
    }
}

pub struct BodyReader<B = Incoming, P = fn(usize) -> Result<(), Error>> {
    body: B,
    pay: P,
    paid_bytes: usize,
    limit: usize,
    read: Vec<u8>,
    ended: bool,
}

impl<B: hyper::body::Body<Data = Bytes> + Unpin> BodyReader<B> {
    /// Refuses a declared length over the limit, before any of the body is read.
    pub fn new(body: B, limit: usize) -> Result<Self, Error> {
        if body.size_hint().lower() > limit as u64 {
            return Err(too_large(limit));
        }
        Ok(Self {
            ended: body.is_end_stream(),
            pay: |_| Ok(()),
            paid_bytes: body.size_hint().exact().unwrap_or(0) as usize,
            body,
            limit,
            read: Vec::new(),
        })
    }

    /// Its length, or 0 if it comes without one.
    pub fn declared_bytes(&self) -> usize {
        self.paid_bytes
    }

    /// `pay` is asked for more bytes whenever the body outgrows those that were declared or paid for.
    pub fn paid_by<P: FnMut(usize) -> Result<(), Error>>(self, pay: P) -> BodyReader<B, P> {
        BodyReader {
            body: self.body,
            pay,
            paid_bytes: self.paid_bytes,
            limit: self.limit,
            read: self.read,
            ended: self.ended,
        }
    }
}

impl<B, P> BodyReader<B, P>
where
    B: hyper::body::Body<Data = Bytes> + Unpin,
    P: FnMut(usize) -> Result<(), Error>,
{
    /// The most memory that the body can take.
    pub fn most_bytes(&self) -> usize {
        let declared = self.body.size_hint().exact();
        declared.map_or(self.limit, |rest| self.read.len() + rest as usize)
    }

    /// Takes the bytes that came with the head, without waiting, and says if they are all.
    pub async fn take_arrived(&mut self) -> Result<bool, Error> {
        let taken = poll_fn(|cx| Poll::Ready(self.poll_end(cx))).await?;
        Ok(taken.is_ready())
    }

    pub async fn finish(mut self, deadline: Instant) -> Result<Bytes, Error> {
        if !self.take_arrived().await? {
            // Not 400, which a client that repeats a write would take for that write's outcome.
            let why = "the body did not arrive in time; this attempt changed nothing, so resend it";
            let late = |_| Error::new(Code::Unavailable, why);
            let end = tokio::time::timeout_at(deadline, poll_fn(|cx| self.poll_end(cx)));
            // Boxed, so that a request whose body came with its head carries no timer.
            Box::pin(end).await.map_err(late)??;
        }
        Ok(self.read.into())
    }

    fn poll_end(&mut self, cx: &mut Context<'_>) -> Poll<Result<(), Error>> {
        while !self.ended {
            let frame = ready!(Pin::new(&mut self.body).poll_frame(cx)).transpose();
            let frame = frame.map_err(|_| invalid("the body is malformed or was cut short"))?;
            self.ended = frame.is_none() || self.body.is_end_stream();
            if let Some(data) = frame.as_ref().and_then(Frame::data_ref) {
                let length = self.read.len() + data.len();
                if length > self.limit {
                    return Poll::Ready(Err(too_large(self.limit)));
                }
                if length > self.paid_bytes {
                    let room = self.limit.min(2 * length);
                    (self.pay)(room - self.paid_bytes)?;
                    self.paid_bytes = room;
                }
                self.read.extend_from_slice(data);
            }
        }
        Poll::Ready(Ok(()))
    }
}

/// Nothing is decompressed, so a compressed body would be stored, or parsed, as the wrong bytes.
pub fn check_coding(headers: &HeaderMap) -> Result<(), Error> {
    for (header, harmless) in [
        // Some HTTP libraries name the character set here.
        (CONTENT_ENCODING, &["identity", "utf-8"][..]),
        (TRANSFER_ENCODING, &["chunked"]),
    ] {
        let values = headers.get_all(&header).into_iter();
        let mut codings = values.flat_map(|value| value.as_bytes().split(|byte| *byte == b','));
        let is_plain = |it: &[u8]| {
            it.is_empty() || (harmless.iter()).any(|one| it.eq_ignore_ascii_case(one.as_bytes()))
        };
        if !codings.all(|coding| is_plain(coding.trim_ascii())) {
            let plain = harmless[0];
            return Err(invalid(format!(
                "a body is taken as it is, so {header} can only be `{plain}`; send it uncompressed"
            )));
        }
    }
    Ok(())
}

fn too_large(limit: usize) -> Error {
    let message = format!("this request's body is at most {limit} bytes; send a smaller one");
    Error::new(Code::TooLarge, message)
}
