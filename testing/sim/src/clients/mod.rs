//! Simulated clients. A plain one has every request confirmed. A library one holds a lease, talks
//! only to the nodes that it names, and retries a write under one id. Where the real
//! [`library`] runs, it takes the place of one of those.

mod datagrams;
mod library;
mod operation;
pub(crate) mod pipes;
mod serving;
mod workload;

use std::{sync::Arc, time::Duration};

pub(crate) use crate::world::keys::CERTIFICATE;
use kedge_core::{
    error::{Code, Error},
    ids::{AppName, Hash, Nonce},
    lease::{LEASE_LIFETIME, LEASE_RENEWAL, LeaseTerms, Roster},
    policy::Caller,
    write::{Outcome, WriteId},
};
use library::Library;
pub(crate) use operation::{
    ClientEvent, Kind, LIBRARY_CLIENT, Operation, PROBE_CLIENT, Report, Served,
};
use rand::seq::IndexedRandom;
pub(crate) use workload::Load;

use crate::{
    violation::Checked,
    world::{Event, Input, Pid, World, clock::true_wall_ms, keys::Keys, network::one_way},
};
use operation::CLIENTS;

pub(crate) const APPS: [&str; 2] = ["ledger", "checkout"];
/// A library client in each region.
pub(crate) const REGIONS_LIBRARIES: [usize; 3] = [3, 1, 5];
/// After this long another node is tried. The first attempt may still succeed.
const PATIENCE: Duration = Duration::from_millis(900);
const RETRY_PAUSE: Duration = Duration::from_millis(200);
const MAX_ATTEMPTS: usize = 4;

pub(crate) struct Clients {
    pub all: Vec<Client>,
    pub operations: Vec<Operation>,
    pub attempts: Vec<Attempt>,
    pub load: Option<Load>,
    /// Whether an event for the load's next request is queued.
    is_ticking: bool,
    pub has_batches: bool,
    library: Option<Library>,
    pub library_results: u64,
    pub datagram_requests: u64,
}

pub(crate) struct Client {
    pub caller: Arc<Caller>,
    pub uses_library: bool,
    region: usize,
    lease: Option<Held>,
    renew_at: Duration,
    /// The version through which its watch has told it all.
    watched: u64,
}

#[derive(Clone)]
struct Held {
    terms: LeaseTerms,
    roster: Arc<Roster>,
    nonce_made_at: Duration,
}

pub(crate) struct Attempt {
    pub operation: usize,
    pub node: Pid,
    /// The epoch of its lease.
    pub epoch: Option<u64>,
    /// When the client sent it, or for a leased derive or write, made the lease's nonce. It must
    /// respect whatever was revoked before then.
    pub vouched_after: Duration,
}

impl Clients {
    pub fn new(keys: &Keys, regions: usize) -> Self {
        let client = |index: usize| Client {
            caller: Arc::new(Caller {
                secret: None,
                chain: Default::default(),
                app: app(usize::from(index >= CLIENTS - 2)),
                instance: format!("instance-{index}"),
                may_write: true,
                role: None,
                ca: Hash::of_bytes(&keys.trust.client_ca),
                expires_ms: u64::MAX,
            }),
            uses_library: index % 2 == 1,
            region: index % regions,
            lease: None,
            renew_at: Duration::ZERO,
            watched: 0,
        };
        Self {
            all: (0..CLIENTS).map(client).collect(),
            operations: Vec::new(),
            attempts: Vec::new(),
            load: None,
            is_ticking: false,
            has_batches: false,
            library: None,
            library_results: 0,
            datagram_requests: 0,
        }
    }
}

pub(crate) fn app(index: usize) -> AppName {
    APPS[index].parse().expect("the name is valid")
}

impl Client {
    fn valid_lease(&self, now: Duration) -> Option<&Held> {
        (self.lease.as_ref()).filter(|held| now < held.nonce_made_at + LEASE_LIFETIME)
    }
}

impl World {
    /// Sends the first attempt to `node`, or to any, and returns the operation's number.
    pub fn begin(&mut self, client: usize, kind: Kind, node: Option<Pid>) -> usize {
        let number = self.operation(client, kind);
        if self.is_real(client) {
            self.clients.operations[number].vouched_after = self.now.saturating_sub(LEASE_LIFETIME);
            self.call_library(number);
        } else {
            self.attempt(number, node);
        }
        number
    }

    pub fn is_real(&self, client: usize) -> bool {
        client == LIBRARY_CLIENT && self.clients.library.is_some()
    }

    fn operation(&mut self, client: usize, kind: Kind) -> usize {
        let operation = self.clients.operations.len();
        tracing::debug!(
            "operation {operation} of client {client}: {}",
            kind.describe()
        );
        self.clients.operations.push(Operation {
            client,
            kind,
            started_at: self.now,
            floor: self.oracle.history.floor,
            time_floor_ms: self.oracle.times.floor_ms,
            vouched_after: self.now,
            answer: None,

            id: None,
            frame: None,
            attempts: 0,
            refused: 0,
        });
        operation
    }

    pub(crate) fn on_client_event(&mut self, event: ClientEvent) -> Checked {
        match event {
            ClientEvent::Tick => self.tick_load(),
            ClientEvent::Library => return self.tick_library(),
            ClientEvent::Watch(frame, prefix, after) => self.go_on_watching(frame, prefix, after),
            ClientEvent::Retry(number, attempts) => {
                let operation = &self.clients.operations[number];
                let may_repeat = match &operation.kind {
                    Kind::Write(write) => {
                        operation.id.is_some()
                            || write.idempotency_key.is_some()
                            || operation.refused == attempts
                    }
                    Kind::Lease(_) => true,
                    _ => false,
                };
                if may_repeat && operation.attempts == attempts && operation.answer.is_none() {
                    self.attempt(number, None);
                }
            }
            ClientEvent::Answer(attempt, answer, reached) => {
                return self.on_answer(attempt, *answer, reached);
            }
        }
        Ok(())
    }

