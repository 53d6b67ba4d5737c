//! The other replicas' processes: which are attested, and which their slot is pinned to.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kedge_core::{
    attest::{Attestation, Role},
    format::Format,
    ids::{Hash, IncarnationId, NodeId, PublicKey},
    policy::{Policy, ReleaseState},
    timing::LIVE_FOR,
    trust::TrustRoot,
    view::View,
};

use crate::{
    StartError,
    candidate::Lineage,
    message::{Hello, Pins, Timers},
    time_vote::LEAP,
};

/// Many clones of each slot. A link beyond this gets no greeting until it sends one.
const MAX_LINKS: usize = 64;

pub(crate) struct Fellows {
    /// This process's greeting, with the newest pins that it knows.
    pub hello: Hello,
    /// Processes to greet.
    links: BTreeSet<IncarnationId>,
    attested: BTreeMap<IncarnationId, Fellow>,
    format: Format,
    /// The releases that were revoked when most slots ran others.
    shut_out: BTreeSet<Hash>,
    /// Each slot's platform as this replica's folder remembers it, and those that it remembers leaving.
    remembered: (Vec<NodeId>, BTreeSet<NodeId>),
    /// Further platforms for each slot, until a group has taken up a migrated log.
    pub unsettled: Vec<Vec<NodeId>>,
}

pub(crate) struct Fellow {
    pub slot: u8,
    pub node: NodeId,
    pub key: PublicKey,
    pub region: String,
    pub release: Hash,
    /// The newest format that it reads.
    pub reads: Format,
    /// Its vote for the time, and when that was heard.
    pub vote: Option<(u64, Duration)>,
    /// Its wall clock, likewise.
    pub wall: Option<(u64, Duration)>,
    /// Its timer, as last heard.
    pub timer_ms: u64,
    /// At most how long its last readings were on their way, by this replica's timer, which goes on if its clock stands.
    pub lag_ms: u64,
    /// Its machine's [lag](kedge_core::lag), and when that was heard.
    pub measured: Option<(Duration, Duration)>,
    /// By how much its last vote passed the bar, if it did.
    lead_ms: Option<u64>,
    is_withholding: bool,
    /// When that lead last grew by a leap, or its vote was newly withheld, as after a pause.
    pub leapt_at: Option<Duration>,
}

impl Fellow {
    pub fn machine_lag(&self, now: Duration) -> Option<Duration> {
        let (lag, at) = self.measured?;
        (now < at + LIVE_FOR).then_some(lag)
    }

    pub fn is_revoked(&self, policy: &Policy) -> bool {
        policy.releases.get(&self.release) == Some(&ReleaseState::Revoked)
    }

    pub fn verify(
        attestation: &Attestation,
        id: &IncarnationId,
        trust: &TrustRoot,
    ) -> Result<Self, StartError> {
        let attested = attestation.verify(trust, id)?;
        let Role::Replica { slot } = attested.platform.role else {
            return Err(StartError::NotReplica);
        };
        Ok(Self {
            slot,
            node: attested.node,
            key: attested.platform.key,
            region: attested.platform.region,
            release: attested.claims.measurement,
            reads: Format::of_nonce(attested.claims.nonce),
            vote: None,
            wall: None,
            timer_ms: 0,
            lag_ms: 0,
            measured: None,
            lead_ms: None,
            is_withholding: false,
            leapt_at: None,
        })
    }
}

impl Fellows {
    pub fn new(hello: Hello, format: Format) -> Self {
        Self {
            format,
            hello,
            shut_out: BTreeSet::new(),
            links: BTreeSet::new(),
            attested: BTreeMap::new(),
            remembered: Default::default(),
            unsettled: Vec::new(),
        }
    }

    /// An empty or old log pins platforms that have been replaced. This lets their successors form a group.
    pub fn remember(&mut self, platforms: Vec<NodeId>, former: BTreeSet<NodeId>, view: &View) {
        self.remembered = (platforms, former);
        self.check_remembered(view);
    }

    fn check_remembered(&mut self, view: &View) {
        // † The folder is the host's, so it brings back no platform that the log knows to have left.
        let former = &view.policy.custody.roots.former_replicas;
        if self.remembered.0.iter().any(|it| former.contains(it)) {
            self.remembered = Default::default();
        }
    }

    /// The platform of each slot.
    pub fn pinned(&self) -> impl Iterator<Item = &NodeId> {
        let (platforms, former) = &self.remembered;
        let pins = self.hello.pins.platforms.iter().enumerate();
        pins.map(|(slot, pin)| {
            (platforms.get(slot).filter(|_| former.contains(pin))).unwrap_or(pin)
        })
    }

    pub fn connected(&mut self, id: IncarnationId) {
        if self.links.len() < MAX_LINKS {
            self.links.insert(id);
        }
    }

    pub fn disconnected(&mut self, id: &IncarnationId) {
        self.links.remove(id);
        // A process stays known while there is room, so that a group that is part way through an
        // upgrade from a revoked release does not stop at its next broken link.
        if self.attested.len() > MAX_LINKS {
            self.attested.retain(|id, _| self.links.contains(id));
        }
    }

    pub fn links(&self) -> impl Iterator<Item = IncarnationId> {
        self.links.iter().copied()
    }

