//! Vault's deletes. Its plain delete can be undone, and Kedge's is final, so the versions are first copied to
//! `.vault-deleted/NAME/VERSION`.

use kedge_client::{Action, Condition, Secret, Which, Write};
use kedge_core::{
    error::{Code, Error},
    limits,
};

use super::{Failure, invalid, kv::found, unsupported};
use crate::backend::Backend;

/// Where deleted versions wait.
pub const FOLDER: &str = ".vault-deleted/";
const KEEP_SECONDS: u32 = 30 * 24 * 60 * 60;
/// How often a delete starts over because a write came between its copy and itself.
const ATTEMPTS: usize = 16;

/// With `versions`, they must name the current one. As in Vault, deleting a missing secret succeeds.
pub(super) async fn delete(
    backend: &Backend,
    name: &str,
    versions: Option<&[u64]>,
) -> Result<(), Failure> {
    for _ in 0..ATTEMPTS {
        let client = &backend.client;
        let (current, previous) =
            tokio::join!(client.get(name), client.get_version(name, Which::Previous));
        let Some(current) = found(current)? else {
            return Ok(());
        };
        if versions.is_some_and(|versions| !versions.contains(&current.version)) {
            return Err(unsupported(
                "deleting only old versions; overwrite the secret twice",
            ));
        }
        let condition = Condition::Version(current.version);
        for secret in [current].into_iter().chain(found(previous)?) {
            keep(backend, name, secret).await?;
        }
        match (backend.write(Write::new(name, Action::Delete, condition))).await {
            Err(error) if error.code == Code::VersionMismatch => {}
            deleted => return Ok(deleted.map(drop)?),
        }
    }
    let why = "other writes keep changing this secret; nothing was deleted, so try again";
    Err(Error::new(Code::Overloaded, why).into())
}

/// Brings back the newest of these versions, under a new number.
pub(super) async fn undelete(
    backend: &Backend,
    name: &str,
    versions: &[u64],
) -> Result<(), Failure> {
    let kept = deleted_versions(backend, name).await?;
    let Some(&version) = kept.iter().rfind(|version| versions.contains(version)) else {
        return Err(invalid(
            "none of these versions is deleted and still kept; see `vault kv metadata get`",
        ));
    };
    let copy = copy_name(name, version);
    let put = Action::put(backend.client.get(&copy).await?.value);
    match backend
        .write(Write::new(name, put, Condition::Absent))
        .await
    {
        Err(error) if error.code == Code::VersionMismatch => Err(unsupported(&format!(
            "undeleting beside a newer version; delete that first, or read {FOLDER}NAME/VERSION"
        ))),
        written => Ok(written.map(drop)?),
    }
}

/// Erases deleted versions for good.
pub(super) async fn destroy(
    backend: &Backend,
    name: &str,
    versions: &[u64],
) -> Result<(), Failure> {
    for &version in versions {
        if found(backend.get(name, Which::Version(version)).await)?.is_some() {
            return Err(unsupported(
                "destroying a version of a secret that is in use; delete the secret first, or overwrite it twice",
            ));
        }
    }
    for version in deleted_versions(backend, name).await? {
        if versions.contains(&version) {
            erase(backend, &copy_name(name, version)).await?;
        }
    }
    Ok(())
}

/// Erases the secret and all its deleted versions for good.
pub(super) async fn destroy_all(backend: &Backend, name: &str) -> Result<(), Failure> {
    erase(backend, name).await?;
    destroy(backend, name, &deleted_versions(backend, name).await?).await
}

/// Lowest first.
pub(super) async fn deleted_versions(backend: &Backend, name: &str) -> Result<Vec<u64>, Failure> {
    let prefix = format!("{FOLDER}{name}/");
    if prefix.len() > limits::MAX_NAME_BYTES {
        return Ok(Vec::new());
    }
    let copies = backend.client.list(&prefix).await?.secrets;
    let mut versions: Vec<u64> = (copies.iter())
        .filter_map(|copy| copy.name.strip_prefix(&prefix)?.parse().ok())
        .collect();
    versions.sort_unstable();
    Ok(versions)
}

async fn keep(backend: &Backend, name: &str, secret: Secret) -> Result<(), Failure> {
    let put = Action::Put {
        value: secret.value,
        ttl_seconds: Some(KEEP_SECONDS),
    };
    let copy = Write::new(&copy_name(name, secret.version), put, Condition::Always);
    match backend.write(copy).await {
        Err(error) if matches!(error.code, Code::Invalid | Code::QuotaExceeded) => {
            Err(invalid(format!(
                "nothing was deleted, since no copy could be kept ({error}); `vault kv metadata delete` deletes for good"
            )))
        }
        kept => Ok(kept.map(drop)?),
    }
}

async fn erase(backend: &Backend, name: &str) -> Result<(), kedge_client::Error> {
    let delete = Write::new(name, Action::Delete, Condition::Always);
    found(backend.write(delete).await).map(drop)
}

fn copy_name(name: &str, version: u64) -> String {
    format!("{FOLDER}{name}/{version}")
}
