//! A real node in seat 0 of three members. All else happens only when a test says so.

use std::{sync::Arc, time::Duration};

use crate::MemDisk;
use kedge_core::{
    audit::AuditHead,
    branches::{Branch, Cause, Version},
    crypto::{Sealed, SecretKey, SigningKey, UnsealKey},
    derive::MasterSecret,
    format::Format,
    ids::{Hash, IncarnationId, NodeId, Nonce},
    log::{Block, Head, Header},
    policy::{Caller, PolicyChange, Quota},
    proof::{Proof, Seating},
    seats::Seat,
    session::{Admission, Confirmed, Fenced, Stamp, ToNode, ToRegistry},
    status::Refusal,
    trust::TrustRoot,
    view::{Change, Incarnation, SecretState, SignedView, Slot, SlotState, View, ViewUpdate},
};
use kedge_node::{
    AckGroup, Answer, Ask, Clock, Envelope, Event, Job, Message, Node, Output, Reply, Route, Setup,
    Spread, exchange_binding,
};
use kedge_store::Tuning;
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

pub const ME: Seat = 0;
pub const SEQUENCER: Seat = 1;
pub const OTHER: Seat = 2;
pub const MOMENT: Duration = Duration::from_millis(10);
pub const SECOND: Duration = Duration::from_secs(1);

pub struct Script {
    root: TrustRoot,
    pub node: Node,
    pub disk: Arc<MemDisk>,
    /// What the registry would say now.
    pub view: View,
    pub stamp: Stamp,
    /// The anchored head's.
    pub header: Header,
    /// While it is set, the node's syncs wait here.
    pub held_syncs: Option<Vec<Job>>,
    /// While it is set, the node's store never opens.
    pub is_slow_to_open: bool,
    /// While it is set, a write of the sealed file with this name never ends.
    pub stuck_file: Option<&'static str>,
    pub outputs: Vec<Output>,
    pub now: Duration,
    pub unix_ms: u64,
}

pub fn key(byte: u8) -> SecretKey {
    SecretKey::from_bytes([byte; 32])
}

pub fn secret() -> MasterSecret {
    MasterSecret::from_key(key(1))
}

pub fn root() -> TrustRoot {
    root_at(Format::NEWEST)
}

fn root_at(format: Format) -> TrustRoot {
    TrustRoot {
        registry: SigningKey::from_seed(&key(2)).public(),
        replicas: vec![NodeId::default(); 3],
        min_nodes: 3,
        ..TrustRoot::empty(format)
    }
}

pub fn caller() -> Caller {
    Caller {
        app: "pay".parse().unwrap(),
        instance: "web".into(),
        may_write: true,
        role: None,
        ca: Hash::of_bytes(&root().client_ca),
        expires_ms: u64::MAX,
        secret: None,
        chain: Default::default(),
    }
}

/// An empty block.
pub fn child_of(parent: &Header) -> Block {
    let header = Header {
        height: parent.height + 1,
        parent: parent.head().hash,
        term: parent.term.max(1),
        ..parent.clone()
    };
    block(header)
}

pub fn block(header: Header) -> Block {
    Block::new(header, Vec::new(), Vec::new())
}

pub fn seal(secret: &MasterSecret, binding: &[u8]) -> Answer {
    let (recipient, mut rng) = (unseal_key().public(), ChaCha20Rng::seed_from_u64(0));
    Answer::Secret(Sealed::new(secret.key(), &recipient, binding, &mut rng).unwrap())
}

fn unseal_key() -> UnsealKey {
    UnsealKey::from_seed(&key(3))
}

/// Of the process that took its seat at this epoch.
fn tls_key(epoch: u64) -> Vec<u8> {
    epoch.to_be_bytes().into()
}

fn start_node(root: &TrustRoot, disk: &Arc<MemDisk>, epoch: u64) -> Node {
    let setup = Setup {
        root: root.clone(),
        node: NodeId([ME as u8; 16]),
        region: "a".into(),
        tls_key: tls_key(epoch),
        unseal_key: unseal_key(),
        sealing_key: key(4),
        peer_address: String::new(),
        client_address: String::new(),
        names: Vec::new(),
        disk: disk.clone(),
        seed: key(5).subkey("boot", &tls_key(epoch)),
    };
    Node::with_tuning(setup, Tuning::tiny())
}

/// Ways to start.
impl Script {
    /// Registered, and without the secret.
    pub fn joining() -> Self {
        Self::joining_at(Format::NEWEST)
    }

    /// Registered, in a cluster that has no secret yet.
    pub fn before_the_genesis() -> Self {
        Self::registered(Format::NEWEST, SecretState::Unclaimed)
    }

