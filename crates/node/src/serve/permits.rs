//! Clients' requests that wait for a confirm round, and then for its head.
//!
//! A lease also waits out a refusal that will pass. Its nonces go with each new try, so the round
//! that brings the node back brings the lease, and no client's back-off outlasts an outage.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use kedge_core::{
    clock::Span,
    ids::Hash,
    lease::{Lease, MerkleTree, Roster},
    session::{Horizon, Stamp},
    status::Refusal,
    timing::CONFIRM_PATIENCE,
    view::View,
};

use crate::{
    Permit, Reply,
    context::Context,
    serve::{gate::GateOfRound, rounds::Rounds},
};

#[derive(Default)]
pub(crate) struct Permits {
    /// In the order of their rounds.
    confirming: VecDeque<Waiter>,
    /// In the order of their heights.
    reading: VecDeque<Read>,
    /// They have their leases, and wait for the node to give keys.
    leased: VecDeque<Read>,
    /// Those of the rounds that are out, oldest first.
    nonces: VecDeque<Nonces>,
    roster: Option<(Hash, Arc<Roster>)>,
}

struct Waiter {
    token: u64,
    round: u64,
    deadline: Duration,
    read: bool,
    nonces: Option<Hash>,
    takes_stand: bool,
}

struct Nonces {
    round: u64,
    sent_at: Duration,
    tree: MerkleTree,
    /// By token.
    leaves: BTreeMap<u64, usize>,
}

/// Confirmed. A read waits until the block at `height` is applied.
struct Read {
    token: u64,
    height: u64,
    deadline: Duration,
    permit: Permit,
}

impl Permits {
    /// Whether a lease waits for the end of this refusal.
    pub fn outwaits(refusal: &Refusal) -> bool {
        use Refusal::{CatchingUp, Copying, NoMajority, NoRegistry, Opening, Registering};
        matches!(
            refusal,
            Registering | Opening | Copying | CatchingUp | NoRegistry | NoMajority
        )
    }

    pub fn add(
        &mut self,
        token: u64,
        read: bool,
        nonces: Option<Hash>,
        rounds: &mut Rounds,
        cx: &Context,
    ) {
        let deadline = cx.now + CONFIRM_PATIENCE;
        self.confirming.push_back(Waiter {
            token,
            round: rounds.want(),
            deadline,
            read,
            nonces,
            takes_stand: false,
        });
    }

    pub fn add_for_keys(&mut self, token: u64, rounds: &mut Rounds, cx: &Context) {
        self.add(token, false, None, rounds, cx);
        self.confirming.back_mut().expect("it is there").takes_stand = true;
    }

    pub fn takes_stand(&self) -> bool {
        self.confirming.iter().rev().any(|it| it.takes_stand)
    }

    /// It changes nothing that the node knows, so every limit on serving without a confirm runs on.
    pub fn on_stand(&mut self, round: u64, horizon: Horizon, cx: &mut Context) {
        // † A higher epoch may be another history's, and a lower one lacks a change.
        if horizon.epoch != cx.view.decisive_epoch() {
            return;
        }
        self.confirming.retain(|waiter| {
            // † A stand vouches for no head, and for nothing that came after its round began.
            let is_answered = waiter.takes_stand && waiter.round <= round;
            if is_answered {
                let permit = Permit {
                    is_stand: true,
                    latest_s: seconds_up(horizon.time_ms),
                    ..permit((cx.view.era, horizon.height), horizon.time_ms, cx)
                };
                let (token, result) = (waiter.token, Ok(permit));
                cx.reply(Reply::Confirmed { token, result });
            }
            !is_answered
        });
    }

    pub fn has_reads(&self) -> bool {
        !self.reading.is_empty() || self.confirming.iter().any(|it| it.read)
    }

    pub fn on_view(&mut self, view: &View) {
        let roster = Roster::of(view);
        self.roster = Some((roster.hash(), Arc::new(roster)));
    }

    /// The root of the nonces that go with the round that now starts. Only a round that had them
    /// yields their lease.
    pub fn nonces_for(&mut self, rounds: &Rounds, now: Duration) -> Option<Hash> {
        let (round, is_new_try) = (rounds.next(), !rounds.awaits_any());
        let newest = self.confirming.iter().rev();
        let going = newest.take_while(|waiter| is_new_try || waiter.round == round);
        let (tokens, leaves): (Vec<_>, _) =
            going.filter_map(|it| Some((it.token, it.nonces?))).unzip();
        while (self
            .nonces
            .pop_front_if(|it| now >= it.sent_at + CONFIRM_PATIENCE))
        .is_some()
        {}
        let tree = MerkleTree::new(leaves)?;
        let root = tree.root();
        self.nonces.push_back(Nonces {
            round,
            sent_at: now,
            tree,
            leaves: tokens.into_iter().zip(0..).collect(),
        });
        Some(root)
    }

