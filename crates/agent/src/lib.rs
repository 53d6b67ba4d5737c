//! The agent gives programs in any language the client library's leases, hedging and fail-over. It
//! serves Kedge's HTTP interface, Vault's, AWS's and Kubernetes' KMS on local sockets, as one app.
//!
//! Start at [`serve`]. A request comes from the `listener`, shows its `token`, is parsed by `native`,
//! `vault`, `aws` or `kubernetes`, and reaches the library through `backend`.

mod answers;
pub mod aws;
mod backend;
mod cache;
#[doc(hidden)]
pub mod doubts;
mod duties;
mod editing;
mod folders;
mod guesses;
pub mod kubernetes;
mod listener;
mod local;
mod native;
mod reach;
mod repeats;
mod socket;
mod socket_file;
mod telling;
mod token;
mod vault;
mod volume;

use std::{
    io,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use futures_util::{StreamExt as _, stream};
use hyper::{Method, http::request::Parts};
use kedge_api::{
    Connection, Response,
    http1::Headers,
    listen,
    places::{Place, Places},
    render, stamp, trace,
};
use kedge_client::Client;
pub use kedge_core::mounts::{Mount, Mounts};
use kedge_vault::labels;
pub use kedge_vault::{asn1, document};
use rustix::process::{Resource, getrlimit};
use tokio::{io::BufReader, sync::watch};

use crate::{backend::Backend, listener::Protocol, repeats::Repeats, socket::Stream, token::Token};
pub use crate::{
    backend::Caching, duties::Duties, folders::Rendering, listener::Listener, repeats::CallsFile,
};
use listener::Caller;

/// Each can hold a request's body in memory. Beyond it a silent or an idle one goes,
/// and if there is none, more wait in the kernel's backlog.
const MAX_CONNECTIONS: u64 = 4096;
/// Left for the connections to key nodes, and for the profile.
const OWN_FILES: u64 = 64;
/// For a request's body and several steps of 5 s. Kubernetes kills after 30 s.
const DRAIN: Duration = Duration::from_secs(25);

const READ_BYTES: usize = 4 << 10;

/// Serves until `stop` ends, and then answers the requests in flight.
pub async fn serve(
    mut listeners: Vec<Listener>,
    client: Client,
    caching: Caching,
    mounts: Mounts,
    calls: Option<CallsFile>,
    stop: impl Future,
) {
    let (stopping, stopped) = watch::channel(false);
    let usual = listeners.iter().rev().find_map(Listener::file_for_calls);
    let repeats = Repeats::new(&client, calls.or(usual.map(CallsFile::with_spare)));
    let agent = Arc::new(Agent {
        backend: Backend::new(client, caching, repeats, stopped.clone()),
        mounts,
        stopped,
    });
    let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let most = files.saturating_sub(OWN_FILES).clamp(1, MAX_CONNECTIONS) as u32;
    let mut places = Places::new(most);
    let accept = async {
        let callers = listeners.iter_mut().map(|listener| {
            let protocol = Arc::new(listener.protocol());
            let streams = stream::unfold(listener, |it| async { Some((it.accept().await, it)) });
            Box::pin(stream::repeat(protocol).zip(streams))
        });
        let mut callers = stream::select_all(callers);
        while let Some((protocol, stream)) = callers.next().await {
            let agent = agent.clone();
            let converse = |place| async move { agent.converse(&protocol, stream, place).await };
            reach::await_place(places.spawn(converse), most).await;
            reach::count_closed(places.take_closed(), most);
        }
    };
    tokio::select! {
        _ = accept => {}
        _ = stop => {}
    }
    drop(listeners);
    stopping.send_replace(true);
    let _ = tokio::time::timeout(DRAIN, places.all_free()).await;
    agent.backend.repeats.hand_on().await;
}

struct Agent {
    backend: Backend,
    mounts: Mounts,
    stopped: watch::Receiver<bool>,
}

impl Agent {
    async fn until_stopped(&self) {
        drop(self.stopped.clone().wait_for(|it| *it).await);
    }

    async fn converse(&self, protocol: &Protocol, stream: Stream, place: Place) {
        let token = match protocol {
            Protocol::Http(token) => token.as_ref(),
            Protocol::Kubernetes(key) => {
                place.keep();
                let calls =
                    kubernetes::converse(&self.backend.client, key, stream, self.until_stopped());
                return drop(Box::pin(calls).await);
            }
        };
        let mut connection = Connection::new(BufReader::with_capacity(READ_BYTES, stream.clone()));
        let steps = AtomicU64::new(0);
        tokio::select! {
            biased;
            ended = self.run((&mut connection, &stream), token, &place, &steps) => if ended.is_err() { return },
            () = idle(&steps) => {}
        }
        connection.close().await;
    }

    /// `steps` counts the starts and the ends of requests.
    async fn run(
        &self,
        (caller, stream): (&mut Caller, &Stream),
        token: Option<&Token>,
        place: &Place,
        steps: &AtomicU64,
    ) -> io::Result<()> {
        let mut stop = pin!(self.until_stopped());
        let headers = match token {
            Some(_) => Headers::OfAll,
            None => Headers::NotOfDerives,
        };
        while let Some(mut head) = caller.next_head(headers, stop.as_mut()).await? {
            steps.fetch_add(1, Relaxed);
            let (began, parts) = (Instant::now(), head.parts.take());
            let is_derive = parts
                .as_ref()
                .is_none_or(|it| it.uri.path().starts_with("/v1/derive"));
            let is_head = parts.as_ref().is_some_and(|it| it.method == Method::HEAD);
            let mut call = None;
            let mut response = match parts {
                Some(parts) => {
                    let backend = self.backend.for_request(&parts, head.id.clone(), stream);
                    call.clone_from(&backend.call);
                    Box::pin(self.answer(&parts, backend, caller, token, place)).await
                }
                None => {
                    place.keep();
                    let answer = native::derive(&self.backend, caller).await;
                    answer.unwrap_or_else(|error| render::error(&error))
                }
            };
            if let Some(id) = &head.id {
                trace::annotate(&mut response, id, Default::default(), began.elapsed());
            }
            answers::count(response.status().as_u16(), is_derive, began);
            head.keeps_alive &= !*self.stopped.borrow();
            let wrote = call
                .map(|(id, writes)| (id, writes.load(Relaxed)))
                .filter(|it| it.1 > 0);
            let is_told = wrote.is_some() && response.status() != 504 && stream.is_open();
            let goes_on = caller.answer(&head, response, is_head).await;
            if let Some((id, writes)) = wrote {
                Box::pin(
                    self.backend
                        .repeats
                        .end(id, writes, is_told && goes_on.is_ok()),
                )
                .await;
            }
            if !goes_on? {
                break;
            }
            steps.fetch_add(1, Relaxed);
            place.rest();
        }
        Ok(())
    }

    async fn answer(
        &self,
        head: &Parts,
        backend: Backend,
        body: &mut Caller,
        token: Option<&Token>,
        place: &Place,
    ) -> Response {
        if aws::is_meant(head) {
            return Box::pin(aws::answer(&backend, token, head, body, place)).await;
        }
        let admitted = token.map_or(Ok(None), |token| token.admit(&head.headers));
        if admitted.is_ok() {
            place.keep();
        }
        // As at a node, a derive's date is not read, since it decides nothing.
        let date_ms = match head.uri.path() {
            "/v1/derive" => Ok(None),
            _ => stamp::date_ms(&head.headers),
        };
        let backend = backend.dated(date_ms.clone().unwrap_or_default());
        let admitted = admitted.and_then(|end_s| date_ms.map(|_| end_s));
        let response = match (admitted, vault::is_meant(head, &self.mounts)) {
            _ if vault::is_login(head) => Box::pin(vault::log_in(token, head, body)).await,
            (Ok(end_s), false) => {
                let response = native::answer(&backend, head, body, (&self.stopped, end_s)).await;
                (backend.client.only_app().into_iter()).fold(response, render::of_app)
            }
            (Err(error), false) => render::error(&error),
            (Err(error), true) if !vault::is_public(head) => vault::Failure::from(error).into(),
            (_, true) => Box::pin(vault::answer(&backend, &self.mounts, token, head, body)).await,
        };
        match head.method {
            Method::HEAD => render::without_body(response),
            _ => response,
        }
    }
}

/// Ends once a connection has had no request for the idle time. A timer for each request would cost more.
async fn idle(steps: &AtomicU64) {
    const LOOKS: u32 = 15;
    let (mut seen, mut quiet) = (0, 0);
    while quiet < LOOKS {
        tokio::time::sleep(listen::IDLE_TIMEOUT / LOOKS).await;
        let now = steps.load(Relaxed);
        let is_quiet = std::mem::replace(&mut seen, now) == now && now.is_multiple_of(2);
        quiet = if is_quiet { quiet + 1 } else { 0 };
    }
}
