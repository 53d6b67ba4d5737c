//! Keeps a call's repeats in the app of its first attempt, although its caller names none.

use std::{collections::HashMap, time::Duration};

use hyper::{Method, http::request::Parts};
use kedge_client::{Client, surroundings::uptime};
use kedge_core::{ids::Hash, limits::IDEMPOTENCY_WINDOW};
use parking_lot::Mutex;

/// Vault's library waits a minute for an answer, and then a few seconds more.
const UNNAMED_WINDOW: Duration = Duration::from_secs(120);
/// It remembers at least so many calls, and at most twice as many.
const CALLS: usize = 16_384;

/// The same for each attempt at a call.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct CallId {
    hash: [u8; 16],
    /// Otherwise it is that of any call with the same method and path.
    is_named: bool,
}

impl CallId {
    pub fn of(head: &Parts) -> Option<Self> {
        if matches!(head.method, Method::GET | Method::HEAD) {
            return None;
        }
        let header = |name| head.headers.get(name).map(|it| it.as_bytes());
        let name = header("idempotency-key").or(header("amz-sdk-invocation-id"));
        let request = (
            head.method.as_str(),
            head.uri.path(),
            header("x-amz-target"),
        );
        Some(Self {
            hash: Hash::of("kedge call", &(name, request)).truncated(),
            is_named: name.is_some(),
        })
    }
}

/// The newer calls that have written, and the older ones.
#[derive(Default)]
pub(crate) struct Repeats(Mutex<[HashMap<CallId, Call>; 2]>);

struct Call {
    /// It stays in one app.
    client: Client,
    /// Its writes whose outcomes the caller may lack.
    open: usize,
    ends: Duration,
}

impl Repeats {
    /// The client of an earlier attempt.
    pub fn first(&self, id: CallId) -> Option<Client> {
        let all = self.0.lock();
        let call = all.iter().find_map(|it| it.get(&id))?;
        (uptime() < call.ends).then(|| call.client.clone())
    }

    pub fn begin_write(&self, id: CallId, client: &Client) {
        let (now, [newer, older]) = (uptime(), &mut *self.0.lock());
        let earlier = newer.remove(&id).or_else(|| older.remove(&id));
        let mut call = earlier.filter(|it| now < it.ends).unwrap_or_else(|| Call {
            client: client.clone(),
            open: 0,
            ends: now
                + if id.is_named {
                    IDEMPOTENCY_WINDOW
                } else {
                    UNNAMED_WINDOW
                },
        });
        call.open += 1;
        if newer.len() >= CALLS {
            *older = std::mem::take(newer);
        }
        newer.insert(id, call);
    }

    /// Its caller is about to hear what became of it.
    pub fn end_write(&self, id: CallId) {
        // That answer can still be lost, but only a name tells a repeat from a new call.
        for calls in self.0.lock().iter_mut().filter(|_| !id.is_named) {
            match calls.get_mut(&id) {
                Some(call) if call.open > 1 => call.open -= 1,
                _ => drop(calls.remove(&id)),
            }
        }
    }
}
