//! The settings that a policy file has, of which one order can change many.

use std::{collections::BTreeSet, fmt};

use bytes::Bytes;
use kedge_core::{
    ids::{AppName, Hash},
    policy::{Mappings, Quota, Rates, Role, RoleName},
    wire,
};
use miniz_oxide::{deflate::compress_to_vec, inflate::decompress_to_vec_with_limit};
use serde::{Deserialize, Serialize};

/// More would not fit in a record of the admin log.
const MAX_DESCRIBED: usize = 500;
/// Every server stops its other work to apply them.
const MAX_SETTINGS: usize = 50_000;
const MAX_BYTES: usize = 12_000_000;
const MAX_DEFLATED_BYTES: usize = 1_000_000;
const DEFLATE_LEVEL: u8 = 4;

/// A list that is compressed, since a replica takes only 1 MiB from a caller that it has not yet checked.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings(Bytes);

/// All but `Mappings` do what the order with the same fields does. None revokes, restores or destroys.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Setting {
    NewApp(AppName, Quota),
    Quota(AppName, Quota),
    Rates(AppName, Rates),
    Role(AppName, RoleName, Option<Role>),
    Share(AppName, AppName, BTreeSet<String>),
    LeasedDecrypts(AppName, BTreeSet<String>),
    /// Of a trusted CA. Its keys stay, so its keeper may replace them meanwhile.
    Mappings(Hash, Mappings),
    LeasedDerives(AppName, bool),
}

impl Setting {
    pub fn app(&self) -> Option<&AppName> {
        match self {
            Self::NewApp(app, _)
            | Self::Quota(app, _)
            | Self::Rates(app, _)
            | Self::Role(app, ..)
            | Self::Share(app, ..)
            | Self::LeasedDecrypts(app, _)
            | Self::LeasedDerives(app, _) => Some(app),
            Self::Mappings(..) => None,
        }
    }
}

impl Settings {
    pub(crate) const UNREADABLE: &str = "one proposal has at most 50,000 changes, of 12 MB, or 1 MB when compressed: apply a file with fewer of the apps first";

    pub fn new(settings: &[Setting]) -> Self {
        Self(compress_to_vec(&wire::encode(settings), DEFLATE_LEVEL).into())
    }

    pub fn list(&self) -> Result<Vec<Setting>, &'static str> {
        let bytes = decompress_to_vec_with_limit(&self.0, MAX_BYTES).ok();
        let list = bytes.and_then(|it| wire::decode::<Vec<Setting>>(&it).ok());
        (list.filter(|it| it.len() <= MAX_SETTINGS && self.0.len() <= MAX_DEFLATED_BYTES))
            .ok_or(Self::UNREADABLE)
    }

    pub(crate) fn describe(list: &[Setting], each: impl Fn(&Setting) -> String) -> String {
        let each = list
            .iter()
            .take(MAX_DESCRIBED)
            .map(|it| format!("; {}", each(it)));
        let more = (list.len() > MAX_DESCRIBED).then(|| "; ...".into());
        let each = String::from_iter(each.chain(more));
        format!("apply a policy (changes: {}){each}", list.len())
    }
}

impl fmt::Display for Settings {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&Self::describe(
            &self.list().unwrap_or_default(),
            Setting::to_string,
        ))
    }
}