    pub fn renew_lease(&mut self, client: usize) {
        let is_real = self.is_real(client);
        let state = &mut self.clients.all[client];
        if !is_real && state.uses_library && self.now >= state.renew_at {
            state.renew_at = self.now + LEASE_RENEWAL;
            let nonce = Nonce::random(&mut self.rng);
            self.begin(client, Kind::Lease(nonce), None);
        }
    }

    fn attempt(&mut self, number: usize, node: Option<Pid>) {
        let operation = &self.clients.operations[number];
        let client = &self.clients.all[operation.client];
        let lease = match operation.kind {
            Kind::Lease(_) => None,
            _ if !client.uses_library => None,
            _ => match client.valid_lease(self.now) {
                Some(held) => Some(held.clone()),
                None => return,
            },
        };
        let candidates: Vec<_> = match &lease {
            Some(held) => (held.roster.0.iter())
                .filter_map(|entry| self.pid(&entry.incarnation))
                .collect(),
            None => self.running_nodes().collect(),
        };
        let node = node.or_else(|| candidates.choose(&mut self.rng).copied());
        let operation = &mut self.clients.operations[number];
        let Some(node) = node.filter(|_| operation.attempts < MAX_ATTEMPTS) else {
            return;
        };
        let mut vouched_after = self.now;
        if let (Some(held), Kind::Write(_) | Kind::Derive(_)) = (&lease, &operation.kind) {
            vouched_after = held.nonce_made_at;
            let (birth, clock_ms) = (held.terms.height, Some(true_wall_ms(self.now)));
            (operation.id).get_or_insert_with(|| WriteId::new(birth, clock_ms, &mut self.rng));
        }
        let retry = ClientEvent::Retry(number, operation.attempts + 1);
        self.send_attempt(
            number,
            node,
            lease.map(|held| held.terms.epoch),
            vouched_after,
        );
        self.after(PATIENCE, Event::Client(retry));
    }

    fn send_attempt(
        &mut self,
        number: usize,
        node: Pid,
        epoch: Option<u64>,
        vouched_after: Duration,
    ) {
        let (operation, attempt) = (
            &mut self.clients.operations[number],
            self.clients.attempts.len(),
        );
        operation.attempts += 1;
        operation.vouched_after = operation.vouched_after.min(vouched_after);
        self.clients.attempts.push(Attempt {
            operation: number,
            node,
            epoch,
            vouched_after,
        });
        let delay = self.client_delay(attempt);
        self.after(delay, Event::Input(node, Input::Attempt(attempt)));
    }

    /// Clients reach every node, which is the hardest case for the promises.
    fn client_delay(&mut self, attempt: usize) -> Duration {
        let Attempt {
            operation, node, ..
        } = self.clients.attempts[attempt];
        let client = &self.clients.all[self.clients.operations[operation].client];
        let host = &self.machines[self.processes[node].machine];
        let delay = one_way(client.region, host.region);
        let weather = &self.network.weather;
        match self.now < weather.until {
            true => delay + self.up_to(weather.longest_delay) / 4,
            false => delay,
        }
    }

    fn on_answer(
        &mut self,
        attempt: usize,
        answer: Result<Served, Error>,
        reached: Option<u64>,
    ) -> Checked {
        let Attempt {
            operation: number,
            node,
            ..
        } = self.clients.attempts[attempt];
        let name = self.processes[node].name;
        let operation = &mut self.clients.operations[number];
        if let Some(frame) = operation.frame {
            let kind = operation.kind.clone();
            self.answer_frame(frame, &kind, answer, reached);
            return Ok(());
        }
        let served = match answer {
            Ok(Served::Written(Outcome::IdTooOld)) => return Ok(()),
            Ok(served) => served,
            Err(error) => {
                tracing::debug!("operation {number} at {name}: {error}");
                if error.code == Code::TooOld {
                    self.clients.all[operation.client].watched = self.oracle.history.floor;
                }
                operation.refused += usize::from(error.code != Code::OutcomeUnknown);
                let retry = ClientEvent::Retry(number, operation.attempts);
                self.after(RETRY_PAUSE, Event::Client(retry));
                return Ok(());
            }
        };
        tracing::debug!("operation {number} at {name}: {}", served.describe());
        if let (Kind::Lease(nonce), Served::Lease(leased)) = (&operation.kind, &served) {
            let (lease, roster, _) = &**leased;
            let terms = lease.verify(nonce, &self.keys.trust.registry, &self.keys.cluster);
            let terms = terms.expect("a node passes on only the lease for its client's nonce");
            assert_eq!(terms.roster, roster.hash(), "the roster is the lease's");
            let held = &mut self.clients.all[operation.client].lease;
            if held.as_ref().is_none_or(|old| {
                old.terms.epoch <= terms.epoch && old.nonce_made_at < operation.started_at
            }) {
                *held = Some(Held {
                    terms: terms.clone(),
                    roster: roster.clone(),
                    nonce_made_at: operation.started_at,
                });
            }
        }
        if let Served::Changes(told) = &served {
            self.clients.all[operation.client].watched = told.through;
        }
        self.see_answer(number, &served)?;
        self.clients.operations[number].answer = Some(served);
        Ok(())
    }
}
