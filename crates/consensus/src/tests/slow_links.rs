//! Cold starts in which a log takes far longer to send than a peer may be silent.

use super::{
    ms,
    world::{Image, World},
};
use crate::Authorisation;

const LOG_BYTES: usize = 900_000;

/// Every process has just started again, and the log takes `seconds` to send.
fn after_a_power_cut(slots: u8, empty: &[usize], seconds: usize) -> World {
    let mut world = World::running(slots, 0);
    assert!(world.propose(world.leader().unwrap(), 9, LOG_BYTES / 9));
    world.run(ms(1000));
    for host in world.live() {
        match empty.contains(&host) {
            true => world.restart_from(host, Image::new()),
            false => world.restart(host),
        }
    }
    world.weather.rate = Some(LOG_BYTES / seconds);
    world
}

#[test]
fn a_group_forms_at_once_and_no_log_is_sent_again_and_again() {
    let cases: [(u8, &[usize]); 5] = [(3, &[0]), (3, &[1]), (3, &[2]), (5, &[0, 1]), (5, &[0, 4])];
    for (slots, empty) in cases {
        for seconds in [1, 4, 20] {
            let mut world = after_a_power_cut(slots, empty, seconds);
            let took = world.commit();
            assert!(took < ms(3000), "{empty:?} at {seconds} s: {took:?}");
            world.settle();
            let logs = world.sent_bytes / LOG_BYTES;
            // Raft may send its first entries again, and pings take their part.
            assert!(
                logs <= 2 * empty.len() + 2,
                "{empty:?} at {seconds} s: {logs}"
            );
        }
    }
}

#[test]
fn a_cold_start_waits_for_a_log_that_it_needs() {
    for seconds in [1, 4, 20] {
        let mut world = after_a_power_cut(3, &[0], seconds);
        world.kill(1);
        // An admin's leave applies to one replica, which may be the one that lacks the log.
        let leave = Authorisation {
            dead: vec![1],
            accept_empty: true,
            ..Authorisation::default()
        };
        world.replica(0).authorise(leave).unwrap();
        let took = world.commit();
        assert!(took < ms(1000 * seconds as u64 + 2000), "{took:?}");
        assert_eq!(world.history.len(), 11);
    }
}

#[test]
fn a_participant_that_loses_power_in_a_cold_start_is_not_waited_for() {
    for wait in (0..600).step_by(50) {
        let mut world = after_a_power_cut(3, &[], 1);
        world.run(ms(wait));
        world.kill(2);
        world.run(ms(1000));
        let leave = Authorisation {
            dead: vec![2],
            ..Authorisation::default()
        };
        world.replica(1).authorise(leave).unwrap();
        let took = world.commit();
        assert!(took < ms(2000), "after {wait} ms: {took:?}");
    }
}
