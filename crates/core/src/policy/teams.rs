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
    /// Fails with the place in `own` of one that would take clients from another app, or that is only repeated and
    /// would have to move, and with the mapping that it would pass.
    pub fn with_team(
        &self,
        (apps, others): (&BTreeSet<&AppName>, &BTreeSet<&str>),
        own: &Self,
    ) -> Result<Self, (usize, UriMapping)> {
        let is_teams = |it: &UriMapping| it.app.as_ref().is_some_and(|it| apps.contains(it));
        let is_left_out = |it: &UriMapping| !is_teams(it) && !own.contains(it);
        let (mut places, mut latest) = (vec![None; own.len()], self.len());
        for (index, mapping) in own.iter().enumerate().rev() {
            // † It is every app's, so it stays where it is. The team's earlier ones come before it.
            if let Some(place) = self.position(mapping).filter(|_| !is_teams(mapping)) {
                let mut later = own.overriding(mapping).filter(|it| it.0 > index);
                let place_of = |at: usize| places[at].or_else(|| self.position(&own[at]));
                if let Some((_, passed)) = later.find(|it| place_of(it.0) <= Some(place)) {
                    return Err((index, passed.clone()));
                }
                latest = latest.min(place);
                continue;
            }
            let near = self.overlapping(&mapping.pattern);
            let first = |is_it: &dyn Fn(&UriMapping) -> bool| {
                near.iter().copied().find(|&at| is_it(&self[at]))
            };
            let takes_clients =
                |theirs: &UriMapping| !is_teams(theirs) && mapping.may_take_from(theirs, others);
            // † Or its clients would fall to a later mapping, which may be another app's.
            let is_narrowed = |old: &UriMapping| {
                is_teams(old)
                    && (mapping.is_choice || !old.is_choice)
                    && covers(&old.pattern, &mapping.pattern)
            };
            let same = first(&|it| is_narrowed(it) && it.pattern == mapping.pattern);
            let same = self.position(mapping).or(same);
            let old = same.or_else(|| first(&is_narrowed)).unwrap_or(self.len());
            let wide = first(&|it| it.app.is_none() && is_left_out(it) && !takes_clients(it));
            latest = latest.min(same.or(wide).unwrap_or(old)).min(old);
            places[index] = Some(latest);
            // † Whoever signs for one team's file does not expect it to move another's clients.
            let mut passed = near.iter().filter(|it| (latest..old).contains(it));
            if let Some(&at) = passed.find(|it| takes_clients(&self[**it])) {
                return Err((index, self[at].clone()));
            }
        }
        let placed = places.into_iter().zip(own.iter());
        let placed = placed.filter_map(|(place, mapping)| Some((place?, mapping)));
        let kept = self.iter().enumerate().filter(|it| !is_teams(it.1));
        let mut all = Vec::from_iter(placed.chain(kept));
        all.sort_by_key(|it| it.0);
        Ok(all.into_iter().map(|it| it.1.clone()).collect())
    }

    /// Each that `old` did not have before a mapping with `{app}`, with the other app that its pattern spells there.
    /// If that app exists, this takes its clients.
    pub fn apps_passed_over(&self, old: &Self) -> BTreeSet<(AppName, usize)> {
        let mut passed = BTreeSet::new();
        for (place, wide) in self.iter().enumerate() {
            let was_at = old.position(wide);
            let is_newly_first = |at: usize| {
                at < place && old.position(&self[at]).is_none_or(|it| Some(it) >= was_at)
            };
            passed.extend(self.apps_taken_from(wide).filter(|it| is_newly_first(it.1)));
        }
        passed
    }

    /// Likewise for an intermediate CA's list, all of which comes before its root's.
    pub fn apps_passed_over_in(&self, roots: &Self, old: &Self) -> BTreeSet<(AppName, usize)> {
        let taken = roots.iter().flat_map(|wide| self.apps_taken_from(wide));
        taken.filter(|it| !old.contains(&self[it.1])).collect()
    }

    /// Each that gives another app than `wide` would by its `{app}`, with the one that `wide` would give.
    fn apps_taken_from(&self, wide: &UriMapping) -> impl Iterator<Item = (AppName, usize)> {
        wide.app_segment().into_iter().flat_map(move |_| {
            (self.overriding(wide)).filter_map(move |(at, it)| Some((it.app_taken_from(wide)?, at)))
        })
    }

    /// The apps whose clients `first` takes by coming before those with `{app}` from this place on.
    pub fn apps_taken_by(&self, first: &UriMapping, from: usize) -> impl Iterator<Item = AppName> {
        let later = self.overlapping(&first.pattern).into_iter();
        (later.filter(move |at| *at >= from)).filter_map(|at| first.app_taken_from(&self[at]))
    }
}

