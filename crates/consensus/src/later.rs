//! Bytes that their first reader makes, so that the thread which stores or sends a large snapshot also encodes it.

use std::{
    fmt,
    ops::Deref,
    sync::{Arc, LazyLock},
};

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Encoded like [`Bytes`], and as cheap to clone.
#[derive(Clone)]
pub struct Later(Kind);

#[derive(Clone)]
enum Kind {
    Made(Bytes),
    Due(Arc<LazyLock<Bytes, Maker>>),
}

type Maker = Box<dyn FnOnce() -> Bytes + Send>;

impl Later {
    pub fn new(make: impl FnOnce() -> Vec<u8> + Send + 'static) -> Self {
        let make: Maker = Box::new(|| make().into());
        Self(Kind::Due(Arc::new(LazyLock::new(make))))
    }

    /// `None` until somebody has read them.
    pub fn made(&self) -> Option<&Bytes> {
        match &self.0 {
            Kind::Made(bytes) => Some(bytes),
            Kind::Due(lazy) => LazyLock::get(lazy),
        }
    }

    /// At once, if these are made.
    pub fn map(self, change: impl FnOnce(Vec<u8>) -> Vec<u8> + Send + 'static) -> Self {
        match self.made() {
            Some(_) => change(self.into_vec()).into(),
            None => Self::new(|| change(self.into_vec())),
        }
    }

    pub fn into_vec(self) -> Vec<u8> {
        let bytes = Bytes::clone(&self);
        // The last handle gives them up without a copy.
        drop(self);
        bytes.into()
    }
}

impl Deref for Later {
    type Target = Bytes;

    fn deref(&self) -> &Bytes {
        match &self.0 {
            Kind::Made(bytes) => bytes,
            Kind::Due(lazy) => lazy,
        }
    }
}

impl From<Vec<u8>> for Later {
    fn from(bytes: Vec<u8>) -> Self {
        Self(Kind::Made(bytes.into()))
    }
}

impl PartialEq for Later {
    fn eq(&self, other: &Self) -> bool {
        **self == **other
    }
}

/// Snapshots hold secrets.
impl fmt::Debug for Later {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Later").finish_non_exhaustive()
    }
}

impl Serialize for Later {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Bytes::serialize(self, serializer)
    }
}

impl<'de> Deserialize<'de> for Later {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Bytes::deserialize(deserializer).map(|bytes| Self(Kind::Made(bytes)))
    }
}
