//! The invariants. Each function named `pN_` checks part of promise PN, from what the processes
//! send, answer and keep on disk.

mod answers;
mod batches;
mod disks;
pub(crate) mod forks;
pub(crate) mod history;
mod lifetimes;
mod losses;
mod secrecy;
mod watches;

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use history::History;
use kedge_core::{
    ids::{AppId, AppName, Hash},
    log::{Block, Head},
    session::{ToNode, ToRegistry},
    view::{SlotState, View},
    write::Outcome,
};
use kedge_node::{Envelope, Message};
use kedge_registry::admin::Revocation;

use crate::{
    clients::{Kind, Served},
    violation::Checked,
    world::{MachineId, Pid, World},
};

/// As long as a node may serve without news.
const SILENCE: Duration = Duration::from_secs(8);

pub(crate) const MAX_NODES: usize = 9;

/// Returns a violation of the promise unless the condition holds.
macro_rules! require {
    ($promise:ident, $holds:expr, $($what:tt)*) => {
        if !$holds {
            return Err($crate::Violation {
                promise: $crate::Promise::$promise,
                what: format!($($what)*),
            });
        }
    };
}
pub(crate) use require;

#[derive(Default)]
pub(crate) struct Oracle {
    /// Where any disks may go back, this judges in place of all that assumes one history.
    pub forks: Option<forks::Forks>,
    pub history: History,
    pub answers: answers::Answers,
    pub times: lifetimes::Times,
    pub losses: losses::Losses,
    /// Each view that some node was the first to reach, by epoch.
    pub views: BTreeMap<u64, Arc<View>>,
    /// With the time at which the admin was told that it was done.
    pub revoked: Vec<(Revocation, Duration)>,
    /// The hashes of the secrets that broken holders have offered.
    pub forged: BTreeSet<Hash>,
    /// The apps whose destruction the threshold has confirmed.
    pub destroyed: BTreeSet<AppId>,
    /// Questions between key nodes so far.
    pub questions: u64,
    /// Reads that one key node has done for another.
    pub loans: u64,
    /// When the last block with a write was first applied, and the longest wait for one.
    pub last_write_at: Duration,
    pub longest_write_gap: Duration,
    /// Each block that was sent to be carried, with its parent's hash.
    carried: BTreeMap<Head, Hash>,
    /// Each block without effects that was sent down the tree, by its hash.
    idle: BTreeMap<Hash, Block>,
    /// Carried blocks with writes, which have been applied and not yet acknowledged.
    unacknowledged: VecDeque<Block>,
    /// Which machine has applied which height, as opposed to skipping it in a copy.
    applied: BTreeSet<(u64, MachineId)>,
    pub secret: Option<Hash>,
    /// Who has been sent a block with a generation's seed.
    pub seeds_sent_to: BTreeSet<Pid>,
    keys: HashMap<(AppName, String), Vec<u8>>,
    news: HashMap<Pid, News>,
    /// The registry has gone back to before them, so the revoked may answer each other.
    pub are_revocations_forgotten: bool,
    /// By holder, asker, id and whether it is for a loan: whether a question first came after the asker's revocation.
    barred: HashMap<(Pid, Pid, u64, bool), bool>,
}

/// The most that a process can have heard.
#[derive(Default)]
struct News {
    confirmed_at: Option<Duration>,
    /// The era, and the height that the registry says a majority has stored.
    head: (u32, u64),
    head_moved_at: Option<Duration>,
    /// When it last had word that a majority answers it, or a peer that answers it last heard of an anchor.
    reached_at: Option<Duration>,
}

impl News {
    fn hear(&mut self, head: (u32, u64), now: Duration) {
        if head > self.head {
            (self.head, self.head_moved_at) = (head, Some(now));
        }
    }
}

impl Oracle {
    pub fn view(&self) -> Option<&Arc<View>> {
        self.views.values().next_back()
    }
}

impl World {
    pub(crate) fn see_view(&mut self, view: &Arc<View>) -> Checked {
        let (old, anchored) = (self.oracle.view().cloned(), view.secret.anchored_hash());
        require!(
            P5OneGenesis,
            anchored
                .zip(self.oracle.secret)
                .is_none_or(|(it, first)| it == first),
            "a second secret is anchored"
        );
        if let Some(forks) = &mut self.oracle.forks {
            forks.note_view(view, self.now);
            forks.generations_have_one_meaning(view, self.now)?;
            self.oracle.secret = self.oracle.secret.or(anchored);
            return self.watch_the_recovery();
        }
        if old.as_ref().is_some_and(|old| old.epoch >= view.epoch) {
            return Ok(());
        }
        tracing::info!("epoch {}: {}", view.epoch, self.describe(view));
        self.oracle.views.insert(view.epoch, view.clone());
        if old.as_ref().is_some_and(|old| old.era < view.era) {
            self.take_agreed_loss();
            // A recovery takes a time that was pushed ahead back to the admin's clock.
            let latest_ms = self.oracle.history.latest_ms;
            let has_fallen = self.stamp().is_none_or(|it| it.time_ms < latest_ms);
            if has_fallen && !self.is_time_honest() {
                self.oracle.times.excused_at = Some(self.now);
            }
        }
        self.p5_one_secret(view)?;
        old.map_or(Ok(()), |old| self.p6_members_hold_the_secret(&old, view))
    }

