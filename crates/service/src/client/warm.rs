//! [Fetching ahead](kedge_core::warm) what answering some clients will read.

use std::sync::atomic::Ordering::Relaxed;

use kedge_core::warm;

use super::Client;

impl Client {
    pub fn warm<'a>(clients: impl Iterator<Item = &'a Self> + Clone) {
        warm::each(clients.clone(), |it| {
            let counts = [&it.derived, &it.heard_ms].map(|it| it.load(Relaxed));
            (counts, it.format, &*it.lane, &*it.caller, &*it.allowance)
        });
        warm::each(clients.clone(), |it| it.allowance.is_locked());
        warm::callers(clients.map(|it| &*it.caller));
    }
}
