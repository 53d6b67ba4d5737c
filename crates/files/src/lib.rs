//! Reading text files as editors and shells leave them, and keeping private ones private.

mod replace;

use std::{
    fs::File,
    io::{self, Read},
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

pub use replace::{replace, rewrite, rewrite_or_overwrite, take_turn};
use zeroize::Zeroizing;

/// Far above any profile, key or token, and keeps a wrong path from filling memory.
const SMALL_MIB: u64 = 1;

#[derive(Debug, thiserror::Error)]
pub enum FileError {
    #[error("cannot read {0:?}: {1}")]
    Unreadable(PathBuf, io::Error),
    #[error("{0:?} is over {1} MiB; check that it is the right file")]
    TooLarge(PathBuf, u64),
    #[error("{0:?} is not UTF-8 text; save it as UTF-8")]
    NotText(PathBuf),
    #[error(
        "{0:?} holds a secret, but other users may read or change it; run `chmod 600` on it, or `chmod 640` to share it with its group"
    )]
    NotPrivate(PathBuf),
}

/// The text of a small file, without its byte order mark.
pub fn read_text(path: &Path) -> Result<Zeroizing<String>, FileError> {
    read_text_within(path, SMALL_MIB)
}

pub fn read_text_within(path: &Path, mebibytes: u64) -> Result<Zeroizing<String>, FileError> {
    let (mut bytes, limit) = (Zeroizing::new(Vec::new()), mebibytes << 20);
    File::open(path)
        .inspect(|file| _ = take_turn(|| file.try_lock_shared()))
        .and_then(|file| file.take(limit + 1).read_to_end(&mut bytes))
        .map_err(|error| FileError::Unreadable(path.into(), error))?;
    if bytes.len() as u64 > limit {
        return Err(FileError::TooLarge(path.into(), mebibytes));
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
    let unreadable = |error| FileError::Unreadable(path.into(), error);
    let mode = path.metadata().map_err(unreadable)?.permissions().mode() & 0o777;
    // Its group may read it: that is how a service's account, or a pod, is given a key.
    if mode & 0o027 == 0 {
        return Ok(());
    }
    // Kubernetes mounts keys with mode 0644, in a folder named `..TIME` that only the pod can reach.
    let real = path.canonicalize().map_err(unreadable)?;
    let is_volume = real
        .iter()
        .any(|part| part.as_encoded_bytes().starts_with(b".."));
    match is_volume && mode & 0o022 == 0 {
        true => Ok(()),
        false => Err(FileError::NotPrivate(path.into())),
    }
}

/// PEM without the indentation, stray marks and line ends that YAML, editors and `cat` leave.
pub fn tidy_pem(pem: &str) -> Zeroizing<String> {
    let lines = pem.split(['\n', '\r', '\u{feff}']).map(str::trim);
    let lines: Vec<_> = lines.filter(|line| !line.is_empty()).collect();
    // Files that were joined without a line end between them.
    let joined = Zeroizing::new(lines.join("\n"));
    Zeroizing::new(joined.replace("----------BEGIN", "-----\n-----BEGIN"))
}

/// Web pages and word processors leave characters that look like spaces and quotes, and are neither.
pub fn lookalike_hint(text: &str, error_at: usize) -> &'static str {
    let (before, after) = text.split_at_checked(error_at).unwrap_or_default();
    let line = [before.rsplit('\n').next(), after.split('\n').next()];
    let is_lookalike =
        |it: char| !it.is_ascii() && (it.is_whitespace() || "\u{200b}“”‘’".contains(it));
    match line
        .iter()
        .flatten()
        .any(|part| part.contains(is_lookalike))
    {
        true => "; that line has a no-break space or a curly quote, so type it again",
        false => "",
    }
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

#[cfg(test)]
mod tests {
    use std::{fs, os::unix::fs::symlink};

    use super::*;

    #[test]
    fn a_key_is_private_or_as_kubernetes_mounts_it() {
        let folder = tempfile::tempdir().unwrap();
        let path = |name: &str| folder.path().join(name);
        fs::create_dir(path("..2027_01_05")).unwrap();
        symlink("..2027_01_05", path("..data")).unwrap();
        symlink("..data/mounted", path("mounted")).unwrap();
        let takes = |name: &str, mode| {
            fs::write(path(name), "key").unwrap();
            fs::set_permissions(path(name), fs::Permissions::from_mode(mode)).unwrap();
            let is_taken = read_private(&path(name)).is_ok();
            fs::set_permissions(path(name), fs::Permissions::from_mode(0o600)).unwrap();
            is_taken
        };
        let modes = [0o600, 0o440, 0o640, 0o660, 0o644, 0o666];
        assert_eq!(
            modes.map(|mode| takes("plain", mode)),
            [true, true, true, false, false, false]
        );
        assert_eq!(
            modes.map(|mode| takes("mounted", mode)),
            [true, true, true, false, true, false]
        );
    }

    #[test]
    fn a_character_that_only_looks_right_is_named_on_its_own_line() {
        let text = "a = 'é'\nb =\u{a0}1\nc = “x”";
        let is_named = [0, 9, text.len()].map(|at| !lookalike_hint(text, at).is_empty());
        assert_eq!(is_named, [false, true, true]);
    }

    #[test]
    fn a_reader_waits_for_a_writer_but_not_for_ever() {
        let (file, began) = (
            tempfile::NamedTempFile::new().unwrap(),
            std::time::Instant::now(),
        );
        file.as_file().lock().unwrap();
        assert_eq!(*read_text(file.path()).unwrap(), "");
        assert!(began.elapsed().as_secs() >= 1);
    }

    #[test]
    fn a_file_that_never_ends_is_refused() {
        let error = read_text(Path::new("/dev/zero")).unwrap_err();
        assert!(matches!(error, FileError::TooLarge(_, 1)));
    }
}
