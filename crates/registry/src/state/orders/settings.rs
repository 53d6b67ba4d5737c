//! The order that changes many settings at once. Each is planned as its own order would be.

use std::collections::BTreeSet;

use kedge_core::{
    ids::{AppName, Hash},
    policy::{Policy, Quota},
    view::{Change, View},
};

use super::{
    plan::{Plan, Planned, Planner, Refusal, Step},
    roles::check_growth,
};
use crate::admin::{Action, Outlook, Setting, Settings};

impl Planner<'_> {
    pub(super) fn apply_policy(&mut self, settings: &Settings) -> Planned {
        let settings = settings.list()?;
        for setting in &settings {
            if let Setting::LeasedDerives(app, are_leased) = setting {
                let order = Action::LeaseDerives(app.clone(), *are_leased);
                // A replica of 0.6.0 can't decode the list, and both must log the same refusal.
                (order.check_format(self.view.format)).map_err(|why| match self.is_preview {
                    true => why,
                    false => Settings::UNREADABLE.into(),
                })?;
            }
        }
        let describe = |setting: &Setting| {
            if let Setting::Mappings(ca, new) = setting
                && let Some(changes) = self.changes_of_mappings(ca, new)
            {
                return format!("trust client CA {ca} {changes}");
            }
            setting.to_string()
        };
        self.plan.description = Some(Settings::describe(&settings, describe));
        let (mut new_apps, mut others) = (Vec::new(), Vec::new());
        for setting in &settings {
            if let Setting::NewApp(name, quota) = setting {
                new_apps.push((name.clone(), *quota));
            } else {
                others.push(setting);
            }
        }
        let is_any_made = (new_apps.iter()).any(|(name, _)| self.policy.apps.contains_key(name));
        let (mut changes, mut after) = (Vec::with_capacity(settings.len()), self.view.clone());
        let created = (self.create_apps(&new_apps)).map(|it| changes.extend(changes_in(it)));
        apply(&changes, &mut after);
        let applied = changes.len();
        let (changed, bases) = self.plan_each(&others, &after.policy, &mut changes);
        self.plan.outlook.basis = Outlook::on((is_any_made, bases), true).basis;

        // The log looks each up, and notes it.
        self.plan.topics.sort_unstable();

        created.and(changed)?;
        apply(&changes[applied..], &mut after);
        let apps = BTreeSet::from_iter(others.iter().filter_map(|it| it.app()));
        check_growth([&self.policy.apps, &after.policy.apps], apps)?;
        self.check_limits(&after.policy)?;
        Ok(set_all(changes, after))
    }

    pub(super) fn create_apps_together(&mut self, apps: &[(AppName, Quota)]) -> Planned {
        let changes = Vec::from_iter(changes_in(self.create_apps(apps)?));
        let mut after = self.view.clone();
        apply(&changes, &mut after);
        Ok(set_all(changes, after))
    }

    /// Adds to `changes`. Returns each one's basis, even if some are refused.
    fn plan_each(
        &mut self,
        settings: &[&Setting],
        policy: &Policy,
        changes: &mut Vec<Change>,
    ) -> (Result<(), Refusal>, Vec<Hash>) {
        let mut part = Planner {
            policy,
            plan: Plan::default(),
            ..*self
        };
        let (mut bases, mut refusal) = (Vec::with_capacity(settings.len()), None);
        for setting in settings {
            match part.plan_setting(setting) {
                Ok(steps) => changes.extend(changes_in(steps)),
                Err(why) => refusal = refusal.or(Some(why)),
            }
            let Plan { outlook, topic, .. } = &mut part.plan;
            bases.push(outlook.basis);
            self.plan.topics.extend(topic.take());
            self.plan.outlook.changes |= outlook.changes;
            self.takes_away(
                outlook
                    .takes_away
                    .drain(..)
                    .map(|lost| match setting.app() {
                        Some(app) => format!("in app {app}: {lost}"),
                        None => lost,
                    }),
            );
        }
        (refusal.map_or(Ok(()), Err), bases)
    }

    fn plan_setting(&mut self, setting: &Setting) -> Planned {
        match setting {
            Setting::NewApp(..) => unreachable!("new apps are planned together"),
            Setting::Quota(app, quota) => self.set_quota(app, *quota),
            Setting::Rates(app, rates) => self.set_rates(app, *rates),
            Setting::Role(app, name, role) => self.set_role(app, name, role.as_ref()),
            Setting::Share(owner, with, prefixes) => self.share(owner, with, prefixes),
            Setting::LeasedDecrypts(app, prefixes) => self.lease_decrypts(app, prefixes),
            Setting::LeasedDerives(app, are_leased) => self.lease_derives(app, *are_leased),
            Setting::Mappings(ca, mappings) => self.set_mappings(*ca, mappings),
        }
    }
}

fn set_all(changes: Vec<Change>, after: View) -> Vec<Step> {
    // Its parts keep their digests and sizes, so that a rehearsal makes those too.
    after.seal();
    after.policy.apps.rights_bytes();
    vec![Step::SetAll(changes, after.policy)]
}

fn changes_in(steps: Vec<Step>) -> impl Iterator<Item = Change> {
    steps.into_iter().map(|step| {
        let Step::Set(change) = step else {
            unreachable!("a setting's plan only sets")
        };
        Change::Policy(change)
    })
}

fn apply(changes: &[Change], view: &mut View) {
    changes.iter().for_each(|it| view.apply(it.clone()));
}
