//! What a recovery must keep, and who may have ordered it.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use kedge_core::view::View;

use super::{
    Effect, Fact, Forks, Line, Ordered, facts::Standing, foundings::Founding, recoveries::Fence,
};
use crate::{
    oracle::require,
    violation::Checked,
    world::{MachineId, World},
};

/// A node that starts during a recovery has answered after this long.
const ANSWERS_AFTER: Duration = Duration::from_secs(2);

type Machines = BTreeSet<MachineId>;

/// Who took part in a recovery. Each set of machines lies within the one before.
#[derive(Debug)]
struct Hearing {
    ran: Machines,
    /// They have surely answered, have a say, and are no strangers.
    witnesses: Machines,
    /// The recovery could have gone on from their data.
    whole: Machines,
    /// The one that `--keep` names.
    named: Option<MachineId>,
    /// The highest founding that was surely shown.
    founding: u64,
    /// That one, and each higher one that may have been.
    foundings: BTreeSet<u64>,
}

impl World {
    /// Orders are checked here. Writes that it must keep, or must not, are checked at each later answer.
    pub(super) fn judge_recovery(
        &mut self,
        view: &View,
        order: &Ordered,
        fence: &Fence,
    ) -> Checked {
        let hearing = self.hearing(view, order, fence);
        tracing::info!("{hearing:?}");
        let (members, nodes) = (self.members_of(view), self.nodes());
        let witnesses = hearing.witnesses.iter().copied();
        let heard = witnesses
            .filter(|it| self.can_show_its_state(*it))
            .collect();
        let (ended_at, forks) = (self.now, self.forks());
        // A majority that lacks a write shows that it was never acknowledged. A blank disk shows nothing.
        let can_vouch = |it: &&MachineId| {
            hearing.ran.contains(it)
                && !(forks.nodes[it].is_blank && forks.stopped_at.get(it) < Some(&fence.since))
        };
        let able = members.iter().filter(can_vouch).count();
        require!(
            NothingLost,
            order.terms.accept_loss || 2 * able > members.len(),
            "a recovery goes on unasked: {able} of the members {members:?} can vouch"
        );
        require!(
            NothingLost,
            view.founding() >= hearing.founding,
            "a recovery undoes a founding: {} was shown, and it goes on from {}",
            hearing.founding,
            view.founding()
        );
        (fence.views.last()).map_or(Ok(()), |it| {
            forks.undoes_a_loss_only_by_name(it, &order.terms)
        })?;
        forks.only_admins_recover(view, order, &hearing)?;
        forks.settle_trespasses(view, order, &hearing);
        forks.note_what_must_not_return(view, order, &hearing);
        let gave_up = forks.keep_what_is_known(view, order, &hearing)?;
        if order.terms.accept_loss {
            tracing::info!("it may have given up {} facts", gave_up.len());
            let absent = nodes.filter(|it| !hearing.ran.contains(it)).collect();
            let founding = Founding {
                ended_at,
                unseen: forks.unseen_only_at(&absent),
                absent,
                heard,
                gave_up,
            };
            forks.foundings.insert(view.founding(), founding);
        }
        Ok(())
    }

    /// An empty disk shows nothing, and nor may one whose damage took its view, keys or data.
    fn can_show_its_state(&self, machine: MachineId) -> bool {
        let memory = &self.known_forks().nodes[&machine];
        !memory.is_damaged
            || (memory.has_lost == [false; 2]
                && !memory.is_blank
                && self.has_whole_state(machine, &self.machines[machine].disk))
    }

