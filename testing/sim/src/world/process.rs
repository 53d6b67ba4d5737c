//! A process's life: boot, steps, pauses and death.

mod lag;

use std::{sync::Arc, time::Duration};

use kedge_core::{
    attest::{BootKeys, Enclave},
    clock::Clock,
    crypto::{SecretKey, UnsealKey},
    ids::{IncarnationId, Nonce},
};
use kedge_testkit::MemDisk;
use rand::RngExt;

use super::{
    World,
    disk::Mount,
    event::{Ending, Event, Input},
    ids::{MachineId, Name, Pid},
    network::OVERHEAD_BYTES,
    program::Program,
};
use crate::{trace, violation::Checked};

/// After a pause this long, a replica believes its wall clock.
const OUTAGE: Duration = Duration::from_secs(8);

pub(crate) struct Process {
    pub name: Name,
    pub machine: MachineId,
    pub id: IncarnationId,
    pub release: u32,
    pub mount: Arc<Mount>,
    pub sealing_key: SecretKey,
    pub sent: Traffic,
    pub received: Traffic,
    /// While it is paused.
    pub backlog: Option<Vec<Input>>,
    pub cpu: lag::Cpu,
    pub(super) program: Program,
    /// The replicas that have noticed its death.
    pub(super) unlinked_from: Vec<Pid>,
    /// The host's monotonic clock at the boot.
    boot_reading: Duration,
    wake_at: Option<Duration>,
    stepped_at: Option<Duration>,
}

#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Traffic {
    pub messages: u64,
    pub bytes: u64,
}

impl World {
    pub fn boot(&mut self, machine: MachineId) -> Pid {
        self.boot_from(machine, self.machines[machine].disk.clone())
    }

    pub fn boot_from(&mut self, machine: MachineId, disk: Arc<MemDisk>) -> Pid {
        let (pid, is_replica) = (self.processes.len(), self.replicas().contains(&machine));
        let release = if is_replica { 0 } else { self.release };
        let tls_key = Nonce::random(&mut self.rng).0.to_vec();
        let unseal_key = UnsealKey::from_seed(&SecretKey::random(&mut self.rng));
        let boot = BootKeys {
            incarnation: IncarnationId::of_tls_key(&tls_key),
            seal_key: unseal_key.public(),
        };
        let host = &mut self.machines[machine];
        host.boots += 1;
        host.running.push(pid);
        let enclave = self.keys.launch(&host.credential, release);
        let name = Name(if is_replica { 'r' } else { 'n' }, machine, host.boots);
        tracing::info!("{name} boots as {:?} of {:?}", boot.incarnation, host.node);
        self.pids.insert(boot.incarnation, pid);
        self.processes.push(Process {
            name,
            machine,
            id: boot.incarnation,
            release,
            mount: Mount::new(disk),
            sealing_key: enclave.sealing_key(),
            sent: Traffic::default(),
            received: Traffic::default(),
            backlog: None,
            cpu: lag::Cpu::default(),
            program: Program::Dead,
            unlinked_from: Vec::new(),
            boot_reading: host.clock.monotonic(self.now),
            wake_at: None,
            stepped_at: None,
        });
        self.processes[pid].program = match is_replica {
            true => Program::Replica(self.start_replica(pid, &enclave, boot)),
            false => Program::Node(self.start_node(pid, enclave, boot, tls_key, unseal_key)),
        };
        self.after(Duration::ZERO, Event::Input(pid, Input::Timer));
        pid
    }

    pub fn end(&mut self, pid: Pid, ending: Ending) {
        let process = &mut self.processes[pid];
        let (mount, machine) = (process.mount.clone(), process.machine);
        process.backlog = None;
        tracing::info!("{} ends: {ending:?}", process.name);
        (self.machines[process.machine].running).retain(|running| *running != pid);
        mount.cut_after(self.rng.random_range(0..8));
        match std::mem::replace(&mut process.program, Program::Dead) {
            Program::Node(node) => node.interrupt(),
            Program::Replica(replica) => replica.interrupt(&mount.disk, &mut self.rng),
            Program::Dead => return,
        }
        let noticed_within = match ending {
            Ending::Kill => Duration::from_millis(70),
            Ending::PowerLoss => {
                mount.disk.crash_torn(self.rng.random());
                Duration::from_secs(5)
            }
        };
        let mut noticing = self.running_replicas();
        if self.replicas().contains(&machine) {
            noticing.extend(self.running_nodes());
        }
        for other in noticing {
            let delay = self.up_to(noticed_within);
            self.after(delay, Event::Input(other, Input::Unlinked(pid)));
        }
    }

