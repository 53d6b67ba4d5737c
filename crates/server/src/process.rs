//! What every server needs from the operating system: logs, limits, threads, ports, signals and clocks.

use std::{
    io::{self, IsTerminal},
    net::SocketAddr,
    os::unix::process::CommandExt,
    pin::Pin,
    process::Command,
    sync::Arc,
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result};
use kedge_core::clock::Clock;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::{
    net::TcpListener,
    runtime::{Builder, Handle},
    signal::unix::{Signal, SignalKind, signal},
    time::{Instant, Sleep, sleep, timeout},
};
use tracing::level_filters::LevelFilter;

use crate::log_lines::Lines;

/// A killed process keeps its ports and its lock until the kernel has taken back its memory.
const PREDECESSOR_TRIES: u32 = 150;
const PREDECESSOR_CHECK: Duration = Duration::from_millis(20);
/// For the runtime to pass on a signal that has come, before a new start would forget it.
const SIGNAL_WAIT: Duration = Duration::from_millis(50);

/// Runs a server on this thread. Its protocol and its fast links share it, so a message changes no thread.
pub(crate) fn run(server: impl Future<Output = Result<()>> + Send + 'static) -> Result<()> {
    start_logging()?;
    abort_on_panic();
    crate::memory::keep_out_of_swap();
    raise_open_files_limit();
    let runtime = Builder::new_current_thread()
        .thread_name("urgent")
        .enable_all()
        .build()?;
    let outcome = runtime.block_on(async {
        let mut signals = StopSignals::new()?;
        // Waking a task costs no system call, which waking the future in `block_on` does.
        let outcome = tokio::spawn(server).await?;
        let is_replaced = outcome.as_ref().is_err_and(|it| it.is::<FolderReplaced>());
        let is_stopped = is_replaced && timeout(SIGNAL_WAIT, signals.next()).await.is_ok();
        if is_stopped { Ok(()) } else { outcome }
    });
    runtime.shutdown_background();
    match outcome {
        Err(error) if error.is::<FolderReplaced>() => {
            tracing::warn!("starts again, since {FolderReplaced}");
            Err(anyhow::Error::from(start_again()).context(FolderReplaced))
        }
        outcome => outcome,
    }
}

/// A server that ends with this starts again, since only a start takes in all that a folder has.
#[derive(Debug, thiserror::Error)]
#[error(
    "its `data` no longer leads to the folder that it opened, as when a volume is mounted or taken off"
)]
pub(crate) struct FolderReplaced;

/// In this process, so that it needs no supervisor. Returns only if that fails.
fn start_again() -> io::Error {
    // Another may have been installed since. The link still leads to this one, but hides the process's name.
    let program = std::env::current_exe().ok().filter(|it| it.exists());
    let mut arguments = std::env::args_os();
    Command::new(program.unwrap_or("/proc/self/exe".into()))
        .arg0(arguments.next().unwrap_or_default())
        .args(arguments)
        .exec()
}

/// Starts `count` threads that last as long as the process, and up to `blocking` more while there is blocking work.
pub(crate) fn threads(name: &str, count: usize, blocking: usize) -> Result<Handle> {
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(count).thread_name(name).enable_all();
    builder.max_blocking_threads(blocking);
    let runtime = builder.build().context("cannot start threads")?;
    Ok(Box::leak(Box::new(runtime)).handle().clone())
}

/// How many cores the CPU affinity and the container's quota leave to this process.
pub(crate) fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// `setting` is the address's name in the configuration.
pub async fn listen(setting: &str, address: SocketAddr) -> Result<TcpListener> {
    let bind = || kedge_sockets::listen(address);
    let listener = outwait_predecessor(io::ErrorKind::AddrInUse, bind).await;
    listener.with_context(|| format!("cannot listen on {address}; free it, or change `{setting}`"))
}

/// Tries again for a few seconds while the error is of the kind `held`.
pub(crate) async fn outwait_predecessor<T>(
    held: io::ErrorKind,
    attempt: impl Fn() -> io::Result<T>,
) -> io::Result<T> {
    for _ in 0..PREDECESSOR_TRIES {
        match attempt() {
            Err(error) if error.kind() == held => sleep(PREDECESSOR_CHECK).await,
            outcome => return outcome,
        }
    }
    attempt()
}

