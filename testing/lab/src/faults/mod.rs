//! Carries out a workload's faults on time, and notes what the checker needs to know about them.

mod abuse;
mod damage;
mod majority;
mod plan;
mod strike;
mod upgrade;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tokio::task::JoinHandle;

pub use self::plan::{Strike, plan};
use self::strike::Undo;
use self::upgrade::Upgrade;
use self::{
    damage::{Damage, DamageKind, START_DISK, damage},
    majority::Outages,
};
use crate::cluster::{Cluster, Id};
use crate::record::{self, Micros, SECOND, seconds};
use crate::timeline::{Event, Span, Struck, Timeline};
use crate::wait;
use crate::workload::{Action, Target};

pub struct Injector<'a> {
    cluster: &'a mut Cluster,
    /// `None` on one machine.
    accord: Option<Box<dyn Accord>>,
    strikes: Vec<Strike>,
    start: Micros,
    /// The faults in force, by their position in `strikes`.
    active: BTreeMap<usize, Active>,
    /// With their positions in `strikes`, and their victims. One goes on at a time.
    upgrades: VecDeque<(usize, Vec<Id>, Upgrade)>,
    /// Nodes whose files are ready for a later `add`.
    spares: BTreeSet<Id>,
    watches: Vec<Watch>,
    events: Vec<Event>,
    outages: Outages,
    /// By their position in `strikes`.
    struck: BTreeMap<usize, Struck>,
}

struct Active {
    victims: Vec<Id>,
    undo: Undo,
}

/// A node that should serve soon.
struct Watch {
    node: Id,
    strike: usize,
    served: JoinHandle<Micros>,
}

/// How the machines of one run come to strike the same servers when the target is whoever leads.
pub trait Accord {
    /// The checking machine gives what it has `found` for this strike. The others give nothing, and wait for that.
    fn victims(&mut self, strike: usize, found: Option<Vec<Id>>) -> Result<Vec<Id>>;
}

/// On many machines, the time for one to look up who leads and for the others to hear it.
const LOOK_AHEAD: Micros = SECOND;
const UPGRADE_STEP: Micros = SECOND / 50;

impl<'a> Injector<'a> {
    /// Does the slow work ahead: saves the disks that will go back, and makes the files of nodes to be added.
    pub fn new(cluster: &'a mut Cluster, strikes: Vec<Strike>) -> Result<Self> {
        for id in cluster.here(&[cluster.nodes(), cluster.replicas()].concat()) {
            if strikes.iter().any(|strike| needs_start_disk(strike, id)) {
                cluster[id].save_disk(START_DISK)?;
                // Or the copy would be written out during the run, and hold up the server's own syncs.
                rustix::fs::syncfs(std::fs::File::open(cluster[id].data())?)?;
            }
        }
        cluster.wait_serving(&cluster.here(&cluster.nodes()))?;
        if strikes.iter().any(|it| it.fault.action == Action::Abuse) {
            cluster.order(&["app", "create", abuse::APP])?;
        }
        let spares = cluster.prepare_nodes(added_nodes(&strikes))?;
        Ok(Self {
            cluster,
            accord: None,
            strikes,
            start: 0,
            active: BTreeMap::new(),
            upgrades: VecDeque::new(),
            spares: spares.into_iter().collect(),
            watches: Vec::new(),
            events: Vec::new(),
            outages: Outages::default(),
            struck: BTreeMap::new(),
        })
    }

    pub fn in_accord(mut self, accord: impl Accord + 'static) -> Self {
        self.accord = Some(Box::new(accord));
        self
    }

    pub fn cluster(&self) -> &Cluster {
        self.cluster
    }

    /// Strikes and undoes until `length_s` after `start`.
    pub fn run(&mut self, start: Micros, length_s: f64) -> Result<()> {
        self.start = start;
        let mut steps = Vec::new();
        for (index, Strike { fault, .. }) in self.strikes.iter().enumerate() {
            steps.push((fault.at_s, index, true));
            steps.extend(fault.for_s.map(|lasts| (fault.at_s + lasts, index, false)));
        }
        steps.sort_by(|a, b| a.0.total_cmp(&b.0));
        for (at_s, index, begins) in steps.into_iter().filter(|step| step.0 <= length_s) {
            let due = start + (at_s * SECOND as f64) as Micros;
            let done = if begins {
                self.begin(index, due)
            } else {
                self.wait_until(due).and_then(|()| self.end(index))
            };
            done.with_context(|| {
                format!(
                    "cannot carry out {} at {at_s:.1} s",
                    self.strikes[index].fault.action
                )
            })?;
        }
        let end = start + (length_s * SECOND as f64) as Micros;
        while !self.upgrades.is_empty() && record::now() < end {
            self.wait_until(record::now() + UPGRADE_STEP)?;
        }
        Ok(())
    }

