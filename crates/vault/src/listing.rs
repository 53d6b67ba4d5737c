//! The names that a listing gathers over its pages.

use serde::Serialize;

use crate::{
    Source,
    answer::{self, Answer, Failure, missing},
};

/// What a name takes besides its own bytes.
const NAME_BYTES: usize = 32;

#[derive(Default, Serialize)]
pub(crate) struct Listing {
    keys: Vec<Box<str>>,
    #[serde(skip)]
    unpaid_bytes: usize,
}

impl Listing {
    pub fn last(&self) -> Option<&str> {
        self.keys.last().map(|it| &**it)
    }

    pub fn push(&mut self, name: &str) {
        self.unpaid_bytes += NAME_BYTES + name.len();
        self.keys.push(name.into());
    }

    /// Before it waits for another page.
    pub fn keep(&mut self, source: &impl Source) -> Result<(), Failure> {
        Ok(source.keep_names(std::mem::take(&mut self.unpaid_bytes))?)
    }

    pub fn answer(mut self, hidden: Option<&str>) -> Answer {
        self.keys.retain(|it| Some(&**it) != hidden);
        match self.keys.is_empty() {
            true => Err(missing()),
            false => Ok(answer::data(&self)),
        }
    }
}
