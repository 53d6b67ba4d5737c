//! Derives: at once under a lease, or else after a confirm.

use std::{
    sync::atomic::Ordering::Relaxed,
    time::{Duration, SystemTime},
};

use kedge_core::{
    derive::DeriveRequest,
    error::{Code, Error},
    limits,
};
use kedge_node::Keys;
use tokio::time::sleep;

use super::Client;
use crate::{
    call::Call,
    ticket::Need,
    turns::{self, Step},
};

/// The most leased derives that share one check of the caller. Each check spends that many of the
/// node's keys, so it starts at one and doubles.
const MAX_GRANT: usize = 64;
/// About 40 µs of a batch, after which it may pause.
const STRETCH_BYTES: usize = 4 << 10;
const ANSWERS_BETWEEN_PAUSES: usize = 32;
/// Two of the usual gaps between anchors.
const SHARE_PATIENCE: Duration = Duration::from_millis(400);

/// Leave to derive a few more keys, for requests that arrived together.
pub struct Grant<'a> {
    client: &'a Client,
    keys: Keys<'a>,
    lease: u64,
    size: usize,
    left: usize,
    /// Read once for them all.
    unix_ms: u64,
}

impl Client {
    /// Appends the key to `out`. `None` if it needs [`Self::derive`]: the client has no lease, or one
    /// newer than this node's view, or its app must wait for keys. `grant` must not be kept while waiting for anything.
    pub fn derive_leased<'a>(
        &'a self,
        request: &DeriveRequest<'_>,
        lease: u64,
        grant: &mut Option<Grant<'a>>,
        out: &mut Vec<u8>,
    ) -> Result<Option<()>, Error> {
        let grant = match grant {
            Some(grant) if grant.lease == lease && grant.left > 0 => grant,
            _ => {
                let (size, unix_ms) = match grant.take() {
                    Some(spent) => (MAX_GRANT.min(2 * spent.size), spent.unix_ms),
                    None => (1, unix_ms()),
                };
                let Some(keys) = self.leased(lease, size, unix_ms)? else {
                    return Ok(None);
                };
                grant.insert(Grant {
                    client: self,
                    keys,
                    lease,
                    size,
                    left: size,
                    unix_ms,
                })
            }
        };
        if !grant.keys.knows(request) {
            return Ok(None);
        }
        grant.left -= 1;
        grant.keys.derive(request, out)?;
        self.derived.fetch_add(1, Relaxed);
        Ok(Some(()))
    }

    /// Like [`Self::derive_leased`], but it waits for its turns. After an error, `out` must be discarded.
    pub async fn derive_batch_leased(
        &self,
        requests: &[DeriveRequest<'_>],
        lease: u64,
        out: &mut Vec<u8>,
    ) -> Result<Option<()>, Error> {
        check_batch(requests)?;
        match self.leased(lease, requests.len(), unix_ms())? {
            Some(keys) if requests.iter().all(|it| keys.knows(it)) => {
                self.derive_all(keys, requests, out).await.map(Some)
            }
            _ => Ok(None),
        }
    }

    /// The keys, end to end, after a confirm unless the call's stamp spares it.
    pub async fn derive(
        &self,
        requests: &[DeriveRequest<'_>],
        call: Call,
    ) -> Result<Vec<u8>, Error> {
        check_batch(requests)?;
        let keys = self.vouched(requests, 1, call).await?;
        let mut out = Vec::with_capacity(Self::key_bytes(requests));
        self.derive_all(keys, requests, &mut out).await?;
        Ok(out)
    }

    /// For separate requests that arrived together. They share a confirm, but each has its own answer.
    pub async fn derive_each(
        &self,
        requests: &[DeriveRequest<'_>],
        call: Call,
        mut answer: impl FnMut(Result<&[u8], Error>),
    ) {
        let (keys, mut key) = (
            self.vouched(requests, requests.len(), call).await,
            Vec::new(),
        );
        for (place, request) in requests.iter().enumerate() {
            if place % ANSWERS_BETWEEN_PAUSES == ANSWERS_BETWEEN_PAUSES - 1 {
                turns::pause().await;
            }
            key.clear();
            let keys = keys.as_ref().map_err(Error::clone);
            let derived = keys.and_then(|keys| keys.derive(request, &mut key));
            self.derived.fetch_add(derived.is_ok().into(), Relaxed);
            answer(derived.map(|()| &key[..]));
        }
    }

    /// The most that the answer to these can hold.
    pub fn key_bytes(requests: &[DeriveRequest<'_>]) -> usize {
        let length = |request: &DeriveRequest<'_>| {
            let length = request.length.min(*limits::KEY_LENGTHS.end());
            DeriveRequest { length, ..*request }.answer_len()
        };
        requests.iter().map(length).sum()
    }

    async fn vouched(
        &self,
        asked: &[DeriveRequest<'_>],
        requests: usize,
        call: Call,
    ) -> Result<Keys<'_>, Error> {
        let keys = asked.len();
        let confirm = |requests| self.lane.rounds.confirm_for(Need::View, requests, call);
        let lease = |stamp| self.stamps.lock().as_mut()?.lease(stamp, || confirm(1));
        if let Some(lease) = call.stamp.and_then(lease)
            && let Ok(Some(keys)) = self.leased(lease, keys, unix_ms())
            && asked.iter().all(|it| keys.knows(it))
        {
            return Ok(keys);
        }
        let ticket = confirm(requests);
        if let Some(stamp) = call.stamp {
            (self.stamps.lock().get_or_insert_default()).on_asked(stamp, &ticket);
        }
        let permit = ticket.permit_by(call.deadline()).await?;
        call.check_lease(permit.epoch)?;
        if !self.admit_keys(keys)? {
            Box::pin(self.await_share_of_keys(keys, call)).await?;
        }
        permit.keys(&self.caller, keys)
    }

    async fn derive_all(
        &self,
        keys: Keys<'_>,
        requests: &[DeriveRequest<'_>],
        out: &mut Vec<u8>,
    ) -> Result<(), Error> {
        let mut stretch = 0;
        for request in requests {
            if stretch >= STRETCH_BYTES {
                turns::pause().await;
                stretch = 0;
            }
            keys.derive(request, out)?;
            stretch += request.length + (request.path.len() + request.context.len()) / 4;
        }
        self.derived.fetch_add(requests.len() as u64, Relaxed);
        Ok(())
    }

    pub(super) fn leased(
        &self,
        lease: u64,
        count: usize,
        unix_ms: u64,
    ) -> Result<Option<Keys<'_>>, Error> {
        if lease == 0 || !self.admit_keys(count)? {
            return Ok(None);
        }
        let confirm = || self.lane.rounds.confirm(Need::View);
        let refills = self.gate().budget().refills;
        let keys = match self.allowance.lock().spend(count, refills, confirm) {
            true => self.gate().leased(&self.caller, lease, count, unix_ms),
            false => Ok(None),
        };
        if !matches!(keys, Ok(Some(_))) {
            self.app.account.refund_keys(count);
        }
        keys
    }

    async fn await_share_of_keys(&self, count: usize, call: Call) -> Result<(), Error> {
        while Step::current().began < call.arrived + SHARE_PATIENCE {
            sleep(SHARE_PATIENCE / 16).await;
            if self.admit_keys(count)? {
                return Ok(());
            }
        }
        let why = "this app has had its share of the keys that this node may give before its next news from the cluster; slow down, or try another node";
        Err(Error::new(Code::Overloaded, why))
    }

    fn admit_keys(&self, count: usize) -> Result<bool, Error> {
        let (budget, now) = (self.gate().budget(), Step::current().began);
        self.app.account.spend_keys(count, budget, now)
    }
}

impl Drop for Grant<'_> {
    fn drop(&mut self) {
        if self.left > 0 {
            self.client.app.account.refund_keys(self.left);
        }
    }
}

fn check_batch(requests: &[DeriveRequest<'_>]) -> Result<(), Error> {
    if requests.len() > limits::MAX_BATCH {
        let why = "a batch has at most 1,000 requests";
        return Err(Error::new(Code::Invalid, why));
    }
    Ok(())
}

pub(super) fn unix_ms() -> u64 {
    let since_epoch = SystemTime::UNIX_EPOCH.elapsed();
    since_epoch.unwrap_or_default().as_millis() as u64
}