/// SIGTERM and SIGINT.
pub(crate) struct StopSignals([Signal; 2]);

impl StopSignals {
    pub(crate) fn new() -> io::Result<Self> {
        Ok(Self([
            signal(SignalKind::terminate())?,
            signal(SignalKind::interrupt())?,
        ]))
    }

    pub(crate) async fn next(&mut self) {
        let [terminate, interrupt] = &mut self.0;
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    }

    /// Gives a planned stop `limit` to finish, or until one more signal. Returns whether it did.
    pub(crate) async fn allow(&mut self, limit: Duration, stop: impl Future<Output = ()>) -> bool {
        tokio::select! {
            () = stop => true,
            () = sleep(limit) => false,
            () = self.next() => false,
        }
    }
}

/// The host's clocks, and the one timer that a protocol needs.
pub(crate) struct Timer {
    boot: Instant,
    alarm: Pin<Box<Sleep>>,
}

impl Timer {
    /// Bounds a protocol's "never", which would overflow an instant.
    const LONGEST: Duration = Duration::from_secs(1);

    pub(crate) fn new() -> Self {
        Self {
            boot: Instant::now(),
            alarm: Box::pin(sleep(Duration::ZERO)),
        }
    }

    pub(crate) fn now(&self) -> Clock {
        let unix = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Clock {
            since_boot: self.boot.elapsed(),
            unix_ms: unix.as_millis() as u64,
        }
    }

    /// Returns at `since_boot`, or earlier: moving the alarm forward costs a system call, and an early poll does not.
    pub(crate) async fn until(&mut self, since_boot: Duration) {
        let due = self.boot + since_boot.min(self.boot.elapsed() + Self::LONGEST);
        if self.alarm.is_elapsed() || due < self.alarm.deadline() {
            self.alarm.as_mut().reset(due);
        }
        self.alarm.as_mut().await;
    }
}

/// Notices that the machine was suspended, which stops the clock behind [`Timer`].
pub(crate) struct Sleeps {
    began: (Duration, Instant),
    told: Duration,
}

impl Sleeps {
    /// Far more than two clocks that run together differ by.
    const SHORTEST: Duration = Duration::from_millis(200);

    pub(crate) fn new() -> Self {
        let awake = Instant::now();
        Self {
            began: (Self::uptime(), awake),
            told: Duration::ZERO,
        }
    }

    /// How long it has slept since the last call that said so.
    pub(crate) fn take(&mut self) -> Option<Duration> {
        // In this order, a stall between the two readings is no sleep.
        let (up, awake) = (Self::uptime() - self.began.0, self.began.1.elapsed());
        let slept = up.saturating_sub(awake + self.told);
        (slept >= Self::SHORTEST).then(|| {
            self.told += slept;
            slept
        })
    }

    fn uptime() -> Duration {
        let time = rustix::time::clock_gettime(rustix::time::ClockId::Boottime);
        Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
    }
}

fn start_logging() -> Result<()> {
    let level = match std::env::var("KEDGE_LOG") {
        Ok(level) => level
            .trim()
            .parse()
            .context("KEDGE_LOG is not a level, such as info or debug")?,
        Err(_) => LevelFilter::INFO,
    };
    let logs = tracing_subscriber::fmt()
        .with_max_level(level)
        .with_target(false);
    // A full disk or a closed pipe loses log lines, and must not stop the server.
    let logs = logs
        .log_internal_errors(false)
        .with_ansi(io::stderr().is_terminal());
    // This fails only if the caller has set up its own.
    let _ = logs
        .with_writer(Arc::new(Lines::new(io::stderr())))
        .try_init();
    Ok(())
}

/// A server that has lost one thread would look alive and do nothing.
fn abort_on_panic() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        std::process::abort();
    }));
}

pub fn raise_open_files_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(
        Resource::Nofile,
        Rlimit {
            current: maximum,
            maximum,
        },
    ) {
        tracing::warn!("cannot raise the limit on open files, which bounds connections: {error}");
    }
}

pub fn open_files_limit() -> usize {
    let limit = getrlimit(Resource::Nofile).current;
    limit.map_or(usize::MAX, |it| it as usize)
}
