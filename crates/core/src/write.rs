//! A client's write, and what becomes of it.

mod batch;
mod condition;

use std::fmt;

pub use batch::{Part, Restore, To, Versions, fitting, of_part};
use bytes::Bytes;
pub use condition::Condition;
use serde::{Deserialize, Serialize};

use crate::{
    error::{Code, Error},
    ids::{Hash, Nonce},
    limits,
    named::{KeyChange, KeyImport, KeyRefusal, Kind},
    revise::{Added, Revise},
};

const LEAST_WEIGHT: usize = 256;

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Write {
    pub name: String,
    pub action: Action,
    pub condition: Condition,
    pub idempotency_key: Option<String>,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    Put {
        #[serde(deserialize_with = "crate::wire::shared")]
        value: Bytes,
        ttl_seconds: Option<u32>,
    },
    Delete,
    Revise(Revise),
    /// The write's name is a key's. It needs format 3.
    Key(KeyChange),
    /// Replaces the labels under a key's name. A name that has labels and no key is an *alias*, which ends
    /// with its labels.
    LabelKey {
        labels: Bytes,
        /// A [`History::version`](crate::query::History::version), or 0 for a name that is free.
        unchanged_since: u64,
        /// It also makes the key, whose name must be free.
        #[serde(with = "crate::format::since_6")]
        creates: Option<Kind>,
    },
    /// One of [`KeyImport::parts`].
    ImportKey(Box<KeyImport>),
    /// The write has no name or condition of its own.
    Batch(Vec<Part>),
}

impl Part {
    /// The same as a write of its own, or for a restore the nearest to that.
    pub fn alone(&self) -> Write {
        let ttl_seconds = self.ttl_seconds;
        let put = |value| Action::Put { value, ttl_seconds };
        let action = match self.restore.as_ref().map(|it| (it.to, it)) {
            Some((To::Kept(number), _)) => Action::Revise(Revise::Undelete(vec![number])),
            Some((To::Hidden, _)) => Action::Revise(Revise::Delete(None)),
            Some((To::Deleted | To::Same, it)) => {
                Action::Revise(Revise::Delete(Some(it.past.hidden.clone())))
            }
            Some((To::Given, _)) | None => self.value.clone().map_or(Action::Delete, put),
        };
        Write::new(&self.name, action, self.condition)
    }
}

impl Action {
    /// A put with no lifetime.
    pub fn put(value: impl Into<Bytes>) -> Self {
        Self::Put {
            value: value.into(),
            ttl_seconds: None,
        }
    }

    /// The bytes that it stores, but for an imported key and a batch.
    pub fn value(&self) -> Option<&Bytes> {
        match self {
            Self::Put { value, .. } | Self::LabelKey { labels: value, .. } => Some(value),
            Self::Delete | Self::Key(_) | Self::ImportKey(_) | Self::Batch(_) => None,
            Self::Revise(revise) => revise.value(),
        }
    }

    /// Whether its repeat is known by its verb and name alone.
    pub fn repeat_may_differ(&self) -> bool {
        match self {
            // A name can be free again, and each attempt to take it has its own dates and ids.
            Self::LabelKey {
                unchanged_since, ..
            } => *unchanged_since == 0,
            Self::Revise(Revise::Amend(it)) => it.unchanged_since == 0,
            // Their verb says all that they do.
            Self::Key(_) | Self::Revise(Revise::Purge) => true,
            _ => false,
        }
    }

    /// Whether it only takes values away, from sight or for good.
    pub fn removes(&self) -> bool {
        use Revise::{Delete, DeleteNewest, Destroy, Purge};
        matches!(
            self,
            Self::Delete | Self::Revise(Delete(_) | DeleteNewest | Destroy(_) | Purge)
        )
    }
}

impl Write {
    pub fn new(name: &str, action: Action, condition: Condition) -> Self {
        Self {
            name: name.into(),
            action,
            condition,
            idempotency_key: None,
        }
    }

    pub fn batch(parts: Vec<Part>) -> Self {
        Self::new("", Action::Batch(parts), Condition::Always)
    }

