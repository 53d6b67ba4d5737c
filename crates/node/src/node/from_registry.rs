//! Asking the registry, and acting on what it says.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use kedge_core::{
    branches::are_near,
    carry::CarriedBlock,
    format::Format,
    foundings::Service,
    log::Header,
    session::{Confirmed, Fenced, Stamp, ToNode, ToRegistry},
    status::Refusal,
    timing::OUT_OF_TOUCH,
    view::{SignedView, View, ViewUpdate},
};

use super::{Node, reaching::Reaching, role::Role};
use crate::{
    join::secret::Secret,
    knowledge::{Known, least_stamp_after},
    write::relay::Relay,
};

/// Just over the longest round trip.
const CARRIED_RETRY: Duration = Duration::from_millis(160);

impl Node {
    pub(super) fn confirm(&mut self) {
        if self.enrolment.refusal().is_some() {
            return;
        }
        let is_due = self.rounds.is_due(&mut self.replicas, &mut self.cx);
        let is_doubted = self
            .lookout
            .advance(&mut self.replicas, &self.rounds, &mut self.cx);
        if !is_due && !is_doubted {
            return;
        }
        // Only a whole view can show it that a founding has given up what it objects with.
        let epoch = match self.knowledge.objection() {
            Some(_) => 0,
            None => self.cx.view.epoch,
        };
        let nonces = self.permits.nonces_for(&self.rounds, self.cx.now);
        let report = self.rounds.is_report_due(&self.cx).then(|| self.report());
        let known = self.known();
        // Logins are turned away once it is out of touch, unless it knows that a quorum stands.
        let loses_touch = self.rounds.is_overdue()
            && (self.knowledge).is_out_of_touch(self.cx.now + OUT_OF_TOUCH / 2);
        let needs_no_leader = self.permits.takes_stand()
            || self.dockets.are_in_use(self.cx.now)
            || self.lookout.is_cut_off();
        let takes_stand = self.cx.view.format >= Format::V7 && (loses_touch || needs_no_leader);
        // The search for a replica that hears the leader may have led abroad, too far for a derive.
        let second = (self.replicas.likeliest_to_stand(self.cx.now)).filter(|_| needs_no_leader);
        self.rounds.start(
            (epoch, takes_stand, second),
            nonces,
            report,
            known,
            &self.replicas,
            &mut self.cx,
        );
    }

    pub fn view(&self) -> &Arc<View> {
        &self.cx.view
    }

    /// Saves the work of applying the next update to `base`. The result is checked like any other.
    pub fn take_prepared(&mut self, base: Arc<View>, next: SignedView) {
        self.knowledge.prepared = Some((base, next));
    }

    fn known(&self) -> Known {
        Known {
            memory: self.knowledge.stamp,
            view: self.knowledge.view_mark(),
            keying: self.enrolment.key_note.get().cloned(),
            guards: self.enrolment.guards().len(),
            log_end: self.disk.unconfirmed_log_end(),
            noted: self.knowledge.noted_log_end(),
            store: self.disk.ledger().map(|it| {
                let least = least_stamp_after(it.store.applied());
                // † Tails are ranked by version, which says nothing between two terms that began at one block.
                let stored = (!self.disk.is_checked()).then(|| it.last_term_of_its_branch());
                Stamp {
                    term: stored.unwrap_or(least.term),
                    ..least
                }
            }),
        }
    }

