//! An admin who reads `kedge status`, and gives no order or flag that it does not name.

use std::time::Duration;

use kedge_core::{branches::Mark, ids::Nonce, status::Refusal, write::Outcome};
use kedge_registry::admin::{Action, Answer, Call, Order, Recover, Revocation, Status};
use kedge_server::overview::{Health, Overview};
use kedge_store::Disk;

use super::stage::{SECOND, Stage};
use crate::{
    clients::{Kind, PROBE_CLIENT, Served},
    disasters::recovery,
    oracle::require,
    violation::Checked,
    world::{MachineId, World, clock::true_wall_ms},
};

/// With every machine running. It allows for a plain recovery, then one that names a loss, then the last.
const RECOVERS_WITHIN: Duration = Duration::from_secs(90);
/// A disk whose files read as nothing that was written may be away for a while, so its node tries for this long.
const GARBLED_DISK_OPENS_AFTER: Duration = Duration::from_secs(120);
/// Advice counts once it has stood this long, since nodes that are starting change it.
const ADVICE_STANDS: Duration = Duration::from_secs(3);
/// As long as it takes to be sure that bringing nodes back has not helped.
const LOSS_ADVICE_STANDS: Duration = Duration::from_secs(6);
/// After this long, an order to recover that has not shown in the status is given again.
const TAKES_HOLD: Duration = Duration::from_secs(10);

impl Stage {
    /// Every machine comes back, and the cluster must then serve at every node.
    pub fn demand_recovery(&mut self) -> Checked {
        tracing::info!("every machine is started");
        (0..self.world.machines.len()).for_each(|machine| self.start(machine));
        self.office.incident.advice = None;
        let began = self.world.now;
        let mut deadline = began + RECOVERS_WITHIN;
        loop {
            if let Some(status) = self.follow_status(deadline.saturating_sub(self.world.now))?
                && self.serves_everywhere(&status)?
            {
                self.world.all_agree(&status.view);
                self.unharmed_since = Some(self.world.forks().partings());
                return Ok(());
            }
            if self.world.now >= deadline && self.go_back_to_a_state_set_aside()? {
                deadline = self.world.now + RECOVERS_WITHIN;
            }
            if self.world.now >= deadline && self.waits_for_a_damaged_disk() {
                self.world.forks().count("waits for a garbled disk");
                deadline = deadline.max(began + GARBLED_DISK_OPENS_AFTER + RECOVERS_WITHIN);
            }
            require!(
                Progress,
                self.world.now < deadline,
                "a recovery does not end: {}",
                self.office.incident.last_status
            );
        }
    }

    fn waits_for_a_damaged_disk(&mut self) -> bool {
        self.world.nodes().any(|machine| {
            let node = self.world.machines[machine].node;
            let text = format!("node {node} has not yet shown its data");
            self.office.incident.last_status.contains(&text) && self.world.is_garbled(machine)
        })
    }

    /// By the steps in `docs/recovery.md`, if the status points to them and a node has such a folder.
    fn go_back_to_a_state_set_aside(&mut self) -> Checked<bool> {
        let world = &self.world;
        let whole_folder = |machine: MachineId| {
            let disk = &world.machines[machine].disk;
            let labels = disk.list_aside().ok()?;
            let mut folders = labels.iter().filter_map(|label| disk.aside(label));
            Some((
                machine,
                folders.find(|it| world.has_whole_state(machine, it))?,
            ))
        };
        let incident = &mut self.office.incident;
        let is_advised = incident.last_status.contains("set aside") && !incident.has_gone_back;
        let Some((machine, folder)) = world.nodes().find_map(whole_folder).filter(|_| is_advised)
        else {
            return Ok(false);
        };
        tracing::info!("machine {machine} goes back to a state that it had set aside");
        (incident.has_gone_back, incident.is_hasty) = (true, true);
        self.world.nodes().for_each(|it| self.stop(it));
        self.world.machines[machine].disk.restore(&folder);
        self.world.forks().node_is_damaged(machine, false);
        self.world.has_stopped(machine);
        self.start(machine);
        if let Some(status) = self.status(&self.office.true_admins())? {
            self.recover(recovery(|it| it.accept_loss = true), &status);
        }
        self.follow_status(RECOVERS_WITHIN / 2)?;
        self.world.nodes().for_each(|it| self.start(it));
        self.world
            .forks()
            .count("states set aside and gone back to");
        Ok(true)
    }

