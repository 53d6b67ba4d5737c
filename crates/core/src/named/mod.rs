//! Named keys: random seeds that an app makes by name, which never leave the cluster.
//!
//! A key is a record in [`Space::Key`](crate::log::Space), and each of its revisions' values is the seed of one version,
//! or the [`Material`] of one that was imported or generated.

mod ciphertext;
mod import;
mod kind;
mod material;
mod method;
mod oaep;
mod parsed;
pub mod rsa_public;
mod seed;
mod signer;

use bytes::Bytes;
pub use ciphertext::{
    from_vaults, is_of_copy, split_context, to_vaults, version_of, with_context, with_version,
};
pub use import::{ImportedVersion, KeyImport};
pub use kind::{Algorithm, ContextUse, Kind, Scheme};
pub use material::Material;
pub use method::{Method, Padding, Sha};
pub use parsed::ParsedKeys;
pub use seed::{Seed, Unlocked, was_imported};
use serde::{Deserialize, Serialize};

use crate::{
    error::{Code, Error},
    format::since_5,
    limits::{self, MAX_ANSWER_BYTES},
    log::{Details, Record, Settings},
    policy::Right,
};

pub const DEFAULT_WAIT_SECONDS: u32 = 7 * 24 * 60 * 60;
/// See [`KeyInfo::is_unfinished`].
pub const UNFINISHED: &str =
    "this key's import or restore is unfinished; wait for it, or repeat it if it was interrupted";
/// Of a ciphertext that is opened. Other programs encrypt more at once than Kedge does, and this fits in one answer.
const MAX_OPENED_BYTES: usize = 1_000_000;
/// The largest ciphertext.
pub const MAX_DATA_BYTES: usize = MAX_OPENED_BYTES + ciphertext::OVERHEAD;

#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    strum::IntoStaticStr,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case", prefix = "key_")]
pub enum KeyChange {
    Create(Kind),
    Rotate,
    /// Exactly the versions below this one are retired, so a lower number brings some back.
    Retire(u32),
    Disable,
    Enable,
    /// Disables it, and lets [`Self::Confirm`] erase it after so many seconds.
    Destroy(u32),
    Confirm,
    Cancel,
    /// Vault's `deletion_allowed`. Only its interface looks at it.
    AllowDeletion(bool),
    /// How the audit trail records an [`Action::LabelKey`](crate::write::Action::LabelKey). No client sends it.
    Label,
    /// The same for an [`Action::ImportKey`](crate::write::Action::ImportKey).
    Import,
    /// It rotates by itself once its newest version is so many seconds old, or with 0 never.
    RotateEvery(u32),
    /// [`Self::Create`] and [`Self::RotateEvery`] in one write.
    #[strum(serialize = "create")]
    CreateRotating(Kind, u32),
    /// [`Self::Cancel`] and [`Self::Disable`] in one write.
    #[strum(serialize = "cancel")]
    CancelDisabled,
}

/// Why the sequencer did not make a change.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum KeyRefusal {
    #[error("no key has this name")]
    Missing,
    #[error("a key with this name exists already")]
    Exists,
    #[error("this key is to be destroyed; call that off first")]
    Doomed,
    #[error("this key's destruction has not been announced")]
    NotDoomed,
    #[error(
        "the wait before this key's destruction is not over, by the cluster's clock or by yours"
    )]
    TooEarly,
    /// Also for a change to the versions of an [unfinished](KeyInfo::is_unfinished) key.
    #[error(
        "the newest version can't be retired; rotate first, or if this key's import or restore is unfinished, repeat that"
    )]
    Newest,
    #[error(
        "a key has at most 1,000 versions; retire the oldest, and rotate once the app's least wait for a destruction has passed"
    )]
    TooManyVersions,
    /// From format 5. Clients get it as an error, which those of every release can read.
    #[error(
        "this key has used up its version numbers; it still works, but make a new key in place of a rotation"
    )]
    OutOfNumbers,
    /// Only an import gets it.
    #[error(
        "a key with this name exists or was destroyed, and it is another key or its newest version was made here; an import replaces nothing, so choose another name"
    )]
    Differs,
    /// With the app's least wait. From format 5, and an error to clients too.
    #[error(
        "this app's keys wait at least {} before they are destroyed; give a longer wait, or ask the admins to run `kedge app quota --min-destroy-wait`",
        crate::clock::spell_seconds(*.0)
    )]
    WaitTooShort(u32),
    #[error("an RSA or P-384 key does not rotate by itself; rotate it from a scheduled job")]
    NoPeriod,
}

