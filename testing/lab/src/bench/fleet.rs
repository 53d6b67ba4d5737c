//! What a fleet's clients cost the key nodes while they ask for nothing.

use std::ops::Range;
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
const ARRIVING: u32 = 500;

/// For each client.
pub struct Idle {
    pub files: f64,
    /// Resident, so without the kernel's part of a socket.
    pub bytes: f64,
    /// Of all servers, beyond what they use with no clients.
    pub cpu_us_per_s: f64,
}

impl Bench {
    /// An allocator keeps what handshakes and earlier load have left it. So this needs a new cluster, and counts
    /// what the second half of the clients adds to the first.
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
        let (bare_cores, half) = (cores(), (clients as u32).div_ceil(2));
        let (_first, before) = (self.settled(0..half)?, footprint());
        let (_second, after) = (self.settled(half..2 * half)?, footprint());
        let each = |after: f64, before: f64| (after - before).max(0.0) / f64::from(half);
        Ok(Idle {
            files: each(after.files as f64, before.files as f64),
            bytes: each(after.resident_bytes as f64, before.resident_bytes as f64),
            cpu_us_per_s: 1e6 * each(cores(), bare_cores) / 2.0,
        })
    }

    fn settled(&self, numbers: Range<u32>) -> Result<Vec<Client>> {
        let (began, first) = (tokio::time::Instant::now(), numbers.start);
        let join = async |number: u32| {
            let turn = Duration::from_secs(1) * (number - first) / ARRIVING;
            tokio::time::sleep_until(began + turn).await;
            let instance = self.cluster.instance(APP, number, 0)?;
            let client = Client::new(self.cluster.access.library(&instance)?);
            client.derive("first", "", KEY_BYTES).await?;
            anyhow::Ok(client)
        };
        let fleet = stream::iter(numbers).map(join).buffered(16);
        let fleet = self.cluster.block_on(fleet.try_collect());
        std::thread::sleep(SETTLING);
        fleet.context("cannot start the idle clients")
    }
}
