//! Small files that are encrypted, authenticated and replaced as a whole.

use std::io;

use kedge_core::{
    crypto::{Cipher, SecretKey},
    ids, wire,
};
use rand::CryptoRng;

use crate::{
    Disk, DiskError, Tuning,
    ballast::{Ballast, Share, is_no_room},
};

/// A host can plant a file of any size, so larger ones are not even read. No link carries a view of this size.
const MAX_BYTES: u64 = 256 << 20;

/// One up to this size may take its room from the ballast, since writes can wait for it.
const SMALL_BYTES: u64 = 64 << 10;

/// What is under a sealed file's name.
#[derive(Debug, PartialEq, Eq)]
pub enum Sealed {
    /// It may be any version that was ever written.
    Opened(Vec<u8>),
    /// Damaged, or sealed under another name or none of the keys.
    Strange,
    /// Or empty.
    Absent,
}

impl Sealed {
    pub fn opened(self) -> Option<Vec<u8>> {
        match self {
            Self::Opened(bytes) => Some(bytes),
            Self::Strange | Self::Absent => None,
        }
    }
}

/// Replaces the file `name` atomically and durably.
pub fn write_sealed(
    disk: &dyn Disk,
    name: &str,
    key: &SecretKey,
    bytes: &[u8],
    rng: &mut impl CryptoRng,
) -> Result<(), DiskError> {
    let draft = draft_sealed(disk, name, key, bytes, rng)?;
    disk.rename(&draft, name)?;
    Ok(disk.sync()?)
}

/// Writes and syncs what is to be renamed to `name`. Returns its name until then.
pub fn draft_sealed(
    disk: &dyn Disk,
    name: &str,
    key: &SecretKey,
    bytes: &[u8],
    rng: &mut impl CryptoRng,
) -> Result<String, DiskError> {
    let salt = ids::Nonce::random(rng);
    let mut sealed = bytes.to_vec();
    cipher(key, &salt).seal(0, name.as_bytes(), &mut sealed, 0);
    let sealed = [wire::encode(&salt), sealed].concat();
    if sealed.len() as u64 > MAX_BYTES {
        return Err(io::Error::from(io::ErrorKind::FileTooLarge).into());
    }
    let draft = format!("{name}.new");
    let write = || {
        let file = disk.create(&draft)?;
        file.write_at(0, &sealed)?;
        file.sync()
    };
    let size = sealed.len() as u64;
    let gets_room = |error: &_| size <= SMALL_BYTES && is_no_room(error);
    Ballast::default().write(
        (disk, &Tuning::default()),
        (size, Share::All),
        write,
        gets_room,
    )?;
    Ok(draft)
}

/// Reads what was sealed for `name` from the file `found_as`. After an error, what that holds is unknown.
pub fn find_sealed(
    disk: &dyn Disk,
    [name, found_as]: [&str; 2],
    keys: &[SecretKey],
) -> Result<Sealed, DiskError> {
    let file = match disk.open(found_as) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Sealed::Absent),
        file => file?,
    };
    let mut bytes = match file.size()? {
        0 => return Ok(Sealed::Absent),
        size @ ..=MAX_BYTES => vec![0; size as usize],
        _ => return Ok(Sealed::Strange),
    };
    file.read_at(0, &mut bytes)?;
    let opened = wire::decode_prefix(&bytes).ok().and_then(|(salt, sealed)| {
        let open = |key| cipher(key, &salt).open(0, name.as_bytes(), sealed.to_vec());
        keys.iter().rev().find_map(open)
    });
    Ok(opened.map_or(Sealed::Strange, Sealed::Opened))
}

/// Each salt gives a new key, which is used once.
fn cipher(key: &SecretKey, salt: &ids::Nonce) -> Cipher {
    Cipher::new(&key.subkey("sealed file", &salt.0))
}
