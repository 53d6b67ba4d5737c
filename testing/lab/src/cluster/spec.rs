//! What a cluster is to be made of.

use std::{
    num::NonZeroUsize,
    path::{Path, PathBuf},
};

use anyhow::Result;

use crate::{host::process::find_program, layout::Operator};

#[derive(Clone, Debug)]
pub struct Spec {
    pub nodes: usize,
    pub replicas: usize,
    pub min_nodes: usize,
    pub has_witnesses: bool,
    /// The floor of the workload's order, by which an outage is judged.
    pub drop_silent_above: Option<usize>,
    /// Each has an authority.
    pub regions: Vec<String>,
    /// By the positions of two regions. What is missing is 0.
    pub round_trip_ms: Vec<Vec<f64>>,
    /// Without hostile hosts nothing stands between the processes, and only process and disk faults work.
    pub hostile: bool,
    /// Faults of clocks and of full disks work even without hostile hosts.
    pub shim: bool,
    /// Tracks unsynced writes for [`Server::cut_power`], which slows each write.
    pub power_loss: bool,
    /// For each server's connections; `None` leaves the choice to the server.
    pub threads: Option<NonZeroUsize>,
    pub seed: u64,
    /// The executable; by default, the `kedge` that Cargo built beside this one.
    pub kedge: Option<PathBuf>,
    /// Another executable that the cluster allows from the start, for an upgrade.
    pub upgrade_to: Option<PathBuf>,
    /// A new folder to use and keep; by default, a temporary one.
    pub folder: Option<PathBuf>,
}

impl Spec {
    /// Three registry replicas, one region, and hostile hosts.
    pub fn new(nodes: usize) -> Self {
        Self {
            nodes,
            replicas: 3,
            min_nodes: nodes.min(3),
            has_witnesses: false,
            drop_silent_above: None,
            regions: vec!["local".into()],
            round_trip_ms: Vec::new(),
            hostile: true,
            shim: false,
            power_loss: false,
            threads: NonZeroUsize::new(1),
            seed: 0,
            kedge: None,
            upgrade_to: None,
            folder: None,
        }
    }

    /// Five registry replicas, and the regions `a`, `b` and `c`, this far apart.
    pub fn in_three_regions(nodes: usize, round_trip_ms: f64) -> Self {
        let row = |a| {
            (0..3)
                .map(|b| if a == b { 0.0 } else { round_trip_ms })
                .collect()
        };
        Self {
            replicas: 5,
            regions: ["a", "b", "c"].map(Into::into).into(),
            round_trip_ms: (0..3).map(row).collect(),
            ..Self::new(nodes)
        }
    }

    pub(super) fn operator(&self, folder: &Path) -> Result<Operator> {
        let kedge = self
            .kedge
            .clone()
            .map_or_else(|| find_program("kedge"), Ok)?;
        Ok(Operator {
            kedge: std::path::absolute(kedge)?,
            folder: folder.into(),
        })
    }
}

pub struct Machine {
    /// As the servers' addresses spell it.
    pub host: String,
    /// One machine acts as the admin.
    pub gives_orders: bool,
    /// And one as the app that abuses.
    pub abuses: bool,
    pub needs_routes: bool,
}
