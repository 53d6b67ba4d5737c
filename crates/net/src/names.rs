//! Looking up servers' names. A lookup can't be cancelled, and keeps its thread for as long as the resolver
//! likes, so it gets a thread of its own, and each name has one at a time.

use std::{
    collections::HashMap,
    io,
    net::{SocketAddr, ToSocketAddrs},
    sync::Arc,
    thread,
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{sync::SetOnce, time::timeout};

/// After this, the last good answer will do. An outdated one is harmless, since peers prove who they are.
const PATIENCE: Duration = Duration::from_millis(500);
/// More than a view has slots. Beyond it, the answers that nobody is waiting for are forgotten.
const MAX_NAMES: usize = 8192;

type Addresses = Vec<SocketAddr>;
type Answer = Result<Addresses, String>;
type LookUp = dyn Fn(&str) -> io::Result<Addresses> + Send + Sync;

#[derive(Clone)]
pub(crate) struct Names {
    known: Arc<Mutex<HashMap<String, Name>>>,
    look_up: Arc<LookUp>,
}

#[derive(Default)]
struct Name {
    running: Option<Arc<SetOnce<Answer>>>,
    last_good: Option<Addresses>,
}

impl Names {
    pub(crate) fn new() -> Self {
        Self {
            known: Arc::default(),
            look_up: Arc::new(|address| Ok(address.to_socket_addrs()?.collect())),
        }
    }

    pub(crate) async fn resolve(&self, address: &str) -> io::Result<Addresses> {
        if let Ok(literal) = address.parse() {
            return Ok(vec![literal]);
        }
        let (answer, last_good) = self.begin(address)?;
        let Some(last_good) = last_good else {
            return answer.wait().await.clone().map_err(io::Error::other);
        };
        let answer = timeout(PATIENCE, answer.wait()).await;
        Ok((answer.ok().and_then(|it| it.clone().ok())).unwrap_or(last_good))
    }

    fn begin(&self, address: &str) -> io::Result<(Arc<SetOnce<Answer>>, Option<Addresses>)> {
        let mut known = self.known.lock();
        if known.len() >= MAX_NAMES {
            known.retain(|_, name| name.running.is_some());
        }
        let name = known.entry(address.to_owned()).or_default();
        let answer = name.running.clone().unwrap_or_default();
        if name.running.is_none() {
            let (names, address, answer) = (self.clone(), address.to_owned(), answer.clone());
            name.running = Some(answer.clone());
            let thread = thread::Builder::new().name("lookup".into());
            let spawned = thread.spawn(move || names.run(address, &answer));
            spawned.inspect_err(|_| name.running = None)?;
        }
        Ok((answer, name.last_good.clone()))
    }

    fn run(&self, address: String, answer: &SetOnce<Answer>) {
        let found = (self.look_up)(&address).map_err(|error| error.to_string());
        let mut known = self.known.lock();
        let name = known.entry(address).or_default();
        name.running = None;
        name.last_good = found.clone().ok().or(name.last_good.take());
        let _ = answer.set(found);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

    use super::*;

    #[test]
    fn a_silent_name_takes_one_thread_of_its_own_and_keeps_its_last_address() {
        static IS_SILENT: AtomicBool = AtomicBool::new(false);
        static STUCK: AtomicUsize = AtomicUsize::new(0);
        let found = vec![SocketAddr::from(([127, 0, 0, 1], 7))];
        let (mut names, given) = (Names::new(), found.clone());
        names.look_up = Arc::new(move |address| {
            if IS_SILENT.load(SeqCst) && address.starts_with("far") {
                STUCK.fetch_add(1, SeqCst);
                loop {
                    thread::park();
                }
            }
            Ok(given.clone())
        });
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        let runtime = runtime.max_blocking_threads(1).enable_time().build();
        runtime.unwrap().block_on(async {
            assert_eq!(names.resolve("far-1:7").await.unwrap(), found);
            IS_SILENT.store(true, SeqCst);
            for _ in 0..20 {
                let moment = Duration::from_millis(1);
                assert!(timeout(moment, names.resolve("far-2:7")).await.is_err());
            }
            assert_eq!(names.resolve("near:7").await.unwrap(), found);
            assert_eq!(names.resolve("far-1:7").await.unwrap(), found);
            tokio::task::spawn_blocking(|| ()).await.unwrap();
            assert!(STUCK.load(SeqCst) <= 2);
        });
    }
}
