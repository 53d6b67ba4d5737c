//! Reading the secrets of a Vault KV mount, version 1 or 2. Each keeps its path in the mount.

use std::{
    cell::{Cell, RefCell},
    env,
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result, bail};
use futures_util::{StreamExt, TryStreamExt, stream};
use kedge_client::{Code, Error, files};
use kedge_import::vault_history::{Config, Secret};
use reqwest::{
    Response, StatusCode, Url,
    header::{HeaderMap, HeaderValue, RETRY_AFTER},
    redirect,
};
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::{Value, value::RawValue};

use super::{Entry, invalid};
use crate::{
    report::{examples, progress_bar},
    service::web::{is_loopback, roots_in},
};

/// Gentle on a Vault that is still in service.
const REQUESTS_AT_ONCE: usize = 32;
const ATTEMPTS: u32 = 8;
const LONGEST_WAIT: Duration = Duration::from_secs(300);

struct Vault {
    http: reqwest::Client,
    address: Url,
    /// How many requests have had their last answer.
    answered: Cell<u64>,
}

#[derive(Deserialize)]
struct Data<T> {
    data: T,
}

#[derive(Deserialize)]
struct Version {
    data: Option<Box<RawValue>>,
    metadata: Option<Metadata>,
}

#[derive(Deserialize)]
struct Metadata {
    /// Empty, unless `delete_version_after` applies.
    deletion_time: Option<String>,
}

#[derive(Deserialize)]
struct Mount {
    path: String,
    #[serde(rename = "type")]
    kind: String,
    options: Option<MountOptions>,
}

#[derive(Deserialize)]
struct MountOptions {
    version: Option<String>,
}

#[derive(Deserialize)]
struct Keys {
    keys: Vec<String>,
}

/// A folder of a KV mount.
struct Source<'a> {
    vault: Vault,
    path: &'a str,
    mount: String,
    /// The folder's name in the mount.
    start: String,
    is_versioned: bool,
}

/// Each secret's current value.
pub(super) async fn read(path: &str) -> Result<Vec<Entry>> {
    let (source, ending) = (open(path).await?, RefCell::new(Vec::new()));
    let read = async |name: &str| {
        let path = source.under("data/") + name;
        let value: Option<Box<RawValue>> = match source.is_versioned {
            true => source
                .vault
                .get(&path, None)
                .await?
                .and_then(|it: Version| {
                    let end = it.metadata.and_then(|it| it.deletion_time);
                    let ends = it.data.is_some() && end.is_some_and(|it| !it.is_empty());
                    ending.borrow_mut().extend(ends.then(|| name.to_owned()));
                    it.data
                }),
            false => source.vault.get(&path, None).await?,
        };
        Ok(value.map(|value| value.get().to_owned().into()))
    };
    let found = read_each(&source, read).await?;
    note_endings(ending.borrow().iter());
    Ok(found
        .into_iter()
        .map(|(name, value)| Entry { name, value })
        .collect())
}

/// Each secret with its metadata and all the values that Vault gives.
pub(super) async fn read_histories(path: &str) -> Result<Vec<(String, Secret)>> {
    let source = open(path).await?;
    if !source.is_versioned {
        return Err(invalid(
            "KV version 1 keeps no history; leave out --history",
        ));
    }
    let config: Option<Config> = match source.vault.get(&source.under("config"), None).await {
        Err(error) if is_denial(&error) => {
            eprintln!(
                "The token may not read the mount's config, so only each secret's own settings are kept."
            );
            None
        }
        config => config?,
    };
    let read = async |name: &str| {
        let found = source
            .vault
            .get(&(source.under("metadata/") + name), None)
            .await?;
        let Some(mut secret): Option<Secret> = found else {
            return Ok(None);
        };
        secret.inherit(config.unwrap_or_default());
        for (number, version) in secret.versions.iter_mut().filter(|it| !it.1.destroyed) {
            let (path, query) = (source.under("data/") + name, format!("version={number}"));
            let found: Option<Version> = source.vault.get(&path, Some(&query)).await?;
            version.value = found
                .and_then(|it| it.data)
                .map(|it| it.get().to_owned().into());
        }
        Ok(Some(secret))
    };
    let found = read_each(&source, read).await?;
    let with = |has: fn(&kedge_import::vault_history::Version) -> bool| {
        found
            .iter()
            .filter(move |it| it.1.versions.values().any(has))
            .map(|it| &it.0)
    };
    note_endings(with(|it| it.is_to_be_deleted()));
    note(with(|it| it.value.is_none() && !it.destroyed), |count| {
        format!(
            "Vault gives no deleted value, so such versions of {count} come as destroyed. To keep them, undelete them in Vault, delete any copy of the secret here, and import again"
        )
    });
    Ok(found)
}