impl UriMapping {
    /// The app that its pattern spells where `wide` has `{app}`, unless it gives that one too.
    fn app_taken_from(&self, wide: &Self) -> Option<AppName> {
        let spelt = self.pattern.split('/').nth(wide.app_segment()?)?;
        let app: AppName = spelt.parse().ok()?;
        (!self.is_choice && self.app.as_ref() != Some(&app)).then_some(app)
    }

    /// Whether, by coming first, it could take a client from `theirs`. Of one with `{app}`, only the `others`' count.
    pub fn may_take_from(&self, theirs: &Self, others: &BTreeSet<&str>) -> bool {
        let app = (theirs.app_segment()).and_then(|at| self.pattern.split('/').nth(at));
        let may_be_others = app.is_none_or(|it| is_open(it) || others.contains(it));
        !self.is_choice && may_be_others && self.overrides(theirs)
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*, sample::select};

    use super::*;

    /// Each is `PATTERN=APP`, or a pattern with `{app}`. A choice begins with `?`.
    fn list(text: &str) -> Mappings {
        let mapping = |text: &str| {
            let (pattern, app) = text.split_once('=').unwrap_or((text, ""));
            UriMapping {
                is_choice: pattern.starts_with('?'),
                pattern: pattern.trim_start_matches('?').into(),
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

    #[test]
    fn a_mapping_that_is_only_repeated_never_moves() {
        let old = "shop/a=shop bill/b=bill ?{app}/*";
        assert_eq!(as_shop(old, "?{app}/* shop/a=shop"), None);
        assert_eq!(as_shop(old, "shop/a=shop ?{app}/*"), Some(list(old)));
        let old = "x/y/z=shop bill/b=bill ?{app}/*";
        assert_eq!(as_shop(old, "?{app}/* x/y/z=shop"), Some(list(old)));
        assert_eq!(as_shop("?{app}/a ?*/{app}", "?*/{app} ?{app}/a"), None);
    }

    #[test]
    fn only_a_mapping_that_is_newly_first_passes_an_app_over() {
        let passed = |old, new| {
            let passed = list(new).apps_passed_over(&list(old));
            Vec::from_iter(passed.iter().map(|it| it.0.to_string())).join(" ")
        };
        let first = "bill/a=shop shop/a=shop ?ops/a=shop */b=shop {app}/* web/a=shop";
        assert_eq!(passed("{app}/*", first), "bill");
        assert_eq!(passed("{app}/* bill/a=shop", first), "bill");
        assert_eq!(passed(first, first), "");
    }

    fn mappings(apps: &'static [&str]) -> impl Strategy<Value = Vec<String>> {
        let segment = || select(&["shop", "bill", "x", "*"][..]);
        let parts = (select(&["", "", "?"][..]), segment(), segment());
        let mapping = (parts, select(apps)).prop_map(|((choice, one, two), app)| match app {
            "first" => format!("{choice}{{app}}/{two}"),
            "second" => format!("{choice}{one}/{{app}}"),
            app => format!("{choice}{one}/{two}={app}"),
        });
        vec(mapping, 0..6)
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(5000))]

        #[test]
        fn no_teams_list_changes_what_decides_for_another_apps_client(
            (old, own) in (mappings(&["shop", "bill", "first", "second"]), mappings(&["shop"]))
                .prop_flat_map(|(old, new)| {
                    let repeated = old.iter().filter(|it| !it.ends_with("=bill")).cloned();
                    let own = Just(Vec::from_iter(repeated.chain(new))).prop_shuffle();
                    (Just(old), own)
                }),
            count in 0..8usize,
        ) {
            let (old, own) = (old.join(" "), own[..count.min(own.len())].join(" "));
            let (bill, segments) = ("bill".parse().unwrap(), ["shop", "bill", "x", "y"]);
            let Some(new) = as_shop(&old, &own) else { return Ok(()) };
            let old = list(&old);
            for uri in segments.iter().flat_map(|one| segments.map(|it| format!("{one}/{it}"))) {
                for named in [None, Some(&bill)] {
                    let [before, after] = [&old, &new].map(|it| it.deciding(&uri, named).map(|at| &it[at]));
                    if before.is_some_and(|it| it.app_of(&uri).as_ref() == Some(&bill)) {
                        prop_assert_eq!(before, after, "{} with {}", uri, own);
                    }
                }
            }
        }
    }
}
