//! The last step of a recovery: the block to go on from, what that loses, and the new era's numbers.

use kedge_core::{
    branches::{Cause, Extent, Kept, Mark, TermEnd, Version, Weighed, are_near},
    format::Format,
    foundings::{MAX_FOUNDING_BY_CLOCK, Relation},
    generations::TERM_GAP,
    ids::NodeId,
    keying::Keying,
    log::{ERA_LEAP, ERA_SHIFT, Head, Header, SECOND_SHIFT, SECONDS_AN_ERA},
    session::DiskReport,
    view::{Slot, SlotState, View},
};

use super::{
    Review, SETTLE_FOR_LOSS, TWO_HISTORIES, Wait,
    evidence::{Evidence, Fact, Verdict, applied_on, mark_on},
    extents::{cover_the_witnessed, extents},
    histories::{Choice, has_passed},
    witnesses::{Witness, is_revoked},
};
use crate::{
    admin::{Loss, Missing},
    lead::chains::{Chain, Chains, Member, branch_of, era_of, first_terms},
    state::{Leap, NewBranch, NewMember, Onset, Resumption, served_before_a_founding},
};

/// Versions of later eras are no longer exact as JSON's numbers.
const LAST_ERA: u32 = (1 << (53 - ERA_SHIFT)) - 1;

/// More than clocks that are kept right differ by.
const FAR_AHEAD_MS: u64 = 60_000;

/// A way to go on.
#[derive(Clone, Copy)]
struct Way<'a> {
    chain: Chain<'a>,
    /// Whether the blocks that the registry carries follow it.
    is_carried_on: bool,
}

