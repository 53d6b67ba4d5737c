//! A replica's side of its talk with admins.

mod delegates;
mod deposits;
mod later_roots;
mod lines;
mod papers;
mod saved;
mod shelf;
mod trails;

use std::{sync::Arc, time::Duration};

use kedge_consensus::Authorisation;
use kedge_core::{
    attest::Platform,
    crypto::{Signed, UnsealKey},
    custody::Duty,
    deposit::Deposit,
    epoch::ForeignEpoch,
    format::Format,
    foundings::sets,
    ids::{Hash, IncarnationId, Nonce, PublicKey},
    policy::Caller,
    trust::{AdminSet, Endorsed, Succession},
    wire,
};
pub(crate) use shelf::Shelf;

use crate::{
    Clock, Output, Registry, SlowAnswer, SlowReply,
    admin::{
        Action, Answer, Call, Delegates, Denial, Footing, Loss, NOT_IN_OFFICE, OVERTAKEN, Obstacle,
        Order, Receipts, Recover, Reply, Request, Rosters, Session, Worded,
    },
    candidate::MAX_SLOTS,
    message::Errand,
    overlap,
    state::SignedOrder,
};

/// A call is answered within this time, with what is known by then.
const PATIENCE: Duration = Duration::from_secs(1);
const RESEND_AFTER: Duration = Duration::from_millis(300);
/// So that it is among the new group's first commits.
const RESEND_RECOVERY_AFTER: Duration = Duration::from_millis(10);
/// As long as the group's own leave for a cold start lasts.
const RECOVERY_LAPSES_AFTER: Duration = Duration::from_secs(60);
/// Only admins get this far, and none waits for longer than `PATIENCE`.
const MAX_CALLS: usize = 1024;
/// Enough to create 30,000 apps, or to revoke 130,000 instances.
const MAX_ORDER_BYTES: usize = 1 << 20;

const ON_PROBATION: &str = "the registry has restarted, and takes this order once a majority of key nodes store blocks again";
const BEFORE_GENESIS: &str = "the registry has gone back to before the cluster's first start, and takes this order once `kedge recover` has begun";
const LAPSED: &str = "this order has lapsed, since the registry's leader has changed after it had asked about a loss: run it again";
const AWAITS_REMOVAL: &str = "a majority of the other members must first hold all the data";

pub(crate) struct Desk {
    pub challenge: Nonce,
    /// The changes of admins that this replica's folder or a witness remembers, verified.
    pub remembered: Vec<Succession>,
    /// For those, verified too.
    pub receipts: Receipts,
    /// Callers' lines of heirs, likewise. The newest is first.
    shown: Vec<Vec<Succession>>,
    open_root: later_roots::Opener,
    keeper_key: Option<UnsealKey>,
    calls: Vec<OpenCall>,
    recovering: Option<Recovering>,
    /// The last action that was written to this process's log.
    logged: u64,
    /// The last epoch that cut clients off, and that most members were seen to have saved.
    saved_cut_off: u64,
}

struct OpenCall {
    from: IncarnationId,
    id: u64,
    session: Session,
    round: u64,
    until: Duration,
    wish: Wish,
}

enum Wish {
    Members,
    Root(Box<Endorsed<Platform>>),
    Status {
        is_whole: bool,
    },
    Stands(Footing),
    /// Through this number.
    Actions(u64),
    Tenures,
    Leavers,
    Audit(trails::Wanted),
    OpenDeposit(Box<Signed<Deposit>>),
    Admits(Box<Caller>),
    Foresee(Box<Action>),
    Order(Box<Pending>),
    Saved(ForeignEpoch),
    Receipt(Hash),
}

struct Pending {
    signed: SignedOrder,
    hash: Hash,
    send_at: Duration,
    insists: bool,
    /// A copy has gone to the leader.
    is_on_its_way: bool,
}

/// A recovery that answered this replica's challenge, until it has ended.
struct Recovering {
    order: Pending,
    leave: Authorisation,
    until: Duration,
}

impl Desk {
    pub fn new(challenge: Nonce, logged: u64) -> Self {
        Self {
            challenge,
            remembered: Vec::new(),
            receipts: Receipts::default(),
            shown: Vec::new(),
            open_root: Box::new(|_| None),
            keeper_key: None,
            calls: Vec::new(),
            recovering: None,
            logged,
            saved_cut_off: 0,
        }
    }
}