    pub(super) fn on_registry(&mut self, slot: u8, message: ToNode) {
        if matches!(
            message,
            ToNode::Admitted(_) | ToNode::Denied(_) | ToNode::Fence { .. }
        ) {
            self.enrolment.answered(slot);
        }
        match message {
            ToNode::Pong { id, nonce, ready } => {
                self.replicas.on_pong(slot, id, nonce, ready, self.cx.now);
                let leader = self.replicas.distance(self.knowledge.stamp.leader);
                let (leader, quorum) = (leader.unwrap_or_default(), self.replicas.quorum_trip());
                self.cx.gate.distances.note_registry(leader, quorum);
            }
            ToNode::Denied(refusal) => {
                self.knowledge.note_dispute(false);
                self.enrolment.on_denied(refusal.clone());
                self.tell_what_it_remembers(slot, &refusal);
            }
            _ if self.enrolment.has_left() => {}
            ToNode::Admitted(admission) => {
                self.replicas.forgive(slot);
                // Before the keys, with which a new audit chain begins.
                (self.cx.gate.audit_predecessor).store(admission.audit_head.map(Into::into));
                self.enrolment
                    .on_admitted(admission, &self.setup, &mut self.cx);
                if let Role::Fenced(fence) = &mut self.role {
                    fence.has_keys = true;
                }
                self.rounds.want();
            }
            ToNode::Ruling(id, _) => self.dockets.close(slot, id),
            ToNode::Disputed => self.knowledge.note_dispute(true),
            ToNode::Confirmed(confirmed) => self.on_confirmed(slot, *confirmed),
            ToNode::Stands(round, horizon) => {
                self.replicas.on_stand(slot, self.cx.now);
                self.permits.on_stand(round, horizon, &mut self.cx);
            }
            ToNode::Notice(stamp) => {
                if stamp.epoch > self.cx.view.epoch {
                    self.rounds.want();
                }
                // † It has had no round, so it may be from a registry that was rolled back.
                let is_behind = stamp.head.height < self.knowledge.stamp.head.height;
                // † Its numbers say nothing of another branch's, until a view has shown how the two relate.
                let is_of_this_branch = self.is_of_this_branch(&stamp);
                if !is_of_this_branch || (is_behind && stamp.term > self.knowledge.stamp.term) {
                    self.rounds.want();
                } else if self.knowledge.first_height.is_some() && !self.knowledge.is_rolled_back()
                {
                    self.on_stamp(&stamp);
                }
            }
            ToNode::Witnessed(word) => self.witnessed.hear(word, &self.cx.view, self.cx.now),
            ToNode::Reach(reach) => self.on_reach(reach),
            ToNode::Carried(blocks) => self.on_carried(&blocks),
            ToNode::Handover(from, message) => self.on_handover(slot, from, message),
            ToNode::Idle(header) => self.on_idle(&header),
            ToNode::Fence { attempt, keeps_all } => self.on_fence(attempt, keeps_all, slot),
            ToNode::Unfence { attempt } => {
                if matches!(&self.role, Role::Fenced(fence) if fence.attempt == attempt) {
                    self.role = Role::Follower;
                }
            }
        }
    }

    fn is_of_this_branch(&self, stamp: &Stamp) -> bool {
        let view = &self.cx.view;
        stamp.epoch >= view.branches.since_epoch() && are_near(stamp.epoch, view.epoch)
    }

    /// † Without a slot it gets no confirm, so it leaves the check to the registry. Whatever keeps it out may be
    /// from the very state that went back.
    fn tell_what_it_remembers(&mut self, slot: u8, refusal: &Refusal) {
        let is_doubted = matches!(refusal, Refusal::Revoked | Refusal::Rejected(_));
        if self.cx.proofs.kept().is_none()
            && let Some(view) = self.knowledge.view_to_appeal_with(refusal, self.cx.now)
        {
            let appeal = Box::new(Fenced::appeal(view));
            self.cx.tell_registry(slot, ToRegistry::Fenced(appeal));
        }
        if !refusal.is_stranger() {
            if let Some(proof) = self.cx.proofs.kept().filter(|_| is_doubted) {
                self.cx.tell_registry(slot, ToRegistry::Prove(proof));
            }
            let stays_out = matches!(refusal, Refusal::Rejected(_)) || self.enrolment.has_left();
            let marks = self.knowledge.marks_to_tell(&self.known(), stays_out);
            for seen in &marks {
                self.cx.tell_registry(slot, ToRegistry::Object(*seen));
            }
            // † Those dates are compared with a founding's number, which an admin's fast clock can put above them.
            if let Some(served) = self.service_to_tell().filter(|_| stays_out) {
                for seen in marks {
                    (self.cx).tell_registry(slot, ToRegistry::ObjectSince(seen, served));
                }
            }
        }
    }

    /// Only a history that has had format 7 gives a proof.
    pub(super) fn service_to_tell(&self) -> Option<Service> {
        (self.knowledge.last_service()).filter(|_| self.cx.proofs.kept().is_some())
    }

