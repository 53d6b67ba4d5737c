//! Which revocations and restorations a recovery takes from outside the history that it adopts.

use std::sync::Arc;

use kedge_core::{
    branches::are_near,
    format::Format,
    foundings::sets,
    ids::PublicKey,
    policy::{Policy, PolicyChange, Subject},
    view::{Change, View},
};
use serde::{Deserialize, Serialize};

use super::{State, orders::enough};
use crate::candidate::Lineage;

/// What one order revoked or restored, while the registry could not know that its admins were the present ones.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Word {
    /// The start of its hash, once it has its record.
    order: Option<u64>,
    epoch: u64,
    /// Whether the registry was open, so that any history through that epoch has it.
    is_in_history: bool,
    signers: Vec<PublicKey>,
    needs_one_admin: bool,
    changes: Vec<PolicyChange>,
    /// If an heir of the registry's admins signed it.
    #[serde(with = "kedge_core::format::since_5")]
    heirs: Option<Lineage>,
}

/// † Adds the revocations of a view that may be from another history. Whoever ruled there may be no admin
/// here, so it takes nothing that the admins can't undo, or that lets anyone in.
pub(crate) fn keep_foreign_revocations(view: &mut View, other: &View) {
    let mut other = other.clone();
    other.apply(Change::Format(view.format));
    let (own, theirs) = (&view.policy, Arc::make_mut(&mut other.policy));
    // Who signed there is not known, but with no admin in common nobody did who counts here.
    let has_admin = (theirs.admins.keys.iter()).any(|key| own.admins.keys.contains(key));
    (theirs.standings.edit()).retain(|_, it| it.revoked && has_admin);
    if !has_admin {
        theirs.revoked_clients = Default::default();
        let custody = theirs.custody.edit();
        (custody.graces, custody.renewals, custody.renewals_ended) = Default::default();
    }
    theirs.apps = own.apps.clone();
    theirs.custody.edit().roots.clone_from(&own.custody.roots);
    view.keep_revocations(&other);
    if view.format >= Format::V8 {
        Arc::make_mut(&mut view.policy).list_revoked_cas(&other.policy);
    }
}

impl State {
    /// Notes who signed what the order in hand has said since the first `known` changes.
    pub(super) fn sign_words(
        &mut self,
        known: usize,
        signers: &[PublicKey],
        needs_one_admin: bool,
        heirs: Option<Lineage>,
    ) {
        if self.said_meanwhile.len() > known {
            self.descent.words.push(Word {
                order: None,
                epoch: self.view.epoch,
                is_in_history: self.is_open(),
                signers: signers.into(),
                needs_one_admin,
                changes: self.said_meanwhile.split_off(known),
                heirs,
            });
        }
    }

    /// Whether it knows who signed each order up to this epoch, on a branch that was on probation.
    pub fn has_words_through(&self, epoch: u64) -> bool {
        let mut ends = self.descent.unproven_ends.iter();
        // † Another history may have other orders under that number.
        !self.is_unsure_epoch(epoch)
            && ends.any(|it| epoch <= it.epoch && are_near(it.epoch, epoch))
    }

    pub(super) fn name_last_word(&mut self) {
        if let Some((word, record)) = self.descent.words.last_mut().zip(self.actions.back()) {
            let start = record.order.0.first_chunk().copied();
            word.order = word.order.or(start.map(u64::from_be_bytes));
        }
    }

    pub fn has_words(&self) -> bool {
        !self.descent.words.is_empty()
    }

    pub fn word_ids(&self) -> Vec<u64> {
        self.descent
            .words
            .iter()
            .filter_map(|it| it.order)
            .collect()
    }

    /// All that this registry was told meanwhile, by whomever, and that the history of `view` has not passed.
    pub fn words_beside(&self, view: &View) -> Vec<PolicyChange> {
        let words = self.descent.words.iter().filter(|it| !it.is_past_in(view));
        words.flat_map(|it| it.changes.clone()).collect()
    }

    /// Those that the admins of `view` stand behind, oldest first. `judges` took the ones from before format 4.
    pub(super) fn words_for(
        &self,
        view: &View,
        judges: &View,
        predecessors: &[PublicKey],
    ) -> Vec<PolicyChange> {
        let policy = &view.policy;
        let unsigned = self.said_meanwhile.iter();
        let unsigned = unsigned.filter(|it| revokes(it) || judges.policy.admins == policy.admins);
        // † A registry that went back, or lost its state, obeys admins who have since been replaced.
        let signed = self.descent.words.iter().filter(|word| {
            word.is_backed_by(policy)
                || (word.needs_one_admin && word.signers.iter().any(|it| predecessors.contains(it)))
        });
        // † Old disks bring back old words, and the admins may have said otherwise since.
        let signed = signed.filter(|word| !word.is_past_in(view));
        let signed = signed.flat_map(|word| &word.changes);
        unsigned.chain(signed).cloned().collect()
    }

