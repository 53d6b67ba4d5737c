//! The loop that feeds a [`Registry`] and carries out what it asks for.

use std::{collections::HashSet, sync::Arc, time::Duration};

use anyhow::Result;
use kedge_core::{
    attest::Evidence,
    crypto::SigningKey,
    format::Format,
    ids::{ClusterId, IncarnationId},
    lease::Lease,
    roots::Roots,
    session::{Admission, ToNode, ToRegistry},
    status::Refusal,
    wire,
    witnesses::Witness,
};
use kedge_net::Network;
use kedge_registry::{Admit, Clock, Output, Registry, admin, held::turn_away};
use serde::Serialize;
use tokio::sync::{mpsc, oneshot};

use super::{
    courier::Courier,
    health::Health,
    input::{Input, QUEUE},
    log,
    shelf::Shelf,
};
use crate::{
    ask::PATIENCE,
    boot::Question,
    config::host_of,
    genesis::Memory,
    keyring::{Held, Keyring, LACKS_ROOT},
    notary::{Errand, Workers},
    note::Note,
    overview::page,
    process::{Sleeps, Timer},
    retirements::Tidings,
    vetting::Vetting,
    witness::ToWitness,
};

/// How long a plain client can take a revoked node for a good one. A node renews every hour, and at once after an outage,
/// so only clocks need room: a client's certificate is good a day early, and a wrong time zone adds up to 14 hours.
const CERTIFICATE_LIFETIME_MS: u64 = 2 * 24 * 3_600_000;
const UPKEEP_PERIOD: Duration = Duration::from_millis(100);
const LINK_CHECK: Duration = Duration::from_millis(100);
const AUTHORITY_CHECK: Duration = Duration::from_secs(1);

/// The threads that write a replica's files.
pub(super) struct Disks {
    pub log: log::Writer,
    pub note: Note<2>,
    pub shelf: Shelf,
}

pub(super) struct Driver {
    registry: Registry,
    network: Network,
    courier: Courier,
    disks: Disks,
    keyring: Arc<Keyring>,
    notary: Workers,
    health: Arc<Health>,
    /// Linked nodes whose attestation the registry has accepted, and its witnesses.
    attested: HashSet<IncarnationId>,
    vote_checks: Vec<(kedge_registry::VoteCheck, oneshot::Sender<bool>)>,
    cluster: ClusterId,
    last_lease: Option<Lease>,
    /// The other slots, with their addresses.
    others: Vec<(u8, String)>,
    term_led: Option<u64>,
    /// When that last became a new term.
    term_at: Option<std::time::Instant>,
}

impl Driver {
    pub(super) fn new(
        mut registry: Registry,
        (network, others): (Network, Vec<(u8, String)>),
        disks: Disks,
        keyring: Arc<Keyring>,
        notary: Workers,
        health: Arc<Health>,
    ) -> Result<Self> {
        let opener = keyring.clone();
        registry.open_roots_with(move |root| Some(opener.open(root)?.root.clone()));
        if let Some(key) = keyring.keeper_key() {
            registry.open_deposits_with(key);
        }
        Ok(Self {
            courier: Courier::start(network.clone())?,
            cluster: registry.cluster(),
            last_lease: None,
            others,
            term_led: None,
            term_at: None,
            registry,
            network,
            disks,
            keyring,
            notary,
            health,
            attested: HashSet::new(),
            vote_checks: Vec::new(),
        })
    }

