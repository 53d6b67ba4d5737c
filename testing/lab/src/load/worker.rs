//! One process of the load: a single thread that owns one shard's clients.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use futures_util::{StreamExt, TryStreamExt, stream};
use kedge_client::{Client, Config, Login, Notary};
use kedge_core::limits::MAX_PAGE;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tokio::sync::mpsc;
use tokio::task::{JoinSet, LocalSet};

use super::balancers::Balancers;
use super::pace::Pacer;
use super::recorder::{Ask, Recorder};
use super::{Order, Setup, Stalls};
use crate::caller::{Caller, Protocol};
use crate::check::DEADLINE;
use crate::host::process::{hear_from_lab, tell_lab};
use crate::issuer::Issuer;
use crate::record::ClientKind;
use crate::record::{self, Answer, Condition, Micros, Request, Stage};
use crate::traffic::{self, Intent, Population, Traffic};
use crate::{access::Access, instance::Instance};
use crate::{value, wait};

struct Worker {
    setup: Setup,
    access: Access,
    issuer: Option<Issuer>,
    balancers: Balancers,
    population: Population,
    recorder: Recorder,
    /// In the order of `Shard::clients`, once they have been made.
    clients: RefCell<Vec<Member>>,
    /// The apps and keys written during the phases.
    written: RefCell<BTreeSet<(u32, u32)>>,
    last_answer: Cell<Instant>,
}

struct Member {
    /// Its place in the population.
    client: u32,
    /// How many instances have had that place before it.
    predecessors: u32,
    app: u32,
    region: u8,
    /// `None` for a plain client.
    config: Option<(Config, Option<Login>)>,
    /// `None` until a library client starts.
    caller: Option<Caller>,
    /// Its first requests that are still open: one for each time that it started afresh.
    starts: u32,
}

/// Writes in flight over all shards while loading: 50,000 a second at 160 ms each.
const PRELOAD_IN_FLIGHT: usize = 8192;
/// And for one client, which the library and the nodes bound too.
const IN_FLIGHT_A_CLIENT: usize = 512;
const CONNECTING_AT_ONCE: usize = 128;
const LIST_LIMIT: u32 = 100;
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// Carries out the lab's orders until standard input closes. Each gets one reply: an error, or null.
pub fn run() -> Result<()> {
    let Some(setup) = hear_from_lab::<Setup>()? else {
        return Ok(());
    };
    let mut access = Access::open(&setup.cluster)?;
    if let Some(seeds) = setup.workload.seed_nodes {
        access.nodes = access.nodes[..seeds].into();
    }
    let worker = Rc::new(Worker {
        access,
        issuer: (setup.workload.log_in.then(|| Issuer::of(&setup.cluster))).transpose()?,
        balancers: Balancers::default(),
        population: Population::of(&setup.workload),
        recorder: Recorder::create(&setup.record)?,
        clients: RefCell::default(),
        written: RefCell::default(),
        last_answer: Cell::new(Instant::now()),
        setup,
    });
    let (sender, mut orders) = mpsc::channel(1);
    std::thread::spawn(move || {
        while let Ok(Some(order)) = hear_from_lab::<Order>()
            && sender.blocking_send(order).is_ok()
        {}
    });
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    LocalSet::new().block_on(&runtime, async {
        let stalls = Rc::<RefCell<Stalls>>::default();
        tokio::task::spawn_local(Stalls::watch(stalls.clone()));
        while let Some(order) = orders.recv().await {
            worker.last_answer.set(Instant::now());
            let done = match order {
                Order::Preload => worker.preload().await,
                Order::Connect => worker.connect().await,
                Order::Start(at) => worker.phases(at, orders.recv()).await,
                Order::Stop => continue,
                Order::ReadBack => worker.read_back().await,
            };
            worker.recorder.flush()?;
            stalls.borrow().write(&worker.setup.record)?;
            tell_lab(&done.err().map(|error| format!("{error:#}")))?;
        }
        Ok(())
    })
}

