//! Named keys: changing them, and encrypting and decrypting with them.

use base64::{Engine as _, prelude::BASE64_STANDARD};
use kedge_client::{Client, Code, KeyChange, KeyOp, KeyUse, Kind};
use kedge_core::policy::Right;
use serde_json::{Value, json};

use super::{Answer, Command, Dice, Http, Model, Request, Standing, mounts};
use crate::http::model::{
    data::NamedKey,
    ways::{escaped, wait},
};

const PLAINTEXT: &str = "4242";

#[derive(Debug)]
struct Change(String, KeyChange);

/// Without a ciphertext, it encrypts.
#[derive(Debug)]
struct Use(String, Option<String>);

pub fn draw(dice: &mut Dice, model: &Model, who: Option<&Standing>) -> Box<dyn Request> {
    use KeyChange::*;
    let name = if dice.one_in(4) {
        mounts(dice)
    } else {
        String::new()
    } + "db/a";
    let all = model
        .data
        .named
        .iter()
        .filter(|it| dice.one_in(4) || Some(it.0.0) == who.map(|who| who.app));
    let sealed = Vec::from_iter(all.flat_map(|(_, key)| key.sealed.keys().cloned()));
    let create = Create(Kind::Aes256);
    match dice.below(3) {
        0 => Box::new(Change(
            name,
            dice.pick(&[
                create,
                create,
                Rotate,
                Rotate,
                Retire(1),
                Retire(2),
                Disable,
                Enable,
                Enable,
            ]),
        )),
        1 if !sealed.is_empty() => Box::new(Use(name, Some(dice.pick(&sealed)))),
        _ => Box::new(Use(name, None)),
    }
}

impl Change {
    fn words(&self) -> (&'static str, Option<u32>) {
        let below = if let KeyChange::Retire(below) = self.1 {
            Some(below)
        } else {
            None
        };
        (<&str>::from(self.1).trim_start_matches("key_"), below)
    }
}

impl Request for Change {
    fn needs(&self) -> Vec<(Right, String)> {
        vec![(Right::Manage, self.0.clone())]
    }

    fn apply(&self, model: &mut Model, who: &Standing, _: &Answer) -> Answer {
        let (keys, place) = (&mut model.data.named, (who.app, self.0.clone()));
        match (self.1, keys.get_mut(&place)) {
            (KeyChange::Create(_), None) => drop(keys.insert(place.clone(), NamedKey::default())),
            (_, None) => return Err(Code::NotFound),
            (KeyChange::Rotate, Some(key)) => key.rotations += 1,
            (KeyChange::Retire(below), Some(key)) if below <= key.rotations + 1 => {
                key.retired_below = below
            }
            (KeyChange::Disable | KeyChange::Enable, Some(key)) => {
                key.is_disabled = self.1 == KeyChange::Disable
            }
            _ => return Err(Code::VersionMismatch),
        }
        model.data.has_changed_a_key = true;
        Ok(json!({"version": keys[&place].rotations + 1}))
    }

    fn http(&self, http: &mut Http<'_>) -> Option<Answer> {
        let body = match self.words() {
            (action, None) => json!({"action": action}),
            (action, below) => json!({"action": action, "below": below}),
        };
        Some(http.json(
            "POST",
            &format!("/v1/keys/{}", escaped(&self.0)),
            &body.to_string(),
        ))
    }

    fn library(&self, client: &Client) -> Option<Answer> {
        Some(wait(client.change_key(&self.0, self.1)).map(|it| json!({"version": it})))
    }

    fn command(&self, command: &Command<'_>) -> Option<Answer> {
        let (action, below) = self.words();
        let option = below.map_or("--".into(), |below| format!("--below={below}"));
        Some(command.run(&["keys", action, &option, &self.0], ""))
    }
}

impl Use {
    /// In base64.
    fn data(&self) -> (KeyOp, String) {
        let sealed = self.1.clone().map(|it| (KeyOp::Decrypt, it));
        sealed.unwrap_or((KeyOp::Encrypt, BASE64_STANDARD.encode(PLAINTEXT)))
    }
}

impl Request for Use {
    fn needs(&self) -> Vec<(Right, String)> {
        let right = if self.1.is_some() {
            Right::Decrypt
        } else {
            Right::Encrypt
        };
        vec![(right, self.0.clone())]
    }

    fn is_barred_by_state(&self, model: &Model, who: &Standing) -> bool {
        (model.data.named.get(&(who.app, self.0.clone()))).is_some_and(|it| it.is_disabled)
    }

    fn apply(&self, model: &mut Model, who: &Standing, got: &Answer) -> Answer {
        let key = model
            .data
            .named
            .get_mut(&(who.app, self.0.clone()))
            .ok_or(Code::NotFound)?;
        let Some(sealed) = &self.1 else {
            let (sealed, version) = (
                &got.as_ref().unwrap_or(&Value::Null)["data"],
                key.rotations + 1,
            );
            assert!(
                key.sealed
                    .insert(sealed.as_str().unwrap().into(), version)
                    .is_none()
            );
            return Ok(json!({"data": sealed, "version": version}));
        };
        let version = key
            .sealed
            .get(sealed)
            .filter(|it| **it >= key.retired_below);
        Ok(
            json!({"data": BASE64_STANDARD.encode(PLAINTEXT), "version": version.ok_or(Code::Invalid)?}),
        )
    }

    fn http(&self, http: &mut Http<'_>) -> Option<Answer> {
        let (op, data) = self.data();
        Some(http.json(
            "POST",
            "/v1/use",
            &json!({"op": op, "key": self.0, "data": data}).to_string(),
        ))
    }

    fn library(&self, client: &Client) -> Option<Answer> {
        let (op, data) = self.data();
        let used = wait(client.use_key(KeyUse::new(
            op,
            &self.0,
            BASE64_STANDARD.decode(data).unwrap(),
            "",
        )));
        Some(used.map(|it| json!({"data": BASE64_STANDARD.encode(it.data), "version": it.version})))
    }

    fn command(&self, command: &Command<'_>) -> Option<Answer> {
        Some(command.run(
            &["keys", self.data().0.into(), &self.0],
            self.1.as_deref().unwrap_or(PLAINTEXT),
        ))
    }
}