    /// Whether the admins of `view`, or their heirs, have told this registry since to restore the subject.
    pub fn has_restored(&self, subject: &Subject, view: &View) -> bool {
        let restores = |change: &PolicyChange| matches!(change, PolicyChange::Standing(own, it) if own == subject && !it.revoked);
        let policy = &self.view.policy;
        let mut words = (self.descent.words.iter()).filter(|it| it.changes.iter().any(restores));
        // † Former admins on old disks must not give a say to a node that their heirs have revoked.
        view.policy.obeys(sets(&policy.successions))
            && words.any(|it| it.is_backed_by(policy) && !it.is_past_in(view))
    }
}

impl Word {
    fn is_backed_by(&self, policy: &Policy) -> bool {
        let needed = if self.needs_one_admin {
            1
        } else {
            policy.admins.threshold
        };
        enough(&self.signers, needed, policy, "").is_ok()
            || self.heirs.as_ref().is_some_and(|it| it.is_current(policy))
    }

    fn is_past_in(&self, view: &View) -> bool {
        let mut weighed = view.branches.0.iter().flat_map(|it| &it.weighed.orders);
        let last = view.branches.end_of(self.epoch).unwrap_or(view.epoch);
        let has_passed = view.has_been_on(self.epoch) && self.epoch < last;
        (self.is_in_history && has_passed) || weighed.any(|&it| Some(it) == self.order)
    }
}

pub(super) fn revokes_release(change: &PolicyChange) -> bool {
    matches!(change, PolicyChange::Standing(Subject::Release(_), it) if it.revoked)
}

fn revokes(change: &PolicyChange) -> bool {
    matches!(change, PolicyChange::Standing(_, it) if it.revoked)
        || matches!(change, PolicyChange::Clients(.., Some(_), _))
}

#[test]
fn another_historys_endings_are_kept_whatever_this_one_knows_of_their_subjects() {
    use kedge_core::{
        custody::{CustodyChange::*, Duty},
        ids::Hash,
        policy::{ClientCa, Standing, UriScheme},
        trust::TrustRoot,
    };
    let (key, pay) = (
        PublicKey([1; 32]),
        "pay".parse::<kedge_core::ids::AppName>().unwrap(),
    );
    let with = |view: &View, changes: Vec<PolicyChange>| {
        let mut view = view.clone();
        (changes.into_iter()).for_each(|it| view.apply(Change::Policy(it)));
        view
    };
    let custody = |changes: Vec<_>| Vec::from_iter(changes.into_iter().map(PolicyChange::Custody));
    let mut first = View::first(&TrustRoot::empty(Format::NEWEST));
    (Arc::make_mut(&mut first.policy).admins.keys).push(PublicKey([2; 32]));

    for duty in [Duty::Certify(pay.clone()), Duty::Backup] {
        let grant = || Grant(key, [duty.clone()].into());
        let again = vec![grant(), Disown(key), DateDismissal(key, 1), grant()];
        let own = with(&first, custody(again));
        let graceful = vec![Grace(key, Some(pay.clone()), 9), Dismiss(key)];
        for mut removal in [vec![Disown(key)], graceful] {
            removal.push(DateDismissal(key, 2));
            let (other, mut merged) = (with(&own, custody(removal)), own.clone());
            keep_foreign_revocations(&mut merged, &other);
            let kept = &merged.policy.custody;
            assert!(kept.delegates.is_empty() && kept.has_ended(&key, &pay, 10));
            // What has been granted since stays.
            let mut later = with(&merged, custody(vec![grant()]));
            keep_foreign_revocations(&mut later, &other);
            assert!(later.policy.custody.has(&key, &duty));
        }
    }

    let grant = || Grant(key, [Duty::Certify(pay.clone())].into());
    let parted = with(
        &first,
        custody(vec![grant(), Disown(key), DateDismissal(key, 1), grant()]),
    );
    let mut rival = with(&parted, custody(vec![Disown(key), DateDismissal(key, 2)]));
    let mild = vec![
        Grace(key, Some(pay.clone()), 9),
        Dismiss(key),
        DateDismissal(key, 3),
    ];
    let mut kept = with(&parted, custody(mild));
    Arc::make_mut(&mut rival.policy).outdate_restorations(&kept.policy);
    keep_foreign_revocations(&mut kept, &rival);
    assert!(kept.policy.custody.has_ended(&key, &pay, 0));

    let (at, hash) = (Default::default(), Hash::of_bytes(b"stolen"));
    let stolen = vec![
        PolicyChange::AddClientCa(ClientCa::new(b"stolen".into(), UriScheme::Native)),
        PolicyChange::Standing(Subject::ClientCa(hash), Standing { at, revoked: true }),
    ];
    let other = with(&first, stolen);
    keep_foreign_revocations(&mut first, &other);
    assert!(first.policy.revoked_cas.contains_key(&hash));
}
