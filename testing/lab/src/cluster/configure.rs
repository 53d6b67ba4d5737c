//! Changes a server's configuration for the lab. It edits the text, so that an older release can still read it.

use std::fs;

use anyhow::Result;
use toml::{Table, Value, toml};

use super::Server;
use super::{server::HIDDEN_OFFSET, spec::Spec};
use crate::layout::BALANCER_HOST;

impl Server {
    /// With `own_address`, it listens only there, so that others on this machine can use the same ports.
    pub(super) fn configure(&self, spec: &Spec, own_address: bool) -> Result<()> {
        let mut config: Table = fs::read_to_string(self.config())?.parse()?;
        // A clone starts from a copy of this file.
        for key in ["trust_root", "credential", "releases", "sealed_root"] {
            if let Some(Value::String(path)) = config.get_mut(key) {
                *path = self.folder.join(&path).to_string_lossy().into();
            }
        }
        if self.role != "authority" {
            config.insert("data".into(), self.data().to_string_lossy().as_ref().into());
        }
        if matches!(self.role, "registry" | "node") {
            let threads = spec.threads.map(|threads| threads.get() as i64);
            config.extend(threads.map(|threads| ("threads".into(), threads.into())));
        }
        if self.role == "node" {
            config.insert("names".into(), vec![BALANCER_HOST].into());
        }
        if own_address {
            let hidden = if spec.hostile { HIDDEN_OFFSET } else { 0 };
            let at = |port: u16| format!("{}:{port}", self.ip);
            let port = |port| toml! { listen = (at(port - hidden)) advertise = (at(port)) };
            config.insert("metrics".into(), at(self.metrics_port()).into());
            if self.role == "node" {
                config.insert("client".into(), port(self.port).into());
                config.insert("peer".into(), port(self.peer_port()).into());
            } else {
                config.insert("listen".into(), at(self.port - hidden).into());
            }
        }
        Ok(fs::write(self.config(), config.to_string())?)
    }
}
