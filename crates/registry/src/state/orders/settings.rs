//! The order that changes many settings at once. Each is planned as its own order would be.

use std::collections::BTreeSet;

use kedge_core::{ids::Hash, policy::Policy};

use super::{
    plan::{Plan, Planned, Planner, Step},
    roles::check_growth,
};
use crate::admin::{Outlook, Setting, Settings};

impl Planner<'_> {
    pub(super) fn apply_policy(&mut self, settings: &Settings) -> Planned {
        let settings = settings.list()?;
        let (mut new_apps, mut others) = (Vec::new(), Vec::new());
        for setting in &settings {
            if let Setting::NewApp(name, quota) = setting {
                new_apps.push((name.clone(), *quota));
            } else {
                others.push(setting);
            }
        }
        let is_any_made = (new_apps.iter()).any(|(name, _)| self.policy.apps.contains_key(name));
        let (created, mut after) = (self.create_apps(&new_apps), self.policy.clone());
        apply(created.iter().flatten(), &mut after);
        let (changed, bases) = self.plan_each(&others, &after);
        self.plan.outlook.basis = Outlook::on((is_any_made, bases), true).basis;

        let (mut steps, changed) = (created?, changed?);
        apply(&changed, &mut after);
        let apps = BTreeSet::from_iter(others.iter().filter_map(|it| it.app()));
        check_growth([&self.policy.apps, &after.apps], apps)?;
        steps.extend(changed);
        Ok(steps)
    }

    /// With each one's basis, even if some are refused.
    fn plan_each(&mut self, settings: &[&Setting], policy: &Policy) -> (Planned, Vec<Hash>) {
        let mut part = Planner {
            policy,
            plan: Plan::default(),
            ..*self
        };
        let (mut steps, mut bases, mut refusal) = (Vec::new(), Vec::new(), None);
        for setting in settings {
            match part.plan_setting(setting) {
                Ok(more) => steps.extend(more),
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
        (refusal.map_or(Ok(steps), Err), bases)
    }

    fn plan_setting(&mut self, setting: &Setting) -> Planned {
        match setting {
            Setting::NewApp(..) => unreachable!("new apps are planned together"),
            Setting::Quota(app, quota) => self.set_quota(app, *quota),
            Setting::Rates(app, rates) => self.set_rates(app, *rates),
            Setting::Role(app, name, role) => self.set_role(app, name, role.as_ref()),
            Setting::Share(owner, with, prefixes) => self.share(owner, with, prefixes),
            Setting::LeasedDecrypts(app, prefixes) => self.lease_decrypts(app, prefixes),
            Setting::Mappings(ca, mappings) => self.set_mappings(*ca, mappings),
        }
    }
}

fn apply<'a>(steps: impl IntoIterator<Item = &'a Step>, policy: &mut Policy) {
    for step in steps {
        if let Step::Set(change) = step {
            policy.apply(change.clone());
        }
    }
}