    pub(crate) fn see_news(&mut self, pid: Pid, message: &ToNode) -> Checked {
        if self.oracle.forks.is_some() {
            if let ToNode::Fence { attempt, .. } = message {
                self.see_fence(*attempt);
            }
            return Ok(());
        }
        let news = self.oracle.news.entry(pid).or_default();
        let stamp = match message {
            ToNode::Confirmed(confirmed) => {
                news.confirmed_at = Some(self.now);
                &confirmed.stamp
            }
            ToNode::Notice(stamp) => stamp,
            ToNode::Reach(_) => {
                news.reached_at = Some(self.now);
                return Ok(());
            }
            _ => return Ok(()),
        };
        news.hear((stamp.era, stamp.stored), self.now);
        self.time_never_leaps(stamp.time_ms)
    }

    pub(crate) fn see_letter(&mut self, from: Pid, to: Pid, envelope: &Envelope) {
        if let Message::Spread(spread) = &envelope.message
            && (spread.block.iter().flat_map(Block::effects))
                .any(|it| it.key().app == kedge_core::generations::OWNER)
        {
            self.oracle.seeds_sent_to.insert(to);
        }
        if let Message::Spread(spread) = &envelope.message {
            let idle = spread.block.iter().filter(|it| it.entries().len() == 0);
            (self.oracle.idle).extend(idle.map(|it| (it.head().hash, it.clone())));
        }
        if let Message::Loan { loan, .. } = &envelope.message {
            self.oracle.loans += u64::from(!loan.is_declined());
        }
        if let Message::Pong { .. } = envelope.message {
            let news = &mut self.oracle.news;
            let theirs = news.get(&from).and_then(|it| it.head_moved_at);
            let own = news.entry(to).or_default();
            own.reached_at = own.reached_at.max(theirs);
        }
        if let Message::Ask { id, .. } | Message::Borrow { id, .. } = envelope.message {
            let is_loan = matches!(envelope.message, Message::Borrow { .. });
            self.oracle.questions += u64::from(!is_loan);
            let is_excused = self.oracle.are_revocations_forgotten && self.revoked_at(to).is_some();
            let is_revoked = self.revoked_at(from).is_some() && !is_excused;
            self.oracle
                .barred
                .entry((to, from, id, is_loan))
                .or_insert(is_revoked);
        }
    }

    pub(crate) fn see_request(&mut self, message: &ToRegistry) {
        if let ToRegistry::Carry { blocks, .. } = message {
            self.oracle
                .carried
                .extend(blocks.iter().map(|block| (block.head, block.parent)));
        }
    }

    pub(crate) fn see_applied(&mut self, pid: Pid, block: &Block) -> Checked {
        if self.oracle.forks.is_some() {
            return self.grow_the_tree(pid, block);
        }
        if self.nodes().len() <= MAX_NODES {
            self.oracle
                .applied
                .insert((block.head().height, self.processes[pid].machine));
        }
        self.follow_kept_fork(block)?;
        if self.oracle.history.is_new(block) {
            self.see_stepped_over(block)?;
            self.see_lifetimes(block)?;
        }
        if !self.oracle.history.p2_one_chain(block)? || block.effects().is_empty() {
            return Ok(());
        }
        let oracle = &mut self.oracle;
        oracle.longest_write_gap = oracle
            .longest_write_gap
            .max(self.now - oracle.last_write_at);
        oracle.last_write_at = self.now;
        // Only a block that the registry may be carrying can be applied before a majority has it.
        if oracle.carried.contains_key(&block.head()) {
            oracle.unacknowledged.push_back(block.clone());
            return Ok(());
        }
        self.p2_on_a_majority_of_disks(block)
    }

    /// Only blocks without effects may be in the chain though no node has applied them.
    fn see_stepped_over(&mut self, block: &Block) -> Checked {
        let Oracle { idle, history, .. } = &mut self.oracle;
        let ancestors = std::iter::successors(Some(block), |it| idle.get(&it.header().parent));
        let unseen = Vec::from_iter(ancestors.skip(1).take_while(|it| history.is_new(it)));
        (unseen.into_iter().rev()).try_for_each(|it| history.p2_one_chain(it).map(drop))
    }

