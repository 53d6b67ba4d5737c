//! The leader's part of a recovery: it gathers what the fenced nodes know, and decides when that is
//! enough to adopt a view, and then to resume from a block.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use kedge_core::{
    format::Format,
    genesis::Genesis,
    ids::{Hash, IncarnationId, NodeId, Nonce},
    log::{ERA_SHIFT, Head, Header},
    session::{DiskReport, Fenced, Stamp},
    view::{SignedView, Slot, SlotState, View, ViewSeal},
};

use super::{
    chains::{Chain, Chains, Member},
    context::Context,
};
use crate::{
    admin::{Action, Loss, Recover},
    candidate::MAX_SLOTS,
    state::{Adoption, Command, Recovery, Resumption},
};

/// Unless every member has answered, each step waits until nothing new has come for this long.
const SETTLE: Duration = Duration::from_secs(3);
/// A loss is accepted only once no new node has answered for this long, in which one can restart.
const SETTLE_FOR_LOSS: Duration = Duration::from_secs(15);
/// Every running node answers within this time, also one that the best view does not name.
const MUSTER: Duration = Duration::from_secs(1);

pub(super) struct Inquiry {
    pub attempt: Nonce,
    /// What it waits for, with the next step.
    pub note: Option<String>,
    /// What it would lose, if it waits only for the admins to agree to that.
    pub loss: Option<Loss>,
    witnesses: BTreeMap<NodeId, Witness>,
    /// The anchored secret of every view shown, with those who showed it.
    secrets: BTreeMap<Hash, BTreeSet<NodeId>>,
    own: ViewSeal,
    /// The newest view that a node has shown.
    newest: Option<(ViewSeal, Arc<View>)>,
    /// Holds the revocations of every view shown; the rest of it means nothing.
    revoked: View,
    verified: BTreeSet<Hash>,
    began_at: Duration,
    /// When a node first answered, and when one did that or first showed its disk.
    met_at: Duration,
    news_at: Duration,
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

struct Witness {
    id: IncarnationId,
    heard_at: Duration,
    has_view: bool,
    stamp: Option<Stamp>,
    disk: Option<DiskReport>,
}

impl Inquiry {
    pub fn new(recovery: &Recovery, now: Duration) -> Self {
        Self {
            attempt: recovery.attempt(),
            note: None,
            loss: None,
            secrets: BTreeMap::new(),
            witnesses: BTreeMap::new(),
            own: recovery.own_view.seal(),
            newest: None,
            revoked: View::clone(&recovery.own_view),
            verified: BTreeSet::new(),
            began_at: now,
            met_at: now,
            news_at: now,
        }
    }

    pub fn record(&mut self, cx: &Context, node: NodeId, id: IncarnationId, fenced: Fenced) {
        // Of a platform's clones, the one with the slot has the last word.
        let is_outranked = self.witnesses.get(&node).is_some_and(|known| {
            known.id != id && known.disk.is_some() && cx.census.seated.contains_key(&known.id)
        });
        if fenced.attempt != self.attempt || is_outranked || self.witnesses.len() > 2 * MAX_SLOTS {
            return;
        }
        let secret = (fenced.view.as_ref()).and_then(|it| it.view.secret.anchored_hash());
        // A large view comes only with some of a node's reports.
        let had_view = (self.witnesses.get(&node)).is_some_and(|it| it.id == id && it.has_view);
        let witness = Witness {
            id,
            heard_at: cx.now,
            has_view: (fenced.view).map_or(had_view, |view| self.record_view(cx, view)),
            stamp: fenced.stamp,
            disk: fenced.disk,
        };
        if let Some(secret) = secret.filter(|_| witness.has_view) {
            self.secrets.entry(secret).or_default().insert(node);
        }
        let known = self.witnesses.get(&node);
        if known.is_none() {
            self.met_at = cx.now;
        }
        if known.is_none_or(|known| known.disk.is_none() && witness.disk.is_some()) {
            self.news_at = cx.now;
        }
        self.witnesses.insert(node, witness);
    }

