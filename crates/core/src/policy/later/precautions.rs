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

    /// Only a named CA's listing has a date.
    fn listed_ms(&self, hash: &Hash) -> Option<u64> {
        let ca = self.client_cas.get(hash).or(self.revoked_cas.get(hash))?;
        Some(ca.named.as_ref()?.as_of_ms)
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
                // † It was later than another backup. Its cluster may have gone back to before this one.
                let is_older = (found.listed_ms(hash).zip(backup.listed_ms(hash)))
                    .is_some_and(|(own, backups)| own < backups);
                later.extend((barred.has_later_listing && is_news && !is_older).then_some(*hash));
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

#[test]
fn a_barred_listing_does_not_replace_a_backups_newer_one() {
    use crate::{
        format::Format,
        policy::{ClientCa, ClientId},
        trust::TrustRoot,
    };

    let listing = |key: u8, as_of_ms| {
        let named = Named {
            name: "corp".parse().unwrap(),
            anchors: [(ClientId([key; 8]), vec![key])].into(),
            as_of_ms,
            keeper: None,
            tokens: None,
            twins: Default::default(),
            presumed_twins: Default::default(),
            is_separate: false,
            bond: None,
        };
        ClientCa::named(named, Vec::new())
    };
    let corp = Hash::of_bytes(&listing(0, 0).der);
    let listed = |key, as_of_ms| {
        let mut policy = Policy::first(&TrustRoot::empty(Format::NEWEST));
        policy.apply(PolicyChange::AddClientCa(listing(key, as_of_ms)));
        policy
    };
    // The old cluster ended with key 2, from before or after the second backup's key 3.
    for (last_ms, key) in [(20, 3), (40, 2)] {
        for was_revoked in [false, true] {
            let mut first = listed(1, 10);
            first.cut_off_as(&listed(2, last_ms), Moment::of(50_000));
            assert!(first.is_barred(&corp));
            let mut second = listed(3, 30);
            if was_revoked {
                let (at, revoked) = (Moment::of(30), true);
                let word = Standing { at, revoked };
                second.apply(PolicyChange::Standing(Subject::ClientCa(corp), word));
            }
            second.take_endings_of(&first, Moment::of(60_000));
            let is_trusted = second.client_cas.contains_key(&corp);
            assert_eq!(is_trusted, key == 3 && !was_revoked, "{last_ms}");
            let ca = (second.client_cas.get(&corp)).or(second.revoked_cas.get(&corp));
            let keys = ca.unwrap().named.as_ref().unwrap().anchors.keys();
            assert!(keys.eq([&ClientId([key; 8])]), "{last_ms} {was_revoked}");
        }
    }
}
