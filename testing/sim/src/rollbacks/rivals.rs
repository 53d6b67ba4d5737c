//! What admins try who have left office, or whose `admin set` was given up. They have kept their keys and profiles.

use std::time::Duration;

use kedge_registry::admin::{Action, Recover, Revocation};
use rand::{
    RngExt,
    seq::{IndexedRandom, IteratorRandom},
};

use super::{
    chores::new_app,
    office::{FIRST_CALL, Incident, TeamId},
    stage::{SECOND, Stage},
};
use crate::violation::Checked;

/// Enough to do without silent nodes, and then to agree to a loss.
const USURP_FOR: Duration = Duration::from_secs(25);

impl Stage {
    pub fn trespass(&mut self) -> Checked {
        let others = (0..self.office.teams.len()).filter(|it| *it != self.office.present);
        let Some(team) = others.choose(&mut self.world.rng) else {
            return Ok(());
        };
        match self.world.rng.random_range(0..4) {
            0 => self.usurp(team),
            1 => self.smuggle_a_node(team),
            _ => self.give_an_order_as(team),
        }
    }

    pub fn give_an_order_as(&mut self, team: TeamId) -> Checked {
        let (office, world) = (&self.office, &mut self.world);
        let revoked = office.revoked.choose(&mut world.rng).cloned();
        let (action, effect) = match (world.rng.random_range(0..4), revoked) {
            (0 | 1, Some((revocation, effect))) => (Action::Restore(revocation), Some(effect)),
            // To bury a witness. A recovery may keep this, since a revocation can be undone.
            (2, _) => {
                let machine = world.rng.random_range(world.nodes());
                let node = world.machines[machine].node;
                self.unharmed_since = None;
                (Action::Revoke(Revocation::Node(node)), None)
            }
            _ => {
                let (action, effect) = new_app(office.calls - FIRST_CALL);
                (action, Some(effect))
            }
        };
        // It may be carried out although no answer says so.
        if let Some(effect) = effect {
            world
                .forks()
                .other_admins_try(effect, office.teams[team].line());
        }
        if self.order(team, action)? {
            self.world.forks().count("other admins' orders done");
        }
        Ok(())
    }

    /// They accept any loss, whether or not the cluster serves.
    pub fn usurp(&mut self, team: TeamId) -> Checked {
        self.world.forks().count("other admins' recoveries tried");
        let Some(status) = self.status(team)? else {
            return Ok(());
        };
        let running = self
            .world
            .running_nodes()
            .map(|pid| self.world.processes[pid].machine);
        let nodes = Vec::from_iter(running.map(|it| self.world.machines[it].node));
        let terms = Recover {
            accept_loss: true,
            accept_empty: true,
            keep: nodes
                .choose(&mut self.world.rng)
                .copied()
                .filter(|_| self.world.one_in(2)),
            ..Recover::default()
        };
        let before = std::mem::replace(&mut self.office.incident, Incident::new(true));
        self.recover(team, terms, &status);
        let deadline = self.world.now + USURP_FOR;
        while self.office.incident.order.is_some() && self.world.now < deadline {
            self.pursue_recovery()?;
            self.pass(SECOND / 2)?;
        }
        (self.office.incident, self.unharmed_since) = (
            Incident {
                order: None,
                ..before
            },
            None,
        );
        Ok(())
    }

    /// They certify a new key node, and start it.
    pub fn smuggle_a_node(&mut self, team: TeamId) -> Checked {
        let theirs = self.office.teams[team].admins.clone();
        // No process starts with such papers.
        if (self.world.keys.trust.admins_after(&theirs.successions)).is_err() {
            return Ok(());
        }
        let present = std::mem::replace(&mut self.world.keys.admins, theirs);
        self.add_nodes(1);
        self.world.keys.admins = present;
        self.world
            .forks()
            .count("nodes that other admins certified");
        self.pass(SECOND)
    }
}
