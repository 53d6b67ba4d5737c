//! How many callers the kernel lets in, when more come than the node can shake hands with.
//!
//! A caller that is turned away, or that gives up while it waits, has cost about ten packets and a socket. A crowd that
//! dials again each time can fill the machine with that alone. So each caller takes a *place*, and each handshake gives
//! back two. The more places are owed, the more requests to connect the kernel ignores. Each of those costs one packet,
//! and its caller's TCP repeats it.
//!
//! Those that are in come first. While the machine is *short* of time, handshakes give nothing back, and each thread
//! takes in one caller a tick, or four that it turns away.
//!
//! A few addresses that make most of the calls are *floods*. The others owe only for their own calls, so a flood keeps
//! nobody else out. They must owe for those: a flood that is held back is soon forgotten, and is then one of the others.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    net::IpAddr,
    time::Duration,
};

use kedge_service::Rush;

pub const TICK: Duration = Duration::from_millis(20);
/// For each thread: about a quarter of a second of handshakes. That wait is better than a request repeated after a second.
const BURST: i64 = 512;
/// More than one, so that the door always has a newcomer to choose.
const PLACES_A_HANDSHAKE: i64 = 2;
/// Owed for each thread, this many halve the share that comes in. A caller is seen only a round trip
/// after it was let in, so a steeper slope would swing between all and none.
const HALVING: i64 = 128;
const MOST_HALVINGS: i64 = 10;
/// The share moves in steps, since each change costs the kernel a new filter.
const STEPS_A_HALVING: i64 = 4;
/// After so many ticks in which the kernel's queue was never empty, each further one is a step down.
const STANDING_TICKS: u32 = 5;
/// What a caller takes while the machine is short, so that the share soon finds its level.
const PLACES_WHEN_SHORT: i64 = 4;
/// Shares of the threads' time spent waiting for a core. Under the first they have room, although others share their cores.
const ROOM_BELOW: f32 = 0.6;
const SHORT_ABOVE: f32 = 0.75;
/// Nothing is on time then, and the servers' own packets are lost with the rest.
const SWAMPED_ABOVE: f32 = 0.9;
/// A shortage comes and goes while the share is at its level, so it is remembered for a second.
const REMEMBERED_TICKS: u32 = 50;
const RECENT_CALLERS: usize = 256;
/// An address is a flood if it has this many of the recent callers, and sends a quarter as much as any other.
const FLOOD: usize = 4;
/// Floods are sought anew after so many callers, which is before one could use up the others' places.
const SORTED_EVERY: usize = 32;
// The kernel's filter jumps over its list of floods, by at most 255 instructions.
const _: () = assert!(RECENT_CALLERS / FLOOD < 255);

/// Which requests to connect the kernel lets in.
#[derive(Debug, PartialEq)]
pub struct Limit {
    pub floods: BTreeSet<IpAddr>,
    /// Drawn at random. It is never above the others'.
    pub floods_share: f32,
    pub others_share: f32,
}

/// What all threads have done with their callers so far.
#[derive(Clone, Copy, Default)]
pub struct Progress {
    pub handshakes: u64,
    /// Callers that were turned away, or gave up.
    pub lost: u64,
    /// Those of them that were turned away.
    pub turned_away: u64,
    /// Whether some thread has no line, of callers or of requests.
    pub is_idle: bool,
    /// Whether datagrams queue in the kernel, where they hold up every app.
    pub has_backlog: bool,
    /// The share of their time that they wait for a core.
    pub core_wait: f32,
}

impl Progress {
    /// Whether a caller comes in at the cost of the clients that are in already.
    fn is_short(&self) -> bool {
        self.has_backlog || self.core_wait > SHORT_ABOVE
    }
}

/// Spares go before the kernel must ignore callers, since it can't tell them from those that have no other node.
pub fn has_time_for_spares(rush: Rush, core_wait: f32) -> bool {
    rush.ignored_percent == 0 && core_wait < ROOM_BELOW
}

pub struct Admission {
    threads: i64,
    places: i64,
    /// What those would be without the floods.
    others_places: i64,
    /// Each with the number of requests to connect that it stands for, ignored ones included.
    recent: VecDeque<(IpAddr, f32)>,
    unsorted: usize,
    limit: Limit,
    progress: Progress,
    /// In a row.
    calm_ticks: u32,
    standing_ticks: u32,
    ticks_since_short: u32,
}

