//! What the leader proposes, and when. It is forgotten when the leader changes.

mod chains;
mod claims;
mod context;
mod departures;
mod ended;
mod endings;
mod genesis;
mod inquiry;
mod judging;
mod rotation;
mod settling;
mod terms;
mod time;
mod votes;
mod window;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

pub(crate) use context::may_have_a_rival;
use departures::Departures;
pub(crate) use ended::EndedTerms;
use endings::Endings;
use genesis::Genesis;
use inquiry::Inquiry;
use judging::Judging;
use kedge_consensus::ProposalId;
use kedge_core::{
    audit::AuditHead,
    branches::Cause,
    format::Format,
    genesis::Genesis as Known,
    ids::{Hash, IncarnationId, NodeId, Nonce},
    view::{SecretState, SlotState},
};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use rotation::Rotation;
use settling::Settling;
use terms::Terms;
pub(crate) use time::{Freshness, Time};
use window::Window;

use crate::{
    Registry,
    admin::{Action, Loss, Obstacle, Worded},
    census::Census,
    message::Errand,
    state::{Command, Leap, SlotChanges, State},
};
use context::Context;

/// Well within the moment that a stopping node waits for its last audit head.
const AUDIT_EVERY: Duration = Duration::from_millis(250);

pub(crate) struct Leader {
    since: Duration,
    rng: ChaCha20Rng,
    audit_at: Duration,
    /// Each other replica's timer, as first heard since the heads were last taken.
    timers_ms: BTreeMap<IncarnationId, u64>,
    /// The newest of the nodes whose slots may go before `audit_at`.
    parting_heads: BTreeMap<NodeId, AuditHead>,
    terms: Terms,
    judging: Judging,
    /// The replica's count, as of this call.
    time: Time,
    window: Window,
    genesis: Genesis,
    rotation: Rotation,
    inquiry: Option<Inquiry>,
    /// Nodes without a slot that have the block from which the last recovery resumed.
    holders: BTreeSet<NodeId>,
    /// From processes with a slot, for the next batch.
    holding: BTreeMap<IncarnationId, Hash>,
    departures: Departures,
    endings: Endings,
    settling: Settling,
    /// Each kind of decision waits for its last proposal, so it is made on the state it will meet.
    in_flight: BTreeMap<Lane, ProposalId>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Lane {
    Term,
    Slots,
    Secret,
    Time,
    Audit,
    Recovery,
    Branch,
    Order,
    Endings,
    Witness,
    Ends,
    Epochs,
    Voucher,
}

impl Registry {
    /// Does nothing unless this replica leads.
    pub(crate) fn lead(&mut self, act: impl FnOnce(&mut Leader, &mut Context)) {
        if let Some(mut leader) = self.leader.take() {
            leader.time = self.time;
            act(&mut leader, &mut self.context());
            self.leader = Some(leader);
        }
    }

    /// With its group's first commit. Without witnesses, that would only leave less time for a node to object that old
    /// disks don't name.
    pub(crate) fn begin_branch_at_once(&mut self) {
        if self.context().needs_branch() && self.state().witnesses().are_in_force() {
            let mut rng = ChaCha20Rng::from_rng(&mut self.rng);
            let cx = &mut self.context();
            if let Some((leap, cause)) = new_branch(cx, &mut rng) {
                cx.propose(&Command::Branch(leap, cause));
                claims::claim_ahead(cx, &mut rng);
            }
        }
    }

    pub(crate) fn bridge_gap(&mut self) {
        let mut rng = ChaCha20Rng::from_rng(&mut self.rng);
        if let Some((leap, _)) = new_branch(&self.context(), &mut rng) {
            tracing::warn!("most registry slots were away, so the key nodes are asked");
            self.context().bridge_gap(leap);
            claims::claim_ahead(&mut self.context(), &mut rng);
        }
        // † What a recovery has heard of the key nodes is from before the gap.
        (self.leader.iter_mut()).for_each(|it| it.inquiry = None);
    }

    pub(crate) fn count_time(&mut self) {
        let mut time = self.time;
        time.count_votes(&self.context());
        self.time = time;
        self.discount_leapers();
    }

    /// A replica tells of its leap before its next word in any round. So a round that does without it renews the votes
    /// that outvote it, and a host that swings its clock costs no more than one that stops its replica.
    pub(crate) fn discount_leapers(&mut self) {
        let time = self.time;
        // † This replica may have missed a pause, and the votes that agree with its own may be from before it.
        let leapers = time.leapers(&self.context());
        self.group.discount_in_rounds(leapers);
    }

