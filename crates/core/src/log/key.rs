//! What a record is stored under.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::ids::AppId;

/// Ordered by app, then space, then the name's bytes.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Key {
    pub app: AppId,
    pub space: Space,
    pub name: Box<str>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Space {
    Secret,
    /// What a write with an `Idempotency-Key` answered, under that key.
    Idempotency,
    /// An app's own [`Settings`], under the empty name, its [mounts](Key::mount) and its [reservations](Key::reservation).
    Settings,
    /// [Named keys](crate::named).
    Key,
}

impl Key {
    pub fn secret(app: AppId, name: &str) -> Self {
        Self {
            app,
            space: Space::Secret,
            name: name.into(),
        }
    }

    pub fn named(app: AppId, name: &str) -> Self {
        Self {
            space: Space::Key,
            ..Self::secret(app, name)
        }
    }

    pub fn parts(&self) -> (AppId, Space, &[u8]) {
        (self.app, self.space, self.name.as_bytes())
    }

    pub fn settings(app: AppId) -> Self {
        Self {
            space: Space::Settings,
            ..Self::secret(app, "")
        }
    }

    /// From format 4. Its record's version is where in the log `@OWNER/` came to mean the owner's secrets in this app.
    pub fn mount(app: AppId, owner: &str) -> Self {
        Self {
            name: format!("@{owner}/").into(),
            ..Self::settings(app)
        }
    }

    /// From format 5. Its record has the highest number that is reserved for this named key's next seeds.
    pub fn reservation(&self) -> Self {
        Self {
            name: format!("#{}", self.name).into(),
            ..Self::settings(self.app)
        }
    }

    /// Its value tells the versions of this name's destroyed keys from others. No key's name starts with a slash.
    pub fn tombstone(&self) -> Self {
        Self {
            name: format!("#/{}", self.name).into(),
            ..Self::settings(self.app)
        }
    }

    /// The reverse of [`Self::reservation`].
    pub fn reserved_for(&self) -> Self {
        Self::named(self.app, &self.name[1..])
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Key({:?}, {:?}, ..)", self.app, self.space)
    }
}
