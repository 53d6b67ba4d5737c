//! The operations that the benchmark times. Each call checks its answer.

use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use kedge_client::{Code, Condition, Error, Which};
use rand::RngExt;
use rand::rngs::SmallRng;

use crate::caller::{Caller, KEY_BYTES};
use crate::reference::Reference;
use crate::value::{self, Content};

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
#[value(rename_all = "snake_case")]
pub enum Operation {
    /// One key over HTTP/1.1.
    DerivePlain,
    /// One key through the library.
    Derive,
    /// 1,000 keys through the library. Rates count keys.
    Batch,
    /// A read of 1 KB over HTTP/1.1.
    GetPlain,
    Get,
    /// A write of 1 KB over HTTP/1.1.
    PutPlain,
    Put,
    /// A page of 100 names.
    List,
    /// A full TLS handshake, then one plain derive.
    Connect,
}

/// The right answers, worked out beforehand so that checking costs the clients little.
pub struct Expected {
    requests: Vec<(String, String)>,
    keys: Vec<u8>,
    /// The name, version and value of each secret that is only read.
    pub secrets: Vec<(String, u64, Vec<u8>)>,
}

/// One closed loop: it has one request in flight.
pub struct Lane {
    pub caller: Caller,
    pub expected: Arc<Expected>,
    pub rng: SmallRng,
    /// The secret that only this lane writes.
    pub own_key: u32,
    pub writes: u64,
    /// The last acknowledged write, and its version.
    pub written: Option<(u64, u64)>,
}

pub const APP: &str = "bench";
pub const SECRETS: u32 = 10_000;
pub const VALUE_BYTES: u32 = 1000;
const REQUESTS: usize = 16_384;
const BATCH: usize = 1000;
const PAGE: usize = 100;

impl Operation {
    pub fn is_plain(self) -> bool {
        matches!(
            self,
            Self::DerivePlain | Self::GetPlain | Self::PutPlain | Self::Connect
        )
    }

    /// Requests in flight on each connection.
    pub fn in_flight(self) -> usize {
        match self {
            Self::Derive | Self::Get => 64,
            Self::Put => 16,
            Self::Batch | Self::List => 2,
            _ => 1,
        }
    }

    /// What one answer counts for in a rate.
    pub fn units(self) -> usize {
        if self == Self::Batch { BATCH } else { 1 }
    }
}

impl Expected {
    pub fn new(reference: &Reference, secrets: Vec<(String, u64, Vec<u8>)>) -> Self {
        let request =
            |number: usize| value::derive_request(number as u32 % 128, number as u64 + 1_000_000);
        let requests: Vec<_> = (0..REQUESTS).map(request).collect();
        let keys = requests
            .iter()
            .flat_map(|(path, context)| reference.derive(APP, path, context))
            .collect();
        Self {
            requests,
            keys,
            secrets,
        }
    }
}

impl Lane {
    /// True if it was answered, and false if it was refused. A wrong answer is an error.
    pub async fn perform(&mut self, operation: Operation) -> Result<bool> {
        match self.request(operation).await {
            Ok(true) => Ok(true),
            Ok(false) => bail!("{operation:?} got a wrong answer"),
            Err(Error {
                code: Code::Unavailable | Code::Overloaded | Code::OutcomeUnknown,
                ..
            }) => Ok(false),
            Err(error) => bail!("{operation:?} got a wrong answer: {error}"),
        }
    }

    /// Fails unless the last acknowledged write, or a later one of unknown outcome, reads back.
    pub async fn read_back(&self) -> Result<()> {
        let Some((write, version)) = self.written else {
            return Ok(());
        };
        let secret = self
            .caller
            .get(&value::secret_name(self.own_key), Which::Current)
            .await?;
        let kept = match value::identify(0, self.own_key, &secret.value) {
            Content::Write(read) if read == write => secret.version == version,
            Content::Write(_) => secret.version > version,
            _ => false,
        };
        ensure!(kept, "an acknowledged write did not read back");
        Ok(())
    }

    /// Whether the answer is right.
    async fn request(&mut self, operation: Operation) -> Result<bool, Error> {
        let Expected {
            requests,
            keys,
            secrets,
        } = &*self.expected;
        let keys = |first: usize, count: usize| &keys[first * KEY_BYTES..][..count * KEY_BYTES];
        Ok(match operation {
            Operation::DerivePlain | Operation::Derive | Operation::Connect => {
                if let (Operation::Connect, Caller::Plain(plain)) = (operation, &self.caller) {
                    self.caller = plain.afresh().into();
                }
                let number = self.rng.random_range(0..REQUESTS);
                let (path, context) = &requests[number];
                self.caller.derive(path, context).await?.bytes == keys(number, 1)
            }
            Operation::Batch => {
                let first = self.rng.random_range(0..REQUESTS - BATCH);
                self.caller
                    .derive_batch(&requests[first..][..BATCH])
                    .await?
                    .bytes
                    == keys(first, BATCH)
            }
            Operation::GetPlain | Operation::Get => {
                let (name, version, value) = &secrets[self.rng.random_range(0..secrets.len())];
                let secret = self.caller.get(name, Which::Current).await?;
                secret.version == *version && secret.value == *value
            }
            Operation::PutPlain | Operation::Put => {
                self.writes += 1;
                let (name, value) = (
                    value::secret_name(self.own_key),
                    value::make(0, self.own_key, self.writes, VALUE_BYTES),
                );
                let version = self
                    .caller
                    .put(&name, value.into(), Condition::Always)
                    .await?
                    .version;
                self.written
                    .replace((self.writes, version))
                    .is_none_or(|(_, before)| before < version)
            }
            Operation::List => {
                let after = self.rng.random_range(0..secrets.len() - PAGE);
                let page = self
                    .caller
                    .list(value::NAME_PREFIX, Some(&secrets[after].0), PAGE)
                    .await?;
                let right = secrets[after + 1..][..PAGE]
                    .iter()
                    .map(|(name, version, _)| (name, *version));
                page.secrets
                    .iter()
                    .map(|listed| (&listed.name, listed.version))
                    .eq(right)
            }
        })
    }
}
