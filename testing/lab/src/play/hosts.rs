//! The list of hosts, and which of them gets each of a workload's servers.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use kedge_core::witnesses::COUNT;
use kedge_server::config::host_of;

use crate::layout::{Site, Sites};
use crate::traffic::Shard;
use crate::workload::Workload;

pub struct Cast {
    pub check: Site,
    /// `nodes` has those that faults add, too.
    pub sites: Sites,
    pub abuse: Option<Site>,
    loads: Vec<Site>,
}

impl Cast {
    /// As on one machine, the servers of each kind take the workload's regions in turn.
    pub fn new(hosts: &str, workload: &Workload, added_nodes: usize) -> Result<Self> {
        let roles = [
            "authority",
            "registry",
            "node",
            "witness",
            "load",
            "check",
            "abuse",
        ];
        let [
            authorities,
            replicas,
            nodes,
            witnesses,
            loads,
            checks,
            abuses,
        ] = Site::parse_list(hosts, roles)?;
        let deal = |role: &str, mut free: Vec<Site>, count| {
            let take = |region: &String| {
                let first = free.iter().position(|site| site.region == *region);
                let first = first
                    .with_context(|| format!("the workload needs another {role} in {region}"))?;
                Ok(free.remove(first))
            };
            workload
                .regions
                .iter()
                .cycle()
                .take(count)
                .map(take)
                .collect::<Result<_>>()
        };
        ensure!(
            checks.len() == 1 && !loads.is_empty(),
            "name one check, and at least one load"
        );
        for site in loads.iter().chain(&checks).chain(&abuses) {
            workload.region_index(&site.region)?;
        }
        let cast = Self {
            check: checks[0].clone(),
            sites: Sites {
                authorities: deal("authority", authorities, workload.regions.len())?,
                replicas: deal("registry", replicas, workload.registries)?,
                nodes: deal("node", nodes, workload.nodes + added_nodes)?,
                witnesses: deal(
                    "witness",
                    witnesses,
                    usize::from(workload.witnesses) * COUNT,
                )?,
            },
            abuse: abuses.into_iter().next(),
            loads,
        };
        let mut seen = BTreeSet::new();
        for site in &cast.loads {
            ensure!(seen.insert(host(site)), "{} has two load lines", host(site));
        }
        let check = host(&cast.check);
        ensure!(
            !cast.has_servers(check),
            "the check needs a machine that no fault cuts off"
        );
        Ok(cast)
    }

    /// Those with a part in this workload.
    pub fn machines(&self) -> BTreeSet<&str> {
        let others = self.loads.iter().chain([&self.check]).chain(&self.abuse);
        self.servers().chain(others).map(host).collect()
    }

    pub fn has_servers(&self, machine: &str) -> bool {
        self.servers().any(|site| host(site) == machine)
    }

    /// Its share of the load, and its region.
    pub fn load_of(&self, machine: &str) -> Option<(Shard, &str)> {
        let (index, site) = (0..)
            .zip(&self.loads)
            .find(|(_, site)| host(site) == machine)?;
        let count = self.loads.len() as u32;
        Some((Shard { index, count }, &site.region))
    }

    pub fn region_of(&self, machine: &str) -> &str {
        let mut sites = self.servers().chain(&self.loads).chain(&self.abuse);
        &sites
            .find(|site| host(site) == machine)
            .unwrap_or(&self.check)
            .region
    }

    fn servers(&self) -> impl Iterator<Item = &Site> {
        let Sites {
            authorities,
            replicas,
            nodes,
            witnesses,
        } = &self.sites;
        authorities
            .iter()
            .chain(replicas)
            .chain(nodes)
            .chain(witnesses)
    }
}

/// A load's line needs no port.
pub fn host(site: &Site) -> &str {
    host_of(&site.address).unwrap_or(&site.address)
}

#[cfg(test)]
mod tests {
    use super::*;

    const WORKLOAD: &str = "name = 't'\nnodes = 2\nregistries = 1\nregions = ['a', 'b']\napps = 1\nclients = 1\n[[phase]]\nseconds = 1";
    const HOSTS: &str = "check a c:1\nload b l\nauthority a r:9\nauthority b n1:9\nregistry a r:1\n\
        node b n1:1\nnode a n0:1\nnode a n2:1\nnode b unused:1\n";

    #[test]
    fn servers_take_the_regions_in_turn_and_a_list_that_falls_short_says_how() {
        let workload = Workload::parse(WORKLOAD).unwrap();
        let cast = Cast::new(HOSTS, &workload, 1).unwrap();
        assert!(cast.sites.nodes.iter().map(host).eq(["n0", "n1", "n2"]));
        assert!(!cast.machines().contains("unused"));
        for (right, wrong, said) in [
            ("node a n2:1", "", "another node in a"),
            ("check a c:1", "check a r:5", "no fault cuts off"),
            ("load b l", "load mars l", "mars"),
            ("load b l", "load b l\nload a l", "two load lines"),
            ("load b l", "lode b l", "line 2"),
        ] {
            let error = Cast::new(&HOSTS.replace(right, wrong), &workload, 1).err();
            assert!(format!("{error:?}").contains(said), "{error:?}");
        }
    }
}
