//! The only way from a client's request to keys and secrets. Any thread may use it.
//!
//! The node publishes a view here before it applies any block with that view's floor, so a caller
//! who is authorized *after* a read is authorized by a view no older than the data.

mod reads;

use std::{
    fmt,
    sync::{
        Arc, Mutex,
        atomic::{
            AtomicBool, AtomicI64, AtomicU64,
            Ordering::{Relaxed, SeqCst},
        },
    },
    time::Duration,
};

use arc_swap::{ArcSwap, ArcSwapOption, Guard};
use kedge_core::{
    audit::{AuditHead, AuditKey},
    clock::{Span, in_doubt},
    crypto::SecretKey,
    derive::{DeriveRequest, Deriver},
    error::{Code, Error},
    generations::NEWEST,
    ids::{AppId, AppName, NodeId},
    lease::{Lease, Roster},
    log::DigestKey,
    policy::{App, Caller, Place, Right, Role},
    status::{Refusal, Served},
    timing::MAX_REGISTRY_SILENCE,
    view::View,
    write::Write,
};
use kedge_store::{PastBlocks, Reader};
use strum::VariantNames;

use crate::{
    serve::unmarked::{Touched, Unmarked},
    write::intake::TakenWrite,
};

/// How many keys a node hands out between signs of life from both the registry and a majority.
/// It bounds what a frozen clock can buy, and is ten times what a busy node needs.
pub const ANSWER_BUDGET: i64 = 1 << 21;

pub struct Gate {
    pub node: NodeId,
    pub counters: Counters,
    standing: ArcSwap<Standing>,
    time_ms: AtomicU64,
    /// Unless `time_ms` is current.
    now: ArcSwapOption<Span>,
    budget: AtomicI64,
    /// All that refills have added to the budget.
    granted: AtomicI64,
    refills: AtomicU64,
    pub(crate) next_round: AtomicU64,
    pub(crate) answered_round: AtomicU64,
    /// When, on the host's wall clock, the node's news gets too old. After a pause, clients' threads
    /// can run before the node's own has noticed.
    pub(crate) lapses_ms: AtomicU64,
    pub(crate) out_of_touch: AtomicBool,
    /// When, on the same clock, that will be set unless a confirm comes.
    pub(crate) in_touch_until_ms: AtomicU64,
    pub(crate) has_stand: AtomicBool,
    pub(crate) is_cut_off: AtomicBool,
    pub distances: super::distances::Distances,
    pub(crate) is_starved: AtomicBool,
    pub(crate) is_behind: AtomicBool,
    pub(crate) is_spare: AtomicBool,
    pub(crate) do_writes_commit: AtomicBool,
    pub(crate) is_disk_hung: AtomicBool,
    pub(crate) is_verdict_wanted: AtomicBool,
    pub(crate) audit_keys: ArcSwap<Vec<AuditKey>>,
    /// All that this process has been given, each before its key.
    pub audit_deposits: ArcSwap<Vec<kedge_core::crypto::Signed<kedge_core::deposit::Deposit>>>,
    past_blocks: Mutex<Option<PastBlocks>>,
    /// The last head of this node that the registry had at its latest admission.
    pub audit_predecessor: ArcSwapOption<AuditHead>,
    audit_head: ArcSwapOption<AuditHead>,
    pub(crate) is_trail_unanchored: AtomicBool,
    pub(crate) served: ArcSwapOption<Served>,
    pub(crate) unmarked: Arc<Unmarked>,
}

/// What is left of [`ANSWER_BUDGET`], and how often it has been refilled.
#[derive(Debug, Clone, Copy)]
pub struct Budget {
    pub refills: u64,
    pub left: i64,
}

/// How far the node's confirms have got, whoever asked for them.
#[derive(Debug, Clone, Copy)]
pub struct RoundNumbers {
    /// It has not begun.
    pub next: u64,
    /// The gate's view is as new as this one's answer.
    pub answered: u64,
}

