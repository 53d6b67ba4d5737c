//! Taking a client's write in, on the client's own thread.
//!
//! Every write of the cluster passes through the sequencer's one thread, so all that can be done earlier is done here.

use std::sync::Arc;

use kedge_core::{
    error::{Code, Error},
    format::since_5,
    log::DigestKey,
    named::Material,
    policy::Caller,
    wire,
    write::{Write, WriteId},
};
use serde::{Deserialize, Serialize};

/// A write within the limits. Only [`crate::Gate::take_write`] makes one.
#[derive(Debug, Clone)]
pub struct TakenWrite {
    pub(crate) write: Arc<HashedWrite>,
    /// The writer's clock, for a write that comes without an id.
    pub clock_ms: Option<u64>,
    /// For [`kedge_core::write::WriteId::attempted_at`].
    pub attempt_ms: Option<u64>,
    /// Its [intent](Write::intent), by which it stops a held write that it repeats. It needs format 8.
    pub call: Option<[u8; 16]>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct HashedWrite {
    pub write: Write,
    /// For [`kedge_core::write::Receipt::request`].
    pub request_hash: [u8; 16],
    /// For [`kedge_core::log::ValueRef::hash`]; a delete has none.
    pub value_hash: [u8; 16],
    /// It is no part of the request, so a retry is known for one although it brings another key.
    #[serde(with = "since_5")]
    pub generated: Option<Box<Material>>,
}

impl TakenWrite {
    pub(crate) fn new(write: Write, key: &DigestKey) -> Result<Self, Error> {
        write.check()?;
        let write = Arc::new(HashedWrite::new(write, key));
        Ok(Self {
            write,
            clock_ms: None,
            attempt_ms: None,
            call: None,
        })
    }

    /// Gives it the new version of a key that [is generated](kedge_core::named::Kind::is_generated).
    pub fn bring(&mut self, generated: Material) {
        let write = Arc::get_mut(&mut self.write).expect("it has not been sent on");
        write.generated = Some(Box::new(generated));
    }

    pub fn write(&self) -> &Write {
        &self.write.write
    }
}

impl HashedWrite {
    pub(super) fn new(write: Write, key: &DigestKey) -> Self {
        let value = write.action.value();
        let value_hash = value.map_or([0; 16], |value| key.value_hash(value));
        // The value's hash stands for the value, which so is hashed only once.
        let mut bytes = Vec::with_capacity(128 + write.name.len());
        // No encoding starts with a zero.
        bytes.push(0);
        bytes.extend_from_slice(&value_hash);
        wire::encode_without(&write, value.map_or(&[][..], |it| it), &mut bytes);
        Self {
            write,
            request_hash: key.value_hash(&bytes),
            value_hash,
            generated: None,
        }
    }

    /// Whether a stored idempotency key with this hash was for the same write.
    pub(crate) fn repeats(&self, request: [u8; 16], key: &DigestKey) -> bool {
        // † Keys that 0.1.0 and 0.2.0 stored have the hash of the whole encoding.
        request == self.request_hash || request == key.value_hash(&wire::encode(&self.write))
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

#[cfg(test)]
mod tests {
    use kedge_core::{
        crypto::SecretKey,
        write::{Action, Condition},
    };

    use super::*;

    #[test]
    fn a_repeat_is_known_by_the_hash_that_an_early_release_stored() {
        let key = DigestKey::new(&SecretKey::from_bytes([1; 32]));
        let delete = |name| Write::new(name, Action::Delete, Condition::Always);
        let stored = key.value_hash(&wire::encode(&delete("a")));
        assert!(HashedWrite::new(delete("a"), &key).repeats(stored, &key));
        assert!(!HashedWrite::new(delete("b"), &key).repeats(stored, &key));
    }
}
