//! A replica whose state is older than any format that is served: it is *held* until the admins order the migration.
//!
//! It serves nothing, but takes part in its group, whose log may hold a raise that its own lacks. No such group
//! commits a command before the order, so the earlier release can still run. `docs/reference/formats.md` has the steps.

use std::sync::Arc;

use kedge_core::{
    format::Format,
    ids::{IncarnationId, Nonce},
    session::{Stamp, ToNode, ToRegistry},
    status::Refusal,
    trust::{Endorsed, TrustRoot},
    view::View,
    wire,
};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use crate::{
    Clock, Output, Registry,
    admin::{Action, Answer, Call, Denial, Order, Reply, Request, Session, Status, Worded},
    lead::new_branch,
    state::{Command, SignedOrder, State},
};

/// Why a held replica does nothing, with the next step.
pub const HELD: &str = "this cluster's data is in an earlier release's format, and nothing is served or changed \
                        until the admins run `kedge format raise`";
const ROLE: &str = "held";
/// Earlier releases can't read the command that migrates. So a log is sealed as this from the order on, which also
/// tells the replica's next process of that order.
pub(crate) const MIGRATING: Format = Format::V7;

/// Whether the replica that gave this status waits for the order to migrate.
pub fn is_held(status: &Status) -> bool {
    let mut processes = status.replicas.iter().flat_map(|it| &it.processes);
    processes.any(|it| it.role == ROLE)
}

/// A key node that is turned away gets no disk keys, so it leaves its data alone too. It reports the reason.
pub fn turn_away(message: &ToRegistry) -> Option<ToNode> {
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

/// The last state that a held replica knows to be committed, and what it tells admins by that.
pub trait Held {
    fn view(&self) -> &Arc<View>;

    fn action_count(&self) -> u64;

    fn stamp(&self, leader: u8) -> Stamp;

    /// Whether this is the admins' order to migrate.
    fn check_order(&self, order: &Endorsed<Order>, trust: &TrustRoot) -> Result<(), String>;

    /// Corrects the status that the replica would give if it were not held.
    fn status(&self, mut status: Status) -> Status {
        let mut view = self.view().clone();
        Arc::make_mut(&mut view).policy = Arc::new(view.policy.outline());
        let own = status.replicas.get_mut(usize::from(status.replica));
        (own.into_iter().flat_map(|it| &mut it.processes)).for_each(|it| it.role = ROLE.into());
        (status.nodes).retain(|it| view.seat_of_node(&it.node).is_some());
        Status {
            confirmed: false,
            actions: self.action_count(),
            stamp: self.stamp(status.replica),
            blocked: Some(HELD.into()),
            called: None,
            restart_would_wait: false,
            restart_spares: None,
            view,
            ..status
        }
    }

    /// Also returns the order to migrate, if this is it. `status` is as for [`Self::status`].
    fn answer(
        &self,
        from: IncarnationId,
        request: Request,
        trust: &TrustRoot,
        status: Status,
    ) -> (Answer, Option<Endorsed<Order>>) {
        let answer = match request.call {
            Call::Successions => Answer::Successions(self.view().policy.successions.clone()),
            Call::Status if is_admin(self.view(), from, &request.session, trust) => {
                Answer::Status(Box::new(self.status(status)))
            }
            Call::Status => Answer::Refused(Worded::new(Denial::NoAdmin, self.view().format)),
            Call::Order(order) => match self.check_order(&order, trust) {
                Ok(()) => {
                    let answer = Answer::Pending("the registry is starting".into());
                    return (answer, Some(*order));
                }
                Err(why) => Answer::Refused(why.into()),
            },
            _ => Answer::Refused(HELD.into()),
        };
        (answer, None)
    }
}

fn is_admin(view: &View, from: IncarnationId, session: &Session, trust: &TrustRoot) -> bool {
    let (admins, later) = (&view.policy.admins, &session.successions);
    let is_heir = || {
        (admins.generation == 0 || later.iter().any(|it| it.admins == *admins))
            && (trust.admins_after(later)).is_ok_and(|it| it.keys.contains(&session.admin))
    };
    session.is_for(from, &trust.cluster()) && (admins.keys.contains(&session.admin) || is_heir())
}

/// Hosts have seen the orders that raised this cluster before, and none of those lets this release migrate it.
fn is_for_this_release(order: &Endorsed<Order>) -> bool {
    matches!(order.statement.action, Action::RaiseFormat(it) if it >= MIGRATING)
}

impl Held for State {
    fn view(&self) -> &Arc<View> {
        &self.view
    }

    fn action_count(&self) -> u64 {
        self.action_count()
    }

    fn stamp(&self, leader: u8) -> Stamp {
        self.stamp(leader)
    }

    fn check_order(&self, order: &Endorsed<Order>, trust: &TrustRoot) -> Result<(), String> {
        // † Any other order, an earlier raise too, would end the way back without the admins' will.
        if !is_for_this_release(order) {
            return Err(HELD.into());
        }
        self.check_migration(&SignedOrder::verify(order, trust, self.view.format))
    }
}

impl Registry {
    /// Whether key nodes must be [turned away](turn_away).
    pub fn is_held(&self) -> bool {
        self.state().is_held()
    }

    pub fn awaits_order_to_migrate(&self) -> bool {
        // An old disk's replica is about to get the state of the group that runs.
        let is_joining = || self.group.group().is_none() && self.group.leader().is_some();
        self.is_held() && !self.has_order_to_migrate() && !is_joining()
    }

    pub fn status_unless_held(&self) -> Status {
        match self.awaits_order_to_migrate() {
            true => Held::status(self.state(), self.status()),
            false => self.status(),
        }
    }

    pub fn receive_admin_unless_held(
        &mut self,
        clock: Clock,
        from: IncarnationId,
        request: Request,
    ) {
        if !self.awaits_order_to_migrate() {
            return self.receive_admin(clock, from, request);
        }
        let id = request.id;
        let (answer, order) = self
            .state()
            .answer(from, request, &self.trust, self.status());
        order.inspect(|it| self.take_order_to_migrate(it));
        self.outputs
            .push_back(Output::ToAdmin(from, Reply { id, answer }));
    }

    /// For an order that [`Held::check_order`] has passed.
    pub fn take_order_to_migrate(&mut self, order: &Endorsed<Order>) {
        if is_for_this_release(order) && self.is_held() {
            tracing::info!(order = %order.statement.hash(), "migrating, as the admins have ordered");
            self.bind_to(MIGRATING);
        }
    }

    pub(crate) fn has_order_to_migrate(&self) -> bool {
        self.log_file.format() >= MIGRATING
    }

    /// All that the leader of a held group does. The command does nothing a second time, so each tick may repeat it.
    pub(crate) fn lead_migration(&mut self) {
        // † A group forms unasked, and the earlier release could not read its log after this command.
        if !self.has_order_to_migrate() {
            return;
        }
        let mut rng = ChaCha20Rng::from_rng(&mut self.rng);
        if let Some((leap, cause)) = new_branch(&self.context(), &mut rng) {
            _ = (self.group).propose(wire::encode(&Command::Migrate(leap, cause)));
        }
    }
}
