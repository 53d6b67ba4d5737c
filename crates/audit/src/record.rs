//! What the trail says.

use std::{
    hash::{BuildHasher as _, RandomState},
    net::IpAddr,
    ops::Range,
    sync::LazyLock,
};

use kedge_core::{
    audit::{AuditHead, Verb},
    error::Code,
    named::{KeyChange, KeyOp},
};
use serde::{Deserialize, Serialize};

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record<'a> {
    /// In cluster time, which moves in steps of up to a second.
    pub time_ms: u64,
    /// Both empty if the client's certificate or login was refused.
    pub app: &'a str,
    pub instance: &'a str,
    #[serde(borrow)]
    pub event: Event<'a>,
    /// The client's own, or empty.
    #[serde(with = "kedge_core::format::since_5")]
    pub request_id: &'a str,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event<'a> {
    Put {
        name: &'a str,
        version: Result<u64, Code>,
    },
    Delete {
        name: &'a str,
        version: Result<u64, Code>,
    },
    Get {
        name: &'a str,
        version: Result<u64, Code>,
    },
    List {
        prefix: &'a str,
    },
    Watch {
        prefix: &'a str,
    },
    /// On one connection, since its last such record.
    Derives {
        keys: u64,
    },
    /// A forbidden request whose usual record has no place for an error, or that has none.
    Denied {
        request: &'a str,
        why: &'a str,
        /// The prefix, the derive's path or the named key that it asked for, if any.
        #[serde(with = "kedge_core::format::since_5")]
        name: &'a str,
    },
    CertificateRefused {
        from: IpAddr,
        why: &'a str,
    },
    /// From a block, at format 2. No write but this one has a version above `after` and up to `through`.
    Applied {
        after: u64,
        through: u64,
        write: Option<(Verb, &'a str, u64)>,
    },
    KeyChanged {
        change: KeyChange,
        name: &'a str,
        version: Result<u64, Code>,
    },
    /// So many times in one request. The version is the key's.
    KeyUsed {
        op: KeyOp,
        name: &'a str,
        version: Result<u32, Code>,
        count: u32,
        /// Decryptions that waited for no confirm.
        #[serde(with = "kedge_core::format::since_5")]
        is_leased: bool,
    },
    /// The registry gave the instance a certificate.
    Certified {
        from: IpAddr,
        is_renewal: bool,
    },
    /// It refused a login, a renewal or a keeper's file.
    PetitionRefused {
        from: IpAddr,
        why: &'a str,
    },
    /// From format 5, a chain's first record: the end of the node's previous chain, as the registry knew it.
    Follows(AuditHead),
    /// From format 7: the instance has ended a token of its own.
    LoggedOut,
    /// From format 7: on Vault's port, a token that stands for no client.
    TokenRefused {
        from: IpAddr,
        why: &'a str,
    },
}

/// Whose room a record takes. An app's reads and refusals never displace its own writes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Account {
    app: u64,
    is_write: bool,
}

impl<'a> Record<'a> {
    /// The verb, name and version of a write that was done.
    pub fn write(&self) -> Option<(Verb, &'a str, u64)> {
        match self.event {
            Event::Put { name, version } => Some((Verb::Put, name, version.ok()?)),
            Event::Delete { name, version } => Some((Verb::Delete, name, version.ok()?)),
            Event::KeyChanged {
                change,
                name,
                version,
            } => Some((Verb::Key(change), name, version.ok()?)),
            Event::Applied { write, .. } => write,
            _ => None,
        }
    }

    /// Whether it comes from a block, so that other nodes' trails have it too. A block at format 1
    /// names no instance.
    pub fn is_copy(&self) -> bool {
        matches!(self.event, Event::Applied { .. })
            || (self.instance.is_empty() && self.write().is_some())
    }

    /// Those that a record from a block accounts for.
    pub(crate) fn versions(&self) -> Range<u64> {
        match self.event {
            Event::Applied { after, through, .. } => after + 1..through + 1,
            _ => 0..0,
        }
    }

    pub(crate) fn account(&self) -> Account {
        static KEYS: LazyLock<RandomState> = LazyLock::new(RandomState::new);
        Account {
            app: KEYS.hash_one(self.app),
            is_write: self.is_copy() || self.write().is_some(),
        }
    }
}

impl<'a> Event<'a> {
    /// A write's outcome, as the node that took it knows it.
    pub fn of_write(verb: Verb, name: &'a str, version: Result<u64, Code>) -> Self {
        match verb {
            Verb::Put => Self::Put { name, version },
            Verb::Delete => Self::Delete { name, version },
            Verb::Key(change) => Self::KeyChanged {
                change,
                name,
                version,
            },
        }
    }

    /// The secret or the key that it is about.
    pub fn name(&self) -> Option<&'a str> {
        match *self {
            Self::Put { name, .. } | Self::Delete { name, .. } | Self::Get { name, .. } => {
                Some(name)
            }
            Self::KeyChanged { name, .. } | Self::KeyUsed { name, .. } => Some(name),
            Self::Denied { name, .. } => Some(name).filter(|it| !it.is_empty()),
            Self::Applied { write, .. } => write.map(|(_, name, _)| name),
            _ => None,
        }
    }
}
