//! What an agent does besides answering: it keeps files current, tells the service, and shows its health.

use std::{
    path::{Path, PathBuf},
    process::Stdio,
    sync::{Arc, LazyLock, atomic::AtomicU64},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use kedge_api::monitor::Monitor;
use kedge_client::{Client, files};
use parking_lot::Mutex;
use prometheus_client::{
    metrics::{counter::Counter, family::Family, gauge::Gauge},
    registry::Registry,
};
use rustix::process::{Pid, Signal, kill_process};
use tokio::{
    net::TcpListener,
    process::Command,
    sync::Notify,
    task::JoinSet,
    time::{sleep, timeout},
};

use crate::folders::Rendering;

/// A fleet's pings must stay far fewer than its requests.
const PROBE_INTERVAL: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_secs(1);
const COMMAND_LIMIT: Duration = Duration::from_secs(60);

/// Served or not found, the caller's fault, forbidden, and the cluster's.
const OUTCOMES: [&str; 4] = ["answered", "refused", "forbidden", "failed"];
static ANSWERS: LazyLock<(ByOutcome, [Counter; 4])> = LazyLock::new(|| {
    let all = ByOutcome::default();
    let each = OUTCOMES.map(|outcome| all.get_or_create(&[("outcome", outcome)]).clone());
    (all, each)
});

type ByOutcome = Family<[(&'static str, &'static str); 1], Counter>;

#[derive(Default)]
pub struct Duties {
    pub renderings: Vec<Rendering>,
    /// With the file that holds the service's process id.
    pub signal: Option<(Signal, PathBuf)>,
    /// For `sh -c`.
    pub command: Option<String>,
    pub metrics: Option<TcpListener>,
}

#[derive(Default)]
struct Health {
    /// Why the cluster does not serve the agent, and then why each folder is not current.
    troubles: Mutex<Vec<Option<String>>>,
    served: Gauge,
    stale_folders: Gauge,
    renders: Counter,
    untold: Counter,
    expires: Gauge<u64, AtomicU64>,
}

pub(crate) fn count_answer(status: u16) {
    let outcome = match status {
        ..400 | 404 => 0,
        403 => 2,
        429 | 500.. => 3,
        _ => 1,
    };
    ANSWERS.1[outcome].inc();
}

impl Duties {
    /// Renders each folder, and tells nobody.
    pub async fn render_once(&self, client: &Client) -> Result<()> {
        for rendering in &self.renderings {
            rendering.render(client).await?;
        }
        Ok(())
    }

    /// Goes on until the set is dropped.
    pub fn start(mut self, client: &Client) -> JoinSet<()> {
        let (health, changed, mut tasks) = (
            Arc::<Health>::default(),
            Arc::new(Notify::new()),
            JoinSet::new(),
        );
        *health.troubles.lock() = vec![Some("it is starting".into()); 1 + self.renderings.len()];
        health.stale_folders.set(self.renderings.len() as i64);
        if let Some(listener) = self.metrics.take() {
            tasks.spawn(health.monitor().serve(listener));
            tasks.spawn(health.clone().probe(client.clone()));
        }
        for (part, rendering) in (1..).zip(self.renderings.drain(..)) {
            let (health, changed, client) = (health.clone(), changed.clone(), client.clone());
            tasks.spawn(async move {
                let rendered = |has_changed| {
                    health.note(part, None);
                    if has_changed {
                        health.renders.inc();
                        changed.notify_one();
                    }
                };
                loop {
                    let error = rendering.follow(&client, rendered).await;
                    health.note(
                        part,
                        Some(format!("{:?} is not current: {error:#}", rendering.folder)),
                    );
                    sleep(RETRY_PAUSE.mul_f64(rand::random_range(1.0..3.0))).await;
                }
            });
        }
        tasks.spawn(async move {
            loop {
                changed.notified().await;
                if let Err(error) = self.tell_service().await {
                    health.untold.inc();
                    tracing::warn!("cannot tell the service of its new secrets: {error:#}");
                }
            }
        });
        tasks
    }

    async fn tell_service(&self) -> Result<()> {
        // A service that has not yet started will find the new files.
        if let Some((signal, pid_file)) = self.signal.as_ref().filter(|it| it.1.exists()) {
            kill_process(process_in(pid_file)?, *signal)
                .context("its process is gone, or another user's")?;
        }
        if let Some(line) = &self.command {
            let mut command = Command::new("sh");
            let running = command
                .args(["-c", line])
                .stdin(Stdio::null())
                .kill_on_drop(true)
                .status();
            let status = timeout(COMMAND_LIMIT, running)
                .await
                .context("--on-change ran for over 60 s")??;
            ensure!(status.success(), "--on-change ended with {status}");
        }
        Ok(())
    }
}

/// Zero and negative numbers would name whole groups of processes.
fn process_in(file: &Path) -> Result<Pid> {
    let text = files::read_text(file)?;
    let number = text
        .split_whitespace()
        .next()
        .and_then(|it| it.parse().ok());
    let pid = number.filter(|it| *it > 0).and_then(Pid::from_raw);
    pid.with_context(|| format!("{file:?} does not start with a process id"))
}

impl Health {
    fn note(&self, part: usize, trouble: Option<String>) {
        let mut troubles = self.troubles.lock();
        if let Some(news) = trouble.as_ref().filter(|_| trouble != troubles[part]) {
            tracing::warn!("{news}");
        }
        troubles[part] = trouble;
        self.served.set(troubles[0].is_none().into());
        self.stale_folders
            .set(troubles[1..].iter().flatten().count() as i64);
    }

    async fn probe(self: Arc<Self>, client: Client) {
        loop {
            let failure = client.ready().await.err();
            self.expires.set(client.expires_ms().unwrap_or(0) / 1000);
            let pause = if failure.is_some() {
                RETRY_PAUSE
            } else {
                PROBE_INTERVAL
            };
            self.note(
                0,
                failure.map(|it| format!("the cluster does not serve this agent: {it}")),
            );
            sleep(pause).await;
        }
    }

    fn monitor(self: &Arc<Self>) -> Monitor {
        let mut metrics = Registry::with_prefix("kedge_agent");
        metrics.register(
            "requests",
            "Requests from local programs",
            ANSWERS.0.clone(),
        );
        metrics.register(
            "served",
            "1 while the cluster serves this agent",
            self.served.clone(),
        );
        metrics.register(
            "certificate_end_seconds",
            "When its certificate ends, in Unix time",
            self.expires.clone(),
        );
        metrics.register(
            "stale_folders",
            "Rendered folders that it can't keep current",
            self.stale_folders.clone(),
        );
        metrics.register(
            "renders",
            "Changes to rendered folders",
            self.renders.clone(),
        );
        metrics.register(
            "untold_changes",
            "Signals and commands that failed",
            self.untold.clone(),
        );
        let health = self.clone();
        // The port asks for no credential, and a cause may quote a prefix or a URI.
        Monitor::new(metrics, move || match &health.troubles.lock()[..] {
            [Some(_), ..] => Err("the cluster does not serve this agent; its log says why".into()),
            all if all.iter().any(Option::is_some) => {
                Err("a folder is not current; its log says why".into())
            }
            _ => Ok(()),
        })
    }
}
