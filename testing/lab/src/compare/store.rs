//! The load on another key-value store: the same reads and writes as Kedge gets, with its refusals counted by cause.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;

use super::Work;
use super::{peer::Peer, system::System};
use crate::bench::Operation;
use crate::bench::operation::{SECRETS, Secrets};
use crate::bench::{
    loops::{self, Figures, Loops},
    operation::Shape,
};
use crate::value;

/// A connection, which requests in flight share. An error is a refusal, and its text the cause.
pub trait Client: Sized + Send + 'static {
    /// To the servers in turn.
    async fn open(peer: &Peer, number: usize) -> Result<Self>;
    fn share(&self) -> Result<Self>;
    /// Returns the write's revision.
    fn put(&mut self, name: &str, value: Vec<u8>) -> impl Future<Output = Result<u64>> + Send;
    fn get(&mut self, name: &str) -> impl Future<Output = Result<Option<Stored>>> + Send;

    /// A read that sees every acknowledged write.
    async fn get_newest(&mut self, name: &str) -> Result<Option<Stored>> {
        self.get(name).await
    }
}

/// A revision and its value.
pub type Stored = (u64, Bytes);

pub struct Store<C> {
    peer: Peer,
    secrets: Arc<Secrets>,
    refusals: Refusals,
    client: std::marker::PhantomData<fn(C)>,
}

#[derive(Clone, Default)]
struct Refusals(Arc<Mutex<BTreeMap<String, u64>>>);

struct Reader<C> {
    client: C,
    secrets: Arc<Secrets>,
    refusals: Refusals,
}

struct Writer<C> {
    client: C,
    own_key: u32,
    value_bytes: u32,
    revision: u64,
    /// The last write's value. After a refusal nothing is sure, since that write may apply at any time.
    written: Option<Vec<u8>>,
    was_refused: bool,
    refusals: Refusals,
}

impl<C: Client> Store<C> {
    pub fn new(peer: Peer) -> Self {
        Self {
            peer,
            secrets: Arc::default(),
            refusals: Refusals::default(),
            client: std::marker::PhantomData,
        }
    }

    async fn preload(&self, shape: Shape) -> Result<Secrets> {
        let client = C::open(&self.peer, 0).await?;
        let put = async |(name, value): (String, Vec<u8>)| {
            let revision = client.share()?.put(&name, value.clone()).await?;
            anyhow::Ok((name, revision, value))
        };
        stream::iter(shape.secrets())
            .map(put)
            .buffered(128)
            .try_collect()
            .await
    }

    fn time<L: loops::Lane>(
        &self,
        loops: &Loops,
        shape: Shape,
        lane: impl Fn(C, u32) -> L + Sync,
    ) -> Result<Figures> {
        let connect = async |number| {
            let client = C::open(&self.peer, number).await?;
            let lanes = shape.lanes(number);
            lanes
                .map(|number| Ok(lane(client.share()?, number)))
                .collect()
        };
        loops.measure(shape.clients, connect, || self.peer.cpu_s())
    }
}

impl<C: Client> System for Store<C> {
    fn measure(&mut self, loops: &Loops, work: Work, shape: Shape) -> Result<Figures> {
        match work {
            Work::Bench(Operation::Get) => {
                if self.secrets.is_empty() {
                    self.secrets = Arc::new(self.peer.runtime.block_on(self.preload(shape))?);
                }
                self.time(loops, shape, |client, _| Reader {
                    client,
                    secrets: self.secrets.clone(),
                    refusals: self.refusals.clone(),
                })
            }
            Work::Bench(Operation::Put) => self.time(loops, shape, |client, number| Writer {
                client,
                own_key: SECRETS + number,
                value_bytes: shape.value_bytes,
                revision: 0,
                written: None,
                was_refused: false,
                refusals: self.refusals.clone(),
            }),
            _ => bail!("a key-value store has no {work:?}"),
        }
    }

    fn take_refusals(&mut self) -> BTreeMap<String, u64> {
        std::mem::take(&mut self.refusals.0.lock())
    }
}

impl Refusals {
    fn count<T>(&self, outcome: Result<T>) -> Option<T> {
        outcome
            .map_err(|error| *self.0.lock().entry(format!("{error:#}")).or_default() += 1)
            .ok()
    }
}

impl<C: Client> loops::Lane for Reader<C> {
    async fn perform(&mut self) -> Result<bool> {
        let (name, revision, value) = &self.secrets[rand::random_range(0..self.secrets.len())];
        let Some(stored) = self.refusals.count(self.client.get(name).await) else {
            return Ok(false);
        };
        expect(stored, *revision, value).map(|()| true)
    }
}

impl<C: Client> loops::Lane for Writer<C> {
    async fn perform(&mut self) -> Result<bool> {
        let name = value::secret_name(self.own_key);
        let value = value::make(0, self.own_key, self.revision, self.value_bytes);
        let Some(revision) = self
            .refusals
            .count(self.client.put(&name, value.clone()).await)
        else {
            self.was_refused = true;
            return Ok(false);
        };
        ensure!(revision > self.revision, "the revision did not rise");
        (self.revision, self.written) = (revision, Some(value));
        Ok(true)
    }

    async fn finish(&mut self) -> Result<()> {
        let Some(value) = self.written.as_ref().filter(|_| !self.was_refused) else {
            return Ok(());
        };
        let read = self
            .client
            .get_newest(&value::secret_name(self.own_key))
            .await;
        self.refusals
            .count(read)
            .map_or(Ok(()), |stored| expect(stored, self.revision, value))
    }
}

fn expect(stored: Option<Stored>, revision: u64, value: &[u8]) -> Result<()> {
    let is_right = stored.is_some_and(|it| it.0 == revision && it.1 == value);
    ensure!(is_right, "the store gave a wrong answer");
    Ok(())
}
