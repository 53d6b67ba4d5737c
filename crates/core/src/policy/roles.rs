//! What a client may do with which name. [`Policy::allow`] is the one rule, for every request.

use std::{collections::BTreeSet, fmt, str::FromStr, sync::Arc};

use serde::{Deserialize, Serialize};

use super::{App, Caller, Policy};
use crate::{
    error::{Code, Error},
    ids::{AppId, AppName, InvalidAppName},
    revise::COPIES_FOLDER,
};

/// It has the form of an app's name.
pub type RoleName = AppName;

#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    strum::Display,
    strum::EnumString,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Right {
    Read,
    Write,
    List,
    Watch,
    Derive,
    /// These are over [named keys](crate::named). Each includes the first.
    Describe,
    Encrypt,
    Decrypt,
    Rewrap,
    Hmac,
    Sign,
    Verify,
    Manage,
    /// [`Self::Manage`] includes it.
    Rotate,
}

impl Right {
    pub fn is_over_keys(self) -> bool {
        self >= Self::Describe
    }

    pub(super) fn includes(self, right: Self) -> bool {
        let given = self;
        // † Listings, watches and refused writes all show which names exist, so each comes with reading.
        given == right
            || (right == Right::Read && given != Right::Derive && !given.is_over_keys())
            || (right == Right::Describe && given.is_over_keys())
            || (right == Right::Rotate && given == Right::Manage)
    }

    /// Whether a certificate with no role has it only if it may write.
    pub fn is_to_change(self) -> bool {
        matches!(self, Self::Write | Self::Manage | Self::Rotate)
    }
}

/// A right over the names, or for [`Right::Derive`] the paths, that start with `prefix`.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Grant {
    pub right: Right,
    pub prefix: String,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Role(pub Arc<[Grant]>);

/// The last part of a `kedge://` URI.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Access {
    /// Read, list, watch and derive anything of the app's.
    Read,
    /// The same, and write.
    Write,
    Role(RoleName),
}

/// Where a name that a client asks for is stored.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Place<'a> {
    pub app: AppId,
    /// `@OWNER/` if another app shares it, and otherwise empty.
    pub mount: &'a str,
    /// The rest, which is its name in `app`.
    pub name: &'a str,
}

impl Policy {
    /// `app` is what [`Policy::authorize`] returned. For a listing or a watch, `name` is the prefix.
    /// The answer never depends on what is stored, so a refusal tells nothing of that.
    pub fn allow<'a>(
        &self,
        app: &App,
        caller: &Caller,
        right: Right,
        name: &'a str,
    ) -> Result<Place<'a>, Error> {
        let role = self.role_of(app, caller)?;
        let own = Place {
            app: app.id,
            mount: "",
            name,
        };
        // A path names no other app's key, or sharing would change keys that are in use.
        let shared = (right < Right::Derive).then(|| self.shared(caller, right, name));
        let place = shared.flatten().transpose()?.unwrap_or(own);
        // An agent of release 0.1.0 keeps deleted values as secrets, for those who could undelete them.
        let is_deleted = right == Right::Read && place.name.starts_with(COPIES_FOLDER);
        if is_deleted && place.app != app.id {
            return Err(forbid(DELETED));
        }
        let right = if is_deleted { Right::Write } else { right };
        match role {
            Some(role) => role.allow(right, name)?,
            None if right.is_to_change() && !self.may_write(caller)? => {
                return Err(forbid(if is_deleted { DELETED } else { READ_ONLY }));
            }
            None => {}
        }
        Ok(place)
    }

    /// `None` for a name of the caller's own app.
    fn shared<'a>(
        &self,
        caller: &Caller,
        right: Right,
        asked: &'a str,
    ) -> Option<Result<Place<'a>, Error>> {
        let (mount, owner, prefixes) = self.mount_of(caller.app.as_str(), asked)?;
        let (owner_name, name) = (mount.trim_matches(['@', '/']), &asked[mount.len()..]);
        // † Only what lies wholly within a shared prefix, and only to read.
        let is_shared = prefixes.iter().any(|prefix| name.starts_with(prefix));
        Some(if right == Right::Write {
            Err(forbid(format!(
                "only app {owner_name} may write its secrets"
            )))
        } else if owner.revoked || !is_shared {
            let why = format!("app {owner_name} does not share all of this with this app");
            Err(forbid(why))
        } else if let Some((inner, ..)) = self.mount_of(owner_name, name) {
            Err(forbid(format!(
                "in app {owner_name}, {inner} means another app's secrets, which it cannot pass on"
            )))
        } else {
            let app = owner.id;
            Ok(Place { app, mount, name })
        })
    }

    /// The `@OWNER/` that starts `name`, if in `app` it means that owner's secrets. With it come the
    /// owner, and the prefixes that it shares now.
    pub fn mount_of<'n>(
        &self,
        app: &str,
        name: &'n str,
    ) -> Option<(&'n str, &App, &BTreeSet<String>)> {
        let (owner_name, rest) = name.strip_prefix('@')?.split_once('/')?;
        let owner = self.apps.get(owner_name)?;
        let mount = &name[..name.len() - rest.len()];
        Some((mount, owner, owner.shares.get(app)?))
    }
}

