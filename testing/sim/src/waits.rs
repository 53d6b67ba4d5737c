//! How long requests take from each region, in simulated time.

mod floods;
mod grey;
mod leaderless;

use std::time::Duration;

use rand::seq::IndexedRandom;

use crate::{
    clients::{Kind, Load, REGIONS_LIBRARIES},
    cuts::settled,
    scale::{self, Ramp},
    violation::Checked,
    world::{World, network::one_way},
};

const STEP: Duration = Duration::from_micros(250);

impl World {
    /// The sorted waits of each region's client, at the nodes of its own region that do not send it elsewhere.
    fn time_requests(&mut self, kind: impl Fn(&Self) -> Kind) -> Checked<[Vec<Duration>; 3]> {
        self.time_requests_of(REGIONS_LIBRARIES.map(Some), 4000, kind)
    }

    fn time_requests_of(
        &mut self,
        clients: [Option<usize>; 3],
        steps: usize,
        kind: impl Fn(&Self) -> Kind,
    ) -> Checked<[Vec<Duration>; 3]> {
        let (mut open, mut waits) = (Vec::new(), [const { Vec::new() }; 3]);
        for step in 0..steps + 2000 {
            if let Some(client) = clients[step % 3].filter(|_| step % 13 == 0 && step < steps) {
                let region = step % 3;
                let near = self.sides(region).0.into_iter();
                let mut nodes = Vec::from_iter(near.map(|it| self.machines[it].running[0]));
                nodes.retain(|&it| {
                    self.processes[it]
                        .gate()
                        .is_some_and(|gate| !gate.is_starved())
                });
                let node = *nodes.choose(&mut self.rng).expect("it has nodes");
                open.push((region, self.begin(client, kind(self), Some(node))));
            }
            self.run_for(STEP)?;
            let operations = &self.clients.operations;
            for (region, number) in open.extract_if(.., |it| operations[it.1].answer.is_some()) {
                waits[region].push(self.now - operations[number].started_at);
            }
        }
        assert!(open.is_empty(), "{open:?} are unanswered");
        waits.iter_mut().for_each(|it| it.sort_unstable());
        Ok(waits)
    }
}

fn takes_one_round_trip(nodes: usize, writes_a_second: u32) -> Checked {
    let mut world = settled(nodes, 0)?;
    assert_eq!(world.home(), 0);
    world.set_load(Some(Load::Puts(Duration::from_secs(1) / writes_a_second)));
    world.run_for(Duration::from_secs(1))?;
    let writes = world.time_requests(|it| {
        Kind::Write(it.put(format!("timed/{}", it.clients.operations.len()), 1024))
    })?;
    let reads = world.time_requests(|_| Kind::Get("timed/0".into()))?;
    let kinds = [("write", writes), ("read", reads)];
    let are_quick =
        kinds.map(|(kind, it)| are_one_round_trip(&format!("{nodes} nodes, a {kind}"), &it));
    assert_eq!(are_quick, [true; 2]);
    Ok(())
}

fn are_one_round_trip(what: &str, waits: &[Vec<Duration>; 3]) -> bool {
    let mut is_quick = true;
    for (region, waits) in waits.iter().enumerate() {
        let floor = 2 * one_way(0, region.max(1));
        let (median, worst) = (waits[waits.len() / 2], waits[waits.len() - 1]);
        println!(
            "{what} from region {region}: median {median:?}, worst {worst:?}, floor {floor:?}"
        );
        is_quick &= median < floor.mul_f64(1.15) && worst < floor.mul_f64(1.375);
    }
    is_quick
}

#[test]
fn each_region_of_60_nodes_writes_and_reads_in_one_round_trip() -> Checked {
    takes_one_round_trip(60, 1000)
}

/// A list names the version of the whole state, so it waits as a read of a secret that is in every block would.
#[test]
fn a_read_of_what_is_being_written_takes_one_round_trip_too() -> Checked {
    let mut world = settled(9, 0)?;
    world.set_load(Some(Load::Puts(Duration::from_millis(1))));
    world.run_for(Duration::from_secs(1))?;
    let lists = world.time_requests(|_| Kind::List("timed/"))?;
    assert!(are_one_round_trip("a list", &lists));
    Ok(())
}

#[test]
fn ten_thousand_writes_a_second_take_one_round_trip_too() -> Checked {
    takes_one_round_trip(9, 10_000)
}

/// Each machine sends 125 MB a second at most, so four copies of each block would allow about 25,000 writes.
#[test]
fn a_heavy_load_is_shared_among_the_relays() -> Checked {
    let mut world = settled(15, 0)?;
    world.set_load(Some(Load::Puts(Duration::from_secs(1) / 32_000)));
    world.run_for(Duration::from_millis(1200))?;
    let sent =
        |world: &World| Vec::from_iter(world.in_service().map(|it| world.processes[it].sent.bytes));
    let (before, version, questions) = (
        sent(&world),
        world.oracle.history.floor,
        world.oracle.questions,
    );
    world.run_for(Duration::from_millis(600))?;
    let writes = world.oracle.history.floor - version;
    let most = sent(&world)
        .iter()
        .zip(before)
        .map(|(it, old)| it - old)
        .max()
        .unwrap_or(0);
    println!(
        "{writes} writes, for each of which the busiest node sent {} bytes",
        most / writes
    );
    assert!(writes > 18_000 && most / writes < 3300);
    assert_eq!(world.oracle.questions, questions, "blocks were fetched");
    Ok(())
}

/// The stripes' connections start cold when the load becomes heavy, and the usual tree's when it is light again.
#[test]
fn a_heavy_load_takes_one_more_round_trip_from_every_region_and_no_change_stalls_it() -> Checked {
    let ramp = Ramp {
        nodes: 9,
        // 4, 12 and 27 MB of blocks a second.
        rates: vec![900, 2900, 6400, 6400, 2900, 2900],
        value_bytes: 4096,
        seconds: 1,
        seed: 0,
    };
    let mut seconds = Vec::new();
    scale::ramp(&ramp, |second| seconds.push(second))?;
    seconds.iter().for_each(|it| println!("{it}"));
    for (second, trips) in seconds[2..].iter().zip([1, 1, 1, 0]) {
        assert!(second.late == 0 && second.written() as u32 > second.offered * 85 / 100);
        for (region, waits) in second.writes.iter().enumerate() {
            // Under a heavy load, forwards also gather for 5 ms on average.
            let heavy = 2 * one_way(0, 1) + Duration::from_millis(5);
            let floor = 2 * one_way(0, region.max(1)) + trips * heavy;
            let (median, p99) = (waits[waits.len() / 2], waits[waits.len() * 99 / 100]);
            assert!(median < floor.mul_f64(1.15) && p99 < floor.mul_f64(1.5));
        }
    }
    Ok(())
}
