//! The file that a backup is kept in. `docs/operate/backup.md` gives its layout.
//!
//! `frames` shows damage to anyone. `label` says what the file is, and splits its key among the
//! escrow holders. `pack` encodes records, `write` seals them, and `read` opens a full backup with its increments.
//! `outline` keeps an increment as small as its changes.

mod frames;
mod label;
mod mark;
mod outline;
mod pack;
mod read;
mod write;

use std::{io, sync::Arc};

use bytes::Bytes;
use kedge_core::{
    crypto::{Cipher, SecretKey},
    derive::MasterSecret,
    ids::AppId,
    log::{Key, Record, Space},
    policy::Policy,
};
pub use label::{Base, Label, Share};
pub use mark::{BackupMark, Kinship};
pub use outline::mean_stretch;
pub use pack::{Packed, Packer};
pub use read::{Contents, File};
use serde::{Deserialize, Serialize};
pub use write::Writer;

/// With one value for each of [`Record::values`].
pub type Saved = (Record, Vec<Bytes>);

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{0}")]
    Io(#[from] io::Error),
    #[error("it is not a Kedge backup")]
    NotABackup,
    #[error("a later release made it; use that release")]
    TooNew,
    #[error("it is cut short, at byte {0}")]
    Cut(u64),
    #[error("it is damaged, in the part that starts at byte {0}")]
    Damaged(u64),
    #[error("it was altered: its checksums agree, and its seals do not")]
    Altered,
    #[error("it takes {needed} of its escrow holders' shares, and has {given}")]
    TooFewShares { given: usize, needed: usize },
    #[error("the shares do not open it, so one of them or the file was altered")]
    WrongShares,
    #[error("it is an increment; name the backup that it follows, {0}, before it")]
    NoBase(kedge_core::ids::Nonce),
    #[error("it is a full backup; name only increments after the first file")]
    NotAnIncrement,
    /// Of one of several files, by its place among them.
    #[error("{1}")]
    InFile(usize, Box<Error>),
}

/// The sealed contents: the policy, then the records in the order of their keys.
#[derive(Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "one is held at a time")]
enum Item {
    Policy(Arc<Policy>),
    Record(Record, Vec<Bytes>),
    /// As it is in the backup before. Its name starts with `shared` bytes of the last such name.
    Unchanged {
        app: AppId,
        space: Space,
        shared: usize,
        rest: Vec<u8>,
    },
    End,
    /// After [`Self::Unchanged`]: so are the next `count` records of the backup before, through `last`.
    Run {
        count: u64,
        last: Key,
    },
}

/// Anyone can seal a file to the escrow holders, but only a key node knows the master secret.
fn contents_cipher(secret: &MasterSecret, file_key: &SecretKey) -> Cipher {
    Cipher::new(&secret.key().subkey("kedge backup", file_key.expose()))
}
