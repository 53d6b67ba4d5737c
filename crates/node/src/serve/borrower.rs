//! Asking peers for the reads that this node's own state can't answer yet. See [`super::loan`].

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{Arc, atomic::Ordering::SeqCst},
    time::Duration,
};

use kedge_core::{
    ids::IncarnationId,
    seats::Seats,
    status::Refusal,
    timing::{BEHIND_AFTER, CONFIRM_PATIENCE},
    view::SlotState,
};

use crate::{
    Borrowed, Loan, Message, Permit, Reply, Wanted, context::Context, serve::rounds::Rounds,
    write::relay::Contacts,
};

/// After this long a second peer is asked. The first answer still counts.
const HEDGE: Duration = Duration::from_millis(350);
const MAX_TRIES: usize = 4;
/// How long a peer that declined, or was silent, comes last.
const REST: Duration = Duration::from_secs(1);
/// How long a peer that has still not answered comes after the others. The sequencer may hear it all the while.
const SILENCE_COUNTS_FOR: Duration = Duration::from_secs(60);
/// After so many silent peers, a cut from their region is likelier than their deaths.
const SILENCES_AT_HOME: usize = 2;
/// A node spreads its reads over this many peers, so that its links do not grow with the cluster.
const LENDERS: usize = 3;

#[derive(Default)]
pub(crate) struct Borrower {
    /// When the newest confirm began whose head this node is known to have applied.
    current_at: Duration,
    /// A later confirm's head, and when that confirm began.
    owed: Option<(u64, Duration)>,
    next_id: u64,
    /// By id, which is the order of their deadlines.
    open: BTreeMap<u64, Open>,
    /// Those to send, each behind the round that it waits for.
    unsent: VecDeque<(u64, u64)>,
    /// When a try becomes overdue, its id, and which try it is.
    sent: VecDeque<(Duration, u64, usize)>,
    resting: BTreeMap<IncarnationId, Duration>,
    /// Those that have sent nothing since another answered in their place, and until when that counts.
    silent: BTreeMap<IncarnationId, Duration>,
    /// The own height at which `open` was last searched.
    searched_at: Option<u64>,
}

struct Open {
    /// The token and the permit of a client's read. The node's own question has none.
    read: Option<(u64, Permit)>,
    wanted: Arc<Wanted>,
    deadline: Duration,
    asked: Vec<IncarnationId>,
    /// Those of them that have not answered.
    awaited: Vec<IncarnationId>,
}

/// What this node knows of its own state and of its peers'.
pub(crate) struct Outlook<'a> {
    /// The height through which it can read by itself. `None` while its state is not whole.
    pub readable: Option<u64>,
    /// Who has lately stored blocks in time.
    pub prompt: &'a Seats,
    pub contacts: &'a Contacts,
    pub sequencer: Option<IncarnationId>,
}

impl Borrower {
    pub fn on_confirmed(&mut self, height: u64, started_at: Duration) {
        self.owed.get_or_insert((height, started_at));
    }

    /// Whether a read might wait long for its head. That is also so during a cut, so that the first reads after it don't.
    pub fn is_behind(&mut self, readable: Option<u64>, now: Duration) -> bool {
        if let Some((_, at)) = self.owed.take_if(|(height, _)| Some(*height) <= readable) {
            self.current_at = at;
        }
        readable.is_none() || now >= self.current_at + BEHIND_AFTER
    }

    pub fn add(&mut self, read: Option<(u64, Permit)>, wanted: Wanted, now: Duration) {
        self.next_id += 1;
        let open = Open {
            read,
            wanted: wanted.into(),
            deadline: now + CONFIRM_PATIENCE,
            asked: Vec::new(),
            awaited: Vec::new(),
        };
        self.open.insert(self.next_id, open);
        self.send_after(0, self.next_id);
    }

    pub fn awaits_seeds(&self) -> bool {
        self.open.values().any(|it| it.read.is_none())
    }

    /// Returns the loan if the node itself wanted it.
    pub fn on_loan(
        &mut self,
        (from, id): (IncarnationId, u64),
        loan: Box<Loan>,
        cx: &mut Context,
    ) -> Option<Box<Loan>> {
        self.silent.remove(&from);
        let open = self.open.get_mut(&id)?;
        open.awaited.extract_if(.., |it| *it == from).next()?;
        if loan.is_declined() {
            self.resting.insert(from, cx.now + REST);
            self.send_after(0, id);
            return None;
        }
        // While nobody answers, the cut may be this node's own, and says nothing of them.
        let earlier = open.asked.iter().take_while(|it| **it != from);
        let overtaken = earlier.filter(|it| open.awaited.contains(it));
        (self.silent).extend(overtaken.map(|&peer| (peer, cx.now + SILENCE_COUNTS_FOR)));
        let Some((token, _)) = self.open.remove(&id)?.read else {
            return Some(loan);
        };
        cx.gate.note_borrowed(loan.version);
        let result = Ok(Borrowed::Loan(loan));
        cx.reply(Reply::Borrowed { token, result });
        None
    }