    /// Returns only when the disk fails.
    pub(super) async fn run(
        mut self,
        mut queue: mpsc::Receiver<Input>,
        mut memory: Memory,
        vetting: Arc<Vetting>,
        evidence: Evidence,
    ) -> anyhow::Error {
        let (mut timer, mut batch) = (Timer::new(), Vec::new());
        let (mut status_due, mut upkeep_due, mut noted) = (Duration::ZERO, Duration::ZERO, None);
        let (mut sleeps, mut noted_admins) = (Sleeps::new(), None);
        loop {
            if let Some(slept) = sleeps.take() {
                self.registry.was_suspended(slept);
            }
            let clock = timer.now();
            if let Err(error) = batch
                .drain(..)
                .try_for_each(|input| self.feed(clock, input))
            {
                return error;
            }
            while let Some(output) = self.registry.poll(clock) {
                self.act(output);
            }
            self.expect_backlog();
            self.report();
            self.answer_vote_checks();
            if let Some(view) = self.registry.committed_view()
                && noted.replace(view.epoch) != Some(view.epoch)
            {
                let admins = view.policy.admins.hash();
                if noted_admins.replace(admins) != Some(admins) {
                    memory.note_receipts(&self.registry.receipts());
                }
                memory.note(view);
                crate::discards::free_aside(view.policy.clone());
                vetting.note(&memory);
            }
            if clock.since_boot >= upkeep_due {
                upkeep_due = clock.since_boot + UPKEEP_PERIOD;
                self.tend_roots();
                self.registry.set_lag(crate::lag::current());
                self.health.follow_roles(&self.registry);
            }
            if clock.since_boot >= status_due {
                status_due = clock.since_boot + page::REFRESH;
                self.registry.set_keeps_note(self.disks.note.is_kept());
                self.health.status.set(self.registry.status_unless_held());
                self.tell_witnesses_of_retirements(&evidence, &vetting);
            }
            tokio::select! {
                biased;
                _ = queue.recv_many(&mut batch, QUEUE) => {}
                () = timer.until(self.registry.wake_at()) => {}
            }
        }
    }

    fn feed(&mut self, clock: Clock, input: Input) -> Result<()> {
        match input {
            // † Its state is of a format whose rules no key node has any more.
            Input::Node(from, message, _) if self.registry.is_held() => {
                turn_away(&message).inspect(|answer| self.send(from, answer));
            }
            Input::Node(from, ToRegistry::Register(registration), _)
                if let Err(refusal) = self.registry.check_papers(&registration) =>
            {
                self.registry.reject(from, &registration, refusal)
            }
            Input::Node(from, message, _charge) => self.registry.receive_node(clock, from, message),
            // It shows its evidence again on its next link.
            Input::Unvouched(from, _) if self.registry.view().seat_of(&from).is_some() => {
                self.network.close(from)
            }
            Input::Unvouched(from, registration) => {
                let why = "its release can't read this cluster's format, or its link is another platform's: run a newer one";
                (self.registry).reject(from, &registration, Refusal::Rejected(why.into()));
            }
            Input::Replica(from, message) => self.registry.receive_replica(clock, from, message),
            Input::Admin(from, request, _charge) => self
                .registry
                .receive_admin_unless_held(clock, from, request),
            Input::Witness(from, record, _charge) => {
                self.registry.receive_witness(clock, from, *record)
            }
            Input::ReplicaLinked(peer) => self.registry.replica_connected(peer),
            Input::Unlinked(peer) => {
                self.registry.disconnected(peer);
                if self.attested.remove(&peer) {
                    self.network.set_known(self.attested.clone());
                }
            }
            Input::Stored(ticket) => {
                self.registry.stored(ticket?);
                // † Only the note shows the next start that its folder is an old copy.
                let rank = self.registry.reached();
                self.disks.note.write([rank.term, rank.index]);
                self.health.log_writes.inc();
            }
            Input::Authority {
                address,
                attests,
                unread,
            } => {
                self.registry.note_authority_release(&address, unread);
                // It can't check what later admins certify.
                let attests = attests && unread.is_none_or(|it| it > self.registry.view().format);
                self.registry.tried_authority(address, attests)
            }
            Input::Shelved(name, file) => self.registry.shelved(name, file),
            Input::Bearing(reply) => {
                _ = reply.send(self.registry.bearing().with_signers(self.signers()))
            }
            Input::Errand(Errand::Publish(publication)) => self.registry.publish(publication),
            Input::Errand(Errand::End(token)) => self.registry.end_token(token),
            Input::HasVote(reply) => self.vote_checks.push((self.registry.check_vote(), reply)),
            Input::HandOver => self.registry.hand_over(),
        }
        Ok(())
    }