impl Pending {
    fn new(signed: SignedOrder) -> Self {
        Self {
            hash: signed.order.hash(),
            signed,
            send_at: Duration::ZERO,
            insists: false,
            is_on_its_way: false,
        }
    }
}

impl Registry {
    pub fn receive_admin(&mut self, clock: Clock, from: IncarnationId, request: Request) {
        self.read(clock);
        let Request {
            id,
            mut session,
            mut call,
        } = request;
        if let Call::Successions = call {
            let known = [&self.desk.remembered, &self.state().view.policy.successions];
            let longest = known.into_iter().max_by_key(|it| it.len()).cloned();
            return self.reply(from, id, Answer::Successions(longest.unwrap_or_default()));
        }
        if !self.complete_lines(&mut session, &mut call) {
            return self.reply(from, id, Answer::HasLine(false));
        }
        self.note_line(&session.successions);
        if let Call::Show = call {
            return self.reply(
                from,
                id,
                Answer::HasLine(self.has_line(&session.successions)),
            );
        }
        match self.take_call(from, &session, call) {
            Ok(_) if self.desk.calls.len() >= MAX_CALLS => {
                self.reply(from, id, Answer::Pending("other admins' calls".into()));
            }
            Ok(wish) => {
                let (round, until) = (self.rounds.request(), self.now() + PATIENCE);
                self.desk.calls.push(OpenCall {
                    from,
                    id,
                    session,
                    round,
                    until,
                    wish,
                });
            }
            Err(why) => self.reply(from, id, Answer::Refused(why)),
        }
    }

    fn take_call(
        &mut self,
        from: IncarnationId,
        session: &Session,
        call: Call,
    ) -> Result<Wish, Worded<Denial>> {
        // Former admins must leave room for the present ones' calls.
        if let Call::Saved(epoch) = call
            && self.desk.calls.len() < MAX_CALLS / 2
            && self.was_admin(from, session)
        {
            return Ok(Wish::Saved(epoch));
        }
        if !self.is_admin(from, session)
            && !self.is_delegated(from, session, &call)
            && !self.repeats_own_order(from, session, &call)
        {
            return Err(Worded::no_admin());
        }
        let insists = matches!(call, Call::Insist(_));
        let (endorsed, rosters) = match call {
            Call::Members => return Ok(Wish::Members),
            Call::RootFor(platform) => return Ok(Wish::Root(platform)),
            Call::Saved(epoch) => return Ok(Wish::Saved(epoch)),
            Call::Receipt(release) => return Ok(Wish::Receipt(release)),
            Call::Status | Call::Successions | Call::Show => {
                return Ok(Wish::Status { is_whole: false });
            }
            Call::WholeStatus => return Ok(Wish::Status { is_whole: true }),
            Call::Stands(footing) => return Ok(Wish::Stands(footing)),
            Call::Tenures => return Ok(Wish::Tenures),
            Call::Leavers => return Ok(Wish::Leavers),
            Call::Actions => return Ok(Wish::Actions(u64::MAX)),
            Call::ActionsThrough(last) => return Ok(Wish::Actions(last)),
            Call::Admits(caller) => return Ok(Wish::Admits(caller)),
            Call::Foresee(action) => return Ok(Wish::Foresee(action)),
            Call::OpenDeposit(deposit) => return Ok(Wish::OpenDeposit(deposit)),
            Call::AuditHeads => return Ok(Wish::Audit(trails::Wanted::Heads)),
            Call::AuditOf(node, generations) => {
                return Ok(Wish::Audit(trails::Wanted::One(node, generations)));
            }
            Call::Audit(nodes) if nodes.len() <= MAX_SLOTS => {
                return Ok(Wish::Audit(trails::Wanted::All(nodes)));
            }
            Call::Audit(_) => return Err("name at most 5,000 nodes at a time".into()),
            Call::Order(endorsed) | Call::Insist(endorsed) => (endorsed, Rosters::default()),
            Call::Recover(endorsed, rosters) => match endorsed.statement.action {
                Action::Recover(_) => (endorsed, rosters),
                _ => return Err("only a recovery takes rosters".into()),
            },
        };
        if wire::encode(&(&endorsed.statement, &endorsed.signatures, &rosters)).len()
            > MAX_ORDER_BYTES
        {
            return Err("an order is at most 1 MiB: split it".into());
        }
        let view = &self.state().view;
        let mut signed = SignedOrder::verify(&endorsed, &self.trust, view.format);
        signed.rosters = rosters;
        if let Action::ReplaceAdmins(next) = &signed.order.action
            && next.admins.awaits_order
        {
            let receipt = self.root.receipt(&next.admins, &self.cluster());
            signed.succession = Some(next.clone().with_receipt(self.trust.registry, receipt));
        }
        if !view.policy.admins.keys.contains(&session.admin)
            && let Some(line) = self.line_of_heir(session)
        {
            signed.revoke_as_heir(&session.admin, line);
        }
        let order = Pending::new(signed);
        if let Action::Recover(recover) = &endorsed.statement.action
            && self.state().record_of(&order.hash).is_none()
        {
            self.take_recovery(&order, recover)?;
        }
        Ok(Wish::Order(Box::new(Pending { insists, ..order })))
    }