    /// Returns a status once it says that the cluster serves.
    pub fn follow_status(&mut self, span: Duration) -> Checked<Option<Status>> {
        let deadline = self.world.now + span;
        while self.world.now < deadline {
            self.pass(SECOND / 2)?;
            self.pursue_recovery()?;
            let Some(status) = self.status(&self.office.true_admins())? else {
                continue;
            };
            let overview = Overview::of(&status);
            let findings = overview
                .findings
                .iter()
                .filter(|it| it.health < Health::Safe);
            let lines = findings.map(|it| format!("{}: {}", it.problem, it.remedy));
            let text = Vec::from_iter(lines).join("; ");
            if text != self.office.incident.last_status {
                tracing::info!("status: {text}");
            }
            self.office.incident.last_status.clone_from(&text);
            self.no_node_refuses_without_ground(&status)?;
            self.tend_nodes(&status)?;
            self.take_advice(&status, &text)?;
            let is_over = self.office.incident.order.is_none() && !text.contains("kedge recover");
            if is_over && overview.health > Health::Down && !self.repeat_a_succession(&status)? {
                return Ok(Some(status));
            }
        }
        Ok(None)
    }

    fn take_advice(&mut self, status: &Status, text: &str) -> Checked {
        let (world, incident) = (&self.world, &mut self.office.incident);
        let is_off = |machine: &MachineId| world.machines[*machine].running.is_empty();
        let are_all_on = !(0..world.machines.len()).any(|it| is_off(&it));
        let given = incident.terms();
        let mut advice = given.clone().unwrap_or_else(|| recovery(|_| {}));
        advice.secret = world.oracle.secret;
        advice.accept_empty |= text.contains("--accept-empty");
        advice.accept_loss |= text.contains("--accept-loss") && (incident.is_hasty || are_all_on);
        if text.contains("--dead") {
            advice.dead = world.replicas().filter(is_off).map(|it| it as u8).collect();
        }
        let is_called_for = (text.contains("kedge recover") || text.contains("have more sign"))
            && !(text.contains("--dead") && advice.dead.is_empty());
        // A recovery that is under way needs a new order only for new terms, or new signers.
        // An earlier order, at another replica, may have taken this one's place. Only that one is shown the loss.
        let is_under_way = status.recovery.is_some()
            && !text.contains("lost its state")
            && !(given.is_some() && text.contains("agree to that"));
        let is_repeat = match &given {
            Some(given) => {
                *given == advice && (is_under_way || world.now < incident.ordered_at + TAKES_HOLD)
            }
            None => is_under_way && text.contains("--accept-loss") && !advice.accept_loss,
        };
        if !is_called_for || is_repeat {
            incident.advice = None;
            return Ok(());
        }
        incident.advice.take_if(|it| it.0 != advice);
        let since = incident.advice.get_or_insert((advice.clone(), world.now)).1;
        let adds_loss = advice.accept_loss && given.is_none_or(|it| !it.accept_loss);
        if world.now
            < since
                + if adds_loss {
                    LOSS_ADVICE_STANDS
                } else {
                    ADVICE_STANDS
                }
        {
            return Ok(());
        }
        require!(
            Progress,
            !(adds_loss && are_all_on)
                || self.unharmed_since != Some(self.world.forks().partings()),
            "a loss is asked for without need: every key node runs and has lost nothing, yet {text}"
        );
        self.recover(advice, status);
        Ok(())
    }

    fn recover(&mut self, terms: Recover, status: &Status) {
        let world = &mut self.world;
        let recover = Recover {
            challenge: status.challenge,
            clock_ms: true_wall_ms(world.now),
            ..terms
        };
        let nonce = Nonce::random(&mut world.rng);
        let order = Order::new(Action::Recover(recover.clone()), status, nonce);
        tracing::info!("the admins order: {}", order.action);
        for slot in &recover.dead {
            world.replica_is_harmed((*slot).into(), false);
        }
        world.forks().recovery_is_ordered(nonce, recover);
        let incident = &mut self.office.incident;
        incident.order = Some((status.replica.into(), Box::new(world.keys.endorse(order))));
        (incident.ordered_at, incident.advice) = (world.now, None);
    }

