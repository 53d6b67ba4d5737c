//! Vault's KV v2, at the agent.

use std::collections::BTreeSet;

use kedge_client::Code;
use kedge_core::policy::Right;
use serde_json::{Value, json};

use super::{Answer, Dice, Model, Request, Standing, Vault, mounts, name, value};
use crate::http::model::{data::Kept, ways::escaped};

#[derive(Debug)]
struct Call(String, Verb);

#[derive(Debug)]
enum Verb {
    /// The value, and `cas`.
    Write(String, Option<u64>),
    Read(Option<u64>),
    List,
    DeleteNewest,
    Delete(Vec<u64>),
    Undelete(Vec<u64>),
    Destroy(Vec<u64>),
    Purge,
    Keep(usize),
}

pub fn draw(dice: &mut Dice, model: &Model, who: Option<&Standing>) -> Box<dyn Request> {
    let name = name(dice);
    let newest = who
        .and_then(|who| model.secret(who, &name))
        .map_or(0, |it| it.newest_number());
    let number = |dice: &mut Dice| newest.saturating_sub(dice.pick(&[0, 0, 1, 2, 5])).max(1);
    let verb = match dice.below(20) {
        0..=3 => Verb::Write(
            value(dice),
            dice.one_in(3).then(|| dice.pick(&[0, newest, newest + 1])),
        ),
        4..=7 => Verb::Read(dice.one_in(2).then(|| number(dice))),
        8 | 9 => return Box::new(Call(mounts(dice) + dice.pick(&["", "db/"]), Verb::List)),
        10 | 11 => Verb::DeleteNewest,
        12 | 13 => Verb::Delete(dice.several(2, number)),
        14..=16 => Verb::Undelete(dice.several(2, number)),
        17 => Verb::Destroy(dice.several(2, number)),
        18 => Verb::Purge,
        _ => Verb::Keep(dice.pick(&[1, 3])),
    };
    Box::new(Call(name, verb))
}

pub fn hide(kept: &mut Kept) {
    kept.deleted.get_or_insert(0);
}

pub fn undelete(kept: &mut Kept) {
    kept.deleted = None;
}

impl Request for Call {
    fn needs(&self) -> Vec<(Right, String)> {
        let right = match self.1 {
            Verb::Read(_) => Right::Read,
            Verb::List => Right::List,
            _ => Right::Write,
        };
        vec![(right, self.0.clone())]
    }

    fn apply(&self, model: &mut Model, who: &Standing, _: &Answer) -> Answer {
        let (name, secret) = (&self.0, model.secret(who, &self.0));
        let newest = secret.map_or(0, |it| it.newest_number());
        match &self.1 {
            Verb::Write(_, Some(cas)) if *cas != newest => return Err(Code::Invalid),
            Verb::Write(value, _) => {
                model.add(who, name, value, 1);
                return Ok((newest + 1).into());
            }
            Verb::Read(number) => {
                let (number, mut kept) = (
                    number.unwrap_or(newest),
                    secret.iter().flat_map(|it| &it.kept),
                );
                let value = kept.find(|it| it.number == number).and_then(Kept::readable);
                return Ok(json!([number, value.ok_or(Code::NotFound)?]));
            }
            Verb::List => {
                let under = model.under(who, name);
                let keys = under
                    .iter()
                    .filter_map(|it| it.0[name.len()..].split_inclusive('/').next());
                let keys = BTreeSet::from_iter(
                    keys.filter(|it| *it != ".vault-deleted/" || !name.is_empty()),
                );
                return (!keys.is_empty())
                    .then(|| json!(keys))
                    .ok_or(Code::NotFound);
            }
            Verb::DeleteNewest => model.data.change(who, name, &[newest], hide),
            Verb::Delete(numbers) => model.data.change(who, name, numbers, hide),
            Verb::Undelete(numbers) => model.data.change(who, name, numbers, undelete),
            Verb::Destroy(numbers) => model.data.change(who, name, numbers, |it| it.value = None),
            Verb::Purge => drop(model.data.erase(who, name)),
            Verb::Keep(count) => model.data.edit(who, name).keep = Some(*count),
        }
        Ok(Value::Null)
    }

    fn vault(&self, vault: &Vault) -> Option<Answer> {
        let name = escaped(&self.0);
        let ask = |method, section, body| vault.ask(method, &format!("{section}/{name}"), &body);
        Some(match &self.1 {
            Verb::Write(value, cas) => {
                let mut body = json!({"data": value.parse::<Value>().unwrap()});
                body["options"] = cas.map_or(json!({}), |cas| json!({"cas": cas}));
                ask("POST", "data", body).map(|it| it["version"].clone())
            }
            Verb::Read(number) => {
                let path = format!("data/{name}?version={}", number.unwrap_or(0));
                let read = vault.ask("GET", &path, &Value::Null);
                read.map(|it| json!([it["metadata"]["version"], it["data"].to_string()]))
            }
            Verb::List => ask("LIST", "metadata", Value::Null).map(|it| it["keys"].clone()),
            Verb::DeleteNewest => ask("DELETE", "data", Value::Null),
            Verb::Delete(numbers) => ask("POST", "delete", json!({"versions": numbers})),
            Verb::Undelete(numbers) => ask("POST", "undelete", json!({"versions": numbers})),
            Verb::Destroy(numbers) => ask("POST", "destroy", json!({"versions": numbers})),
            Verb::Purge => ask("DELETE", "metadata", Value::Null),
            Verb::Keep(count) => ask("POST", "metadata", json!({"max_versions": count})),
        })
    }
}
