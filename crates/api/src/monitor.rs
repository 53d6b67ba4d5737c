//! The plain port of any Kedge server: `/healthz`, `/readyz`, `/metrics` and the server's own pages.
//!
//! It asks for no credential, so nothing on it may show a secret's name, a value or a key.

use std::{collections::BTreeMap, convert::Infallible, pin::Pin, sync::Arc, time::Duration};

use hyper::{Method, Request, StatusCode, body::Incoming, service::service_fn};
use hyper_util::rt::TokioIo;
use prometheus_client::{encoding::text, registry::Registry};
use tokio::{net::TcpListener, time::timeout};

use crate::{Rejection, Response, listen, places::Places, render};

/// Far more than probes and scrapers need, and few enough to leave files for clients. Beyond it
/// the oldest goes, or silent connections could make a load balancer drop every node.
const MAX_CONNECTIONS: u32 = 128;
/// Each connection answers one request, so a silent one holds its place no longer than this.
const CONNECTION_LIFETIME: Duration = Duration::from_secs(5);
const READYZ: &str = "/readyz";
/// HAProxy takes 404 from a check to mean "no new connections, but let the present ones finish".
const STOPPING_AS_404: &str = "stopping=404";
const TEXT: &str = "text/plain; charset=utf-8";
const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

type Handler = Box<dyn Fn() -> Response + Send + Sync>;
type Check = Pin<Box<dyn Future<Output = Result<(), String>> + Send>>;

pub struct Monitor {
    routes: BTreeMap<&'static str, Handler>,
    before_ready: Vec<Box<dyn Fn() -> Check + Send + Sync>>,
    is_draining: Box<dyn Fn() -> bool + Send + Sync>,
}

impl Monitor {
    /// `ready` says why the server refuses work, if it does. No handler may block.
    pub fn new(
        metrics: Registry,
        ready: impl Fn() -> Result<(), String> + Send + Sync + 'static,
    ) -> Self {
        let readyz = move || verdict("ready", ready());
        let encode = move || {
            let mut page = String::new();
            text::encode(&mut page, &metrics).expect("a string takes any text");
            page
        };
        let mut routes = BTreeMap::new();
        routes.insert(READYZ, Box::new(readyz) as Handler);
        Self {
            routes,
            before_ready: Vec::new(),
            is_draining: Box::new(|| false),
        }
        .page("/healthz", TEXT, || "ok\n".into())
        .page("/metrics", OPEN_METRICS, encode)
    }

