//! The steps on machines that `kedge status` and `docs/operate/recovery.md` ask of an admin.

use std::time::Duration;

use kedge_core::{ids::NodeId, status::Refusal, view::SlotState};
use kedge_registry::admin::{Action, Revocation, Status};
use rand::seq::SliceRandom;

use super::{
    hosts::Lot,
    office::{Team, TeamId},
    stage::{SECOND, Stage},
};
use crate::{
    oracle::forks::{Effect, Line},
    violation::Checked,
    world::{MachineId, World},
};

/// As long as it takes to be sure that no other node's answer settles it.
const RIVALRY_STANDS: Duration = Duration::from_secs(6);

const EMPTIED: Lot = Lot {
    back_to: None,
    is_emptied: true,
    is_damaged: false,
    restarts: false,
    stays_off: false,
};

impl Stage {
    /// What `status` says to do for a node that is turned away.
    pub fn tend_nodes(&mut self, status: &Status) -> Checked {
        let text = &self.office.incident.last_status;
        let asks_for_papers = text.contains("no member that answers")
            || text.contains("have the present admins certify it")
            || text.contains("start them with an allowed release");
        let lacks_values = text.contains("kedge node remove --accept-loss");
        let needs_the_leavers = text.contains("only members that are being removed still run");
        let asks_for_a_member =
            |it: &str| it.contains("no member that answers") && it.contains("bring one back");
        if text.lines().any(asks_for_a_member) {
            self.start_the_side_that_stays(self.world.members_of(&status.view));
        } else if text.contains("start the key nodes") {
            self.start_the_side_that_stays(self.world.nodes().collect());
        }
        // The other step that it names is to bring a member back.
        let are_all_on = self.world.running_nodes().count() == self.world.nodes().len();
        if needs_the_leavers && are_all_on && status.recovery.is_none() {
            let team = self.office.team_of(&Line::in_office(&status.view));
            if self.order(team, Action::CancelRemoval)? {
                self.world.forks().count("removals cancelled");
            }
        }
        for machine in self.world.nodes() {
            let world = &mut self.world;
            let pid = world.machines[machine].running.first();
            let Some(own) = pid.and_then(|pid| world.processes[*pid].refusal()) else {
                continue;
            };
            let node = world.machines[machine].node;
            let listed = status
                .outsiders
                .iter()
                .find(|it| it.node == node && it.age_ms < 500)
                // That is its last boot, whose link the registry has yet to miss.
                .filter(|it| it.refusal != Refusal::Replaced);
            let refusal = listed.map_or(own.clone(), |it| it.refusal.clone());
            if is_banned(world, machine, status) {
                let team = self.office.team_of(&Line::in_office(&status.view));
                let lacks_majority = self
                    .office
                    .incident
                    .last_status
                    .contains("a majority needs");
                if !world.forks().outcasts.contains(&machine) {
                    self.order(team, Action::Restore(Revocation::Node(node)))?;
                } else if lacks_majority && status.view.seat_of_node(&node).is_some() {
                    let mut slots = status.view.slots.values();
                    let has_successor =
                        slots.any(|it| it.state == SlotState::Member && !status.view.is_banned(it));
                    if has_successor && lacks_values {
                        self.order(team, Action::RemoveWithLoss(vec![node]))?;
                    } else if has_successor {
                        self.order(team, Action::Remove(vec![node]))?;
                    } else {
                        self.restore_an_outcast(team, node)?;
                    }
                }
            } else if own == Refusal::Stranger && refusal == own {
                self.tend_a_stranger(machine, status)?;
            } else if (refusal.is_final() || refusal.remedy().contains("restart it"))
                && status.confirmed
            {
                tracing::info!("machine {machine} is restarted, since {refusal}");
                self.certify_and_restart(machine);
            } else if asks_for_papers && world.is_turned_away(machine, &status.view) {
                self.certify_and_restart(machine);
            }
        }
        Ok(())
    }

    /// The one node that was left running may be no member, or have saved no view.
    fn start_the_side_that_stays(&mut self, asked_for: Vec<MachineId>) {
        let line = Some(self.office.teams[self.office.present].line());
        for machine in self.office.incident.sidelined.clone() {
            if asked_for.contains(&machine) && self.world.admins_on_sound_disk(machine) == line {
                self.start(machine);
            }
        }
    }

