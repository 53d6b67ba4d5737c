//! Clients that write, read and derive without pause, and check each answer.

use std::{
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
};

use kedge_client::{Client, Code, Error, Profile};
use tokio::{runtime::Runtime, task::JoinHandle};

const WORKERS: usize = 4;

pub struct Load {
    workers: Vec<JoinHandle<Vec<String>>>,
    shared: Arc<Shared>,
    runtime: Runtime,
}

#[derive(Default)]
struct Shared {
    rounds: AtomicU64,
    stop: AtomicBool,
}

impl Load {
    pub fn start(profile: &Path) -> Self {
        let mut runtime = tokio::runtime::Builder::new_multi_thread();
        let runtime = runtime.worker_threads(1).enable_all().build().unwrap();
        let shared = Arc::<Shared>::default();
        let profile = Profile::load(profile).unwrap();
        let spawn = |index| {
            let _inside = runtime.enter();
            let client = Client::from_profile(&profile).unwrap();
            runtime.spawn(work(client, format!("load/{index}"), shared.clone()))
        };
        Self {
            workers: (0..WORKERS).map(spawn).collect(),
            shared,
            runtime,
        }
    }

    /// Returns once more rounds have succeeded than could have been under way.
    #[track_caller]
    pub fn await_progress(&self) {
        let goal = self.shared.rounds.load(SeqCst) + 5 * WORKERS as u64;
        super::wait_until("the load to make progress", || {
            assert!(
                !self.workers.iter().any(JoinHandle::is_finished),
                "an answer was wrong"
            );
            self.shared.rounds.load(SeqCst) >= goal
        });
    }

    /// Panics if any answer was wrong, and returns the refusals.
    pub fn finish(self) -> Vec<String> {
        self.shared.stop.store(true, SeqCst);
        let join = |worker| self.runtime.block_on(worker);
        self.workers
            .into_iter()
            .map(join)
            .flat_map(Result::unwrap)
            .collect()
    }
}

async fn work(client: Client, name: String, shared: Arc<Shared>) -> Vec<String> {
    let (mut refusals, mut first_key) = (Vec::new(), None);
    // Writes that timed out may still land, at any time.
    let mut doubtful = Vec::new();
    for round in (0u64..).take_while(|_| !shared.stop.load(SeqCst)) {
        let value = round.to_string();
        let outcome: Result<(), Error> = async {
            let written = client.put(&name, value.clone()).await?;
            let read = client.get(&name).await?;
            if read.version == written.version {
                assert_eq!(read.value, value);
            } else {
                assert!(read.version > written.version, "a stale read");
                assert!(doubtful.iter().any(|it: &String| *it == read.value));
            }
            let key = client.derive("load", "", 32).await?.to_vec();
            assert_eq!(*first_key.get_or_insert(key.clone()), key);
            Ok(())
        }
        .await;
        match outcome {
            Ok(()) => drop(shared.rounds.fetch_add(1, SeqCst)),
            Err(error) => {
                match error.code {
                    Code::OutcomeUnknown => doubtful.push(value),
                    code => assert_eq!(code, Code::Unavailable, "{error}"),
                }
                refusals.push(error.message);
            }
        }
        tokio::time::sleep(std::time::Duration::from_millis(2)).await;
    }
    refusals
}
