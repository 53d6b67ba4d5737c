//! Writes whose outcome is unknown. A network or a paused node may hold one for any time, and Vault's and AWS's clients
//! repeat it unasked. So it could apply after their call has succeeded, and undo what came next.
//!
//! A sequencer decides one write under each nonce. So before a name's next write, another that does nothing takes that nonce.

use std::{collections::HashMap, sync::Arc};

use kedge_client::{Action, Client, Code, Condition, Error, Revise, SharedNonce, Write, Written};
use kedge_core::{audit::Verb, format::Format, policy::Right};
use parking_lot::Mutex;
use tokio::sync::watch;

#[derive(Default)]
pub struct Doubts {
    nonces: Mutex<HashMap<Subject, Vec<SharedNonce>>>,
    /// The writes in flight that have no idempotency key, by name. Each one's channel closes when it ends.
    flights: Mutex<HashMap<String, Vec<Flight>>>,
}

type Flight = (Action, watch::Receiver<()>);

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
    name: String,
    end: watch::Sender<()>,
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
        let mut sent = Sent {
            doubts: self,
            subjects: Vec::new(),
            nonce: SharedNonce::default(),
            name: write.name.clone(),
            end: watch::Sender::new(()),
        };
        let twins = self.take_off(&write, &sent);
        self.settle_all(client, &subjects).await?;
        sent.subjects.clone_from(&subjects);
        let written = send(write, sent.nonce.clone()).await;
        if matches!(&written, Err(it) if it.code == Code::OutcomeUnknown) {
            return written;
        }
        sent.subjects.clear();
        drop(sent);
        // A caller with a short time-out repeats a write that is still in flight. That one must end before this answer.
        for mut twin in twins {
            _ = twin.changed().await;
            let settled = self.settle_all(client, &subjects).await;
            settled.map_err(|it| it.in_doubt("an earlier attempt may yet apply"))?;
        }
        written
    }

    /// Ends the writes in doubt to the secret and the key of this name.
    pub async fn settle(&self, client: &Client, name: &str) -> Result<(), Error> {
        let subjects = [Subject::Secret(name.into()), Subject::Key(name.into())];
        self.settle_all(client, &subjects).await
    }

    async fn settle_all(&self, client: &Client, subjects: &[Subject]) -> Result<(), Error> {
        for subject in subjects {
            let nonces = self.nonces.lock().get(subject).cloned();
            for nonce in nonces.unwrap_or_default() {
                // † Or the earlier write could replace or erase what this one stores.
                Box::pin(settle(client, subject, &nonce)).await?;
                self.forget(subject, &nonce);
            }
        }
        Ok(())
    }

    /// Returns the ends of the same writes that are in flight already.
    fn take_off(&self, write: &Write, sent: &Sent<'_>) -> Vec<watch::Receiver<()>> {
        if write.idempotency_key.is_some() {
            return Vec::new();
        }
        let mut flights = self.flights.lock();
        let flights = flights.entry(write.name.clone()).or_default();
        let twins = flights.iter().filter(|it| it.0 == write.action);
        let twins = twins.map(|it| it.1.clone()).collect();
        flights.push((write.action.clone(), sent.end.subscribe()));
        twins
    }

    fn forget(&self, subject: &Subject, nonce: &SharedNonce) {
        let mut doubts = self.nonces.lock();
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
        // A repeat must find it either in flight or in doubt.
        let (mut flights, own) = (self.doubts.flights.lock(), self.end.subscribe());
        if let Some((name, mut all)) = flights.remove_entry(&self.name) {
            all.retain(|it| !it.1.same_channel(&own));
            flights.extend((!all.is_empty()).then_some((name, all)));
        }
        for subject in self.subjects.drain(..) {
            let mut doubts = self.doubts.nonces.lock();
            doubts.entry(subject).or_default().push(self.nonce.clone());
        }
    }
}
