//! A power cut under writes, after which the stored writes are slow or hard to get. No disk goes back, so the cluster
//! must serve again without an admin, while the trouble lasts.

use std::time::Duration;

use kedge_core::{format::Format, write::Outcome};
use rand::RngExt;

use crate::{
    clients::{Kind, PROBE_CLIENT, Served},
    oracle::require,
    progress::PATIENCE,
    violation::Checked,
    world::{
        DISK_DELAY, Ending, MachineId, World,
        network::{Cut, Narrows},
    },
};

const SECOND: Duration = Duration::from_secs(1);
const VALUE_BYTES: usize = 60_000;

#[derive(Debug, Clone, Default)]
pub(crate) struct Outage {
    /// How many large writes are under way.
    writes: usize,
    /// The time that each key node takes to open its store, in turn. The others take none.
    openings: Vec<Duration>,
    /// Whether the key nodes lose power once more while they open their stores, and for how long.
    second_cut: Option<Duration>,
    /// In Mbit/s, what the key nodes' links to each other share. It begins before the writes.
    narrows: Option<u64>,
    /// Whether the sequencer reaches no peer, from before the writes.
    cuts_off_holder: bool,
}

impl Outage {
    pub fn draw(world: &mut World) -> Self {
        let (nodes, view) = (world.in_service().count(), world.oracle.view());
        // Format 6 sends a tail whole in each term, and only from its holder.
        let hands_over = view.is_some_and(|it| it.format >= Format::V7);
        let can_spare_one = view.is_some_and(|it| it.slots.len() == nodes) && nodes >= 3;
        let slow = [0, 0, 1, nodes][world.rng.random_range(0..4)];
        Self {
            writes: [1, 8, 40][world.rng.random_range(0..3)],
            openings: Vec::from_iter((0..slow).map(|_| world.up_to(25 * SECOND))),
            second_cut: world.one_in(5).then(|| world.up_to(20 * SECOND)),
            narrows: (hands_over && world.one_in(3)).then(|| world.rng.random_range(4..20)),
            cuts_off_holder: hands_over && can_spare_one && world.one_in(3),
        }
    }

    pub fn strike(&self, world: &mut World) -> Checked {
        tracing::info!("{self:?}");
        let Some(sequencer) = world.sequencer() else {
            return Ok(());
        };
        let (holder, nodes) = (world.processes[sequencer].machine, world.nodes());
        let rest = Vec::from_iter(nodes.clone().filter(|it| *it != holder));
        let narrows = |rate| Narrows::new(nodes.clone(), rate);
        world.network.narrows = self.narrows.map(narrows);
        let ways = [(vec![holder], rest.clone()), (rest.clone(), vec![holder])];
        let (until, holds) = (Duration::MAX, false);
        let cuts = ways.map(|(from, to)| Cut {
            from,
            to,
            until,
            holds,
        });
        (world.network.cuts).extend(cuts.into_iter().filter(|_| self.cuts_off_holder));

        // Quorum checks need no disk, and anchors do.
        world.set_disk_delay(world.replicas(), 5 * SECOND);
        for index in 0..self.writes {
            let put = Kind::Write(world.put(format!("bulk/{index}"), VALUE_BYTES));
            world.begin(PROBE_CLIENT, put, Some(sequencer));
        }
        world.run_for(SECOND / 3)?;
        world.cut_power(0..world.machines.len());
        world.set_disk_delay(world.replicas(), DISK_DELAY);
        world.network.narrows = self.narrows.map(narrows);

        let usual = Vec::from_iter(world.machines.iter().map(|it| it.open_delay));
        for (machine, delay) in nodes.clone().zip(&self.openings) {
            world.machines[machine].open_delay = *delay;
        }
        world.start_the_stopped();
        if let Some(span) = self.second_cut {
            world.run_for(2 * SECOND)?;
            world.cut_power(nodes.clone());
            world.run_for(span)?;
            world.start_the_stopped();
        }
        let slowest = self.openings.iter().max().copied().unwrap_or_default();
        world.demand_a_write(slowest + PATIENCE)?;

        world.network.cuts.retain(|it| it.until != until);
        world.network.narrows = None;
        (world.machines.iter_mut().zip(usual)).for_each(|(it, delay)| it.open_delay = delay);
        Ok(())
    }
}

