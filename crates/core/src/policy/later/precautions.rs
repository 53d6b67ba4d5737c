//! What a restore keeps from a CA's clients only because its backup is too old to serve them safely.
//!
//! Nobody has ended that. So a later restore, of another backup, weighs the listing that led to it anew.

use std::{collections::BTreeSet, sync::Arc};

use super::Age;
use crate::{
    custody::Barred,
    ids::Hash,
    policy::{Moment, Named, Policy, PolicyChange, Standing, Subject},
};

impl Policy {
    /// Whether a restore has revoked it as a precaution.
    pub fn is_barred(&self, ca: &Hash) -> bool {
        let word = self.standings.get(&Subject::ClientCa(*ca));
        // † Any later word on it is the admins' own.
        (self.custody.barred.get(ca)).is_some_and(|it| word == Some(&it.word))
    }

    /// For a restored cluster, whose keepers' first word may withdraw what only a later backup has. So that word is noted
    /// even if it changes no key, and the keys are dated by the last one that was.
    pub fn await_keepers(&mut self) {
        for ca in (self.client_cas.values_mut()).chain(self.revoked_cas.values_mut()) {
            if ca.named.iter().any(|it| it.bond.is_some())
                && let Some(Named {
                    as_of_ms,
                    bond: Some(bond),
                    ..
                }) = Arc::make_mut(ca).named.as_deref_mut()
                && !std::mem::replace(&mut bond.history.is_unconfirmed, true)
            {
                // † The same keys, published later, withdraw all others.
                *as_of_ms = bond.history.dates.current_ms.max(*as_of_ms);
            }
        }
    }

    pub(super) fn bar(&mut self, hash: Hash, at: Moment, has_later_listing: bool) {
        let (subject, revoked) = (Subject::ClientCa(hash), true);
        self.apply(PolicyChange::Standing(
            subject.clone(),
            Standing { at, revoked },
        ));
        let barred = Barred {
            word: self.standings[&subject],
            has_later_listing,
        };
        self.custody.edit().barred.insert(hash, barred);
    }

    /// For a CA that has just been given the date of the `later` listing, and only some of its keys.
    pub(super) fn note_keys_left_out(&mut self, hash: Hash, later: &Named) {
        let Some(own) = &self.client_cas[&hash].named else {
            return;
        };
        let mut keys = later.anchors.clone();
        keys.retain(|id, _| !own.anchors.contains_key(id));
        let left_out = &mut self.custody.edit().keys_left_out;
        match keys.is_empty() {
            true => left_out.remove(&hash),
            false => left_out.insert(hash, (own.as_of_ms, keys)),
        };
    }

    /// As its own restore had found the CAs, and those whose listings were then later than this backup's.
    pub(super) fn without_precautions(&self, backup: &Self, age: Age) -> (Self, BTreeSet<Hash>) {
        let (mut found, mut later) = (self.clone(), BTreeSet::new());
        found.await_keepers();
        for (hash, barred) in &self.custody.barred {
            let subject = Subject::ClientCa(*hash);
            if self.is_barred(hash) {
                (found.client_cas).extend(found.revoked_cas.remove_entry(hash));
                found.standings.edit().remove(&subject);
                let is_news = backup.standings.get(&subject) < Some(&barred.word);
                later.extend((barred.has_later_listing && is_news).then_some(*hash));
            }
        }
        for hash in backup.client_cas.keys().filter(|_| age == Age::Unknown) {
            let subject = Subject::ClientCa(*hash);
            // † The backup has undone that revocation, but a restore may have listed later keys under it.
            if self.standings.get(&subject) < backup.standings.get(&subject) {
                (found.client_cas).extend(found.revoked_cas.remove_entry(hash));
            }
        }
        for (hash, (as_of_ms, keys)) in &self.custody.keys_left_out {
            let named = (found.client_cas.get_mut(hash)).map(|it| &mut Arc::make_mut(it).named);
            // † Whoever has set its keys since has withdrawn these too.
            if let Some(Some(named)) = named
                && named.as_of_ms == *as_of_ms
            {
                named.anchors.extend(keys.clone());
            }
        }
        (found, later)
    }
}