/// For status and metrics.
#[derive(Debug, Default)]
pub struct Counters {
    pub applied_height: AtomicU64,
    pub term: AtomicU64,
    pub terms_sequenced: AtomicU64,
    pub confirms: AtomicU64,
    pub secrets_sealed: AtomicU64,
    pub claims_wiped: AtomicU64,
    pub replies_rejected: AtomicU64,
    pub blocks_carried: AtomicU64,
    pub blocks_fetched: AtomicU64,
    pub pieces_fetched: AtomicU64,
    pub reads_borrowed: AtomicU64,
    pub damage_found: AtomicU64,
    pub disk_room: AtomicU64,
    pub disk_used: AtomicU64,
    /// The sequencer's, as last heard.
    pub window_bytes: AtomicU64,
    /// This process's [lag](kedge_core::lag), which its driver measures and the node reports. 0 if it is unknown.
    pub lag_micros: AtomicU64,
    pub(crate) resignations: [AtomicU64; Resignation::VARIANTS.len()],
}

/// Why a sequencer gives up its term.
#[derive(Debug, Clone, Copy, VariantNames)]
#[strum(serialize_all = "snake_case")]
pub(crate) enum Resignation {
    /// Its disk has failed, its state is not whole, or it may not vote.
    Unfit,
    LostLinks,
    Stopping,
}

impl Counters {
    pub fn set_lag(&self, lag: std::time::Duration) {
        self.lag_micros.store(lag.as_micros() as u64, Relaxed);
    }

    pub fn lag(&self) -> Option<std::time::Duration> {
        let micros = self.lag_micros.load(Relaxed);
        (micros > 0).then_some(std::time::Duration::from_micros(micros))
    }

    /// How many terms this node has given up, for each reason.
    pub fn resignations(&self) -> impl Iterator<Item = (&'static str, u64)> {
        let counts = self.resignations.iter().map(|it| it.load(Relaxed));
        Resignation::VARIANTS.iter().copied().zip(counts)
    }
}

pub struct Standing {
    /// `None` until the first confirm.
    pub view: Option<Arc<View>>,
    /// The epoch since which this node knows the view's apps and generations to be unchanged.
    pub(crate) policy_since: u64,
    pub(crate) to_derive: Result<RightToDerive, Refusal>,
    /// Never without the right to derive.
    pub(crate) to_read: Result<RightToRead, Refusal>,
    /// Always with the right to read. A node that is copying the state has it too, since it applies every new block.
    pub(crate) to_write: Result<RightToWrite, Refusal>,
    /// Whether it may read through its peers.
    pub(crate) may_borrow: bool,
    pub(crate) unmarked: Arc<Unmarked>,
}

/// Cannot be made without proof of the anchored secret.
pub(crate) struct RightToDerive {
    pub deriver: Deriver,
}

pub(crate) struct RightToWrite {
    pub digest_key: DigestKey,
}

/// From its own state. Cannot be made without a store.
pub(crate) struct RightToRead {
    /// Of the later generations that may be derived from.
    pub seeds: Vec<SecretKey>,
    pub reader: Reader,
    pub unmarked: Arc<Unmarked>,
}

impl Standing {
    /// 0 until the first confirm.
    pub fn epoch(&self) -> u64 {
        self.view.as_ref().map_or(0, |view| view.epoch)
    }

    /// Why the node gives no keys and no leases.
    pub fn derive_refusal(&self) -> Option<&Refusal> {
        self.to_derive.as_ref().err()
    }

    /// Why the node does not take derives, reads and writes alike, whether by itself or through its peers.
    pub fn service_refusal(&self) -> Option<&Refusal> {
        self.to_write.as_ref().err()
    }

    /// Why the node does not serve everything from its own state.
    pub fn refusal(&self) -> Option<&Refusal> {
        self.to_read.as_ref().err()
    }

    fn deriving(&self) -> Result<(&RightToDerive, &View), Error> {
        self.with_view(&self.to_derive)
    }

    fn reading(&self) -> Result<(&RightToRead, &View), Error> {
        self.with_view(&self.to_read)
    }

    fn writing(&self) -> Result<(&RightToWrite, &View), Error> {
        self.with_view(&self.to_write)
    }

    fn with_view<'a, T>(
        &'a self,
        right: &'a Result<T, Refusal>,
    ) -> Result<(&'a T, &'a View), Error> {
        match (right, &self.view) {
            (Ok(right), Some(view)) => Ok((right, view)),
            (Ok(_), None) => Err(Refusal::Registering.into()),
            (Err(refusal), _) => Err(refusal.clone().into()),
        }
    }
}

