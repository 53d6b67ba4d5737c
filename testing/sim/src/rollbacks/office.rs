//! What the admins hold and remember.

use std::time::Duration;

use kedge_core::{ids::NodeId, trust::Endorsed};
use kedge_registry::admin::{Logbook, Order, Recover, Revocation};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::{
    oracle::forks::{Effect, Line},
    world::{
        MachineId,
        keys::{Admins, Keys},
    },
};

/// Above the ids of the world's own errands.
pub(super) const FIRST_CALL: u64 = 1 << 32;

/// A place in [`Office::teams`].
pub(super) type TeamId = usize;

pub(super) struct Office {
    /// All that were ever named, in any history. Nobody destroys a key.
    pub teams: Vec<Team>,
    /// Those who look after the cluster.
    pub present: TeamId,
    pub incident: Incident,
    pub calls: u64,
    pub revoked: Vec<(Revocation, Effect)>,
}

/// The admins of one `admin set`, and their profile.
pub(super) struct Team {
    pub admins: Admins,
    pub logbook: Logbook,
    /// The highest of each that a status has shown them.
    pub founding_seen: u64,
    pub era_seen: u32,
    pub clock_skew_ms: i64,
    /// The highest with which they have signed a recovery.
    used_skew_ms: Option<i64>,
}

impl Team {
    pub fn new(admins: Admins) -> Self {
        let mut logbook = Logbook::default();
        logbook.note_line(&admins.successions, 0);
        Self {
            admins,
            logbook,
            founding_seen: 0,
            era_seen: 0,
            clock_skew_ms: 0,
            used_skew_ms: None,
        }
    }

    pub fn take_its_receipt(&mut self, keys: &Keys) {
        let registry = keys.trust.registry;
        let line = &mut self.admins.successions;
        if let Some(set) = line.pop_if(|it| !it.signatures.contains_key(&registry)) {
            let receipt = keys.root.receipt(&set.admins, &keys.cluster);
            line.push(set.with_receipt(registry, receipt));
            self.logbook.note_line(line, 0);
        }
    }

    pub fn line(&self) -> Line {
        Line::of(&self.admins.successions)
    }
}

impl Office {
    pub fn new(keys: &Keys) -> Self {
        Self {
            teams: vec![Team::new(keys.admins.clone())],
            present: 0,
            incident: Incident::default(),
            calls: FIRST_CALL,
            revoked: Vec::new(),
        }
    }

    pub fn begin_incident(&mut self, rng: &mut ChaCha8Rng) {
        self.incident = Incident::new(rng.random());
    }

    /// Limit A: only a clock can put a recovery after one that no server and no signer remembers. So a team's clock
    /// is never behind one that has dated what its profile may not know.
    pub fn skew_for_a_recovery(&mut self, id: TeamId, last_founding: u64) -> i64 {
        let knows_its_own = self.teams[id].founding_seen == last_founding;
        let unknown = (0..self.teams.len()).filter(|it| *it != id || !knows_its_own);
        let least = unknown.filter_map(|it| self.teams[it].used_skew_ms);
        let skew_ms = least.fold(self.teams[id].clock_skew_ms, i64::max);
        let used = &mut self.teams[id].used_skew_ms;
        *used = (*used).max(Some(skew_ms));
        skew_ms
    }

    pub fn team_of(&self, line: &Line) -> TeamId {
        let found = self.teams.iter().position(|it| it.line() == *line);
        found.expect("no others were named")
    }
}

/// A signed order to recover.
#[derive(Clone)]
pub(super) struct Given {
    pub team: TeamId,
    /// Only its flags.
    pub terms: Recover,
    /// The replica whose challenge it carries.
    pub slot: usize,
    pub order: Box<Endorsed<Order>>,
}

/// What the admin has done about the last disaster.
#[derive(Default)]
pub(super) struct Incident {
    /// Whether to accept a loss rather than wait for the machines that are off.
    pub is_hasty: bool,
    pub order: Option<Given>,
    pub ordered_at: Duration,
    pub advice: Option<(Recover, Duration)>,
    pub last_status: String,
    /// When that last changed.
    pub news_at: Duration,
    pub has_gone_back: bool,
    /// Since when a node has refused an open registry.
    pub unheard_since: Option<Duration>,
    /// Since when the status has told of other admins.
    pub rivalled_since: Option<Duration>,
    /// Since when a restarted cluster has waited for members that the admins would give up.
    pub awaited_since: Option<Duration>,
    /// The nodes that the status has ruled out for `--keep`.
    pub misnamed: Vec<NodeId>,
    /// The nodes that the admin has stopped until the recovery ends.
    pub sidelined: Vec<MachineId>,
    /// Those among them that the status had named as rivals, once for each time.
    pub defeated: Vec<MachineId>,
}

impl Incident {
    pub fn new(is_hasty: bool) -> Self {
        Self {
            is_hasty,
            ..Self::default()
        }
    }

    pub fn terms(&self) -> Option<Recover> {
        self.order.as_ref().map(|it| it.terms.clone())
    }
}
