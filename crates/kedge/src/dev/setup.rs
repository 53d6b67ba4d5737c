//! Runs the production commands that a development cluster still lacks.
//!
//! Each step's result appears whole or not at all, so a run that was cut short is simply resumed.

use std::{
    num::{NonZeroU16, NonZeroUsize},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result};
use kedge_core::{attest::PlatformCredential, ids::NodeId};
use kedge_server::files::{self, Stored};

use super::plan::Plan;
use crate::operator::{
    Operator, RELEASES,
    backup::open::Opened,
    init::{self, Init, Shape},
    issue,
    machine::{self, Address, NodeOptions},
    platform, release, restore, witness,
};
use crate::report::Report;

pub const APPS: [&str; 2] = ["demo", "other"];
const CERTIFICATE_LIFETIME: Duration = Duration::from_hours(10 * 365 * 24);
const CLUSTER: &str = "cluster";
/// Apart from the cluster's folder, so that a copy of that can go back without them.
const WITNESSES: &str = "witnesses";
const SEEDS: usize = 8;

/// Where everything is. All paths are absolute.
pub struct Layout {
    pub folder: PathBuf,
    pub executable: PathBuf,
    pub admin: PathBuf,
    pub ca: PathBuf,
    pub logs: PathBuf,
    pub servers: Vec<Server>,
}

#[derive(Clone)]
pub struct Server {
    /// As `kedge serve` names it.
    pub role: &'static str,
    pub node: Option<NodeId>,
    pub region: String,
    pub address: Address,
    pub vault_port: Option<NonZeroU16>,
    pub folder: PathBuf,
    pub command: Vec<String>,
    pub log: PathBuf,
}

impl Layout {
    pub fn prepare(folder: &Path, plan: &Plan) -> Result<Self> {
        let cluster = folder.join(CLUSTER);
        let mut layout = Self {
            folder: folder.into(),
            executable: std::env::current_exe().context("cannot find the running executable")?,
            admin: cluster.join(init::admin_file(0)),
            ca: cluster.join(init::NODE_CA),
            logs: folder.join("logs"),
            servers: Vec::new(),
        };
        if !cluster.exists() {
            init(&cluster, plan).run()?;
        }
        let mut operator = Operator::load(&layout.admin)?;
        let authority = (String::new(), plan.authority());
        layout.add("authority", &cluster, &init::authority_folder(0), authority);
        for slot in 0..plan.registries {
            let name = init::replica_folder(slot.into());
            layout.add("registry", &cluster, &name, plan.replica(slot));
        }
        for index in 0..plan.nodes {
            let server = layout.add(
                "node",
                &cluster,
                &restore::cluster::node_folder(index.into()),
                plan.node(index),
            );
            let options = node_options(plan, index);
            server.vault_port = options.vault_port;
            server.node = Some(issue_platform(&mut operator, server, options)?);
        }
        for index in 0..plan.witnesses {
            let name = format!("witness-{index}");
            let server = layout.add(
                "witness",
                &folder.join(WITNESSES),
                &name,
                plan.witness(index),
            );
            if !server.folder.exists() {
                witness::make_folder(&operator, &server.address, &server.folder)?;
            }
        }
        layout.allow_this_build(&mut operator)?;
        Ok(layout)
    }

    /// The profile of one of the [`APPS`].
    pub fn app(&self, name: &str) -> PathBuf {
        self.folder.join(format!("apps/{name}.toml"))
    }

    fn add(
        &mut self,
        role: &'static str,
        cluster: &Path,
        name: &str,
        (region, address): (String, Address),
    ) -> &mut Server {
        let folder = cluster.join(name);
        let text = |path: &Path| path.to_string_lossy().into_owned();
        let (executable, config) = (text(&self.executable), text(&folder.join(machine::CONFIG)));
        self.servers.push_mut(Server {
            role,
            node: None,
            region,
            address,
            vault_port: None,
            folder,
            command: vec![executable, "serve".into(), role.into(), config],
            log: self.logs.join(format!("{name}.log")),
        })
    }

    fn allow_this_build(&self, operator: &mut Operator) -> Result<()> {
        let measurement = files::measure_self()?;
        let file_in = |releases: &Path| files::release_path(releases, &measurement);
        if !file_in(&operator.releases()).exists() {
            release::allow(operator, measurement, true)?;
        }
        for server in self
            .servers
            .iter()
            .filter(|it| ["registry", "node"].contains(&it.role))
        {
            let releases = server.folder.join(RELEASES);
            if !file_in(&releases).exists() {
                machine::copy_releases(&operator.releases(), &releases)?;
            }
        }
        Ok(())
    }

    /// Once the cluster serves, so that they name its master secret.
    pub fn issue_certificates(&self, operator: &Operator) -> Result<()> {
        for name in APPS.into_iter().filter(|name| !self.app(name).exists()) {
            let (app, out) = (name.parse()?, self.app(name));
            issue::Issue::of_writer(app, "dev".into(), CERTIFICATE_LIFETIME, out).run(operator)?;
        }
        Ok(())
    }
}

/// The cluster of a new development folder, from a backup.
pub fn restore(folder: &Path, plan: &Plan, opened: Opened<'_>) -> Result<Report> {
    let nodes = (0..plan.nodes).map(|it| (plan.node(it).0, node_options(plan, it), None));
    let purpose = restore::Purpose::Development;
    let earlier = restore::cluster::EarlierClusters::of(&opened, None, None)?;
    restore::cluster::restore(
        &init(&folder.join(CLUSTER), plan),
        nodes.collect(),
        opened,
        purpose,
        &earlier,
    )
}

pub fn has_cluster(folder: &Path) -> Result<bool> {
    Ok(folder.join(CLUSTER).try_exists()?)
}

fn init(folder: &Path, plan: &Plan) -> Init {
    let shape = Shape {
        authorities: vec![plan.authority()],
        replicas: (0..plan.registries)
            .map(|slot| plan.replica(slot))
            .collect(),
        seeds: (0..plan.nodes)
            .take(SEEDS)
            .map(|index| plan.node(index).1)
            .collect(),
        min_nodes: plan.nodes / 2 + 1,
        admins: 1,
        admin_keys: Vec::new(),
        replica_keys: Vec::new(),
        machine_key: None,
        threshold: 1,
    };
    let folder = folder.into();
    Init { folder, shape }
}

fn node_options(plan: &Plan, index: u16) -> NodeOptions {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    NodeOptions {
        names: vec!["localhost".into()],
        // Twice its share of the machine, since the nodes are seldom all busy.
        threads: NonZeroUsize::new(cores.min((2 * cores).div_ceil(plan.nodes.into()))),
        vault_port: plan.vault_port(index),
        ..NodeOptions::at(plan.node(index).1)
    }
}

fn issue_platform(
    operator: &mut Operator,
    server: &Server,
    options: NodeOptions,
) -> Result<NodeId> {
    if !server.folder.exists() {
        platform::issue(operator, &server.region, options, None, &server.folder)?;
    }
    Ok(PlatformCredential::read(&server.folder.join(machine::CREDENTIAL))?.node())
}
