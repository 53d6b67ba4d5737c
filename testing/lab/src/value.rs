//! Names and values that describe themselves, so that a reader can judge an answer without the writer's help.
//!
//! A value is a header (app, key, write, length) followed by bytes that the header determines.

use serde::{Deserialize, Serialize};

pub const MIN_BYTES: u32 = HEADER_BYTES as u32 + 4;
pub const MAX_BYTES: u32 = 64 * 1024;
pub const NAME_PREFIX: &str = "lab/";
const HEADER_BYTES: usize = 20;

/// What a read's bytes turned out to be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Content {
    /// Exactly what the write with this id sent to this key.
    Write(u64),
    /// An intact value that was written by another app.
    OtherApp(u32),
    /// Another name's value, or bytes that no client sent.
    Garbage,
}

pub fn app_name(app: u32) -> String {
    format!("app-{app}")
}

/// Names sort as their numbers do.
pub fn secret_name(key: u32) -> String {
    format!("{NAME_PREFIX}{key:010}")
}

pub fn key_of(name: &str) -> Option<u32> {
    let key = name.strip_prefix(NAME_PREFIX)?.parse().ok()?;
    (secret_name(key) == name).then_some(key)
}

/// A derive's path and context. Neighbouring requests concatenate to the same text (`1`,`23` and `12`,`3`),
/// so a derivation that does not separate its fields gives two of them one key.
pub fn derive_request(path: u32, context: u64) -> (String, String) {
    let context = if context == 0 {
        String::new()
    } else {
        context.to_string()
    };
    (format!("{NAME_PREFIX}{path}"), context)
}

pub fn make(app: u32, key: u32, write: u64, bytes: u32) -> Vec<u8> {
    let bytes = bytes.clamp(MIN_BYTES, MAX_BYTES);
    let mut value = Vec::with_capacity(bytes as usize);
    value.extend(app.to_le_bytes());
    value.extend(key.to_le_bytes());
    value.extend(write.to_le_bytes());
    value.extend(bytes.to_le_bytes());
    let mut filler = blake3::Hasher::new().update(&value).finalize_xof();
    value.resize(bytes as usize, 0);
    filler.fill(&mut value[HEADER_BYTES..]);
    value
}

pub fn identify(app: u32, key: u32, value: &[u8]) -> Content {
    match header(value) {
        Some((a, k, write)) if make(a, k, write, value.len() as u32) == value => {
            match (a == app, k == key) {
                (true, true) => Content::Write(write),
                (true, false) => Content::Garbage,
                (false, _) => Content::OtherApp(a),
            }
        }
        _ => Content::Garbage,
    }
}

/// 64 bits of a hash: among 20 million keys, two share one by chance once in 100,000 runs.
pub fn fingerprint(bytes: &[u8]) -> u64 {
    let mut short = [0; 8];
    short.copy_from_slice(&blake3::hash(bytes).as_bytes()[..8]);
    u64::from_le_bytes(short)
}

fn header(value: &[u8]) -> Option<(u32, u32, u64)> {
    let (app, rest) = value.split_first_chunk()?;
    let (key, rest) = rest.split_first_chunk()?;
    Some((
        u32::from_le_bytes(*app),
        u32::from_le_bytes(*key),
        u64::from_le_bytes(*rest.first_chunk()?),
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_intact_value_under_its_own_name_is_recognised() {
        let mut value = make(1, 2, 3, 500);
        assert_eq!(identify(1, 2, &value), Content::Write(3));
        assert_eq!(identify(9, 2, &value), Content::OtherApp(1));
        assert_eq!(identify(1, 9, &value), Content::Garbage);
        assert_eq!(identify(1, 2, &value[..499]), Content::Garbage);
        assert_eq!(identify(1, 2, b""), Content::Garbage);
        value[300] ^= 1;
        assert_eq!(identify(1, 2, &value), Content::Garbage);
    }
}
