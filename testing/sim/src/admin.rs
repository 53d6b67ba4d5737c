//! The admins, who repeat each order until the registry has decided it.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use kedge_core::{
    ids::{IncarnationId, Nonce},
    trust::Endorsed,
    view::View,
    wire,
};
use kedge_node::has_foreign_view;
use kedge_registry::admin::{
    Action, Answer, Call, Destruction, Logbook, Order, Reply, Request, Revocation, Session,
};
use rand::RngExt;

use crate::{
    oracle::require,
    removals::needs_the_flag,
    violation::Checked,
    world::{Event, Input, MachineId, World, clock::true_wall_ms, keys::Keys},
};

const RETRY: Duration = Duration::from_millis(250);
/// An interrupted change of term can look just like one after a rollback, even with every member back.
const FORK_DOUBT: &str = "may lack acknowledged writes of term";
const SILENT_DOUBT: &str = "writes that only silent members have";
/// An issuer may have shrunk the cluster until the harmed nodes were a majority, and only their disks could tell.
const HARMED_DOUBT: &str = "those run, and have none to show";
const ABSENT_DOUBT: &str = "members that have not answered may remember";
const EXCUSES_AFTER: Duration = Duration::from_secs(3);
/// Longer than any fault during a recovery, so that no member is silent by then.
const DOUBT_FOR: Duration = Duration::from_secs(10);

pub(crate) struct Admin {
    pub link: IncarnationId,
    session: Session,
    pub logbook: Logbook,
    /// By request id; `None` once decided.
    errands: Vec<Option<Errand>>,
    pub doubts_overruled: u64,
    pub harmed_majorities: u64,
    pub excuses: u64,
    pub removals_with_loss: u64,
    /// Since when a restarted cluster has waited only for machines that the admin has retired.
    held_up_since: Option<Duration>,
    /// By id, the answers to calls that were no errand's.
    pub answers: BTreeMap<u64, Answer>,
}

struct Errand {
    action: Action,
    /// With the replica whose status it was made from.
    order: Option<(u8, Endorsed<Order>)>,
    /// The view in which the order was made.
    view: Option<Arc<View>>,
    doubted_since: Option<Duration>,
    is_alone: bool,
    must_fail: bool,
}

impl Admin {
    pub fn new(keys: &Keys) -> Self {
        let link = IncarnationId::of_tls_key(b"admin");
        Self {
            link,
            session: Session::new(&keys.admins.keys[0], &keys.cluster, link, Vec::new()),
            logbook: Logbook::default(),
            errands: Vec::new(),
            doubts_overruled: 0,
            harmed_majorities: 0,
            excuses: 0,
            removals_with_loss: 0,
            held_up_since: None,
            answers: BTreeMap::new(),
        }
    }

    pub fn give_up(&mut self) {
        self.errands.fill_with(|| None);
    }

    pub fn pending(&self) -> Option<&Action> {
        self.errands.iter().flatten().map(|it| &it.action).next()
    }
}

impl World {
    /// With as many signatures as it needs.
    pub fn order(&mut self, action: Action) {
        let is_alone = matches!(action, Action::Revoke(_));
        self.run_errand(action, is_alone, false);
    }

    /// One admin may only revoke, or call a destruction off.
    pub fn order_alone(&mut self, action: Action) {
        let may = matches!(
            action,
            Action::Revoke(_) | Action::Destroy(_, Destruction::CallOff)
        );
        self.run_errand(action, true, !may);
    }

    /// The threshold signs what the registry must refuse.
    pub fn order_in_vain(&mut self, action: Action) {
        self.run_errand(action, false, true);
    }

    pub fn restore(&mut self, revocation: Revocation) {
        self.oracle.revoked.retain(|(it, _)| *it != revocation);
        self.order(Action::Restore(revocation));
    }

    fn run_errand(&mut self, action: Action, is_alone: bool, must_fail: bool) {
        tracing::info!(is_alone, must_fail, "the admin orders: {action}");
        if self.admin.pending().is_none() {
            self.after(Duration::ZERO, Event::AdminTick);
        }
        self.admin.errands.push(Some(Errand {
            action,
            order: None,
            view: None,
            doubted_since: None,
            is_alone,
            must_fail,
        }));
    }

    pub fn revoke_node(&mut self, machine: MachineId) {
        let host = &mut self.machines[machine];
        (host.retired, host.revoked) = (true, true);
        let revocation = Revocation::Node(host.node);
        self.order(Action::Revoke(revocation));
    }

    pub fn revoke_client(&mut self, client: usize) {
        let caller = &self.clients.all[client].caller;
        let revocation = Revocation::Instance(caller.app.clone(), caller.instance.clone());
        self.order(Action::Revoke(revocation));
    }

    /// The standing excuse. Returns once the nodes have saved it.
    pub(crate) fn excuse_the_absent(&mut self) -> Checked {
        self.order(Action::ExcuseAbsent(true));
        self.await_orders()?;
        self.run_for(Duration::from_secs(1))
    }

