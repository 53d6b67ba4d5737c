//! Reading a CA's roots or an issuer's keys, from the files that their owners publish.

use anyhow::{Context, Result, anyhow, ensure};
use base64::{Engine, prelude::BASE64_STANDARD};
use jsonwebtoken::{
    DecodingKey,
    jwk::{AlgorithmParameters, Jwk, ThumbprintHash},
};
use kedge_core::policy::{Anchors, ClientId, check_anchors};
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
        Ok((
            end,
            ClientId::of_ca(&der).context("a certificate is damaged")?,
            der,
        ))
    };
    let mut roots: Vec<_> = roots.into_iter().map(anchor).collect::<Result<_>>()?;
    // Of two for one key, the one that lasts longer stays.
    roots.sort();
    checked(roots.into_iter().map(|(_, id, der)| (id, der)).collect())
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
        if matches!(jwk.algorithm, AlgorithmParameters::Other(_)) {
            continue;
        }
        DecodingKey::from_jwk(&jwk).context("a key is damaged")?;
        let name = format!(
            "{} {:?}",
            jwk.thumbprint(ThumbprintHash::SHA256)?,
            jwk.common.key_id
        );
        anchors.insert(ClientId::of(&name), serde_json::to_vec(&jwk)?);
    }
    checked(anchors)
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
