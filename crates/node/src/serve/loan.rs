//! A *loan* is a read that one node does for another whose state is behind or not whole. These are its messages.

use std::{fmt, sync::Arc};

use bytes::Bytes;
use kedge_core::{
    crypto::SecretKey,
    error::{Code, Error, Reason},
    frames::Which,
    policy::Caller,
    query::{Found, Page, Query},
};
use serde::{Deserialize, Serialize};

#[derive(Clone, Serialize, Deserialize)]
pub enum Wanted {
    /// The lender judges the caller, as if the caller had asked it.
    Read {
        caller: Arc<Caller>,
        lookup: Lookup,
        /// The caller's own clock, if it tells it.
        clock_ms: Option<u64>,
    },
    /// The seeds of the master secret's later generations, which are kept in the state.
    Seeds,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Lookup {
    Get {
        name: String,
        which: Which,
    },
    List {
        prefix: String,
        after: Option<String>,
        limit: u32,
    },
    Query(Query),
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Lent {
    Secret { version: u64, value: Bytes },
    Page(Page),
    Found(Found),
    Seeds(Vec<SecretKey>),
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Loan {
    /// An error's encoding leaves out its reason.
    result: Result<Lent, (Error, Option<Reason>)>,
    /// The result rests on no higher version.
    pub version: u64,
}

impl Wanted {
    /// Roughly its size.
    pub fn weight(&self) -> usize {
        match self {
            Self::Read {
                lookup: Lookup::Query(query),
                ..
            } => kedge_core::wire::encode(query).len(),
            _ => 0,
        }
    }
}

impl Loan {
    pub fn new(result: Result<Lent, Error>, version: u64) -> Self {
        let result = result.map_err(|error| (error.clone(), error.reason));
        Self { result, version }
    }

    pub fn into_result(self) -> Result<Lent, Error> {
        (self.result).map_err(|(error, reason)| Error { reason, ..error })
    }

    /// Whether the lender declined, so that another may do better. Any other error is the read's answer.
    pub fn is_declined(&self) -> bool {
        matches!(&self.result, Err((error, None)) if error.code == Code::Unavailable)
    }

    /// Roughly its size.
    pub fn weight(&self) -> usize {
        match &self.result {
            Ok(Lent::Secret { value, .. }) => value.len(),
            Ok(Lent::Page(page)) => page.secrets.iter().map(|it| 32 + it.name.len()).sum(),
            Ok(Lent::Found(found)) => found.weight(),
            Ok(Lent::Seeds(_)) | Err(_) => 0,
        }
    }
}

impl fmt::Debug for Wanted {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Wanted(..)")
    }
}

impl fmt::Debug for Loan {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Loan({:?})", self.result.as_ref().map(drop))
    }
}
