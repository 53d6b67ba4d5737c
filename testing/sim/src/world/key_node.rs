//! Drives a key node, as its server does.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use kedge_core::{
    attest::{BootKeys, StandIn},
    crypto::{SecretKey, UnsealKey},
    derive::MasterSecret,
    ids::Nonce,
    log::Header,
    session::ToRegistry,
    status::Refusal,
};
use kedge_node::{Answer, Ask, Envelope, Event as NodeEvent, Gate, Message, Node, Output, Setup};

use super::{
    Ending, Input, Process, World,
    event::Event,
    ids::Pid,
    network::REGIONS,
    program::{KeyNode, Port, Program},
    replica::decode,
    sealer::Sealer,
    service::Serving,
};
use crate::violation::Checked;

const AUTHORITY_ROUND_TRIP: Duration = Duration::from_millis(5);

impl KeyNode {
    /// The jobs under way get as far as the disk lets them.
    pub fn interrupt(self) {
        self.jobs.into_values().for_each(|job| drop(job.run()));
    }
}

impl Process {
    /// Of a running key node.
    pub fn gate(&self) -> Option<&Arc<Gate>> {
        match &self.program {
            Program::Node(node) => Some(&node.gate),
            _ => None,
        }
    }

    pub fn refusal(&self) -> Option<Refusal> {
        self.gate()?.standing().refusal().cloned()
    }

    /// Of a running key node.
    pub fn port(&mut self) -> &mut Port {
        &mut self.node().port
    }

    /// What a running key node says at `/readyz`.
    pub fn is_ready(&mut self) -> bool {
        self.port().serving.service.unreadiness().is_none()
    }

    fn node(&mut self) -> &mut KeyNode {
        match &mut self.program {
            Program::Node(node) => node,
            _ => panic!("{} is no running key node", self.name),
        }
    }
}

impl World {
    pub(super) fn start_node(
        &mut self,
        pid: Pid,
        enclave: StandIn,
        boot: BootKeys,
        tls_key: Vec<u8>,
        unseal_key: UnsealKey,
    ) -> Box<KeyNode> {
        let process = &self.processes[pid];
        let host = &self.machines[process.machine];
        let setup = Setup {
            root: self.keys.trust.clone(),
            node: host.node,
            region: REGIONS[host.region].to_owned(),
            tls_key,
            unseal_key,
            sealing_key: process.sealing_key.clone(),
            peer_address: format!("node-{}.example:7002", process.machine),
            client_address: format!("node-{}.example:7000", process.machine),
            names: Vec::new(),
            disk: process.mount.clone(),
            seed: SecretKey::random(&mut self.rng),
        };
        let node = Node::with_tuning(setup, self.layout.tuning.clone()).knowing(host.genesis);
        Box::new(KeyNode {
            gate: node.gate(),
            port: Port {
                serving: Serving::start(node.gate()),
                tasks: Vec::new(),
                busy_at: self.now,
                polled_at: self.now,
                lookout: Default::default(),
            },
            sealer: Sealer::new(&boot.incarnation),
            node,
            enclave,
            boot,
            jobs: BTreeMap::new(),
            refusal: Some(Refusal::Registering),
        })
    }

    pub(super) fn run_job(&mut self, pid: Pid, job: u64) -> Checked {
        if let Program::Node(node) = &mut self.processes[pid].program {
            let done = node.jobs.remove(&job).expect("a job runs once").run();
            let delay = self.disk_delay(pid) / 8;
            self.after(delay, Event::Input(pid, Input::Done(Box::new(done))));
        }
        Ok(())
    }

    pub(super) fn step_node(&mut self, pid: Pid, input: Input) -> Checked {
        let mut event = match input {
            Input::Attempt(attempt) => {
                self.processes[pid].node().sealer.has_records = true;
                return self.admit(pid, attempt);
            }
            Input::ServiceTimer => return self.poll_service(pid),
            input => self.node_event(pid, input)?,
        };
        let clock = self.read_clocks(pid);
        let KeyNode {
            node,
            gate,
            sealer,
            refusal,
            ..
        } = self.processes[pid].node();
        let shown = gate.standing().version();
        if let Some(event) = event.take() {
            node.handle(clock, event);
        }
        sealer.advance(gate, clock.since_boot);
        let outputs: Vec<_> = std::iter::from_fn(|| node.poll(clock)).collect();
        let has_stalled = sealer.has_stalled(gate);
        let (span, standing) = (
            node.next_wake().saturating_sub(clock.since_boot),
            gate.standing(),
        );
        if standing.refusal() != refusal.as_ref() {
            *refusal = standing.refusal().cloned();
            tracing::info!("refusal: {refusal:?}");
        }
        let machine = self.processes[pid].machine;
        if has_stalled {
            tracing::info!("its reads wait for the audit trail's anchor");
            self.machines[machine].trail_stalled_at = Some(self.now);
        }
        if let Some(view) = &standing.view {
            self.machines[machine]
                .genesis
                .learn(view.secret.anchored_hash());
            self.see_view(view)?;
        }
        self.sleep(pid, span);
        for output in outputs {
            if self.processes[pid].gate().is_some() {
                self.act_for_node(pid, output)?;
            }
        }
        // A mark wakes the reads that wait for it, with no output.
        let process = &mut self.processes[pid];
        let is_news = standing.version() != shown && process.gate().is_some();
        if is_news && !process.port().tasks.is_empty() {
            self.poll_service(pid)?;
        }
        Ok(())
    }

