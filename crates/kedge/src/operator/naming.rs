//! From what an admin types, or a certificate's file, to the client that is meant.
//!
//! A name that no client can have is refused, or a thief would seem to be cut off.

use std::{
    collections::BTreeSet,
    fs::OpenOptions,
    io::Write,
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use kedge_client::files::{read_text, read_text_within};
use kedge_core::{
    error::{Code, Error},
    format::Format,
    ids::{AppName, Hash},
    policy::{Access, App, Caller, ClientCa, ClientUri, Mappings, Policy, UriMapping, is_open},
    view::View,
};
use kedge_server::{notary::anchors, x509};
use x509_parser::extensions::GeneralName;

use super::Operator;

const FILE_ENDINGS: [&str; 9] = [
    "pem", "crt", "cer", "der", "key", "csr", "toml", "txt", "csv",
];
const MAX_ISSUED_MEBIBYTES: u64 = 1024;

/// What a client's certificate file says.
pub struct Presented {
    pub uri: String,
    /// The client's own first.
    pub chain: Vec<Vec<u8>>,
}

impl Presented {
    pub fn read(path: &Path) -> Result<Self> {
        let read = || {
            let chain = anchors::certificates(&read_text(path)?)?;
            let (_, leaf) = x509_parser::parse_x509_certificate(&chain[0])?;
            let names = leaf.subject_alternative_name()?;
            let names = names.iter().flat_map(|it| &it.value.general_names);
            let uris = names.filter_map(|name| match name {
                GeneralName::URI(uri) => Some(uri.to_string()),
                _ => None,
            });
            let Ok([uri]) = <[_; 1]>::try_from(Vec::from_iter(uris)) else {
                bail!("a client's certificate has exactly one URI");
            };
            Ok(Self {
                uri,
                chain: chain.clone(),
            })
        };
        read().with_context(|| format!("cannot use {}", path.display()))
    }
}

/// Whom each listed CA would make of `uri`: at least one.
pub fn callers(policy: &Policy, uri: &str) -> Result<Vec<Caller>> {
    Ok(each_caller(policy, uri)?.collect())
}

fn each_caller<'a>(policy: &'a Policy, uri: &'a str) -> Result<impl Iterator<Item = Caller>> {
    let uri = ClientUri::parse(uri).map_err(anyhow::Error::msg)?;
    let exists = |caller: &Caller| policy.apps.contains_key(&caller.app);
    let mut callers = policy.callers_with(uri).filter(exists).peekable();
    ensure!(
        callers.peek().is_some(),
        "no CA's mapping matches it and gives an app, so no client has it; slashes and capitals \
         count, `kedge ca list` shows the mappings, and --certificate reads a URI from its file"
    );
    Ok(callers)
}

/// The name under which this client of `app` must be revoked.
pub fn to_revoke(view: &View, app: &AppName, given: &str) -> Result<String> {
    if !given.contains("://") {
        return check_instance(given).map(|()| given.into());
    }
    each_caller(&view.policy, given).map(|_| to_restore(app, given))
}

/// Whatever was revoked can be restored, even if no client can have that name any more.
pub fn to_restore(app: &AppName, given: &str) -> String {
    let name = ClientUri::parse(given).map_or(given, |uri| uri.name);
    let own = Access::split_uri(name).filter(|it| it.0 == *app);
    let instance = own.map(|it| it.1).filter(|it| check_instance(it).is_ok());
    instance.unwrap_or(name).into()
}

/// The name of a client of `app issue`.
pub fn check_instance(name: &str) -> Result<()> {
    ensure!(
        !name.contains([',', ';', '|', '"', '\'']),
        "give the name alone, with no quotes, commas or other columns"
    );
    let ending = name.rsplit_once('.').map(|it| it.1.to_ascii_lowercase());
    ensure!(
        ending.is_none_or(|it| !FILE_ENDINGS.contains(&it.as_str())),
        "that is a file's name, not an instance's; for a certificate's file there is --certificate"
    );
    x509::check_instance_name(name)
}

/// A credential's file is often named otherwise than its instance.
pub fn check_not_a_credential(name: &str) -> Result<()> {
    let path = PathBuf::from(format!("{name}.pem"));
    if x509::check_instance_name(name).is_ok()
        && let Ok(Presented { uri, .. }) = Presented::read(&path)
    {
        let native = ClientUri::parse(&uri).ok();
        let instance = native.and_then(|it| Some(Access::split_uri(it.name)?.1));
        ensure!(
            instance == Some(name),
            "the certificate in {name}.pem is for {:?}; give --certificate {name}.pem, or if you \
             mean the instance {name}, its URI kedge://APP/{name}/read",
            instance.unwrap_or(&uri)
        );
    }
    Ok(())
}

/// `app issue` needs no network, so only the profile's folder knows which rights it gave.
pub fn note_issued(operator: &Operator, app: &AppName, instance: &str, access: &Access) {
    let line = format!("kedge://{app}/{instance}/{access}\n");
    let file =
        (OpenOptions::new().create(true).append(true).mode(0o600)).open(issued_path(operator));
    // A profile that is mounted read-only goes without.
    let _ = file.and_then(|mut file| file.write_all(line.as_bytes()));
}

