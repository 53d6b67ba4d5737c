//! The start of a replica whose log an earlier release wrote: it is held until the admins order the migration.

use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
};

use anyhow::Result;
use kedge_core::{
    format::Format,
    trust::{Endorsed, TrustRoot},
    wire,
};
use kedge_legacy::{HELD, Held};
use kedge_net::Network;
use kedge_registry::{
    Config, Registry,
    admin::{Order, Reply},
};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;

use super::{health::Health, input::Input};
use crate::files::Stored;

/// The order to migrate. It is kept outside the data folder, so that neither a crash nor an old disk needs it again.
#[derive(Serialize, Deserialize)]
pub struct MigrationOrder(pub Endorsed<Order>);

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
    held: Held,
    trust: TrustRoot,
    order_path: PathBuf,
}

/// With a [`Hold`], the registry must not be polled before that has ended.
pub(super) fn open(setup: Config, log: &[u8], folder: &Path) -> Result<(Registry, Option<Hold>)> {
    let trust = setup.trust.clone();
    let order_path = MigrationOrder::path(folder, &trust);
    let (log, held) =
        kedge_registry::edit_log(&setup, log, &mut rand::rng(), kedge_legacy::open_log)?;
    let mut registry = Registry::new(setup, &log)?.migrated_from(held.as_ref().map(Held::view));
    // Release 0.4.0 would take a migrated log and an old one of the same rank for the same state.
    if held.is_some() || order_path.exists() {
        registry = registry.bound_for(Format::V5);
    }
    let is_ordered = |held: &Held| {
        // † The folder is the host's, so only the signatures in it count.
        MigrationOrder::read(&order_path).is_ok_and(|it| held.check_order(&it.0, &trust).is_ok())
    };
    let hold = held.filter(|it| !is_ordered(it)).map(|held| Hold {
        held,
        trust,
        order_path,
    });
    Ok((registry, hold))
}

impl Hold {
    pub(super) async fn until_ordered(
        self,
        registry: &mut Registry,
        queue: &mut mpsc::Receiver<Input>,
        network: &Network,
        health: &Health,
    ) {
        tracing::warn!("{HELD}");
        let status = self.held.status(registry.status());
        health.status.set(status.clone());
        health.held.set(1);
        let mut replicas = BTreeSet::new();
        while let Some(input) = queue.recv().await {
            match input {
                Input::Admin(from, request, _charge) => {
                    let id = request.id;
                    let (answer, order) =
                        self.held.answer_admin(from, request, &self.trust, &status);
                    network.reply(from, wire::encode(&Reply { id, answer }).into());
                    if let Some(order) = order {
                        self.save(order);
                        break;
                    }
                }
                Input::Node(from, message, _charge) => {
                    if let Some(answer) = Held::answer_node(&message) {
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
        health.held.set(0);
        (replicas.into_iter()).for_each(|peer| registry.replica_connected(peer));
    }

    fn save(&self, order: Endorsed<Order>) {
        tracing::info!(order = %order.statement.hash(), "migrating its log, as the admins have ordered");
        if let Err(error) = MigrationOrder(order).write(&self.order_path) {
            tracing::warn!("after a crash now, run `kedge format raise` again: {error:#}");
        }
    }
}