impl Gate {
    /// Whether clients would be served sooner by another node of this region. It still serves those that stay.
    pub fn is_starved(&self) -> bool {
        self.is_starved.load(Relaxed)
    }

    pub(crate) fn new(node: NodeId) -> Self {
        let unmarked = Arc::new(Unmarked::new());
        let standing = Standing {
            view: None,
            policy_since: 0,
            to_derive: Err(Refusal::Registering),
            to_read: Err(Refusal::Registering),
            to_write: Err(Refusal::Registering),
            may_borrow: false,
            unmarked: unmarked.clone(),
        };
        Self {
            node,
            counters: Counters::default(),
            standing: ArcSwap::from_pointee(standing),
            time_ms: AtomicU64::new(0),
            now: ArcSwapOption::empty(),
            budget: AtomicI64::new(0),
            granted: AtomicI64::new(0),
            refills: AtomicU64::new(0),
            next_round: AtomicU64::new(1),
            answered_round: AtomicU64::new(0),
            lapses_ms: AtomicU64::new(0),
            out_of_touch: AtomicBool::new(false),
            in_touch_until_ms: AtomicU64::new(0),
            is_starved: false.into(),
            has_stand: AtomicBool::new(false),
            is_cut_off: AtomicBool::new(false),
            is_behind: AtomicBool::new(false),
            is_spare: AtomicBool::new(false),
            do_writes_commit: AtomicBool::new(false),
            is_disk_hung: AtomicBool::new(false),
            is_verdict_wanted: AtomicBool::new(false),
            audit_keys: ArcSwap::default(),
            audit_deposits: ArcSwap::default(),
            past_blocks: Mutex::default(),
            distances: Default::default(),
            served: ArcSwapOption::empty(),
            unmarked,
            audit_predecessor: ArcSwapOption::empty(),
            audit_head: ArcSwapOption::empty(),
            is_trail_unanchored: AtomicBool::new(true),
        }
    }

    /// Cheap, if the guard is not held for long.
    pub fn standing(&self) -> Guard<Arc<Standing>> {
        self.standing.load()
    }

    /// Goes with the node's reports, to `kedge status`.
    pub fn set_served(&self, served: Served) {
        let is_idle = served == Served::default();
        self.served.store((!is_idle).then(|| Arc::new(served)));
    }

    /// Cluster time.
    pub fn time_ms(&self) -> u64 {
        self.time_ms.load(SeqCst)
    }

    /// Where the present lies, unless cluster time is current.
    pub fn time_in_doubt(&self) -> Option<Span> {
        self.now.load().as_deref().copied()
    }