    pub(crate) fn context(&mut self) -> Context<'_> {
        Context {
            group: &mut self.group,
            census: &self.census,
            starvation: &self.starvation,
            ended_terms: &mut self.ended_terms,
            fellows: &self.fellows,
            me: &self.me,
            trust: &self.trust,
            witnessing: &mut self.witnessing,
            genesis: self.genesis,
            now: self.timer.now(),
            vote_ms: self.time_vote.vote_ms(),
            wall_ms: self.time_vote.wall_ms,
        }
    }
}

/// The branch that this group would begin.
pub(crate) fn new_branch(cx: &Context, rng: &mut ChaCha20Rng) -> Option<(Leap, Cause)> {
    let leap = Leap::new(cx.group.group()?, cx.wall_clocks().max()?, rng);
    // Release 0.4.0 stopped just after it had raised an older cluster.
    match cx.state().is_unnamed() && cx.trust.charter.format < Format::OLDEST_REPLAYED {
        true => Some((leap, Cause::Raise)),
        false => Some((leap, Cause::ColdStart)),
    }
}

impl Leader {
    pub fn new(state: &State, census: &Census, rng: ChaCha20Rng, now: Duration) -> Self {
        Self {
            rng,
            since: now,
            audit_at: now,
            timers_ms: BTreeMap::new(),
            parting_heads: BTreeMap::new(),
            terms: Terms::new(state, census, now),
            time: Time::default(),
            judging: Judging::default(),
            window: Window::new(now),
            genesis: Genesis::default(),
            rotation: Rotation::default(),
            inquiry: None,
            holders: BTreeSet::new(),
            holding: BTreeMap::new(),
            departures: Departures::default(),
            endings: Endings::default(),
            settling: Settling::default(),
            in_flight: BTreeMap::new(),
        }
    }

    /// Before it leads, while its state may be behind.
    pub fn on_elected(cx: &mut Context, is_sequencer_linked: bool) {
        if let Some(command) =
            terms::after_lost_region(cx, is_sequencer_linked).filter(|_| cx.state().is_open())
        {
            cx.propose(&command);
        }
    }

    pub fn settled(&mut self, proposal: ProposalId) {
        self.in_flight.retain(|_, id| *id > proposal);
    }

    pub fn disconnected(&mut self, peer: IncarnationId, now: Duration) {
        self.terms.disconnected(peer, now);
        self.departures.disconnected(peer, now);
    }

    pub fn recovery_note(&self) -> Option<Worded<Obstacle>> {
        self.inquiry.as_ref()?.note.clone()
    }

    pub fn loss(&self) -> Option<(Nonce, Loss)> {
        let inquiry = self.inquiry.as_ref()?;
        Some((inquiry.attempt, inquiry.loss?))
    }

