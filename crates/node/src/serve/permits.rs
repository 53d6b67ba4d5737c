//! Clients' requests that wait for a confirm round, and then for its head.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use kedge_core::{
    ids::Hash,
    lease::{Lease, MerklePath, MerkleTree, Roster},
    session::Stamp,
    status::Refusal,
    view::View,
};

use crate::{Permit, Reply, context::Context, serve::rounds::Rounds};

const PATIENCE: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct Permits {
    /// In the order of their rounds.
    confirming: VecDeque<Waiter>,
    /// In the order of their heights.
    reading: VecDeque<Read>,
    roster: Option<(Hash, Arc<Roster>)>,
}

struct Waiter {
    token: u64,
    round: u64,
    deadline: Duration,
    read: bool,
    nonces: Option<Hash>,
    /// From `nonces` to its round's root.
    path: MerklePath,
}

/// Confirmed, and waiting until the block at `height` is applied.
struct Read {
    token: u64,
    height: u64,
    deadline: Duration,
    permit: Permit,
}

impl Permits {
    pub fn add(
        &mut self,
        token: u64,
        read: bool,
        nonces: Option<Hash>,
        rounds: &mut Rounds,
        cx: &Context,
    ) {
        let deadline = cx.now + PATIENCE;
        self.confirming.push_back(Waiter {
            token,
            round: rounds.want(),
            deadline,
            read,
            nonces,
            path: MerklePath::default(),
        });
    }

    pub fn on_view(&mut self, view: &View) {
        let roster = Roster::of(view);
        self.roster = Some((roster.hash(), Arc::new(roster)));
    }

    /// The root of the nonces that go with the round that now starts. Only that round yields their
    /// lease.
    pub fn nonces_for(&mut self, round: u64) -> Option<Hash> {
        let newest = self
            .confirming
            .iter_mut()
            .rev()
            .take_while(|waiter| waiter.round == round);
        let leasing: Vec<_> = newest.filter(|waiter| waiter.nonces.is_some()).collect();
        let tree = MerkleTree::new(leasing.iter().filter_map(|waiter| waiter.nonces).collect())?;
        for (leaf, waiter) in leasing.into_iter().enumerate() {
            waiter.path = tree.path(leaf);
        }
        Some(tree.root())
    }

    /// The view is already as new as the answer.
    pub fn on_confirmed(
        &mut self,
        round: u64,
        stamp: &Stamp,
        lease: Option<&Lease>,
        rounds: &mut Rounds,
        cx: &mut Context,
    ) {
        let lease = lease.zip(self.roster.as_ref());
        let lease = lease.filter(|(lease, (hash, _))| lease.terms.unverified().roster == *hash);
        while let Some(mut waiter) = self.confirming.pop_front_if(|waiter| waiter.round <= round) {
            let lease = match (waiter.nonces, lease) {
                (None, _) => None,
                (Some(_), Some((lease, (_, roster)))) if waiter.round == round => {
                    Some((lease.for_leaf(waiter.path), roster.clone()))
                }
                (Some(_), _) => {
                    waiter.round = rounds.want();
                    self.confirming.push_back(waiter);
                    continue;
                }
            };
            let permit = Permit {
                is_cached_only: false,
                gate: cx.gate.clone(),
                read: waiter.read,
                epoch: cx.view.epoch,
                head: (stamp.era, stamp.head.height),
                time_ms: stamp.time_ms,
                lease,
            };
            if waiter.read {
                self.reading.push_back(Read {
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
        for token in confirming.chain(self.reading.drain(..).map(|read| read.token)) {
            cx.reply(Reply::Confirmed {
                token,
                result: Err(refusal.clone()),
            });
        }
    }
}