    /// The order may be what has removed its caller, who must not hear that it was refused.
    fn repeats_own_order(&self, from: IncarnationId, session: &Session, call: &Call) -> bool {
        let (Call::Order(order) | Call::Insist(order) | Call::Recover(order, _)) = call else {
            return false;
        };
        let record = self.state().record_of(&order.statement.hash());
        record.is_some_and(|it| it.signers.contains(&session.admin))
            && !matches!(order.statement.action.terms().delegates, Delegates::With(_))
            && Session::is_for(session, from, &self.trust.cluster())
    }

    fn is_admin(&self, from: IncarnationId, session: &Session) -> bool {
        let (policy, admin) = (&self.state().view.policy, &session.admin);
        session.is_for(from, &self.trust.cluster())
            && (policy.admins.keys.contains(admin) || self.line_of_heir(session).is_some())
    }

    fn line_of_heir<'a>(&'a self, session: &'a Session) -> Option<&'a [Succession]> {
        let mut lines = [&session.successions[..], &self.desk.remembered].into_iter();
        lines.find(|it| self.is_heir(&session.admin, it))
    }

    /// Whether these lead from the admins that the log knows to a set that has this key.
    fn is_heir(&self, admin: &PublicKey, successions: &[Succession]) -> bool {
        (successions.last()).is_some_and(|it| it.admins.keys.contains(admin))
            && self.state().view.policy.obeys(sets(successions))
            && self.is_proven(successions)
    }

    /// The log may be lost or old, so only the challenge shows that the order is not a replay.
    fn take_recovery(&mut self, order: &Pending, recover: &Recover) -> Result<(), String> {
        let known = self.desk.recovering.as_ref();
        let leave = match known.filter(|known| known.order.hash == order.hash) {
            Some(known) => known.leave.clone(),
            None if recover.challenge == self.desk.challenge => {
                self.state().judge(&order.signed)?;
                if self.state().has_later_recovery(&order.signed.order) {
                    return Err(OVERTAKEN.into());
                }
                // An absent slot's disk may know of a higher group than all those present.
                let by_clock = recover
                    .group_by_clock()
                    .ok_or("this machine's clock is before 2026: set it, and run this again")?;
                // So may one from a recovery that is later than the admin's clock. Hosts add a year at most.
                // A number that is too high would outrank later recoveries, so most of the replicas that run must agree.
                let clocks = self.wall_clocks();
                let ahead_s =
                    clocks[(clocks.len() - 1) / 2].saturating_sub(recover.clock_ms) / 1000;
                let by_clock = by_clock + ahead_s.min(365 * 86_400);
                Authorisation {
                    dead: recover.dead.clone(),
                    accept_empty: recover.accept_empty,
                    group_above: Some(by_clock.max(recover.known.group)).max(self.group.group()),
                }
            }
            None => return Err("this recovery's challenge is stale: run it again".into()),
        };
        // The group that this order formed may have died before it had recorded anything.
        if self.group.group() <= leave.group_above || self.blocked().is_some() {
            (self.group.authorise(leave.clone())).map_err(|error| error.to_string())?;
        }
        if recover.challenge == self.desk.challenge {
            self.desk.challenge = Nonce::random(&mut self.rng);
        }
        self.desk.recovering = Some(Recovering {
            order: Pending::new(order.signed.clone()),
            leave,
            until: self.now() + RECOVERY_LAPSES_AFTER,
        });
        Ok(())
    }

