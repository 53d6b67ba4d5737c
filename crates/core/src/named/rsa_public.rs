//! Other forms of an RSA public key than the PKCS#1 that [`KeyVersion`](super::KeyVersion) has.

use aws_lc_rs::{
    encoding::AsDer,
    rsa::{PublicKey, PublicKeyComponents},
};

/// Its `SubjectPublicKeyInfo`.
pub fn info(public: &[u8]) -> Option<Vec<u8>> {
    Some(
        PublicKey::from_der(public)
            .ok()?
            .as_der()
            .ok()?
            .as_ref()
            .into(),
    )
}

/// Its modulus and its exponent, big-endian.
pub fn numbers(public: &[u8]) -> Option<[Vec<u8>; 2]> {
    let PublicKeyComponents { n, e } = (&PublicKey::from_der(public).ok()?).into();
    Some([n, e])
}
