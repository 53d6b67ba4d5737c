//! Which write to Vault's KV version 2 means what.

use kedge_core::{limits, revise::Revise};
use kedge_vault::{
    Change,
    answer::{self, Answer, invalid, unsupported},
    kv::unknown,
};

use super::{data, metadata, plain};
use crate::backend::Backend;

pub(super) async fn change(backend: &Backend, change: Change<'_>) -> Answer {
    let Change {
        mount,
        method,
        path,
        mut fields,
    } = change;
    let (section, rest) = path.split_once('/').unwrap_or((path, ""));
    let name = &match (method, section, rest) {
        ("POST", "config", _) if !mount.folder.is_empty() => {
            return Err(unsupported(
                "a config for one folder; set it in each secret's metadata, or for the whole app at a mount that has no folder",
            ));
        }
        ("POST", "config", "") => return metadata::write_config(backend, fields).await,
        _ => format!("{}{rest}", mount.folder),
    };
    limits::check_name(name)?;
    let revise = match (method, section) {
        ("POST", "data") => return data::write(backend, name, fields).await,
        ("PATCH", "data") => return data::patch(backend, name, fields).await,
        ("POST", "metadata") => return metadata::write(backend, name, fields).await,
        ("PATCH", "metadata") => return metadata::patch(backend, name, fields).await,
        ("POST", "delete") => Revise::Delete(Some(fields.versions()?)),
        ("POST", "undelete") => Revise::Undelete(fields.versions()?),
        ("POST", "destroy") => Revise::Destroy(fields.versions()?),
        ("DELETE", "data" | "metadata") if !fields.rest().is_empty() => {
            return Err(invalid(
                "this delete takes no body; to name versions, use secret/delete/NAME or secret/destroy/NAME",
            ));
        }
        ("DELETE", "data") => Revise::DeleteNewest,
        ("DELETE", "metadata") => Revise::Purge,
        _ => return Err(unknown()),
    };
    fields.refuse_rest(&[])?;
    plain::remember(backend, name, &revise).await?;
    match backend.revise(name, revise).await {
        Err(error) if error.code == kedge_client::Code::VersionMismatch => Err(invalid(
            "one of these versions is a copy of the newest, which a rotation through AWS's interface made; \
            nothing was changed, so name the newest too, or leave the copy out",
        )),
        revised => Ok(revised.map(|_| answer::done())?),
    }
}
