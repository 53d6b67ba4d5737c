//! What befalls the witnesses, and what the admins do about them.

use kedge_core::witnesses::COUNT;
use kedge_registry::admin::{Action, LOST_WITNESSES, Status};
use rand::{RngExt, seq::IndexedRandom};

use super::{
    hosts::Lot,
    office::Team,
    stage::{SECOND, Stage},
};
use crate::{
    oracle::{forks::Line, require},
    violation::Checked,
    world::DISK_DELAY,
};

impl Stage {
    /// Unless the cluster has some.
    pub fn renew_witnesses(&mut self) -> Checked {
        let status = self.status(self.office.present)?;
        match status.is_some_and(|it| it.view.policy.custody.witnesses.is_empty()) {
            true => self.name_witnesses(),
            false => Ok(()),
        }
    }

    /// The usual lots seldom move every disk, and only the witnesses notice that.
    pub fn take_everything_back(&mut self, lots: &mut [Lot]) {
        if self.world.one_in(4) {
            let back_to = Some(self.any_snapshot());
            lots.iter_mut().for_each(|it| it.back_to = back_to);
        }
    }

    /// In a cluster that serves everywhere, and has none. They cover no older disk, so none goes back to before.
    pub fn name_witnesses(&mut self) -> Checked {
        let new = Vec::from_iter((0..COUNT).map(|region| self.world.add_witness(region)));
        if self.set_witnesses(&new)? {
            self.pass(2 * SECOND)?;
            self.world.forks().witnesses_are_named();
            self.world.forks().count("witnesses named");
            self.snapshots.clear();
            self.take_snapshot();
        }
        Ok(())
    }

    pub fn set_witnesses(&mut self, hosts: &[usize]) -> Checked<bool> {
        let names = hosts
            .iter()
            .map(|it| self.world.witnesses[*it].name.clone());
        self.order(self.office.present, Action::SetWitnesses(names.collect()))
    }

    /// Those that the status names.
    pub fn witnesses_of(&self, status: &Status) -> Vec<usize> {
        let members = &status.view.policy.custody.witnesses.members;
        let hosts = &self.world.witnesses;
        (0..hosts.len())
            .filter(|it| members.contains(&hosts[*it].name))
            .collect()
    }

    /// The admins replace those that are destroyed, and often a sound one. Now and then they remove all.
    pub fn tend_witnesses(&mut self) -> Checked {
        let Some(status) = self.status(self.office.present)? else {
            return Ok(());
        };
        let mut hosts = self.witnesses_of(&status);
        if hosts.is_empty() || self.world.one_in(12) {
            return self.set_witnesses(&[]).map(drop);
        }
        let mut replaced = Vec::new();
        for (region, host) in hosts.iter_mut().enumerate() {
            if self.world.witnesses[*host].is_destroyed || self.world.one_in(3) {
                replaced.push(std::mem::replace(host, self.world.add_witness(region)));
            }
        }
        if !replaced.is_empty() && self.set_witnesses(&hosts)? {
            self.world.forks().count("witnesses replaced");
            for host in replaced {
                if self.world.one_in(3) {
                    self.world.destroy_witness(host);
                }
            }
        }
        Ok(())
    }

    pub fn harm_witnesses(&mut self) {
        let world = &mut self.world;
        let cut = (world.one_in(3)).then(|| world.rng.random_range(0..world.layout.replicas));
        for index in 0..world.witnesses.len() {
            match world.rng.random_range(0..36) {
                0 => world.destroy_witness(index),
                1..6 => world.stop_witness(index),
                6..16 => {
                    world.stop_witness(index);
                    world.start_witness(index);
                }
                _ => world.start_witness(index),
            }
            let host = &mut world.witnesses[index];
            host.disk_delay = *[1, 1, 1, 50]
                .map(|it| it * DISK_DELAY)
                .choose(&mut world.rng)
                .expect("there are some");
            host.cut_from = cut.into_iter().collect();
            host.loss = [0, 0, 0, 20][world.rng.random_range(0..4)];
        }
    }

    pub fn mend_witnesses(&mut self) {
        for index in 0..self.world.witnesses.len() {
            self.world.start_witness(index);
            let host = &mut self.world.witnesses[index];
            (host.disk_delay, host.loss) = (DISK_DELAY, 0);
            host.cut_from.clear();
        }
    }

    /// The admins do so only if two that the status names are destroyed, and then destroy all.
    pub fn give_up_lost_witnesses(&mut self, status: &Status, text: &str) -> Checked {
        let hosts = &self.world.witnesses;
        let is_left = |id: &_| hosts.iter().any(|it| it.name.id == *id && !it.is_destroyed);
        let are_lost = !status.view.policy.custody.witnesses.are_most(is_left);
        if !are_lost || !text.contains(LOST_WITNESSES) {
            return Ok(());
        }
        let team = self.office.team_of(&Line::in_office(&status.view));
        if self.order(team, Action::AbandonWitnesses)? {
            (0..self.world.witnesses.len()).for_each(|it| self.world.destroy_witness(it));
            self.world.forks().count("witnesses given up");
        }
        Ok(())
    }

    pub fn yield_to_the_witnessed_admins(&mut self, text: &str) {
        let is_named =
            |it: &Team| text.contains(&format!("such as key {:.8}", it.admins.keys[0].public()));
        let named = self.office.teams.iter().position(is_named);
        if let Some(team) = named.filter(|it| *it != self.office.present) {
            self.hand_the_cluster_to(team);
        }
    }

    /// With witnesses, no member that is off holds anything up.
    pub fn calls_no_roll(&mut self, status: &Status) -> Checked {
        require!(
            Progress,
            !self.world.forks().has_witnesses()
                || !status.view.policy.custody.witnesses.are_in_force()
                || status.roll_call().is_none(),
            "a cluster with witnesses calls the roll"
        );
        Ok(())
    }
}
