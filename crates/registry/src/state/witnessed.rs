//! What the log knows of its witnesses: under which claim it writes, how far it has come, and whether it may serve.
//!
//! Each new group first shows them a claim, and then compares their records with its rank. Until that has succeeded
//! its rank stands still, so no entry of its own can lift old disks past a record.

use std::sync::Arc;

use kedge_consensus::Position;
use kedge_core::{
    branches::{Branch, Cause, Mark},
    custody::CustodyChange,
    ended::Ending,
    format::Format,
    foundings::sets,
    policy::PolicyChange,
    view::View,
    witnesses::{Edition, Witness, Witnesses},
};
use kedge_witness::{Claim, LineEnd, Note, Rank, Written};
use serde::{Deserialize, Serialize};

use super::State;

#[derive(Default, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Witnessed {
    /// That of the last entry.
    pub group: u64,
    pub rank: Rank,
    /// Whether the rank's claim is this group's.
    pub has_claim: bool,
    /// Whether most witnesses have had a note of this group and this era.
    is_confirmed: bool,
    /// Whether they were in force when this group began.
    were_in_force: bool,
    /// The index of the last entry that they must hear of.
    pub news: u64,
    pub written: Option<Written>,
    pub ordered: (u32, u64),
    pub actions: u64,
    /// The master secret's newest.
    generation: Option<u32>,
    /// Tokens whose end the view does not show yet, and the index of their entry.
    pub endings: (u64, Vec<Ending>),
}

/// What a confirmation is for.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Footing {
    claim: Claim,
    era: u32,
    edition: Edition,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum WitnessStep {
    /// Most witnesses have stored this claim, and remember nothing that the log lacks.
    Admit(Claim),
    /// Most have stored a note of this footing.
    Confirm(Footing),
    /// Another registry has gone on in this one's place.
    Yield,
    /// In a recovery: a note names these.
    Follow(Witnesses),
}

impl State {
    pub fn witnesses(&self) -> &Witnesses {
        &self.view.policy.custody.witnesses
    }

    /// † Until then the disks may be old ones, so nothing is served.
    pub fn awaits_witnesses(&self) -> bool {
        self.is_open() && !self.witnesses().is_empty() && !self.witnessed.is_confirmed
    }

    /// Once they have admitted a cold start, its log lacks no revocation. Key nodes may then open their disks and
    /// catch up, since they serve nothing from those before a sequencer or the registry says so.
    pub fn keeps_nodes_waiting(&self) -> bool {
        self.awaits_witnesses() && !(self.witnessed.has_claim && self.is_on_probation())
    }

    /// Whether they show that this branch began with every acknowledged write, once it no longer awaits them.
    pub fn has_witnesses_word(&self) -> bool {
        self.witnessed.were_in_force
    }

    pub fn needs_confirmation(&self) -> bool {
        self.awaits_witnesses() || self.witnesses().former.is_some()
    }

    pub fn footing(&self) -> Footing {
        Footing {
            claim: self.witnessed.rank.claim,
            era: self.view.era,
            edition: self.witnesses().edition,
        }
    }

    /// Whether a recovery has brought witnesses that the log never named. It then lacks at least that order, and
    /// its rank and its claim are from others, whose numbers need have nothing to do with theirs.
    pub fn has_new_witnesses(&self) -> bool {
        self.recovery.as_ref().is_some_and(|it| {
            let known = &it.own_view.policy.custody.witnesses;
            (self.witnesses().all()).any(|new| known.all().all(|it| it.id != new.id))
        })
    }

