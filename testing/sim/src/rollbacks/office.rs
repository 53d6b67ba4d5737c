//! What the admins hold and remember.

use std::time::Duration;

use kedge_core::{ids::Nonce, trust::Endorsed};
use kedge_registry::admin::{Action, Order, Recover, Revocation, Status};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::{
    oracle::forks::Effect,
    world::keys::{Admins, Keys},
};

/// Above the ids of the world's own errands.
pub(super) const FIRST_CALL: u64 = 1 << 32;

pub(super) struct Office {
    /// Oldest first. The last are the true admins.
    pub admins: Vec<Admins>,
    pub incident: Incident,
    pub calls: u64,
    pub revoked: Vec<(Revocation, Effect)>,
}

impl Office {
    pub fn new(keys: &Keys) -> Self {
        Self {
            admins: vec![keys.admins.clone()],
            incident: Incident::default(),
            calls: FIRST_CALL,
            revoked: Vec::new(),
        }
    }

    pub fn begin_incident(&mut self, rng: &mut ChaCha8Rng) {
        self.incident = Incident::new(rng.random());
    }

    /// Where no trace of a change of admins is left, the true admins must borrow the former ones' keys.
    pub fn in_office(&self, status: &Status) -> usize {
        let present = status.view.policy.admins.generation;
        let found = self.admins.iter().position(|it| generation(it) == present);
        found.expect("no others were made")
    }

    pub fn true_admins(&self) -> Admins {
        self.admins[self.admins.len() - 1].clone()
    }
}

pub(super) fn generation(admins: &Admins) -> u32 {
    (admins.successions.last()).map_or(0, |it| it.admins.generation)
}

/// What the admin has done about the last disaster.
#[derive(Default)]
pub(super) struct Incident {
    /// Whether to accept a loss rather than wait for the machines that are off.
    pub is_hasty: bool,
    /// With the replica whose challenge it carries.
    pub order: Option<(usize, Box<Endorsed<Order>>)>,
    pub ordered_at: Duration,
    pub advice: Option<(Recover, Duration)>,
    pub last_status: String,
    pub has_gone_back: bool,
    /// Since when a node has refused an open registry.
    pub unheard_since: Option<Duration>,
}

impl Incident {
    pub fn new(is_hasty: bool) -> Self {
        Self {
            is_hasty,
            ..Self::default()
        }
    }

    pub fn terms(&self) -> Option<Recover> {
        match &self.order.as_ref()?.1.statement.action {
            Action::Recover(it) => Some(Recover {
                challenge: Nonce::default(),
                clock_ms: 0,
                ..it.clone()
            }),
            _ => None,
        }
    }
}
