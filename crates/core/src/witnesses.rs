//! Who a cluster's witnesses are: servers outside it, which remember how far it has come.

use std::{collections::BTreeSet, fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::ids::IncarnationId;

/// A cluster has so many, or none.
pub const COUNT: usize = 3;
const MAX_ADDRESS_BYTES: usize = 128;

/// The hash of its TLS key, which is stored with its record. So a witness that has lost its disk is another.
pub type WitnessId = IncarnationId;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Witness {
    pub id: WitnessId,
    pub address: String,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Witnesses {
    pub edition: Edition,
    pub members: Vec<Witness>,
    /// Those before the last change, until most of both know of it. Empty if there were none.
    pub former: Option<Vec<Witness>>,
}

/// Says which of two lists is the later, also across histories.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Edition {
    /// The number of the registry's claim, under which it was made.
    pub claim: u64,
    pub count: u64,
}

impl Witnesses {
    pub fn is_empty(&self) -> bool {
        self.lists().next().is_none()
    }

    /// Whether every acknowledged write is known to the members, or to the former ones.
    pub fn are_in_force(&self) -> bool {
        !self.members.is_empty() && self.former.as_ref().is_none_or(|it| !it.is_empty())
    }

    /// Each once.
    pub fn all(&self) -> impl Iterator<Item = &Witness> {
        let former = self.former.iter().flatten();
        let left = former.filter(|it| self.members.iter().all(|own| own.id != it.id));
        self.members.iter().chain(left)
    }

    /// † Old disks know only the former ones, so those must be told of the change.
    pub fn lists(&self) -> impl Iterator<Item = &[Witness]> {
        let lists = [&self.members].into_iter().chain(&self.former);
        lists.map(Vec::as_slice).filter(|it| !it.is_empty())
    }

    /// † Any two majorities of a list have a witness in common.
    pub fn are_most(&self, counts: impl Fn(&WitnessId) -> bool) -> bool {
        (self.lists()).all(|list| 2 * list.iter().filter(|it| counts(&it.id)).count() > list.len())
    }
}

pub fn check(members: &[Witness]) -> Result<(), String> {
    let ids = BTreeSet::from_iter(members.iter().map(|it| it.id));
    if !members.is_empty() && (members.len(), ids.len()) != (COUNT, COUNT) {
        return Err("name three different witnesses".into());
    }
    let is_sound =
        |it: &str| it.len() <= MAX_ADDRESS_BYTES && it.bytes().all(|it| it.is_ascii_graphic());
    match members.iter().all(|it| is_sound(&it.address)) {
        true => Ok(()),
        false => Err("a witness's address is HOST:PORT, of at most 128 characters".into()),
    }
}

impl fmt::Display for Witness {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}@{}", self.id, self.address.escape_default())
    }
}

impl FromStr for Witness {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (id, address) = (text.trim().split_once('@')).ok_or(
            "expected ID@HOST:PORT; a witness's id is in the file `id` in its data folder",
        )?;
        Ok(Self {
            id: id.parse().map_err(|why| format!("in the id: {why}"))?,
            address: address.into(),
        })
    }
}
