//! The admins' calls to the registry, made from their profiles as the `kedge` command makes them.

use std::time::Duration;

use kedge_core::{ids::Nonce, trust::Endorsed, wire};
use kedge_registry::admin::{
    Action, Answer, Call, Denial, Order, Request, Revocation, Session, Status,
};
use rand::seq::IndexedRandom;

use super::{office::TeamId, stage::Stage};
use crate::{
    oracle::require,
    removals::needs_the_flag,
    violation::Checked,
    world::{Event, Input},
};

/// A replica answers every call within a second.
const CALL_ENDS_AFTER: Duration = Duration::from_millis(1200);

impl Stage {
    /// Returns the call's id.
    pub fn send(&mut self, team: TeamId, slot: usize, call: Call, delay: Duration) -> u64 {
        self.office.calls += 1;
        let (world, id, team) = (&mut self.world, self.office.calls, &self.office.teams[team]);
        let key = &team.admins.keys[0];
        let line = team
            .logbook
            .line_for(&world.keys.trust, &key.public(), None);
        let mut session = Session::new(key, &world.keys.cluster, world.admin.link, line);
        session.receipts = team.logbook.receipts.clone();
        if let Some(pid) = world.replica_at(slot, 0) {
            let input = Input::FromAdmin(wire::encode(&Request { id, session, call }));
            world.after(delay, Event::Input(pid, input));
        }
        id
    }

    pub fn call(&mut self, team: TeamId, slot: usize, call: Call) -> Checked<Option<Answer>> {
        let was_obeyed = self.must_obey(slot, team);
        let id = self.send(team, slot, call, Duration::from_millis(5));
        let deadline = self.world.now + CALL_ENDS_AFTER;
        while self.world.now < deadline && !self.world.admin.answers.contains_key(&id) {
            self.pass(Duration::from_millis(40))?;
        }
        let answer = self.world.admin.answers.remove(&id);
        require!(
            Progress,
            !(matches!(&answer, Some(Answer::Refused(why)) if why.denial() == Some(Denial::NoAdmin))
                && was_obeyed
                && self.must_obey(slot, team)),
            "an admin in office is locked out: replica {slot} takes admins {team} for none"
        );
        Ok(answer)
    }

    /// By the view that this replica has.
    pub fn must_obey(&self, slot: usize, team: TeamId) -> bool {
        let (forks, line) = (self.world.known_forks(), self.office.teams[team].line());
        (self.view_at(slot)).is_some_and(|it| forks.must_obey(it, &line))
    }

    fn view_at(&self, slot: usize) -> Option<&kedge_core::view::View> {
        let pid = self.world.replica_at(slot, 0)?;
        Some(self.world.processes[pid].registry()?.view())
    }

    /// From any replica that runs.
    pub fn status(&mut self, team: TeamId) -> Checked<Option<Status>> {
        let running = self.world.running_replicas();
        let pid = running.choose(&mut self.world.rng);
        let slot = pid.map_or(0, |pid| self.world.processes[*pid].machine);
        self.status_from(team, slot)
    }

    /// As `kedge status` does, it takes a replica's word without a quorum only if none has one.
    pub fn best_status(&mut self, team: TeamId) -> Checked<Option<Status>> {
        let first = self.status(team)?;
        let leader = self.world.ready_leader().and(self.world.leader());
        match leader.filter(|_| first.as_ref().is_some_and(|it| !it.confirmed)) {
            Some(pid) => Ok(self
                .status_from(team, self.world.processes[pid].machine)?
                .or(first)),
            None => Ok(first),
        }
    }

    fn status_from(&mut self, team: TeamId, slot: usize) -> Checked<Option<Status>> {
        let Some(Answer::Status(status)) = self.call(team, slot, Call::Status)? else {
            return Ok(None);
        };
        let team = &mut self.office.teams[team];
        team.logbook.note(&status);
        team.founding_seen = team.founding_seen.max(status.view.founding());
        team.era_seen = team.era_seen.max(status.view.era);
        Ok(Some(*status))
    }

    /// Returns whether the registry said "Done" within a few seconds.
    pub fn order(&mut self, team: TeamId, action: Action) -> Checked<bool> {
        let Some(status) = self.status(team)?.filter(|it| it.confirmed) else {
            return Ok(false);
        };
        tracing::info!("admins {team} order: {action}");
        let now = self.world.now;
        self.world.forks().order_is_signed(&action, now);
        let line = self.office.teams[team].line();
        // It may be carried out although no answer says so.
        let newly_restored = match action {
            Action::Restore(Revocation::Node(node)) => Some((node, line.clone())),
            _ => None,
        }
        .filter(|it| !self.world.known_forks().restored.contains(it));
        self.world.forks().restored.extend(newly_restored.clone());
        let slot = status.replica.into();
        let must_pass = matches!(action, Action::Revoke(Revocation::Instance(..)))
            && self.must_obey(slot, team);
        let mut order = Order::new(action, &status, Nonce::random(&mut self.world.rng));
        if order.action.needs_basis() {
            let call = Call::Foresee(Box::new(order.action.clone()));
            if let Some(Answer::Foreseen(it)) = self.call(team, slot, call)? {
                order.basis = Some(it.basis);
            }
        }
        self.office.teams[team].logbook.note_order(&order);
        let order = Box::new(self.sign(team, order, &status));
        for _ in 0..4 {
            let answer = self.call(team, slot, Call::Order(order.clone()))?;
            tracing::info!("the registry answers {answer:?}");
            match answer {
                Some(Answer::Done { epoch, receipts }) => {
                    if let Action::ReplaceAdmins(next) = &order.statement.action {
                        require!(
                            P3Sealed,
                            receipts.show(&next.admins, &self.world.keys.trust),
                            "new admins get no receipt"
                        );
                    }
                    self.office.teams[team].logbook.receipts.include(&receipts);
                    if let Action::Restore(Revocation::Node(node)) = order.statement.action {
                        self.world.forks().node_is_restored(node, epoch);
                    }
                    if let Action::Revoke(Revocation::Node(node)) = order.statement.action {
                        self.world.forks().restored.remove(&(node, line));
                    }
                    return Ok(true);
                }
                Some(Answer::Refused(why)) => {
                    if let Action::Remove(nodes) = &order.statement.action
                        && needs_the_flag(
                            &why,
                            nodes,
                            self.view_at(slot).into_iter().chain([&*status.view]),
                        )?
                    {
                        self.world.forks().count("removals with a loss");
                        return self.order(team, Action::RemoveWithLoss(nodes.clone()));
                    }
                    require!(
                        P3Sealed,
                        !(must_pass && self.must_obey(slot, team)),
                        "an admin in office can't revoke: {why}"
                    );
                    if let Some(refused) = &newly_restored {
                        self.world.forks().restored.remove(refused);
                    }
                    break;
                }
                _ => {}
            }
        }
        Ok(false)
    }

    /// One admin signs a revocation, for whichever line her profile picks.
    fn sign(&self, team: TeamId, order: Order, status: &Status) -> Endorsed<Order> {
        let (team, keys) = (&self.office.teams[team], &self.world.keys);
        if !matches!(order.action, Action::Revoke(_)) {
            return team.admins.endorse(order, &keys.cluster);
        }
        let key = &team.admins.keys[0];
        let line = (team.logbook).line_for(&keys.trust, &key.public(), Some(&status.view));
        Endorsed::unsigned(order, line).signed_by(key, &keys.cluster)
    }
}
