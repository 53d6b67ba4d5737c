//! Which stored names a listing, a read by prefix or a watch shows.
//!
//! It shows a name exactly if a read of that name, by the same client, would give that very secret.

use std::sync::LazyLock;

use super::{App, Caller, Grant, Place, Policy, Right};
use crate::{error::Error, ids::AppId, limits::MAX_NAME_BYTES, revise::COPIES_FOLDER};

/// One app's stored names, as one client sees them.
#[derive(Clone, Copy)]
pub struct Sight<'a> {
    pub app: AppId,
    /// As in [`Place`].
    pub mount: &'a str,
    /// Without them, it shows every name.
    rules: Option<Rules<'a>>,
}

#[derive(Clone, Copy)]
struct Rules<'a> {
    policy: &'a Policy,
    /// The name of the app that stores them.
    owner: &'a str,
    copies: Copies<'a>,
}

/// Which of the deleted values in [`COPIES_FOLDER`] the client may read.
#[derive(Clone, Copy)]
enum Copies<'a> {
    All,
    WritableBy(&'a [Grant]),
}

impl Policy {
    /// Like [`Self::allow`]. Returns what the client sees of that app, and the name or prefix there.
    pub fn sight<'a>(
        &'a self,
        app: &'a App,
        caller: &'a Caller,
        right: Right,
        name: &'a str,
    ) -> Result<(Sight<'a>, &'a str), Error> {
        let place @ Place { mount, name, .. } = self.allow(app, caller, right, name)?;
        let (owner, copies) = match (mount.trim_matches(['@', '/']), self.role_of(app, caller)?) {
            ("", Some(role)) => (caller.app.as_str(), Copies::WritableBy(&role.0)),
            ("", None) if self.may_write(caller)? => (caller.app.as_str(), Copies::All),
            ("", None) => (caller.app.as_str(), Copies::WritableBy(&[])),
            (owner, _) => (owner, Copies::WritableBy(&[])),
        };
        let rules = Rules {
            policy: self,
            owner,
            copies,
        };
        let sight = Sight {
            app: place.app,
            mount,
            rules: Some(rules),
        };
        Ok((sight, name))
    }
}

impl From<AppId> for Sight<'_> {
    fn from(app: AppId) -> Self {
        Self {
            app,
            mount: "",
            rules: None,
        }
    }
}

impl Sight<'_> {
    pub fn shows(&self, stored: &str) -> bool {
        self.fits(stored.as_bytes()) && self.skip(stored.as_bytes()).is_none()
    }

    /// Whether it is still short enough to be asked for, with its mount.
    pub fn fits(&self, stored: &[u8]) -> bool {
        self.mount.len() + stored.len() <= MAX_NAME_BYTES
    }

    /// Whether a share has put this name out of reach.
    pub fn is_mounted_over(&self, stored: &str) -> bool {
        (self.rules).is_some_and(|it| it.policy.mount_of(it.owner, stored).is_some())
    }

    /// As much of a stored name as fits with the mount, in whole characters.
    pub fn stem<'n>(&self, stored: &'n [u8]) -> &'n str {
        let part = &stored[..stored.len().min(MAX_NAME_BYTES - self.mount.len())];
        part.utf8_chunks().next().map_or("", |it| it.valid())
    }

    /// For a page that ends at this stored name. For one that does not fit, it is the last text before it that does.
    pub fn next(&self, stored: &[u8]) -> String {
        let mut next = self.name(self.stem(stored).as_bytes());
        if !self.fits(stored) {
            next.push_str(["", "\x7f", "\u{7ff}", "\u{ffff}"][MAX_NAME_BYTES - next.len()]);
        }
        next
    }

    /// If the client may not learn of this name: the least later one that it might. So a scan steps
    /// over a hidden folder at once, and neither its pages nor its time tell what is in there.
    pub fn skip(&self, stored: &[u8]) -> Option<String> {
        let (rules, [b'@' | b'.', ..]) = (self.rules?, stored) else {
            return None;
        };
        let stored = str::from_utf8(stored).ok()?;
        // The character after `/`.
        let past = |folder: &str| format!("{}0", folder.trim_end_matches('/'));
        // † A name under a mount means the other app's secret, and never this one.
        if let Some((mount, ..)) = rules.policy.mount_of(rules.owner, stored) {
            return Some(past(mount));
        }
        let Copies::WritableBy(grants) = rules.copies else {
            return None;
        };
        let writable = grants.iter().filter(|it| it.right == Right::Write);
        let writable = writable.map(|it| &it.prefix);
        if !stored.starts_with(COPIES_FOLDER) || writable.clone().any(|it| stored.starts_with(it)) {
            return None;
        }
        let later = writable.filter(|it| it.as_str() > stored).cloned();
        later.chain([past(COPIES_FOLDER)]).min()
    }

    /// The name by which the client knows it.
    pub fn name(&self, stored: &[u8]) -> String {
        [self.mount, &String::from_utf8_lossy(stored)].concat()
    }

    /// The same place in the order of names, as the app that stores them knows it.
    pub fn unmount<'n>(&self, after: Option<&'n str>) -> Option<&'n str> {
        /// Longer than a name, and of the last character there is.
        static END: LazyLock<String> =
            LazyLock::new(|| char::MAX.to_string().repeat(MAX_NAME_BYTES / 4 + 1));
        let after = after?;
        (after.strip_prefix(self.mount)).or_else(|| (after > self.mount).then_some(END.as_str()))
    }
}
