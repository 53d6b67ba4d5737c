//! Encrypting with RSA. The associated data is OAEP's label, and the mask uses the same hash.
//!
//! PKCS#1 v1.5 is left out: whoever could ask for such decryptions could also forge the key's signatures.

use aws_lc_rs::rsa::{
    self, OaepAlgorithm, OaepPrivateDecryptingKey, OaepPublicEncryptingKey, PrivateDecryptingKey,
    PublicEncryptingKey,
};

use super::{ciphertext::invalid, method::Sha, parsed::Parsed, rsa_public};
use crate::error::Error;

pub(super) fn encrypt(
    public: &[u8],
    hash: Sha,
    plaintext: &[u8],
    label: &[u8],
) -> Result<Vec<u8>, Error> {
    let parse = || {
        let info = rsa_public::info(public)?;
        OaepPublicEncryptingKey::new(PublicEncryptingKey::from_der(&info).ok()?).ok()
    };
    let key = parse().ok_or_else(|| invalid("this is no RSA key"))?;
    let (algorithm, mut room) = (algorithm(hash)?, vec![0; key.ciphertext_size()]);
    match key.encrypt(algorithm, plaintext, &mut room, Some(label)) {
        Ok(sealed) => Ok(sealed.into()),
        Err(_) => Err(invalid(format!(
            "with {hash} this key encrypts at most {} bytes; for more, get a data key",
            key.max_plaintext_size(algorithm)
        ))),
    }
}

pub(super) fn decrypt(
    (pkcs8, parsed): (&[u8], &Parsed),
    hash: Sha,
    sealed: &[u8],
    label: &[u8],
) -> Result<Vec<u8>, Error> {
    let algorithm = algorithm(hash)?;
    let parse =
        || OaepPrivateDecryptingKey::new(PrivateDecryptingKey::from_pkcs8(pkcs8).ok()?).ok();
    let open = || {
        let key = parsed.opener.get_or_init(parse).as_ref()?;
        let mut room = zeroize::Zeroizing::new(vec![0; key.min_output_size()]);
        Some(
            key.decrypt(algorithm, sealed, &mut room, Some(label))
                .ok()?
                .to_vec(),
        )
    };
    let why = "this ciphertext is another key's, has other associated data or another hash, or is damaged; OpenSSL's usual hash is sha1";
    open().ok_or_else(|| invalid(why))
}

fn algorithm(hash: Sha) -> Result<&'static OaepAlgorithm, Error> {
    Ok(match hash {
        Sha::Sha1 => &rsa::OAEP_SHA1_MGF1SHA1,
        Sha::Sha224 => return Err(invalid("OAEP takes sha1, sha256, sha384 or sha512")),
        Sha::Sha256 => &rsa::OAEP_SHA256_MGF1SHA256,
        Sha::Sha384 => &rsa::OAEP_SHA384_MGF1SHA384,
        Sha::Sha512 => &rsa::OAEP_SHA512_MGF1SHA512,
    })
}
