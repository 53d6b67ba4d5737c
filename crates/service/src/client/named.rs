//! Uses of named keys: after a confirm, or at once under a lease if they only encrypt or verify,
//! or decrypt with a key for which the admins have allowed that.

use kedge_audit::Event;
use kedge_core::{
    error::{Code, Error},
    limits::MAX_LEASED_DECRYPTS,
    named::{KeyOp, KeyUse, KeyUses, Unlocked, Used},
    policy::Caller,
    query::{Found, Query},
};
use kedge_node::{Lent, Lookup, Permit};

use super::{
    Client,
    loans::{Source, misfit},
};
use crate::{
    batches,
    call::Call,
    ticket::{Need, Ticket},
    turns,
};

/// A longer batch finds its seeds on another thread.
const FOUND_AT_ONCE: usize = 64;

impl Client {
    /// The call and the height that stand in for the library's lease, in one request of a plain client.
    pub(super) async fn lease_for_uses(
        &self,
        query: &Query,
        mut call: Call,
    ) -> Result<(Call, u64), Error> {
        // Without a stamp a decryption waits anyway, and is not to wait twice once the allowance is spent.
        let waits = |uses| self.needs_confirm(uses) || (call.stamp.is_none() && decrypts(uses) > 0);
        if matches!(query, Query::Use(asked) if waits(&asked.uses)) {
            return Ok((call, 0));
        }
        let Some(vouched) = self.stamped(call) else {
            return self.confirm_for_uses(call).await;
        };
        call.lease = vouched.epoch;
        match self.check_branch(call) {
            Ok(()) => Ok((call, vouched.height)),
            Err(_) => self.confirm_for_uses(call).await,
        }
    }

    /// The same, from a new confirm.
    pub(super) async fn confirm_for_uses(&self, mut call: Call) -> Result<(Call, u64), Error> {
        // A node that is behind does not wait for the head, and so gains no lease.
        let need = if self.gate().is_behind() {
            Need::View
        } else {
            Need::Head
        };
        let ticket = self.confirm_stamped(need, 1, call);
        let permit = ticket.permit_by(call.deadline()).await?;
        call.lease = if need == Need::Head { permit.epoch } else { 0 };
        Ok((call, permit.head.1))
    }

    /// Each use has its own result.
    pub(super) async fn use_keys(
        &self,
        asked: &KeyUses,
        confirmed_height: u64,
        call: Call,
        ticket: Option<&Ticket>,
    ) -> Result<Vec<Result<Used, Error>>, Error> {
        let uses = &asked.uses[..];
        let seen = (asked.seen.0.max(confirmed_height), asked.seen.1);
        let mut unlocked = Vec::with_capacity(uses.len());
        let needs_confirm = call.lease == 0 || self.needs_confirm(uses);
        for part in uses.chunks(FOUND_AT_ONCE).filter(|_| !needs_confirm) {
            if !unlocked.is_empty() {
                turns::pause().await;
            }
            match self.unlock_leased(part, seen, call)? {
                Some(found) => unlocked.extend(found),
                None => break,
            }
        }
        let leased = unlocked.len();
        if let rest @ [_, ..] = &uses[leased..] {
            let lookup = || Lookup::Query(Query::Use(asked.clone()));
            let source = self.source(1, lookup, call, ticket).await?;
            self.owe_reads(rest.len() - 1);
            let ticket = match source {
                Source::Own(ticket) => ticket,
                Source::Peer(loan) => match loan.into_result()? {
                    Lent::Found(Found::Used(results)) => return Ok(self.recorded(uses, 0, results)),
                    _ => return Err(misfit()),
                },
            };
            let unlock = |uses: &[KeyUse], permit: &Permit, caller: &Caller| {
                permit.unlock(caller, uses, FOUND_AT_ONCE)
            };
            let found = self.read(&ticket, rest, unlock, |it| 128 * it.len(), call);
            unlocked.extend(found.await?);
        }
        let run = |asked: &KeyUse, unlocked: Result<Unlocked, Error>| {
            unlocked?.run(asked, &mut rand::rng())
        };
        let is_slow = |(asked, it): (&KeyUse, &Result<Unlocked, Error>)| {
            it.as_ref().is_ok_and(|it| it.is_slow(asked.op))
        };
        let results = if uses.iter().zip(&unlocked).any(is_slow) {
            let keys = &self.lane.service.parsed_keys;
            (unlocked.iter_mut().flatten()).for_each(|it| it.share(&mut keys.lock()));
            let work = std::iter::zip(uses.to_vec(), unlocked);
            let jobs = Vec::from_iter(work.map(|(asked, it)| move || run(&asked, it)));
            Box::pin(self.compute(jobs, call)).await?
        } else if uses.len() <= batches::SHORT {
            let work = uses.iter().zip(unlocked);
            batches::finish(work.map(|(asked, it)| run(asked, it)), call).await?
        } else {
            let work = std::iter::zip(uses.to_vec(), unlocked);
            let work = work.map(move |(asked, it)| run(&asked, it));
            Box::pin(self.app.batches.run(work, call)).await?
        };
        Ok(self.recorded(uses, leased, results))
    }

