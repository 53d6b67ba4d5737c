//! Sharing a thread between apps by the time that each has used.
//!
//! A runtime's run queue is first come, first served, so one app's storm would delay all. Instead each
//! app's tasks wait in a line of its own, and the line that has run least goes next (start-time fair
//! queueing). Time is measured, so TLS, parsing and refusals all count. The thread never idles meanwhile.

use std::{
    cell::Cell,
    collections::{BTreeMap, VecDeque},
    future::poll_fn,
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll, Waker},
    time::Duration,
};

use async_task::Runnable;
pub use async_task::Task;
use parking_lot::Mutex;
use tokio::{task, time::Instant};

/// How long tasks run between two looks for new input, and one task before it should pause.
const SLICE: Duration = Duration::from_micros(100);
/// How far ahead of the busy lines one that was idle may start.
const HEAD_START: Duration = Duration::from_millis(1);
/// A longer step is the machine's doing, not the app's.
const MOST_CHARGED: Duration = Duration::from_millis(5);
/// A longer wait between two tasks is a stall, and no guide to the next.
const LONGEST_GAP: Duration = Duration::from_millis(30);
/// So that lines take turns on a frozen clock too.
const LEAST_CHARGED: Duration = Duration::from_nanos(500);
/// A task that pauses goes on before the others of its line, this many times in a row.
const MAX_RESUMES: u32 = 32;
/// While requests wait this long to be read, a new client could only add to them...
const BACKLOG: Duration = Duration::from_millis(10);
/// ...so strangers' time counts this many times.
const TOLL: u32 = 4;

#[derive(Default)]
pub struct Turns {
    ready: Mutex<Ready>,
    waiting: AtomicUsize,
    /// Of those, in the lines of apps.
    apps_waiting: AtomicUsize,
    /// The moving mean of those tasks' waits.
    apps_wait_us: AtomicU64,
    backlog_us: AtomicU64,
}

#[derive(Default)]
struct Ready {
    /// The lines in which something waits, by the time that they have used and then by arrival.
    lines: BTreeMap<(Duration, u64), Arc<Line>>,
    arrivals: u64,
    /// What the last line to go had used.
    level: Duration,
    runner: Option<Waker>,
}

/// One app's tasks on one thread.
pub struct Line {
    turns: Arc<Turns>,
    kind: Kind,
    state: Mutex<LineState>,
    busy_ns: AtomicU64,
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    App,
    Strangers,
    Reader,
}

#[derive(Default)]
struct LineState {
    /// With when each was woken.
    tasks: VecDeque<(Runnable, Instant)>,
    used: Duration,
    /// Whether it is among the ready lines, or running.
    is_active: bool,
    resumes: u32,
    /// When its last task began, and the moving mean of the time from one to the next while it has any.
    began: Option<Instant>,
    pace: Duration,
}

/// One poll of one task.
#[derive(Clone, Copy)]
pub struct Step {
    /// So also, nearly, when the input that it reads had arrived.
    pub woken: Instant,
    pub began: Instant,
    /// Whether other apps wait, while its own line has nothing more.
    pub is_modest: bool,
}

thread_local! {
    static STEP: Cell<Option<Step>> = const { Cell::new(None) };
}

impl Turns {
    pub fn line(self: &Arc<Self>) -> Arc<Line> {
        self.new_line(Kind::App)
    }

    /// For work that is no app's yet. A round may wait for it, since it brings more requests.
    pub fn strangers_line(self: &Arc<Self>) -> Arc<Line> {
        self.new_line(Kind::Strangers)
    }

    /// Likewise, but for the work that clears a backlog, to which other strangers give way.
    pub fn readers_line(self: &Arc<Self>) -> Arc<Line> {
        self.new_line(Kind::Reader)
    }

    fn new_line(self: &Arc<Self>, kind: Kind) -> Arc<Line> {
        Arc::new(Line {
            kind,
            turns: self.clone(),
            state: Mutex::default(),
            busy_ns: AtomicU64::new(0),
        })
    }

    /// How many tasks could run.
    pub fn waiting(&self) -> usize {
        self.waiting.load(Relaxed)
    }

    /// How long requests wait in the kernel, before they are in any line.
    pub fn set_backlog(&self, wait: Duration) {
        self.backlog_us.store(wait.as_micros() as u64, Relaxed);
    }

    pub fn backlog(&self) -> Duration {
        Duration::from_micros(self.backlog_us.load(Relaxed))
    }

