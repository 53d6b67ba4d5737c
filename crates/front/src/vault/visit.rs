//! One connection to Vault's port, in HTTP/1.1, whoever has it.

use std::{net::IpAddr, pin::pin, sync::Arc};

use bytes::Bytes;
use hyper::{Method, http::request::Parts};
use kedge_api::{
    BodyReader, Connection, Response, count_elements,
    http1::{Head, Headers},
    listen::IDLE_TIMEOUT,
    render, trace,
};
use kedge_core::{
    error::Error,
    limits::DEADLINE,
    trace::{RequestId, Spent},
};
use kedge_service::{Client, Held, Ticket};
use parking_lot::Mutex;
use tokio::{
    sync::watch,
    time::{Instant, timeout},
};
use tokio_rustls::server::TlsStream;

use super::confirmed::{Confirmed, Shared};
use crate::socket::STALL_TIMEOUT;

/// A body as it waits for its confirm, as it is read, as fields, and as what they decode to.
const COPIES_OF_A_BODY: usize = 4;
/// What a batch's field or item becomes, as it is read, asked and answered.
const ELEMENT_BYTES: usize = 512;

pub struct Visit {
    connection: Connection<TlsStream<Confirmed>>,
    socket: Arc<Mutex<Shared>>,
    pub from: IpAddr,
    closing: watch::Receiver<bool>,
}

/// A request whose body has not been read.
pub struct Asked {
    pub head: Head,
    pub parts: Box<Parts>,
}

/// What a request's answer says of it.
pub struct Trace {
    id: Option<RequestId>,
    began: Instant,
    spent: Spent,
}

impl Asked {
    /// Gives this request's id to the records that `work` makes.
    pub async fn traced<T>(&self, work: impl Future<Output = T>) -> (T, Trace) {
        let (began, id) = (Instant::now(), self.head.id.clone());
        let (result, spent) = kedge_service::traced(vec![id.clone()], work).await;
        (result, Trace { id, began, spent })
    }
}

impl Trace {
    pub fn annotate(self, mut response: Response) -> Response {
        if let Some(id) = self.id {
            trace::annotate(&mut response, &id, self.spent, self.began.elapsed());
        }
        response
    }
}

impl Visit {
    pub fn new(
        stream: TlsStream<Confirmed>,
        from: IpAddr,
        closing: watch::Receiver<bool>,
    ) -> Box<Self> {
        Box::new(Self {
            socket: stream.get_ref().0.shared.clone(),
            connection: Connection::new(stream),
            from,
            closing,
        })
    }

    pub async fn next(&mut self) -> Option<Asked> {
        let close = pin!(async { _ = self.closing.wait_for(|it| *it).await });
        let head = timeout(
            IDLE_TIMEOUT,
            self.connection.next_head(Headers::OfAll, close),
        );
        let mut head = head.await.ok()?.ok()??;
        let parts = head.parts.take()?;
        Some(Asked { head, parts })
    }

    pub async fn short_body(&mut self, limit: usize) -> Result<Bytes, Error> {
        let body = BodyReader::new(&mut self.connection, limit)?;
        body.finish(Instant::now() + DEADLINE).await
    }

    /// In the memory of the client's app, which also pays for what it will become.
    pub async fn body(
        &mut self,
        limit: usize,
        client: &Client,
    ) -> Result<(Bytes, Vec<Held>), Error> {
        let (body, mut held) = (BodyReader::new(&mut self.connection, limit)?, Vec::new());
        let mut pay = |bytes| {
            held.push(client.hold(COPIES_OF_A_BODY * bytes)?);
            self.socket.lock().paid_bytes += bytes;
            Ok(())
        };
        pay(body.declared_bytes())?;
        let body = body.paid_by(pay).finish(Instant::now() + DEADLINE).await;
        self.socket.lock().paid_bytes = 0;
        let body = body?;
        if !body.is_empty() {
            held.push(client.hold(ELEMENT_BYTES * count_elements(&body)?)?);
        }
        Ok((body, held))
    }

    /// A confirm that began after all that has been read had arrived.
    pub fn take_ticket(&self) -> Option<Ticket> {
        self.socket.lock().ticket.take()
    }

    /// Returns whether another request may follow.
    pub async fn answer(&mut self, mut asked: Asked, response: Response, may_stay: bool) -> bool {
        let is_head = asked.parts.method == Method::HEAD;
        let response = if is_head {
            render::without_body(response)
        } else {
            response
        };
        asked.head.keeps_alive &= may_stay;
        let sent = timeout(
            STALL_TIMEOUT,
            self.connection.answer(&asked.head, response, is_head),
        );
        matches!(sent.await, Ok(Ok(true)))
    }

    pub async fn close(self) {
        // A caller that is slow to hang up must not hold up a drain.
        drop(self.closing);
        self.connection.close().await;
    }
}
