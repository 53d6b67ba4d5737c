//! Long answers that a key node gives an admin or a delegate, on its peer port.
//!
//! The caller asks for each piece, so neither side queues more than one. `desk` is the node's side.

pub(crate) mod desk;

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use kedge_audit::Seen;
use kedge_backup::Base;
use kedge_core::{crypto::SigningKey, ids::NodeId, trust::TrustRoot, view::Incarnation, wire};
use kedge_net::{Badge, BootKey, Connection, Endpoint, Lane, LinkError, MAX_FRAME_BYTES};
use kedge_registry::admin::Session;
use serde::{Deserialize, Serialize};

/// How a node without the data begins its refusal of a backup, in every release.
pub const NOT_SERVING: &str = "it is not serving";

/// For one piece, on either side.
const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Errand {
    /// Of block `height` or a later one.
    Backup { height: u64, base: Option<Base> },
    /// The rest of the node's trail, still sealed. It may leave out what is older than this cluster time.
    Audit(Seen, #[serde(with = "kedge_core::format::since_5")] u64),
    /// The pieces are one [`Usages`](kedge_core::usage::Usages).
    Usage,
    /// They are a list of [`SlowRequest`](kedge_core::usage::SlowRequest).
    SlowRequests,
    /// They are a list of [`OldClient`](kedge_core::usage::OldClient). Only for a node that reads format 7.
    OldClients,
    /// From format 7, like the next. They are the set of nodes whose trails it keeps copies of.
    HandedTrails,
    /// As `Audit`, for one of those.
    HandedTrail(NodeId, Seen),
    /// From format 8: as `HandedTrails`, but a map to each copy's bytes.
    HandedBytes,
}

#[derive(Serialize, Deserialize)]
pub enum Request {
    /// The node first waits until its view has this epoch.
    Begin(Session, u64, Box<Errand>),
    Next,
}

/// `None` after the last piece.
type Reply = Result<Option<Bytes>, String>;

/// The caller's side.
pub struct Pieces(Connection);

impl Pieces {
    /// `node` and `epoch` are from the registry.
    pub async fn ask(
        trust: &TrustRoot,
        key: &SigningKey,
        node: &Incarnation,
        epoch: u64,
        errand: Errand,
    ) -> Result<Self> {
        let (link, cluster) = (BootKey::generate(), trust.cluster());
        let endpoint = Endpoint::new(&link, Badge::Admin, cluster, trust.registry);
        let mut connection = Connection::open_on(&endpoint, &node.peer_address, Lane::Bulk).await?;
        let peer = connection.peer();
        ensure!(peer.id == node.id, LinkError::Unexpected(peer));
        let session = Session::new(key, &cluster, link.id(), Vec::new());
        let begin = wire::encode(&Request::Begin(session, epoch, Box::new(errand)));
        connection.send(begin.into()).await?;
        Ok(Self(connection))
    }

    pub async fn next(&mut self) -> Result<Option<Bytes>> {
        let reply = tokio::time::timeout(PATIENCE, self.0.receive(MAX_FRAME_BYTES)).await;
        let reply: Reply = wire::decode(&reply.context("it has stopped answering")??)?;
        match reply {
            Ok(None) => Ok(None),
            Ok(piece) => {
                self.0.send(wire::encode(&Request::Next).into()).await?;
                Ok(piece)
            }
            Err(why) => bail!("{why}"),
        }
    }
}
