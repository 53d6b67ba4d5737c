//! Looking up names with the system's resolver, and remembering the answers for the life of the process.
//!
//! A look-up can't be cancelled, and keeps its thread for as long as the resolver likes. So it gets a thread of its
//! own, and each name has one at a time.

use std::{
    collections::HashMap,
    io,
    net::{SocketAddr, ToSocketAddrs},
    sync::{Arc, LazyLock},
    thread,
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{sync::SetOnce, task::JoinSet, time::timeout};

/// For a name's first answer. The resolver spends 5 s on each dead name server, and knows three at most.
const FIRST_PATIENCE: Duration = Duration::from_secs(11);
/// For a later answer, before the previous one stands in. A name server that is well answers sooner.
const PATIENCE: Duration = Duration::from_millis(25);
/// More than a view has slots. Beyond it, the answers that nobody is waiting for are forgotten.
const MAX_NAMES: usize = 8192;

static NAMES: LazyLock<Names> =
    LazyLock::new(|| Names::new(|address| Ok(address.to_socket_addrs()?.collect())));

type Addresses = Vec<SocketAddr>;
pub(crate) type Answer = Arc<SetOnce<Result<Addresses, String>>>;
type Resolver = fn(&str) -> io::Result<Addresses>;

/// Where a `HOST:PORT` leads.
pub struct Found {
    pub addresses: Addresses,
    /// A look-up that is still running, and may correct them.
    pub(crate) newer: Option<Answer>,
}

/// Ends by itself, but a name's first look-up can take longer than a dial should. So start the dial's clock after it.
pub async fn look_up(address: &str) -> io::Result<Found> {
    NAMES.look_up(address).await
}

/// Looks all of them up at once, and returns when one has been found or all have failed.
///
/// A short-lived process calls this before it starts a time-out, since a dead name server would use all of that up.
/// The error explains the silence that is likely to follow.
pub async fn look_up_any(addresses: impl IntoIterator<Item = String>) -> Result<(), String> {
    let find = async |address: String| look_up(&address).await;
    let mut running = JoinSet::from_iter(addresses.into_iter().map(find));
    let mut outcome = Ok(());
    while let Some(Ok(found)) = running.join_next().await {
        let Err(why) = found else { return Ok(()) };
        outcome = Err(format!(
            "no server's name could be looked up ({why}), so check the names and the name servers"
        ));
    }
    outcome
}

#[derive(Clone)]
struct Names {
    known: Arc<Mutex<HashMap<String, Name>>>,
    resolver: Resolver,
}

#[derive(Default)]
struct Name {
    running: Option<Answer>,
    last_good: Option<Addresses>,
}

impl Names {
    fn new(resolver: Resolver) -> Self {
        let known = Arc::default();
        Self { known, resolver }
    }

    async fn look_up(&self, address: &str) -> io::Result<Found> {
        let found = |addresses, newer| Ok(Found { addresses, newer });
        if let Ok(literal) = address.parse() {
            return found(vec![literal], None);
        }
        let (answer, last_good) = self.begin(address)?;
        let patience = last_good.as_ref().map_or(FIRST_PATIENCE, |_| PATIENCE);
        match (timeout(patience, answer.wait()).await.cloned(), last_good) {
            (Ok(Ok(addresses)), _) | (Ok(Err(_)), Some(addresses)) => found(addresses, None),
            (Err(_), Some(addresses)) => found(addresses, Some(answer)),
            (Ok(Err(why)), None) => Err(io::Error::other(why)),
            (Err(_), None) => Err(io::Error::other("no name server answered")),
        }
    }

    fn begin(&self, address: &str) -> io::Result<(Answer, Option<Addresses>)> {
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

    fn run(&self, address: String, answer: &Answer) {
        let found = (self.resolver)(&address).map_err(|error| error.to_string());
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
        fn given() -> Addresses {
            vec![SocketAddr::from(([127, 0, 0, 1], 7))]
        }
        let names = Names::new(|address| {
            if IS_SILENT.load(SeqCst) && address.starts_with("far") {
                STUCK.fetch_add(1, SeqCst);
                loop {
                    thread::park();
                }
            }
            Ok(given())
        });
        let found = async |address| names.look_up(address).await.unwrap().addresses;
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        let runtime = runtime.max_blocking_threads(1).enable_time().build();
        runtime.unwrap().block_on(async {
            assert_eq!(found("far-1:7").await, given());
            IS_SILENT.store(true, SeqCst);
            for _ in 0..20 {
                let moment = Duration::from_millis(1);
                assert!(timeout(moment, found("far-2:7")).await.is_err());
            }
            assert_eq!(found("near:7").await, given());
            assert_eq!(found("far-1:7").await, given());
            tokio::task::spawn_blocking(|| ()).await.unwrap();
            assert!(STUCK.load(SeqCst) <= 2);
        });
    }
}
