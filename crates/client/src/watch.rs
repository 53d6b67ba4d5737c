//! A watch, which goes on from its last version whenever it has to change node.

use std::{pin::Pin, sync::Arc, time::Duration};

use kedge_core::{frames::WATCH_HEARTBEAT, limits};
use parking_lot::Mutex;
use tokio::{sync::mpsc, time::Instant};

use crate::{
    Client, Code, Error, Reason,
    answers::Changes,
    driver::{Answer, Operation, Sighting},
};

/// How many heartbeats a node may miss before the watch asks again.
const MISSED_HEARTBEATS: u32 = 3;
/// How long a client may be refused before it has a new certificate, or its connections stand for its new app.
const GRACE: Duration = Duration::from_secs(15);

type Resuming = Pin<Box<dyn Future<Output = Result<Watch, Error>> + Send>>;

/// Every change under a prefix, once and in version order.
pub struct Watch {
    client: Client,
    prefix: Box<str>,
    through: u64,
    feed: mpsc::Receiver<Result<Changes, Error>>,
    /// A node has ended it, in a way that the next node might not notice.
    ended: Option<Error>,
    app: Option<Arc<str>>,
    refused_at: Option<Instant>,
    /// It outlasts a call of [`Watch::next`], which may be dropped sooner. The lock only keeps the watch `Sync`.
    resuming: Mutex<Option<Resuming>>,
    starts: u64,
    first: Option<Changes>,
    heard: Instant,
}

impl Client {
    /// Follows the changes after version `after`, or from now.
    pub async fn watch(&self, prefix: &str, after: Option<u64>) -> Result<Watch, Error> {
        limits::check_name_part(prefix)?;
        let started = Watch::start(self.clone(), prefix, after).await;
        started.map_err(|it| self.session.explain(it))
    }
}

impl Watch {
    async fn start(mut client: Client, prefix: &str, after: Option<u64>) -> Result<Self, Error> {
        let operation = Operation::Watch {
            prefix: prefix.into(),
            after,
        };
        let Answer::Watch(first, feed, app) = client.call(operation).await? else {
            unreachable!("the driver matches answers to operations")
        };
        // It has its own way to end in another app.
        client.asker.app = None;
        let start = after.unwrap_or_else(|| match first.changes.first() {
            Some(change) => change.version.saturating_sub(1),
            None => first.through,
        });
        Ok(Self {
            app,
            refused_at: None,
            resuming: Mutex::default(),
            client,
            prefix: prefix.into(),
            through: start,
            feed,
            ended: None,
            starts: 1,
            first: Some(first),
            heard: Instant::now(),
        })
    }

    /// Every change up to this version has been returned.
    pub fn version(&self) -> u64 {
        self.through
    }

    /// How often it has been started at a node.
    #[doc(hidden)]
    pub fn starts(&self) -> u64 {
        self.starts
    }

    /// Like [`Watch::next`], but waits for as long as the cluster is unavailable.
    pub async fn next_through_outages(&mut self) -> Result<Changes, Error> {
        loop {
            match self.next().await {
                Err(error) if matches!(error.code, Code::Unavailable | Code::Overloaded) => {
                    tracing::warn!("a watch waits for the cluster: {error}");
                    tokio::time::sleep(error.retry_after().unwrap_or(WATCH_HEARTBEAT)).await;
                }
                next => return next,
            }
        }
    }

    /// The next changes, or a heartbeat. Dropping the future loses nothing.
    ///
    /// After `Unavailable` or `Overloaded`, call it again. After `TooOld`, list and start anew.
    pub async fn next(&mut self) -> Result<Changes, Error> {
        loop {
            self.ended.clone().map_or(Ok(()), Err)?;
            if self.resuming.get_mut().is_some() {
                self.resume().await?;
                continue;
            }
            let silent_at = self.heard + WATCH_HEARTBEAT * MISSED_HEARTBEATS;
            let next = match self.first.take() {
                Some(first) => Ok(Some(Ok(first))),
                None => tokio::time::timeout_at(silent_at, self.feed.recv()).await,
            };
            if let Ok(Some(next)) = next {
                let mut next = next.inspect_err(|it| self.ended = Some(it.clone()))?;
                next.changes.retain(|change| change.version > self.through);
                self.through = self.through.max(next.through);
                next.through = self.through;
                self.heard = Instant::now();
                if let Some(observer) = self.client.learnt.observer.get() {
                    next.changes
                        .iter()
                        .for_each(|it| observer(Sighting::Reached(&it.name, it.version)));
                }
                return Ok(next);
            }
            self.resume().await?;
        }
    }

    /// After a new mapping a node refuses the older connections, and says to make another.
    fn may_pass(&self, refusal: &Error) -> bool {
        self.client.session.logs_in() || refusal.reason == Some(Reason::Reconnect)
    }

    async fn resume(&mut self) -> Result<(), Error> {
        let (client, prefix, after) = (self.client.clone(), self.prefix.clone(), self.through);
        let is_retry = self.refused_at.is_some();
        let start = async move {
            if is_retry {
                tokio::time::sleep(WATCH_HEARTBEAT).await;
            }
            Self::start(client, &prefix, Some(after)).await
        };
        let started = (self
            .resuming
            .get_mut()
            .get_or_insert_with(|| Box::pin(start)))
        .await;
        *self.resuming.get_mut() = None;
        match started {
            Ok(new) if new.app != self.app => {
                let why = "this client's certificate is now another app's; list the secrets, and watch again";
                self.ended = Some(Error::new(Code::TooOld, why));
            }
            Ok(mut new) => {
                new.starts += self.starts;
                *self = new;
            }
            Err(error) if error.code == Code::Forbidden && self.may_pass(&error) => {
                if self.refused_at.get_or_insert_with(Instant::now).elapsed() > GRACE {
                    return Err(error);
                }
            }
            Err(error) => {
                self.refused_at = None;
                return Err(error);
            }
        }
        Ok(())
    }
}
