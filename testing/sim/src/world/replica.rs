//! Drives a registry replica, as its server does.

use std::time::Duration;

use kedge_core::{
    attest::{BootKeys, Enclave, StandIn},
    crypto::SecretKey,
    format::Format,
    session::{Stamp, ToNode},
    wire,
};
use kedge_registry::{Config, Output, Registry, StartError, Store};
use kedge_testkit::MemDisk;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use super::{
    Input, Process, World,
    event::Event,
    ids::Pid,
    program::{Program, Replica},
};
use crate::violation::Checked;

pub(super) const LOG: &str = "log";

impl Replica {
    /// The write under way is lost, torn or done.
    pub fn interrupt(self, disk: &MemDisk, rng: &mut ChaCha8Rng) {
        if let Some(mut store) = self.storing.filter(|_| rng.random()) {
            if !store.replace && rng.random() {
                let torn = &store.bytes[..rng.random_range(0..store.bytes.len())];
                store.bytes = torn.to_vec().into();
            }
            write(disk, store);
        }
    }
}

impl Process {
    pub fn registry(&self) -> Option<&Registry> {
        match &self.program {
            Program::Replica(replica) => Some(&replica.registry),
            _ => None,
        }
    }
}

impl World {
    pub fn running_replicas(&self) -> Vec<Pid> {
        let machines = self.machines[self.replicas()].iter();
        machines.flat_map(|it| it.running.iter().copied()).collect()
    }

    pub fn leader(&self) -> Option<Pid> {
        let leads = |pid: &Pid| {
            self.processes[*pid]
                .registry()
                .is_some_and(Registry::is_leading)
        };
        self.running_replicas().into_iter().find(leads)
    }

    /// As the leader knows it.
    pub fn stamp(&self) -> Option<Stamp> {
        Some(self.processes[self.leader()?].registry()?.status().stamp)
    }

    pub fn sequencer(&self) -> Option<Pid> {
        self.pid(&self.stamp()?.sequencer?)
    }

    pub(super) fn start_replica(
        &mut self,
        pid: Pid,
        enclave: &StandIn,
        boot: BootKeys,
    ) -> Box<Replica> {
        let seed = SecretKey::random(&mut self.rng);
        let config = || Config {
            trust: self.keys.trust.clone(),
            root: self.keys.root.clone(),
            sealing_key: enclave.sealing_key(),
            incarnation: boot.incarnation,
            attestation: self.keys.attest(enclave, boot, Format::NEWEST.in_nonce()),
            seed: seed.clone(),
        };
        let log = self.processes[pid].mount.disk.contents().remove(LOG);
        let registry = match Registry::new(config(), &log.unwrap_or_default()) {
            // The damage hit the format's number, so the operator empties the disk.
            Err(StartError::Format(_)) => Registry::new(config(), &[]),
            started => started,
        };
        let note = self.machines[self.processes[pid].machine].note;
        let registry = registry.map(|it| it.having_reached(Some(note.unwrap_or_default())));
        for other in self.running_replicas() {
            if self.processes[other].machine != self.processes[pid].machine {
                for (at, peer) in [(pid, other), (other, pid)] {
                    let delay = self.up_to(Duration::from_millis(100));
                    self.after(
                        delay,
                        Event::Input(at, Input::Linked(self.processes[peer].id)),
                    );
                }
            }
        }
        Box::new(Replica {
            registry: registry
                .expect("a replica starts from any disk")
                .knowing(self.machines[self.processes[pid].machine].genesis),
            storing: None,
        })
    }

    pub(super) fn step_replica(&mut self, pid: Pid, input: Input) -> Checked {
        let clock = self.read_clocks(pid);
        let sender = match &input {
            Input::Message { from, .. } | Input::Unlinked(from) => Some(&self.processes[*from]),
            _ => None,
        };
        let is_closed = sender.is_some_and(|it| it.unlinked_from.contains(&pid));
        let sender = sender.map(|it| (it.id, self.replicas().contains(&it.machine)));
        if let Input::Unlinked(from) = input
            && matches!(self.processes[from].program, Program::Dead)
        {
            self.processes[from].unlinked_from.push(pid);
        }
        let process = &mut self.processes[pid];
        let Program::Replica(replica) = &mut process.program else {
            return Ok(());
        };
        let registry = &mut replica.registry;
        match (input, sender) {
            (Input::Message { bytes, .. }, Some((from, true))) => {
                registry.receive_replica(clock, from, decode(&bytes));
            }
            (Input::Message { bytes, .. }, Some((from, false))) => {
                registry.receive_node(clock, from, decode(&bytes));
                // A link's end comes after its last message, which would otherwise leave it linked for good.
                if is_closed {
                    registry.disconnected(from);
                }
            }
            (Input::FromAdmin(bytes), _) => {
                registry.receive_admin(clock, self.admin.link, decode(&bytes));
            }
            (Input::FromWitness(id, bytes), _) => {
                registry.receive_witness(clock, id, decode(&bytes))
            }
            (Input::Linked(peer), _) => registry.replica_connected(peer),
            (Input::Unlinked(_), Some((peer, _))) => registry.disconnected(peer),
            (Input::Stop { .. }, _) => registry.hand_over(),
            (Input::Stored, _) => {
                let store = replica.storing.take().expect("one was started");
                registry.stored(store.ticket);
                write(&process.mount.disk, store);
                if let Some(note) = &mut self.machines[process.machine].note {
                    *note = registry.reached();
                }
            }
            _ => {}
        }
        let outputs: Vec<_> = std::iter::from_fn(|| registry.poll(clock)).collect();
        let span = registry.wake_at().saturating_sub(clock.since_boot);
        self.sleep(pid, span);
        for output in outputs {
            self.act_for_replica(pid, output);
        }
        Ok(())
    }

    fn act_for_replica(&mut self, pid: Pid, output: Output) {
        match output {
            Output::ToNode(to, message) => self.send(pid, self.pids[&to], &message),
            Output::ToReplica(to, message) => self.send(pid, self.pids[&to], &message),
            Output::ToWitness(to, request) => self.send_to_witness(pid, &to, &request),
            Output::Hear(_) => {}
            Output::Rehearse(order) => order.run(),
            Output::Admit(to, admit) => {
                let admitted = ToNode::Admitted(admit.admission(Vec::new(), Vec::new()));
                self.send(pid, self.pids[&to], &admitted);
            }
            Output::SlowlyToAdmin(to, reply) => {
                self.act_for_replica(pid, Output::ToAdmin(to, reply.make()))
            }
            Output::ToAdmin(_, reply) => {
                self.after(
                    Duration::from_millis(5),
                    Event::ToAdmin(wire::encode(&reply)),
                );
            }
            Output::Shelf(name, write) => {
                let process = &mut self.processes[pid];
                if let Program::Replica(replica) = &mut process.program {
                    replica.registry.shelved(name, write);
                }
            }
            Output::Store(store) => {
                if let Program::Replica(replica) = &mut self.processes[pid].program {
                    assert!(replica.storing.replace(store).is_none(), "one at a time");
                }
                let delay = self.disk_delay(pid);
                self.after(delay, Event::Input(pid, Input::Stored));
            }
        }
    }
}

fn write(disk: &MemDisk, store: Store) {
    if store.replace {
        disk.plant(LOG, store.bytes.into_vec());
    } else {
        disk.edit(LOG, |log| log.extend(store.bytes.into_vec()));
    }
}

pub(super) fn decode<'a, T: serde::Deserialize<'a>>(bytes: &'a [u8]) -> T {
    wire::decode(bytes).expect("links deliver whole messages or none")
}
