//! Orders about the escrow, the delegates, backups and the registry's roots.

use std::collections::BTreeSet;

use kedge_core::{
    custody::{CustodyChange, Duty, ENDED, Escrow},
    format::Format,
    ids::PublicKey,
    policy::{PolicyChange, Subject},
    roots::RootChange,
    trust::Endorsed,
};

use super::{
    plan::{Planned, Planner, Refusal, Step, unfit_unless},
    signed::{enough, require},
};

/// Every node holds them all, in its view.
const MAX_DUTIES: usize = 100_000;
const MAX_KEYS: usize = 200_000;
/// Of duties, and of the ends that dismissals have made of them. So no dismissal is refused for room.
const MAX_WITH_FORMER: usize = 500_000;
/// Beyond this, only a key that has a duty is dismissed, so that one admin can't fill the view.
const MAX_DISMISSED: usize = 4096;

impl Planner<'_> {
    pub(super) fn change_custody(&mut self, change: &CustodyChange) -> Planned {
        // † A repeated removal changes nothing that a leftover grant rests on.
        if let CustodyChange::Dismiss(key) | CustodyChange::Disown(key) = change
            && self.view.format >= Format::V7
        {
            self.overtakes(&topic_of(key));
        }
        let (mut change, mut steps) = (change.clone(), Vec::new());
        match &mut change {
            CustodyChange::Disown(key) if self.policy.admins.keys.contains(key) => {
                return self.disown_admin(*key);
            }
            CustodyChange::Escrow(escrow) => self.take_escrow(escrow)?,
            CustodyChange::Grant(key, duties) => self.check_grant(key, duties)?,
            CustodyChange::Disown(key)
                if self.policy.custody.dismissed.contains(key)
                    && !self.policy.custody.can_dismiss(key) => {}
            CustodyChange::Disown(key)
                if crate::admin::may_have_forgotten_certifiers(self.view)
                    && !self.policy.custody.can_dismiss(key)
                    && self.policy.custody.dismissed.len() < MAX_DISMISSED => {}
            CustodyChange::Dismiss(key) | CustodyChange::Disown(key) => {
                steps = self.before_dismissal(*key)?
            }
            CustodyChange::Roots(change) => steps = self.before_root_change(change)?,
            // Or one wrong note would silence the warning for years.
            CustodyChange::BackedUp(note) => note.time_ms = note.time_ms.min(self.state.time_ms),
            CustodyChange::Grace(..)
            | CustodyChange::MarkRenewals(..)
            | CustodyChange::DateDismissal(..) => {
                return Err("only the registry sets those ends".into());
            }
            CustodyChange::Witnesses(_) => {
                return Err("only the registry numbers its witnesses".into());
            }
            CustodyChange::Guard(_) => return Err("only the registry makes its guards".into()),
        }
        steps.push(Step::Set(PolicyChange::Custody(change)));
        Ok(steps)
    }

    fn take_escrow(&self, escrow: &mut Endorsed<Escrow>) -> Result<(), Refusal> {
        let (policy, endorsers) = (self.policy, &self.signed.appointers);
        // † It has no basis, and two recoveries may begin one era.
        let is_of_this_recovery = escrow.statement.last_recovery == self.view.last_recovery;
        unfit_unless(
            is_of_this_recovery
                && (escrow.statement.proposed).is_none_or(|(era, _)| era == self.view.era),
            "this proposal is from before a recovery: make it again",
        )?;
        (self
            .state
            .check_not_withdrawn(|| escrow.statement.hash(), endorsers))
        .map_err(Refusal::Unfit)?;
        escrow.statement.check()?;
        // † The holders together get the master secret.
        enough(endorsers, policy.admins.threshold, policy, "the escrow")?;
        let last = (policy.custody.escrow.as_ref()).map_or(0, |it| it.statement.number);
        require(
            last.checked_add(1) == Some(escrow.statement.number),
            "the escrow has changed since this one was made: make it again",
        )?;
        escrow.successions.clone_from(&policy.successions);
        escrow.signatures.retain(|key, _| endorsers.contains(key));
        Ok(())
    }

    fn check_grant(&mut self, key: &PublicKey, duties: &BTreeSet<Duty>) -> Result<(), String> {
        let delegates = &self.policy.custody.delegates;
        let now = delegates.get(key);
        self.about(topic_of(key));
        self.rests_on(now, now.is_none_or(|it| !it.is_superset(duties)));
        // It would bring back the clients that have been cut off since.
        if let Some(ends) = self.policy.custody.graces.get(key)
            && self.view.format >= Format::V6
        {
            self.rests_on((now, ends), self.plan.outlook.changes);
        }
        for app in duties.iter().filter_map(Duty::app) {
            self.app(app)?;
        }
        let dismissed = &self.policy.custody.dismissed;
        require(
            delegates.len() + dismissed.len() < MAX_KEYS
                || now.is_some()
                || dismissed.contains(key)
                || self.view.format < Format::V7,
            "200,000 keys have or have had a duty, which is the most: give this one to one of them",
        )?;
        // Its new certificates could not be told from those that its dismissal has ended.
        require(
            !self.policy.custody.dismissed.contains(key)
                || duties.iter().all(|it| it.limits().is_none()),
            "this key was dismissed: give a limited duty to a new one, from `kedge delegate new`",
        )?;
        let mut had = delegates.get(key).into_iter().flatten();
        let is_narrower = |old: &Duty| {
            duties
                .iter()
                .any(|it| it.limits().is_some() && it != old && old.covers(it))
        };
        if let Some(wider) = had.find(|it| is_narrower(it)) {
            let why = format!(
                "this key may already {wider}, and duties only add up: run `kedge delegate remove`, and give the narrower duty to a new key"
            );
            require(false, why)?;
        }
        let given: usize = delegates.values().map(|it| it.len()).sum();
        self.check_room_for_ends(given + duties.len())?;
        require(
            !duties.is_empty() && given + duties.len() <= MAX_DUTIES,
            "delegates have 1 to 100,000 duties in all",
        )
    }

    fn check_room_for_ends(&self, duties: usize) -> Result<(), String> {
        let graces = &self.policy.custody.graces;
        // Each key has one end for no app, which counts among the keys.
        let former: usize = graces.values().map(|it| it.len().saturating_sub(1)).sum();
        // † The view is one message, and without it nobody can revoke.
        if duties + former <= MAX_WITH_FORMER || self.view.format < Format::V8 {
            return Ok(());
        }
        let kept = graces
            .iter()
            .filter(|it| it.1.len() > 1 && !self.policy.custody.can_dismiss(it.0));
        let oldest = kept.min_by_key(|it| it.1.values().max());
        let advice = oldest.map(|(key, _)| {
            format!(": run `kedge delegate remove {key}`, which ends the clients of the oldest")
        });
        Err(format!(
            "delegates, and former ones whose clients were kept, have at most 500,000 duties{}",
            advice.unwrap_or_default()
        ))
    }

    /// One who stays in office loses only what they certified as a delegate.
    fn disown_admin(&self, key: PublicKey) -> Planned {
        let custody = &self.policy.custody;
        let ends = custody.graces.get(&key).into_iter().flatten();
        let mut apps = Vec::from_iter(ends.filter_map(|it| it.0.clone()));
        let mut steps = match custody.can_dismiss(&key) || apps.is_empty() {
            true => self.before_dismissal(key)?,
            false => Vec::new(),
        };
        apps.extend(custody.certified_by(&key).cloned());
        let ends = apps
            .into_iter()
            .map(|app| CustodyChange::Grace(key, Some(app), ENDED));
        let changes = ends.chain([CustodyChange::Dismiss(key)]);
        steps.extend(changes.map(|it| Step::Set(PolicyChange::Custody(it))));
        Ok(steps)
    }

    fn before_dismissal(&self, key: PublicKey) -> Planned {
        let custody = &self.policy.custody;
        require(
            custody.can_dismiss(&key),
            format!("key {key} has no duty: see `kedge delegate list`"),
        )?;
        // One who could read the audit trails keeps their keys, so later records get new ones.
        let new_keys = custody.has(&key, &Duty::Audit).then_some(Step::RotateKeys);
        let graces = self.state.graces_for(key).into_iter().map(Step::Set);
        Ok(new_keys
            .into_iter()
            .chain(graces)
            .chain(self.date_of_dismissal(key))
            .collect())
    }

    pub(super) fn date_of_dismissal(&self, key: PublicKey) -> Option<Step> {
        let date = CustodyChange::DateDismissal(key, self.state.time_ms);
        (self.view.format >= Format::V8).then_some(Step::Set(PolicyChange::Custody(date)))
    }

    fn before_root_change(&self, change: &RootChange) -> Planned {
        let roots = &self.policy.custody.roots;
        match change {
            RootChange::Order => Ok(Vec::new()),
            RootChange::Moved(number) | RootChange::GaveCa(number) if *number == roots.newest() => {
                Ok(Vec::new())
            }
            RootChange::Moved(_) | RootChange::GaveCa(_) => {
                Err("the registry has made another root meanwhile: run this again".into())
            }
            RootChange::Retire(below) => self.retire_roots(*below),
            RootChange::Add(_) | RootChange::Copy(..) | RootChange::Depart(_) => {
                Err("only the registry makes and copies its roots".into())
            }
        }
    }

    fn retire_roots(&self, below: u32) -> Planned {
        let roots = &self.policy.custody.roots;
        require(
            below > 0 && below == roots.newest() && !roots.is_due(),
            "the root has been replaced since this was made: see `kedge root list`",
        )?;
        roots.check_moved(roots.moved)?;
        roots.check_ca_given(roots.ca_given)?;
        // † If the order listed them, its drafter could leave out one whose key it has.
        let cas = self.policy.earlier_own_cas(self.signed.first_ca);
        let revoke = |ca| self.pronounce(Subject::ClientCa(ca), true);
        Ok(cas.into_iter().map(revoke).collect())
    }
}

fn topic_of(delegate: &PublicKey) -> String {
    format!("delegate {delegate}")
}
