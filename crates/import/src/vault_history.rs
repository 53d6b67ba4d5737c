//! One secret of Vault's KV v2 with its versions and metadata, and the writes that copy it.

use std::{collections::BTreeMap, time::UNIX_EPOCH};

use bytes::Bytes;
use kedge_core::{
    error::Error,
    limits,
    log::Settings,
    revise::{Amendment, Copied, CopiedRevision, MAX_KEPT},
};
use serde::Deserialize;

use crate::key_file::invalid;

/// What `MOUNT/config` gives. A secret's metadata has the same fields.
#[derive(Clone, Copy, Default, Deserialize)]
pub struct Config {
    max_versions: u32,
    cas_required: bool,
}

/// What `MOUNT/metadata/NAME` gives.
#[derive(Deserialize)]
pub struct Secret {
    #[serde(flatten)]
    config: Config,
    created_time: Time,
    updated_time: Time,
    /// Vault has had it since 1.9.
    pub custom_metadata: Option<BTreeMap<String, String>>,
    pub versions: BTreeMap<u32, Version>,
}

#[derive(Deserialize)]
pub struct Version {
    created_time: Time,
    deletion_time: Time,
    pub destroyed: bool,
    /// It has to be read apart. Vault gives none for a deleted version.
    #[serde(skip)]
    pub value: Option<Bytes>,
}

/// In Unix seconds. Vault writes none as empty text.
#[derive(Clone, Copy, Deserialize)]
#[serde(try_from = "String")]
struct Time(Option<u32>);

impl TryFrom<String> for Time {
    type Error = String;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        if text.is_empty() {
            return Ok(Self(None));
        }
        let since_epoch = kedge_core::clock::parse_time(&text)?.duration_since(UNIX_EPOCH);
        Ok(Self(Some(
            since_epoch
                .unwrap_or_default()
                .as_secs()
                .try_into()
                .unwrap_or(u32::MAX),
        )))
    }
}

impl Time {
    fn known(self) -> u32 {
        self.0.unwrap_or(0).max(1)
    }
}

impl Version {
    pub fn created_s(&self) -> u32 {
        self.created_time.known()
    }

    pub fn is_to_be_deleted(&self) -> bool {
        self.value.is_some() && self.deletion_time.0.is_some()
    }
}

impl Secret {
    /// A mount's config holds for each of its secrets, but not for the rest of the app that they come to.
    pub fn inherit(&mut self, mount: Config) {
        self.config.max_versions = self.config.max_versions.max(mount.max_versions);
        self.config.cas_required |= mount.cas_required;
    }

    pub fn created_s(&self) -> u32 {
        self.created_time.known()
    }

    pub fn settings(&self) -> Settings {
        Settings {
            keep: self.config.max_versions.min(MAX_KEPT),
            must_follow: self.config.cas_required,
        }
    }

    pub fn check(&self) -> Result<(), Error> {
        if self.versions.len() > MAX_KEPT as usize || self.versions.contains_key(&0) {
            return Err(invalid(
                "a secret has at most 1,000 versions, numbered from 1",
            ));
        }
        let values = self.versions.values().filter_map(|it| it.value.as_ref());
        (values.chain([&self.labels()])).try_for_each(|it| limits::check_value_len(it.len()))
    }

    /// As the agent stores custom metadata.
    pub fn labels(&self) -> Bytes {
        let given = self.custom_metadata.as_ref().filter(|it| !it.is_empty());
        given.map_or_else(Bytes::new, |it| serde_json::json!(it).to_string().into())
    }

    /// They bring the metadata, and the versions after this one. Each still needs its `unchanged_since`.
    pub fn writes(&self, after: u64) -> Vec<Amendment> {
        self.writes_of(after, Copied::MAX_VALUES, Amendment::MAX_BYTES)
    }

    /// The same as one write, which may be too large.
    pub fn one_write(&self, after: u64) -> Amendment {
        self.writes_of(after, usize::MAX, usize::MAX).remove(0)
    }

    fn writes_of(&self, after: u64, most_values: usize, most_bytes: usize) -> Vec<Amendment> {
        let mut parts = vec![(Vec::new(), Vec::<Bytes>::new())];
        for (&number, version) in self.versions.iter().filter(|it| u64::from(*it.0) > after) {
            let (_, values) = parts.last().expect("there is one");
            let with_it = || values.iter().chain(&version.value);
            if with_it().count() > most_values
                || with_it().map(Bytes::len).sum::<usize>() > most_bytes
            {
                parts.push(Default::default());
            }
            let (revisions, values) = parts.last_mut().expect("there is one");
            values.extend(version.value.clone());
            revisions.push(CopiedRevision {
                number,
                created_s: version.created_time.known(),
                deleted_s: version.deletion_time.0.filter(|_| version.value.is_none()),
                is_destroyed: version.value.is_none(),
            });
        }
        let count = parts.len();
        let write = |(at, (revisions, values))| Amendment {
            values,
            labels: self.labels(),
            copied: Some(Copied {
                revisions,
                settings: self.settings(),
                created_s: self.created_s(),
                updated_s: match at == count {
                    true => self.updated_time.known(),
                    false => Copied::UNFINISHED,
                },
            }),
            ..Amendment::default()
        };
        (1..).zip(parts).map(write).collect()
    }
}
