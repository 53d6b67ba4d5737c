//! What must hold once the faults have stopped: every node serves, takes a write, and goes quiet.

use std::time::Duration;

use kedge_core::{
    status::Refusal,
    write::{Outcome, Write},
};

use crate::{
    clients::{Kind, PROBE_CLIENT, Served},
    oracle::require,
    violation::Checked,
    world::{Ending, Pid, World},
};

/// How long the cluster may take to serve again.
pub(crate) const PATIENCE: Duration = Duration::from_secs(40);
const STEP: Duration = Duration::from_millis(100);
/// The bound on the median idle node, in each direction.
const IDLE_BYTES_A_SECOND: u64 = 5000;

impl World {
    /// Runs until every node serves and every order is carried out. Returns how long that took.
    pub fn await_service(&mut self, limit: Duration) -> Checked<Duration> {
        let start = self.now;
        loop {
            self.restart_the_fallen();
            self.excuse_the_retired();
            let Some(obstacle) = self.obstacle() else {
                return Ok(self.now - start);
            };
            require!(
                Progress,
                self.now < start + limit,
                "after {limit:?}, {obstacle}"
            );
            self.run_for(STEP)?;
        }
    }

    /// Runs until every order is decided, whether or not the cluster can serve.
    pub fn await_orders(&mut self) -> Checked {
        let deadline = self.now + PATIENCE;
        while let Some(action) = self.admin.pending() {
            require!(
                Progress,
                self.now < deadline,
                "the admin still waits to {action}"
            );
            self.start_the_stopped();
            self.excuse_the_retired();
            self.run_for(STEP)?;
        }
        Ok(())
    }

    /// Writes through every node, then lists everything at every node.
    pub fn demand_progress(&mut self, limit: Duration) -> Checked {
        let deadline = self.now + limit;
        loop {
            self.await_service(deadline.saturating_sub(self.now))?;
            let write = |world: &Self| {
                let key = format!("key-{}", world.clients.operations.len());
                Kind::Write(Write {
                    idempotency_key: Some(key),
                    ..world.put("probe".to_owned(), 0)
                })
            };
            if self.probe(write)? && self.probe(|_| Kind::List(""))? && self.obstacle().is_none() {
                break;
            }
            require!(
                Progress,
                self.now < deadline,
                "all serve, but requests fail for {limit:?}"
            );
        }
        // By now each replica has noted the secret in its folder.
        for machine in self.replicas() {
            self.machines[machine].genesis.learn(self.oracle.secret);
        }
        (self.oracle.history).p2_failed_writes_change_nothing(&self.clients.operations)?;
        self.oracle
            .answers
            .p2_answers_have_an_order(&self.clients)?;
        self.in_service()
            .try_for_each(|pid| self.p5_losers_have_wiped(pid))
    }

    /// Soon an idle second comes in which no node asks another for anything, and little is sent.
    pub fn p7_goes_quiet(&mut self) -> Checked {
        self.set_load(None);
        let mut last = (0, 0);
        for _ in 0..20 {
            let (questions, pids) = (self.oracle.questions, self.in_service().collect::<Vec<_>>());
            let sent = |world: &Self, pid: &Pid| world.processes[*pid].sent.bytes;
            let before: Vec<_> = pids.iter().map(|pid| sent(self, pid)).collect();
            self.run_for(Duration::from_secs(1))?;
            let bytes = pids
                .iter()
                .zip(before)
                .map(|(pid, it)| sent(self, pid) - it);
            let mut bytes: Vec<_> = bytes.collect();
            bytes.sort_unstable();
            last = (
                self.oracle.questions - questions,
                bytes[(bytes.len() - 1) / 2],
            );
            if last.0 == 0 && last.1 < IDLE_BYTES_A_SECOND {
                return Ok(());
            }
        }
        require!(
            P7FlatSync,
            false,
            "an idle second has {} questions, and {} bytes from the median node",
            last.0,
            last.1
        );
        Ok(())
    }

    pub fn in_service(&self) -> impl Iterator<Item = Pid> + '_ {
        let is_retired = |pid: &Pid| self.machines[self.processes[*pid].machine].retired;
        self.running_nodes().filter(move |pid| !is_retired(pid))
    }

    /// Whether every node gave a proper answer within two seconds.
    fn probe(&mut self, kind: impl Fn(&Self) -> Kind) -> Checked<bool> {
        let pids: Vec<_> = self.in_service().collect();
        let begin = |pid| self.begin(PROBE_CLIENT, kind(self), Some(pid));
        let numbers: Vec<_> = pids.into_iter().map(begin).collect();
        for _ in 0..20 {
            self.run_for(STEP)?;
            if numbers.iter().all(|&number| {
                let answer = &self.clients.operations[number].answer;
                matches!(
                    answer,
                    Some(Served::Page(_) | Served::Written(Outcome::Done { .. }))
                )
            }) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// What a supervisor and an operator do: start what is down, or has lost its slot for good.
    fn restart_the_fallen(&mut self) {
        for machine in 0..self.machines.len() {
            if self.machines[machine].retired {
                continue;
            }
            for pid in self.machines[machine].running.clone() {
                let refusal = self.processes[pid].refusal();
                if let Some(Refusal::Replaced | Refusal::Removed | Refusal::Revoked) = refusal {
                    self.end(pid, Ending::Kill);
                }
            }
        }
        self.start_the_stopped();
    }

    pub fn start_the_stopped(&mut self) {
        for machine in 0..self.machines.len() {
            if self.machines[machine].running.is_empty() && !self.machines[machine].retired {
                self.boot(machine);
            }
        }
    }

    fn obstacle(&self) -> Option<String> {
        if let Some(action) = self.admin.pending() {
            return Some(format!("the admin still waits to {action}"));
        }
        let refusals = self.in_service().filter_map(|pid| {
            let process = &self.processes[pid];
            Some(format!(
                "{} refuses: {:?}",
                process.name,
                process.refusal()?
            ))
        });
        let refusals: Vec<_> = refusals.take(9).collect();
        if !refusals.is_empty() {
            return Some(refusals.join(", "));
        }
        let view = self.oracle.view()?;
        // A revoked member's slot stays while it makes up `min_nodes`.
        let banned = view.slots.values().filter(|slot| view.is_banned(slot));
        let kept = (self.in_service().count() + banned.count()).min(view.policy.min_nodes.into());
        let is_settled = view.slots.len() == self.in_service().count().max(kept)
            && view.slots.values().all(|slot| !slot.leaving);
        if !is_settled {
            return Some("the view still has a slot that should go".to_owned());
        }
        let is_ready = |pid: &Pid| {
            self.processes[*pid]
                .registry()
                .is_some_and(|it| it.is_ready())
        };
        let lagging = self
            .running_replicas()
            .into_iter()
            .find(|it| !is_ready(it))?;
        Some(format!(
            "{} reaches no quorum",
            self.processes[lagging].name
        ))
    }
}