    /// Returns whether the process is new here.
    pub fn greet(
        &mut self,
        from: IncarnationId,
        hello: Hello,
        trust: &TrustRoot,
        policy: &Policy,
    ) -> Result<bool, String> {
        let is_new = !self.attested.contains_key(&from);
        if is_new {
            let fellow = Fellow::verify(&hello.attestation, &from, trust);
            let fellow = fellow.map_err(|error| error.to_string())?;
            let pass = hello.pass.verify(&trust.registry, &trust.cluster());
            if !pass.is_ok_and(|pass| pass.incarnation == from) {
                return Err("it does not hold the registry root".into());
            }
            // It is no worse than this process, and the group must be able to restart and restore it.
            let own = self.hello.attestation.verdict.unverified().0.measurement;
            // Nor could it roll to another release, if the first to run that stayed alone.
            let is_needed = fellow.is_revoked(policy) && !self.shut_out.contains(&fellow.release);
            if !(fellow.release == own || is_needed) {
                Lineage::of(&hello.attestation.release.successions)
                    .check_release(&fellow.release, policy)
                    .map_err(|why| format!("its release is not allowed ({why}): upgrade it"))?;
            }
            if fellow.reads < self.format {
                return Err(format!("it can't read format {}: upgrade it", self.format));
            }
            self.attested.insert(from, fellow);
        }
        self.links.insert(from);
        if hello.pins.epoch > self.hello.pins.epoch {
            self.hello.pins = hello.pins;
        }
        Ok(is_new)
    }

    /// From now on, only processes that read this format are heard.
    pub fn require(&mut self, format: Format) {
        self.format = self.format.max(format);
        self.attested.retain(|_, it| it.reads >= format);
    }

    pub fn follow(&mut self, view: &View) {
        self.require(view.format);
        if view.epoch >= self.hello.pins.epoch {
            self.unsettled.clear();
        }
        self.check_remembered(view);
        if view.epoch > self.hello.pins.epoch {
            self.hello.pins = Pins::of(view);
        }
    }

    /// Forgets the processes whose release is revoked, and returns them. They can't greet again.
    pub fn evict_revoked(&mut self, policy: &Policy) -> Vec<IncarnationId> {
        let releases = policy.releases.iter();
        let releases = releases.filter(|it| *it.1 == ReleaseState::Revoked);
        self.shut_out = releases.map(|it| *it.0).collect();
        let revoked = (self.attested).extract_if(.., |_, fellow| fellow.is_revoked(policy));
        revoked.map(|(id, _)| id).collect()
    }

    pub fn is_pinned(&self, fellow: &Fellow) -> bool {
        self.admits(fellow.slot, &fellow.node)
    }

    pub fn admits(&self, slot: u8, node: &NodeId) -> bool {
        let slot = usize::from(slot);
        self.pinned().nth(slot) == Some(node)
            || self.unsettled.iter().any(|it| it.get(slot) == Some(node))
    }

    pub fn get(&self, id: &IncarnationId) -> Option<&Fellow> {
        self.attested.get(id).filter(|it| self.is_pinned(it))
    }

    pub fn iter(&self) -> impl Iterator<Item = (IncarnationId, &Fellow)> {
        self.links().filter_map(|id| Some((id, self.get(&id)?)))
    }

    pub fn record_vote(
        &mut self,
        id: &IncarnationId,
        (clock_ms, bar_ms): (u64, u64),
        now: Duration,
    ) {
        let Some(fellow) = self.attested.get_mut(id) else {
            return;
        };
        let (lead_ms, is_withholding) = (clock_ms.checked_sub(bar_ms), clock_ms == 0);
        let was_withholding = std::mem::replace(&mut fellow.is_withholding, is_withholding);
        let former_ms = std::mem::replace(&mut fellow.lead_ms, lead_ms);
        let has_gained = lead_ms > former_ms.map(|it| it.saturating_add(LEAP.as_millis() as u64));
        if has_gained || (is_withholding && !was_withholding) {
            fellow.leapt_at = Some(now);
        }
        fellow.vote = Some((clock_ms, now));
    }

    pub fn record_wall(&mut self, id: &IncarnationId, wall_ms: Option<u64>, now: Duration) {
        (self.attested.entry(*id)).and_modify(|it| it.wall = wall_ms.map(|ms| (ms, now)));
    }

    pub fn record_lag(&mut self, id: &IncarnationId, timers: Option<Timers>, now: Duration) {
        if let Some((fellow, timers)) = self.attested.get_mut(id).zip(timers) {
            fellow.timer_ms = timers.own_ms;
            fellow.lag_ms = (now.as_millis() as u64).saturating_sub(timers.echo_ms);
        }
    }

    pub fn record_machine_lag(&mut self, id: &IncarnationId, lag: Option<Duration>, now: Duration) {
        (self.attested.entry(*id)).and_modify(|it| it.measured = lag.map(|lag| (lag, now)));
    }

    pub fn forget_votes(&mut self) {
        self.attested.values_mut().for_each(|it| it.vote = None);
    }
}

impl Pins {
    pub fn of(view: &View) -> Self {
        Self {
            epoch: view.epoch,
            platforms: view.policy.replicas.clone(),
        }
    }
}