    /// Each request for `/readyz` first runs `check`, after any that were added before, and fails with it.
    pub fn ready_after<F>(mut self, check: impl Fn() -> F + Send + Sync + 'static) -> Self
    where
        F: Future<Output = Result<(), String>> + Send + 'static,
    {
        self.before_ready.push(Box::new(move || Box::pin(check())));
        self
    }

    /// `ok` says why the server will never work again, if it will not.
    pub fn healthy_while(
        mut self,
        ok: impl Fn() -> Result<(), String> + Send + Sync + 'static,
    ) -> Self {
        self.routes
            .insert("/healthz", Box::new(move || verdict("ok", ok())));
        self
    }

    /// Adds `/servingz`, for a server that can take clients before it is ready. `ok` says why it takes none.
    pub fn serving_while(
        mut self,
        ok: impl Fn() -> Result<(), String> + Send + Sync + 'static,
    ) -> Self {
        self.routes
            .insert("/servingz", Box::new(move || verdict("serving", ok())));
        self
    }

    /// While `is_draining`, a probe with the query `stopping=404` gets that status.
    pub fn draining_while(
        mut self,
        is_draining: impl Fn() -> bool + Send + Sync + 'static,
    ) -> Self {
        self.is_draining = Box::new(is_draining);
        self
    }

    pub fn page(
        mut self,
        path: &'static str,
        content_type: &'static str,
        body: impl Fn() -> String + Send + Sync + 'static,
    ) -> Self {
        let handler = move || render::whole(content_type, body());
        self.routes.insert(path, Box::new(handler));
        self
    }

    /// Serves until the future is dropped.
    pub async fn serve(self, listener: TcpListener) {
        let monitor = Arc::new(self);
        let mut places = Places::new(MAX_CONNECTIONS);
        loop {
            let stream = TokioIo::new(listen::accept(&listener).await);
            let monitor = monitor.clone();
            let answer = move |request| {
                let monitor = monitor.clone();
                async move { Ok::<_, Infallible>(monitor.answer(request).await) }
            };
            let connection = listen::http1(None)
                .keep_alive(false)
                .serve_connection(stream, service_fn(answer));
            let converse = |place| async move {
                let _ = timeout(CONNECTION_LIFETIME, connection).await;
                drop(place);
            };
            places.spawn(converse).await;
        }
    }

    async fn answer(&self, request: Request<Incoming>) -> Response {
        let wants_404 = request.uri().query() == Some(STOPPING_AS_404);
        let response = self.route(request).await;
        match wants_404 && (self.is_draining)() {
            true => render::with_status(StatusCode::NOT_FOUND, response),
            false => response,
        }
    }

    async fn route(&self, request: Request<Incoming>) -> Response {
        if request.uri().path() == READYZ {
            for check in &self.before_ready {
                if let Err(why) = check().await {
                    return verdict("ready", Err(why));
                }
            }
        }
        match (self.routes.get(request.uri().path()), request.method()) {
            // HAProxy's checks ask with OPTIONS, unless they are told otherwise.
            (Some(handler), &Method::GET | &Method::HEAD | &Method::OPTIONS) => handler(),
            (Some(_), _) => render::rejection(&Rejection::Method("GET, HEAD, OPTIONS")),
            (None, _) => {
                let paths: Vec<_> = self.routes.keys().copied().collect();
                let hint = format!("no such page; try {}\n", paths.join(", "));
                render::with_status(StatusCode::NOT_FOUND, render::whole(TEXT, hint))
            }
        }
    }
}

fn verdict(word: &str, result: Result<(), String>) -> Response {
    match result {
        Ok(()) => render::whole(TEXT, format!("{word}\n")),
        Err(why) => render::with_status(
            StatusCode::SERVICE_UNAVAILABLE,
            render::whole(TEXT, format!("not {word}: {why}\n")),
        ),
    }
}

#[cfg(test)]
mod tests {
    use prometheus_client::metrics::counter::Counter;
    use tokio::{
        io::{AsyncReadExt as _, AsyncWriteExt as _},
        net::TcpStream,
    };

    use super::*;

    #[tokio::test]
    async fn a_server_that_refuses_is_alive_but_not_ready() {
        let mut metrics = Registry::with_prefix("kedge");
        metrics.register("boots", "Boots", Counter::<u64>::default());
        let monitor = Monitor::new(metrics, || Err("no quorum".into()));
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        tokio::spawn(monitor.page("/map", TEXT, || "here".into()).serve(listener));

        for (path, status, body) in [
            ("/healthz", 200, "ok"),
            ("/readyz", 503, "no quorum"),
            ("/metrics", 200, "kedge_boots_total 0"),
            ("/map", 200, "here"),
            ("/other", 404, "/healthz, /map"),
        ] {
            let mut stream = TcpStream::connect(address).await.unwrap();
            let request = format!("GET {path} HTTP/1.1\r\nHost: kedge\r\n\r\n");
            stream.write_all(request.as_bytes()).await.unwrap();
            let mut answer = String::new();
            stream.read_to_string(&mut answer).await.unwrap();
            assert!(
                answer.starts_with(&format!("HTTP/1.1 {status}")),
                "{answer}"
            );
            assert!(answer.contains(body), "{answer}");
        }
    }

    #[tokio::test]
    async fn a_probe_does_not_wait_for_silent_connections_to_time_out() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        tokio::spawn(Monitor::new(Registry::default(), || Ok(())).serve(listener));
        let request = b"GET /readyz HTTP/1.1\r\nHost: kedge\r\n\r\n";
        let mut streams = Vec::new();
        for _ in 0..=MAX_CONNECTIONS {
            streams.push(TcpStream::connect(address).await.unwrap());
        }
        // Had the newest waited for a time-out, the second would have run out with the first.
        for index in [MAX_CONNECTIONS as usize, 1] {
            streams[index].write_all(request).await.unwrap();
            let mut answer = String::new();
            streams[index].read_to_string(&mut answer).await.unwrap();
            assert!(answer.ends_with("ready\n"), "{index}: {answer}");
        }
        assert_eq!(streams[0].read(&mut [0]).await.unwrap(), 0);
    }
}
