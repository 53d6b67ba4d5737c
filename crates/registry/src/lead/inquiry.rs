//! The leader's part of a recovery: it gathers what the fenced nodes know, and decides when that is
//! enough to adopt a view, and then to resume from a block.

mod evidence;
mod witnesses;

use std::{cell::Cell, collections::BTreeMap, sync::Arc, time::Duration};

use evidence::{Evidence, Verdict};
use kedge_core::{
    format::Format,
    genesis::Genesis,
    ids::{Hash, IncarnationId, NodeId, Nonce},
    log::{ERA_SHIFT, Header},
    session::Fenced,
    view::{Slot, SlotState, View, ViewSeal},
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;
use witnesses::{Panel, Witness, Witnesses};

use super::{
    chains::{Chains, Member, era_of},
    context::Context,
};
use crate::{
    admin::{Action, Loss, Recover},
    state::{Adoption, Command, Recovery, Resumption},
};

/// Unless every member has answered, each step waits until nothing new has come for this long.
const SETTLE: Duration = Duration::from_secs(3);
/// A loss is accepted only once no new node has answered for this long, in which one can restart.
const SETTLE_FOR_LOSS: Duration = Duration::from_secs(15);
/// Every running node answers within this time, also one that the best view does not name.
const MUSTER: Duration = Duration::from_secs(1);
/// A recovery that accepts a loss skips from this many eras to twice as many.
const ERA_LEAP: u32 = 64;
/// Versions of later eras are no longer exact as JSON's numbers.
const LAST_ERA: u32 = (1 << (53 - ERA_SHIFT)) - 1;

pub(super) struct Inquiry {
    pub attempt: Nonce,
    /// What it waits for, with the next step.
    pub note: Option<String>,
    /// What it would lose, if it waits only for the admins to agree to that.
    pub loss: Option<Loss>,
    witnesses: Witnesses,
    own: ViewSeal,
    began_at: Duration,
    /// An epoch whose view has all the revocations of so many others. Merging large views is slow.
    merged: Cell<(u64, usize)>,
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
    note: String,
    loss: Option<Loss>,
}

impl From<String> for Wait {
    fn from(note: String) -> Self {
        Self { note, loss: None }
    }
}

impl Inquiry {
    pub fn new(recovery: &Recovery, now: Duration) -> Self {
        Self {
            attempt: recovery.attempt(),
            note: None,
            loss: None,
            witnesses: Witnesses::new(now),
            own: recovery.own_view.seal(),
            began_at: now,
            merged: Cell::default(),
        }
    }

    pub fn record(&mut self, cx: &Context, node: NodeId, id: IncarnationId, fenced: Fenced) {
        if fenced.attempt == self.attempt {
            self.witnesses.record(cx, node, id, fenced);
        }
    }

    pub fn review(&mut self, cx: &Context) -> Option<Command> {
        let review = Review {
            inquiry: self,
            cx,
            recovery: cx.state().recovery.as_ref()?,
            panel: self.witnesses.panel(&cx.state().view),
        };
        let step = review.next_step();
        let wait = step.as_ref().err();
        (self.note, self.loss) = (wait.map(|it| it.note.clone()), wait.and_then(|it| it.loss));
        step.ok()
    }
}

impl Review<'_> {
    fn next_step(&self) -> Result<Command, Wait> {
        let (source, view) = self.best_view()?;
        self.require_one_secret(view)?;
        (self.recovery.order.check_signers(&view.policy))
            .map_err(|why| format!("the key nodes know of newer admins: {why}"))?;
        if self.recovery.adopted.as_ref() != Some(source) || self.has_new_revocations() {
            self.adoption(source, view).map(Command::Adopt)
        } else {
            self.resumption(view).map(Command::Resume)
        }
    }

    fn adoption(&self, source: &ViewSeal, view: &View) -> Result<Adoption, Wait> {
        let has_view = |witness: &Witness| witness.view.is_some();
        self.require_members(view, "shown their view", |_| true, has_view)?;
        if self.cx.since(self.inquiry.began_at) < MUSTER {
            return Err(String::from("the key nodes are being fenced").into());
        }
        let mut view = self.with_revocations(view);
        // † Two recoveries that know nothing of each other may pick one era, but hardly these numbers too.
        if self.recovery.accept_loss && view.format >= Format::V3 {
            (Arc::make_mut(&mut view.policy).generations.edit())
                .branch(&mut self.chance("numbers"));
        }
        Ok(Adoption {
            attempt: self.inquiry.attempt,
            source: source.clone(),
            view,
        })
    }

    /// `source` is the view that was adopted, as it was shown.
    fn resumption(&self, source: &View) -> Result<Resumption, Wait> {
        let (state, view) = (self.cx.state(), &self.cx.state().view);
        let evidence = Evidence::new(state, self.recovery, &self.panel, source);
        // † A member that lost its disk may have the secret again, and an empty store.
        let is_unwritten = evidence.is_empty() && !state.blank;
        let has_data = |it: &Witness| {
            self.has_disk(it) && it.tip().is_some_and(|tip| tip.height > 0 || is_unwritten)
        };
        let chains = self.chains(has_data);
        self.require_survivor(&chains)?;
        self.require_members(view, "shown their data", |it| self.has_disk(it), has_data)?;
        let Some((tip, doubt)) = chains.choose() else {
            return Ok(self.resume_from(Header::genesis(), source));
        };
        let verdict = evidence.judge(&chains, tip);
        if let Some(anchored) = verdict.lacks {
            self.accept_loss(match verdict.is_fork {
                true => format!(
                    "block {anchored} was anchored, but a later term has gone on without it: find \
                     out who restored the registry's disks"
                ),
                false => format!(
                    "block {anchored} was anchored, but the best chain on the nodes that answer, \
                     which ends at block {}, may lack it: bring back a node with a current disk",
                    tip.height
                ),
            })?;
        }
        if let Some(risk) = doubt {
            self.accept_loss(risk)?;
        }
        let is_void = state.blank && tip.height == 0 && view.secret.is_anchored();
        if verdict.loses.is_some() || is_void {
            self.require_agreement(tip, &verdict)?;
        }
        Ok(self.resume_from(tip.clone(), source))
    }

    fn resume_from(&self, tip: Header, source: &View) -> Resumption {
        let views = || self.panel.views.iter().map(|it| &*it.view).chain([source]);
        let tips = || self.panel.disks().filter_map(|it| it.tip.as_ref());
        let time_ms = match self.terms() {
            // Nodes that have rebooted remember no time. No host can push it past the admin's clock.
            Some(recover) if self.cx.state().view.format >= Format::V2 => {
                let heard = self.panel.stamps().map(|it| it.time_ms);
                heard.fold(self.cx.vote_ms, u64::max).min(recover.clock_ms)
            }
            _ => 0,
        };
        let heard = self.panel.stamps().map(|it| it.era);
        let eras = (heard.chain(tips().map(era_of))).filter(|&it| it <= LAST_ERA);
        let era = (eras.chain(views().map(|it| it.era))).fold(self.cx.state().view.era, u32::max);
        let skipped = self.eras_to_skip(era);
        // Running nodes and clients take no lower epoch than they have seen, in any era.
        let past = |highest: u64| highest + u64::from(skipped) * Resumption::LEAP;
        let epochs = (self.panel.stamps().map(|it| it.epoch)).chain(views().map(|it| it.epoch));
        let terms = (self.panel.stamps().map(|it| it.term)).chain(tips().map(|it| it.term));
        Resumption {
            time_ms,
            attempt: self.inquiry.attempt,
            era: era + skipped,
            epoch: past(epochs.fold(tip.floor, u64::max)),
            term: past(terms.fold(tip.term, u64::max)),
            tip,
        }
    }

    /// † The nodes that it does without may have been through other recoveries, whose versions are in use.
    fn eras_to_skip(&self, era: u32) -> u32 {
        let least = ERA_LEAP.min(LAST_ERA.saturating_sub(era) / 16);
        match self.recovery.accept_loss && least > 0 {
            true => self.chance("era").random_range(least..2 * least),
            false => 0,
        }
    }

    /// The admins' nonce is random, and no order is carried out twice.
    fn chance(&self, purpose: &str) -> ChaCha20Rng {
        ChaCha20Rng::from_seed(Hash::of("kedge recovery", &(purpose, self.inquiry.attempt)).0)
    }

    /// A registry that was rolled back may have counted its epoch up again on a false history, so
    /// its own view competes only if no node has seen more than it has.
    fn best_view(&self) -> Result<(&ViewSeal, &Arc<View>), String> {
        let (own, own_view) = (&self.recovery.own_stamp, &self.recovery.own_view);
        let is_blank = self.cx.state().blank;
        let is_rolled_back = is_blank
            || self.panel.stamps().any(|seen| own.is_behind(&seen))
            || (self.panel.disks()).any(|disk| disk.anchored.height > own.head.height);
        match self.panel.views.iter().max_by_key(|it| rank(&it.view)) {
            Some(it) if is_rolled_back || rank(&it.view) > rank(own_view) => {
                Ok((&it.seal, &it.view))
            }
            None if is_blank => Err("no key node has shown a view: start the key nodes".into()),
            _ => Ok((&self.inquiry.own, own_view)),
        }
    }

    fn with_revocations(&self, view: &View) -> View {
        let mut view = view.clone();
        view.keep_revocations(&self.recovery.own_view);
        (self.panel.views.iter()).for_each(|other| view.keep_revocations(&other.view));
        view
    }

    fn has_new_revocations(&self) -> bool {
        let view = &*self.cx.state().view;
        let seen = (view.epoch, self.panel.views.len());
        if self.inquiry.merged.get() != seen && self.with_revocations(view) != *view {
            return true;
        }
        self.inquiry.merged.set(seen);
        false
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
                "there is more than one master secret: {all}. See \"Two master secrets\" in docs/recovery.md"
            ))
        } else if !best.secret.is_anchored() && !may_be_new {
            Err("no key node has shown a view with the master secret: start the key nodes".into())
        } else {
            Ok(())
        }
    }

    /// † Without a member to sequence, and a state to resume from, the cluster could never serve again.
    fn require_survivor(&self, chains: &Chains) -> Result<(), String> {
        let view = &self.cx.state().view;
        let has_member = (chains.members.iter()).any(|it| !matches!(it, Member::Silent));
        if !view.secret.is_anchored() || (has_member && !chains.shown.is_empty()) {
            return Ok(());
        }
        let runs = |slot: &Arc<Slot>| slot.state == SlotState::Member && slot.incarnation.is_some();
        if !view.slots.values().any(runs) {
            return Err(
                "every member is revoked, or its release is: undo that, or start them \
                        with an allowed release"
                    .into(),
            );
        }
        self.require_disks()?;
        Err(
            "no member that answers has both the master secret and a whole state: bring one back"
                .into(),
        )
    }

    fn has_disk(&self, witness: &Witness) -> bool {
        witness.disk.is_some() && self.cx.census.seated.contains_key(&witness.id)
    }

    /// † A node gets the keys to its disk only after the adoption, and may take long to read it.
    fn require_disks(&self) -> Result<(), String> {
        let state = self.cx.state();
        let is_expected = |&(node, it): &(_, &&Witness)| {
            let has_shown = self.has_disk(it);
            let gets_keys = state.view.seat_of_node(node).is_some();
            !has_shown && self.cx.since(it.heard_at) < SETTLE && gets_keys
        };
        match self.panel.witnesses.iter().find(is_expected) {
            Some((node, _)) if state.takes_reboots() => Err(format!(
                "node {node} has not yet shown its data: wait, or stop it to go on without it"
            )),
            _ => Ok(()),
        }
    }

    fn chains(&self, has_data: impl Fn(&Witness) -> bool) -> Chains<'_> {
        let witnesses = &self.panel.witnesses;
        let member = |node| match witnesses.get(node).filter(|it| self.has_disk(it)) {
            Some(it) => (it.tip().filter(|_| has_data(it))).map_or(Member::Empty, Member::At),
            None => Member::Silent,
        };
        let slots = self.cx.state().view.slots.values();
        let members = slots.filter(|slot| slot.state == SlotState::Member);
        let counted = witnesses.values().filter(|it| self.has_disk(it));
        let mut shown = Vec::from_iter(counted.filter_map(|it| it.chain()));
        // † A chain from an earlier era may be the longer, and a recovery has given it up.
        let era = shown.iter().map(|it| era_of(it.tip)).max();
        shown.retain(|it| Some(era_of(it.tip)) == era);
        Chains {
            shown,
            members: members.map(|slot| member(&slot.node)).collect(),
        }
    }

    /// Passes once a majority can `vouch`, and every member has `answered` or no more are coming.
    fn require_members(
        &self,
        view: &View,
        what: &str,
        answered: impl Fn(&Witness) -> bool,
        vouches: impl Fn(&Witness) -> bool,
    ) -> Result<(), String> {
        // From format 2 a revoked member keeps its slot, since it may hold what the others lack.
        let is_gone = |slot: &Slot| {
            let mut views =
                (self.panel.views.iter().map(|it| &it.view)).chain([&self.recovery.own_view]);
            view.format < Format::V2
                && views.any(|it| it.policy.banned_platforms.contains(&slot.node))
        };
        let members =
            (view.slots.values()).filter(|it| it.state == SlotState::Member && !is_gone(it));
        let members = Vec::from_iter(members.map(|slot| self.panel.witnesses.get(&slot.node)));
        let vouching = members.iter().flatten().filter(|it| vouches(it)).count();
        let (count, needed) = (members.len(), members.len() / 2 + 1);
        let progress = format!("{vouching} of {count} members have {what}, and {needed} must");
        let all_answered = members.iter().all(|it| it.is_some_and(|it| answered(it)));
        // † A wiped disk answers, but could hide the one copy of an anchored block among a majority.
        if vouching < needed && view.secret.is_anchored() {
            self.accept_loss(match all_answered {
                true => format!("{progress}: bring back the others' disks"),
                false => format!("{progress}: start the others"),
            })
        } else if (all_answered && vouching > 0) || self.since_news() >= SETTLE {
            Ok(())
        } else {
            Err(format!("{progress}; the others get a moment more"))
        }
    }

    fn since_news(&self) -> Duration {
        self.cx.since(self.inquiry.witnesses.news_at)
    }

    fn accept_loss(&self, risk: String) -> Result<(), String> {
        // An order that names its loss follows one that has had the long wait.
        let is_told = self.terms().is_some_and(|it| it.told.is_some());
        let patience = if is_told { SETTLE } else { SETTLE_FOR_LOSS };
        if !self.recovery.accept_loss {
            Err(format!("{risk}, or run `kedge recover --accept-loss`"))
        } else if self.cx.since(self.inquiry.witnesses.met_at) < patience
            || self.since_news() < SETTLE
        {
            Err(format!(
                "{risk} now; the recovery will go on without in a moment"
            ))
        } else {
            self.require_disks()
        }
    }

    /// † A loss that can be named is taken only on an order that names it. Format 1's orders can't.
    fn require_agreement(&self, tip: &Header, verdict: &Verdict) -> Result<(), Wait> {
        let (state, version) = (self.cx.state(), verdict.version);
        let stored = (state.stored_version).filter(|it| it >> ERA_SHIFT == version >> ERA_SHIFT);
        let loss = Loss {
            keeps: tip.head(),
            version,
            anchored: verdict.loses,
            versions: stored
                .and_then(|it| it.checked_sub(version))
                .filter(|&it| it > 0),
        };
        if state.view.format < Format::V2 || self.terms().and_then(|it| it.told) == Some(loss) {
            return Ok(());
        }
        Err(Wait {
            note: format!(
                "going on would lose {}: bring back a node with a current disk, or run \
                 `kedge recover --accept-loss` and agree to that",
                loss.explain()
            ),
            loss: Some(loss),
        })
    }

    fn terms(&self) -> Option<&Recover> {
        match &self.recovery.order.order.action {
            Action::Recover(recover) => Some(recover),
            _ => None,
        }
    }
}

fn rank(view: &View) -> (bool, u32, u64) {
    (view.secret.is_anchored(), view.era, view.epoch)
}
