//! Sorts the late requests by whose they were, when they came, and what else went on then.

use std::collections::BTreeMap;

use serde::Serialize;

use super::waits::{Class, IN_FLIGHT, Late, Waits};
use crate::record::{Micros, SECOND, seconds};
use crate::timeline::{Struck, Timeline};

#[derive(Clone, Debug, Serialize)]
pub struct Cause {
    /// `new` until their first answer, and then `settled`.
    pub clients: &'static str,
    pub region: String,
    pub when: &'static str,
    pub late: usize,
    /// Those that were due while a key node's tunnel had a long queue.
    pub with_queue: usize,
    pub with_lagging_load: usize,
}

const WHEN: [&str; 4] = [
    "before any fault",
    "as a fault began",
    "during a fault",
    "after a fault",
];
/// Clients have noticed a fault by then.
const ONSET: Micros = 3 * SECOND / 2;

pub fn of(timeline: &Timeline, waits: &Waits) -> Vec<Cause> {
    let mut sorted = BTreeMap::<_, Vec<&Late>>::new();
    for late in &waits.late {
        let is_new = late.starting || late.class == Class::Connect;
        let key = (is_new, when(late.due, &timeline.faults), late.region);
        sorted.entry(key).or_default().push(late);
    }
    let had_queue = |late: &Late| timeline.queues.iter().any(|it| it.contains(late.due));
    let cause = |((is_new, when, region), late): ((_, usize, _), Vec<&Late>)| Cause {
        clients: if is_new { "new" } else { "settled" },
        region: timeline.region(region),
        when: WHEN[when],
        late: late.len(),
        with_queue: late.iter().filter(|it| had_queue(it)).count(),
        with_lagging_load: late.iter().filter(|it| it.had_lagging_load).count(),
    };
    sorted.into_iter().map(cause).collect()
}

pub fn back_on_time_s(timeline: &Timeline, waits: &Waits) -> Option<f64> {
    let end = timeline.faults.iter().map(|it| it.to).max()?;
    let back = waits.serving_for_good().unwrap_or(end);
    Some(seconds(back.saturating_sub(end)))
}

/// A position in [`WHEN`].
fn when(due: Micros, faults: &[Struck]) -> usize {
    let begun = || faults.iter().filter(|it| it.from <= due + IN_FLIGHT);
    if begun().any(|it| due < it.from + ONSET) {
        1
    } else if begun().any(|it| due < it.to) {
        2
    } else if begun().next().is_some() {
        3
    } else {
        0
    }
}
