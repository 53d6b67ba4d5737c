//! Losses in sequence. Slots go off duty and return, and at some step the hostile ones take part on both sides of a cut.

use rand::{
    RngExt,
    seq::{IndexedRandom, IteratorRandom},
};

use super::{
    ms,
    seeds::run_seeds,
    world::{Image, World},
};
use crate::{Authorisation, duty::Duty};

#[test]
fn three_slots() {
    run_seeds(3, 0..50, |world| Sequence::new(world).play());
}

#[test]
fn five_slots() {
    run_seeds(5, 0..60, |world| Sequence::new(world).play());
}

struct Sequence {
    world: World,
    hostile: Vec<usize>,
    /// Each slot's disk, whenever it came to say something else of the duty.
    past: Vec<Vec<(Duty, Image)>>,
}

impl Sequence {
    fn new(mut world: World) -> Self {
        let slots = world.slots;
        world.settle();
        let hostile = (0..slots.into()).sample(&mut world.rng, usize::from(slots / 2));
        let past = vec![Vec::new(); slots.into()];
        Self {
            world,
            hostile,
            past,
        }
    }

    fn play(mut self) {
        for _ in 0..3 {
            for _ in 0..self.world.rng.random_range(1..4) {
                self.lose_a_minority();
            }
            self.split();
            self.heal();
        }
    }

    fn slots(&self) -> std::ops::Range<usize> {
        0..self.world.slots.into()
    }

    /// Those that were lost before return at that moment, or some time earlier.
    fn lose_a_minority(&mut self) {
        self.revive();
        self.work_until_some_step();
        let (slots, world) = (self.slots(), &mut self.world);
        let count = world.rng.random_range(1..=slots.len() / 2);
        // Mostly honest ones, so that the hostile are as many as possible of the rest.
        let spares_hostile = world.rng.random_bool(0.8);
        let candidates = slots.filter(|it| !spares_hostile || !self.hostile.contains(it));
        for host in candidates.sample(&mut world.rng, count) {
            world.crash(host);
        }
        match world.rng.random_bool(0.7) {
            true => self.work_until(ms(3000), |_| false),
            false => self.work_until_some_step(),
        }
    }

    /// Each hostile slot gets a process on both sides, and each honest one goes to either.
    fn split(&mut self) {
        self.revive();
        self.work_until_some_step();
        let (slots, world) = (self.slots(), &mut self.world);
        let honest = slots.clone().filter(|it| !self.hostile.contains(it));
        let count = world.rng.random_range(1..=slots.len() / 2);
        let mut side = honest.sample(&mut world.rng, count);
        for &host in &self.hostile {
            let past = self.past[host].iter().rev().take(4).map(|it| &it.1);
            let disks = Vec::from_iter(past.chain([&world.hosts[host].disk]));
            let disk = (*disks.choose(&mut world.rng).unwrap()).clone();
            side.push(world.add_host(host as u8, disk));
        }
        world.isolate(&side);
        for host in slots
            .filter(|_| world.rng.random_bool(0.15))
            .collect::<Vec<_>>()
        {
            world.restart(host);
        }
        self.work_until(ms(3500), |_| false);
    }

    /// One process of each hostile slot stays. Sometimes none does, until the admins have called it dead.
    fn heal(&mut self) {
        let (slots, world) = (self.slots(), &mut self.world);
        world.weather.cuts.clear();
        for host in world.hosts.split_off(slots.len()) {
            if world.rng.random() {
                world.restart_from(host.slot.into(), host.disk);
            }
        }
        if world.rng.random_bool(0.3) {
            self.hostile.iter().for_each(|&host| world.kill(host));
            world.run(ms(1000));
            let dead = Vec::from_iter(self.hostile.iter().map(|&it| it as u8));
            let leave = Authorisation {
                dead,
                ..Authorisation::default()
            };
            let host = world.live()[0];
            world.replica(host).authorise(leave).unwrap();
            self.work_until_some_step();
            self.revive();
        }
        self.world.settle();
    }

    fn revive(&mut self) {
        let live = self.world.live();
        (self.slots().filter(|it| !live.contains(it))).for_each(|host| self.world.restart(host));
    }

    /// Not at all, or for a while, or until just after one of the next changes of a disk's duty.
    fn work_until_some_step(&mut self) {
        let changes = |it: &Self| it.past.iter().map(Vec::len).sum::<usize>();
        let (before, rng) = (changes(self), &mut self.world.rng);
        let more = match rng.random_range(0..4) {
            0 => 0,
            1 => 100,
            _ => rng.random_range(1..2 * self.past.len()),
        };
        self.work_until(ms(2500), |it| changes(it) >= before + more);
    }

    fn work_until(&mut self, limit: std::time::Duration, is_done: impl Fn(&Self) -> bool) {
        let end = self.world.now + limit;
        while self.world.now < end && !is_done(self) {
            let world = &mut self.world;
            for host in world.live() {
                if world.rng.random_bool(0.1) {
                    world.confirm(host);
                }
                let count = usize::from(world.rng.random_bool(0.3));
                world.propose(host, count, 0);
            }
            let wait = world.random_wait(ms(40));
            world.run(wait);
            for (past, host) in self.past.iter_mut().zip(&world.hosts) {
                let duty = host.duty();
                if past.last().is_none_or(|it| it.0 != duty) {
                    past.push((duty, host.disk.clone()));
                }
            }
        }
    }
}