    fn hearing(&self, view: &View, order: &Ordered, fence: &Fence) -> Hearing {
        let forks = self.known_forks();
        let ran = Machines::from_iter(self.nodes().filter(|it| {
            forks.nodes[it].running_since.is_some()
                || forks.stopped_at.get(it) >= Some(&fence.since)
        }));
        let answered = ran.iter().copied().filter(|&machine| {
            let memory = &forks.nodes[&machine];
            let has_answered = |at| at <= fence.since || at + ANSWERS_AFTER <= self.now;
            // The flag covers a node that gets no keys to its disk, as it does a silent one.
            let is_shut = order.terms.accept_loss && self.is_turned_away(machine, view);
            // Damage has taken all that led to its disk's keys. It can show no more than a silent node.
            let is_locked_out = memory.has_lost == [true; 2] && memory.is_locked_out_by(view);
            memory.running_since.is_some_and(has_answered)
                && self.has_a_say(machine, view)
                && fence.views.iter().all(|it| self.has_a_say(machine, it))
                && !(is_shut || is_locked_out)
        });
        let saved = answered.clone().flat_map(|it| &forks.nodes[&it].saved);
        let founding = saved.map(|it| it.founding()).max().unwrap_or(0);
        let shown = ran
            .iter()
            .flat_map(|it| &forks.nodes[it].newest)
            .chain(&fence.views);
        let judges = shown.filter(|it| it.founding() >= founding);
        let named = self
            .nodes()
            .find(|it| Some(self.machines[*it].node) == order.terms.keep);
        let witnesses = Machines::from_iter(answered.filter(|machine| {
            Some(*machine) == named || !judges.clone().any(|it| forks.may_be_stranger(*machine, it))
        }));
        let whole = Machines::from_iter(
            witnesses
                .iter()
                .copied()
                .filter(|it| self.has_sound_disk(*it)),
        );
        let named = named.filter(|it| whole.contains(it));
        Hearing {
            foundings: judges.map(|it| it.founding()).collect(),
            named,
            ran,
            witnesses,
            whole,
            founding,
        }
    }
}