    pub fn run(&mut self, cx: &mut Context, errand: Errand) {
        let state = cx.state();
        match errand {
            // † Replicas that were declared dead may run on, and do without the members of one region.
            Errand::Anchor(_, anchor)
                if may_have_a_rival(cx.group) && state.are_of_one_region(&anchor.storers) => {}
            // Reads would show it on one region's word.
            Errand::Carry(..) if may_have_a_rival(cx.group) => {}
            // † A successor would fill the slot of one that runs on. The order comes again.
            Errand::Order(order)
                if matches!(order.order.action, Action::ReplaceReplica { .. })
                    && may_have_a_rival(cx.group) => {}
            // † Those that run on would never ask these witnesses.
            Errand::Order(order)
                if matches!(order.order.action, Action::SetWitnesses(_))
                    && may_have_a_rival(cx.group) => {}
            Errand::Anchor(from, anchor)
                if state.may_anchor(from, &anchor)
                    && self.time.admits(anchor.lifetimes_from_ms, cx.now) =>
            {
                // An idle sequencer's blocks leave the version as it is, and nobody waits for those.
                let is_awaited = anchor.head.height > state.head.height
                    && anchor.version != state.stored_version;
                cx.propose(&Command::Anchor(from, anchor));
                if is_awaited {
                    hurry(cx);
                }
            }
            Errand::Anchor(from, anchor)
                if state.may_anchor(from, &anchor)
                    && self.time.has_passed(anchor.lifetimes_from_ms) =>
            {
                self.terms.doomed(anchor.term);
            }
            Errand::Carry(carry, lifetimes_from_ms)
                if state.is_sequencer(carry.from, carry.term)
                    && self.time.admits(lifetimes_from_ms, cx.now) =>
            {
                cx.propose(&Command::Carry(carry));
                hurry(cx);
            }
            // † A log that was restored from before the genesis would take a second secret.
            Errand::Claim(..) if cx.genesis != Known::Unknown => {}
            Errand::Claim(from, hash)
                if state.may_claim(&hash) && !self.genesis.is_held_back(&from, cx.now) =>
            {
                self.decide(cx, Lane::Secret, |it, _| {
                    Some(it.genesis.take_claim(from, hash))
                });
            }
            Errand::Holding(from, hash)
                if state.view.secret == SecretState::Claimed(hash)
                    && (cx.census.seated.get(&from)).is_some_and(|it| !it.slot.holds_claim) =>
            {
                self.holding.insert(from, hash);
            }
            Errand::Resign(from, term) if (state.term, state.sequencer) == (term, Some(from)) => {
                self.terms.resigned(term);
            }
            Errand::Leave(from) if state.may_leave(&from) => self.departures.asks_to_leave(from),
            // At format 4 the log does not refuse it, so each is judged once the last has been applied. It comes again.
            Errand::Order(order)
                if matches!(order.order.action, Action::Recover(_))
                    && state.record_of(&order.order.hash()).is_none() =>
            {
                self.decide(cx, Lane::Order, |_, cx| {
                    (!cx.state().has_later_recovery(&order.order)).then_some(Command::Order(order))
                });
            }
            Errand::Order(order) if state.record_of(&order.order.hash()).is_none() => {
                cx.propose(&Command::Order(order));
            }
            Errand::Order(order) => {
                (self.inquiry.iter_mut()).for_each(|it| it.hear_repeated(&order, cx.now))
            }
            Errand::Insist(epoch) => {
                self.decide(cx, Lane::Term, |_, cx| judging::insist(cx.state(), epoch));
            }
            Errand::Publish(publication) if state.published(&publication).is_some() => {
                cx.propose(&Command::Publish(publication));
            }
            Errand::EndToken(token) => self.endings.add(token, cx),
            Errand::Shelved(slot, name) => _ = cx.propose(&Command::Shelved(slot, name)),
            Errand::Object(node, seen) if state.heeds(&node, &seen) => {
                tracing::error!(%node, ?seen, "a key node remembers more than the registry");
                cx.propose(&Command::Object(node, seen));
            }
            Errand::Object(node, seen) => {
                (self.inquiry.iter_mut()).for_each(|it| it.hear_outsider(node, seen))
            }
            Errand::Fenced(node, from, fenced) => {
                if let Some(inquiry) = &mut self.inquiry {
                    inquiry.record(cx, node, from, *fenced);
                }
            }
            _ => {}
        }
    }

    pub fn tick(&mut self, cx: &mut Context) {
        if self.inquiry.as_ref().map(|it| it.attempt) != cx.state().attempt() {
            self.holders = self
                .inquiry
                .iter()
                .flat_map(|it| it.holders(cx.state()))
                .collect();
            let recovery = cx.state().recovery.as_ref();
            self.inquiry =
                recovery.map(|it| Inquiry::new(it, Nonce::random(&mut self.rng), cx.now));
        }
        if cx.needs_branch() {
            return self.decide(cx, Lane::Branch, |it, cx| it.branch(cx));
        }
        self.decide(cx, Lane::Witness, |it, cx| claims::review(cx, &mut it.rng));
        self.note_parting_heads(cx);
        self.decide(cx, Lane::Audit, |it, cx| it.audit_heads(cx));
        self.decide(cx, Lane::Slots, |it, cx| it.slot_changes(cx));
        self.decide(cx, Lane::Epochs, |it, cx| it.settling.review(cx));
        if cx.state().is_open() {
            self.decide(cx, Lane::Ends, |it, cx| it.ends(cx));
            self.decide(cx, Lane::Voucher, |_, cx| voucher(cx));
            // A sequencer's first anchor would end the probation.
            if !cx.state().awaits_witnesses() {
                self.decide(cx, Lane::Term, |it, cx| it.terms.review(cx, it.since));
            }
            self.decide(cx, Lane::Term, |it, cx| it.judging.review(cx));
            self.decide(cx, Lane::Secret, |it, cx| it.genesis.review(cx));
            self.decide(cx, Lane::Secret, |it, cx| it.rotation.review(cx));
            self.decide(cx, Lane::Time, |it, cx| it.time.review(cx));
            self.decide(cx, Lane::Endings, |it, cx| it.endings.review(cx));
        } else {
            self.decide(cx, Lane::Recovery, |it, cx| it.inquiry.as_mut()?.review(cx));
        }
    }

