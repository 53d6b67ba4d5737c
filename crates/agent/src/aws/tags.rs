//! Tags. The two services have the same rules, and other names for a tag's fields.

use serde_json::{Value, json};

use super::{failure::Failure, input::Input};
use crate::labels::Tags;

const MAX_TAGS: usize = 50;

pub(super) struct Form {
    pub key: &'static str,
    pub value: &'static str,
    /// The exception for too many.
    pub excess: &'static str,
}

/// Tags to set, and others to remove.
#[derive(Default)]
pub(super) struct Change {
    set: Tags,
    removed: Vec<String>,
}

impl Form {
    pub fn describe(&self, (key, value): (&String, &String)) -> Value {
        json!({self.key: key, self.value: value})
    }
}

impl Change {
    /// For something new, which need have none.
    pub fn first(input: &mut Input, form: &Form) -> Result<Self, Failure> {
        Self::of(input.objects("Tags", 0..=MAX_TAGS).or_default()?, form)
    }

    pub fn setting(input: &mut Input, form: &Form) -> Result<Self, Failure> {
        Self::of(input.objects("Tags", 0..=MAX_TAGS).required()?, form)
    }

    fn of(tags: Vec<Input>, form: &Form) -> Result<Self, Failure> {
        let mut change = Self::default();
        for mut tag in tags {
            let key = tag.text(form.key, 1..=128).required()?;
            change
                .set
                .insert(key, tag.text(form.value, 0..=256).or_default()?);
            tag.finish()?;
        }
        Ok(change)
    }

    pub fn removing(input: &mut Input) -> Result<Self, Failure> {
        let removed = input.texts("TagKeys", 0..=1000, 1..=128).required()?;
        Ok(Self {
            removed,
            ..Self::default()
        })
    }

    pub fn is_empty(&self) -> bool {
        self.set.is_empty() && self.removed.is_empty()
    }

    pub fn apply(&self, tags: &mut Tags, form: &Form) -> Result<(), Failure> {
        // Vault's clients may have set more.
        let most = MAX_TAGS.max(tags.len());
        tags.retain(|key, _| !self.removed.contains(key));
        tags.extend(self.set.clone());
        match tags.len() <= most {
            true => Ok(()),
            false => Err(Failure::new(
                form.excess,
                "a key or a secret has at most 50 tags",
            )),
        }
    }
}
