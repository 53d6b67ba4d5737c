//! The layout of what a named key encrypts.

use crate::{
    crypto::Cipher,
    error::{Code, Error},
};

pub(super) const LAYOUT: u8 = 1;

/// The layout's number, the key's version, and the salt.
pub(super) const HEADER_BYTES: usize = 5 + SALT_BYTES;

pub(super) const OVERHEAD: usize = HEADER_BYTES + Cipher::TAG_BYTES;

/// The version of the key that a ciphertext names.
pub fn version_of(ciphertext: &[u8]) -> Result<u32, Error> {
    match ciphertext {
        [LAYOUT, a, b, c, d, ..] if ciphertext.len() >= OVERHEAD && [*a, *b, *c, *d] != [0; 4] => {
            Ok(u32::from_be_bytes([*a, *b, *c, *d]))
        }
        _ => Err(invalid(
            "this is no ciphertext of Kedge's, or it has been cut short",
        )),
    }
}

pub(super) const SALT_BYTES: usize = 24;

pub(super) fn invalid(why: impl Into<String>) -> Error {
    Error::new(Code::Invalid, why)
}
