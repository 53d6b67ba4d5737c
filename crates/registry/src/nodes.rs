//! A replica's side of its talk with key nodes.

mod objections;
mod stands;
mod updates;

use std::{
    cell::LazyCell,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kedge_core::{
    clock::Span,
    crypto::SecretKey,
    format::Format,
    ids::{IncarnationId, NodeId, Nonce},
    log::ERA_SHIFT,
    session::{
        Confirm, Confirmed, FOLLOW_FOR, Fenced, Links, NO_SLOT, Registration, Stamp, ToNode,
        ToRegistry,
    },
    status::Refusal,
};

use self::updates::{Updates, drop_overtaken};
use crate::{
    Admit, Clock, Output, Registry,
    admin::Outsider,
    candidate::{Candidate, MAX_SLOTS, shown},
    census::MAX_OUTSIDERS,
    lead::Freshness,
    message::Errand,
    nonces::Nonces,
    rounds::{Ask, Question},
    state::Carry,
};

/// A node that confirmed here this recently is told of each epoch. The others have another replica.
const AT_HOME_FOR: Duration = Duration::from_secs(1);
/// Some 30 ms of a busy cluster's writes. The tree is seldom further behind the registry.
const MAX_OFFERED_BYTES: usize = 128 << 10;
/// While anchors come, peers have the blocks, and a node that replays those keeps its watches and its history.
const STANDS_STILL_AFTER: Duration = Duration::from_secs(2);

pub(crate) struct Nodes {
    updates: Updates,
    nonces: Nonces,
    /// Linked processes that have or had a slot, and when each last confirmed here.
    linked: BTreeMap<IncarnationId, Option<Duration>>,
    /// Linked processes whose attestation was verified here.
    applicants: BTreeMap<IncarnationId, Applicant>,
    /// Who last sent an anchor here, and whether it is owed a notice.
    anchorer: Option<(IncarnationId, bool)>,
    /// Who wants a notice of each new head, and until when.
    followers: BTreeMap<IncarnationId, Duration>,
    /// The id of each node's last report of its links, until that is answered.
    stuck: BTreeMap<IncarnationId, u64>,
    /// The audit chain in each node's last report, until a confirm has told how much of it is anchored.
    reported_chains: BTreeMap<IncarnationId, Nonce>,
    /// What the last notices said.
    noticed: Option<Stamp>,
}

struct Applicant {
    candidate: Candidate,
    registration: Box<Registration>,
    /// Whether it has attested to this replica's nonce.
    is_fresh: bool,
    /// Whether it was removed or replaced, and only wants to be heard.
    has_left: bool,
    /// The newest root whose signature it has shown for a slot of its own.
    seated_by: Option<u32>,
    /// The newest format that it reads.
    reads: Format,
}

impl Applicant {
    fn candidate(&self, format: Format) -> Candidate {
        let mut candidate = self.candidate.clone();
        candidate.reads = self.reads.min(format);
        candidate.certifiers.retain(|_| format >= Format::V7);
        candidate
    }
}

impl Nodes {
    pub fn new(nonce_key: SecretKey) -> Self {
        Self {
            nonces: Nonces::new(nonce_key),
            linked: BTreeMap::new(),
            updates: Updates::default(),
            applicants: BTreeMap::new(),
            anchorer: None,
            followers: BTreeMap::new(),
            stuck: BTreeMap::new(),
            reported_chains: BTreeMap::new(),
            noticed: None,
        }
    }

    pub fn is_linked(&self, id: &IncarnationId) -> bool {
        self.linked.contains_key(id)
    }

    pub fn disconnected(&mut self, id: &IncarnationId) {
        self.linked.remove(id);
        self.reported_chains.remove(id);
        self.updates.forget(id);
        self.nonces.forget(id);
        self.applicants.remove(id);
        self.anchorer.take_if(|(anchorer, _)| anchorer == id);
    }

    pub fn at_home(&self, now: Duration) -> impl Iterator<Item = IncarnationId> {
        let is_at_home = move |at: &Option<Duration>| at.is_some_and(|at| now < at + AT_HOME_FOR);
        (self.linked.iter()).filter_map(move |(id, at)| is_at_home(at).then_some(*id))
    }

    pub fn anchor_decided(&mut self, from: IncarnationId) {
        if let Some((anchorer, is_owed)) = &mut self.anchorer {
            *is_owed |= *anchorer == from;
        }
    }
}

impl Registry {
    pub fn receive_node(&mut self, clock: Clock, from: IncarnationId, message: ToRegistry) {
        self.read(clock);
        let is_seated = self.census.record_hanging_up(&from, None);
        if is_seated {
            let (now, confirmed_at) = (self.now(), self.nodes.linked.entry(from).or_default());
            if matches!(message, ToRegistry::Confirm(_)) {
                *confirmed_at = Some(now);
            }
        }
        match message {
            ToRegistry::Confirm(confirm) => self.confirm(from, is_seated, confirm),
            ToRegistry::Ping { id } => {
                let (reads, _) = Format::of_ping(id);
                let seated = self.census.seated.get(&from);
                if let Some(current) = seated.and_then(|it| it.slot.incarnation.as_ref()) {
                    self.readers.record(current.release, reads);
                }
                let nonce = self.nonce_for(from, reads);
                let ready = self.is_ready() && !self.breaks.are_own_fault(self.now());
                self.tell(from, ToNode::Pong { id, nonce, ready });
            }
            ToRegistry::Register(registration) => self.register(from, is_seated, registration),
            ToRegistry::Fenced(fenced) => self.fenced(from, is_seated, fenced),
            ToRegistry::Object(seen) => self.hear_objection(&from, is_seated, seen),
            ToRegistry::ObjectSince(seen, served) => {
                if let date @ Some(_) = self.view().later_service(None, Some(served)) {
                    self.hear_objection(&from, is_seated, seen.dated(date));
                }
            }
            ToRegistry::Prove(proof) => self.hear_proof(&from, &proof),
            _ if !is_seated => self.ask(from, false, Ask::Standing),
            ToRegistry::Petition(id, petition) => self.petition(from, id, petition),
            ToRegistry::Claim { hash } => self.tell_leader(Errand::Claim(from, hash)),
            ToRegistry::Holding { hash } => self.tell_leader(Errand::Holding(from, hash)),
            ToRegistry::Resign { term } => self.tell_leader(Errand::Resign(from, term)),
            ToRegistry::Leave => self.tell_leader(Errand::Leave(from)),
            ToRegistry::FetchCarried => self.ask(from, true, Ask::Carried(0)),
            ToRegistry::FetchCarriedAbove(height) => self.ask(from, true, Ask::Carried(height)),
            ToRegistry::Follow => _ = self.nodes.followers.insert(from, self.now() + FOLLOW_FOR),
            ToRegistry::AwaitWitnesses(known) => self.await_witnesses(from, known),
            ToRegistry::Synced { term, height } => self.hear_synced(from, term, height),
            ToRegistry::Links(links) => self.links(from, links),
            ToRegistry::Handover(to, message) => self.pass_on(from, to, message),
            ToRegistry::Anchor(anchor)
                if anchor.term < self.state().term
                    || anchor.head.height <= self.state().stored() =>
            {
                self.notice(from)
            }
            ToRegistry::Anchor(anchor) => self.anchor(from, Errand::Anchor(from, anchor)),
            ToRegistry::Carry {
                term,
                blocks,
                lifetimes_from_ms,
                version,
            } => {
                let carry = Carry {
                    from,
                    term,
                    blocks,
                    version,
                };
                self.anchor(from, Errand::Carry(carry, lifetimes_from_ms))
            }
        }
    }

    /// A process gets a new one once another boot of its platform has been seated, to show that it still lives.
    fn nonce_for(&mut self, id: IncarnationId, reads: Format) -> Nonce {
        let view = &self.group.machine().view;
        let rival = (self.nodes.applicants.get(&id)).and_then(|it| it.candidate.rival(view));
        let least = rival.map_or(0, |it| it.since_epoch);
        let nonce = self.nodes.nonces.give(id, reads, view.epoch, least);
        // Its view may be far behind, as after a power loss.
        if !self.is_ready() {
            self.nodes.nonces.forget(&id);
        }
        nonce
    }

    fn anchor(&mut self, from: IncarnationId, errand: Errand) {
        self.nodes.anchorer.take_if(|(id, _)| *id != from);
        self.nodes.anchorer.get_or_insert((from, false));
        self.tell_leader(errand);
    }

    fn confirm(&mut self, from: IncarnationId, is_seated: bool, confirm: Confirm) {
        if let Some(report) = confirm.report.filter(|_| is_seated) {
            self.timer.witness(from, report.clock_ms);
            (self.nodes.reported_chains).extend(report.audit.map(|it| (from, it.chain)));
            self.census.record_report(&from, report.clone(), self.now());
            if self.news.reports.len() < MAX_SLOTS {
                self.news.reports.push((from, report));
            }
        }
        let ask = Ask::Confirm {
            id: confirm.id,
            epoch: confirm.epoch,
            nonces: confirm.nonces,
            takes_stand: confirm.takes_stand,
        };
        self.ask(from, is_seated, ask);
    }

    fn links(&mut self, from: IncarnationId, links: Links) {
        self.nodes.stuck.insert(from, links.id);
        self.census.record_links(&from, links.clone(), self.now());
        if self.news.links.len() < MAX_SLOTS {
            self.news.links.push((from, links));
        }
        self.offer_tail_of(from);
    }

    /// Answers each node's last report of its links, as soon as those of the others make a majority with it.
    pub(crate) fn tell_of_reach(&mut self) {
        // † A recovery may have resumed from a block that only one disk has.
        let state = self.group.machine();
        let is_era_stored =
            (state.stored_version).is_some_and(|it| it >> ERA_SHIFT == u64::from(state.view.era));
        // † Nodes serve on this word, without any anchor.
        let are_all_heard = self.census.awaited(state).is_empty() && !state.awaits_witnesses();
        // † Until those writes are anchored again, a read could miss one that was acknowledged.
        let may_read = self.census.lets_read(state);
        let (census, outputs) = (&self.census, &mut self.outputs);
        let remembered = LazyCell::new(|| census.graph.remembered(state));
        self.nodes.stuck.retain(|from, id| {
            let Some(seat) = census.seated.get(from).map(|it| it.seat) else {
                return false;
            };
            let reach = census.graph.reach(seat, *id).filter(|_| are_all_heard);
            match reach.filter(|_| is_era_stored) {
                Some(mut reach) => {
                    reach.is_for_keys_only |= !may_read;
                    reach.remembered = *remembered;
                    outputs.push_back(Output::ToNode(*from, ToNode::Reach(reach)))
                }
                None => return census.graph.is_stuck(seat),
            }
            false
        });
    }

    fn register(&mut self, from: IncarnationId, is_seated: bool, registration: Box<Registration>) {
        let known = self.nodes.applicants.get(&from);
        if known.is_none_or(|known| known.registration.attestation != registration.attestation) {
            let (mut candidate, nonce) = match Candidate::verify(&registration, from, &self.trust) {
                Ok(verified) => verified,
                Err(refusal) => return self.reject(from, &registration, refusal),
            };
            let has_left = nonce == NO_SLOT;
            let earlier = known.filter(|it| it.is_fresh && !has_left);
            let earlier = earlier.map(|it| (it.reads, it.candidate.incarnation.since_epoch));
            let given = self.nodes.nonces.read(&from, nonce);
            let given = given.map(|(reads, epoch)| (reads, epoch + 1));
            let (reads, since_epoch) = given.or(earlier).unzip();
            candidate.incarnation.since_epoch = since_epoch.unwrap_or(0);
            if !is_seated && self.nodes.applicants.len() >= 2 * MAX_SLOTS {
                return;
            }
            let applicant = Applicant {
                candidate,
                registration,
                is_fresh: reads.is_some(),
                has_left,
                seated_by: known.and_then(|it| it.seated_by),
                reads: reads.unwrap_or(Format::NEWEST),
            };
            self.nodes.applicants.insert(from, applicant);
        }
        let applicant = &self.nodes.applicants[&from];
        // A recovery may go back to its history, in which it has a slot.
        let stays_out = self.census.is_stranger(&applicant.candidate) && self.state().is_open();
        let wants_slot = !is_seated && applicant.is_fresh && !stays_out;
        if wants_slot && self.state().departure(&from).is_none() {
            let candidate = applicant.candidate(self.state().view.format);
            self.census.record_candidate(candidate.clone(), self.now());
            if self.news.candidates.len() < MAX_SLOTS {
                self.news.candidates.push(candidate);
            }
        }
        self.ask(from, is_seated, Ask::Keys);
    }

    /// No state of the registry could make this attestation good, so no round is needed.
    pub fn reject(&mut self, from: IncarnationId, registration: &Registration, refusal: Refusal) {
        let platform = registration.attestation.certificate.unverified();
        self.note_outsider(Outsider {
            node: NodeId::of_platform(&platform.key),
            region: shown(&platform.region),
            address: shown(&registration.client_address),
            refusal: refusal.clone(),
            age_ms: 0,
        });
        self.tell(from, ToNode::Denied(refusal));
    }

    fn fenced(&mut self, from: IncarnationId, is_seated: bool, fenced: Box<Fenced>) {
        if let Some(shown) = fenced.view.as_ref().filter(|_| !is_seated) {
            self.hear_appeal(&from, shown);
        }
        match self.platform_of(&from) {
            _ if fenced.is_appeal() => {}
            Some(node) if self.state().attempt() == Some(fenced.attempt) => {
                // Without a slot, the leader would not know of a revoked issuer or release.
                let applicant = self.nodes.applicants.get(&from).filter(|_| !is_seated);
                let view = &self.state().view;
                let verdict = applicant.map(|it| it.candidate(view.format).check(view, false));
                if verdict != Some(Err(Refusal::Revoked)) {
                    self.tell_leader(Errand::Fenced(node, from, fenced));
                }
                if !is_seated {
                    self.ask(from, false, Ask::Standing);
                }
            }
            _ => self.ask(from, is_seated, Ask::Fence(fenced.attempt)),
        }
    }

    fn platform_of(&self, id: &IncarnationId) -> Option<NodeId> {
        let seated = self.census.seated.get(id).map(|it| it.slot.node);
        seated.or_else(|| Some(self.nodes.applicants.get(id)?.candidate.node))
    }

    fn ask(&mut self, from: IncarnationId, is_seated: bool, ask: Ask) {
        self.rounds.push(Question {
            from,
            is_stranger: !is_seated,
            ask,
        });
    }

    /// Lets processes that got or lost a slot know, before they ask again.
    pub(crate) fn tell_of_standing(&mut self, changed: Vec<IncarnationId>) {
        for id in changed {
            let is_seated = self.census.seated.contains_key(&id);
            if is_seated && self.nodes.applicants.contains_key(&id) {
                self.nodes.linked.entry(id).or_default();
                self.ask(id, true, Ask::Keys);
            } else if !is_seated && self.nodes.linked.remove(&id).is_some() {
                self.ask(id, true, Ask::Standing);
            }
        }
    }

    /// `stamp` is from a round that began after the questions came, and the view is as new.
    pub(crate) fn answer_nodes(&mut self, mut stamp: Stamp, mut questions: Vec<Question>) {
        if stamp.epoch < self.state().view.branches.since_epoch() {
            return questions.into_iter().for_each(|it| self.rounds.push(it));
        }
        // † Old disks may have forgotten a revocation, so no node gets a lease or its keys.
        if self.state().keeps_nodes_waiting() {
            return questions.into_iter().for_each(|it| self.rounds.hold(it));
        }
        stamp.leader = self.leader_slot();
        let freshness = self.freshness(stamp.time_ms);
        for question in questions.extract_if(.., |it| it.ask.awaits_time(freshness, &self.time)) {
            self.rounds.hold(question);
        }
        let now = freshness.span();
        questions.retain(|question| !self.answer_unless_confirm(question, stamp.time_ms, now));
        drop_overtaken(&mut questions);
        let roots = questions.iter().filter_map(|question| match question.ask {
            Ask::Confirm { nonces, .. } => nonces,
            _ => None,
        });
        let mut leases = self.publisher.leases(roots.collect(), stamp.head.height);
        let (mut updated, since_boot) = (BTreeSet::new(), self.now());
        for Question { from, ask, .. } in questions {
            if let Ask::Confirm {
                id, epoch, nonces, ..
            } = ask
            {
                let reported = self
                    .nodes
                    .reported_chains
                    .remove(&from)
                    .zip(self.platform_of(&from));
                let (updates, state) = (&mut self.nodes.updates, self.group.machine());
                let update = || updates.next((from, epoch), &self.publisher, state, since_boot);
                let confirmed = Confirmed {
                    id,
                    stamp,
                    view: updated.insert(from).then(update).flatten(),
                    lease: nonces.and_then(|_| leases.next()),
                    audit_head: reported
                        .and_then(|(chain, node)| state.audit_head_to_confirm(node, chain)),
                    now,
                    starved: self.starvation.starved.clone(),
                };
                self.tell(from, ToNode::Confirmed(Box::new(confirmed)));
            }
        }
    }

    /// A registry that is not open answers nothing by its time, which stands still.
    pub(crate) fn freshness(&self, time_ms: u64) -> Freshness {
        match self.state().is_open() {
            true => self.time.freshness(time_ms, self.now()),
            false => Freshness::Current,
        }
    }

    pub(crate) fn release_held(&mut self) {
        if self.state().keeps_nodes_waiting() {
            return;
        }
        let (freshness, time) = (self.freshness(self.state().time_ms), self.time);
        self.rounds
            .release(|ask| !ask.awaits_time(freshness, &time));
    }

    /// Returns false for a confirm that is to be granted.
    fn answer_unless_confirm(
        &mut self,
        question: &Question,
        time_ms: u64,
        now: Option<Span>,
    ) -> bool {
        let (from, state) = (question.from, self.state());
        let is_seated = self.census.seated.contains_key(&from);
        let (attempt, gives_keys) = (state.attempt(), state.takes_reboots());
        if state.broken || (state.blank && attempt.is_none()) {
            return true;
        }
        if let Ask::Fence(asked) = question.ask
            && attempt.is_none()
        {
            self.tell(from, ToNode::Unfence { attempt: asked });
            return true;
        }
        if let Some(attempt) = attempt.filter(|_| self.platform_of(&from).is_some()) {
            let keeps_all = self.state().keeps_all();
            self.tell(from, ToNode::Fence { attempt, keeps_all });
        }
        let is_disputed = attempt.is_none() && self.state().is_disputed();
        match question.ask {
            _ if self.speaker(&from).is_some_and(|it| it.has_left) => {
                self.ask_what_it_remembers(from)
            }
            // † It may have joined since the view that was adopted, and have the only copy of later writes.
            Ask::Keys if attempt.is_some() && gives_keys && self.could_join(&from) => {
                self.admit(from, time_ms)
            }
            _ if !is_seated => self.deny(from),
            Ask::Confirm { .. } if is_disputed => self.tell(from, ToNode::Disputed),
            Ask::Confirm { .. } => return attempt.is_some(),
            Ask::Petition(id, ref petition) if self.state().is_open() => {
                self.hold_hearing(from, id, (**petition).clone(), time_ms, now);
            }
            Ask::Keys if gives_keys => self.admit(from, time_ms),
            Ask::Carried(height) if attempt.is_none() => {
                let blocks = self
                    .state()
                    .carried
                    .iter()
                    .filter(|it| it.head.height > height);
                self.tell(from, ToNode::Carried(blocks.cloned().collect()));
                let moved_at = self.census.anchored_at.unwrap_or_default();
                // † One member of every majority has the head, unless disks went back. Only the absent could tell how far.
                if self.now() >= moved_at + STANDS_STILL_AFTER
                    && !self.census.relies_on_the_excuse(self.state())
                    && let Some(header) = self.state().idle_header()
                {
                    self.tell(from, ToNode::Idle(header));
                }
            }
            _ => {}
        }
        true
    }

    /// Whether it has no slot, and only waits for one.
    fn could_join(&self, id: &IncarnationId) -> bool {
        (self.fresh_candidate(id)).is_some_and(|it| self.state().could_join(&it))
    }

    fn speaker(&self, id: &IncarnationId) -> Option<&Applicant> {
        (self.nodes.applicants.get(id)).filter(|it| it.is_fresh || it.has_left)
    }

    /// Any denial does, but only some make it show the view that gives it a say. It is no outsider, since it wants nothing.
    fn ask_what_it_remembers(&mut self, id: IncarnationId) {
        let (state, applicant) = (self.state(), &self.nodes.applicants[&id]);
        let verdict = applicant
            .candidate(state.view.format)
            .check(&state.view, false);
        let doubt = (verdict.err())
            .filter(|it| *it == Refusal::Revoked || !state.knows_papers_of(&applicant.candidate));
        self.tell(id, ToNode::Denied(doubt.unwrap_or(Refusal::Registering)));
    }

    fn fresh_candidate(&self, id: &IncarnationId) -> Option<Candidate> {
        let applicant = self.nodes.applicants.get(id).filter(|it| it.is_fresh)?;
        Some(applicant.candidate(self.state().view.format))
    }

    fn admit(&mut self, id: IncarnationId, time_ms: u64) {
        let Some(applicant) = self.nodes.applicants.get(&id) else {
            return;
        };
        let (node, registration) = (applicant.candidate.node, &applicant.registration);
        let admit = Admit {
            node,
            audit_head: self.state().last_audit_head(node),
            audit_keys: Vec::from_iter(self.later_audit_keys().iter().map(|it| it.of_node(&node))),
            node_keys: self.root.node_keys(&node, self.state().view.key_generation),
            proof: self.proof_for(&id).map(Box::new),
            deposit: self.deposit_for(node).map(Box::new),
            guards: self.state().view.policy.custody.guards.clone(),
            tls_key: registration.tls_key.clone(),
            client_address: registration.client_address.clone(),
            names: registration.names.clone(),
            time_ms: time_ms.max(self.time.by_replicas_ms().unwrap_or(0)),
        };
        self.outputs.push_back(Output::Admit(id, Box::new(admit)));
    }

    fn deny(&mut self, id: IncarnationId) {
        let (state, applicant) = (self.state(), self.nodes.applicants.get(&id));
        let verdict = match applicant {
            Some(applicant) => state
                .may_seat(&applicant.candidate(state.view.format))
                .err(),
            None => state.departure(&id).cloned(),
        };
        // What a recovery has yet to replace is no ground to stop a node for good.
        let refusal = match verdict.filter(|_| state.is_open()) {
            Some(refusal) => refusal,
            None if applicant.is_some_and(|it| self.census.is_stranger(&it.candidate)) => {
                Refusal::Stranger
            }
            None if applicant.is_some_and(|it| it.is_fresh) => Refusal::Waiting,
            None => Refusal::Registering,
        };
        // One whose platform has a slot is about to get that and a certificate, and until then does only wait.
        let has_objected = applicant.map(|it| it.candidate.node).is_some_and(|node| {
            state.attempt().is_none()
                && state.descent.objections.contains_key(&node)
                && state.view.seat_of_node(&node).is_none()
        });
        if let Some(Applicant { candidate, .. }) = applicant {
            self.note_outsider(Outsider {
                node: candidate.node,
                region: candidate.region.clone(),
                address: candidate.incarnation.client_address.clone(),
                refusal: refusal.clone(),
                age_ms: 0,
            });
        }
        // It has left the check to the registry, and would otherwise say that it only waits for its turn.
        let refusal = if has_objected {
            Refusal::RegistryRolledBack
        } else {
            refusal
        };
        self.tell(id, ToNode::Denied(refusal));
    }

    fn note_outsider(&mut self, outsider: Outsider) {
        if self.news.outsiders.len() < MAX_OUTSIDERS {
            self.census.record_outsider(outsider.clone(), self.now());
            self.news.outsiders.push(outsider);
        }
    }

    pub(crate) fn notify_nodes(&mut self) {
        if let Some((id, is_owed @ true)) = &mut self.nodes.anchorer {
            *is_owed = false;
            let id = *id;
            self.notice(id);
        }
        let Some(leader) = self.group.leader().filter(|_| self.gives_notices()) else {
            return;
        };
        let (stamp, now) = (self.state().stamp(leader.slot), self.now());
        let before = self.nodes.noticed.replace(stamp).unwrap_or(stamp);
        if before.head != stamp.head {
            (self.nodes.followers)
                .retain(|id, until| now < *until && self.census.seated.contains_key(id));
            let notices = self
                .nodes
                .followers
                .keys()
                .map(|&id| Output::ToNode(id, ToNode::Notice(stamp)));
            self.outputs.extend(notices);
        }
        if stamp.term > before.term {
            self.offer_carried();
        }
        // The replica that a node relies on may have died with the sequencer or the leader.
        let is_urgent = (before.term, before.leader) != (stamp.term, stamp.leader);
        // Nodes serve nothing until they hear of it.
        let on_probation = |it: Stamp| self.state().view.branches.on_probation(it.stored).is_some();
        let is_urgent = is_urgent || (on_probation(before) && !on_probation(stamp));
        if !is_urgent && before.epoch == stamp.epoch {
            return;
        }
        for (&id, confirmed_at) in &self.nodes.linked {
            if is_urgent || confirmed_at.is_some_and(|at| now < at + AT_HOME_FOR) {
                (self.outputs).push_back(Output::ToNode(id, ToNode::Notice(stamp)));
            }
        }
    }

    /// The last blocks of a term may have reached only the registry, and the next term waits until the
    /// nodes have them. Asking would take a round. These go only where they need not cross an ocean,
    /// and only to nodes that have their slots in the very state that holds the blocks.
    fn offer_carried(&mut self) {
        let mut bytes = 0;
        let newest = self.state().carried.iter().rev().take_while(|block| {
            bytes += block.sealed.len();
            bytes <= MAX_OFFERED_BYTES
        });
        let mut blocks: Vec<_> = newest.cloned().collect();
        blocks.reverse();
        for id in self.nodes.linked.keys().filter(|_| !blocks.is_empty()) {
            if (self.census.seated.get(id)).is_some_and(|it| it.slot.region == self.me.region) {
                (self.outputs).push_back(Output::ToNode(*id, ToNode::Carried(blocks.clone())));
            }
        }
    }

    fn gives_notices(&self) -> bool {
        // † A new group commits whatever its log ends with. A sequencer's block would make a false grant seem true.
        self.state().is_open() && !self.state().needs_branch(self.group.group())
    }

    fn notice(&mut self, to: IncarnationId) {
        if self.gives_notices() {
            self.tell(to, ToNode::Notice(self.state().stamp(self.leader_slot())));
        }
    }

    fn tell(&mut self, to: IncarnationId, message: ToNode) {
        self.outputs.push_back(Output::ToNode(to, message));
    }
}