    fn on_confirmed(
        &mut self,
        slot: u8,
        Confirmed {
            id,
            stamp,
            view,
            lease,
            now,
            starved,
            audit_head,
        }: Confirmed,
    ) {
        // A replica leaves out a large update that it has sent lately.
        let lacks_view = match &view {
            None => stamp.epoch > self.cx.view.epoch,
            Some(ViewUpdate::Changes { after, .. }) => *after > self.cx.view.epoch,
            Some(ViewUpdate::Whole(_)) => false,
        };
        let Some(round) = self.rounds.close(id, lacks_view, self.cx.now) else {
            // † The answers that end its rounds may all lack the anchor. But another history's is none.
            if self.is_of_this_branch(&stamp) && stamp.era == self.cx.view.era {
                self.rounds.trail.on_anchored(audit_head, &self.cx);
            }
            return;
        };
        self.replicas.forgive(slot);
        self.knowledge.note_dispute(false);
        let is_whole = matches!(view, Some(ViewUpdate::Whole(_)));
        if !self.believes(&stamp, view, &round.known) {
            self.role.step_down();
            if let Some(seen) = self.knowledge.objection()
                && (is_whole || !self.knowledge.objects_with_a_probation())
            {
                self.cx.tell_registry(slot, ToRegistry::Object(seen));
            }
            return;
        }
        // † The node may have taken another branch's view since the round began, and these numbers say nothing of that.
        let is_stale = !self.is_of_this_branch(&stamp)
            || self.cx.view.epoch < stamp.epoch
            || self.cx.view.era != stamp.era;
        if !self.follow_keys(&round.known, stamp.stored, !is_stale) {
            return self.role.step_down();
        }
        if is_stale {
            self.rounds.want();
            return;
        }
        if self.cx.seat.is_none() {
            // Registering again tells why.
            return self.enrolment.on_denied(Refusal::Registering);
        }
        self.disk.on_confirmed(&round.known);
        if let Some(ledger) = self.disk.checked_mut().filter(|_| !self.role.is_fenced()) {
            ledger.keep_to(&self.cx.view);
        }
        self.knowledge.correct_time(&stamp, &round.known.memory);
        (self.knowledge.time).on_confirmed((stamp.time_ms, now), round.started_at, self.cx.now);
        self.on_stamp(&stamp);
        self.knowledge
            .on_confirmed(&round.known, round.started_at, self.cx.now);
        self.borrower
            .on_confirmed(stamp.head.height, round.started_at);
        if self.cx.view.branches.on_probation(stamp.stored).is_none() {
            self.cx.pauses.on_confirmed(round.started_at);
        }
        (self.rounds.trail).on_confirmed(audit_head, (stamp.time_ms, now), &self.cx);
        self.rounds.vouch(&round);
        let sequencer = stamp.sequencer.and_then(|it| self.cx.seat_of(&it));
        let prompt = self.relay.prompt().iter().chain(sequencer).collect();
        self.replicas.set_starved(&starved.replicas);
        self.cx.set_starved(starved, &prompt);
        self.cx.count(|counters| &counters.confirms, 1);
        let window = self.relay.route().credit.window;
        (self.cx.gate.counters.window_bytes).store(window.into(), Relaxed);
        self.permits.on_confirmed(
            id,
            (&stamp, now),
            lease.as_ref(),
            &mut self.rounds,
            &mut self.cx,
        );
        self.unpark();
    }

    /// Takes the view that comes with a confirm, unless the registry has forgotten what was `known` when its round began.
    fn believes(&mut self, stamp: &Stamp, update: Option<ViewUpdate>, known: &Known) -> bool {
        self.knowledge.on_offered(update.as_ref());
        (self.knowledge).reconsider(stamp, update.as_ref(), &self.cx.view);
        if let Some(ViewUpdate::Whole(signed)) = &update {
            self.knowledge.leave_probation_for(stamp, &signed.view);
        }
        if !self.knowledge.check(stamp, known) || !self.knowledge.can_count_on(stamp) {
            return false;
        }
        // † An answer may be older than what came during its round, but its history must not have parted from that.
        let present = &self.known();
        if let Some(view) = update.and_then(|it| self.knowledge.next_view(it, present, &self.cx)) {
            // † An earlier release may run that cluster, and could not read what this node would write.
            if view.format < Format::OLDEST && view.secret.is_anchored() {
                let why = "this release does not serve the cluster's format: run the cluster's own, or migrate it";
                self.enrolment.on_denied(Refusal::Rejected(why.into()));
                return false;
            }
            self.on_view(view);
        }
        let view = &self.cx.view;
        self.knowledge.check_descent(view, present)
            && (view.epoch < stamp.epoch || self.knowledge.check_keys(view, known))
    }

