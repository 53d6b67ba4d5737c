//! A part of the view that is copied and hashed only when it changes.

use std::{
    cell::Cell,
    ops::Deref,
    sync::{Arc, OnceLock},
};

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::ids::Hash;

/// Encoded just like `T`.
#[derive(Debug, Clone, Default)]
pub struct Shared<T>(Arc<(T, OnceLock<Hash>)>);

thread_local! {
    /// Serde hands a field no context, so this is kept for the length of one call.
    static IS_DIGESTING: Cell<bool> = const { Cell::new(false) };
}

/// Like [`Hash::of`], but each [`Shared`] part stands in by its own digest, as in a Merkle tree.
pub fn digest<T: Serialize + ?Sized>(label: &str, value: &T) -> Hash {
    let outer = IS_DIGESTING.replace(true);
    let hash = Hash::of(label, value);
    IS_DIGESTING.set(outer);
    hash
}

impl<T: Clone + Serialize> Shared<T> {
    pub fn edit(&mut self) -> &mut T {
        let (value, digest) = Arc::make_mut(&mut self.0);
        // † A digest that outlived an edit would let one seal stand for two views.
        digest.take();
        value
    }

    pub fn digest(&self) -> Hash {
        *self.0.1.get_or_init(|| digest("kedge part", &self.0.0))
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
        match IS_DIGESTING.get() {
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
