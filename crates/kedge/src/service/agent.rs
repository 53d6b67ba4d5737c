//! `agent`.

use std::{collections::BTreeSet, env, net::SocketAddr, path::PathBuf, time::Duration};

use anyhow::{Context, Result, ensure};
use clap::{Args, ValueEnum};
use kedge_agent::{Caching, CallsFile, Duties, Listener, Mount, Mounts, Rendering, kubernetes};
use kedge_client::{Client, Profile};
use rustix::process::Signal;
use tokio::signal::unix::{SignalKind, signal};

use crate::report::print_line;

/// A slip of a few digits must not put a revocation off for years.
const LONGEST_CACHE_S: i64 = 86_400;

#[derive(Args)]
pub struct Agent {
    /// The Unix socket, which only this user can use [default: ~/.kedge/agent.sock, if it listens nowhere else]
    #[arg(long, value_name = "PATH")]
    socket: Option<PathBuf>,
    // Serves clients that can't use a Unix socket, as most of Vault's. Off, since any local process can reach a port,
    // and only a token guards it. Turn it on for such a client. See journal/switches-that-stay-off.md.
    /// Serve plain HTTP on this loopback address
    #[arg(long, value_name = "127.0.0.1:PORT", requires = "token_file")]
    listen: Option<SocketAddr>,
    /// Holds the token that --listen requires of callers; made if it is missing
    #[arg(long, value_name = "FILE", requires = "listen")]
    token_file: Option<PathBuf>,
    /// Where it notes the writes that may be repeated, for its own restart [default: beside the socket or token file, or else in /dev/shm]
    #[arg(long, value_name = "FILE", conflicts_with = "once")]
    calls_file: Option<PathBuf>,
    // Keeps etcd's Secrets under a key that never leaves the cluster. Off, since an API server then can't start while Kedge
    // is down. Turn it on beside an API server whose cluster does not run Kedge. See journal/kubernetes-kms.md.
    /// Be the KMS v2 provider of a Kubernetes API server, on this Unix socket
    #[arg(
        long,
        value_name = "PATH",
        requires = "kubernetes_key",
        conflicts_with = "once"
    )]
    kubernetes_socket: Option<PathBuf>,
    /// The named key with which it encrypts there
    #[arg(long, value_name = "NAME", requires = "kubernetes_socket")]
    kubernetes_key: Option<String>,
    // Saves a request for each repeated derive; the gain was not measured. Off, since a revocation must bite in 10 s.
    // Turn it on for a service that derives one key often, and can bear the delay. See journal/bugs/caches-without-a-bound.md.
    /// Reuse derived keys for this long, up to a day, which delays a revocation by as much
    #[arg(long, value_name = "SECONDS")]
    #[arg(value_parser = clap::value_parser!(u32).range(..=LONGEST_CACHE_S))]
    cache_keys: Option<u32>,
    // Saves a round trip for each repeated read; the gain was not measured. Off, since reads must be current. Turn it on
    // for a service that reads one secret often, and can bear an old value. See journal/bugs/caches-without-a-bound.md.
    /// Reuse secrets for this long, up to a day, so reads can be as much out of date
    #[arg(long, value_name = "SECONDS")]
    #[arg(value_parser = clap::value_parser!(u32).range(..=LONGEST_CACHE_S))]
    cache_secrets: Option<u32>,
    /// Serve Vault's engine kv1, kv2 or transit at PATH, with the secrets or keys in FOLDER. Repeat for several
    /// [default: secret=kv2 and transit=transit]
    #[arg(long, value_name = "PATH=ENGINE[:FOLDER]", conflicts_with = "once")]
    mount: Vec<Mount>,
    /// Keep each secret under PREFIX as a file in FOLDER. Repeat for several
    #[arg(long, value_name = "PREFIX=FOLDER")]
    render: Vec<Rendering>,
    /// When those files change, signal the process whose id is in this file
    #[arg(long, value_name = "FILE", requires = "render")]
    pid_file: Option<PathBuf>,
    #[arg(
        long,
        value_enum,
        default_value = "HUP",
        requires = "pid_file",
        ignore_case = true
    )]
    signal: SignalName,
    /// When they change, run this with `sh -c`
    #[arg(long, value_name = "COMMAND", requires = "render")]
    on_change: Option<String>,
    /// Only render the files, and exit
    #[arg(long, requires = "render", conflicts_with_all = ["pid_file", "on_change", "metrics", "socket", "listen"])]
    once: bool,
    // Lets probes and Prometheus see the agent. Off, since the port asks for no token. Turn it on in a pod, or on a private
    // address. See journal/switches-that-stay-off.md.
    /// Serve /metrics, /readyz, /servingz and /healthz here, to anyone
    #[arg(long, value_name = "ADDRESS:PORT")]
    metrics: Option<SocketAddr>,
}