/// The access in the last certificate that was issued to this instance from the profile's folder.
pub fn last_issued(operator: &Operator, app: &AppName, instance: &str) -> Option<Access> {
    let text = read_text_within(&issued_path(operator), MAX_ISSUED_MEBIBYTES).ok()?;
    let mut issued = text.lines().filter_map(Access::split_uri);
    Some(issued.rfind(|it| it.0 == *app && it.1 == instance)?.2)
}

/// The instances of the app that this profile's folder has issued.
pub fn all_issued(operator: &Operator, app: &AppName) -> BTreeSet<String> {
    let text = read_text_within(&issued_path(operator), MAX_ISSUED_MEBIBYTES).unwrap_or_default();
    let issued = text.lines().filter_map(Access::split_uri);
    issued
        .filter(|it| it.0 == *app)
        .map(|it| it.1.into())
        .collect()
}

fn issued_path(operator: &Operator) -> PathBuf {
    let name = format!("issued-{:.8}.txt", operator.trust().cluster());
    operator.resolve(name.as_ref())
}

pub(super) fn find<'a>(view: &'a View, name: &AppName) -> Result<&'a App, Error> {
    view.policy.apps.get(name).ok_or_else(|| {
        let why = format!("there is no app {name}; `kedge app list` shows them");
        Error::new(Code::NotFound, why)
    })
}

pub fn parse_pattern(pattern: &str) -> Result<String> {
    ensure!(
        !pattern.contains("{role}"),
        "only a mapping has {{role}}; write * for it here"
    );
    parse_any_pattern(pattern)
}

fn parse_any_pattern(pattern: &str) -> Result<String> {
    ensure!(
        pattern
            .split('/')
            .all(|it| is_open(it) || !it.contains(['*', '{', '}'])),
        "*, {{app}} and {{role}} must each be a whole segment"
    );
    let example = Vec::from_iter(
        pattern
            .split('/')
            .map(|it| if is_open(it) { "a" } else { it }),
    );
    match ClientUri::parse(&example.join("/")) {
        Ok(uri) if uri.secret.is_none() => Ok(pattern.into()),
        Ok(_) => bail!("leave ?secret= out of the pattern"),
        Err(why) => bail!("the pattern is not a URI that a client could have: {why}"),
    }
}

pub fn parse_mapping(text: &str) -> Result<UriMapping> {
    let mut parts = text.split(',').map(str::trim);
    let mut mapping = UriMapping {
        is_choice: false,
        pattern: parse_any_pattern(parts.next().unwrap_or_default())?,
        app: None,
        may_write: false,
        role: None,
    };
    for part in parts {
        match part.strip_prefix("app=") {
            Some(app) => mapping.app = Some(app.parse()?),
            None if part == "write" => mapping.may_write = true,
            None if part == "choice" && mapping.pattern.starts_with("oidc://") => {
                mapping.is_choice = true
            }
            None => match part.strip_prefix("role=") {
                Some(role) => mapping.role = Some(role.parse()?),
                None => bail!(
                    "{part:?} is none of `app=NAME`, `role=NAME`, `write` and, for a token issuer, `choice`"
                ),
            },
        }
    }
    let segments = || mapping.pattern.split('/');
    let roles =
        segments().filter(|&it| it == "{role}").count() + usize::from(mapping.role.is_some());
    ensure!(
        roles + usize::from(mapping.may_write) <= 1,
        "give `write` or a role, not both, and name a role only once"
    );
    let named = segments().filter(|&it| it == "{app}").count();
    ensure!(
        named + usize::from(mapping.app.is_some()) == 1,
        "name the app exactly once: with {{app}} in the pattern, or with `,app=NAME`"
    );
    Ok(mapping)
}

/// For the one in this place of a CA's new list. A mapping that the CA has already is left as it is.
pub fn check_in_list(
    new: &Mappings,
    place: usize,
    old: Option<&Mappings>,
    format: Format,
) -> Result<()> {
    let mapping = &new[place];
    // Servers of release 0.6.0 would pass over it, and go by a later mapping.
    ensure!(
        (mapping.role_segment().is_none() && !mapping.is_choice) || format >= Format::V7,
        "{{role}} and `choice` need format 7: finish the upgrade with `kedge format raise`"
    );
    let was_hidden = || {
        old.is_some_and(|old| {
            old.position(mapping)
                .is_some_and(|at| old.hiding(at).is_some())
        })
    };
    match new.hiding(place).filter(|_| !was_hidden()) {
        Some(first) => bail!(
            "{mapping} could never match, since {first} comes first and takes all of its clients; put it before that one, or leave it out"
        ),
        None => Ok(()),
    }
}

/// The same for a whole CA, as an order would list it.
pub fn check_mappings(ca: &ClientCa, view: &View) -> Result<()> {
    let old = view.policy.client_cas.get(&Hash::of_bytes(&ca.der));
    let (new, old) = (ca.uris.mappings(), old.map(|it| it.uris.mappings()));
    (0..new.len()).try_for_each(|place| check_in_list(new, place, old, view.format))
}
