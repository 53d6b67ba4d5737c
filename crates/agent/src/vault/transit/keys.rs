//! `transit/keys`: making, restoring, reading, rotating, configuring and deleting keys.

use std::collections::BTreeMap;

use base64::{Engine, prelude::BASE64_STANDARD};
use kedge_client::{Client, Code, KeyChange, KeyInfo, KeyState, KeyVersion, Kind};
use kedge_core::named::KeyRefusal;
use kedge_core::named::{Algorithm, ContextUse, DEFAULT_WAIT_SECONDS};
use kedge_import::vault_backup;
use serde_json::{Value, json};

use crate::asn1::public_key_pem;
use crate::vault::{
    answer::{self, Answer, Failure, invalid, missing, refused, time, unsupported},
    fields::Fields,
};

/// One mount's. Each function here but `restore` takes a key's whole name, with that folder.
#[derive(Clone, Copy)]
pub(super) struct Keys<'a> {
    pub client: &'a Client,
    /// For changes, which may be in doubt.
    pub backend: &'a crate::backend::Backend,
    pub folder: &'a str,
}

pub(super) async fn create(keys: Keys<'_>, name: &str, mut fields: Fields) -> Answer {
    refuse_options(&mut fields, &["derived", "convergent_encryption"])?;
    let named = fields.text("type")?;
    let kind = match named.as_deref() {
        None => Kind::Aes256,
        Some("hmac") => return for_hmacs(keys, name).await,
        Some(named) => *(Kind::ALL.iter().find(|it| type_of(**it) == named)).ok_or_else(|| {
            unsupported(
                "this type of key; there are aes256-gcm96, ed25519, ecdsa-p256, ecdsa-p384, rsa-2048, rsa-3072 and rsa-4096",
            )
        })?,
    };
    let period_s = rotation_period(&mut fields)?.unwrap_or(0);
    if period_s > 0 && kind.is_generated() {
        return Err(invalid(KeyRefusal::NoPeriod.to_string()));
    }
    fields.refuse_rest(&["name"])?;
    let create = match period_s {
        0 => KeyChange::Create(kind),
        _ => KeyChange::CreateRotating(kind, period_s),
    };
    match keys.backend.change_key(name, create).await {
        // As in Vault, making it again changes nothing.
        Err(error) if error.code == Code::VersionMismatch => {
            let info = keys.client.key(name).await?;
            match info.state.kind != kind || info.state.doomed_from_s.is_some() {
                true => Err(refused(error)),
                false => show(&name[keys.folder.len()..], info),
            }
        }
        Err(error) => Err(error.into()),
        Ok(_) => changed(keys, name).await,
    }
}

/// Vault's HMAC keys have a size of their author's choice, and none that is made here has. As in Vault, one that exists stays as it is.
async fn for_hmacs(keys: Keys<'_>, name: &str) -> Answer {
    match keys.client.key(name).await {
        Err(error) if error.code == Code::NotFound => Err(unsupported(
            "the type hmac; make an aes256-gcm96 key, which also makes HMACs",
        )),
        info => show(&name[keys.folder.len()..], info?),
    }
}

/// Unlike Vault's, its `force` replaces nothing: it adds the versions that the same key lacks.
pub(super) async fn restore(keys: Keys<'_>, name: &str, mut fields: Fields) -> Answer {
    let backup = fields.text("backup")?;
    let (is_forced, named) = (fields.flag("force")?, fields.text("name")?);
    fields.refuse_rest(&[])?;
    let backup = backup.ok_or_else(|| invalid("`backup` is missing"))?;
    let (own_name, import) = vault_backup::parse(&backup)?;
    let name = match name {
        "" => &named.unwrap_or(own_name),
        name => name,
    };
    let name = &format!("{}{name}", keys.folder);
    if is_forced != Some(true)
        && (keys.client.key_if_any(name).await?).is_some_and(|it| !it.is_unfinished())
    {
        return Err(invalid(
            "this key already exists; `force` adds the versions that it lacks",
        ));
    }
    let send = |write| keys.backend.write(write);
    (keys.client.import_whole_key_by(name, &import, send).await).map_err(refused)?;
    Ok(answer::done())
}

pub(super) async fn rotate(keys: Keys<'_>, name: &str, fields: &Fields) -> Answer {
    fields.refuse_rest(&["name"])?;
    (keys.backend.change_key(name, KeyChange::Rotate).await).map_err(refused)?;
    changed(keys, name).await
}

