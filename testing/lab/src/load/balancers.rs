//! One real HAProxy for each region's proxied clients, with the configuration that Kedge ships.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fmt::Write as _;
use std::io::Write as _;
use std::net::{Ipv4Addr, TcpListener};
use std::process::Command;
use std::sync::Arc;

use anyhow::{Context, Result};
use kedge_core::ids::NodeId;
use tempfile::NamedTempFile;

use crate::access::Access;
use crate::host::process::{Group, Process};
use crate::layout::{BALANCER_HOST, KeyNode, Site};

const CONFIG: &str = include_str!("../../../../deploy/haproxy.cfg");

#[derive(Default)]
pub(super) struct Balancers(RefCell<BTreeMap<usize, Balancer>>);

struct Balancer {
    front: Arc<[KeyNode]>,
    _running: (Group, Process, NamedTempFile),
}

impl Balancers {
    /// What a client in this region takes for its nodes. The first call starts its balancer.
    pub fn of(&self, access: &Access, position: usize, region: &str) -> Result<Arc<[KeyNode]>> {
        if let Some(balancer) = self.0.borrow().get(&position) {
            return Ok(balancer.front.clone());
        }
        let balancer = Balancer::start(access, position, region)?;
        let front = balancer.front.clone();
        self.0.borrow_mut().insert(position, balancer);
        Ok(front)
    }
}

impl Balancer {
    fn start(access: &Access, position: usize, region: &str) -> Result<Self> {
        let address = TcpListener::bind((BALANCER_HOST, 0))?.local_addr()?;
        let source = access
            .source(position, 0)
            .unwrap_or(Ipv4Addr::UNSPECIFIED.into());
        let mut servers = CONFIG.lines().filter(|it| it.contains(" server "));
        let backup = servers.find_map(|it| Some(&it[it.find(" backup")?..]));
        let backup = backup.context("the configuration has no backup server")?;
        let (mut text, mut backend) = (String::new(), "");
        for line in CONFIG.lines() {
            match line.split_whitespace().collect::<Vec<_>>()[..] {
                ["bind", ..] => writeln!(text, "    bind {address}")?,
                ["server", ..] => {}
                _ => writeln!(text, "{line}")?,
            }
            backend = line.strip_prefix("backend ").unwrap_or(backend);
            if line.trim_start().starts_with("default-server ") {
                for (number, KeyNode { site, .. }) in access.nodes.iter().enumerate() {
                    let port: u16 = site
                        .address
                        .rsplit(':')
                        .next()
                        .unwrap_or_default()
                        .parse()?;
                    let (node, probed) = (&site.address, port + 1);
                    let role = match site.region == region {
                        true => "",
                        false if backend == "ready" => backup,
                        false => continue,
                    };
                    writeln!(
                        text,
                        "    server n{number} {node} port {probed} source {source} {role}"
                    )?;
                }
            }
        }
        let mut file = NamedTempFile::new()?;
        file.write_all(text.as_bytes())?;
        let (group, mut command) = (Group::new()?, Command::new("haproxy"));
        let process = group.spawn(command.args(["-q", "-f"]).arg(file.path()));
        let front = KeyNode {
            id: NodeId::default(),
            site: Site {
                region: region.into(),
                address: address.to_string(),
            },
        };
        Ok(Self {
            // Twice, since a client of one node would never ask again.
            front: [front.clone(), front].into(),
            _running: (
                group,
                process.context("proxied clients need haproxy on the PATH")?,
                file,
            ),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::CONFIG;

    /// Without `none`, HAProxy does not start while one region's names fail.
    #[test]
    fn a_name_that_fails_leaves_out_only_its_node() {
        let mut defaults = CONFIG.lines().filter(|it| it.contains("default-server"));
        assert!(defaults.all(|it| it.contains("init-addr libc,none")));
    }

    /// HAProxy gives a check only `inter` to connect, and the farthest regions are 140 ms apart.
    #[test]
    fn the_checks_of_other_regions_have_time_to_connect() {
        let is_backup = |line: &&str| line.contains(" server ") && line.contains(" backup");
        let inter_ms = |line: &str| {
            let (_, rest) = line.split_once(" inter ")?;
            rest.split_once("ms")?.0.parse::<u32>().ok()
        };
        let least = CONFIG.lines().filter(is_backup).map(inter_ms).min();
        assert!(least.unwrap() >= Some(2 * 140));
    }
}
