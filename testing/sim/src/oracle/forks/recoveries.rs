//! What a recovery must keep, judged at the moment at which it ends.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    time::Duration,
};

use kedge_core::{branches::Cause, ids::Nonce, view::View};
use kedge_registry::{Registry, admin::Recover};

use super::{Effect, Fact, Forks};
use crate::{
    oracle::require,
    violation::Checked,
    world::{Pid, World},
};

/// A node that starts during a recovery has answered after this long.
const ANSWERS_AFTER: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Recoveries {
    /// When each with `--accept-loss` ended.
    pub losses_accepted_at: Vec<Duration>,
    /// When the last ended, if a majority vouched and no loss was shown.
    pub vouched_at: Option<Duration>,
    /// Whether the admins' last order accepted a loss.
    has_leave: bool,
    orders: HashMap<Nonce, Recover>,
    fence: Option<Fence>,
    /// The first epoch of each recovery's branch that has been judged.
    judged: BTreeSet<u64>,
    /// When each leader's process first fenced a node for each attempt. It remembers all answers since.
    began: HashMap<(Pid, Nonce), Duration>,
    /// By era: whether a recovery with `--accept-loss` had ended by the time that it was given out.
    eras: BTreeMap<u32, bool>,
}

struct Fence {
    attempt: Nonce,
    since: Duration,
    /// The leader's, when it was last asked.
    epoch: u64,
}

impl Recoveries {
    pub fn forget_the_fence(&mut self) {
        self.fence = None;
    }
}

impl Forks {
    pub fn recovery_is_ordered(&mut self, nonce: Nonce, recover: Recover) {
        self.recoveries.has_leave = recover.accept_loss;
        self.recoveries.orders.insert(nonce, recover);
    }

    /// The acknowledged writes at or below the version of any loss that the admins have agreed to.
    #[cfg(test)]
    pub fn writes_shown_as_kept(&self) -> Vec<usize> {
        let told = self.recoveries.orders.values().filter_map(|it| it.told);
        let shown = told.map(|it| it.version).max();
        let kept = self.facts.iter().filter_map(|(fact, it)| match fact {
            Fact::Write(write) if Some(it.version) <= shown => Some(*write),
            _ => None,
        });
        kept.collect()
    }

    /// A loss may be committed just as a disaster takes its leader, and show only afterwards.
    fn see_losses(&mut self, view: &View, now: Duration) {
        for loss in view.branches.0.iter().filter(|it| it.cause == Cause::Loss) {
            if self.recoveries.judged.insert(loss.epoch) && self.recoveries.has_leave {
                self.count("losses whose end was not seen");
                self.recoveries.losses_accepted_at.push(now);
                for (fact, standing) in &mut self.facts {
                    if matches!(fact, Fact::Write(_))
                        && standing.version > loss.weighed.sure_version
                        && standing.waived_at.is_none()
                    {
                        (standing.waived_at, standing.waived_in) = (Some(now), loss.era);
                    }
                }
            }
        }
    }

    /// Every replica has stopped. An order that their disks bring back accepts no loss.
    pub fn recoveries_lapse(&mut self) {
        for order in self.recoveries.orders.values_mut() {
            (order.accept_loss, order.told) = (false, None);
        }
    }
}

impl World {
    fn ready_leader(&self) -> Option<&Registry> {
        (self.processes[self.leader()?].registry()).filter(|it| it.is_ready())
    }

    pub(crate) fn see_fence(&mut self, attempt: Nonce) {
        let now = self.now;
        let fence = self.forks().recoveries.fence.as_ref();
        if fence.is_some_and(|it| it.attempt == attempt) {
            return;
        }
        let status = self.ready_leader().map(Registry::status);
        if let Some((status, leader)) = status.filter(|it| it.recovery.is_some()).zip(self.leader())
        {
            let (epoch, began) = (status.view.epoch, &mut self.forks().recoveries.began);
            let since = *began.entry((leader, attempt)).or_insert(now);
            self.forks().recoveries.fence = Some(Fence {
                attempt,
                since,
                epoch,
            });
        }
    }

    /// No key node may be running to show what it does.
    pub(crate) fn look_at_the_registry(&mut self) -> Checked {
        let (now, view) = (self.now, self.ready_leader().map(|it| it.view().clone()));
        self.watch_the_recovery()?;
        if let Some(view) = view {
            self.forks().note_view(&view);
            self.forks().see_losses(&view, now);
            self.forks().generations_have_one_meaning(&view, now)?;
        }
        Ok(())
    }

    /// At each step of a key node, so before any can act on the recovery's end.
    pub(crate) fn watch_the_recovery(&mut self) -> Checked {
        let Some(epoch) = self.forks().recoveries.fence.as_ref().map(|it| it.epoch) else {
            return Ok(());
        };
        let Some(leader) = self.ready_leader().filter(|it| it.view().epoch != epoch) else {
            return Ok(());
        };
        let (view, goes_on) = (leader.view().clone(), leader.status().recovery.is_some());
        let recoveries = &mut self.forks().recoveries;
        (recoveries.fence.iter_mut()).for_each(|it| it.epoch = view.epoch);
        let Some(fence) = recoveries.fence.take_if(|_| !goes_on) else {
            return Ok(());
        };
        recoveries
            .judged
            .extend(view.branches.0.iter().map(|it| it.epoch));
        let order = recoveries.orders[&fence.attempt].clone();
        tracing::info!("a recovery ends in era {}: {order:?}", view.era);
        self.era_has_one_meaning(view.era, &order)?;
        self.no_former_admins_order_counts(&view)?;
        self.recovery_keeps_what_is_known(&view, &order, fence.since)
    }

