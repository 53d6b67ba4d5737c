//! A rolling upgrade, in steps, so that other faults can strike while it goes on.

use std::collections::VecDeque;
use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Context, Result};

use crate::cluster::{Cluster, Id};
use crate::record::{self, Micros, SECOND};
use crate::wait;

pub struct Upgrade {
    new: PathBuf,
    /// This machine's servers, each with its earliest time.
    turns: VecDeque<(Micros, Id)>,
    /// The server that must be ready before the next one stops, and when it started.
    awaited: Option<(Id, Instant)>,
    ends: Micros,
}

impl Upgrade {
    /// Spreads the restarts evenly over `seconds`. The authorities go with the replicas.
    pub fn begin(cluster: &Cluster, victims: &[Id], seconds: f64) -> Result<Self> {
        let new = cluster.spec.upgrade_to.clone();
        let has_replicas = victims.iter().any(|id| matches!(id, Id::Replica(_)));
        let mut servers = cluster.servers();
        servers.retain(|id| victims.contains(id) || has_replicas && matches!(id, Id::Authority(_)));
        let (began, length) = (record::now(), (seconds * SECOND as f64) as Micros);
        let turn = |number| began + length * number / servers.len() as u64;
        let turns = (0..).map(turn).zip(servers.iter().copied());
        Ok(Self {
            new: new.context("there is nothing to upgrade to")?,
            turns: turns.filter(|&(_, id)| cluster[id].is_here).collect(),
            awaited: None,
            ends: began + length,
        })
    }

    /// Takes the next step if it is due, and says whether the upgrade is over. A server that
    /// another fault holds keeps its turn until that ends.
    pub fn advance(&mut self, cluster: &mut Cluster, struck: &[Id]) -> Result<bool> {
        if let Some((id, started)) = self.awaited {
            match cluster[id].ready() {
                Ok(()) => self.awaited = None,
                Err(_) if struck.contains(&id) => self.awaited = Some((id, Instant::now())),
                Err(_) if cluster[id].is_running() && started.elapsed() < wait::PATIENCE => {}
                Err(why) => return Err(why.context(format!("{id} is not ready after its upgrade"))),
            }
            return Ok(false);
        }
        let is_due = |&mut (turn, id): &mut _| turn <= record::now() && !struck.contains(&id);
        if let Some((_, id)) = self.turns.pop_front_if(is_due) {
            cluster[id].kedge = self.new.clone();
            if cluster[id].is_running() {
                cluster[id].stop()?;
                cluster[id].start()?;
                self.awaited = Some((id, Instant::now()));
            }
            return Ok(false);
        }
        let is_over = self.turns.is_empty() && record::now() >= self.ends;
        if is_over {
            for id in cluster.servers() {
                if !cluster[id].is_running() {
                    cluster[id].kedge = self.new.clone();
                }
            }
            cluster.operator.kedge = self.new.clone();
        }
        Ok(is_over)
    }
}
