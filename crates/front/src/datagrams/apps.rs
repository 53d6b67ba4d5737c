//! Sieves for single apps. One that makes most of a node's load has its queue in its own line, and not in
//! the kernel, so only its own sessions are ignored.

use std::time::Duration;

use kedge_core::{
    frames::datagram::sieve::{QUEUE, Sieve},
    ids::AppName,
};
use kedge_service::Client;
use rustc_hash::FxHashMap;

/// Holds only the apps that are behind, and so is nearly always empty.
#[derive(Default)]
pub struct Apps(FxHashMap<AppName, (Sieve, Duration)>);

/// An app that has sent nothing for this long starts afresh.
const MEMORY: Duration = Duration::from_millis(500);

impl Apps {
    /// `all` is the thread's own sieve. With its ranks, the same sessions pass both.
    pub fn passes(&mut self, client: &Client, datagram: &[u8], all: &Sieve, now: Duration) -> bool {
        let (app, waited) = (&client.caller.app, client.line_wait());
        if waited > QUEUE && !self.0.contains_key(app) {
            self.0.insert(app.clone(), (Sieve::new(all.key), now));
        }
        self.0.get_mut(app).is_none_or(|(sieve, needed)| {
            sieve.note(now, waited, QUEUE);
            if waited > QUEUE || !sieve.is_open() {
                *needed = now;
            }
            sieve.passes(datagram)
        })
    }

    /// The sieves that keep some out.
    pub fn narrowed(&mut self, now: Duration) -> impl Iterator<Item = &Sieve> + Clone {
        self.0.retain(|_, (_, needed)| now < *needed + MEMORY);
        self.0.values().map(|it| &it.0).filter(|it| !it.is_open())
    }
}