/// All that is to be said of a key besides its versions.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyState {
    pub kind: Kind,
    pub is_disabled: bool,
    /// From when its destruction may be confirmed, in Unix seconds.
    pub doomed_from_s: Option<u32>,
    pub allows_deletion: bool,
    /// See [`KeyChange::RotateEvery`].
    #[serde(with = "since_5")]
    pub rotation_period_s: u32,
    /// Whether it decrypts under a lease. That is the admins' policy, and no part of its record.
    #[serde(with = "since_5")]
    pub leases_decrypts: bool,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyInfo {
    pub state: KeyState,
    /// Oldest first.
    pub versions: Vec<KeyVersion>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyVersion {
    pub number: u32,
    pub created_s: u32,
    pub is_retired: bool,
    /// Of a version that is not retired: Ed25519's 32 bytes, a curve's uncompressed point, or RSA's PKCS#1.
    pub public_key: Option<Bytes>,
    /// It has existed outside the cluster.
    #[serde(with = "since_5")]
    pub is_imported: bool,
    /// Of a version that is not retired, if it is imported or treats a context as such a one did.
    #[serde(with = "since_5")]
    pub scheme: Option<Scheme>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, strum::IntoStaticStr)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum KeyOp {
    Encrypt,
    Decrypt,
    /// 32 random bytes, and their ciphertext.
    DataKey,
    /// From a ciphertext to one under the newest version.
    Rewrap,
    Hmac,
    CheckHmac,
    Sign,
    Verify,
    /// [`Self::Sign`] with ECDSA or RSA, of a message that is given as its hash.
    SignDigest,
    /// The same for [`Self::Verify`].
    VerifyDigest,
}

/// One use of a key.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyUse {
    pub op: KeyOp,
    pub key: String,
    /// The plaintext, the ciphertext or the message.
    pub data: Bytes,
    /// The associated data, or the HMAC or signature to check.
    pub extra: Bytes,
    /// Of the key, or 0 for the newest. A ciphertext names its own, and a check needs one.
    pub version: u32,
    #[serde(with = "since_5")]
    pub method: Method,
}

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Used {
    /// The ciphertext, plaintext, HMAC or signature. Empty from a check, which fails if they don't match.
    pub data: Bytes,
    /// A data key in the clear.
    pub plaintext: Bytes,
    pub version: u32,
}

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyUses {
    pub uses: Vec<KeyUse>,
    /// The height in the client's lease, and the version of its own last change to a key. A node that
    /// has applied both needs no confirm.
    pub seen: (u64, u64),
}

impl KeyState {
    const ALLOWS_DELETION: u32 = 1 << 8;

    /// A key borrows the fields of a secret's details, so every layout of a record can hold it.
    pub fn of<K>(record: &Record<K>) -> Self {
        let details = record.details.as_deref().copied().unwrap_or_default();
        Self {
            kind: Kind::ALL[usize::from(details.settings.keep as u8) % Kind::ALL.len()],
            is_disabled: details.settings.must_follow,
            doomed_from_s: Some(details.updated_s).filter(|it| *it > 0),
            allows_deletion: details.settings.keep & Self::ALLOWS_DELETION != 0,
            rotation_period_s: details.created_s,
            leases_decrypts: false,
        }
    }

