//! Carries out a workload's faults on time, and notes what the checker needs to know about them.

mod plan;
mod strike;

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tokio::task::JoinHandle;

pub use self::plan::{Strike, plan};
use self::strike::Undo;
use crate::cluster::{Cluster, Id};
use crate::record::{self, Micros, SECOND, seconds};
use crate::timeline::{Event, Span, Timeline};
use crate::wait;
use crate::workload::{Action, Target};

pub struct Injector<'a> {
    cluster: &'a mut Cluster,
    strikes: Vec<Strike>,
    rng: ChaCha8Rng,
    start: Micros,
    /// The faults in force, by their position in `strikes`.
    active: BTreeMap<usize, Active>,
    /// Nodes whose files are ready for a later `add`.
    spares: BTreeSet<Id>,
    watches: Vec<Watch>,
    events: Vec<Event>,
    majority_down: Vec<Span>,
}

struct Active {
    victims: Vec<Id>,
    undo: Undo,
}

/// A node that should serve soon.
struct Watch {
    node: Id,
    joins: bool,
    from: Micros,
    served: JoinHandle<Micros>,
}

#[derive(Clone, Copy)]
struct Damage {
    kind: DamageKind,
    /// Under the running server, with no restart.
    live: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum DamageKind {
    Rollback,
    Wipe,
    Corrupt,
    Truncate,
    Swap,
    Splice,
}

/// The name of the copies that rollbacks and splices use.
const START_DISK: &str = "start";

impl<'a> Injector<'a> {
    /// Does the slow work ahead: saves the disks that will go back, and makes the files of nodes to be added.
    pub fn new(cluster: &'a mut Cluster, strikes: Vec<Strike>) -> Result<Self> {
        let goes_back = |strike: &&Strike| {
            damage(strike.fault.action)
                .is_some_and(|it| matches!(it.kind, DamageKind::Rollback | DamageKind::Splice))
        };
        let (present, nodes) = (
            [cluster.nodes(), cluster.replicas()].concat(),
            cluster.nodes(),
        );
        for id in present {
            let may_hit = |strike: &Strike| {
                strike
                    .victims
                    .as_ref()
                    .is_none_or(|victims| victims.contains(&id))
            };
            if strikes.iter().filter(goes_back).any(may_hit) {
                cluster[id].save_disk(START_DISK)?;
            }
        }
        cluster.wait_serving(&nodes)?;
        let added = strikes
            .iter()
            .filter(|strike| strike.fault.action == Action::Add);
        let spares =
            cluster.prepare_nodes(added.flat_map(|strike| &strike.victims).flatten().count())?;
        Ok(Self {
            rng: ChaCha8Rng::seed_from_u64(cluster.spec.seed),
            cluster,
            strikes,
            start: 0,
            active: BTreeMap::new(),
            spares: spares.into_iter().collect(),
            watches: Vec::new(),
            events: Vec::new(),
            majority_down: Vec::new(),
        })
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
            std::thread::sleep(Duration::from_micros(due.saturating_sub(record::now())));
            let done = if begins {
                self.begin(index)
            } else {
                self.end(index)
            };
            done.with_context(|| {
                format!(
                    "cannot carry out {} at {at_s:.1} s",
                    self.strikes[index].fault.action
                )
            })?;
        }
        Ok(())
    }

    /// Ends the faults that are still in force, waits for the nodes to serve, and says what happened.
    pub fn finish(mut self) -> Result<Timeline> {
        while let Some(&index) = self.active.keys().next_back() {
            self.end(index)?;
        }
        let (mut joins, mut recoveries) = (Vec::new(), Vec::new());
        let give_up = Instant::now() + wait::PATIENCE;
        for Watch {
            node,
            joins: is_join,
            from,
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
            if is_join { &mut joins } else { &mut recoveries }.push(Span { from, to });
        }
        Ok(Timeline {
            events: self.events,
            majority_down: self.majority_down,
            joins,
            recoveries,
            ..Timeline::default()
        })
    }

