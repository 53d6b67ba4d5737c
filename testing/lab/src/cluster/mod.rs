//! A real cluster on this machine, for tests: the unmodified `kedge`, set up by the production commands, with each
//! process on its own loopback address behind a hostile host.
//!
//! ```no_run
//! use kedge_lab::cluster::{Cluster, Spec};
//!
//! # fn main() -> anyhow::Result<()> {
//! let mut cluster = Cluster::start(Spec::new(3))?;
//! let app = cluster.app("billing")?;
//! let load = cluster.light_load()?;
//! cluster.library(&app)?.put("password", "one")?;
//!
//! let victim = cluster.sequencer()?;
//! cluster[victim].kill();
//! cluster[victim].tamper_disk(kedge_lab::host::disk::wipe)?;
//! cluster[victim].start()?;
//! cluster.wait_serving(&[victim])?;
//!
//! assert_eq!(cluster.plain(&app, victim)?.get("password")?.value, "one");
//! cluster.finish(load)?.assert_promises_kept();
//! # Ok(())
//! # }
//! ```
//!
//! `cluster[id]` is a [`Server`], with its process, disk and clocks. Any number of clusters can run at once. Their
//! processes end with the test, however it ends. A test that panics keeps its folder; so do all if `KEDGE_LAB_KEEP`
//! is set.

mod app;
mod configure;
mod machine;
mod network;
mod observe;
mod server;
mod spec;
mod witnesses;

use std::collections::BTreeMap;
use std::net::TcpListener;
use std::ops::{Index, IndexMut};
use std::path::Path;
use std::process::Command;
use std::sync::{Arc, OnceLock};

use anyhow::{Context, Result};
use rayon::prelude::*;
use tokio::runtime::Runtime;

pub use self::app::{App, Blocking};
pub use self::network::{Flows, Harmed};
pub use self::server::{Id, Server};
use self::server::{PORT, Place};
pub use self::spec::{Machine, Spec};
use crate::host::disk;
use crate::host::network::{Cuts, Rule, Subnet};
use crate::host::process::{Group, find_program, raise_file_limit};
use crate::host::routes::Routes;
use crate::host::scratch::Scratch;
use crate::impostor::{self, Impostor};
use crate::layout::{CONFIG, KeyNode, Manifest, Operator, Site, Sites, resolve};
use crate::reference::Reference;
use crate::wait;
use crate::{access::Access, impostor::Part};

pub struct Cluster {
    pub spec: Spec,
    /// Runs any admin command: `cluster.operator.run(&["node", "remove", id])`.
    pub operator: Operator,
    pub access: Access,
    // Fields drop in order: clients, then servers, then their addresses and files.
    runtime: Runtime,
    servers: BTreeMap<Id, Server>,
    group: Arc<Group>,
    machine: Option<Machine>,
    routes: Option<Routes>,
    cuts: Option<Cuts>,
    harms: Vec<Vec<Rule>>,
    revoked: Vec<observe::Revoked>,
    reference: OnceLock<Reference>,
    /// On one machine: the servers' addresses, and the claim on them.
    subnet: Option<(Subnet, TcpListener)>,
    temporary: Option<Scratch>,
}

const PROBE_APP: &str = "lab-probe";

impl Cluster {
    /// Returns once every key node serves.
    pub fn start(spec: Spec) -> Result<Self> {
        let mut cluster = Self::prepare(spec)?;
        cluster.boot().inspect_err(|_| cluster.keep_folder())?;
        Ok(cluster)
    }

    /// Starts every server that is not running, and returns once every key node serves.
    pub fn boot(&mut self) -> Result<()> {
        self.start_servers(&self.servers())?;
        self.wait_ready(&[self.replicas(), self.nodes()].concat())?;
        self.create_probe_app()?;
        self.wait_serving(&self.nodes())?;
        if self.spec.has_witnesses && !self.servers.contains_key(&Id::Witness(0)) {
            self.add_witnesses()?;
        }
        self.reference().map(drop)
    }

    /// Makes the files and the hosts, and starts no server. Go on with [`Cluster::boot`], or start
    /// servers one by one and call [`Cluster::create_probe_app`] once the registry runs.
    pub fn prepare(spec: Spec) -> Result<Self> {
        let (folder, temporary) = match &spec.folder {
            Some(folder) => (std::path::absolute(folder)?, None),
            None => {
                let temporary = Scratch::new()?;
                (temporary.path().join("cluster"), Some(temporary))
            }
        };
        let operator = spec.operator(&folder)?;
        let (subnet, claim) = Subnet::claim()?;

        let mut hosts = 0..;
        let mut sites = |count| -> Result<Vec<_>> {
            (0..count)
                .zip(&mut hosts)
                .map(|(number, host)| site(&spec, subnet, number, host))
                .collect()
        };
        let sites = Sites {
            authorities: sites(spec.regions.len())?,
            replicas: sites(spec.replicas)?,
            nodes: sites(spec.nodes)?,
            witnesses: Vec::new(),
        };
        let manifest = operator.lay_out(&sites, spec.min_nodes, Some(subnet))?;
        spec.upgrade_to
            .iter()
            .try_for_each(|new| operator.allow_everywhere(new))?;

        let mut cluster = Self::without_servers(spec, operator)?;
        (cluster.subnet, cluster.temporary) = (Some((subnet, claim)), temporary);
        cluster.host_all(&sites, &manifest.nodes)?;
        Ok(cluster)
    }