    fn node_event(&mut self, pid: Pid, input: Input) -> Checked<Option<NodeEvent>> {
        Ok(Some(match input {
            Input::Message { from, bytes } => {
                self.see_delivery(pid, &bytes)?;
                let (machine, id) = (self.processes[from].machine, self.processes[from].id);
                if self.replicas().contains(&machine) {
                    let (slot, message) = (machine as u8, decode(&bytes));
                    self.see_news(pid, &message)?;
                    self.see_carried(pid, &message)?;
                    NodeEvent::Registry { slot, message }
                } else {
                    let envelope = decode(&bytes);
                    self.see_letter(from, pid, &envelope);
                    self.forge(from, pid, &envelope);
                    NodeEvent::Peer { from: id, envelope }
                }
            }
            Input::Unlinked(replica) => NodeEvent::ReplicaUnlinked {
                slot: self.processes[replica].machine as u8,
            },
            Input::Request(request) => NodeEvent::Request(*request),
            Input::Attested(attestation) => NodeEvent::Attested(attestation),
            Input::Done(done) => NodeEvent::Done(*done),
            Input::Stop { leave } => NodeEvent::Stop { leave },
            _ => return Ok(None),
        }))
    }

    fn act_for_node(&mut self, pid: Pid, output: Output) -> Checked {
        match output {
            Output::Peer { to, envelope, .. } => {
                self.see_sending(pid, self.pids[&to], &envelope)?;
                self.send(pid, self.pids[&to], &envelope);
            }
            Output::Registry { slot, message } => {
                self.see_request(&message);
                if let Some(to) = self.replica_at(slot.into(), pid) {
                    let (sent, now) = (self.processes[pid].sent, self.read_clocks(pid).since_boot);
                    self.send(pid, to, &message);
                    let process = &mut self.processes[pid];
                    if matches!(message, ToRegistry::Ping { .. })
                        && process.port().lookout.explains_ping(slot, now)
                    {
                        process.sent = sent;
                    }
                }
            }
            Output::Attest(nonce) => {
                let node = self.processes[pid].node();
                let attestation = Box::new(self.keys.attest(&node.enclave, node.boot, nonce));
                let attested = Event::Input(pid, Input::Attested(attestation));
                self.after(AUTHORITY_ROUND_TRIP, attested);
            }
            Output::Job(job) => {
                let (id, mut delay) = (self.queue.pushed, self.disk_delay(pid));
                if job.opens_store() {
                    delay += self.machines[self.processes[pid].machine].open_delay;
                } else if job.takes_in_piece() {
                    delay += self.piece_delay;
                }
                self.processes[pid].node().jobs.insert(id, job);
                self.after(delay, Event::RunJob(pid, id));
            }
            Output::Reply(reply) => {
                self.processes[pid].port().serving.service.reply(reply);
                self.run_service(pid)?;
            }
            Output::Applied(block) => {
                self.processes[pid].node().sealer.has_records |= !block.effects().is_empty();
                self.processes[pid].port().serving.service.applied(&block);
                self.see_applied(pid, &block)?;
            }
            Output::Skipped(header) => {
                self.processes[pid].port().serving.service.skipped(&header);
                self.see_position(pid, &header)?;
            }
            Output::Flush => {}
            Output::Stopped => self.end(pid, Ending::Kill),
            // A host can hold back what is already queued, so closing a link may not matter.
            Output::Disconnect(_) | Output::Certificate(..) => {}
        }
        Ok(())
    }

    /// A broken enclave asks a peer for the secret, or for blocks, and names a view that any peer has.
    pub fn pry(&mut self, asker: Pid, holder: Pid) {
        let (nonce, start) = (Nonce::random(&mut self.rng), Header::genesis().head());
        let last = self.oracle.history.head.height;
        let ask = match self.one_in(2) {
            true => Ask::Secret { nonce },
            false if last.is_multiple_of(2) => Ask::Run { first: last, last },
            false => Ask::Blocks {
                applied: start,
                tip: start,
            },
        };
        let message = Message::Ask {
            id: u64::MAX - self.queue.pushed,
            ask,
        };
        let era = self.oracle.view().map_or(0, |view| view.era);
        self.send(
            asker,
            holder,
            &Envelope {
                era,
                epoch: 0,
                message,
            },
        );
    }

    /// A broken holder is quickest to answer, with a well-sealed secret of its own.
    fn forge(&mut self, joiner: Pid, holder: Pid, envelope: &Envelope) {
        let Message::Ask {
            id,
            ask: Ask::Secret { nonce },
        } = envelope.message
        else {
            return;
        };
        let (true, Program::Node(victim)) = (
            self.machines[self.processes[holder].machine].forges,
            &self.processes[joiner].program,
        ) else {
            return;
        };
        let (boot, secret) = (victim.boot, MasterSecret::mint(&mut self.rng));
        let (cluster, holder_id) = (&self.keys.cluster, &self.processes[holder].id);
        let binding = kedge_node::exchange_binding(cluster, holder_id, &boot.incarnation, nonce);
        let sealed =
            kedge_core::crypto::Sealed::new(secret.key(), &boot.seal_key, &binding, &mut self.rng);
        let answer = Answer::Secret(sealed.expect("the joiner's key is valid"));
        self.oracle.forged.insert(secret.hash());
        let forgery = Envelope {
            message: Message::Answer { id, answer },
            ..envelope.clone()
        };
        self.send(holder, joiner, &forgery);
    }
}