    /// `None` unless this group has a claim from the present witnesses.
    pub fn note(&self) -> Option<Note> {
        let it = Some(&self.witnessed).filter(|it| it.has_claim && !self.has_new_witnesses())?;
        // Nobody has yet agreed to what a recovery under way has adopted.
        let view = (self.recovery.as_ref()).map_or(&self.view, |it| &it.own_view);
        let admins = &view.policy.admins;
        // A recovery may have gone on from less than the branches before it had.
        let restart = |it: &Branch| {
            let version = it
                .version
                .exact()
                .filter(|_| it.cause == Cause::ColdStart)?;
            let block = it.after;
            Some(Written { block, version })
        };
        let restarts = view.branches.0.iter().rev().map_while(restart);
        let restarts = restarts.filter(|_| self.view.format >= Format::V8);
        Some(Note {
            rank: it.rank,
            written: it.written?,
            restarts: restarts.take(Note::MAX_RESTARTS).collect(),
            ordered: it.ordered,
            actions: it.actions,
            founding: view.founding(),
            admins: (admins.hash(), *admins.keys.first()?),
            line: (self.view.format >= Format::V8)
                .then(|| LineEnd::of(&view.policy.successions))
                .flatten(),
            witnesses: self.witnesses().clone(),
        })
    }

    /// Whether the log may lack something that this note was given for.
    pub fn is_behind(&self, rank: Rank) -> bool {
        // † However high its own rank is.
        if self.has_new_witnesses() {
            return rank != Rank::default();
        }
        let own = &self.witnessed;
        // A group's own notes are ahead of its commits.
        rank > own.rank && !(own.has_claim && rank.claim == own.rank.claim)
    }

    pub(super) fn enter(&mut self, position: Position) {
        self.position = position;
        if self.witnesses().is_empty() && self.witnessed == Witnessed::default() {
            return;
        }
        // † Any new group may have begun from old disks.
        if std::mem::replace(&mut self.witnessed.group, position.group()) != position.group() {
            self.claim_anew();
        }
        let it = &mut self.witnessed;
        if it.has_claim {
            (it.rank.term, it.rank.index) = (position.term, position.index);
        }
    }

    pub(super) fn claim_anew(&mut self) {
        let (are_in_force, it) = (self.witnesses().are_in_force(), &mut self.witnessed);
        (it.has_claim, it.is_confirmed, it.were_in_force) = (false, false, are_in_force);
    }

    /// After each command.
    pub(super) fn gather_news(&mut self) {
        if self.witnesses().is_empty() {
            return;
        }
        let version = self.descent.version.least();
        if self.is_open()
            && self
                .witnessed
                .written
                .is_none_or(|it| it.version != version)
        {
            self.note_head();
        }
        let generation = self.view.policy.generations.anchored.keys().last().copied();
        if self.is_open()
            && std::mem::replace(&mut self.witnessed.generation, generation) != generation
        {
            (self.witnessed.ordered, self.witnessed.news) =
                ((self.view.era, self.view.epoch), self.position.index);
        }
        if self.witnessed.actions != self.action_count() {
            (self.witnessed.actions, self.witnessed.news) =
                (self.action_count(), self.position.index);
            // Nothing is lost with an order that only began a recovery.
            let recovery = self.recovery.as_ref().map(|it| it.order.order.hash());
            if (self.actions.back())
                .is_some_and(|it| it.refusal.is_none() && Some(it.order) != recovery)
            {
                self.witnessed.ordered = (self.view.era, self.view.epoch);
            }
        }
    }

    fn note_head(&mut self) {
        let block = Mark {
            term: self.head_term,
            ..self.stamp(0).mark()
        };
        let version = self.descent.version.least();
        self.witnessed.written = Some(Written { block, version });
        self.witnessed.news = self.position.index;
    }

    pub(super) fn take_witness_step(&mut self, step: WitnessStep) {
        match step {
            WitnessStep::Admit(claim) => self.take_claim(claim),
            // † One from before a recovery's end would let it serve while the witnesses still admit what it gave up.
            WitnessStep::Confirm(footing)
                if footing == self.footing() && self.witnessed.has_claim =>
            {
                // † The history that these disks have lost may have shown them, and answered their holders.
                if self.awaits_witnesses() {
                    self.end_tokens(Vec::new());
                }
                self.witnessed.is_confirmed = true;
                if self.witnesses().former.is_some() {
                    self.name_witnesses(self.witnesses().members.clone(), None);
                }
            }
            WitnessStep::Yield if self.witnessed.has_claim => {
                (self.witnessed.has_claim, self.witnessed.is_confirmed) = (false, false);
                self.begin_term(None);
                // A replica that has confirmed this epoch knows that it must not answer.
                self.next_epoch();
            }
            WitnessStep::Follow(later)
                if self.recovery.is_some() && later.edition > self.witnesses().edition =>
            {
                self.set(PolicyChange::Custody(CustodyChange::Witnesses(later)));
            }
            WitnessStep::Confirm(_) | WitnessStep::Yield | WitnessStep::Follow(_) => {}
        }
    }

