//! What reaches a replica's one thread.

use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use kedge_core::{
    format::Format,
    ids::{Hash, IncarnationId},
    session::{Registration, ToRegistry},
    wire,
};
use kedge_net::{Charge, Inbox, Peer, Role};
use kedge_registry::{Bearing, PeerMessage, Ticket, admin};
use tokio::sync::{mpsc, oneshot};

use super::health::Health;
use crate::{metrics, vetting::Vetting};

/// The largest message from an admin, or from a node that the registry has not yet answered.
pub(crate) const STRANGER_MESSAGE_BYTES: usize = 1 << 20;

/// One confirm from each node of a large cluster. Beyond this, links wait.
pub(super) const QUEUE: usize = 256;

pub(super) enum Input {
    Node(IncarnationId, ToRegistry, Charge),
    /// From a link that has not shown that platform's evidence.
    Unvouched(IncarnationId, Box<Registration>),
    Replica(IncarnationId, PeerMessage),
    Admin(IncarnationId, admin::Request, Charge),
    Witness(IncarnationId, Box<kedge_witness::Record>, Charge),
    ReplicaLinked(IncarnationId),
    Unlinked(IncarnationId),
    Stored(Result<Ticket>),
    Shelved(Hash, Option<Vec<u8>>),
    Authority {
        address: String,
        attests: bool,
        /// The oldest of this release's formats that it does not read.
        unread: Option<Format>,
    },
    Bearing(oneshot::Sender<Bearing>),
    Errand(crate::notary::Errand),
    HasVote(oneshot::Sender<bool>),
    HandOver,
}

pub(super) struct Inputs(pub mpsc::Sender<Input>, pub Arc<Vetting>, pub Arc<Health>);

impl Inputs {
    fn of_node(&self, from: IncarnationId, message: ToRegistry, charge: Charge) -> Input {
        match message {
            ToRegistry::Register(it) if !self.1.may_register(&from, &it.attestation) => {
                Input::Unvouched(from, it)
            }
            message => Input::Node(from, message, charge),
        }
    }
}

impl Inbox for Inputs {
    const STRANGER_MESSAGE_BYTES: usize = STRANGER_MESSAGE_BYTES;

    async fn deliver(&self, Peer { id, role }: Peer, message: &Bytes, charge: Charge) {
        let input = match role {
            Role::Node => wire::decode(message).map(|message| self.of_node(id, message, charge)),
            Role::Replica { .. } if !self.1.still_admits(&Peer { id, role }) => {
                return self.2.network.get().map_or((), |it| it.close(id));
            }
            Role::Replica { .. } => {
                wire::decode(message).map(|message| Input::Replica(id, message))
            }
            Role::Admin => wire::decode(message).map(|request| Input::Admin(id, request, charge)),
            Role::Witness => wire::decode(message).map(|record| Input::Witness(id, record, charge)),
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
