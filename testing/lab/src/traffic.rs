//! Turns a workload into requests with send times: open loop, Poisson arrivals, Zipf keys, all from the seed.
//!
//! The load is split into shards, one a process. Each shard owns some clients and draws its share of every rate.

use std::time::Duration;

use rand::distr::weighted::WeightedIndex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::{Distribution, Exp1, StandardNormal, Zipf};

use crate::record::ClientKind;
use crate::workload::{Phase, ValueBytes, Workload};

/// Who the clients are and which keys exist. Every shard computes the same one.
#[derive(Clone, Debug)]
pub struct Population {
    pub clients: Vec<Identity>,
    /// The apps that have a client, each with its first client.
    pub apps: Vec<(u32, u32)>,
    secrets: u64,
}

#[derive(Clone, Copy, Debug)]
pub struct Identity {
    pub app: u32,
    pub region: usize,
    pub kind: ClientKind,
}

/// One of `count` equal parts of the load.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Shard {
    pub index: u32,
    pub count: u32,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Scheduled {
    /// Since the first phase began.
    pub at: Duration,
    /// A position in [`Shard::clients`].
    pub client: usize,
    pub intent: Intent,
    /// The client drops its connections and lease first.
    pub afresh: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Intent {
    Derive {
        path: u32,
        context: u64,
    },
    Get {
        key: u32,
        previous: bool,
    },
    Put {
        key: u32,
        bytes: u32,
        conditional: bool,
    },
    Delete {
        key: u32,
    },
    List {
        from: u32,
    },
}

/// One shard's requests, in time order.
pub struct Traffic {
    rng: ChaCha8Rng,
    phases: std::vec::IntoIter<Phase>,
    current: Option<RunningPhase>,
    /// Seconds since the first phase began.
    now: f64,
    share: f64,
    clients: usize,
    started: usize,
    keys: u32,
    sizes: ValueBytes,
}

struct RunningPhase {
    phase: Phase,
    ends: f64,
    rate: f64,
    kinds: Option<WeightedIndex<f64>>,
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Derive,
    Get,
    GetPrevious,
    Put,
    CompareAndSet,
    Delete,
    List,
    Reconnect,
    Start,
}

/// The contexts that derives reuse, so that many nodes are asked for the same key.
const COMMON_CONTEXTS: u64 = 16;
const VALUE_SIGMA: f64 = 0.3;

impl Population {
    /// Apps get clients in proportion to their Zipf weight, so a client drawn evenly gives a skewed app.
    pub fn of(workload: &Workload) -> Self {
        let weight = |app: u32| f64::from(app + 1).powf(-workload.app_skew);
        let total: f64 = (0..workload.apps).map(weight).sum();
        let (mut app, mut below) = (0, weight(0));
        let mut population = Self {
            clients: Vec::new(),
            apps: Vec::new(),
            secrets: workload.secrets,
        };
        for client in 0..workload.clients {
            let quantile = (f64::from(client) + 0.5) / f64::from(workload.clients);
            while below < quantile * total && app + 1 < workload.apps {
                app += 1;
                below += weight(app);
            }
            if population.apps.last().is_none_or(|&(last, _)| last != app) {
                population.apps.push((app, client));
            }
            // Multiples of the golden ratio spread plain clients evenly over apps, regions and shards.
            let mut draw = (f64::from(client) * std::f64::consts::GOLDEN_RATIO).fract();
            let shares = [
                (ClientKind::Plain, workload.plain_share),
                (ClientKind::Recipe, workload.recipe_share),
                (ClientKind::Proxied, workload.proxied_share),
                (ClientKind::Steady, workload.steady_share),
            ];
            let drawn = shares.into_iter().find(|(_, share)| {
                draw -= share;
                draw < 0.0
            });
            let kind = drawn.map_or(ClientKind::Library, |(kind, _)| kind);
            let region = client as usize % workload.regions.len();
            population.clients.push(Identity { app, region, kind });
        }
        population
    }

    /// How many names each app uses.
    pub fn keys_per_app(&self) -> u32 {
        self.secrets.div_ceil(self.apps.len() as u64).max(1) as u32
    }

    /// The secrets to load first, as (client, key), taking the apps in turn.
    pub fn preload(&self) -> impl Iterator<Item = (u32, u32)> + '_ {
        let apps = self.apps.len() as u64;
        (0..self.secrets).map(move |secret| {
            (
                self.apps[(secret % apps) as usize].1,
                (secret / apps) as u32,
            )
        })
    }
}

