//! What clients and admins have been told is done.

use std::time::Duration;

use kedge_core::{
    ids::{AppName, Hash, NodeId},
    policy::{Caller, ReleaseState},
    view::View,
};

use super::{Forks, Line};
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
    /// The hash of an `admin set`.
    Admins(Hash),
    /// Of the master secret, with its seed's hash.
    Generation(u32, Hash),
    RevokedInstance(String),
    RevokedNode(NodeId),
    RevokedRelease(Hash),
}

pub(crate) struct Standing {
    pub done_at: Duration,
    /// Of a write.
    pub version: u64,
    /// The admins who gave an order.
    pub by: Line,
    /// Their heirs who had taken office before that, in any history.
    pub heirs: Vec<Line>,
    /// No majority of key nodes followed the registry then, so the command says "In the registry only".
    pub is_unsaved: bool,
    /// A majority of the replicas' disks are sure to know of it, or a recovery has just had to keep it.
    pub is_in_registry: bool,
    /// The admins out of office who have tried to undo it. That holds only where they rule.
    pub undone_by: Vec<Line>,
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
            Self::Admins(set) => policy.successions.iter().any(|it| it.admins.hash() == *set),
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
            by: Line::default(),
            heirs: Vec::new(),
            is_unsaved: false,
            is_in_registry: true,
            undone_by: Vec::new(),
        }
    }

    /// Whether the view has the order, or is of the admins who undid it.
    pub fn is_met(&self, effect: &Effect, view: &View) -> bool {
        effect.is_in(view) || self.undone_by.contains(&Line::in_office(view))
    }
}

impl Forks {
    /// The admins in office take it back.
    pub fn order_is_undone(&mut self, effect: Effect) -> Option<(Fact, Standing)> {
        self.facts.remove_entry(&Fact::Order(effect))
    }

    /// They failed to take it back.
    pub fn order_still_stands(&mut self, undone: Option<(Fact, Standing)>) {
        self.facts.extend(undone);
    }

    /// Admins out of office order a new effect, or undo a known one. Only a registry of their time may obey.
    pub fn other_admins_try(&mut self, effect: Effect, by: Line) {
        match self.facts.get_mut(&Fact::Order(effect.clone())) {
            Some(standing) => standing.undone_by.push(by),
            None if effect.is_revocation() => {}
            None => self.trespasses.push((effect, by)),
        }
    }

    /// What these admins have ordered out of office may stand from now on.
    pub fn forgive_trespasses(&mut self, are_forgiven: impl Fn(&Line) -> bool) {
        self.trespasses.retain(|(_, by)| !are_forgiven(by));
        self.facts
            .retain(|_, it| !it.undone_by.iter().any(&are_forgiven));
    }
}

impl World {
    /// The registry has said "Done". No key node need have saved it yet.
    pub(crate) fn order_is_done(&mut self, effect: Effect, by: Line) {
        let (now, may_be_outranked) = (self.now, self.may_be_outranked());
        let is_unsaved = self.ready_leader().map(|it| it.status()).is_some_and(|it| {
            it.recovery.is_some()
                || !it.objectors.is_empty()
                || it.view.branches.on_probation(it.stamp.stored).is_some()
        });
        let is_blank =
            (self.ready_leader()).is_some_and(|it| is_unsaved && !it.view().secret.is_anchored());
        let forks = self.forks();
        let heirs = forks.took_office.iter().filter(|it| it.succeeds(&by));
        let standing = Standing {
            heirs: heirs.cloned().collect(),
            by,
            is_unsaved,
            // Only then does the command warn that the order could be lost.
            is_in_registry: !(is_unsaved && may_be_outranked),
            ..Standing::new(now, 0)
        };
        // An emptied registry knows of no witnesses, and the command then says "In the registry only".
        if !is_blank {
            forks.acknowledge(Fact::Order(effect.clone()), now);
        }
        forks.facts.insert(Fact::Order(effect), standing);
    }

    pub(super) fn no_former_admins_order_counts(&mut self, view: &View) -> Checked {
        for (effect, by) in &self.forks().trespasses {
            require!(
                P3Sealed,
                !Line::in_office(view).succeeds(by) || !effect.is_in(view),
                "a former admin's order counts: {effect:?} of {by:?}, under their heirs"
            );
        }
        Ok(())
    }
}
