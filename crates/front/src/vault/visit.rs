//! One connection to Vault's port, in HTTP/1.1, whoever has it.

use std::{net::IpAddr, pin::pin, sync::Arc};

use bytes::Bytes;
use hyper::{Method, http::request::Parts};
use kedge_api::{
    BodyReader, Connection, Response,
    http1::{Head, Headers},
    listen::IDLE_TIMEOUT,
    render,
};
use kedge_core::{error::Error, limits::DEADLINE};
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

    /// In the memory of the client's app.
    pub async fn body(&mut self, limit: usize, client: &Client) -> Result<(Bytes, Held), Error> {
        let body = BodyReader::new(&mut self.connection, limit)?;
        let held = client.hold(COPIES_OF_A_BODY * body.most_bytes())?;
        self.socket.lock().paid_bytes = body.most_bytes();
        let body = body.finish(Instant::now() + DEADLINE).await;
        self.socket.lock().paid_bytes = 0;
        Ok((body?, held))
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
