//! How many callers the kernel lets in, when more come than the node can shake hands with.
//!
//! A caller that is turned away, or that gives up while it waits, has cost about ten packets and a socket. A crowd that
//! dials again each time can fill the machine with that alone. So each caller takes a *place*, and each handshake gives
//! back two. With none left, the kernel ignores requests to connect, which costs one packet each, and callers repeat them.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    net::IpAddr,
    time::Duration,
};

pub const TICK: Duration = Duration::from_millis(20);
/// For each thread: about half a second of handshakes. A shorter wait is better than a request repeated after a second.
const BURST: i64 = 1024;
/// More than one, so that the door always has a newcomer to choose.
const PLACES_A_HANDSHAKE: i64 = 2;
/// For each thread, before callers are let in again. It bounds how often the kernel's filter changes.
const REOPENS_AT: i64 = 8;
const RECENT_CALLERS: usize = 256;
/// An address is a flood if it has this many of the recent callers, and a quarter as many as any other.
const FLOOD: usize = 4;
/// The filter jumps over its list, by at most 255 instructions.
const MOST_FLOODS: usize = 128;

/// Whose requests to connect the kernel ignores.
#[derive(Debug, PartialEq)]
pub enum Ignored {
    Nobody,
    Addresses(BTreeSet<IpAddr>),
    Everyone,
}

/// What all threads have done with their callers so far.
#[derive(Clone, Copy, Default)]
pub struct Progress {
    pub handshakes: u64,
    /// Callers that were turned away, or gave up.
    pub lost: u64,
    /// Whether some thread has no line, of callers or of requests.
    pub is_idle: bool,
}

pub struct Admission {
    threads: i64,
    places: i64,
    recent: VecDeque<IpAddr>,
    arrivals: usize,
    ignored: Ignored,
    progress: Progress,
    /// In a row.
    calm_ticks: u32,
}

impl Admission {
    pub fn new(threads: usize) -> Self {
        Self {
            threads: threads as i64,
            places: BURST * threads as i64,
            recent: VecDeque::new(),
            arrivals: 0,
            ignored: Ignored::Nobody,
            progress: Progress::default(),
            calm_ticks: 0,
        }
    }

    /// Returns whom to ignore from now on, if that has changed.
    pub fn arrived(&mut self, from: IpAddr) -> Option<&Ignored> {
        self.add(-1);
        if self.recent.len() == RECENT_CALLERS {
            self.recent.pop_front();
        }
        self.recent.push_back(from);
        self.arrivals += 1;
        let is_due = match self.ignored {
            Ignored::Nobody => true,
            // The others may be too many as well.
            Ignored::Addresses(_) => self.arrivals.is_multiple_of(RECENT_CALLERS),
            Ignored::Everyone => false,
        };
        if self.places > 0 || !is_due {
            return None;
        }
        let mut counts = BTreeMap::<_, usize>::new();
        for &address in &self.recent {
            *counts.entry(address).or_default() += 1;
        }
        let most = counts.values().copied().max().unwrap_or(0);
        counts.retain(|_, count| *count >= FLOOD.max(most / 4));
        let are_few = 2 * counts.values().sum::<usize>() > RECENT_CALLERS;
        let mut floods = BTreeSet::from_iter(counts.into_keys());
        if let Ignored::Addresses(earlier) = &self.ignored {
            floods.extend(earlier);
        }
        self.ignore(match are_few && floods.len() <= MOST_FLOODS {
            true => Ignored::Addresses(floods),
            false => Ignored::Everyone,
        })
    }

    /// Each [`TICK`], until it [is full](Self::is_full). Returns as [`Self::arrived`] does.
    ///
    /// There is no telling how much room an idle node has, so places come back ever faster while it stays idle.
    pub fn tick(&mut self, now: Progress) -> Option<&Ignored> {
        let before = std::mem::replace(&mut self.progress, now);
        self.add(PLACES_A_HANDSHAKE * (now.handshakes - before.handshakes) as i64);
        let is_calm = now.is_idle && now.lost == before.lost;
        self.calm_ticks = if is_calm {
            BURST.ilog2().min(self.calm_ticks + 1)
        } else {
            0
        };
        self.add(self.threads << self.calm_ticks);
        (self.places >= REOPENS_AT * self.threads).then(|| self.ignore(Ignored::Nobody))?
    }

    pub fn is_full(&self) -> bool {
        self.places == BURST * self.threads && self.ignored == Ignored::Nobody
    }

    fn add(&mut self, places: i64) {
        let most = BURST * self.threads;
        // After a stall the kernel holds thousands who have gone. Those who come next are not to blame.
        self.places = (self.places + places).clamp(-most / 8, most);
    }

    fn ignore(&mut self, ignored: Ignored) -> Option<&Ignored> {
        (std::mem::replace(&mut self.ignored, ignored) != self.ignored).then_some(&self.ignored)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For 1,000 ticks these callers come in each, to a node that can finish ten handshakes in one.
    /// Returns how many came in from each address in the second half.
    fn crowd(admission: &mut Admission, callers: impl Fn(u32) -> Vec<u32>) -> BTreeMap<u32, usize> {
        let (mut progress, mut let_in) = (Progress::default(), BTreeMap::new());
        for tick in 0..1000 {
            let mut came = 0;
            for caller in callers(tick) {
                let from = IpAddr::V4(caller.into());
                match &admission.ignored {
                    Ignored::Everyone => continue,
                    Ignored::Addresses(floods) if floods.contains(&from) => continue,
                    _ => admission.arrived(from),
                };
                came += 1;
                *let_in.entry(caller).or_default() += usize::from(tick >= 500);
            }
            progress.handshakes += came.min(10);
            progress.lost += came.saturating_sub(10);
            admission.tick(progress);
        }
        let_in
    }

    #[test]
    fn a_crowd_comes_in_at_about_twice_the_pace_of_handshakes_and_a_small_one_at_its_own() {
        for (each_tick, let_in) in [(10, 10..=10), (50, 20..=22), (500, 20..=22)] {
            let fresh = |tick| (tick * each_tick..(tick + 1) * each_tick).collect();
            let all: usize = crowd(&mut Admission::new(1), fresh).values().sum();
            assert!(let_in.contains(&(all / 500)), "{all} of {each_tick}");
        }
    }

    #[test]
    fn a_flood_from_a_few_addresses_keeps_nobody_else_out() {
        let callers = |_| (0..300).map(|it| 1 + it % 3).chain([9]).collect();
        let let_in = crowd(&mut Admission::new(1), callers);
        assert_eq!(let_in[&9], 500);
        assert!(let_in[&1] < 10 * 500);
    }

    #[test]
    fn an_idle_node_soon_has_all_its_places_again() {
        let mut admission = Admission::new(4);
        (0..100_000).for_each(|it| _ = admission.arrived(IpAddr::V4(it.into())));
        assert_eq!(admission.ignored, Ignored::Everyone);
        for _ in 0..12 {
            admission.tick(Progress {
                is_idle: true,
                ..Progress::default()
            });
        }
        assert!(admission.is_full());
    }
}