    /// A write that is acknowledged vouches for every earlier one too.
    fn see_acknowledgement(&mut self, version: u64) -> Checked {
        let is_covered = |block: &mut Block| block.effects()[0].version() <= version;
        while let Some(block) = self.oracle.unacknowledged.pop_front_if(is_covered) {
            self.p2_on_a_majority_of_disks(&block)?;
        }
        Ok(())
    }

    /// A node is about to send an answer.
    pub(crate) fn see_serving(&mut self, attempt: usize, served: &Served) -> Checked {
        if self.oracle.forks.is_some() {
            return self.serves_all_that_is_known(attempt, served);
        }
        match served {
            Served::Written(Outcome::Done { version }) => {
                return self.see_acknowledgement(*version);
            }
            Served::Written(Outcome::BatchDone(versions)) if versions.last() > 0 => {
                return self.see_acknowledgement(versions.last());
            }
            Served::Written(_) => return Ok(()),
            _ => {}
        }
        let pid = self.clients.attempts[attempt].node;
        self.p3_no_revoked_party(pid, attempt)?;
        if !matches!(served, Served::Key(_)) {
            self.time_never_falls(pid, self.clients.attempts[attempt].operation)?;
        }
        self.p4_serves_only_with_news(pid)
    }

    /// A client has got an answer.
    pub(crate) fn see_answer(&mut self, number: usize, served: &Served) -> Checked {
        let operation = &self.clients.operations[number];
        let app = &self.clients.all[operation.client].caller.app;
        if let (Kind::Derive(path), Served::Key(key)) = (&operation.kind, served) {
            return self.oracle.p1_same_key(app, path, key);
        }
        if self.oracle.forks.is_some() {
            return self.client_never_reads_behind(number, served);
        }
        if self.oracle.times.excused_at.is_some() {
            self.oracle.history.unhide();
            self.oracle.answers.is_closed = true;
        }
        self.oracle.answers.add(number, self.now, served);
        let begun = self.clients.operations.len();
        (self.oracle.history).p2_linearizable((number, begun), operation, app.id(), served)
    }

    fn p4_serves_only_with_news(&mut self, pid: Pid) -> Checked {
        let process = &self.processes[pid];
        let (name, news) = (process.name, self.oracle.news.entry(pid).or_default());
        let standing = process.gate().expect("it runs").standing();
        let slot = standing.view.as_ref().and_then(|view| {
            let seat = view
                .seat_of(&process.id)
                .filter(|_| view.secret.is_anchored())?;
            view.slots.get(&seat)
        });
        require!(
            P4Refuse,
            slot.is_some(),
            "{name} serves, and has no slot for it"
        );
        let clock = &self.machines[process.machine].clock;
        let is_recent = |at: Option<Duration>| {
            at.is_some_and(|at| self.now <= at + SILENCE || !clock.is_true_since(at))
        };
        require!(
            P4Refuse,
            is_recent(news.confirmed_at) && is_recent(news.head_moved_at.max(news.reached_at)),
            "{name} serves, with a confirm from {:?} and an anchor from {:?}",
            news.confirmed_at,
            news.head_moved_at
        );
        Ok(())
    }

    fn p5_one_secret(&mut self, view: &View) -> Checked {
        let anchored = view.secret.hash().filter(|_| view.secret.is_anchored());
        let first = self.oracle.secret.or(anchored);
        require!(
            P5OneGenesis,
            anchored == first,
            "{first:?} was anchored, and the secret is now {:?}",
            view.secret
        );
        self.oracle.secret = first;
        Ok(())
    }

    fn describe(&self, view: &View) -> String {
        let slots = view.slots.values().map(|slot| {
            let process = slot.incarnation.as_ref().and_then(|it| self.pid(&it.id));
            let name = process.map_or("evicted".to_owned(), |it| {
                self.processes[it].name.to_string()
            });
            match (slot.state, slot.leaving) {
                (SlotState::Joining | SlotState::Trial, _) => format!("({name})"),
                (SlotState::Member, true) => format!("{name}-leaving"),
                (SlotState::Member, false) => name,
            }
        });
        format!("{:?} {}", view.secret, slots.collect::<Vec<_>>().join(" "))
    }
}

impl Oracle {
    fn p1_same_key(&mut self, app: &AppName, path: &str, key: &[u8]) -> Checked {
        let known = self.keys.entry((app.clone(), path.to_owned()));
        let first = known.or_insert_with(|| key.to_vec());
        require!(P1SameKey, first == key, "{app} got two keys for {path}");
        Ok(())
    }
}
