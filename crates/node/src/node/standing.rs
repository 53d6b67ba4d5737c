//! Whether this node serves, and telling the gate and the registry.

mod company;
mod spare;

use std::{sync::atomic::Ordering::SeqCst, time::Duration};

use kedge_core::{
    branches::Cause,
    format::Format,
    ids::AppId,
    status::{Refusal, Report, Served, Unheard, Waits},
    timing::OUT_OF_TOUCH,
    view::View,
};
use kedge_store::{Queue, Store};

use self::company::Company;
use super::Node;
use crate::join::seeds::Seeds;
use crate::{
    context::Context,
    knowledge::Trust,
    serve::gate::{RightToDerive, RightToRead, RightToWrite, Standing},
};

/// A key's rotation is reported once it is this late, for so many apps.
const OVERDUE_AFTER_MS: u64 = 10_000;
const OVERDUE_APPS: usize = 16;

pub(super) struct Published {
    /// `None` while the node serves everything from its own state.
    pub refusal: Option<Refusal>,
    pub derive_refusal: Option<Refusal>,
    pub write_refusal: Option<Refusal>,
    pub may_borrow: bool,
    /// When it may next ask a peer for seeds.
    pub next_seeds: Duration,
    /// The era in which this node was last caught up.
    caught_up_from: Option<u32>,
    /// The era in which it had a majority for keys while its store was still opening.
    began_early_from: Option<u32>,
    pub company: Company,
    pub seeds: Seeds,
    epoch: u64,
    could_sequence: bool,
    stalled_term: Option<u64>,
    /// The budget is refilled once there is more than this proof of a majority, and this round is answered.
    refill_after: (u64, u64),
}

impl Default for Published {
    fn default() -> Self {
        Self {
            refusal: Some(Refusal::Registering),
            derive_refusal: Some(Refusal::Registering),
            write_refusal: Some(Refusal::Registering),
            may_borrow: false,
            next_seeds: Duration::ZERO,
            caught_up_from: None,
            began_early_from: None,
            company: Company::default(),
            seeds: Seeds::default(),
            epoch: 0,
            could_sequence: false,
            stalled_term: None,
            refill_after: (0, 0),
        }
    }
}

impl Published {
    pub fn forget_seeds(&mut self) {
        self.seeds = Seeds::default();
    }
}

