//! The node's side of the [pacer](kedge_core::frames::datagram::pacer): pauses, and calling sessions back.

use std::{sync::Arc, time::Duration};

use kedge_core::{
    format::Format,
    frames::datagram::pacer::{self, Arrival, BETWEEN_PASSES, TICK},
};
use kedge_service::turns;
use parking_lot::Mutex;
use tokio::time::sleep;

use super::{
    Datagrams, Port,
    sessions::{Remote, SHARDS},
    survey::SHARDS_A_STEP,
};

/// A shorter outage has slowed no client down.
const LOOK_EVERY: Duration = Duration::from_millis(250);

/// A shorter pause makes nobody late, so no app needs to be spared it.
const WORTH_A_SURVEY: Duration = Duration::from_millis(100);

impl Port {
    pub(super) fn now(&self) -> Duration {
        (turns::Step::current().began).saturating_duration_since(self.bound)
    }

    /// The frame that asks this session for a pause, if one of `least` or more is due.
    pub(super) fn pause(
        &self,
        remote: &mut Remote,
        arrival: Arrival,
        least: Duration,
    ) -> Option<Vec<u8>> {
        if !arrival.is_late() || remote.client.format < Format::V5 {
            return None;
        }
        let pause = self.pacer.lock().pause(self.now(), arrival)?;
        if pause > WORTH_A_SURVEY {
            self.is_short.notify_one();
        }
        if pause < least || self.modest.lock().contains(&remote.client.caller.app) {
            return None;
        }
        remote.place.told(self.now(), pause);
        self.owes_calls.notify_one();
        Some(pacer::wait_frame(pause))
    }
}

impl Datagrams {
    pub(super) async fn call_back(&self) {
        let (port, call) = (&self.port, pacer::wait_frame(Duration::ZERO));
        loop {
            port.owes_calls.notified().await;
            let mut room = 0;
            for shard in 0..SHARDS {
                for remote in port.sessions.those(shard, |it| self.owes(it)) {
                    while room == 0 {
                        sleep(TICK).await;
                        room = port.pacer.lock().tick(port.now());
                    }
                    room -= usize::from(self.call(&remote, &call));
                }
                if shard % SHARDS_A_STEP == 0 {
                    turns::pause().await;
                }
            }
            port.pacer.lock().pass_ended(port.now());
            sleep(BETWEEN_PASSES).await;
        }
    }

    /// Clients that the node has refused, or that were cut off from it, ask ever more rarely. So it tells them when it serves again.
    pub(super) async fn call_back_after_outages(&self) {
        loop {
            while self.lane.serves() {
                sleep(LOOK_EVERY).await;
            }
            self.lane.until_it_serves().await;
            self.port.pacer.lock().owe_all(self.port.now());
            self.port.owes_calls.notify_one();
        }
    }

    fn owes(&self, remote: &Remote) -> bool {
        let can_hear = remote.route.is_some() && remote.client.format >= Format::V5;
        can_hear && self.port.pacer.lock().owes(remote.place, self.port.now())
    }

    /// Returns whether it has sent the call.
    fn call(&self, remote: &Arc<Mutex<Remote>>, call: &[u8]) -> bool {
        let mut remote = remote.lock();
        if !self.owes(&remote) {
            return false;
        }
        // The node may have room for other apps only.
        if remote.client.line_wait() >= TICK {
            self.port.owes_calls.notify_one();
            return false;
        }
        remote.place.told(self.port.now(), Duration::ZERO);
        remote.send_frames(call);
        true
    }
}
