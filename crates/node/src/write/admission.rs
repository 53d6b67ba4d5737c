//! The one admission of writes: a node has no more on their way than its part of the sequencer's window.
//!
//! The rest wait here, where they delay no other app.
//!
//! - An app leaves free as much of the node's room as it takes. Floods together can still fill it, so there is a
//!   reserve beyond it, which no app may use that holds writes back or has much on its way.
//! - A write is refused as one too many only after others were answered for [`MAX_WRITE_HOLD`]. So it waits out a fail-over.
//! - The writes of one instance go in the order in which they came.

use std::{
    collections::{BTreeMap, HashMap, VecDeque},
    ops::Bound::{Excluded, Unbounded},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use kedge_core::{
    error::{Code, Error},
    ids::AppName,
    session::Stamp,
    timing::{CONFIRM_PATIENCE, MAX_WRITE_HOLD},
};

use crate::{
    Reply,
    context::Context,
    message::{Message, Route},
    write::intake::{NewWrite, never_sent},
};

/// How often a node that holds writes says so, and looks for those that have waited too long.
pub(crate) const ASK_PERIOD: Duration = Duration::from_millis(50);
/// Stands in for the window until the sequencer has named one.
const UNNAMED_WINDOW: usize = 16 << 20;
/// So many more may write before those with nothing on its way are next forgotten.
const FEW_APPS: usize = 64;

#[derive(Default)]
pub(crate) struct Admission {
    /// The bytes on their way, in all and for each app.
    out: Arc<AtomicUsize>,
    out_by_app: HashMap<AppName, Arc<AtomicUsize>>,
    held: Rota<AppName, Rota<String, VecDeque<(Duration, NewWrite)>>>,
    /// The room and the bytes on their way when no held write last fitted.
    stuck_at: (usize, usize),
    next_ask: Duration,
    flow: Flow,
}

/// The latest stretch of time in which this node's writes kept being answered.
#[derive(Default)]
struct Flow {
    term: u64,
    since: Duration,
    until: Duration,
    /// What would be on its way had none been answered since.
    out: usize,
}

/// A write's part of the room, given back when dropped.
#[derive(Debug)]
pub(crate) struct Room {
    /// When the write came to this node.
    pub came: Duration,
    charges: [(Arc<AtomicUsize>, usize); 2],
}

/// Queues that are served in turn.
struct Rota<K, V> {
    queues: BTreeMap<K, V>,
    last: Option<K>,
}

impl Admission {
    /// Returns the write if it may go at once.
    pub fn admit(
        &mut self,
        new: NewWrite,
        route: &Route,
        cx: &Context,
    ) -> Option<(NewWrite, Room)> {
        let (app, room) = (&new.caller.app, room(route, cx));
        if !self.held.queues.contains_key(app)
            && (self.fits(app, room) || self.fits_reserve(&new, room))
        {
            return Some(self.send(new, cx.now, room));
        }
        let instances = self.held.queues.entry(app.clone()).or_default();
        let queue = instances.queues.entry(new.caller.instance.clone());
        queue.or_default().push_back((cx.now, new));
        None
    }

    /// A held write that may now go. Apps take turns, and so do their instances.
    pub fn release(&mut self, route: &Route, cx: &Context) -> Option<(NewWrite, Room)> {
        let state = (room(route, cx), self.out.load(Relaxed));
        if self.held.queues.is_empty() || state == self.stuck_at {
            return None;
        }
        let Some(app) = self
            .held
            .in_turn()
            .find(|app| self.fits(app, state.0))
            .cloned()
        else {
            self.stuck_at = state;
            return None;
        };
        let instances = self.held.queues.get_mut(&app)?;
        let instance = instances.in_turn().next()?.clone();
        let queue = instances.queues.get_mut(&instance)?;
        let (came, new) = queue.pop_front()?;
        let is_done = queue.is_empty();
        instances.end_turn(instance, is_done);
        let is_done = instances.queues.is_empty();
        self.held.end_turn(app, is_done);
        Some(self.send(new, came, state.0))
    }

    /// Refuses what has waited too long. Returns whether to ask the sequencer for more.
    pub fn advance(&mut self, stamp: &Stamp, cx: &mut Context) -> bool {
        self.flow.note(self.out.load(Relaxed), stamp.term, cx.now);
        if self.held.queues.is_empty() || !cx.every(&mut self.next_ask, ASK_PERIOD) {
            return false;
        }
        if self.flow.until >= self.flow.since + MAX_WRITE_HOLD {
            let why = "more writes come than the cluster can store, and this app's wait longest; slow down and try again";
            let error = Error::new(Code::Overloaded, why);
            self.refuse_with(&error, self.flow.until - MAX_WRITE_HOLD, cx);
        }
        self.refuse(cx.now.saturating_sub(CONFIRM_PATIENCE), cx);
        let sequencer = stamp.sequencer;
        if let Some(other) = sequencer.filter(|it| *it != cx.me) {
            cx.send_to(&other, Message::WantsCredit);
        }
        sequencer == Some(cx.me)
    }

    /// Refuses the held writes that came before `time`, for want of a sequencer.
    pub fn refuse(&mut self, time: Duration, cx: &mut Context) {
        self.refuse_with(&never_sent(), time, cx);
    }

    fn refuse_with(&mut self, error: &Error, time: Duration, cx: &mut Context) {
        self.held.queues.retain(|_, instances| {
            instances.queues.retain(|_, queue| {
                while let Some((_, new)) = queue.pop_front_if(|(came, _)| *came < time) {
                    let (token, result) = (new.token, Err(error.clone()));
                    cx.reply(Reply::Written { token, result });
                }
                !queue.is_empty()
            });
            !instances.queues.is_empty()
        });
    }

    /// The last write may overdraw, so that one of any size can pass.
    fn fits(&self, app: &AppName, room: usize) -> bool {
        self.out.load(Relaxed) + self.out_of(app) < room
    }

    /// Floods overdraw by a quarter at most, which leaves another.
    fn fits_reserve(&self, new: &NewWrite, room: usize) -> bool {
        self.out_of(&new.caller.app) + new.write.write().weight() <= room / 4
            && self.out.load(Relaxed) < room * 3 / 2
    }

    fn out_of(&self, app: &AppName) -> usize {
        self.out_by_app.get(app).map_or(0, |it| it.load(Relaxed))
    }

    /// A write larger than the room stops its own app, and must not stop the others.
    fn send(&mut self, new: NewWrite, came: Duration, room: usize) -> (NewWrite, Room) {
        let bytes = new.write.write().weight();
        if self.out_by_app.len() == self.out_by_app.capacity() {
            self.out_by_app.retain(|_, own| own.load(Relaxed) > 0);
            self.out_by_app.reserve(self.out_by_app.len() + FEW_APPS);
        }
        let own = self.out_by_app.entry(new.caller.app.clone()).or_default();
        let charges = [
            (self.out.clone(), bytes.min(room / 4)),
            (own.clone(), bytes),
        ];
        for (count, bytes) in &charges {
            count.fetch_add(*bytes, Relaxed);
        }
        self.flow.out += charges[0].1;
        self.stuck_at = (0, 0);
        (new, Room { came, charges })
    }
}

impl Flow {
    fn note(&mut self, out: usize, term: u64, now: Duration) {
        if std::mem::replace(&mut self.out, out) == out {
            return;
        }
        if term != self.term || now > self.until + MAX_WRITE_HOLD {
            (self.term, self.since) = (term, now);
        }
        self.until = now;
    }
}

/// The nodes that want more share the window. An app that floods alone takes half of it, which leaves the window
/// room for other apps although a block stays in it for twice as long as its writers wait.
fn room(route: &Route, cx: &Context) -> usize {
    let window = match route.credit.window {
        0 => UNNAMED_WINDOW,
        named => named as usize,
    };
    let wanting = &route.credit.wanting;
    let sharers = match cx.seat.is_some_and(|seat| wanting.contains(seat)) {
        true => wanting.len(),
        false => cx.view.slots.len().max(1),
    };
    window / sharers
}

impl<K: Ord, V> Rota<K, V> {
    fn in_turn(&self) -> impl Iterator<Item = &K> {
        let after = self.last.as_ref().map_or(Unbounded, Excluded);
        let later = self.queues.range((after, Unbounded)).map(|(key, _)| key);
        later.chain(self.queues.keys()).take(self.queues.len())
    }

    fn end_turn(&mut self, key: K, is_done: bool) {
        if is_done {
            self.queues.remove(&key);
        }
        self.last = Some(key);
    }
}

impl<K, V> Default for Rota<K, V> {
    fn default() -> Self {
        let (queues, last) = (BTreeMap::new(), None);
        Self { queues, last }
    }
}

impl Drop for Room {
    fn drop(&mut self) {
        for (count, bytes) in &self.charges {
            count.fetch_sub(*bytes, Relaxed);
        }
    }
}
