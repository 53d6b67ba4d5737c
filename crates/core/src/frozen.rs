//! The bytes that are hashed, signed or made into keys.
//!
//! A value's bytes never change, whatever format its cluster is at: the cluster's id, every disk key
//! and every signature rest on them. `tests/frozen.rs` holds vectors from release 0.1.0.

use serde::Serialize;

use crate::format;

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(128);
    format::write_oldest(value, &mut bytes);
    bytes
}