impl Shard {
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    pub fn clients(self, workload: &Workload) -> impl Iterator<Item = u32> + use<> {
        (self.index..workload.clients).step_by(self.count as usize)
    }

    /// The client's position in [`Shard::clients`], if this shard owns it.
    pub fn position(self, client: u32) -> Option<usize> {
        (client % self.count == self.index).then_some((client / self.count) as usize)
    }
}

impl std::str::FromStr for Shard {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = |(index, count): (&str, &str)| {
            Some(Self {
                index: index.parse().ok()?,
                count: count.parse().ok()?,
            })
        };
        let shard = text
            .split_once('/')
            .and_then(parse)
            .filter(|shard| shard.index < shard.count);
        shard.ok_or("write a shard as I/N with I from 0 to N - 1, such as 0/4")
    }
}

impl Traffic {
    pub fn new(workload: &Workload, population: &Population, shard: Shard) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(workload.seed);
        rng.set_stream(u64::from(shard.index));
        let clients = shard.clients(workload).count();
        Self {
            rng,
            phases: workload.phases.clone().into_iter(),
            current: None,
            now: 0.0,
            share: clients as f64 / f64::from(workload.clients),
            clients,
            started: if workload.starts_cold() { 0 } else { clients },
            keys: population.keys_per_app(),
            sizes: workload.value_bytes,
        }
    }

    /// The next arrival's kind, with its phase's key skew and share of fresh contexts.
    fn arrival(&mut self) -> Option<(Kind, f64, f64)> {
        loop {
            if let Some(running) = &self.current {
                let gap: f64 = self.rng.sample(Exp1);
                self.now += gap / running.rate;
                if let Some(kinds) = running.kinds.as_ref().filter(|_| self.now < running.ends) {
                    let phase = &running.phase;
                    let kind = rates(phase)[kinds.sample(&mut self.rng)].0;
                    return Some((kind, phase.key_skew, phase.fresh_context_share));
                }
                self.now = running.ends;
            }
            let phase = self.phases.next()?;
            let weights = rates(&phase).map(|(_, rate)| rate * self.share);
            let (rate, kinds) = (weights.iter().sum(), WeightedIndex::new(weights).ok());
            self.current = Some(RunningPhase {
                ends: self.now + phase.seconds,
                phase,
                rate,
                kinds,
            });
        }
    }

    fn intent(&mut self, kind: Kind, skew: f64, fresh_share: f64) -> Intent {
        let key = Zipf::new(f64::from(self.keys), skew)
            .map_or(0, |zipf| zipf.sample(&mut self.rng) as u32 - 1);
        match kind {
            Kind::Derive | Kind::Reconnect | Kind::Start => {
                let fresh = self.rng.random_bool(fresh_share);
                let range = if fresh {
                    COMMON_CONTEXTS..1 << 42
                } else {
                    0..COMMON_CONTEXTS
                };
                Intent::Derive {
                    path: key,
                    context: self.rng.random_range(range),
                }
            }
            Kind::Get | Kind::GetPrevious => Intent::Get {
                key,
                previous: kind == Kind::GetPrevious,
            },
            Kind::Put | Kind::CompareAndSet => {
                let bytes = value_size(self.sizes, &mut self.rng);
                Intent::Put {
                    key,
                    bytes,
                    conditional: kind == Kind::CompareAndSet,
                }
            }
            Kind::Delete => Intent::Delete { key },
            Kind::List => Intent::List { from: key },
        }
    }
}

impl Iterator for Traffic {
    type Item = Scheduled;