    /// Returns whether the registry signed it.
    fn record_view(&mut self, cx: &Context, signed: SignedView) -> bool {
        let (view, seal) = (signed.view, signed.seal.unverified());
        if self.verified.contains(&seal.hash) {
            return true;
        }
        let is_signed = signed.seal.verify(&cx.trust.registry, &cx.trust.cluster());
        if is_signed.is_err() || view.seal() != *seal {
            return false;
        }
        self.verified.insert(seal.hash);
        self.revoked.keep_revocations(&view);
        if (self.newest.as_ref()).is_none_or(|(_, newest)| rank(&view) > rank(newest)) {
            self.newest = Some((seal.clone(), view));
        }
        true
    }

    pub fn review(&mut self, cx: &Context) -> Option<Command> {
        let step = self.next_step(cx, cx.state().recovery.as_ref()?);
        let wait = step.as_ref().err();
        (self.note, self.loss) = (wait.map(|it| it.note.clone()), wait.and_then(|it| it.loss));
        step.ok()
    }

    fn next_step(&self, cx: &Context, recovery: &Recovery) -> Result<Command, Wait> {
        let (source, view) = self.best_view(cx, recovery)?;
        self.require_one_secret(cx, recovery, view)?;
        (recovery.order.check_signers(&view.policy))
            .map_err(|why| format!("the key nodes know of newer admins: {why}"))?;
        if recovery.adopted.as_ref() != Some(source) || self.has_new_revocations(&cx.state().view) {
            let has_view = |witness: &Witness| witness.has_view;
            self.require_members(cx, recovery, view, "shown their view", |_| true, has_view)?;
            if cx.since(self.began_at) < MUSTER {
                return Err(String::from("the key nodes are being fenced").into());
            }
            let mut view = View::clone(view);
            view.keep_revocations(&self.revoked);
            return Ok(Command::Adopt(Adoption {
                attempt: self.attempt,
                source: source.clone(),
                view,
            }));
        }
        let has_disk = |it: &Witness| it.disk.is_some() && cx.census.seated.contains_key(&it.id);
        let has_data = |it: &Witness| has_disk(it) && it.tip().is_some();
        let view = &cx.state().view;
        let chains = self.chains(view, has_disk);
        self.require_survivor(cx, view, &chains)?;
        self.require_members(cx, recovery, view, "shown their data", has_disk, has_data)?;
        let (tip, doubt) = (chains.choose()).map_or((Header::genesis(), None), |(tip, doubt)| {
            (tip.clone(), doubt)
        });
        let skipped = self.skipped_head(view, &chains, &tip);
        if let Some(anchored) = skipped {
            self.accept_loss(cx, recovery, format!(
                "block {anchored} was anchored, but a later term has gone on without it: find out \
                 who restored the registry's disks"
            ))?;
        }
        let missing = self.missing_head(cx, recovery, &tip);
        if let Some(lost) = missing {
            let (anchored, held) = (lost.height, tip.height);
            self.accept_loss(cx, recovery, format!(
                "block {anchored} was anchored, but the best chain on the nodes that answer, which \
                 ends at block {held}, may lack it: bring back a node with a current disk"
            ))?;
        }
        if let Some(risk) = doubt {
            self.accept_loss(cx, recovery, risk)?;
        }
        let is_void = cx.state().blank && tip.height == 0 && view.secret.is_anchored();
        if is_void {
            let risk = "no node that answers has any data: bring back a node with a current disk";
            self.accept_loss(cx, recovery, risk.into())?;
        }
        let missing = missing.filter(|head| !lacks_only_empty_blocks(cx, recovery, head, &tip));
        let anchored = skipped.max(missing.map(|head| head.height));
        if anchored.is_some() || is_void {
            require_agreement(cx, recovery, &tip, self.sure_version(cx, &tip), anchored)?;
        }
        let stamps = || self.witnesses.values().filter_map(|it| it.stamp);
        let newest = self.newest.as_ref().map(|(_, view)| view).unwrap_or(view);
        let time_ms = match &recovery.order.order.action {
            // Nodes that have rebooted remember no time. No host can push it past the admin's clock.
            Action::Recover(recover) if view.format >= Format::V2 => {
                (stamps().map(|it| it.time_ms).fold(cx.vote_ms, u64::max)).min(recover.clock_ms)
            }
            _ => 0,
        };
        Ok(Command::Resume(Resumption {
            time_ms,
            attempt: self.attempt,
            era: stamps().map(|it| it.era).fold(newest.era, u32::max),
            epoch: stamps().map(|it| it.epoch).fold(newest.epoch, u64::max),
            term: stamps().map(|it| it.term).fold(tip.term, u64::max),
            tip,
        }))
    }

