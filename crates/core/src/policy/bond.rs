//! What a keeper must show besides its URI.

use std::{collections::BTreeSet, fmt};

use serde::{Deserialize, Serialize};

use crate::ids::{AppName, Hash, PublicKey};

/// Who could vouch for a CA's keeper when it was named.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bond {
    /// `None` stands for the cluster's own, which change with its root.
    pub cas: BTreeSet<Option<Hash>>,
    /// `None` stands for whichever its URI names.
    pub apps: BTreeSet<Option<AppName>>,
    /// The delegates whose certificates count. Those of admins always do.
    pub certifiers: BTreeSet<PublicKey>,
    /// The keeper has been heard, and no certifier but its own is left.
    pub is_settled: bool,
    /// When the listed keys last changed at their source, if a keeper has said so.
    pub changed_ms: u64,
}

impl Bond {
    /// † Once the keeper's certifier is known, no other can make a second keeper.
    pub fn settle_on(&mut self, certifiers: &[PublicKey]) {
        if !std::mem::replace(&mut self.is_settled, true) {
            self.certifiers.retain(|it| certifiers.contains(it));
        }
    }

    /// Whether hearing its keeper would change who can be that.
    pub fn awaits_keeper(&self) -> bool {
        !self.is_settled && !self.certifiers.is_empty()
    }

    /// To what both allow.
    pub(super) fn narrow_as(&mut self, later: &Self) {
        let both = |it: &&Option<AppName>| self.has_app(it) && later.has_app(it);
        *self = Self {
            cas: &self.cas & &later.cas,
            apps: self.apps.union(&later.apps).filter(both).cloned().collect(),
            certifiers: &self.certifiers & &later.certifiers,
            is_settled: self.is_settled || later.is_settled,
            changed_ms: self.changed_ms,
        };
    }

    pub(super) fn has_app(&self, app: &Option<AppName>) -> bool {
        self.apps.contains(&None) || self.apps.contains(app)
    }
}

impl fmt::Display for Bond {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.cas.is_empty() {
            return f.write_str("the client of one app, which no CA made it");
        }
        let apps = self.apps.iter().map(|it| match it {
            Some(app) => format!("app {app}"),
            None => "the app in its URI".into(),
        });
        let cas = self.cas.iter().map(|it| match it {
            Some(hash) => format!("CA {hash:.16}"),
            None => "an admin".into(),
        });
        let keys = self.certifiers.iter().map(|it| format!("key {it}"));
        let [apps, vouchers] = [Vec::from_iter(apps), Vec::from_iter(cas.chain(keys))];
        let [apps, vouchers] = [apps, vouchers].map(|it| it.join(" or "));
        write!(f, "a client of {apps} that {vouchers} has certified")
    }
}
