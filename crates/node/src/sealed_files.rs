//! A node's small sealed files: their names, and reading and replacing one.

use kedge_core::{crypto::SecretKey, ids::Nonce, wire};
use kedge_store::{Disk, DiskError, read_sealed, write_sealed};
use rand::CryptoRng;
use serde::de::DeserializeOwned;
use zeroize::Zeroizing;

pub(crate) const VIEW_FILE: &str = "view";

pub(crate) const SECRET_FILE: &str = "secret";

pub(crate) fn read<T: DeserializeOwned>(
    disk: &dyn Disk,
    name: &str,
    keys: &[SecretKey],
) -> Option<T> {
    let bytes = read_sealed(disk, name, keys).map(Zeroizing::new)?;
    wire::decode(&bytes).ok()?
}

/// Writes the file under the last of `keys`. One that none of them opens gets another name first.
pub(crate) fn replace(
    disk: &dyn Disk,
    name: &str,
    keys: &[SecretKey],
    bytes: &[u8],
    rng: &mut impl CryptoRng,
) -> Result<(), DiskError> {
    let has_bytes = || {
        disk.open(name)
            .and_then(|file| file.size())
            .is_ok_and(|size| size > 0)
    };
    // † It may be damaged, or it may be another cluster's last copy of its secret.
    if read_sealed(disk, name, keys).map(Zeroizing::new).is_none() && has_bytes() {
        let aside = format!("{name}.unreadable-{:.8}", Nonce::random(rng));
        disk.rename(name, &aside)?;
        tracing::warn!("cannot open the file `{name}`, and keeps it as `{aside}`");
    }
    let key = keys.last().expect("a kept file needs a key");
    write_sealed(disk, name, key, bytes, rng)
}