    /// A registry that was rolled back may have counted its epoch up again on a false history, so
    /// its own view competes only if no node has seen more than it has.
    fn best_view<'a>(
        &'a self,
        cx: &Context,
        recovery: &'a Recovery,
    ) -> Result<(&'a ViewSeal, &'a Arc<View>), String> {
        let own = &recovery.own_stamp;
        let has_seen_more = |it: &Witness| {
            let anchored = it.disk.as_ref().map(|disk| disk.anchored.height);
            it.stamp.is_some_and(|seen| own.is_behind(&seen)) || anchored > Some(own.head.height)
        };
        let is_blank = cx.state().blank;
        let is_rolled_back = is_blank || self.witnesses.values().any(has_seen_more);
        match &self.newest {
            Some((seal, view)) if is_rolled_back || rank(view) > rank(&recovery.own_view) => {
                Ok((seal, view))
            }
            None if is_blank => Err("no key node has shown a view: start the key nodes".into()),
            _ => Ok((&self.own, &recovery.own_view)),
        }
    }

    /// † Nothing in two views says which secret came first, so no recovery chooses between them.
    fn require_one_secret(
        &self,
        cx: &Context,
        recovery: &Recovery,
        best: &View,
    ) -> Result<(), String> {
        let mut sources: BTreeMap<Hash, Vec<String>> = BTreeMap::new();
        for (secret, nodes) in &self.secrets {
            let nodes = nodes.iter().map(|node| format!("node {node}"));
            sources.insert(*secret, nodes.collect());
        }
        let remembered = match cx.genesis {
            Genesis::Made(secret) => Some(secret),
            Genesis::Unknown | Genesis::Past => None,
        };
        for (secret, source) in [
            (
                recovery.own_view.secret.anchored_hash(),
                "the registry's log",
            ),
            (remembered, "the registry's genesis file"),
            (
                terms(recovery).and_then(|it| it.secret),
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
        let may_be_new = sources.is_empty() && cx.genesis == Genesis::Unknown;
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
    fn require_survivor(&self, cx: &Context, view: &View, chains: &Chains) -> Result<(), String> {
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
        self.require_disks(cx)?;
        Err(
            "no member that answers has both the master secret and a whole state: bring one back"
                .into(),
        )
    }

    /// † A node gets the keys to its disk only after the adoption, and may take long to read it.
    fn require_disks(&self, cx: &Context) -> Result<(), String> {
        let view = &cx.state().view;
        // A revoked node gets no keys, and must not be able to hold a recovery up.
        let gets_keys =
            |node| (view.seat_of_node(node)).is_some_and(|it| !view.is_banned(&view.slots[&it]));
        let is_expected = |&(node, it): &(_, &Witness)| {
            let has_shown = it.disk.is_some() && cx.census.seated.contains_key(&it.id);
            !has_shown && cx.since(it.heard_at) < SETTLE && gets_keys(node)
        };
        match self.witnesses.iter().find(is_expected) {
            Some((node, _)) if cx.state().takes_reboots() => Err(format!(
                "node {node} has not yet shown its data: wait, or stop it to go on without it"
            )),
            _ => Ok(()),
        }
    }

    fn chains(&self, view: &View, counts: impl Fn(&Witness) -> bool) -> Chains<'_> {
        let member = |node| match self.witnesses.get(node).filter(|it| counts(it)) {
            Some(witness) => witness.tip().map_or(Member::Empty, Member::At),
            None => Member::Silent,
        };
        let members = (view.slots.values()).filter(|slot| slot.state == SlotState::Member);
        let counted = self.witnesses.values().filter(|it| counts(it));
        Chains {
            shown: counted.filter_map(Witness::chain).collect(),
            members: members.map(|slot| member(&slot.node)).collect(),
        }
    }

    /// The height of a block that a node knows to be anchored, and that a later term has replaced.
    fn skipped_head(&self, view: &View, chains: &Chains, tip: &Header) -> Option<u64> {
        // What an earlier recovery gave up is not lost again.
        let stamps = self.witnesses.values().filter_map(|it| it.stamp);
        let heard = stamps.filter(|it| it.era == view.era);
        let applied = (chains.shown.iter())
            .filter(|it| era_of(it.tip) == u64::from(view.era))
            .map(|it| (it.tip.term, it.applied));
        (heard.map(|it| (it.term, it.head)).chain(applied))
            .filter(|(term, head)| {
                chains
                    .end_of(*term, tip)
                    .is_some_and(|end| end < head.height)
            })
            .map(|(_, head)| head.height)
            .max()
    }

    /// † Another term may have given the versions of a tip that was never anchored to other writes.
    fn sure_version(&self, cx: &Context, tip: &Header) -> u64 {
        let disks = self.witnesses.values().filter_map(|it| it.disk.as_ref());
        let on_chain = disks.filter(|it| it.tip.as_ref().is_some_and(|own| own.term == tip.term));
        match on_chain.filter_map(|it| it.applied_version).max() {
            Some(applied) if cx.state().head_term != tip.term => applied.min(tip.version),
            _ => tip.version,
        }
    }

    fn has_new_revocations(&self, view: &View) -> bool {
        let mut merged = view.clone();
        merged.keep_revocations(&self.revoked);
        merged != *view
    }

    /// Passes once every member has `answered`, or a majority can `vouch` and no more are coming.
    /// A wiped disk answers, but could hide the one copy of an anchored block among a majority.
    fn require_members(
        &self,
        cx: &Context,
        recovery: &Recovery,
        view: &View,
        what: &str,
        answered: impl Fn(&Witness) -> bool,
        vouches: impl Fn(&Witness) -> bool,
    ) -> Result<(), String> {
        // From format 2 a revoked member keeps its slot, since it may hold what the others lack.
        let banned = &self.revoked.policy.banned_platforms;
        let is_gone = |slot: &Slot| view.format < Format::V2 && banned.contains(&slot.node);
        let members =
            (view.slots.values()).filter(|it| it.state == SlotState::Member && !is_gone(it));
        let members: Vec<_> = members.map(|slot| self.witnesses.get(&slot.node)).collect();
        let vouching = members.iter().flatten().filter(|it| vouches(it)).count();
        let (count, needed) = (members.len(), members.len() / 2 + 1);
        let progress = format!("{vouching} of {count} members have {what}, and {needed} must");
        let all_answered = members.iter().all(|it| it.is_some_and(&answered));
        if all_answered && vouching > 0 {
            Ok(())
        } else if vouching < needed && view.secret.is_anchored() {
            self.accept_loss(cx, recovery, format!("{progress}: start the others"))
        } else if cx.since(self.news_at) < SETTLE {
            Err(format!("{progress}; the others get a moment more"))
        } else {
            Ok(())
        }
    }

    fn accept_loss(&self, cx: &Context, recovery: &Recovery, risk: String) -> Result<(), String> {
        // An order that names its loss follows one that has had the long wait.
        let is_told = terms(recovery).is_some_and(|it| it.told.is_some());
        let patience = if is_told { SETTLE } else { SETTLE_FOR_LOSS };
        if !recovery.accept_loss {
            Err(format!("{risk}, or run `kedge recover --accept-loss`"))
        } else if cx.since(self.met_at) < patience || cx.since(self.news_at) < SETTLE {
            Err(format!(
                "{risk} now; the recovery will go on without in a moment"
            ))
        } else {
            self.require_disks(cx)
        }
    }

    /// The highest head known to be anchored, unless the chain that ends in `tip` provably has it.
    fn missing_head(&self, cx: &Context, recovery: &Recovery, tip: &Header) -> Option<Head> {
        // What an earlier recovery gave up is not lost again.
        let era = cx.state().view.era;
        let own = Some(recovery.own_stamp).filter(|own| own.era == era);
        let own = own.map(|own| (own.head, Some(cx.state().head_term)));
        let witnesses = || {
            let all = self.witnesses.values();
            all.filter(|it| it.stamp.is_none_or(|stamp| stamp.era == era))
        };
        let seen = witnesses().filter_map(|it| it.stamp);
        let seen = seen.map(|stamp| (stamp.head, Some(stamp.term)));
        let disks = || witnesses().filter_map(|it| it.disk.as_ref());
        // † A chain from an earlier era may be the longer, and says nothing of this era's head.
        let is_outdated = |head: &Head| {
            disks().any(|disk| {
                let old = disk.tip.as_ref().filter(|it| era_of(it) < u64::from(era));
                old.is_some_and(|it| disk.anchored == *head || it.head() == *head)
            })
        };
        let stored = BTreeSet::from_iter(disks().map(|disk| disk.anchored)).into_iter();
        let stored = stored.filter(|it| !is_outdated(it)).map(|it| (it, None));
        // Each comes with a term that is no lower than its block's, if one is known.
        let anchored: Vec<_> = own.into_iter().chain(seen).chain(stored).collect();
        let highest = anchored.iter().map(|&(head, _)| head).max()?;
        let is_proven = |&(head, term): &(Head, Option<u64>)| {
            let is_later = tip.height >= head.height && term.is_some_and(|term| tip.term >= term);
            head == highest && (is_later || tip.head() == head)
        };
        // A node's own chain goes through its anchored head, and any higher-ranked chain does too.
        let holds = |disk: &DiskReport| {
            let reaches = |own: &Header| {
                era_of(own) <= era_of(tip) && (own.height > highest.height || own.head() == highest)
            };
            disk.anchored == highest && disk.tip.as_ref().is_some_and(reaches)
        };
        let is_held = tip.height >= highest.height && disks().any(holds);
        (!is_held && !anchored.iter().any(is_proven)).then_some(highest)
    }
}

impl Witness {
    fn tip(&self) -> Option<&Header> {
        self.disk.as_ref()?.tip.as_ref()
    }

    fn chain(&self) -> Option<Chain<'_>> {
        let disk = self.disk.as_ref()?;
        Some(Chain {
            applied: disk.anchored,
            tip: disk.tip.as_ref()?,
            term_ends: &disk.term_ends,
        })
    }
}

fn terms(recovery: &Recovery) -> Option<&Recover> {
    match &recovery.order.order.action {
        Action::Recover(recover) => Some(recover),
        _ => None,
    }
}

/// Whether the registry's own record shows that no write was acknowledged between `tip` and `head`.
fn lacks_only_empty_blocks(cx: &Context, recovery: &Recovery, head: &Head, tip: &Header) -> bool {
    let (state, own) = (cx.state(), &recovery.own_stamp);
    (own.era, own.head, state.head_term) == (state.view.era, *head, tip.term)
        && state.stored_version.is_some_and(|it| it <= tip.version)
}

/// † A loss that can be named is taken only on an order that names it. Format 1's orders can't.
fn require_agreement(
    cx: &Context,
    recovery: &Recovery,
    tip: &Header,
    version: u64,
    anchored: Option<u64>,
) -> Result<(), Wait> {
    let stored = (cx.state().stored_version).filter(|it| it >> ERA_SHIFT == version >> ERA_SHIFT);
    let loss = Loss {
        keeps: tip.head(),
        version,
        anchored,
        versions: stored
            .and_then(|it| it.checked_sub(version))
            .filter(|&it| it > 0),
    };
    if cx.state().view.format < Format::V2 || terms(recovery).and_then(|it| it.told) == Some(loss) {
        return Ok(());
    }
    Err(Wait {
        note: format!(
            "going on would lose {loss}: bring back a node with a current disk, or run \
             `kedge recover --accept-loss` and agree to that"
        ),
        loss: Some(loss),
    })
}

fn era_of(block: &Header) -> u64 {
    block.version >> ERA_SHIFT
}

fn rank(view: &View) -> (bool, u32, u64) {
    (view.secret.is_anchored(), view.era, view.epoch)
}
