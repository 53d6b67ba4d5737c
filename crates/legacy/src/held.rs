//! What a replica says while it waits for the order to migrate.

use std::sync::Arc;

use kedge_core::{
    format::Format,
    ids::{IncarnationId, Nonce},
    session::{ToNode, ToRegistry},
    status::Refusal,
    trust::{Endorsed, TrustRoot},
    view::View,
};
use kedge_registry::admin::{Action, Answer, Call, NO_ADMIN, Order, Request, Session, Status};

use crate::state::{SignedOrder, State};

/// Why a held replica does nothing, with the next step.
pub const HELD: &str = "this cluster's data is in an earlier release's format, and nothing is served or changed \
                        until the admins run `kedge format raise`";
const ROLE: &str = "held";

/// Whether the replica that gave this status waits for the order to migrate.
pub fn is_held(status: &Status) -> bool {
    let mut processes = status.replicas.iter().flat_map(|it| &it.processes);
    processes.any(|it| it.role == ROLE)
}

/// A log that may not be migrated yet, by the last state that it shows as committed.
pub struct Held(State);

impl Held {
    pub(crate) fn new(committed: State) -> Self {
        Self(committed)
    }

    pub fn view(&self) -> &View {
        &self.0.view
    }

    pub fn check_order(&self, order: &Endorsed<Order>, trust: &TrustRoot) -> Result<(), String> {
        // † Hosts have seen the orders that raised this cluster to an earlier format.
        if !matches!(order.statement.action, Action::RaiseFormat(it) if it > Format::V4) {
            return Err(HELD.into());
        }
        // † A migration ends the way back, so it takes the admins' threshold.
        (self.0).check_migration(&SignedOrder::endorsed(order, trust)?)
    }

    /// Corrects the status of the registry that would run on the migrated log.
    pub fn status(&self, mut status: Status) -> Status {
        let mut view = self.0.view.clone();
        Arc::make_mut(&mut view).policy = Arc::new(view.policy.outline());
        let processes = status.replicas.iter_mut().flat_map(|it| &mut it.processes);
        processes.for_each(|it| it.role = ROLE.into());
        (status.nodes).retain(|it| view.seat_of_node(&it.node).is_some());
        Status {
            actions: self.0.action_count(),
            stamp: self.0.stamp(status.replica),
            blocked: Some(HELD.into()),
            view,
            ..status
        }
    }

    /// Also returns the order to migrate, if this is it. `status` is from [`Self::status`].
    pub fn answer_admin(
        &self,
        from: IncarnationId,
        request: Request,
        trust: &TrustRoot,
        status: &Status,
    ) -> (Answer, Option<Endorsed<Order>>) {
        let answer = match request.call {
            Call::Successions => Answer::Successions(self.0.view.policy.successions.clone()),
            Call::Status if self.is_admin(from, &request.session, trust) => {
                Answer::Status(Box::new(status.clone()))
            }
            Call::Status => Answer::Refused(NO_ADMIN.into()),
            Call::Order(order) => match self.check_order(&order, trust) {
                Ok(()) => {
                    return (
                        Answer::Pending("the registry is starting".into()),
                        Some(*order),
                    );
                }
                Err(why) => Answer::Refused(why),
            },
            _ => Answer::Refused(HELD.into()),
        };
        (answer, None)
    }

    /// A key node that is turned away gets no disk keys, so it leaves its data alone too. It reports the reason.
    pub fn answer_node(message: &ToRegistry) -> Option<ToNode> {
        match *message {
            ToRegistry::Ping { id } => Some(ToNode::Pong {
                id,
                nonce: Nonce::default(),
                ready: false,
            }),
            ToRegistry::Register(_) => Some(ToNode::Denied(Refusal::Rejected(HELD.into()))),
            _ => None,
        }
    }

    fn is_admin(&self, from: IncarnationId, session: &Session, trust: &TrustRoot) -> bool {
        let (admins, later) = (&self.0.view.policy.admins, &session.successions);
        let is_heir = || {
            (admins.generation == 0 || later.iter().any(|it| it.admins == *admins))
                && (trust.admins_after(later)).is_ok_and(|it| it.keys.contains(&session.admin))
        };
        session.is_for(from, &trust.cluster())
            && (admins.keys.contains(&session.admin) || is_heir())
    }
}
