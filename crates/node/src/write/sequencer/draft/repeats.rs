//! Writes that their callers may repeat under another id, as any program may after a time-out.
//!
//! A repeat is sent after its first attempt, and so is decided above that one's birth. Its receipt is therefore
//! known to every sequencer that still takes the first attempt.

use hashbrown::HashMap;
use kedge_core::{
    audit::Verb,
    ids::{AppId, Hash},
    log::Key,
    write::{Action, Condition, Outcome, Receipt, Write},
};

use super::{DigestKey, Draft, Facts};
use crate::{message::ClientWrite, write::receipts::binds};

/// Starts the [`Receipt::request`] of such a write. Another that has it by chance only takes some memory.
const MARK: [u8; 4] = *b"\xffRep";

/// The last decision on each such request.
#[derive(Default)]
pub(super) struct Repeats(HashMap<[u8; 16], Last>);

#[derive(Default)]
struct Last {
    /// It was decided at this height or below.
    height: u64,
    /// No change up to this version came after it.
    version: u64,
    /// An earlier decision at this height was followed by a change, which no such request has undone.
    undone_at: u64,
    /// Of the last that applied, in this term. See [`lifetimes_of`].
    lifetimes: Option<u64>,
}

impl Repeats {
    pub fn new<'a>(receipts: impl Iterator<Item = &'a Receipt>, height: u64) -> Self {
        let requests = receipts.filter(|it| counts(it)).map(|it| it.request);
        let last = || Last {
            height,
            ..Last::default()
        };
        Self(requests.map(|it| (it, last())).collect())
    }

    /// No write that was born below `height` is taken any more. It looks only once the table is full.
    fn forget_through(&mut self, height: u64) {
        if self.0.len() == self.0.capacity() {
            self.0.retain(|_, it| it.height > height);
            self.0.shrink_to(2 * self.0.len());
            self.0.reserve(self.0.len());
        }
    }
}

fn counts(receipt: &Receipt) -> bool {
    binds(receipt) && receipt.outcome != Outcome::Overtaken && receipt.request.starts_with(&MARK)
}

/// For [`Receipt::request`].
pub(super) fn request_of(job: &ClientWrite, app: AppId, key: &DigestKey) -> [u8; 16] {
    match job.id.may_repeat() {
        true => mark_of(job, job.id.call, app, key),
        false => job.hashed.request_hash,
    }
}

/// It covers the app, or one app could test what another has written.
fn mark_of(job: &ClientWrite, call: Option<[u8; 16]>, app: AppId, key: &DigestKey) -> [u8; 16] {
    const DOMAIN: &str = "kedge repeated request";
    let Write { name, action, .. } = &job.hashed.write;
    let mut request: [u8; 16] = match call {
        // Keyed, since a receipt must not confirm a guess at a value.
        Some(call) => Hash::of(DOMAIN, &(app, Some(key.value_hash(&call)), name)).truncated(),
        None if action.repeat_may_differ() => {
            Hash::of(DOMAIN, &(app, None::<()>, name, Verb::of(action))).truncated()
        }
        None => Hash::of(DOMAIN, &(app, Some(job.hashed.request_hash))).truncated(),
    };
    request[..MARK.len()].copy_from_slice(&MARK);
    request
}

/// Stands for the lifetimes that it sets, which its intent leaves out.
fn lifetimes_of(job: &ClientWrite) -> u64 {
    match &job.hashed.write.action {
        Action::Put { ttl_seconds, .. } => ttl_seconds.map_or(0, u64::from),
        Action::Batch(parts) => {
            let ending = parts
                .iter()
                .filter_map(|it| Some((&it.name, it.ttl_seconds?)));
            let each = ending.map(|it| Hash::of("kedge lifetime", &it).truncated());
            each.fold(0, |all, it| all ^ u64::from_le_bytes(it))
        }
        _ => 0,
    }
}

fn key_of(app: AppId, (verb, name): (Verb, &str)) -> Key {
    match verb {
        Verb::Key(_) => Key::named(app, name),
        _ if name.is_empty() => Key::settings(app),
        _ => Key::secret(app, name),
    }
}

impl Draft {
    /// Whether its repeat may have been decided already, and it could undo what has come since.
    pub(super) fn is_overtaken(
        &self,
        (job, app): (&ClientWrite, AppId),
        receipt: &Receipt,
        facts: &Facts<'_>,
    ) -> bool {
        if !job.id.may_be_repeated {
            return false;
        }
        // † An agent of 0.7.0 tells no intent, and may be upgraded before the repeat, or serve beside one that is.
        let other_call = job.id.call.is_none().then(|| job.hashed.write.intent());
        [
            receipt.request,
            mark_of(job, other_call.flatten(), app, &self.digest_key),
        ]
        .into_iter()
        .filter_map(|it| self.repeats.0.get(&it))
        .any(|last| {
            last.undone_at > job.id.birth
                || (last.height > job.id.birth && self.has_changed_since(last, job, app, facts))
        }) && !self.follows_last_change(job, app, facts)
    }

    /// Whether it would overtake one that is on its way back. One that is overtaken itself must first come back too.
    pub(super) fn must_wait(
        &self,
        write: (&ClientWrite, AppId),
        receipt: &Receipt,
        facts: &Facts<'_>,
    ) -> bool {
        self.gatherings.is_open(&receipt.request) && !self.is_overtaken(write, receipt, facts)
    }

    /// Its author knew of that change, so it is no later one.
    fn follows_last_change(&self, job: &ClientWrite, app: AppId, facts: &Facts<'_>) -> bool {
        let Write {
            name,
            action,
            condition,
            ..
        } = &job.hashed.write;
        let last = self.record(&key_of(app, (Verb::of(action), name)), facts);
        last.is_some_and(|it| *condition == Condition::Version(it.version))
    }

    /// `version` was the last before its decision.
    pub(super) fn note_repeatable(
        &mut self,
        (job, app): (&ClientWrite, AppId),
        receipt: &Receipt,
        version: u64,
        facts: &Facts<'_>,
    ) {
        self.repeats.forget_through(facts.receipts_since);
        if let (Outcome::Overtaken, Some(series)) = (receipt.outcome, job.id.series) {
            self.gatherings.await_return(receipt.request, series);
        }
        if !counts(receipt) {
            return;
        }
        let has_applied = receipt.outcome.into_result().is_ok() && self.header.version > version;
        let (undone_at, lifetimes) = match self.repeats.0.get(&receipt.request) {
            // † One that is refused, or answered from memory, has not put the value back.
            Some(last) if !has_applied => match self.has_changed_since(last, job, app, facts) {
                true => (last.height, last.lifetimes),
                false => (last.undone_at, last.lifetimes),
            },
            _ => (0, has_applied.then(|| lifetimes_of(job))),
        };
        let last = Last {
            height: self.header.height + 1,
            version: self.header.version,
            undone_at,
            lifetimes,
        };
        self.repeats.0.insert(receipt.request, last);
    }

    fn has_changed_since(
        &self,
        last: &Last,
        job: &ClientWrite,
        app: AppId,
        facts: &Facts<'_>,
    ) -> bool {
        // † The same value for another time is a later write too.
        let would_change_lifetimes = last.lifetimes.is_some_and(|it| it != lifetimes_of(job));
        would_change_lifetimes
            || Verb::each(&job.hashed.write).any(|(verb, name)| {
                match self.record(&key_of(app, (verb, name)), facts) {
                    // † Its caller has been answered by the repeat, and has gone on.
                    Some(record) => record.version > last.version,
                    None => verb != Verb::Delete,
                }
            })
    }
}
