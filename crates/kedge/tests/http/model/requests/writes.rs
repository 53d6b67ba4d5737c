//! Kedge's own put and delete.

use kedge_client::{Action, Client, Code, Condition};
use kedge_core::policy::Right;
use serde_json::json;

use super::{Answer, Command, Dice, Http, Model, Request, Standing, name, value, version};
use crate::http::model::ways::{escaped, wait};

#[derive(Debug)]
struct Write {
    name: String,
    /// `None` deletes.
    value: Option<String>,
    condition: Condition,
}

pub fn put(dice: &mut Dice, model: &Model, who: Option<&Standing>) -> Box<dyn Request> {
    let value = Some(value(dice));
    Write::draw(dice, model, who, value)
}

pub fn delete(dice: &mut Dice, model: &Model, who: Option<&Standing>) -> Box<dyn Request> {
    Write::draw(dice, model, who, None)
}

impl Write {
    fn draw(
        dice: &mut Dice,
        model: &Model,
        who: Option<&Standing>,
        value: Option<String>,
    ) -> Box<Self> {
        let name = name(dice);
        let condition = match dice.below(8) {
            0 if value.is_some() => Condition::Absent,
            1 => Condition::Version(version(dice, model, who, &name)),
            _ => Condition::Always,
        };
        Box::new(Self {
            name,
            value,
            condition,
        })
    }
}

impl Request for Write {
    fn needs(&self) -> Vec<(Right, String)> {
        vec![(Right::Write, self.name.clone())]
    }

    fn apply(&self, model: &mut Model, who: &Standing, got: &Answer) -> Answer {
        let current = model
            .secret(who, &self.name)
            .and_then(|it| Some(it.current()?.version));
        match (self.condition, &self.value) {
            (Condition::Absent, _) if current.is_some() => Err(Code::VersionMismatch),
            (Condition::Version(version), _) if current != Some(version) => {
                Err(Code::VersionMismatch)
            }
            (_, Some(value)) => {
                model.add(who, &self.name, value, 2);
                let version = model.data.mark(got);
                model
                    .data
                    .edit(who, &self.name)
                    .kept
                    .last_mut()
                    .unwrap()
                    .version = version;
                Ok(json!({"version": version}))
            }
            (_, None) if model.data.erase(who, &self.name) => {
                Ok(json!({"version": model.data.mark(got)}))
            }
            (_, None) => Err(Code::NotFound),
        }
    }

    fn http(&self, http: &mut Http<'_>) -> Option<Answer> {
        let header = match self.condition {
            Condition::Absent => Some(("If-None-Match", "*".into())),
            Condition::Version(version) => Some(("If-Match", format!("\"{version}\""))),
            _ => None,
        };
        let headers = Vec::from_iter(header.iter().map(|(name, value)| (*name, value.as_str())));
        let (method, body) = self
            .value
            .as_deref()
            .map_or(("DELETE", ""), |value| ("PUT", value));
        let target = format!("/v1/secrets/{}", escaped(&self.name));
        Some(
            http.ask(method, &target, &headers, body)
                .map(|it| it.json()),
        )
    }

    fn library(&self, client: &Client) -> Option<Answer> {
        let action = self.value.clone().map_or(Action::Delete, Action::put);
        let written =
            wait(client.write(kedge_client::Write::new(&self.name, action, self.condition)));
        Some(written.map(|it| json!({"version": it.version})))
    }

    fn command(&self, command: &Command<'_>) -> Option<Answer> {
        let option = match self.condition {
            Condition::Absent => "--create".into(),
            Condition::Version(version) => format!("--if-version={version}"),
            _ => String::from("--"),
        };
        let (verb, input) = self
            .value
            .as_deref()
            .map_or(("delete", ""), |value| ("put", value));
        Some(command.run(&[verb, &option, &self.name], input))
    }
}
