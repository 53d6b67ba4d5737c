//! The nonces that nodes attest to. Each shows from which epoch on its process was alive, which orders a platform's boots.

use std::collections::BTreeMap;

use kedge_core::{
    crypto::SecretKey,
    format::Format,
    ids::{Hash, IncarnationId, Nonce},
};

use crate::candidate::MAX_SLOTS;

/// Recoveries take epochs up to 2^53. The rest of a nonce is its tag.
const EPOCH_BYTES: usize = 7;

pub(crate) struct Nonces {
    key: SecretKey,
    /// The epoch in each linked process's nonce. If that followed the view, a storm of joins would outrun every attestation.
    epochs: BTreeMap<IncarnationId, u64>,
}

impl Nonces {
    pub fn new(key: SecretKey) -> Self {
        let epochs = BTreeMap::new();
        Self { key, epochs }
    }

    /// The nonce stays the same until its epoch is below `least`.
    pub fn give(&mut self, id: IncarnationId, reads: Format, epoch: u64, least: u64) -> Nonce {
        let kept = self.epochs.get(&id).copied().filter(|it| *it >= least);
        let epoch = kept.unwrap_or(epoch);
        if self.epochs.len() < 4 * MAX_SLOTS {
            self.epochs.insert(id, epoch);
        }
        self.nonce(&id, reads, epoch)
    }

    pub fn forget(&mut self, id: &IncarnationId) {
        self.epochs.remove(id);
    }

    /// The format that the process's ping named, and the epoch. `None` unless this replica gave it the nonce.
    pub fn read(&self, id: &IncarnationId, nonce: Nonce) -> Option<(Format, u64)> {
        let mut epoch = [0; 8];
        epoch[..EPOCH_BYTES].copy_from_slice(&nonce.0[..EPOCH_BYTES]);
        let epoch = u64::from_le_bytes(epoch);
        let reads = Format::all().find(|&reads| self.nonce(id, reads, epoch) == nonce)?;
        Some((reads, epoch))
    }

    fn nonce(&self, id: &IncarnationId, reads: Format, epoch: u64) -> Nonce {
        let epoch = &epoch.to_le_bytes()[..EPOCH_BYTES];
        let context = [&id.0[..], &[reads.min(Format::NEWEST).0], epoch].concat();
        let mut nonce = Nonce(Hash(*self.key.subkey("nonce", &context).expose()).truncated());
        nonce.0[..EPOCH_BYTES].copy_from_slice(epoch);
        nonce
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_nonce_holds_the_epochs_of_the_last_era() {
        let mut nonces = Nonces::new(SecretKey::from_bytes([1; 32]));
        let (id, epoch) = (IncarnationId([2; 32]), (1 << 53) + 5);
        let nonce = nonces.give(id, Format::NEWEST, epoch, 0);
        assert_eq!(nonces.read(&id, nonce), Some((Format::NEWEST, epoch)));
    }
}
