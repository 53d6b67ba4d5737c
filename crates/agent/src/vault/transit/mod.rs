//! Vault's transit engine, under the mount `transit/`. Its keys are Kedge's named keys.

mod keys;
mod tools;
mod uses;

use hyper::http::request::Parts;
use kedge_api::{check_coding, decode_query};
use kedge_client::KeyOp;

use super::{
    answer::{Answer, asks_to_list, unsupported},
    fields::Fields,
};
use crate::{backend::Backend, listener::Caller, native::read_body};

/// Holds the largest batch, in base64.
const MAX_BODY_BYTES: usize = 2 << 20;

pub(super) async fn answer(
    backend: &Backend,
    head: &Parts,
    method: &str,
    path: &str,
    body: &mut Caller,
) -> Answer {
    check_coding(&head.headers)?;
    let fields = Fields::parse(&read_body(body, MAX_BODY_BYTES).await?)?;
    let [list] = decode_query(head.uri.query(), ["list"])?;
    let (client, (section, name)) = (&backend.client, path.split_once('/').unwrap_or((path, "")));
    let run = |op, name| uses::run(client, op, name, fields.clone(), true);
    // The only hash that it has may end the path.
    let hashed = name.strip_suffix("/sha2-256").unwrap_or(name);
    match (method, section) {
        ("LIST" | "GET", "keys") if method == "LIST" || asks_to_list(list.as_deref()) => match name
        {
            "" => keys::list(client).await,
            _ => Err(unsupported("listing some keys; list transit/keys")),
        },
        ("GET", "keys") => keys::read(client, name).await,
        ("DELETE", "keys") => keys::delete(client, name).await,
        ("POST", "keys") => match name.rsplit_once('/') {
            Some((name, "rotate")) => keys::rotate(client, name, &fields).await,
            Some((name, "config")) => keys::configure(client, name, fields).await,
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
            _ => keys::create(client, name, fields).await,
        },
        ("POST", "restore") => keys::restore(client, name, fields).await,
        ("POST", "encrypt") => run(KeyOp::Encrypt, name).await,
        ("POST", "decrypt") => run(KeyOp::Decrypt, name).await,
        ("POST", "rewrap") => run(KeyOp::Rewrap, name).await,
        ("POST", "datakey") => match name.split_once('/') {
            Some(("plaintext", name)) => run(KeyOp::DataKey, name).await,
            Some(("wrapped", name)) => uses::run(client, KeyOp::DataKey, name, fields, false).await,
            _ => Err(unknown()),
        },
        ("POST", "hmac" | "sign" | "verify") if names_a_hash(hashed) => {
            Err(unsupported("hashes other than sha2-256"))
        }
        ("POST", "hmac") => run(KeyOp::Hmac, hashed).await,
        ("POST", "sign") => run(KeyOp::Sign, hashed).await,
        ("POST", "verify") => run(KeyOp::Verify, hashed).await,
        ("POST", "random") => tools::random(name, fields),
        ("POST", "hash") => tools::hash(name, fields),
        _ => Err(unknown()),
    }
}

/// A key's name may have slashes, so only Vault's own names for hashes are taken for one.
fn names_a_hash(path: &str) -> bool {
    path.rsplit_once('/').is_some_and(|(_, last)| {
        last == "sha1" || last.starts_with("sha2-") || last.starts_with("sha3-")
    })
}

fn unknown() -> super::Failure {
    unsupported(
        "this request; keys come in by transit/restore or `kedge keys import`, and are never exported or trimmed",
    )
}

#[test]
fn a_keys_name_is_not_taken_for_a_hash() {
    let paths = ["team/shared", "sha2-512", "key/sha2-512", "team/key/sha1"];
    assert_eq!(paths.map(names_a_hash), [false, false, true, true]);
}
