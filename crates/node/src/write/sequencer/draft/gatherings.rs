//! Giving a far write its turn among nearer ones that are the same.
//!
//! Only its caller can tell an [overtaken](super::repeats) write from one that was held, by sending it again. That takes
//! round trips, in which it would be overtaken anew. So the same writes wait for it, and all are then decided in a row.
//! Those that would wait so long that it counts against the sequencer are refused, and come back themselves.
//! This only delays them: no promise but fairness rests on it.

use std::{collections::VecDeque, time::Duration};

use hashbrown::HashMap;
use kedge_core::timing::{GATHERINGS_IN_A_ROW, MAX_GATHERING};

use crate::{context::Context, message::Forwarded};

/// Beyond this, no write waits.
const MAX_BYTES: usize = 16 << 20;

/// A [`Receipt::request`](kedge_core::write::Receipt::request).
type Request = [u8; 16];

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Turn {
    MayWait,
    Due,
    /// It is refused as if it were overtaken.
    AskAgain,
}

#[derive(Default)]
pub(super) struct Gatherings {
    open: HashMap<Request, Gathering>,
    /// When each was to end, in order.
    ends: VecDeque<(Duration, Request)>,
    released: VecDeque<(Forwarded, Turn)>,
    bytes: usize,
    now: Duration,
}

#[derive(Default)]
struct Gathering {
    end: Duration,
    extensions: usize,
    /// The place of each series that is yet to come back.
    awaited: HashMap<u64, usize>,
    places: usize,
    /// Those that nobody waited for come last.
    waiting: Vec<(usize, Forwarded)>,
}

impl Gatherings {
    /// A write of this series has been overtaken, so its caller will send another if it is still there.
    pub fn await_return(&mut self, request: Request, series: u64) {
        let gathering = self.open.entry(request).or_insert_with(|| {
            let end = self.now + MAX_GATHERING;
            self.ends.push_back((end, request));
            Gathering {
                end,
                ..Gathering::default()
            }
        });
        gathering.awaited.entry(series).or_insert(gathering.places);
        gathering.places += 1;
    }

    pub fn is_open(&self, request: &Request) -> bool {
        self.open.contains_key(request) && self.bytes < MAX_BYTES
    }

    pub fn join(&mut self, request: Request, write: Forwarded) {
        let gathering = self.open.entry(request).or_default();
        let series = write.job.as_ref().and_then(|it| it.id.series);
        let place = series.and_then(|it| gathering.awaited.remove(&it));
        self.bytes += write.weight();
        (gathering.waiting).push((place.unwrap_or(usize::MAX), write));
        if gathering.awaited.is_empty() {
            self.end(&request);
        }
    }

    /// Whether any write has waited long enough.
    pub fn has_released(&mut self, cx: &mut Context) -> bool {
        self.now = cx.now;
        while let Some((end, request)) = self.ends.pop_front_if(|(end, _)| cx.due(*end)) {
            let Some(gathering) = self.open.get_mut(&request).filter(|it| it.end == end) else {
                continue;
            };
            if !gathering.may_go_on() {
                self.end(&request);
                continue;
            }
            (gathering.end, gathering.extensions) =
                (cx.now + MAX_GATHERING, gathering.extensions + 1);
            self.ends.push_back((gathering.end, request));
            let waiting = gathering.waiting.drain(..);
            (self.released).extend(waiting.map(|(_, write)| (write, Turn::AskAgain)));
        }
        !self.released.is_empty()
    }

    pub fn next_released(&mut self) -> Option<(Forwarded, Turn)> {
        (self.released.pop_front()).inspect(|(it, _)| self.bytes -= it.weight())
    }

    fn end(&mut self, request: &Request) {
        let mut waiting = self.open.remove(request).unwrap_or_default().waiting;
        waiting.sort_by_key(|(place, _)| *place);
        (self.released).extend(waiting.into_iter().map(|(_, write)| (write, Turn::Due)));
    }
}

impl Gathering {
    /// Not at the cost of one that has come back for its turn, or whose caller can't be asked to send it anew.
    fn may_go_on(&self) -> bool {
        let can_make_way = |(place, write): &(usize, Forwarded)| {
            *place == usize::MAX && (write.job.as_ref()).is_some_and(|it| it.id.may_be_repeated)
        };
        self.extensions + 1 < GATHERINGS_IN_A_ROW && self.waiting.iter().all(can_make_way)
    }
}
