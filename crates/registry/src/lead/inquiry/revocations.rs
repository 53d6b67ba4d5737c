//! What a recovery takes from the views that it does not go on from: their revocations, and their disks' keys.

use std::sync::Arc;

use kedge_core::{
    format::Format,
    keying::Keying,
    policy::{PolicyChange, Subject},
    view::View,
};

use super::{Review, histories::Choice, witnesses::is_undone};
use crate::state::keep_foreign_revocations;

/// Each revocation of a release, and each dismissal of an admin or an auditor, makes one.
const TRIED_GENERATIONS: u32 = 8;

/// Whether it has revoked a release, or dismissed a key, that `other` has not.
fn shuts_out_more(view: &View, other: &View) -> bool {
    let (own, other) = (&view.policy, &other.policy);
    let mut releases = own.releases.keys().map(|it| Subject::Release(*it));
    releases.any(|it| own.is_revoked(&it) && !other.is_revoked(&it))
        || !own.custody.dismissed.is_subset(&other.custody.dismissed)
        || (own.custody.dismissed_ms.iter())
            .any(|(key, at)| Some(at) > other.custody.dismissed_ms.get(key))
}

impl Review<'_> {
    pub(super) fn with_revocations(&self, view: &View, choice: &Choice) -> View {
        let state = self.cx.state();
        // The registry's own record of those orders also says who signed them.
        let shown = self.panel.views.iter();
        let shown = shown.filter(|it| it.is_proven || !state.has_words_through(it.view.epoch));
        let others = [&self.recovery.own_view].into_iter();
        let others = others.chain(shown.map(|it| &it.view));
        let mut view = self.with_keys(view.clone());
        // † One history may have revoked another's nodes, and would then be the only one left.
        if !choice.is_settled {
            view.key_generation =
                (others.map(|it| it.key_generation)).fold(view.key_generation, u32::max);
            return self.with_later_keys(self.with_heirs(view, choice), choice);
        }
        others.for_each(|other| keep_foreign_revocations(&mut view, &self.without_undone(other)));
        for &rival in &choice.rivals {
            let mut rival = rival.clone();
            Arc::make_mut(&mut rival.policy).outdate_restorations(&choice.view.policy);
            keep_foreign_revocations(&mut view, &rival);
            // † If none of its admins stays, they may have been former admins on old disks, who must not silence
            // a witness. So their revocations of servers wait until the head is picked.
            let policy = Arc::make_mut(&mut rival.policy);
            (policy.standings.edit()).retain(|it, _| {
                matches!(
                    it,
                    Subject::App(_) | Subject::ClientCa(_) | Subject::VaultPort
                )
            });
            policy.admins = view.policy.admins.clone();
            keep_foreign_revocations(&mut view, &rival);
        }
        self.with_later_keys(self.with_heirs(view, choice), choice)
    }

    /// † A node without a view may have its last writes under keys that every server has forgotten.
    fn lacks_a_view(&self) -> bool {
        self.panel.witnesses.values().any(|it| it.view.is_none())
    }

    fn with_later_keys(&self, mut view: View, choice: &Choice) -> View {
        let others = (self.panel.views.iter().map(|it| &it.view)).chain([&self.recovery.own_view]);
        let state = self.cx.state();
        let others = others.chain(state.descent.has_adopted.then_some(&state.view));
        // † Two histories count the same keys, so each has given its last to some whom the other shuts out.
        let open = others.filter(|it| shuts_out_more(&view, it));
        let unused = open.map(|it| it.key_generation.saturating_add(1)).max();
        view.key_generation = view.key_generation.max(unused.unwrap_or(0));
        if self.lacks_a_view() {
            let last = choice.view.key_generation + TRIED_GENERATIONS;
            view.key_generation = view.key_generation.max(last);
        }
        view
    }

    /// † A node that lags must not bring back a server's revocation that its own history has undone.
    fn without_undone(&self, view: &View) -> View {
        let (own, mut rest) = (&self.recovery.own_view, view.clone());
        (Arc::make_mut(&mut rest.policy).standings.edit()).retain(|it, _| {
            !matches!(it, Subject::Node(_) | Subject::Issuer(_))
                || !is_undone(it, view, own, &self.panel.trusted)
        });
        rest
    }

    /// † A disk may have keys from an order that no saved view has.
    pub(super) fn with_keys(&self, mut view: View) -> View {
        // Nor may a later adoption go back on the admins: the node that showed them may have been revoked since.
        let state = self.cx.state();
        let adopted = state.descent.has_adopted.then(|| Keying::of(&state.view));
        let noted = self.panel.witnesses.values().filter_map(|it| {
            let is_kept = self.inquiry.keep == Some(it.node);
            let saved = it.view.and_then(|it| self.panel.view(&it));
            let keying = (it.keying.clone()).or(saved.filter(|_| is_kept).map(Keying::of))?;
            // † Keys that an earlier recovery gave up stay so, unless the admins go back to them.
            (!view.has_left(&keying.given_at) || is_kept).then_some(keying)
        });
        for keying in Vec::from_iter(adopted.into_iter().chain(noted)) {
            keying.add_to(&mut view, self.cx.trust);
        }
        // A node may have saved its view before a raise, which then only the signers may remember.
        let known = self.terms().map_or(Format::OLDEST, |it| it.known.format);
        // † Nothing is served at the format of disks that were never migrated.
        let format = known.clamp(Format::OLDEST, Format::NEWEST);
        if view.format < format {
            crate::state::raising(&view, format).for_each(|change| view.apply(change));
        }
        view
    }

    pub(super) fn has_new_revocations(&self, choice: &Choice) -> bool {
        let view = &*self.cx.state().view;
        let seen = (
            view.epoch,
            self.panel.views.len(),
            self.inquiry.witnesses.keyings,
            choice.is_settled,
            self.lacks_a_view(),
        );
        if self.inquiry.merged.get() != seen && self.with_revocations(view, choice) != *view {
            return true;
        }
        self.inquiry.merged.set(seen);
        false
    }

    /// † What the dropped histories have revoked, and the adopted view still allows.
    pub(super) fn last_revocations(&self, choice: &Choice) -> Vec<PolicyChange> {
        let view = &self.cx.state().view;
        (choice
            .rivals
            .iter()
            .flat_map(|it| it.policy.standings.iter()))
        .filter(|&(subject, it)| it.revoked && view.policy.standings.get(subject) < Some(it))
        .map(|(subject, it)| PolicyChange::Standing(subject.clone(), *it))
        .collect()
    }
}

#[test]
fn a_keys_second_dismissal_shuts_it_out_anew() {
    use kedge_core::{custody::CustodyChange, ids::PublicKey, trust::TrustRoot};
    let dismissed = |mut view: View, time_ms| {
        let (custody, key) = (
            Arc::make_mut(&mut view.policy).custody.edit(),
            PublicKey([1; 32]),
        );
        custody.apply(CustodyChange::Disown(key));
        custody.apply(CustodyChange::DateDismissal(key, time_ms));
        view
    };
    let once = dismissed(View::first(&TrustRoot::empty(Format::NEWEST)), 1);
    let twice = dismissed(once.clone(), 2);
    assert!(shuts_out_more(&twice, &once) && !shuts_out_more(&once, &twice));
}
