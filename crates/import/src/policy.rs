//! A policy file's TOML. Each part remembers its place, so that a mistake can be named by its line.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt::Display,
    num::NonZeroU32,
};

use kedge_core::{
    clock::spell_seconds,
    ids::AppName,
    policy::{App, Policy, Right, Role, RoleName, UriScheme},
};
use kedge_files::lookalike_hint;
use serde::{Deserialize, Serialize};
use toml::Spanned;

pub type Texts = Vec<Spanned<String>>;
pub type Grants = BTreeMap<Right, Texts>;

#[derive(Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PolicyFile {
    pub apps: BTreeMap<Spanned<AppName>, AppEntry>,
    /// By name, or by hash.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub cas: BTreeMap<Spanned<String>, CaEntry>,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(
    default,
    deny_unknown_fields,
    expecting = "a table of an app's settings"
)]
pub struct AppEntry {
    pub max_secrets: Option<u64>,
    pub max_bytes: Option<u64>,
    pub versions: Option<Spanned<u32>>,
    pub min_destroy_wait: Option<Spanned<String>>,
    pub keep_deleted: Option<Spanned<String>>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub leased_decrypts: Texts,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub leased_derives: Option<bool>,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub rates: BTreeMap<Rate, NonZeroU32>,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub roles: BTreeMap<Spanned<RoleName>, Grants>,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub shares: BTreeMap<Spanned<AppName>, Texts>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Rate {
    Derives,
    Reads,
    Writes,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields, expecting = "a table with a CA's mappings")]
pub struct CaEntry {
    pub mappings: Texts,
}

#[derive(Debug)]
pub struct Mistake {
    /// An offset in the text.
    pub at: usize,
    pub why: String,
}

impl Mistake {
    pub fn new<T>(part: &Spanned<T>, why: impl Display) -> Self {
        Self {
            at: part.span().start,
            why: why.to_string(),
        }
    }
}

impl PolicyFile {
    pub fn parse(text: &str) -> Result<Self, Mistake> {
        toml::from_str(text).map_err(|error| {
            let at = error.span().unwrap_or_default().start;
            let why = format!("{}{}", error.message(), lookalike_hint(text, at));
            Mistake { at, why }
        })
    }

    /// Without what is revoked, which another cluster must not get from it.
    pub fn of(policy: &Policy) -> Self {
        let apps = policy.apps.iter().filter(|(_, app)| !app.revoked);
        let cas = policy.client_cas.iter().filter_map(|(hash, ca)| {
            let UriScheme::Mapped(mappings) = &ca.uris else {
                return None;
            };
            let id = (ca.named.as_ref()).map_or(hash.to_string(), |it| it.name.to_string());
            let mappings = texts(mappings.iter());
            Some((unplaced(id), CaEntry { mappings }))
        });
        Self {
            apps: apps
                .map(|(name, app)| (unplaced(name.clone()), AppEntry::of(app)))
                .collect(),
            cas: cas.collect(),
        }
    }
}

impl AppEntry {
    fn of(app: &App) -> Self {
        let App { quota, rates, .. } = app;
        let rates = [
            (Rate::Derives, rates.derives),
            (Rate::Reads, rates.reads),
            (Rate::Writes, rates.writes),
        ];
        let rates = rates
            .into_iter()
            .filter_map(|(of, rate)| Some((of, NonZeroU32::new(rate?)?)));
        let role = |(name, role): (&RoleName, &Role)| (unplaced(name.clone()), grants(role));
        let share = |(with, prefixes): (&AppName, &BTreeSet<String>)| {
            (!prefixes.is_empty()).then(|| (unplaced(with.clone()), texts(prefixes)))
        };
        Self {
            max_secrets: Some(quota.secrets),
            max_bytes: Some(quota.bytes),
            versions: Some(unplaced(quota.versions)),
            min_destroy_wait: Some(unplaced(spell_seconds(quota.min_destroy_wait_s.0))),
            keep_deleted: Some(unplaced(spell_seconds(quota.keep_deleted_s))),
            leased_decrypts: texts(&app.leased_decrypts),
            leased_derives: app.confirms_derives.then_some(false),
            rates: rates.collect(),
            roles: app.roles.iter().map(role).collect(),
            shares: app.shares.iter().filter_map(share).collect(),
        }
    }
}

fn grants(role: &Role) -> Grants {
    let mut grants = Grants::new();
    for grant in role.0.iter() {
        grants
            .entry(grant.right)
            .or_default()
            .push(unplaced(grant.prefix.clone()));
    }
    grants
}

fn texts(values: impl IntoIterator<Item = impl ToString>) -> Texts {
    values
        .into_iter()
        .map(|it| unplaced(it.to_string()))
        .collect()
}

fn unplaced<T>(value: T) -> Spanned<T> {
    Spanned::new(0..0, value)
}
