//! Watches a cluster: who serves, who leads, and whether what its clients got was right.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use kedge_client::{Code, Error, Which};
use kedge_core::ids::NodeId;
use tokio::task::JoinHandle;

use super::{Cluster, Id};
use crate::caller::Plain;
use crate::check::{Checker, Report};
use crate::load::{self, Load, Placement};
use crate::record::{self, Micros};
use crate::stalls::counting_stalls;
use crate::timeline::{Revocation, ServerUsage, Timeline};
use crate::traffic::Shard;
use crate::wait;
use crate::workload::Workload;

pub(super) struct Revoked {
    id: Id,
    acknowledged: Micros,
    last_served: Arc<AtomicU64>,
}

const PROBE_PAUSE: Duration = Duration::from_millis(100);
/// A probe that hangs on a dead link must not hide that the node is back.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
const LIGHT: &str = include_str!("light.toml");

impl Cluster {
    /// Succeeds if the node answers a plain client's read, which it has to confirm with the registry.
    pub fn serves(&self, node: Id) -> Result<()> {
        let answer = self.block_on(read(&self.probe(node)?));
        answer.with_context(|| format!("{node} does not serve"))
    }

    pub fn wait_serving(&self, nodes: &[Id]) -> Result<()> {
        self.wait_ready(nodes)?;
        let probes = nodes.iter().map(|&node| self.when_serving(node));
        for (probe, &node) in probes.collect::<Result<Vec<_>>>()?.into_iter().zip(nodes) {
            if self.served_at(probe, wait::PATIENCE).is_none() {
                self.serves(node)?;
            }
        }
        Ok(())
    }

    /// Waits until each of these servers says on `/readyz` that it is ready.
    pub fn wait_ready(&self, servers: &[Id]) -> Result<()> {
        servers.iter().try_for_each(|&id| {
            let server = &self[id];
            // Waiting is pointless once the process has ended.
            let ready = || {
                if server.is_running() {
                    server.ready().map(Ok)
                } else {
                    Ok(server.ready())
                }
            };
            wait::for_ok(&format!("{id} is ready"), ready).flatten()
        })
    }

    /// Waits until there is one.
    pub fn sequencer(&self) -> Result<Id> {
        wait::for_ok("there is a sequencer", || {
            let id: NodeId = serde_json::from_value(self.operator.status()?["sequencer"].take())?;
            let is_it = |&node: &Id| self[node].node.as_ref().is_some_and(|node| node.id == id);
            self.nodes()
                .into_iter()
                .find(is_it)
                .context("it is not a known, unrevoked node")
        })
    }

    /// Waits until there is one.
    pub fn registry_leader(&self) -> Result<Id> {
        wait::for_ok("the registry has a leader", || {
            Ok(Id::Replica(serde_json::from_value(
                self.operator.status()?["leader"].take(),
            )?))
        })
    }

    /// `kedge node revoke`. The process runs on, and [`Cluster::check`] judges what it serves and gets from now.
    pub fn revoke(&mut self, node: Id) -> Result<()> {
        if !self.gives_orders() {
            self[node].revoked = true;
            return Ok(());
        }
        let id = self.key_node(node)?.id.to_string();
        wait::for_ok("the revocation is acknowledged", || {
            self.operator.run(&["node", "revoke", &id])
        })?;
        self.watch_revoked(node)
    }

    /// Kills the nodes for good, and takes them out with `kedge node remove`.
    pub fn remove(&mut self, nodes: &[Id]) -> Result<()> {
        self.kill_servers(nodes);
        let mut command = vec!["node".to_owned(), "remove".to_owned()];
        for &node in nodes {
            command.push(self.key_node(node)?.id.to_string());
            self[node].revoked = true;
        }
        let command: Vec<_> = command.iter().map(String::as_str).collect();
        self.order(&command)
    }

    /// Repeats an admin's command until it succeeds. Of many machines, only one gives it.
    pub fn order(&self, command: &[&str]) -> Result<()> {
        if self.gives_orders() {
            wait::for_ok("the order is acknowledged", || self.operator.run(command))?;
        }
        Ok(())
    }

    /// As [`Cluster::revoke`], for a node that another order has just revoked, such as that of its release.
    pub fn watch_revoked(&mut self, node: Id) -> Result<()> {
        let last_served = Arc::<AtomicU64>::default();
        self.revoked.push(Revoked {
            id: node,
            acknowledged: record::now(),
            last_served: last_served.clone(),
        });
        self[node].revoked = true;
        let probe = self.probe(node)?;
        self.runtime.spawn(async move {
            loop {
                let sent = record::now();
                let ask =
                    async { probe.derive("probe", "").await.is_ok() || read(&probe).await.is_ok() };
                if let (true, stalled) = counting_stalls(std::pin::pin!(ask)).await {
                    last_served.store(sent.max(record::now() - stalled), Ordering::Relaxed);
                }
                tokio::time::sleep(PROBE_PAUSE * 5).await;
            }
        });
        Ok(())
    }