    pub fn store_in(self, record: &mut Record) {
        let context = ContextUse::of(record);
        record.details = Some(Box::new(Details {
            settings: Settings {
                keep: self.kind as u32 | (Self::ALLOWS_DELETION * u32::from(self.allows_deletion)),
                must_follow: self.is_disabled,
            },
            created_s: self.rotation_period_s,
            updated_s: self.doomed_from_s.unwrap_or(0),
            labels: record.details.as_ref().and_then(|it| it.labels),
            ..Details::default()
        }));
        context.store_in(record);
    }

    /// In Unix seconds, given the date of its newest version.
    pub fn next_rotation_s(self, newest_s: u32) -> Option<u32> {
        let rotates =
            self.rotation_period_s > 0 && !self.is_disabled && self.doomed_from_s.is_none();
        rotates.then(|| newest_s.saturating_add(self.rotation_period_s))
    }

    pub fn check_usable(self) -> Result<(), Error> {
        // † A key that is disabled, or waits for its destruction, does nothing.
        let why = match (self.doomed_from_s.is_some(), self.is_disabled) {
            (true, _) => {
                "this key is to be destroyed; `kedge keys destroy --cancel` calls that off"
            }
            (_, true) => "this key is disabled; `kedge keys enable` undoes that",
            _ => return Ok(()),
        };
        Err(Error::new(Code::Forbidden, why))
    }
}

/// From format 6 a key's record has the one that its next version is to have.
impl ContextUse {
    const SHIFT: u32 = 9;

    pub fn of(record: &Record) -> Self {
        match (record.details.as_ref()).map(|it| it.settings.keep >> Self::SHIFT & 3) {
            Some(1) => Self::Ignored,
            Some(2) => Self::Derives,
            _ => Self::Bound,
        }
    }

    pub fn store_in(self, record: &mut Record) {
        let keep = &mut record.details.get_or_insert_default().settings.keep;
        *keep = *keep & !(3 << Self::SHIFT) | (self as u32) << Self::SHIFT;
    }
}

impl KeyInfo {
    /// Whether an import has more to write. It then leaves the newest version retired, which nothing else
    /// does, so that no release encrypts or signs with it.
    pub fn is_unfinished(&self) -> bool {
        self.versions.last().is_some_and(|it| it.is_retired)
    }

    /// For an answer that rests on all of the key's versions, or on which is the newest.
    pub fn check_finished(&self) -> Result<(), Error> {
        match self.is_unfinished() {
            true => Err(Error::new(Code::Invalid, UNFINISHED)),
            false => Ok(()),
        }
    }

    pub fn version(&self, number: u32) -> Option<&KeyVersion> {
        let place = self.versions.binary_search_by_key(&number, |it| it.number);
        self.versions.get(place.ok()?)
    }

    pub fn next_rotation_s(&self) -> Option<u32> {
        self.state.next_rotation_s(self.versions.last()?.created_s)
    }
}

impl From<KeyRefusal> for Error {
    fn from(refusal: KeyRefusal) -> Self {
        let code = match refusal {
            KeyRefusal::Missing => Code::NotFound,
            KeyRefusal::TooManyVersions | KeyRefusal::OutOfNumbers => Code::QuotaExceeded,
            _ => Code::VersionMismatch,
        };
        Self::new(code, refusal.to_string())
    }
}

impl KeyOp {
    /// Whether it opens a ciphertext, or makes or tests something that only the key's holder could make.
    fn needs_confirm(self) -> bool {
        !matches!(
            self,
            Self::Encrypt | Self::DataKey | Self::Verify | Self::VerifyDigest
        )
    }

    pub fn right(self) -> Right {
        match self {
            Self::Encrypt | Self::DataKey => Right::Encrypt,
            Self::Decrypt => Right::Decrypt,
            Self::Rewrap => Right::Rewrap,
            Self::Hmac => Right::Hmac,
            Self::Sign | Self::SignDigest => Right::Sign,
            Self::CheckHmac | Self::Verify | Self::VerifyDigest => Right::Verify,
        }
    }

