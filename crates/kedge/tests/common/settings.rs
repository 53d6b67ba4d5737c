//! Changing a running server's settings.

use std::{path::PathBuf, process::Command};

use kedge_server::config::{ConfigFile as _, NodeConfig};

use super::{Cluster, Run as _, Server, wait_until};

pub fn config_of(server: &Server) -> PathBuf {
    server.data.with_file_name("server.toml")
}

pub fn reconfigure(cluster: &mut Cluster, node: usize, change: impl FnOnce(&mut NodeConfig)) {
    let node = cluster.manifest.nodes[node].clone();
    let mut config = NodeConfig::load(&config_of(&node)).unwrap();
    change(&mut config);
    config.save(&config_of(&node)).unwrap();
    cluster.kill(&node);
    cluster.restart(&node);
    await_ready(&node);
}

pub fn await_ready(server: &Server) {
    let mut curl = Command::new("curl");
    curl.args([
        "-sf",
        "--noproxy",
        "*",
        &format!("{}/readyz", server.metrics),
    ]);
    wait_until("a server to be ready", || curl.run().code == Some(0));
}
