//! One team's part of a CA's mappings, which all teams share in one ordered list.

use std::collections::BTreeSet;

use super::{Mappings, UriMapping};
use crate::ids::AppName;

impl Mappings {
    /// With `own` in place of the mappings to `apps`, and of those with `{app}` whose pattern it repeats.
    ///
    /// Each of `own` that is new comes last, or else just before the first with `{app}` that could take its clients.
    /// Fails with the place in `own` of one that would take clients from another app's mapping, and with that mapping.
    pub fn with_team(
        &self,
        apps: &BTreeSet<&AppName>,
        own: &Self,
    ) -> Result<Self, (usize, UriMapping)> {
        let is_kept = |it: &UriMapping| match &it.app {
            Some(app) => !apps.contains(app),
            None => own
                .with_pattern(&it.pattern)
                .iter()
                .all(|&at| own[at as usize].app.is_some()),
        };
        let (mut places, mut latest) = (vec![0; own.len()], self.len());
        for (index, mapping) in own.iter().enumerate().rev() {
            let (old, near) = (self.position(mapping), self.overlapping(&mapping.pattern));
            let is_wide = |at: &&usize| {
                self[**at].app.is_none()
                    && (is_kept(&self[**at]) || self[**at].pattern == mapping.pattern)
            };
            latest = latest.min(old.or(near.iter().find(is_wide).copied()).unwrap_or(latest));
            places[index] = latest;
            let mut passed = near
                .iter()
                .filter(|it| (latest..old.unwrap_or(self.len())).contains(it));
            // Whoever signs for one team's file does not expect it to move another's clients.
            if let Some(&at) = passed.find(|it| {
                self[**it].app.is_some() && is_kept(&self[**it]) && mapping.overrides(&self[**it])
            }) {
                return Err((index, self[at].clone()));
            }
        }
        let kept = self.iter().enumerate().filter(|it| is_kept(it.1));
        let mut all = Vec::from_iter(places.into_iter().zip(own.iter()).chain(kept));
        all.sort_by_key(|it| it.0);
        Ok(all.into_iter().map(|it| it.1.clone()).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each is `PATTERN=APP`, or a pattern with `{app}`.
    fn list(text: &str) -> Mappings {
        let mapping = |text: &str| {
            let (pattern, app) = text.split_once('=').unwrap_or((text, ""));
            UriMapping {
                is_choice: false,
                pattern: pattern.into(),
                app: app.parse().ok(),
                may_write: false,
                role: None,
            }
        };
        text.split_whitespace().map(mapping).collect()
    }

    fn as_shop(old: &str, own: &str) -> Option<Mappings> {
        let shop = "shop".parse().unwrap();
        list(old).with_team(&[&shop].into(), &list(own)).ok()
    }

    #[test]
    fn a_teams_list_replaces_its_own_mappings_and_leaves_the_others_in_order() {
        let old = "s/a=shop b/a=bill s/b=shop {app}/*";
        for (own, expected) in [
            ("s/a=shop s/b=shop", old),
            ("", "b/a=bill {app}/*"),
            ("s/b=shop s/a=shop", "s/b=shop s/a=shop b/a=bill {app}/*"),
            ("s/a=shop s/c=shop", "s/a=shop b/a=bill s/c=shop {app}/*"),
            ("x/y/z=shop", "b/a=bill {app}/* x/y/z=shop"),
            ("s/a=shop {app}/*", "s/a=shop b/a=bill {app}/*"),
            ("*/*=shop", "b/a=bill */*=shop {app}/*"),
        ] {
            assert_eq!(as_shop(old, own), Some(list(expected)), "{own}");
        }
    }

    #[test]
    fn a_team_takes_no_client_from_another_teams_mapping() {
        assert_eq!(as_shop("s/a=shop b/a=bill", "*/*=shop s/a=shop"), None);
        assert_eq!(as_shop("{app}/x b/a=bill", "b/*=shop"), None);
        assert!(as_shop("*/a=shop b/*=bill", "*/a=shop").is_some());
    }
}