    /// The caller's app, if it may ask at all whatever the time is.
    fn judge<'a>(&self, view: &'a View, caller: &Caller) -> Result<&'a App, Error> {
        let (doubt, time_ms) = (self.time_in_doubt(), self.time_ms());
        let app = view.authorize(caller, time_ms)?;
        // Leases outlast the news of the time.
        let unheard = if self.is_out_of_touch() {
            MAX_REGISTRY_SILENCE
        } else {
            Duration::ZERO
        };
        let latest_ms = doubt.map_or(time_ms, |it| it.latest_ms) + unheard.as_millis() as u64;
        // † Cluster time may be behind.
        if latest_ms > caller.expires_ms {
            return Err(in_doubt("whether this certificate has expired"));
        }
        Ok(app)
    }

    /// Refuses a write that nothing could date, so that it need not time out at the sequencer.
    pub fn check_date(&self, writers_clock_ms: Option<u64>) -> Result<(), Error> {
        match self.time_in_doubt().map(|it| it.date_ms(writers_clock_ms)) {
            Some(None) => Err(in_doubt("the date of a write that has no `Date` header")),
            _ => Ok(()),
        }
    }

    pub fn budget(&self) -> Budget {
        Budget {
            refills: self.refills.load(SeqCst),
            left: self.budget.load(SeqCst),
        }
    }

    pub fn rounds(&self) -> RoundNumbers {
        let answered = self.answered_round.load(SeqCst);
        let next = self.next_round.load(SeqCst);
        RoundNumbers { next, answered }
    }

    /// Whether the registry's answers are overdue, so that a confirm would probably wait in vain.
    pub fn is_out_of_touch(&self) -> bool {
        self.out_of_touch.load(SeqCst)
    }

    /// The same for what needs no leader.
    pub fn hears_no_quorum(&self) -> bool {
        self.is_out_of_touch() && !self.has_stand.load(SeqCst)
    }

    /// Whether this node's view and time are the cluster's present ones.
    pub fn is_informed(&self) -> bool {
        self.standing().view.is_some() && !self.is_out_of_touch() && self.time_in_doubt().is_none()
    }

    /// The same, but also right just after a pause.
    pub fn is_informed_at(&self, unix_ms: u64) -> bool {
        self.is_informed() && unix_ms < self.in_touch_until_ms.load(SeqCst)
    }

    /// Whether this node hears from too few replicas for a confirm, as opposed to waiting for their
    /// election. It finds out only while someone keeps asking.
    pub fn is_cut_off(&self) -> bool {
        // Clients' threads share its cache line.
        if !self.is_verdict_wanted.load(SeqCst) {
            self.is_verdict_wanted.store(true, SeqCst);
        }
        self.was_found_cut_off()
    }

    /// The same, without making it find out.
    pub fn was_found_cut_off(&self) -> bool {
        self.is_cut_off.load(SeqCst)
    }

    /// Whether a read had better go by [`crate::Request::Borrow`] than wait for this node's own state.
    pub fn is_behind(&self) -> bool {
        self.is_behind.load(SeqCst)
    }

    /// Whether this is a joiner for which the cluster can spare a member, although it has yet to get the data.
    pub fn is_spare(&self) -> bool {
        self.is_spare.load(SeqCst)
    }

    /// Whether a majority has lately stored a block. A node may serve reads and keys without that.
    pub fn do_writes_commit(&self) -> bool {
        self.do_writes_commit.load(SeqCst)
    }

    /// Set while it stores nothing, although it may still serve from memory.
    pub fn hung_disk(&self) -> Option<Refusal> {
        self.is_disk_hung.load(SeqCst).then(Refusal::hung_disk)
    }

    pub(crate) fn note_borrowed(&self, version: u64) {
        self.unmarked.borrowed_version.fetch_max(version, SeqCst);
    }

    /// Lets a client whose lease names `epoch` derive `keys` keys at once. `None` means that this
    /// node's view is older than the lease, that the node has just woken from a long pause, or that the
    /// app has no leases, and the request needs a [`Permit`].
    pub fn leased<'a>(
        &self,
        caller: &'a Caller,
        epoch: u64,
        keys: usize,
        unix_ms: u64,
    ) -> Result<Option<Keys<'a>>, Error> {
        let keys = self.keys(caller, keys)?;
        let view = keys.standing.view.as_ref();
        // † Only a confirm after the request shows that this node has not slept through a revocation.
        let is_current = keys.may_be_leased && view.is_some_and(|view| view.epoch >= epoch);
        Ok((is_current && unix_ms < self.lapses_ms.load(SeqCst)).then_some(keys))
    }

    /// Whether the node serves, and the caller may ask at all, as far as the node knows.
    pub fn authorize(&self, caller: &Caller) -> Result<AppId, Error> {
        let standing = self.standing();
        Ok(self.judge(standing.writing()?.1, caller)?.id)
    }

    /// Like [`Self::authorize`], but keys and leases need no data.
    pub fn authorize_derives(&self, caller: &Caller) -> Result<(), Error> {
        let standing = self.standing();
        let view = standing.deriving()?.1;
        self.judge(view, caller).map(drop)
    }

    /// Like [`Self::authorize`], for one right over one name or prefix.
    pub fn allow<'a>(
        &self,
        caller: &Caller,
        right: Right,
        name: &'a str,
    ) -> Result<Place<'a>, Error> {
        let standing = self.standing();
        let view = standing.writing()?.1;
        let app = self.judge(view, caller)?;
        view.policy.allow(app, caller, right, name)
    }

    /// Ends once all that this node has applied so far may be shown. A watch awaits it before it tells of changes.
    pub async fn marked(&self) -> Result<(), Error> {
        let change = self.unmarked.awaited_by(Touched::Everything);
        self.unmarked.wait_for(change).await
    }

    /// Makes a write ready for [`crate::Request::Write`], which also judges its caller.
    pub fn take_write(&self, write: Write) -> Result<TakenWrite, Error> {
        let standing = self.standing();
        let (keys, _) = standing.writing()?;
        TakenWrite::new(write, &keys.digest_key)
    }

    /// Oldest first, and none until the node is admitted.
    pub fn audit_keys(&self) -> Vec<AuditKey> {
        self.audit_keys.load().to_vec()
    }

    /// For the audit trail: the blocks that had been applied when the store was opened.
    pub fn take_past_blocks(&self) -> Option<PastBlocks> {
        self.past_blocks.lock().expect("no holder panics").take()
    }

    pub(crate) fn set_past_blocks(&self, blocks: PastBlocks) {
        *self.past_blocks.lock().expect("no holder panics") = Some(blocks);
    }

    /// The node's reports carry it to the registry.
    pub fn set_audit_head(&self, head: AuditHead) {
        self.audit_head.store(Some(Arc::new(head)));
    }

    pub fn audit_head(&self) -> Option<AuditHead> {
        self.audit_head.load().as_deref().copied()
    }

    /// Whether the registry knows too little of the audit trail for more reads.
    pub fn is_trail_unanchored(&self) -> bool {
        self.is_trail_unanchored.load(SeqCst)
    }

    fn keys<'a>(&self, caller: &'a Caller, count: usize) -> Result<Keys<'a>, Error> {
        let standing = self.standing();
        let view = standing.deriving()?.1;
        let app = self.judge(view, caller)?;
        let role = view.policy.role_for_keys(app, caller)?.cloned();
        let may_be_leased = !app.confirms_derives;
        if self.budget.fetch_sub(count as i64, SeqCst) < count as i64 {
            let why = "this node has answered all that it may without news from the registry; try another node";
            return Err(Error::new(Code::Unavailable, why));
        }
        Ok(Keys {
            standing,
            app: &caller.app,
            role,
            may_be_leased,
        })
    }

    pub(crate) fn publish(&self, standing: Standing) {
        self.standing.store(Arc::new(standing));
    }

    pub(crate) fn set_time(&self, time_ms: u64, now: Option<Span>) {
        self.time_ms.store(time_ms, SeqCst);
        if now != self.time_in_doubt() {
            self.now.store(now.map(Arc::new));
        }
    }

    /// How much of its budget this process has spent in all.
    pub(crate) fn spent(&self) -> i64 {
        self.granted.load(SeqCst) - self.budget.load(SeqCst).max(0)
    }

    /// Gives back what had been [spent](Self::spent) at some earlier moment.
    pub(crate) fn refill(&self, spent: i64) {
        let granted = spent + ANSWER_BUDGET;
        let more = granted - self.granted.swap(granted, SeqCst);
        _ = self
            .budget
            .fetch_update(SeqCst, SeqCst, |left| Some(left.max(0) + more));
        self.refills.fetch_add(1, SeqCst);
    }

    pub(crate) fn is_budget_low(&self) -> bool {
        self.budget.load(SeqCst) < ANSWER_BUDGET / 2
    }
}