    /// About how long the apps' requests wait for the thread now.
    pub fn queue(&self) -> Duration {
        let is_empty = self.apps_waiting.load(Relaxed) == 0;
        Duration::from_micros(if is_empty {
            0
        } else {
            self.apps_wait_us.load(Relaxed)
        })
        .max(self.backlog())
    }

    fn note_wait(&self, wait: Duration) {
        let mean = self.apps_wait_us.load(Relaxed);
        (self.apps_wait_us).store((7 * mean + wait.as_micros() as u64) / 8, Relaxed);
    }

    pub async fn run(&self) {
        loop {
            let mut next = Some(poll_fn(|cx| self.poll_line(cx)).await);
            let (mut now, mut left) = (Instant::now(), SLICE);
            while let Some(line) = next {
                line.run(&mut now, &mut left);
                next = has_time(left).then(|| self.ready.lock().pop()).flatten();
            }
            STEP.set(None);
            if !has_time(left) {
                // Returns after the runtime's other tasks have run, and new input has been polled.
                task::yield_now().await;
            }
        }
    }

    fn poll_line(&self, cx: &Context<'_>) -> Poll<Arc<Line>> {
        let mut ready = self.ready.lock();
        let line = ready.pop();
        if line.is_none() {
            ready.runner = Some(cx.waker().clone());
        }
        line.map_or(Poll::Pending, Poll::Ready)
    }

    fn list(&self, line: &Arc<Line>, used: &mut Duration) {
        let mut ready = self.ready.lock();
        *used = (*used).max(ready.level.saturating_sub(HEAD_START));
        ready.arrivals += 1;
        let place = (*used, ready.arrivals);
        ready.lines.insert(place, line.clone());
        if let Some(runner) = ready.runner.take() {
            runner.wake();
        }
    }
}

impl Ready {
    fn pop(&mut self) -> Option<Arc<Line>> {
        let ((used, _), line) = self.lines.pop_first()?;
        self.level = self.level.max(used);
        Some(line)
    }
}

impl Line {
    pub fn turns(&self) -> &Arc<Turns> {
        &self.turns
    }

    /// Dropping the task ends it.
    pub fn spawn(self: &Arc<Self>, future: impl Future<Output = ()> + Send + 'static) -> Task<()> {
        let line = self.clone();
        let builder = async_task::Builder::new().propagate_panic(true);
        let (runnable, task) = builder.spawn(|()| future, move |it| line.push(it));
        runnable.schedule();
        task
    }

    /// For short work that waits for nothing. It runs in the caller's step, unless it would overtake a task of this line.
    pub fn run_now<T>(&self, work: impl FnOnce() -> Option<T>) -> Option<T> {
        if self.state.lock().is_active {
            return None;
        }
        let began = Instant::now();
        let done = work()?;
        let took = began.elapsed().clamp(LEAST_CHARGED, MOST_CHARGED);
        self.state.lock().used += took;
        self.busy_ns.fetch_add(took.as_nanos() as u64, Relaxed);
        Some(done)
    }

    /// About how long a new task would wait.
    pub fn wait(&self) -> Duration {
        let state = self.state.lock();
        state.pace * state.tasks.len() as u32
    }

    /// The thread's time that it has had since the last call.
    pub fn take_busy(&self) -> Duration {
        Duration::from_nanos(self.busy_ns.swap(0, Relaxed))
    }

    fn push(self: &Arc<Self>, task: Runnable) {
        let mut state = self.state.lock();
        state.tasks.push_back((task, Instant::now()));
        self.turns.waiting.fetch_add(1, Relaxed);
        (self.turns.apps_waiting).fetch_add((self.kind == Kind::App).into(), Relaxed);
        if !std::mem::replace(&mut state.is_active, true) {
            self.turns.list(self, &mut state.used);
        }
    }