    /// Spares the allowances a try that would be in vain. [`kedge_node::Keys::unlock`] decides.
    pub fn needs_confirm(&self, uses: &[KeyUse]) -> bool {
        let standing = self.gate().standing();
        let app = (standing.view.as_ref()).and_then(|it| it.policy.apps.get(&self.caller.app));
        let leases = |key: &str| app.is_some_and(|it| it.leases_decrypts(key));
        app.is_some_and(|it| it.confirms_derives)
            || decrypts(uses) > MAX_LEASED_DECRYPTS
            || uses.iter().any(|it| it.needs_confirm(leases))
    }

    /// `None` if they need a confirm.
    fn unlock_leased(
        &self,
        uses: &[KeyUse],
        seen: (u64, u64),
        call: Call,
    ) -> Result<Option<Vec<Result<Unlocked, Error>>>, Error> {
        let decrypts = decrypts(uses);
        // † Counted before the caller is judged, so by a view no older than the confirm that made room.
        if decrypts > 0 && !self.admit_decrypts(decrypts) {
            return Ok(None);
        }
        let keys = self.leased(call.lease, uses.len(), self.unix_ms())?;
        let unlocked = keys.and_then(|keys| keys.unlock(&self.caller, uses, seen));
        // The app's rate of reads limits its decryptions either way.
        if unlocked.is_some() && decrypts > 0 {
            self.spend_reads(decrypts)?;
        }
        Ok(unlocked)
    }

    fn admit_decrypts(&self, count: usize) -> bool {
        let confirm = || drop(self.lane.rounds.confirm(Need::View));
        let rounds = self.gate().rounds();
        // One that was barred at its handshake would have a second allowance, outside its app's account.
        !self.was_barred && (self.allowance.lock()).spend_decrypts(count, rounds, confirm)
    }

    fn recorded(
        &self,
        uses: &[KeyUse],
        leased: usize,
        results: Vec<Result<Used, Error>>,
    ) -> Vec<Result<Used, Error>> {
        let outcome =
            |it: &Result<Used, Error>| it.as_ref().map(|it| it.version).map_err(|it| it.code);
        self.record_uses(uses, leased, results.iter().map(outcome));
        results
    }

    /// The first `leased` waited for no confirm. Neighbours that are alike share a record.
    pub(super) fn record_uses(
        &self,
        uses: &[KeyUse],
        leased: usize,
        versions: impl Iterator<Item = Result<u32, Code>>,
    ) {
        let all = (uses.iter().zip(versions).enumerate()).map(|(at, (it, version))| {
            let is_leased = at < leased && it.op == KeyOp::Decrypt;
            (it.op.of_message(), it.key.as_str(), version, is_leased)
        });
        let mut all = all.peekable();
        while let Some(first @ (op, name, version, is_leased)) = all.next() {
            let count = 1 + std::iter::from_fn(|| all.next_if_eq(&first)).count() as u32;
            // A name that is too long was refused, and must not fill the trail.
            let name = &name[..name.floor_char_boundary(kedge_core::limits::MAX_NAME_BYTES)];
            self.record(Event::KeyUsed {
                op,
                name,
                version,
                count,
                is_leased,
            });
        }
    }
}

fn decrypts(uses: &[KeyUse]) -> usize {
    uses.iter().filter(|it| it.op == KeyOp::Decrypt).count()
}
