//! Rotating the named keys whose period has passed. The sequencer asks for each itself, and decides it as it would a client's.

use std::{collections::BTreeMap, sync::Arc};

use hashbrown::HashMap;
use kedge_core::{
    generations::last_client_version,
    ids::{AppId, AppName, Hash},
    log::Key,
    named::{KeyChange, KeyState},
    policy::{Caller, Chain},
    write::{Action, Condition, Outcome, Write, WriteId},
};
use kedge_store::Queue;
use rand::CryptoRng;

use super::{Draft, Facts};
use crate::{HashedWrite, message::ClientWrite};

/// For each sweep, of which there are five to ten a second. Each rewrites a record of up to 40 KB.
const MAX_ROTATIONS: usize = 16;
const MAX_APPS: usize = 500;
const RETRY_AFTER_MS: u64 = 60_000;
/// A version that is dated further ahead was made under a wrong clock. Cluster time wobbles by less.
const AHEAD_MS: u64 = 60_000;
/// For the audit trail. No client's name has a space.
const INSTANCE: &str = "rotation schedule";

#[derive(Default)]
pub(super) struct Schedule {
    next_app: BTreeMap<Queue, AppId>,
    /// When each was refused, as for a full quota. They wait, so that the others get their turns.
    refused_ms: HashMap<Key, u64>,
}

impl Draft {
    pub fn rotate_due(&mut self, facts: &Facts<'_>, rng: &mut impl CryptoRng) {
        (self.schedule.refused_ms).retain(|_, at| at.abs_diff(facts.time_ms) < RETRY_AFTER_MS);
        self.rotate_queue((Queue::Rotations, facts.time_ms), facts, rng);
        // † Nobody knows such a version's age, and its date may be years away.
        self.rotate_queue((Queue::RotatedAhead, facts.time_ms + AHEAD_MS), facts, rng);
    }

    fn rotate_queue(
        &mut self,
        (queue, time_ms): (Queue, u64),
        facts: &Facts<'_>,
        rng: &mut impl CryptoRng,
    ) {
        let apps = self.apps_in_turn((queue, time_ms), facts);
        for &(app, name) in &apps {
            let share = MAX_ROTATIONS / apps.len();
            // Those that are under way stay due for a few sweeps.
            let limit = 8 * share + self.schedule.refused_ms.len();
            let mut due = facts.store.due(queue, app, time_ms, limit);
            due.retain(|key| {
                let is_under_way = self.is_reserved(key) || self.overlay.get(key.parts()).is_some();
                !is_under_way && !self.schedule.refused_ms.contains_key(key)
            });
            for key in due.iter().take(share) {
                self.take_scheduled(self.rotation_of(name, key, rng), facts);
            }
        }
    }

    pub(super) fn take_scheduled(&mut self, rotation: ClientWrite, facts: &Facts<'_>) {
        let key = Key::named(rotation.caller.app.id(), &rotation.hashed.write.name);
        match self.decide_scheduled(&key, &rotation, facts) {
            None => self.keep_scheduled(rotation),
            Some(Outcome::Added { version, .. }) => self.note_author(rotation, 0, version),
            Some(_) => _ = self.schedule.refused_ms.insert(key, facts.time_ms),
        }
    }

    /// Some of those that have a key to rotate.
    fn apps_in_turn<'a>(
        &mut self,
        (queue, time_ms): (Queue, u64),
        facts: &Facts<'a>,
    ) -> Vec<(AppId, &'a AppName)> {
        let next_app = self.schedule.next_app.entry(queue).or_default();
        let (due, next) = facts.store.apps_due(queue, time_ms, *next_app, MAX_APPS);
        let apps = &facts.policy.apps;
        let named = due
            .into_iter()
            .filter_map(|id| Some((id, apps.name_of(id)?)));
        let mut apps = Vec::from_iter(named.filter(|(_, name)| !apps[name].revoked));
        apps.sort_unstable();
        *next_app = apps.get(MAX_ROTATIONS).map_or(next, |(app, _)| *app);
        apps.truncate(MAX_ROTATIONS);
        apps
    }

    /// `None` if it waits for its reservation, or is no longer due.
    fn decide_scheduled(
        &mut self,
        key: &Key,
        rotation: &ClientWrite,
        facts: &Facts<'_>,
    ) -> Option<Outcome> {
        let app = (facts.policy.apps.get(&rotation.caller.app)).filter(|it| !it.revoked)?;
        let record = self.record(key, facts)?;
        let newest_s = record.revisions.last()?.created_s;
        let due_s = KeyState::of(&record).next_rotation_s(newest_s)?;
        let now = facts.now.filter(|it| {
            let is_misdated = it.latest_ms + AHEAD_MS < 1000 * u64::from(newest_s);
            !it.is_wide() && (is_misdated || it.earliest_ms >= 1000 * u64::from(due_s))
        })?;
        if self.header.version >= last_client_version(self.leap.start) {
            return Some(Outcome::OutOfVersions);
        }
        self.lifetimes.date(rotation, now)?;
        self.change_key((app.id, app.quota), KeyChange::Rotate, rotation, facts)
    }

    fn rotation_of(&self, app: &AppName, key: &Key, rng: &mut impl CryptoRng) -> ClientWrite {
        let caller = Caller {
            app: app.clone(),
            instance: INSTANCE.into(),
            may_write: false,
            role: None,
            ca: Hash::default(),
            expires_ms: u64::MAX,
            secret: None,
            chain: Chain::default(),
        };
        let write = Write::new(&key.name, Action::Key(KeyChange::Rotate), Condition::Always);
        // † The servers' clocks alone must drop no retired version.
        let clock_ms = self.lifetimes.told_ms(key.app);
        ClientWrite {
            caller: Arc::new(caller),
            id: WriteId::new(self.header.height, clock_ms, rng),
            hashed: Arc::new(HashedWrite::new(write, &self.digest_key)),
        }
    }
}