impl Node {
    pub(super) fn publish(&mut self) {
        let company = &mut self.published.company;
        company.follow(
            &self.knowledge.stamp,
            self.knowledge.confirmed_at,
            self.cx.now,
        );
        let good_for = company.good_for(self.cx.now);
        let (derive_refusal, refusal, may_borrow) = self.refusals();
        let good_for_ms = good_for
            .min(self.knowledge.good_for(self.cx.now))
            .as_millis() as u64;
        self.cx
            .gate
            .lapses_ms
            .store(self.cx.unix_ms.saturating_add(good_for_ms), SeqCst);
        let could_sequence = self.offered_height().is_some();
        // A node that is itself cut off or behind can't judge the sequencer.
        let is_away = matches!(refusal, Some(Refusal::NoRegistry | Refusal::CatchingUp));
        let stalled_term = self.forwards.stalled_term().filter(|_| !is_away);
        let out_of_touch = self.knowledge.is_out_of_touch(self.cx.now);
        let in_touch_until = (self.knowledge.confirmed_at).unwrap_or_default() + OUT_OF_TOUCH;
        let in_touch_ms = in_touch_until.saturating_sub(self.cx.now).as_millis() as u64;
        (self.cx.gate.in_touch_until_ms).store(self.cx.unix_ms.saturating_add(in_touch_ms), SeqCst);
        // Clients' threads read their cache line, so these are written only when they change.
        let has_stand = self.replicas.has_one_stood(self.cx.now);
        if has_stand != self.cx.gate.has_stand.load(SeqCst) {
            self.cx.gate.has_stand.store(has_stand, SeqCst);
        }
        if out_of_touch != self.cx.gate.is_out_of_touch() {
            self.cx.gate.out_of_touch.store(out_of_touch, SeqCst);
        }
        let is_caught_up = self.is_caught_up();
        let drops_blocks = self.review_disk();
        let published = &mut self.published;
        if (&refusal, could_sequence, stalled_term)
            != (
                &published.refusal,
                published.could_sequence,
                published.stalled_term,
            )
        {
            (published.could_sequence, published.stalled_term) = (could_sequence, stalled_term);
            self.rounds.want_report();
        }

        // † Time alone earns no answers: it takes new proof of a majority and a new confirm.
        let (proofs, round) = published.refill_after;
        if published.company.proofs != proofs && self.rounds.is_answered(round) {
            published.refill_after = (published.company.proofs, self.rounds.next());
            // † A host can hold an answer back, so it says nothing of the keys given since its round began.
            self.cx.gate.refill(self.rounds.spent_before);
        } else if derive_refusal.is_none()
            && !self.rounds.is_answered(round)
            && self.cx.gate.is_budget_low()
        {
            self.rounds.want();
        }

        let store = self
            .disk
            .ledger()
            .filter(|_| refusal.is_none())
            .map(|it| &*it.store);
        let has_new_seeds = published.seeds.follow(store, &self.cx.view);
        let epoch = self.cx.view.epoch;
        // A write's outcome comes in a block, so it needs no state.
        let gets_blocks = is_caught_up && refusal != Some(Refusal::DataMissing);
        let helps = may_borrow && gets_blocks && !published.seeds.lacks_any(&self.cx.view);
        let write_refusal = refusal.clone().filter(|_| !helps).or(drops_blocks);
        if has_new_seeds
            || (&write_refusal, may_borrow) != (&published.write_refusal, published.may_borrow)
            || (&derive_refusal, &refusal, epoch)
                != (
                    &published.derive_refusal,
                    &published.refusal,
                    published.epoch,
                )
        {
            published.derive_refusal.clone_from(&derive_refusal);
            (published.refusal, published.epoch) = (refusal.clone(), epoch);
            (published.write_refusal, published.may_borrow) = (write_refusal.clone(), may_borrow);
            let policy_since = policy_since(&self.cx.gate.standing(), &self.cx.view);
            self.cx.gate.publish(Standing {
                policy_since,
                view: (epoch > 0).then(|| self.cx.view.clone()),
                to_derive: derive_refusal.map_or_else(|| self.right_to_derive(), Err),
                to_read: refusal.map_or_else(|| self.right_to_read(), Err),
                to_write: write_refusal.map_or_else(|| self.right_to_write(), Err),
                may_borrow,
                unmarked: self.cx.gate.unmarked.clone(),
            });
        }
        // After the view that came with it, which may bar a client whose allowance this renews.
        (self.cx.gate.answered_round).store(self.rounds.answered(), SeqCst);
        self.review_spare();
        self.review_commits();
    }

    /// Returns why it would see no write's outcome, if its disk is the reason.
    fn review_disk(&self) -> Option<Refusal> {
        let (gate, is_hung) = (&self.cx.gate, self.waits().is_disk_hung());
        if is_hung != gate.is_disk_hung.load(SeqCst) {
            gate.is_disk_hung.store(is_hung, SeqCst);
        }
        // † It takes no more blocks then, so each write would apply, and time out here.
        let is_full = self.disk.ledger().is_some_and(|it| !it.store.has_room());
        gate.hung_disk().filter(|_| is_full)
    }

    fn waits(&self) -> Waits {
        let waits = self.disk.ledger().map(|it| Waits {
            sync_ms: it
                .usual_sync
                .max(self.gauges.syncing_for(self.cx.now))
                .as_millis() as u64,
            confirm_ms: self.rounds.usual().as_millis() as u64,
        });
        waits.unwrap_or_default()
    }

    fn review_commits(&self) {
        let (gate, stored) = (&self.cx.gate, self.knowledge.stamp.stored);
        // † Otherwise a rolling restart goes on, and a probe shows nothing, while no write can commit.
        let commits = self.published.company.does_log_move(self.cx.now)
            && self.cx.view.branches.on_probation(stored).is_none();
        if commits != gate.do_writes_commit() {
            gate.do_writes_commit.store(commits, SeqCst);
        }
    }

    fn overdue_apps(&self, store: &Store) -> Vec<AppId> {
        let time_ms = (self.knowledge.stamp.time_ms).saturating_sub(OVERDUE_AFTER_MS);
        let (due, _) = store.apps_due(Queue::Rotations, time_ms, AppId::default(), usize::MAX);
        let apps = &self.cx.view.policy.apps;
        let is_active = |id: &AppId| apps.name_of(*id).is_some_and(|it| !apps[it].revoked);
        Vec::from_iter(due.into_iter().filter(is_active).take(OVERDUE_APPS))
    }