#[derive(Clone, Copy, ValueEnum)]
#[value(rename_all = "UPPER")]
enum SignalName {
    Hup,
    Usr1,
    Usr2,
    Int,
    Term,
}

impl Agent {
    pub async fn run(self, client: Client, profile: &Profile, json: bool) -> Result<()> {
        let mounts = Mounts::new(self.mount)?;
        let mut folders = BTreeSet::new();
        for Rendering { folder, .. } in &self.render {
            let is_new = folders.insert(std::path::absolute(folder)?);
            ensure!(
                is_new,
                "{folder:?} is given twice; each --render needs a folder of its own"
            );
        }
        let to_send = match self.signal {
            SignalName::Hup => Signal::HUP,
            SignalName::Usr1 => Signal::USR1,
            SignalName::Usr2 => Signal::USR2,
            SignalName::Int => Signal::INT,
            SignalName::Term => Signal::TERM,
        };
        let mut duties = Duties {
            renderings: self.render,
            signal: self.pid_file.map(|file| (to_send, file)),
            command: self.on_change,
            metrics: None,
        };
        if self.once {
            return duties.render_once(&client).await;
        }
        if let Some(address) = self.metrics {
            duties.metrics = Some(kedge_server::listen("--metrics", address).await?);
        }
        super::log::start();
        kedge_server::raise_open_files_limit();
        let mut terminate = signal(SignalKind::terminate())?;
        let mut interrupt = signal(SignalKind::interrupt())?;
        let mut listeners = Vec::new();
        if let Some((address, token_file)) = self.listen.zip(self.token_file) {
            let mut listener = Listener::tcp(address, &token_file).await?;
            if let Some(login) = profile.resolved_login() {
                listener.take_logins_with(login.token_file);
            }
            listeners.push(listener);
        }
        if let Some(socket) = self.socket {
            listeners.push(Listener::unix(&socket).await?);
        }
        if let Some((socket, key)) = self.kubernetes_socket.zip(self.kubernetes_key.clone()) {
            listeners.push(Listener::kubernetes(&socket, key).await?);
        }
        if listeners.is_empty() {
            let home = env::home_dir().context("there is no home folder; pass --socket")?;
            listeners.push(Listener::unix(&home.join(".kedge/agent.sock")).await?);
        }
        let calls = self.calls_file.map(|path| {
            CallsFile::only(path.clone())
                .with_context(|| format!("cannot use {path:?} as --calls-file; name a new file"))
        });
        let calls = calls.transpose()?;
        let urls = Vec::from_iter(listeners.iter().map(Listener::url));
        let _duties = duties.start(&client);
        // It may go to the same full disk as the log.
        let _ = match json {
            true => print_line(serde_json::json!({"url": urls[0], "urls": urls})),
            false => print_line(format!("Listening on {}", urls.join(" and "))),
        };
        tokio::spawn(super::old_copies::migrate(client.clone(), profile.clone()));
        let probe = client.clone();
        tokio::spawn(async move {
            if let Err(error) = probe.ready().await {
                tracing::warn!("the cluster does not serve this agent yet: {error}");
            } else if let Some(key) = self.kubernetes_key
                && let Err(error) = kubernetes::status(&probe, &key).await
            {
                tracing::warn!("Kubernetes can't use the key {key:?}: {error}");
            }
        });
        let seconds = |seconds: u32| Duration::from_secs(seconds.into());
        let caching = Caching {
            keys: self.cache_keys.map(seconds),
            secrets: self.cache_secrets.map(seconds),
        };
        let stop = async {
            tokio::select! {
                _ = terminate.recv() => {}
                _ = interrupt.recv() => {}
            }
        };
        kedge_agent::serve(listeners, client, caching, mounts, calls, stop).await;
        Ok(())
    }
}