impl Worker {
    async fn preload(&self) -> Result<()> {
        let Setup {
            workload, shard, ..
        } = &self.setup;
        let callers = self.callers_for(self.own_apps())?;
        let in_flight =
            (PRELOAD_IN_FLIGHT / shard.count as usize).min(IN_FLIGHT_A_CLIENT * callers.len());
        let mut rng = ChaCha8Rng::seed_from_u64(workload.seed);
        let puts = self.population.preload().filter_map(|(client, key)| {
            let app = self.population.clients[client as usize].app;
            let (caller, bytes) = (
                callers.get(&app)?,
                traffic::value_size(workload.value_bytes, &mut rng),
            );
            Some(self.insist(
                caller,
                app,
                move || self.recorder.put(key, Condition::None),
                bytes,
            ))
        });
        all(puts, in_flight).await
    }

    /// Makes every client's certificate and, unless they are to start cold, its connections.
    async fn connect(&self) -> Result<()> {
        let Setup {
            workload, shard, ..
        } = &self.setup;
        let members = shard.clients(workload).map(|client| self.member(client, 0));
        let members: Vec<_> = members.collect::<Result<_>>()?;
        let count = members.len();
        self.clients.replace(members);
        if workload.starts_cold() {
            return Ok(());
        }
        let first_request = |position| async move {
            let (app, caller) = self.caller(position, true)?;
            self.insist(
                &caller,
                app,
                || Request::Derive {
                    path: 0,
                    context: 0,
                },
                0,
            )
            .await
        };
        all((0..count).map(first_request), CONNECTING_AT_ONCE).await
    }

    /// Sends the shard's traffic from `start` until it ends, or until `stop` does.
    async fn phases(self: &Rc<Self>, start: Micros, stop: impl Future) -> Result<()> {
        let Setup {
            workload, shard, ..
        } = &self.setup;
        let (mut pacer, mut requests) = (Pacer::new()?, JoinSet::new());
        let send = async {
            for scheduled in Traffic::new(workload, &self.population, *shard) {
                let due = start + scheduled.at.as_micros() as Micros;
                pacer.sleep_until(due).await?;
                if scheduled.afresh && workload.new_identities {
                    self.replace(scheduled.client)?;
                }
                let (app, caller) = self.caller(scheduled.client, scheduled.afresh)?;
                let stage = self.stage(scheduled.client, scheduled.afresh);
                let region = self.clients.borrow()[scheduled.client].region;
                let worker = self.clone();
                requests.spawn_local(async move {
                    worker
                        .perform(&caller, (app, region), scheduled.intent, stage, due)
                        .await;
                    if scheduled.afresh {
                        worker.clients.borrow_mut()[scheduled.client].starts -= 1;
                    }
                });
                while let Some(ended) = requests.try_join_next() {
                    ended?;
                }
            }
            anyhow::Ok(())
        };
        tokio::select! {
            sent = send => sent?,
            _ = stop => {}
        }
        requests.join_all().await;
        Ok(())
    }