impl Admission {
    pub fn new(threads: usize) -> Self {
        Self {
            threads: threads as i64,
            places: BURST * threads as i64,
            others_places: BURST * threads as i64,
            recent: VecDeque::new(),
            unsorted: 0,
            limit: Limit {
                floods: BTreeSet::new(),
                floods_share: 1.0,
                others_share: 1.0,
            },
            progress: Progress::default(),
            calm_ticks: 0,
            standing_ticks: 0,
            ticks_since_short: u32::MAX,
        }
    }

    /// Returns the limit from now on, if that has changed.
    pub fn arrived(&mut self, from: IpAddr) -> Option<&Limit> {
        if self.recent.len() == RECENT_CALLERS {
            self.recent.pop_front();
        }
        self.recent
            .push_back((from, self.limit.share_of(from).recip()));
        self.unsorted += 1;
        let taken = match self.progress.is_short() {
            true => PLACES_WHEN_SHORT,
            false => 1,
        };
        self.places -= taken;
        if !self.limit.floods.contains(&from) {
            self.others_places -= taken;
        }
        self.settle()
    }

    /// Each [`TICK`], until it [is full](Self::is_full). Returns as [`Self::arrived`] does.
    /// `was_emptied` is about the kernel's queue of new connections.
    ///
    /// There is no telling how much room an idle node has, so places come back ever faster while it stays idle.
    pub fn tick(&mut self, now: Progress, was_emptied: bool) -> Option<&Limit> {
        let before = std::mem::replace(&mut self.progress, now);
        self.ticks_since_short =
            self.ticks_since_short.saturating_add(1) * u32::from(!now.is_short());
        self.standing_ticks = if was_emptied {
            0
        } else {
            self.standing_ticks.saturating_add(1)
        };
        // Callers in that queue have cost their packets, and have yet to be counted.
        if self.standing_ticks >= STANDING_TICKS {
            let fall = if now.is_short() {
                HALVING
            } else {
                HALVING / STEPS_A_HALVING
            };
            self.places = self.places.min(0) - fall * self.threads;
            if self.limit.floods.is_empty() {
                self.others_places = self.places;
            }
            return self.settle();
        }
        let is_calm = now.is_idle && now.core_wait < ROOM_BELOW && now.lost == before.lost;
        self.calm_ticks = match is_calm && !now.is_short() {
            true => BURST.ilog2().min(self.calm_ticks + 1),
            false => 0,
        };
        let earned = PLACES_A_HANDSHAKE * (now.handshakes - before.handshakes) as i64;
        // Or the spares that it turns away would use up the places of clients that have no node.
        let unused = (PLACES_WHEN_SHORT - 1) * (now.turned_away - before.turned_away) as i64;
        let given = match now.is_short() {
            true if now.core_wait > SWAMPED_ABOVE => self.threads,
            true => PLACES_WHEN_SHORT * self.threads + unused,
            false => earned + (self.threads << self.calm_ticks),
        };
        self.places += given;
        self.others_places += given;
        self.settle()
    }

    pub fn rush(&self) -> Rush {
        let is_for_time = self.ticks_since_short < REMEMBERED_TICKS;
        let ignored_percent =
            (100.0 * (1.0 - self.limit.floods_share)) as u8 * u8::from(is_for_time);
        Rush {
            ignored_percent,
            swamps: ignored_percent > 50 && self.progress.core_wait > SWAMPED_ABOVE,
        }
    }

    pub fn is_full(&self) -> bool {
        self.places == BURST * self.threads
    }

    fn settle(&mut self) -> Option<&Limit> {
        let halving = HALVING * self.threads;
        let [floods_share, others_share] = [&mut self.places, &mut self.others_places].map(|it| {
            *it = (*it).clamp(-MOST_HALVINGS * halving, BURST * self.threads);
            let step = (-*it * STEPS_A_HALVING / halving).max(0);
            (-step as f32 / STEPS_A_HALVING as f32).exp2()
        });
        self.unsorted %= SORTED_EVERY;
        let limit = Limit {
            floods: match self.unsorted {
                0 => self.floods(),
                _ => self.limit.floods.clone(),
            },
            floods_share,
            others_share,
        };
        (std::mem::replace(&mut self.limit, limit) != self.limit).then_some(&self.limit)
    }

