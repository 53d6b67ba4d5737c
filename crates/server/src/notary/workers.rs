//! The threads that rule on petitions. They yield to the replica's own, which every request waits for.

use std::{
    io,
    sync::{Arc, mpsc},
    thread,
    time::{Duration, Instant},
};

use kedge_core::{
    error::{Code, Error},
    login::Ruling,
    session::ToNode,
    wire,
};
use kedge_net::Network;
use kedge_registry::Hearing;
use parking_lot::Mutex;
use prometheus_client::{metrics::counter::Counter, registry::Registry};

use super::{Errand, Facts, Notary, Outcome};
use crate::process;

/// About a second's work for one thread.
const QUEUE: usize = 4096;
/// Its node waits for 2 s in all, so a later ruling would probably reach nobody.
const LONGEST_WAIT: Duration = Duration::from_secs(1);
const MAX_THREADS: usize = 4;
const NICENESS: i32 = 10;

pub(crate) struct Workers {
    queue: mpsc::SyncSender<(Instant, Box<Hearing>)>,
    network: Network,
    counts: Counts,
}

#[derive(Clone, Default)]
pub(crate) struct Counts {
    certified: Counter,
    refused: Counter,
    shed: Counter,
}

impl Workers {
    pub fn start(
        notary: Notary,
        network: Network,
        counts: Counts,
        pass_on: impl Fn(Errand) + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let (queue, hearings) = mpsc::sync_channel::<(Instant, Box<Hearing>)>(QUEUE);
        let shared = Arc::new((notary, Mutex::new(hearings), pass_on));
        for _ in 0..(process::cores() / 2).clamp(1, MAX_THREADS) {
            let (shared, network, counts) = (shared.clone(), network.clone(), counts.clone());
            thread::Builder::new()
                .name("notary".into())
                .spawn(move || {
                    // Linux applies it to this thread alone.
                    if cfg!(target_os = "linux") {
                        let _ = rustix::process::nice(NICENESS);
                    }
                    let (notary, hearings, pass_on) = &*shared;
                    let next = || hearings.lock().recv().ok();
                    while let Some((arrived, hearing)) = next() {
                        if arrived.elapsed() > LONGEST_WAIT {
                            shed(&network, &counts, &hearing);
                            continue;
                        }
                        let facts = Facts {
                            view: &hearing.view,
                            time_ms: hearing.time_ms,
                            now: hearing.now,
                            awaits_witnesses: hearing.awaits_witnesses,
                            keepers_heard: &hearing.keepers_heard,
                        };
                        let (ruling, outcome) = notary.rule(&hearing.petition, facts);
                        match outcome {
                            Outcome::Asked => {}
                            Outcome::Certified => _ = counts.certified.inc(),
                            Outcome::Refused => _ = counts.refused.inc(),
                            Outcome::Errand(errand) => pass_on(errand),
                        }
                        answer(&network, &hearing, ruling);
                    }
                })?;
        }
        Ok(Self {
            queue,
            network,
            counts,
        })
    }

    pub fn take(&self, hearing: Box<Hearing>) {
        if let Err(mpsc::TrySendError::Full((_, hearing))) =
            self.queue.try_send((Instant::now(), hearing))
        {
            shed(&self.network, &self.counts, &hearing);
        }
    }
}

impl Counts {
    pub fn register(&self, metrics: &mut Registry) {
        for (name, help, counter) in [
            (
                "certificates_issued",
                "For logins and renewals, with the tokens for Vault's clients",
                &self.certified,
            ),
            (
                "petitions_refused",
                "Logins, renewals and keepers' files that were refused",
                &self.refused,
            ),
            (
                "petitions_shed",
                "Those for which there was no time",
                &self.shed,
            ),
        ] {
            metrics.register(name, help, counter.clone());
        }
    }
}

fn shed(network: &Network, counts: &Counts, hearing: &Hearing) {
    counts.shed.inc();
    let busy = Error::new(
        Code::Overloaded,
        "the registry has too many logins; try again",
    );
    answer(network, hearing, Ruling::Unheard(busy));
}

fn answer(network: &Network, hearing: &Hearing, ruling: Ruling) {
    let message = ToNode::Ruling(hearing.id, Box::new(ruling));
    network.reply(hearing.from, wire::encode(&message).into());
}