    fn joining_at(format: Format) -> Self {
        let (generation, hash) = (0, secret().hash());
        Self::registered(format, SecretState::Anchored { generation, hash })
    }

    fn registered(format: Format, secret: SecretState) -> Self {
        let (root, disk, header) = (root_at(format), MemDisk::new(), Header::genesis());
        let mut script = Self {
            node: start_node(&root, &disk, 0),
            disk,
            view: View {
                format: format.max(Format::OLDEST),
                ..View::first(&root)
            },
            root,
            stamp: Stamp {
                era: 0,
                epoch: 0,
                term: 1,
                sequencer: None,
                head: header.head(),
                stored: 0,
                time_ms: 0,
                leader: 0,
            },
            header,
            held_syncs: None,
            is_slow_to_open: false,
            stuck_file: None,
            unix_ms: 0,
            outputs: Vec::new(),
            now: Duration::ZERO,
        };
        script.change(Change::Secret(secret));
        script.change_policy(PolicyChange::App(caller().app, Quota::default()));
        script.replace(SEQUENCER);
        script.replace(OTHER);
        script.stamp.sequencer = Some(script.process(SEQUENCER));
        script.reboot();
        script.confirm();
        script
    }

    pub fn serving() -> Self {
        Self::serving_at(Format::NEWEST)
    }

    /// A cluster that began at this format, and has been raised only if it is no longer served.
    pub fn serving_at(format: Format) -> Self {
        let mut script = Self::joining_at(format);
        let (holder, id, nonce) = script.await_secret_question();
        let binding = exchange_binding(&script.root.cluster(), &holder, &script.process(ME), nonce);
        let answer = seal(&secret(), &binding);
        script.hear(holder, Message::Answer { id, answer });
        script.confirm();
        script.commit();
        script.confirm();
        assert_eq!(script.refusal(), None);
        script.outputs.clear();
        script
    }

    pub fn sequencing() -> Self {
        let mut script = Self::serving();
        script.begin_term(ME);
        script
    }
}

/// The registry's part. The node hears of a change only at its next confirm or notice.
impl Script {
    pub fn change(&mut self, change: Change) {
        self.view.advance(&[change]);
        self.stamp.epoch = self.view.epoch;
    }

    pub fn change_policy(&mut self, change: PolicyChange) {
        self.change(Change::Policy(change));
    }

    /// Gives the seat to a new process.
    pub fn replace(&mut self, seat: Seat) {
        let since_epoch = self.view.epoch + 1;
        let slot = Slot {
            node: NodeId([seat as u8; 16]),
            region: "a".into(),
            issuer: None,
            state: SlotState::Member,
            leaving: false,
            holds_claim: true,
            accepts_loss: false,
            is_silent: false,
            incarnation: Some(Incarnation {
                id: IncarnationId::of_tls_key(&tls_key(since_epoch)),
                seal_key: unseal_key().public(),
                release: Hash::default(),
                peer_address: String::new(),
                client_address: String::new(),
                since_epoch,
            }),
        };
        self.change(Change::Slot(seat, Arc::new(slot)));
    }

    pub fn process(&self, seat: Seat) -> IncarnationId {
        self.view.incarnation(seat).unwrap().id
    }

    pub fn reboot(&mut self) {
        self.replace(ME);
        (self.node, self.now) = (
            start_node(&self.root, &self.disk, self.view.epoch),
            Duration::ZERO,
        );
        self.outputs.clear();
        self.admit(1);
    }

    /// With this many generations of keys.
    pub fn admit(&mut self, keys: u8) {
        let seating = Seating {
            node: NodeId([ME as u8; 16]),
            release: Hash::default(),
            view: self.view.mark(),
        };
        // The node only passes it on, so it needs no signature.
        let proof = Proof::new(seating, &[], &self.root.cluster());
        self.tell(ToNode::Admitted(Admission {
            proof: (self.view.format >= Format::V7).then(|| proof.into()),
            audit_head: None,
            audit_keys: Vec::new(),
            deposit: None,
            guards: self.view.policy.custody.guards.clone(),
            is_format_4: true,
            later: Vec::new(),
            node_keys: (6..6 + keys).map(key).collect(),
            certificate: Vec::new(),
        }));
    }

    /// As a new group does. `leap` is over 2^20.
    pub fn start_cold(&mut self, leap: u64) {
        let after = self.stamp.mark();
        self.view.epoch += leap;
        (self.stamp.epoch, self.stamp.term) = (self.view.epoch, self.stamp.term + leap);
        self.view.branches.0.push(Branch {
            cause: Cause::ColdStart,
            group: 0,
            key_generation: self.view.key_generation,
            began_ms: self.unix_ms,
            stopped_ms: 0,
            unsure_term: None,
            void_below: 0,
            root: None,
            era: self.view.era,
            epoch: self.view.epoch,
            term: self.stamp.term,
            after,
            version: Version::Exactly(self.header.version),
            first_version: 0,
            weighed: Default::default(),
        });
    }