    /// A hash of what it would store. Its repeat has the same, whatever its idempotency key, conditions and lifetimes.
    /// `None` if [even that may differ](Action::repeat_may_differ).
    pub fn intent(&self) -> Option<[u8; 16]> {
        const DOMAIN: &str = "kedge write's intent";
        let hash = match &self.action {
            action if action.repeat_may_differ() => return None,
            Action::Put { value, .. } | Action::Revise(Revise::Add { value, .. }) => {
                Hash::of(DOMAIN, &(0, value))
            }
            Action::Batch(parts) => {
                let parts = parts.iter().map(|it| (&it.name, &it.value, &it.restore));
                let mut parts = Vec::from_iter(parts);
                parts.sort_by_key(|(name, ..)| *name);
                Hash::of(DOMAIN, &(1, parts))
            }
            action => Hash::of(DOMAIN, &(2, action)),
        };
        Some(hash.truncated())
    }

    pub fn check(&self) -> Result<(), Error> {
        match &self.action {
            Action::Batch(_) if !self.name.is_empty() || self.condition != Condition::Always => {
                let why = "a batch's names and conditions go in its parts";
                return Err(Error::new(Code::Invalid, why));
            }
            Action::Batch(parts) => batch::check(parts, |it| it.alone().check())?,
            Action::Revise(revise) => revise.check(&self.name)?,
            _ => limits::check_name(&self.name)?,
        }
        if let Some(key) = &self.idempotency_key {
            limits::check_idempotency_key(key)?;
        }
        match &self.action {
            Action::Key(KeyChange::Label | KeyChange::Import) => Err(Error::new(
                Code::Invalid,
                "send labels with `Action::LabelKey`, and an import with `Action::ImportKey`",
            )),
            Action::Key(_) | Action::LabelKey { .. } | Action::ImportKey(_)
                if self.condition != Condition::Always =>
            {
                Err(Error::new(
                    Code::Invalid,
                    "a change to a key takes no condition",
                ))
            }
            Action::Put {
                ttl_seconds: Some(0),
                ..
            } => Err(Error::new(Code::Invalid, "a lifetime is at least 1 second")),
            Action::ImportKey(import) => import.check_part(),
            action => limits::check_value_len(action.value().map_or(0, Bytes::len)),
        }
    }

    /// Roughly the memory that it holds, for bounding queues.
    pub fn weight(&self) -> usize {
        let more = match &self.action {
            Action::Revise(Revise::Amend(it)) => {
                size_of_val(&it.spared[..]) + it.values.iter().map(Bytes::len).sum::<usize>()
            }
            Action::Revise(revise) => size_of_val(revise.numbers()),
            Action::Batch(parts) => (parts.iter())
                .map(|it| LEAST_WEIGHT + it.name.len() + it.value_len())
                .sum(),
            // Every node rewrites the key's whole record, with up to 1,000 versions.
            Action::Key(_) | Action::LabelKey { .. } => 4096,
            Action::ImportKey(import) => 8192 * import.versions.len(),
            _ => 0,
        };
        LEAST_WEIGHT + self.name.len() + self.action.value().map_or(0, Bytes::len) + more
    }
}

impl fmt::Debug for Write {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Write({:?}, ..)", self.condition)
    }
}

/// Makes retries of one write apply at most once. Each retry carries the same id.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteId {
    /// An anchored height known before the first attempt: no earlier block can hold this write.
    pub birth: u64,
    pub nonce: Nonce,
    /// Its caller may repeat it under another id, so it can get [`Outcome::Overtaken`].
    #[serde(with = "crate::format::since_6")]
    pub may_be_repeated: bool,
    /// A hash of what that caller asked for: its [intent](Write::intent), or a call whose writes are built from a read.
    #[serde(with = "crate::format::since_6")]
    pub call: Option<[u8; 16]>,
    /// The same for each id under which a write is sent anew, once it was overtaken. The sequencer then waits for the next.
    #[serde(with = "crate::format::since_8")]
    pub series: Option<u64>,
}

