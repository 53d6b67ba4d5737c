//! The published limits on requests, and the checks of names against them.

use std::time::Duration;

use crate::error::{Code, Error};

pub const MAX_NAME_BYTES: usize = 512;
pub const MAX_VALUE_BYTES: usize = 64 << 10;
pub const MAX_PATH_BYTES: usize = 1024;
pub const MAX_CONTEXT_BYTES: usize = 1024;
pub const KEY_LENGTHS: std::ops::RangeInclusive<usize> = 16..=1024;
pub const DEFAULT_KEY_LENGTH: usize = 32;
pub const MAX_BATCH: usize = 1000;
/// How many decryptions a process gives one client before a confirm has followed them.
pub const MAX_LEASED_DECRYPTS: usize = 16;
/// The secrets in one write.
pub const MAX_PARTS: usize = 100;
/// The names that are read at one moment, and a page's usual size.
pub const MAX_PAGE: usize = 1000;
/// Each page costs a round trip between regions, so a long listing asks for more.
pub const MAX_LONG_PAGE: usize = 20 * MAX_PAGE;

/// An answer's values stop before they pass this size.
pub const MAX_ANSWER_BYTES: usize = 1 << 20;

pub fn check_page_limit(limit: usize) -> Result<(), Error> {
    match (1..=MAX_LONG_PAGE).contains(&limit) {
        true => Ok(()),
        false => Err(Error::new(Code::Invalid, "a page's limit is 1 to 20,000")),
    }
}
pub const MAX_IDEMPOTENCY_KEY_BYTES: usize = 255;
/// How long a request may wait, in all. It leaves room to send the error within the published 5 s.
pub const DEADLINE: Duration = Duration::from_millis(4500);
/// How long, in cluster time, an `Idempotency-Key` is remembered at least.
pub const IDEMPOTENCY_WINDOW: Duration = Duration::from_secs(15 * 60);
/// An app may have this many in that window, or as many as it may have secrets if that is more.
pub const MIN_IDEMPOTENCY_KEYS: u64 = 100_000;

pub fn check_name(name: &str) -> Result<(), Error> {
    let invalid = |why: &str| Err(Error::new(Code::Invalid, why));
    if name.len() > MAX_NAME_BYTES {
        return invalid("a name is at most 512 bytes");
    }
    // Every read and write checks its name twice, and bytes are quicker to walk than characters.
    let is_plain = (name.bytes()).fold(true, |all, byte| all & matches!(byte, b' '..=b'~'));
    if !is_plain && name.contains(char::is_control) {
        return invalid("a name may not contain control characters");
    }
    let mut segments = name.as_bytes().split(|byte| *byte == b'/');
    if segments.any(|segment| matches!(segment, b"" | b"." | b"..")) {
        return invalid(
            "a name may not be empty, or have an empty, '.' or '..' segment between slashes",
        );
    }
    Ok(())
}

/// For a listing's or a watch's prefix, and for the name after which a page starts.
pub fn check_name_part(part: &str) -> Result<(), Error> {
    if part.len() > MAX_NAME_BYTES {
        let why = "a prefix, like a name, is at most 512 bytes";
        return Err(Error::new(Code::Invalid, why));
    }
    Ok(())
}

pub fn check_value_len(len: usize) -> Result<(), Error> {
    if len > MAX_VALUE_BYTES {
        return Err(Error::new(
            Code::TooLarge,
            "a value is at most 65,536 bytes",
        ));
    }
    Ok(())
}

pub fn check_idempotency_key(key: &str) -> Result<(), Error> {
    if key.is_empty() || key.len() > MAX_IDEMPOTENCY_KEY_BYTES {
        return Err(Error::new(
            Code::Invalid,
            "an idempotency key is 1 to 255 bytes",
        ));
    }
    Ok(())
}
