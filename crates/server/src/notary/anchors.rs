//! Reading a CA's roots or an issuer's keys, from the files that their owners publish.

use std::cmp::Reverse;

use anyhow::{Context, Result, anyhow, ensure};
use base64::{
    Engine,
    prelude::{BASE64_STANDARD, BASE64_URL_SAFE_NO_PAD},
};
use jsonwebtoken::{
    DecodingKey,
    jwk::{AlgorithmParameters, EllipticCurve, Jwk, ThumbprintHash},
};
use kedge_core::{
    ids::Hash,
    policy::{Anchors, ClientId, check_anchors},
};
use serde_json::Value;

/// PEM certificates, or a SPIFFE bundle.
pub fn of_bundle(text: &str) -> Result<Anchors> {
    let roots = match text.trim_start().starts_with('{') {
        true => spiffe_roots(text)?,
        false => certificates(text)?,
    };
    let anchor = |der: Vec<u8>| {
        let (_, root) = x509_parser::parse_x509_certificate(&der)?;
        ensure!(
            root.is_ca(),
            "{} is not a CA's certificate; give its issuer's",
            root.subject()
        );
        let end = root.validity().not_after.timestamp();
        let key = ClientId::of_ca(&der).context("a certificate is damaged")?;
        Ok((
            key,
            Hash::of_bytes(root.subject().as_raw()),
            Reverse(end),
            der,
        ))
    };
    let mut roots: Vec<_> = roots.into_iter().map(anchor).collect::<Result<_>>()?;
    // An anchor is a key and a name. Of two that are alike, the one that lasts longer stays.
    roots.sort();
    roots.dedup_by(|a, b| (a.0, a.1) == (b.0, b.1));
    let mut anchors = Anchors::new();
    for (key, name, _, der) in roots {
        insert(&mut anchors, key, name, der);
    }
    checked(anchors)
}

/// A key's first entry goes by the key alone, as certificates and open connections name it.
fn insert(anchors: &mut Anchors, key: ClientId, variant: Hash, anchor: Vec<u8>) {
    let id = match anchors.get(&key) {
        Some(first) if *first != anchor => {
            ClientId(Hash::of("kedge anchor", &(key, variant)).truncated())
        }
        _ => key,
    };
    anchors.insert(id, anchor);
}

/// A JSON Web Key Set. Keys that are not for signatures are left out.
pub fn of_issuer(text: &str) -> Result<Anchors> {
    let mut anchors = Anchors::new();
    for mut key in keys(text)? {
        ensure!(
            key.get("d").is_none() && key.get("k").is_none(),
            "it holds a private key; give only the issuer's public keys"
        );
        // SPIFFE marks its keys for tokens so.
        if key
            .get("use")
            .is_some_and(|it| it != "sig" && it != "jwt-svid")
        {
            continue;
        }
        // Chains are long, and nothing reads them.
        key.as_object_mut().and_then(|it| it.remove("x5c"));
        let jwk: Jwk = serde_json::from_value(key).context("a key is damaged")?;
        if !can_verify(&jwk) {
            continue;
        }
        DecodingKey::from_jwk(&jwk).context("a key is damaged")?;
        let name = format!(
            "{} {:?}",
            jwk.thumbprint(ThumbprintHash::SHA256)?,
            jwk.common.key_id
        );
        let algorithm = Hash::of("kedge algorithm", &jwk.common.key_algorithm);
        insert(
            &mut anchors,
            ClientId::of(&name),
            algorithm,
            serde_json::to_vec(&jwk)?,
        );
    }
    checked(anchors)
}

/// A set with no such key is refused, since nobody could log in with it.
fn can_verify(jwk: &Jwk) -> bool {
    match &jwk.algorithm {
        AlgorithmParameters::RSA(key) => {
            rsa_number(&key.n).is_none_or(|it| (256..=1024).contains(&it.len()))
        }
        AlgorithmParameters::EllipticCurve(key) => {
            matches!(key.curve, EllipticCurve::P256 | EllipticCurve::P384)
        }
        AlgorithmParameters::OctetKeyPair(key) => key.curve == EllipticCurve::Ed25519,
        _ => false,
    }
}

/// Without the zero byte that some issuers put in front, against RFC 7518.
pub(super) fn rsa_number(text: &str) -> Option<Vec<u8>> {
    let bytes = BASE64_URL_SAFE_NO_PAD.decode(text).ok()?;
    Some(bytes.into_iter().skip_while(|it| *it == 0).collect())
}

/// At least one.
pub fn certificates(text: &str) -> Result<Vec<Vec<u8>>> {
    let text = kedge_files::tidy_pem(text);
    let blocks = pem::parse_many(&*text).map_err(|_| anyhow!("it is not PEM"))?;
    let blocks = blocks.into_iter().filter(|it| it.tag() == "CERTIFICATE");
    let certificates = Vec::from_iter(blocks.map(pem::Pem::into_contents));
    ensure!(!certificates.is_empty(), "it has no CERTIFICATE block");
    // A file that is still being written must not drop the roots that it lacks.
    ensure!(
        text.matches("-----BEGIN CERTIFICATE").count() == certificates.len(),
        "its last certificate is cut short"
    );
    Ok(certificates)
}

fn spiffe_roots(text: &str) -> Result<Vec<Vec<u8>>> {
    let roots = keys(text)?
        .into_iter()
        .filter(|it| it["use"] == "x509-svid");
    let der = |key: Value| {
        Ok(BASE64_STANDARD.decode(key["x5c"][0].as_str().context("a root has no `x5c`")?)?)
    };
    roots.map(der).collect()
}

fn keys(text: &str) -> Result<Vec<Value>> {
    let set: Value = serde_json::from_str(text).unwrap_or_default();
    let why = "it is not a JSON Web Key Set, such as `kubectl get --raw /openid/v1/jwks` prints";
    set["keys"].as_array().cloned().context(why)
}

fn checked(anchors: Anchors) -> Result<Anchors> {
    check_anchors(&anchors).map_err(anyhow::Error::msg)?;
    Ok(anchors)
}
