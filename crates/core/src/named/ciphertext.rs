//! The layouts of what a named key encrypts.

use crate::{
    crypto::Cipher,
    error::{Code, Error},
    ids::Hash,
};

pub(super) const LAYOUT: u8 = 1;
/// An imported version's, and RSA's: the key's version, and then what any other program would write.
const IMPORTED_LAYOUT: u8 = 2;
const IMPORTED_OVERHEAD: usize = 5 + aws_lc_rs::aead::NONCE_LEN + Cipher::TAG_BYTES;

const CONTEXT_MARK: &[u8] = b"vault context\0";

/// The layout's number, the key's version, and the salt.
pub(super) const HEADER_BYTES: usize = 5 + SALT_BYTES;

pub(super) const OVERHEAD: usize = HEADER_BYTES + Cipher::TAG_BYTES;

fn overhead(ciphertext: &[u8]) -> usize {
    match ciphertext.first() {
        Some(&LAYOUT) => OVERHEAD,
        Some(&IMPORTED_LAYOUT) => IMPORTED_OVERHEAD,
        _ => usize::MAX,
    }
}

pub(super) fn plaintext_len(ciphertext: &[u8]) -> usize {
    ciphertext.len().saturating_sub(overhead(ciphertext))
}

/// The version of the key that a ciphertext names.
pub fn version_of(ciphertext: &[u8]) -> Result<u32, Error> {
    let least = overhead(ciphertext);
    match ciphertext {
        [_, a, b, c, d, ..] if ciphertext.len() >= least && [*a, *b, *c, *d] != [0; 4] => {
            Ok(u32::from_be_bytes([*a, *b, *c, *d]))
        }
        _ => Err(invalid(
            "this is no ciphertext of Kedge's, or it has been cut short",
        )),
    }
}

/// The ciphertext that `vault:vVERSION:BYTES` stands for.
pub fn from_vaults(version: u32, bytes: &[u8]) -> Vec<u8> {
    // One nonce in 2^40 starts like a seed's header. Its ciphertext still opens, since `to_vaults` undoes both cases.
    match bytes.first() == Some(&LAYOUT) && version_of(bytes).is_ok_and(|it| it == version) {
        true => bytes.into(),
        false => with_version(version, bytes),
    }
}

/// The ciphertext that stands for what another program has encrypted with this version of a key.
pub fn with_version(version: u32, bare: &[u8]) -> Vec<u8> {
    [&imported_header(version)[..], bare].concat()
}

/// The reverse of [`from_vaults`]. In Vault's interface, an imported version's ciphertext has no header.
pub fn to_vaults(ciphertext: &[u8]) -> &[u8] {
    match ciphertext {
        [IMPORTED_LAYOUT, _, _, _, _, rest @ ..] | rest => rest,
    }
}

/// Associated data that also carries the `context` of Vault's interface.
pub fn with_context(context: &[u8], associated: &[u8]) -> Vec<u8> {
    let length = (context.len() as u64).to_be_bytes();
    [CONTEXT_MARK, &length, context, associated].concat()
}

/// The reverse of [`with_context`]. Other associated data has an empty context.
pub fn split_context(associated: &[u8]) -> (&[u8], &[u8]) {
    let split = || {
        let (length, rest) = associated.strip_prefix(CONTEXT_MARK)?.split_first_chunk()?;
        rest.split_at_checked(u64::from_be_bytes(*length).try_into().ok()?)
    };
    split().unwrap_or((&[], associated))
}

/// Whether it shows that a restored seed made it under this name.
pub fn is_of_copy(ciphertext: &[u8], name: &str) -> bool {
    let header = ciphertext
        .get(..HEADER_BYTES)
        .and_then(<[u8]>::split_last_chunk);
    header.is_some_and(|(start, mark)| *mark == copys_mark(start, name))
}

/// Ends such a ciphertext's header, of which `start` is the rest.
pub(super) fn copys_mark(start: &[u8], name: &str) -> [u8; 4] {
    Hash::of("kedge named key: copy", &(start, name)).truncated()
}

pub(super) fn imported_header(version: u32) -> [u8; 5] {
    let [a, b, c, d] = version.to_be_bytes();
    [IMPORTED_LAYOUT, a, b, c, d]
}

pub(super) fn lacks_context() -> Error {
    invalid("this is a derived key from Vault; use it through Vault's interface, with a `context`")
}

pub(super) fn unopened() -> Error {
    invalid("this ciphertext is another key's, has other associated data, or is damaged")
}

pub(super) const SALT_BYTES: usize = 24;

pub(super) fn invalid(why: impl Into<String>) -> Error {
    Error::new(Code::Invalid, why)
}
