//! An admin who reads `kedge status`, and gives no order or flag that it does not name.

use std::time::Duration;

use kedge_core::{foundings::Relation, ids::NodeId, status::Refusal, write::Outcome};
use kedge_registry::admin::{Action, Recover, Status};
use kedge_server::overview::{Health, Overview};
use kedge_store::Disk;
use rand::seq::IndexedRandom;

use super::{
    stage::{SECOND, Stage},
    tending::is_banned,
};
use crate::{
    clients::{Kind, PROBE_CLIENT, Served},
    oracle::{forks::Line, require},
    violation::Checked,
    world::MachineId,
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
        self.mend_witnesses();
        self.office.incident.advice = None;
        let began = self.world.now;
        let mut deadline = began + RECOVERS_WITHIN;
        loop {
            let rivalries = self.world.forks().counts.get("rivalries settled").copied();
            if let Some(status) = self.follow_status(deadline.saturating_sub(self.world.now))?
                && self.serves_everywhere(&status)?
            {
                self.world.all_agree(&status.view);
                self.unharmed_since = Some(self.world.forks().partings());
                return Ok(());
            }
            let has_begun_anew =
                self.world.forks().counts.get("rivalries settled") != rivalries.as_ref();
            if has_begun_anew {
                deadline = deadline.max(began + 2 * RECOVERS_WITHIN);
            }
            // A held order is a fault, and the time counts from the last.
            deadline = deadline.max(self.held_until.min(began + RECOVERS_WITHIN) + RECOVERS_WITHIN);
            if self.world.now >= deadline
                && (self.go_back_to_a_state_set_aside()? || self.go_back_to_a_stranger()?)
            {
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
                self.office.incident.last_status.replace('\n', "; ")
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

    /// By the steps in `docs/operate/recovery.md`, if the status points to them and a node has such a folder.
    fn go_back_to_a_state_set_aside(&mut self) -> Checked<bool> {
        let world = &self.world;
        let whole_folder = |machine: MachineId| {
            let disk = &world.machines[machine].disk;
            let labels = disk.list_aside().ok()?;
            let labels = labels.iter().filter(|it| !it.contains("+damaged"));
            let mut folders = labels.filter_map(|label| disk.aside(label));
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
        self.keep(machine)?;
        self.follow_status(RECOVERS_WITHIN / 2)?;
        self.world.nodes().for_each(|it| self.start(it));
        self.world
            .forks()
            .count("states set aside and gone back to");
        Ok(true)
    }

    /// If only strangers have a whole state, and the status points to this.
    fn go_back_to_a_stranger(&mut self) -> Checked<bool> {
        let (world, incident) = (&self.world, &mut self.office.incident);
        let running = world.running_nodes().map(|pid| &world.processes[pid]);
        let mut whole =
            Vec::from_iter(running.filter(|it| world.has_whole_state(it.machine, &it.mount.disk)));
        if whole.iter().any(|it| world.has_all_data(it.machine)) {
            whole.retain(|it| world.has_all_data(it.machine));
        }
        let is_advised = incident.last_status.contains("go back to that history")
            && whole
                .iter()
                .all(|it| it.refusal() == Some(Refusal::Stranger));
        let Some(process) = whole
            .first()
            .filter(|_| is_advised && !incident.has_gone_back)
        else {
            return Ok(false);
        };
        (incident.has_gone_back, incident.is_hasty) = (true, true);
        self.keep(process.machine)?;
        self.world.forks().count("strangers gone back to");
        Ok(true)
    }

    pub fn keep(&mut self, machine: MachineId) -> Checked {
        self.accept_a_loss(Some(self.world.machines[machine].node))
    }

    pub fn accept_a_loss(&mut self, keep: Option<NodeId>) -> Checked {
        if let Some(status) = self.status(self.office.present)? {
            let terms = Recover {
                accept_loss: true,
                keep,
                ..Recover::default()
            };
            self.recover(self.office.present, terms, &status);
        }
        Ok(())
    }

    /// As [`Self::follow_status`], but it gives up once only another machine could help. That saves simulated time.
    pub fn follow_while_it_moves(&mut self, span: Duration, goes_on: fn(&Self) -> bool) -> Checked {
        let began = self.world.now;
        loop {
            let incident = &self.office.incident;
            let moved_at = began.max(incident.news_at).max(incident.ordered_at);
            let is_timed = incident.last_status.contains("in a moment");
            let is_stuck =
                !is_timed && self.world.now >= moved_at + LOSS_ADVICE_STANDS + ADVICE_STANDS;
            if is_stuck
                || self.world.now >= began + span
                || !goes_on(self)
                || self.follow_status(SECOND / 2)?.is_some()
            {
                return Ok(());
            }
        }
    }

    /// Returns a status once it says that the cluster serves.
    pub fn follow_status(&mut self, span: Duration) -> Checked<Option<Status>> {
        let deadline = self.world.now + span;
        while self.world.now < deadline {
            self.pass(SECOND / 2)?;
            self.pursue_recovery()?;
            let Some(status) = self.best_status(self.office.present)? else {
                self.yield_to_the_registry();
                continue;
            };
            let overview = Overview::of(&status);
            let findings = overview
                .findings
                .iter()
                .filter(|it| it.health < Health::Safe);
            let lines = findings.map(|it| format!("{}: {}", it.problem, it.remedy));
            let text = Vec::from_iter(lines).join("\n");
            if text != self.office.incident.last_status {
                tracing::info!("status: {text}");
                self.office.incident.news_at = self.world.now;
            }
            self.office.incident.last_status.clone_from(&text);
            self.no_node_refuses_without_ground(&status)?;
            let has_ended = status.confirmed && status.recovery.is_none();
            if has_ended || text.contains("bring one back") {
                self.start_the_sidelined(has_ended);
            }
            self.tend_nodes(&status)?;
            self.take_advice(&status, &text)?;
            self.give_up_the_awaited(&status, &text)?;
            self.give_up_lost_witnesses(&status, &text)?;
            self.calls_no_roll(&status)?;
            self.yield_to_the_witnessed_admins(&text);
            self.settle_a_rivalry()?;
            let is_over = self.office.incident.order.is_none() && !text.contains("kedge recover");
            if is_over && overview.health > Health::Down && !self.repeat_a_succession(&status)? {
                return Ok(Some(status));
            }
        }
        Ok(None)
    }

    fn take_advice(&mut self, status: &Status, text: &str) -> Checked {
        let keep = self.node_to_keep(text);
        let (world, incident) = (&self.world, &mut self.office.incident);
        let is_off = |machine: &MachineId| world.machines[*machine].running.is_empty();
        let are_all_on = !(0..world.machines.len()).any(|it| is_off(&it));
        let given = incident.terms();
        let mut advice = given.clone().unwrap_or_default();
        advice.secret = world.oracle.secret;
        advice.accept_empty |= text.contains("--accept-empty");
        advice.accept_loss |=
            text.contains("recover --accept-loss") && (incident.is_hasty || are_all_on);
        let is_misnamed = text.contains("name another");
        incident
            .misnamed
            .extend(advice.keep.filter(|_| is_misnamed));
        advice.keep =
            (keep.filter(|_| advice.accept_loss)).or(advice.keep.filter(|_| !is_misnamed));
        if text.contains("--dead") {
            advice.dead = world.replicas().filter(is_off).map(|it| it as u8).collect();
        }
        let is_called_for =
            (text.contains("kedge recover") || text.contains("sign") || is_misnamed)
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
            None => is_under_way && text.contains("recover --accept-loss") && !advice.accept_loss,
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
        self.recover_or_stumble(advice, status);
        Ok(())
    }

    /// A hasty admin does so for machines that are off. Any other does once starting them has not helped.
    fn give_up_the_awaited(&mut self, status: &Status, text: &str) -> Checked {
        let (now, incident) = (self.world.now, &mut self.office.incident);
        let are_all_on = self.world.machines.iter().all(|it| !it.running.is_empty());
        let is_advised = status.roll_call().is_some_and(|it| text.contains(it))
            && incident.order.is_none()
            && (incident.is_hasty || are_all_on);
        let since = &mut incident.awaited_since;
        *since = is_advised.then(|| since.unwrap_or(now));
        if since
            .take_if(|it| now >= *it + LOSS_ADVICE_STANDS)
            .is_none()
        {
            return Ok(());
        }
        require!(
            Progress,
            !are_all_on || self.unharmed_since.is_none(),
            "a loss is asked for without need: every key node runs and has lost nothing, yet {text}"
        );
        self.unharmed_since = None;
        let team = self.office.team_of(&Line::in_office(&status.view));
        if self.order(team, Action::RemoveWithLoss(status.awaited()))? {
            self.world.forks().count(match are_all_on {
                true => "awaited members given up, that run",
                false => "awaited members given up, that are off",
            });
        }
        Ok(())
    }

    /// Any of those that the status offers. The admin stays with a choice while it is offered.
    fn node_to_keep(&mut self, text: &str) -> Option<NodeId> {
        let mut nodes = self.world.nodes().map(|it| self.world.machines[it].node);
        let Some(offer) = text.lines().find(|it| it.contains("--keep NODE")) else {
            // Admins who take over a recovery have only the command that the status spells out.
            let is_new = self.office.incident.terms().is_none();
            return nodes.find(|it| is_new && text.contains(&format!("--keep {it}")));
        };
        let offered = Vec::from_iter(nodes.filter(|it| offer.contains(&it.to_string())));
        let incident = &self.office.incident;
        let tried = incident.terms().and_then(|it| it.keep);
        let planned = incident.advice.as_ref().and_then(|it| it.0.keep);
        // The status still asks for one, so the one that was named will not do.
        let others = Vec::from_iter(
            offered
                .into_iter()
                .filter(|it| Some(*it) != tried && !incident.misnamed.contains(it)),
        );
        let planned = planned.filter(|it| others.contains(it));
        planned.or_else(|| others.choose(&mut self.world.rng).copied())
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
                it.epoch > status.view.epoch
                    || status.view.relate(&node, &it.mark()) != Relation::Kept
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

    /// Where no trace of a change of admins was left, those in office sign another. Returns whether they did.
    fn repeat_a_succession(&mut self, status: &Status) -> Checked<bool> {
        let in_office = self.office.team_of(&Line::in_office(&status.view));
        let is_former = in_office != self.office.present;
        if is_former {
            self.hand_the_cluster_to(in_office);
            if !self.is_hostile || self.world.one_in(2) {
                self.replace_admins()?;
            }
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