impl World {
    pub(crate) fn cut_power(&mut self, machines: impl IntoIterator<Item = MachineId>) {
        (machines.into_iter()).for_each(|it| self.end_all(it, Ending::PowerLoss));
    }

    pub(crate) fn set_disk_delay(
        &mut self,
        machines: impl IntoIterator<Item = MachineId>,
        delay: Duration,
    ) {
        (machines.into_iter()).for_each(|it| self.machines[it].disk_delay = delay);
    }

    /// Through any node.
    fn demand_a_write(&mut self, limit: Duration) -> Checked {
        let deadline = self.now + limit;
        loop {
            let pids = Vec::from_iter(self.in_service());
            let begin = |pid| {
                let put = Kind::Write(self.put("probe".to_owned(), 0));
                self.begin(PROBE_CLIENT, put, Some(pid))
            };
            let numbers = Vec::from_iter(pids.into_iter().map(begin));
            self.run_for(2 * SECOND)?;
            let answers = numbers
                .iter()
                .map(|&it| &self.clients.operations[it].answer);
            if (answers.flatten()).any(|it| matches!(it, Served::Written(Outcome::Done { .. }))) {
                return Ok(());
            }
            require!(
                Progress,
                self.now < deadline,
                "nothing is written within {limit:?} of a power cut"
            );
            self.excuse_the_retired();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::regressions::cluster;

    /// No client repeats a write in time, so only the stored blocks can have brought the first.
    fn keeps_the_writes(nodes: usize, outage: Outage) -> Checked {
        for seed in 0..8 {
            let mut world = cluster(nodes, seed)?;
            world.set_load(None);
            world.run_for(2 * SECOND)?;
            outage.strike(&mut world)?;
            world.demand_progress(PATIENCE)?;
            assert_eq!(world.admin.excuses, 0);
            let list = world.begin(PROBE_CLIENT, Kind::Get("bulk/0".to_owned()), None);
            world.run_for(SECOND)?;
            let answer = &world.clients.operations[list].answer;
            assert!(matches!(answer, Some(Served::Value(Some(_)))), "it is gone");
        }
        Ok(())
    }

    fn with_writes(writes: usize) -> Outage {
        Outage {
            writes,
            ..Outage::default()
        }
    }

    #[test]
    fn stores_that_all_open_slowly_are_waited_for() -> Checked {
        let openings = vec![22 * SECOND; 3];
        keeps_the_writes(
            3,
            Outage {
                openings,
                ..with_writes(1)
            },
        )
    }

    #[test]
    fn members_that_stop_again_while_they_open_their_stores_are_waited_for() -> Checked {
        let (openings, second_cut) = (vec![5 * SECOND; 3], Some(18 * SECOND));
        keeps_the_writes(
            3,
            Outage {
                openings,
                second_cut,
                ..with_writes(1)
            },
        )
    }

    #[test]
    fn a_large_tail_lands_over_narrow_links() -> Checked {
        let narrows = Some(2);
        keeps_the_writes(
            3,
            Outage {
                narrows,
                ..with_writes(40)
            },
        )
    }

    /// Each member that has got the tail could answer each that lacks it.
    #[test]
    fn many_members_do_not_fill_narrow_links_with_repeats() -> Checked {
        let (narrows, cuts_off_holder) = (Some(8), true);
        keeps_the_writes(
            9,
            Outage {
                narrows,
                cuts_off_holder,
                ..with_writes(40)
            },
        )
    }

    #[test]
    fn a_holder_that_reaches_no_peer_hands_its_writes_over() -> Checked {
        for (nodes, writes) in [(3, 1), (5, 40)] {
            let cuts_off_holder = true;
            keeps_the_writes(
                nodes,
                Outage {
                    cuts_off_holder,
                    ..with_writes(writes)
                },
            )?;
        }
        Ok(())
    }
}
