//! Minting the seed of the generation that the admins have ordered.

use bytes::Bytes;
use kedge_core::{
    crypto::SecretKey,
    log::{Effect, Record, ValueRef},
};
use rand::CryptoRng;

use super::{Draft, Facts};

impl Draft {
    pub fn mint(&mut self, era: u32, facts: &Facts<'_>, rng: &mut impl CryptoRng) {
        let Some(key) = facts.policy.generations.pending(era).map(|it| it.key()) else {
            return;
        };
        // † An earlier sequencer's seed may be about to be anchored.
        if let Some(minted) = self.record(&key, facts) {
            return self.reveal(minted, facts);
        }
        let value = Bytes::copy_from_slice(SecretKey::random(rng).expose());
        let seed = ValueRef {
            version: self.header.version + 1,
            len: value.len() as u32,
            hash: self.digest_key.value_hash(&value),
        };
        let mut record = Record::plain(key, seed, None, None);
        // † If a failover drops this block, the number gets another seed. A recovery may still keep this one.
        record.revisions[0].deleted_s = Some(0);
        self.push(None, Effect::Put { record, value }, facts);
    }

    /// Lets nodes read a hidden seed, once its block is anchored.
    fn reveal(&mut self, minted: Record, facts: &Facts<'_>) {
        if minted.current().is_some() || minted.version > facts.store.applied().version {
            return;
        }
        let (version, value) = (self.header.version + 1, Bytes::new());
        let mut record = Record {
            version,
            ..minted.clone()
        };
        for it in &mut record.revisions {
            (it.version, it.deleted_s) = (version, None);
        }
        self.push(Some(minted), Effect::Put { record, value }, facts);
    }
}
