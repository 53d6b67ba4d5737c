//! What a fleet's clients cost the key nodes while they ask for nothing.

use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use kedge_client::Client;

use super::Bench;
use super::operation::APP;
use crate::caller::KEY_BYTES;
use crate::host::process::Footprint;

/// By then a new client has made all the links that it keeps.
pub const SETTLING: Duration = Duration::from_secs(10);
/// New clients a second. A rush would leave the nodes with memory that they no longer use.
const ARRIVING: u32 = 1000;

/// For each client.
pub struct Idle {
    pub files: f64,
    /// Resident, so without the kernel's part of a socket.
    pub bytes: f64,
    /// Of all servers, beyond what they use with no clients.
    pub cpu_us_per_s: f64,
}

impl Bench {
    /// On a new cluster, since an allocator keeps what earlier load has left it.
    pub fn idle(&self, clients: usize, length: Duration) -> Result<Idle> {
        let cores = || {
            let before = self.cpu_s();
            std::thread::sleep(length);
            (self.cpu_s() - before) / length.as_secs_f64()
        };
        let footprint = || -> Footprint {
            let nodes = self.cluster.nodes().into_iter();
            nodes.map(|id| self.cluster[id].footprint()).sum()
        };
        let (bare_cores, bare) = (cores(), footprint());
        let began = tokio::time::Instant::now();
        let join = async |number: u32| {
            tokio::time::sleep_until(began + Duration::from_secs(1) * number / ARRIVING).await;
            let instance = self.cluster.instance(APP, number, 0)?;
            let client = Client::new(self.cluster.access.library(&instance)?);
            client.derive("first", "", KEY_BYTES).await?;
            anyhow::Ok(client)
        };
        let fleet = stream::iter(0..clients as u32).map(join).buffered(16);
        let fleet = self.cluster.block_on(fleet.try_collect::<Vec<_>>());
        let _fleet = fleet.context("cannot start the idle clients")?;
        std::thread::sleep(SETTLING);
        let (cores, with_fleet) = (cores(), footprint());
        let each = |after: f64, before: f64| (after - before).max(0.0) / clients as f64;
        Ok(Idle {
            files: each(with_fleet.files as f64, bare.files as f64),
            bytes: each(with_fleet.resident_bytes as f64, bare.resident_bytes as f64),
            cpu_us_per_s: 1e6 * each(cores, bare_cores),
        })
    }
}
