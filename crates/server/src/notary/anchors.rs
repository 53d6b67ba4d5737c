//! Reading a CA's roots or an issuer's keys, from the files that their owners publish.

use std::cmp::Reverse;

use anyhow::{Context, Result, anyhow, bail, ensure};
use base64::{Engine, prelude::BASE64_STANDARD};
use jsonwebtoken::jwk::ThumbprintHash;
use kedge_core::{
    ids::Hash,
    policy::{Anchors, ClientId, check_anchors},
};
use serde_json::Value;
use x509_parser::{certificate::X509Certificate, public_key::PublicKey};

use super::issuer_keys::{self, Published};

#[derive(Default)]
pub struct Listing {
    pub anchors: Anchors,
    /// Each root or key with which nobody could log in, and why. To refuse the whole file for one
    /// would keep its owner from withdrawing another.
    pub left_out: Vec<String>,
}

/// PEM certificates, or a SPIFFE bundle.
pub fn of_bundle(text: &str) -> Result<Listing> {
    let roots = match text.trim_start().starts_with('{') {
        true => spiffe_roots(text)?,
        false => certificates(text)?,
    };
    let mut listing = Listing::default();
    let mut anchor = |der: Vec<u8>| {
        let (_, root) = x509_parser::parse_x509_certificate(&der)?;
        ensure!(
            root.is_ca(),
            "{} is not a CA's certificate; give its issuer's",
            root.subject()
        );
        if let Err(why) = check_can_verify(&root) {
            listing
                .left_out
                .push(format!("{:?}: {why}", root.subject().to_string()));
            return Ok(None);
        }
        let end = root.validity().not_after.timestamp();
        let key = ClientId::of_ca(&der).context("a certificate is damaged")?;
        let name = Hash::of_bytes(root.subject().as_raw());
        Ok(Some((key, name, Reverse(end), der)))
    };
    let roots = roots.into_iter().filter_map(|it| anchor(it).transpose());
    let mut roots: Vec<_> = roots.collect::<Result<_>>()?;
    // An anchor is a key and a name. Of two that are alike, the one that lasts longer stays.
    roots.sort();
    roots.dedup_by(|a, b| (a.0, a.1) == (b.0, b.1));
    for (key, name, _, der) in roots {
        insert(&mut listing.anchors, key, name, der);
    }
    checked(listing)
}

/// Whether nodes can check a signature by this root's key.
pub fn check_can_verify(root: &X509Certificate<'_>) -> Result<()> {
    let (key, provider) = (
        root.public_key(),
        rustls::crypto::aws_lc_rs::default_provider(),
    );
    let before_key = &key.raw[..key.raw.len() - key.subject_public_key.data.len()];
    let mut kinds =
        (provider.signature_verification_algorithms.all.iter()).map(|it| it.public_key_alg_id());
    let is_known = kinds.any(|kind| before_key.windows(kind.len()).any(|it| *it == *kind));
    let is_weak = matches!(key.parsed(), Ok(PublicKey::RSA(it)) if !issuer_keys::is_usable_modulus(it.modulus));
    ensure!(
        is_known && !is_weak,
        "its key is not plain RSA of 2,048 to 8,192 bits, P-256, P-384, P-521 or Ed25519"
    );
    Ok(())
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
pub fn of_issuer(text: &str) -> Result<Listing> {
    let mut listing = Listing::default();
    for (place, key) in (1..).zip(keys(text)?) {
        let called =
            (key["kid"].as_str()).map_or(format!("key {place}"), |it| format!("key {it:?}"));
        let jwk = match issuer_keys::read(key).context(called.clone())? {
            Published::Usable(jwk) => jwk,
            Published::NotForTokens => continue,
            Published::Unusable(why) => {
                listing.left_out.push(format!("{called}: {why}"));
                continue;
            }
        };
        let name = format!(
            "{} {:?}",
            jwk.thumbprint(ThumbprintHash::SHA256)?,
            jwk.common.key_id
        );
        let algorithm = Hash::of("kedge algorithm", &jwk.common.key_algorithm);
        insert(
            &mut listing.anchors,
            ClientId::of(&name),
            algorithm,
            serde_json::to_vec(&jwk)?,
        );
    }
    checked(listing)
}

/// The same roots or keys, in less room. A key set's chains can be most of it, and only SPIFFE's roots are read from theirs.
pub fn without_chains(text: &str) -> String {
    let Ok(mut keys) = keys(text) else {
        return text.into();
    };
    for key in keys.iter_mut().filter(|it| it["use"] != "x509-svid") {
        key.as_object_mut().map(|it| it.remove("x5c"));
    }
    serde_json::json!({"keys": keys}).to_string()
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

fn checked(listing: Listing) -> Result<Listing> {
    if let (true, Some(why)) = (listing.anchors.is_empty(), listing.left_out.first()) {
        bail!("nobody could log in with {why}");
    }
    check_anchors(&listing.anchors).map_err(anyhow::Error::msg)?;
    Ok(listing)
}
