//! A file with one key: AES or HMAC bytes, or a private key in PEM or DER.

use base64::{
    Engine,
    prelude::{BASE64_STANDARD_NO_PAD, BASE64_URL_SAFE_NO_PAD},
};
use kedge_core::{
    error::{Code, Error},
    named::{Algorithm, Kind, Material},
};
use kedge_files::{decode_text, tidy_pem};
use rustls_pki_types::{PrivateKeyDer, pem::PemObject};

/// It is never guessed: 32 hexadecimal digits are a valid AES key both as hex and as raw bytes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, strum::Display, strum::EnumString)]
#[strum(serialize_all = "lowercase")]
pub enum Encoding {
    Hex,
    Base64,
    Raw,
}

pub fn aes(file: &[u8], encoding: Encoding) -> Result<Material, Error> {
    let key = decode(file, encoding)?;
    match key.len() {
        16 => Ok(Material::new(Algorithm::Aes128, &key)),
        32 => Ok(Material::new(Algorithm::Aes256, &key)),
        len => Err(invalid(format!(
            "an AES key has 16 or 32 bytes, but as {encoding} this file has {len}"
        ))),
    }
}

pub fn hmac(file: &[u8], encoding: Encoding) -> Result<Material, Error> {
    let is_edited = |text: String| text.as_bytes() != file || text.ends_with(['\r', '\n']);
    if encoding == Encoding::Raw
        && decode_text(file).is_some_and(|it| it.is_ascii() && is_edited(it))
    {
        return Err(invalid(
            "this text has a final line end or a byte order mark, which would become part of the key; remove it, or give the key in hex",
        ));
    }
    let material = Material::new(Algorithm::Hmac, &decode(file, encoding)?);
    material.check().map(|()| material)
}

/// PKCS#8, or the SEC 1 and PKCS#1 that OpenSSL calls traditional.
pub fn private_key(file: &[u8]) -> Result<Material, Error> {
    of_any_kind(&der(file)?, "Ed25519, P-256, P-384, or RSA", Kind::signs)
}

/// The same for an RSA key that is never to sign.
pub fn oaep_key(file: &[u8]) -> Result<Material, Error> {
    of_any_kind(&der(file)?, "RSA", |it| !it.signs())
}

fn of_any_kind(der: &[u8], wanted: &str, is_wanted: fn(Kind) -> bool) -> Result<Material, Error> {
    let mut kinds = Kind::ALL.iter().filter(|it| is_wanted(**it));
    let found = kinds.find_map(|it| Material::of_private_key(*it, der));
    found.ok_or_else(|| {
        invalid(format!(
            "this is no private key of {wanted} with 2,048, 3,072 or 4,096 bits and two primes; \
             if its type is RSA-PSS, pipe it through `openssl rsa -traditional -outform DER`"
        ))
    })
}

fn der(file: &[u8]) -> Result<Vec<u8>, Error> {
    let Some(text) = decode_text(file).filter(|it| it.contains("-----BEGIN")) else {
        return Ok(file.into());
    };
    if text.contains("BEGIN ENCRYPTED") || text.contains("4,ENCRYPTED") {
        return Err(invalid(
            "this key is encrypted; pipe it through `openssl pkey`",
        ));
    }
    let keys: Result<Vec<_>, _> =
        PrivateKeyDer::pem_slice_iter(tidy_pem(&text).as_bytes()).collect();
    match keys.as_deref() {
        Ok([key]) => Ok(key.secret_der().into()),
        Ok([]) => Err(invalid("this PEM has no section `BEGIN PRIVATE KEY`")),
        Ok(_) => Err(invalid("this PEM has several private keys; give one")),
        Err(_) => Err(invalid("this PEM is damaged, or has been cut short")),
    }
}

fn decode(file: &[u8], encoding: Encoding) -> Result<Vec<u8>, Error> {
    let text = || decode_text(file).map(|it| String::from_iter(it.split_whitespace()));
    let bytes = match encoding {
        Encoding::Raw => Some(file.into()),
        Encoding::Hex => text().and_then(|it| hex::decode(it).ok()),
        Encoding::Base64 => text().and_then(|text| {
            [BASE64_STANDARD_NO_PAD, BASE64_URL_SAFE_NO_PAD]
                .iter()
                .find_map(|it| it.decode(text.trim_end_matches('=')).ok())
        }),
    };
    bytes.ok_or_else(|| invalid(format!("this file is not {encoding}")))
}

pub(crate) fn invalid(why: impl Into<String>) -> Error {
    Error::new(Code::Invalid, why)
}