    /// The registry may be the only one that has the head's block.
    pub(super) fn fetch_carried(&mut self) {
        let (stamp, cx) = (&self.knowledge.stamp, &mut self.cx);
        let applied = self.disk.ledger().map(|ledger| ledger.applied().height);
        // † Until a majority has a block, its only sound copy may be the registry's, even once this node is past it.
        let needs_refill =
            self.catch_up.is_data_missing(cx.now) && applied.is_some_and(|it| it > stamp.stored);
        let applied = applied.map(|it| if needs_refill { stamp.stored } else { it });
        let Some(applied) = applied.filter(|&it| it < stamp.head.height) else {
            return;
        };
        // No peer is worth waiting for while the tree is stuck, or the next term waits for this node.
        let is_urgent = self.reaching.is_stuck(cx.now)
            || (stamp.sequencer == Some(cx.me) && self.role.sequencer().is_none());
        let is_due = match is_urgent && applied >= stamp.stored {
            true => cx.every(&mut self.succession.next_fetch, CARRIED_RETRY),
            false => self.catch_up.turns_to_registry(cx),
        };
        if is_due {
            let ask = ToRegistry::FetchCarriedAbove(applied);
            cx.tell_registry(self.replicas.best(cx.now), ask);
        }
    }

    fn on_carried(&mut self, carried: &[CarriedBlock]) {
        let secret = self.secret.as_ref().and_then(Secret::anchored);
        let Some((ledger, secret)) = self.disk.ledger_mut().zip(secret) else {
            return;
        };
        let key = secret.carry_key();
        let blocks = carried.iter().filter_map(|block| key.open(block));
        // † As from a peer, a block is not taken under a view older than its floor.
        let blocks =
            Vec::from_iter(blocks.filter(|block| block.header().floor <= self.cx.view.epoch));
        self.catch_up.refill(&blocks, ledger, self.cx.now);
        blocks.into_iter().for_each(|block| ledger.add(block));
    }

    fn on_idle(&mut self, header: &Header) {
        if self.may_vote()
            && header.floor <= self.cx.view.epoch
            && self.catch_up.have_peers_failed(self.cx.now)
            && let Some(ledger) = self.disk.checked_mut()
            && ledger.step_to(header, &self.cx.view)
        {
            self.catch_up.reset(ledger);
            self.on_jumped();
        }
    }

    fn on_view(&mut self, view: Arc<View>) {
        let old = self.cx.set_view(view);
        if self.cx.view.era != old.era && old.epoch > 0 {
            (self.role, self.relay) = (Role::Follower, Relay::default());
            self.reaching = Default::default();
            self.forwards.abandon(&mut self.cx);
            self.permits.refuse_all(&Refusal::CatchingUp, &mut self.cx);
            if let Some(ledger) = self.disk.ledger_mut() {
                self.catch_up.reset(ledger);
                ledger.on_era();
            }
        }
        if self.cx.view.branches.last() != old.branches.last() {
            self.reaching = Reaching::beginning(self.cx.now);
        }
        if let Some(ledger) = self.disk.ledger_mut() {
            ledger.enter_era(&self.cx.view);
        }
        self.permits.on_view(&self.cx.view);
        self.relay.on_view(old.epoch, &self.cx);
        if let Some(sequencer) = self.role.sequencer_mut() {
            sequencer.on_view(old.epoch, &self.cx);
        }
        // † Clients' threads see the view before any permit or block that depends on it.
        self.publish();
        let view = &self.cx.view;
        if (view.era, view.branches.last()) != (old.era, old.branches.last()) {
            self.borrower.refuse_all(&Refusal::CatchingUp, &mut self.cx);
        }
    }

    fn on_stamp(&mut self, stamp: &Stamp) {
        if stamp.era != self.cx.view.era {
            return;
        }
        let old = self.knowledge.stamp;
        self.knowledge.merge(stamp);
        self.on_anchored(stamp.term, stamp.head);
        if let Some(sequencer) = self.role.sequencer_mut() {
            sequencer.on_stamp(stamp, self.cx.now);
        }
        let time_ms = self.knowledge.stamp.time_ms;
        (self.cx.gate).set_time(time_ms, self.knowledge.time.doubt(time_ms));
        if stamp.term > old.term {
            self.cx.gate.counters.term.store(stamp.term, Relaxed);
            self.inbox.on_term(stamp.term);
            self.role.step_down();
            self.succession.predecessor = old.sequencer;
            // A recovery may resume from the tip that this node has reported.
            if !self.role.is_fenced()
                && let Some(ledger) = self.disk.checked_mut()
            {
                ledger.on_term(stamp);
            }
        }
    }

    /// Whether this node may acknowledge blocks, or make them.
    pub(super) fn may_vote(&self) -> bool {
        !self.role.is_fenced()
            && !self.disk.is_given_up()
            && !self.knowledge.is_rolled_back()
            && self.enrolment.refusal().is_none()
    }
}
