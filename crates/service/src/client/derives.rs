//! Derives: at once under a lease, or else after a confirm.
//!
//! Most requests are leased derives. So the first step of [`Client::answer`] for them is also offered by itself,
//! for an interface that has the request in its buffer and would have to copy it to wait.

use std::{slice, sync::atomic::Ordering::Relaxed, time::Duration};

use kedge_core::{
    derive::DeriveRequest,
    error::{Code, Error},
    limits,
};
use kedge_node::Keys;
use tokio::time::sleep;

use super::{Answer, Client, Request};
use crate::{
    call::Call,
    ticket::Need,
    trace,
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
    /// Appends the key to `out`. `None` if it needs [`Self::answer`]: the client has no lease, or one
    /// newer than this node's view, or its app must wait for keys. `grant` must not be kept while waiting for anything.
    pub fn derive_leased<'a>(
        &'a self,
        request: &DeriveRequest<'_>,
        lease: u64,
        grant: &mut Option<Grant<'a>>,
        out: &mut Vec<u8>,
    ) -> Result<Option<()>, Error> {
        self.derive_granted(request, lease, grant, out)
            .inspect_err(|error| {
                self.record_denial(&Request::Derive(slice::from_ref(request)), error)
            })
    }

    /// Like [`Self::derive_leased`], but it waits for its turns.
    pub async fn derive_batch_leased(
        &self,
        requests: &[DeriveRequest<'_>],
        lease: u64,
    ) -> Result<Option<Vec<u8>>, Error> {
        let derived = match check_batch(requests).and_then(|()| self.leased_for(requests, lease)) {
            Ok(Some(keys)) => self.derive_all(keys, requests).await.map(Some),
            Ok(None) => Ok(None),
            Err(error) => Err(error),
        };
        derived.inspect_err(|error| self.record_denial(&Request::Derive(requests), error))
    }

    #[inline]
    fn derive_granted<'a>(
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
                    None => (1, self.unix_ms()),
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

    pub(super) async fn derive(
        &self,
        requests: &[DeriveRequest<'_>],
        call: Call,
    ) -> Result<Vec<u8>, Error> {
        check_batch(requests)?;
        let keys = self.vouched(requests, 1, call).await?;
        self.derive_all(keys, requests).await
    }

    pub(super) async fn derive_each(
        &self,
        requests: &[DeriveRequest<'_>],
        call: Call,
    ) -> Result<Answer, Error> {
        let keys = self.vouched(requests, requests.len(), call).await?;
        let mut out = Vec::with_capacity(Self::key_bytes(requests));
        let mut places = Vec::with_capacity(requests.len());
        for request in requests {
            if places.len() % ANSWERS_BETWEEN_PAUSES == ANSWERS_BETWEEN_PAUSES - 1 {
                turns::pause().await;
            }
            let start = out.len();
            let derived = keys.derive(request, &mut out);
            match &derived {
                Ok(()) => _ = self.derived.fetch_add(1, Relaxed),
                Err(error) => trace::single_out(places.len(), || {
                    self.record_denial(&Request::Derive(slice::from_ref(request)), error)
                }),
            }
            places.push(derived.map(|()| start..out.len()));
        }
        Ok(Answer::EachKey(out, places))
    }

    /// How long its derives now wait for a quorum, if its app has no leases.
    pub fn check_before_derives(&self) -> Option<Duration> {
        self.confirms_derives()
            .then(|| self.lane.rounds.last_stand())
    }

    fn confirms_derives(&self) -> bool {
        let standing = self.gate().standing();
        let app = (standing.view.as_ref()).and_then(|it| it.policy.apps.get(&self.caller.app));
        app.is_some_and(|it| it.confirms_derives)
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
        if let Some(keys) = self.leased_for(asked, call.lease)? {
            return Ok(keys);
        }
        let keys = asked.len();
        if let Some(vouched) = self.stamped(call)
            && let Ok(Some(keys)) = self.leased_for(asked, vouched.epoch)
        {
            return Ok(keys);
        }
        // A node that is cut off says so at once to a caller whom no lease helps.
        let lease = if self.confirms_derives() {
            0
        } else {
            call.lease
        };
        let mut waiting = call;
        waiting.lease = lease;
        let mut ticket = self.confirm_stamped(Need::Stand, requests, waiting);
        if !(ticket.permit_by(call.deadline()).await?).can_judge(&self.caller) {
            ticket = self.lane.rounds.confirm_for(Need::View, requests, waiting);
            ticket.permit_by(call.deadline()).await?;
        }
        let permit = ticket.granted();
        call.check_lease(permit.epoch)?;
        if !self.admit_keys(keys)? {
            Box::pin(self.await_share_of_keys(keys, call)).await?;
        }
        (permit.keys(&self.caller, keys)).inspect_err(|_| self.payer().account.refund_keys(keys))
    }

    async fn derive_all(
        &self,
        keys: Keys<'_>,
        requests: &[DeriveRequest<'_>],
    ) -> Result<Vec<u8>, Error> {
        let (mut out, mut stretch) = (Vec::with_capacity(Self::key_bytes(requests)), 0);
        for request in requests {
            if stretch >= STRETCH_BYTES {
                turns::pause().await;
                stretch = 0;
            }
            keys.derive(request, &mut out)?;
            stretch += request.length + (request.path.len() + request.context.len()) / 4;
        }
        self.derived.fetch_add(requests.len() as u64, Relaxed);
        Ok(out)
    }

    fn leased_for(
        &self,
        asked: &[DeriveRequest<'_>],
        lease: u64,
    ) -> Result<Option<Keys<'_>>, Error> {
        if lease == 0 {
            return Ok(None);
        }
        let keys = self.leased(lease, asked.len(), self.unix_ms())?;
        if keys
            .as_ref()
            .is_some_and(|keys| !asked.iter().all(|it| keys.knows(it)))
        {
            self.payer().account.refund_keys(asked.len());
            return Ok(None);
        }
        Ok(keys)
    }

    pub(super) fn leased(
        &self,
        lease: u64,
        count: usize,
        unix_ms: u64,
    ) -> Result<Option<Keys<'_>>, Error> {
        // † A leased derive does not pass through `answer`, which tells such a client to upgrade.
        if lease == 0 || self.is_cut_off() || !self.admit_keys(count)? {
            return Ok(None);
        }
        let keys = self.allowed(lease, count, unix_ms);
        if !matches!(keys, Ok(Some(_))) {
            self.payer().account.refund_keys(count);
        }
        keys
    }

    /// Spends the instance's allowance and the node's budget.
    pub(super) fn allowed(
        &self,
        lease: u64,
        count: usize,
        unix_ms: u64,
    ) -> Result<Option<Keys<'_>>, Error> {
        let confirm = || drop(self.lane.rounds.confirm(Need::View));
        let rounds = self.gate().rounds();
        match self.allowance.lock().spend(count, rounds, confirm) {
            true => self.gate().leased(&self.caller, lease, count, unix_ms),
            false => Ok(None),
        }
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
        self.payer().account.spend_keys(count, budget, now)
    }
}

impl Drop for Grant<'_> {
    fn drop(&mut self) {
        if self.left > 0 {
            self.client.payer().account.refund_keys(self.left);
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