    async fn perform(
        &self,
        caller: &Caller,
        (app, region): (u32, u8),
        intent: Intent,
        stage: Stage,
        due: Micros,
    ) {
        let recorder = &self.recorder;
        let ask = |request, size| Ask {
            app,
            region,
            request,
            size,
            stage,
            due,
        };
        let ask = match intent {
            Intent::Derive { path, context } => ask(Request::Derive { path, context }, 0),
            Intent::Get { key, previous } => ask(Request::Get { key, previous }, 0),
            Intent::List { from } => ask(Request::List { from }, LIST_LIMIT),
            Intent::Delete { key } => ask(
                Request::Delete {
                    key,
                    condition: Condition::None,
                },
                0,
            ),
            Intent::Put {
                key,
                bytes,
                conditional: false,
            } => ask(recorder.put(key, Condition::None), bytes),
            // It reads first, as a program would, so that only a real race fails the condition.
            Intent::Put {
                key,
                bytes,
                conditional: true,
            } => {
                let read = Ask::unmeasured(
                    app,
                    Request::Get {
                        key,
                        previous: false,
                    },
                    0,
                );
                let condition = match recorder.ask(caller, read).await {
                    Answer::Value { version, .. } => Condition::Version(version),
                    Answer::NotFound => Condition::Absent,
                    _ => {
                        let never_sent = ask(recorder.put(key, Condition::Absent), bytes);
                        return recorder.note(caller, never_sent, (due, 0), Answer::Refused, None);
                    }
                };
                Ask {
                    due: record::now(),
                    ..ask(recorder.put(key, condition), bytes)
                }
            }
        };
        if let Request::Put { key, .. } | Request::Delete { key, .. } = ask.request {
            self.written.borrow_mut().insert((app, key));
        }
        recorder.ask(caller, ask).await;
    }

    /// Reads every secret that this shard wrote and lists its apps, so that a lost write cannot go unseen.
    async fn read_back(&self) -> Result<()> {
        self.clients.take();
        let written = self.written.take();
        let callers =
            self.callers_for(written.iter().map(|&(app, _)| app).chain(self.own_apps()))?;
        let reads = written.iter().map(|&(app, key)| {
            self.insist(
                &callers[&app],
                app,
                move || Request::Get {
                    key,
                    previous: false,
                },
                0,
            )
        });
        all(reads, IN_FLIGHT_A_CLIENT).await?;
        let list = async |app| {
            let mut from = 0;
            while let Answer::Page(page) = self
                .insist(
                    &callers[&app],
                    app,
                    || Request::List { from },
                    MAX_PAGE as u32,
                )
                .await?
                && let Some(&(last, _)) = page
                    .entries
                    .last()
                    .filter(|&&(last, _)| page.more && last >= from)
            {
                from = last + 1;
            }
            Ok(())
        };
        all(self.own_apps().map(list), CONNECTING_AT_ONCE).await
    }

    /// Repeats an unmeasured request until it is answered. Gives up when nothing has been for a long time.
    async fn insist(
        &self,
        caller: &Caller,
        app: u32,
        request: impl Fn() -> Request,
        size: u32,
    ) -> Result<Answer> {
        loop {
            match self
                .recorder
                .ask(caller, Ask::unmeasured(app, request(), size))
                .await
            {
                Answer::Nonsense(what) => bail!("a valid request got {what}"),
                Answer::Refused | Answer::Unknown
                    if self.last_answer.get().elapsed() > wait::PATIENCE =>
                {
                    bail!(
                        "no request was answered for {:?}: {}",
                        wait::PATIENCE,
                        self.recorder.last_refusal()
                    )
                }
                Answer::Refused | Answer::Unknown => tokio::time::sleep(RETRY_PAUSE).await,
                answer => {
                    self.last_answer.set(Instant::now());
                    return Ok(answer);
                }
            }
        }
    }

    /// The apps that this shard loads and lists.
    fn own_apps(&self) -> impl Iterator<Item = u32> {
        let shard = self.setup.shard;
        let apps = self.population.apps.iter().map(|&(app, _)| app);
        apps.skip(shard.index as usize)
            .step_by(shard.count as usize)
    }

    /// A library client for each app, apart from the workload's own.
    fn callers_for(&self, apps: impl Iterator<Item = u32>) -> Result<BTreeMap<u32, Caller>> {
        let Setup {
            workload, shard, ..
        } = &self.setup;
        let caller = |app: u32| {
            let region = app as usize % workload.regions.len();
            let instance = self.instance(app, workload.clients + shard.index, region)?;
            Ok((
                app,
                Caller::Library(Client::new(self.access.library(&instance)?)),
            ))
        };
        apps.collect::<BTreeSet<_>>()
            .into_iter()
            .map(caller)
            .collect()
    }

