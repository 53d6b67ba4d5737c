//! A keeper's new roots or keys for a named CA, which need no admin.

use std::{convert::Infallible, sync::Arc};

use kedge_core::{
    format::Format,
    ids::Hash,
    login::Publication,
    policy::{ClientCa, Heard, Issued, Named, Policy, PolicyChange, check_anchors},
};

use super::{State, orders::require};
use crate::admin::{ActionRecord, issued_in, may_have_forgotten_certifiers};

impl State {
    pub(super) fn check_named(&self, ca: &ClientCa) -> Result<(), String> {
        let Some(named) = &ca.named else {
            return Ok(());
        };
        check_anchors(&named.anchors)?;
        let namesake = self.view.policy.ca_named(&named.name);
        require(
            namesake.is_none_or(|(_, other)| other.der == ca.der),
            format!(
                "another CA is named {}, with another issuer, audience or claims: choose another name, or revoke that one",
                named.name
            ),
        )
    }

    /// The change that gives a CA these keys.
    pub(super) fn listing(&self, mut ca: ClientCa) -> PolicyChange {
        if self.view.format >= Format::V6 {
            self.view.policy.note_twins(&mut ca);
        }
        if self.view.format >= Format::V7 {
            self.view.policy.presume_twins(&mut ca);
        }
        // Its proposal is from before the raise.
        if self.view.format >= Format::V8 && ca.named.iter().any(|it| it.bond.is_none()) {
            let Ok(bond) = (self.view.policy).next_bond(&ca, || Ok::<_, Infallible>(self.issued()));
            ca.named.iter_mut().for_each(|it| it.bond = bond.clone());
        }
        if let Some(Named { keeper: Some(pattern), bond: Some(bond), .. }) = ca.named.as_deref_mut()
            // † Its proposal may have waited while the keeper was certified.
            && !bond.presumed.is_empty()
        {
            self.view.policy.catch_up(bond, pattern, &self.issued());
        }
        PolicyChange::AddClientCa(ca)
    }

    fn issued(&self) -> Issued {
        let mut issued = issued_in(self.actions.iter());
        issued.is_all &= !may_have_forgotten_certifiers(&self.view);
        issued
    }

    /// After the raise to format 8, which binds each keeper to all who could have certified it.
    pub(super) fn settle_keepers(&mut self) {
        let (policy, issued) = (self.view.policy.clone(), self.issued());
        for listed in policy.client_cas.values() {
            let pattern = listed.named.as_ref().and_then(|it| it.keeper.as_ref());
            if let Some((pattern, mut bond)) = pattern.zip(policy.bond_of(listed))
                // † Or its own certifier could not issue it again, and an earlier one's certificate would count.
                && policy.settle(&mut bond, pattern, &issued)
            {
                self.set(PolicyChange::AddClientCa(listed.with_bond(bond)));
            }
        }
    }

    /// After an order that may have restored a CA. Nothing has noted who certified its keeper while it was revoked.
    pub(super) fn narrow_restored_keepers(&mut self, before: &Policy) {
        let policy = self.view.policy.clone();
        let restored =
            (policy.client_cas.iter()).filter(|it| before.revoked_cas.contains_key(it.0));
        for (_, listed) in restored
            .filter(|_| self.view.format >= Format::V8)
            .collect::<Vec<_>>()
        {
            if let Some(mut bond) = policy.bond_of(listed) {
                // † Any of them may have done so since.
                bond.presumed.clear();
                bond.is_vacant = false;
                self.set(PolicyChange::AddClientCa(listed.with_bond(bond)));
            }
        }
    }

