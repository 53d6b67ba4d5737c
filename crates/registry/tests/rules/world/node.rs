//! A key node without data: it talks to the registry, and takes fixed times for all else.

use std::sync::Arc;

use kedge_core::{
    attest::{Attestation, PlatformCredential, Release},
    audit::AuditHead,
    branches::Mark,
    crypto::SecretKey,
    ids::*,
    log::{Head, Header},
    session::*,
    status::{Refusal, Report},
    trust::Endorsed,
    view::*,
};

use kedge_testkit::keys::Keys;

pub struct Node {
    pub credential: PlatformCredential,
    pub release: Endorsed<Release>,
    pub region: usize,
    pub boot: Boot,
    pub is_up: bool,
    /// Kept across boots, as on a disk.
    pub view: Option<SignedView>,
    pub tip: Option<Header>,
    pub other_tip: Option<Header>,
    pub term_ends: Vec<TermEnd>,
    /// Reported in place of the last head that it has heard of.
    pub applied: Option<Head>,
    /// Every block that it has been sent.
    pub blocks: Vec<Header>,
    /// Shown to a recovery beside `view`.
    pub unproven: Option<SignedView>,
    /// The last of its views that is on probation, and the one from before, which a real node would still have saved.
    pub saved: Option<(ViewSeal, Option<SignedView>)>,
    pub keying: Option<kedge_core::keying::Keying>,
    pub script: Script,
}

/// How a test makes a node misbehave.
#[derive(Clone)]
pub struct Script {
    pub seed: Option<(u32, Hash)>,
    /// From its first confirm as a joiner until it stores new blocks, and from then to a whole state.
    pub exchange_ms: u64,
    pub copy_ms: u64,
    pub claims: bool,
    pub holds: bool,
    pub acks: bool,
    pub is_idle: bool,
    /// Whether it reports that it ignores some of its clients.
    pub is_swamped: bool,
    pub opens: bool,
    /// It confirms every 10 ms, as under load.
    pub is_eager: bool,
    pub anchors: bool,
    /// As the sequencer, it makes blocks under no newer epoch than this.
    pub judges_by: u64,
    pub stalled_term: Option<u64>,
    pub clock_ahead_ms: u64,
    pub audit: Option<AuditHead>,
    pub disk_fails: bool,
    pub withholds_registration: bool,
    pub reaches_all: bool,
    pub tail_version: Option<u64>,
    pub answers_roll_calls: bool,
    pub marked_epoch: u64,
    pub noted: Option<Mark>,
    pub saved_epoch: u64,
}

#[derive(Default)]
pub struct Boot {
    pub tls_key: Vec<u8>,
    pub id: IncarnationId,
    pub keys: Vec<SecretKey>,
    pub proof: Option<Box<kedge_core::proof::Proof>>,
    pub deposit: Option<kedge_core::crypto::Signed<kedge_core::deposit::Deposit>>,
    pub denied: Option<Refusal>,
    pub stamp: Option<Stamp>,
    /// Since its last denial.
    pub confirmed_since: Option<u64>,
    pub fence: Option<Nonce>,
    pub is_rolled_back: bool,
    objection: Option<Mark>,
    pub attestation: Option<Attestation>,
    pub heard: Vec<ToNode>,
    /// The next block that it would make as the sequencer, and when.
    pub chain: Option<(Anchor, u64)>,
    pub home: usize,
    nonce: Option<Nonce>,
    claim_seen: Option<(Hash, u64)>,
    reported: Option<Option<Refusal>>,
    talk_at: u64,
}

impl Default for Script {
    fn default() -> Self {
        Self {
            seed: None,
            exchange_ms: 200,
            copy_ms: 500,
            claims: true,
            holds: true,
            acks: true,
            is_idle: false,
            is_swamped: false,
            opens: true,
            is_eager: false,
            anchors: true,
            judges_by: u64::MAX,
            stalled_term: None,
            clock_ahead_ms: 0,
            audit: None,
            disk_fails: false,
            withholds_registration: false,
            reaches_all: false,
            tail_version: None,
            answers_roll_calls: true,
            marked_epoch: 0,
            noted: None,
            saved_epoch: 0,
        }
    }
}

