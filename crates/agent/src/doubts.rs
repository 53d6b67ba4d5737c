//! Writes whose outcome is unknown. A network or a paused node may hold one for any time, and Vault's and AWS's clients
//! repeat it unasked. So it could apply after their call has succeeded, and undo what came next.
//!
//! A sequencer decides one write under each nonce. So before a name's next write, another that does nothing takes that nonce.
//! Another agent does not know the nonce. There the sequencer refuses the late write, as [overtaken](Error::is_overtaken).

use std::{
    collections::HashMap,
    sync::{Arc, Weak},
};

use kedge_client::{
    Action, Client, Code, Condition, Error, KeyChange, Reason, Revise, SharedNonce, Write, Written,
};
use kedge_core::audit::Verb;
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

#[derive(Clone)]
struct Open {
    nonce: SharedNonce,
    is_awaited: Weak<IsAwaited>,
    /// It stays in the write's app.
    sender: Client,
}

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
        match in_no_call(client).write(self.new_futile_write()).await {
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

    /// A role may only rotate, so for a key it rotates one beside it that does not exist, if there is room for that name.
    fn new_settling_write(&self) -> Write {
        let rotation = |name| {
            let missing = format!("{name}-{:032x}", rand::random::<u128>());
            Write::new(&missing, Action::Key(KeyChange::Rotate), Condition::Always)
        };
        match self {
            Self::Key(name) => Some(rotation(name)).filter(|it| it.check().is_ok()),
            Self::Secret(_) => None,
        }
        .unwrap_or_else(|| self.new_futile_write())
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
        let subjects = Verb::each(&write).map(|(verb, name)| match verb {
            Verb::Put | Verb::Delete => Subject::Secret(name.into()),
            Verb::Key(_) => Subject::Key(name.into()),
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
                let open = Open {
                    nonce: nonce.clone(),
                    is_awaited: weak.clone(),
                    sender: client.clone(),
                };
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
            if !written.as_ref().is_err_and(Error::is_overtaken) {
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
            let is_in_doubt = |it: &Open| {
                it.is_awaited.upgrade().is_none_or(|waits| !waits()) && it.is_in_app_of(client)
            };
            for Open { nonce, .. } in nonces.unwrap_or_default().into_iter().filter(is_in_doubt) {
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
            nonces.retain(|it| !Arc::ptr_eq(&it.nonce, nonce));
            doubts.extend((!nonces.is_empty()).then_some((subject, nonces)));
        }
    }
}

impl Open {
    /// † Each app has its own nonces, so a write of another app would leave this one free to apply.
    fn is_in_app_of(&self, client: &Client) -> bool {
        // One that has had no answer yet is tied to the present app.
        client.stays_app(client.app_changes());
        (self.sender.only_app().zip(client.only_app())).is_none_or(|(its, own)| its == own)
    }
}

/// Afterwards the write with this nonce has applied, or never will.
async fn settle(client: &Client, subject: &Subject, nonce: &SharedNonce) -> Result<(), Error> {
    let take = || async {
        let (client, write) = (in_no_call(client), subject.new_settling_write());
        client.write_under(write, Some(nonce.clone())).await
    };
    let is_taken =
        |it: &Error| matches!(it.code, Code::VersionMismatch | Code::IdempotencyKeyReused);
    let may_pass = |it: &Error| {
        matches!(
            it.code,
            Code::Unavailable | Code::Overloaded | Code::OutcomeUnknown
        ) && it.reason != Some(Reason::ClocksDisagree)
    };
    let taken = match take().await {
        // Any refusal by the sequencer takes the nonce, as one of its old date does. Only a second write tells that from a node's.
        Err(it) if !is_taken(&it) && !may_pass(&it) => take().await,
        taken => taken,
    };
    match taken {
        Err(it) if is_taken(&it) => Ok(()),
        Err(it) if it.code == Code::OutcomeUnknown => {
            let why =
                "an earlier write to this name may yet apply, so this one was not sent; try again";
            Err(Error::new(Code::Unavailable, why))
        }
        other => other.map(drop),
    }
}

/// A futile write must not pass for a repeat of the call that it serves, or it would get that call's answer.
fn in_no_call(client: &Client) -> Client {
    client.clone().for_call(rand::random())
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
