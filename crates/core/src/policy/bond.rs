//! What a keeper must show besides its URI.

use std::{collections::BTreeSet, fmt};

use serde::{Deserialize, Serialize};

use super::KeyHistory;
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
    /// The others that may have certified it by then, as far as the admin log could say. Each counts until it does so again.
    pub presumed: BTreeSet<PublicKey>,
    /// Nobody was known to have certified it, so the first to do so is its certifier.
    pub is_vacant: bool,
    pub history: KeyHistory,
}

impl Bond {
    pub(super) fn counts(&self, delegate: &PublicKey) -> bool {
        self.certifiers.contains(delegate) || self.presumed.contains(delegate)
    }

    /// The first keeper is known, with the delegate that has certified it, if one has.
    pub fn fill(&mut self, certifier: Option<PublicKey>) {
        if std::mem::take(&mut self.is_vacant) {
            // † Once the keeper's certifier is known, no other can make a second keeper.
            let presumed = std::mem::take(&mut self.presumed);
            (self.certifiers).extend(certifier.filter(|it| presumed.contains(it)));
        }
    }

    /// To what both allow. Their histories are another matter.
    pub(super) fn narrow_as(&mut self, later: &Self) {
        let both = |it: &&Option<AppName>| self.has_app(it) && later.has_app(it);
        let certifiers = &self.certifiers & &later.certifiers;
        let presumed = self.certifiers.union(&self.presumed).copied();
        *self = Self {
            cas: &self.cas & &later.cas,
            apps: self.apps.union(&later.apps).filter(both).cloned().collect(),
            presumed: (presumed.filter(|it| later.counts(it) && !certifiers.contains(it)))
                .collect(),
            certifiers,
            is_vacant: self.is_vacant && later.is_vacant,
            history: self.history.clone(),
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
        let keys = (self.certifiers.union(&self.presumed)).map(|it| format!("key {it}"));
        let [apps, vouchers] = [Vec::from_iter(apps), Vec::from_iter(cas.chain(keys))];
        let [apps, vouchers] = [apps, vouchers].map(|it| it.join(" or "));
        write!(f, "a client of {apps} that {vouchers} has certified")
    }
}