    /// None, unless a few addresses send most of the requests to connect.
    fn floods(&self) -> BTreeSet<IpAddr> {
        let mut by_address = BTreeMap::<_, (usize, f32)>::new();
        for &(address, requests) in &self.recent {
            let (callers, sent) = by_address.entry(address).or_default();
            (*callers, *sent) = (*callers + 1, *sent + requests);
        }
        let sum = |of: &BTreeMap<_, (usize, f32)>| of.values().map(|it| it.1).sum::<f32>();
        let all = sum(&by_address);
        let most = by_address.values().map(|it| it.1).fold(0.0, f32::max);
        by_address.retain(|_, &mut (callers, sent)| callers >= FLOOD && sent >= most / 4.0);
        let send_most = 2.0 * sum(&by_address) > all;
        by_address.into_keys().filter(|_| send_most).collect()
    }
}

impl Limit {
    fn share_of(&self, address: IpAddr) -> f32 {
        match self.floods.contains(&address) {
            true => self.floods_share,
            false => self.others_share,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

    use super::*;

    /// For 1,000 ticks these callers come in each, from a round trip of 5 ticks away, to a node that can finish
    /// ten handshakes in one. Returns who came in, in each tick of the second half.
    fn crowd(callers: impl Fn(u32) -> Vec<u32>) -> Vec<Vec<u32>> {
        crowd_at(&mut Admission::new(1), Progress::default(), callers)
    }

    fn crowd_at(
        admission: &mut Admission,
        mut progress: Progress,
        callers: impl Fn(u32) -> Vec<u32>,
    ) -> Vec<Vec<u32>> {
        let (mut let_in, mut luck) = (vec![Vec::new(); 5], 0.0_f32);
        for tick in 0..1000 {
            let mut passing = callers(tick);
            passing.retain(|&caller| {
                luck = luck.fract() + admission.limit.share_of(IpAddr::V4(caller.into()));
                luck >= 1.0
            });
            let_in.push(passing);
            let came = &let_in[tick as usize];
            came.iter()
                .for_each(|&it| _ = admission.arrived(IpAddr::V4(it.into())));
            progress.handshakes += came.len().min(10) as u64;
            progress.lost += came.len().saturating_sub(10) as u64;
            admission.tick(progress, true);
        }
        let_in[500..1000].into()
    }

    #[test]
    fn a_crowd_comes_in_steadily_at_twice_the_pace_of_handshakes_and_a_small_one_at_its_own() {
        for (each_tick, expected) in [(10, 10..=10), (50, 16..=26), (500, 16..=27)] {
            let let_in = crowd(|tick| (tick * each_tick..(tick + 1) * each_tick).collect());
            let counts = Vec::from_iter(let_in.iter().map(Vec::len));
            assert!(counts.iter().all(|it| expected.contains(it)), "{counts:?}");
        }
    }

    #[test]
    fn a_short_machine_takes_one_caller_a_tick_and_says_so() {
        for (core_wait, has_backlog, a_tick, is_told, swamps) in [
            (0.7, false, 21.0, false, false),
            (0.0, true, 1.0, true, false),
            (0.8, false, 1.0, true, false),
            (0.97, false, 0.25, true, true),
        ] {
            let mut admission = Admission::new(1);
            let progress = Progress {
                core_wait,
                has_backlog,
                ..Progress::default()
            };
            let callers = |tick| (tick * 50..(tick + 1) * 50).collect();
            let let_in = crowd_at(&mut admission, progress, callers);
            let mean = let_in.concat().len() as f32 / let_in.len() as f32;
            assert!((0.8..1.2).contains(&(mean / a_tick)), "{mean}");
            let rush = admission.rush();
            assert_eq!((rush.ignored_percent > 90, rush.swamps), (is_told, swamps));
        }
    }

    /// Each tick brings two new clients and four spares, and the core is full at five handshakes.
    #[test]
    fn spares_keep_no_new_client_out() {
        let (mut admission, mut progress) = (Admission::new(1), Progress::default());
        for tick in 0..1000 {
            let before = progress.handshakes;
            for caller in 0..6 {
                admission.arrived(IpAddr::V4((6 * tick + caller).into()));
                let is_taken =
                    caller < 2 || has_time_for_spares(admission.rush(), progress.core_wait);
                progress.handshakes += u64::from(is_taken);
                progress.turned_away += u64::from(!is_taken);
            }
            let load = (progress.handshakes - before) as f32 / 5.0;
            progress.core_wait += (load.min(1.0) - progress.core_wait) / 10.0;
            progress.lost = progress.turned_away;
            admission.tick(progress, true);
            assert_eq!(admission.limit.others_share, 1.0, "at tick {tick}");
        }
        assert!(
            progress.handshakes > 2500,
            "spares get the time that is left"
        );
    }

    #[test]
    fn a_short_machine_looks_at_more_callers_if_it_turns_them_away() {
        let mut admission = Admission::new(1);
        let (mut progress, mut luck) = (Progress::default(), 0.0_f32);
        progress.has_backlog = true;
        for caller in 0..100_000 {
            luck = luck.fract() + admission.limit.others_share;
            if luck >= 1.0 {
                admission.arrived(IpAddr::V4(caller.into()));
                progress.turned_away += 1;
            }
            if caller % 50 == 0 {
                admission.tick(progress, true);
            }
        }
        assert_eq!(progress.turned_away / 2000, 4);
    }

    /// See docs/reference/known-issues.md. Six busy nodes on one core wait about so long.
    #[test]
    #[should_panic(expected = "new clients are ignored")]
    fn known_issue_a_shared_core_keeps_new_clients_out_although_nothing_queues() {
        let shared = Progress {
            core_wait: 0.8,
            is_idle: true,
            ..Progress::default()
        };
        let two = |tick| vec![2 * tick, 2 * tick + 1];
        let let_in = crowd_at(&mut Admission::new(1), shared, two);
        assert!(
            5 * let_in.concat().len() > 4 * let_in.len(),
            "it has got worse"
        );
        assert!(
            let_in.iter().all(|it| it.len() == 2),
            "new clients are ignored"
        );
    }

    #[test]
    fn a_starved_machine_without_a_crowd_refuses_nobody() {
        let mut admission = Admission::new(1);
        let starved = Progress {
            core_wait: 1.0,
            ..Progress::default()
        };
        let few = |tick: u32| Vec::from_iter(tick.is_multiple_of(5).then_some(tick));
        assert_eq!(crowd_at(&mut admission, starved, few).concat().len(), 100);
        assert_eq!(admission.rush(), Rush::default());
    }

    #[test]
    fn a_flood_from_a_few_addresses_keeps_nobody_else_out() {
        let let_in = crowd(|_| (0..300).map(|it| 1 + it % 3).chain([9]).collect());
        assert!(let_in.iter().all(|it| it.contains(&9) && it.len() < 30));
    }

    #[test]
    fn a_crowd_is_paced_from_any_number_of_addresses() {
        for (has_backlog, pace) in [(false, 21.0), (true, 1.0)] {
            for addresses in [1, 3, 8, 16, 24, 40, 64, 100, 1000] {
                let progress = Progress {
                    has_backlog,
                    ..Progress::default()
                };
                let hasher = BuildHasherDefault::<DefaultHasher>::default();
                let address = |call: u32| (hasher.hash_one(call) % addresses) as u32;
                let callers = |tick| (tick * 200..(tick + 1) * 200).map(address).collect();
                let let_in = crowd_at(&mut Admission::new(1), progress, callers);
                let mean = let_in.concat().len() as f32 / let_in.len() as f32;
                assert!((0.7..1.5).contains(&(mean / pace)), "{addresses}: {mean}");
            }
        }
    }

    #[test]
    fn a_queue_that_stands_in_the_kernel_lowers_the_share_before_its_callers_are_seen() {
        let mut admission = Admission::new(1);
        let mut stand = |ticks| {
            (0..ticks).for_each(|_| _ = admission.tick(Progress::default(), false));
            admission.limit.others_share
        };
        assert_eq!([stand(STANDING_TICKS - 1), stand(8)], [1.0, 0.25]);
    }

    #[test]
    fn an_idle_node_soon_has_all_its_places_again() {
        let mut admission = Admission::new(4);
        (0..100_000).for_each(|it| _ = admission.arrived(IpAddr::V4(it.into())));
        assert!(admission.limit.others_share < 0.001 && admission.limit.floods.is_empty());
        for _ in 0..12 {
            admission.tick(
                Progress {
                    is_idle: true,
                    ..Progress::default()
                },
                true,
            );
        }
        assert!(admission.is_full() && admission.limit.floods_share == 1.0);
    }
}