/// What a plain client tells of its write's [`WriteId`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Birth {
    pub height: u64,
    pub series: Option<u64>,
}

impl WriteId {
    /// Whether it may be another write's repeat, whether or not it has one of its own.
    pub fn may_repeat(&self) -> bool {
        self.may_be_repeated || self.call.is_some()
    }

    /// A nonce that starts with these bytes goes on with the writer's clock, in seconds.
    const TIMED: [u8; 5] = *b"\xffTime";
    /// One that starts with these has a byte for that date's age before it.
    const AGED: [u8; 4] = *b"\xffAge";
    /// So that a byte covers the 15 minutes for which a write may be repeated.
    const AGE_STEP_MS: u64 = 4000;

    /// The writer's clock rides in the nonce, which nodes of every release pass on unread.
    pub fn new(birth: u64, clock_ms: Option<u64>, rng: &mut impl rand::CryptoRng) -> Self {
        let mut nonce = Nonce::random(rng);
        if let Some(seconds) = clock_ms.and_then(|ms| u32::try_from(ms / 1000).ok()) {
            nonce.0[..5].copy_from_slice(&Self::TIMED);
            nonce.0[5..9].copy_from_slice(&seconds.to_be_bytes());
        }
        Self {
            birth,
            nonce,
            may_be_repeated: false,
            call: None,
            series: None,
        }
    }

    /// Also tells the time of this attempt, since the date may be an earlier attempt's. It needs
    /// format 5: release 0.4.0 would find no date in it.
    pub fn attempted_at(mut self, attempt_ms: Option<u64>) -> Self {
        if let Some((date_ms, attempt_ms)) = self.clock_ms().zip(attempt_ms) {
            let steps = attempt_ms.saturating_sub(date_ms) / Self::AGE_STEP_MS;
            self.nonce.0[..4].copy_from_slice(&Self::AGED);
            self.nonce.0[4] = steps.try_into().unwrap_or(u8::MAX);
        }
        self
    }

    /// The writer's clock at the first attempt.
    pub fn clock_ms(&self) -> Option<u64> {
        let nonce = &self.nonce.0;
        let is_dated = nonce.starts_with(&Self::TIMED) || nonce.starts_with(&Self::AGED);
        let seconds = nonce[5..].first_chunk().filter(|_| is_dated)?;
        Some(1000 * u64::from(u32::from_be_bytes(*seconds)))
    }

    /// What [`Self::attempted_at`] was given, to a few seconds.
    pub fn attempt_ms(&self) -> Option<u64> {
        let steps = self.nonce.0.strip_prefix(&Self::AGED)?[0];
        Some(self.clock_ms()? + u64::from(steps) * Self::AGE_STEP_MS)
    }

    /// The time by which the write may be [vetoed](crate::clock).
    pub fn latest_clock_ms(&self) -> Option<u64> {
        self.attempt_ms().or(self.clock_ms())
    }
}

/// The sequencer's decision on one write, which counts once its block is anchored.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// Tells the node that forwarded the write which of its requests this answers.
    pub ticket: u64,
    /// A hash of the app and the [`WriteId`].
    pub write: [u8; 16],
    /// A hash of the [`Write`].
    pub request: [u8; 16],
    pub outcome: Outcome,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Done {
        version: u64,
    },
    VersionMismatch {
        current: Option<u64>,
    },
    NotFound,
    QuotaExceeded,
    Forbidden,
    IdReused,
    /// The id was born before the receipts that the sequencer keeps. This attempt did nothing, so a
    /// client whose every other attempt certainly failed too may try again under a new id.
    IdTooOld,
    TooManyIdempotencyKeys,
    /// A [`Revise::Add`] gets these two, and a change to a key the first.
    Added {
        version: u64,
        added: Added,
    },
    MustFollow,
    /// Format 2's. Clients get it as an error, which those of every release can read.
    DisksFull,
    KeyRefused(KeyRefusal),
    /// Format 4's, and like [`Self::DisksFull`] an error to clients.
    TimeInDoubt,
    /// Format 5's, and an error to clients too.
    OutOfVersions,
    /// A batch gets these two in place of [`Self::Done`] and [`Self::VersionMismatch`].
    BatchDone(Versions),
    BatchMismatch {
        place: u8,
        current: Option<u64>,
    },
    /// Format 6's, for a batch that is too large with the kept values that it restores.
    TooLarge,
    /// Format 6's, and an error to clients.
    Restorable,
    /// Format 6's. The same write has been decided since this one's birth, and another has followed that.
    Overtaken,
    /// Format 6's, and an error to clients.
    LostRecord,
}