    pub(super) fn report(&self) -> Report {
        let served = self.cx.gate.served.load_full();
        let store = self.disk.ledger().map(|it| &*it.store);
        let refusal = self.published.refusal.clone();
        // The registry takes these two, or a height, for a joiner's word that it stores blocks, unless it is idle.
        let is_behind = matches!(refusal, Some(Refusal::Copying | Refusal::CatchingUp));
        let is_idle = self.join.is_idle();
        Report {
            saved_epoch: self.knowledge.saved_epoch,
            marked_epoch: match self.cx.view.format >= Format::V7 {
                true => self.marks.epoch,
                false => 0,
            },
            is_trail_late: self.cx.view.format >= Format::V8 && self.rounds.trail.is_late(),
            lacks_newest: self.published.seeds.lacks_newest(&self.cx.view),
            unheard: Unheard {
                replicas: self.replicas.unheard(self.cx.now),
                peers: self.relay.contacts.unheard(&self.cx),
            },
            served: served.map(|it| Box::new(Served::clone(&it))),
            waits: self.waits(),
            refusal,
            is_idle: is_idle && is_behind,
            lag: self.cx.gate.counters.lag(),
            seed: (self.published.seeds)
                .report(&self.cx.view, self.marks.limit(self.knowledge.stamp.stored)),
            height: self.offered_height().filter(|_| !is_idle),
            copied: self
                .disk
                .ledger()
                .and_then(|ledger| ledger.store.copy_progress()),
            doomed_keys: store.and_then(|it| it.doomed_keys().map(Box::new)),
            overdue: store.map(|it| self.overdue_apps(it)).unwrap_or_default(),
            lost: store.and_then(|it| it.lost().map(Box::new)),
            asides: (store.filter(|it| it.is_whole())).map_or(0, |it| it.asides()),
            clock_ms: self.cx.unix_ms,
            stalled_term: self.published.stalled_term,
            audit: self.cx.gate.audit_head(),
            disk: self.gauges.own,
        }
    }

    fn offered_height(&self) -> Option<u64> {
        self.sequencing_height().filter(|_| self.stop.is_none())
    }

    fn right_to_derive(&self) -> Result<RightToDerive, Refusal> {
        let secret = self.secret.as_ref().ok_or(Refusal::Registering)?;
        let deriver = secret
            .deriver(&self.cx.view.secret)?
            .with_later(self.published.seeds.usable.clone());
        Ok(RightToDerive { deriver })
    }

    fn right_to_write(&self) -> Result<RightToWrite, Refusal> {
        let secret = self.secret.as_ref().ok_or(Refusal::Registering)?;
        let digest_key = secret.digest_key().ok_or(Refusal::AwaitingSecret)?;
        Ok(RightToWrite { digest_key })
    }

    fn right_to_read(&self) -> Result<RightToRead, Refusal> {
        Ok(RightToRead {
            seeds: self.published.seeds.to_lend(),
            reader: self.disk.ledger().ok_or(Refusal::Opening)?.store.reader(),
            unmarked: self.cx.gate.unmarked.clone(),
        })
    }

    /// The first reason not to derive, and the first not to read, in the order in which an operator
    /// should hear of them. And whether it may borrow, which takes all that a read does but the state.
    fn refusals(&mut self) -> (Option<Refusal>, Option<Refusal>, bool) {
        if let Err(refusal) = self.check_trust() {
            return (Some(refusal.clone()), Some(refusal), false);
        }
        let (data, company) = (
            self.check_data().err(),
            self.check_company(Company::is_proven).err(),
        );
        let for_keys = self.check_company(Company::is_proven_for_keys).err();
        let is_coming = matches!(
            data,
            Some(Refusal::Opening | Refusal::CatchingUp | Refusal::Copying)
        );
        let apart =
            (self.is_apart() || !self.has_majority_on_branch()).then_some(Refusal::NoMajority);
        let has_disk = !matches!(data, Some(Refusal::Disk(_)));
        let lacks_only_state = has_disk && company.is_none() && apart.is_none();
        let joining = (!self.cx.is_member()).then_some(Refusal::CatchingUp);
        let to_read = data.or(company).or(joining).or(apart);
        let start = Some(self.cx.view.era);
        if self.is_caught_up() && has_disk && for_keys.is_none() {
            self.published.caught_up_from = start;
        }
        // † A large store takes seconds to open. Keys wait only until the registry is found not behind its log.
        if self.disk.ledger().is_none() && self.disk.is_log_confirmed() && for_keys.is_none() {
            self.published.began_early_from = start;
        }
        let is_early = is_coming && self.published.began_early_from == start;
        // † Keys need no data, so they outlast damage and trouble with the disk, but only on a node that had caught up, or began early.
        let to_derive = match self.published.caught_up_from == start || is_early {
            true => for_keys,
            false => to_read.clone(),
        };
        let may_borrow = lacks_only_state && to_derive.is_none();
        (to_derive, to_read, may_borrow)
    }