impl Boot {
    pub fn new(number: u64) -> Self {
        let tls_key = number.to_be_bytes().to_vec();
        Self {
            id: IncarnationId::of_tls_key(&tls_key),
            tls_key,
            ..Self::default()
        }
    }

    pub fn move_to(&mut self, home: usize) {
        (self.home, self.nonce, self.talk_at) = (home, None, 0);
    }
}

impl Node {
    pub fn id(&self) -> NodeId {
        self.credential.node()
    }

    fn slot(&self) -> Option<&Slot> {
        let view = &self.view.as_ref()?.view;
        Some(&view.slots[&view.seat_of(&self.boot.id)?])
    }

    /// `None` once it is whole.
    pub fn progress(&self, now: u64) -> Option<Refusal> {
        let is_anchored = self
            .view
            .as_ref()
            .is_some_and(|it| it.view.secret.is_anchored());
        let since = self.boot.confirmed_since.filter(|_| is_anchored);
        let (Some(slot), Some(since)) = (self.slot(), since) else {
            return Some(Refusal::AwaitingGenesis);
        };
        let Script {
            exchange_ms,
            copy_ms,
            ..
        } = self.script;
        match now - since {
            _ if self.boot.fence.is_some() => Some(Refusal::Fenced),
            _ if self.boot.is_rolled_back => Some(Refusal::RegistryRolledBack),
            _ if self.script.disk_fails => Some(Refusal::Disk("full".into())),
            _ if slot.state == SlotState::Member => None,
            age if age < exchange_ms => Some(Refusal::AwaitingSecret),
            age if age < exchange_ms + copy_ms => Some(Refusal::Copying),
            _ => None,
        }
    }

    pub fn registration(&self, attestation: Attestation) -> ToRegistry {
        ToRegistry::Register(Box::new(Registration {
            attestation,
            tls_key: self.boot.tls_key.clone(),
            peer_address: "peer:1".into(),
            client_address: "client:1".into(),
            names: Vec::new(),
        }))
    }

    pub fn hear(&mut self, now: u64, replica: usize, message: ToNode) {
        let boot = &mut self.boot;
        match &message {
            ToNode::Ruling(..) | ToNode::Disputed | ToNode::Idle(_) | ToNode::Handover(..) => {}
            ToNode::Pong { nonce, .. } if replica == boot.home && boot.nonce != Some(*nonce) => {
                (boot.nonce, boot.talk_at) = (Some(*nonce), now);
            }
            ToNode::Admitted(admission) => {
                boot.proof.clone_from(&admission.proof);
                boot.deposit = admission.deposit.as_deref().cloned();
                (boot.keys, boot.denied, boot.talk_at) = (admission.node_keys.clone(), None, now);
            }
            ToNode::Denied(why) => (boot.denied, boot.confirmed_since) = (Some(why.clone()), None),
            ToNode::Confirmed(confirmed) => self.confirmed(now, confirmed),
            ToNode::Notice(stamp) => {
                let known = boot.stamp.map(|it| (it.epoch, it.term));
                if known < Some((stamp.epoch, stamp.term)) {
                    boot.talk_at = boot.talk_at.min(now + 10);
                }
            }
            ToNode::Fence { attempt, .. } => boot.fence = Some(*attempt),
            ToNode::Unfence { attempt } => drop(boot.fence.take_if(|it| it == attempt)),
            ToNode::Pong { .. } | ToNode::Carried(_) | ToNode::Reach(_) | ToNode::Witnessed(_) => {}
            ToNode::Stands(..) => {}
        }
        self.boot.heard.push(message);
    }

