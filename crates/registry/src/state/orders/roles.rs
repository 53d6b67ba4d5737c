//! Orders that set an app's roles, what it shares with other apps, and which of its keys decrypt under a lease.

use std::collections::BTreeSet;

use kedge_core::{
    format::Format,
    ids::AppName,
    limits::MAX_PATH_BYTES,
    policy::{App, Apps, PolicyChange, Right, Role, RoleName},
};

use super::{
    plan::{Planned, Planner, Step},
    signed::require,
};
use crate::admin::Action;

/// A request is checked against each in turn.
const MAX_PREFIXES: usize = 64;
/// Every server holds them, and a whole view is one message.
const MAX_BYTES_AN_APP: usize = 64 << 10;
const MAX_BYTES: usize = 8 << 20;
const NO_ROOM: &str = "roles and shares take at most 64 KiB an app, and 8 MiB in all: delete some";

impl Planner<'_> {
    pub(super) fn set_role(
        &mut self,
        app: &AppName,
        name: &RoleName,
        new: Option<&Role>,
    ) -> Planned {
        let now = self.policy.apps.get(app).and_then(|it| it.roles.get(name));
        let keeps =
            |right: Right, prefix| new.is_some_and(|it| it.grant_for(right, prefix).is_some());
        let lost =
            (now.into_iter().flat_map(|it| it.0.iter())).filter(|it| !keeps(it.right, &it.prefix));
        self.about(format!("role {app} {name}"));
        self.rests_on(now, now != new);
        self.takes_away(lost.map(|grant| format!("role {name}'s right to {grant}")));
        self.app(app)?;
        let change = PolicyChange::Role(app.clone(), name.clone(), new.cloned());
        match new {
            Some(Role(grants)) => {
                self.check_room(app, &change, grants.iter().map(|it| &it.prefix))?
            }
            None => require(now.is_some(), format!("app {app} has no role {name}"))?,
        }
        Ok(vec![Step::Set(change)])
    }

    pub(super) fn share(
        &mut self,
        owner: &AppName,
        with: &AppName,
        new: &BTreeSet<String>,
    ) -> Planned {
        let now = (self.policy.apps.get(owner)).and_then(|it| it.shares.get(with));
        let is_lost = |old: &&String| !new.iter().any(|it| old.starts_with(it));
        let lost = now.into_iter().flatten().filter(is_lost);
        self.about(format!("share {owner} {with}"));
        self.replaces(now, new);
        self.takes_away(lost.map(|it| format!("app {with}'s right to read {it:?}")));
        let hides = now.is_none() && !new.is_empty();
        self.takes_away(
            hides.then(|| format!("app {with}'s own secrets under @{owner}/, if it has any")),
        );
        self.app(with)?;
        require(owner != with, "an app shares with other apps only")?;
        let change = PolicyChange::Share(owner.clone(), with.clone(), new.clone());
        match new.is_empty() {
            true => require(
                self.app(owner)?.shares.contains_key(with),
                format!("app {owner} shares nothing with {with}"),
            )?,
            false => self.check_room(owner, &change, new.iter())?,
        }
        Ok(vec![Step::Set(change)])
    }

    pub(super) fn lease_decrypts(&mut self, app: &AppName, new: &BTreeSet<String>) -> Planned {
        self.about(format!("leased decrypts {app}"));
        self.replaces(self.policy.apps.get(app).map(|it| &it.leased_decrypts), new);
        self.app(app)?;
        let change = PolicyChange::LeasedDecrypts(app.clone(), new.clone());
        if !new.is_empty() {
            self.check_room(app, &change, new.iter())?;
        }
        Ok(vec![Step::Set(change)])
    }

    pub(super) fn lease_derives(&mut self, app: &AppName, are_leased: bool) -> Planned {
        self.about(format!("leased derives {app}"));
        self.replaces(
            self.policy.apps.get(app).map(|it| !it.confirms_derives),
            are_leased,
        );
        self.app(app)?;
        Ok(vec![Step::Set(PolicyChange::ConfirmDerives(
            app.clone(),
            !are_leased,
        ))])
    }

    fn check_room<'a>(
        &self,
        app: &AppName,
        change: &PolicyChange,
        mut prefixes: impl ExactSizeIterator<Item = &'a String>,
    ) -> Result<(), String> {
        require(
            (1..=MAX_PREFIXES).contains(&prefixes.len())
                && prefixes.all(|prefix| prefix.len() <= MAX_PATH_BYTES),
            "give 1 to 64 prefixes, of at most 1,024 bytes each",
        )?;
        let (own, may_shrink) = (self.app(app)?, self.view.format >= Format::V6);
        // A policy is judged as a whole.
        if may_shrink && matches!(self.signed.order.action, Action::ApplyPolicy(_))
            || own.rights_bytes() < MAX_BYTES_AN_APP && self.policy.apps.rights_bytes() < MAX_BYTES
        {
            return Ok(());
        }
        require(may_shrink, NO_ROOM)?;
        let mut after = self.policy.clone();
        after.apply(change.clone());
        check_growth([&self.policy.apps, &after.apps], [app])
    }
}

/// For an order that changes these apps at once. What is too large already may still shrink.
pub(super) fn check_growth<'a>(
    [before, after]: [&Apps; 2],
    changed: impl IntoIterator<Item = &'a AppName>,
) -> Result<(), String> {
    let fits = |name| {
        let bytes = |apps: &Apps| apps.get::<AppName>(name).map_or(0, App::rights_bytes);
        bytes(after) <= MAX_BYTES_AN_APP || bytes(after) <= bytes(before)
    };
    require(
        changed.into_iter().all(fits)
            && after.rights_bytes() <= MAX_BYTES.max(before.rights_bytes()),
        NO_ROOM,
    )
}
