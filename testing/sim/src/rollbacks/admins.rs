//! The orders that the admins give between disasters, and those that former admins try.

use std::time::Duration;

use kedge_core::{
    crypto::{SecretKey, SigningKey},
    format::Format,
    ids::{AppName, Nonce},
    policy::Quota,
    trust::{AdminSet, Succession},
    wire,
};
use kedge_registry::admin::{Action, Answer, Call, Order, Request, Revocation, Session, Status};
use rand::{
    RngExt,
    seq::{IndexedRandom, IteratorRandom},
};

use super::{
    office::{FIRST_CALL, generation},
    stage::{FOUNDERS, SECOND, Stage},
};
use crate::{
    clients::app,
    oracle::{MAX_NODES, forks::Effect},
    violation::Checked,
    world::{
        Event, Input,
        keys::{Admins, measurement},
    },
};

/// A replica answers every call within a second.
const CALL_ENDS_AFTER: Duration = Duration::from_millis(1200);

impl Stage {
    pub fn call(&mut self, admins: &Admins, slot: usize, call: Call) -> Checked<Option<Answer>> {
        self.office.calls += 1;
        let (world, id) = (&mut self.world, self.office.calls);
        let (link, successions) = (world.admin.link, admins.successions.clone());
        let session = Session::new(&admins.keys[0], &world.keys.cluster, link, successions);
        if let Some(pid) = world.replica_at(slot, 0) {
            let input = Input::FromAdmin(wire::encode(&Request { id, session, call }));
            world.after(Duration::from_millis(5), Event::Input(pid, input));
        }
        let deadline = world.now + CALL_ENDS_AFTER;
        while self.world.now < deadline && !self.world.admin.answers.contains_key(&id) {
            self.pass(Duration::from_millis(40))?;
        }
        Ok(self.world.admin.answers.remove(&id))
    }

    /// From any replica that runs.
    pub fn status(&mut self, admins: &Admins) -> Checked<Option<Status>> {
        let running = self.world.running_replicas();
        let pid = running.choose(&mut self.world.rng);
        let slot = pid.map_or(0, |pid| self.world.processes[*pid].machine);
        Ok(match self.call(admins, slot, Call::Status)? {
            Some(Answer::Status(status)) => Some(*status),
            _ => None,
        })
    }

    /// Returns whether the registry said "Done" within a few seconds.
    pub fn order(&mut self, admins: &Admins, action: Action) -> Checked<bool> {
        let Some(status) = self.status(admins)?.filter(|it| it.confirmed) else {
            return Ok(false);
        };
        tracing::info!("admins {} order: {action}", generation(admins));
        let mut order = Order::new(action, &status, Nonce::random(&mut self.world.rng));
        if order.action.needs_basis() {
            let call = Call::Foresee(Box::new(order.action.clone()));
            if let Some(Answer::Foreseen(it)) = self.call(admins, status.replica.into(), call)? {
                order.basis = Some(it.basis);
            }
        }
        let order = Box::new(admins.endorse(order, &self.world.keys.cluster));
        for _ in 0..4 {
            let answer = self.call(admins, status.replica.into(), Call::Order(order.clone()))?;
            tracing::info!("the registry answers {answer:?}");
            if let Some(answer @ (Answer::Done { .. } | Answer::Refused(_))) = answer {
                return Ok(matches!(answer, Answer::Done { .. }));
            }
        }
        Ok(false)
    }

