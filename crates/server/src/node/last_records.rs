//! The audit records that still wait for the disk at a planned stop.

use std::time::Duration;

use anyhow::{Result, ensure};
use kedge_front::Front;
use kedge_store::Disk;

use crate::process::StopSignals;

const PATIENCE: Duration = Duration::from_secs(10);
const PAUSE: Duration = Duration::from_millis(50);
/// A new file takes whole blocks, and its file system some more.
const SLACK_BYTES: u64 = 32 << 10;

/// Gives them room from the store's ballast, and time. Fails if they are lost all the same.
pub(super) async fn save(front: &Front, disk: &dyn Disk, signals: &mut StopSignals) -> Result<()> {
    let Some(bytes) = front.trail_needs() else {
        return Ok(());
    };
    tracing::warn!("waiting for the disk to take the last audit records");
    if let Some(rest) = disk.ballast().checked_sub(bytes + SLACK_BYTES) {
        // What matters is whether they get written.
        _ = disk.set_ballast(rest);
    }
    let written = async {
        while front.trail_needs().is_some() {
            tokio::time::sleep(PAUSE).await;
        }
    };
    signals.allow(PATIENCE, written).await;
    ensure!(
        front.trail_needs().is_none(),
        "stopped, but the disk did not take the last audit records, so the trail has a gap; mend the data directory's disk"
    );
    Ok(())
}
