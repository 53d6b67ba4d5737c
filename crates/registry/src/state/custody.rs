//! Orders about the escrow, the delegates and backups, and the state that a cluster begins with.

use std::sync::Arc;

use kedge_core::{
    custody::{CustodyChange, Duty, GRACE_MS},
    format::Format,
    ids::{Hash, PublicKey},
    log::Header,
    policy::{Policy, PolicyChange},
    trust::{AdminSet, TrustRoot},
    view::{Change, View},
};

use super::{
    State,
    orders::{enough, require},
};
use crate::admin::Action;

/// Every node holds them all, in its view.
const MAX_DUTIES: usize = 100_000;

/// What a cluster's registry starts from.
pub struct Beginning {
    pub view: View,
    /// Those of the state that the view's members were given, if there are any.
    pub head: Option<Header>,
    pub time_ms: u64,
}

impl Beginning {
    pub fn of(trust: &TrustRoot) -> Self {
        Self {
            view: View::first(trust),
            head: None,
            time_ms: 0,
        }
    }
}

impl Action {
    /// The duty with which a key may order it alone.
    pub(crate) fn duty(&self) -> Option<Duty> {
        match self {
            Self::Custody(CustodyChange::BackedUp(_)) => Some(Duty::Backup),
            Self::Certify(certify) => Some(Duty::Certify(certify.app.clone())),
            _ => None,
        }
    }
}

impl State {
    pub fn beginning(trust: &TrustRoot, beginning: &Beginning) -> Self {
        let first = Self::first(trust);
        let head = beginning.head.as_ref().map_or(first.head, Header::head);
        let mut state = Self {
            view: Arc::new(beginning.view.clone()),
            head,
            base: head,
            time_ms: beginning.time_ms,
            ..first
        };
        state.note_version(beginning.head.as_ref().map(|it| it.version));
        state
    }

    /// An admin who is not among `next` takes no duty along.
    pub(super) fn see_off(&mut self, next: &AdminSet) {
        let mut leavers = self.view.policy.admins.keys.clone();
        leavers.retain(|key| self.view.format >= Format::V3 && !next.keys.contains(key));
        if !leavers.is_empty() {
            self.order_root();
            self.change_audit_keys();
        }
        for key in leavers {
            self.begin_grace(key);
            self.set(PolicyChange::Custody(CustodyChange::Dismiss(key)));
        }
    }

    /// Those from before format 4 have no end yet.
    pub(super) fn date_dismissals(&mut self) {
        let custody = self.view.policy.custody.clone();
        for key in custody
            .dismissed
            .iter()
            .filter(|it| !custody.graces.contains_key(it))
        {
            self.begin_grace(*key);
        }
    }

    /// Sets an end for what this key has certified, before it loses its duties.
    pub(super) fn begin_grace(&mut self, key: PublicKey) {
        let custody = &self.view.policy.custody;
        let duties = custody.delegates.get(&key).into_iter().flatten();
        let certified = duties.filter_map(|duty| match duty {
            Duty::Certify(app) => Some(app),
            _ => None,
        });
        let upheld = custody
            .upheld
            .iter()
            .filter(|it| it.0 == key)
            .map(|it| &it.1);
        let mut apps = Vec::from_iter(certified.chain(upheld).cloned().map(Some));
        // A second dismissal must not bring back what the first has ended.
        apps.extend((!custody.graces.contains_key(&key)).then_some(None));
        apps.retain(|_| self.view.format >= Format::V4);
        for app in apps {
            let grace = CustodyChange::Grace(key, app, self.time_ms.saturating_add(GRACE_MS));
            self.set(PolicyChange::Custody(grace));
        }
    }

    /// After a change of who may be a replica.
    pub(super) fn guard_disks(&mut self) {
        if let Some(guard) = self.view.guard().filter(|_| self.view.format >= Format::V4) {
            self.set(PolicyChange::Custody(CustodyChange::Guard(guard)));
        }
    }

    /// One who could read the audit trails keeps their keys, so later records get new ones.
    fn change_audit_keys(&mut self) {
        if self.view.format >= Format::V4 {
            self.change(Change::RotateKeys);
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
                // † The holders together get the master secret.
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
                if custody.has(key, &Duty::Audit) {
                    self.change_audit_keys();
                }
                self.begin_grace(*key);
            }
            CustodyChange::Grace(..) => return Err("only the registry sets those ends".into()),
            CustodyChange::Guard(_) => return Err("only the registry makes its guards".into()),
            CustodyChange::Roots(change) => self.obey_on_roots(change, first_ca)?,
            // Or one wrong note would silence the warning for years.
            CustodyChange::BackedUp(note) => note.time_ms = note.time_ms.min(self.time_ms),
        }
        self.set(PolicyChange::Custody(change));
        Ok(())
    }
}
