//! Vault's transit engine. Its keys are Kedge's named keys.

mod checks;
pub mod keys;
mod methods;
mod tools;
mod uses;

use kedge_client::KeyOp;

use self::keys::Versions;
use super::{
    answer::{Answer, findable, unsupported},
    fields::Fields,
    query::Query,
};
use crate::{Source, answer::Failure};

/// Holds the largest batch, in base64.
pub(crate) const MAX_BODY_BYTES: usize = 2 << 20;

/// Whether it would make or change a key.
pub(crate) fn is_change(method: &str, path: &str) -> bool {
    let section = path.split('/').next().unwrap_or_default();
    matches!(
        (method, section),
        ("POST" | "DELETE", "keys") | ("POST", "restore")
    )
}

pub(crate) async fn answer(
    source: &impl Source,
    query: &Query,
    method: &str,
    (folder, path): (&str, &str),
    fields: Fields,
) -> Answer {
    let (section, name) = path.split_once('/').unwrap_or((path, ""));
    let stored = |name: &str| format!("{folder}{name}");
    let hashed = async |op, (name, hash): (&str, Option<&str>), shows_data_key| {
        uses::run(
            source,
            op,
            (&stored(name), hash),
            fields.clone(),
            shows_data_key,
        )
        .await
    };
    let run = |op, name| hashed(op, (name, None), true);
    let prove = |op| hashed(op, split_hash(name), true);
    match (method, section) {
        (_, "keys") if query.lists => match name {
            "" => keys::list(source, folder).await,
            _ => Err(unsupported("listing some keys; list transit/keys")),
        },
        ("GET", "keys") => keys::read(source, folder, findable(&stored(name))?).await,
        ("GET", "export") => match name.strip_prefix("public-key/").map(split_version) {
            Some((name, wanted)) => {
                keys::export(source, folder, findable(&stored(name))?, wanted).await
            }
            None => Err(unknown()),
        },
        ("POST", "encrypt") => run(KeyOp::Encrypt, name).await,
        ("POST", "decrypt") => run(KeyOp::Decrypt, name).await,
        ("POST", "rewrap") => run(KeyOp::Rewrap, name).await,
        ("POST", "datakey") => match name.split_once('/') {
            Some(("plaintext", name)) => run(KeyOp::DataKey, name).await,
            Some(("wrapped", name)) => hashed(KeyOp::DataKey, (name, None), false).await,
            _ => Err(unknown()),
        },
        ("POST", "hmac") => prove(KeyOp::Hmac).await,
        ("POST", "sign") => prove(KeyOp::Sign).await,
        ("POST", "verify") => prove(KeyOp::Verify).await,
        ("POST", "random") => tools::random(name, fields),
        ("POST", "hash") => tools::hash(name, fields),
        _ => Err(unknown()),
    }
}

/// A key's name may have slashes, so only Vault's own names for hashes are taken for one.
fn split_hash(path: &str) -> (&str, Option<&str>) {
    let is_hash = |it: &str| it == "sha1" || it.starts_with("sha2-") || it.starts_with("sha3-");
    match path.rsplit_once('/') {
        Some((key, last)) if is_hash(last) => (key, Some(last)),
        _ => (path, None),
    }
}

/// Likewise, only `latest`, `7` and `v7` are taken for a version.
fn split_version(path: &str) -> (&str, Versions) {
    let (key, last) = path.rsplit_once('/').unwrap_or((path, ""));
    match (last, last.trim_start_matches('v').parse()) {
        ("latest", _) => (key, Versions::Latest),
        (_, Ok(number)) => (key, Versions::Number(number)),
        _ => (path, Versions::All),
    }
}

pub fn unknown() -> Failure {
    unsupported(
        "this request; keys come in by transit/restore or `kedge keys import`, and are never exported or trimmed",
    )
}

#[test]
fn a_keys_name_is_not_taken_for_a_hash() {
    let paths = ["team/shared", "sha2-512", "key/sha2-512", "team/key/sha1"];
    assert_eq!(
        paths.map(|it| split_hash(it).1.is_some()),
        [false, false, true, true]
    );
}
