//! Each app's last client from before release 0.6.0 that this process has heard.

use std::{collections::BTreeMap, sync::Arc};

use kedge_core::{format::Format, ids::AppName, policy::Caller, usage::OldClient};
use parking_lot::Mutex;
use tokio::time::Instant;

#[derive(Default)]
pub struct OldClients(Mutex<BTreeMap<AppName, Heard>>);

struct Heard {
    caller: Arc<Caller>,
    format: Format,
    at: Instant,
}

impl OldClients {
    pub(crate) fn note(&self, caller: &Arc<Caller>, format: Format) {
        let (caller, at) = (caller.clone(), Instant::now());
        let mut apps = self.0.lock();
        apps.insert(caller.app.clone(), Heard { caller, format, at });
    }

    pub fn list(&self) -> Vec<OldClient> {
        let describe = |it: &Heard| OldClient {
            app: it.caller.app.clone(),
            instance: it.caller.instance.to_string(),
            format: it.format,
            silence: it.at.elapsed(),
        };
        self.0.lock().values().map(describe).collect()
    }
}
