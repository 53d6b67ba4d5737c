//! `transit/keys`: listing and describing keys. A key's `name` is the whole one, with its mount's folder.

use std::collections::BTreeMap;

use base64::{Engine, prelude::BASE64_STANDARD};
use kedge_core::{
    named::{Algorithm, ContextUse, KeyInfo, KeyState, KeyVersion, Kind},
    query::{Found, Query},
};
use serde_json::{Value, json};

use crate::{
    Source,
    answer::{self, Answer, Failure, invalid, missing, time},
    asn1::public_key_pem,
    listing::Listing,
    source::{self, find},
};

pub(super) async fn list(source: &impl Source, folder: &str) -> Answer {
    let (mut names, mut after) = (Listing::default(), None::<String>);
    loop {
        let prefix = folder.into();
        let page = find!(source, Query::Keys { prefix, after }, Found::Names);
        for key in page.secrets {
            names.push(key.name.strip_prefix(folder).unwrap_or(&key.name));
        }
        after = page.next;
        match after {
            Some(_) => names.keep(source)?,
            None => return names.answer(None),
        }
    }
}

pub async fn read(source: &impl Source, folder: &str, name: &str) -> Answer {
    show(&name[folder.len()..], source::key(source, name).await?)
}

#[derive(Clone, Copy)]
pub(super) enum Versions {
    All,
    Latest,
    Number(u32),
}

/// Only public keys are ever exported, and `read` shows those too.
pub(super) async fn export(
    source: &impl Source,
    folder: &str,
    name: &str,
    wanted: Versions,
) -> Answer {
    let KeyInfo { state, versions } = visible(source::key(source, name).await?)?;
    let latest = versions.last().map(|it| it.number);
    let chosen = versions.iter().filter(|it| match wanted {
        _ if it.is_retired => false,
        Versions::All => true,
        Versions::Latest => Some(it.number) == latest,
        Versions::Number(number) => it.number == number,
    });
    let exported = chosen.map(|it| Some((it.number, public_text(state, it)?)));
    match exported.collect::<Option<BTreeMap<_, _>>>() {
        None => Err(invalid("this type of key has no public key")),
        Some(none) if none.is_empty() => Err(invalid("version does not exist or cannot be found")),
        Some(exported) => Ok(answer::data(&json!({
            "name": &name[folder.len()..],
            "type": type_of(state.kind),
            "keys": exported,
        }))),
    }
}

fn visible(info: KeyInfo) -> Result<KeyInfo, Failure> {
    if info.state.doomed_from_s.is_some() {
        return Err(missing());
    }
    info.check_finished()?;
    Ok(info)
}

pub fn show(name: &str, info: KeyInfo) -> Answer {
    let KeyInfo { state, versions } = visible(info)?;
    let live = versions.iter().filter(|it| !it.is_retired);
    let keys = BTreeMap::from_iter(live.map(|it| (it.number, describe(state, it))));
    let encrypts = state.kind.encrypts();
    let scheme = versions.last().and_then(|it| it.scheme);
    let is_derived = scheme.is_some_and(|it| it.context == ContextUse::Derives);
    Ok(answer::data(&json!({
        "name": name,
        "type": match scheme.map(|it| it.algorithm) {
            Some(Algorithm::Aes128) => "aes128-gcm96",
            Some(Algorithm::ChaCha20) => "chacha20-poly1305",
            _ => type_of(state.kind),
        },
        "latest_version": keys.keys().last(),
        "min_decryption_version": keys.keys().next(),
        "min_encryption_version": 0,
        "min_available_version": 0,
        "keys": keys,
        "deletion_allowed": state.allows_deletion,
        "allow_plaintext_backup": false,
        "auto_rotate_period": state.rotation_period_s,
        "derived": is_derived,
        "exportable": false,
        "imported_key": versions.iter().any(|it| it.is_imported),
        "supports_decryption": encrypts,
        "supports_derivation": is_derived,
        "supports_encryption": encrypts,
        "supports_signing": state.kind.signs(),
    })))
}

pub fn type_of(kind: Kind) -> &'static str {
    match kind {
        Kind::Aes256 => "aes256-gcm96",
        Kind::Ed25519 => "ed25519",
        Kind::P256 => "ecdsa-p256",
        Kind::P384 => "ecdsa-p384",
        Kind::Hmac => "hmac",
        Kind::Rsa2048 | Kind::Oaep2048 => "rsa-2048",
        Kind::Rsa3072 | Kind::Oaep3072 => "rsa-3072",
        Kind::Rsa4096 | Kind::Oaep4096 => "rsa-4096",
    }
}

fn describe(state: KeyState, version: &KeyVersion) -> Value {
    let Some(text) = public_text(state, version) else {
        return version.created_s.into();
    };
    let name = match state.kind {
        Kind::P256 => "P-256",
        Kind::P384 => "P-384",
        kind => type_of(kind),
    };
    json!({"name": name, "public_key": text, "creation_time": time(version.created_s), "certificate_chain": ""})
}

fn public_text(state: KeyState, version: &KeyVersion) -> Option<String> {
    let public = version.public_key.as_ref()?;
    Some(match state.kind {
        // As in its JWKS, so that nobody goes on trusting it.
        _ if state.is_disabled => String::new(),
        Kind::Ed25519 => BASE64_STANDARD.encode(public),
        kind => public_key_pem(kind, public),
    })
}