impl Review<'_> {
    pub(super) fn resumption(&self, choice: &Choice) -> Result<Resumption, Wait> {
        let (state, view) = (self.cx.state(), &self.cx.state().view);
        let mut objections = Vec::from_iter(self.objections().chain(self.leavers()).map(|it| it.1));
        // † Every server's disk may be from before that block.
        objections.extend(self.note().map(|it| it.written.block));
        let evidence = Evidence::new(
            (state, self.recovery),
            &self.panel,
            choice.view,
            &objections,
            self.note(),
        );
        // † A member that lost its disk may have the secret again, and an empty store.
        let is_unwritten = evidence.is_empty() && !state.blank;
        let has_data = |it: &Witness| {
            self.has_disk(it) && it.tip().is_some_and(|tip| tip.height > 0 || is_unwritten)
        };
        self.require_one_history(choice)?;
        let mut chains = self.chains(choice, &evidence, has_data);
        let doubt_of_copies = self.prefer_originals(&mut chains, &evidence, choice.view);
        let member = || self.new_member(&chains, self.inquiry.keep?);
        self.require_survivor(&chains, choice, member().is_some())?;
        let is_vouched = self.require_members(
            (choice.view, view),
            "shown their data",
            |it| self.has_disk(it),
            has_data,
        )?;
        // † Any node that answers may have the only copy of a write. One that takes too long objects afterwards.
        if !is_vouched || self.since_news() < SETTLE_FOR_LOSS {
            self.require_disks()?;
        }
        let resume = |tip: &Header, chain: Option<Chain>, onset, sure_version| {
            let (term, height, version) = match onset {
                Onset::Carried => (state.head_term, state.head.height, state.descent.version),
                Onset::Block {
                    term,
                    head,
                    version,
                } => (term, head.height, version),
            };
            let earlier = chain.iter().flat_map(|it| &it.disk.term_ends);
            let earlier = (earlier.copied()).filter(|it| it.height <= height && it.term <= term);
            // One with an empty disk has shown nothing, and may get its old disk back.
            let heard = self.panel.witnesses.values().filter(|it| it.view.is_some());
            let heard = heard.map(|it| it.node);
            let weighed = Weighed {
                chain: earlier.chain([TermEnd { term, height }]).collect(),
                extents: self.extents(choice.view, &evidence, TermEnd { term, height }),
                heard: heard.filter(|_| self.inquiry.may_lose).collect(),
                founding: self.founding(),
                sure_version,
                orders: state.word_ids(),
                dropped: self.dropped_orders(choice, version.least()),
                kept: chain.map_or(Vec::new(), |it| self.kept(it, choice.view, &evidence)),
            };
            Resumption {
                member: member(),
                ..self.resume(choice, tip, onset, weighed)
            }
        };
        let Some((way, doubt)) = self.best_way(&chains, &evidence, choice.view) else {
            return Ok(resume(
                &Header::genesis(),
                None,
                Onset::at(&Header::genesis()),
                0,
            ));
        };
        let tip = way.chain.tip;
        let mut verdict = evidence.judge(&chains, way.chain);
        if way.is_carried_on {
            let version = state.descent.version.least();
            (verdict.lacks, verdict.loses, verdict.version) = (None, None, version);
            verdict.lost.clear();
        }
        let risks = [
            self.risk_of_a_revoked_witness(choice),
            // Status names only the first, and this one has a remedy that may end the next.
            self.risk_of_a_shut_disk(choice),
            self.risk_of_rivals(choice),
            self.risk_of_an_unrepeated_view(choice),
            self.risk_of_a_leaver(&verdict),
            risk_of_loss(&verdict, tip),
            doubt.or(doubt_of_copies),
            self.risk_of_the_absent(choice, tip),
            self.risk_of_lost_orders(choice),
        ];
        for risk in risks.into_iter().flatten() {
            self.accept_loss(risk)?;
            self.require_disks()?;
        }
        self.require_no_rival((choice, &evidence), &chains, way.chain, &verdict)?;

        self.require_name_to_undo_a_loss(choice)?;

        // † Those who are missing may have given the versions of later blocks to other writes, and other seeds.
        let is_cut = verdict.loses.is_some() || !is_vouched;
        // † Reads have gone on without those blocks, and may have found a secret ended that they renew.
        let is_cut = is_cut || (verdict.kept.head == state.head && state.has_voided(tip));
        let onset = match way.is_carried_on {
            true => Onset::Carried,
            false if is_cut => onset_at(&verdict),
            false => Onset::at(tip),
        };
        let keeps = onset.head().unwrap_or(state.head);
        let may_cut_writes =
            keeps.height < tip.height && tip.version > verdict.version && keeps != state.head;
        let is_void = state.blank && keeps.height == 0 && view.secret.is_anchored();
        let histories = self.histories();
        let has_rival_writes = |it: &&View| histories.may_have_writes(it, choice.view);
        let missing = self.missing(choice);
        // † The nodes pool their states only afterwards, when any silent one that has the rest is a stranger.
        let is_damaged = way.chain.disk.tip.is_none() && view.format >= Format::V7;
        if verdict.loses.is_some()
            || is_damaged
            || missing.is_some_and(|it| it.actions.is_some())
            || may_cut_writes
            || is_void
            || choice.rivals.iter().any(has_rival_writes)
        {
            let shared = |it: &&View| it.branches.shared_version(&choice.view.branches);
            let shared = choice.rivals.iter().map(|it| shared(it).unwrap_or(0));
            let version = shared.fold(verdict.version, u64::min);
            self.require_agreement(keeps, version, verdict.loses, missing, is_damaged)?;
        }
        Ok(resume(tip, Some(way.chain), onset, verdict.version))
    }

    fn extents(&self, view: &View, evidence: &Evidence, kept: TermEnd) -> Vec<Extent> {
        let state = self.cx.state();
        let shown = self.panel.views.iter().map(|it| &*it.view);
        let views = shown.chain([&*self.recovery.own_view]);
        let view_marks = views.clone().map(View::mark);
        let lacked = self.panel.keyings().filter(|it| !it.is_in(&state.view));
        let objections = Vec::from_iter(self.objections().map(|it| it.1));
        let is_hearsay = |it: &Mark| it.is_of_view() && objections.contains(it);
        let (told, heard): (Vec<_>, Vec<_>) = evidence.marks.iter().copied().partition(is_hearsay);
        let heard = (heard.into_iter().chain(view_marks)).chain(lacked.map(|it| it.given_at));
        let told = told.into_iter().chain(state.descent.unproven_ends.clone());
        let mut all = extents(view, heard, told, views);
        // † Otherwise only a late member could tell of a later order.
        if state.witnesses().are_in_force() {
            cover_the_witnessed(&mut all, view, kept);
        }
        all
    }

    /// For the clients, who go on only if nothing that they saw is lost. After a founding all may.
    fn kept(&self, chain: Chain, view: &View, evidence: &Evidence) -> Vec<Kept> {
        let state = self.cx.state();
        if self.inquiry.may_lose {
            return Vec::new();
        }
        let headers = self.panel.disks().filter_map(|it| it.applied.as_ref());
        let blocks = (headers.chain([chain.tip])).map(|it| (it.floor, Fact::of(it)));
        // On probation the head does not move.
        let unproven = state.descent.unproven_ends.iter().map(|it| it.epoch);
        let own = unproven.chain([self.recovery.own_stamp.epoch]);
        let own = own.map(|epoch| (epoch, Fact::of_registry(state, self.recovery)));
        evidence.kept_by(chain, view, blocks.chain(own))
    }

    /// What the nodes remembered that stopped the cluster. They may since have lost it, or gone.
    fn objections(&self) -> impl Iterator<Item = (NodeId, Mark)> {
        let state = self.cx.state();
        let all = state.descent.objections.iter();
        let has_say = |(node, seen): &(NodeId, Mark)| {
            let is_stranger = self.panel.judge.relate(node, seen) == Relation::GivenUp;
            // Its node may be back with another disk. What a founding gave up counts again only by name.
            let is_named = self.inquiry.keep.is_some() && self.panel.witnesses.contains_key(node);
            !is_revoked(&state.view, node) && (!is_stranger || is_named)
        };
        (all.map(|(&node, &seen)| (node, seen))
            .chain(self.recalled()))
        .filter(has_say)
    }

    pub(super) fn leavers(&self) -> impl Iterator<Item = (NodeId, Mark)> {
        let has_say = |(node, seen): &(NodeId, Mark)| {
            !is_revoked(&self.cx.state().view, node)
                && self.panel.judge.relate(node, seen) != Relation::GivenUp
                && !served_before_a_founding(self.panel.judge, seen)
        };
        self.inquiry
            .witnesses
            .leavers
            .clone()
            .into_iter()
            .filter(has_say)
    }

    /// In more than the registry's own words.
    pub(super) fn has_answered(&self, node: &NodeId) -> bool {
        self.panel.witnesses.contains_key(node)
            || self.panel.strangers.iter().any(|it| it.0.node == *node)
            || self.leavers().any(|it| it.0 == *node)
    }

    /// Only says who has the block that is lacking.
    fn risk_of_a_leaver(&self, verdict: &Verdict) -> Option<String> {
        let has_it = |(node, seen): &(NodeId, Mark)| {
            let shown = self.panel.witnesses.get(node).and_then(|it| it.tip());
            verdict.lacks == Some(seen.head.height)
                && shown.is_none_or(|it| it.height < seen.head.height)
        };
        let (node, _) = self.leavers().find(has_it)?;
        Some(format!(
            "a process of node {node} that was removed or replaced remembers later blocks: restart it with its disk"
        ))
    }

    /// † No recovery chooses between histories.
    fn require_one_history(&self, choice: &Choice) -> Result<(), Wait> {
        if choice.is_settled {
            return Ok(());
        }
        self.accept_loss(TWO_HISTORIES.into())?;
        self.require_disks()?;
        Err(self.histories().ask_which().into())
    }

    /// † Two histories can share a view, if one has only writes of its own. So every whole state counts here, even
    /// one that the recovery would not pick by itself, until the admins have named a node.
    fn require_no_rival(
        &self,
        (choice, evidence): (&Choice, &Evidence),
        chains: &Chains,
        chain: Chain,
        verdict: &Verdict,
    ) -> Result<(), String> {
        // † Once anything is lost, the chain must be shown to have each whole state's writes, of whatever era.
        let has_more = |disk: &DiskReport| match &disk.applied {
            // † A state that a founding gave up has this history's writes too, up to where the two parted.
            Some(it) if choice.view.has_given_up_block(it) => it.version > verdict.reach,
            Some(it) => it.version > verdict.version && !evidence.has_all_of(chain, disk),
            None => false,
        };
        let is_rival = |disk: &DiskReport| match self.inquiry.keep {
            Some(_) => {
                verdict.loses_writes_of(disk)
                    && chains
                        .shown
                        .iter()
                        .any(|it| it.disk.anchored == disk.anchored)
            }
            None => verdict.loses_writes_of(disk) || (verdict.loses.is_some() && has_more(disk)),
        };
        let whole = || {
            self.panel
                .witnesses
                .values()
                .copied()
                .filter(|it| self.has_disk(it))
        };
        let rivals =
            Vec::from_iter(whole().filter(|it| it.chain().is_some_and(|it| is_rival(it.disk))));
        if rivals.is_empty() {
            return Ok(());
        }
        let picked = whole().filter(|it| it.tip() == Some(chain.tip)).collect();
        Err(self.histories().ask_among([picked, rivals].iter()))
    }

    /// Also the strangers', whose numbers are in use.
    pub(super) fn all_views(&self) -> impl Iterator<Item = &View> {
        let shown = self.panel.views.iter().map(|it| &*it.view);
        let own = [&*self.recovery.own_view, &*self.cx.state().view];
        shown
            .chain(own)
            .chain(self.panel.strangers.iter().filter_map(|it| it.1))
    }

    /// † Above every founding that the signers or the servers know of. The clock covers those that nobody does.
    /// A plain recovery only notes the highest.
    fn founding(&self) -> u64 {
        let Some(terms) = self.terms() else {
            return 0;
        };
        let objections = self.cx.state().descent.objections.values();
        let marks = objections.chain(self.panel.keyings().map(|it| &it.given_at));
        let marks = marks.copied().chain(self.all_views().map(View::mark));
        let signers = terms.known.founding.min(MAX_FOUNDING_BY_CLOCK - 1);
        let known = marks.filter_map(|it| it.founding).fold(signers, u64::max);
        match self.inquiry.may_lose {
            true => (known.saturating_add(1)).max(terms.clock_ms.min(MAX_FOUNDING_BY_CLOCK)),
            false => known,
        }
    }

    /// † Admins' orders can't be merged, so a history that key nodes have served is not dropped unasked.
    fn risk_of_rivals(&self, choice: &Choice) -> Option<String> {
        let is_unheard = |seen: &Mark| {
            let mut shown = self.panel.views.iter();
            !self.has_kept(choice, seen)
                && !shown.any(|it| has_passed(&it.view, seen.era, seen.epoch))
        };
        let has_view = |node| (self.panel.witnesses.get(&node)).is_some_and(|it| it.view.is_some());
        // † A node objects only with its first mark, and not during a recovery. Its last block names an epoch too.
        let blocks = (self.panel.witnesses.values())
            .filter_map(|it| Some((it.node, Mark::of_block(it.applied()?))));
        let mut silent = (self.objections().chain(blocks)).filter(|it| !has_view(it.0));
        // A founding under which no block was stored is no rival, but its strangers have not been heard.
        let undoes_founding = self.panel.judge.founding() > choice.view.founding();
        let risk = if !choice.rivals.is_empty() || undoes_founding {
            TWO_HISTORIES
        } else if silent.any(|it| is_unheard(&it.1)) {
            "a key node has told of later orders, and does not show them: bring back its disk"
        } else {
            return None;
        };
        Some(risk.into())
    }

    /// † Nothing that a revoked node shows is taken, but its revocation may be what went back.
    fn risk_of_a_revoked_witness(&self, choice: &Choice) -> Option<String> {
        let state = self.cx.state();
        let views = [&state.view, &self.recovery.own_view];
        let objections = (state.descent.objections.clone().into_iter())
            .filter(|(node, _)| views.iter().all(|it| is_revoked(it, node)));
        // A history that has been through that view has revoked the node again.
        let mut nodes = (objections.chain(self.inquiry.witnesses.all_appellants(state)))
            .filter(|(_, seen)| !self.has_kept(choice, seen))
            .filter(|(node, seen)| self.panel.judge.relate(node, seen) != Relation::GivenUp)
            .map(|it| it.0);
        let node = nodes.find(|it| !self.has_answered(it))?;
        Some(format!(
            "node {node} remembers more than the registry, but it is revoked here, or its issuer or release is: \
             if you trust it, undo that revocation and restart it"
        ))
    }

    /// † Only its log could show that it has nothing more. A node that shows nothing at all is as one with an empty disk.
    fn risk_of_a_shut_disk(&self, choice: &Choice) -> Option<String> {
        let is_ahead = |it: &Keying| !self.has_kept(choice, &it.given_at);
        let is_shut = |it: &&&Witness| {
            let has_past = it.view.is_some() || it.keying.is_some() || it.stamp.is_some();
            let may_have_more = has_past && !self.was_outlived(it, choice);
            let is_turned_away = may_have_more && !self.is_admitted(it) && !self.has_disk(it);
            // An earlier recovery has given up any other keys that an admitted node lacks.
            is_turned_away || (it.keying.as_ref().is_some_and(is_ahead) && !self.gets_keys(it))
        };
        let Witness { node, .. } = self.panel.witnesses.values().find(is_shut)?;
        Some(format!(
            "node {node} may have later writes, and gets no keys to show them: if it is turned away, \
             have the present admins certify it, and restart it"
        ))
    }

    /// Whether the kept history took its slot on the node's own branch. A branch does not fork, so it stored nothing else.
    fn was_outlived(&self, witness: &Witness, choice: &Choice) -> bool {
        let Some(own) = witness.view.and_then(|it| self.panel.view(&it)) else {
            return false;
        };
        let kept = choice.view;
        let is_noted = kept.vacated.iter().any(|&(node, epoch)| {
            node == witness.node
                && epoch > own.epoch
                && kept.branch_of(epoch) == own.branch_of(own.epoch)
                && kept.seat_of_node(&node).is_none()
        });
        is_noted
            || [choice.view, &self.recovery.own_view].iter().any(|later| {
                later.branches == own.branches
                    && later.epoch > own.epoch
                    && later.seat_of_node(&witness.node).is_none()
                    && choice.view.has_been_through(later.epoch)
            })
    }

    fn chains(
        &self,
        choice: &Choice,
        evidence: &Evidence,
        has_data: impl Fn(&Witness) -> bool,
    ) -> Chains<'_> {
        let witnesses = &self.panel.witnesses;
        let member = |node| match witnesses.get(node).filter(|it| self.has_disk(it)) {
            Some(it) => (it.tip().filter(|_| has_data(it))).map_or(Member::Empty, Member::At),
            None => Member::Silent,
        };
        let slots = self.cx.state().view.slots.values();
        let members = slots.filter(|slot| slot.state == SlotState::Member);
        let counted = witnesses.values().filter(|it| self.has_disk(it));
        let mut shown = Vec::from_iter(counted.clone().filter_map(|it| it.chain()));
        if shown.iter().all(|it| it.tip.height == 0) {
            shown.extend(self.to_pool(counted.filter_map(|it| it.disk.as_ref())));
        }
        let is_given_up = |disk: &DiskReport| {
            (disk.applied.as_ref()).is_some_and(|it| choice.view.has_given_up_block(it))
        };
        match self
            .inquiry
            .keep
            .map(|it| witnesses.get(&it)?.disk.as_ref())
        {
            // † What a founding gave up comes back only by name.
            None => shown.retain(|it| !is_given_up(it.disk)),
            Some(None) => shown.clear(),
            Some(Some(kept)) => shown.retain(|it| {
                is_given_up(it.disk) == is_given_up(kept) && evidence.has_all_of(*it, kept)
            }),
        }
        // The view names the seeds and the members of its own history's data.
        let is_rivals = |chain: &Chain| {
            let Fact { head, term, .. } = applied_on(chain.disk);
            let has_it = |view: &&View| term.is_some_and(|term| view.branches.holds(term, head));
            choice.rivals.iter().any(has_it) && !has_it(&choice.view)
        };
        if !shown.iter().all(is_rivals) {
            shown.retain(|it| !is_rivals(it));
        }
        // † A chain from an earlier era may be the longer, and a recovery has given it up.
        let eras = shown.iter().map(|it| era_of(it.tip));
        // A later era than the view's is another history's, and has given nothing up.
        let newest = eras.filter(|&it| it <= choice.view.era).max();
        let is_unweighed = |it: &Chain| choice.view.has_dropped(&mark_on(it.disk, choice.view));
        shown.retain(|it| Some(era_of(it.tip)) >= newest || is_unweighed(it));
        let tips = witnesses.values().filter_map(|it| {
            let own = it.view.and_then(|hash| self.panel.view(&hash));
            Some((it.tip()?, own.unwrap_or(choice.view)))
        });
        Chains {
            shown,
            branches: (tips.map(|(tip, view)| (tip.term, branch_of(tip, view)))).collect(),
            members: members.map(|slot| member(&slot.node)).collect(),
            // † The log may be that of a leader without a quorum, whose successor let a term go on.
            open_term: (self.cx.state().unsure_term().unwrap_or(u64::MAX))
                .min(self.recovery.own_stamp.term),
            first_terms: first_terms(&choice.view.branches, self.cx.trust.charter.format),
        }
    }

    /// Damaged states, which their nodes can pool only once they are no longer fenced.
    fn to_pool<'a>(&self, disks: impl Iterator<Item = &'a DiskReport>) -> Vec<Chain<'a>> {
        let damaged = disks.filter_map(|disk| {
            Some(Chain {
                disk,
                tip: disk.other_tip.as_ref().filter(|_| disk.tip.is_none())?,
            })
        });
        let damaged = Vec::from_iter(damaged);
        // If the last recovery has led to no block, then they have tried already.
        let (state, own) = (self.cx.state(), self.recovery.own_view.branches.last());
        let has_failed =
            own.is_some_and(|it| it.cause == Cause::Loss && it.after.head == state.head);
        if damaged.len() > 1 && !has_failed {
            damaged
        } else {
            Vec::new()
        }
    }

    /// † Only a member can sequence, and every member's machine may be gone. This node can then take their place.
    fn new_member(&self, chains: &Chains, node: NodeId) -> Option<NewMember> {
        let (state, it) = (self.cx.state(), self.panel.witnesses.get(&node)?);
        let is_whole = self.has_disk(it) && it.tip().is_some_and(|tip| tip.height > 0);
        if state.view.format < Format::V7 || has_member(chains) || !is_whole {
            return None;
        }
        let candidate = match state.view.seat_of_node(&node) {
            Some(_) => None,
            None => {
                let (candidate, _) = self.cx.census.waiting.get(&node)?;
                Some(state.could_join(candidate).then(|| candidate.clone())?)
            }
        };
        Some(NewMember { node, candidate })
    }

    /// † Without a member to sequence, and a state to resume from, the cluster could never serve again.
    fn require_survivor(
        &self,
        chains: &Chains,
        choice: &Choice,
        gets_member: bool,
    ) -> Result<(), String> {
        let view = &self.cx.state().view;
        let has_member = gets_member || has_member(chains);
        let given_up = self.node_with_given_up_data(choice);
        // Nobody should be asked to lose everything while a node has data to go back to.
        let has_chain = (chains.shown.iter()).any(|it| it.tip.height > 0 || given_up.is_none());
        if !view.secret.is_anchored() || (has_member && has_chain) {
            return Ok(());
        }
        let runs = |slot: &Slot| slot.state == SlotState::Member && slot.incarnation.is_some();
        if !view.slots.values().any(|it| runs(it)) {
            return Err(
                "every member is revoked, or its release is: undo that, or start them \
                        with an allowed release that the present admins have signed"
                    .into(),
            );
        }
        self.require_disks()?;
        let kept = self
            .inquiry
            .keep
            .and_then(|it| self.panel.witnesses.get(&it));
        if let Some(it) = kept.filter(|it| has_member && self.has_disk(it)) {
            return Err(format!(
                "node {}, which is to be kept, has no whole state: name another",
                it.node
            ));
        }
        if let Some(node) = given_up {
            return Err(format!(
                "no member that answers has this history's data: bring one back. Node {node} has a history \
                 that was given up. To go back to that, {}",
                self.histories().how_to_keep()
            ));
        }
        let able = self.panel.witnesses.values();
        let able = able.filter(|it| self.new_member(chains, it.node).is_some());
        if let Some(it) = able.max_by_key(|it| it.tip().map(|it| (it.term, it.height))) {
            return Err(format!(
                "no member answers: bring one back. Node {} is none, and has a whole state. To go on from that, {}",
                it.node,
                self.histories().how_to_keep()
            ));
        }
        if let Some(it) = self
            .panel
            .witnesses
            .values()
            .find(|node| !self.gets_keys(node))
        {
            return Err(format!(
                "no member that answers has a whole state, and node {} gets no keys to show its own: if it is \
                 turned away, have the present admins certify it and allow its release, and restart it",
                it.node
            ));
        }
        Err(
            "no member that answers has both the master secret and a whole state: bring one back, or a state \
             that one has set aside (see docs/operate/recovery.md)"
                .into(),
        )
    }

    fn node_with_given_up_data(&self, choice: &Choice) -> Option<NodeId> {
        let is_given_up = |it: &&&Witness| {
            self.loses_its_keys(it)
                || (it.applied()).is_some_and(|it| choice.view.has_given_up_block(it))
        };
        let heard = self.panel.witnesses.values().filter(is_given_up).copied();
        let nodes = heard.chain(self.panel.strangers.iter().map(|it| it.0));
        let nodes = nodes.filter(|it| it.may_be_whole() && self.inquiry.keep != Some(it.node));
        // Once its history is adopted, that one's revocations count.
        let keeps_its_say = |node| !self.all_views().any(|view| is_revoked(view, node));
        nodes
            .max_by_key(|it| (keeps_its_say(&it.node), it.tip().map(|it| it.height)))
            .map(|it| it.node)
    }

    /// The likeliest chain, unless it lacks an anchored block and another way loses less. With why it
    /// may still lose an acknowledged write.
    fn best_way<'a>(
        &self,
        chains: &Chains<'a>,
        evidence: &Evidence,
        view: &View,
    ) -> Option<(Way<'a>, Option<String>)> {
        let state = self.cx.state();
        let (tip, doubt) = chains.choose()?;
        let likeliest = chains.longest_memory(tip);
        let carried = Vec::from_iter(state.carried.iter().map(|it| it.head));
        let whole_way = |chain: Chain<'a>| {
            let way = |chain, is_carried_on| Way {
                chain,
                is_carried_on,
            };
            // † The registry's own copy of a block may be the only one left.
            let starts = [chain.tip].into_iter().chain(&chain.disk.applied);
            let starts = starts.filter(|it| state.carries_on(it));
            let mut starts = starts.map(|tip| Chain { tip, ..chain });
            match evidence.is_all_in(chains, chain, &[]) {
                true => Some(way(chain, false)),
                false => (starts.find(|it| evidence.is_all_in(chains, *it, &carried)))
                    .map(|it| way(it, true)),
            }
        };
        if let Some(way) = whole_way(likeliest) {
            return Some((way, doubt));
        }
        let others = chains.best_first();
        let way = others
            .iter()
            .copied()
            .find_map(whole_way)
            .unwrap_or_else(|| {
                // † One history may have only empty blocks of its own, however many nodes have served it.
                let worth = |chain: &Chain| {
                    let is_dropped = |it| !view.descends_from(&Mark::of_block(it));
                    let verdict = evidence.judge(chains, *chain);
                    (
                        verdict.loses.is_none(),
                        !(chains.shown.iter()).any(|it| verdict.loses_writes_of(it.disk)),
                        verdict.reach,
                        !chain.disk.applied.as_ref().is_some_and(is_dropped),
                        chain.tip == tip,
                    )
                };
                let chain = others.into_iter().rev().max_by_key(worth);
                Way {
                    chain: chain.unwrap_or(likeliest),
                    is_carried_on: false,
                }
            });
        let has_writes = applied_on(likeliest.disk).version != Some(tip.version);
        let is_later = tip.term > way.chain.tip.term && !self.was_never_anchored(tip.term);
        let passed_over = (has_writes && is_later).then(|| {
            format!(
                "the chain of term {} may lack acknowledged writes of term {}: bring back any \
                 member that is silent",
                way.chain.tip.term, tip.term
            )
        });
        Some((way, passed_over.or(doubt)))
    }

    /// † The registry saw that term's branch end on probation. It may have gone back since, so every node must bear
    /// that out: one that has shown a block to a client has marked it first.
    pub(super) fn was_never_anchored(&self, term: u64) -> bool {
        let state = self.cx.state();
        let bears_it_out = |node| {
            let witness = self
                .panel
                .witnesses
                .get(node)
                .filter(|it| self.has_disk(it));
            witness.is_some_and(|it| it.may_be_whole())
        };
        (state.descent.unproven_ends.iter()).any(|it| are_near(it.term, term))
            && state.view.slots.values().all(|it| bears_it_out(&it.node))
            && (self.panel.disks()).all(|it| applied_on(it).term < Some(term))
    }

    /// † A loss that can be named is taken only on an order that names it.
    fn require_agreement(
        &self,
        keeps: Head,
        version: u64,
        anchored: Option<u64>,
        missing: Option<Missing>,
        is_damaged: bool,
    ) -> Result<(), Wait> {
        let state = self.cx.state();
        let stored = (state.stored_version).filter(|it| it >> ERA_SHIFT == version >> ERA_SHIFT);
        // A difference of versions counts nothing if it may include a leap.
        let stored = stored.filter(|&it| it < version + TERM_GAP);
        let loss = Loss {
            keeps,
            version,
            anchored,
            missing,
            is_damaged,
            versions: stored
                .and_then(|it| it.checked_sub(version))
                .filter(|&it| it > 0 && keeps != state.head),
        };
        // Below format 8 only the words can tell of the damage.
        let told = Loss {
            is_damaged: is_damaged && state.view.format >= Format::V8,
            ..loss
        };
        if self.terms().and_then(|it| it.told) == Some(told) {
            return Ok(());
        }
        Err(Wait {
            note: format!(
                "going on would lose {}: bring back a node with a current disk, or run \
                 `{}` and agree to that",
                loss.explain(),
                self.losing_command()
            )
            .into(),
            loss: Some(Box::new(told)),
        })
    }

    fn resume(&self, choice: &Choice, tip: &Header, onset: Onset, weighed: Weighed) -> Resumption {
        let view = &self.cx.state().view;
        let heard =
            (self.panel.stamps().map(|it| it.mark())).chain(self.objections().map(|it| it.1));
        let lacked = self.panel.keyings().filter(|it| !it.is_in(view));
        let heard = heard.chain(lacked.map(|it| it.given_at));
        let tips = self.panel.disks().filter_map(|it| it.tip.as_ref());
        let tips = tips.map(|it| (era_of(it), it.floor, it.term));
        let seen = heard.map(|it| (it.era, it.epoch, it.term)).chain(tips);
        // † The signers may know of eras that every server has forgotten.
        let seen = seen.chain(self.terms().map(|it| (it.known.era, 0, 0)));
        // † So may the witnesses, and that era's tokens and proposals would count again.
        let seen = seen.chain(self.note().map(|it| (it.ordered.0, 0, 0)));
        let views = self.all_views().map(|it| (it.era, it.epoch, 0));
        let highest = |a: (u32, u64, u64), b: (_, _, _)| (a.0.max(b.0), a.1.max(b.1), a.2.max(b.2));
        let all = seen.filter(|it| it.0 <= LAST_ERA).chain(views);
        let (era, epoch, term) = all.fold((view.era, view.epoch, tip.term), highest);
        let skipped = self.eras_to_skip(era);
        // Running nodes and clients take no lower epoch than they have seen, in any era.
        let past = |seen: u64| seen.max(u64::from(era + skipped + 1) << ERA_SHIFT);
        let group = self.cx.group.group();
        Resumption {
            attempt: self.inquiry.attempt,
            tip: tip.clone(),
            era: era + skipped,
            epoch: past(epoch),
            term: past(term),
            time_ms: self.least_time(),
            corrected_ms: self.corrected_time(),
            revocations: self.last_revocations(choice),
            member: None,
            claim: None,
            is_vouched: self.is_vouched(choice, tip),
            branch: group.map(|it| NewBranch {
                leap: Leap::new(it, self.began_ms(), &mut self.chance("leap")),
                cause: match self.inquiry.may_lose {
                    true => Cause::Loss,
                    false => Cause::Recovery,
                },
                source: (choice.view.era, choice.view.epoch),
                onset,
                // † Recoveries that know nothing of each other may begin one era.
                skipped_versions: (self.clock_s() % SECONDS_AN_ERA) << SECOND_SHIFT,
                weighed,
            }),
        }
    }

    fn began_ms(&self) -> u64 {
        // † A founding gives up what its silent nodes wrote before this time, so no one clock may put it later.
        let of_a_founding = self.cx.clock_of_most().filter(|_| self.inquiry.may_lose);
        of_a_founding.unwrap_or_else(|| self.cx.wall_clocks().fold(self.clock_ms(), u64::max))
    }

    /// A registry that went back may have lost the `time set` that mended it.
    fn corrected_time(&self) -> Option<u64> {
        let state = self.cx.state();
        let clock_ms = self.terms()?.clock_ms.max(self.cx.clock_of_most()?);
        let is_far_ahead = state.time_ms > clock_ms.saturating_add(FAR_AHEAD_MS);
        is_far_ahead.then_some(clock_ms)
    }

    fn least_time(&self) -> u64 {
        // Nodes that have rebooted remember no time. No host can push it past the admin's clock.
        let heard = self.panel.stamps().map(|it| it.time_ms);
        let ordered_ms = self.terms().map_or(0, |it| it.clock_ms);
        heard.fold(self.cx.vote_ms, u64::max).min(ordered_ms)
    }

    /// † The nodes that it does without may have been through other recoveries, whose versions are in use.
    fn eras_to_skip(&self, era: u32) -> u32 {
        let least = ERA_LEAP.min(LAST_ERA.saturating_sub(era) / 16);
        if !self.inquiry.may_lose || least == 0 {
            return 0;
        }
        // The new era goes round with the clock, so that a later such recovery has higher versions.
        let ahead = (self.clock_s() / SECONDS_AN_ERA) as i64 - i64::from(era + 1);
        least + ahead.rem_euclid(least.into()) as u32
    }

    /// The admin's, unless old disks may have brought the order back. Its time has been used then.
    fn clock_ms(&self) -> u64 {
        let ordered_ms = self.terms().map_or(0, |it| it.clock_ms);
        let now_ms = (!self.inquiry.is_fresh).then_some(self.cx.wall_ms);
        ordered_ms.max(now_ms.unwrap_or(0))
    }

    fn clock_s(&self) -> u64 {
        self.clock_ms() / 1000
    }
}

fn has_member(chains: &Chains) -> bool {
    (chains.members.iter()).any(|it| !matches!(it, Member::Silent))
}

fn risk_of_loss(verdict: &Verdict, tip: &Header) -> Option<String> {
    let (anchored, held) = (verdict.lacks?, tip.height);
    Some(match verdict.is_fork {
        true => format!(
            "block {anchored} was anchored, but a later term has gone on without it: find out who \
             restored the registry's disks"
        ),
        false => format!(
            "block {anchored} was anchored, but the best chain on the nodes that answer, which ends \
             at block {held}, may lack it: bring back a node with a current disk"
        ),
    })
}

fn onset_at(Verdict { kept, version, .. }: &Verdict) -> Onset {
    Onset::Block {
        head: kept.head,
        term: kept.term.unwrap_or_default(),
        version: (kept.version).map_or(Version::AtLeast(*version), Version::Exactly),
    }
}
