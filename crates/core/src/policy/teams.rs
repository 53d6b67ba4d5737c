//! One team's part of a CA's mappings, which all teams share in one ordered list.

use std::collections::BTreeSet;

use super::{
    Mappings, UriMapping,
    pattern::{covers, is_open},
};
use crate::ids::AppName;

impl Mappings {
    /// With `own` in place of the mappings to `apps`. Those of `own` with `{app}` must be in this list already.
    ///
    /// A new one takes the place of the team's mapping that it narrows, or else comes last. But it goes before any
    /// with `{app}` that would take its clients, unless that gives them to one of the `others`.
    /// Fails with the place in `own` of one that would take clients from another app, and with their mapping.
    pub fn with_team(
        &self,
        (apps, others): (&BTreeSet<&AppName>, &BTreeSet<&str>),
        own: &Self,
    ) -> Result<Self, (usize, UriMapping)> {
        let is_teams = |it: &UriMapping| it.app.as_ref().is_some_and(|it| apps.contains(it));
        let is_kept = |it: &UriMapping| !is_teams(it) && !own.contains(it);
        let (mut places, mut latest) = (vec![0; own.len()], self.len());
        for (index, mapping) in own.iter().enumerate().rev() {
            let near = self.overlapping(&mapping.pattern);
            let first = |is_it: &dyn Fn(&UriMapping) -> bool| {
                near.iter().copied().find(|&at| is_it(&self[at]))
            };
            let takes_clients = |theirs: &UriMapping| {
                let app = (theirs.app_segment()).and_then(|at| mapping.pattern.split('/').nth(at));
                let may_be_others = app.is_none_or(|it| is_open(it) || others.contains(it));
                !is_teams(theirs)
                    && !mapping.is_choice
                    && may_be_others
                    && mapping.overrides(theirs)
            };
            // † Or its clients would fall to a later mapping, which may be another app's.
            let is_narrowed = |old: &UriMapping| {
                is_teams(old)
                    && (mapping.is_choice || !old.is_choice)
                    && covers(&old.pattern, &mapping.pattern)
            };
            let same = first(&|it| is_narrowed(it) && it.pattern == mapping.pattern);
            let same = self.position(mapping).or(same);
            let old = same.or_else(|| first(&is_narrowed)).unwrap_or(self.len());
            let wide = first(&|it| it.app.is_none() && is_kept(it) && !takes_clients(it));
            latest = latest.min(same.or(wide).unwrap_or(old)).min(old);
            places[index] = latest;
            // † Whoever signs for one team's file does not expect it to move another's clients.
            let mut passed = near.iter().filter(|it| (latest..old).contains(it));
            if let Some(&at) = passed.find(|it| takes_clients(&self[**it])) {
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
        list(old)
            .with_team((&[&shop].into(), &["bill"].into()), &list(own))
            .ok()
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
            ("*/*=shop", "b/a=bill {app}/* */*=shop"),
            ("bill/a=shop", "b/a=bill {app}/* bill/a=shop"),
        ] {
            assert_eq!(as_shop(old, own), Some(list(expected)), "{own}");
        }
    }

    #[test]
    fn a_mapping_that_is_narrowed_keeps_its_place() {
        let narrowed = as_shop("*/deploy=shop ci/*=bill", "ci/deploy=shop");
        assert_eq!(narrowed, Some(list("ci/deploy=shop ci/*=bill")));
    }

    #[test]
    fn a_team_takes_no_client_from_another_teams_mapping() {
        assert_eq!(as_shop("s/a=shop b/a=bill", "*/*=shop s/a=shop"), None);
        assert_eq!(as_shop("{app}/x b/a=bill", "b/*=shop"), None);
        assert_eq!(as_shop("s/a=shop {app}/*", "bill/a=shop s/a=shop"), None);
        assert!(as_shop("*/a=shop b/*=bill", "*/a=shop").is_some());
    }
}