    /// The operation that has the same effect, given the whole message.
    pub fn of_message(self) -> Self {
        match self {
            Self::SignDigest => Self::Sign,
            Self::VerifyDigest => Self::Verify,
            other => other,
        }
    }

    /// The reverse of [`Self::of_message`].
    pub fn of_digest(self) -> Option<Self> {
        match self {
            Self::Sign => Some(Self::SignDigest),
            Self::Verify => Some(Self::VerifyDigest),
            _ => None,
        }
    }

    pub fn is_check(self) -> bool {
        self.right() == Right::Verify
    }
}

impl KeyUse {
    pub fn new(op: KeyOp, key: &str, data: impl Into<Bytes>, extra: impl Into<Bytes>) -> Self {
        Self {
            op,
            key: key.into(),
            data: data.into(),
            extra: extra.into(),
            version: 0,
            method: Method::default(),
        }
    }

    pub fn by(self, method: impl Into<Method>) -> Self {
        let method = method.into();
        Self { method, ..self }
    }

    pub fn at(self, version: u32) -> Self {
        Self { version, ..self }
    }

    /// Whether no lease will do for it. `leases_decrypts` is the policy's word on a key.
    pub fn needs_confirm(&self, leases_decrypts: impl FnOnce(&str) -> bool) -> bool {
        // † One forged token is enough, so no order leases a signature or an HMAC.
        let is_leased = self.op == KeyOp::Decrypt && leases_decrypts(&self.key);
        // † The client names its own lease, and a revoked one can have a node that hears no news.
        self.op.needs_confirm() && !is_leased
    }

    /// The version that opens its ciphertext, and the one that makes or checks anything else. 0 is the newest.
    pub fn versions(&self) -> Result<[Option<u32>; 2], Error> {
        limits::check_name(&self.key)?;
        let invalid = |why| Err(Error::new(Code::Invalid, why));
        let opens = matches!(self.op, KeyOp::Decrypt | KeyOp::Rewrap);
        // By the plaintext, so that what a rewrap gives opens too.
        if opens && ciphertext::plaintext_len(&self.data) > MAX_OPENED_BYTES {
            let why = "a key opens at most 1,000,000 bytes at once; decrypt this where it was made, and encrypt it with a data key";
            return Err(Error::new(Code::TooLarge, why));
        }
        let given = if opens { 0 } else { self.data.len() };
        if given.max(self.extra.len()) > limits::MAX_VALUE_BYTES {
            let why = "a key takes at most 65,536 bytes at once; for more, get a data key, or sign a hash";
            return Err(Error::new(Code::TooLarge, why));
        }
        match self.op {
            KeyOp::Decrypt if self.version != 0 => invalid("a ciphertext names its own version"),
            KeyOp::Decrypt => Ok([Some(version_of(&self.data)?), None]),
            KeyOp::Rewrap => Ok([Some(version_of(&self.data)?), Some(self.version)]),
            KeyOp::DataKey if !self.data.is_empty() => invalid("a data key is made of no data"),
            KeyOp::Hmac | KeyOp::Sign | KeyOp::SignDigest if !self.extra.is_empty() => {
                invalid("an HMAC or a signature takes no associated data")
            }
            op if op.is_check() && self.version == 0 => {
                invalid("a check needs the version that came with the HMAC or signature")
            }
            _ => Ok([None, Some(self.version)]),
        }
    }
}

impl KeyUses {
    pub fn check(&self) -> Result<(), Error> {
        let bytes = self
            .uses
            .iter()
            .map(|it| it.key.len() + it.data.len() + it.extra.len());
        if self.uses.len() > limits::MAX_BATCH || bytes.sum::<usize>() > MAX_ANSWER_BYTES {
            let why = "a batch is at most 1,000 uses and 1 MiB; split it";
            return Err(Error::new(Code::TooLarge, why));
        }
        Ok(())
    }
}
