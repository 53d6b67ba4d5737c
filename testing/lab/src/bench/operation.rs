//! The operations that the benchmark times. Each call checks its answer.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use kedge_client::{Client, Code, Condition, Error, KeyChange, KeyOp, KeyUse, Kind, Which};
use rand::RngExt;
use rand::rngs::SmallRng;

use super::loops;
use crate::caller::{Caller, KEY_BYTES};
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
    /// An HMAC with one of 1,000 named keys, through the library.
    Hmac,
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
    /// Many library clients, each with three derives a second, and as many reads and writes as Harborline's.
    Fleet,
}

/// Requests and their keys, worked out beforehand so that checking costs the clients little.
pub struct Derives {
    requests: Vec<(String, String)>,
    keys: Vec<u8>,
}

/// The name, version and value of each secret that is only read.
pub type Secrets = Vec<(String, u64, Vec<u8>)>;

pub struct Lane {
    pub operation: Operation,
    pub caller: Caller,
    pub derives: Arc<Derives>,
    pub secrets: Arc<Secrets>,
    pub rng: SmallRng,
    /// The secrets that only this lane writes.
    pub own_keys: Range<u32>,
    pub value_bytes: u32,
    pub writes: u64,
    /// The last acknowledged write's secret, number and version.
    pub written: Option<(u32, u64, u64)>,
}

pub const APP: &str = "bench";
pub const SECRETS: u32 = 10_000;
pub const VALUE_BYTES: u32 = 1000;
const REQUESTS: usize = 16_384;
const BATCH: usize = 1000;
const PAGE: usize = 100;
/// A fleet's client makes 3.33 requests a second. Of 133, 12 are reads and one is a write.
const FLEET_PERIOD: Duration = Duration::from_millis(300);

impl Operation {
    pub fn is_plain(self) -> bool {
        matches!(
            self,
            Self::DerivePlain | Self::GetPlain | Self::PutPlain | Self::Connect
        )
    }

    pub fn reads(self) -> bool {
        matches!(self, Self::GetPlain | Self::Get | Self::List | Self::Fleet)
    }

    pub(crate) const fn shape(self) -> Shape {
        match self {
            Self::Derive | Self::Hmac | Self::Get => Shape::new(24, 64),
            Self::Put => Shape::new(24, 16),
            Self::Batch | Self::List => Shape::new(24, 2),
            Self::Fleet => Shape::new(6000, 1),
            _ => Shape::new(256, 1),
        }
    }

    /// What one answer counts for in a rate.
    pub fn units(self) -> usize {
        if self == Self::Batch { BATCH } else { 1 }
    }
}

impl Derives {
    pub fn new(derive: impl Fn(&str, &str) -> [u8; KEY_BYTES]) -> Self {
        let request =
            |number: usize| value::derive_request(number as u32 % 128, number as u64 + 1_000_000);
        let requests: Vec<_> = (0..REQUESTS).map(request).collect();
        let keys = requests
            .iter()
            .flat_map(|(path, context)| derive(path, context))
            .collect();
        Self { requests, keys }
    }

    /// Each path and context, and its key.
    pub fn iter(&self) -> impl Iterator<Item = (&(String, String), &[u8])> {
        self.requests.iter().zip(self.keys.chunks(KEY_BYTES))
    }
}

/// Of the key's own name.
pub async fn hmac(caller: &Caller, key: &str) -> Result<Vec<u8>, Error> {
    let asked = KeyUse::new(KeyOp::Hmac, key, key.to_owned(), "");
    Ok(library(caller).use_key(asked).await?.data.into())
}

/// Makes the named keys, and gives each with its HMAC in the place of a value.
pub async fn make_keys(caller: &Caller) -> Result<Secrets, Error> {
    let make = async |number| {
        let name = format!("tenant/{number}");
        (library(caller).change_key(&name, KeyChange::Create(Kind::Aes256))).await?;
        let first = hmac(caller, &name).await?;
        Ok((name, 1, first))
    };
    stream::iter(0..1000)
        .map(make)
        .buffered(256)
        .try_collect()
        .await
}

