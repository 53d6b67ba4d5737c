//! Kedge's own reads: one secret, its history, a listing, many secrets, and a watch.

use std::collections::{BTreeMap, BTreeSet};

use base64::{Engine as _, prelude::BASE64_STANDARD};
use kedge_client::{Client, Code, Selection, Values, Which};
use kedge_core::policy::Right;
use serde_json::{Value, json};

use super::{Answer, Command, Dice, Http, Model, Request, Standing, name, prefix, version};
use crate::http::model::{
    data::Kept,
    ways::{escaped, wait},
};

#[derive(Debug)]
pub struct Get(String, Which);

#[derive(Debug)]
pub struct History(pub String);

/// A prefix, and how many names a page has.
#[derive(Debug)]
struct List(String, usize);

#[derive(Debug)]
struct Read {
    names: Vec<String>,
    prefixes: Vec<String>,
}

#[derive(Debug)]
struct Watch {
    prefix: String,
    /// A version, and how many changes there were by then.
    after: (u64, usize),
    newest: u64,
}

pub fn get(dice: &mut Dice, model: &Model, who: Option<&Standing>) -> Box<dyn Request> {
    let name = name(dice);
    let older = Which::Version(version(dice, model, who, &name));
    Box::new(Get(
        name,
        dice.pick(&[Which::Current, Which::Previous, older, older]),
    ))
}

pub fn history(dice: &mut Dice, _: &Model, _: Option<&Standing>) -> Box<dyn Request> {
    Box::new(History(name(dice)))
}

pub fn list(dice: &mut Dice, _: &Model, _: Option<&Standing>) -> Box<dyn Request> {
    Box::new(List(prefix(dice), dice.pick(&[1, 2, 1000])))
}

pub fn read(dice: &mut Dice, _: &Model, _: Option<&Standing>) -> Box<dyn Request> {
    let (names, prefixes) = (dice.several(2, name), dice.several(2, prefix));
    Box::new(Read { names, prefixes })
}

pub fn watch(dice: &mut Dice, model: &Model, who: Option<&Standing>) -> Box<dyn Request> {
    let marks = &model.data.marks;
    if marks.is_empty() {
        return list(dice, model, who);
    }
    Box::new(Watch {
        prefix: prefix(dice),
        after: dice.pick(&marks[marks.len().saturating_sub(30)..]),
        newest: *model.data.versions.iter().max().unwrap(),
    })
}

fn described(version: u64, value: impl AsRef<[u8]>) -> Value {
    json!({"version": version, "value": BASE64_STANDARD.encode(value)})
}

impl Get {
    pub fn current(name: String) -> Self {
        Self(name, Which::Current)
    }

    fn option(&self, lead: &str) -> Option<String> {
        match self.1 {
            Which::Current => None,
            Which::Previous => Some(format!("{lead}version=previous")),
            Which::Version(version) => Some(format!("{lead}version={version}")),
        }
    }
}

impl Request for Get {
    fn needs(&self) -> Vec<(Right, String)> {
        vec![(Right::Read, self.0.clone())]
    }

    fn apply(&self, model: &mut Model, who: &Standing, _: &Answer) -> Answer {
        let secret = model.secret(who, &self.0).ok_or(Code::NotFound)?;
        let own = |it: &Kept| Some(described(it.version, it.readable()?));
        let found = match self.1 {
            Which::Current => secret.current().and_then(own),
            Which::Previous => secret
                .current()
                .and(secret.kept.iter().nth_back(1))
                .and_then(own),
            Which::Version(version) => (secret.kept.iter())
                .find(|it| [it.version, it.put_version].contains(&version))
                .and_then(|it| Some(described(version, it.readable()?))),
        };
        found.ok_or(Code::NotFound)
    }

    fn http(&self, http: &mut Http<'_>) -> Option<Answer> {
        let query = self.option("?").unwrap_or_default();
        let got = http.ask(
            "GET",
            &format!("/v1/secrets/{}{query}", escaped(&self.0)),
            &[],
            "",
        );
        Some(got.map(|it| described(it.tag().trim_matches('"').parse().unwrap(), it.body)))
    }

    fn library(&self, client: &Client) -> Option<Answer> {
        Some(wait(client.get_version(&self.0, self.1)).map(|it| described(it.version, it.value)))
    }

    fn command(&self, command: &Command<'_>) -> Option<Answer> {
        let got = command.run(
            &["get", &self.option("--").unwrap_or("--".into()), &self.0],
            "",
        );
        Some(got.map(|it| json!({"version": it["version"], "value": it["value"]})))
    }
}

