//! `agent`.

use std::{env, net::SocketAddr, path::PathBuf, time::Duration};

use anyhow::{Context, Result};
use clap::Args;
use kedge_agent::{Caching, Listener};
use kedge_client::Client;
use tokio::signal::unix::{SignalKind, signal};

use super::print_line;

#[derive(Args)]
pub struct Agent {
    /// The Unix socket, which only this user can use [default: ~/.kedge/agent.sock]
    #[arg(long, value_name = "PATH", conflicts_with = "listen")]
    socket: Option<PathBuf>,
    /// Serve plain HTTP on this loopback address instead
    #[arg(long, value_name = "127.0.0.1:PORT", requires = "token_file")]
    listen: Option<SocketAddr>,
    /// Holds the token that --listen requires of callers; made if it is missing
    #[arg(long, value_name = "FILE", requires = "listen")]
    token_file: Option<PathBuf>,
    /// Reuse derived keys for this long, which delays a revocation by as much
    #[arg(long, value_name = "SECONDS")]
    cache_keys: Option<u32>,
    /// Reuse secrets for this long, so reads can be as much out of date
    #[arg(long, value_name = "SECONDS")]
    cache_secrets: Option<u32>,
}

impl Agent {
    pub async fn run(self, client: Client, json: bool) -> Result<()> {
        tracing_subscriber::fmt()
            .with_writer(std::io::stderr)
            .with_ansi(false)
            .init();
        kedge_server::raise_open_files_limit();
        let mut terminate = signal(SignalKind::terminate())?;
        let mut interrupt = signal(SignalKind::interrupt())?;
        let listener = match (self.listen.zip(self.token_file), self.socket) {
            (Some((address, token_file)), _) => Listener::tcp(address, &token_file).await?,
            (None, Some(socket)) => Listener::unix(&socket).await?,
            (None, None) => {
                let home = env::home_dir().context("there is no home folder; pass --socket")?;
                Listener::unix(&home.join(".kedge/agent.sock")).await?
            }
        };
        match json {
            true => print_line(serde_json::json!({"url": listener.url()}))?,
            false => print_line(format!("Listening on {}", listener.url()))?,
        }
        let probe = client.clone();
        tokio::spawn(async move {
            if let Err(error) = probe.ready().await {
                tracing::warn!("the cluster does not serve this agent yet: {error}");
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
        kedge_agent::serve(listener, client, caching, stop).await;
        Ok(())
    }
}