    fn run(self: &Arc<Self>, now: &mut Instant, left: &mut Duration) {
        let mut state = self.state.lock();
        let before = state.used;
        while has_time(*left)
            && let Some((task, woken)) = state.tasks.pop_front()
        {
            let (began, is_alone) = (*now, state.tasks.is_empty());
            let since = state
                .began
                .replace(began)
                .map_or(woken, |last| last.max(woken));
            let gap = began.saturating_duration_since(since).min(LONGEST_GAP);
            state.pace = (state.pace * 255 + gap) / 256;
            drop(state);
            self.turns.waiting.fetch_sub(1, Relaxed);
            let own = usize::from(self.kind == Kind::App);
            let is_modest = self.turns.apps_waiting.fetch_sub(own, Relaxed) > own && is_alone;
            if self.kind == Kind::App {
                self.turns.note_wait(began.saturating_duration_since(woken));
            }
            STEP.set(Some(Step {
                woken,
                began,
                is_modest,
            }));
            let woke_itself = task.run();
            *now = Instant::now();
            let took = (*now - began).clamp(LEAST_CHARGED, MOST_CHARGED);
            *left = left.saturating_sub(took);
            state = self.state.lock();
            let pays_toll = self.kind == Kind::Strangers && self.turns.backlog() >= BACKLOG;
            state.used += if pays_toll { TOLL * took } else { took };
            // Finishing long answers one by one gets the first out sooner, and the last no later.
            if woke_itself && took >= SLICE && state.resumes < MAX_RESUMES {
                state.resumes += 1;
                state.tasks.rotate_right(1);
            } else {
                state.resumes = 0;
            }
        }
        let busy = state.used - before;
        self.busy_ns.fetch_add(busy.as_nanos() as u64, Relaxed);
        state.is_active = !state.tasks.is_empty();
        if state.is_active {
            self.turns.list(self, &mut state.used);
        }
    }
}

impl Step {
    /// Costs no look at the clock, unless the caller runs outside any line.
    pub fn current() -> Self {
        STEP.get().unwrap_or_else(|| {
            let now = Instant::now();
            Self {
                woken: now,
                began: now,
                is_modest: false,
            }
        })
    }
}

/// For a task that means to share a round: what it asks for in this step hurries none.
pub fn forgo_haste() {
    let is_modest = false;
    STEP.set(STEP.get().map(|step| Step { is_modest, ..step }));
}

/// For work that could go on and on: lets other lines go first if this step has had its time.
pub fn poll_pause(cx: &Context<'_>, now: Instant) -> Poll<()> {
    if STEP.get().is_none_or(|step| now < step.began + SLICE) {
        return Poll::Ready(());
    }
    cx.waker().wake_by_ref();
    Poll::Pending
}

/// Pauses once at most, so that each of a task's futures gets on.
pub async fn pause() {
    let mut has_paused = false;
    poll_fn(|cx| match std::mem::replace(&mut has_paused, true) {
        true => Poll::Ready(()),
        false => poll_pause(cx, Instant::now()),
    })
    .await;
}

/// Without the runtime's own budget, every socket would only say "later".
fn has_time(left: Duration) -> bool {
    !left.is_zero() && task::coop::has_budget_remaining()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn work(time: Duration) {
        let began = Instant::now();
        while began.elapsed() < time {}
    }

    async fn finish(turns: &Turns, tasks: Vec<Task<()>>) {
        tokio::select! {
            _ = futures_util::future::join_all(tasks) => {}
            () = turns.run() => {}
        }
        assert_eq!(turns.waiting(), 0);
    }

    #[tokio::test]
    async fn a_modest_app_overtakes_a_storm_which_keeps_its_order() {
        let (turns, done) = (Arc::<Turns>::default(), Arc::<Mutex<Vec<_>>>::default());
        let (storm, modest) = (turns.line(), turns.line());
        let spawn = |line: &Arc<Line>, number| {
            let done = done.clone();
            line.spawn(async move {
                work(SLICE);
                done.lock().push(number);
            })
        };
        let mut all: Vec<_> = (0..20).map(|number| spawn(&storm, number)).collect();
        all.push(spawn(&modest, 99));
        finish(&turns, all).await;
        let expected: Vec<_> = [0, 99].into_iter().chain(1..20).collect();
        assert_eq!(*done.lock(), expected);
    }

    #[tokio::test]
    async fn a_task_that_never_ends_lets_other_apps_and_its_own_go_on() {
        let turns = Arc::<Turns>::default();
        let (greedy, other) = (turns.line(), turns.line());
        let endless = greedy.spawn(async {
            loop {
                work(SLICE);
                pause().await;
            }
        });
        let tasks = [&greedy, &other].map(|line| line.spawn(async {}));
        let end = async move {
            futures_util::future::join_all(tasks).await;
            endless.cancel().await;
        };
        finish(&turns, vec![other.spawn(end)]).await;
        assert!(greedy.take_busy() >= SLICE * MAX_RESUMES);
    }
}