impl Request for History {
    fn needs(&self) -> Vec<(Right, String)> {
        vec![(Right::Read, self.0.clone())]
    }

    fn apply(&self, model: &mut Model, who: &Standing, _: &Answer) -> Answer {
        let secret = model.secret(who, &self.0).ok_or(Code::NotFound)?;
        let describe = |it: &Kept| {
            let state = match (&it.value, it.deleted) {
                (None, _) => "destroyed",
                (_, Some(_)) => "deleted",
                _ if secret.current() == Some(it) => "current",
                _ => "kept",
            };
            json!({
                "version": it.version,
                "number": it.number,
                "state": state,
                "written": it.written,
                "writer": it.value.as_ref().map(|_| &it.writer),
                "deleted": it.deleted,
            })
        };
        Ok(json!({"versions": Vec::from_iter(secret.kept.iter().rev().map(describe))}))
    }

    fn http(&self, http: &mut Http<'_>) -> Option<Answer> {
        Some(versions(http.json(
            "GET",
            &format!("/v1/history/{}", escaped(&self.0)),
            "",
        )))
    }

    fn library(&self, client: &Client) -> Option<Answer> {
        let describe = |history: Option<kedge_client::History>| {
            assert!((history.iter().flat_map(|it| &it.revisions)).all(|it| it.value.is_none()));
            kedge_api::describe_history("", history.as_ref()).map_err(|it| it.code)
        };
        Some(versions(
            wait(client.history(&self.0, Values::Writers)).and_then(describe),
        ))
    }

    fn command(&self, command: &Command<'_>) -> Option<Answer> {
        Some(versions(command.run(&["history", &self.0], "")))
    }
}

fn versions(history: Answer) -> Answer {
    Ok(json!({"versions": history?["versions"]}))
}

impl List {
    fn pages(mut page: impl FnMut(Option<&str>) -> Answer) -> Answer {
        let (mut all, mut last) = (Vec::new(), Value::Null);
        loop {
            last = page(last["next"].as_str())?;
            all.append(last["secrets"].as_array_mut().unwrap());
            if last["next"].is_null() {
                return Ok(all.into());
            }
            assert_eq!(
                last["next"],
                all.last().unwrap()["name"],
                "a page ends at a hidden name"
            );
        }
    }
}

impl Request for List {
    fn needs(&self) -> Vec<(Right, String)> {
        vec![(Right::List, self.0.clone())]
    }

    fn apply(&self, model: &mut Model, who: &Standing, _: &Answer) -> Answer {
        let under = model.under(who, &self.0).into_iter();
        Ok(under
            .filter_map(|(name, it)| Some(json!({"name": name, "version": it.current()?.version})))
            .collect())
    }

    fn http(&self, http: &mut Http<'_>) -> Option<Answer> {
        let target = format!(
            "/v1/secrets?prefix={}&limit={}&after=",
            escaped(&self.0),
            self.1
        );
        Some(Self::pages(|after| {
            http.json("GET", &(target.clone() + &escaped(after.unwrap_or(""))), "")
        }))
    }

    fn library(&self, client: &Client) -> Option<Answer> {
        Some(Self::pages(|after| {
            let page = wait(client.list_page(&self.0, after, self.1))?;
            Ok(json!({"secrets": page.secrets, "next": page.next}))
        }))
    }

    fn command(&self, command: &Command<'_>) -> Option<Answer> {
        Some(Self::pages(|_| command.run(&["list", &self.0], "")))
    }
}

fn named(name: &str, version: u64, value: impl AsRef<[u8]>) -> Value {
    let mut named = described(version, value);
    named["name"] = name.into();
    named
}

impl Request for Read {
    fn needs(&self) -> Vec<(Right, String)> {
        let names = self.names.iter().map(|it| (Right::Read, it.clone()));
        names
            .chain(self.prefixes.iter().map(|it| (Right::List, it.clone())))
            .collect()
    }

    fn apply(&self, model: &mut Model, who: &Standing, got: &Answer) -> Answer {
        let by_name =
            (self.names.iter()).filter_map(|it| Some((it.clone(), model.secret(who, it)?)));
        let by_prefix = self.prefixes.iter().flat_map(|it| model.under(who, it));
        let all = by_name
            .chain(by_prefix)
            .filter_map(|(name, it)| Some((name, it.current()?)));
        let all = BTreeMap::from_iter(all);
        let missing = BTreeSet::from_iter(self.names.iter().filter(|it| !all.contains_key(*it)));
        let secrets = all
            .iter()
            .map(|(name, it)| named(name, it.version, it.readable().unwrap()));
        // The command fails if a name is missing.
        match *got == Err(Code::NotFound) && !missing.is_empty() {
            true => Err(Code::NotFound),
            false => Ok(json!([Vec::from_iter(secrets), missing])),
        }
    }

