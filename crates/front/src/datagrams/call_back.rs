//! The node's side of the [pacer](kedge_core::frames::datagram::pacer): pauses, and calling sessions back.

use std::{sync::Arc, time::Duration};

use kedge_core::{
    format::Format,
    frames::datagram::pacer::{self, Arrival, BEARABLE, BETWEEN_PASSES, PULSE, TICK},
};
use kedge_service::turns;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::{
    Datagrams, Port,
    sessions::{Remote, SHARDS},
    survey::SHARDS_A_STEP,
};

/// A shorter pause makes nobody late, so no app needs to be spared it.
const WORTH_A_SURVEY: Duration = Duration::from_millis(100);

pub(super) fn is_due_a_pause(remote: &Remote, arrival: Arrival) -> bool {
    arrival.is_late() && remote.client.format >= Format::V5
}

impl Port {
    /// For a datagram that gets no answer. The session is called once there is room.
    pub(super) fn owe_call(&self, remote: &mut Remote) {
        remote.place.dropped(self.now());
        self.owes_calls.notify_one();
    }

    /// For a derive that was refused since the node seems cut off.
    pub(super) fn owe_keys(&self, remote: &mut Remote) {
        remote.place.dropped(self.now());
        self.owes_keys.notify_one();
    }

    pub(super) fn now(&self) -> Duration {
        (turns::Step::current().began).saturating_duration_since(self.bound)
    }

    /// The frame that asks this session for a pause, if one is due.
    pub(super) fn pause(&self, remote: &mut Remote, arrival: Arrival) -> Option<Vec<u8>> {
        if !is_due_a_pause(remote, arrival) {
            return None;
        }
        let pause = self.pacer.lock().pause(self.now(), arrival)?;
        if pause > WORTH_A_SURVEY {
            self.is_short.notify_one();
        }
        if self.modest.lock().contains(&remote.client.caller.app) {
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
                    room = self.call(&remote, &call, room);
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
                let before = self.port.now();
                sleep(PULSE).await;
                let now = self.port.now();
                if (self.port.pacer.lock()).pulse(now, now.saturating_sub(before)) {
                    self.port.owes_calls.notify_one();
                }
            }
            let service = &self.lane.service;
            let derives = service.gate.standing().derive_refusal().is_none();
            if derives && timeout(BEARABLE, self.lane.until_it_serves()).await.is_ok() {
                continue;
            }
            self.lane.until_it_serves().await;
            (self.port.pacer.lock()).serves_again(service.sessions(), self.port.now());
            self.port.owes_calls.notify_one();
        }
    }

    /// A client without leases has had no keys meanwhile, so for it no outage is bearable.
    pub(super) async fn call_back_after_cuts(&self) {
        loop {
            self.port.owes_keys.notified().await;
            self.lane.until_it_serves().await;
            self.port.owes_calls.notify_one();
        }
    }

    fn owes(&self, remote: &Remote) -> bool {
        let can_hear = remote.route.is_some() && remote.client.format >= Format::V5;
        can_hear && self.port.pacer.lock().owes(remote.place, self.port.now())
    }

    /// Returns what is left of this tick's `room`.
    fn call(&self, remote: &Arc<Mutex<Remote>>, call: &[u8], room: usize) -> usize {
        let mut remote = remote.lock();
        if !self.owes(&remote) {
            return room;
        }
        // The node may have room for other apps only.
        if remote.client.line_wait() >= TICK {
            self.port.owes_calls.notify_one();
            self.port.pacer.lock().pass_over();
            return 1;
        }
        remote.place.told(self.port.now(), Duration::ZERO);
        remote.send_frames(call);
        room - 1
    }
}