    fn take_claim(&mut self, claim: Claim) {
        let (Position { term, index }, it) = (self.position, &mut self.witnessed);
        if claim > it.rank.claim {
            (it.rank, it.has_claim, it.news) = (Rank { claim, term, index }, true, index);
        }
    }

    /// † The view that a recovery goes on from may be from before they were named.
    pub fn keep_later_witnesses(&self, adopted: &mut View) {
        if self.witnesses().edition > adopted.policy.custody.witnesses.edition
            && !self.were_witnesses_left_by(adopted)
            && !self.were_witnesses_ended_by_former_admins(adopted)
        {
            Arc::make_mut(&mut adopted.policy).custody.edit().witnesses = self.witnesses().clone();
        }
    }

    /// † Old disks obey admins whom that view has replaced, and those can do without the witnesses' word.
    fn were_witnesses_ended_by_former_admins(&self, adopted: &View) -> bool {
        let mut known = sets(&self.view.policy.successions);
        let latest = adopted.policy.successions.last();
        adopted.format >= Format::V8
            && self.witnesses().is_empty()
            && latest.is_some_and(|latest| known.all(|it| *it != latest.admins))
    }

    /// † Whether a recovery in that view's history has gone on without the log's. Each history counts its own editions.
    fn were_witnesses_left_by(&self, adopted: &View) -> bool {
        self.recovery.as_ref().is_some_and(|it| {
            let own = &it.own_view;
            let were_just_abandoned =
                self.witnesses().is_empty() && *self.witnesses() != own.policy.custody.witnesses;
            adopted.format >= Format::V8
                && (adopted.has_left(&own.mark()) || adopted.founding() > own.founding())
                && !(self.blank || were_just_abandoned)
        })
    }

    /// `claim` is one that most witnesses have stored, if this group had none.
    pub fn resume_witnessed(&mut self, claim: Option<Claim>) {
        if self.witnesses().is_empty() {
            return;
        }
        claim.into_iter().for_each(|it| self.take_claim(it));
        self.note_head();
        self.witnessed.ordered = (self.view.era, self.view.epoch);
        // † Until their records are of this era, old disks could bring back what the recovery gave up.
        self.witnessed.is_confirmed = false;
    }

    pub fn change_witnesses(&mut self, members: Vec<Witness>) {
        let before = self.witnesses().clone();
        if before.is_empty() {
            // The order is taken only once the key nodes have borne this branch out.
            (self.witnessed.group, self.witnessed.is_confirmed) = (self.position.group(), true);
        }
        let former = before.former.unwrap_or(before.members);
        let former = Some(former).filter(|it| !it.is_empty() || !members.is_empty());
        self.name_witnesses(members, former);
    }

    pub(super) fn abandon_witnesses(&mut self) {
        // † The key nodes must be heard instead.
        self.witnessed.were_in_force = false;
        self.name_witnesses(Vec::new(), None);
    }

    fn name_witnesses(&mut self, members: Vec<Witness>, former: Option<Vec<Witness>>) {
        let last = self.witnesses().edition;
        let edition = Edition {
            claim: last.claim.max(self.witnessed.rank.claim.number),
            count: last.count + 1,
        };
        let witnesses = Witnesses {
            edition,
            members,
            former,
        };
        self.set(PolicyChange::Custody(CustodyChange::Witnesses(witnesses)));
    }
}
