//! Vault's names for hashes and paddings, and its defaults, which are not all Kedge's.

use kedge_client::{KeyOp, Kind, Method, Padding, Sha};

use crate::vault::{
    answer::{Failure, invalid, unsupported},
    fields::Fields,
};

#[derive(Clone, Copy)]
pub(super) struct Choice {
    hash: Sha,
    padding: Padding,
    /// What else a verification takes, since the request leaves it open.
    others: &'static [Padding],
}

impl Choice {
    pub fn parse(in_path: Option<&str>, fields: &mut Fields) -> Result<Self, Failure> {
        let named = [fields.text("hash_algorithm")?, fields.text("algorithm")?];
        let hash = match in_path.or(named.iter().find_map(Option::as_deref)) {
            Some("sha1") => Sha::Sha1,
            Some("sha2-224") => Sha::Sha224,
            Some("sha2-256") | None => Sha::Sha256,
            Some("sha2-384") => Sha::Sha384,
            Some("sha2-512") => Sha::Sha512,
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
        let (padding, others): (_, &[_]) =
            match (fields.text("signature_algorithm")?.as_deref(), pss) {
                // cosign signs with PKCS#1 v1.5, and names no algorithm when it verifies.
                (None, None) => (Padding::PssMax, &[Padding::Pss, Padding::Pkcs1]),
                // Vault's `auto` verifies any salt. Signers use one of these two.
                (Some("pss"), None) => (Padding::PssMax, &[Padding::Pss]),
                (None | Some("pss"), Some(salted)) => (salted, &[]),
                (Some("pkcs1v15"), _) => (Padding::Pkcs1, &[]),
                _ => return Err(invalid("`signature_algorithm` is pss or pkcs1v15")),
            };
        check_scheme(fields).map(|()| Self {
            hash,
            padding,
            others,
        })
    }

    /// Only a signature needs the key's kind. As in Vault, it ignores what that kind has no use for.
    /// What is usual is left out, so that format 4 serves it.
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

    pub fn other_paddings(self) -> &'static [Padding] {
        self.others
    }
}

pub(super) fn check_scheme(fields: &mut Fields) -> Result<(), Failure> {
    for field in [
        "padding_scheme",
        "decrypt_padding_scheme",
        "encrypt_padding_scheme",
    ] {
        if fields.text(field)?.is_some_and(|it| it != "oaep") {
            return Err(unsupported(&format!("any `{field}` but oaep")));
        }
    }
    Ok(())
}
