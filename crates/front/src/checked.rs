//! The signatures on certificates that this process has found good, so that a client that connects again costs one
//! check less. Dates, usages, the chain and revocations are still judged each time.

use kedge_core::ids::Hash;
use parking_lot::Mutex;
use rustls::pki_types::{AlgorithmIdentifier, InvalidSignature, SignatureVerificationAlgorithm};

/// 2 MiB. A newer signature takes an older one's place.
const PLACES: usize = 1 << 16;
static GOOD: [Mutex<[u8; 32]>; PLACES] = [const { Mutex::new([0; 32]) }; PLACES];

#[derive(Debug)]
pub struct Remembering<'a>(pub &'a dyn SignatureVerificationAlgorithm);

impl SignatureVerificationAlgorithm for Remembering<'_> {
    fn verify_signature(
        &self,
        key: &[u8],
        message: &[u8],
        signature: &[u8],
    ) -> Result<(), InvalidSignature> {
        let (kind, scheme) = (self.public_key_alg_id(), self.signature_alg_id());
        // † All that the answer depends on, or a forged certificate could pass for a true one.
        let parts = [&kind, &scheme, key, message, signature].map(Hash::of_bytes);
        let name = Hash::of("kedge checked signature", &parts);
        let place = &GOOD[usize::from(u16::from_le_bytes(name.truncated())) % PLACES];
        if *place.lock() != name.0 {
            self.0.verify_signature(key, message, signature)?;
            *place.lock() = name.0;
        }
        Ok(())
    }

    fn public_key_alg_id(&self) -> AlgorithmIdentifier {
        self.0.public_key_alg_id()
    }

    fn signature_alg_id(&self) -> AlgorithmIdentifier {
        self.0.signature_alg_id()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use rustls::pki_types::alg_id;

    use super::*;

    const TRUE: [&[u8]; 3] = [b"key", b"message", b"signature"];

    #[derive(Debug, Default)]
    struct Counting(AtomicUsize);

    impl SignatureVerificationAlgorithm for Counting {
        fn verify_signature(&self, a: &[u8], b: &[u8], c: &[u8]) -> Result<(), InvalidSignature> {
            self.0.fetch_add(1, Relaxed);
            ([a, b, c] == TRUE).then_some(()).ok_or(InvalidSignature)
        }

        fn public_key_alg_id(&self) -> AlgorithmIdentifier {
            alg_id::ECDSA_P256
        }

        fn signature_alg_id(&self) -> AlgorithmIdentifier {
            alg_id::ECDSA_SHA256
        }
    }

    #[test]
    fn a_good_signature_is_checked_once_and_vouches_for_nothing_else() {
        let algorithm = Counting::default();
        let passes = |[key, message, signature]: [&[u8]; 3]| {
            let algorithm = Remembering(&algorithm);
            algorithm.verify_signature(key, message, signature).is_ok()
        };
        assert!(passes(TRUE) && passes(TRUE));
        assert_eq!(algorithm.0.load(Relaxed), 1);
        for part in [0, 1, 2, 2] {
            let mut forged = TRUE;
            forged[part] = b"other";
            assert!(!passes(forged));
        }
    }
}