    /// Gives the node a block of the present term, and anchors it.
    pub fn commit_in_term(&mut self) {
        let block = block(Header {
            term: self.stamp.term,
            floor: self.view.epoch,
            ..child_of(&self.header).header().clone()
        });
        self.spread(&block);
        self.anchor(&block);
    }

    pub fn begin_term(&mut self, sequencer: Seat) {
        self.stamp.term += 1;
        self.stamp.sequencer = Some(self.process(sequencer));
        self.confirm();
    }

    /// As a block that the registry carries, and no majority has stored.
    pub fn carry(&mut self, block: &Block) {
        (self.header, self.stamp.head) = (block.header().clone(), block.head());
    }

    pub fn anchor(&mut self, block: &Block) {
        self.carry(block);
        self.stamp.stored = block.head().height;
    }

    /// Gives the node the next block, and anchors it.
    pub fn commit(&mut self) {
        let block = child_of(&self.header);
        self.spread(&block);
        self.anchor(&block);
    }

    pub fn tell(&mut self, message: ToNode) {
        self.handle(Event::Registry { slot: 0, message });
    }

    pub fn confirm(&mut self) {
        let id = self.await_round();
        self.answer(self.confirmed(id));
    }

    /// Waits for a round that starts after this call.
    pub fn await_round(&mut self) -> u64 {
        self.await_new(|output| match output {
            Output::Registry {
                message: ToRegistry::Confirm(confirm),
                ..
            } => Some(confirm.id),
            _ => None,
        })
    }

    /// Has a request begin a round at once, and forgets the earlier outputs.
    pub fn begin_round(&mut self) -> kedge_core::session::Confirm {
        self.outputs.clear();
        self.handle(Event::Request(kedge_node::Request::Confirm {
            token: u64::MAX,
            read: false,
            nonces: None,
        }));
        self.pass(MOMENT);
        let newest = self.outputs.iter().rev().find_map(|output| match output {
            Output::Registry {
                message: ToRegistry::Confirm(it),
                ..
            } => Some(it.clone()),
            _ => None,
        });
        newest.expect("it asks")
    }

    pub fn confirmed(&self, id: u64) -> Confirmed {
        Confirmed {
            id,
            stamp: self.stamp,
            view: Some(ViewUpdate::Whole(self.signed_view(&key(2)))),
            lease: None,
            now: None,
            starved: Default::default(),
            audit_head: (self.view.format >= Format::V7).then(|| self.anchored_trail()),
        }
    }

    /// All that the node has sealed. A test may start its trail only after the last confirm.
    fn anchored_trail(&self) -> AuditHead {
        self.node.gate().audit_head().unwrap_or(AuditHead {
            chain: Nonce::default(),
            batches: 0,
            records: 0,
            hash: Hash::default(),
        })
    }

    pub fn answer(&mut self, confirmed: Confirmed) {
        self.tell(ToNode::Confirmed(Box::new(confirmed)));
    }

    pub fn signed_view(&self, seed: &SecretKey) -> SignedView {
        SignedView {
            view: Arc::new(self.view.clone()),
            seal: SigningKey::from_seed(seed).sign(&self.root.cluster(), self.view.seal()),
        }
    }

    /// Starts a recovery, and returns the node's report.
    pub fn fence(&mut self) -> Fenced {
        let attempt = Nonce::default();
        self.tell(ToNode::Fence {
            attempt,
            keeps_all: true,
        });
        self.admit(1);
        self.await_new(|output| match output {
            Output::Registry {
                message: ToRegistry::Fenced(fenced),
                ..
            } => Some(Fenced::clone(fenced)),
            _ => None,
        })
    }
}

/// The peers' part.
impl Script {
    pub fn envelope(&self, message: Message) -> Envelope {
        Envelope {
            era: self.view.era,
            epoch: self.view.epoch,
            message,
        }
    }

    pub fn hear(&mut self, from: IncarnationId, message: Message) {
        let envelope = self.envelope(message);
        self.handle(Event::Peer { from, envelope });
    }

    pub fn news_of(&self, block: &Block) -> Spread {
        Spread {
            term: self.stamp.term,
            block: Some(block.clone()),
            anchored: self.stamp.head,
            stored: self.stamp.stored,
            route: Route {
                heard: [ME].into_iter().collect(),
                ..Route::default()
            },
        }
    }

