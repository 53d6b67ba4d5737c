//! Orders that set an app's roles, and what it shares with other apps.

use std::collections::BTreeSet;

use kedge_core::{
    ids::AppName,
    limits::MAX_PATH_BYTES,
    policy::{App, PolicyChange, Role, RoleName},
};

use super::{State, orders::require};

/// A request is checked against each in turn.
const MAX_PREFIXES: usize = 64;
/// Every server holds them, and a whole view is one message.
const MAX_BYTES_AN_APP: usize = 64 << 10;
const MAX_BYTES: usize = 8 << 20;

impl State {
    pub(super) fn set_role(
        &mut self,
        app: AppName,
        name: RoleName,
        role: Option<Role>,
    ) -> Result<(), String> {
        let roles = &self.app(&app)?.roles;
        match &role {
            Some(Role(grants)) => self.check_room(&app, grants.iter().map(|it| &it.prefix))?,
            None => require(
                roles.contains_key(&name),
                format!("app {app} has no role {name}"),
            )?,
        }
        self.set(PolicyChange::Role(app, name, role));
        Ok(())
    }

    pub(super) fn share(
        &mut self,
        owner: AppName,
        with: AppName,
        prefixes: BTreeSet<String>,
    ) -> Result<(), String> {
        self.app(&with)?;
        require(owner != with, "an app shares with other apps only")?;
        match prefixes.is_empty() {
            true => require(
                self.app(&owner)?.shares.contains_key(&with),
                format!("app {owner} shares nothing with {with}"),
            )?,
            false => self.check_room(&owner, prefixes.iter())?,
        }
        self.set(PolicyChange::Share(owner, with, prefixes));
        Ok(())
    }

    fn app(&self, name: &AppName) -> Result<&App, String> {
        let app = self.view.policy.apps.get(name);
        app.ok_or_else(|| format!("there is no app {name}: check its name"))
    }

    fn check_room<'a>(
        &self,
        app: &AppName,
        mut prefixes: impl ExactSizeIterator<Item = &'a String>,
    ) -> Result<(), String> {
        require(
            (1..=MAX_PREFIXES).contains(&prefixes.len())
                && prefixes.all(|prefix| prefix.len() <= MAX_PATH_BYTES),
            "give 1 to 64 prefixes, of at most 1,024 bytes each",
        )?;
        let all = self.view.policy.apps.rights_bytes();
        require(
            self.app(app)?.rights_bytes() < MAX_BYTES_AN_APP && all < MAX_BYTES,
            "roles and shares take at most 64 KiB an app, and 8 MiB in all: delete some",
        )
    }
}