    /// As `status` says to, but only for machines that it has revoked or removed. Any other wait must end by itself.
    pub(crate) fn excuse_the_retired(&mut self) {
        let leader = self.ready_leader();
        let awaited = leader.map_or(Vec::new(), |it| it.status().awaited());
        let is_retired = |node| (self.machines.iter()).any(|it| it.node == node && it.retired);
        let is_held_up = !awaited.is_empty() && awaited.iter().copied().all(is_retired);
        let (now, since) = (self.now, &mut self.admin.held_up_since);
        *since = is_held_up.then(|| since.unwrap_or(now));
        if since.take_if(|it| now >= *it + EXCUSES_AFTER).is_some() {
            self.admin.excuses += 1;
            self.order(Action::RemoveWithLoss(awaited));
        }
    }

    pub(crate) fn admin_tick(&mut self) -> Checked {
        for id in 0..self.admin.errands.len() {
            self.call(id);
        }
        if self.admin.pending().is_some() {
            self.after(RETRY, Event::AdminTick);
        }
        Ok(())
    }

    pub(crate) fn on_admin_reply(&mut self, bytes: &[u8]) -> Checked {
        let Reply { id, answer } = wire::decode(bytes).expect("a replica encoded it");
        if id >= self.admin.errands.len() as u64 {
            self.admin.answers.insert(id, answer);
            return Ok(());
        }
        let are_only_revoked_silent = self.are_only_revoked_members_silent();
        let are_too_many_harmed =
            matches!(&answer, Answer::Pending(why) if self.names_a_harmed_majority(why));
        let are_only_retired_absent =
            matches!(&answer, Answer::Pending(why) if self.names_only_the_retired(why));
        // In place of `Call::Foresee`: a status lists no revoked clients.
        let leader = self.leader().and_then(|pid| self.processes[pid].registry());
        let whole_view = leader.map(|it| it.view().clone());
        let place = &mut self.admin.errands[id as usize];
        let Some(errand) = place else { return Ok(()) };
        match (answer, &mut errand.action) {
            (Answer::Status(status), action) if errand.order.is_none() => {
                self.admin.logbook.note(&status);
                if let Action::Recover(recover) = action {
                    recover.challenge = status.challenge;
                    recover.replaces = status.under_way;
                    recover.clock_ms = true_wall_ms(self.now);
                } else if !status.confirmed {
                    return Ok(());
                } else if let Action::SetTime(times) = action
                    && !errand.must_fail
                {
                    (times.cluster_ms, times.clock_ms) =
                        (status.stamp.time_ms, true_wall_ms(self.now));
                }
                let mut order = Order::new(action.clone(), &status, Nonce::random(&mut self.rng));
                // A leader that the admins have called dead may run on.
                let view = whole_view.as_ref().filter(|it| it.era >= status.view.era);
                let view = view.unwrap_or(&status.view);
                order.basis = (action.needs_basis()).then(|| action.outlook(view).basis);
                // One who tries alone what takes two has stolen the key, and has a folder of his own.
                if !(errand.is_alone && errand.must_fail) {
                    self.admin.logbook.note_order(&order);
                }
                let order = match errand.is_alone {
                    true => self.keys.endorse_alone(order),
                    false => self.keys.endorse(order),
                };
                errand.order = Some((status.replica, order));
                errand.view = Some(status.view);
                self.call(id as usize);
            }
            (Answer::Done { epoch, .. }, action) => {
                tracing::info!("done at epoch {epoch}: {action}");
                require!(
                    NothingLost,
                    !errand.must_fail,
                    "the registry agreed to {action}"
                );
                if let Action::Revoke(revocation) = action {
                    self.oracle.revoked.push((revocation.clone(), self.now));
                }
                *place = None;
            }
            (Answer::Refused(_), _) if errand.must_fail => *place = None,
            // The replica has restarted, and has a new challenge.
            (Answer::Refused(why), Action::Recover(_)) => {
                tracing::info!("the admin recovers again: {why}");
                errand.order = None;
            }
            // As the refusal tells it to.
            (Answer::Refused(why), action) if &*why == kedge_registry::admin::CHANGED_SINCE => {
                tracing::info!("the admin makes it again: {action}");
                errand.order = None;
            }
            (Answer::Refused(why), Action::Remove(nodes))
                if needs_the_flag(
                    &why,
                    nodes,
                    errand.view.iter().chain(&whole_view).map(|it| &**it),
                )? =>
            {
                tracing::info!("the admin agrees: {why}");
                self.admin.removals_with_loss += 1;
                (errand.action, errand.order) = (Action::RemoveWithLoss(nodes.clone()), None);
            }
            (Answer::Refused(why), action) => {
                tracing::info!("refused: {action}: {why}");
                if let Action::Remove(nodes) | Action::RemoveWithLoss(nodes) = action {
                    for machine in self
                        .machines
                        .iter_mut()
                        .filter(|it| nodes.contains(&it.node))
                    {
                        machine.retired = machine.revoked;
                    }
                }
                *place = None;
            }
            // As the recovery tells it to. The invariants still allow no loss.
            (Answer::Pending(why), Action::Recover(recover))
                if why.contains(FORK_DOUBT)
                    && !recover.accept_loss
                    && self.now >= *errand.doubted_since.get_or_insert(self.now) + DOUBT_FOR =>
            {
                tracing::info!("the admin overrules a doubt: {why}");
                self.admin.doubts_overruled += 1;
                (recover.accept_loss, errand.order) = (true, None);
            }
            // A revoked member counts, and stays silent. The invariants still allow no loss.
            (Answer::Pending(why), Action::Recover(recover))
                if why.contains(SILENT_DOUBT)
                    && are_only_revoked_silent
                    && !recover.accept_loss
                    && self.now >= *errand.doubted_since.get_or_insert(self.now) + DOUBT_FOR =>
            {
                tracing::info!("the admin does without a revoked member: {why}");
                self.admin.doubts_overruled += 1;
                (recover.accept_loss, errand.order) = (true, None);
            }
            // As the recovery tells it to. The invariants still allow no loss.
            (Answer::Pending(why), Action::Recover(recover))
                if are_too_many_harmed
                    && !recover.accept_loss
                    && self.now >= *errand.doubted_since.get_or_insert(self.now) + DOUBT_FOR =>
            {
                tracing::info!("the admin does without harmed disks: {why}");
                self.admin.harmed_majorities += 1;
                (recover.accept_loss, errand.order) = (true, None);
            }
            // As the recovery tells it to. The invariants still allow no loss.
            (Answer::Pending(why), Action::Recover(recover))
                if are_only_retired_absent
                    && !recover.accept_loss
                    && self.now
                        >= *errand.doubted_since.get_or_insert(self.now) + EXCUSES_AFTER =>
            {
                tracing::info!("the admin does without retired members: {why}");
                self.admin.excuses += 1;
                (recover.accept_loss, errand.order) = (true, None);
            }
            (Answer::WouldLose(loss), Action::Recover(recover)) => {
                tracing::info!("the admin agrees to lose {loss}");
                (recover.told, errand.order) = (Some(loss), None);
                return self.agree_to(loss);
            }
            (Answer::Pending(why), action) => tracing::debug!("{action} waits: {why}"),
            _ => {}
        }
        Ok(())
    }

