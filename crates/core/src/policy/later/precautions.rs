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
    pub(super) fn bar(&mut self, hash: Hash, at: Moment, is_for_mappings: bool) {
        let (subject, revoked) = (Subject::ClientCa(hash), true);
        self.apply(PolicyChange::Standing(
            subject.clone(),
            Standing { at, revoked },
        ));
        let barred = Barred {
            word: self.standings[&subject],
            is_for_mappings,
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

    /// As its own restore had found the CAs, and those whose mappings were then later than this backup's.
    pub(super) fn without_precautions(&self, backup: &Self, age: Age) -> (Self, BTreeSet<Hash>) {
        let (mut found, mut remapped) = (self.clone(), BTreeSet::new());
        for (hash, barred) in &self.custody.barred {
            let subject = Subject::ClientCa(*hash);
            // † Any later word on it is the admins' own.
            if self.standings.get(&subject) == Some(&barred.word) {
                (found.client_cas).extend(found.revoked_cas.remove_entry(hash));
                found.standings.edit().remove(&subject);
                let is_news = backup.standings.get(&subject) < Some(&barred.word);
                remapped.extend((barred.is_for_mappings && is_news).then_some(*hash));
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
        (found, remapped)
    }
}
