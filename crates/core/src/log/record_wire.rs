//! A record's bytes. One that format 1 can hold has format 1's, and with them its old digest.

use std::borrow::Cow;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Details, Key, Record, Revision, Space, Steps, ValueRef};
use crate::ids::AppId;

/// It follows the app's id. The first two variants are numbered as format 1 numbers its spaces.
#[derive(Serialize, Deserialize)]
enum Layout<'a> {
    PlainSecret(Plain<'a>),
    PlainIdempotency(Plain<'a>),
    History {
        space: Space,
        name: Cow<'a, str>,
        version: u64,
        revisions: Cow<'a, [Revision]>,
        expires_ms: Option<u64>,
        expired: bool,
        details: Option<Details>,
    },
    /// Format 3's, for a secret with a value that names its writer.
    Stepped {
        name: Cow<'a, str>,
        version: u64,
        steps: Steps<'a>,
        expires_ms: Option<u64>,
        expired: bool,
        details: Option<Cow<'a, Details>>,
    },
}

#[derive(Serialize, Deserialize)]
struct Plain<'a> {
    name: Cow<'a, str>,
    current: ValueRef,
    previous: Option<ValueRef>,
    expires_ms: Option<u64>,
}

impl Serialize for Record {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Key { app, space, name } = &self.key;
        let plain = self.as_plain().map(|(current, previous)| Plain {
            name: Cow::Borrowed(name),
            current,
            previous,
            expires_ms: self.expires_ms,
        });
        let layout = match (plain, space) {
            (Some(plain), Space::Secret) => Layout::PlainSecret(plain),
            (Some(plain), Space::Idempotency) => Layout::PlainIdempotency(plain),
            (_, Space::Secret) if self.names_a_writer() => Layout::Stepped {
                name: Cow::Borrowed(name),
                version: self.version,
                steps: Steps::Lent(&self.revisions),
                expires_ms: self.expires_ms,
                expired: self.expired,
                details: self.details.as_deref().map(Cow::Borrowed),
            },
            _ => Layout::History {
                space: *space,
                name: Cow::Borrowed(name),
                version: self.version,
                revisions: Cow::Borrowed(&self.revisions),
                expires_ms: self.expires_ms,
                expired: self.expired,
                details: self.details.as_deref().copied(),
            },
        };
        (app, layout).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Record {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (app, layout) = <(AppId, Layout)>::deserialize(deserializer)?;
        let key = |space, name: Cow<str>| Key {
            app,
            space,
            name: name.into(),
        };
        let plain = |space, it: Plain| {
            Self::plain(key(space, it.name), it.current, it.previous, it.expires_ms)
        };
        Ok(match layout {
            Layout::PlainSecret(it) => plain(Space::Secret, it),
            Layout::PlainIdempotency(it) => plain(Space::Idempotency, it),
            Layout::History {
                space,
                name,
                version,
                revisions,
                expires_ms,
                expired,
                details,
            } => Self {
                key: key(space, name),
                version,
                revisions: revisions[..].into(),
                expires_ms,
                expired,
                details: details.map(Box::new),
            },
            Layout::Stepped {
                name,
                version,
                steps,
                expires_ms,
                expired,
                details,
            } => Self {
                key: key(Space::Secret, name),
                version,
                revisions: steps.into_revisions(),
                expires_ms,
                expired,
                details: details.map(|it| Box::new(it.into_owned())),
            },
        })
    }
}
