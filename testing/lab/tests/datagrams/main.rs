//! Library clients that have closed their connections, and what a node does with any datagram.

mod arrivals;
mod library;
mod node;
mod openings;

use anyhow::Result;
use kedge_lab::cluster::Cluster;

const APP: &str = "billing";

/// Over the nodes that run.
fn total(cluster: &Cluster, metric: &str) -> Result<u64> {
    let nodes = cluster.nodes().into_iter();
    let running = nodes.filter(|&node| cluster[node].is_running());
    running
        .map(|node| Ok(cluster[node].metric(metric)? as u64))
        .sum()
}