    fn next(&mut self) -> Option<Scheduled> {
        loop {
            let (kind, skew, fresh_share) = self.arrival()?;
            let client = match kind {
                Kind::Start if self.started == self.clients => continue,
                Kind::Start => {
                    self.started += 1;
                    self.started - 1
                }
                _ if self.started == 0 => continue,
                _ => self.rng.random_range(0..self.started),
            };
            let intent = self.intent(kind, skew, fresh_share);
            let afresh = matches!(kind, Kind::Reconnect | Kind::Start);
            return Some(Scheduled {
                at: Duration::from_secs_f64(self.now),
                client,
                intent,
                afresh,
            });
        }
    }
}

/// Log-normal around the median, clipped.
pub fn value_size(sizes: ValueBytes, rng: &mut ChaCha8Rng) -> u32 {
    let normal: f64 = rng.sample(StandardNormal);
    ((f64::from(sizes.median) * (VALUE_SIGMA * normal).exp()) as u32).clamp(sizes.min, sizes.max)
}

fn rates(phase: &Phase) -> [(Kind, f64); 9] {
    [
        (Kind::Derive, phase.derive_per_s),
        (Kind::Get, phase.get_per_s),
        (Kind::GetPrevious, phase.get_previous_per_s),
        (Kind::Put, phase.put_per_s),
        (Kind::CompareAndSet, phase.cas_per_s),
        (Kind::Delete, phase.delete_per_s),
        (Kind::List, phase.list_per_s),
        (Kind::Reconnect, phase.reconnect_per_s),
        (Kind::Start, phase.start_per_s),
    ]
}

#[cfg(test)]
mod tests {
    use super::*;

    const WORKLOAD: &str = "name = 't'\nnodes = 3\napps = 50\napp_skew = 1.1\nclients = 1000\nsecrets = 5000\n\
        [[phase]]\nseconds = 10\nget_per_s = 8000\nput_per_s = 2000\nkey_skew = 0.99\n\
        [[phase]]\nseconds = 5\n\
        [[phase]]\nseconds = 1\nlist_per_s = 1000\n";

    fn requests(text: &str, shard: Shard) -> Vec<Scheduled> {
        let workload = Workload::parse(text).unwrap();
        Traffic::new(&workload, &Population::of(&workload), shard).collect()
    }

    #[test]
    fn the_seed_fixes_the_traffic() {
        assert_eq!(
            requests(WORKLOAD, Shard::WHOLE),
            requests(WORKLOAD, Shard::WHOLE)
        );
        assert_ne!(
            requests(WORKLOAD, Shard::WHOLE),
            requests(&format!("seed = 2\n{WORKLOAD}"), Shard::WHOLE)
        );
    }

    #[test]
    fn shards_add_up_to_the_rates_of_each_phase() {
        let all: Vec<_> = (0..3)
            .flat_map(|index| requests(WORKLOAD, Shard { index, count: 3 }))
            .collect();
        let count =
            |wanted: fn(&Scheduled) -> bool| all.iter().filter(|request| wanted(request)).count();
        assert!(count(|r| matches!(r.intent, Intent::Put { .. })).abs_diff(20_000) < 600);
        assert_eq!(count(|r| (10..15).contains(&r.at.as_secs())), 0);
        assert!(count(|r| r.at.as_secs() == 15).abs_diff(1000) < 150);
        // Zipf(0.99) over 100 keys gives the first 18.9%.
        assert!(count(|r| matches!(r.intent, Intent::Get { key: 0, .. })).abs_diff(15_100) < 600);
    }

    #[test]
    fn apps_get_clients_by_their_weight_and_secrets_evenly() {
        let population = Population::of(&Workload::parse(WORKLOAD).unwrap());
        let clients_of = |app| {
            population
                .clients
                .iter()
                .filter(|client| client.app == app)
                .count()
        };
        assert_eq!((clients_of(0), clients_of(1)), (261, 122));
        assert_eq!(
            (population.preload().count(), population.keys_per_app()),
            (5000, 100)
        );
    }

    #[test]
    fn a_cold_client_is_started_before_it_is_used() {
        let mut started = 0;
        for request in requests(
            &WORKLOAD.replace("put_per_s = 2000", "start_per_s = 200"),
            Shard::WHOLE,
        ) {
            started += usize::from(request.afresh);
            assert!(request.client < started);
        }
        assert_eq!(started, 1000);
    }
}