    pub fn advance(&mut self, outlook: &Outlook, rounds: &mut Rounds, cx: &mut Context) {
        if std::mem::replace(&mut self.searched_at, outlook.readable) != outlook.readable {
            let is_reached = |_: &u64, it: &mut Open| {
                (it.read.as_ref()).is_some_and(|it| it.1.is_within(outlook.readable))
            };
            for (token, permit) in self
                .open
                .extract_if(.., is_reached)
                .flat_map(|it| it.1.read)
            {
                let result = Ok(Borrowed::Needless(permit.for_reads()));
                cx.reply(Reply::Borrowed { token, result });
            }
        }
        while let Some(oldest) = (self.open.first_entry()).filter(|it| cx.due(it.get().deadline)) {
            oldest.remove().refuse(&Refusal::CatchingUp, cx);
        }
        let mut is_over = |(at, id, _): &mut _| !self.open.contains_key(id) || cx.due(*at);
        for (_, id, tries) in
            Vec::from_iter(std::iter::from_fn(|| self.sent.pop_front_if(&mut is_over)))
        {
            if let Some(open) = self.open.get(&id).filter(|it| it.asked.len() == tries) {
                (self.resting).extend(open.awaited.iter().map(|&peer| (peer, cx.now + REST)));
                // A host decides when a timer fires, so only a confirm says that the next peer is not revoked by now.
                self.send_after(rounds.want(), id);
            }
        }
        self.resting.retain(|_, until| cx.now < *until);
        self.silent.retain(|_, until| cx.now < *until);
        let mut peers = None;
        while let Some((_, id)) = self.unsent.pop_front_if(|it| rounds.is_answered(it.0)) {
            let peers = peers.get_or_insert_with(|| self.rank_peers(outlook, cx));
            self.ask(id, peers, outlook.readable.is_some(), cx);
        }
    }

    /// After a recovery or a cold start, heights and versions mean something else.
    pub fn refuse_all(&mut self, refusal: &Refusal, cx: &mut Context) {
        for open in std::mem::take(&mut self.open).into_values() {
            open.refuse(refusal, cx);
        }
        self.owed = None;
        cx.gate.unmarked.borrowed_version.store(0, SeqCst);
    }

    fn send_after(&mut self, round: u64, id: u64) {
        let place = self.unsent.partition_point(|it| it.0 <= round);
        self.unsent.insert(place, (round, id));
    }

    /// A node whose state `is_whole` can wait for its own instead, so it does not press peers that are behind too.
    fn ask(&mut self, id: u64, peers: &[Peer], is_whole: bool, cx: &mut Context) {
        let Some(open) = self.open.get_mut(&id) else {
            return;
        };
        let tries = open.asked.len();
        let is_fit = |it: &&Peer| {
            tries < MAX_TRIES && !open.asked.contains(&it.id) && !(is_whole && it.rank.is_resting)
        };
        let fit = peers.iter().filter(is_fit);
        // A whole region falls behind together.
        let has_home_failed = open.awaited.len() < tries || tries == SILENCES_AT_HOME;
        let abroad = (fit.clone()).find(|it| it.rank.is_far && has_home_failed);
        let best = fit.clone().next().map(|it| it.rank);
        let equals = Vec::from_iter(fit.take(LENDERS).filter(|it| Some(it.rank) == best));
        let in_turn = (id as usize).checked_rem(equals.len()).map(|it| equals[it]);
        if let Some(&Peer { id: peer, .. }) = abroad.or(in_turn) {
            let wanted = open.wanted.clone();
            cx.send_to(&peer, Message::Borrow { id, wanted });
            open.asked.push(peer);
            open.awaited.push(peer);
            self.sent.push_back((cx.now + HEDGE, id, tries + 1));
        } else if !is_whole
            && open.awaited.is_empty()
            && let Some(open) = self.open.remove(&id)
        {
            let refusal = cx.gate.standing().refusal().cloned();
            open.refuse(&refusal.unwrap_or(Refusal::CatchingUp), cx);
        }
    }

    /// The other members, best first. Each node begins at another place among equals.
    fn rank_peers(&self, outlook: &Outlook, cx: &Context) -> Vec<Peer> {
        let members = (cx.view.incarnations())
            .filter(|(_, slot, process)| slot.state == SlotState::Member && process.id != cx.me);
        let home = outlook.sequencer.and_then(|it| cx.seat_of(&it));
        let home = home.map(|seat| &cx.view.slots[&seat].region);
        let warm = outlook.contacts.warm(cx);
        let mut peers = Vec::from_iter(members.map(|(seat, slot, process)| Peer {
            id: process.id,
            rank: Rank {
                is_resting: self.resting.contains_key(&process.id),
                is_silent: self.silent.contains_key(&process.id),
                is_late: !outlook.prompt.contains(seat),
                is_far: slot.region != cx.region,
                is_cold: slot.region != cx.region && !warm.contains(seat),
                is_remote: Some(&slot.region) != home,
                is_sequencer: outlook.sequencer == Some(process.id),
            },
        }));
        peers.sort_by_key(|it| (it.rank, it.id.0[0] ^ cx.me.0[0]));
        peers
    }
}

struct Peer {
    id: IncarnationId,
    rank: Rank,
}

/// The lowest is best.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    is_resting: bool,
    is_silent: bool,
    is_late: bool,
    is_far: bool,
    /// A new link to another region takes two more round trips.
    is_cold: bool,
    /// The sequencer's region is near the registry's leader, so its confirms are the quickest.
    is_remote: bool,
    is_sequencer: bool,
}

impl Permit {
    /// † A read goes ahead on this node's own state only once its head is applied.
    pub(crate) fn is_within(&self, readable: Option<u64>) -> bool {
        Some(self.head.1) <= readable
    }
}

impl Open {
    fn refuse(self, refusal: &Refusal, cx: &mut Context) {
        if let Some((token, _)) = self.read {
            let result = Err(refusal.clone());
            cx.reply(Reply::Borrowed { token, result });
        }
    }
}
