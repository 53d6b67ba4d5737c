//! The settings that would make the cluster as a policy file says.
//!
//! Only what differs is checked, so that an export is accepted whatever an earlier release has allowed.

use std::collections::BTreeSet;

use kedge_core::{
    clock::{parse_seconds, spell_seconds},
    ids::AppName,
    policy::{App, Grant, LeastWait, Mappings, Quota, Rates, Right, Role, UriScheme},
    revise::{KEPT_BY_PUT, MAX_KEPT},
    view::View,
};
use kedge_import::policy::{AppEntry, CaEntry, Mistake, PolicyFile, Rate, Texts};
use kedge_registry::admin::{Action, Setting, Settings};
use serde_json::json;
use toml::Spanned;

use super::team::Team;
use crate::{
    exit,
    operator::{
        ca,
        naming::{check_in_list, parse_mapping},
        roles::{parse_name_prefix, parse_prefix},
    },
    report::{Report, count, examples, one_line},
};

#[derive(Default)]
pub struct Difference {
    /// New apps come first.
    pub settings: Vec<Setting>,
    /// Where the file has each of them.
    places: Vec<usize>,
    takes_away: Vec<String>,
    left_out: Vec<String>,
    /// Those that a team's file leaves out.
    other_mappings: Vec<String>,
    /// Those of the file's apps.
    revoked: Vec<String>,
}

impl Difference {
    pub fn between(view: &View, file: &PolicyFile) -> Result<Self, Mistake> {
        let (mut difference, policy) = (Self::default(), &view.policy);
        for (name, entry) in &file.apps {
            if !policy.apps.contains_key(name.get_ref()) {
                difference.add(
                    name,
                    Setting::NewApp(name.get_ref().clone(), quota(name, entry, None)?),
                );
            }
        }
        for (name, entry) in &file.apps {
            let now = policy.apps.get(name.get_ref());
            difference.compare_limits(name, entry, now)?;
            difference.compare_roles(name, entry, now)?;
            difference.compare_prefixes(name, entry, now)?;
            difference.compare_leases(name, entry, now)?;
        }
        let listed = BTreeSet::from_iter(file.apps.keys().map(Spanned::get_ref));
        for (name, app) in policy.apps.iter() {
            match (listed.contains(name), app.revoked) {
                (true, true) => difference.revoked.push(name.to_string()),
                (false, false) => difference.left_out.push(name.to_string()),
                _ => {}
            }
        }
        let team = Team::of(listed, policy);
        team.iter().try_for_each(|it| it.check_new_apps(file))?;
        for (id, entry) in &file.cas {
            difference.compare_mappings(id, entry, team.as_ref(), view)?;
        }
        difference.judge(view)?;
        Ok(difference)
    }

    pub fn report(&self) -> Report {
        let changes = Vec::from_iter(self.settings.iter().map(Setting::to_string));
        let section = |title: &str, lines: &[String], list: fn(&[String]) -> String| match lines {
            [] => String::new(),
            lines => format!("{title}{}\n", list(lines)),
        };
        let all = |lines: &[String]| {
            lines
                .iter()
                .map(|it| format!("\n  {}", one_line(it)))
                .collect()
        };
        let (total, exit) = match changes.len() {
            0 => ("Nothing to change.\n".into(), 0),
            changes => (
                format!("{} in all.\n", count(changes, "change")),
                exit::CONFLICT,
            ),
        };
        let sections = [
            section("Applying this file would:", &changes, all),
            section("It would take away:", &self.takes_away, all),
            section(
                "These apps are not in the file, and stay as they are:",
                &self.left_out,
                examples,
            ),
            section(
                "These mappings are not the file's own, and stay as they are:",
                &self.other_mappings,
                examples,
            ),
            section(
                "These apps are revoked, and stay so:",
                &self.revoked,
                examples,
            ),
            total,
        ];
        let json = json!({
            "changes": changes, "takes_away": self.takes_away,
            "left_out": self.left_out, "revoked": self.revoked,
            "other_mappings": self.other_mappings,
        });
        let text = sections.concat();
        Report { text, json, exit }
    }

    fn add<T>(&mut self, place: &Spanned<T>, setting: Setting) {
        self.settings.push(setting);
        self.places.push(place.span().start);
    }

    /// By the registry's own rules. A refusal is laid to the setting with which it begins.
    fn judge(&mut self, view: &View) -> Result<(), Mistake> {
        let of_first = |count: usize| {
            Action::ApplyPolicy(Settings::new(&self.settings[..count])).outlook(view)
        };
        let whole = of_first(self.settings.len());
        let Some(why) = whole.refusal else {
            self.takes_away = whole.takes_away;
            return Ok(());
        };
        let counts = Vec::from_iter(1..self.settings.len());
        let taken = counts.partition_point(|count| of_first(*count).refusal.is_none());
        Err(Mistake {
            at: self.places[taken],
            why: of_first(taken + 1).refusal.unwrap_or(why),
        })
    }