/// Leave to derive one app's keys.
pub struct Keys<'a> {
    standing: Guard<Arc<Standing>>,
    app: &'a AppName,
    role: Option<Role>,
    may_be_leased: bool,
}

impl Keys<'_> {
    /// If not, another node may have told of a generation that this one's view lacks.
    pub fn knows(&self, request: &DeriveRequest<'_>) -> bool {
        let view = self.standing.view.as_ref();
        request.generation == 0
            || view.is_some_and(|it| it.policy.generations.knows(request.generation))
    }

    /// Appends the answer to `out`.
    pub fn derive(&self, request: &DeriveRequest<'_>, out: &mut Vec<u8>) -> Result<(), Error> {
        if let Some(role) = &self.role {
            role.allow(Right::Derive, request.path)?;
        }
        let (RightToDerive { deriver }, view) = self.standing.deriving()?;
        let generations = &view.policy.generations;
        let generation = generations.resolve(self.app, request.generation)?;
        // After a recovery or a cold start, only the data may tell of a generation.
        let may_be_stored = || {
            let may_be_earlier =
                generations.era_of(generation) < view.era || generations.leaps.version > 0;
            may_be_earlier && self.standing.refusal().is_some()
        };
        if !deriver.has(generation) && (generations.knows(generation) || may_be_stored()) {
            let why = format!("this node does not have generation {generation}; try another node");
            return Err(Error::new(Code::Unavailable, why));
        }
        deriver.derive(
            self.app,
            &DeriveRequest {
                generation,
                ..*request
            },
            out,
        )?;
        if request.generation == NEWEST {
            out.extend(generation.to_be_bytes());
        }
        Ok(())
    }
}

