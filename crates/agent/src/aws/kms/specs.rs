//! AWS's names for Kedge's kinds of keys, and for what each does. No other file has any of them.

use std::collections::BTreeSet;

use kedge_client::{Kind, Method, Padding, Sha};
use serde_json::{Value, json};

use crate::{
    asn1::{from_asn1, to_asn1},
    aws::{
        failure::{Failure, invalid},
        input::Input,
    },
};

/// Both a key spec and its one algorithm.
pub(super) const SYMMETRIC: &str = "SYMMETRIC_DEFAULT";
/// What a signature can be made of.
pub(super) const MESSAGE_TYPES: [&str; 2] = ["RAW", DIGEST];
pub(super) const DIGEST: &str = "DIGEST";

#[derive(PartialEq)]
pub(super) struct Usage {
    name: &'static str,
    /// Lists a key's algorithms in its description.
    field: &'static str,
}

pub(super) const ENCRYPTS: Usage = Usage {
    name: "ENCRYPT_DECRYPT",
    field: "EncryptionAlgorithms",
};
pub(super) const SIGNS: Usage = Usage {
    name: "SIGN_VERIFY",
    field: "SigningAlgorithms",
};
pub(super) const MAKES_MACS: Usage = Usage {
    name: "GENERATE_VERIFY_MAC",
    field: "MacAlgorithms",
};

const RSA_SIGNATURES: &[&str] = &[
    "RSASSA_PKCS1_V1_5_SHA_256",
    "RSASSA_PKCS1_V1_5_SHA_384",
    "RSASSA_PKCS1_V1_5_SHA_512",
    "RSASSA_PSS_SHA_256",
    "RSASSA_PSS_SHA_384",
    "RSASSA_PSS_SHA_512",
];
const RSA_CIPHERS: &[&str] = &["RSAES_OAEP_SHA_1", "RSAES_OAEP_SHA_256"];

/// A kind's key spec, usage and algorithms.
fn spec(kind: Kind) -> (&'static str, Usage, &'static [&'static str]) {
    match kind {
        Kind::Aes256 => (SYMMETRIC, ENCRYPTS, &[SYMMETRIC]),
        Kind::Hmac => ("HMAC_256", MAKES_MACS, &["HMAC_SHA_256"]),
        Kind::P256 => ("ECC_NIST_P256", SIGNS, &["ECDSA_SHA_256"]),
        Kind::Ed25519 => ("ECC_NIST_EDWARDS25519", SIGNS, &["ED25519_SHA_512"]),
        Kind::P384 => ("ECC_NIST_P384", SIGNS, &["ECDSA_SHA_384"]),
        Kind::Rsa2048 => ("RSA_2048", SIGNS, RSA_SIGNATURES),
        Kind::Rsa3072 => ("RSA_3072", SIGNS, RSA_SIGNATURES),
        Kind::Rsa4096 => ("RSA_4096", SIGNS, RSA_SIGNATURES),
        Kind::Oaep2048 => ("RSA_2048", ENCRYPTS, RSA_CIPHERS),
        Kind::Oaep3072 => ("RSA_3072", ENCRYPTS, RSA_CIPHERS),
        Kind::Oaep4096 => ("RSA_4096", ENCRYPTS, RSA_CIPHERS),
    }
}

/// Every other algorithm than RSA's is its kind's usual one.
pub(super) fn method(algorithm: &str) -> Method {
    let (scheme, bits) = algorithm.rsplit_once("_SHA_").unwrap_or_default();
    let padding = match scheme {
        "RSASSA_PKCS1_V1_5" => Some(Padding::Pkcs1),
        "RSASSA_PSS" => Some(Padding::Pss),
        "RSAES_OAEP" => None,
        _ => return Method::default(),
    };
    let hash = format!("sha{bits}").parse::<Sha>().ok();
    Method { hash, padding }
}

/// A signature or a MAC as AWS's clients have it, from the cluster's form.
pub(super) fn to_aws(algorithm: &str, proof: &[u8]) -> Vec<u8> {
    match algorithm.starts_with("ECDSA_") {
        true => to_asn1(proof),
        false => proof.into(),
    }
}

pub(super) fn from_aws(kind: Kind, proof: Vec<u8>) -> Option<Vec<u8>> {
    match kind.curve_bytes() {
        Some(width) => from_asn1(&proof, width),
        None => Some(proof),
    }
}

/// The kind that `CreateKey` asks for.
pub(super) fn wanted_kind(input: &mut Input) -> Result<Kind, Failure> {
    let former = input.word("CustomerMasterKeySpec").optional()?;
    let wanted = match (input.word("KeySpec").optional()?, former) {
        (Some(_), Some(_)) => {
            return Err(invalid("give KeySpec or CustomerMasterKeySpec, not both"));
        }
        (new, former) => new.or(former).unwrap_or(SYMMETRIC.into()),
    };
    let kinds = Vec::from_iter(Kind::ALL.iter().copied().filter(|it| spec(*it).0 == wanted));
    if kinds.is_empty() {
        let all = BTreeSet::from_iter(Kind::ALL.iter().map(|it| spec(*it).0));
        let all = Vec::from_iter(all).join(", ");
        return Err(Failure::Unsupported(format!(
            "the KeySpec {wanted:?}; it has {all}"
        )));
    }
    let given = input
        .word("KeyUsage")
        .optional()?
        .unwrap_or(ENCRYPTS.name.into());
    let usages = Vec::from_iter(kinds.iter().map(|it| spec(*it).1.name));
    match usages.iter().position(|it| *it == given) {
        Some(at) => Ok(kinds[at]),
        None => Err(invalid(format!(
            "the KeyUsage of {wanted} must be {}",
            usages.join(" or ")
        ))),
    }
}

impl Usage {
    /// Refuses by name an algorithm that no kind has for this usage.
    pub fn algorithm(
        &self,
        input: &mut Input,
        field: &'static str,
    ) -> Result<Option<String>, Failure> {
        let specs = Kind::ALL
            .iter()
            .map(|it| spec(*it))
            .filter(|it| it.1 == *self);
        let mut lists = Vec::from_iter(specs.map(|it| it.2));
        lists.dedup();
        input.choice(field, &lists.concat())
    }
}

pub(super) fn check_algorithm(kind: Kind, algorithm: &str) -> Result<(), Failure> {
    let (name, _, algorithms) = spec(kind);
    match algorithms.contains(&algorithm) {
        true => Ok(()),
        false => Err(Failure::new(
            "InvalidKeyUsageException",
            format!("a key of the spec {name} can't be used for {algorithm}"),
        )),
    }
}

/// Adds the fields that say what kind of key it is.
pub(super) fn describe(kind: Kind, mut key: Value) -> Value {
    let (name, usage, algorithms) = spec(kind);
    key["KeySpec"] = name.into();
    key["KeyUsage"] = usage.name.into();
    key[usage.field] = json!(algorithms);
    // AWS stopped adding to this field's values before it had Ed25519.
    key["CustomerMasterKeySpec"] = json!((kind != Kind::Ed25519).then_some(name));
    key
}