    /// The revocation is still required if the order is refused, or never sent.
    fn restore_an_outcast(&mut self, team: TeamId, node: NodeId) -> Checked {
        let undone = self
            .world
            .forks()
            .order_is_undone(Effect::RevokedNode(node));
        self.order(team, Action::Restore(Revocation::Node(node)))?;
        let (forks, line) = (self.world.forks(), self.office.teams[team].line());
        if !forks.restored.contains(&(node, line)) {
            forks.order_still_stands(undone);
        }
        Ok(())
    }

    fn certify_and_restart(&mut self, machine: MachineId) {
        self.world.reissue(machine);
        self.stop(machine);
        self.start(machine);
    }

    /// Its `data/` is moved away, if one finding names both the node and that step.
    fn tend_a_stranger(&mut self, machine: MachineId, status: &Status) -> Checked {
        let node = format!("{:.8}", self.world.machines[machine].node);
        let mut findings = self.office.incident.last_status.lines();
        let is_advised = findings.any(|it| {
            let may_do_without = it.contains("use the machine") && self.are_values_past_help();
            it.contains(&node) && (it.contains("move its `data/`") || may_do_without)
        });
        let is_open = status.confirmed && status.recovery.is_none() && status.objectors.is_empty();
        // No admin moves the last data away.
        let has_company = self.world.nodes().any(|it| {
            let pid = self.world.machines[it].running.first();
            let refusal = pid.map(|pid| self.world.processes[*pid].refusal());
            let is_whole = || {
                self.world
                    .has_whole_state(it, &self.world.machines[it].disk)
            };
            refusal.is_some_and(|it| {
                it.is_none_or(|it| {
                    it == Refusal::NoMajority || (it != Refusal::Stranger && is_whole())
                })
            })
        });
        let lacks_data = self
            .office
            .incident
            .last_status
            .contains("no running key node has");
        if is_advised && is_open && has_company && !lacks_data {
            self.world.is_rightly_a_stranger(machine, &status.view)?;
            self.world.forks().count("strangers' data moved away");
            self.befall(machine, EMPTIED);
            self.start(machine);
        }
        Ok(())
    }

    /// The members have gone on without some, and no history to go back to has them all.
    fn are_values_past_help(&self) -> bool {
        let text = &self.office.incident.last_status;
        text.contains("only reads of what is missing fail")
            && !self.world.nodes().any(|it| self.world.has_all_data(it))
    }

    /// Where the registry is in other admins' hands, those look after the cluster from now on.
    pub fn yield_to_the_registry(&mut self) {
        let Some(view) = self.world.ready_leader().map(|it| it.view().clone()) else {
            let running = self.world.running_replicas();
            let slots = Vec::from_iter(running.iter().map(|it| self.world.processes[*it].machine));
            if !slots
                .iter()
                .any(|it| self.must_obey(*it, self.office.present))
                && let Some(registry) = running
                    .first()
                    .and_then(|it| self.world.processes[*it].registry())
            {
                self.hand_the_cluster_to(self.office.team_of(&Line::in_office(registry.view())));
            }
            return;
        };
        if !self
            .world
            .known_forks()
            .must_obey(&view, &self.office.teams[self.office.present].line())
        {
            self.hand_the_cluster_to(self.office.team_of(&Line::in_office(&view)));
        }
    }

    pub fn hand_the_cluster_to(&mut self, team: TeamId) {
        tracing::info!("admins {team} look after the cluster");
        (self.office.present, self.office.incident.order) = (team, None);
        self.office.teams[team].take_its_receipt(&self.world.keys);
        self.world.keys.admins = self.office.teams[team].admins.clone();
        let line = self.office.teams[team].line();
        self.world.forks().forgive_trespasses(|by| *by == line);
    }

