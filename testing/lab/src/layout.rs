//! Makes a cluster's files with the commands that an operator uses: one folder for each server.

use std::ffi::OsStr;
use std::fs;
use std::net::{SocketAddr, SocketAddrV4, ToSocketAddrs};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, bail, ensure};
use kedge_core::ids::NodeId;
use rayon::prelude::*;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::host::network::Subnet;

/// Where each server will run.
#[derive(Clone, Debug, Default)]
pub struct Sites {
    pub authorities: Vec<Site>,
    pub replicas: Vec<Site>,
    pub nodes: Vec<Site>,
    /// Only for a cluster that spans machines.
    pub witnesses: Vec<Site>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Site {
    pub region: String,
    /// `HOST:PORT`. Metrics are on the next port, and a key node's peers use the one after that.
    pub address: String,
}

/// What the load needs to know about a cluster, beside the files that `kedge init` makes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Manifest {
    pub nodes: Vec<KeyNode>,
    #[serde(default)]
    pub replicas: Vec<Site>,
    /// Nodes that have files, but start only later.
    #[serde(default)]
    pub spares: Vec<KeyNode>,
    /// On one machine: where clients take their addresses from, so that hosts know their regions.
    pub subnet: Option<Subnet>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeyNode {
    pub id: NodeId,
    #[serde(flatten)]
    pub site: Site,
}

/// The `kedge` executable, acting as the admin of the cluster in `folder`.
#[derive(Clone, Debug)]
pub struct Operator {
    pub kedge: PathBuf,
    pub folder: PathBuf,
}

/// The name of the configuration in each server's folder.
pub const CONFIG: &str = "server.toml";
/// Every node's certificate has it too, so that a load balancer can listen there.
pub const BALANCER_HOST: &str = "127.0.0.1";
const MANIFEST: &str = "lab.json";
/// Keeps each order far below any limit on a message's size.
const APPS_AN_ORDER: usize = 500;

impl Site {
    /// The sites of each role, from lines of `ROLE REGION HOST:PORT`. `#` starts a comment.
    pub fn parse_list<const N: usize>(text: &str, roles: [&str; N]) -> Result<[Vec<Self>; N]> {
        let mut lists = roles.map(|_| Vec::new());
        for (number, line) in (1..).zip(text.trim_start_matches('\u{feff}').lines()) {
            let words = line.split('#').next().unwrap_or_default();
            let (role, region, address) = match words.split_whitespace().collect::<Vec<_>>()[..] {
                [] => continue,
                [role, region, address] => (role, region, address),
                _ => ("", "", ""),
            };
            let Some(list) = roles.iter().position(|&it| it == role) else {
                bail!(
                    "line {number} is not `{} REGION HOST:PORT`",
                    roles.join("|")
                );
            };
            if !matches!(role, "load" | "abuse") {
                kedge_server::config::host_of(address)
                    .with_context(|| format!("in line {number}"))?;
            }
            lists[list].push(Self {
                region: region.into(),
                address: address.into(),
            });
        }
        Ok(lists)
    }
}

impl Sites {
    /// One server a line: `authority|registry|node REGION HOST:PORT`.
    pub fn parse(text: &str) -> Result<Self> {
        let [authorities, replicas, nodes] =
            Site::parse_list(text, ["authority", "registry", "node"])?;
        let sites = Self {
            authorities,
            replicas,
            nodes,
            witnesses: Vec::new(),
        };
        let complete = [&sites.authorities, &sites.replicas, &sites.nodes].map(Vec::len);
        ensure!(
            !complete.contains(&0),
            "name at least one authority, one registry and one node"
        );
        Ok(sites)
    }
}

impl Manifest {
    pub fn read(folder: &Path) -> Result<Self> {
        let path = folder.join(MANIFEST);
        let read = || anyhow::Ok(serde_json::from_slice(&fs::read(&path)?)?);
        read().with_context(|| {
            format!(
                "cannot use {}; name a folder that `kedge-lab layout` made",
                path.display()
            )
        })
    }

    pub fn write(&self, folder: &Path) -> Result<()> {
        Ok(fs::write(
            folder.join(MANIFEST),
            serde_json::to_vec_pretty(self)?,
        )?)
    }
}

impl Operator {
    /// Makes `authority-N`, `registry-N` and `node-N` in the folder, which must be new.
    pub fn lay_out(
        &self,
        sites: &Sites,
        min_nodes: usize,
        subnet: Option<Subnet>,
    ) -> Result<Manifest> {
        let mut init = Command::new(&self.kedge);
        init.arg("init").arg(&self.folder);
        init.args(["--min-nodes", &min_nodes.to_string()]);
        for authority in &sites.authorities {
            init.args(["--authority", &authority.address]);
        }
        for Site { region, address } in &sites.replicas {
            init.args(["--registry", &format!("{region}={address}")]);
        }
        for node in sites.nodes.iter().take(5) {
            init.args(["--seed", &node.address]);
        }
        output_of(init)?;
        let manifest = Manifest {
            nodes: self.issue_nodes(0, &sites.nodes)?,
            replicas: sites.replicas.clone(),
            spares: Vec::new(),
            subnet,
        };
        manifest.write(&self.folder)?;
        Ok(manifest)
    }

