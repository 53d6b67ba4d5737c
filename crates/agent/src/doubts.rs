//! Writes whose outcome is unknown. A network or a paused node may hold one for any time, and Vault's and AWS's clients
//! repeat it unasked. So it could apply after their call has succeeded, and undo what came next.
//!
//! A sequencer decides one write under each nonce. So before a name's next write, another that does nothing takes that nonce.
//! Another agent does not know the nonce. There the sequencer refuses the late write, as [`Outcome::Overtaken`].

use std::{
    collections::HashMap,
    sync::{Arc, Weak},
};

use kedge_client::{Action, Client, Code, Condition, Error, Revise, SharedNonce, Write, Written};
use kedge_core::{audit::Verb, policy::Right, write::Outcome};
use parking_lot::Mutex;
use tokio::sync::watch;

/// Each costs a new lease, and together they must end within a request's time.
const OVERTAKEN_ATTEMPTS: usize = 10;

#[derive(Default)]
pub struct Doubts {
    /// The writes that are not known to have ended. Each is in doubt, unless its caller still waits for it.
    nonces: Mutex<HashMap<Subject, Vec<Open>>>,
    /// The writes in flight that have no idempotency key, by name. Each one's channel closes when it ends.
    flights: Mutex<HashMap<String, Vec<Flight>>>,
}

type Open = (SharedNonce, Weak<IsAwaited>);
type IsAwaited = dyn Fn() -> bool + Send + Sync;
type Flight = (Action, watch::Receiver<()>);

#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) enum Subject {
    /// The empty name is that of the app's settings.
    Secret(String),
    Key(String),
}

impl Subject {
    /// Returns once all that was read before is as safe as an acknowledged write.
    ///
    /// † A read can show another caller's write that no witness has. A write's answer waits for them, also if it is a refusal.
    pub async fn vouch_for_reads(&self, client: &Client) -> Result<(), Error> {
        match client.write(self.new_futile_write()).await {
            Err(it) if it.code == Code::VersionMismatch => Ok(()),
            Err(it) if it.code == Code::OutcomeUnknown => {
                let why = format!(
                    "what was there already may not be saved yet: {}",
                    it.message
                );
                Err(Error::new(Code::OutcomeUnknown, why))
            }
            other => other.map(drop),
        }
    }

    /// It differs each time, or a refusal for the time's sake would be the answer to every later try.
    fn new_futile_write(&self) -> Write {
        self.futile_write(rand::random::<u64>() | 1 << 63)
    }

    /// One that is refused, since it needs a version that nothing has.
    pub fn futile_write(&self, no_version: u64) -> Write {
        let revise =
            |name, revise| Write::new(name, Action::Revise(revise), Condition::Version(no_version));
        match self {
            Self::Secret(name) if name.is_empty() => {
                revise(name, Revise::ConfigureApp(Default::default()))
            }
            Self::Secret(name) => revise(name, Revise::Undelete(Vec::new())),
            Self::Key(name) => {
                let label = Action::LabelKey {
                    labels: Default::default(),
                    unchanged_since: no_version,
                    creates: None,
                };
                Write::new(name, label, Condition::Always)
            }
        }
    }
}

/// A write in flight.
struct Sent<'a> {
    doubts: &'a Doubts,
    is_awaited: Option<Arc<IsAwaited>>,
    name: String,
    end: watch::Sender<()>,
}

impl Doubts {
    /// No write to one of its names that was in doubt applies after this one, which `send` passes on.
    pub async fn write<F: Future<Output = Result<Written, Error>>>(
        &self,
        client: &Client,
        write: Write,
        send: impl Fn(Write, SharedNonce) -> F,
        is_awaited: impl Fn() -> bool + Send + Sync + 'static,
    ) -> Result<Written, Error> {
        write.check()?;
        let subjects = Verb::each(&write).filter_map(|(verb, name)| match verb.right() {
            Right::Write => Some(Subject::Secret(name.into())),
            Right::Manage => Some(Subject::Key(name.into())),
            // A late rotation undoes nothing.
            _ => None,
        });
        let subjects = Vec::from_iter(subjects);
        let strong: Arc<IsAwaited> = Arc::new(is_awaited);
        let weak = Arc::downgrade(&strong);
        let is_awaited = || weak.upgrade().is_some_and(|it| it());
        let sent = Sent {
            doubts: self,
            is_awaited: Some(strong),
            name: write.name.clone(),
            end: watch::Sender::new(()),
        };
        let twins = self.take_off(&write, &sent);
        self.settle_all(client, &subjects).await?;
        let attempt = || async {
            let nonce = SharedNonce::default();
            for subject in subjects.iter().cloned() {
                let open = (nonce.clone(), weak.clone());
                self.nonces.lock().entry(subject).or_default().push(open);
            }
            let written = send(write.clone(), nonce.clone()).await;
            if !matches!(&written, Err(it) if it.code == Code::OutcomeUnknown) {
                subjects.iter().for_each(|it| self.forget(it, &nonce));
            }
            written
        };
        let mut written = attempt().await;
        for _ in 1..OVERTAKEN_ATTEMPTS {
            if !written.as_ref().is_err_and(is_overtaken) {
                break;
            }
            written = match client.renew_lease().await {
                // † Only while its caller waits is the same write before it surely another call's.
                Ok(()) if is_awaited() => attempt().await,
                Ok(()) => break,
                Err(error) => Err(error),
            };
        }
        if matches!(&written, Err(it) if it.code == Code::OutcomeUnknown) {
            return written;
        }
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
            let is_in_doubt = |it: &Open| it.1.upgrade().is_none_or(|waits| !waits());
            for (nonce, _) in nonces.unwrap_or_default().into_iter().filter(is_in_doubt) {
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
            nonces.retain(|it| !Arc::ptr_eq(&it.0, nonce));
            doubts.extend((!nonces.is_empty()).then_some((subject, nonces)));
        }
    }
}

fn is_overtaken(error: &Error) -> bool {
    (Outcome::Overtaken.into_result()).is_err_and(|it| it.message == error.message)
}

/// Afterwards the write with this nonce has applied, or never will.
async fn settle(client: &Client, subject: &Subject, nonce: &SharedNonce) -> Result<(), Error> {
    match client
        .write_under(subject.new_futile_write(), Some(nonce.clone()))
        .await
    {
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
        self.is_awaited = None;
        let (mut flights, own) = (self.doubts.flights.lock(), self.end.subscribe());
        if let Some((name, mut all)) = flights.remove_entry(&self.name) {
            all.retain(|it| !it.1.same_channel(&own));
            flights.extend((!all.is_empty()).then_some((name, all)));
        }
    }
}