    pub(crate) fn serve_admins(&mut self) {
        self.log_actions();
        if let Some(mut recovering) = self.desk.recovering.take()
            && match self.state().record_of(&recovering.order.hash) {
                None => self.now() < recovering.until,
                // The leader accepts a loss only on an order that a running replica repeats.
                Some(_) => self.state().attempt() == Some(recovering.order.signed.order.nonce),
            }
        {
            // Every clock may be behind a recovery that the key nodes know of, and whose disk an absent slot has.
            let known = self.state().view.branches.highest_group();
            if known > recovering.leave.group_above
                && self.group.group().is_some_and(|it| Some(it) < known)
            {
                let leave = Authorisation {
                    group_above: known,
                    ..recovering.leave.clone()
                };
                if self.group.authorise(leave.clone()).is_ok() {
                    recovering.leave = leave;
                }
            }
            if self.group.group() > recovering.leave.group_above {
                self.submit(&mut recovering.order, RESEND_RECOVERY_AFTER);
            }
            self.desk.recovering = Some(recovering);
        }
        for mut call in std::mem::take(&mut self.desk.calls) {
            match self.answer(&mut call) {
                Some(reply) => self.outputs.push_back(reply),
                None => self.desk.calls.push(call),
            }
        }
    }

    fn answer(&mut self, call: &mut OpenCall) -> Option<Output> {
        let (to, id) = (call.from, call.id);
        let now = |answer| Output::ToAdmin(to, Reply { id, answer });
        let slowly = |answer| Output::SlowlyToAdmin(to, SlowReply { id, answer });
        let is_confirmed = self.rounds.has_finished(call.round);
        let is_late = self.now() >= call.until;
        // A replica that was held back has taken the call by an old state.
        if is_confirmed && !self.is_still_entitled(call) {
            return Some(now(Answer::Refused(Worded::no_admin())));
        }
        if is_confirmed && self.acts_before_office(call) {
            return Some(now(Answer::Refused(NOT_IN_OFFICE.into())));
        }
        match &call.wish {
            Wish::Status { is_whole } if is_confirmed || is_late => Some(slowly(self.status_for(
                &call.session,
                *is_whole,
                is_confirmed,
            ))),
            Wish::Foresee(action) if is_confirmed => {
                let preview = self.foresee(action);
                Some(slowly(Box::new(|| Answer::Foreseen(preview()))))
            }
            _ => self.answer_at_once(call, is_confirmed, is_late).map(now),
        }
    }

    fn status_for(&self, session: &Session, is_whole: bool, is_confirmed: bool) -> SlowAnswer {
        let mut status = Box::new(self.status_as(is_confirmed));
        status.receipts = self.receipts();
        // A profile learns of `admin set` only from the registry, and needs it to sign a recovery.
        let remembered = &self.desk.remembered;
        if remembered.len() > status.view.policy.successions.len()
            && self.is_heir(&session.admin, remembered)
        {
            status.forgotten_successions.clone_from(remembered);
            status.receipts.include(&self.desk.receipts);
        }
        Box::new(move || {
            if !is_whole {
                Arc::make_mut(&mut status.view).policy = Arc::new(status.view.policy.outline());
            }
            Answer::Status(status)
        })
    }

