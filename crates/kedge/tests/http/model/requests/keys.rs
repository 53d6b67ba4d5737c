//! Derives, single and in batches.

use base64::{Engine as _, prelude::BASE64_STANDARD};
use kedge_client::{Client, DeriveRequest};
use kedge_core::policy::Right;
use serde_json::{Value, json};

use super::{Answer, Command, Dice, Http, Model, Request, Standing, name};
use crate::http::model::ways::wait;

#[derive(Debug)]
struct Derive(Vec<String>);

pub fn draw(dice: &mut Dice, _: &Model, _: Option<&Standing>) -> Box<dyn Request> {
    Box::new(Derive(dice.several(2, name)))
}

impl Request for Derive {
    fn needs(&self) -> Vec<(Right, String)> {
        self.0
            .iter()
            .map(|it| (Right::Derive, it.clone()))
            .collect()
    }

    fn apply(&self, model: &mut Model, who: &Standing, got: &Answer) -> Answer {
        let (keys, got) = (&mut model.data.keys, got.clone().unwrap());
        let known = |(at, path): (usize, &String)| {
            let (place, got) = ((who.app, path.clone()), got[at].as_str().unwrap());
            assert!(
                keys.iter().all(|(its, key)| *its == place || key != got),
                "one key for two"
            );
            keys.entry(place).or_insert(got.into()).clone()
        };
        Ok(self.0.iter().enumerate().map(known).collect())
    }

    fn http(&self, http: &mut Http<'_>) -> Option<Answer> {
        let requests = Vec::from_iter(self.0.iter().map(|path| json!({"path": path})));
        Some(match &requests[..] {
            [one] => {
                (http.json("POST", "/v1/derive", &one.to_string())).map(|it| json!([it["key"]]))
            }
            _ => {
                let batch = http.json(
                    "POST",
                    "/v1/derive/batch",
                    &json!({"requests": requests}).to_string(),
                );
                let keys = |it: Value| {
                    it["keys"]
                        .as_array()
                        .unwrap()
                        .iter()
                        .map(|it| it["key"].clone())
                        .collect()
                };
                batch.map(keys)
            }
        })
    }

    fn library(&self, client: &Client) -> Option<Answer> {
        let requests = Vec::from_iter(self.0.iter().map(|path| DeriveRequest {
            path,
            context: "",
            length: 32,
            generation: 0,
        }));
        let text = |key: &[u8]| BASE64_STANDARD.encode(key);
        Some(match &requests[..] {
            [one] => wait(client.derive_request(one)).map(|key| json!([text(&key)])),
            _ => wait(client.derive_batch(&requests)).map(|keys| keys.iter().map(text).collect()),
        })
    }

    fn command(&self, command: &Command<'_>) -> Option<Answer> {
        let derive = |path: &String| Ok(command.run(&["derive", path], "")?["key"].take());
        Some(self.0.iter().map(derive).collect())
    }
}
