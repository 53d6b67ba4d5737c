//! What an errand keeps from one try to the next: its credit, and how each way has fared.
//!
//! Invariant: handshakes spend credit, and no answer of a node gives any back. So they are bounded, whatever the answers.

use std::time::Duration;

use rustc_hash::FxHashMap;
use tokio::time::Instant;

use super::way::{Means, PerMeans};
use crate::{driver::LoginCredit, surroundings::jittered};

/// Before the first probe.
const FIRST_GAP: Duration = Duration::from_secs(1);
/// Between two probes, which are as far apart as they have been in vain: the least and the most.
const GAP: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(4));
/// The most between two dials once a replica has answered. The nodes may be behind a network so full that it loses every tap.
const DOUBTFUL_GAP: Duration = Duration::from_secs(6);
/// The most between two dials once a tap has shown a full network. Taps will show the end of that too, and cost it less.
const WARY_GAP: Duration = Duration::from_secs(30);
/// An errand that has paused for so long is no part of a rush.
const RESTED: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Record {
    /// Apart, so that whatever befalls openings leaves streams all their credit.
    pub credit: PerMeans<LoginCredit>,
    ways: FxHashMap<String, PerMeans<Past>>,
    /// What a replica has last named.
    pub named: Vec<String>,
    /// Whether a tap has been answered late, or with "full".
    pub has_met_a_jam: bool,
    /// Unless a node has shaken hands promptly in the last try.
    ignored_since: Option<Instant>,
    /// Of the last try, at the latest.
    end: Option<Instant>,
    probes: PerMeans<Probes>,
}

/// Of one way.
#[derive(Default, Clone, Copy)]
pub(super) struct Past {
    /// Its handshakes that were not answered, and its pleas that brought no ruling.
    pub failures: u32,
    pub tried: Option<Instant>,
    /// Its last tap or dial was answered at once, so another fills no network.
    pub is_prompt: bool,
}

#[derive(Default)]
struct Probes {
    next_at: Option<Instant>,
    /// Seeds and the beacon's nodes take turns, since either may all be out of reach.
    is_seeds_turn: bool,
}

impl Record {
    pub fn is_repeat(&self) -> bool {
        self.end.is_some()
    }

    /// Returns whether this try may go every way. If not, those that were silent get only *probes*, one now and then.
    pub fn begin(&mut self, now: Instant, end: Instant) -> bool {
        let is_rested = self.end.replace(end).is_some_and(|it| it + RESTED <= now);
        let is_free = self.ignored_since.is_none() || is_rested;
        if is_free {
            self.ignored_since = Some(now);
            for means in Means::BOTH {
                self.probes[means].next_at = Some(now + FIRST_GAP);
            }
        }
        is_free
    }

    pub fn heard(&mut self) {
        self.ignored_since = None;
    }

    pub fn past(&self, address: &str) -> PerMeans<Past> {
        self.ways.get(address).copied().unwrap_or_default()
    }

    pub fn note(&mut self, address: &str, means: Means) -> &mut Past {
        &mut self.ways.entry(address.into()).or_default()[means]
    }

    /// When the next may leave, and whether it is for a node that the beacon has named.
    pub fn probe(&self, means: Means) -> Option<(Instant, bool)> {
        let probes = &self.probes[means];
        Some((probes.next_at?, !probes.is_seeds_turn))
    }

    pub fn probed(&mut self, means: Means, was_named: bool, now: Instant) {
        let most = match means {
            Means::Stream if self.has_met_a_jam => WARY_GAP,
            Means::Stream if !self.named.is_empty() => DOUBTFUL_GAP,
            _ => GAP.1,
        };
        let waited = self.ignored_since.map_or(Duration::ZERO, |it| now - it);
        self.probes[means] = Probes {
            next_at: Some(now + jittered(waited.clamp(GAP.0, most))),
            is_seeds_turn: was_named,
        };
    }
}
