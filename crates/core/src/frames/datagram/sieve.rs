//! Which sessions a node hears, when more datagrams come than it can read.
//!
//! Spread over all, the shortage would leave every client late, and the node busy with their leases. So
//! the node ranks sessions at random, and hears only as many of the first as keep its queue short, besides
//! those that are [`spared`].
//!
//! Invariant: a session that passes would pass at any larger share, so only those at the edge come and go.

pub mod spared;

use std::{sync::Arc, time::Duration};

use self::spared::{Spared, first_word};

/// The queue that it aims at: long enough for requests to gather, and too short to be stale.
pub const QUEUE: Duration = Duration::from_millis(40);
/// A queue counts only if it has stood for this long.
const WINDOW: Duration = Duration::from_millis(50);
/// What came during a longer stop says nothing of the node's capacity.
const STALL: Duration = Duration::from_millis(250);
/// The share follows the queue that the trend would bring in this many windows.
const LOOK_AHEAD: f32 = 2.5;
/// What a window adds to the share for each [`QUEUE`] by which that falls short.
const GAIN: f32 = 0.06;
const LEAST_SHARE: f32 = 1.0 / 256.0;

/// Times are on any one clock.
pub struct Sieve {
    /// A session's rank is the first four bytes of its id, XOR the first and times the second. They are secret,
    /// so that junk can't be aimed at the ranks that pass.
    pub key: (u32, u32),
    pub spared: Arc<Spared>,
    share: f32,
    aim: Duration,
    looked: Duration,
    resumed: Duration,
    /// When the window began, and the shortest wait since.
    window: (Duration, Option<Duration>),
    /// That of the window before.
    queue: Duration,
    /// In a row.
    idle_windows: u8,
}

impl Sieve {
    pub fn new((mask, factor): (u32, u32)) -> Self {
        Self {
            key: (mask, factor | 1),
            spared: Arc::default(),
            share: 1.0,
            aim: QUEUE,
            looked: Duration::ZERO,
            resumed: Duration::ZERO,
            window: (Duration::ZERO, None),
            queue: Duration::ZERO,
            idle_windows: 0,
        }
    }

    pub fn is_open(&self) -> bool {
        self.share == 1.0
    }

    pub fn share(&self) -> f32 {
        self.share
    }

    /// As [`Self::note`] was last told.
    pub fn aim(&self) -> Duration {
        self.aim
    }

    /// Whether a datagram that has waited so long came while the node was stopped.
    pub fn was_stalled_for(&self, waited: Duration) -> bool {
        waited > self.looked.saturating_sub(self.resumed)
    }

    /// The last rank that passes.
    pub fn limit(&self) -> u32 {
        (self.share * u32::MAX as f32) as u32
    }

    pub fn passes(&self, datagram: &[u8]) -> bool {
        self.rank(datagram) <= self.limit() || self.spared.has(first_word(datagram))
    }

    /// An app that makes most of the load has its queue in its own line, and not in the kernel. The longer
    /// that would take, the fewer of that app's sessions pass.
    pub fn passes_for_app(&self, datagram: &[u8], line_wait: Duration) -> bool {
        let halvings = line_wait
            .saturating_sub(2 * QUEUE)
            .div_duration_f32(QUEUE / 4);
        halvings == 0.0 || self.rank(datagram) <= (self.limit() as f32 / halvings.exp2()) as u32
    }

    fn rank(&self, datagram: &[u8]) -> u32 {
        (first_word(datagram) ^ self.key.0).wrapping_mul(self.key.1)
    }

    /// How long datagrams wait, or would if none were kept out.
    pub fn backlog(&self) -> Duration {
        match self.is_open() {
            true => self.queue,
            false => self.queue.max(QUEUE),
        }
    }

    /// After each look for datagrams, also one that finds none. `aim` is [`QUEUE`], unless less fits the
    /// kernel's buffer. Returns whether a window has ended.
    pub fn note(&mut self, now: Duration, waited: Duration, aim: Duration) -> bool {
        self.aim = aim;
        if now.saturating_sub(std::mem::replace(&mut self.looked, now)) > STALL {
            self.resumed = now;
        }
        let (began, least) = &mut self.window;
        if waited <= now.saturating_sub(self.resumed) {
            *least = Some(least.map_or(waited, |least| least.min(waited)));
        }
        let has_ended = now >= *began + WINDOW;
        if has_ended && let (_, Some(queue)) = std::mem::replace(&mut self.window, (now, None)) {
            self.adjust(queue, aim);
        }
        has_ended
    }

