//! An app's long batches, one after the other. Side by side, a burst of them would all end too late.

use std::sync::Arc;

use kedge_core::{error::Error, limits::DEADLINE};
use tokio::{
    sync::{Semaphore, oneshot},
    time::{Instant, timeout_at},
};

use crate::{
    call::Call,
    shares::overloaded,
    turns::{self, Line},
};

/// So few need not wait for the long ones.
pub(crate) const SHORT: usize = 16;

pub(crate) struct Batches {
    line: Arc<Line>,
    turn: Arc<Semaphore>,
}

impl Batches {
    pub fn new(line: Arc<Line>) -> Self {
        let turn = Arc::new(Semaphore::new(1));
        Self { line, turn }
    }

    /// Each step of `work` makes one result. One that would begin with half its time gone is refused.
    pub async fn run<T: Send + 'static>(
        &self,
        work: impl Iterator<Item = T> + Send + 'static,
        call: Call,
    ) -> Result<Vec<T>, Error> {
        let turn = self.turn.clone();
        let in_turn = async move {
            let begin_by = call.arrived + DEADLINE / 2;
            let turn = timeout_at(begin_by, turn.acquire()).await;
            match turn.is_ok() && Instant::now() < begin_by {
                true => finish(work, call).await,
                false => Err(overloaded()),
            }
        };
        self.apart(in_turn).await
    }

    /// In a task of its own, or a connection that is stuck in a write would keep its app's turn.
    pub async fn apart<T: Send + 'static>(
        &self,
        work: impl Future<Output = Result<T, Error>> + Send + 'static,
    ) -> Result<T, Error> {
        let (tell, told) = oneshot::channel();
        let _task = self.line.spawn(async move { drop(tell.send(work.await)) });
        told.await.unwrap_or_else(|_| Err(overloaded()))
    }
}

/// Gives up once the caller has.
pub(crate) async fn finish<T>(work: impl Iterator<Item = T>, call: Call) -> Result<Vec<T>, Error> {
    let mut results = Vec::with_capacity(work.size_hint().0);
    for result in work {
        results.push(result);
        if turns::Step::current().began >= call.deadline() {
            return Err(overloaded());
        }
        turns::pause().await;
    }
    Ok(results)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures_util::future::join_all;
    use parking_lot::Mutex;

    use super::*;
    use crate::turns::Turns;

    /// Runs a batch of 100 slow steps for each age, all at once. Returns which ended, and whose each step was.
    async fn run(ages: &[Duration]) -> (Vec<bool>, Vec<usize>) {
        let (turns, steps) = (Arc::<Turns>::default(), Arc::<Mutex<Vec<_>>>::default());
        let batches = Batches::new(turns.line());
        // So that no machine is too slow for those without an age.
        let later = Instant::now() + 100 * DEADLINE;
        let all = ages.iter().enumerate().map(|(number, age)| {
            let mut call = Call::new(0);
            call.arrived = if age.is_zero() {
                later
            } else {
                call.arrived - *age
            };
            let steps = steps.clone();
            let step = move |_| {
                std::thread::sleep(Duration::from_micros(200));
                steps.lock().push(number);
            };
            batches.run((0..100).map(step), call)
        });
        let ended = tokio::select! {
            ended = join_all(all) => ended,
            () = turns.run() => unreachable!(),
        };
        let steps = steps.lock().clone();
        (ended.iter().map(Result::is_ok).collect(), steps)
    }

    #[tokio::test]
    async fn long_batches_end_in_order_and_a_late_one_is_not_begun() {
        let (ended, steps) = run(&[Duration::ZERO, DEADLINE / 2, Duration::ZERO]).await;
        assert_eq!(ended, [true, false, true]);
        assert_eq!(steps, [[0; 100], [2; 100]].concat());
    }

    #[tokio::test]
    async fn work_stops_once_its_caller_has_gone() {
        let (mut call, mut steps) = (Call::new(0), 0);
        call.arrived -= DEADLINE;
        assert!(finish((0..100).map(|_| steps += 1), call).await.is_err());
        assert_eq!(steps, 1);
    }
}
