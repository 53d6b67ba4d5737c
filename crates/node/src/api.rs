//! What goes into a [`Node`](crate::Node), and what comes out.

use std::sync::Arc;

pub use kedge_core::clock::Clock;
use kedge_core::{
    attest::Attestation,
    crypto::{SecretKey, UnsealKey},
    error::Error,
    ids::{Hash, IncarnationId, NodeId, Nonce},
    log::{Block, Header},
    policy::Caller,
    session::{ToNode, ToRegistry},
    status::Refusal,
    trust::TrustRoot,
    write::{Outcome, WriteId},
};
use kedge_store::Disk;

use crate::{
    job::{Done, Job},
    message::Envelope,
    serve::{
        gate::Permit,
        loan::{Loan, Wanted},
    },
    write::intake::TakenWrite,
};

pub struct Setup {
    pub root: TrustRoot,
    pub node: NodeId,
    pub region: String,
    /// The SubjectPublicKeyInfo of this boot's TLS key.
    pub tls_key: Vec<u8>,
    /// This boot's key, whose public half is in the attestation.
    pub unseal_key: UnsealKey,
    /// From the enclave.
    pub sealing_key: SecretKey,
    pub peer_address: String,
    pub client_address: String,
    pub names: Vec<String>,
    pub disk: Arc<dyn Disk>,
    /// Fresh at each boot. All of the node's randomness comes from it, a minted secret included.
    pub seed: SecretKey,
}

#[derive(Debug)]
pub enum Event {
    /// From any process that completed a handshake; the node checks it against the view.
    Peer {
        from: IncarnationId,
        envelope: Envelope,
    },
    /// From a process that showed a valid pass for this slot.
    Registry {
        slot: u8,
        message: ToNode,
    },
    /// The last link to a process of this slot has broken. Only a hint.
    ReplicaUnlinked {
        slot: u8,
    },
    Attested(Box<Attestation>),
    Done(Done),
    Request(Request),
    /// Hand over, leave the cluster if asked to, then output [`Output::Stopped`].
    Stop {
        leave: bool,
    },
}

#[derive(Debug)]
pub enum Output {
    /// May be dropped. See [`Envelope::is_bulk`].
    Peer {
        to: IncarnationId,
        address: String,
        envelope: Envelope,
        /// It crosses to another region just after a takeover, when the pause's writes meet a link that has been idle.
        is_backlog: bool,
    },
    /// May be dropped.
    Registry {
        slot: u8,
        message: ToRegistry,
    },
    /// Ask the authority to attest this boot with this nonce. Repeated until it has.
    Attest(Nonce),
    /// Run it on another thread, and hand back the result.
    Job(Job),
    /// DER, for the client port.
    Certificate(u32, Vec<u8>),
    /// Close the links to this process, and drop what is queued for it.
    Disconnect(IncarnationId),
    Reply(Reply),
    /// An anchored block that readers now see.
    Applied(Block),
    /// The state is now that after this block, from the disk or by a copy, and not by applying it.
    Skipped(Header),
    /// Let the messages so far leave before polling again, since long work follows.
    Flush,
    Stopped,
}

/// Each gets exactly one [`Reply`]: a confirm or a loan within 3 s of the node's time, a write within 4 s.
#[derive(Debug)]
pub enum Request {
    /// Asks for a [`Permit`], good for every client request that arrived before this was sent.
    Confirm {
        token: u64,
        /// Also wait until the confirmed head is applied, which reads need.
        read: bool,
        /// The Merkle root of nonces that want a lease.
        nonces: Option<Hash>,
    },
    /// The same for keys alone. While the registry's leader is late, a quorum without it can give that [`Permit`].
    Stand { token: u64 },
    Write {
        token: u64,
        caller: Arc<Caller>,
        /// The epoch of the client's lease, or of the permit.
        floor: u64,
        /// The library's. Without one, the outcome is never [`Outcome::IdTooOld`].
        id: Option<WriteId>,
        write: TakenWrite,
    },
    /// For the nearest replica. It gets no reply: the driver takes the ruling from the link.
    Petition(u64, Box<kedge_core::login::Petition>),
    /// For a read at a node that [is behind](crate::Gate::is_behind), with a permit that did not wait for its head.
    Borrow {
        token: u64,
        permit: Permit,
        /// Without it, no peer is asked.
        wanted: Option<Box<Wanted>>,
    },
    /// The answer to [`Reply::Asked`]. It gets no reply.
    Lend {
        to: IncarnationId,
        id: u64,
        loan: Box<Loan>,
    },
}

#[derive(Debug)]
#[allow(clippy::large_enum_variant, reason = "most are confirms")]
pub enum Reply {
    Confirmed {
        token: u64,
        result: Result<Permit, Refusal>,
    },
    /// An error is `outcome_unknown` if, and only if, the write may yet apply or have applied.
    Written {
        token: u64,
        result: Result<Outcome, Error>,
    },
    Borrowed {
        token: u64,
        result: Result<Borrowed, Refusal>,
    },
    /// A peer wants a loan. Clients' threads read it, so that apps share them as ever.
    Asked {
        from: IncarnationId,
        id: u64,
        wanted: Arc<Wanted>,
    },
}

#[derive(Debug)]
#[allow(
    clippy::large_enum_variant,
    reason = "a reply has room for a permit anyway"
)]
pub enum Borrowed {
    /// This node has applied the head after all, and this permit reads its state.
    Needless(Permit),
    Loan(Box<Loan>),
}
