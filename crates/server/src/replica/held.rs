//! The start of a replica whose log is from before format 4. Its registry has that log only in a new form, which the
//! earlier release can't read, so it must not run before the admins order the migration.

use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
};

use anyhow::Result;
use kedge_core::{
    format::{Format, since_7},
    ids::NodeId,
    trust::{Endorsed, TrustRoot},
    wire,
};
use kedge_legacy::OldLog;
use kedge_net::Network;
use kedge_registry::{
    Config, Registry,
    admin::{Order, Reply},
    held::{Held, turn_away},
};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;

use super::{health::Health, input::Input};
use crate::files::Stored;

/// The order to migrate. It is kept outside the data folder, so that neither a crash nor an old disk needs it again.
#[derive(Serialize, Deserialize)]
pub struct MigrationOrder {
    pub order: Endorsed<Order>,
    /// As the old log had committed them, which its new form does not tell. A host that changes them gains no more
    /// than from an old disk.
    #[serde(with = "since_7")]
    pub replicas: Vec<NodeId>,
}

impl Stored for MigrationOrder {
    const KIND: &'static str = "migration order";
}

impl MigrationOrder {
    /// In a replica's own `folder`.
    pub fn path(folder: &Path, trust: &TrustRoot) -> PathBuf {
        folder.join(format!("migration-{:.8}.pem", trust.cluster()))
    }
}

pub(super) struct Hold {
    log: OldLog,
    trust: TrustRoot,
    order_path: PathBuf,
}

/// With a [`Hold`], the registry must not be polled before that has ended.
pub(super) fn open(setup: Config, log: &[u8], folder: &Path) -> Result<(Registry, Option<Hold>)> {
    let trust = setup.trust.clone();
    let order_path = MigrationOrder::path(folder, &trust);
    let saved = MigrationOrder::read(&order_path).ok();
    let (log, old) =
        kedge_registry::edit_log(&setup, log, &mut rand::rng(), kedge_legacy::open_log)?;
    let registry = Registry::new(setup, &log)?;
    let Some(log) = old else {
        // † It may have crashed after it stored its new log, and before any group chose one.
        let committed = saved.map(|it| it.replicas).unwrap_or_default();
        return Ok((registry.migrated_from(committed), None));
    };
    let mut registry = registry.migrated_from(log.view().policy.replicas.clone());
    // Release 0.4.0 would take the new log and an old one of the same rank for the same state.
    registry.bind_to(Format::V5);
    // † The folder is the host's, so only the signatures in it count.
    if let Some(saved) = saved.filter(|it| log.check_order(&it.order, &trust).is_ok()) {
        registry.take_order_to_migrate(&saved.order);
        return Ok((registry, None));
    }
    let hold = Hold {
        log,
        trust,
        order_path,
    };
    Ok((registry, Some(hold)))
}

impl Hold {
    pub(super) async fn until_ordered(
        self,
        registry: &mut Registry,
        queue: &mut mpsc::Receiver<Input>,
        network: &Network,
        health: &Health,
    ) {
        health.set_held(true);
        health.status.set(self.log.status(registry.status()));
        let mut replicas = BTreeSet::new();
        while let Some(input) = queue.recv().await {
            match input {
                Input::Admin(from, request, _charge) => {
                    let (id, status) = (request.id, registry.status());
                    let (answer, order) = self.log.answer(from, request, &self.trust, status);
                    network.reply(from, wire::encode(&Reply { id, answer }).into());
                    if let Some(order) = order {
                        registry.take_order_to_migrate(&order);
                        self.save(order);
                        break;
                    }
                }
                Input::Node(from, message, _charge) => {
                    if let Some(answer) = turn_away(&message) {
                        network.reply(from, wire::encode(&answer).into());
                    }
                }
                Input::ReplicaLinked(peer) => _ = replicas.insert(peer),
                Input::Unlinked(peer) => _ = replicas.remove(&peer),
                // Outside a group, it vouches for no node.
                Input::Bearing(reply) => _ = reply.send(registry.bearing()),
                _ => {}
            }
        }
        (replicas.into_iter()).for_each(|peer| registry.replica_connected(peer));
    }

    fn save(&self, order: Endorsed<Order>) {
        let replicas = self.log.view().policy.replicas.clone();
        if let Err(error) = (MigrationOrder { order, replicas }).write(&self.order_path) {
            tracing::warn!("after a crash now, run `kedge format raise` again: {error:#}");
        }
    }
}

#[cfg(test)]
mod tests;