fn library(caller: &Caller) -> &Client {
    match caller {
        Caller::Library(client) => client,
        Caller::Plain(_) => unreachable!("named keys are timed through the library"),
    }
}

impl loops::Lane for Lane {
    fn period(&self) -> Option<Duration> {
        (self.operation == Operation::Fleet).then_some(FLEET_PERIOD)
    }

    async fn perform(&mut self) -> Result<bool> {
        let operation = match self.operation {
            Operation::Fleet => match self.rng.random_range(0..133) {
                0 => Operation::Put,
                1..=12 => Operation::Get,
                _ => Operation::Derive,
            },
            operation => operation,
        };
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
    async fn finish(&mut self) -> Result<()> {
        let Some((key, write, version)) = self.written else {
            return Ok(());
        };
        let secret = self
            .caller
            .get(&value::secret_name(key), Which::Current)
            .await?;
        let kept = match value::identify(0, key, &secret.value) {
            Content::Write(read) if read == write => secret.version == version,
            Content::Write(_) => secret.version > version,
            _ => false,
        };
        ensure!(kept, "an acknowledged write did not read back");
        Ok(())
    }
}

impl Lane {
    /// Whether the answer is right.
    async fn request(&mut self, operation: Operation) -> Result<bool, Error> {
        let (Derives { requests, keys }, secrets) = (&*self.derives, &*self.secrets);
        let keys = |first: usize, count: usize| &keys[first * KEY_BYTES..][..count * KEY_BYTES];
        Ok(match operation {
            Operation::DerivePlain | Operation::Derive | Operation::Connect | Operation::Fleet => {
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
            Operation::Hmac => {
                let (name, _, first) = &secrets[self.rng.random_range(0..secrets.len())];
                hmac(&self.caller, name).await? == *first
            }
            Operation::GetPlain | Operation::Get => {
                let (name, version, value) = &secrets[self.rng.random_range(0..secrets.len())];
                let secret = self.caller.get(name, Which::Current).await?;
                secret.version == *version && secret.value == *value
            }
            Operation::PutPlain | Operation::Put => {
                self.writes += 1;
                let key = self.rng.random_range(self.own_keys.clone());
                let (name, value) = (
                    value::secret_name(key),
                    value::make(0, key, self.writes, self.value_bytes),
                );
                let version = self
                    .caller
                    .put(&name, value.into(), Condition::Always)
                    .await?
                    .version;
                self.written
                    .replace((key, self.writes, version))
                    .is_none_or(|(.., before)| before < version)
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

/// How much load there is.
#[derive(Clone, Copy)]
pub(crate) struct Shape {
    pub clients: usize,
    /// For each client.
    pub in_flight: usize,
    pub value_bytes: u32,
    /// For each lane that writes to Kedge.
    pub own_secrets: u32,
}

/// Fewer secrets are loaded for reading when they are large.
const PRELOAD_BYTES: u32 = 16 << 20;

impl Shape {
    pub const fn new(clients: usize, in_flight: usize) -> Self {
        Self {
            clients,
            in_flight,
            value_bytes: VALUE_BYTES,
            own_secrets: 1,
        }
    }

    /// What is there to be read: each secret's name and value.
    pub fn secrets(self) -> impl Iterator<Item = (String, Vec<u8>)> {
        let bytes = self.value_bytes;
        let secret = move |key| (value::secret_name(key), value::make(0, key, 0, bytes));
        (0..SECRETS.min(PRELOAD_BYTES / bytes)).map(secret)
    }

    /// The numbers of a client's lanes.
    pub fn lanes(self, client: usize) -> impl Iterator<Item = u32> {
        (client * self.in_flight..(client + 1) * self.in_flight).map(|lane| lane as u32)
    }
}