    fn decide(
        &mut self,
        cx: &mut Context,
        lane: Lane,
        choose: impl FnOnce(&mut Self, &mut Context) -> Option<Command>,
    ) {
        if !self.in_flight.contains_key(&lane)
            && let Some(command) = choose(self, cx)
            && let Some(id) = cx.propose(&command)
        {
            self.in_flight.insert(lane, id);
            // Key nodes in every region wait for each of these steps.
            if cx.state().is_on_probation() && cx.state().has_witnesses_word() {
                hurry(cx);
            }
        }
    }

    fn branch(&mut self, cx: &Context) -> Option<Command> {
        new_branch(cx, &mut self.rng).map(|(leap, cause)| Command::Branch(leap, cause))
    }

    /// Says which terms have truly ended.
    fn ends(&mut self, cx: &Context) -> Option<Command> {
        let state = cx.state();
        match cx.census.later_term(state) {
            Some(term) => Some(Command::VoidTerms(term, new_branch(cx, &mut self.rng)?.0)),
            None => (state.has_unsure_end()).then_some(Command::SettleEnds(state.term)),
        }
    }

    fn note_parting_heads(&mut self, cx: &Context) {
        let parting = (cx.census.seated.values()).filter(|it| it.slot.leaving || !it.is_member());
        let heads = parting.filter_map(|it| Some((it.slot.node, it.live_report(cx.now)?.audit?)));
        self.parting_heads.extend(heads);
    }

    /// Any one replica's timer can bring the heads forward, since a racing one only makes the batches smaller.
    pub fn hear_timer(&mut self, cx: &mut Context, from: IncarnationId, timer_ms: u64) {
        let first_ms = *self.timers_ms.entry(from).or_insert(timer_ms);
        let passed = Duration::from_millis(timer_ms.saturating_sub(first_ms));
        // † A leader that hears too few others can't tell that its own clock crawls.
        if passed >= 2 * AUDIT_EVERY && !cx.needs_branch() {
            self.audit_at = cx.now;
            self.decide(cx, Lane::Audit, |it, cx| it.audit_heads(cx));
        }
    }

    fn audit_heads(&mut self, cx: &Context) -> Option<Command> {
        if cx.now < self.audit_at {
            return None;
        }
        self.audit_at = cx.now + AUDIT_EVERY;
        self.timers_ms.clear();
        let heads: Vec<_> = (cx.census.seated.values())
            .filter_map(|it| Some((it.slot.node, it.live_report(cx.now)?.audit?)))
            .chain(std::mem::take(&mut self.parting_heads))
            .filter(|(node, head)| cx.state().is_new_audit_head(*node, head))
            .collect();
        (!heads.is_empty()).then_some(Command::AuditHeads(heads))
    }

    fn slot_changes(&mut self, cx: &Context) -> Option<Command> {
        let state = cx.state();
        let waiting = cx.census.waiting.values().map(|(candidate, _)| candidate);
        let (reboots, newcomers): (Vec<_>, Vec<_>) = waiting
            .filter(|it| state.takes_reboots() && state.may_seat(it).is_ok())
            .filter(|it| !it.is_overtaken(&state.view))
            .partition(|it| state.view.seat_of_node(&it.node).is_some());
        let mut changes = SlotChanges {
            reboots: reboots.iter().copied().cloned().collect(),
            holding: std::mem::take(&mut self.holding).into_iter().collect(),
            leaving: self.departures.leavers(cx),
            silent: self.departures.review(cx, &reboots),
            ..SlotChanges::default()
        };
        if state.is_open() {
            changes.passed = (cx.census.seated.iter())
                .filter(|(_, it)| it.slot.state == SlotState::Trial && it.is_storing(cx.now))
                .map(|(&id, _)| id)
                .collect();
            changes.back_to_waiting = self.window.evict(cx, !newcomers.is_empty());
            // The others may be waiting for their data, and no window opens meanwhile.
            let (holders, newcomers): (Vec<_>, _) =
                (newcomers.into_iter()).partition(|it| self.holders.remove(&it.node));
            changes.joins = self.window.admit(cx, newcomers);
            changes.joins.extend(holders.into_iter().cloned());
        }
        (!changes.is_empty()).then_some(Command::Slots(changes))
    }
}

/// It goes before the first sequencer's term, whose first anchor would give the record of the past up.
fn voucher(cx: &Context) -> Option<Command> {
    let state = cx.state();
    (state.lacks_a_voucher() && cx.census.is_vouched(state))
        .then(|| Command::Vouch(state.view.branches.since_epoch()))
}

/// Lets far replicas, and so their regions' writers, see the last proposal's commit as it arrives.
fn hurry(cx: &mut Context) {
    let is_spread = cx.fellows.iter().any(|(_, it)| it.region != cx.me.region);
    if is_spread {
        cx.group.hurry();
    }
}