    fn adjust(&mut self, queue: Duration, aim: Duration) {
        let before = std::mem::replace(&mut self.queue, queue);
        // Until then all are still on time, and may be moving to other nodes by themselves.
        if self.is_open() && before.min(queue) <= 2 * aim {
            return;
        }
        // With no queue there is no telling how much room there is, so the steps grow.
        self.idle_windows = match queue < aim / 8 {
            true => self.idle_windows.saturating_add(1),
            false => 0,
        };
        let trend = queue.div_duration_f32(QUEUE) - before.div_duration_f32(QUEUE);
        let room = 1.0 - queue.div_duration_f32(aim) - LOOK_AHEAD * trend;
        let step = GAIN * room * (f32::from(self.idle_windows).powi(2) / 5.0).max(1.0);
        self.share = (self.share * (1.0 + step.clamp(-0.4, 0.4))).clamp(LEAST_SHARE, 1.0);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::{
        spared::{MOST_SPARED, Pace, Survey},
        *,
    };

    const MS: Duration = Duration::from_millis(1);
    /// Datagrams a millisecond.
    const CAPACITY: u32 = 20;

    struct Node {
        sieve: Sieve,
        now: Duration,
        unread: VecDeque<(Duration, [u8; 4])>,
        buffer: u32,
        sent: u32,
    }

    impl Node {
        fn new(buffer_ms: u32) -> Self {
            Self {
                sieve: Sieve::new((7, 0x9e37_79b9)),
                now: Duration::ZERO,
                unread: VecDeque::new(),
                buffer: buffer_ms * CAPACITY,
                sent: 0,
            }
        }

        fn arrive(&mut self, count: u32) {
            self.now += MS;
            for _ in 0..count {
                self.sent += 1;
                let has_room = self.unread.len() < self.buffer as usize;
                if self.sieve.passes(&self.sent.to_be_bytes()) && has_room {
                    self.unread.push_back((self.now, self.sent.to_be_bytes()));
                }
            }
        }

        /// Returns the share of its capacity that went to datagrams that were not stale, and the least share.
        fn run(&mut self, ms: u32, load: f32) -> (f32, f32) {
            let (mut useful, mut least) = (0, 1.0_f32);
            for _ in 0..ms {
                self.arrive((load * CAPACITY as f32) as u32);
                let mut waited = Duration::ZERO;
                let read = std::iter::from_fn(|| self.unread.pop_front());
                let passed = read.filter(|(_, datagram)| self.sieve.passes(datagram));
                for (arrived, _) in passed.take(CAPACITY as usize) {
                    waited = self.now - arrived;
                    useful += u32::from(waited <= super::super::STALE);
                }
                let aim = QUEUE.min(MS * self.buffer / CAPACITY / 3);
                self.sieve.note(self.now, waited, aim);
                least = least.min(self.sieve.share());
            }
            (useful as f32 / (ms * CAPACITY) as f32, least)
        }
    }

    #[test]
    fn any_overload_keeps_the_node_useful_for_a_steady_share_and_ends_within_a_second() {
        for (buffer_ms, load) in [12, 200]
            .into_iter()
            .flat_map(|it| [1.2, 2.0, 5.0, 20.0].map(|load| (it, load)))
        {
            let mut node = Node::new(buffer_ms);
            node.run(3000, load);
            let (useful, least) = node.run(3000, load);
            let case = format!("{load} times, {buffer_ms} ms: {useful}, {least}");
            assert!(useful > 0.95 && least * load > 0.8, "{case}");
            assert!(node.sieve.share() * load < 1.2, "{case}");
            node.run(1000, 0.5);
            assert!(node.sieve.is_open(), "{case}");
        }
    }

    /// Beside a crowd of five times the node's capacity, whose sessions each send one datagram a second.
    fn hears_all_of_a_modest_apps(sessions: u64) -> bool {
        let (mut node, mut survey) = (Node::new(200), Survey::default());
        node.run(3000, 5.0);
        for session in 0..u64::from(5000 * CAPACITY) + sessions {
            let mut pace = Pace::default();
            if node.sieve.passes(&session.to_le_bytes()) {
                pace.note(3);
            }
            survey.add(session < sessions, session, pace, 3);
        }
        node.sieve.spared = survey.modest().1.into();
        (0..sessions).all(|session| node.sieve.passes(&session.to_le_bytes()))
    }

    #[test]
    fn past_capacity_a_modest_apps_sessions_are_all_heard() {
        assert!(hears_all_of_a_modest_apps(MOST_SPARED as u64));
    }

    /// The kernel's filter holds no more.
    #[test]
    #[should_panic(expected = "a modest app's sessions are ignored")]
    fn known_issue_past_capacity_a_modest_app_with_over_960_sessions_at_one_node_loses_some() {
        let is_heard = hears_all_of_a_modest_apps(MOST_SPARED as u64 + 1);
        assert!(is_heard, "a modest app's sessions are ignored");
    }

    #[test]
    fn a_longer_line_passes_ever_fewer_of_the_same_sessions() {
        let sieve = Node::new(0).sieve;
        let passing = |wait| -> Vec<u32> {
            (0..1000_u32)
                .filter(|id| sieve.passes_for_app(&id.to_be_bytes(), wait))
                .collect()
        };
        let [all, some, few] = [2 * QUEUE, QUEUE * 9 / 4, QUEUE * 11 / 4].map(passing);
        assert_eq!(
            [all.len(), (some.len() + 12) / 25, (few.len() + 12) / 25],
            [1000, 20, 5]
        );
        assert!(few.iter().all(|id| some.contains(id)));
    }

    #[test]
    fn a_stall_keeps_nobody_out() {
        for stall_ms in [60, 2000] {
            let mut node = Node::new(200);
            node.run(1000, 0.5);
            (0..stall_ms).for_each(|_| node.arrive(CAPACITY / 2));
            assert_eq!(node.run(1000, 0.5).1, 1.0, "after {stall_ms} ms");
        }
    }
}
