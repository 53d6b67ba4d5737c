//! When to campaign, and when to ignore those who do. Only the first term affects safety.

use std::time::Duration;

use raft::{
    StateRole,
    eraftpb::{Message, MessageType},
};

use super::Group;
use crate::{
    Slot, StateMachine,
    context::Context,
    membership::{NodeId, slot_of},
    message::{RaftKind, RaftMessage},
};

/// A leader is deposed once it has missed six heartbeats. It is also longer than two of the longest round trips, which a
/// campaign needs.
pub(super) const TIME_OUT: Duration = Duration::from_millis(300);

/// A pre-vote deposes nobody, so it starts sooner by its own round trip, but by no more than this.
const MAX_HEAD_START: Duration = Duration::from_millis(100);

/// Each further successor waits this much longer, so that the one before has reached it.
const STAGGER: Duration = Duration::from_millis(100);

/// A member that heard its leader this recently ignores pre-votes, so that one bad link or clock deposes nobody.
const LOYAL_FOR: Duration = Duration::from_millis(150);

/// After the leader's link breaks: time for the others to notice the same, so that they are no longer loyal.
const UNLINKED_TIME_OUT: Duration = Duration::from_millis(20);

/// A first pre-vote is repeated this often, for the members that were still loyal when it came.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(50);

/// Each term that a member starts, after the first, doubles its time-outs, so that slow machines finish an election.
const MAX_DOUBLINGS: u32 = 4;

/// This long under one leader takes one doubling back.
const CALM_AFTER: Duration = Duration::from_secs(3);

pub(super) struct Election {
    campaign_at: Duration,
    ask_again_at: Duration,
    loyal_until: Duration,
    /// The last leader's successors that come before this member.
    ahead: Vec<NodeId>,
    /// Those for whom it has yet to wait its turn.
    waits_for: Vec<NodeId>,
    /// Since a leader was last heard: campaigns made, and whether this member has stood back for another's.
    campaigns: u32,
    has_yielded: bool,
    unrest: u32,
    calm_at: Duration,
    last_started_term: u64,
}

impl Election {
    pub fn new(now: Duration, slot: Slot) -> Self {
        Self {
            campaign_at: now + TIME_OUT + STAGGER * u32::from(slot),
            ask_again_at: Duration::ZERO,
            loyal_until: Duration::ZERO,
            ahead: Vec::new(),
            waits_for: Vec::new(),
            campaigns: 0,
            has_yielded: false,
            unrest: 0,
            calm_at: now,
            last_started_term: 0,
        }
    }

    /// What time-outs are multiplied by.
    pub fn patience(&self) -> u32 {
        1 << self.unrest.saturating_sub(1)
    }

    pub fn heard_leader<M: StateMachine>(&mut self, cx: &Context<M>, leader: NodeId) {
        let now = cx.now();
        let named = cx.peers.with_id(leader).map(|(_, it)| &it.successors);
        if let Some(successors) = named.filter(|it| !it.is_empty()) {
            let ahead = successors
                .iter()
                .take_while(|&&id| slot_of(id) != cx.me.slot);
            self.ahead = ahead.copied().collect();
        } else if self.ahead.is_empty() {
            let lower = cx.peers.iter().filter(|(peer, _)| peer.slot < cx.me.slot);
            self.ahead = lower
                .map(|(_, it)| it.id)
                .filter(|&id| id != leader)
                .collect();
        }
        self.waits_for.clone_from(&self.ahead);
        if now >= self.calm_at {
            self.unrest = self.unrest.saturating_sub(1);
            self.calm_at = now + CALM_AFTER;
        }
        (self.campaigns, self.has_yielded) = (0, false);
        self.loyal_until = now + LOYAL_FOR;
        let farthest = cx.peers.round_trips().into_iter().flatten().max();
        let head_start = farthest.unwrap_or_default().min(MAX_HEAD_START);
        self.campaign_at = now + TIME_OUT * self.patience() - head_start;
    }

