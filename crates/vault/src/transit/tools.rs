//! `transit/random` and `transit/hash`, which need no key.

use base64::{Engine, prelude::BASE64_STANDARD};
use rand::Rng as _;
use serde_json::json;
use sha2::{Digest as _, Sha224, Sha256, Sha384, Sha512};

use crate::{
    answer::{self, Answer, Failure, invalid, unsupported},
    fields::Fields,
};

/// Vault's limit.
const MAX_RANDOM_BYTES: u64 = 128 << 10;

pub(super) fn random(path: &str, mut fields: Fields) -> Answer {
    let in_path = path.rsplit('/').next().and_then(|it| it.parse().ok());
    let source = fields.text("source")?.unwrap_or_default();
    let is_known =
        |part: &str| matches!(part, "" | "platform" | "all") || part.parse::<u64>().is_ok();
    if !path.split('/').chain([&source[..]]).all(is_known) {
        return Err(unsupported("sources other than platform"));
    }
    fields.refuse_rest(&["bytes", "format"])?;
    let count = in_path.or(fields.number("bytes")?).unwrap_or(32);
    if !(1..=MAX_RANDOM_BYTES).contains(&count) {
        return Err(invalid("`bytes` is 1 to 131,072"));
    }
    let mut bytes = vec![0; count as usize];
    rand::rng().fill_bytes(&mut bytes);
    Ok(answer::data(
        &json!({"random_bytes": text(&bytes, &mut fields, "base64")?}),
    ))
}

pub(super) fn hash(path: &str, mut fields: Fields) -> Answer {
    let input = fields
        .base64("input")?
        .ok_or_else(|| invalid("`input` is missing"))?;
    let named = fields.text("algorithm")?;
    fields.refuse_rest(&["format"])?;
    let sum = match Some(path).filter(|it| !it.is_empty()).or(named.as_deref()) {
        Some("sha2-224") => Sha224::digest(input).to_vec(),
        Some("sha2-256") | None => Sha256::digest(input).to_vec(),
        Some("sha2-384") => Sha384::digest(input).to_vec(),
        Some("sha2-512") => Sha512::digest(input).to_vec(),
        _ => return Err(unsupported("hashes other than SHA-2")),
    };
    Ok(answer::data(
        &json!({"sum": text(&sum, &mut fields, "hex")?}),
    ))
}

fn text(bytes: &[u8], fields: &mut Fields, usual: &str) -> Result<String, Failure> {
    match fields.text("format")?.as_deref().unwrap_or(usual) {
        "hex" => Ok(hex::encode(bytes)),
        "base64" => Ok(BASE64_STANDARD.encode(bytes)),
        _ => Err(invalid("`format` is hex or base64")),
    }
}