    /// The view is already as new as the answer.
    pub fn on_confirmed(
        &mut self,
        round: u64,
        (stamp, now): (&Stamp, Option<Span>),
        lease: Option<&Lease>,
        rounds: &mut Rounds,
        cx: &mut Context,
    ) {
        let lease = lease.zip(self.roster.as_ref());
        let lease = lease.filter(|(lease, (hash, _))| lease.terms.unverified().roster == *hash);
        let nonces = std::iter::from_fn(|| self.nonces.pop_front_if(|it| it.round <= round));
        let nonces = nonces.last().filter(|it| it.round == round);
        while let Some(mut waiter) = self.confirming.pop_front_if(|waiter| waiter.round <= round) {
            let path =
                (nonces.as_ref()).and_then(|it| Some(it.tree.path(*it.leaves.get(&waiter.token)?)));
            let lease = match (waiter.nonces, lease.zip(path)) {
                (None, _) => None,
                (Some(_), Some(((lease, (_, roster)), path))) => {
                    Some((lease.for_leaf(path), roster.clone()))
                }
                _ => {
                    waiter.round = rounds.want();
                    self.confirming.push_back(waiter);
                    continue;
                }
            };
            let permit = Permit {
                read: waiter.read,
                latest_s: now.map_or(0, |it| seconds_up(it.latest_ms)),
                lease,
                ..permit((stamp.era, stamp.head.height), stamp.time_ms, cx)
            };
            if waiter.read || waiter.nonces.is_some() {
                let queue = if waiter.read {
                    &mut self.reading
                } else {
                    &mut self.leased
                };
                queue.push_back(Read {
                    token: waiter.token,
                    height: stamp.head.height,
                    deadline: waiter.deadline,
                    permit,
                });
            } else {
                cx.reply(Reply::Confirmed {
                    token: waiter.token,
                    result: Ok(permit),
                });
            }
        }
    }

    /// † A read goes ahead only once its head is applied.
    pub fn advance(&mut self, applied: Option<u64>, cx: &mut Context) {
        while let Some(Read { token, permit, .. }) = self
            .reading
            .pop_front_if(|Read { height, .. }| Some(*height) <= applied)
        {
            cx.reply(Reply::Confirmed {
                token,
                result: Ok(permit),
            });
        }
        while let Some(Read { token, .. }) = self.reading.pop_front_if(|read| cx.due(read.deadline))
        {
            cx.reply(Reply::Confirmed {
                token,
                result: Err(Refusal::CatchingUp),
            });
        }
        let refusal =
            (!self.leased.is_empty()).then(|| cx.gate.standing().derive_refusal().cloned());
        let refusal = refusal.flatten();
        let waits = refusal.as_ref().is_some_and(Self::outwaits);
        while let Some(Read { token, permit, .. }) =
            self.leased.pop_front_if(|it| !waits || cx.due(it.deadline))
        {
            let result = refusal.clone().map_or(Ok(permit), Err);
            cx.reply(Reply::Confirmed { token, result });
        }
        while let Some(waiter) = self
            .confirming
            .pop_front_if(|waiter| cx.due(waiter.deadline))
        {
            cx.reply(Reply::Confirmed {
                token: waiter.token,
                result: Err(Refusal::NoRegistry),
            });
        }
    }

    pub fn refuse_all(&mut self, refusal: &Refusal, cx: &mut Context) {
        let confirming = self.confirming.drain(..).map(|waiter| waiter.token);
        let confirmed = self.reading.drain(..).chain(self.leased.drain(..));
        for token in confirming.chain(confirmed.map(|it| it.token)) {
            cx.reply(Reply::Confirmed {
                token,
                result: Err(refusal.clone()),
            });
        }
    }
}

fn permit(head: (u32, u64), time_ms: u64, cx: &Context) -> Permit {
    Permit {
        is_cached_only: false,
        is_stand: false,
        clock_ms: None,
        awaited: Default::default(),
        gate: GateOfRound(cx.gate.clone()).into(),
        read: false,
        epoch: cx.view.epoch,
        head,
        time_ms,
        latest_s: 0,
        lease: None,
    }
}

fn seconds_up(time_ms: u64) -> u32 {
    time_ms.div_ceil(1000).try_into().unwrap_or(u32::MAX)
}
