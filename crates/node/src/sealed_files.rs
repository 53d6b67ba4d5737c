//! A node's small sealed files: their names, and reading and replacing one.

use kedge_core::{crypto::SecretKey, ids::Nonce, wire};
use kedge_store::{Disk, DiskError, Sealed, draft_sealed, find_sealed};
use rand::CryptoRng;
use serde::de::DeserializeOwned;
use zeroize::Zeroizing;

pub(crate) const VIEW_FILE: &str = "view";

pub(crate) const KEYS_FILE: &str = "keys";

pub(crate) const MARK_FILE: &str = "mark";

pub(crate) const SECRET_FILE: &str = "secret";

/// A host can plant any number.
const MAX_SPARES_READ: usize = 16;

/// Without a file that opens, it tries the draft, and those that were set aside. An error means that it is unknown.
pub(crate) fn read<T: DeserializeOwned>(
    disk: &dyn Disk,
    name: &str,
    keys: &[SecretKey],
) -> Result<Option<T>, DiskError> {
    let open = |found_as: &str| {
        let bytes = find_sealed(disk, [name, found_as], keys)?.opened();
        Ok(bytes.map(|it| wire::decode(&Zeroizing::new(it)).ok().flatten()))
    };
    if let Some(found) = open(name).transpose() {
        return found;
    }
    let prefix = format!("{name}.");
    let spares = disk
        .list()?
        .into_iter()
        .filter(|it| it.starts_with(&prefix));
    let mut opened = spares.take(MAX_SPARES_READ).map(|it| open(&it));
    opened.find_map(Result::transpose).unwrap_or(Ok(None))
}

/// Makes sure that the file has these bytes, under the last of `keys`. Returns whether it had to write it.
///
/// A file that can't be read stays as it is, unless `is_worn` says that this has lasted, as a bad sector does.
pub(crate) fn keep(
    disk: &dyn Disk,
    name: &str,
    (keys, bytes): (&[SecretKey], &[u8]),
    is_worn: bool,
    rng: &mut impl CryptoRng,
) -> Result<bool, DiskError> {
    let (key, older) = keys.split_last().expect("a kept file needs a key");
    let newest = std::slice::from_ref(key);
    let is_strange = match find_sealed(disk, [name; 2], newest) {
        Ok(Sealed::Opened(stored)) => match *Zeroizing::new(stored) == bytes {
            true => return Ok(false),
            false => false,
        },
        Ok(Sealed::Absent) => false,
        Ok(Sealed::Strange) => !opens(disk, [name; 2], older)?,
        Err(_) if is_worn => true,
        Err(error) => return Err(error),
    };
    let draft = draft_sealed(disk, name, key, bytes, rng)?;
    // † It may be damaged, or it may be another cluster's last copy of its secret.
    if is_strange {
        // A disk that garbles this one too says nothing about the other.
        if !opens(disk, [name, &draft], newest)? {
            return Err(std::io::Error::other("it gives back other bytes than it took").into());
        }
        disk.sync()?;
        let aside = format!("{name}.unreadable-{:.8}", Nonce::random(rng));
        disk.rename(name, &aside)?;
        tracing::warn!("cannot open the file `{name}`, and keeps it as `{aside}`");
    }
    disk.rename(&draft, name)?;
    disk.sync()?;
    Ok(true)
}

fn opens(disk: &dyn Disk, names: [&str; 2], keys: &[SecretKey]) -> Result<bool, DiskError> {
    let bytes = find_sealed(disk, names, keys)?.opened();
    Ok(bytes.map(Zeroizing::new).is_some())
}