impl Outcome {
    /// Whether an error with this message is that of [`Self::Overtaken`].
    pub fn says_overtaken(message: &str) -> bool {
        Self::Overtaken
            .into_result()
            .is_err_and(|it| it.message == message)
    }

    pub fn added(self) -> Option<Added> {
        match self {
            Self::Added { added, .. } => Some(added),
            _ => None,
        }
    }

    pub fn parts(self) -> Option<Versions> {
        match self {
            Self::BatchDone(versions) => Some(versions),
            _ => None,
        }
    }

    /// The new version, or the error that the client gets.
    pub fn into_result(self) -> Result<u64, Error> {
        let (code, message) = match self {
            Self::Done { version } | Self::Added { version, .. } => return Ok(version),
            Self::BatchDone(versions) => return Ok(versions.last()),
            Self::BatchMismatch { place, current } => {
                let alone = Self::VersionMismatch { current }.into_result();
                return alone.map_err(|error| of_part(place.into(), error));
            }
            Self::VersionMismatch {
                current: Some(version),
            } => {
                return Err(Error::new(
                    Code::VersionMismatch,
                    format!("the secret is at version {version}"),
                ));
            }
            Self::VersionMismatch { current: None } => {
                (Code::VersionMismatch, "the secret does not exist")
            }
            // Vault's clients look for these words.
            Self::MustFollow => (
                Code::Invalid,
                "check-and-set parameter required for this call",
            ),
            Self::KeyRefused(refusal) => return Err(refusal.into()),
            Self::TimeInDoubt => {
                return Err(crate::clock::in_doubt(
                    "whether this secret's lifetime has ended",
                ));
            }
            Self::TooLarge => (
                Code::TooLarge,
                "one write restores at most 1 MiB of values; split it",
            ),
            Self::Restorable => (
                Code::VersionMismatch,
                "a secret of this name is marked for deletion, and a lifetime would erase its versions; restore it through AWS's interface, or erase it with `kedge delete`",
            ),
            Self::Overtaken => (
                Code::Overloaded,
                "the same write and another have overtaken this one, so it was not applied; try again",
            ),
            Self::LostRecord => return Err(Error::lost_record()),
            Self::NotFound => (Code::NotFound, "no secret has this name"),
            Self::QuotaExceeded => (
                Code::QuotaExceeded,
                "the app's storage quota is used up; delete secrets, or ask an admin to raise it. Expired secrets can fill it too, until a write with a `Date` header lets them be erased, and so can deleted ones, until its --keep-deleted has passed",
            ),
            Self::DisksFull => (
                Code::QuotaExceeded,
                "the cluster's disks are nearly full, and this app has more than its share of them; delete secrets, or ask an admin for larger disks",
            ),
            Self::OutOfVersions => (
                Code::QuotaExceeded,
                "the cluster has used up this era's versions, and nothing was written; ask an admin to run `kedge recover`, which begins a new era and loses nothing",
            ),
            Self::TooManyIdempotencyKeys => (
                Code::Overloaded,
                "the app has used too many idempotency keys in 15 minutes; send a `Date` header with writes so that old keys can be erased, slow down, or ask an admin to raise its --max-secrets",
            ),
            Self::Forbidden => (Code::Forbidden, "this certificate may no longer write"),
            Self::IdReused => (
                Code::IdempotencyKeyReused,
                "this idempotency key was used for a different request; use a new one",
            ),
            Self::IdTooOld => (
                Code::OutcomeUnknown,
                "this retry is too late to be checked; read the secret to see if the write applied",
            ),
        };
        Err(Error::new(code, message))
    }
}
