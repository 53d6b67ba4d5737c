//! What a connection's handshakes and its congestion window add to a message's way. Nothing is lost here.

use std::{
    collections::{HashMap, VecDeque},
    time::Duration,
};

use super::ids::MachineId;

/// Linux's ten packets.
const FIRST_WINDOW: usize = 14_000;
/// What Linux's largest send buffer, of 4 MB, leaves for data in flight.
const MAX_WINDOW: usize = 2 << 20;
/// The window halves for each pause of a round trip and this much.
const MIN_TIMEOUT: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(crate) struct Connections {
    open_at: HashMap<(MachineId, MachineId), Duration>,
    flows: HashMap<(MachineId, MachineId), Flow>,
}

#[derive(Default)]
struct Flow {
    window: usize,
    /// When each piece is acknowledged, and its bytes.
    unacked: VecDeque<(Duration, usize)>,
    in_flight: usize,
    most_in_flight: usize,
    sent_at: Duration,
}

impl Connections {
    /// When the message's last byte leaves.
    pub fn send(
        &mut self,
        (from, to): (MachineId, MachineId),
        mut bytes: usize,
        round_trip: Duration,
        now: Duration,
    ) -> Duration {
        let pair = (from.min(to), from.max(to));
        let open_at = *self.open_at.entry(pair).or_insert(now + 2 * round_trip);
        let flow = self.flows.entry((from, to)).or_default();
        let mut at = now.max(open_at).max(flow.sent_at);
        flow.hear_acks(at);
        let pauses = (at - flow.sent_at).div_duration_f64(round_trip + MIN_TIMEOUT) as u32;
        flow.window = FIRST_WINDOW.max(flow.window >> pauses.min(31));
        if pauses > 0 {
            flow.most_in_flight = 0;
        }
        loop {
            let piece = bytes.min(flow.window.saturating_sub(flow.in_flight));
            flow.unacked.push_back((at + round_trip, piece));
            flow.in_flight += piece;
            flow.most_in_flight = flow.most_in_flight.max(flow.in_flight);
            bytes -= piece;
            if bytes == 0 {
                flow.sent_at = at;
                return at;
            }
            at = flow.unacked[0].0;
            flow.hear_acks(at);
        }
    }
}

impl Flow {
    /// A window grows only while it is in use.
    fn hear_acks(&mut self, now: Duration) {
        while let Some((_, bytes)) = self.unacked.pop_front_if(|(at, _)| *at <= now) {
            self.in_flight -= bytes;
            if self.window < 2 * self.most_in_flight {
                self.window = MAX_WINDOW.min(self.window + bytes);
            }
        }
    }
}

#[test]
fn a_new_connection_shakes_hands_and_then_doubles_its_window_each_round_trip() {
    let (mut connections, trip) = (Connections::default(), Duration::from_millis(60));
    let mut send = |bytes, now| connections.send((0, 1), bytes, trip, now);
    assert_eq!(send(7 * FIRST_WINDOW, Duration::ZERO), 4 * trip);
    assert_eq!(send(8 * FIRST_WINDOW, 5 * trip), 5 * trip);
    assert_eq!(send(3 * FIRST_WINDOW, 500 * trip), 501 * trip);
}
