//! Keeps a call's repeats in the app of its first attempt, although its caller names none.

mod id;
mod notes;

use std::{collections::HashMap, time::Duration};

use kedge_client::{Client, Code, Error, surroundings::uptime};
use kedge_core::limits::IDEMPOTENCY_WINDOW;
use parking_lot::Mutex;

pub(crate) use self::id::{CallId, invocation};
pub use self::notes::CallsFile;
use self::notes::{CALLS, Note, Notes};

/// Vault's library waits a minute for an answer, and then a few seconds more. After this one refusal frees the path.
const UNNAMED_WINDOW: Duration = Duration::from_secs(120);

pub(crate) struct Repeats {
    /// The newer calls that have written, and the older ones.
    calls: Mutex<[HashMap<CallId, Call>; 2]>,
    notes: Option<Notes>,
}

struct Call {
    /// It stays in one app.
    client: Client,
    /// Its writes whose requests have not ended.
    open: usize,
    /// The uptime from which it counts.
    at: Duration,
    /// When a caller was last left without its outcome.
    doubted_at: Option<Duration>,
}

impl Repeats {
    /// With the calls that an earlier agent has noted in `file`.
    pub fn new(client: &Client, file: Option<CallsFile>) -> Self {
        let noted = Vec::from_iter(file.iter().flat_map(CallsFile::read));
        let notes = file.map(|it| Notes::at(it, &noted));
        let older = noted.into_iter().filter_map(|Note { id, app, at }| {
            let (client, open, at) = (client.for_one_app(Some(&app)), 0, at?);
            Some((
                id,
                Call {
                    client,
                    open,
                    at,
                    doubted_at: Some(at),
                },
            ))
        });
        Self {
            calls: [HashMap::new(), older.collect()].into(),
            notes,
        }
    }

    /// At a stop, since the file may have been removed a moment ago.
    pub async fn hand_on(&self) {
        if let Some(notes) = &self.notes {
            notes.add(None).await;
        }
    }

    /// The client of an earlier attempt.
    pub fn first(&self, id: CallId) -> Option<Client> {
        let mut all = self.calls.lock();
        let calls = all.iter_mut().find(|it| it.contains_key(&id))?;
        let (client, age) = (
            calls[&id].client.clone(),
            uptime().saturating_sub(calls[&id].at),
        );
        if age >= IDEMPOTENCY_WINDOW
            || !id.is_named && age >= UNNAMED_WINDOW && !is_current(&client)
        {
            calls.remove(&id);
        }
        (age < IDEMPOTENCY_WINDOW).then_some(client)
    }

    /// `is_tied` if its caller names the app, so that the next agent need not know it.
    pub async fn begin_write(
        &self,
        id: CallId,
        client: &Client,
        is_tied: bool,
    ) -> Result<(), Error> {
        // A new agent learns its app only from an answer.
        if !is_tied && client.app_changes() == 0 {
            client.status().await?;
        }
        let (at, is_current) = (uptime(), is_current(client));
        {
            let [newer, older] = &mut *self.calls.lock();
            let earlier = newer.remove(&id).or_else(|| older.remove(&id));
            let (client, open) = (client.clone(), 0);
            let mut call = earlier.unwrap_or(Call {
                client,
                open,
                at,
                doubted_at: None,
            });
            call.open += 1;
            call.at = if is_current { at } else { call.at };
            if newer.len() >= CALLS {
                *older = std::mem::take(newer);
            }
            newer.insert(id, call);
        }
        if is_current
            && !is_tied
            && let Some(noted) = self.note(id, client, Some(at))
            && !noted.await
        {
            // † Or its repeat could enter the app of the next agent in this place.
            self.end(id, 1, true).await;
            let why = "this agent can't note the call in its --calls-file, so it sent nothing; its log says why";
            return Err(Error::new(Code::Unavailable, why));
        }
        Ok(())
    }

    /// After the answer to a request that has begun so many writes.
    pub async fn end(&self, id: CallId, writes: usize, knows_outcome: bool) {
        let mut noted = None;
        // That answer can still be lost, but only a name tells a repeat from a new call.
        for calls in (self.calls.lock().iter_mut()).filter(|_| !id.is_named && writes > 0) {
            let Some(call) = calls.get_mut(&id) else {
                continue;
            };
            call.open = call.open.saturating_sub(writes);
            call.doubted_at = (!knows_outcome).then(uptime).or(call.doubted_at);
            if call.open == 0 {
                noted = self.note(id, &call.client, call.doubted_at);
                match call.doubted_at {
                    Some(at) => call.at = at,
                    None => drop(calls.remove(&id)),
                }
            }
        }
        if let Some(noted) = noted {
            noted.await;
        }
    }

    fn note(
        &self,
        id: CallId,
        client: &Client,
        at: Option<Duration>,
    ) -> Option<impl Future<Output = bool> + use<>> {
        let app = client.only_app()?.into();
        Some(self.notes.as_ref()?.add(Some(Note { id, app, at })))
    }
}

/// Whether this clone's app is the agent's. One that had none gets that.
fn is_current(client: &Client) -> bool {
    client.stays_app(client.app_changes())
}