fn note_endings<'a>(names: impl Iterator<Item = &'a String>) {
    note(names, |count| {
        format!("Vault is to delete {count} later. Here they stay until you delete them")
    });
}

fn note<'a>(names: impl Iterator<Item = &'a String>, say: impl Fn(usize) -> String) {
    let names = Vec::from_iter(names.map(|name| format!("{name:?}")));
    if !names.is_empty() {
        eprintln!("{}:{}", say(names.len()), examples(&names));
    }
}

impl Source<'_> {
    fn under(&self, section: &str) -> String {
        format!(
            "{}{}",
            self.mount,
            if self.is_versioned { section } else { "" }
        )
    }
}

async fn open(path: &str) -> Result<Source<'_>> {
    let (vault, path) = (Vault::from_environment()?, path.trim_matches('/'));
    // Vault would answer for the tidied path, which is not the one that the names are cut from.
    kedge_core::limits::check_name(path).with_context(|| format!("cannot import {path:?}"))?;
    let mount: Option<Mount> = vault
        .get(&format!("sys/internal/ui/mounts/{path}"), None)
        .await?;
    let mount = mount.filter(|mount| matches!(&mount.kind[..], "kv" | "generic"));
    let mount = mount.ok_or_else(|| {
        invalid(format!(
            "{path:?} is not in a KV mount; see `vault secrets list`"
        ))
    })?;
    let is_versioned = mount.options.and_then(|options| options.version).as_deref() == Some("2");
    let folder = as_folder(path);
    let start = folder.strip_prefix(&mount.path).ok_or_else(|| {
        let mount = &mount.path;
        invalid(format!(
            "Vault finds {path:?} in the mount {mount:?}; start the path with that, and give a namespace in VAULT_NAMESPACE"
        ))
    })?;
    Ok(Source {
        start: start.trim_end_matches('/').into(),
        mount: mount.path,
        vault,
        path,
        is_versioned,
    })
}

/// What `read` finds under each name.
async fn read_each<T>(
    source: &Source<'_>,
    read: impl AsyncFn(&str) -> Result<Option<T>>,
) -> Result<Vec<(String, T)>> {
    let (vault, path, start) = (&source.vault, source.path, &source.start[..]);
    let (root, read) = (&source.under("metadata/"), &read);
    let read = async |name: String| anyhow::Ok(read(&name).await?.map(|it| (name, it)));
    // A path can be a secret as well as a folder, and a policy may name only one of the two.
    let itself = match start {
        "" => Ok(None),
        name => read(name.into()).await,
    };
    let names = match vault.list(root, &as_folder(start)).await {
        Err(error) if is_denial(&error) && matches!(itself, Ok(Some(_))) => {
            eprintln!("The token may not list {path:?}, so only that secret is read.");
            Vec::new()
        }
        listed => vault.walk(root, listed?).await?,
    };
    let itself = match itself {
        Err(error) if is_denial(&error) && !names.is_empty() => {
            eprintln!("The token may not read {path:?} itself, so only what is under it is read.");
            None
        }
        itself => itself?,
    };
    let bar = &progress_bar("Reading Vault", names.len());
    let reads = stream::iter(names.iter().cloned()).map(read);
    let reads = reads.buffered(REQUESTS_AT_ONCE).inspect(|_| bar.inc(1));
    let entries: Vec<_> = reads.try_collect().await?;
    bar.finish_and_clear();
    let deleted = names.iter().zip(&entries).filter(|it| it.1.is_none());
    note(deleted.map(|it| it.0), |count| {
        format!("Left out {count} whose newest version is deleted in Vault")
    });
    Ok(entries.into_iter().flatten().chain(itself).collect())
}

