//! Checks the replica's vote anew for each `/readyz`, since whoever restarts replicas in turn stops the next on that.

use std::{sync::Arc, time::Duration};

use kedge_api::monitor::Monitor;
use tokio::{
    sync::{mpsc, oneshot},
    time::timeout,
};

use super::{
    health::{Health, NO_QUORUM},
    input::Input,
};

/// Several of the longest quorum rounds, and less than the second for which most probes wait.
const PATIENCE: Duration = Duration::from_millis(900);

pub(super) fn monitor(health: Arc<Health>, inputs: mpsc::Sender<Input>) -> Monitor {
    (health.monitor()).ready_after(move || check(health.clone(), inputs.clone()))
}

async fn check(health: Arc<Health>, inputs: mpsc::Sender<Input>) -> Result<(), String> {
    health.as_last_known()?;
    let ask = async {
        let (reply, has_vote) = oneshot::channel();
        inputs.send(Input::HasVote(reply)).await.ok()?;
        has_vote.await.ok()
    };
    match timeout(PATIENCE, ask).await {
        Ok(Some(true)) => Ok(()),
        Ok(Some(false)) => Err("it does not vote yet".into()),
        _ => Err(NO_QUORUM.into()),
    }
}
