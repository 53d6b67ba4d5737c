//! One key of a token issuer, in the spellings that issuers publish, and what it can verify.

use anyhow::{Context, Result, bail, ensure};
use aws_lc_rs::signature::{self, ParsedPublicKey, RsaPublicKeyComponents};
use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use jsonwebtoken::{
    Algorithm, AlgorithmFamily,
    jwk::{AlgorithmParameters, EllipticCurve, Jwk},
};
use serde_json::{Map, Value};

pub(super) enum Published {
    Usable(Box<Jwk>),
    /// Such as a key for encryption.
    NotForTokens,
    /// Why no token that it signs could log in.
    Unusable(&'static str),
}

/// What is listed is spelt as RFC 7518 asks, so that every release can use it.
pub(super) fn read(key: Value) -> Result<Published> {
    let Value::Object(mut key) = key else {
        bail!("it is no JSON object");
    };
    // Chains are long, and nothing reads them.
    key.retain(|name, value| !value.is_null() && name != "x5c");
    ensure!(
        !key.contains_key("d") && !key.contains_key("k"),
        "it is a private key; give only the issuer's public keys"
    );
    // SPIFFE marks its keys for tokens so.
    match key.get("use").map(Value::as_str) {
        None | Some(Some("sig" | "jwt-svid")) => {}
        Some(Some("enc" | "x509-svid")) => return Ok(Published::NotForTokens),
        Some(_) => return Ok(Published::Unusable("its `use` is not \"sig\"")),
    }
    use_old_name(&mut key);
    for name in ["n", "e", "x", "y"] {
        if let Some(Value::String(text)) = key.get_mut(name) {
            *text = (text.trim_end_matches('=').replace('+', "-")).replace('/', "_");
        }
    }
    let mut jwk: Jwk = serde_json::from_value(key.into()).context("it is damaged")?;
    let Some(algorithms) = mend(&mut jwk.algorithm)? else {
        return Ok(Published::Unusable(
            "it is not RSA of 2,048 to 8,192 bits, P-256, P-384 or Ed25519",
        ));
    };
    let fits = |named| algorithms.iter().any(|&it| named == it.into());
    Ok(match jwk.common.key_algorithm.is_none_or(fits) {
        true => Published::Usable(jwk.into()),
        false => Published::Unusable("its `alg` is no signature that such a key makes"),
    })
}

/// For a key, or a token's header. RFC 9864 has named this algorithm anew, and the library knows only the old name.
pub(super) fn use_old_name(fields: &mut Map<String, Value>) {
    if let Some(name) = fields.get_mut("alg").filter(|it| *it == "Ed25519") {
        *name = "EdDSA".into();
    }
}

/// Tries the key as a login would, and returns its algorithms. `None` for a kind that Kedge lacks.
fn mend(key: &mut AlgorithmParameters) -> Result<Option<&'static [Algorithm]>> {
    const DAMAGED: &str = "it is damaged, and could verify nothing";
    let (parsed, algorithms) = match key {
        AlgorithmParameters::RSA(key) => {
            let (n, e) = number(&key.n).zip(number(&key.e)).context(DAMAGED)?;
            if !is_usable_modulus(&n) {
                return Ok(None);
            }
            let key = RsaPublicKeyComponents { n, e };
            let parsed = key.to_parsed_public_key(&signature::RSA_PKCS1_2048_8192_SHA256);
            (parsed.is_ok(), AlgorithmFamily::Rsa.algorithms())
        }
        AlgorithmParameters::EllipticCurve(key) => {
            let (width, curve, algorithms): (_, _, &[_]) = match key.curve {
                EllipticCurve::P256 => {
                    (32, &signature::ECDSA_P256_SHA256_FIXED, &[Algorithm::ES256])
                }
                EllipticCurve::P384 => {
                    (48, &signature::ECDSA_P384_SHA384_FIXED, &[Algorithm::ES384])
                }
                _ => return Ok(None),
            };
            // Some issuers write a coordinate as a number: without its leading zeros, or with a byte for its sign.
            let mut point = vec![4];
            for text in [&mut key.x, &mut key.y] {
                let digits = number(text)
                    .filter(|it| it.len() <= width)
                    .context(DAMAGED)?;
                let coordinate = [vec![0; width - digits.len()], digits].concat();
                *text = BASE64_URL_SAFE_NO_PAD.encode(&coordinate);
                point.extend(coordinate);
            }
            (ParsedPublicKey::new(curve, point).is_ok(), algorithms)
        }
        AlgorithmParameters::OctetKeyPair(key) if key.curve == EllipticCurve::Ed25519 => {
            let point = BASE64_URL_SAFE_NO_PAD.decode(&key.x);
            let is_whole = point.is_ok_and(|it| it.len() == signature::ED25519_PUBLIC_KEY_LEN);
            (is_whole, AlgorithmFamily::Ed.algorithms())
        }
        _ => return Ok(None),
    };
    ensure!(parsed, DAMAGED);
    Ok(Some(algorithms))
}

pub(super) fn is_usable_modulus(bytes: &[u8]) -> bool {
    let zeros = bytes.iter().position(|&it| it != 0);
    let unused = zeros.map(|at| 8 * at + bytes[at].leading_zeros() as usize);
    unused.is_some_and(|it| (2048..=8192).contains(&(8 * bytes.len() - it)))
}

/// Without the zero byte that some issuers put in front, against RFC 7518.
pub(super) fn number(text: &str) -> Option<Vec<u8>> {
    let bytes = BASE64_URL_SAFE_NO_PAD.decode(text).ok()?;
    Some(bytes.into_iter().skip_while(|it| *it == 0).collect())
}
