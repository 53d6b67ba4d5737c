//! `GetRandomPassword`, with which a rotation begins.

use rand::seq::{IndexedRandom, SliceRandom};
use serde_json::json;

use super::store::bad_parameter;
use crate::aws::{failure::Answer, input::Input};

type Class = fn(&char) -> bool;

const CLASSES: [(&str, Class); 4] = [
    ("ExcludeLowercase", char::is_ascii_lowercase),
    ("ExcludeUppercase", char::is_ascii_uppercase),
    ("ExcludeNumbers", char::is_ascii_digit),
    ("ExcludePunctuation", char::is_ascii_punctuation),
];

pub(super) fn random(mut input: Input) -> Answer {
    let length = input
        .number("PasswordLength", 1..=4096)
        .optional()?
        .unwrap_or(32);
    let excluded = input.text("ExcludeCharacters", 0..=4096).or_default()?;
    let allowed = |class: Class| {
        Vec::from_iter(
            (' '..='~')
                .filter(class)
                .filter(|it| !excluded.contains(*it)),
        )
    };
    let mut classes = Vec::new();
    for (field, class) in CLASSES {
        if !input.flag(field).or_default()? {
            classes.push(allowed(class));
        }
    }
    let mut all = classes.concat();
    if input.flag("IncludeSpace").or_default()? {
        all.extend(allowed(|it| *it == ' '));
    }
    if input.flag("RequireEachIncludedType").optional()? == Some(false) {
        classes.clear();
    }
    input.finish()?;
    let rng = &mut rand::rng();
    let mut password = Vec::from_iter(classes.iter().filter_map(|it| it.choose(rng)));
    if all.is_empty() || password.len() > length {
        return Err(bad_parameter(
            "no password fits; exclude less, or make it longer",
        ));
    }
    password.extend((password.len()..length).filter_map(|_| all.choose(rng)));
    password.shuffle(rng);
    Ok(json!({"RandomPassword": String::from_iter(password)}))
}
