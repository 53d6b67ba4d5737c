use super::*;

const MS: Duration = Duration::from_millis(1);
/// Datagrams in a millisecond.
const BUSY: usize = 16;

/// Its clients are 70 ms away, and of two apps in turn.
#[derive(Default)]
struct Node {
    sounder: Sounder,
    now: Duration,
    sessions: u64,
    echoes: Vec<(Duration, SessionId, Way)>,
}

impl Node {
    /// `delay_ms` is of a session's echo, unless that is lost. Returns for how many milliseconds it asked for pauses.
    fn run(&mut self, ms: u32, datagrams: usize, delay_ms: impl Fn(u64) -> Option<u32>) -> usize {
        let step = |_: &u32| {
            self.now += MS;
            for (at, session, mut way) in self.echoes.extract_if(.., |it| it.0 <= self.now) {
                self.sounder.echoed(session, &mut way, at);
            }
            self.sounder.note(datagrams, self.now);
            if datagrams > 0 && self.sounder.is_due(CROWD, false, self.now) {
                self.sessions += 1;
                let (session, mut way) = (self.sessions, Way::default());
                way.shortest = Some(70 * MS);
                self.sounder.sound(session, session % 2, &mut way, self.now);
                let echo = |ms| (self.now + (70 + ms) * MS, session, way);
                self.echoes.extend(delay_ms(session).map(echo));
            }
            self.sounder.wait() >= QUEUE / 2
        };
        (0..ms).filter(step).count()
    }
}

fn lose_half(session: u64) -> Option<u32> {
    (session % 4 < 2).then_some(0)
}

#[test]
fn delay_or_loss_is_a_jam_within_half_a_second_and_its_end_is_seen_as_soon() {
    for delay_ms in [|_| Some(60), |_| Some(5000), lose_half] {
        let mut node = Node::default();
        assert_eq!(node.run(2000, BUSY, |_| Some(20)), 0);
        assert!(node.run(5000, BUSY, delay_ms) > 4500);
        assert!(node.run(2000, BUSY, |_| Some(0)) < 600);
    }
}

#[test]
fn neither_one_app_nor_some_slow_clients_nor_a_little_loss_is_a_jam() {
    let one_app = |session: u64| session.is_multiple_of(2).then_some(0);
    let some_slow = |session| Some(if session % 5 < 2 { 100 } else { 0 });
    let little_loss = |session| (session % 7 > 0).then_some(0);
    for delay_ms in [one_app, some_slow, little_loss] {
        assert_eq!(Node::default().run(5000, BUSY, delay_ms), 0);
    }
}

#[test]
fn a_queue_is_stated_at_once_and_brings_pauses_only_if_it_lasts_or_is_deep() {
    for (delay_ms, is_deep) in [(100, false), (5000, true)] {
        let mut node = Node::default();
        node.run(1000, BUSY, |_| Some(0));
        node.run(200, BUSY, |_| Some(delay_ms));
        assert!(node.sounder.stated() >= 90 * MS);
        node.run(800, BUSY, |_| Some(delay_ms));
        assert_eq!(node.sounder.lasting_wait() >= QUEUE / 2, is_deep);
        node.run(2000, BUSY, |_| Some(delay_ms));
        assert!(node.sounder.lasting_wait() >= QUEUE / 2);
    }
}

#[test]
fn neither_one_app_nor_a_longer_way_is_stated_as_a_queue() {
    let mut node = Node::default();
    let uneven = |session: u64| Some(if session.is_multiple_of(2) { 0 } else { 300 });
    for _ in 0..2000 {
        node.run(1, BUSY, uneven);
        assert_eq!(node.sounder.stated(), Duration::ZERO);
    }
    node.run(30_000, BUSY, |_| Some(20));
    assert!(node.sounder.stated() < MS);
}

#[test]
fn the_last_soundings_of_clients_that_have_left_are_no_jam_for_the_next() {
    let mut node = Node::default();
    node.run(40, BUSY, |_| None);
    assert_eq!(node.run(3000, 0, |_| None), 0);
    assert_eq!(node.run(1000, BUSY, |_| Some(0)), 0);
}

#[test]
fn a_jam_that_fewer_datagrams_do_not_ease_is_excused_until_it_gets_worse() {
    for delay_ms in [|_| Some(60), lose_half] {
        let mut node = Node::default();
        node.run(2000, BUSY, delay_ms);
        assert!(node.run(4000, BUSY / 4, delay_ms) < 3100);
        assert_eq!(node.run(10_000, BUSY, delay_ms), 0);
        assert!(node.run(2000, BUSY, |_| Some(1000)) > 1400);
    }
}

#[test]
fn a_deep_queue_is_not_excused_when_dials_displace_its_datagrams() {
    let mut node = Node::default();
    node.run(2000, BUSY, |_| Some(3000));
    assert_eq!(node.run(30_000, BUSY / 8, |_| Some(3000)), 30_000);
}

#[test]
fn a_way_is_first_timed_only_outside_a_jam() {
    for (delay_ms, shortest) in [(0, Some(70 * MS)), (500, None)] {
        let (mut node, mut way) = (Node::default(), Way::default());
        node.run(1000, BUSY, |_| Some(delay_ms));
        node.sounder.sound(0, 0, &mut way, node.now);
        node.sounder
            .echoed(0, &mut way, node.now + (70 + delay_ms) * MS);
        assert_eq!(way.shortest, shortest);
    }
}