    fn answer_at_once(
        &mut self,
        call: &mut OpenCall,
        is_confirmed: bool,
        is_late: bool,
    ) -> Option<Answer> {
        match &mut call.wish {
            Wish::Root(platform) if is_confirmed && !is_late => self.root_for(platform),
            Wish::Root(platform) if is_late && let Some(root) = self.first_root_for(platform) => {
                Some(root)
            }
            Wish::Saved(epoch) if is_confirmed => self.saved(*epoch, is_late),
            Wish::Receipt(release) if is_confirmed => Some(self.receipt_for(*release)),
            Wish::Members if is_confirmed => {
                Some(Answer::Members(self.members(&call.session.admin).into()))
            }
            Wish::Actions(last) if is_confirmed && !is_late => self.records_through(*last),
            Wish::Leavers if is_confirmed => Some(Answer::Leavers(self.state().leavers())),
            Wish::Tenures if is_confirmed => Some(Answer::Tenures(self.state().tenures())),
            Wish::Admits(caller) if is_confirmed => {
                let barred = self.state().view.policy.authorize(caller, 0).err();
                Some(Answer::Barred(barred.map(|error| error.message)))
            }
            Wish::Stands(footing) if is_confirmed => {
                Some(Answer::Barred(self.state().check_footing(footing).err()))
            }
            // Or the records under that root would pass for damaged.
            Wish::Audit(_) if is_confirmed && self.awaits_root() => {
                is_late.then(|| Answer::Pending(later_roots::AWAITS_ROOT.into()))
            }
            Wish::Audit(wanted) if is_confirmed => Some(self.trails(wanted)),
            Wish::OpenDeposit(deposit) if is_confirmed => {
                Some(self.open_deposit(deposit, &call.session.admin))
            }
            Wish::Order(order) if is_confirmed => self
                .pursue(order)
                .or_else(|| is_late.then(|| Answer::Pending(self.obstacle_to(order)))),
            _ => is_late.then(|| Answer::Pending(self.obstacle())),
        }
    }

    /// † Heirs may be admins who were never put in office.
    fn acts_before_office(&self, call: &OpenCall) -> bool {
        let (state, key) = (self.state(), &call.session.admin);
        let policy = &state.view.policy;
        let needs_office = match &call.wish {
            Wish::Order(it) => {
                it.signed.rests_on_heirs(policy)
                    && !it.is_on_its_way
                    && state.record_of(&it.hash).is_none()
            }
            Wish::Audit(_)
            | Wish::OpenDeposit(_)
            | Wish::Actions(_)
            | Wish::Tenures
            | Wish::Leavers => {
                !policy.admins.keys.contains(key) && !policy.custody.has(key, &Duty::Audit)
            }
            _ => false,
        };
        needs_office && !self.has_taken_office(&call.session)
    }

    /// By an `admin set` that the log has forgotten.
    fn has_taken_office(&self, session: &Session) -> bool {
        let (key, known) = (&session.admin, self.view().policy.successions.len());
        let claims = [
            (&session.successions, &session.receipts),
            (&self.desk.remembered, &self.desk.receipts),
        ];
        claims.into_iter().any(|(line, receipts)| {
            let mut forgotten = line.iter().skip(known).map(|it| &it.admins);
            // † Also for the folder's line, since its host can put any signed set there.
            let has_receipt = |it: &AdminSet| it.awaits_order || receipts.show(it, &self.trust);
            self.is_heir(key, line) && forgotten.any(|it| it.keys.contains(key) && has_receipt(it))
        })
    }

    /// For the admins in office.
    pub fn receipts(&self) -> Receipts {
        Receipts::of(&self.view().policy.successions, &self.root, &self.cluster())
    }

    fn done(&self, order: &Order, epoch: u64) -> Answer {
        let (view, mut receipts) = (self.view(), Receipts::default());
        if let Action::ReplaceAdmins(next) = &order.action
            && view.format >= Format::V7
            && let Some(at) = sets(&view.policy.successions).position(|it| *it == next.admins)
        {
            // † Otherwise new admins would have their line, and no proof of it.
            receipts = Receipts::of(&view.policy.successions[..=at], &self.root, &self.cluster());
        }
        Answer::Done { epoch, receipts }
    }

    fn is_still_entitled(&self, call: &OpenCall) -> bool {
        let asked = match call.wish {
            // Its signers are judged, and it may be what has removed its caller.
            Wish::Order(_) | Wish::Saved(_) => return true,
            Wish::Members => Call::Members,
            Wish::Audit(_)
            | Wish::OpenDeposit(_)
            | Wish::Actions(_)
            | Wish::Tenures
            | Wish::Leavers => Call::Actions,
            _ => Call::Status,
        };
        self.is_admin(call.from, &call.session)
            || self.is_delegated(call.from, &call.session, &asked)
    }

    /// The platforms for which an admin is asking for the root.
    pub(crate) fn coming_replicas(&self) -> Vec<PublicKey> {
        let confirmed = self
            .desk
            .calls
            .iter()
            .filter(|it| self.rounds.has_finished(it.round));
        let certified = confirmed.filter_map(|call| match &call.wish {
            Wish::Root(platform) => self.check_replica(platform).ok(),
            _ => None,
        });
        certified.collect()
    }

