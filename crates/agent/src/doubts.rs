//! Writes whose outcome is unknown. A network or a paused node may hold one for any time, and Vault's and AWS's clients
//! repeat it unasked. So it could apply after their call has succeeded, and undo what came next.
//!
//! A sequencer decides one write under each nonce. So before a name's next write, another that does nothing takes that nonce.

use std::{collections::HashMap, sync::Arc};

use kedge_client::{Action, Client, Code, Condition, Error, Revise, SharedNonce, Write, Written};
use kedge_core::{audit::Verb, format::Format, policy::Right};
use parking_lot::Mutex;

#[derive(Default)]
pub struct Doubts(Mutex<HashMap<Subject, Vec<SharedNonce>>>);

#[derive(Clone, PartialEq, Eq, Hash)]
enum Subject {
    /// The empty name is that of the app's settings.
    Secret(String),
    Key(String),
}

/// A write in flight. Its caller may also hang up, so it is in doubt unless it is known to have ended.
struct Sent<'a> {
    doubts: &'a Doubts,
    subjects: Vec<Subject>,
    nonce: SharedNonce,
}

impl Doubts {
    /// No write to one of its names that was in doubt applies after this one, which `send` passes on.
    pub async fn write<F: Future<Output = Result<Written, Error>>>(
        &self,
        client: &Client,
        write: Write,
        send: impl FnOnce(Write, SharedNonce) -> F,
    ) -> Result<Written, Error> {
        write.check()?;
        let subjects = Verb::each(&write).filter_map(|(verb, name)| match verb.right() {
            Right::Write => Some(Subject::Secret(name.into())),
            Right::Manage => Some(Subject::Key(name.into())),
            // A late rotation undoes nothing.
            _ => None,
        });
        let subjects = Vec::from_iter(subjects);
        for subject in &subjects {
            let nonces = self.0.lock().get(subject).cloned();
            for nonce in nonces.unwrap_or_default() {
                // † Or the earlier write could replace or erase what this one stores.
                Box::pin(settle(client, subject, &nonce)).await?;
                self.forget(subject, &nonce);
            }
        }
        let mut sent = Sent {
            doubts: self,
            subjects,
            nonce: SharedNonce::default(),
        };
        let written = send(write, sent.nonce.clone()).await;
        if !matches!(&written, Err(it) if it.code == Code::OutcomeUnknown) {
            sent.subjects.clear();
        }
        written
    }

    fn forget(&self, subject: &Subject, nonce: &SharedNonce) {
        let mut doubts = self.0.lock();
        if let Some((subject, mut nonces)) = doubts.remove_entry(subject) {
            nonces.retain(|it| !Arc::ptr_eq(it, nonce));
            doubts.extend((!nonces.is_empty()).then_some((subject, nonces)));
        }
    }
}

/// Afterwards the write with this nonce has applied, or never will.
async fn settle(client: &Client, subject: &Subject, nonce: &SharedNonce) -> Result<(), Error> {
    // It differs each time, or a refusal for the time's sake would be the answer to every later try.
    let no_version = rand::random::<u64>() | 1 << 63;
    let revise =
        |name, revise| Write::new(name, Action::Revise(revise), Condition::Version(no_version));
    let write = match subject {
        Subject::Secret(name) if name.is_empty() => {
            revise(name, Revise::ConfigureApp(Default::default()))
        }
        Subject::Secret(name) => revise(name, Revise::Undelete(Vec::new())),
        // No change to a key has a condition there.
        Subject::Key(_) if !client.has_format(Format::V5).await? => return Ok(()),
        Subject::Key(name) => {
            let label = Action::LabelKey {
                labels: Default::default(),
                unchanged_since: no_version,
                creates: None,
            };
            Write::new(name, label, Condition::Always)
        }
    };
    match client.write_under(write, Some(nonce.clone())).await {
        Err(it) if matches!(it.code, Code::VersionMismatch | Code::IdempotencyKeyReused) => Ok(()),
        Err(it) if it.code == Code::OutcomeUnknown => {
            let why =
                "an earlier write to this name may yet apply, so this one was not sent; try again";
            Err(Error::new(Code::Unavailable, why))
        }
        other => other.map(drop),
    }
}

impl Drop for Sent<'_> {
    fn drop(&mut self) {
        for subject in self.subjects.drain(..) {
            let mut doubts = self.doubts.0.lock();
            doubts.entry(subject).or_default().push(self.nonce.clone());
        }
    }
}
