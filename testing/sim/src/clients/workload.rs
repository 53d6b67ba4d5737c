//! The open-loop load: which requests the clients make, and how often.

use std::time::Duration;

use kedge_core::write::{Action, Condition, Part, Write};
use rand::{RngExt, seq::IteratorRandom};

use crate::{
    clients::operation::{CLIENTS, ClientEvent, Kind},
    oracle::history::marked_value,
    world::{Event, World},
};

/// Few, so that requests meet.
const HOT_NAMES: u32 = 3;
/// Enough for a copy in several pieces.
const COLD_NAMES: u32 = 150;

/// In seconds. The last outlasts any run.
const LIFETIMES: [u32; 4] = [1, 1, 4, 86_400];

#[derive(Debug, Clone, Copy)]
pub(crate) enum Load {
    /// Every kind of request, this far apart on average.
    Mixed(Duration),
    /// Harborline's writes: 1 KB each, under a new name.
    Puts(Duration),
}

impl World {
    pub fn set_load(&mut self, load: Option<Load>) {
        self.clients.load = load;
        if !std::mem::replace(&mut self.clients.is_ticking, true) {
            self.after(Duration::ZERO, Event::Client(ClientEvent::Tick));
        }
    }

    /// For the next operation that begins.
    pub fn put(&self, name: String, len: usize) -> Write {
        Write {
            name,
            action: Action::Put {
                value: marked_value(self.clients.operations.len(), len),
                ttl_seconds: None,
            },
            condition: Condition::Always,
            idempotency_key: None,
        }
    }

    pub(super) fn tick_load(&mut self) {
        let Some(load @ (Load::Mixed(gap) | Load::Puts(gap))) = self.clients.load else {
            self.clients.is_ticking = false;
            return;
        };
        let delay = self.up_to(2 * gap);
        self.after(delay, Event::Client(ClientEvent::Tick));
        let (client, name) = (self.rng.random_range(0..CLIENTS), self.any_name());
        self.renew_lease(client);
        let kind = match (load, self.rng.random_range(0..12)) {
            (Load::Puts(_), _) => {
                Kind::Write(self.put(format!("bulk/{}", self.clients.operations.len()), 1024))
            }
            (_, 0..2) => Kind::Derive(name),
            (_, 2..5) => Kind::Get(name),
            (_, 5) => Kind::List(if self.one_in(4) { "" } else { "hot/" }),
            (_, 6) => {
                let prefix = if client < 2 { "" } else { "hot/" };
                Kind::Watch(prefix, self.clients.all[client].watched)
            }
            (_, 7) if self.one_in(3) => return self.repeat_an_old_write(),
            _ if self.clients.has_batches && self.one_in(2) => Kind::Write(self.any_batch(client)),
            _ => Kind::Write(self.any_write(client, name)),
        };
        self.begin(client, kind, None);
    }

    /// Under its idempotency key, as a job that is run again would.
    fn repeat_an_old_write(&mut self) {
        let operations = self.clients.operations.iter().enumerate();
        let keyed = operations.filter(|(_, operation)| {
            matches!(&operation.kind, Kind::Write(write) if write.idempotency_key.is_some())
        });
        if let Some((number, _)) = keyed.choose(&mut self.rng) {
            self.attempt(number, None);
        }
    }

    fn any_name(&mut self) -> String {
        match self.one_in(3) {
            true => format!("cold/{}", self.rng.random_range(0..COLD_NAMES)),
            false => format!("hot/{}", self.rng.random_range(0..HOT_NAMES)),
        }
    }

    /// Its puts have no lifetimes, since a value's mark names only its operation.
    fn any_batch(&mut self, client: usize) -> Write {
        let names = std::collections::BTreeSet::from([(); 4].map(|()| self.any_name()));
        let writes = Vec::from_iter(names.into_iter().map(|it| self.any_write(client, it)));
        let part = |write: &Write| Part {
            value: write.action.value().cloned(),
            ..Part::delete(&write.name).only_if(write.condition)
        };
        Write {
            idempotency_key: writes[0].idempotency_key.clone(),
            ..Write::batch(writes.iter().map(part).collect())
        }
    }

    fn any_write(&mut self, client: usize, name: String) -> Write {
        let client = &self.clients.all[client];
        let (uses_library, app) = (client.uses_library, client.caller.app.id());
        let newest = self.oracle.history.newest_version(app, &name);
        let len = self.rng.random_range(0..1200);
        let mut write = self.put(name, len);
        match self.rng.random_range(0..8) {
            0..2 => write.action = Action::Delete,
            2 => write.condition = Condition::Absent,
            3 => write.condition = Condition::Version(newest),
            _ => {}
        }
        if let Action::Put { ttl_seconds, .. } = &mut write.action {
            *ttl_seconds = LIFETIMES.get(self.rng.random_range(0..12)).copied();
        }
        if !uses_library && self.one_in(2) {
            write.idempotency_key = Some(format!("key-{}", self.clients.operations.len()));
        }
        write
    }
}