    /// For the keys that `new` withdraws, and unless `only_lost`, for those that it has.
    /// † A key can come and go under another name while a proposal waits, which no view shows.
    pub(super) fn topics_of_keys(&self, new: &ClientCa, only_lost: bool) -> Vec<Hash> {
        let Some(own) = (new.named.as_ref()).filter(|_| self.view.format >= Format::V7) else {
            return Vec::new();
        };
        let hash = Hash::of_bytes(&new.der);
        let old = self.view.policy.listings().filter(|it| it.0 == hash);
        let lost =
            (old.flat_map(|it| it.1.anchors.keys())).filter(|it| !own.anchors.contains_key(it));
        // Two bytes bound what a keeper can make the registry note. A collision only ends a proposal.
        lost.chain(own.anchors.keys().filter(|_| !only_lost))
            .map(|id| Hash::of("kedge topic of keys", &[id.0[0], id.0[1]]))
            .collect()
    }

    /// What the keeper has then said, and the CA if that changes, unless the publication is not to be taken.
    pub fn published(&self, publication: &Publication) -> Option<(Heard, Option<ClientCa>)> {
        let &Publication {
            ref keeper,
            ref ca,
            ref anchors,
            as_of_ms,
            copy,
        } = publication;
        let (policy, binds) = (&self.view.policy, self.view.format >= Format::V8);
        let (listed, was_heard) = (policy.client_cas.get(ca)?, self.keepers_heard.get(ca));
        let mut ca = ClientCa::clone(listed);
        let named = ca.named.as_mut()?;
        // Replicas of release 0.5.0 apply the same log.
        let passes_at_format_5 = self.view.format < Format::V6
            && (policy.authorize_by_own_name(keeper, self.time_ms)).is_ok();
        // † Hosts can hold it back until its keeper is revoked, or its roots are withdrawn.
        let is_due = (passes_at_format_5 || self.view.authorize(keeper, self.time_ms).is_ok())
            && named.is_kept_by(keeper)
            && (!binds || policy.check_keeper(listed, keeper).is_ok());
        let has_other_keys = named.anchors != *anchors;
        let is_news = match has_other_keys {
            true => named.is_older_than(as_of_ms, copy, was_heard),
            false => binds,
        };
        let changes = has_other_keys || named.awaits_keeper();
        named.bond = binds.then(|| policy.bond_of(listed)).flatten();
        (named.bond.iter_mut()).for_each(|it| it.fill(keeper.chain.forwarded_certifier));
        let heard = named.take(anchors, as_of_ms, copy, was_heard);
        let is_fit = check_anchors(&named.anchors).is_ok();
        let revives_none = |ca: &ClientCa| {
            self.view.format < Format::V6
                || crate::overlap::check_revives_none(&self.view.policy, ca).is_ok()
        };
        let is_taken = is_due && is_news && (!has_other_keys || (is_fit && revives_none(&ca)));
        let is_repeat = !changes && was_heard == Some(&heard);
        (is_taken && !is_repeat).then(|| (heard, changes.then_some(ca)))
    }

    pub(super) fn publish(&mut self, publication: &Publication) {
        let Some((heard, ca)) = self.published(publication) else {
            return;
        };
        if self.view.format >= Format::V8 {
            let all = Arc::make_mut(&mut self.keepers_heard);
            all.retain(|it, _| self.view.policy.client_cas.contains_key(it));
            all.insert(publication.ca, heard);
        }
        let Some(ca) = ca else {
            return;
        };
        let uri = publication.keeper.uri();
        let description = match ca.named.as_ref().filter(|_| self.view.format >= Format::V8) {
            // The mappings can take megabytes, and a keeper changes none.
            Some(named) => format!("keeper {uri:?}: trust client CA {}{named}", publication.ca),
            None => format!("keeper {uri:?}: trust {ca}"),
        };
        self.note_topics(&self.topics_of_keys(&ca, true));
        self.set(self.listing(ca));
        self.close_batch();
        self.cut_off = self.view.epoch;
        let record = ActionRecord {
            number: self.action_count() + 1,
            previous: (self.actions.back()).map_or_else(Hash::default, ActionRecord::hash),
            order: Hash::of("kedge publication", publication),
            signers: Vec::new(),
            description,
            time_ms: self.time_ms,
            epoch: self.view.epoch,
            refusal: None,
            topic: None,
        };
        self.record(record, false);
    }
}
