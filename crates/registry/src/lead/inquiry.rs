//! The leader's part of a recovery: it gathers what the fenced nodes know, and decides when that is
//! enough to adopt a view, and then to resume from a block.

mod absent;
mod admins;
mod copies;
mod dropped;
mod epochs;
mod evidence;
mod extents;
mod histories;
mod minutes;
mod note;
mod resuming;
mod revocations;
mod witnesses;

use std::{cell::Cell, collections::BTreeMap, sync::Arc, time::Duration};

use histories::{Choice, Histories, MAX_NAMED};
use kedge_core::{
    branches::Mark,
    format::Format,
    genesis::Genesis,
    ids::{Hash, IncarnationId, NodeId, Nonce},
    keying::Keying,
    session::{DiskReport, Fenced},
    view::{Slot, SlotState, View, ViewSeal},
};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use witnesses::{Panel, Witness, Witnesses, is_revoked};

use super::{claims, context::Context};
use crate::{
    admin::{Action, Loss, Obstacle, Recover, Worded},
    state::{Adoption, Command, Recovery, Resumption, SignedOrder, State},
};

/// Unless every member has answered, each step waits until nothing new has come for this long.
const SETTLE: Duration = Duration::from_secs(3);
/// A loss is accepted only once no new node has answered for this long, in which one can restart.
const SETTLE_FOR_LOSS: Duration = Duration::from_secs(15);
/// Every running node answers within this time, also one that the best view does not name.
const MUSTER: Duration = Duration::from_secs(1);
/// The replica that took an order repeats it many times a second.
const LAPSES_AFTER: Duration = Duration::from_secs(2);

const TWO_HISTORIES: &str = "the servers' disks have more than one history, and only one can go on: find out who restored the disks";

pub(super) struct Inquiry {
    pub attempt: Nonce,
    /// What it waits for, with the next step.
    pub note: Option<Worded<Obstacle>>,
    /// What it would lose, if it waits only for the admins to agree to that.
    pub loss: Option<Loss>,
    /// Whether a running replica has taken the order from the admins.
    is_fresh: bool,
    /// When that replica last repeated it, and whether it has since the last review.
    repeated_at: Duration,
    is_repeated: bool,
    /// Whether it is fresh, and accepts a loss.
    may_lose: bool,
    /// The node whose history it keeps, if it may lose the others.
    keep: Option<NodeId>,
    witnesses: Witnesses,
    own: ViewSeal,
    chance: Nonce,
    began_at: Duration,
    /// An epoch whose view has all the revocations of so many others, and the keys of so many notes. Merging large views is slow.
    merged: Cell<(u64, usize, u64, bool, bool)>,
}

/// One look at all that is known.
struct Review<'a> {
    inquiry: &'a Inquiry,
    cx: &'a Context<'a>,
    recovery: &'a Recovery,
    panel: Panel<'a>,
}

/// Why there is no next step yet.
struct Wait {
    note: Worded<Obstacle>,
    loss: Option<Box<Loss>>,
}

impl From<String> for Wait {
    fn from(note: String) -> Self {
        let note = note.into();
        Self { note, loss: None }
    }
}

impl Inquiry {
    pub fn new(recovery: &Recovery, chance: Nonce, now: Duration) -> Self {
        Self {
            attempt: recovery.attempt(),
            note: None,
            loss: None,
            is_fresh: false,
            repeated_at: now,
            is_repeated: false,
            may_lose: false,
            keep: None,
            witnesses: Witnesses::new(now),
            own: recovery.own_view.seal(),
            chance,
            began_at: now,
            merged: Cell::default(),
        }
    }

    /// † The admins gave up the nodes that were silent then, and old disks can bring their order back much later.
    /// So it counts only while the replica that took it repeats it.
    pub fn hear_repeated(&mut self, SignedOrder { order, .. }: &SignedOrder, now: Duration) {
        if let Action::Recover(terms) = &order.action
            && order.nonce == self.attempt
        {
            (self.is_fresh, self.may_lose) = (true, terms.accept_loss);
            self.keep = terms.keep.filter(|_| terms.accept_loss);
            (self.repeated_at, self.is_repeated) = (now, true);
        }
    }

    pub fn record(&mut self, cx: &Context, node: NodeId, id: IncarnationId, fenced: Fenced) {
        if fenced.attempt == self.attempt {
            self.witnesses.record(cx, node, id, fenced);
        }
    }

    /// From a node that answers no fence. Of a revoked one, a replica passes on only a view that it has signed.
    pub fn hear_outsider(&mut self, node: NodeId, seen: Mark) {
        if seen.is_of_view() {
            self.witnesses.appellants.insert(node, seen);
        } else {
            let known = self.witnesses.leavers.entry(node).or_insert(seen);
            *known = std::cmp::max_by_key(seen, *known, |it| (it.era, it.head.height, it.founding));
        }
    }