fn as_folder(path: &str) -> String {
    match path {
        "" => String::new(),
        path => format!("{path}/"),
    }
}

fn is_denial(error: &anyhow::Error) -> bool {
    (error.downcast_ref::<Error>()).is_some_and(|it| it.code == Code::Forbidden)
}

impl Vault {
    /// Reads the same settings as Vault's own command.
    fn from_environment() -> Result<Self> {
        let setting = |name| env::var(name).ok().filter(|value| !value.trim().is_empty());
        let address = setting("VAULT_ADDR").and_then(|address| Url::parse(&address).ok());
        let address = address.filter(|address| matches!(address.scheme(), "http" | "https"));
        let address = address
            .ok_or_else(|| invalid("set VAULT_ADDR to Vault's URL, such as https://vault:8200"))?;
        let saved = || {
            Some(
                files::read_text(&env::home_dir()?.join(".vault-token"))
                    .ok()?
                    .to_string(),
            )
        };
        let token = setting("VAULT_TOKEN").or_else(saved);
        let token = token.ok_or_else(|| invalid("set VAULT_TOKEN, or run `vault login`"))?;
        let mut headers = HeaderMap::new();
        for (name, value) in [
            ("x-vault-token", Some(token)),
            ("x-vault-namespace", setting("VAULT_NAMESPACE")),
        ] {
            if let Some(value) = value {
                let value = HeaderValue::try_from(value.trim());
                headers.insert(
                    name,
                    value.with_context(|| format!("{name} would not be a valid header"))?,
                );
            }
        }
        let mut http = reqwest::Client::builder()
            .default_headers(headers)
            // A standby sends callers on to the active server, but never to plain HTTP.
            .redirect(redirect::Policy::limited(2))
            .https_only(address.scheme() == "https")
            .timeout(Duration::from_secs(60));
        // A proxy can read plain HTTP, token and all, and its loopback is not ours.
        if address.scheme() == "http" || is_loopback(&address) {
            http = http.no_proxy();
        }
        if let Some(file) = setting("VAULT_CACERT") {
            http = http.tls_certs_only(roots_in(file.as_ref()).context("cannot use VAULT_CACERT")?);
        }
        let http = http.build()?;
        Ok(Self {
            http,
            address,
            answered: Cell::new(0),
        })
    }

    /// The secrets among `found`, and those under its folders.
    async fn walk(&self, root: &str, mut found: Vec<String>) -> Result<Vec<String>> {
        let mut names = Vec::new();
        while !found.is_empty() {
            let folders: Vec<_> = found.extract_if(.., |name| name.ends_with('/')).collect();
            names.append(&mut found);
            let lists = stream::iter(&folders).map(async |folder| {
                let found = self.list(root, folder).await?;
                if found.is_empty() {
                    eprintln!("Vault listed the folder {folder:?}, and now has nothing in it.");
                }
                anyhow::Ok(found)
            });
            found = lists
                .buffer_unordered(REQUESTS_AT_ONCE)
                .try_concat()
                .await?;
        }
        Ok(names)
    }