    /// As the command does, which also shows a loss and asks.
    fn pursue_recovery(&mut self) -> Checked {
        let Some((slot, order)) = self.office.incident.order.clone() else {
            return Ok(());
        };
        let admins = self.office.true_admins();
        match self.call(&admins, slot, Call::Order(order))? {
            Some(answer @ (Answer::Done { .. } | Answer::Refused(_))) => {
                tracing::info!("the recovery is answered: {answer:?}");
                self.office.incident.order = None;
            }
            Some(Answer::WouldLose(loss)) => {
                if let (Some(terms), Some(status)) =
                    (self.office.incident.terms(), self.status(&admins)?)
                {
                    let told = Some(loss);
                    self.recover(Recover { told, ..terms }, &status);
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// A restart or one more recovery would hide these.
    fn no_node_refuses_without_ground(&mut self, status: &Status) -> Checked {
        let world = &self.world;
        let refusals = (world.running_nodes()).filter_map(|it| world.processes[it].refusal());
        let refusals = Vec::from_iter(refusals);
        let is_open = status.confirmed && status.recovery.is_none() && status.objectors.is_empty();
        // Before its genesis it is refused for its secret, which takes no objection.
        let is_open = is_open && status.view.secret.is_anchored();
        // Only a confirm ends an objection, and a node gets none while it waits for its turn to join.
        let waits = |pid: &usize| {
            let node = world.machines[world.processes[*pid].machine].node;
            let mut outsiders = status.outsiders.iter();
            let view = (world.processes[*pid].gate()).and_then(|it| it.standing().view.clone());
            let knows_more = view.is_some_and(|it| {
                let seen = it.date(Mark::of_epoch(it.era, it.epoch));
                it.epoch > status.view.epoch || status.view.is_refuted_by(&node, &seen)
            });
            !knows_more && outsiders.any(|it| it.node == node && it.refusal == Refusal::Waiting)
        };
        let objects =
            |pid: usize| world.processes[pid].refusal() == Some(Refusal::RegistryRolledBack);
        let is_alone = is_open && world.running_nodes().filter(|it| !waits(it)).any(objects);
        let since = &mut self.office.incident.unheard_since;
        *since = is_alone.then(|| since.unwrap_or(world.now));
        require!(
            Progress,
            since.is_none_or(|it| world.now < it + ADVICE_STANDS - SECOND),
            "a node says that the registry went back, and has no objection that holds"
        );
        require!(
            Progress,
            !refusals.contains(&Refusal::Replaced),
            "a platform's only boot is told that it was replaced"
        );
        Ok(())
    }

    /// What `status` says to do for a node that is turned away.
    fn tend_nodes(&mut self, status: &Status) -> Checked {
        for machine in self.world.nodes() {
            let world = &mut self.world;
            let pid = world.machines[machine].running.first();
            let Some(refusal) = pid.and_then(|pid| world.processes[*pid].refusal()) else {
                continue;
            };
            let node = world.machines[machine].node;
            let listed = status
                .outsiders
                .iter()
                .find(|it| it.node == node && it.age_ms < 500)
                // That is its last boot, whose link the registry has yet to miss.
                .filter(|it| it.refusal != Refusal::Replaced);
            let refusal = listed.map_or(refusal, |it| it.refusal.clone());
            if is_banned(world, machine, status) {
                if !world.forks().outcasts.contains(&machine) {
                    let restore = Action::Restore(Revocation::Node(node));
                    let admins = self.office.admins[self.office.in_office(status)].clone();
                    self.order(&admins, restore)?;
                }
            } else if (refusal.is_final() || refusal.remedy().contains("restart it"))
                && status.confirmed
            {
                tracing::info!("machine {machine} is restarted, since {refusal}");
                world.reissue(machine);
                self.stop(machine);
                self.start(machine);
            }
        }
        Ok(())
    }

    /// Where no trace of a change of admins was left, it is made again. Returns whether one was.
    fn repeat_a_succession(&mut self, status: &Status) -> Checked<bool> {
        let from = self.office.in_office(status);
        let is_former = from + 1 < self.office.admins.len();
        if is_former {
            self.hand_over(from)?;
        }
        Ok(is_former)
    }

    fn serves_everywhere(&mut self, status: &Status) -> Checked<bool> {
        let world = &self.world;
        let is_ready = |pid: &usize| {
            world.processes[*pid]
                .registry()
                .is_some_and(|it| it.is_voting())
        };
        let is_due = |pid: &usize| !is_banned(world, world.processes[*pid].machine, status);
        let pids = Vec::from_iter(world.running_nodes().filter(is_due));
        let refuses = |pid: &usize| world.processes[*pid].refusal().is_some();
        if !world.running_replicas().iter().all(is_ready) || pids.iter().any(refuses) {
            return Ok(false);
        }
        let mut numbers = Vec::new();
        for pid in pids {
            let put = self.put();
            numbers.push(self.world.begin(PROBE_CLIENT, put, Some(pid)));
            numbers.push(self.world.begin(PROBE_CLIENT, Kind::List(""), Some(pid)));
        }
        self.pass(SECOND)?;
        Ok(numbers.into_iter().all(|number| {
            matches!(
                self.world.clients.operations[number].answer,
                Some(Served::Page(_) | Served::Written(Outcome::Done { .. }))
            )
        }))
    }
}

fn is_banned(world: &World, machine: MachineId, status: &Status) -> bool {
    (status.view.policy.banned_platforms).contains(&world.machines[machine].node)
}
