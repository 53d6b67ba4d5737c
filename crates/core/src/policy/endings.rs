//! Certificates that end with their certifier, or when renewals are turned off.

use std::sync::Arc;

use super::{Policy, Subject, UriScheme};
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

    /// Whether it lists a CA of a cluster that it was restored from, whose later certifiers it can't know.
    pub fn has_inherited_cas(&self) -> bool {
        let all = self.client_cas.values().chain(self.revoked_cas.values());
        all.filter(|it| it.uris == UriScheme::Native).count() > 1 + self.custody.roots.later.len()
    }

    /// † Only a listing keeps a revoked intermediate's clients from its root. This follows the merge of the standings.
    pub fn list_revoked_cas(&mut self, other: &Self) {
        for (hash, ca) in &other.revoked_cas {
            if self.is_revoked(&Subject::ClientCa(*hash)) {
                self.revoked_cas.entry(*hash).or_insert_with(|| ca.clone());
            }
        }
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
        // An admin in office loses only what they certified as a delegate.
        for (key, ends) in &other.graces {
            for app in ends.iter().filter(|it| *it.1 == ENDED).flat_map(|it| it.0) {
                let own = self
                    .custody
                    .graces
                    .get(key)
                    .and_then(|it| it.get(&Some(app.clone())));
                if own != Some(&ENDED)
                    && !is_disowned(&self.custody, key)
                    && !other.stands_by(key, app)
                {
                    let own = self.custody.edit();
                    own.apply(CustodyChange::Grace(*key, Some(app.clone()), ENDED));
                    own.apply(CustodyChange::Dismiss(*key));
                }
            }
        }
        for (key, ends) in &other.graces {
            // † A key that was dismissed before has the same ends after each time, so only the date tells.
            let is_news = other.dismissed_ms.get(key) > self.custody.dismissed_ms.get(key);
            if is_news && !(self.admins.keys.contains(key) && ends.contains_key(&None)) {
                self.custody.edit().take_dismissal(other, *key);
            }
        }
        // They may have been turned on again there, which brings back none that had ended.
        if other.renewals_ended > self.custody.renewals
            && self.renews()
            && other.renewals != other.renewals_ended
        {
            let own = self.custody.edit();
            (own.renewal_mark, own.renewals) = (other.renewal_mark, other.renewals);
            own.renewals_ended = other.renewals_ended;
        }
        if other.renewals.is_some_and(|it| it.revoked) && other.renewals > self.custody.renewals {
            let own = self.custody.edit();
            (own.renewal_mark, own.renewals) = (other.renewal_mark, other.renewals);
            own.renewals_ended = other.renewals;
            for ca in self.client_cas.values_mut().filter(|it| it.renews()) {
                Arc::make_mut(ca).renewers.clear();
            }
        }
    }
}

#[test]
fn a_recovery_keeps_an_ending_that_is_not_the_last_word_or_not_of_every_app() {
    use super::{ClientId, Moment, Standing};
    use crate::{custody::Duty, format::Format, ids::PublicKey, trust::TrustRoot, view::View};
    let turn = |custody: &mut Custody, number: u8, revoked| {
        let at = Moment::of(u64::from(number) * 1000);
        custody.apply(CustodyChange::MarkRenewals(
            ClientId([number; 8]),
            Standing { at, revoked },
        ));
    };
    let (admin, pay) = (
        PublicKey([1; 32]),
        "pay".parse::<crate::ids::AppName>().unwrap(),
    );
    let mut own = Policy::clone(&View::first(&TrustRoot::empty(Format::NEWEST)).policy);
    own.admins.keys.push(admin);
    turn(own.custody.edit(), 1, false);
    (own.custody.edit()).apply(CustodyChange::Grant(
        admin,
        [Duty::Certify(pay.clone())].into(),
    ));
    let (earlier, mut other) = (Custody::clone(&own.custody), Custody::clone(&own.custody));
    turn(&mut other, 2, true);
    turn(&mut other, 3, false);
    other.apply(CustodyChange::Grace(admin, Some(pay.clone()), ENDED));
    other.apply(CustodyChange::Dismiss(admin));

    for shown in [&other, &earlier] {
        own.keep_endings(shown);
        assert!(own.renews() && own.custody.renewal_mark == other.renewal_mark);
        assert!(own.custody.has_ended(&admin, &pay, 0));
    }
}
