//! What reaches a replica's one thread.

use anyhow::Result;
use bytes::Bytes;
use kedge_core::{
    ids::{Hash, IncarnationId},
    login::Publication,
    session::ToRegistry,
    wire,
};
use kedge_net::{Charge, Inbox, Peer, Role};
use kedge_registry::{Bearing, PeerMessage, Ticket, admin};
use tokio::sync::{mpsc, oneshot};

use crate::metrics;

/// The largest message from an admin, or from a node that the registry has not yet answered.
pub(crate) const STRANGER_MESSAGE_BYTES: usize = 1 << 20;

/// One confirm from each node of a large cluster. Beyond this, links wait.
pub(super) const QUEUE: usize = 256;

pub(super) enum Input {
    Node(IncarnationId, ToRegistry, Charge),
    Replica(IncarnationId, PeerMessage),
    Admin(IncarnationId, admin::Request, Charge),
    ReplicaLinked(IncarnationId),
    Unlinked(IncarnationId),
    Stored(Result<Ticket>),
    Shelved(Hash, Option<Vec<u8>>),
    Authority { address: String, attests: bool },
    Bearing(oneshot::Sender<Bearing>),
    Publish(Box<Publication>),
    HandOver,
}

pub(super) struct Inputs(pub mpsc::Sender<Input>);

impl Inbox for Inputs {
    const STRANGER_MESSAGE_BYTES: usize = STRANGER_MESSAGE_BYTES;

    async fn deliver(&self, Peer { id, role }: Peer, message: &Bytes, charge: Charge) {
        let input = match role {
            Role::Node => wire::decode(message).map(|message| Input::Node(id, message, charge)),
            Role::Replica { .. } => {
                wire::decode(message).map(|message| Input::Replica(id, message))
            }
            Role::Admin => wire::decode(message).map(|request| Input::Admin(id, request, charge)),
            Role::Authority => return,
        };
        match input {
            Ok(input) => _ = self.0.send(input).await,
            Err(error) => metrics::note_unreadable(Peer { id, role }, &error),
        }
    }

    async fn linked(&self, peer: Peer) {
        if let Role::Replica { .. } = peer.role {
            let _ = self.0.send(Input::ReplicaLinked(peer.id)).await;
        }
    }

    async fn unlinked(&self, peer: Peer) {
        let _ = self.0.send(Input::Unlinked(peer.id)).await;
    }
}
