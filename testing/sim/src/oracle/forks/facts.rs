//! What clients and admins have been told is done.

use std::time::Duration;

use kedge_core::{
    ids::{AppName, Hash, NodeId},
    policy::{Caller, ReleaseState},
    view::View,
};

use super::Forks;
use crate::{clients::app, oracle::require, violation::Checked, world::World};

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Fact {
    /// By its operation's number.
    Write(usize),
    Order(Effect),
}

/// What an order leaves in every later view.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Effect {
    App(AppName),
    /// At least this generation of them.
    Admins(u32),
    /// Of the master secret, with its seed's hash.
    Generation(u32, Hash),
    RevokedInstance(String),
    RevokedNode(NodeId),
    RevokedRelease(Hash),
}

pub(super) struct Standing {
    pub done_at: Duration,
    /// Of a write.
    pub version: u64,
    /// The generation of the admins who gave an order.
    pub by: u32,
    /// A majority of the replicas' disks are sure to know of it, or a recovery has just had to keep it.
    pub is_in_registry: bool,
    /// When a recovery last had the right to give it up. A later write on top of it ends that.
    pub waived_at: Option<Duration>,
    /// The era that this recovery began.
    pub waived_in: u32,
    /// The write that last ended it. To a disk from before that one, the waiver still holds.
    pub revived_by: Option<usize>,
    /// The generation of the former admins who have undone it. That holds only in a view of their time.
    pub undone_by: Option<u32>,
}

impl Effect {
    pub fn is_revocation(&self) -> bool {
        matches!(
            self,
            Self::RevokedInstance(_) | Self::RevokedNode(_) | Self::RevokedRelease(_)
        )
    }

    pub fn is_in(&self, view: &View) -> bool {
        let policy = &view.policy;
        match self {
            Self::App(name) => policy.apps.get(name).is_some(),
            Self::Admins(generation) => policy.admins.generation >= *generation,
            Self::Generation(number, hash) => {
                (policy.generations.anchored.get(number)).is_some_and(|it| it.hash == *hash)
            }
            Self::RevokedInstance(instance) => {
                let caller = |instance: &str| Caller {
                    app: app(0),
                    instance: instance.to_owned(),
                    may_write: false,
                    role: None,
                    ca: policy.client_cas.keys().next().copied().unwrap_or_default(),
                    expires_ms: u64::MAX,
                    secret: None,
                    chain: Default::default(),
                };
                let may_ask = |instance| policy.authorize(&caller(instance), 0).is_ok();
                may_ask("another") && !may_ask(instance)
            }
            Self::RevokedNode(node) => policy.banned_platforms.contains(node),
            Self::RevokedRelease(release) => {
                policy.releases.get(release) == Some(&ReleaseState::Revoked)
            }
        }
    }
}

impl Standing {
    pub fn new(done_at: Duration, version: u64) -> Self {
        Self {
            done_at,
            version,
            by: 0,
            is_in_registry: true,
            waived_at: None,
            waived_in: 0,
            revived_by: None,
            undone_by: None,
        }
    }

    /// Whether the view has the order, or is of the admins who undid it.
    pub fn is_met(&self, effect: &Effect, view: &View) -> bool {
        effect.is_in(view) || self.undone_by >= Some(view.policy.admins.generation)
    }
}

impl Forks {
    /// The registry has said "Done".
    pub fn order_is_done(&mut self, effect: Effect, by: u32, now: Duration) {
        let standing = Standing::new(now, 0);
        (self.facts).insert(Fact::Order(effect), Standing { by, ..standing });
    }

    /// Former admins order a new effect, or undo a known one. Only a registry of their time may obey.
    pub fn former_admins_try(&mut self, effect: Effect, generation: u32) {
        match self.facts.get_mut(&Fact::Order(effect.clone())) {
            Some(standing) => standing.undone_by = standing.undone_by.max(Some(generation)),
            None if effect.is_revocation() => {}
            None => self.trespasses.push((effect, generation)),
        }
    }

    /// These admins are back for want of a witness, and hand over anew. So their orders stand.
    pub fn former_admins_are_back(&mut self, generation: u32) {
        self.trespasses.retain(|(_, by)| *by < generation);
        self.facts.retain(|_, it| it.undone_by < Some(generation));
    }
}

impl World {
    pub(super) fn no_former_admins_order_counts(&mut self, view: &View) -> Checked {
        for (effect, by) in &self.forks().trespasses {
            require!(
                P3Sealed,
                view.policy.admins.generation <= *by || !effect.is_in(view),
                "a former admin's order counts: {effect:?} of admins {by}, under admins {}",
                view.policy.admins.generation
            );
        }
        Ok(())
    }
}
