//! Who may order a recovery, and who rules after it.

use kedge_core::{
    format::Format,
    foundings::{extends, sets},
    ids::PublicKey,
    keying::put_in_office,
    view::View,
};

use super::{Review, Wait, histories::Choice, witnesses::Witness};
use crate::admin::Obstacle;

impl Review<'_> {
    /// † The signers' `admin set` may be on no disk, and a founding would end it.
    pub(super) fn with_heirs(&self, view: View, choice: &Choice) -> View {
        let mut view = self.with_known_heirs(view, choice);
        if view.format >= Format::V5 {
            put_in_office(&mut view, &self.recovery.order.line, self.cx.trust);
        }
        view
    }

    fn with_known_heirs(&self, mut view: View, choice: &Choice) -> View {
        for other in choice.rivals.iter().chain(&self.panel.revoked_views) {
            put_in_office(&mut view, &other.policy.successions, self.cx.trust);
        }
        view
    }

    /// † The admins whom only the signers know to have left `adopted`. What they revoked has said "Done".
    pub(super) fn predecessors(&self, adopted: &View, choice: &Choice) -> Vec<PublicKey> {
        let known = (self.with_known_heirs(self.with_keys(choice.view.clone()), choice)).policy;
        let unknown = sets(&adopted.policy.successions).skip(known.successions.len());
        let sets = [&known.admins].into_iter().chain(unknown);
        (sets.filter(|it| **it != adopted.policy.admins))
            .flat_map(|it| it.keys.clone())
            .collect()
    }

    /// † Those who rule afterwards must have signed, and be the admins or their heirs in every state that counts.
    /// Otherwise former admins could make a history on old copies, and keep that.
    pub(super) fn require_admins(&self, choice: &Choice) -> Result<(), Wait> {
        let policy = (self.with_heirs(self.with_keys(choice.view.clone()), choice)).policy;
        let line = &policy.successions;
        let obeys = |view: &View| view.policy.obeys(sets(line));
        let disobeys = |witness: &&&Witness| {
            let view = witness.view.and_then(|it| self.panel.view(&it));
            view.is_some_and(|it| choice.rivals.contains(&it) && !obeys(it))
                || (witness.keying.as_ref()).is_some_and(|it| !extends(line, &it.successions))
        };
        let ours = self.a_node_of(choice.view);
        if let Some(Witness { node, .. }) = self.panel.witnesses.values().find(disobeys) {
            return Err(format!("node {node} has other admins than {ours}: {RIVAL_ADMINS}").into());
        }
        let signed = self.recovery.order.check_signers(&policy);
        // After an earlier adoption, the registry may take no order from those who would have to sign.
        let can_be_signed = signed.is_ok() || obeys(&self.cx.state().view);
        if !obeys(&self.recovery.own_view) || !can_be_signed {
            return Err(
                format!("the registry has other admins than {ours}: {RIVAL_ADMINS}").into(),
            );
        }
        signed.map_err(|why| {
            let key_prefixes =
                Vec::from_iter(policy.admins.keys.iter().map(|it| format!("{it:.8}")));
            self.wait_for(Obstacle::NewerAdmins { why, key_prefixes })
        })
    }

    fn a_node_of(&self, view: &View) -> String {
        let has_it = |it: &&&Witness| it.view.and_then(|it| self.panel.view(&it)) == Some(view);
        let witness = self.panel.witnesses.values().find(has_it);
        witness.map_or("the registry".into(), |it| format!("node {}", it.node))
    }
}

const RIVAL_ADMINS: &str = "stop the nodes of the side that is to go, empty the replicas if they are on it, \
                            and run `kedge recover` again (see \"Rival admins\" in docs/operate/recovery.md)";
