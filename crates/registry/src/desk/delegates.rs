//! The few calls that a delegate may make, and the root for a new replica.

use kedge_core::{
    attest::{Platform, Role},
    crypto::Sealed,
    custody::Duty,
    ids::{IncarnationId, NodeId, PublicKey},
    trust::Endorsed,
};

use crate::{
    Registry,
    admin::{Answer, Call, Delegates, Lineup, Member, Members, Session},
};

impl Registry {
    /// † Nothing that its duties do not need.
    pub(super) fn is_delegated(&self, from: IncarnationId, session: &Session, call: &Call) -> bool {
        let (custody, key) = (&self.state().view.policy.custody, &session.admin);
        let is_issuer = || {
            !self.state().view.policy.revoked_issuers.contains(key)
                && self.state().issuers().any(|(_, issuer)| issuer == *key)
        };
        let is_its_duty = match call {
            Call::Members => custody.delegates.contains_key(key) || is_issuer(),
            Call::Order(order) if order.statement.action.terms().delegates == Delegates::Issuer => {
                is_issuer()
            }
            Call::Audit(_)
            | Call::AuditHeads
            | Call::AuditOf(..)
            | Call::OpenDeposit(_)
            | Call::Actions
            | Call::ActionsThrough(_)
            | Call::Leavers
            | Call::Tenures => custody.has(key, &Duty::Audit),
            Call::Order(order) => order
                .statement
                .action
                .terms()
                .delegates
                .include(key, custody),
            _ => false,
        };
        is_its_duty && session.is_for(from, &self.trust.cluster())
    }

    /// † A root can certify clients, so it goes only where the threshold has sent it, by an order that has passed.
    pub(super) fn check_replica(&self, endorsed: &Endorsed<Platform>) -> Result<PublicKey, String> {
        let (policy, platform) = (&self.state().view.policy, &endorsed.statement);
        let id = NodeId::of_platform(&platform.key);
        let is_replica = endorsed.verify(&self.trust) == Ok(&policy.admins)
            && matches!(platform.role, Role::Replica { .. })
            && policy.replicas.contains(&id)
            && !policy.banned_platforms.contains(&id)
            && !policy.custody.roots.former_replicas.contains(&id);
        let why = "the present admins have not given that platform a registry slot; run `kedge registry replace`";
        is_replica.then_some(platform.key).ok_or(why.into())
    }

    /// The first root, so that no admin need hold it. `None` until the view has the platform's copies of the later ones.
    pub(super) fn root_for(&mut self, endorsed: &Endorsed<Platform>) -> Option<Answer> {
        let sealed = self
            .check_replica(endorsed)
            .and_then(|key| self.seal_root_to(&key));
        let platform = NodeId::of_platform(&endorsed.statement.key);
        let newest = self.state().view.policy.custody.roots.later.last();
        let has_copies = newest.is_none_or(|it| it.copies.contains_key(&platform));
        sealed.map_or_else(
            |why| Some(Answer::Refused(why.into())),
            |it| has_copies.then_some(Answer::Root(it)),
        )
    }

    /// Without a quorum, which may take this very replica. It gets the later roots once it runs.
    pub(super) fn first_root_for(&mut self, endorsed: &Endorsed<Platform>) -> Option<Answer> {
        let key = self.check_replica(endorsed).ok()?;
        let is_stuck = !self.is_ready();
        self.seal_root_to(&key)
            .ok()
            .filter(|_| is_stuck)
            .map(Answer::Root)
    }

    fn seal_root_to(&mut self, key: &PublicKey) -> Result<Sealed, String> {
        let sealed = key
            .seal_key()
            .and_then(|key| self.root.seal_to(&key, &mut self.rng));
        sealed.map_err(|_| format!("{key} is not a public key: copy it again"))
    }

    pub(super) fn members(&self, caller: &PublicKey) -> Members {
        let status = self.status_as(true);
        let (view, stamp) = (&status.view, &status.stamp);
        let nodes = view.slots.values().zip(&status.nodes);
        let nodes = nodes.filter_map(|(slot, heard)| {
            Some(Member {
                node: slot.node,
                region: slot.region.clone(),
                process: slot.incarnation.clone()?,
                serves: heard.live && heard.report.as_ref().is_some_and(|it| it.refusal.is_none()),
                sequences: status.sequencer == Some(slot.node),
            })
        });
        let absent = (view.slots.values())
            .filter(|it| it.incarnation.is_none())
            .filter(|it| !view.policy.banned_platforms.contains(&it.node));
        let dropped = self.state().awaited_trails();
        let duties = view.policy.custody.delegates.get(caller);
        // Those with limits sort last.
        let duties = duties.filter(|all| all.last().is_some_and(|it| it.limits().is_some()));
        Members {
            duties: duties.into_iter().flatten().cloned().collect(),
            dropped: dropped.collect(),
            absent: absent.map(|it| it.node).collect(),
            format: view.format,
            era: view.era,
            epoch: view.epoch,
            height: stamp.head.height,
            time_ms: stamp.time_ms,
            actions: status.actions,
            generation: view.policy.generations.newest(),
            is_drill: view.policy.custody.is_drill,
            roots: view.policy.custody.roots.clone(),
            nodes: nodes.collect(),
            branches: view.branches.clone(),
            lineup: Some(Lineup::of(&view.policy)),
        }
    }
}