    /// A recovery that asks for no flag can't know of an era of which no trace answers. One that
    /// does must leap past any that plain recoveries gave, and only chance can part it from its like.
    fn era_has_one_meaning(&mut self, era: u32, order: &Recover) -> Checked {
        let now = self.now;
        let forks = self.forks();
        let recoveries = &mut forks.recoveries;
        if order.accept_loss {
            recoveries.losses_accepted_at.push(now);
        }
        let earlier = (recoveries.eras).insert(era, !recoveries.losses_accepted_at.is_empty());
        require!(
            P2Saved,
            !order.accept_loss || earlier != Some(false),
            "a number has two meanings: era {era} is given out again"
        );
        if earlier.is_some() {
            forks.count("eras given again, where none could know");
        }
        forks.count(match (order.accept_loss, order.told) {
            (false, _) => "recoveries, plain",
            (true, None) => "recoveries without silent members",
            (true, Some(_)) => "recoveries with a shown loss",
        });
        Ok(())
    }

    /// Orders are checked here. Writes that it must keep are checked at each later answer.
    fn recovery_keeps_what_is_known(
        &mut self,
        view: &View,
        order: &Recover,
        fenced_at: Duration,
    ) -> Checked {
        let (now, members) = (self.now, self.members_of(view));
        // The flag covers a node that gets no keys to its disk, as it does a silent one.
        let is_shut = |machine| order.accept_loss && self.is_turned_away(machine, view);
        let heard = self
            .nodes()
            .filter(|it| self.has_a_say(*it, view) && !is_shut(*it));
        let heard = Vec::from_iter(heard);
        let forks = self.forks();
        let witnesses = forks.nodes.iter().filter(|(machine, it)| {
            let has_answered = |at| at <= fenced_at || at + ANSWERS_AFTER <= now;
            // Damage has taken all that led to its disk's keys. It can show no more than a silent node.
            let is_locked_out = it.has_lost == [true; 2] && it.is_locked_out_by(view);
            heard.contains(machine) && it.running_since.is_some_and(has_answered) && !is_locked_out
        });
        // A majority that lacks a write shows that it was never acknowledged. A blank disk shows nothing.
        let able = members.iter().filter(|machine| {
            let memory = &forks.nodes[machine];
            (memory.running_since.is_some() && !memory.is_blank)
                || forks.stopped_at.get(machine) >= Some(&fenced_at)
        });
        let able = able.count();
        require!(
            NothingLost,
            order.accept_loss || 2 * able > members.len(),
            "a recovery goes on unasked: {able} of the members {members:?} can vouch"
        );
        forks.recoveries.vouched_at =
            (2 * able > members.len() && order.told.is_none()).then_some(now);
        let mut waived = 0;
        for (fact, standing) in &mut forks.facts {
            let witness = witnesses.clone().find(|(_, it)| match fact {
                // Under other admins, its signers may not count.
                Fact::Order(effect) if effect.is_revocation() => (it.orders.get(effect))
                    .is_some_and(|seen| seen.admins == view.policy.admins.generation),
                _ => it.has(fact),
            });
            let witness = witness.map(|it| it.0);
            let is_given_up = match fact {
                Fact::Write(_) => order.told.is_some_and(|it| standing.version > it.version),
                Fact::Order(Effect::App(_) | Effect::Generation(..)) => order.accept_loss,
                // No two sets of admins here share a key. To the adopted history, its signers may be former admins on old disks.
                Fact::Order(effect) if effect.is_revocation() && witness.is_none() => {
                    order.accept_loss && standing.by != view.policy.admins.generation
                }
                Fact::Order(_) => false,
            };
            let is_known = standing.is_in_registry || witness.is_some();
            let is_kept = matches!(fact, Fact::Order(it) if it.is_revocation() && it.is_in(view));
            let is_given_up = is_given_up && !is_kept;
            if standing.waived_at.is_some() || is_given_up || (!is_known && order.accept_loss) {
                if standing.waived_at.replace(now).is_none() {
                    (waived, standing.waived_in) = (waived + 1, view.era);
                }
                continue;
            }
            // A node that was away must still object.
            if !is_known {
                continue;
            }
            if let Fact::Order(effect) = fact {
                require!(
                    NothingLost,
                    standing.is_met(effect, view),
                    "a recovery drops an order: {effect:?} is known to machine {witness:?}, and \
                     to the registry: {}",
                    standing.is_in_registry
                );
            }
            standing.is_in_registry = true;
        }
        tracing::info!("it may have given up {waived} facts");
        Ok(())
    }
}