    /// Upgrades go on meanwhile.
    fn wait_until(&mut self, due: Micros) -> Result<()> {
        while record::now() < due
            && let Some((_, _, upgrade)) = self.upgrades.front_mut()
        {
            let struck = self.active.values().flat_map(|it| &it.victims).copied();
            if upgrade.advance(self.cluster, &Vec::from_iter(struck))?
                && let Some((index, victims, _)) = self.upgrades.pop_front()
            {
                self.watch(index, &victims)?;
            }
            sleep_until(due.min(record::now() + UPGRADE_STEP));
        }
        sleep_until(due);
        Ok(())
    }

    fn finish_upgrades(&mut self) -> Result<()> {
        while !self.upgrades.is_empty() {
            self.wait_until(record::now() + UPGRADE_STEP)?;
        }
        Ok(())
    }

    /// Ends the faults that are still in force, waits for the nodes to serve, and says what happened.
    pub fn finish(mut self) -> Result<Timeline> {
        while let Some(&index) = self.active.keys().next_back() {
            self.end(index)?;
        }
        self.finish_upgrades()?;
        let (mut joins, mut recoveries) = (Vec::new(), Vec::new());
        let give_up = Instant::now() + wait::PATIENCE;
        for Watch {
            node,
            strike,
            served,
        } in std::mem::take(&mut self.watches)
        {
            let to = self
                .cluster
                .served_at(served, give_up.saturating_duration_since(Instant::now()));
            if to.is_none()
                && let Err(why) = self.cluster.serves(node)
            {
                self.note(format!("{why:#}"));
            }
            let struck = self.struck.get_mut(&strike).expect("it has begun");
            struck.served.push((node.to_string(), to));
            match self.strikes[strike].fault.action {
                Action::Add => joins.push(Span {
                    from: struck.from,
                    to,
                }),
                _ => recoveries.push(Span {
                    from: struck.to,
                    to,
                }),
            }
        }
        Ok(Timeline {
            start: Some(self.start),
            events: self.events,
            regions: self.cluster.spec.regions.clone(),
            majority_down: self.outages.majority_down,
            all_nodes_down: self.outages.all_nodes_down,
            faults: self.struck.into_values().collect(),
            joins,
            recoveries,
            ..Timeline::default()
        })
    }

    fn begin(&mut self, index: usize, due: Micros) -> Result<()> {
        self.wait_until(due - LOOK_AHEAD * u64::from(self.accord.is_some()))?;
        let victims = self.agreed_victims(index)?;
        self.wait_until(due)?;
        let fault = self.strikes[index].fault.clone();
        if fault.action == Action::RaiseFormat && self.active.is_empty() {
            self.finish_upgrades()?;
        }
        self.spares.retain(|id| !victims.contains(id));
        let names: Vec<_> = victims.iter().map(Id::to_string).collect();
        self.note(match fault.target {
            Target::All | Target::Everything => fault.to_string(),
            _ => format!("{fault} ({})", names.join(" ")),
        });

        let began = record::now();
        self.active.insert(
            index,
            Active {
                victims: victims.clone(),
                undo: Undo::Nothing,
            },
        );
        self.track_majority();
        self.struck.insert(
            index,
            Struck {
                what: fault.to_string(),
                victims: names,
                from: began,
                to: began,
                served: Vec::new(),
            },
        );
        if fault.action == Action::Upgrade {
            self.active.remove(&index);
            let upgrade = Upgrade::begin(self.cluster, &victims, fault.for_s.unwrap_or(0.0))?;
            self.upgrades.push_back((index, victims, upgrade));
            return Ok(());
        }
        // A stream for each strike, so that every machine draws the same, whatever it drew for its own disks.
        let mut rng = ChaCha8Rng::seed_from_u64(self.cluster.spec.seed);
        rng.set_stream(index as u64);
        let later = &self.strikes[index + 1..];
        let is_last_rollback = |id| !later.iter().any(|strike| needs_start_disk(strike, id));
        let undo = strike::strike(self.cluster, &fault, &victims, is_last_rollback, &mut rng)?;
        if !matches!(undo, Undo::Nothing) {
            self.active.insert(index, Active { victims, undo });
            return Ok(());
        }
        self.active.remove(&index);
        self.track_majority();
        if matches!(fault.action, Action::Revoke | Action::Remove) {
            let given_up =
                |watch: &mut Watch| victims.contains(&watch.node) && !watch.served.is_finished();
            self.watches
                .extract_if(.., given_up)
                .for_each(|watch| watch.served.abort());
        }
        self.watch(index, &victims)
    }

