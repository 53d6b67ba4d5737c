//! A process's own check of the servers at the other ends of its links, back to the admins' signatures.
//!
//! The registry's word, or its root, is needed too, and is not enough. What is known here only grows
//! stricter, and outlasts a boot in the folder's [`Memory`].

use std::{collections::HashMap, sync::Arc};

use kedge_core::{
    attest::{self, Attestation, Evidence},
    guard::{Guard, ReplicaPapers},
    ids::{IncarnationId, NodeId},
    trust::{Succession, TrustRoot},
    wire,
};
use kedge_net::{Endpoint, Peer, Role};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::genesis::{Memory, RegistryMemo};

/// For each of two chains of successions, in a handshake of 64 KiB.
const SHOWN_BYTES: usize = 12 << 10;
/// Beyond this all are forgotten, and each must link again.
const MAX_PROCESSES: usize = 1 << 16;

pub struct Vetting {
    trust: Arc<TrustRoot>,
    /// Whether it is a replica's.
    registers_nodes: bool,
    known: Mutex<Known>,
    /// How many successions the last evidence took that had more than are known, or 0.
    pub(crate) wanted: watch::Sender<usize>,
}

#[derive(Default)]
struct Known {
    /// The longest seen, for evidence that had no room for all of its own.
    successions: Vec<Succession>,
    /// For the same purpose, on anyone's word. They may lead to admins who never ruled.
    fetched: Vec<Succession>,
    registry: Option<Arc<RegistryMemo>>,
    processes: HashMap<IncarnationId, ReplicaPapers>,
    /// Those that this process has disk keys for. No file or view takes one back while it has them.
    guards: Vec<Guard>,
}

/// For a link's certificate. Successions for which it has no room are only counted.
pub fn show(mut evidence: Evidence) -> Vec<u8> {
    let left_out = evidence.successions_mut().map(|chain| {
        let fits = |from: &usize| wire::encode(&chain[*from..]).len() <= SHOWN_BYTES;
        let from = (0..chain.len()).find(fits).unwrap_or(chain.len());
        chain.drain(..from).count()
    });
    wire::encode(&(evidence, left_out))
}

impl Vetting {
    /// `successions` are those that this process has from its own papers.
    pub fn new(trust: Arc<TrustRoot>, successions: Vec<Succession>, memory: &Memory) -> Self {
        let known = Mutex::new(Known {
            successions,
            ..Known::default()
        });
        let vetting = Self {
            trust,
            registers_nodes: false,
            known,
            wanted: watch::Sender::new(0),
        };
        vetting.note(memory);
        vetting
    }

    pub(crate) fn for_replica(self) -> Self {
        Self {
            registers_nodes: true,
            ..self
        }
    }

    pub(crate) fn guard(self: &Arc<Self>, endpoint: Endpoint) -> Endpoint {
        let vetting = self.clone();
        endpoint.vetting(move |peer, shown| vetting.check(peer, shown))
    }

    pub(crate) fn note(&self, memory: &Memory) {
        let mut known = self.known.lock();
        known.registry = memory.registry().cloned();
        if let Some(memo) = memory.registry()
            && memo.successions.len() >= known.successions.len()
        {
            known.successions.clone_from(&memo.successions);
        }
    }

    pub(crate) fn memo(&self) -> Option<Arc<RegistryMemo>> {
        self.known.lock().registry.clone()
    }

    pub(crate) fn trust(&self) -> &TrustRoot {
        &self.trust
    }

    pub(crate) fn take_fetched(&self, successions: Vec<Succession>) {
        self.known.lock().fetched = successions;
    }

    /// † Asked at each message, since a link may be older than its replica's departure.
    pub(crate) fn still_admits(&self, peer: &Peer) -> bool {
        self.known.lock().judge(peer).is_ok()
    }

    pub(crate) fn papers_of(&self, peer: &Peer) -> Option<ReplicaPapers> {
        self.known.lock().processes.get(&peer.id).cloned()
    }

    #[cfg(test)]
    pub(crate) fn suppose(&self, process: IncarnationId, papers: ReplicaPapers) {
        self.known.lock().processes.insert(process, papers);
    }