    fn tend_roots(&mut self) {
        match self.keyring.changes(self.roots(), &self.registry.keepers()) {
            Ok(changes) => (changes.into_iter()).for_each(|it| self.registry.change_roots(it)),
            Err(error) => tracing::error!("cannot make or copy a root: {error:#}"),
        }
    }

    fn roots(&self) -> &Roots {
        &self.registry.view().policy.custody.roots
    }

    fn act(&mut self, output: Output) {
        match output {
            Output::ToNode(to, mut message) => {
                if let ToNode::Confirmed(confirmed) = &mut message {
                    (confirmed.lease.iter_mut()).for_each(|it| self.countersign(it));
                }
                self.tell_node(to, message);
            }
            Output::Admit(to, admit) => {
                let answer = match self.certify(*admit) {
                    Ok(admission) => ToNode::Admitted(admission),
                    Err(error) => ToNode::Denied(Refusal::Rejected(format!("{error:#}"))),
                };
                self.tell_node(to, answer);
            }
            Output::Hear(hearing) => self.notary.take(hearing),
            Output::Rehearse(order) => drop(tokio::task::spawn_blocking(move || order.run())),
            Output::ToReplica(to, message) => self.courier.tell_replica(to, message),
            Output::ToAdmin(to, mut reply) => {
                if let admin::Answer::MayCertify(order, secret) = &reply.answer {
                    let issued = (self.keyring.newest(self.roots()))
                        .map(|it| it.clients.obey(order, *secret));
                    reply.answer = match issued {
                        Some(Ok(pem)) => admin::Answer::Certificate(pem),
                        Some(Err(error)) => admin::Answer::Refused(format!("{error:#}").into()),
                        None => admin::Answer::Pending(LACKS_ROOT.into()),
                    };
                }
                self.send(to, &reply);
            }
            Output::SlowlyToAdmin(to, reply) => self.courier.tell_admin(to, reply),
            Output::ToWitness(to, request) => self.tell_witness(&to, &ToWitness::Request(request)),
            Output::Shelf(name, write) => self.disks.shelf.run(name, write),
            Output::Store(store) => self.disks.log.write(store),
        }
    }

    fn signers(&self) -> Vec<SigningKey> {
        let roots = self.keyring.signers(self.roots());
        roots.iter().map(|it| it.signer.clone()).collect()
    }

    /// The leases of one round share their terms.
    fn countersign(&mut self, lease: &mut Lease) {
        if let Some(last) = self
            .last_lease
            .as_ref()
            .filter(|it| it.terms == lease.terms)
        {
            return lease.later.clone_from(&last.later);
        }
        let (cluster, terms) = (self.cluster, lease.terms.unverified());
        let sign = |key: SigningKey| (key.public(), key.signature(&cluster, terms));
        lease.later = self.signers().into_iter().map(sign).collect();
        self.last_lease = Some(lease.clone());
    }

    fn certify(&self, admit: Admit) -> Result<Admission> {
        let mut names = admit.names.clone();
        names.insert(0, host_of(&admit.client_address)?.to_owned());
        let from_ms = self.registry.certificates_from_ms(admit.time_ms);
        let end_ms = Some(from_ms.saturating_add(CERTIFICATE_LIFETIME_MS));
        let issue = |root: &Held| (root.nodes).issue_node(&admit.tls_key, &names, end_ms);
        let later = self.roots().later.iter();
        let later = later.filter_map(|root| Some((root.number, self.keyring.open(root)?)));
        let later = later.map(|(number, root)| Ok((number, issue(&root)?)));
        Ok(admit.admission(issue(self.keyring.first())?, later.collect::<Result<_>>()?))
    }

    fn tell_node(&mut self, to: IncarnationId, message: ToNode) {
        let vouched_for = matches!(
            message,
            ToNode::Admitted(_) | ToNode::Confirmed(_) | ToNode::Fence { .. }
        );
        if vouched_for && self.attested.insert(to) {
            self.network.set_known(self.attested.clone());
        }
        self.courier.tell_node(to, message);
    }