    /// Gives a client's place to a new instance of its app.
    fn replace(&self, position: usize) -> Result<()> {
        let member = &mut self.clients.borrow_mut()[position];
        *member = Member {
            starts: member.starts,
            ..self.member(member.client, member.predecessors + 1)?
        };
        Ok(())
    }

    fn member(&self, client: u32, predecessors: u32) -> Result<Member> {
        let traffic::Identity { app, region, kind } = self.population.clients[client as usize];
        // The numbers just above the first instances' are those of `callers_for`.
        let number = (predecessors.checked_mul(2 * self.setup.workload.clients))
            .and_then(|first| first.checked_add(client))
            .context("the workload has too many new instances")?;
        let instance = self.instance(app, number, region)?;
        let region = self.setup.workload.region_index(&instance.region)? as u8;
        let timeout = Duration::from_micros(DEADLINE);
        if kind != ClientKind::Library {
            let protocol = [Protocol::Http1, Protocol::Http2][client as usize % 2];
            let nodes = match kind {
                ClientKind::Proxied => {
                    self.balancers
                        .of(&self.access, region.into(), &instance.region)?
                }
                _ => self.access.nodes.clone(),
            };
            let mut plain = self.access.plain(&instance, nodes, protocol)?.of_kind(kind);
            plain.timeout = timeout;
            return Ok(Member {
                client,
                predecessors,
                app,
                region,
                config: None,
                caller: Some(plain.into()),
                starts: 0,
            });
        }
        let config = Config {
            timeout,
            ..self.access.library(&instance)?
        };
        let login = (self.issuer.as_ref()).map(|it| it.login(&value::app_name(app), number));
        Ok(Member {
            client,
            predecessors,
            app,
            region,
            config: Some((config, login.transpose()?)),
            caller: None,
            starts: 0,
        })
    }

    fn instance(&self, app: u32, number: u32, region: usize) -> Result<Instance> {
        let name = self
            .setup
            .region
            .as_ref()
            .unwrap_or(&self.setup.workload.regions[region]);
        self.access
            .instance(&value::app_name(app), number, (region, name))
    }

    fn stage(&self, position: usize, afresh: bool) -> Stage {
        let starts = &mut self.clients.borrow_mut()[position].starts;
        *starts += u32::from(afresh);
        match (afresh, *starts) {
            (true, _) => Stage::Connecting,
            (false, 0) => Stage::Measured,
            (false, _) => Stage::Starting,
        }
    }

    /// A client and its app. Afresh, it has no connection and no lease.
    fn caller(&self, position: usize, afresh: bool) -> Result<(u32, Caller)> {
        let Member {
            app,
            config,
            caller,
            ..
        } = &mut self.clients.borrow_mut()[position];
        let next = match (caller.take(), config) {
            (Some(caller), _) if !afresh => caller,
            (Some(Caller::Plain(plain)), _) => plain.afresh().into(),
            (_, config) => {
                let (mut config, login) = config.clone().context("it has no configuration")?;
                config.trust = self.access.trust()?;
                Caller::Library(start(config, login))
            }
        };
        Ok((*app, caller.insert(next).clone()))
    }
}

fn start(config: Config, login: Option<Login>) -> Client {
    let Some(login) = login else {
        return Client::new(config);
    };
    let notary = Notary {
        seeds: config.seeds,
        trust: config.trust,
        source: config.source,
    };
    Client::logging_in(login, notary, config.region)
}

/// Runs the futures, `at_once` at a time, until one fails.
async fn all<T>(
    futures: impl Iterator<Item: Future<Output = Result<T>>>,
    at_once: usize,
) -> Result<()> {
    let results = stream::iter(futures).buffer_unordered(at_once.max(1));
    results.try_for_each(async |_| Ok(())).await
}