    fn end(&mut self, index: usize) -> Result<()> {
        let Some(Active { victims, undo }) = self.active.remove(&index) else {
            return Ok(());
        };
        let fault = &self.strikes[index].fault;
        let ended = format!("end of {fault}");
        if let Undo::EndAbuse(abuser) = undo {
            self.watch(index, &[])?;
            abuser
                .into_iter()
                .for_each(|it| self.note(format!("{ended}: {}", it.stop())));
            return Ok(());
        }
        self.note(ended);
        undo.apply(self.cluster, &victims)?;
        self.track_majority();
        self.watch(index, &victims)
    }

    /// Notes that the fault's cause is gone, and watches for its nodes to serve.
    fn watch(&mut self, strike: usize, victims: &[Id]) -> Result<()> {
        self.struck
            .entry(strike)
            .and_modify(|struck| struck.to = record::now());
        for node in self
            .cluster
            .here(&self.cluster.nodes())
            .into_iter()
            .filter(|node| victims.contains(node))
        {
            self.watches.push(Watch {
                node,
                strike,
                served: self.cluster.when_serving(node)?,
            });
        }
        Ok(())
    }

    fn track_majority(&mut self) {
        let in_force = self.active.iter();
        let in_force =
            in_force.map(|(&index, active)| (&self.strikes[index].fault, &active.victims[..]));
        let mut nodes = self.cluster.nodes();
        nodes.retain(|node| !self.spares.contains(node));
        self.outages.track(
            &nodes,
            self.cluster.spec.drop_silent_above,
            &self.cluster.replicas(),
            in_force,
        );
    }

    fn agreed_victims(&mut self, index: usize) -> Result<Vec<Id>> {
        let strike = &self.strikes[index];
        let is_planned = strike.victims.is_some();
        let found = (is_planned || self.cluster.gives_orders()).then(|| self.victims(strike));
        match (found.transpose()?, &mut self.accord) {
            (found, Some(accord)) if !is_planned => accord.victims(index, found),
            (found, _) => found.context("no machine says who leads"),
        }
    }

    fn victims(&self, strike: &Strike) -> Result<Vec<Id>> {
        let cluster = &*self.cluster;
        let mut victims = match (&strike.victims, &strike.fault.target) {
            (Some(victims), _) => victims.clone(),
            (None, Target::Sequencer) => vec![cluster.sequencer()?],
            (None, Target::RegistryLeader) => vec![cluster.registry_leader()?],
            (None, target) => {
                let mut region = cluster.region(cluster[cluster.registry_leader()?].region);
                region.retain(|id| match id {
                    Id::Node(_) => !self.spares.contains(id),
                    Id::Replica(_) => *target == Target::LeaderRegion,
                    _ => false,
                });
                region
            }
        };
        victims.retain(|&id| !cluster[id].revoked);
        Ok(victims)
    }

    fn note(&mut self, what: String) {
        let at = record::now();
        eprintln!("{:>7.1} s  {what}", seconds(at.saturating_sub(self.start)));
        self.events.push(Event { at, what });
    }
}

pub fn added_nodes(strikes: &[Strike]) -> usize {
    let added = strikes.iter().filter(|it| it.fault.action == Action::Add);
    added.flat_map(|strike| &strike.victims).flatten().count()
}

fn needs_start_disk(strike: &Strike, id: Id) -> bool {
    let goes_back = |it: Damage| matches!(it.kind, DamageKind::Rollback | DamageKind::Splice);
    damage(strike.fault.action).is_some_and(goes_back)
        && strike.victims.as_ref().is_none_or(|it| it.contains(&id))
}

fn sleep_until(time: Micros) {
    std::thread::sleep(Duration::from_micros(time.saturating_sub(record::now())));
}
