//! Reading the current secrets of a Vault KV mount, version 1 or 2. Each keeps its path in the mount.

use std::{env, net::IpAddr, time::Duration};

use anyhow::{Context, Result, bail};
use futures_util::{StreamExt, TryStreamExt, stream};
use kedge_client::{Code, Error, files};
use reqwest::{
    Certificate, StatusCode, Url,
    header::{HeaderMap, HeaderValue},
    redirect,
};
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::value::RawValue;

use super::{Entry, invalid, progress_bar};

/// Gentle on a Vault that is still in service.
const REQUESTS_AT_ONCE: usize = 32;
const ATTEMPTS: u32 = 6;

struct Vault {
    http: reqwest::Client,
    address: Url,
}

#[derive(Deserialize)]
struct Data<T> {
    data: T,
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

pub(super) async fn read(path: &str) -> Result<Vec<Entry>> {
    let (vault, path) = (&Vault::from_environment()?, path.trim_matches('/'));
    let mount: Option<Mount> = vault
        .get(&format!("sys/internal/ui/mounts/{path}"), false)
        .await?;
    let mount = mount.filter(|mount| matches!(&mount.kind[..], "kv" | "generic"));
    let mount = mount.ok_or_else(|| {
        invalid(format!(
            "{path:?} is not in a KV mount; see `vault secrets list`"
        ))
    })?;
    let versioned = mount.options.and_then(|options| options.version).as_deref() == Some("2");
    let under = |section: &str| format!("{}{}", mount.path, if versioned { section } else { "" });
    let start = path.strip_prefix(&mount.path).unwrap_or_default();

    let mut names = vault.walk(&under("metadata/"), start).await?;
    let listed = names.len();
    // A path can be a secret as well as a folder.
    names.extend((!start.is_empty()).then(|| start.into()));
    let (bar, root) = (&progress_bar("Reading Vault", names.len()), &under("data/"));
    let reads = stream::iter(names).map(|name| async move {
        let path = format!("{root}{name}");
        let value: Option<Box<RawValue>> = match versioned {
            true => vault.get(&path, false).await?.map(|Data { data }| data),
            false => vault.get(&path, false).await?,
        };
        bar.inc(1);
        let value = value.map(|value| value.get().to_owned().into());
        anyhow::Ok(value.map(|value| Entry { name, value }))
    });
    let entries: Vec<_> = reads.buffered(REQUESTS_AT_ONCE).try_collect().await?;
    bar.finish_and_clear();
    let deleted = entries[..listed]
        .iter()
        .filter(|entry| entry.is_none())
        .count();
    if deleted > 0 {
        eprintln!("Left out {deleted} whose newest version is deleted in Vault.");
    }
    Ok(entries.into_iter().flatten().collect())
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
            let pem = files::read_text(file.as_ref()).context("cannot use VAULT_CACERT")?;
            http = http.tls_certs_only(Certificate::from_pem_bundle(
                files::tidy_pem(&pem).as_bytes(),
            )?);
        }
        let http = http.build()?;
        Ok(Self { http, address })
    }

    async fn walk(&self, root: &str, start: &str) -> Result<Vec<String>> {
        let start = if start.is_empty() {
            String::new()
        } else {
            format!("{start}/")
        };
        let (mut folders, mut names) = (vec![start], Vec::new());
        while !folders.is_empty() {
            let lists = stream::iter(std::mem::take(&mut folders)).map(|folder| async move {
                let keys: Option<Keys> = self.get(&format!("{root}{folder}"), true).await?;
                anyhow::Ok((folder, keys.map(|keys| keys.keys).unwrap_or_default()))
            });
            let mut lists = lists.buffer_unordered(REQUESTS_AT_ONCE);
            while let Some((folder, keys)) = lists.try_next().await? {
                for key in keys {
                    let name = format!("{folder}{key}");
                    // The URL would drop such a segment, and so read another path or go round for ever.
                    kedge_core::limits::check_name(name.strip_suffix('/').unwrap_or(&name))
                        .with_context(|| format!("cannot import {name:?}"))?;
                    if key.ends_with('/') {
                        &mut folders
                    } else {
                        &mut names
                    }
                    .push(name);
                }
            }
        }
        Ok(names)
    }

    async fn get<T: DeserializeOwned>(&self, path: &str, list: bool) -> Result<Option<T>> {
        let mut url = self.address.clone();
        let segments = url.path_segments_mut();
        (segments
            .expect("an HTTP URL has a path")
            .pop_if_empty()
            .push("v1"))
        .extend(path.split('/'));
        url.set_query(list.then_some("list=true"));
        let mut attempt = 0;
        let response = loop {
            let response = self.http.get(url.clone()).send().await;
            let response =
                response.context("cannot reach Vault; check VAULT_ADDR and VAULT_CACERT")?;
            let status = response.status();
            attempt += 1;
            if attempt == ATTEMPTS
                || !(status.is_server_error() || status == StatusCode::TOO_MANY_REQUESTS)
            {
                break response;
            }
            tokio::time::sleep(Duration::from_millis(100 << attempt)).await;
        };
        match response.status() {
            StatusCode::OK => {
                let parsed = serde_json::from_slice(&response.bytes().await?).ok();
                let Data { data } = parsed.with_context(|| {
                    format!("the answer for {path:?} is not Vault's; check VAULT_ADDR")
                })?;
                Ok(Some(data))
            }
            StatusCode::NOT_FOUND => Ok(None),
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

fn is_loopback(url: &Url) -> bool {
    let host = url.host_str().unwrap_or_default().trim_matches(['[', ']']);
    host == "localhost" || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
}
