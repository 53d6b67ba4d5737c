//! A process that speaks the servers' protocols without keeping their rules, for tests on the lab's own clusters.
//!
//! It takes a key node's place and files. It tries to register, asks every node for the secret and the blocks, and
//! answers those who ask it for the secret with a [`Lie`]. With a genuine attestation it is a broken enclave.

mod lies;
mod papers;
pub mod process;
pub mod weak_tls;

use std::path::PathBuf;

use anyhow::Result;
use kedge_core::ids::Hash;
use kedge_core::status::Refusal;
use serde::{Deserialize, Serialize};

pub use self::lies::Lie;
pub use self::papers::{Guise, Part};
use crate::host::process::Helper;

/// Made by [`crate::cluster::Cluster::impostor`]. The process ends when this is dropped.
pub struct Impostor(pub(crate) Helper);

/// The lab's first message. Each later one is a lie to tell from then on, and is answered with [`Seen`].
#[derive(Serialize, Deserialize)]
pub(crate) struct Setup {
    pub part: Part,
    pub config: PathBuf,
    /// The key nodes' peer ports.
    pub peers: Vec<String>,
}

/// All that an impostor has got and done so far.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Seen {
    pub authority_refusal: Option<String>,
    /// The registry's last answer to its registration, if that was no.
    pub registry_refusal: Option<Refusal>,
    pub has_disk_keys: bool,
    pub has_view: bool,
    pub secret: Option<Hash>,
    /// How often it has put its questions to every node.
    pub rounds_asked: u32,
    /// Of any kind.
    pub messages_from_nodes: u32,
    /// Under the present lie.
    pub replies_sent: u32,
    /// Callers that it had no key exchange in common with.
    pub handshakes_refused: u32,
}

impl Impostor {
    /// From now on it answers requests for the secret with this lie, or with `None` not at all.
    pub fn tell(&mut self, lie: Option<Lie>) -> Result<Seen> {
        self.0.tell(&lie)?;
        self.0.hear()
    }

    /// Like [`Impostor::tell`], it ends any lie.
    pub fn seen(&mut self) -> Result<Seen> {
        self.tell(None)
    }
}
