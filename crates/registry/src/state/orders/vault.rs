//! The orders that open and close the port on which key nodes serve Vault's protocol.

use kedge_core::{
    bearer::LONGEST_LIFETIME,
    policy::{PolicyChange, Subject, VaultTerms},
};

use super::{
    plan::{Planned, Planner, Step},
    signed::require,
};

const TOPIC: &str = "vault port";

impl Planner<'_> {
    pub(super) fn open_vault_port(&mut self, terms: &VaultTerms) -> Planned {
        let (now, word) = (
            self.view.vault_terms(),
            self.policy.standings.get(&Subject::VaultPort),
        );
        self.about(TOPIC);
        self.rests_on((now, word), now != Some(terms));
        let mounts = now.iter().flat_map(|it| it.mounts.all());
        let gone = mounts.filter(|it| !terms.mounts.all().contains(it));
        self.takes_away(gone.map(|it| format!("the mount {it}")));
        require(
            (1..=LONGEST_LIFETIME.as_secs()).contains(&terms.lifetime_s.into()),
            "a token lasts an hour at most",
        )?;
        terms.mounts.check().map_err(|it| it.message)?;
        let mut steps = vec![Step::Set(PolicyChange::Vault(terms.clone()))];
        steps.extend(
            now.is_none()
                .then(|| self.pronounce(Subject::VaultPort, false)),
        );
        Ok(steps)
    }

    pub(super) fn close_vault_port(&mut self) -> Planned {
        self.rests_on((), self.view.vault_terms().is_some());
        Ok(vec![self.pronounce(Subject::VaultPort, true)])
    }
}