    fn http(&self, http: &mut Http<'_>) -> Option<Answer> {
        let body = json!({"names": self.names, "prefixes": self.prefixes});
        let page = http.json("POST", "/v1/read", &body.to_string());
        Some(page.map(|it| json!([it["secrets"], it["missing"]])))
    }

    fn library(&self, client: &Client) -> Option<Answer> {
        let selection = Selection {
            prefixes: self.prefixes.clone(),
            ..Selection::names(&self.names)
        };
        Some(wait(client.read(selection)).map(|read| {
            let secrets = read
                .secrets
                .iter()
                .map(|it| named(&it.name, it.version, &it.value));
            json!([Vec::from_iter(secrets), read.missing])
        }))
    }

    fn command(&self, command: &Command<'_>) -> Option<Answer> {
        let mut line = vec!["read"];
        line.extend(self.names.iter().map(String::as_str));
        line.extend(self.prefixes.iter().flat_map(|it| ["--prefix", it]));
        Some(command.run(&line, "").map(|it| json!([it["secrets"], []])))
    }
}

/// A rollback writes several secrets at once, so only each name's changes have a known order.
fn by_name(changes: impl Iterator<Item = Value>) -> Value {
    let mut changes = Vec::from_iter(changes);
    changes.sort_by_key(|it| it[0].to_string());
    changes.into()
}

impl Watch {
    /// Whether a share has brought or hidden any of its names since.
    fn is_remounted(&self, model: &Model, who: &Standing) -> bool {
        let (rights, data) = (&model.rights, &model.data);
        let (app, rest) = rights.place(who.app, &self.prefix);
        let is_new = |mount| {
            data.mounts
                .get(&mount)
                .is_some_and(|it| *it >= self.after.0)
        };
        let owner_over = |(of, name): (_, &str)| {
            let owner = rights.place(app, name).0;
            (of == app && name.starts_with(rest) && owner != app).then_some(owner)
        };
        let stored = data.secrets.iter().filter(|it| it.1.current().is_some());
        let mut owners = stored.filter_map(|((of, name), _)| owner_over((*of, name)));
        let mut changes = data.changes[self.after.1..].iter();
        is_new((app, who.app))
            || owners.any(|owner| is_new((owner, app)))
            || changes.any(|(of, name, _)| owner_over((*of, name)).is_some())
    }
}

impl Request for Watch {
    fn needs(&self) -> Vec<(Right, String)> {
        vec![(Right::Watch, self.prefix.clone())]
    }

    fn apply(&self, model: &mut Model, who: &Standing, _: &Answer) -> Answer {
        if self.is_remounted(model, who) {
            return Err(Code::TooOld);
        }
        let shown = |(app, name, deleted): &(_, String, bool)| {
            Some(json!([
                model.rights.shown(who, &self.prefix, (*app, name))?,
                deleted
            ]))
        };
        Ok(by_name(
            model.data.changes[self.after.1..].iter().filter_map(shown),
        ))
    }

    fn http(&self, http: &mut Http<'_>) -> Option<Answer> {
        let events = http.watch(&format!(
            "prefix={}&after={}",
            escaped(&self.prefix),
            self.after.0
        ));
        Some(events.and_then(|events| {
            let has_all = |kind: &str, data: &Value| {
                kind == "heartbeat" && data["version"].as_u64() >= Some(self.newest)
            };
            let events = events.take_while(|(kind, data)| !has_all(kind, data));
            let changes = Vec::from_iter(events.filter(|(kind, _)| kind != "heartbeat"));
            // A connection that was made while its client was barred is told to come in anew.
            if let Some((_, error)) = changes.iter().find(|(kind, _)| kind == "error") {
                println!("  {error}");
                return Err(serde_json::from_value(error["code"].clone()).unwrap());
            }
            Ok(by_name(
                changes
                    .iter()
                    .map(|(_, it)| json!([it["name"], it["deleted"]])),
            ))
        }))
    }

    fn library(&self, client: &Client) -> Option<Answer> {
        Some(wait(async {
            let mut watch = client.watch(&self.prefix, Some(self.after.0)).await?;
            let mut changes = watch.next().await?.changes;
            while watch.version() < self.newest {
                changes.extend(watch.next().await?.changes);
            }
            Ok(by_name(
                changes.iter().map(|it| json!([it.name, it.deleted])),
            ))
        }))
    }
}