    /// Once it has ended: the nodes that are no members, and may have the head. A joiner may lose its slot at once.
    pub fn holders(&self, state: &State) -> Vec<NodeId> {
        let is_holder = |it: &&Witness| {
            let disk = it.disk.as_ref();
            let tip = disk.and_then(|it| it.tip.as_ref().or(it.other_tip.as_ref()));
            tip.is_some_and(|tip| tip.height >= state.stored().max(1))
                && (state.view.seat_of_node(&it.node))
                    .is_none_or(|it| state.view.slots[&it].state != SlotState::Member)
        };
        let witnesses = (self.witnesses.panel(state, &state.view, self.keep)).witnesses;
        witnesses
            .into_values()
            .filter(is_holder)
            .map(|it| it.node)
            .collect()
    }

    pub fn review(&mut self, cx: &Context) -> Option<Command> {
        let (state, recovery) = (cx.state(), cx.state().recovery.as_ref()?);
        if cx.since(self.repeated_at) >= LAPSES_AFTER {
            (self.is_fresh, self.may_lose, self.keep) = (false, false, None);
        }
        let review = Review {
            inquiry: self,
            cx,
            recovery,
            panel: self.witnesses.panel(state, &recovery.own_view, self.keep),
        };
        if let Some(minutes) = review.new_minutes() {
            return Some(minutes);
        }
        let step = review.next_step();
        let wait = step.as_ref().err();
        (self.note, self.loss) = (
            wait.map(|it| it.note.clone()),
            wait.and_then(|it| it.loss.as_deref().copied()),
        );
        // † The replica that took the order may just have restarted, and with it a node that was silent.
        let is_backed = std::mem::take(&mut self.is_repeated) || !self.may_lose;
        step.ok().filter(|_| is_backed)
    }
}