    pub fn started_term<M: StateMachine>(&mut self, cx: &mut Context<M>, term: u64) {
        if std::mem::replace(&mut self.last_started_term, term) != term {
            self.unrest = (self.unrest + 1).min(MAX_DOUBLINGS + 1);
            self.calm_at = cx.now() + CALM_AFTER * self.patience();
            self.postpone(cx);
        }
    }

    fn postpone<M: StateMachine>(&mut self, cx: &mut Context<M>) {
        self.waits_for.clear();
        self.campaign_at = cx.now() + (TIME_OUT + cx.jitter(TIME_OUT / 2)) * self.patience();
    }
}

impl Group {
    /// For the coordinator of the cold start that formed this group, whose log is the chosen one.
    ///
    /// † Every campaign is for a later term than the group's first, so nobody else leads in that.
    pub fn lead_first_term(&mut self) {
        self.raft.term -= 1;
        self.raft.become_candidate();
        self.raft.become_leader();
    }

    /// A dead process's links close at once. If only this link broke, the others' loyalty keeps the leader.
    pub fn lost_link_to_leader(&mut self, now: Duration) {
        let election = &mut self.election;
        let soon = now + UNLINKED_TIME_OUT;
        (election.loyal_until, election.campaign_at) = (now, election.campaign_at.min(soon));
    }

    pub(super) fn campaign_if_due<M: StateMachine>(&mut self, cx: &mut Context<M>) {
        let is_asking = self.raft.state == StateRole::PreCandidate && self.election.campaigns == 1;
        if is_asking && cx.now() >= self.election.ask_again_at {
            self.ask_for_pre_votes(cx.now());
        }
        if self.raft.state == StateRole::Leader || cx.now() < self.election.campaign_at {
            return;
        }
        // The best placed successor is near the leader, and so has often been lost with it.
        let mut turns = std::iter::from_fn(|| self.election.waits_for.pop());
        if turns.any(|id| cx.peers.is_prompt(id, cx.now())) {
            self.election.campaign_at = cx.now() + STAGGER;
            return;
        }
        self.election.postpone(cx);
        if self.raft.promotable() && !cx.retiring {
            self.election.campaigns += 1;
            self.ask_for_pre_votes(cx.now());
        } else {
            // It can't campaign, but should stop naming a silent leader.
            self.stand_down();
        }
    }

    fn ask_for_pre_votes(&mut self, now: Duration) {
        self.election.ask_again_at = now + ASK_AGAIN_AFTER;
        // Starting a campaign can't fail.
        let _ = self.raft.step(Message {
            msg_type: MessageType::MsgHup,
            ..Message::default()
        });
    }

    /// Whether Raft should see this message. The library's own `check_quorum` is off, since it counts ticks.
    pub(super) fn heeds<M: StateMachine>(&self, cx: &Context<M>, message: &RaftMessage) -> bool {
        match message.kind {
            RaftKind::TakeOver => !cx.retiring,
            RaftKind::AskVote {
                pre: true, last, ..
            } => {
                let loyal =
                    self.raft.state == StateRole::Leader || cx.now() < self.election.loyal_until;
                // Of two equal first campaigns, the lower slot's goes ahead, or they would split the vote.
                let goes_first = self.raft.state == StateRole::PreCandidate
                    && self.election.campaigns == 1
                    && last == self.raft.store().last()
                    && cx.me.slot < slot_of(message.from);
                !loyal && !goes_first
            }
            _ => true,
        }
    }

    /// A candidate whose log is shorter may not be able to win without this member, which then need not wait its turn.
    pub(super) fn refused_pre_vote(&mut self, now: Duration) {
        let election = &mut self.election;
        if election.campaigns == 0 && !election.has_yielded {
            election.waits_for.clear();
            election.campaign_at = election.campaign_at.min(now);
        }
    }

    /// Gives the candidate time to finish. For pre-votes only once, or one that hears no answers would block all.
    pub(super) fn voted<M: StateMachine>(&mut self, cx: &mut Context<M>, pre: bool) {
        if !pre || !std::mem::replace(&mut self.election.has_yielded, true) {
            self.election.postpone(cx);
            if self.raft.state == StateRole::PreCandidate {
                self.stand_down();
            }
        }
    }
}
