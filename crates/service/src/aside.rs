//! Work that would hold up a client thread, done on another: reads from the disk, and long parses.

use std::sync::Arc;

use kedge_core::error::Error;
use tokio::{
    sync::{Semaphore, oneshot},
    time::{Instant, timeout_at},
};

use crate::{host::Host, shares::overloaded};

/// All that can stand before another app's read, in the line for a thread or in the disk's own queue.
pub const READS_AN_APP: usize = 8;
pub const READ_THREADS: usize = 32;
/// One, since parsing competes with the node's other threads for the cores.
pub const PARSE_THREADS: usize = 1;

/// Waits for one of the app's places, and then for one of all, in the order of asking. So apps take
/// turns, and work whose caller has gone is never started.
pub async fn run<T: Send + 'static>(
    host: &dyn Host,
    places: [&Arc<Semaphore>; 2],
    deadline: Instant,
    work: impl FnOnce() -> Result<T, Error> + Send + 'static,
) -> Result<T, Error> {
    let done = async {
        let own = places[0].clone().acquire_owned().await.ok()?;
        let common = places[1].clone().acquire_owned().await.ok()?;
        let (tell, told) = oneshot::channel();
        host.run_aside(Box::new(move || {
            let done = work();
            drop((own, common));
            let _ = tell.send(done);
        }));
        told.await.ok()
    };
    let done = timeout_at(deadline, done).await;
    done.ok().flatten().ok_or_else(overloaded)?
}

#[cfg(test)]
mod tests {
    use std::{sync::mpsc, time::Duration};

    use futures_util::{FutureExt as _, future::join_all};

    use super::*;
    use crate::host::ThisMachine;

    #[tokio::test]
    async fn an_app_whose_reads_are_stuck_keeps_no_other_waiting() {
        let [greedy, modest, all] = [READS_AN_APP, READS_AN_APP, READ_THREADS]
            .map(|places| Arc::new(Semaphore::new(places)));
        let deadline = Instant::now() + Duration::from_secs(60);
        let (disk, reads): (Vec<_>, Vec<_>) = (0..100).map(|_| mpsc::channel::<()>()).unzip();
        let stuck = |read: mpsc::Receiver<()>| {
            run(&ThisMachine, [&greedy, &all], deadline, move || {
                Ok(read.recv().is_err())
            })
        };
        let mut flood = Box::pin(join_all(reads.into_iter().map(stuck)));
        assert!((&mut flood).now_or_never().is_none());
        assert_eq!(
            run(&ThisMachine, [&modest, &all], deadline, || Ok(7)).await,
            Ok(7)
        );
        drop(disk);
        assert!(flood.await.into_iter().all(|read| read == Ok(true)));
    }
}
