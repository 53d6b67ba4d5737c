//! From a signed token to the URI of its client.

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use jsonwebtoken::{
    AlgorithmFamily, DecodingKey, Header,
    jwk::{AlgorithmParameters, Jwk},
};
use kedge_core::{
    login::{MAX_TOKEN_BYTES, NO_LISTED_KEY},
    policy::{ClientId, Named, Tokens},
};
use serde_json::{Map, Value};

use super::issuer_keys::{number, use_old_name};

/// A Kubernetes token's namespace, service account and pod.
pub const KUBERNETES_CLAIMS: [&str; 3] = [
    "/kubernetes.io/namespace",
    "/kubernetes.io/serviceaccount/name",
    "/kubernetes.io/pod/name",
];

/// Cluster time trails by a second or so, and a token may be used as soon as it is issued.
const EARLY_USE_SECONDS: f64 = 60.0;

/// Returns the URIs, the id of the key that signed the token, and its claims. An error quotes nothing of it.
pub fn verify(
    token: &str,
    issuer: &Named,
    terms: &Tokens,
    time_ms: u64,
) -> Result<(Vec<String>, ClientId, Value), String> {
    if token.len() > MAX_TOKEN_BYTES {
        return Err("a token is at most 16 KiB".into());
    }
    let (claims, key) = signed_claims(token, issuer)?;
    check_parties(&claims, terms)?;
    let now = time_ms as f64 / 1000.0;
    // † The library would judge these by the host's clock.
    if claims["exp"].as_f64().is_none_or(|end| now >= end) {
        return Err("the token has expired, or has no `exp`".into());
    }
    let has_begun = |start: &Value| {
        start
            .as_f64()
            .is_some_and(|it| it <= now + EARLY_USE_SECONDS)
    };
    if !claims.get("nbf").is_none_or(has_begun) {
        return Err("the token is not yet valid; an admin can run `kedge time show`".into());
    }
    let uris = terms.uris(&issuer.name, |name| segments_of(&claims, name))?;
    Ok((uris, key, claims))
}

/// A claim's values as a URI has them. There is at least one. A list's elements that can be no segment are passed over.
pub(super) fn segments_of(claims: &Value, name: &str) -> Result<Vec<String>, String> {
    let claim = match name.starts_with('/') {
        true => claims.pointer(name),
        false => claims.get(name),
    };
    match claim {
        Some(Value::Array(list)) => {
            let segments = Vec::from_iter(list.iter().flat_map(|it| segment_of(Some(it), name)));
            match segments.is_empty() {
                true => segment_of(list.first(), name).map(|it| vec![it]),
                false => Ok(segments),
            }
        }
        claim => Ok(vec![segment_of(claim, name)?]),
    }
}

fn segment_of(claim: Option<&Value>, name: &str) -> Result<String, String> {
    let text = match claim {
        Some(Value::String(text)) if !text.is_empty() => text.clone(),
        // It has been rounded, so it may stand for several clients.
        Some(Value::Number(number)) if number.is_f64() => {
            return Err(format!(
                "the token's claim {name:?} is no whole number of 64 bits; name a claim that is text"
            ));
        }
        Some(plain @ (Value::Number(_) | Value::Bool(_))) => plain.to_string(),
        _ => return Err(format!("the token has no text in its claim {name:?}")),
    };
    Ok(Tokens::segment(&text))
}

/// The library's own parser refuses RFC 9864's names, so it only checks the signature.
fn signed_claims(token: &str, issuer: &Named) -> Result<(Value, ClientId), String> {
    let object = |part: &str| {
        serde_json::from_slice::<Map<_, _>>(&BASE64_URL_SAFE_NO_PAD.decode(part).ok()?).ok()
    };
    let split = || {
        let (message, signature) = token.rsplit_once('.')?;
        let (header, claims) = message.split_once('.')?;
        let mut header = object(header)?;
        use_old_name(&mut header);
        let header: Header = serde_json::from_value(header.into()).ok()?;
        Some((header, object(claims)?, message.as_bytes(), signature))
    };
    let (header, claims, message, signature) = split().ok_or("that is not a signed JWT")?;
    if header.alg.family() == AlgorithmFamily::Hmac || header.crit.is_some() {
        return Err("a token must be signed by a public key, and have no critical header".into());
    }
    let verifies = |key| jsonwebtoken::crypto::verify(signature, message, &key, header.alg);
    // † Anyone can write a token.
    let has_signed = |jwk| key_for(jwk, &header).is_some_and(|it| verifies(it).unwrap_or(false));
    match issuer.anchors.iter().find(|it| has_signed(it.1)) {
        Some((&id, _)) => Ok((claims.into(), id)),
        None => Err(format!(
            "{NO_LISTED_KEY} of issuer {} signed the token; if its keys have changed, they must be listed again",
            issuer.name
        )),
    }
}

fn check_parties(
    claims: &Value,
    Tokens {
        issuer, audience, ..
    }: &Tokens,
) -> Result<(), String> {
    // † Its issuer signs tokens for other services too, with the same key.
    let names = |claim: &str, wanted: &String| match &claims[claim] {
        Value::Null => Err(format!("the token has no `{claim}`")),
        Value::Array(all) => Ok(all.iter().any(|it| it == wanted)),
        one => Ok(one == wanted),
    };
    match (names("iss", issuer)?, names("aud", audience)?) {
        (true, true) => Ok(()),
        (false, _) => Err(format!("the token's issuer is not {issuer:?}")),
        (_, false) => Err(format!(
            "the token's audience is not {audience:?}: ask its issuer for a token with that one, \
             or have the admins run `kedge ca add-issuer` with the token's --audience, under a new name"
        )),
    }
}

fn key_for(jwk: &[u8], header: &Header) -> Option<DecodingKey> {
    let jwk: Jwk = serde_json::from_slice(jwk).ok()?;
    let is_named =
        (jwk.common.key_id.as_ref().zip(header.kid.as_ref())).is_none_or(|(a, b)| a == b);
    let is_for_it = (jwk.common.key_algorithm).is_none_or(|it| it == header.alg.into());
    let key = match &jwk.algorithm {
        AlgorithmParameters::RSA(key) => {
            DecodingKey::from_rsa_raw_components(&number(&key.n)?, &number(&key.e)?)
        }
        _ => DecodingKey::from_jwk(&jwk).ok()?,
    };
    (is_named && is_for_it && key.family() == header.alg.family()).then_some(key)
}
