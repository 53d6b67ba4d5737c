//! What an agent does besides answering: it keeps files current, tells the service, and shows its health.

use std::{
    path::PathBuf,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use kedge_api::monitor::Monitor;
use kedge_client::Client;
use parking_lot::Mutex;
use prometheus_client::{
    metrics::{counter::Counter, gauge::Gauge},
    registry::Registry,
};
use rustix::process::Signal;
use tokio::{
    net::TcpListener,
    sync::mpsc,
    task::JoinSet,
    time::{sleep, timeout},
};

use crate::{
    answers,
    folders::{News, Rendering},
    reach,
    telling::{Novelty, Service},
};

/// A fleet's pings must stay far fewer than its requests.
const PROBE_INTERVAL: Duration = Duration::from_secs(4);
/// Enough to fail over to another node.
const PROBE_PATIENCE: Duration = Duration::from_secs(2);
const RETRY_PAUSE: Duration = Duration::from_secs(1);
const BETWEEN_WARNINGS: Duration = Duration::from_secs(3600);
/// How long a single render waits for another agent's turn to end.
const TURN_PATIENCE: Duration = Duration::from_secs(20);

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
    is_service_behind: AtomicBool,
    served: Gauge,
    stale_folders: Gauge,
    renders: Counter,
    untold: Counter,
    expires: Gauge<u64, AtomicU64>,
    is_ending: Gauge,
}

impl Duties {
    /// Renders each folder, and tells nobody.
    pub async fn render_once(&self, client: &Client) -> Result<()> {
        let mut gaps = Vec::new();
        for rendering in &self.renderings {
            let (installed, _, removal) = rendering.render(client, Some(TURN_PATIENCE)).await?;
            removal.await??;
            let gap = |why| format!("cannot render all of {:?}: {why}", rendering.folder);
            gaps.extend(installed.left_out.map(gap));
        }
        ensure!(gaps.is_empty(), gaps.join("; "));
        Ok(())
    }

    /// Goes on until the set is dropped.
    pub fn start(mut self, client: &Client) -> JoinSet<()> {
        let (health, mut tasks) = (Arc::<Health>::default(), JoinSet::new());
        let (changed, news) = mpsc::unbounded_channel();
        let has_service = self.signal.is_some() || self.command.is_some();
        let service = Service {
            signal: self.signal,
            command: self.command,
            known: Mutex::default(),
        };
        *health.troubles.lock() = vec![Some("it is starting".into()); 1 + self.renderings.len()];
        health.stale_folders.set(self.renderings.len() as i64);
        tasks.spawn(health.clone().watch_certificate(client.clone()));
        if let Some(listener) = self.metrics.take() {
            tasks.spawn(health.monitor().serve(listener));
            tasks.spawn(health.clone().probe(client.clone()));
        }
        for (part, rendering) in (1..).zip(self.renderings.drain(..)) {
            let (health, changed, client) = (health.clone(), changed.clone(), client.clone());
            let service = service.name();
            tasks.spawn(async move {
                let stale = |why| Some(format!("{:?} is not current: {why}", rendering.folder));
                // The claim outlasts a failure, or another prefix's agent could take the folder in an outage.
                let (mut last, mut claim) = (None, None);
                let has_failed = AtomicBool::new(false);
                let mut hear = |news: News<'_>| match news {
                    News::Current => health.note(part, None),
                    News::Partial(why) => health.note(part, stale(why.into())),
                    News::Late => health.note(part, stale("it waits for the cluster".into())),
                    News::Missed(it) if has_service => {
                        _ = changed.send((it.untold(), Novelty::Change))
                    }
                    News::Missed(_) => {}
                    News::Installed(it) => {
                        // No watch has shown what came and went since the last render.
                        let was_blind = has_failed.swap(false, Relaxed);
                        claim.clone_from(&it.claim);
                        health.renders.inc_by(it.is_new.into());
                        // Another renderer may have made these files, or an earlier agent.
                        let novelty = match last.replace((it.digest, it.version.clone())) {
                            Some((digest, version)) => {
                                let was_anothers = it.has_replaced_other_than(&version)
                                    || was_blind && it.found.as_ref() != Some(&version);
                                match digest != it.digest || it.was_empty || was_anothers {
                                    true => Novelty::Change,
                                    false => Novelty::Known,
                                }
                            }
                            None if !it.untold().is_news_to(&service) => Novelty::Known,
                            None => Novelty::First {
                                replaced_files: it.is_new && !it.was_empty,
                            },
                        };
                        if has_service {
                            let _ = changed.send((it.untold(), novelty));
                        }
                    }
                };
                loop {
                    let Err(error) = rendering.follow(&client, &mut hear).await;
                    has_failed.store(true, Relaxed);
                    health.note(part, stale(format!("{error:#}")));
                    sleep(RETRY_PAUSE.mul_f64(rand::random_range(1.0..3.0))).await;
                }
            });
        }
        let untold = health.untold.clone();
        let is_behind = move |it| health.is_service_behind.store(it, Relaxed);
        tasks.spawn(service.keep_told(news, move || _ = untold.inc(), is_behind));
        tasks
    }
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

    /// The port asks for no credential, and a cause may quote a prefix or a URI.
    fn serves(&self) -> Result<(), String> {
        match &self.troubles.lock()[..] {
            _ if !reach::is_reachable() => {
                Err("new callers can't reach this agent; its log says why".into())
            }
            [Some(_), ..] => Err("the cluster does not serve this agent; its log says why".into()),
            all if all.iter().any(Option::is_some) => {
                Err("a folder is not current; its log says why".into())
            }
            _ => Ok(()),
        }
    }

    /// No probe fails for it, since that would only begin the outage sooner.
    async fn watch_certificate(self: Arc<Self>, client: Client) {
        let mut warned = None::<Instant>;
        loop {
            let (end_s, is_ending) = (client.expires_ms().unwrap_or(0) / 1000, client.is_ending());
            self.expires.set(end_s);
            self.is_ending.set(is_ending.into());
            warned.take_if(|at| !is_ending || at.elapsed() > BETWEEN_WARNINGS);
            if is_ending && warned.is_none() {
                warned = Some(Instant::now());
                let end = kedge_core::clock::spell_time(Duration::from_secs(end_s));
                tracing::warn!(
                    "its certificate lasts only until {end}, and has not been renewed; replace it, as with `kedge app issue --renewable`"
                );
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    async fn probe(self: Arc<Self>, client: Client) {
        loop {
            let mut ping = pin!(client.ready());
            let failure = match timeout(PROBE_PATIENCE, &mut ping).await {
                Ok(answer) => answer.err(),
                Err(_) => {
                    if self.served.get() == 1 {
                        self.note(0, Some("no node answers this agent in time".into()));
                    }
                    ping.await.err()
                }
            };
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
        answers::register(&mut metrics);
        reach::register(&mut metrics);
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
            "certificate_ending",
            "1 once its certificate is near its end, and long overdue for renewal",
            self.is_ending.clone(),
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
        let (health, serving) = (self.clone(), self.clone());
        let is_ready = move || {
            health.serves()?;
            match health.is_service_behind.load(Relaxed) {
                false => Ok(()),
                true => Err("the service has not been told of a change; its log says why".into()),
            }
        };
        // A service that waits for its agent can't have been told yet, so it asks `/servingz`.
        Monitor::new(metrics, is_ready).serving_while(move || serving.serves())
    }
}
