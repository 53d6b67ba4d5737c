//! Vault's names for hashes and paddings, and its defaults, which are not all Kedge's.

use kedge_client::{KeyOp, Kind, Method, Padding, Sha};

use crate::{
    answer::{Failure, invalid, unsupported},
    fields::Fields,
};

const USUAL_HASH: &str = "sha2-256";

#[derive(Clone, Copy)]
pub(super) struct Choice {
    hash: Sha,
    padding: Padding,
    /// What else a verification takes, since the request leaves it open.
    pub takes_pkcs1: bool,
    pub takes_any_salt: bool,
    /// See [`check_scheme`].
    pub names_scheme: bool,
}

impl Choice {
    pub fn parse(op: KeyOp, in_path: Option<&str>, fields: &mut Fields) -> Result<Self, Failure> {
        let hash = match &hash_name(op, in_path, fields)?[..] {
            "sha1" => Sha::Sha1,
            "sha2-224" => Sha::Sha224,
            USUAL_HASH => Sha::Sha256,
            "sha2-384" => Sha::Sha384,
            "sha2-512" => Sha::Sha512,
            _ => return Err(unsupported("hashes other than SHA-1 and SHA-2")),
        };
        let salt = fields.take("salt_length");
        let salt = salt.map(|it| it.get().trim_matches('"').to_lowercase());
        let pss = match salt.as_deref() {
            None | Some("auto" | "0" | "" | "null") => None,
            Some("hash" | "-1") => Some(Padding::Pss),
            Some(number) => {
                Some(Padding::PssSalt((number.parse()).map_err(|_| {
                    invalid("`salt_length` is auto, hash or a number of bytes")
                })?))
            }
        };
        let algorithm = fields.text("signature_algorithm")?;
        let padding = match algorithm.as_deref() {
            None | Some("pss") => pss.unwrap_or(Padding::PssMax),
            Some("pkcs1v15") => Padding::Pkcs1,
            _ => return Err(invalid("`signature_algorithm` is pss or pkcs1v15")),
        };
        check_scheme(fields).map(|names_scheme| Self {
            names_scheme,
            hash,
            padding,
            // cosign signs with PKCS#1 v1.5, and names no algorithm when it verifies.
            takes_pkcs1: algorithm.is_none() && pss.is_none(),
            takes_any_salt: padding == Padding::PssMax,
        })
    }

    /// To Vault that asks for Ed25519ph, whose signatures differ.
    pub fn check_fit(self, kind: Kind) -> Result<(), Failure> {
        match (kind, self.hash) {
            (Kind::Ed25519, Sha::Sha512) => Err(invalid(
                "an Ed25519 key takes no `hash_algorithm`; leave it out",
            )),
            _ => Ok(()),
        }
    }

    /// Only a signature needs the key's kind. As in Vault, it ignores what that kind has no use for.
    pub fn method(self, op: KeyOp, kind: Kind) -> Method {
        let (usual, padding) = match op {
            KeyOp::Sign | KeyOp::Verify => {
                (kind.usual_hash(), kind.is_rsa().then_some(self.padding))
            }
            _ => (Some(Sha::Sha256), None),
        };
        let hash = usual.filter(|it| *it != self.hash).map(|_| self.hash);
        Method { hash, padding }
    }
}

/// Vault has two fields for it, and each endpoint passes over those that are not its own.
/// If such a field names another hash, its sender's stored proofs may be of either.
fn hash_name(op: KeyOp, in_path: Option<&str>, fields: &mut Fields) -> Result<String, Failure> {
    const FIELDS: [&str; 2] = ["hash_algorithm", "algorithm"];
    let named = [fields.text(FIELDS[0])?, fields.text(FIELDS[1])?];
    let [newer, older] = [named[0].as_deref(), named[1].as_deref()];
    if let Some(hash) = in_path {
        return Ok(hash.into());
    }
    let heeded = match op {
        KeyOp::Hmac => older,
        KeyOp::Sign | KeyOp::Verify => newer,
        KeyOp::CheckHmac => newer.or(older),
        // With a wrong hash it only fails, and Kedge's own interface encrypts with any.
        KeyOp::Decrypt => newer.or(older),
        _ => None,
    };
    let hash = heeded.unwrap_or(USUAL_HASH);
    if newer.or(older).is_none_or(|it| it == hash) {
        return Ok(hash.into());
    }
    let [field, other] = [newer.is_none(), newer.is_some()].map(|it| FIELDS[usize::from(it)]);
    Err(match op {
        KeyOp::Hmac | KeyOp::Sign | KeyOp::Verify => invalid(format!(
            "Vault passes over `{field}` in this place, and Kedge 0.5.0 heeded it; rename it `{other}` to match the proofs that Kedge made, or leave it out to match Vault's"
        )),
        _ => passed_over(field),
    })
}

pub(super) fn passed_over(field: &str) -> Failure {
    invalid(format!(
        "Vault passes over `{field}` in this place; leave it out to get what Vault gives"
    ))
}

/// Whether it names a padding for RSA's encryption.
pub(super) fn check_scheme(fields: &mut Fields) -> Result<bool, Failure> {
    let mut is_named = false;
    for field in [
        "padding_scheme",
        "decrypt_padding_scheme",
        "encrypt_padding_scheme",
    ] {
        match fields.text(field)?.as_deref() {
            None => {}
            Some("oaep") => is_named = true,
            Some(_) => return Err(unsupported(&format!("any `{field}` but oaep"))),
        }
    }
    Ok(is_named)
}
