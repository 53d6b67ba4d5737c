//! Keeps a [guard](kedge_core::guard)'s keys from a node that a replica outside that guard could steer.
//!
//! Such a replica might bring the guard itself, link later, or have given the node its view before.

use std::{collections::BTreeSet, sync::Arc};

use kedge_core::{
    custody::CustodyChange,
    guard::{Guard, ReplicaPapers},
    policy::PolicyChange,
    session::{ToNode, ToRegistry},
    view::{Change, View, ViewSeal, ViewUpdate},
};
use kedge_net::Peer;

use crate::vetting::Vetting;

pub(super) struct Guarding {
    vetting: Arc<Vetting>,
    /// The replicas that have sent a view. `None` stands for one whose papers were forgotten.
    informants: BTreeSet<Option<ReplicaPapers>>,
    /// While the node's view may be from a replica that a guard bars: the last seal from one that none does.
    doubt: Option<Option<ViewSeal>>,
    /// The node's epoch, and how many guards it held, when those that it does not need were last dropped.
    pruned_at: Option<(u64, usize)>,
}

impl Guarding {
    pub fn new(vetting: Arc<Vetting>) -> Self {
        Self {
            vetting,
            informants: BTreeSet::new(),
            doubt: None,
            pruned_at: None,
        }
    }

    /// Whether the node may have this message.
    pub fn passes(&mut self, from: &Peer, message: &mut ToNode) -> bool {
        for guard in guards_in(message) {
            let is_barred = |it: &Option<_>| it.as_ref().is_none_or(|it| !guard.admits(it));
            if self.vetting.enforce(guard) && self.informants.iter().any(is_barred) {
                self.doubt = Some(None);
                self.informants.retain(|it| !is_barred(it));
            }
        }
        if !self.vetting.still_admits(from) {
            return false;
        }
        match message {
            // † Its policy would decide who reads what they open.
            ToNode::Admitted(admission) if self.doubt.is_some() => admission.guards.clear(),
            ToNode::Confirmed(confirmed) if let Some(update) = &confirmed.view => {
                self.informants.insert(self.vetting.papers_of(from));
                if let Some(seal) = &mut self.doubt {
                    *seal = Some(update.seal().unverified().clone());
                }
            }
            _ => {}
        }
        true
    }

    /// Once the node has acted on all that has passed. `held` are the guards that it has keys under.
    pub fn follow(&mut self, view: &View, held: &[Guard]) {
        if let Some(Some(seal)) = &self.doubt
            && seal.epoch == view.epoch
            && *seal == view.seal()
        {
            self.doubt = None;
        }
        let state = (view.epoch, held.len());
        if self.doubt.is_none() && self.pruned_at.replace(state) != Some(state) {
            // † One that guards nothing here is another history's, and would bar this one's later replicas.
            let guards = &view.policy.custody.guards;
            (self.vetting).keep_guards(|it| held.contains(it) || guards.contains(it));
        }
    }

    /// A replica sends no seal to a node that names its epoch.
    pub fn amend(&self, message: &mut ToRegistry) {
        if let (ToRegistry::Confirm(confirm), Some(_)) = (message, &self.doubt) {
            confirm.epoch = 0;
        }
    }
}

fn guards_in(message: &ToNode) -> Vec<&Guard> {
    let update = match message {
        ToNode::Admitted(admission) => return admission.guards.iter().collect(),
        ToNode::Confirmed(confirmed) => confirmed.view.as_ref(),
        _ => None,
    };
    match update {
        Some(ViewUpdate::Whole(signed)) => signed.view.policy.custody.guards.iter().collect(),
        Some(ViewUpdate::Changes { batches, .. }) => {
            let changes = batches.iter().flat_map(|it| it.iter());
            Vec::from_iter(changes.filter_map(|change| match change {
                Change::Policy(PolicyChange::Custody(CustodyChange::Guard(guard))) => Some(guard),
                _ => None,
            }))
        }
        None => Vec::new(),
    }
}

#[cfg(test)]
mod tests {
    use kedge_core::{
        crypto::{SecretKey, SigningKey},
        format::Format,
        ids::{ClusterId, IncarnationId, NodeId},
        log::Header,
        roots::RootChange,
        session::{Admission, Confirm, Confirmed, Stamp},
        trust::TrustRoot,
        view::SignedView,
    };
    use kedge_net::Role;

    use super::*;
    use crate::genesis::Memory;

    const FORMER: u8 = 1;
    const PRESENT: u8 = 2;

    fn replica(number: u8) -> Peer {
        let (id, role) = (IncarnationId([number; 32]), Role::Replica { slot: 0 });
        Peer { id, role }
    }