    fn pursue(&mut self, order: &mut Pending) -> Option<Answer> {
        let state = self.state();
        let is_recovery = matches!(order.signed.order.action, Action::Recover(_));
        if let Some(record) = state.record_of(&order.hash) {
            return match &record.refusal {
                Some(why) => Some(Answer::Refused(why.clone().into())),
                None if let Some(loss) = self.loss_for(&order.signed.order) => {
                    Some(Answer::WouldLose(loss))
                }
                // It would be from the root that is being replaced.
                None if matches!(order.signed.order.action, Action::Certify(_))
                    && state.view.policy.custody.roots.is_due() =>
                {
                    None
                }
                // † A rollback could take a certificate's entry from the admin log unnoticed, and leave it valid.
                None if matches!(order.signed.order.action, Action::Certify(_))
                    && self.is_unwitnessed(order) =>
                {
                    None
                }
                None if let Action::Certify(certify) = &order.signed.order.action => {
                    let secret = state.view.secret.anchored_hash();
                    // † A repeat gets a certificate from today's root, so it needs today's leave.
                    Some(match order.signed.check_signers(&state.view.policy) {
                        Ok(()) => Answer::MayCertify(Box::new(certify.clone()), secret),
                        Err(why) => Answer::Refused(why.into()),
                    })
                }
                // No wait would end, since only the order under way can accept a loss.
                None if state.has_replaced(&order.signed.order) => {
                    Some(Answer::Refused(OVERTAKEN.into()))
                }
                // Nor would this one, so the command must not go on waiting.
                None if matches!(&order.signed.order.action, Action::Recover(it) if it.accept_loss)
                    && state.attempt() == Some(order.signed.order.nonce)
                    && self.has_lapsed(&order.signed.order) =>
                {
                    Some(Answer::Refused(LAPSED.into()))
                }
                None if is_recovery => (state.is_open() && !state.awaits_witnesses())
                    .then(|| self.done(&order.signed.order, state.view.epoch)),
                // † Until then the sequencer may not know of it, and take the client's writes.
                None if order.signed.order.action.terms().cuts_clients
                    && !state.is_judged(record.epoch) =>
                {
                    if std::mem::take(&mut order.insists) {
                        self.tell_leader(Errand::Insist(record.epoch));
                    }
                    None
                }
                None if self.awaits_removal(order) => None,
                // † Until then every disk could go back to before it, unnoticed.
                None if self.is_unwitnessed(order) => None,
                None => Some(self.done(&order.signed.order, record.epoch)),
            };
        }
        if state.has_later_recovery(&order.signed.order) {
            return Some(Answer::Refused(OVERTAKEN.into()));
        }
        // It was judged when it was last sent, and planning a large order is not free.
        if self.now() < order.send_at || self.awaits_recovery(order) {
            return None;
        }
        let checked =
            (state.foretell(&order.signed)).and_then(|_| order.signed.order.check_has_basis());
        if let Err(why) = checked {
            return Some(Answer::Refused(why.into()));
        }
        if let (Action::SetWitnesses(members), false) =
            (&order.signed.order.action, order.is_on_its_way)
        {
            if let Err(why) = self.try_witnesses(members) {
                return Some(Answer::Refused(self.worded(Denial::ForNow { why })));
            }
            // A wrong id or address would stop all writes.
            if !self.silent_among(members.iter()).is_empty() {
                return None;
            }
        }
        let state = self.state();
        let among = order.signed.spared_among.clone();
        let checked = (state.check_renewers(&order.signed.order.action, &self.trust))
            .and_then(|()| state.check_certifiable(&order.signed.order.action, &self.trust))
            .and_then(|()| overlap::check_order(&state.view.policy, &order.signed.order.action))
            .and_then(|()| state.check_room_to_withdraw(&order.signed))
            .and_then(|()| self.check_spare(&mut order.signed))
            .and_then(|()| self.check_readers(&mut order.signed));
        // The log passes over a copy that was judged among other replicas.
        order.is_on_its_way &= among == order.signed.spared_among;
        if let Err(why) = checked {
            // † The log does not make these checks, so it would carry out what was refused.
            return (!order.is_on_its_way)
                .then(|| Answer::Refused(self.worded(Denial::ForNow { why })));
        }
        if !is_recovery && !self.state().defers(&order.signed.order.action) {
            self.submit(order, RESEND_AFTER);
        }
        None
    }