    fn without_servers(spec: Spec, operator: Operator) -> Result<Self> {
        raise_file_limit();
        Ok(Self {
            access: Access::open(&operator.folder)?,
            runtime: tokio::runtime::Builder::new_multi_thread()
                .worker_threads(2)
                .enable_all()
                .build()?,
            servers: BTreeMap::new(),
            group: Arc::new(Group::new()?),
            machine: None,
            routes: None,
            cuts: None,
            harms: Vec::new(),
            revoked: Vec::new(),
            reference: OnceLock::new(),
            subnet: None,
            temporary: None,
            spec,
            operator,
        })
    }

    fn host_all(&mut self, sites: &Sites, nodes: &[KeyNode]) -> Result<()> {
        let mut places = Vec::new();
        for (number, site) in sites.authorities.iter().enumerate() {
            places.push(self.place(Id::Authority(number), "authority", site, None)?);
        }
        for (number, site) in sites.replicas.iter().enumerate() {
            places.push(self.place(Id::Replica(number), "registry", site, None)?);
        }
        for (number, site) in sites.witnesses.iter().enumerate() {
            places.push(self.place(Id::Witness(number), "witness", site, None)?);
        }
        self.host(places)?;
        self.host_nodes(0, nodes)
    }

    /// The app through which [`Cluster::serves`] and [`Cluster::wait_serving`] ask.
    pub fn create_probe_app(&self) -> Result<()> {
        wait::for_ok("the registry takes an order", || {
            self.operator.create_apps(&[PROBE_APP.into()])
        })
    }

    pub fn start_servers(&mut self, servers: &[Id]) -> Result<()> {
        let chosen = self
            .servers
            .par_iter_mut()
            .filter(|(id, _)| servers.contains(id));
        chosen.try_for_each(|(_, server)| server.start())
    }

    /// Kills them at one instant: none sees another go.
    pub fn kill_servers(&mut self, servers: &[Id]) {
        servers.iter().for_each(|&id| self[id].pause());
        let chosen = self
            .servers
            .par_iter_mut()
            .filter(|(id, _)| servers.contains(id));
        chosen.for_each(|(_, server)| server.kill());
    }

    /// Starts new key nodes, and does not wait for them.
    pub fn add_nodes(&mut self, count: usize) -> Result<Vec<Id>> {
        let nodes = self.prepare_nodes(count)?;
        self.start_servers(&nodes)?;
        Ok(nodes)
    }

    /// Makes new key nodes' files and hosts, and does not start them.
    pub fn prepare_nodes(&mut self, count: usize) -> Result<Vec<Id>> {
        let first = self.access.nodes.len();
        let mut manifest = Manifest::read(self.folder())?;
        if self.spans_machines() {
            self.host_nodes(first, &manifest.spares[..count])?;
        } else {
            let site = |new| {
                site(
                    &self.spec,
                    self.subnet()?,
                    first + new,
                    self.servers.len() + new,
                )
            };
            let sites = (0..count).map(site).collect::<Result<Vec<_>>>()?;
            let added = self.operator.issue_nodes(first, &sites)?;
            self.host_nodes(first, &added)?;
            manifest.nodes.extend(added);
            manifest.write(self.folder())?;
            self.access.nodes = manifest.nodes.into();
        }
        Ok((first..first + count).map(Id::Node).collect())
    }

    /// Boots a server's platform a second time, on a new host, from a copy of its disk.
    pub fn boot_clone(&mut self, original: Id) -> Result<Id> {
        let id = Id::Clone(
            self.select(|server| matches!(server.id, Id::Clone(_)))
                .len(),
        );
        let site = site(
            &self.spec,
            self.subnet()?,
            self[original].region,
            self.servers.len(),
        )?;
        let node = self[original].node.as_ref().map(|node| KeyNode {
            id: node.id,
            site: site.clone(),
        });
        let place = self.place(id, self[original].role, &site, node)?;
        disk::restore(
            &self[original].save_disk("clone")?,
            &place.folder.join("data"),
        )?;
        std::fs::copy(self[original].config(), place.folder.join(CONFIG))?;
        self.host(vec![place])?;
        self[id].start()?;
        Ok(id)
    }

    /// Kills a key node for good, and starts an impostor on its host and with its files.
    pub fn impostor(&mut self, place: Id, part: Part) -> Result<Impostor> {
        self[place].kill();
        self[place].usurped = true;
        let mut command = Command::new(find_program("kedge-lab")?);
        let mut helper = self.group.spawn_helper(command.arg("impostor"))?;
        let peers = self.nodes().into_iter().map(|it| self[it].peer_address());
        helper.tell(&impostor::Setup {
            part,
            config: self[place].config(),
            peers: peers.collect(),
        })?;
        Ok(Impostor(helper))
    }

