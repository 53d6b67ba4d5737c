//! Taking a client's write in, on the client's own thread.
//!
//! Every write of the cluster passes through the sequencer's one thread, so all that can be done earlier is done here.

use std::sync::Arc;

use kedge_core::{
    error::{Code, Error},
    format::Format,
    log::DigestKey,
    policy::Caller,
    wire,
    write::{Write, WriteId},
};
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
    pub(crate) fn new(write: Write, format: Format, key: &DigestKey) -> Result<Self, Error> {
        write.check()?;
        let write = Arc::new(HashedWrite::new(write, format, key));
        Ok(Self {
            write,
            clock_ms: None,
        })
    }

    pub fn write(&self) -> &Write {
        &self.write.write
    }
}

impl HashedWrite {
    fn new(write: Write, format: Format, key: &DigestKey) -> Self {
        let value_hash = (write.action.value()).map_or([0; 16], |value| key.value_hash(value));
        let mut hashed = Self {
            write,
            request_hash: [0; 16],
            value_hash,
        };
        hashed.request_hash = hashed.hash_in(format, key);
        hashed
    }

    /// Whether an earlier attempt with this hash asked for the same.
    pub(crate) fn repeats(&self, request: [u8; 16], key: &DigestKey) -> bool {
        // † The format may have risen between two attempts, or between their nodes' views.
        request == self.request_hash
            || [Format::V2, Format::V3]
                .map(|it| self.hash_in(it, key))
                .contains(&request)
    }

    /// From format 3 the value's hash stands for the value, which so is hashed only once.
    fn hash_in(&self, format: Format, key: &DigestKey) -> [u8; 16] {
        if format < Format::V3 {
            let room = Vec::with_capacity(self.write.weight());
            return key.value_hash(&wire::encode_onto(&self.write, room));
        }
        let mut bytes = Vec::with_capacity(128 + self.write.name.len());
        // No encoding starts with a zero.
        bytes.push(0);
        bytes.extend_from_slice(&self.value_hash);
        let value = self.write.action.value().map_or(&[][..], |it| it);
        wire::encode_without(&self.write, value, &mut bytes);
        key.value_hash(&bytes)
    }
}

pub(crate) struct NewWrite {
    pub token: u64,
    pub caller: Arc<Caller>,
    pub floor: u64,
    pub id: Option<WriteId>,
    pub write: TakenWrite,
}

pub(crate) fn never_sent() -> Error {
    let why = "this node can't reach a sequencer, and wrote nothing; try another node";
    Error::new(Code::Unavailable, why)
}