    fn begin(&mut self, index: usize) -> Result<()> {
        let Strike { fault, victims } = self.strikes[index].clone();
        let mut victims = match (victims, &fault.target) {
            (Some(victims), _) => victims,
            (None, Target::Sequencer) => vec![self.cluster.sequencer()?],
            (None, _) => vec![self.cluster.registry_leader()?],
        };
        victims.retain(|&id| !self.cluster[id].revoked);
        self.spares.retain(|id| !victims.contains(id));
        let names: Vec<_> = victims.iter().map(Id::to_string).collect();
        self.note(format!(
            "{} {} ({})",
            fault.action,
            fault.target,
            names.join(" ")
        ));

        let began = record::now();
        self.active.insert(
            index,
            Active {
                victims: victims.clone(),
                undo: Undo::Nothing,
            },
        );
        self.track_majority();
        let undo = strike::strike(
            self.cluster,
            fault.action,
            &victims,
            fault.for_s.is_some(),
            &mut self.rng,
        )?;
        if !matches!(undo, Undo::Nothing) {
            self.active.insert(index, Active { victims, undo });
            return Ok(());
        }
        self.active.remove(&index);
        self.track_majority();
        if fault.action == Action::Revoke {
            let given_up =
                |watch: &mut Watch| victims.contains(&watch.node) && !watch.served.is_finished();
            self.watches
                .extract_if(.., given_up)
                .for_each(|watch| watch.served.abort());
        }
        let joins = fault.action == Action::Add;
        self.watch(&victims, joins, if joins { began } else { record::now() })
    }

    fn end(&mut self, index: usize) -> Result<()> {
        let Some(Active { victims, undo }) = self.active.remove(&index) else {
            return Ok(());
        };
        let fault = &self.strikes[index].fault;
        self.note(format!("end of {} {}", fault.action, fault.target));
        undo.apply(self.cluster, &victims)?;
        self.track_majority();
        self.watch(&victims, false, record::now())
    }

    fn watch(&mut self, victims: &[Id], joins: bool, from: Micros) -> Result<()> {
        for node in self
            .cluster
            .nodes()
            .into_iter()
            .filter(|node| victims.contains(node))
        {
            self.watches.push(Watch {
                node,
                joins,
                from,
                served: self.cluster.when_serving(node)?,
            });
        }
        Ok(())
    }

    fn track_majority(&mut self) {
        let mut nodes = self.cluster.nodes();
        nodes.retain(|node| !self.spares.contains(node));
        let groups = [nodes, self.cluster.replicas()];
        let has_majorities = |up: &dyn Fn(&Id) -> bool| {
            groups
                .iter()
                .all(|group| 2 * group.iter().filter(|id| up(id)).count() > group.len())
        };
        let mut down = BTreeSet::new();
        for (&index, Active { victims, .. }) in &self.active {
            use Action::*;
            match self.strikes[index].fault.action {
                Partition | PartitionOneWay if has_majorities(&|id| victims.contains(id)) => {
                    down.extend(self.cluster.others(victims))
                }
                Partition | PartitionOneWay | Kill | Restart | Pause | PowerLoss | FillDisk => {
                    down.extend(victims)
                }
                action if damage(action).is_some() => down.extend(victims),
                _ => {}
            }
        }
        let open = self
            .majority_down
            .last_mut()
            .filter(|span| span.to.is_none());
        match (has_majorities(&|id| !down.contains(id)), open) {
            (true, Some(span)) => span.to = Some(record::now()),
            (false, None) => self.majority_down.push(Span {
                from: record::now(),
                to: None,
            }),
            _ => {}
        }
    }

    fn note(&mut self, what: String) {
        let at = record::now();
        eprintln!("{:>7.1} s  {what}", seconds(at.saturating_sub(self.start)));
        self.events.push(Event { at, what });
    }
}

fn damage(action: Action) -> Option<Damage> {
    use Action::*;
    let kind = match action {
        RollbackDisk | RollbackLiveDisk => DamageKind::Rollback,
        WipeDisk | WipeLiveDisk => DamageKind::Wipe,
        CorruptDisk | CorruptLiveDisk => DamageKind::Corrupt,
        TruncateDisk | TruncateLiveDisk => DamageKind::Truncate,
        SwapDisk | SwapLiveDisk => DamageKind::Swap,
        SpliceDisk | SpliceLiveDisk => DamageKind::Splice,
        _ => return None,
    };
    let live = matches!(
        action,
        RollbackLiveDisk
            | WipeLiveDisk
            | CorruptLiveDisk
            | TruncateLiveDisk
            | SwapLiveDisk
            | SpliceLiveDisk
    );
    Some(Damage { kind, live })
}
