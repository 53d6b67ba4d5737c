//! Arithmetic that would hold up a client thread: most uses of RSA and P-384 keys, and generating them.
//!
//! Only one of an app's requests at a time stands in the line for a thread. So apps take turns, and one that is alone gets every thread.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use kedge_core::{error::Error, limits::DEADLINE};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, oneshot},
    time::{Instant, timeout_at},
};

use crate::{account::Account, batches::SHORT, call::Call, host::Host, shares::overloaded};

/// A key can take seconds and can't be interrupted, so keys have threads of their own. An app gets one of them.
const KEY_THREADS: usize = 2;
/// The longest that uses wait behind their own app's, so that those which are served are still on time.
const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub(crate) struct SlowThreads {
    host: Arc<dyn Host>,
    for_uses: Arc<Semaphore>,
    for_keys: Arc<Semaphore>,
}

impl SlowThreads {
    pub fn new(host: Arc<dyn Host>, lanes: usize) -> Self {
        Self {
            host,
            for_uses: Arc::new(Semaphore::new(lanes.div_ceil(2))),
            for_keys: Arc::new(Semaphore::new(KEY_THREADS)),
        }
    }

    /// Each job takes some milliseconds at most. None is begun once the caller has gone.
    pub async fn run<T: Send + 'static>(
        self,
        account: Arc<Account>,
        jobs: Vec<impl FnOnce() -> T + Send + 'static>,
        call: Call,
    ) -> Result<Vec<T>, Error> {
        // Side by side, a burst of long batches would all end too late.
        let _long = match jobs.len() > SHORT {
            true => Some(take(&account.slow.batch, call.arrived + DEADLINE / 2).await?),
            false => None,
        };
        let (mut begun, mut jobs) = (Vec::with_capacity(jobs.len()), jobs.into_iter());
        while jobs.len() > 0 {
            // † Or another app's use would wait behind all of this one's.
            let _turn = take(&account.slow.uses, Instant::now() + PATIENCE).await?;
            for job in jobs.by_ref().take(SHORT) {
                let thread = take(&self.for_uses, call.deadline()).await?;
                begun.push(self.begin(&account, thread, job));
            }
        }
        let mut results = Vec::with_capacity(begun.len());
        for result in begun {
            results.push(result.await.map_err(|_| overloaded())?);
        }
        Ok(results)
    }

    /// For a job that may take seconds.
    pub async fn generate<T: Send + 'static>(
        self,
        account: Arc<Account>,
        job: impl FnOnce() -> T + Send + 'static,
        call: Call,
    ) -> Result<T, Error> {
        let begin_by = call.arrived + DEADLINE / 2;
        let turn = take(&account.slow.key, begin_by).await?;
        let thread = take(&self.for_keys, begin_by).await?;
        let done = timeout_at(call.deadline(), self.begin(&account, (turn, thread), job)).await;
        done.ok().and_then(Result::ok).ok_or_else(overloaded)
    }

    fn begin<T: Send + 'static>(
        &self,
        account: &Arc<Account>,
        places: impl Send + 'static,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> oneshot::Receiver<T> {
        let (account, (tell, told)) = (account.clone(), oneshot::channel());
        self.host.run_aside(Box::new(move || {
            let began = std::time::Instant::now();
            let done = job();
            drop(places);
            (account.busy_us).fetch_add(began.elapsed().as_micros() as u64, Relaxed);
            let _ = tell.send(done);
        }));
        told
    }
}

async fn take(places: &Arc<Semaphore>, by: Instant) -> Result<OwnedSemaphorePermit, Error> {
    let taken = timeout_at(by, places.clone().acquire_owned()).await;
    let taken = taken.ok().filter(|_| Instant::now() < by);
    taken.and_then(Result::ok).ok_or_else(overloaded)
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use futures_util::{FutureExt as _, future::join_all};
    use parking_lot::Mutex;

    use super::*;
    use crate::{host::ThisMachine, shares::Pool};

    fn scene() -> (SlowThreads, [Arc<Account>; 2], Call) {
        let account = |_| Arc::new(Account::new(Pool::new(1).share(), Pool::new(1).share()));
        let mut call = Call::new(0);
        call.arrived = Instant::now() + 100 * DEADLINE;
        (
            SlowThreads::new(Arc::new(ThisMachine), 1),
            [0, 1].map(account),
            call,
        )
    }

    #[tokio::test]
    async fn a_use_waits_for_two_of_a_floods_at_most() {
        let (threads, apps, call) = scene();
        let order = Arc::<Mutex<Vec<usize>>>::default();
        let ask = |app: usize| {
            let order = order.clone();
            (threads.clone()).run(
                apps[app].clone(),
                vec![move || order.lock().push(app)],
                call,
            )
        };
        let mut all = Box::pin(join_all([0; 20].into_iter().chain([1]).map(ask)));
        let first_is_stuck = order.lock();
        assert!((&mut all).now_or_never().is_none());
        drop(first_is_stuck);
        assert!(all.await[20].is_ok());
        assert_eq!(order.lock()[..3], [0, 0, 1]);
    }

    #[tokio::test]
    async fn an_apps_keys_hold_up_no_use_and_no_other_apps_key() {
        let (threads, [greedy, modest], call) = scene();
        let (primes, searches): (Vec<_>, Vec<_>) = (0..9).map(|_| mpsc::channel::<()>()).unzip();
        let search = |it: mpsc::Receiver<()>| {
            (threads.clone()).generate(greedy.clone(), move || it.recv().is_err(), call)
        };
        let mut flood = Box::pin(join_all(searches.into_iter().map(search)));
        assert!((&mut flood).now_or_never().is_none());
        let others = async {
            let key = threads.clone().generate(modest, || 7, call).await;
            (
                key,
                threads.clone().run(greedy.clone(), vec![|| 8], call).await,
            )
        };
        assert_eq!(
            tokio::time::timeout(10 * DEADLINE, others).await,
            Ok((Ok(7), Ok(vec![8])))
        );
        drop(primes);
        assert!(flood.await.into_iter().all(|it| it == Ok(true)));
        assert!(greedy.busy_us.load(Relaxed) > 0);
    }

    #[tokio::test]
    async fn nothing_is_begun_once_its_caller_has_gone() {
        let (threads, [app, _], mut call) = scene();
        call.arrived = Instant::now() - DEADLINE;
        assert!(
            threads
                .clone()
                .generate(app.clone(), || (), call)
                .await
                .is_err()
        );
        assert!(threads.run(app, vec![|| ()], call).await.is_err());
    }
}
