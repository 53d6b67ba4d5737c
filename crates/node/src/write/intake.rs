//! Taking a client's write in, on the client's own thread.
//!
//! Every write of the cluster passes through the sequencer's one thread, so all that can be done earlier is done here.

use std::sync::Arc;

use kedge_core::{error::Error, log::DigestKey, wire, write::Write};
use serde::{Deserialize, Serialize};

/// A write within the limits. Only [`crate::Gate::take_write`] makes one.
#[derive(Debug)]
pub struct TakenWrite {
    pub(crate) write: Arc<HashedWrite>,
    /// The writer's clock, for a write that comes without an id.
    pub clock_ms: Option<u64>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct HashedWrite {
    pub write: Write,
    /// For [`kedge_core::write::Receipt::request`].
    pub request_hash: [u8; 16],
    /// For [`kedge_core::log::ValueRef::hash`]; a delete has none.
    pub value_hash: [u8; 16],
}

impl TakenWrite {
    pub(crate) fn new(write: Write, key: &DigestKey) -> Result<Self, Error> {
        write.check()?;
        let encoded = wire::encode_onto(&write, Vec::with_capacity(write.weight()));
        let write = Arc::new(HashedWrite {
            request_hash: key.value_hash(&encoded),
            value_hash: (write.action.value()).map_or([0; 16], |value| key.value_hash(value)),
            write,
        });
        Ok(Self {
            write,
            clock_ms: None,
        })
    }

    pub fn write(&self) -> &Write {
        &self.write.write
    }
}
