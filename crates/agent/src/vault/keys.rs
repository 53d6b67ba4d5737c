//! `transit/keys`: making, restoring, rotating, configuring and deleting keys.

use kedge_client::{Client, Code, KeyChange, Kind};
use kedge_core::named::{DEFAULT_WAIT_SECONDS, KeyRefusal};
use kedge_import::vault_backup;
use kedge_vault::{
    Change, Fields,
    answer::{self, Answer, Failure, invalid, refused, unsupported},
    transit::{
        keys::{read, show, type_of},
        unknown,
    },
};

use crate::{backend::Backend, doubts::Subject};

/// One mount's. Each function here but `restore` takes a key's whole name, with that folder.
#[derive(Clone, Copy)]
struct Keys<'a> {
    client: &'a Client,
    /// For changes, which may be in doubt.
    backend: &'a Backend,
    folder: &'a str,
}

pub(super) async fn change(backend: &Backend, change: Change<'_>) -> Answer {
    let Change {
        mount,
        method,
        path,
        fields,
    } = change;
    let (client, folder) = (&backend.client, &mount.folder);
    let keys = Keys {
        client,
        backend,
        folder,
    };
    let (section, name) = path.split_once('/').unwrap_or((path, ""));
    let stored = |name: &str| format!("{folder}{name}");
    match (method, section) {
        ("DELETE", "keys") => delete(keys, &stored(name)).await,
        ("POST", "keys") => match name.rsplit_once('/') {
            Some((name, "rotate")) => rotate(keys, &stored(name), &fields).await,
            Some((name, "config")) => configure(keys, &stored(name), fields).await,
            Some((
                _,
                "trim"
                | "import"
                | "import_version"
                | "csr"
                | "set-certificate"
                | "soft-delete"
                | "soft-delete-restore",
            )) => Err(unknown()),
            _ => create(keys, &stored(name), fields).await,
        },
        ("POST", "restore") => restore(keys, name, fields).await,
        _ => Err(unknown()),
    }
}

async fn create(keys: Keys<'_>, name: &str, mut fields: Fields) -> Answer {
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
        info => {
            let info = info?;
            (Subject::Key(name.into()).vouch_for_reads(keys.client)).await?;
            show(&name[keys.folder.len()..], info)
        }
    }
}

/// Unlike Vault's, its `force` replaces nothing: it adds the versions that the same key lacks.
async fn restore(keys: Keys<'_>, name: &str, mut fields: Fields) -> Answer {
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

async fn rotate(keys: Keys<'_>, name: &str, fields: &Fields) -> Answer {
    fields.refuse_rest(&["name"])?;
    (keys.backend.change_key(name, KeyChange::Rotate).await).map_err(refused)?;
    changed(keys, name).await
}

/// The change stands, whatever becomes of this read. Older Vaults too answer with no body.
async fn changed(keys: Keys<'_>, name: &str) -> Answer {
    Ok(read(keys.backend, keys.folder, name)
        .await
        .unwrap_or_else(|_| answer::done()))
}

async fn configure(keys: Keys<'_>, name: &str, mut fields: Fields) -> Answer {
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
        false => read(keys.backend, keys.folder, name).await,
    }
}

/// It only announces the destruction. From then on Vault's clients don't find the key.
async fn delete(keys: Keys<'_>, name: &str) -> Answer {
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
    } else {
        (Subject::Key(name.into()).vouch_for_reads(keys.client)).await?;
    }
    Ok(answer::done())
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
    match fields.seconds("auto_rotate_period")? {
        None => Ok(None),
        Some(1..3600) => Err(invalid(
            "auto_rotate_period is an hour or more, or 0 for none",
        )),
        Some(seconds) => Ok(Some(seconds.try_into().unwrap_or(u32::MAX))),
    }
}