impl Review<'_> {
    fn next_step(&self) -> Result<Command, Wait> {
        let choice = self.histories().choose()?;
        // † A plain recovery would keep another history, and the command would say that it is done.
        if let Some(node) = self.terms().and_then(|it| it.keep)
            && self.recovery.accept_loss
            && !self.inquiry.may_lose
            && !self.histories().has_kept(node, choice.view)
        {
            self.accept_loss(format!(
                "the order to keep node {node} has lapsed: wait for its replica"
            ))?;
        }
        let (source, view) = (choice.seal, choice.view);
        self.require_one_secret(view)?;
        self.require_admins(&choice)?;
        if self.recovery.adopted.as_ref() != Some(source) || self.has_new_revocations(&choice) {
            self.adoption(&choice).map(Command::Adopt)
        } else {
            // † A new leader has heard nobody, and all members can answer before a node that has no slot.
            self.require_muster()?;
            let claim = claims::word(self.cx)?.claim;
            if let Some(follow) = self.later_witnesses() {
                return Ok(follow);
            }
            self.require_noted_admins()?;
            let resumption = self.resumption(&choice)?;
            Ok(Command::Resume(Box::new(Resumption {
                claim,
                ..resumption
            })))
        }
    }

    fn require_muster(&self) -> Result<(), String> {
        match self.cx.since(self.inquiry.began_at) < MUSTER {
            true => Err("the key nodes are being fenced".into()),
            false => Ok(()),
        }
    }

    fn adoption(&self, choice: &Choice) -> Result<Adoption, Wait> {
        let (source, view) = (choice.seal, choice.view);
        let has_view = |witness: &Witness| witness.view.is_some();
        self.require_members((view, view), "shown their view", |_| true, has_view)?;
        self.require_muster()?;
        // † Its admins would rule from now on, although nobody has agreed to give the other history up.
        if !choice.rivals.is_empty() && !self.inquiry.may_lose {
            self.accept_loss(TWO_HISTORIES.into())?;
        }
        // As below, its own revocations would decide for the admins.
        if !choice.is_settled && self.panel.witnesses.keys().any(|it| is_revoked(view, it)) {
            return Err(self.histories().ask_which().into());
        }
        let mut view = self.with_revocations(view, choice);
        // † The admins may have cancelled that removal since this view, and the member gone on to store more.
        let excused = view.slots.values_mut().filter(|it| it.accepts_loss);
        excused.for_each(|it| Arc::make_mut(it).accepts_loss = false);
        // † Two recoveries that know nothing of each other may pick one era, but hardly these numbers too.
        if self.recovery.accept_loss {
            (Arc::make_mut(&mut view.policy).generations.edit())
                .branch(&mut self.chance("numbers"));
        }
        let minimums = self.panel.views.iter().map(|it| it.view.policy.min_nodes);
        Ok(Adoption {
            minimum: (minimums.max().filter(|_| view.format >= Format::V7)).unwrap_or(0),
            attempt: self.inquiry.attempt,
            source: source.clone(),
            predecessors: self.predecessors(&view, choice),
            view,
        })
    }

    fn chance(&self, purpose: &str) -> ChaCha20Rng {
        ChaCha20Rng::from_seed(Hash::of(purpose, &self.inquiry.chance).0)
    }

    fn histories(&self) -> Histories<'_> {
        Histories {
            state: self.cx.state(),
            recovery: self.recovery,
            own_seal: &self.inquiry.own,
            doubts_own_view: self.doubts_own_view(),
            panel: &self.panel,
            keep: self.inquiry.keep,
        }
    }

    /// † Nothing in two views says which secret came first, so no recovery chooses between them.
    fn require_one_secret(&self, best: &View) -> Result<(), String> {
        let mut sources: BTreeMap<Hash, Vec<String>> = BTreeMap::new();
        for shown in &self.panel.views {
            if let Some(secret) = shown.view.secret.anchored_hash() {
                let nodes = shown.by.iter().map(|node| format!("node {node}"));
                sources.entry(secret).or_default().extend(nodes);
            }
        }
        let remembered = match self.cx.genesis {
            Genesis::Made(secret) => Some(secret),
            Genesis::Unknown | Genesis::Past => None,
        };
        for (secret, source) in [
            (
                self.recovery.own_view.secret.anchored_hash(),
                "the registry's log",
            ),
            (remembered, "the registry's genesis file"),
            (
                self.terms().and_then(|it| it.secret),
                "the admin's genesis file",
            ),
        ] {
            if let Some(secret) = secret {
                sources.entry(secret).or_default().push(source.into());
            }
        }
        let describe = |(secret, who): (&Hash, &Vec<String>)| {
            format!("{secret:.16} according to {}", who.join(", "))
        };
        let all = Vec::from_iter(sources.iter().map(describe)).join("; and ");
        let may_be_new = sources.is_empty() && self.cx.genesis == Genesis::Unknown;
        if sources.len() > 1 {
            Err(format!(
                "there is more than one master secret: {all}. See \"Two master secrets\" in docs/operate/recovery.md"
            ))
        } else if !best.secret.is_anchored() && !may_be_new {
            Err("no key node has shown a view with the master secret: start the key nodes".into())
        } else {
            Ok(())
        }
    }

    fn has_disk(&self, witness: &Witness) -> bool {
        let view = &self.cx.state().view;
        // A later adoption may have called for more keys than it was read with.
        let is_all_read =
            |disk: &DiskReport| (disk.key_generation).is_none_or(|it| it >= view.key_generation);
        witness.disk.as_ref().is_some_and(is_all_read)
            && !self.loses_its_keys(witness)
            && (self.cx.census.seated.contains_key(&witness.id)
                || view.seat_of_node(&witness.node).is_none())
    }

    /// † A running node still reads a disk whose keys the adopted view leaves out, and sets it aside afterwards.
    fn loses_its_keys(&self, witness: &Witness) -> bool {
        let saved = witness.view.and_then(|it| self.panel.view(&it));
        let saved = saved.map(Keying::of);
        (witness.keying.clone().or(saved)).is_some_and(|it| !it.is_in(&self.cx.state().view))
    }

    /// † A node gets the keys to its disk only after the adoption, and may take long to read it.
    fn require_disks(&self) -> Result<(), String> {
        let is_expected = |it: &&&Witness| {
            !self.has_disk(it) && self.cx.since(it.heard_at) < SETTLE && self.gets_keys(it)
        };
        match self.panel.witnesses.values().find(is_expected) {
            Some(Witness { node, .. }) => Err(format!(
                "node {node} has not yet shown its data: wait, or stop it to go on without it"
            )),
            None => Ok(()),
        }
    }

    /// All that its disk needs. A guard of a dropped history's admins is left out, and what it guards stays shut.
    fn gets_keys(&self, witness: &Witness) -> bool {
        let state = self.cx.state();
        let view = witness.view.and_then(|it| self.panel.view(&it));
        let mut needs = view
            .map(Keying::of)
            .into_iter()
            .chain(witness.keying.clone());
        self.is_admitted(witness) && needs.all(|it| it.is_in(&state.view))
    }

    fn is_admitted(&self, witness: &Witness) -> bool {
        let state = self.cx.state();
        match self.cx.census.waiting.get(&witness.node) {
            Some((candidate, _)) => state.may_seat(candidate).is_ok(),
            None => state.view.seat_of_node(&witness.node).is_some(),
        }
    }

    /// Passes once a majority can `vouch`, and every member has `answered` or no more are coming.
    /// Returns false if it passes only because the admins accept a loss. `view` is what was adopted from `source`.
    fn require_members(
        &self,
        (source, view): (&View, &View),
        what: &str,
        answered: impl Fn(&Witness) -> bool,
        vouches: impl Fn(&Witness) -> bool,
    ) -> Result<bool, Wait> {
        // A revoked member keeps its slot, since it may hold what the others lack.
        let members = (view.slots.values()).filter(|it| it.state == SlotState::Member);
        let members = Vec::from_iter(members.map(|slot| self.panel.witnesses.get(&slot.node)));
        let vouching = members.iter().flatten().filter(|it| vouches(it)).count();
        let (count, needed) = (members.len(), members.len() / 2 + 1);
        let progress = format!("{vouching} of {count} members have {what}, and {needed} must");
        let all_answered = members.iter().all(|it| it.is_some_and(|it| answered(it)));
        // A joiner need have no data. One that had gone on as a member would have shown that view.
        let is_heard = |slot: &Slot| {
            (self.panel.witnesses.get(&slot.node))
                .is_some_and(|it| slot.state != SlotState::Member || vouches(it))
        };
        // † The majority that answers may be the very nodes that lost their slots, and know nothing of it.
        let rosters = &self.recovery.order.rosters;
        let others = rosters.could_go_on_alone(source, view, |slot| !is_heard(slot));
        // Witnesses know of any write that those have acknowledged.
        let is_witnessed = view.policy.custody.witnesses.are_in_force();
        let others = others.filter(|_| !is_witnessed);
        if let Some(others) = others.filter(|_| vouching >= needed) {
            let has_answered = |node| {
                self.panel
                    .witnesses
                    .get(node)
                    .is_some_and(|it| answered(it))
            };
            let silent = Vec::from_iter(others.iter().filter(|it| !has_answered(it)).copied());
            let (named, step) = match silent.is_empty() {
                true => (
                    &others,
                    "those run, and have none to show: bring back their disks",
                ),
                false => (&silent, "start the others"),
            };
            let named = Vec::from_iter(named.iter().take(MAX_NAMED).map(|it| format!("{it:.8}")));
            self.accept_loss(format!(
                "{vouching} of {count} members have {what}, but {} other nodes could have gone on \
                 without them, such as {}: {step}",
                others.len(),
                named.join(", ")
            ))?;
        }
        // † A wiped disk answers, but could hide the one copy of an anchored block among a majority.
        if vouching < needed && view.secret.is_anchored() {
            self.accept_loss(match all_answered {
                true => format!("{progress}: bring back the others' disks"),
                false => format!("{progress}: start the others"),
            })?;
            Ok(false)
        } else if (all_answered && vouching > 0) || self.since_news() >= SETTLE {
            Ok(true)
        } else {
            Err(format!("{progress}; the others get a moment more").into())
        }
    }

    fn since_news(&self) -> Duration {
        self.cx.since(self.inquiry.witnesses.news_at)
    }

    fn accept_loss(&self, risk: String) -> Result<(), Wait> {
        // An order that names its loss follows one that has had the long wait.
        let is_told = self.terms().is_some_and(|it| it.told.is_some());
        let patience = if is_told { SETTLE } else { SETTLE_FOR_LOSS };
        if !self.inquiry.may_lose {
            let again = match self.recovery.accept_loss {
                true => {
                    " again, since the replica that took that order has restarted, or the leader has changed"
                }
                false => "",
            };
            Err(format!("{risk}, or run `{}`{again}", self.losing_command()).into())
        } else if self.cx.since(self.inquiry.witnesses.met_at) < patience
            || self.since_news() < SETTLE
        {
            Err(self.wait_for(Obstacle::GoesOnSoon { risk }))
        } else {
            Ok(())
        }
    }

    fn wait_for(&self, obstacle: Obstacle) -> Wait {
        let note = Worded::new(obstacle, self.cx.state().view.format);
        Wait { note, loss: None }
    }

    /// Without its `--keep`, a repeat would keep another history, and without its `--dead` it would form no group.
    fn losing_command(&self) -> String {
        let keep = self.terms().and_then(|it| it.keep);
        let keep = String::from_iter(keep.map(|node| format!(" --keep {node}")));
        let dead = self.terms().into_iter().flat_map(|it| &it.dead);
        let runs =
            |slot| self.cx.me.slot == slot || self.cx.fellows.iter().any(|it| it.1.slot == slot);
        let dead = String::from_iter(
            dead.filter(|it| !runs(**it))
                .map(|it| format!(" --dead {it}")),
        );
        format!("kedge recover --accept-loss{keep}{dead}")
    }

    fn terms(&self) -> Option<&Recover> {
        match &self.recovery.order.order.action {
            Action::Recover(recover) => Some(recover),
            _ => None,
        }
    }
}
