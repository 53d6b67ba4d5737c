//! The node's side of the [pacer](kedge_core::frames::datagram::pacer): pauses, and calling sessions back.

use std::{sync::Arc, time::Duration};

use kedge_core::{
    format::Format,
    frames::datagram::pacer::{BETWEEN_PASSES, Pacer, TICK},
    frames::{self, Reply, ReplyFrame},
};
use kedge_service::{Client, turns};
use parking_lot::Mutex;
use tokio::time::sleep;

use super::{
    Datagrams, Port,
    sessions::{Remote, SHARDS},
    survey::SHARDS_A_STEP,
};

/// A shorter outage has slowed no client down.
const LOOK_EVERY: Duration = Duration::from_millis(250);

impl Port {
    pub(super) fn now(&self) -> Duration {
        (turns::Step::current().began).saturating_duration_since(self.bound)
    }

    /// The pause for a client whose datagram has waited so long, if any.
    pub(super) fn pause_for(
        &self,
        client: &Client,
        waited: Duration,
        aim: Duration,
    ) -> Option<Duration> {
        if !Pacer::is_late(waited, aim) || client.format < Format::V5 {
            return None;
        }
        let pause = self.pacer.lock().pause(self.now(), waited, aim)?;
        if pause > aim {
            self.is_short.notify_one();
        }
        self.owes_calls.notify_one();
        let is_modest = (self.modest.lock()).contains(&client.caller.app);
        (!is_modest).then_some(pause)
    }
}

impl Datagrams {
    pub(super) async fn call_back(&self) {
        let (port, mut call) = (&self.port, Vec::new());
        let (id, reply) = (0, Reply::Wait { ms: 0 });
        frames::encode(&ReplyFrame { id, reply }, &mut call);
        loop {
            port.owes_calls.notified().await;
            let mut room = 0;
            for shard in 0..SHARDS {
                for remote in port.sessions.those(shard, |it| self.owes(it)) {
                    while room == 0 {
                        sleep(TICK).await;
                        room = port.pacer.lock().tick();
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