    /// Holds every replica to it. Returns whether it is new.
    pub(crate) fn enforce(&self, guard: &Guard) -> bool {
        let mut known = self.known.lock();
        let is_new = !known.guards.contains(guard);
        if is_new {
            known.guards.push(guard.clone());
        }
        is_new
    }

    pub(crate) fn keep_guards(&self, is_needed: impl Fn(&Guard) -> bool) {
        self.known.lock().guards.retain(is_needed);
    }

    /// † In a cluster whose attestations carry no claims, the authority's key alone could attest a process as any platform's.
    pub(crate) fn may_register(&self, process: &IncarnationId, attestation: &Attestation) -> bool {
        let platform = NodeId::of_platform(&attestation.certificate.unverified().key);
        let known = self.known.lock();
        self.trust.charter.format.has_custody()
            || (known.processes.get(process)).is_some_and(|it| it.platform == platform)
    }

    /// `shown` is from the certificate of the link's key.
    fn check(&self, peer: &Peer, shown: Option<&[u8]>) -> Result<(), String> {
        let role = match peer.role {
            Role::Replica { slot } => attest::Role::Replica { slot },
            // Its attestation has the same evidence.
            _ if self.registers_nodes && self.trust.charter.format.has_custody() => return Ok(()),
            _ => attest::Role::Node,
        };
        let known = self.known.lock();
        let Some(shown) = shown else {
            // † Whoever has the registry's root can put any key in the view.
            // A node without evidence gets a link, so that a replica can tell it why it can't register.
            let is_excused = self.registers_nodes && role == attest::Role::Node;
            return is_excused
                .then_some(())
                .ok_or("it shows no evidence".into());
        };
        let (mut evidence, left_out): (Evidence, [usize; 2]) =
            wire::decode(shown).map_err(|why| why.to_string())?;
        let needed = left_out
            .into_iter()
            .max()
            .filter(|it| *it > known.successions.len());
        let want = |why: String| {
            needed.inspect(|it| _ = self.wanted.send_replace(*it));
            why
        };
        for (chain, count) in evidence.successions_mut().into_iter().zip(left_out) {
            let earlier = (known.successions.get(..count)).or(known.fetched.get(..count));
            let earlier = earlier
                .ok_or_else(|| want("its admins are newer than this process knows".into()))?;
            chain.splice(..0, earlier.iter().cloned());
        }
        drop(known);
        let platform = evidence.verify_peer(&self.trust, &peer.id, role);
        let platform = platform.map_err(|why| want(why.to_string()))?;
        let mut known = self.known.lock();
        if known.processes.len() >= MAX_PROCESSES {
            known.processes.clear();
        }
        if role != attest::Role::Node || self.registers_nodes {
            let [chain, _] = evidence.successions_mut();
            let admins = chain.iter().map(|it| it.admins.hash()).collect();
            (known.processes).insert(peer.id, ReplicaPapers { platform, admins });
        }
        Ok(known.judge(peer)?)
    }
}

impl Known {
    /// A replica that took its slot while this process was away is known only by its certificate.
    fn judge(&self, peer: &Peer) -> Result<(), &'static str> {
        let Role::Replica { slot } = peer.role else {
            return Ok(());
        };
        let papers = (self.processes.get(&peer.id)).ok_or("it shows no evidence")?;
        // † A host can delete what the folder remembers.
        if !self.guards.iter().all(|it| it.admits(papers)) {
            return Err("this node's disk has keys from after its time");
        }
        (self.registry.as_ref()).map_or(Ok(()), |memo| judge_by(memo, slot, papers))
    }
}

pub(crate) fn judge_by(
    memo: &RegistryMemo,
    slot: u8,
    ReplicaPapers { platform, admins }: &ReplicaPapers,
) -> Result<(), &'static str> {
    let present = memo.successions.last().map(|it| &it.admins);
    match memo.replicas.get(usize::from(slot)) == Some(platform) {
        true => Ok(()),
        // † It has the root, and so has whoever has its platform's key.
        _ if memo.roots.former_replicas.contains(platform) => Err("it has lost its slot"),
        // † Whoever ran `init` may have had all of the first admins' keys.
        _ if present.is_some_and(|it| !admins.contains(&it.hash())) => {
            Err("it has no slot, and former admins certified it")
        }
        _ => Ok(()),
    }
}
