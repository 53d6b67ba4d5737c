//! Certificates that end with their certifier, or when renewals are turned off.

use std::sync::Arc;

use super::{Policy, UriScheme};
use crate::custody::{Custody, CustodyChange, ENDED};

impl Policy {
    /// Whether renewals are on. Revoking the CAs that renew does not turn them off.
    pub fn renews(&self) -> bool {
        self.custody.renewals.map_or_else(
            || {
                let has_own = self
                    .client_cas
                    .values()
                    .any(|it| it.uris == UriScheme::Native);
                let revoked = self.revoked_cas.values().filter(|_| !has_own);
                self.client_cas
                    .values()
                    .chain(revoked)
                    .any(|it| it.renews())
            },
            |word| !word.revoked,
        )
    }

    /// Ends the certificates that `other` has ended by an order that this policy has not seen.
    pub(crate) fn keep_endings(&mut self, other: &Custody) {
        let is_disowned = |custody: &Custody, key| {
            custody.graces.get(key).and_then(|it| it.get(&None)) == Some(&ENDED)
        };
        for key in other.graces.keys().filter(|it| is_disowned(other, *it)) {
            if !is_disowned(&self.custody, key) && !self.admins.keys.contains(key) {
                self.custody.edit().apply(CustodyChange::Disown(*key));
            }
        }
        if other.renewals.is_some_and(|it| it.revoked) && other.renewals > self.custody.renewals {
            let own = self.custody.edit();
            (own.renewal_mark, own.renewals) = (other.renewal_mark, other.renewals);
            for ca in self.client_cas.values_mut().filter(|it| it.renews()) {
                Arc::make_mut(ca).renewers.clear();
            }
        }
    }
}
