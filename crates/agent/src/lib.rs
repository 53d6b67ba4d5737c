//! The agent gives programs in any language the client library's leases, hedging and fail-over. It
//! serves Kedge's HTTP interface and Vault's KV v2 on a local socket, as one app.
//!
//! Start at [`serve`]. A request comes from the `listener`, shows its `token`, is parsed by `native` or
//! `vault`, and reaches the library through `backend`.

mod backend;
mod cache;
mod listener;
mod native;
mod token;
mod vault;

use std::{convert::Infallible, pin::pin, sync::Arc, time::Duration};

use hyper::{Method, Request, body::Incoming, service::service_fn};
use hyper_util::rt::TokioIo;
use kedge_api::{
    Response, listen,
    places::{Place, Places},
    render,
};
use kedge_client::Client;
pub use kedge_core::revise::COPIES_FOLDER as DELETED_FOLDER;
use rustix::process::{Resource, getrlimit};
use tokio::sync::watch;

use crate::{backend::Backend, listener::Stream, token::Token};
pub use crate::{backend::Caching, listener::Listener};

/// Each can hold a request's body in memory. Beyond it the oldest that has not shown the token goes,
/// and if all have, more wait in the kernel's backlog.
const MAX_CONNECTIONS: u64 = 4096;
/// Left for the connections to key nodes, and for the profile.
const OWN_FILES: u64 = 64;
/// By then every request in flight has its answer.
const DRAIN: Duration = Duration::from_secs(5);

/// Serves until `stop` ends, and then answers the requests in flight.
pub async fn serve(listener: Listener, client: Client, caching: Caching, stop: impl Future) {
    let (stopping, stopped) = watch::channel(false);
    let agent = Arc::new(Agent {
        backend: Backend::new(client, caching),
        token: listener.token(),
        stopped,
    });
    let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let mut places = Places::new(files.saturating_sub(OWN_FILES).clamp(1, MAX_CONNECTIONS) as u32);
    let accept = async {
        loop {
            let (stream, agent) = (listener.accept().await, agent.clone());
            let converse = |place| async move { agent.converse(stream, place).await };
            places.spawn(converse).await;
        }
    };
    let adopt = agent.backend.copies.adopt_all(&agent.backend);
    tokio::select! {
        _ = async { tokio::join!(accept, adopt) } => {}
        _ = stop => {}
    }
    drop(listener);
    stopping.send_replace(true);
    let _ = tokio::time::timeout(DRAIN, places.all_free()).await;
}

struct Agent {
    backend: Backend,
    token: Option<Token>,
    stopped: watch::Receiver<bool>,
}

impl Agent {
    async fn converse(&self, mut stream: Stream, place: Place) {
        {
            let service = service_fn(|request| async {
                Ok::<_, Infallible>(self.answer(request, &place).await)
            });
            let http = listen::http1(Some(listen::IDLE_TIMEOUT));
            let mut connection = pin!(http.serve_connection(TokioIo::new(&mut stream), service));
            let mut stopped = self.stopped.clone();
            tokio::select! {
                biased;
                _ = connection.as_mut() => {}
                _ = stopped.changed() => {
                    connection.as_mut().graceful_shutdown();
                    let _ = connection.await;
                    return;
                }
            }
        }
        listen::linger(stream).await;
    }

    async fn answer(&self, request: Request<Incoming>, place: &Place) -> Response {
        let (head, body) = request.into_parts();
        let admitted = (self.token.as_ref()).map_or(Ok(()), |token| token.admit(&head.headers));
        if admitted.is_ok() {
            place.keep();
        }
        let response = match (admitted, vault::is_meant(&head)) {
            (Ok(()), false) => native::answer(&self.backend, &head, body, &self.stopped).await,
            (Err(error), false) => render::error(&error),
            (Err(error), true) if !vault::is_public(&head) => vault::Failure::from(error).into(),
            (_, true) => vault::answer(&self.backend, &head, body).await,
        };
        match head.method {
            Method::HEAD => render::without_body(response),
            _ => response,
        }
    }
}
