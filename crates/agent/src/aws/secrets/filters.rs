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
    let (description, tags) = (&secret.note.description, &secret.labels.tags);
    match key {
        "description" => description
            .to_lowercase()
            .starts_with(&value.to_lowercase()),
        "tag-key" => tags.keys().any(|it| it.starts_with(value)),
        "tag-value" => tags.values().any(|it| it.starts_with(value)),
        _ => {
            let texts = tags.keys().chain(tags.values()).chain([description]);
            let all = Vec::from_iter(texts.map(String::as_str).chain([name]).flat_map(words));
            words(value).all(|word| all.iter().any(|it| it.starts_with(&word)))
        }
    }
}

fn words(text: &str) -> impl Iterator<Item = String> {
    text.split(|it: char| !it.is_alphanumeric())
        .map(str::to_lowercase)
}
