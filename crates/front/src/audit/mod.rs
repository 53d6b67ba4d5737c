//! A key node's audit trail: who wrote, read or was denied what, in encrypted, hash-chained batches.
//!
//! Each boot starts a chain. A request only appends to its lane's `Log`; `trail` seals and writes
//! on other threads, in the format of `batch`; `verify` reads it back against the registry's heads.

mod batch;
mod trail;
mod verify;

use std::net::IpAddr;

use kedge_core::error::Code;
use serde::{Deserialize, Serialize};
pub(crate) use trail::{Log, Trail};
pub use verify::{Chain, Entry, Folder, Problem};

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record<'a> {
    /// In cluster time, which moves in steps of up to a second.
    pub time_ms: u64,
    /// Both empty if the client's certificate was refused.
    pub app: &'a str,
    pub instance: &'a str,
    #[serde(borrow)]
    pub event: Event<'a>,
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
    /// A request that names no secret was forbidden.
    Denied {
        request: &'a str,
        why: &'a str,
    },
    CertificateRefused {
        from: IpAddr,
        why: &'a str,
    },
}

impl Event<'_> {
    /// The secret that it is about.
    pub fn name(&self) -> Option<&str> {
        match self {
            Self::Put { name, .. } | Self::Delete { name, .. } | Self::Get { name, .. } => {
                Some(name)
            }
            _ => None,
        }
    }
}
