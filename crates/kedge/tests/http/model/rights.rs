//! Who is who, and may do what with which name, as `docs/operate/roles.md` and `docs/operate/revocation.md` say.
//! It shares no logic with the product.

use std::collections::{BTreeMap, BTreeSet};

use kedge_core::policy::Right;

use super::people::Person;

/// An app's, a role's or a CA's.
pub type Label = &'static str;

pub const APPS: [Label; 3] = ["shop", "bank", "mail"];
pub const ROLE: Label = "api";
const COPIES: &str = ".vault-deleted/";

#[derive(Debug, Clone, Default, PartialEq)]
pub struct Rights {
    pub revoked_apps: BTreeSet<Label>,
    /// An instance within its app, or a URI with no app.
    pub revoked_clients: BTreeSet<(Option<Label>, String)>,
    /// Each app's one role.
    pub roles: BTreeMap<Label, Vec<(Right, String)>>,
    /// By owner and reader. An entry stays when its share ends.
    pub shares: BTreeMap<(Label, Label), BTreeSet<String>>,
    pub cas: BTreeMap<Label, Vec<Mapping>>,
    pub revoked_cas: BTreeSet<Label>,
    /// Those that are not ten.
    pub versions: BTreeMap<Label, usize>,
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Access {
    Read,
    Write,
    Role,
}

#[derive(Debug, Clone, PartialEq)]
pub struct Mapping {
    /// The URI's last segment, or `*`.
    pub service: Label,
    /// Without one, the URI names it.
    pub app: Option<Label>,
    pub access: Access,
}

/// A client that is let in.
#[derive(Debug, Clone, PartialEq)]
pub struct Standing {
    pub app: Label,
    pub instance: String,
    /// `None` without a role, and empty if its role is missing.
    pub grants: Option<Vec<(Right, String)>>,
    pub may_write: bool,
    /// The CA that admits it. It must connect again when that changes.
    ca: Option<Label>,
}

impl Rights {
    pub fn app_of(&self, person: &Person) -> Option<Label> {
        self.identify(person).map(|it| it.0)
    }

    pub fn standing(&self, person: &Person) -> Option<Standing> {
        let (app, access, ca) = self.identify(person)?;
        let mut below = person.issuers.iter().take_while(|it| Some(**it) != ca);
        let is_barred = below.any(|it| self.revoked_cas.contains(it))
            || self.revoked_apps.contains(app)
            || self.revoked_clients.contains(&person.client());
        let role = || self.roles.get(app).cloned().unwrap_or_default();
        (!is_barred).then(|| Standing {
            app,
            instance: person.instance.clone(),
            grants: (access == Access::Role).then(role),
            may_write: access == Access::Write,
            ca,
        })
    }

    pub fn may(&self, who: &Standing, right: Right, asked: &str) -> bool {
        let mut needed = right;
        let is_of_secrets =
            |it| matches!(it, Right::Read | Right::Write | Right::List | Right::Watch);
        if is_of_secrets(right) {
            let (app, name) = self.place(who.app, asked);
            let is_copy = right == Right::Read && name.starts_with(COPIES);
            if app != who.app {
                let is_shared =
                    (self.shares[&(app, who.app)].iter()).any(|it| name.starts_with(it));
                let is_passed_on = self.place(app, name).0 != app;
                let is_suspended = self.revoked_apps.contains(app);
                if right == Right::Write || !is_shared || is_passed_on || is_suspended || is_copy {
                    return false;
                }
            } else if is_copy {
                needed = Right::Write;
            }
        }
        let gives = |given| given == needed || (needed == Right::Read && is_of_secrets(given));
        match &who.grants {
            Some(grants) => (grants.iter()).any(|it| gives(it.0) && asked.starts_with(&it.1)),
            None => !matches!(needed, Right::Write | Right::Manage) || who.may_write,
        }
    }

    /// The app whose secret `asked` means in `app`, and its name there.
    pub fn place<'a>(&self, app: Label, asked: &'a str) -> (Label, &'a str) {
        let mounted = |owner: &Label| {
            let name = asked.strip_prefix(&format!("@{owner}/"))?;
            (self.shares.contains_key(&(*owner, app))).then_some((*owner, name))
        };
        APPS.iter().find_map(mounted).unwrap_or((app, asked))
    }

    /// The name under which a listing of `prefix` shows a secret: only if a read of that gives it.
    pub fn shown(&self, who: &Standing, prefix: &str, stored: (Label, &str)) -> Option<String> {
        let (app, rest) = self.place(who.app, prefix);
        let name = format!("{}{}", prefix.strip_suffix(rest)?, stored.1);
        let is_same = app == stored.0 && self.place(who.app, &name) == stored;
        (is_same && name.starts_with(prefix) && self.may(who, Right::Read, &name)).then_some(name)
    }

    /// The nearest trusted CA whose mappings know the URI decides.
    fn identify(&self, person: &Person) -> Option<(Label, Access, Option<Label>)> {
        if let Some(access) = person.access {
            return Some((person.app, access, None));
        }
        let mut trusted = person
            .issuers
            .iter()
            .filter(|it| !self.revoked_cas.contains(*it));
        trusted.find_map(|ca| {
            let mapping = self.cas.get(ca)?.iter().find(|it| it.matches(person))?;
            Some((mapping.app.unwrap_or(person.app), mapping.access, Some(*ca)))
        })
    }
}

impl Mapping {
    pub fn matches(&self, person: &Person) -> bool {
        self.service == "*" || person.instance.rsplit('/').next() == Some(self.service)
    }
}
