//! The window before one link, whose length and rate change.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

const MS: Duration = Duration::from_millis(1);
const STEP: Duration = Duration::from_millis(2);

struct Path {
    window: Window,
    now: Duration,
    way: Duration,
    jitter: Duration,
    /// In MB a second, as are the loads.
    capacity: f64,
    busy_until: Duration,
    flight: VecDeque<(Duration, usize)>,
    held: VecDeque<(Duration, usize)>,
    rng: ChaCha8Rng,
}

#[derive(Debug, Default)]
struct Seen {
    longest_hold: Duration,
    longest_queue: Duration,
    rate: f64,
}

impl Path {
    fn settled(way_ms: u32, capacity: f64, load: f64) -> Self {
        let mut path = Self {
            window: Window::new(Duration::ZERO),
            now: Duration::ZERO,
            way: way_ms * MS,
            jitter: 8 * MS,
            capacity,
            busy_until: Duration::ZERO,
            flight: VecDeque::new(),
            held: VecDeque::new(),
            rng: ChaCha8Rng::seed_from_u64(way_ms.into()),
        };
        path.run(load, 4);
        path
    }

    fn run(&mut self, load: f64, seconds: u32) -> Seen {
        let mut seen = Seen::default();
        for _ in 0..500 * seconds {
            self.now += STEP;
            let now = self.now;
            while let Some((_, bytes)) = self.flight.pop_front_if(|it| it.0 <= now) {
                self.window.on_landed(bytes, now);
                seen.rate += bytes as f64 / 1e6 / f64::from(seconds);
            }
            self.held.push_back((now, (load * 2000.0) as usize));
            while let Some((came, bytes)) = self.held.pop_front_if(|_| !self.window.is_shut()) {
                self.busy_until = self.busy_until.max(now);
                seen.longest_queue = seen.longest_queue.max(self.busy_until - now);
                seen.longest_hold = seen.longest_hold.max(now - came);
                self.busy_until += Duration::from_secs_f64(bytes as f64 / 1e6 / self.capacity);
                let jitter = self.rng.random_range(Duration::ZERO..self.jitter);
                self.flight
                    .push_back((self.busy_until + self.way + jitter, bytes));
                self.window.credit(now);
                self.window.on_sent(bytes, now);
            }
            self.held
                .retain(|it| now < it.0 + kedge_core::timing::MAX_WRITE_HOLD);
            if !self.held.is_empty() {
                self.window.on_wanted(0, now);
            }
        }
        seen
    }
}

#[test]
fn a_way_up_to_four_times_as_long_holds_no_write_back_for_long() {
    for (before, after) in [
        (50, 200),
        (70, 280),
        (130, 200),
        (130, 240),
        (130, 420),
        (280, 600),
    ] {
        for load in [1.0, 6.0, 15.0, 50.0] {
            let mut path = Path::settled(before, 125.0, load);
            path.way = after * MS;
            let seen = path.run(load, 10);
            assert!(
                seen.longest_hold < 100 * MS,
                "{before} to {after} ms at {load}: {seen:?}"
            );
        }
    }
}

#[test]
fn a_flood_regains_its_rate_on_a_longer_way() {
    let mut path = Path::settled(50, 40.0, 100.0);
    path.way = 280 * MS;
    path.run(100.0, 6);
    let seen = path.run(100.0, 2);
    assert!(seen.rate > 36.0, "{seen:?}");
}

#[test]
fn a_long_flood_on_an_unsteady_link_never_passes_for_a_longer_way() {
    for (way, capacity, jitter) in [
        (5, 100.0, 8),
        (65, 12.0, 8),
        (65, 40.0, 30),
        (130, 60.0, 30),
    ] {
        let mut path = Path::settled(way, capacity, 1.0);
        path.jitter = jitter * MS;
        for _ in 0..20 {
            path.run(150.0, 2);
            path.busy_until += path.rng.random_range(Duration::ZERO..300 * MS);
        }
        path.run(150.0, 3);
        let seen = path.run(150.0, 5);
        assert!(seen.longest_queue < (way + 110) * MS, "{way} ms: {seen:?}");
        assert!(seen.rate > 0.9 * capacity, "{way} ms: {seen:?}");
    }
}

#[test]
fn a_link_that_gets_thin_is_not_taken_for_a_longer_way() {
    for (load, capacity) in [(15.0, 12.0), (30.0, 12.0), (60.0, 50.0), (60.0, 20.0)] {
        let mut path = Path::settled(130, 125.0, load);
        path.capacity = capacity;
        path.run(load, 12);
        let seen = path.run(load, 5);
        assert!(
            seen.longest_queue < 170 * MS,
            "{load} over {capacity}: {seen:?}"
        );
        assert!(
            seen.rate > 0.9 * capacity,
            "{load} over {capacity}: {seen:?}"
        );
    }
}
