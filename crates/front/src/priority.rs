//! What goes first when a node's machine is full.
//!
//! Clients can use any amount of time. At equal priority they would take it from the node's protocol, and from the
//! kernel's threads that move all packets, and the node would look cut off from the other servers.

use std::{fs::File, os::unix::fs::FileExt, time::Duration};

use tokio::time::Instant;

/// Linux then gives the thread a third of the time of one that it competes with.
const NICENESS: i32 = 5;

/// Puts this thread, and those that it starts, behind the process's main thread.
pub fn yield_to_links() {
    use rustix::process::{getpid, getpriority_process, setpriority_process};
    if let Ok(main) = getpriority_process(Some(getpid())) {
        // Where a sandbox forbids it, only an overloaded node is worse off.
        let _ = setpriority_process(None, main + NICENESS);
    }
}

/// How much of its time a thread has lately spent waiting for a core. Packets show here, and in no queue of the node's.
pub struct CoreWait {
    schedstat: File,
    /// When it last looked, and the whole wait until then.
    last: Option<(Instant, Duration)>,
    share: f32,
}

impl CoreWait {
    const MEAN_OVER: Duration = Duration::from_millis(200);

    pub fn of_this_thread() -> Option<Self> {
        Some(Self {
            schedstat: File::open("/proc/thread-self/schedstat").ok()?,
            last: None,
            share: 0.0,
        })
    }

    /// From any thread.
    pub fn share(&mut self) -> Option<f32> {
        let mut bytes = [0; 64];
        self.schedstat.read_at(&mut bytes, 0).ok()?;
        // The second number, by the kernel's `scheduler/sched-stats.rst`.
        let waited_ns = str::from_utf8(&bytes).ok()?.split(' ').nth(1)?.parse();
        Some(self.note(Instant::now(), Duration::from_nanos(waited_ns.ok()?)))
    }

    /// The kernel counts a wait once it is over, so one look may find more than the time since the last.
    fn note(&mut self, now: Instant, waited: Duration) -> f32 {
        if let Some((then, before)) = self.last.replace((now, waited)).filter(|it| it.0 < now) {
            let share = waited.saturating_sub(before).div_duration_f32(now - then);
            let kept = (-(now - then).div_duration_f32(Self::MEAN_OVER)).exp();
            self.share = kept * self.share + (1.0 - kept) * share;
        }
        self.share
    }
}

#[test]
fn only_the_calling_thread_yields_and_only_once() {
    let own = || rustix::process::getpriority_process(None).unwrap();
    let before = own();
    let yielded = std::thread::spawn(move || {
        yield_to_links();
        yield_to_links();
        own()
    });
    assert_eq!(yielded.join().unwrap(), (before + NICENESS).min(19));
    assert_eq!(own(), before);
}

#[cfg(test)]
fn stay_on_this_core() {
    let mut core = rustix::thread::CpuSet::new();
    core.set(rustix::thread::sched_getcpu());
    rustix::thread::sched_setaffinity(None, &core).unwrap();
}

#[test]
fn a_thread_that_shares_its_core_with_five_others_mostly_waits() {
    use std::thread;
    thread::spawn(|| {
        stay_on_this_core();
        let (mut wait, began) = (CoreWait::of_this_thread().unwrap(), Instant::now());
        assert_eq!(wait.share(), Some(0.0));
        let spin = || while began.elapsed() < 4 * CoreWait::MEAN_OVER {};
        thread::scope(|others| {
            (0..5).for_each(|_| drop(others.spawn(spin)));
            spin();
            assert!(wait.share() > Some(0.6));
        });
    })
    .join()
    .unwrap();
}

/// A known issue: see docs/reference/known-issues.md. Niceness counts against other processes too.
#[test]
#[should_panic(expected = "the neighbour came first")]
fn known_issue_a_busy_neighbour_comes_before_client_threads() {
    let ran_ns = |task: &str| -> u64 {
        let figures = std::fs::read_to_string(format!("/proc/{task}/schedstat")).unwrap();
        figures.split(' ').next().unwrap().parse().unwrap()
    };
    let race = std::thread::spawn(move || {
        stay_on_this_core();
        let mut neighbour = std::process::Command::new("sh");
        neighbour.args(["-c", "ulimit -t 10; while :; do :; done"]);
        let mut neighbour = neighbour.spawn().unwrap();
        yield_to_links();
        let both = || [ran_ns("thread-self"), ran_ns(&neighbour.id().to_string())];
        let times = std::iter::repeat_with(both).find(|[own, _]| *own > 200_000_000);
        neighbour.kill().unwrap();
        neighbour.wait().unwrap();
        times.unwrap()
    });
    let [own, neighbours] = race.join().unwrap();
    assert!(neighbours < own * 6, "it has got worse");
    assert!(neighbours < own * 3 / 2, "the neighbour came first");
}