    pub fn spread(&mut self, block: &Block) {
        let news = Message::Spread(self.news_of(block));
        self.hear(self.process(SEQUENCER), news);
    }

    pub fn ack_of(&self, seat: Seat, head: Head) -> Message {
        let (whole, tail) = ([seat].into_iter().collect(), Default::default());
        Message::Acks {
            term: self.stamp.term,
            groups: vec![AckGroup {
                head,
                whole,
                tail,
                lost: None,
            }],
        }
    }

    pub fn await_question(&mut self) -> (IncarnationId, u64, Ask) {
        self.await_new(|output| match output {
            Output::Peer { to, envelope, .. } => match &envelope.message {
                Message::Ask { id, ask } => Some((*to, *id, ask.clone())),
                _ => None,
            },
            _ => None,
        })
    }

    pub fn await_secret_question(&mut self) -> (IncarnationId, u64, Nonce) {
        match self.await_question() {
            (holder, id, Ask::Secret { nonce }) => (holder, id, nonce),
            other => panic!("the node asked for {other:?}"),
        }
    }
}

/// The host's part, and what the node has done.
impl Script {
    pub fn clock(&self) -> Clock {
        Clock {
            since_boot: self.now,
            unix_ms: self.unix_ms,
        }
    }

    pub fn handle(&mut self, event: Event) {
        self.node.handle(self.clock(), event);
        self.drain();
    }

    pub fn pass(&mut self, time: Duration) {
        for _ in 0..time.as_millis() / MOMENT.as_millis() {
            self.now += MOMENT;
            self.drain();
        }
    }

    /// Runs those that wait. Later ones wait in turn.
    pub fn finish_syncs(&mut self) {
        for job in self.held_syncs.replace(Vec::new()).unwrap() {
            self.handle(Event::Done(job.run()));
        }
    }

    pub fn refusal(&self) -> Option<Refusal> {
        self.node.gate().standing().refusal().cloned()
    }

    pub fn sent(&self) -> impl Iterator<Item = (IncarnationId, &Message)> {
        self.outputs.iter().filter_map(|output| match output {
            Output::Peer { to, envelope, .. } => Some((*to, &envelope.message)),
            _ => None,
        })
    }

    pub fn replies(&self) -> impl Iterator<Item = &Reply> {
        self.outputs.iter().filter_map(|output| match output {
            Output::Reply(reply) => Some(reply),
            _ => None,
        })
    }

    pub fn has_passed_on_ack(&self, seat: Seat, head: Head) -> bool {
        let names = |group: &AckGroup| {
            group.head == head && (group.whole.contains(seat) || group.tail.contains(seat))
        };
        self.sent().any(|(_, message)| {
            matches!(message, Message::Acks { groups, .. } if groups.iter().any(names))
        })
    }

    pub fn has_acked(&self, block: &Block) -> bool {
        self.has_passed_on_ack(ME, block.head())
    }

    pub fn has_applied(&self, block: &Block) -> bool {
        let is_it = |it: &Output| matches!(it, Output::Applied(it) if it.head() == block.head());
        self.outputs.iter().any(is_it)
    }

    /// Waits a moment first, since the anchor of a carried block is held back.
    pub fn has_asked_to_anchor(&mut self) -> bool {
        self.pass(MOMENT);
        self.outputs.iter().any(|output| match output {
            Output::Registry { message, .. } => matches!(message, ToRegistry::Anchor(_)),
            _ => false,
        })
    }

    /// The newest that this node has sent down the tree.
    pub fn last_block(&self) -> Option<Block> {
        let blocks = self.sent().filter_map(|(_, message)| match message {
            Message::Spread(spread) => spread.block.clone(),
            _ => None,
        });
        blocks.last()
    }

    pub fn await_new<T>(&mut self, pick: impl Fn(&Output) -> Option<T>) -> T {
        let (seen, deadline) = (self.outputs.len(), self.now + 10 * SECOND);
        loop {
            self.pass(MOMENT);
            if let Some(found) = self.outputs[seen..].iter().find_map(&pick) {
                return found;
            }
            assert!(self.now < deadline, "the node never sent it");
        }
    }

    fn drain(&mut self) {
        while let Some(output) = self.node.poll(self.clock()) {
            match (output, &mut self.held_syncs) {
                (Output::Job(job), Some(held)) if job.is_urgent() => held.push(job),
                (Output::Job(job), _) if self.is_slow_to_open && job.opens_store() => {}
                (Output::Job(job), _) if self.stuck_file.is_some_and(|it| job.keeps(it)) => {}
                (Output::Job(job), _) => self.node.handle(self.clock(), Event::Done(job.run())),
                (output, _) => self.outputs.push(output),
            }
        }
    }
}
