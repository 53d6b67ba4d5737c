//! Orders that create apps and set their limits.

use std::collections::BTreeMap;

use kedge_core::{
    clock::spell_seconds,
    ids::AppName,
    policy::{PolicyChange, Quota, Rates},
};

use super::{
    plan::{Planned, Planner, Step},
    signed::require,
};

/// Every node holds the whole view, and a snapshot is one message.
const MAX_APPS: usize = 100_000;

impl Planner<'_> {
    pub(super) fn create_apps(&mut self, apps: &[(AppName, Quota)]) -> Planned {
        let existing = &self.policy.apps;
        self.rests_on((), apps.iter().any(|it| !existing.contains_key(&it.0)));
        let (mut ids, mut new) = (BTreeMap::new(), BTreeMap::new());
        for (name, quota) in apps.iter().cloned() {
            if let Some(app) = existing.get(&name) {
                require(
                    !app.revoked,
                    format!("app {name} was revoked, and a name is never reused: choose another"),
                )?;
                require(
                    app.quota == quota,
                    format!("app {name} exists with another quota: set its quota instead"),
                )?;
                continue;
            }
            let id = name.id();
            let owner = ids
                .entry(id)
                .or_insert_with(|| existing.name_of(id).unwrap_or(&name).clone());
            require(
                *owner == name,
                format!("app {name} would share an id with {owner}: choose another name"),
            )?;
            new.insert(name, quota);
        }
        require(
            existing.len() + new.len() <= MAX_APPS,
            "a cluster has at most 100,000 apps",
        )?;

        let create = |(name, quota)| Step::Set(PolicyChange::App(name, quota));
        Ok(new.into_iter().map(create).collect())
    }

    pub(super) fn set_quota(&mut self, name: &AppName, new: Quota) -> Planned {
        let now = self.policy.apps.get(name).map(|it| it.quota);
        let lost = now.filter(|it| {
            it.secrets > new.secrets || it.bytes > new.bytes || it.versions > new.versions
        });
        self.about(format!("quota {name}"));
        self.replaces(now, new);
        self.takes_away(lost.map(|it| format!("its quota of {it}")));
        self.takes_away(now.into_iter().flat_map(|now| lost_safeguards(now, new)));
        require(!self.app(name)?.revoked, format!("app {name} is revoked"))?;
        Ok(vec![Step::Set(PolicyChange::App(name.clone(), new))])
    }

    pub(super) fn set_rates(&mut self, name: &AppName, new: Rates) -> Planned {
        self.about(format!("rates {name}"));
        self.replaces(self.policy.apps.get(name).map(|it| it.rates), new);
        self.app(name)?;
        Ok(vec![Step::Set(PolicyChange::Rates(name.clone(), new))])
    }
}

fn lost_safeguards(now: Quota, new: Quota) -> impl Iterator<Item = String> {
    let times = [
        (
            "least wait before a key is destroyed",
            now.min_destroy_wait_s.0,
            new.min_destroy_wait_s.0,
        ),
        (
            "time in which a delete can be undone",
            now.keep_deleted_s,
            new.keep_deleted_s,
        ),
    ];
    let shortened = times.into_iter().filter(|(_, now, new)| now > new);
    shortened.map(|(what, now, _)| format!("its {what}, of {}", spell_seconds(now)))
}