/// The change stands, whatever becomes of this read. Older Vaults too answer with no body.
async fn changed(keys: Keys<'_>, name: &str) -> Answer {
    Ok(read(keys, name).await.unwrap_or_else(|_| answer::done()))
}

pub(super) async fn configure(keys: Keys<'_>, name: &str, mut fields: Fields) -> Answer {
    refuse_options(&mut fields, &[])?;
    if fields.number("min_encryption_version")? > Some(0) {
        return Err(unsupported(
            "min_encryption_version; the newest version encrypts unless a request names another",
        ));
    }
    let below = fields.number("min_decryption_version")?;
    let retire = below.map(|it| KeyChange::Retire(it.try_into().unwrap_or(u32::MAX)));
    let allow = fields
        .flag("deletion_allowed")?
        .map(KeyChange::AllowDeletion);
    let period_s = rotation_period(&mut fields)?;
    if let Some(field) = fields.rest().first() {
        return Err(unsupported(&format!("the setting {field:?}")));
    }
    let mut has_changed = false;
    for change in [period_s.map(KeyChange::RotateEvery), retire, allow]
        .into_iter()
        .flatten()
    {
        let done = keys.backend.change_key(name, change).await;
        done.map_err(|error| match has_changed {
            true => error
                .in_doubt("some of these settings are made, but the next got")
                .into(),
            false => refused(error),
        })?;
        has_changed = true;
    }
    match has_changed {
        true => changed(keys, name).await,
        false => read(keys, name).await,
    }
}

/// It only announces the destruction. From then on Vault's clients don't find the key.
pub(super) async fn delete(keys: Keys<'_>, name: &str) -> Answer {
    // An answer that needs no write must not be undone by an earlier one either.
    keys.backend.settle(name).await?;
    let state = keys.client.key(name).await.map_err(refused)?.state;
    if !state.allows_deletion {
        return Err(invalid(
            "deletion is not allowed for this key; set deletion_allowed in its config",
        ));
    } else if state.doomed_from_s.is_none() {
        let destroy = keys
            .backend
            .change_key(name, KeyChange::Destroy(DEFAULT_WAIT_SECONDS));
        destroy.await.map_err(refused)?;
    }
    Ok(answer::done())
}

pub(super) async fn list(keys: Keys<'_>) -> Answer {
    let (mut names, mut after) = (Vec::new(), None::<String>);
    loop {
        let page = keys.client.keys(keys.folder, after.as_deref()).await?;
        names.extend(
            page.secrets
                .into_iter()
                .map(|it| it.name.replacen(keys.folder, "", 1)),
        );
        after = page.next;
        match (&after, names.is_empty()) {
            (Some(_), _) => {}
            (None, true) => return Err(missing()),
            (None, false) => return Ok(answer::data(&json!({"keys": names}))),
        }
    }
}

pub(super) async fn read(keys: Keys<'_>, name: &str) -> Answer {
    show(&name[keys.folder.len()..], keys.client.key(name).await?)
}

#[derive(Clone, Copy)]
pub(super) enum Versions {
    All,
    Latest,
    Number(u32),
}

/// Only public keys are ever exported, and `read` shows those too.
pub(super) async fn export(keys: Keys<'_>, name: &str, wanted: Versions) -> Answer {
    let KeyInfo { state, versions } = visible(keys.client.key(name).await?)?;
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
            "name": &name[keys.folder.len()..],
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

fn show(name: &str, info: KeyInfo) -> Answer {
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

fn type_of(kind: Kind) -> &'static str {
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

/// Their author would count on them.
fn refuse_options(fields: &mut Fields, more: &[&str]) -> Result<(), Failure> {
    for option in ["exportable", "allow_plaintext_backup"].iter().chain(more) {
        if fields.flag(option)? == Some(true) {
            return Err(unsupported(option));
        }
    }
    Ok(())
}

/// In seconds. `None` if the field is left out.
fn rotation_period(fields: &mut Fields) -> Result<Option<u32>, Failure> {
    const FIELD: &str = "auto_rotate_period";
    let is_given = fields.has(FIELD);
    match fields.seconds(FIELD)? {
        None => Ok(is_given.then_some(0)),
        Some(..3600) => Err(invalid(
            "auto_rotate_period is an hour or more, or 0 for none",
        )),
        Some(seconds) => Ok(Some(seconds.try_into().unwrap_or(u32::MAX))),
    }
}
