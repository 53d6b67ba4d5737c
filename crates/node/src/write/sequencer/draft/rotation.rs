//! Minting the seed of the generation that the admins have ordered.

use bytes::Bytes;
use kedge_core::crypto::SecretKey;
use rand::CryptoRng;

use super::{Draft, Facts};

impl Draft {
    pub fn mint(&mut self, era: u32, facts: &Facts<'_>, rng: &mut impl CryptoRng) {
        let key = facts.policy.generations.pending(era).map(|it| it.key());
        // † An earlier sequencer's seed may be about to be anchored.
        if let Some(key) = key.filter(|key| self.record(key, facts).is_none()) {
            let seed = Bytes::copy_from_slice(SecretKey::random(rng).expose());
            let hash = self.digest_key.value_hash(&seed);
            self.put(key, None, (seed, hash), None, facts);
        }
    }
}
