//! Reading text files as editors and shells leave them, and keeping private ones private.

use std::{
    fs::File,
    io::{self, Read},
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

use zeroize::Zeroizing;

/// Far above any profile, key or token, and keeps a wrong path from filling memory.
const MAX_BYTES: u64 = 1 << 20;

#[derive(Debug, thiserror::Error)]
pub enum FileError {
    #[error("cannot read {0:?}: {1}")]
    Unreadable(PathBuf, io::Error),
    #[error("{0:?} is over 1 MiB; check that it is the right file")]
    TooLarge(PathBuf),
    #[error("{0:?} is not UTF-8 text; save it as UTF-8")]
    NotText(PathBuf),
    #[error("{0:?} holds a secret, but other users may read or change it; run `chmod 600` on it")]
    NotPrivate(PathBuf),
}

/// The text of a small file, without its byte order mark.
pub fn read_text(path: &Path) -> Result<Zeroizing<String>, FileError> {
    let mut bytes = Zeroizing::new(Vec::new());
    File::open(path)
        .and_then(|file| file.take(MAX_BYTES + 1).read_to_end(&mut bytes))
        .map_err(|error| FileError::Unreadable(path.into(), error))?;
    if bytes.len() as u64 > MAX_BYTES {
        return Err(FileError::TooLarge(path.into()));
    }
    let text = decode_text(&bytes).ok_or_else(|| FileError::NotText(path.into()))?;
    Ok(Zeroizing::new(text))
}

/// Like [`read_text`], for a file that holds a secret.
pub fn read_private(path: &Path) -> Result<Zeroizing<String>, FileError> {
    let text = read_text(path)?;
    check_private(path)?;
    Ok(text)
}

pub fn check_private(path: &Path) -> Result<(), FileError> {
    let metadata = path.metadata();
    let metadata = metadata.map_err(|error| FileError::Unreadable(path.into(), error))?;
    if metadata.permissions().mode() & 0o077 != 0 {
        return Err(FileError::NotPrivate(path.into()));
    }
    Ok(())
}

/// UTF-8, or the marked UTF-16 that PowerShell writes.
pub fn decode_text(bytes: &[u8]) -> Option<String> {
    let utf16 = |rest: &[u8], unit: fn([u8; 2]) -> u16| match rest.as_chunks() {
        (pairs, []) => {
            let units = pairs.iter().copied().map(unit);
            char::decode_utf16(units).map(Result::ok).collect()
        }
        _ => None,
    };
    let text: String = match bytes {
        [0xff, 0xfe, rest @ ..] => utf16(rest, u16::from_le_bytes)?,
        [0xfe, 0xff, rest @ ..] => utf16(rest, u16::from_be_bytes)?,
        [0xef, 0xbb, 0xbf, rest @ ..] | rest => str::from_utf8(rest).ok()?.into(),
    };
    // UTF-16 without its mark is valid UTF-8, with a NUL in every other byte.
    (!text.contains('\0')).then_some(text)
}