    pub fn end_all(&mut self, machine: MachineId, ending: Ending) {
        for pid in self.machines[machine].running.clone() {
            self.end(pid, ending);
        }
    }

    pub fn resume(&mut self, pid: Pid) {
        let backlog = self.processes[pid].backlog.take().unwrap_or_default();
        for input in backlog.into_iter().chain([Input::Timer]) {
            self.after(Duration::ZERO, Event::Input(pid, input));
        }
    }

    pub fn mend_clock(&mut self, machine: MachineId) {
        self.machines[machine].clock.mend(self.now);
        self.nudge(machine);
    }

    /// Makes a machine's processes look at a clock that has changed.
    pub fn nudge(&mut self, machine: MachineId) {
        for pid in self.machines[machine].running.clone() {
            self.after(Duration::ZERO, Event::Input(pid, Input::Timer));
        }
    }

    pub(super) fn wake(&mut self, pid: Pid) -> Checked {
        match self.processes[pid].wake_at.take_if(|at| *at == self.now) {
            Some(_) => self.step(pid, Input::Timer),
            None => Ok(()),
        }
    }

    pub(super) fn step(&mut self, pid: Pid, input: Input) -> Checked {
        let process = &mut self.processes[pid];
        if let Some(backlog) = &mut process.backlog {
            backlog.push(input);
            return Ok(());
        }
        let wait = process.cpu.wait(self.now);
        if !wait.is_zero() {
            self.after(wait, Event::Input(pid, input));
            return Ok(());
        }
        let sync = self.machines[process.machine].disk_delay / 2;
        let lag = process.cpu.lag(sync, self.now);
        match &mut process.program {
            Program::Node(node) => node.gate.counters.set_lag(lag),
            Program::Replica(replica) => replica.registry.set_lag(lag),
            Program::Dead => {}
        }
        if let Input::Message { bytes, .. } = &input {
            process.received.count(bytes.len() + OVERHEAD_BYTES);
        }
        trace::at(self.now, Some(process.name));
        match process.program {
            Program::Node(_) => self.step_node(pid, input),
            Program::Replica(_) => {
                let (machine, last) = (process.machine, process.stepped_at.replace(self.now));
                self.see_clocks(machine, last.is_none_or(|at| self.now >= at + OUTAGE));
                self.step_replica(pid, input)
            }
            Program::Dead => Ok(()),
        }
    }

    /// As its host shows them.
    pub(crate) fn read_clocks(&self, pid: Pid) -> Clock {
        let process = &self.processes[pid];
        let clock = &self.machines[process.machine].clock;
        let since_boot = clock
            .monotonic(self.now)
            .saturating_sub(process.boot_reading);
        Clock {
            since_boot,
            unix_ms: clock.unix_ms(self.now),
        }
    }

    pub(super) fn sleep(&mut self, pid: Pid, span: Duration) {
        let process = &mut self.processes[pid];
        let Some(span) = self.machines[process.machine].clock.true_span(span) else {
            return;
        };
        let at = self.now + span.max(Duration::from_micros(10));
        if process.wake_at.is_none_or(|planned| at < planned) {
            process.wake_at = Some(at);
            self.queue.push(at, Event::Wake(pid));
        }
    }

    pub(super) fn disk_delay(&mut self, pid: Pid) -> Duration {
        self.up_to(self.machines[self.processes[pid].machine].disk_delay)
    }
}

impl Traffic {
    pub fn count(&mut self, bytes: usize) {
        self.messages += 1;
        self.bytes += bytes as u64;
    }
}