    /// Whether each node that a recovery waits for is harmed, and those are most of the smallest cluster.
    fn names_a_harmed_majority(&self, why: &str) -> bool {
        let is_named = |it: &MachineId| why.contains(&format!("{:.8}", self.machines[*it].node));
        let mut named = self.nodes().filter(is_named);
        let lacks_it = |machine: MachineId| match why.contains("shown their view") {
            true => self.lacks_its_view(machine),
            false => !self.has_whole_state(machine, &self.machines[machine].disk),
        };
        why.contains(HARMED_DOUBT)
            && 2 * named.clone().count() > self.layout.min_nodes.into()
            && named.all(|it| self.machines[it].tampered_at.is_some() && lacks_it(it))
    }

    fn names_only_the_retired(&self, why: &str) -> bool {
        let mut kept = self.machines.iter().filter(|it| !it.retired);
        why.contains(ABSENT_DOUBT) && !kept.any(|it| why.contains(&format!("{:.8}", it.node)))
    }

    fn lacks_its_view(&self, machine: MachineId) -> bool {
        let host = &self.machines[machine];
        let mut keys = host
            .running
            .iter()
            .map(|it| &self.processes[*it].sealing_key);
        host.disk.contents().get("view").is_none_or(Vec::is_empty)
            || keys.any(|key| has_foreign_view(&*host.disk, key).is_ok_and(|it| it))
    }

    fn are_only_revoked_members_silent(&self) -> bool {
        let Some(view) = self.oracle.view() else {
            return false;
        };
        let runs =
            |node| (self.machines.iter()).any(|it| it.node == node && !it.running.is_empty());
        let (revoked, others): (Vec<_>, Vec<_>) =
            view.slots.values().partition(|it| view.is_banned(it));
        !revoked.is_empty() && others.iter().all(|slot| runs(slot.node))
    }

    fn call(&mut self, id: usize) {
        let Some(errand) = &self.admin.errands[id] else {
            return;
        };
        let slot = match (&errand.action, &errand.order) {
            (Action::Recover(_), Some((slot, _))) => (*slot).into(),
            _ => self.rng.random_range(0..self.layout.replicas),
        };
        // The admins can't reach those that they call dead.
        if matches!(&errand.action, Action::Recover(it) if it.dead.contains(&(slot as u8))) {
            return;
        }
        let call = match (&errand.action, errand.order.clone()) {
            (_, None) => Call::Status,
            (Action::Recover(_), Some((_, order))) => self.admin.logbook.call_to_recover(order),
            (_, Some((_, order))) => Call::Order(Box::new(order)),
        };
        let request = Request {
            id: id as u64,
            session: self.admin.session.clone(),
            call,
        };
        if let Some(pid) = self.replica_at(slot, id) {
            let input = Input::FromAdmin(wire::encode(&request));
            self.after(Duration::from_millis(5), Event::Input(pid, input));
        }
    }
}
