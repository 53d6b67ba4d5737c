//! A cluster that spans machines, as one of them sees it: it knows every server, and can touch only its own.

use anyhow::{Context, Result};

use super::{
    Cluster, Id,
    spec::{Machine, Spec},
};
use crate::host::routes::Routes;
use crate::layout::{Manifest, Sites};

impl Cluster {
    /// Makes the folder that every machine needs a copy of. Key nodes past [`Spec::nodes`] are for adding later.
    pub fn lay_out_for(spec: &Spec, sites: &Sites) -> Result<()> {
        let operator = spec.operator(spec.folder.as_ref().context("it has no folder")?)?;
        let mut manifest = operator.lay_out(sites, spec.min_nodes, None)?;
        manifest.spares = manifest.nodes.split_off(spec.nodes);
        manifest.write(&operator.folder)?;
        for (number, site) in sites.witnesses.iter().enumerate() {
            operator.make_witness(number, site)?;
        }
        spec.upgrade_to
            .iter()
            .try_for_each(|new| operator.allow_everywhere(new))
    }

    /// Takes a copy of that folder, and starts no server.
    pub fn join(spec: Spec, sites: &Sites, machine: Machine) -> Result<Self> {
        let operator = spec.operator(spec.folder.as_ref().context("it has no folder")?)?;
        let manifest = Manifest::read(&operator.folder)?;
        let needs_routes = machine.needs_routes;
        let own = crate::layout::resolve(&format!("{}:0", machine.host))?;
        let mut cluster = Self::without_servers(spec, operator)?;
        cluster.machine = Some(machine);
        cluster.host_all(sites, &manifest.nodes)?;
        cluster.routes = needs_routes.then(|| Routes::new(*own.ip())).transpose()?;
        Ok(cluster)
    }

    /// Those of these servers that run on this machine.
    pub fn here(&self, servers: &[Id]) -> Vec<Id> {
        servers
            .iter()
            .copied()
            .filter(|&id| self[id].is_here)
            .collect()
    }

    pub fn spans_machines(&self) -> bool {
        self.machine.is_some()
    }

    pub fn abuses(&self) -> bool {
        self.machine.as_ref().is_none_or(|it| it.abuses)
    }

    pub fn gives_orders(&self) -> bool {
        self.machine.as_ref().is_none_or(|it| it.gives_orders)
    }
}
