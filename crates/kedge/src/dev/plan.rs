//! The shape and the ports of a development cluster, chosen once and kept in its folder.

use std::{
    env, fs, io,
    net::{Ipv4Addr, TcpListener},
    num::NonZeroU16,
    ops::Range,
    os::unix::fs::symlink,
    path::{Path, PathBuf},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use clap::{Args, value_parser};
use kedge_server::files;
use serde::{Deserialize, Serialize};

use crate::operator::machine::{self, Address, PORTS};

const FILE: &str = "dev.toml";
const FORMAT: u32 = 1;
/// Below the ports that systems give to outgoing connections, so none is taken between two runs.
const PORT_RANGE: Range<u16> = 10_240..32_000;
/// Ports are reserved this many at a time.
const BLOCK: u16 = 32;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Plan {
    format: u32,
    pub nodes: u16,
    pub registries: u16,
    regions: Vec<String>,
    /// The authority's. The replicas' follow, then the nodes' and the witnesses'.
    first_port: u16,
    /// Then each node's port for Vault's clients comes last.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    has_vault_ports: bool,
    #[serde(default, skip_serializing_if = "is_zero")]
    pub witnesses: u16,
}

fn is_zero(count: &u16) -> bool {
    *count == 0
}

impl Plan {
    pub fn load_or_make(folder: &Path, asked: &Dev) -> Result<Self> {
        let path = folder.join(FILE);
        if !path.exists() {
            let plan = Self::make(folder, asked)?;
            files::write_private(&path, toml::to_string(&plan)?.as_bytes())?;
            return Ok(plan);
        }
        let damaged = || {
            format!(
                "{} is not from this release of `kedge dev`; choose another --dir",
                path.display()
            )
        };
        let plan: Self =
            toml::from_str(&kedge_client::files::read_text(&path)?).with_context(damaged)?;
        let end = u64::from(plan.first_port) + plan.port_count();
        ensure!(
            plan.format == FORMAT && !plan.regions.is_empty() && end <= u16::MAX.into(),
            damaged()
        );
        ensure!(
            asked.nodes.is_none_or(|it| it == plan.nodes)
                && asked.registries.is_none_or(|it| it == plan.registries)
                && asked.witnesses.is_none_or(|it| it == plan.witnesses)
                && asked.regions.as_ref().is_none_or(|it| *it == plan.regions),
            "the cluster in {} was made with --nodes {} --registries {} --witnesses {} --regions {}; keep those, or choose another --dir",
            folder.display(),
            plan.nodes,
            plan.registries,
            plan.witnesses,
            plan.regions.join(",")
        );
        ensure!(
            plan.has_vault_ports || !asked.vault_ports,
            "the cluster in {} was made without --vault-ports; choose another --dir",
            folder.display()
        );
        Ok(plan)
    }

    pub fn authority(&self) -> Address {
        self.address(0)
    }

    pub fn replica(&self, slot: u16) -> (String, Address) {
        (self.region(slot), self.address(1 + slot))
    }

    pub fn node(&self, index: u16) -> (String, Address) {
        (
            self.region(index),
            self.address(1 + self.registries + index),
        )
    }

    pub fn vault_port(&self, node: u16) -> Option<NonZeroU16> {
        NonZeroU16::new(self.ports().end - self.nodes + node).filter(|_| self.has_vault_ports)
    }

    pub fn witness(&self, index: u16) -> (String, Address) {
        let address = self.address(1 + self.registries + self.nodes + index);
        (self.region(index), address)
    }

    /// The last run's processes may take a moment to go.
    pub fn await_free_ports(&self, folder: &Path) -> Result<()> {
        let deadline = Instant::now() + Duration::from_secs(5);
        while let Some(port) = self.taken_port() {
            ensure!(
                Instant::now() < deadline,
                "port {port}, which the cluster in {} uses, is taken; stop the program that listens there, such as a server that you restarted by hand",
                folder.display()
            );
            thread::sleep(PAUSE);
        }
        Ok(())
    }

    fn make(folder: &Path, asked: &Dev) -> Result<Self> {
        let mut plan = Self {
            format: FORMAT,
            nodes: asked.nodes.unwrap_or(5),
            registries: asked.registries.unwrap_or(3),
            regions: asked
                .regions
                .clone()
                .unwrap_or(["a", "b", "c"].map(Into::into).into()),
            first_port: 0,
            has_vault_ports: asked.vault_ports,
            witnesses: asked.witnesses.unwrap_or(0),
        };
        ensure!(
            [1, 3, 5].contains(&plan.registries),
            "--registries must be 1, 3 or 5"
        );
        ensure!(
            [0, 3].contains(&plan.witnesses),
            "--witnesses must be 0 or 3"
        );
        for _ in 0..100 {
            let last_start = PORT_RANGE.end - plan.port_count() as u16;
            plan.first_port = rand::random_range(PORT_RANGE.start..last_start) / BLOCK * BLOCK;
            let mut blocks = plan.ports().step_by(BLOCK.into());
            if blocks.all(|block| reserve(block, folder)) && plan.taken_port().is_none() {
                return Ok(plan);
            }
        }
        anyhow::bail!(
            "found no {} free ports in a row; try fewer --nodes",
            plan.port_count()
        )
    }

    fn taken_port(&self) -> Option<u16> {
        self.ports()
            .find(|&port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_err())
    }

    fn ports(&self) -> Range<u16> {
        self.first_port..self.first_port + self.port_count() as u16
    }

    fn port_count(&self) -> u64 {
        let for_vault = u64::from(self.nodes) * u64::from(self.has_vault_ports);
        let servers = [1, self.registries, self.nodes, self.witnesses].map(u64::from);
        servers.iter().sum::<u64>() * u64::from(PORTS) + for_vault
    }

    fn address(&self, server: u16) -> Address {
        Address::loopback(self.first_port + server * PORTS)
    }

    fn region(&self, index: u16) -> String {
        self.regions[usize::from(index) % self.regions.len()].clone()
    }
}

/// A port that is free now may belong to a cluster that is starting or stopped. So each cluster
/// leaves a link to its folder for each block of its ports, which counts while that folder exists.
fn reserve(block: u16, folder: &Path) -> bool {
    let user = rustix::process::getuid().as_raw();
    let links = env::temp_dir().join(format!("kedge-dev-ports-{user}"));
    let link = links.join(block.to_string());
    if link.is_symlink() && !link.exists() {
        let _ = fs::remove_file(&link);
    }
    let _ = fs::create_dir_all(&links);
    let made = symlink(folder, &link);
    !made.is_err_and(|error| error.kind() == io::ErrorKind::AlreadyExists)
}

#[test]
fn clusters_that_are_not_running_get_different_ports() {
    let asked = Dev {
        dir: "".into(),
        nodes: None,
        registries: None,
        witnesses: None,
        regions: None,
        vault_ports: false,
    };
    let folders = [(); 100].map(|()| tempfile::tempdir().unwrap());
    let mut ports = folders
        .iter()
        .flat_map(|it| Plan::make(it.path(), &asked).unwrap().ports());
    let mut seen = std::collections::BTreeSet::new();
    assert!(ports.all(|port| seen.insert(port)));
}

pub(super) const PAUSE: Duration = Duration::from_millis(50);

#[derive(Args)]
pub struct Dev {
    /// Where the cluster keeps its keys, data and logs
    #[arg(long, default_value = ".kedge", value_name = "D")]
    pub(super) dir: PathBuf,
    /// How many key nodes [default: 5]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..=1000))]
    pub(super) nodes: Option<u16>,
    /// How many registry replicas: 1, 3 or 5 [default: 3]
    #[arg(long, value_name = "N")]
    pub(super) registries: Option<u16>,
    /// How many witnesses: 0 or 3 [default: 0]
    #[arg(long, value_name = "N")]
    pub(super) witnesses: Option<u16>,
    /// The regions over which the servers are spread [default: a,b,c]
    #[arg(long, value_delimiter = ',', value_parser = machine::parse_region)]
    pub(super) regions: Option<Vec<String>>,
    /// Give each key node a port for Vault's clients, for `kedge vault open`
    #[arg(long)]
    pub(super) vault_ports: bool,
}
