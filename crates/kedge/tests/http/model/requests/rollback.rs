//! `kedge rollback`.

use kedge_core::policy::Right;
use serde_json::{Value, json};

use super::{
    Answer, Command, Dice, Model, Request, Standing, prefix, reads,
    vault::{hide, undelete},
};
use crate::model::data::{Kept, Secret};

#[derive(Debug)]
struct Rollback(String, u64);

pub fn draw(dice: &mut Dice, model: &Model, who: Option<&Standing>) -> Box<dyn Request> {
    match &model.data.times[..] {
        [] => reads::list(dice, model, who),
        times => Box::new(Rollback(prefix(dice), dice.pick(times))),
    }
}

impl Rollback {
    /// What it takes, and the version that was the newest then.
    fn action<'a>(&self, secret: &'a Secret) -> Option<(&'static str, Option<&'a Kept>)> {
        let then = secret.kept.iter().rfind(|it| it.written <= self.1);
        let was_absent = match then {
            Some(then) => then.deleted.is_some_and(|at| at <= self.1),
            None => secret.kept.first()?.number == 1,
        };
        let now = secret.current().and_then(Kept::readable);
        let action = match then.filter(|it| it.value.is_some()) {
            _ if was_absent => now.map(|_| "hide")?,
            None => "lost",
            Some(then) if now.is_some() && then.readable() == now => return None,
            Some(_) => "restore",
        };
        Some((action, then))
    }
}

impl Request for Rollback {
    fn needs(&self) -> Vec<(Right, String)> {
        vec![(Right::List, self.0.clone())]
    }

    fn apply(&self, model: &mut Model, who: &Standing, got: &Answer) -> Answer {
        let under = model.under(who, &self.0).into_iter();
        let under = Vec::from_iter(under.map(|(name, it)| (name, it.clone())));
        let mut report = json!({});
        // A delete has no time, so the model only knows whether there was one.
        for (name, action) in got.as_ref().unwrap().as_object().unwrap() {
            let (app, stored) = model.rights.place(who.app, name);
            let was_deleted = model.data.changes.contains(&(app, stored.into(), true));
            let oldest = model.secret(who, name).and_then(|it| it.kept.first());
            if action == "lost" && was_deleted && oldest.is_none_or(|it| it.written > self.1) {
                report[name] = "lost".into();
            }
        }
        for (name, secret) in under
            .iter()
            .filter(|it| !it.0.starts_with(".vault-deleted/"))
        {
            let Some((mut action, then)) = self.action(secret).filter(|_| report[name].is_null())
            else {
                continue;
            };
            match (action, then) {
                ("lost", _) => {}
                _ if !model.rights.may(who, Right::Write, name) => action = "failed",
                ("restore", Some(then)) => {
                    model.data.change(who, name, &[then.number], undelete);
                    if then.number < secret.newest_number() {
                        let least = if secret.current().is_some() { 2 } else { 1 };
                        model.add(who, name, then.value.as_ref().unwrap(), least);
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
