//! Small files that are encrypted, authenticated and replaced as a whole.

use kedge_core::{
    crypto::{Cipher, SecretKey},
    ids, wire,
};
use rand::CryptoRng;

use crate::{Disk, DiskError};

/// A host can plant a file of any size, so larger ones are not even read.
const MAX_BYTES: u64 = 16 << 20;

/// Replaces the file `name` atomically and durably.
pub fn write_sealed(
    disk: &dyn Disk,
    name: &str,
    key: &SecretKey,
    bytes: &[u8],
    rng: &mut impl CryptoRng,
) -> Result<(), DiskError> {
    let salt = ids::Nonce::random(rng);
    let mut sealed = bytes.to_vec();
    cipher(key, &salt).seal(0, name.as_bytes(), &mut sealed, 0);
    let draft = format!("{name}.new");
    let file = disk.create(&draft)?;
    file.write_at(0, &[wire::encode(&salt), sealed].concat())?;
    file.sync()?;
    disk.rename(&draft, name)?;
    Ok(disk.sync()?)
}

/// `None` if the file is missing, damaged, or sealed under another name or none of these keys.
/// It may be any version that was ever written.
pub fn read_sealed(disk: &dyn Disk, name: &str, keys: &[SecretKey]) -> Option<Vec<u8>> {
    let file = disk.open(name).ok()?;
    let size = file.size().ok().filter(|size| *size <= MAX_BYTES)?;
    let mut bytes = vec![0; size as usize];
    file.read_at(0, &mut bytes).ok()?;
    let (salt, sealed) = wire::decode_prefix(&bytes).ok()?;
    let open = |key| cipher(key, &salt).open(0, name.as_bytes(), sealed.to_vec());
    keys.iter().rev().find_map(open)
}

/// Each salt gives a new key, which is used once.
fn cipher(key: &SecretKey, salt: &ids::Nonce) -> Cipher {
    Cipher::new(&key.subkey("sealed file", &salt.0))
}
