//! Drives the witnesses. They are outside the cluster, so no disaster moves their disks.

use std::{collections::BTreeSet, time::Duration};

use kedge_core::{ids::IncarnationId, wire, witnesses};
use kedge_witness::{Record, Request, Witness};
use rand::RngExt;

use super::{
    DISK_DELAY, World,
    event::{Event, Input, WitnessInput},
    ids::Pid,
    network::one_way,
    replica::decode,
};

pub(crate) struct WitnessHost {
    pub name: witnesses::Witness,
    pub region: usize,
    /// The longest that a write takes.
    pub disk_delay: Duration,
    /// The percentage of its messages that are lost, and of those that are late.
    pub loss: u32,
    /// The replicas' machines that have no way to it.
    pub cut_from: BTreeSet<usize>,
    /// Its disk is gone, and with it its id.
    pub is_destroyed: bool,
    disk: Record,
    process: Option<Running>,
    boots: u64,
}

struct Running {
    witness: Witness,
    storing: Option<Record>,
    replicas: BTreeSet<Pid>,
}

impl WitnessHost {
    pub fn is_running(&self) -> bool {
        self.process.is_some()
    }
}

impl World {
    /// Starts it, and returns its place in `witnesses`.
    pub fn add_witness(&mut self, region: usize) -> usize {
        let index = self.witnesses.len();
        let (id, address) = (
            IncarnationId(self.rng.random()),
            format!("witness-{index}:1"),
        );
        self.witnesses.push(WitnessHost {
            name: witnesses::Witness { id, address },
            region: region % self.layout.regions,
            disk_delay: DISK_DELAY,
            loss: 0,
            cut_from: BTreeSet::new(),
            is_destroyed: false,
            disk: Record::default(),
            process: None,
            boots: 0,
        });
        self.start_witness(index);
        index
    }

    pub fn start_witness(&mut self, index: usize) {
        let host = &mut self.witnesses[index];
        if !host.is_destroyed && !host.is_running() {
            tracing::info!("witness {index} starts");
            host.boots += 1;
            host.process = Some(Running {
                witness: Witness::new(host.disk.clone()),
                storing: None,
                replicas: BTreeSet::new(),
            });
        }
    }

    /// The write under way is lost or done.
    pub fn stop_witness(&mut self, index: usize) {
        tracing::info!("witness {index} stops");
        let (host, is_done) = (&mut self.witnesses[index], self.rng.random());
        if let Some(record) = host
            .process
            .take()
            .and_then(|it| it.storing)
            .filter(|_| is_done)
        {
            host.disk = record;
        }
    }

    pub fn destroy_witness(&mut self, index: usize) {
        self.stop_witness(index);
        self.witnesses[index].is_destroyed = true;
    }

    pub fn send_to_witness(&mut self, from: Pid, to: &witnesses::Witness, request: &Request) {
        tracing::trace!("to {}: {request:?}", to.address);
        if let Some(index) = self.witnesses.iter().position(|it| it.name == *to)
            && let Some(delay) = self.way_between(index, from)
        {
            let input = WitnessInput::Request(from, wire::encode(request));
            self.after(delay, Event::Witness(index, input));
        }
    }

    pub(super) fn step_witness(&mut self, index: usize, input: WitnessInput) {
        let host = &mut self.witnesses[index];
        let Some(process) = &mut host.process else {
            return;
        };
        let (record, hearers) = match input {
            WitnessInput::Request(from, bytes) => {
                process.replicas.insert(from);
                (process.witness.receive(decode(&bytes)), vec![from])
            }
            WitnessInput::Stored(boot) if boot == host.boots => {
                host.disk = process.storing.take().expect("one was started");
                process
                    .replicas
                    .retain(|it| self.processes[*it].registry().is_some());
                (
                    Some(process.witness.stored().clone()),
                    Vec::from_iter(process.replicas.clone()),
                )
            }
            WitnessInput::Stored(_) => return,
        };
        let (id, stored, longest) = (
            host.name.id,
            WitnessInput::Stored(host.boots),
            host.disk_delay,
        );
        if let Some(next) = process.witness.next_write() {
            process.storing = Some(next.clone());
            let delay = self.up_to(longest);
            self.after(delay, Event::Witness(index, stored));
        }
        for (record, pid) in record
            .iter()
            .flat_map(|it| hearers.iter().map(move |pid| (it, *pid)))
        {
            if let Some(delay) = self.way_between(index, pid) {
                self.after(
                    delay,
                    Event::Input(pid, Input::FromWitness(id, wire::encode(record))),
                );
            }
        }
    }

    /// How long a message takes, unless it is lost.
    fn way_between(&mut self, index: usize, replica: Pid) -> Option<Duration> {
        let (host, region) = (
            &self.witnesses[index],
            self.machines[self.processes[replica].machine].region,
        );
        if host.cut_from.contains(&self.processes[replica].machine) {
            return None;
        }
        let (way, loss) = (one_way(host.region, region), host.loss);
        let [is_lost, is_late] = [(); 2].map(|()| self.rng.random_ratio(loss, 100));
        let more = self.up_to(Duration::from_secs(is_late.into()));
        (!is_lost).then_some(way + more)
    }
}