/// Proof that the registry vouched for this node after some requests arrived. Use it for those alone.
#[derive(Clone)]
pub struct Permit {
    pub(crate) gate: Arc<GateOfRound>,
    pub(crate) read: bool,
    pub(crate) is_cached_only: bool,
    /// Whether it is from a quorum without the leader. Its head and its time are then only upper bounds.
    pub(crate) is_stand: bool,
    pub(crate) awaited: AwaitedChange,
    /// The era and the height that were confirmed.
    pub head: (u32, u64),
    /// Cluster time at the confirmed head.
    pub(crate) time_ms: u64,
    /// Unless that is current, the latest second that it may be. Otherwise 0.
    pub(crate) latest_s: u32,
    /// The reader's own clock, if it tells it.
    pub(crate) clock_ms: Option<u64>,
    /// The confirmed epoch: the floor for a write.
    pub epoch: u64,
    /// For the root that was sent, with the roster that it names.
    pub lease: Option<(Lease, Arc<Roster>)>,
}

/// Each read copies its permit. With the gate's own count, all clients' threads would write one cache line for that.
pub(crate) struct GateOfRound(pub Arc<Gate>);

impl std::ops::Deref for GateOfRound {
    type Target = Gate;

    fn deref(&self) -> &Gate {
        &self.0
    }
}

/// The last unmarked change that a permit's reads have touched, and the last unwitnessed seed's version. A copy of the permit has read nothing.
#[derive(Default)]
pub(crate) struct AwaitedChange(AtomicU64, AtomicU64);

impl Clone for AwaitedChange {
    fn clone(&self) -> Self {
        Self::default()
    }
}

impl Permit {
    /// Ends once what was read with this permit may be shown, "not found" too. That is at once, unless it has just been written.
    pub async fn marked(&self) -> Result<(), Error> {
        let unmarked = &self.gate.unmarked;
        (unmarked
            .seeds
            .wait_for(self.awaited.1.load(SeqCst), self.epoch))
        .await?;
        unmarked.wait_for(self.awaited.0.load(SeqCst)).await?;
        // † The node may have stopped serving during that wait.
        self.gate.standing().reading().map(drop)
    }

    /// Whether [`Self::marked`] has nothing to wait for.
    pub fn is_marked(&self) -> bool {
        self.awaited.0.load(SeqCst) == 0 && self.awaited.1.load(SeqCst) == 0
    }

    /// A copy for one client's read, whose clock may [veto](kedge_core::clock) the answer.
    pub fn dated(&self, clock_ms: Option<u64>) -> Self {
        Self {
            clock_ms,
            ..self.clone()
        }
    }

    /// One whose reads fail with [`NotCached`](kedge_core::error::Reason::NotCached) where they would wait for the disk.
    pub fn cached_only(self) -> Self {
        Self {
            is_cached_only: true,
            ..self
        }
    }

    /// For a peer that has yet to copy them.
    pub fn seeds(&self) -> Result<Vec<SecretKey>, Error> {
        Ok(self.gate.standing().reading()?.0.seeds.clone())
    }

    /// Only once its head is applied.
    pub(crate) fn for_reads(self) -> Self {
        Self { read: true, ..self }
    }

    /// If not, the caller may have to be refused, and only a confirm can tell for what.
    pub fn can_judge(&self, caller: &Caller) -> bool {
        let is_good_throughout = |view: &View| {
            let times_ms = [self.gate.time_ms(), 1000 * u64::from(self.latest_s)];
            (times_ms.iter()).all(|&time_ms| view.authorize(caller, time_ms).is_ok())
        };
        !self.is_stand || (self.gate.standing().view.as_deref()).is_some_and(is_good_throughout)
    }

    pub fn keys<'a>(&self, caller: &'a Caller, count: usize) -> Result<Keys<'a>, Error> {
        // † A stand does not move the node's own time.
        if !self.can_judge(caller) {
            return Err(Refusal::NoRegistry.into());
        }
        self.gate.keys(caller, count)
    }
}

impl fmt::Debug for Permit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Permit(epoch {})", self.epoch)
    }
}