    fn confirmed(&mut self, now: u64, confirmed: &Confirmed) {
        let (boot, stamp) = (&mut self.boot, confirmed.stamp);
        let kept = self
            .view
            .as_ref()
            .map(|it| Mark::of_epoch(it.view.era, it.view.epoch));
        let is_dropped = |seen: &Mark| match &confirmed.view {
            Some(ViewUpdate::Whole(signed)) => signed.view.has_dropped(seen),
            _ => false,
        };
        let known = boot.stamp.map(|it| it.mark()).into_iter().chain(kept);
        let mut known = known.map(|it| self.view.as_ref().map_or(it, |own| own.view.place(it)));
        boot.objection = known.find(|seen| stamp.mark().is_behind(seen) || is_dropped(seen));
        boot.is_rolled_back = boot.objection.is_some();
        if boot.is_rolled_back {
            return;
        }
        boot.stamp = Some(stamp);
        boot.confirmed_since.get_or_insert(now);
        let before = self.saved_view();
        self.follow(confirmed);
        let on_probation = |it: &&SignedView| it.view.branches.on_probation(stamp.stored).is_some();
        let unproven = self.view.as_ref().filter(on_probation);
        self.saved = unproven.map(|it| (it.seal.unverified().clone(), before));
    }

    fn saved_view(&self) -> Option<SignedView> {
        match (&self.saved, &self.view) {
            (Some((seal, saved)), Some(view)) if view.seal.unverified() == seal => saved.clone(),
            _ => self.view.clone(),
        }
    }

    fn follow(&mut self, confirmed: &Confirmed) {
        let next = match confirmed.view.clone() {
            None => return,
            Some(ViewUpdate::Whole(signed)) => signed,
            Some(ViewUpdate::Changes {
                after,
                batches,
                seal,
            }) => {
                let mut view = View::clone(&self.view.as_ref().unwrap().view);
                let known = (view.epoch - after) as usize;
                batches
                    .iter()
                    .skip(known)
                    .for_each(|batch| view.advance(batch));
                assert!(known > batches.len() || view.seal() == *seal.unverified());
                let view = Arc::new(view);
                SignedView { view, seal }
            }
        };
        if self
            .view
            .as_ref()
            .is_none_or(|it| it.view.epoch < next.view.epoch)
        {
            self.view = Some(next);
        }
    }

    /// What it says to its replica now.
    pub fn talk(&mut self, now: u64, unix_ms: u64, keys: &Keys) -> Vec<ToRegistry> {
        let progress = self.progress(now);
        let mut messages = Vec::from_iter(self.genesis(now));
        if now < self.boot.talk_at
            && !self.script.is_eager
            && self.boot.reported.as_ref() == Some(&progress)
        {
            return messages;
        }
        (self.boot.talk_at, self.boot.reported) = (now + 400, Some(progress.clone()));
        let id = super::newest_format(self.release.statement.measurement).in_ping(0);
        let Some(nonce) = self.boot.nonce else {
            return vec![ToRegistry::Ping { id }];
        };
        let view = self.view.as_ref().map(|it| &it.view);
        let has_keys = self.boot.keys.len() > view.map_or(0, |it| it.key_generation as usize);
        if self.boot.denied.is_some() || !has_keys {
            let fits = |it: &Attestation| it.verdict.unverified().0.nonce == nonce;
            let attestation = self
                .boot
                .attestation
                .take()
                .filter(fits)
                .unwrap_or_else(|| {
                    keys.attest(
                        &keys.enclave(&self.credential, &self.release),
                        self.boot.id,
                        nonce,
                    )
                });
            self.boot.attestation = Some(attestation.clone());
            if !self.script.withholds_registration {
                messages.push(self.registration(attestation));
                messages.push(ToRegistry::Ping { id });
            }
        } else {
            let height = self.boot.stamp.map(|it| it.head.height);
            let report = Report {
                doomed_keys: None,
                overdue: Vec::new(),
                seed: self.script.seed,
                served: self.script.is_swamped.then(|| {
                    Box::new(kedge_core::status::Served {
                        ignored_percent: 50,
                        ..Default::default()
                    })
                }),
                waits: Default::default(),
                disk: None,
                height: height.filter(|_| progress.is_none()),
                refusal: progress,
                copied: None,
                lost: None,
                saved_epoch: self.script.saved_epoch,
                marked_epoch: self.script.marked_epoch,
                is_trail_late: false,
                lacks_newest: false,
                asides: 0,
                is_idle: self.script.is_idle,
                lag: None,
                unheard: Default::default(),
                clock_ms: unix_ms + self.script.clock_ahead_ms,
                stalled_term: self.script.stalled_term,
                audit: self.script.audit,
            };
            messages.push(ToRegistry::Confirm(Confirm {
                id: now,
                epoch: view.map_or(0, |it| it.epoch),
                nonces: None,
                report: Some(report),
                takes_stand: false,
            }));
            messages.extend(self.answer_to_the_roll(now));
            if self.script.claims && view.is_some_and(|it| it.secret == SecretState::Unclaimed) {
                let hash = Hash::of("secret", &(self.boot.id, now));
                messages.push(ToRegistry::Claim { hash });
            }
        }
        messages.extend(self.boot.objection.map(ToRegistry::Object));
        messages.extend(self.boot.fence.map(|attempt| self.fenced(attempt)));
        messages
    }