const DELETED: &str = "this is a deleted value, which only a certificate that may write can read";
const READ_ONLY: &str =
    "this certificate may only read and derive; ask for one issued with --write";

impl Policy {
    pub(super) fn may_write(&self, caller: &Caller) -> Result<bool, Error> {
        Ok((self.remapped(caller)?).map_or(caller.may_write, |it| it == Access::Write))
    }

    /// `None` if neither the caller's certificate nor its CA's mappings name a role.
    pub fn role_of<'a>(&self, app: &'a App, caller: &Caller) -> Result<Option<&'a Role>, Error> {
        let remapped = self.remapped(caller)?.map(|it| it.role());
        let Some(name) = remapped.as_ref().unwrap_or(&caller.role) else {
            return Ok(None);
        };
        // † A role that is missing gives nothing, and not the rights of a certificate without one.
        let missing = || {
            forbid(format!(
                "this app has no role {name}; an admin can run `kedge app role`"
            ))
        };
        app.roles.get(name).ok_or_else(missing).map(Some)
    }
}

impl Role {
    /// Release 0.4.0 can't decode it.
    pub fn needs_format_5(&self) -> bool {
        self.0.iter().any(|it| it.right == Right::Rotate)
    }

    /// The first grant that allows it.
    pub fn grant_for(&self, right: Right, name: &str) -> Option<&Grant> {
        (self.0.iter()).find(|grant| grant.right.includes(right) && name.starts_with(&grant.prefix))
    }

    pub fn allow(&self, right: Right, name: &str) -> Result<(), Error> {
        self.grant_for(right, name).map(drop).ok_or_else(|| {
            let grants = self.0.iter().filter(|grant| grant.right == right);
            let prefixes = grants
                .take(3)
                .map(|grant| format!("; it may under {:?}", grant.prefix));
            let prefixes = String::from_iter(prefixes);
            forbid(format!(
                "this certificate's role may not {right} this{prefixes}"
            ))
        })
    }
}

impl Access {
    pub fn of(may_write: bool, role: Option<&RoleName>) -> Self {
        match role {
            Some(role) => Self::Role(role.clone()),
            None if may_write => Self::Write,
            None => Self::Read,
        }
    }

    pub fn role(&self) -> Option<RoleName> {
        match self {
            Self::Role(role) => Some(role.clone()),
            Self::Read | Self::Write => None,
        }
    }

    /// The app, the instance and the access of `kedge://APP/INSTANCE/ACCESS`.
    pub fn split_uri(uri: &str) -> Option<(AppName, &str, Self)> {
        let (app, rest) = uri.strip_prefix("kedge://")?.split_once('/')?;
        let (instance, access) = rest.split_once('/').filter(|it| !it.0.is_empty())?;
        Some((app.parse().ok()?, instance, access.parse().ok()?))
    }
}

impl FromStr for Access {
    type Err = InvalidAppName;

    fn from_str(text: &str) -> Result<Self, InvalidAppName> {
        Ok(match text {
            "read" => Self::Read,
            "write" => Self::Write,
            _ => Self::Role(text.strip_prefix("role=").ok_or(InvalidAppName)?.parse()?),
        })
    }
}

impl fmt::Display for Access {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Read => f.write_str("read"),
            Self::Write => f.write_str("write"),
            Self::Role(role) => write!(f, "role={role}"),
        }
    }
}

impl fmt::Display for Grant {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {:?}", self.right, self.prefix)
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&Vec::from_iter(self.0.iter().map(Grant::to_string)).join(", "))
    }
}

fn forbid(why: impl Into<String>) -> Error {
    Error::new(Code::Forbidden, why)
}