    fn compare_limits(
        &mut self,
        name: &Spanned<AppName>,
        entry: &AppEntry,
        now: Option<&App>,
    ) -> Result<(), Mistake> {
        let quota = quota(name, entry, now)?;
        if now.is_some_and(|it| it.quota != quota) {
            self.add(name, Setting::Quota(name.get_ref().clone(), quota));
        }
        let rate = |of| entry.rates.get(&of).map(|it| it.get());
        let rates = Rates {
            derives: rate(Rate::Derives),
            reads: rate(Rate::Reads),
            writes: rate(Rate::Writes),
        };
        if rates != now.map(|it| it.rates).unwrap_or_default() {
            self.add(name, Setting::Rates(name.get_ref().clone(), rates));
        }
        Ok(())
    }

    fn compare_roles(
        &mut self,
        app: &Spanned<AppName>,
        entry: &AppEntry,
        now: Option<&App>,
    ) -> Result<(), Mistake> {
        let setting =
            |name: &AppName, role| Setting::Role(app.get_ref().clone(), name.clone(), role);
        let mut unlisted = now.map(|it| it.roles.clone()).unwrap_or_default();
        for (name, given) in &entry.roles {
            let grants = BTreeSet::from_iter(given.iter().flat_map(|(&right, prefixes)| {
                set_of(prefixes)
                    .into_iter()
                    .map(move |prefix| Grant { right, prefix })
            }));
            let old = unlisted.remove(name.get_ref());
            if old.is_some_and(|it| BTreeSet::from_iter(it.0.iter().cloned()) == grants) {
                continue;
            }
            for (right, prefixes) in given {
                match right {
                    Right::Derive => parse_each(prefixes, parse_prefix)?,
                    _ => parse_each(prefixes, parse_name_prefix)?,
                };
            }
            self.add(
                name,
                setting(name.get_ref(), Some(Role(grants.into_iter().collect()))),
            );
        }
        unlisted
            .keys()
            .for_each(|name| self.add(app, setting(name, None)));
        Ok(())
    }

    /// Those that it shares, and those whose decrypts it leases.
    fn compare_prefixes(
        &mut self,
        app: &Spanned<AppName>,
        entry: &AppEntry,
        now: Option<&App>,
    ) -> Result<(), Mistake> {
        let share = |with: &AppName, prefixes| {
            Setting::Share(app.get_ref().clone(), with.clone(), prefixes)
        };
        let mut unlisted = now.map(|it| it.shares.clone()).unwrap_or_default();
        for (with, given) in &entry.shares {
            if let Some(prefixes) = new_prefixes(given, unlisted.remove(with.get_ref()))? {
                self.add(with, share(with.get_ref(), prefixes));
            }
        }
        for (with, _) in unlisted.iter().filter(|(_, it)| !it.is_empty()) {
            self.add(app, share(with, BTreeSet::new()));
        }
        let leased = now.map(|it| it.leased_decrypts.clone());
        if let Some(prefixes) = new_prefixes(&entry.leased_decrypts, leased)? {
            self.add(
                app,
                Setting::LeasedDecrypts(app.get_ref().clone(), prefixes),
            );
        }
        Ok(())
    }

    fn compare_leases(
        &mut self,
        app: &Spanned<AppName>,
        entry: &AppEntry,
        now: Option<&App>,
    ) -> Result<(), Mistake> {
        let (name, are_leased) = (app.get_ref(), !now.is_some_and(|it| it.confirms_derives));
        match entry.leased_derives {
            None if !are_leased => {
                let why = format!(
                    "app {name} has `leased_derives = false`, which the file leaves out; add that, or give `true` if you mean to turn leases on"
                );
                return Err(Mistake::new(app, why));
            }
            Some(wanted) if wanted != are_leased => {
                self.add(app, Setting::LeasedDerives(name.clone(), wanted));
            }
            _ => {}
        }
        Ok(())
    }