    /// A log that is known to be from before the genesis serves no client, and would refuse to revoke one of a later app.
    fn awaits_recovery(&self, order: &Pending) -> bool {
        let action = &order.signed.order.action;
        (matches!(action, Action::Revoke(_)) && action.terms().cuts_clients)
            && self.state().is_open()
            && !self.genesis.admits(&self.state().view.secret)
    }

    fn is_unwitnessed(&self, order: &Pending) -> bool {
        let (state, action) = (self.state(), &order.signed.order.action);
        let is_changing =
            matches!(action, Action::SetWitnesses(_)) && state.witnesses().former.is_some();
        (state.record_of(&order.hash))
            .is_some_and(|it| is_changing || !self.is_witnessed(it.number))
    }

    /// An issuer gets no status, so its order is done only once its nodes have gone.
    fn awaits_removal(&self, order: &Pending) -> bool {
        let mut leavers = self.state().view.slots.values().filter(|it| it.leaving);
        matches!(&order.signed.order.action, Action::RemoveAsIssuer(_, nodes)
            if leavers.any(|it| nodes.contains(&it.node)))
    }

    fn loss_for(&self, order: &Order) -> Option<Loss> {
        let (attempt, loss) = self.loss?;
        let may_lose = matches!(&order.action, Action::Recover(it) if it.accept_loss);
        (may_lose && attempt == order.nonce && self.state().attempt() == Some(attempt))
            .then_some(loss)
    }

    fn submit(&mut self, order: &mut Pending, resend_after: Duration) {
        if self.now() >= order.send_at {
            let errand = Errand::Order(Box::new(order.signed.clone()));
            // Each rehearses it, and the leader proposes a later copy.
            match (order.signed.order.action.is_large(), order.is_on_its_way) {
                (true, false) => self.tell_all(errand),
                _ => self.tell_leader(errand),
            }
            (order.send_at, order.is_on_its_way) = (self.now() + resend_after, true);
        }
    }

    fn obstacle_to(&self, order: &Pending) -> Worded<Obstacle> {
        match self.state().record_of(&order.hash) {
            Some(_) if self.awaits_removal(order) => AWAITS_REMOVAL.into(),
            Some(it)
                if self.state().is_open()
                    && self.is_unwitnessed(order)
                    && self.state().is_judged(it.epoch) =>
            {
                self.wait_for_witnesses().into()
            }
            Some(_) if self.state().is_open() => self.worded(Obstacle::NotTakenUp),
            None if self.awaits_recovery(order) => BEFORE_GENESIS.into(),
            None if self.state().defers(&order.signed.order.action) => ON_PROBATION.into(),
            None if let Action::SetWitnesses(members) = &order.signed.order.action
                && let silent @ [_, ..] = &self.silent_among(members.iter())[..] =>
            {
                format!(
                    "no witness with that id answers at {}: start it, and check its id, its address, its release and its trust root",
                    silent.join(" or ")
                ).into()
            }
            _ => self.obstacle(),
        }
    }

    fn obstacle(&self) -> Worded<Obstacle> {
        (self
            .blocked()
            .map(Worded::from)
            .or_else(|| self.recovery_progress()))
        .unwrap_or_else(|| "a majority of the registry has not answered yet".into())
    }

    fn worded<T: std::fmt::Display>(&self, meaning: T) -> Worded<T> {
        Worded::new(meaning, self.view().format)
    }

    /// Names stay out of the log. The hash shows later that a fetched record is the true one.
    fn log_actions(&mut self) {
        let state = self.group.machine();
        let logged = std::mem::replace(&mut self.desk.logged, state.action_count());
        let first = state.actions.partition_point(|it| it.number <= logged);
        for record in state.actions.range(first..) {
            tracing::info!(
                number = record.number,
                hash = %record.hash(),
                epoch = record.epoch,
                refused = record.refusal.is_some(),
                "admin action"
            );
        }
    }

    fn reply(&mut self, to: IncarnationId, id: u64, answer: Answer) {
        self.outputs
            .push_back(Output::ToAdmin(to, Reply { id, answer }));
    }
}
