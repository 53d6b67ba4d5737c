//! The secrets that follow the first, each with a number that a derive can name.
//!
//! A generation's seed is a record in the data log, so it is stored, copied, repaired and backed up
//! as a write is, and reaches only those who get that write. The view anchors its hash.
//! Each era, each restore and each branch goes on from a number of its own, so no number stands for
//! two seeds. Named keys number their versions in the same way.

mod leaps;

use std::collections::{BTreeMap, BTreeSet};

pub use leaps::{CHOICES, Leaps, PER_ERA, TERM_GAP, last_client_version, term_start};
use rand::{Rng, RngExt};
use serde::{Deserialize, Serialize};

use crate::{
    branches::Branches,
    error::{Code, Error},
    format::{Format, since_5, since_8},
    ids::{AppId, AppName, Hash},
    log::{ERA_SHIFT, Key, Record},
};

/// As a request's generation, it asks for the newest, and to be told which that is.
pub const NEWEST: u32 = u32::MAX;
/// Under which the seeds are stored. No app has it.
pub const OWNER: AppId = AppId([0; 8]);

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Generations {
    /// Without generation 0, which is the master secret.
    pub anchored: BTreeMap<u32, Generation>,
    /// The last that the admins asked for.
    pub ordered: Option<Rotation>,
    pub retired: BTreeMap<AppName, BTreeSet<u32>>,
    /// Added to every number that is given out. Each restore raises it.
    pub offset: u32,
    #[serde(with = "since_5")]
    pub leaps: Leaps,
    /// When each was last retired or restored, in cluster time.
    #[serde(with = "since_8")]
    pub ruled_ms: BTreeMap<AppName, BTreeMap<u32, u64>>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Generation {
    pub hash: Hash,
    /// In cluster time.
    pub since_ms: u64,
    /// Its seed was written by this version of the log. 0 if it was anchored before format 6.
    #[serde(with = "crate::format::since_6")]
    pub version: u64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rotation {
    pub number: u32,
    pub order: Hash,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum GenerationChange {
    Order(Rotation),
    Anchor(u32, Generation),
    /// With whether it is retired from now on.
    Retire(AppName, u32, bool),
    /// From format 5, with the era.
    Leap(Leaps, u32),
    /// From format 8, with each [`Self::Retire`].
    Date(AppName, u32, u64),
}

impl Rotation {
    /// The order is in the name, so that no node could store a seed before it.
    pub fn key(&self) -> Key {
        Key {
            name: format!("{}/{}", self.number, self.order).into(),
            ..Key::settings(OWNER)
        }
    }

    /// The reverse of [`Self::key`].
    pub fn of(key: &Key) -> Option<Self> {
        let (number, order) = key.name.split_once('/')?;
        let (number, order) = (number.parse().ok()?, order.parse().ok()?);
        Some(Self { number, order })
    }
}

impl Generations {
    pub fn newest(&self) -> u32 {
        self.anchored.keys().next_back().copied().unwrap_or(0)
    }

    /// The era gives out the numbers above this.
    pub fn floor(&self, era: u32) -> u64 {
        u64::from(self.offset) + u64::from(era) * u64::from(PER_ERA)
    }

    /// In which the number was given out, or an earlier one if that was before a restore or a leap.
    pub fn era_of(&self, number: u32) -> u32 {
        number
            .saturating_sub(self.offset)
            .saturating_sub(self.leaps.generations)
            / PER_ERA
    }

    /// For a branch that has just begun.
    pub fn leap(&mut self, branches: &Branches, era: u32) {
        self.leap_by(Leaps::draw(branches).unwrap_or_default(), era);
    }

    /// A rotation that is under way goes on under a new number.
    fn leap_by(&mut self, leaps: Leaps, era: u32) {
        let pending = self.pending(era);
        self.leaps = leaps;
        // † A history that the disks have lost may have given the old number another seed.
        self.ordered
            .take_if(|it| !self.anchored.contains_key(&it.number));
        if let Some((rotation, number)) = pending.zip(self.next(era)) {
            self.ordered = Some(Rotation { number, ..rotation });
        }
    }

    /// † Restores of one backup know nothing of each other, so only chance can part their numbers.
    pub fn branch(&mut self, rng: &mut impl Rng) {
        let room = (i32::MAX as u32).saturating_sub(self.offset);
        self.offset += rng.random_range(0..=room / 4);
    }

    /// The number for a named key's new seed, which is written as `version` of the log. `None` if none is left.
    pub fn next_version(
        &self,
        key: &Record,
        version: u64,
        chance: u64,
        first_format: Format,
    ) -> Option<u32> {
        let era = version >> ERA_SHIFT;
        let last = key.revisions.last().map_or(0, |it| {
            let made_in = it.value.map_or(era, |seed| seed.version >> ERA_SHIFT);
            it.number + era.saturating_sub(made_in) * u64::from(PER_ERA)
        });
        // † An earlier era, or another restore, may have given the next number to a seed that is lost here.
        let past = last.max(self.floor(era as u32));
        let newest = key.revisions.last().and_then(|it| it.value);
        let leapt = past + u64::from(leaps::seed_leap(chance));
        let after = match self.leaps.version {
            // † The key may have gone on where it came from: in Vault, or here after its backup.
            _ if newest.is_some_and(crate::named::was_imported) => leapt,
            // † Before format 6, a key of this name may have been destroyed without a trace of its numbers.
            0 if first_format < Format::V6 && past < self.floor(era as u32 + 1) => leapt,
            0 => past,
            // † A history that the disks have lost may have rotated this key, or made one of its name.
            start if newest.is_some_and(|it| it.version > start) => last,
            _ => leapt,
        };
        u32::try_from(after + 1).ok().filter(|it| *it < NEWEST)
    }

    /// The rotation that is under way.
    pub fn pending(&self, era: u32) -> Option<Rotation> {
        // † An earlier era may have anchored this number, with a seed that is lost.
        let is_of_this_era = |it: &Rotation| self.era_of(it.number) == era;
        (self.ordered.filter(is_of_this_era)).filter(|it| !self.anchored.contains_key(&it.number))
    }

    /// `None` once there have been too many.
    pub fn next(&self, era: u32) -> Option<u32> {
        let last = self.ordered.map_or(0, |it| it.number);
        let floor = self.floor(era) + u64::from(self.leaps.generations);
        let number = u32::try_from(floor.max(last.into()) + 1).ok()?;
        (self.era_of(number) == era && number < NEWEST).then_some(number)
    }

    /// Whether a derive that names it needs no newer view than this.
    pub fn knows(&self, generation: u32) -> bool {
        matches!(generation, 0 | NEWEST) || self.anchored.contains_key(&generation)
    }

    /// The generation that this app gets when it names `asked`.
    pub fn resolve(&self, app: &AppName, asked: u32) -> Result<u32, Error> {
        let number = if asked == NEWEST {
            self.newest()
        } else {
            asked
        };
        if (self.retired.get(app)).is_some_and(|retired| retired.contains(&number)) {
            let why = format!(
                "generation {number} is retired for this app; name a newer one, or ask for the newest"
            );
            return Err(Error::new(Code::Forbidden, why));
        }
        Ok(number)
    }

    /// `None` if that was before format 8, or never.
    pub fn last_ruled_ms(&self, app: &AppName, number: u32) -> Option<u64> {
        self.ruled_ms.get(app)?.get(&number).copied()
    }

    pub fn apply(&mut self, change: GenerationChange) {
        match change {
            GenerationChange::Order(rotation) => self.ordered = Some(rotation),
            GenerationChange::Anchor(number, it) => {
                self.anchored.insert(number, it);
                let leap = std::mem::take(&mut self.leaps.generations);
                self.offset = self.offset.saturating_add(leap);
            }
            GenerationChange::Leap(leaps, era) => self.leap_by(leaps, era),
            GenerationChange::Retire(app, number, is_retired) => {
                let mut retired = self.retired.remove(&app).unwrap_or_default();
                retired.remove(&number);
                retired.extend(is_retired.then_some(number));
                self.retired
                    .extend((!retired.is_empty()).then_some((app, retired)));
            }
            GenerationChange::Date(app, number, time_ms) => {
                let dates = self.ruled_ms.entry(app).or_default();
                let last = dates.entry(number).or_default();
                *last = time_ms.max(last.saturating_add(1));
            }
        }
    }
}