    /// In a folder that remembers nothing, with the view from after a replica has left.
    fn scene() -> (Guarding, View) {
        let (trust, folder) = (
            TrustRoot::empty(Format::NEWEST),
            tempfile::tempdir().unwrap(),
        );
        let (memory, mut view) = (
            Memory::of(folder.path(), &trust).unwrap(),
            View::first(&trust),
        );
        let vetting = Vetting::new(trust.into(), Vec::new(), &memory);
        for number in [FORMER, PRESENT] {
            let (platform, admins) = (NodeId([number; 16]), Vec::new());
            vetting.suppose(replica(number).id, ReplicaPapers { platform, admins });
        }
        let custody = |change| Change::Policy(PolicyChange::Custody(change));
        view.apply(custody(CustodyChange::Roots(RootChange::Depart(NodeId(
            [FORMER; 16],
        )))));
        view.apply(custody(CustodyChange::Guard(view.guard().unwrap())));
        (Guarding::new(vetting.into()), view)
    }

    fn confirmed(view: &View) -> ToNode {
        let key = SigningKey::from_seed(&SecretKey::from_bytes([0; 32]));
        let (seal, view) = (
            key.sign(&ClusterId::default(), view.seal()),
            view.clone().into(),
        );
        let stamp = Stamp {
            era: 0,
            epoch: 1,
            term: 0,
            sequencer: None,
            head: Header::genesis().head(),
            stored: 0,
            time_ms: 0,
            leader: 0,
        };
        ToNode::Confirmed(Box::new(Confirmed {
            id: 0,
            stamp,
            view: Some(ViewUpdate::Whole(SignedView { view, seal })),
            lease: None,
            now: Default::default(),
            starved: Default::default(),
            audit_head: None,
        }))
    }

    /// Whether an admission from this replica brings the node the view's guards.
    fn is_guarded(guarding: &mut Guarding, from: u8, view: &View) -> bool {
        let mut message = ToNode::Admitted(Admission {
            proof: None,
            audit_head: None,
            audit_keys: Vec::new(),
            deposit: None,
            node_keys: Vec::new(),
            certificate: Vec::new(),
            later: Vec::new(),
            guards: view.policy.custody.guards.clone(),
            is_format_4: true,
        });
        guarding.passes(&replica(from), &mut message) && !guards_in(&message).is_empty()
    }

    #[test]
    fn a_former_replica_neither_brings_a_guard_nor_is_heard_after_one() {
        let (mut guarding, view) = scene();
        assert!(!is_guarded(&mut guarding, FORMER, &view));
        let (mut guarding, view) = scene();
        assert!(!guarding.passes(&replica(FORMER), &mut confirmed(&view)));
        let (mut guarding, view) = scene();
        assert!(is_guarded(&mut guarding, PRESENT, &view));
        let forged = View::first(&TrustRoot::empty(Format::NEWEST));
        assert!(!guarding.passes(&replica(FORMER), &mut confirmed(&forged)));
    }

    #[test]
    fn a_guard_binds_as_long_as_the_node_has_it_in_its_view_or_its_keys() {
        let (mut guarding, view) = scene();
        let (guards, first) = (
            &view.policy.custody.guards,
            View::first(&TrustRoot::empty(Format::NEWEST)),
        );
        let other = View {
            epoch: view.epoch + 1,
            ..first
        };
        assert!(is_guarded(&mut guarding, PRESENT, &view));
        for (own, held, binds) in [
            (&view, &[][..], true),
            (&other, guards, true),
            (&other, &[], false),
        ] {
            guarding.follow(own, held);
            assert_eq!(
                guarding.passes(&replica(FORMER), &mut ToNode::Disputed),
                !binds
            );
        }
    }

    #[test]
    fn a_node_that_a_former_replica_has_informed_gets_no_guard_until_its_view_is_the_true_one() {
        let (mut guarding, view) = scene();
        let forged = View::first(&TrustRoot::empty(Format::NEWEST));
        assert!(guarding.passes(&replica(FORMER), &mut confirmed(&forged)));
        assert!(!is_guarded(&mut guarding, PRESENT, &view));
        let mut asked = ToRegistry::Confirm(Confirm {
            id: 0,
            epoch: 1,
            nonces: None,
            report: None,
            takes_stand: false,
        });
        guarding.amend(&mut asked);
        assert!(matches!(
            asked,
            ToRegistry::Confirm(Confirm { epoch: 0, .. })
        ));

        for (held, is_true) in [(&forged, false), (&view, true)] {
            assert!(guarding.passes(&replica(PRESENT), &mut confirmed(&view)));
            guarding.follow(held, &[]);
            assert_eq!(is_guarded(&mut guarding, PRESENT, &view), is_true);
        }
    }
}