    /// Any one of the true admins' routine jobs.
    pub fn chore(&mut self) -> Checked {
        let (admins, number) = (self.office.true_admins(), self.office.calls - FIRST_CALL);
        match self.world.rng.random_range(0..12) {
            0 | 1 => self.order(&admins, Action::Rotate).map(drop),
            2 | 3 => {
                let instance = format!("thief-{number}");
                let revocation = Revocation::Instance(app(0), instance.clone());
                self.revoke(revocation, Effect::RevokedInstance(instance))
            }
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

    /// Former admins have kept their keys, and try them on a registry that may have gone back.
    pub fn trespass(&mut self) -> Checked {
        let (office, world) = (&self.office, &mut self.world);
        let former = office.admins[..office.admins.len() - 1].choose(&mut world.rng);
        let Some(former) = former.cloned() else {
            return Ok(());
        };
        let revoked = office.revoked.choose(&mut world.rng).cloned();
        let (action, effect) = match (world.rng.random_range(0..4), revoked) {
            (0 | 1, Some((revocation, effect))) => (Action::Restore(revocation), Some(effect)),
            // To bury a witness. A recovery may keep this, since a revocation can be undone.
            (2, _) => {
                let machine = world.rng.random_range(world.nodes());
                let node = world.machines[machine].node;
                (Action::Revoke(Revocation::Node(node)), None)
            }
            _ => {
                let (action, effect) = new_app(office.calls - FIRST_CALL);
                (action, Some(effect))
            }
        };
        // It may be carried out although no answer says so.
        if let Some(effect) = effect {
            (self.world.forks()).former_admins_try(effect, generation(&former));
        }
        if self.order(&former, action)? {
            self.world.forks().count("former admins' orders done");
        }
        Ok(())
    }

    fn settle(&mut self, action: Action, effect: Effect) -> Checked<bool> {
        let is_done = self.order(&self.office.true_admins(), action)?;
        if is_done {
            let now = self.world.now;
            let by = generation(&self.office.true_admins());
            self.world.forks().order_is_done(effect, by, now);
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

    fn revoke_a_node(&mut self) -> Checked {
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
        let room = MAX_NODES - 2 - self.world.nodes().len();
        for _ in 0..count.min(room) {
            let machine = self.world.add_node();
            self.start(machine);
            self.world.forks().count("nodes added");
        }
        self.pass(SECOND)
    }

    pub fn replace_admins(&mut self) -> Checked {
        let (old, world) = (self.office.true_admins(), &mut self.world);
        let [first, second, absent] =
            [(); 3].map(|()| SigningKey::from_seed(&SecretKey::random(&mut world.rng)));
        let before = old.successions.last();
        let before = before.map_or(&world.keys.trust.admins, |it| &it.admins);
        let admins = AdminSet {
            generation: before.next_generation(Format::NEWEST),
            keys: vec![first.public(), second.public(), absent.public()],
            threshold: 2,
        };
        let signatures = old.endorse(admins.clone(), &world.keys.cluster).signatures;
        let new = Admins {
            keys: [first, second],
            successions: [
                old.successions.clone(),
                vec![Succession { admins, signatures }],
            ]
            .concat(),
        };
        // Only a registry that takes the old admins' orders now can be handed over.
        let status = self.status(&old)?.filter(|it| it.confirmed);
        if status.is_none_or(|it| it.view.policy.admins.generation != generation(&old)) {
            return Ok(());
        }
        self.office.admins.push(new.clone());
        self.world.keys.admins = new;
        self.hand_over(self.office.admins.len() - 2)
    }

    /// These admins give the order that makes the next ones.
    pub fn hand_over(&mut self, from: usize) -> Checked {
        let [old, new] = [from, from + 1].map(|it| self.office.admins[it].clone());
        self.world.forks().former_admins_are_back(generation(&old));
        let succession = new.successions[from].clone();
        if self.order(&old, Action::ReplaceAdmins(succession))? {
            let now = self.world.now;
            (self.world.forks()).order_is_done(
                Effect::Admins(generation(&new)),
                generation(&old),
                now,
            );
            self.world.forks().count("admins replaced");
        }
        Ok(())
    }
}

fn new_app(number: u64) -> (Action, Effect) {
    let name: AppName = format!("app-{number}").parse().expect("the name is valid");
    let action = Action::CreateApps(vec![(name.clone(), Quota::default())]);
    (action, Effect::App(name))
}
