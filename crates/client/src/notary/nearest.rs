//! A race for the nearest node, since a login makes several round trips to it, and seeds name no region.

use std::{collections::VecDeque, io, time::Duration};

use tokio::{task::JoinSet, time::Instant};

/// Who has answered, and how soon.
pub(super) type Answer<T> = (String, io::Result<(T, Duration)>);

pub(super) struct Nearest<T> {
    pub waiting: VecDeque<String>,
    /// Oldest first.
    pub racing: Vec<String>,
    tasks: JoinSet<Answer<T>>,
    /// When the next may start.
    pub next_at: Instant,
}

impl<T: Send + 'static> Nearest<T> {
    pub fn new(next_at: Instant) -> Self {
        Self {
            waiting: VecDeque::new(),
            racing: Vec::new(),
            tasks: JoinSet::new(),
            next_at,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty() && self.racing.is_empty()
    }

    pub fn due(&self) -> Option<Instant> {
        self.waiting.front().map(|_| self.next_at)
    }

    pub fn start_next<F>(&mut self, ask: impl FnOnce(String) -> F)
    where
        F: Future<Output = io::Result<(T, Duration)>> + Send + 'static,
    {
        if let Some(address) = self.waiting.pop_front() {
            self.racing.push(address.clone());
            let answer = ask(address.clone());
            self.tasks.spawn(async move { (address, answer.await) });
        }
    }

    pub async fn answer(&mut self) -> Option<Answer<T>> {
        let answer = self.tasks.join_next().await?.ok()?;
        self.racing.retain(|it| *it != answer.0);
        Some(answer)
    }

    /// They wait again, behind the others. Returns their tasks, which end when it is dropped.
    pub fn call_off(&mut self) -> JoinSet<Answer<T>> {
        self.waiting.extend(self.racing.drain(..));
        std::mem::take(&mut self.tasks)
    }
}
