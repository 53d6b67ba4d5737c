//! `kedge rollback`.

use std::collections::BTreeSet;

use kedge_core::policy::Right;
use serde_json::{Value, json};

use super::{
    Answer, Command, Dice, Model, Request, Standing, prefix, reads,
    vault::{hide, undelete},
};
use crate::http::model::data::{How, Kept, Secret, Turn};

#[derive(Debug)]
struct Rollback(String, u64);

pub fn draw(dice: &mut Dice, model: &Model, who: Option<&Standing>) -> Box<dyn Request> {
    match &model.data.times[..] {
        [] => reads::list(dice, model, who),
        times => Box::new(Rollback(prefix(dice), dice.pick(times))),
    }
}

impl Rollback {
    fn then<'a>(&self, secret: &'a Secret) -> Option<&'a Kept> {
        secret.kept.iter().rfind(|it| it.written <= self.1)
    }

    /// What it takes, for a client that may not watch.
    fn by_history(&self, secret: &Secret) -> Option<&'static str> {
        let then = self.then(secret);
        let was_absent = match then {
            Some(then) => then.deleted.is_some_and(|at| at <= self.1),
            None => secret.kept.first()?.number == 1,
        };
        let now = secret.current().and_then(Kept::readable);
        match then.filter(|it| it.value.is_some()) {
            _ if was_absent => now.map(|_| "hide"),
            None => Some("lost"),
            Some(then) if now.is_some() && then.readable() == now => None,
            Some(_) => Some("restore"),
        }
    }

    /// What it takes if these are the secret's changes since.
    fn by_changes(
        &self,
        secret: &Secret,
        since: &[&Turn],
        knows_hashes: bool,
    ) -> Option<&'static str> {
        let (first, then, now) = (since.first()?, self.then(secret), secret.read());
        let is_known = then.and_then(Kept::readable).is_some()
            || (knows_hashes && first.how != How::Destroyed);
        match &first.before {
            Some(None) => now.map(|_| "hide"),
            Some(before) if *before == now && is_known => None,
            _ if since.iter().any(|it| it.how == How::Erased) => Some("lost"),
            _ => Some((then.and_then(|it| it.value.as_ref())).map_or("lost", |_| "restore")),
        }
    }

    /// More than one only if changes without a known time lie next to the rollback's.
    fn actions(&self, model: &Model, who: &Standing, name: &str) -> Vec<Option<&'static str>> {
        let secret = model.secret(who, name).cloned().unwrap_or_default();
        let may = |right| model.rights.may(who, right, &self.0);
        if !may(Right::Watch) {
            return vec![self.by_history(&secret)];
        }
        let (turns, place) = (&model.data.turns, model.rights.place(who.app, name));
        let last_before = turns
            .iter()
            .rposition(|it| it.time.is_some_and(|at| at <= self.1));
        let first_after = turns.iter().position(|it| it.time > Some(self.1));
        let ends = [
            last_before.map_or(0, |at| at + 1),
            first_after.unwrap_or(turns.len()),
        ];
        let from = |cut| {
            let all = model.data.changes.iter().zip(turns).skip(cut);
            let own = all.filter(|((app, name, _), _)| (*app, name.as_str()) == place);
            self.by_changes(
                &secret,
                &Vec::from_iter(own.map(|it| it.1)),
                may(Right::Write),
            )
        };
        (ends[0].min(ends[1])..=ends[0].max(ends[1]))
            .map(from)
            .collect()
    }
}

impl Request for Rollback {
    fn needs(&self) -> Vec<(Right, String)> {
        vec![(Right::List, self.0.clone())]
    }

    fn apply(&self, model: &mut Model, who: &Standing, got: &Answer) -> Answer {
        let listed = model.under(who, &self.0).into_iter().map(|it| it.0);
        let changed = model.data.changes.iter();
        let changed = changed.filter_map(|it| model.rights.shown(who, &self.0, (it.0, &it.1)));
        let mut names = BTreeSet::from_iter(listed.chain(changed));
        names.retain(|it| !it.starts_with(".vault-deleted/"));
        let judge = |name: &String| {
            let told = got.as_ref().ok().and_then(|it| it[name].as_str());
            let is_told = |it: &&Option<&str>| match it {
                Some("hide" | "restore") if told == Some("failed") => true,
                action => **action == told,
            };
            let actions = self.actions(model, who, name);
            let action = (*actions.iter().find(is_told).unwrap_or(&actions[0]))?;
            Some((
                name.clone(),
                action,
                model.secret(who, name).cloned().unwrap_or_default(),
            ))
        };
        let mut report = json!({});
        for (name, mut action, secret) in Vec::from_iter(names.iter().filter_map(judge)) {
            let (name, then) = (&name, self.then(&secret));
            match (action, then) {
                ("lost", _) => {}
                _ if !model.rights.may(who, Right::Write, name) => action = "failed",
                ("restore", Some(then)) => {
                    model.data.change(who, name, &[then.number], undelete);
                    if then.number < secret.newest_number() {
                        model.add(who, name, then.value.as_ref().unwrap(), 2);
                    }
                }
                _ => model
                    .data
                    .change(who, name, &[secret.newest_number()], hide),
            }
            report[name] = action.into();
        }
        Ok(report)
    }

    fn command(&self, command: &Command<'_>) -> Option<Answer> {
        let report = command.run(
            &["rollback", &self.0, "--to", &self.1.to_string(), "--yes"],
            "",
        );
        let action = |it: &Value| {
            let text = |field: &str| it[field].as_str().unwrap();
            (
                text("name").to_owned(),
                text("action").replace("perhaps_", ""),
            )
        };
        Some(report.map(|it| {
            it["secrets"]
                .as_array()
                .unwrap()
                .iter()
                .map(action)
                .collect()
        }))
    }
}
