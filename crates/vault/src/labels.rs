//! What Vault's and AWS's clients keep in a secret's or a key's labels: one JSON object of texts.
//!
//! Its fields are Vault's `custom_metadata`, which are also AWS's tags. Neither may have an empty name, so
//! that name holds the *note*: what else AWS's clients store, as JSON inside the text.

use std::collections::BTreeMap;

use bytes::Bytes;
use kedge_client::History;
use kedge_core::stages::NOTE;
use serde::{Serialize, de::DeserializeOwned};
use serde_json::{Value, json};

use crate::marks;

pub type Tags = BTreeMap<String, String>;

#[derive(Clone)]
pub struct Labels {
    pub tags: Tags,
    note: Option<String>,
}

impl Labels {
    pub fn of(history: &History) -> Self {
        let mut tags: Tags = serde_json::from_slice(&history.labels).unwrap_or_default();
        let note = tags.remove(NOTE);
        Self { tags, note }
    }

    pub fn has_note(&self) -> bool {
        self.note.is_some()
    }

    pub fn note<T: DeserializeOwned + Default>(&self) -> T {
        let note = self.note.as_ref();
        (note.and_then(|it| serde_json::from_str(it).ok())).unwrap_or_default()
    }

    pub fn set_note(&mut self, note: &impl Serialize) {
        self.note = Some(serde_json::to_string(note).expect("a note has only text keys"));
    }

    /// The bytes to store in place of this history's.
    pub fn replacing(mut self, history: &History) -> Bytes {
        self.tags.extend(self.note.map(|it| (NOTE.into(), it)));
        let bytes = match self.tags.is_empty() {
            true => Bytes::new(),
            false => json!(self.tags).to_string().into(),
        };
        marks::keep(&bytes, history)
    }
}

/// As Vault's clients see them. A Rust program may have stored any JSON there.
pub fn without_note(history: &History) -> Value {
    let mut labels: Value = serde_json::from_slice(&history.labels).unwrap_or_default();
    let fields = labels.as_object_mut();
    match fields.is_some_and(|it| it.remove(NOTE).is_some() && it.is_empty()) {
        true => Value::Null,
        false => labels,
    }
}