    fn compare_mappings(
        &mut self,
        id: &Spanned<String>,
        entry: &CaEntry,
        team: Option<&Team<'_>>,
        view: &View,
    ) -> Result<(), Mistake> {
        let policy = &view.policy;
        let find = |cas| {
            ca::find(cas, id.get_ref())
                .ok()
                .and_then(|it| cas.get_key_value(&it))
        };
        let Some((&hash, now)) = find(&policy.client_cas).or_else(|| find(&policy.revoked_cas))
        else {
            let why = "no CA has this name or hash; `kedge ca list` shows them, and `kedge ca add` trusts a new one";
            return Err(Mistake::new(id, why));
        };
        let given = entry.mappings.iter().map(|it| it.get_ref().clone());
        if matches!(&now.uris, UriScheme::Mapped(now) if now.iter().map(ToString::to_string).eq(given))
        {
            return Ok(());
        }
        let mappings = parse_each(&entry.mappings, |text| {
            let mapping = parse_mapping(text)?;
            if let Some((issuer, tokens)) = now.named.as_ref().zip(now.tokens()) {
                crate::operator::issuers::check_can_match(&issuer.name, &tokens.claims, &mapping)?;
            }
            anyhow::Ok(mapping)
        })?;
        let (own, old) = (Mappings::from(mappings), now.uris.mappings());
        let mappings = match team {
            Some(team) => team.list(id, &own, entry, now)?,
            None => own.clone(),
        };
        (self.other_mappings).extend(mappings.without(&own).iter().map(ToString::to_string));
        for (place, mapping) in mappings.iter().enumerate() {
            check_in_list(&mappings, place, Some(old), view.format).map_err(|why| {
                match own.position(mapping) {
                    Some(index) => Mistake::new(&entry.mappings[index], why),
                    None => Mistake::new(id, why),
                }
            })?;
        }
        if mappings.is_empty() {
            return Err(Mistake::new(
                id,
                "a CA needs a mapping; `kedge ca revoke` ends the trust in one",
            ));
        } else if now.uris != UriScheme::Mapped(mappings.clone()) {
            self.add(id, Setting::Mappings(hash, mappings));
        }
        Ok(())
    }
}

/// A lower limit can erase kept secrets and versions, so a line that is merely missing lowers none.
fn check_omissions(app: &Spanned<AppName>, entry: &AppEntry, now: Quota) -> Result<(), Mistake> {
    let usual = Quota::of_new_app();
    let time = |seconds| format!("{:?}", spell_seconds(seconds));
    let (wait_s, usual_wait_s) = (now.min_destroy_wait_s.0, usual.min_destroy_wait_s.0);
    let lacking = [
        (entry.max_secrets.is_none() && now.secrets > usual.secrets)
            .then(|| format!("`max_secrets = {}`", now.secrets)),
        (entry.max_bytes.is_none() && now.bytes > usual.bytes)
            .then(|| format!("`max_bytes = {}`", now.bytes)),
        (entry.versions.is_none() && now.versions > usual.versions)
            .then(|| format!("`versions = {}`", now.versions)),
        (entry.min_destroy_wait.is_none() && wait_s > usual_wait_s)
            .then(|| format!("`min_destroy_wait = {}`", time(wait_s))),
        (entry.keep_deleted.is_none() && now.keep_deleted_s > usual.keep_deleted_s)
            .then(|| format!("`keep_deleted = {}`", time(now.keep_deleted_s))),
    ];
    let lacking = Vec::from_iter(lacking.into_iter().flatten()).join(" and ");
    if lacking.is_empty() {
        return Ok(());
    }
    let why = format!(
        "app {} has {lacking}, which the file leaves out; add that, or give a lower value if you mean to lower it",
        app.get_ref()
    );
    Err(Mistake::new(app, why))
}

fn quota(app: &Spanned<AppName>, entry: &AppEntry, now: Option<&App>) -> Result<Quota, Mistake> {
    now.map_or(Ok(()), |now| check_omissions(app, entry, now.quota))?;
    let usual = Quota::of_new_app();
    let seconds = |given: &Option<Spanned<String>>, usual| match given {
        Some(text) => parse_seconds(text.get_ref()).map_err(|why| Mistake::new(text, why)),
        None => Ok(usual),
    };
    let versions = entry
        .versions
        .as_ref()
        .map_or(usual.versions, |it| *it.get_ref());
    if let Some(given) = &entry.versions
        && now.is_none_or(|it| it.quota.versions != versions)
        && !(KEPT_BY_PUT..=MAX_KEPT).contains(&versions)
    {
        return Err(Mistake::new(given, "an app keeps 2 to 1,000 versions"));
    }
    Ok(Quota {
        secrets: entry.max_secrets.unwrap_or(usual.secrets),
        bytes: entry.max_bytes.unwrap_or(usual.bytes),
        versions,
        min_destroy_wait_s: LeastWait(seconds(
            &entry.min_destroy_wait,
            usual.min_destroy_wait_s.0,
        )?),
        keep_deleted_s: seconds(&entry.keep_deleted, usual.keep_deleted_s)?,
    })
}

/// `None` if they are as they were.
fn new_prefixes(
    given: &Texts,
    now: Option<BTreeSet<String>>,
) -> Result<Option<BTreeSet<String>>, Mistake> {
    if set_of(given) == now.unwrap_or_default() {
        return Ok(None);
    }
    Ok(Some(BTreeSet::from_iter(parse_each(
        given,
        parse_name_prefix,
    )?)))
}

fn set_of(texts: &Texts) -> BTreeSet<String> {
    texts.iter().map(|it| it.get_ref().clone()).collect()
}

fn parse_each<T>(
    texts: &Texts,
    parse: impl Fn(&str) -> anyhow::Result<T>,
) -> Result<Vec<T>, Mistake> {
    let parse =
        |text: &Spanned<String>| parse(text.get_ref()).map_err(|why| Mistake::new(text, why));
    texts.iter().map(parse).collect()
}