    fn tell_witness(&mut self, to: &Witness, message: &ToWitness) {
        if self.attested.insert(to.id) {
            self.network.set_known(self.attested.clone());
        }
        (self.network).send_to_witness(to.id, &to.address, wire::encode(message).into());
    }

    /// So that they too refuse a replica that has lost its slot.
    fn tell_witnesses_of_retirements(&mut self, evidence: &Evidence, vetting: &Vetting) {
        let witnesses =
            Vec::from_iter(self.registry.view().policy.custody.witnesses.all().cloned());
        for witness in witnesses {
            if let Some(tidings) = Tidings::of(evidence, vetting) {
                self.tell_witness(&witness, &ToWitness::Tidings(Box::new(tidings)));
            }
        }
    }

    fn send(&self, to: IncarnationId, message: &impl Serialize) {
        self.network.reply(to, wire::encode(message).into());
    }

    /// A new term's first blocks are carried on links that have been idle since the last one's.
    fn expect_backlog(&mut self) {
        let term = self.registry.term_led();
        if std::mem::replace(&mut self.term_led, term) != term
            && term.is_some()
            && (self.term_at.replace(std::time::Instant::now()))
                .is_none_or(|at| at.elapsed() >= kedge_core::timing::CALM_TERM)
        {
            for (slot, address) in &self.others {
                self.network.expect_backlog_to_slot(*slot, address);
            }
        }
    }

    fn answer_vote_checks(&mut self) {
        for (mut check, reply) in std::mem::take(&mut self.vote_checks) {
            match self.registry.has_vote(&mut check) {
                Some(has_vote) => _ = reply.send(has_vote),
                None if reply.is_closed() => {}
                None => self.vote_checks.push((check, reply)),
            }
        }
    }

    fn report(&self) {
        self.health
            .set_held(self.registry.awaits_order_to_migrate());
        let (ready, leading) = (self.registry.is_ready(), self.registry.is_leading());
        match (self.health.ready.set(ready.into()), ready) {
            (0, true) => tracing::info!("reaches a quorum"),
            (1, false) => tracing::warn!("reaches no quorum; `kedge status` says why"),
            _ => {}
        }
        let is_fetching = self.registry.is_fetching_log();
        (self.health.is_fetching_log).store(is_fetching, std::sync::atomic::Ordering::Relaxed);
        self.health.voting.set(self.registry.is_voting().into());
        self.health.leading.set(leading.into());
        self.health.needed.set(self.registry.is_needed().into());
    }
}

/// Every replica dials every other, so one direction of a broken path, or one right address, is enough.
pub(super) async fn keep_links(network: Network, others: Vec<(u8, String)>) {
    loop {
        for (slot, address) in &others {
            network.reach_slot(*slot, address);
        }
        tokio::time::sleep(LINK_CHECK).await;
    }
}

/// Only booting servers need an authority, so nothing else would notice that it is gone.
pub(super) async fn watch_authority(
    question: Question,
    probes: Vec<(Format, Question)>,
    address: String,
    inputs: mpsc::Sender<Input>,
) {
    let mut attested = true;
    loop {
        let ruling = tokio::time::timeout(PATIENCE, question.clone().ask(address.clone())).await;
        let failure = ruling.map_or_else(|late| Some(late.into()), Result::err);
        if let Some(why) = failure.as_ref().filter(|_| attested) {
            tracing::warn!("the authority at {address} does not attest: {why}");
        }
        attested = failure.is_none();
        let (address, attests) = (address.clone(), attested);
        let mut unread = None;
        for (format, probe) in probes.iter().filter(|_| attests) {
            let probed = tokio::time::timeout(PATIENCE, probe.clone().ask(address.clone()));
            if matches!(probed.await, Ok(Ok(_))) {
                unread = Some(*format);
                break;
            }
        }
        let _ = inputs
            .send(Input::Authority {
                address,
                attests,
                unread,
            })
            .await;
        tokio::time::sleep(AUTHORITY_CHECK).await;
    }
}
