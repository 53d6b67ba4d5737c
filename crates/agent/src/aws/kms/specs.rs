//! AWS's names for Kedge's kinds of keys, and for what each does. No other file has any of them.

use kedge_client::Kind;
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

const KINDS: [Kind; 4] = [Kind::Aes256, Kind::Hmac, Kind::P256, Kind::Ed25519];

/// A kind's key spec, usage and algorithms.
fn spec(kind: Kind) -> (&'static str, Usage, &'static [&'static str]) {
    match kind {
        Kind::Aes256 => (SYMMETRIC, ENCRYPTS, &[SYMMETRIC]),
        Kind::Hmac => ("HMAC_256", MAKES_MACS, &["HMAC_SHA_256"]),
        Kind::P256 => ("ECC_NIST_P256", SIGNS, &["ECDSA_SHA_256"]),
        Kind::Ed25519 => ("ECC_NIST_EDWARDS25519", SIGNS, &["ED25519_SHA_512"]),
    }
}

/// A signature or a MAC as AWS's clients have it, from the cluster's form.
pub(super) fn to_aws(algorithm: &str, proof: &[u8]) -> Vec<u8> {
    match algorithm.starts_with("ECDSA_") {
        true => to_asn1(proof),
        false => proof.into(),
    }
}

pub(super) fn from_aws(algorithm: &str, proof: Vec<u8>) -> Option<Vec<u8>> {
    match algorithm.starts_with("ECDSA_") {
        true => from_asn1(&proof),
        false => Some(proof),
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
    let Some(kind) = KINDS.into_iter().find(|it| spec(*it).0 == wanted) else {
        let all = KINDS.map(|it| spec(it).0).join(", ");
        return Err(Failure::Unsupported(format!(
            "the KeySpec {wanted:?}; it has {all}"
        )));
    };
    let (given, usage) = (input.word("KeyUsage").optional()?, spec(kind).1.name);
    match given.as_deref().unwrap_or(ENCRYPTS.name) == usage {
        true => Ok(kind),
        false => Err(invalid(format!("the KeyUsage of {wanted} must be {usage}"))),
    }
}

impl Usage {
    /// Refuses by name an algorithm that no kind has for this usage.
    pub fn algorithm(
        &self,
        input: &mut Input,
        field: &'static str,
    ) -> Result<Option<String>, Failure> {
        let specs = KINDS.into_iter().map(spec).filter(|it| it.1 == *self);
        input.choice(field, &Vec::from_iter(specs.flat_map(|it| it.2).copied()))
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
