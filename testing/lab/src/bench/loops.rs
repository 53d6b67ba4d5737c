//! Drives closed loops against any system, and measures their rate, their waits and the servers' CPU time.

use std::num::NonZeroUsize;
use std::ops::Range;
use std::sync::{Arc, Barrier, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rustix::thread::{CpuSet, sched_setaffinity};
use serde::Serialize;
use tokio::task::JoinSet;

use crate::check::{DEADLINE, Tally};

/// One closed loop: it has one request in flight.
pub trait Lane: Send + 'static {
    /// From one request's start to the next's, if it keeps a schedule. A wait then counts from the schedule.
    fn period(&self) -> Option<Duration> {
        None
    }

    /// True if it was answered, and false if it was refused. A wrong answer is an error.
    fn perform(&mut self) -> impl Future<Output = Result<bool>> + Send;

    /// Checks what can be checked only afterwards.
    async fn finish(&mut self) -> Result<()> {
        Ok(())
    }
}

#[derive(Clone, Copy)]
pub struct Loops {
    pub threads: NonZeroUsize,
    pub length: Duration,
    pub warm_up: Duration,
    /// Where the clients run; anywhere by default.
    pub cores: Option<CpuSet>,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Figures {
    pub per_s: f64,
    pub per_cpu_s: f64,
    pub server_cores: f64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub refused: u64,
    pub refusal_p99_ms: f64,
    /// The answers of the client that got the fewest, over the mean.
    pub least_share: f64,
}

#[derive(Default)]
struct Counts {
    answers: Tally,
    refusals: Tally,
    by_client: Vec<u64>,
}

/// Handshakes at a time on each thread. A server drops the oldest of too many.
const CONNECTING: usize = 32;
pub const WARM_UP: Duration = Duration::from_secs(1);

impl Loops {
    /// `connect` makes one client's lanes, on the thread that will run them. `cpu_s` sums all servers' CPU time.
    pub fn measure<L: Lane>(
        &self,
        clients: usize,
        connect: impl AsyncFn(usize) -> Result<Vec<L>> + Sync,
        cpu_s: impl Fn() -> f64,
    ) -> Result<Figures> {
        let threads = self.threads.get().min(clients);
        let (connected, from) = (Barrier::new(threads + 1), OnceLock::new());
        let timed = || {
            connected.wait();
            let from = *from.get_or_init(|| Instant::now() + self.warm_up);
            from..from + self.length
        };
        let work = |thread| {
            let started = self.runtime().and_then(|runtime| {
                let own = stream::iter((thread..clients).step_by(threads));
                let own = own.map(|client| connect(client)).buffered(CONNECTING);
                Ok((runtime.block_on(own.try_collect())?, runtime))
            });
            let timed = timed();
            let (clients, runtime) = started?;
            runtime.block_on(drive(clients, timed))
        };
        let cpu_at = |time: Instant| {
            std::thread::sleep(time.saturating_duration_since(Instant::now()));
            cpu_s()
        };
        std::thread::scope(|scope| {
            let spawn = |thread| scope.spawn(move || work(thread));
            let threads: Vec<_> = (0..threads).map(spawn).collect();
            let timed = timed();
            let cpu_before = cpu_at(timed.start);
            let cpu_s = cpu_at(timed.end) - cpu_before;
            let mut total = Counts::default();
            for thread in threads {
                let counts = thread.join().expect("a client thread does not panic")?;
                total.answers.merge(&counts.answers);
                total.refusals.merge(&counts.refusals);
                total.by_client.extend(counts.by_client);
            }
            total.figures(self.length.as_secs_f64(), cpu_s)
        })
    }

    fn runtime(&self) -> Result<tokio::runtime::Runtime> {
        if let Some(cores) = &self.cores {
            sched_setaffinity(None, cores)?;
        }
        let mut builder = tokio::runtime::Builder::new_current_thread();
        Ok(builder.enable_all().build()?)
    }
}

impl Figures {
    /// For requests that each do this many things.
    pub fn times(self, units: usize) -> Self {
        Self {
            per_s: self.per_s * units as f64,
            per_cpu_s: self.per_cpu_s * units as f64,
            ..self
        }
    }
}

impl Counts {
    fn figures(&self, seconds: f64, cpu_s: f64) -> Result<Figures> {
        let done = self.answers.answered() as f64;
        ensure!(done > 0.0, "no request was answered");
        let least = self.by_client.iter().min().copied().unwrap_or(0);
        Ok(Figures {
            per_s: done / seconds,
            per_cpu_s: done / cpu_s,
            server_cores: cpu_s / seconds,
            p50_ms: self.answers.quantile_ms(0.5).unwrap_or(0.0),
            p99_ms: self.answers.quantile_ms(0.99).unwrap_or(0.0),
            refused: self.refusals.requests,
            refusal_p99_ms: self.refusals.quantile_ms(0.99).unwrap_or(0.0),
            least_share: least as f64 * self.by_client.len() as f64 / done,
        })
    }
}

/// Runs one thread's clients, and counts the requests that end inside `timed`.
///
/// Lanes are ordinary tasks. A `LocalSet` would stop them every 61 polls, which cuts the library's writes short.
async fn drive<L: Lane>(clients: Vec<Vec<L>>, timed: Range<Instant>) -> Result<Counts> {
    let counts = Arc::new(Mutex::new(Counts {
        by_client: vec![0; clients.len()],
        ..Counts::default()
    }));
    let mut running = JoinSet::new();
    for (client, lanes) in clients.into_iter().enumerate() {
        for mut lane in lanes {
            let (counts, timed) = (counts.clone(), timed.clone());
            running.spawn(async move {
                let period = lane.period();
                let mut began = Instant::now() + period.unwrap_or_default().mul_f64(rand::random());
                while began < timed.end {
                    if period.is_some() {
                        tokio::time::sleep_until(began.into()).await;
                    }
                    let answered = lane.perform().await?;
                    let ended = Instant::now();
                    if timed.contains(&ended) {
                        let counts = &mut *counts.lock();
                        counts.by_client[client] += u64::from(answered);
                        let tally = match answered {
                            true => &mut counts.answers,
                            false => &mut counts.refusals,
                        };
                        tally.add(Some((ended - began).as_micros() as u64), DEADLINE);
                    }
                    began = period.map_or(ended, |period| began + period);
                }
                anyhow::Ok(lane)
            });
        }
    }
    // Checks wait until the load has ended, so that overload does not refuse them.
    let lanes = running.join_all().await.into_iter();
    let mut lanes = lanes.collect::<Result<Vec<_>>>()?;
    for lanes in lanes.chunks_mut(64) {
        try_join_all(lanes.iter_mut().map(L::finish)).await?;
    }
    Ok(std::mem::take(&mut counts.lock()))
}
