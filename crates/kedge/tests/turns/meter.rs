//! How much CPU time a server's thread spends while a question that it could answer at once waits for it.
//!
//! A busy machine can only lower that: the thread's clock stands while it has no core, and a reading counts only
//! if the answer had not come after it. The servers need nothing for this, so it also measures earlier releases.

use std::{
    fs,
    path::{Path, PathBuf},
    pin::pin,
    sync::{Arc, Mutex},
    thread,
    time::Duration,
};

use anyhow::{Result, ensure};
use futures_util::FutureExt;
use kedge_core::trust::TrustRoot;
use kedge_net::{Badge, BootKey, Connection, Endpoint};
use kedge_server::files::Stored;
use rustls::{ClientConfig, pki_types::ServerName};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::{sleep, timeout},
};
use tokio_rustls::TlsConnector;

use crate::{
    common::{Cluster, Server},
    http::plain::tls_config,
};

const PAUSE: Duration = Duration::from_millis(1);

/// It stops when it is dropped.
pub struct Meter {
    pub name: String,
    longest: Arc<Mutex<Option<Duration>>>,
}

enum Question {
    /// A link's ping, which the protocol's thread answers.
    Ping(Endpoint),
    /// For a path that does not exist.
    Http(Arc<ClientConfig>),
}

impl Meter {
    /// For its protocol's thread, and for a key node's only client thread.
    pub fn all_of(cluster: &Cluster, server: &Server) -> Vec<Self> {
        let folder = server.data.parent().unwrap();
        let config = fs::read_to_string(folder.join("server.toml")).unwrap();
        let config: toml::Table = config.parse().unwrap();
        let text = |value: &toml::Value| value.as_str().unwrap().to_owned();
        let root = TrustRoot::read(&folder.join(text(&config["trust_root"]))).unwrap();
        let (key, name) = (BootKey::generate(), folder.file_name().unwrap().display());
        let ping = Question::Ping(Endpoint::new(
            &key,
            Badge::Admin,
            root.cluster(),
            root.registry,
        ));
        let tasks = PathBuf::from(format!("/proc/{}/task", server.pid));
        let main = tasks.join(server.pid.to_string());
        let Some(peer) = config.get("peer") else {
            return vec![Self::start(
                name.to_string(),
                main,
                text(&config["listen"]),
                ping,
            )];
        };
        let mut threads = fs::read_dir(tasks).unwrap().flatten().map(|it| it.path());
        let is_lane = |it: &PathBuf| fs::read(it.join("comm")).is_ok_and(|it| it == b"front-0\n");
        let lane = threads.find(is_lane).unwrap();
        let pem = &cluster.manifest.apps["other"].pem;
        let http = Question::Http(tls_config(cluster, Some(pem), "http/1.1"));
        let port = server.url.trim_start_matches("https://").to_owned();
        vec![
            Self::start(name.to_string(), main, text(&peer["listen"]), ping),
            Self::start(format!("{name}'s clients"), lane, port, http),
        ]
    }

    /// Since the last call. `None` until a question has been answered.
    pub fn take(&self) -> Option<Duration> {
        self.longest.lock().unwrap().take()
    }

    fn start(name: String, task: PathBuf, address: String, question: Question) -> Self {
        let longest = Arc::new(Mutex::new(None));
        let shared = Arc::downgrade(&longest);
        let keep_asking = async move {
            let note = |spent| {
                let longest = shared.upgrade().ok_or(std::fmt::Error)?;
                let mut longest = longest.lock().unwrap();
                *longest = Some(spent).max(*longest);
                Ok(())
            };
            while shared.strong_count() > 0 {
                // A link that carries only pings is closed after a while.
                let _ = question.repeat(&address, &task, &note).await;
                sleep(PAUSE).await;
            }
        };
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        thread::spawn(move || runtime.enable_all().build().unwrap().block_on(keep_asking));
        Self { name, longest }
    }
}

impl Question {
    async fn repeat(
        &self,
        address: &str,
        task: &Path,
        note: &impl Fn(Duration) -> Result<()>,
    ) -> Result<()> {
        match self {
            Self::Ping(endpoint) => {
                let mut link = Connection::open(endpoint, address).await?;
                loop {
                    note(spent_during(task, async { Ok(link.ping().await?) }).await?)?;
                }
            }
            Self::Http(config) => {
                let stream = TcpStream::connect(address).await?;
                stream.set_nodelay(true)?;
                let name = ServerName::from(stream.peer_addr()?.ip());
                let connector = TlsConnector::from(config.clone());
                let mut stream = connector.connect(name, stream).await?;
                loop {
                    let ask = async {
                        (stream.write_all(b"GET /none HTTP/1.1\r\nHost: a\r\n\r\n")).await?;
                        ensure!(stream.read(&mut [0; 4096]).await? > 0);
                        Ok(())
                    };
                    note(spent_during(task, ask).await?)?;
                }
            }
        }
    }
}

async fn spent_during(task: &Path, answer: impl Future<Output = Result<()>>) -> Result<Duration> {
    sleep(PAUSE).await;
    let mut answer = pin!(answer);
    // The first poll asks.
    if let Some(answered) = (&mut answer).now_or_never() {
        return answered.map(|()| Duration::ZERO);
    }
    let (began, mut spent) = (cpu_time(task)?, Duration::ZERO);
    loop {
        let seen = cpu_time(task)?;
        if let Ok(answered) = timeout(PAUSE, &mut answer).await {
            return answered.map(|()| spent);
        }
        spent = seen - began;
    }
}

fn cpu_time(task: &Path) -> Result<Duration> {
    let stat = fs::read_to_string(task.join("schedstat"))?;
    let nanos = stat.split(' ').next().unwrap_or_default().parse()?;
    Ok(Duration::from_nanos(nanos))
}
