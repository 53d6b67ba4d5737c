//! Giving a far write its turn among nearer ones that are the same.
//!
//! Only its caller can tell an [overtaken](super::repeats) write from one that was held, by sending it again. That takes
//! round trips, in which it would be overtaken anew. So the same writes wait for it, and all are then decided in a row.
//! This only delays them: no promise but fairness rests on it.

use std::{collections::VecDeque, time::Duration};

use hashbrown::HashMap;
use kedge_core::timing::MAX_GATHERING;

use crate::{context::Context, message::Forwarded};

/// Beyond this, no write waits.
const MAX_BYTES: usize = 16 << 20;

/// A [`Receipt::request`](kedge_core::write::Receipt::request).
type Request = [u8; 16];

#[derive(Default)]
pub(super) struct Gatherings {
    open: HashMap<Request, Gathering>,
    /// When each was to end, in order.
    ends: VecDeque<(Duration, Request)>,
    released: VecDeque<Forwarded>,
    bytes: usize,
    now: Duration,
}

#[derive(Default)]
struct Gathering {
    end: Duration,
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
            if self.open.get(&request).is_some_and(|it| it.end == end) {
                self.end(&request);
            }
        }
        !self.released.is_empty()
    }

    pub fn next_released(&mut self) -> Option<Forwarded> {
        (self.released.pop_front()).inspect(|it| self.bytes -= it.weight())
    }

    fn end(&mut self, request: &Request) {
        let mut waiting = self.open.remove(request).unwrap_or_default().waiting;
        waiting.sort_by_key(|(place, _)| *place);
        (self.released).extend(waiting.into_iter().map(|(_, write)| write));
    }
}
