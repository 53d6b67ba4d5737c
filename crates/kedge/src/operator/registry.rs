//! An admin's connection to the registry, with the patience that each kind of call needs.

use std::{
    io::{self, IsTerminal},
    path::PathBuf,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use kedge_core::{
    attest::Platform,
    audit::AuditKey,
    crypto::{Sealed, Signature, Signed, SigningKey},
    deposit::Deposit,
    error::{Code, Error},
    format::Format,
    ids::{Hash, NodeId, Nonce},
    policy::Caller,
    roots::Roots,
    trust::{Endorsed, Succession, TrustRoot},
};
use kedge_registry::admin::{
    Action, ActionRecord, Answer, Call, Denial, Footing, Leavers, Member, Members, Obstacle, Order,
    Outlook, Receipts, Status, Tenures, Trail,
};
use kedge_registry::held::{HELD, is_held};
use kedge_server::{
    admin::Admin,
    errand::{Errand, Pieces},
    genesis::Memory,
    vetting::Vetting,
};
use tokio::runtime::{self, Runtime};

use super::Operator;
use crate::report::one_line;

/// Long enough for an election or a cold start.
const PATIENCE: Duration = Duration::from_secs(15);
/// A recovery also waits for the key nodes to check their disks.
const RECOVERY_PATIENCE: Duration = Duration::from_secs(30);
/// No host can stop this clock, and what follows fits in the rest of a revocation's 10 s.
const INSIST_AFTER: Duration = Duration::from_secs(4);
const FIRST_ANCHOR_WITHIN: Duration = Duration::from_secs(10);
const NOTICEABLE: Duration = Duration::from_secs(1);
const PAUSE: Duration = Duration::from_millis(50);

pub struct Registry {
    admin: Admin,
    runtime: Runtime,
    trust: TrustRoot,
    /// The profile's.
    folder: PathBuf,
}

/// Who has an epoch that the registry has shown.
pub enum Keeping {
    Saved,
    /// As far as is known.
    RegistryOnly,
    /// The registry's present history does not lead through it.
    Left,
}

/// Whether most key nodes go along with this registry, as they would not with one that had gone back.
pub fn is_serving(status: &Status) -> bool {
    let is_disputed = status.recovery.is_some() || !status.objectors.is_empty();
    status.confirmed && !is_disputed && status.anchor_age_ms.is_some_and(|age| age < 3000)
}

impl Operator {
    /// Asks the registry, and else goes by the profile. Only the present admins' papers admit a new server.
    pub fn present_successions(&mut self) -> Result<Vec<Succession>> {
        let deadline = Instant::now() + FIRST_ANCHOR_WITHIN;
        while let Some(status) = self.confirmed_status()? {
            // The profile may know of an `admin set` that a recovery has lost.
            let present = &status.view.policy.successions;
            if is_serving(&status) {
                return Ok(present.clone());
            }
            // That recovery may have ended only now.
            if *present == self.successions()? || Instant::now() > deadline {
                break;
            }
            thread::sleep(PAUSE);
        }
        self.successions()
    }

    /// Asks the registry once.
    pub fn confirmed_status(&mut self) -> Result<Option<Status>> {
        let status = Registry::connect(self)?.any_status();
        let status = status.ok().filter(|it| it.confirmed);
        status.iter().try_for_each(|it| self.learn(it))?;
        Ok(status)
    }

    /// As [`Self::client_ca_key`], but asks the registry if that file is gone, since the folder may not know of a new root.
    pub fn present_client_ca_key(&self) -> Result<Option<PathBuf>> {
        if self.client_ca_key()?.is_some_and(|it| !it.exists()) {
            // Without an answer, the missing file is what there is to report.
            _ = Registry::roots(self);
        }
        self.client_ca_key()
    }
}

impl Registry {
    pub fn connect(operator: &Operator) -> Result<Self> {
        Self::connect_as(operator, &operator.key()?.signer())
    }

    pub fn connect_as(operator: &Operator, key: &SigningKey) -> Result<Self> {
        let runtime = runtime::Builder::new_multi_thread()
            .worker_threads(1)
            .enable_all()
            .build()?;
        let admin = {
            let _inside = runtime.enter();
            let replicas = operator.settings.registry.clone();
            let (trust, successions) = (operator.trust(), operator.successions()?);
            let memory = operator.memory()?;
            let vetting = Vetting::new(trust.clone().into(), successions.clone(), &memory);
            let (logbook, own) = (operator.logbook()?, key.public());
            let others = logbook
                .lines_of(trust, &own)
                .filter(|it| *it != successions);
            let others = Vec::from_iter(others.map(<[_]>::to_vec));
            let admin = Admin::new(trust, replicas, key, successions).or_by(others);
            let admin = admin.showing(logbook.receipts);
            // `release allow` must reach a cluster that is yet to be migrated, whose replicas may show no evidence.
            match memory.format().has_custody() {
                true => admin.vetting(vetting),
                false => admin,
            }
        };
        let trust = operator.trust().clone();
        Ok(Self {
            admin,
            runtime,
            trust,
            folder: operator.resolve(".".as_ref()),
        })
    }

    /// The best status at hand, which may be stale if the registry has no quorum.
    pub fn any_status(&self) -> Result<Status> {
        self.status_from(None)
    }

    pub(super) fn status_from(&self, slot: Option<u8>) -> Result<Status> {
        match self.call(slot, Call::Status)? {
            Answer::Status(mut status) => {
                // A succession from before format 4 may be padded with strangers' signatures.
                let policy = Arc::make_mut(&mut Arc::make_mut(&mut status.view).policy);
                self.trust.trim(&mut policy.successions);
                self.trust.admins_after(&status.forgotten_successions)?;
                Ok(*status)
            }
            other => Err(unexpected(other)),
        }
    }

    /// A status that a quorum has confirmed. Keeps the profile's list of admins current.
    pub fn status(&self, operator: &mut Operator) -> Result<Status> {
        let status = self.status_at_any_format(operator)?;
        let format = status.view.format;
        ensure!(
            format >= Format::OLDEST,
            "the cluster is at format {format}, which this release does not serve: use the release that it runs, or migrate it as docs/reference/formats.md says"
        );
        Ok(status)
    }

    /// As [`Self::status`], also of a cluster that is yet to be migrated.
    pub fn status_at_any_format(&self, operator: &mut Operator) -> Result<Status> {
        let status = self.confirmed_status()?;
        operator.learn(&status)?;
        Ok(status)
    }

    pub(super) fn confirmed_status(&self) -> Result<Status> {
        let deadline = Instant::now() + PATIENCE;
        loop {
            let failure = match self.any_status() {
                Ok(status) if status.confirmed => return Ok(status),
                Ok(status) if is_held(&status) => return Err(unavailable(HELD)),
                Ok(_) => unavailable("the registry has no quorum; `kedge status` says what to do"),
                Err(error) if is_unavailable(&error) => error,
                Err(error) => return Err(error),
            };
            if Instant::now() > deadline {
                return Err(failure);
            }
            thread::sleep(PAUSE);
        }
    }

    /// For a command that finds no order needed. An earlier run's may show in the view, and yet be lost unnoticed.
    pub fn vouch_for(&self, status: &Status) -> Result<()> {
        let (deadline, mut is_safe) = (Instant::now() + PATIENCE, !status.witnesses.lack_an_order);
        while !is_safe {
            let why = "that is in effect, but the witnesses have not confirmed it, so a rollback could undo it: see `kedge status`";
            ensure!(
                Instant::now() < deadline,
                Error::new(Code::OutcomeUnknown, why)
            );
            thread::sleep(PAUSE);
            // A registry that has gone back meanwhile may lack it.
            let goes_on = |it: &Status| it.confirmed && it.view.has_been_through(status.view.epoch);
            is_safe =
                (self.any_status()).is_ok_and(|it| goes_on(&it) && !it.witnesses.lack_an_order);
        }
        Ok(())
    }

    /// The newest, or some that end with number `last`.
    pub fn actions(&self, last: Option<u64>) -> Result<Vec<ActionRecord>> {
        match self.call(None, last.map_or(Call::Actions, Call::ActionsThrough))? {
            Answer::Actions(records) => Ok(records),
            other => Err(unexpected(other)),
        }
    }

    /// From format 7.
    pub fn tenures(&self) -> Result<Tenures> {
        match self.settled(Call::Tenures)? {
            Answer::Tenures(tenures) => Ok(tenures),
            other => Err(unexpected(other)),
        }
    }

    /// From format 8.
    pub fn leavers(&self) -> Result<Leavers> {
        match self.settled(Call::Leavers)? {
            Answer::Leavers(leavers) => Ok(leavers),
            other => Err(unexpected(other)),
        }
    }

    /// What a delegate may know of the cluster. Its folder learns from this who the registry is.
    pub fn members(&self) -> Result<Members> {
        match self.settled(Call::Members)? {
            Answer::Members(members) => {
                if let Some(lineup) = &members.lineup {
                    self.trust.admins_after(&lineup.successions)?;
                    let mut memory = Memory::of(&self.folder, &self.trust)?;
                    memory.note_lineup(members.epoch, lineup.clone(), &members.roots);
                }
                Ok(*members)
            }
            other => Err(unexpected(other)),
        }
    }

    /// As the registry has them now, once it has made the one that is due.
    pub fn roots(operator: &Operator) -> Result<Roots> {
        let (registry, deadline) = (Self::connect(operator)?, Instant::now() + PATIENCE);
        loop {
            let roots = match registry.settled(Call::Status)? {
                Answer::Status(status) if status.confirmed => {
                    operator.memory()?.note(&status.view);
                    Some(status.view.policy.custody.roots.clone())
                }
                // A delegate may not ask for that.
                Answer::Refused(_) => Some(registry.members()?.roots),
                _ => None,
            };
            match roots.filter(|it| !it.is_due()) {
                Some(roots) => return Ok(roots),
                None if Instant::now() < deadline => thread::sleep(PAUSE),
                None => {
                    return Err(unavailable(
                        "the registry has no quorum, or has yet to make it",
                    ));
                }
            }
        }
    }

    /// An order that the profile's key signs alone, as a delegate can.
    pub fn own_order(&self, operator: &Operator, action: Action) -> Result<Endorsed<Order>> {
        Self::own_order_at(operator, action, &self.members()?)
    }

    pub fn own_order_at(
        operator: &Operator,
        action: Action,
        members: &Members,
    ) -> Result<Endorsed<Order>> {
        let order = Order::by_delegate(action, members, Nonce::random(&mut rand::rng()));
        let (key, cluster) = (operator.key()?.signer(), operator.trust().cluster());
        Ok(Endorsed::unsigned(order, Vec::new()).signed_by(&key, &cluster))
    }

    /// PEM, for an order to certify a client.
    pub fn certificate(&self, order: &Endorsed<Order>) -> Result<String> {
        match self.settled(Call::Order(Box::new(order.clone())))? {
            Answer::Certificate(pem) => Ok(pem),
            other => Err(unexpected(other)),
        }
    }

    pub fn root_for(&self, replica: &Endorsed<Platform>) -> Result<Sealed> {
        match self.settled(Call::RootFor(Box::new(replica.clone())))? {
            Answer::Root(sealed) => Ok(sealed),
            other => Err(unexpected(other)),
        }
    }

    pub fn receipt_for(&self, release: Hash) -> Result<Signature> {
        match self.settled(Call::Receipt(release))? {
            Answer::Receipt(signature) => Ok(signature),
            other => Err(unexpected(other)),
        }
    }

    /// Repeats the call while the registry has no quorum.
    fn settled(&self, call: Call) -> Result<Answer> {
        let deadline = Instant::now() + PATIENCE;
        loop {
            match self.call(None, call.clone()) {
                Ok(Answer::Pending(_)) | Err(_) if Instant::now() < deadline => {
                    thread::sleep(PAUSE)
                }
                answer => return Ok(answer?),
            }
        }
    }

    /// Hands each piece of a key node's answer to `take`. The inner error is that node's failure.
    pub fn errand(
        &self,
        operator: &Operator,
        (members, member): (&Members, &Member),
        errand: Errand,
        mut take: impl FnMut(&[u8]) -> Result<()>,
    ) -> Result<Result<(), String>> {
        let (trust, key) = (operator.trust(), operator.key()?.signer());
        let (sender, mut arrived) = tokio::sync::mpsc::channel(2);
        let (trust, process, epoch) = (trust.clone(), member.process.clone(), members.epoch);
        // A task of its own, so that a slow disk here does not make the link seem dead.
        let fetching = self.runtime.spawn(async move {
            let mut pieces = Pieces::ask(&trust, &key, &process, epoch, errand).await?;
            while let Some(piece) = pieces.next().await? {
                sender.send(piece).await?;
            }
            anyhow::Ok(())
        });
        while let Some(piece) = arrived.blocking_recv() {
            take(&piece)?;
        }
        Ok(self
            .runtime
            .block_on(fetching)?
            .map_err(|why| format!("{why:#}")))
    }

    /// Every node's whole answer. All are asked at once, so that silent ones cost one wait.
    pub fn short_errands(
        &self,
        operator: &Operator,
        members: &Members,
        errand: &Errand,
    ) -> Result<Vec<(NodeId, Result<Vec<u8>>)>> {
        const PATIENCE: Duration = Duration::from_secs(10);
        let (trust, key) = (operator.trust(), operator.key()?.signer());
        let ask = async |member: &Member| {
            let whole = tokio::time::timeout(PATIENCE, async {
                let asked =
                    Pieces::ask(trust, &key, &member.process, members.epoch, errand.clone());
                let (mut pieces, mut bytes) = (asked.await?, Vec::new());
                while let Some(piece) = pieces.next().await? {
                    bytes.extend_from_slice(&piece);
                }
                Ok(bytes)
            });
            (
                member.node,
                whole.await.context("it does not answer").flatten(),
            )
        };
        Ok((self.runtime).block_on(futures_util::future::join_all(
            members.nodes.iter().map(ask),
        )))
    }

    /// Why the policy turns this client away, if it does.
    pub fn bar_to(&self, caller: &Caller) -> Result<Option<String>> {
        match self.call(None, Call::Admits(Box::new(caller.clone())))? {
            Answer::Barred(why) => Ok(why),
            other => Err(unexpected(other)),
        }
    }

    /// Why the proposal has ended, if it has. From format 6.
    pub fn end_of(&self, mut footing: Footing) -> Result<Option<String>> {
        const TOPICS_IN_A_CALL: usize = 16_384;
        loop {
            let rest = (footing.topics).split_off(footing.topics.len().min(TOPICS_IN_A_CALL));
            match self.settled(Call::Stands(footing.clone()))? {
                Answer::Barred(None) if !rest.is_empty() => footing.topics = rest,
                Answer::Barred(why) => return Ok(why),
                other => return Err(unexpected(other)),
            }
        }
    }

    /// What `action` would do now.
    pub fn foresee(&self, action: &Action) -> Result<Outlook> {
        match self.settled(Call::Foresee(Box::new(action.clone())))? {
            Answer::Foreseen(outlook) => Ok(outlook),
            other => Err(unexpected(other)),
        }
    }

    /// The keys and heads of the audit trails that `call` asks for.
    pub fn trails(&self, call: Call) -> Result<Vec<Trail>> {
        let answer = self.settled(call)?;
        answer.trails().ok_or_else(|| unexpected(answer))
    }

    /// The inner error says why the caller does not get the key.
    pub fn open_deposit(&self, deposit: &Signed<Deposit>) -> Result<Result<AuditKey, String>> {
        // A host can plant any number.
        if let Err(why) = deposit.verify(&self.trust.registry, &self.trust.cluster()) {
            return Ok(Err(why.to_string()));
        }
        let call = Call::OpenDeposit(Box::new(deposit.clone()));
        let slots = (0..self.trust.replicas.len() as u8).map(Some);
        let of_each = slots.filter_map(|slot| self.call(slot, call.clone()).ok());
        let key = |answer| match answer {
            Answer::AuditKey(key) => key,
            _ => None,
        };
        Ok(match self.settled(call.clone())? {
            Answer::Refused(why) => Err(why.into()),
            first @ Answer::AuditKey(_) => ([first].into_iter().chain(of_each).find_map(key))
                .ok_or("no replica of its time answers".into()),
            other => return Err(unexpected(other)),
        })
    }

    /// Repeats the order until it is decided, and returns the epoch that shows it.
    pub fn carry_out(&self, order: &Endorsed<Order>) -> Result<u64> {
        Ok(self.carry_out_with_receipts(order)?.0)
    }

    pub fn carry_out_with_receipts(&self, order: &Endorsed<Order>) -> Result<(u64, Receipts)> {
        self.pursue(None, Call::Order(Box::new(order.clone())), PATIENCE)
    }

    /// As [`Self::carry_out`], at the replica that gave the challenge.
    pub fn recover(&self, challenge: Nonce, call: Call) -> Result<u64> {
        Ok((self.pursue(Some(self.slot_of(challenge)?), call, RECOVERY_PATIENCE)?).0)
    }

    fn pursue(&self, slot: Option<u8>, call: Call, patience: Duration) -> Result<(u64, Receipts)> {
        let (start, mut told, sent) = (Instant::now(), String::new(), self.admin.sent());
        let (mut limit, mut obstacle) = (patience, None);
        let era = match &call {
            Call::Order(order) if slot.is_none() => Some(order.statement.era),
            _ => None,
        };
        loop {
            let insists = obstacle == Some(Obstacle::NotTakenUp) && start.elapsed() > INSIST_AFTER;
            let call = match call.clone() {
                Call::Order(order) if insists => Call::Insist(order),
                call => call,
            };
            let why: String;
            (obstacle, why) = match self.call(slot, call) {
                Ok(Answer::Done { epoch, receipts }) => {
                    crate::exit::note_change();
                    return Ok((epoch, receipts));
                }
                Ok(Answer::Pending(why)) => (why.obstacle(), why.into()),
                // † An earlier copy may be in the log already, or on its way there.
                Ok(Answer::Refused(why))
                    if matches!(why.denial(), Some(Denial::ForNow { .. }))
                        && self.admin.sent() > sent + 1 =>
                {
                    (None, why.into())
                }
                // † Key nodes may have saved an earlier copy that the registry has lost, and a recovery keeps that.
                Ok(Answer::Refused(why))
                    if self.admin.sent() - sent > 1
                        && era.is_some_and(|it| self.may_have_gone_back(it)) =>
                {
                    let why = format!(
                        "this may have taken effect, but the registry has gone back since: {why}"
                    );
                    bail!(Error::new(Code::OutcomeUnknown, why));
                }
                Ok(Answer::WouldLose(loss)) => return Err(loss.into()),
                Ok(other) => return Err(unexpected(other)),
                Err(unreachable) => (None, unreachable.message),
            };
            if start.elapsed() > NOTICEABLE && why != told && io::stderr().is_terminal() {
                eprintln!("Waiting: {}", one_line(&why));
            }
            told = why;
            // A new leader of the registry begins that wait again.
            if let Some(Obstacle::GoesOnSoon { .. }) = obstacle {
                limit = (start.elapsed() + patience / 3).clamp(patience, 3 * patience);
            }
            if start.elapsed() > limit {
                let why = format!("this may still take effect, but has not yet: {told}");
                bail!(Error::new(Code::OutcomeUnknown, why));
            }
            thread::sleep(PAUSE);
        }
    }

    /// Since an order was made in this era. A delegate is not told.
    fn may_have_gone_back(&self, era: u32) -> bool {
        match self.call(None, Call::Status) {
            Ok(Answer::Status(it)) => {
                it.view.era != era || !it.objectors.is_empty() || it.under_way.is_some()
            }
            answer => answer.is_err(),
        }
    }

    /// Waits until a majority of key nodes have saved this epoch, unless they can't now.
    pub fn keeping(&self, epoch: u64) -> Keeping {
        match self.settled(Call::Saved(epoch.into())) {
            Ok(Answer::Saved(true)) => Keeping::Saved,
            Ok(Answer::Refused(_)) => Keeping::Left,
            _ => Keeping::RegistryOnly,
        }
    }

    fn slot_of(&self, challenge: Nonce) -> Result<u8> {
        let gave_it = |slot: &u8| {
            let answer = self.call(Some(*slot), Call::Status);
            matches!(answer, Ok(Answer::Status(status)) if status.challenge == challenge)
        };
        let status = self.any_status()?;
        let answering = status.replicas.iter().filter(|it| !it.processes.is_empty());
        let mut slots = [status.replica]
            .into_iter()
            .chain(answering.map(|it| it.slot));
        let gone = "the replica that was to recover is gone; run `kedge recover` again";
        slots.find(gave_it).ok_or_else(|| unavailable(gone))
    }

    pub(super) fn call(&self, slot: Option<u8>, call: Call) -> Result<Answer, Error> {
        let answer = match slot {
            Some(slot) => self.runtime.block_on(self.admin.call_replica(slot, call)),
            None => self.runtime.block_on(self.admin.call(call)),
        };
        answer.map_err(|error| Error::new(Code::Unavailable, error.to_string()))
    }
}

fn unexpected(answer: Answer) -> anyhow::Error {
    match answer {
        Answer::Refused(why) if why.denial() == Some(Denial::NoAdmin) => anyhow::anyhow!(
            "the registry refuses: {why}. If this key is a present admin's, the replicas have another \
             history's disks: see \"Rival admins\" in docs/operate/recovery.md"
        ),
        Answer::Refused(why) => anyhow::anyhow!("the registry refuses: {why}"),
        Answer::Pending(why) => unavailable(&why),
        _ => {
            anyhow::anyhow!("the registry answered another question; use the release that it runs")
        }
    }
}

fn unavailable(why: &str) -> anyhow::Error {
    Error::new(Code::Unavailable, why).into()
}

pub fn is_unavailable(error: &anyhow::Error) -> bool {
    let error = error.downcast_ref::<Error>();
    error.is_some_and(|error| error.code == Code::Unavailable)
}

#[cfg(test)]
mod tests;
