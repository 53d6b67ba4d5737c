//! A part of the view that is copied and hashed only when it changes.

use std::{
    cell::Cell,
    ops::Deref,
    sync::{Arc, OnceLock},
};

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{format::Format, ids::Hash};

/// Encoded just like `T`.
#[derive(Debug, Clone, Default)]
pub struct Shared<T>(Arc<(T, OnceLock<Hash>)>);

/// A shortcut that is no part of a value's meaning.
#[derive(Debug, Clone, Default)]
pub(super) struct Aside<T>(pub T);

impl<T> PartialEq for Aside<T> {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl<T> Eq for Aside<T> {}

thread_local! {
    /// Serde hands a field no context, so this is kept for the length of one call.
    static DIGESTING_FOR: Cell<Option<Format>> = const { Cell::new(None) };
}

/// Like [`Hash::of`], but each [`Shared`] part stands in by its own digest, as in a Merkle tree.
pub fn digest<T: Serialize + ?Sized>(format: Format, label: &str, value: &T) -> Hash {
    let outer = DIGESTING_FOR.replace(Some(format));
    let hash = Hash::of(label, value);
    DIGESTING_FOR.set(outer);
    hash
}

/// The format of the view whose seal is being made.
pub(super) fn digesting_for() -> Option<Format> {
    DIGESTING_FOR.get()
}

impl<T: Clone + Serialize> Shared<T> {
    pub fn edit(&mut self) -> &mut T {
        let (value, digest) = Arc::make_mut(&mut self.0);
        // † A digest that outlived an edit would let one seal stand for two views.
        digest.take();
        value
    }

    pub fn digest(&self) -> Hash {
        *self
            .0
            .1
            .get_or_init(|| digest(Format::NEWEST, "kedge part", &self.0.0))
    }
}

impl<T> From<T> for Shared<T> {
    fn from(value: T) -> Self {
        Self(Arc::new((value, OnceLock::new())))
    }
}

impl<T> Deref for Shared<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0.0
    }
}

impl<T: PartialEq> PartialEq for Shared<T> {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0) || **self == **other
    }
}

impl<T: Eq> Eq for Shared<T> {}

impl<T: Clone + Serialize> Serialize for Shared<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match digesting_for().is_some() {
            true => self.digest().serialize(serializer),
            false => self.0.0.serialize(serializer),
        }
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Shared<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        T::deserialize(deserializer).map(Self::from)
    }
}
