//! Writes that their callers may repeat under another id, as Vault's and AWS's clients do after a time-out.
//!
//! A repeat is sent after its first attempt, and so is decided above that one's birth. Its receipt is therefore
//! known to every sequencer that still takes the first attempt.

use hashbrown::HashMap;
use kedge_core::{
    audit::Verb,
    ids::{AppId, Hash},
    log::Key,
    revise::Revise,
    write::{Action, Outcome, Receipt, Write},
};

use super::{DigestKey, Draft, Facts};
use crate::{message::ClientWrite, write::receipts::binds};

/// Starts the [`Receipt::request`] of such a write. Another that has it by chance only takes some memory.
const MARK: [u8; 4] = *b"\xffRep";

/// The last decision on each such request.
#[derive(Default)]
pub(super) struct Repeats(HashMap<[u8; 16], Last>);

struct Last {
    /// It was decided at this height or below.
    height: u64,
    /// No change up to this version came after it.
    version: u64,
}

impl Repeats {
    pub fn new<'a>(receipts: impl Iterator<Item = &'a Receipt>, height: u64) -> Self {
        let mut repeats = Self::default();
        receipts.for_each(|receipt| repeats.note(receipt, height, 0));
        repeats
    }

    pub fn note(&mut self, receipt: &Receipt, height: u64, version: u64) {
        let counts = binds(receipt) && receipt.outcome != Outcome::Overtaken;
        if counts && receipt.request.starts_with(&MARK) {
            let last = self
                .0
                .entry(receipt.request)
                .or_insert(Last { height, version });
            last.height = height;
            // † A refused one has not put the value back, so what came before it can still be undone.
            if receipt.outcome.into_result().is_ok() {
                last.version = version;
            }
        }
    }

    /// No write that was born below `height` is taken any more. It looks only once the table is full.
    pub fn forget_through(&mut self, height: u64) {
        if self.0.len() == self.0.capacity() {
            self.0.retain(|_, it| it.height > height);
            self.0.shrink_to(2 * self.0.len());
            self.0.reserve(self.0.len());
        }
    }
}

/// For [`Receipt::request`]. It covers the app, or one app could test what another has written.
pub(super) fn request_of(job: &ClientWrite, app: AppId, key: &DigestKey) -> [u8; 16] {
    const DOMAIN: &str = "kedge repeated request";
    if !job.id.may_be_repeated {
        return job.hashed.request_hash;
    }
    let Write { name, action, .. } = &job.hashed.write;
    let repeat_may_differ = match action {
        // A name can be free again, and each attempt to take it has its own dates and ids.
        Action::LabelKey {
            unchanged_since, ..
        } => *unchanged_since == 0,
        Action::Revise(Revise::Amend(it)) => it.unchanged_since == 0,
        // Their verb says all that they do, and a repeat may have another key.
        Action::Key(_) | Action::Revise(Revise::Purge) => true,
        _ => false,
    };
    let mut request: [u8; 16] = match job.id.call {
        // Keyed, since a receipt must not confirm a guess at a value.
        Some(call) => Hash::of(DOMAIN, &(app, Some(key.value_hash(&call)), name)).truncated(),
        None if repeat_may_differ => {
            Hash::of(DOMAIN, &(app, None::<()>, name, Verb::of(action))).truncated()
        }
        None => Hash::of(DOMAIN, &(app, Some(job.hashed.request_hash))).truncated(),
    };
    request[..MARK.len()].copy_from_slice(&MARK);
    request
}

impl Draft {
    /// Whether its repeat may have been decided already, and it could undo what has come since.
    pub(super) fn is_overtaken(&self, job: &ClientWrite, app: AppId, facts: &Facts<'_>) -> bool {
        let last = (job.id.may_be_repeated)
            .then(|| self.repeats.0.get(&request_of(job, app, &self.digest_key)));
        let Some(last) = last.flatten().filter(|it| it.height > job.id.birth) else {
            return false;
        };
        Verb::each(&job.hashed.write).any(|(verb, name)| {
            let key = match verb {
                Verb::Key(_) => Key::named(app, name),
                _ if name.is_empty() => Key::settings(app),
                _ => Key::secret(app, name),
            };
            match self.record(&key, facts) {
                // † Its caller has been answered by the repeat, and has gone on.
                Some(record) => record.version > last.version,
                None => verb != Verb::Delete,
            }
        })
    }
}