impl Forks {
    /// The views of the witnesses whose state no founding can have given up.
    fn views_that_count<'a>(
        &'a self,
        hearing: &'a Hearing,
    ) -> impl Iterator<Item = (MachineId, &'a Arc<View>)> {
        let views =
            (hearing.witnesses.iter()).filter_map(|it| Some((*it, self.nodes[it].saved.as_ref()?)));
        views.filter(|(_, view)| Some(&view.founding()) == hearing.foundings.last())
    }

    fn only_admins_recover(&self, view: &View, order: &Ordered, hearing: &Hearing) -> Checked {
        for (machine, known) in self.views_that_count(hearing) {
            require!(
                P3Sealed,
                self.must_obey(known, &order.signers),
                "admins out of office recover: machine {machine} knows that they are former ones, or were given up"
            );
        }
        require!(
            P3Sealed,
            Line::in_office(view) == order.signers,
            "a recovery's signers are not in office after it: {:?} signed, and {:?} rule",
            order.signers,
            Line::in_office(view)
        );
        Ok(())
    }

    /// Limit A: what former admins ordered on old disks stays if no witness knows their heirs, or the heirs keep it.
    fn settle_trespasses(&mut self, view: &View, order: &Ordered, hearing: &Hearing) {
        let lines = Vec::from_iter(
            self.views_that_count(hearing)
                .map(|it| Line::in_office(it.1)),
        );
        let may_stay = |by: &Line| {
            Line::in_office(view).succeeds(by)
                && (order.terms.keep.is_some() || !lines.iter().any(|it| it.succeeds(by)))
        };
        self.forgive_trespasses(may_stay);
    }

    /// The writes that the highest founding gave up, and that only its strangers have brought.
    fn note_what_must_not_return(&mut self, view: &View, order: &Ordered, hearing: &Hearing) {
        let mut sources = self
            .views_that_count(hearing)
            .filter(|it| hearing.whole.contains(&it.0));
        let Some((_, founded)) = sources.next().filter(|_| order.terms.keep.is_none()) else {
            return;
        };
        let is_only_at_strangers = |fact: &&Fact| {
            let mut holders = hearing
                .ran
                .iter()
                .filter(|it| self.nodes[it].has(fact))
                .peekable();
            holders.peek().is_some() && holders.all(|it| self.was_done_without(*it, founded))
        };
        let given_up = self
            .foundings
            .get(&founded.founding())
            .into_iter()
            .flat_map(|it| &it.gave_up);
        let banished = given_up.filter(is_only_at_strangers).cloned().collect();
        drop(sources);
        self.banished.insert(view.branches.since_epoch(), banished);
    }

    /// Returns what it had the right to give up.
    fn keep_what_is_known(
        &mut self,
        view: &View,
        order: &Ordered,
        hearing: &Hearing,
    ) -> Checked<BTreeSet<Fact>> {
        let (mut gave_up, mut kept) = (BTreeSet::new(), BTreeSet::new());
        for (fact, standing) in &self.facts {
            let is_met = matches!(fact, Fact::Order(effect) if standing.is_met(effect, view));
            match self.why_it_must_keep(fact, standing, view, order, hearing) {
                None if is_met => {}
                None => drop(gave_up.insert(fact.clone())),
                Some(why) => {
                    require!(
                        NothingLost,
                        is_met || matches!(fact, Fact::Write(_)),
                        "a recovery drops an order: {fact:?}, although {why}"
                    );
                    kept.insert(fact.clone());
                }
            }
        }
        for (fact, standing) in &mut self.facts {
            standing.is_in_registry = kept.contains(fact);
        }
        Ok(gave_up)
    }

    fn why_it_must_keep(
        &self,
        fact: &Fact,
        standing: &Standing,
        view: &View,
        order: &Ordered,
        hearing: &Hearing,
    ) -> Option<String> {
        let (terms, line) = (&order.terms, Line::in_office(view));
        let has_it = |machine: &&MachineId| match fact {
            // Under former admins, it counts only in a history that a majority has served.
            Fact::Order(effect) if effect.is_revocation() => {
                (self.nodes[machine].orders.get(effect)).is_some_and(|seen| {
                    seen.admins == line || (seen.is_saved && line.succeeds(&seen.admins))
                })
            }
            _ => self.nodes[machine].has(fact),
        };
        let is_write = matches!(fact, Fact::Write(_));
        if let Some(machine) = hearing.named.iter().find(has_it).filter(|_| is_write) {
            return Some(format!("machine {machine}, which is to be kept, has it"));
        }
        if hearing
            .foundings
            .iter()
            .any(|it| self.has_given_up(*it, fact))
        {
            return None;
        }
        let witness = hearing.witnesses.iter().find(has_it);
        // Only the admins choose between histories.
        let may_choose = terms.keep.is_some();
        let is_agreed = match fact {
            Fact::Write(_) => {
                terms.told.is_some_and(|it| standing.version > it.version)
                    && (may_choose || !hearing.whole.iter().any(|it| has_it(&it)))
            }
            Fact::Order(Effect::App(_) | Effect::Generation(..)) => {
                may_choose || (terms.accept_loss && witness.is_none())
            }
            // No two sets of admins here share a key. To the adopted history, its signers may be former admins on old disks.
            Fact::Order(effect) if effect.is_revocation() => {
                let were_given_up =
                    !line.includes(&standing.by) && !self.must_obey(view, &standing.by);
                let mut shown = hearing.ran.iter().flat_map(|it| &self.nodes[it].newest);
                // Old disks do not show whether such an order came before its signers left, or after.
                let is_undated = standing.is_unsaved
                    && self.registry.setbacks.last() > Some(&standing.done_at)
                    && line.succeeds(&standing.by);
                let have_left = (is_undated || standing.heirs.iter().any(|it| line.includes(it)))
                    && shown.any(|it| Line::in_office(it).succeeds(&standing.by));
                witness.is_none() && (were_given_up || have_left)
            }
            Fact::Order(_) => false,
        };
        let known = witness.map(|it| format!("machine {it} has it"));
        let known = known.or(standing
            .is_in_registry
            .then(|| "the registry has it".to_owned()));
        // A write that no disk has any more is covered only by a loss that was shown, and so is an order.
        let is_shown = match fact {
            Fact::Write(_) => terms.told.is_some_and(|it| standing.version > it.version),
            Fact::Order(_) => Self::is_told_of_lost_orders(terms) || may_choose,
        };
        if known.is_none() && !is_shown && self.was_witnessed(fact, Duration::MAX) {
            return Some("it was acknowledged under witnesses".to_owned());
        }
        known.filter(|_| !is_agreed)
    }
}