    fn answer_to_the_roll(&self, now: u64) -> Option<ToRegistry> {
        let (view, stamp) = (&self.view.as_ref()?.view, self.boot.stamp?);
        let is_called =
            view.branches.on_probation(stamp.stored).is_some() && stamp.sequencer.is_none();
        (is_called && self.script.answers_roll_calls && !self.boot.is_rolled_back).then(|| {
            ToRegistry::Links(Links {
                id: now,
                remembered: None,
                later_term: None,
                epoch: view.epoch,
                answered: (view
                    .slots
                    .keys()
                    .copied()
                    .filter(|_| self.script.reaches_all))
                .collect(),
                is_unchecked: !self.script.opens,
                was_paused: false,
                tail_version: (self.script.tail_version)
                    .filter(|_| self.script.opens || self.script.disk_fails),
            })
        })
    }

    fn genesis(&mut self, now: u64) -> Option<ToRegistry> {
        let SecretState::Claimed(hash) = self.view.as_ref()?.view.secret else {
            return None;
        };
        let is_owed = self.script.holds && !self.slot()?.holds_claim;
        self.boot.claim_seen.take_if(|(seen, _)| *seen != hash);
        let (_, due) = (self.boot.claim_seen).get_or_insert((hash, now + self.script.exchange_ms));
        (is_owed && now >= *due).then(|| {
            *due = now + 400;
            ToRegistry::Holding { hash }
        })
    }

    fn fenced(&self, attempt: Nonce) -> ToRegistry {
        let is_applied = |head: &Head| {
            (self.tip.as_ref()).is_some_and(|tip| tip.term > 0 && tip.height >= head.height)
        };
        let anchored = self.boot.stamp.map(|it| it.head).filter(is_applied);
        let anchored = (self.applied.or(anchored)).unwrap_or(Header::genesis().head());
        let terms = (self.blocks.iter().chain(&self.tip)).map(|it| it.term);
        let made_up = terms
            .chain([0])
            .map(|term| super::block(term, anchored.height));
        let mut known = (self.blocks.iter().chain(&self.tip).cloned()).chain(made_up);
        let applied = known.find(|it| it.head() == anchored);
        let disk = DiskReport {
            anchored,
            tip: self.tip.clone(),
            term_ends: self.term_ends.clone(),
            applied_version: Some(applied.as_ref().map_or(0, |it| it.version)),
            applied,
            other_tip: self.other_tip.clone(),
            key_generation: None,
        };
        let view = self.saved_view();
        let seal = |it: &SignedView| it.seal.unverified().clone();
        let newer = (self.view.clone()).filter(|it| Some(seal(it)) != view.as_ref().map(seal));
        ToRegistry::Fenced(Box::new(Fenced {
            attempt,
            view,
            unproven: self.unproven.clone().or(newer),
            keying: self.keying.clone(),
            stamp: self.boot.stamp,
            disk: (!self.boot.keys.is_empty() && self.script.opens).then_some(disk),
            highest_stored: None,
            served: None,
            noted: self.script.noted,
            was_paused: false,
        }))
    }
}
