//! Orders about the escrow, the delegates and backups.

use kedge_core::{
    custody::{CustodyChange, Duty},
    format::Format,
    ids::{Hash, PublicKey},
    policy::{Policy, PolicyChange},
    trust::AdminSet,
};

use super::{
    State,
    orders::{NEWER, enough, require},
};

/// Every node holds them all, in its view.
const MAX_DUTIES: usize = 100_000;

impl State {
    /// An admin who is not among `next` takes no duty along.
    pub(super) fn see_off(&mut self, next: &AdminSet) {
        let mut leavers = self.view.policy.admins.keys.clone();
        leavers.retain(|key| self.view.format >= Format::V3 && !next.keys.contains(key));
        if !leavers.is_empty() {
            self.order_root();
        }
        for key in leavers {
            self.set(PolicyChange::Custody(CustodyChange::Dismiss(key)));
        }
    }

    /// `endorsers` have signed the escrow itself.
    pub(super) fn change_custody(
        &mut self,
        mut change: CustodyChange,
        endorsers: &[PublicKey],
        first_ca: Option<Hash>,
    ) -> Result<(), String> {
        let policy: &Policy = &self.view.policy;
        let custody = &policy.custody;
        match &mut change {
            CustodyChange::Escrow(escrow) => {
                escrow.statement.check()?;
                enough(endorsers, policy.admins.threshold, policy, "the escrow")?;
                let last = custody.escrow.as_ref().map_or(0, |it| it.statement.number);
                require(
                    last.checked_add(1) == Some(escrow.statement.number),
                    "the escrow has changed since this one was made: make it again",
                )?;
                escrow.successions.clone_from(&policy.successions);
                escrow.signatures.retain(|key, _| endorsers.contains(key));
            }
            CustodyChange::Grant(_, duties) => {
                for duty in duties.iter() {
                    if let Duty::Certify(app) = duty {
                        let why = format!("there is no app {app}: check its name");
                        require(policy.apps.contains_key(app), why)?;
                    }
                }
                let given: usize = custody.delegates.values().map(|it| it.len()).sum();
                require(
                    !duties.is_empty() && given + duties.len() <= MAX_DUTIES,
                    "delegates have 1 to 100,000 duties in all",
                )?;
            }
            CustodyChange::Dismiss(key) => {
                require(
                    custody.can_dismiss(key),
                    format!("key {key} has no duty: see `kedge delegate list`"),
                )?;
            }
            CustodyChange::Roots(change) => self.obey_on_roots(change, first_ca)?,
            // Or one wrong note would silence the warning for years.
            CustodyChange::BackedUp(note) => note.time_ms = note.time_ms.min(self.time_ms),
            _ => return Err(NEWER.into()),
        }
        self.set(PolicyChange::Custody(change));
        Ok(())
    }
}