    /// Whether the registry vouches for this process, and for its secret.
    fn check_trust(&mut self) -> Result<(), Refusal> {
        let enrolment = self.enrolment.refusal().cloned().map_or(Ok(()), Err);
        if self.enrolment.is_over() {
            return enrolment;
        }
        require(self.stop.is_none(), Refusal::Stopping)?;
        if let Some(error) = self.knowledge.awaited_file_error() {
            return Err(Refusal::Disk(error.to_string()));
        }

        require(!self.role.is_fenced(), Refusal::Fenced)?;
        match self.knowledge.trust() {
            Trust::Stranger { .. } => return Err(Refusal::Stranger),
            Trust::Refusing { .. } | Trust::Objecting { .. } => {
                return Err(Refusal::RegistryRolledBack);
            }
            Trust::Following | Trust::Disputed if self.knowledge.is_astray => {
                let why = "it has heard replicas on old disks, and only a new boot can follow the present ones";
                return Err(Refusal::Rejected(why.into()));
            }
            Trust::Disputed => return Err(Refusal::Disputed),
            Trust::Following => {}
        }
        self.reason_to_stay_out().map_or(enrolment, Err)?;
        // Alone, it keeps that disk for good, and `status` must then advise a recovery.
        let is_given_up = self.disk.is_given_up() && self.cx.is_member();
        require(!is_given_up, Refusal::DataMissing)?;
        require(
            self.knowledge.confirmed_at.is_some() && self.cx.seat.is_some(),
            Refusal::Registering,
        )?;
        require(
            self.knowledge.hears_registry(&mut self.cx),
            Refusal::NoRegistry,
        )?;

        let secret = self.secret.as_ref().ok_or(Refusal::Registering)?;
        secret.deriver(&self.cx.view.secret).map(drop)
    }

    /// † A disk is only a cache: this process must apply a head that it confirmed itself.
    fn is_caught_up(&self) -> bool {
        let height = self.disk.ledger().and_then(|ledger| ledger.height());
        height.is_some() && height >= self.knowledge.first_height
    }

    fn check_data(&mut self) -> Result<(), Refusal> {
        let is_caught_up = self.is_caught_up();
        let failed = |error: &kedge_store::DiskError| Err(Refusal::Disk(error.to_string()));
        let secret = self.secret.as_ref().ok_or(Refusal::Registering)?;
        let Some(ledger) = self.disk.ledger_mut() else {
            let error = self
                .disk
                .opening()
                .and_then(|it| it.error())
                .or(secret.disk_error());
            return error.map_or(Err(Refusal::Opening), failed);
        };
        ledger.disk_error().map_or(Ok(()), failed)?;
        let lacks_more_than_values = ledger.lacks_anchored() || !ledger.store.has_all_records();
        require(
            !(lacks_more_than_values && self.catch_up.is_data_missing(self.cx.now)),
            Refusal::DataMissing,
        )?;
        require(ledger.check_readable(), Refusal::Copying)?;
        require(is_caught_up, Refusal::CatchingUp)
    }

    /// † A majority from before a cold start says nothing of the registry that has come back.
    fn has_majority_on_branch(&self) -> bool {
        let branch = self.cx.view.branches.last();
        (branch.filter(|it| it.cause == Cause::ColdStart)).is_none_or(|it| {
            self.knowledge.stamp.stored > it.after.head.height || self.reaching.has_reached()
        })
    }

    /// Whether this node is one of a majority.
    fn check_company(
        &mut self,
        is_proven: fn(&Company, &mut Context) -> bool,
    ) -> Result<(), Refusal> {
        require(
            is_proven(&self.published.company, &mut self.cx),
            Refusal::NoMajority,
        )?;
        require(self.cx.seat.is_some(), Refusal::CatchingUp)
    }
}

/// Revocations of clients are left out: they only take rights away, and come in storms.
fn policy_since(before: &Standing, view: &View) -> u64 {
    let is_alike = |old: &View| {
        let (was, is) = (&old.policy, &view.policy);
        (old.era, &was.apps, &was.generations) == (view.era, &is.apps, &is.generations)
    };
    match before.view.as_deref().is_some_and(is_alike) {
        true => before.policy_since,
        false => view.epoch,
    }
}

fn require(holds: bool, refusal: Refusal) -> Result<(), Refusal> {
    if holds { Ok(()) } else { Err(refusal) }
}