    /// Starts a light mixed load from library and plain clients. It runs until [`Cluster::finish`].
    pub fn light_load(&self) -> Result<Load> {
        let workload = Workload {
            regions: self.spec.regions.clone(),
            seed: self.spec.seed,
            ..Workload::parse(LIGHT)?
        };
        let mut load = self.prepare_load(&workload)?;
        load.connect()?;
        load.start(record::now())?;
        Ok(load)
    }

    /// Creates the workload's apps and writes its secrets. The load's next step is [`Load::connect`].
    pub fn prepare_load(&self, workload: &Workload) -> Result<Load> {
        ensure!(
            workload.regions == self.spec.regions,
            "the workload's regions are not the cluster's"
        );
        load::admit(workload, &self.operator)?;
        let records = &self.folder().join("records");
        let placement = Placement {
            cluster: self.folder(),
            records,
            share: Shard::WHOLE,
            region: None,
        };
        let mut load = Load::new(workload, &placement)?;
        load.preload()?;
        Ok(load)
    }

    /// Stops the load, reads back what it wrote, and checks everything. The cluster must be able to serve.
    pub fn finish(&mut self, mut load: Load) -> Result<Report> {
        load.stop()?;
        load.read_back()?;
        self.check()
    }

    /// Checks the revocations, that no server crashed, and the records of every load that has stopped.
    pub fn check(&mut self) -> Result<Report> {
        let timeline = self.observe(Timeline::default())?;
        self.report(&timeline, &BTreeMap::new())
    }

    pub(crate) fn report(
        &self,
        timeline: &Timeline,
        expect: &BTreeMap<String, f64>,
    ) -> Result<Report> {
        let folder = self.folder().join("records");
        let records = if folder.exists() {
            load::records_in(&folder)?
        } else {
            Vec::new()
        };
        let checker = Checker::new(Some(self.reference()?), 0).read(&records)?;
        Ok(checker.report(timeline, expect))
    }

    /// Adds the revocations, the crashes and each server's costs so far.
    pub(crate) fn observe(&mut self, mut timeline: Timeline) -> Result<Timeline> {
        let flows = self.flows()?;
        let flow = |from: Id, to: Id, cluster: &Self| {
            flows
                .get(&(cluster[from].ip, cluster[to].ip))
                .copied()
                .unwrap_or_default()
        };
        for Revoked {
            id,
            acknowledged,
            last_served,
        } in &self.revoked
        {
            let received = self
                .nodes()
                .into_iter()
                .map(|from| flow(from, *id, self).last_data);
            timeline.revocations.push(Revocation {
                node: self.key_node(*id)?.id,
                acknowledged: *acknowledged,
                last_sent_to: received.max().unwrap_or(0),
                last_served: last_served.load(Ordering::Relaxed),
            });
        }
        let all = self.servers();
        for id in self.here(&all) {
            if !self[id].is_running() {
                self[id].kill();
            }
            timeline.crashes.extend(self[id].crashes.clone());
            let usage = self[id].usage();
            timeline.servers.push(ServerUsage {
                name: id.to_string(),
                cpu_s: usage.cpu_s,
                peak_resident_bytes: usage.peak_resident_bytes,
                peer_bytes: all
                    .iter()
                    .map(|&peer| flow(id, peer, self).bytes + flow(peer, id, self).bytes)
                    .sum(),
            });
        }
        Ok(timeline)
    }

    /// Watches in the background for the time at which the node next serves.
    pub(crate) fn when_serving(&self, node: Id) -> Result<JoinHandle<Micros>> {
        let mut probe = self.probe(node)?;
        probe.timeout = PROBE_TIMEOUT;
        Ok(self.runtime.spawn(async move {
            while read(&probe).await.is_err() {
                tokio::time::sleep(PROBE_PAUSE).await;
            }
            record::now()
        }))
    }

    pub(crate) fn served_at(
        &self,
        mut watch: JoinHandle<Micros>,
        patience: Duration,
    ) -> Option<Micros> {
        let served = self.block_on(async { tokio::time::timeout(patience, &mut watch).await });
        watch.abort();
        served.ok()?.ok()
    }
}

async fn read(probe: &Plain) -> Result<(), Error> {
    match probe.get("probe", Which::Current).await {
        Err(error) if error.code != Code::NotFound => Err(error),
        _ => Ok(()),
    }
}