    /// "Rival admins" in `docs/operate/recovery.md`: the admins of one node go on with it alone, and with empty replicas.
    pub fn settle_a_rivalry(&mut self) -> Checked {
        let (now, incident) = (self.world.now, &mut self.office.incident);
        let is_rivalled = incident.order.is_some()
            && ["other admins", "newer admins"]
                .iter()
                .any(|it| incident.last_status.contains(it));
        let since = &mut incident.rivalled_since;
        *since = is_rivalled.then(|| since.unwrap_or(now).max(incident.ordered_at));
        if since.is_none_or(|it| now < it + RIVALRY_STANDS) {
            return Ok(());
        }
        // One node runs alone already, and its disk has other admins than its last process knew.
        let is_named = |it: &Team| {
            incident
                .last_status
                .contains(&format!("{:.8}", it.admins.keys[0].public()))
        };
        let named = self.office.teams.iter().position(is_named);
        if let Some(team) = named
            && !incident.sidelined.is_empty()
        {
            self.hand_the_cluster_to(team);
            return Ok(());
        }
        let mut nodes = Vec::from_iter(
            self.world
                .running_nodes()
                .map(|it| self.world.processes[it].machine),
        );
        nodes.shuffle(&mut self.world.rng);
        // Admins who change sides by lot can do so past any deadline.
        nodes.sort_by_key(|it| self.office.incident.defeated.contains(it));
        let side =
            |machine: &MachineId| Some((*machine, self.world.admins_on_sound_disk(*machine)?));
        // To stop the named nodes one by one would leave no data.
        let last_disk = || {
            let kept = self.named_rival(&nodes)?;
            let is_last = (nodes.iter()).all(|it| self.world.has_sound_disk(*it) == (*it == kept));
            Some((kept, self.world.last_admins_of(kept).filter(|_| is_last)?))
        };
        let Some((kept, line)) = nodes.iter().find_map(side).or_else(last_disk) else {
            // No node can go on alone, so those whom the status names sign.
            if let Some(team) = named.filter(|it| *it != self.office.present) {
                self.hand_the_cluster_to(team);
                return Ok(());
            }
            return self.stop_the_named_rival(&nodes);
        };
        tracing::info!("the admins of machine {kept} go on without the others");
        let rival = self.named_rival(&nodes).filter(|it| *it != kept);
        self.hand_the_cluster_to(self.office.team_of(&line));
        nodes.retain(|it| *it != kept);
        nodes.iter().for_each(|it| self.stop(*it));
        self.world
            .replicas()
            .for_each(|it| self.befall(it, EMPTIED));
        self.world.forks().recoveries_lapse();
        self.certify_and_restart(kept);
        self.world.replicas().for_each(|it| self.start(it));
        self.world.forks().count("rivalries settled");
        let incident = &mut self.office.incident;
        incident.sidelined.extend(nodes);
        incident.defeated.extend(rival);
        (incident.is_hasty, self.unharmed_since) = (true, None);
        self.pass(SECOND)
    }

    fn named_rival(&self, running: &[MachineId]) -> Option<MachineId> {
        let text = &self.office.incident.last_status;
        running.iter().copied().find(|machine| {
            let node = self.world.machines[*machine].node;
            text.contains(&format!("node {node} has other admins"))
                || text.contains(&format!("the registry has other admins than node {node}"))
        })
    }

    /// The last step of "Rival admins" moves their `data/` away. This admin does so only once one has stopped the cluster again.
    pub fn start_the_sidelined(&mut self, has_ended: bool) {
        for machine in std::mem::take(&mut self.office.incident.sidelined) {
            let defeats = self.office.incident.defeated.iter();
            if has_ended && defeats.filter(|it| **it == machine).count() > 1 {
                self.world.forks().count("rivals' data moved away");
                self.befall(machine, EMPTIED);
            }
            self.start(machine);
        }
    }

    /// No one disk is fit to go on from. So the registry's side stays, and the node that the status sets against it goes.
    fn stop_the_named_rival(&mut self, running: &[MachineId]) -> Checked {
        if let Some(rival) = self.named_rival(running) {
            tracing::info!("the admins go on without machine {rival}");
            self.stop(rival);
            self.world.forks().count("rivalries settled");
            let incident = &mut self.office.incident;
            incident.sidelined.push(rival);
            (incident.is_hasty, self.unharmed_since) = (true, None);
            self.accept_a_loss(None)?;
        }
        Ok(())
    }
}

pub(super) fn is_banned(world: &World, machine: MachineId, status: &Status) -> bool {
    (status.view.policy.banned_platforms).contains(&world.machines[machine].node)
}
