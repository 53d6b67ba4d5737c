//! Harm to the traffic between a cluster's hosts, and what their proxies have counted.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;

use anyhow::{Result, ensure};
use rayon::prelude::*;

use super::{Cluster, Id};
use crate::host::network::{Cuts, Harm, Rule};
use crate::host::proxy::{Flow, Links};

/// Names some harm that lasts until [`Cluster::mend`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Harmed(pub(super) usize);

/// All that has flowed so far, by sender and receiver.
pub type Flows = BTreeMap<(Ipv4Addr, Ipv4Addr), Flow>;

impl Cluster {
    /// Cuts these servers off from all other servers. Clients still reach both sides.
    pub fn partition(&mut self, side: &[Id]) -> Result<Harmed> {
        self.cut(side, &self.others(side))
    }

    /// Nothing passes between `a` and `b`, either way.
    pub fn cut(&mut self, a: &[Id], b: &[Id]) -> Result<Harmed> {
        self.harm(self.rule(a, b, Harm::Cut).both_ways())
    }

    /// A rule for what `from` sends to `to`.
    pub fn rule(&self, from: &[Id], to: &[Id], harm: Harm) -> Rule {
        Rule::new(self.ips(from), self.ips(to), harm)
    }

    /// The rules are in force when this returns.
    pub fn harm(&mut self, rules: impl IntoIterator<Item = Rule>) -> Result<Harmed> {
        ensure!(
            self.spec.hostile || self.routes.is_some() || self.cuts.is_some(),
            "network faults need hostile hosts"
        );
        self.harms.push(rules.into_iter().collect());
        self.sync_proxies()?;
        Ok(Harmed(self.harms.len() - 1))
    }

    /// For a wire that carries out the partitions, in place of hostile hosts.
    pub(crate) fn cuts(&mut self) -> Cuts {
        self.cuts.get_or_insert_default().clone()
    }

    pub fn mend(&mut self, harmed: Harmed) -> Result<()> {
        self.harms[harmed.0].clear();
        self.sync_proxies().map(drop)
    }

    pub fn mend_network(&mut self) -> Result<()> {
        self.harms.iter_mut().for_each(Vec::clear);
        self.sync_proxies().map(drop)
    }

    pub fn ips(&self, servers: &[Id]) -> Vec<Ipv4Addr> {
        servers.iter().map(|&id| self[id].ip).collect()
    }

    /// Every address that a client may have, for rules about clients.
    pub fn client_ips(&self) -> Vec<Ipv4Addr> {
        let subnet = self.subnet.iter();
        subnet
            .flat_map(|(subnet, _)| subnet.clients(self.spec.regions.len()))
            .collect()
    }

    pub fn flows(&mut self) -> Result<Flows> {
        let mut flows = Flows::new();
        for (host, links) in self.sync_proxies()? {
            for (dialler, both) in links {
                for (ends, flow) in [(dialler, host), (host, dialler)].into_iter().zip(both) {
                    let total = flows.entry(ends).or_default();
                    total.bytes += flow.bytes;
                    total.last_data = total.last_data.max(flow.last_data);
                }
            }
        }
        Ok(flows)
    }

    fn sync_proxies(&mut self) -> Result<Vec<(Ipv4Addr, Links)>> {
        let rules = || self.harms.iter().flatten();
        let cut = rules().filter(|rule| rule.harm == Harm::Cut);
        let cut = cut.flat_map(|Rule { from, to, .. }| {
            from.iter()
                .flat_map(move |&from| to.iter().map(move |&to| (from, to)))
        });
        if let Some(routes) = &mut self.routes {
            routes.cut(cut)?;
        } else if let Some(cuts) = &self.cuts {
            *cuts.write() = cut.collect();
        }
        let servers = self.servers.par_iter_mut();
        servers
            .map(|(_, server)| Ok((server.ip, server.apply_rules(rules())?)))
            .collect()
    }
}
