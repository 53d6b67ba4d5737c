//! Writing a node's disk from a backup, so that it boots as a member of a new cluster.

use std::sync::Arc;

use kedge_core::{crypto::SecretKey, derive::MasterSecret, view::SignedView, wire};
use kedge_store::{Disk, DiskError, Store, write_sealed};
use rand::CryptoRng;
use zeroize::Zeroizing;

use super::secret::Held;
use crate::{
    knowledge,
    sealed_files::{SECRET_FILE, VIEW_FILE},
};

/// Puts the secret on an empty disk, and returns the store to load. `key` is the node's disk key.
pub fn restored_store(
    disk: Arc<dyn Disk>,
    key: SecretKey,
    secret: &MasterSecret,
    rng: &mut impl CryptoRng,
) -> Result<Store, DiskError> {
    let held = Zeroizing::new(wire::encode(&Some(Held::anchored(secret))));
    write_sealed(&*disk, SECRET_FILE, &key, &held, rng)?;
    Store::open(disk, &[key], secret.digest_key(), &SecretKey::random(rng))
}

/// A member without a view can't vouch in a recovery, which the cluster's very first start may need.
pub fn write_first_view(
    disk: &dyn Disk,
    sealing_key: &SecretKey,
    view: &SignedView,
    rng: &mut impl CryptoRng,
) -> Result<(), DiskError> {
    let key = knowledge::file_key(sealing_key);
    write_sealed(disk, VIEW_FILE, &key, &wire::encode(&Some(view)), rng)
}
