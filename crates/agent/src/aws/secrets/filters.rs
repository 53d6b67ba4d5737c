//! A listing's `Filters`. A secret must pass each: match one of its values, and none of those after a `!`.

use super::{names::stored_prefix, secret::Secret, store::bad_parameter};
use crate::aws::{failure::Failure, input::Input};

const KEYS: [&str; 5] = ["name", "description", "tag-key", "tag-value", "all"];

pub(super) struct Filters(Vec<Filter>);

struct Filter {
    key: String,
    wanted: Vec<String>,
    unwanted: Vec<String>,
}

impl Filters {
    pub fn parse(input: &mut Input) -> Result<Self, Failure> {
        let parse = |mut filter: Input| {
            let key = filter.choice("Key", &KEYS)?;
            let values = filter.texts("Values", 1..=10, 0..=512).optional()?;
            filter.finish()?;
            let (key, mut wanted) = key
                .zip(values)
                .ok_or_else(|| bad_parameter("a filter needs a Key and Values"))?;
            let unwanted = wanted
                .extract_if(.., |it| it.starts_with('!'))
                .map(|it| it[1..].into())
                .collect();
            Ok(Filter {
                key,
                wanted,
                unwanted,
            })
        };
        let filters = input.objects("Filters", 0..=10).or_default()?;
        filters
            .into_iter()
            .map(parse)
            .collect::<Result<_, _>>()
            .map(Self)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// What the stored name of any secret that passes starts with. A role may list no more than that.
    pub fn prefix(&self) -> String {
        let prefixes = self
            .0
            .iter()
            .filter(|it| it.key == "name")
            .filter_map(|filter| {
                let common = |a: String, b: String| {
                    a.chars()
                        .zip(b.chars())
                        .take_while(|(a, b)| a == b)
                        .map(|it| it.0)
                        .collect()
                };
                filter
                    .wanted
                    .iter()
                    .map(|it| stored_prefix(it))
                    .reduce(common)
            });
        prefixes.max_by_key(String::len).unwrap_or_default()
    }

    /// Without the secret, only the filters on names are asked.
    pub fn pass(&self, name: &str, secret: Option<&Secret>) -> bool {
        self.0
            .iter()
            .all(|filter| match (filter.key.as_str(), secret) {
                ("name", _) => filter.passes(|it| name.starts_with(it)),
                (key, Some(secret)) => filter.passes(|it| matches(key, it, name, secret)),
                (_, None) => true,
            })
    }
}

impl Filter {
    fn passes(&self, matches: impl Fn(&String) -> bool) -> bool {
        (self.wanted.is_empty() || self.wanted.iter().any(&matches))
            && !self.unwanted.iter().any(&matches)
    }
}

fn matches(key: &str, value: &str, name: &str, secret: &Secret) -> bool {
    let (description, tags) = (secret.note.description.as_str(), &secret.labels.tags);
    let texts = match key {
        "tag-key" => return tags.keys().any(|it| it.starts_with(value)),
        "tag-value" => return tags.values().any(|it| it.starts_with(value)),
        "description" => vec![description],
        _ => (tags.keys().chain(tags.values()).map(String::as_str))
            .chain([description, name])
            .collect(),
    };
    let all = Vec::from_iter(texts.into_iter().flat_map(words));
    let wanted = words(value);
    !wanted.is_empty()
        && wanted
            .iter()
            .all(|word| all.iter().any(|it| it.starts_with(word)))
}

/// In lower case. A capital after a small letter starts a word too.
fn words(text: &str) -> Vec<String> {
    let letters = Vec::from_iter(text.chars());
    let words = letters.split(|it| !it.is_alphanumeric());
    let words = words.flat_map(|it| it.chunk_by(|a, b| !(a.is_lowercase() && b.is_uppercase())));
    words
        .map(|it| String::from_iter(it).to_lowercase())
        .collect()
}