    /// Every server, running or not.
    pub fn servers(&self) -> Vec<Id> {
        self.select(|_| true)
    }

    /// The key nodes that are not revoked, without clones and impostors.
    pub fn nodes(&self) -> Vec<Id> {
        self.select(|server| matches!(server.id, Id::Node(_)) && !server.revoked && !server.usurped)
    }

    pub fn replicas(&self) -> Vec<Id> {
        self.select(|server| matches!(server.id, Id::Replica(_)))
    }

    /// Every server in the region at this position.
    pub fn region(&self, region: usize) -> Vec<Id> {
        self.select(|server| server.region == region)
    }

    pub fn others(&self, than: &[Id]) -> Vec<Id> {
        self.select(|server| !than.contains(&server.id))
    }

    /// A key node's id and address.
    pub fn key_node(&self, id: Id) -> Result<&KeyNode> {
        self[id]
            .node
            .as_ref()
            .with_context(|| format!("{id} is not a key node"))
    }

    /// What derived keys must be. It is read from a serving node's disk once, so later faults cannot change it.
    pub fn reference(&self) -> Result<Reference> {
        if let Some(known) = self.reference.get() {
            return Ok(known.clone());
        }
        let serving = self
            .nodes()
            .into_iter()
            .find(|&node| self[node].ready().is_ok());
        let read = Reference::from_disk(
            self.folder(),
            &self[serving.context("no node serves")?].folder,
        )?;
        Ok(self.reference.get_or_init(|| read).clone())
    }

    pub fn folder(&self) -> &Path {
        &self.operator.folder
    }

    /// Leaves the folder, with its logs and records, in place when the cluster ends.
    pub fn keep_folder(&mut self) {
        if let Some(temporary) = self.temporary.take() {
            temporary.keep();
            eprintln!(
                "The cluster's logs and records are in {}.",
                self.folder().display()
            );
        }
    }

    fn subnet(&self) -> Result<Subnet> {
        Ok(self
            .subnet
            .as_ref()
            .context("this needs a cluster on one machine")?
            .0)
    }

    fn select(&self, wanted: impl Fn(&Server) -> bool) -> Vec<Id> {
        self.servers
            .values()
            .filter(|server| wanted(server))
            .map(|server| server.id)
            .collect()
    }

    fn host_nodes(&mut self, first: usize, nodes: &[KeyNode]) -> Result<()> {
        let place = |(number, node): (usize, &KeyNode)| {
            self.place(Id::Node(number), "node", &node.site, Some(node.clone()))
        };
        self.host((first..).zip(nodes).map(place).collect::<Result<_>>()?)
    }

    fn place(
        &self,
        id: Id,
        role: &'static str,
        site: &Site,
        node: Option<KeyNode>,
    ) -> Result<Place> {
        let region = self
            .spec
            .regions
            .iter()
            .position(|name| *name == site.region);
        let (host, address) = (
            kedge_server::config::host_of(&site.address)?,
            resolve(&site.address)?,
        );
        Ok(Place {
            ip: *address.ip(),
            port: address.port(),
            is_here: self.machine.as_ref().is_none_or(|it| it.host == host),
            region: region.context("the region is not the cluster's")?,
            folder: self.folder().join(id.to_string()),
            id,
            role,
            node,
        })
    }

    fn host(&mut self, places: Vec<Place>) -> Result<()> {
        let (spec, kedge, group) = (&self.spec, &self.operator.kedge, &self.group);
        let machine = self.machine.as_ref();
        let servers = places
            .into_par_iter()
            .map(|place| Ok((place.id, Server::new(place, spec, machine, kedge, group)?)));
        let mut servers = servers.collect::<Result<BTreeMap<_, _>>>()?;
        self.servers.append(&mut servers);
        Ok(())
    }
}

/// Where the server with this number among its kind runs, if it is the cluster's `host`th.
fn site(spec: &Spec, subnet: Subnet, number: usize, host: usize) -> Result<Site> {
    let region = number % spec.regions.len();
    Ok(Site {
        region: spec.regions[region].clone(),
        address: format!("{}:{PORT}", subnet.server(region, host)?),
    })
}

impl Index<Id> for Cluster {
    type Output = Server;

    fn index(&self, id: Id) -> &Server {
        self.servers
            .get(&id)
            .unwrap_or_else(|| panic!("the cluster has no {id}"))
    }
}

impl IndexMut<Id> for Cluster {
    fn index_mut(&mut self, id: Id) -> &mut Server {
        self.servers
            .get_mut(&id)
            .unwrap_or_else(|| panic!("the cluster has no {id}"))
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.kill_servers(&self.servers());
        if std::thread::panicking() || std::env::var_os("KEDGE_LAB_KEEP").is_some() {
            self.keep_folder();
        }
    }
}