    /// Full names. Those of folders end with a slash.
    async fn list(&self, root: &str, folder: &str) -> Result<Vec<String>> {
        let keys: Option<Keys> = self
            .get(&format!("{root}{folder}"), Some("list=true"))
            .await?;
        let full = |key| {
            let name = format!("{folder}{key}");
            // The URL would drop such a segment, and so read another path or go round for ever.
            kedge_core::limits::check_name(name.strip_suffix('/').unwrap_or(&name))
                .with_context(|| format!("cannot import {name:?}"))?;
            Ok(name)
        };
        keys.into_iter().flat_map(|it| it.keys).map(full).collect()
    }

    /// A rate limit is waited out for as long as other requests get through it.
    async fn send(&self, url: Url) -> Result<Response> {
        let mut failures = 0;
        loop {
            let (answered, sent) = (self.answered.get(), self.http.get(url.clone()).send().await);
            let status = sent.as_ref().ok().map(Response::status);
            let is_limited = status == Some(StatusCode::TOO_MANY_REQUESTS);
            let may_pass = match status {
                // 412 is a standby that is behind.
                Some(status) => is_limited || status.is_server_error() || status == 412,
                None => answered > 0,
            };
            failures += 1;
            self.answered
                .set(self.answered.get() + u64::from(!may_pass));
            if !may_pass || failures == ATTEMPTS {
                return sent.context("cannot reach Vault; check VAULT_ADDR and VAULT_CACERT");
            }
            let asked = sent.ok().and_then(|it| retry_after(it.headers()));
            if let Some(wait) = asked.filter(|wait| *wait > LONGEST_WAIT) {
                let seconds = wait.as_secs();
                bail!(
                    "Vault asks for a wait of {seconds} s; raise its rate limit, or import later"
                );
            }
            let pause = Duration::from_millis(100 << failures);
            // Vault rounds its wait down.
            tokio::time::sleep(asked.unwrap_or_default() + pause).await;
            if is_limited && self.answered.get() > answered {
                failures = 0;
            }
        }
    }

    async fn get<T: DeserializeOwned>(&self, path: &str, query: Option<&str>) -> Result<Option<T>> {
        let mut url = self.address.clone();
        let segments = url.path_segments_mut();
        (segments
            .expect("an HTTP URL has a path")
            .pop_if_empty()
            .push("v1"))
        .extend(path.split('/'));
        url.set_query(query);
        let response = self.send(url).await?;
        let status = response.status();
        match status {
            StatusCode::OK => {
                let parsed = serde_json::from_slice(&response.bytes().await?).ok();
                let Data { data } = parsed.with_context(|| {
                    format!("the answer for {path:?} is not Vault's; check VAULT_ADDR")
                })?;
                Ok(Some(data))
            }
            StatusCode::NOT_FOUND if says_absent(&response.bytes().await?) => Ok(None),
            StatusCode::NOT_FOUND => bail!(
                "the 404 for {path:?} does not say that it is missing, as when a mount has moved or a proxy has no route; check VAULT_ADDR and `vault secrets list`"
            ),
            StatusCode::FORBIDDEN => {
                let why = format!(
                    "Vault denies {path:?}; check the mount's name, and that the token may list and read it"
                );
                Err(Error::new(Code::Forbidden, why).into())
            }
            status => bail!("Vault answered {status} for {path:?}; check `vault status`"),
        }
    }
}

/// Vault has an empty list of errors for what is missing, and the metadata for what is deleted.
fn says_absent(body: &[u8]) -> bool {
    let body: Value = serde_json::from_slice(body).unwrap_or_default();
    match body.get("errors") {
        Some(errors) => errors.as_array().is_some_and(Vec::is_empty),
        None => body.get("data").is_some(),
    }
}

/// It is seconds, or a date.
fn retry_after(headers: &HeaderMap) -> Option<Duration> {
    let text = headers.get(RETRY_AFTER)?.to_str().ok()?;
    let until = || {
        kedge_core::clock::parse_date(text)?
            .duration_since(SystemTime::now())
            .ok()
    };
    text.parse().ok().map(Duration::from_secs).or_else(until)
}
