//! The orders that the admins give between disasters.

use kedge_core::{
    crypto::{SecretKey, SigningKey},
    ids::AppName,
    policy::Quota,
    trust::Succession,
};
use kedge_registry::admin::{Action, Revocation};
use rand::{RngExt, seq::IteratorRandom};

use super::{
    office::{FIRST_CALL, Team},
    stage::{FOUNDERS, SECOND, Stage},
};
use crate::{
    clients::app,
    oracle::{
        MAX_NODES,
        forks::{Effect, Line},
    },
    violation::Checked,
    world::keys::{Admins, measurement},
};

impl Stage {
    /// Any one of the present admins' routine jobs.
    pub fn chore(&mut self) -> Checked {
        let number = self.office.calls - FIRST_CALL;
        match self.world.rng.random_range(0..12) {
            0 | 1 => self.order(self.office.present, Action::Rotate).map(drop),
            2 | 3 => self.revoke_a_client(),
            4 => self.revoke_a_release(),
            5 => self.revoke_a_node(),
            6 | 7 => self.replace_admins(),
            8 => {
                let (action, effect) = new_app(number);
                self.settle(action, effect).map(drop)
            }
            9 | 10 => {
                let count = self.world.rng.random_range(1..=3);
                self.grow(count)
            }
            _ => Ok(()),
        }
    }

    pub fn revoke_a_client(&mut self) -> Checked {
        let instance = format!("thief-{}", self.office.calls - FIRST_CALL);
        let revocation = Revocation::Instance(app(0), instance.clone());
        self.revoke(revocation, Effect::RevokedInstance(instance))
    }

    /// The standing excuse, under which second histories grow unasked. No disk goes back to before it.
    pub fn excuse_the_absent(&mut self) -> Checked {
        let now = self.world.now;
        (self.world.forks()).order_is_signed(&Action::ExcuseAbsent(true), now);
        self.world.excuse_the_absent()?;
        self.snapshots.clear();
        self.take_snapshot();
        Ok(())
    }

    /// As after an accepted loss, so that the rest are a majority again.
    pub fn remove_silent_nodes(&mut self) -> Checked {
        let Some(status) = self.status(self.office.present)? else {
            return Ok(());
        };
        let hosts = self
            .world
            .machines
            .iter()
            .filter(|it| it.running.is_empty());
        let mut silent = Vec::from_iter(hosts.map(|it| it.node));
        silent.retain(|it| status.view.seat_of_node(it).is_some());
        self.unharmed_since = None;
        if !silent.is_empty() && self.order(self.office.present, Action::Remove(silent))? {
            self.world.forks().count("removals of silent nodes");
        }
        Ok(())
    }

    fn settle(&mut self, action: Action, effect: Effect) -> Checked<bool> {
        let is_done = self.order(self.office.present, action)?;
        if is_done {
            let by = self.office.teams[self.office.present].line();
            self.world.order_is_done(effect, by);
            self.world.forks().count("orders done");
        }
        Ok(is_done)
    }

    fn revoke(&mut self, revocation: Revocation, effect: Effect) -> Checked {
        if self.settle(Action::Revoke(revocation.clone()), effect.clone())? {
            self.office.revoked.push((revocation, effect));
        }
        Ok(())
    }

    pub fn revoke_a_node(&mut self) -> Checked {
        let world = &mut self.world;
        let outcasts = world.forks().outcasts.clone();
        let later = (world.nodes().skip(FOUNDERS)).filter(|it| !outcasts.contains(it));
        let Some(machine) = later.choose(&mut world.rng) else {
            return Ok(());
        };
        world.forks().outcasts.insert(machine);
        self.unharmed_since = None;
        let node = world.machines[machine].node;
        self.revoke(Revocation::Node(node), Effect::RevokedNode(node))
    }

    /// The nodes restart with the next one, which also gives their disks new keys.
    pub fn revoke_a_release(&mut self) -> Checked {
        let release = measurement(self.world.release);
        self.world.release += 1;
        self.revoke(
            Revocation::Release(release),
            Effect::RevokedRelease(release),
        )?;
        for machine in self.world.nodes() {
            if !self.world.machines[machine].running.is_empty() {
                self.stop(machine);
                self.start(machine);
            }
        }
        self.pass(SECOND)
    }

    pub fn grow(&mut self, count: usize) -> Checked {
        self.add_nodes(count);
        self.pass(SECOND)
    }

    pub fn add_nodes(&mut self, count: usize) {
        let room = MAX_NODES - 2 - self.world.nodes().len();
        for _ in 0..count.min(room) {
            let machine = self.world.add_node();
            self.start(machine);
            self.world.forks().count("nodes added");
        }
    }

    /// If the registry never takes the order, the heirs still try what they can with their set.
    pub fn replace_admins(&mut self) -> Checked {
        let (team, by) = (
            self.office.present,
            self.office.teams[self.office.present].line(),
        );
        // An empty registry does not know its format, which a set depends on.
        let status = self.status(team)?.filter(|it| it.view.secret.is_anchored());
        let Some(status) = status.filter(|it| it.confirmed && Line::in_office(&it.view) == by)
        else {
            return Ok(());
        };
        let (old, world) = (&mut self.office.teams[team], &mut self.world);
        let [first, second, absent] =
            [(); 3].map(|()| SigningKey::from_seed(&SecretKey::random(&mut world.rng)));
        let keys = vec![first.public(), second.public(), absent.public()];
        let admins = status.view.next_admins(keys, 2);
        let (set, signed) = (
            admins.hash(),
            old.admins.endorse(admins.clone(), &world.keys.cluster),
        );
        let succession = Succession {
            admins,
            signatures: signed.signatures,
        };
        let heirs = Admins {
            keys: [first, second],
            successions: [&old.admins.successions, std::slice::from_ref(&succession)].concat(),
        };
        world.forks().admins_are_named(set, &status.view);
        // They are in office, and hand over all that they have ordered.
        world.forks().forgive_trespasses(|it| *it == by);
        self.office.teams.push(Team::new(heirs));
        let heirs = self.office.teams.len() - 1;
        if self.order(team, Action::ReplaceAdmins(succession))? {
            self.hand_the_cluster_to(heirs);
            let line = self.office.teams[heirs].admins.successions.clone();
            (self.office.teams[team].logbook).note_line(&line, status.view.founding());
            self.world.order_is_done(Effect::Admins(set), by);
            self.world.forks().count("admins replaced");
        } else {
            self.world.forks().count("admin sets that had no answer");
        }
        Ok(())
    }

    /// Admins who have been in office can copy their line from any server's folder.
    pub fn hand_out_receipts(&mut self) {
        let (keys, forks) = (&self.world.keys, self.world.known_forks());
        for team in &mut self.office.teams {
            if forks.has_taken_office(&team.line()) {
                team.take_its_receipt(keys);
            }
        }
    }
}

pub(super) fn new_app(number: u64) -> (Action, Effect) {
    let name: AppName = format!("app-{number}").parse().expect("the name is valid");
    let action = Action::CreateApps(vec![(name.clone(), Quota::default())]);
    (action, Effect::App(name))
}