    /// Makes the folders `node-N`, with N from `first`.
    pub fn issue_nodes(&self, first: usize, sites: &[Site]) -> Result<Vec<KeyNode>> {
        #[derive(Deserialize)]
        struct Issued {
            id: NodeId,
        }
        let issue = |(index, site): (usize, &Site)| {
            let mut command = self.command(["platform", "issue", "--json"]);
            command.args([
                "--region",
                &site.region,
                "--address",
                &site.address,
                "--out",
            ]);
            command.arg(self.folder.join(format!("node-{}", first + index)));
            let Issued { id } = json_of(command)?;
            Ok(KeyNode {
                id,
                site: site.clone(),
            })
        };
        sites.par_iter().enumerate().map(issue).collect()
    }

    /// Makes the folder `witness-N`.
    pub fn make_witness(&self, number: usize, site: &Site) -> Result<()> {
        let mut command = self.command(["witness", "new", "--address", &site.address, "--out"]);
        command.arg(self.folder.join(format!("witness-{number}")));
        output_of(command).map(drop)
    }

    /// Each is `ID@HOST:PORT`.
    pub fn name_witnesses(&self, names: &[String]) -> Result<()> {
        let mut command = self.command(["witness", "set"]);
        command.args(names);
        output_of(command).map(drop)
    }

    /// Allows another executable on a cluster that has not started, and gives each server the signed release.
    pub fn allow_everywhere(&self, executable: &Path) -> Result<()> {
        #[derive(Deserialize)]
        struct Allowed {
            file: PathBuf,
        }
        let mut command = self.command(["release", "allow", "--offline", "--json"]);
        command.arg(executable);
        let Allowed { file } = json_of(command)?;
        let name = file.file_name().context("the release has no name")?;
        for server in fs::read_dir(&self.folder)? {
            let releases = server?.path().join("releases");
            if releases.is_dir() {
                fs::copy(&file, releases.join(name))?;
            }
        }
        Ok(())
    }

    /// Apps that exist are left as they are. The quotas are beyond any workload.
    pub fn create_apps(&self, names: &[String]) -> Result<()> {
        names.chunks(APPS_AN_ORDER).try_for_each(|names| {
            let mut command = self.command(["app", "create"]);
            command.args([
                "--max-secrets",
                "1000000000",
                "--max-bytes",
                "1000000000000",
            ]);
            command.args(names);
            output_of(command).map(drop)
        })
    }

    /// `kedge --profile ADMIN ARGS`, not yet started.
    pub fn command(&self, args: impl IntoIterator<Item: AsRef<OsStr>>) -> Command {
        let mut command = Command::new(&self.kedge);
        command
            .arg("--profile")
            .arg(self.folder.join("admin.toml"))
            // The lab certifies its clients itself.
            .env("KEDGE_ISSUED_ELSEWHERE", "1")
            .args(args);
        command
    }

    /// Runs an admin's command and returns what it printed. A failure's error holds its stderr.
    pub fn run(&self, args: &[&str]) -> Result<String> {
        output_of(self.command(args))
    }

    /// `kedge status --json`, whatever its exit code says about the cluster's health.
    pub fn status(&self) -> Result<serde_json::Value> {
        let output = self.command(["status", "--json"]).output()?;
        serde_json::from_slice(&output.stdout).with_context(|| {
            format!(
                "`kedge status` failed: {}",
                String::from_utf8_lossy(&output.stderr).trim()
            )
        })
    }
}

pub fn resolve(address: &str) -> Result<SocketAddrV4> {
    let found = address
        .to_socket_addrs()
        .into_iter()
        .flatten()
        .find_map(|it| match it {
            SocketAddr::V4(address) => Some(address),
            SocketAddr::V6(_) => None,
        });
    found.with_context(|| format!("{address} has no IPv4 address"))
}

fn json_of<T: DeserializeOwned>(command: Command) -> Result<T> {
    serde_json::from_str(&output_of(command)?).context("`kedge` printed unexpected JSON")
}

fn output_of(mut command: Command) -> Result<String> {
    let output = command.stdin(Stdio::null()).output();
    let output =
        output.with_context(|| format!("cannot run {}", command.get_program().display()))?;
    let words: Vec<_> = command
        .get_args()
        .take(8)
        .map(OsStr::to_string_lossy)
        .collect();
    ensure!(
        output.status.success(),
        "`kedge {}` failed ({}): {}",
        words.join(" "),
        output.status,
        String::from_utf8_lossy(&output.stderr).trim()
    );
    Ok(String::from_utf8(output.stdout)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_host_list_may_have_comments_and_crlf_and_its_mistakes_name_their_line() {
        let text =
            "\u{feff}# hosts\r\nauthority a h0:1\r\n registry a h1:1 # one\r\n\r\nnode b h2:1\r\n";
        let node = Site {
            region: "b".into(),
            address: "h2:1".into(),
        };
        assert_eq!(Sites::parse(text).unwrap().nodes, [node]);
        for wrong in ["h2", "h2:1 extra"] {
            let error = Sites::parse(&text.replace("h2:1", wrong)).unwrap_err();
            assert!(error.to_string().contains("line 5"), "{error}");
        }
    }
}
