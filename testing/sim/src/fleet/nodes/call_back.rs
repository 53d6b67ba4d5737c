//! A stand-in node calls its sessions back, by the real [pacer](kedge_core::frames::datagram::pacer).

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use kedge_core::frames::datagram::{
    Message,
    pacer::{BETWEEN_PASSES, PULSE, TICK, wait_frame},
};
use tokio::time::sleep;

use super::{Node, datagrams::Remote};

impl Node {
    pub(super) async fn call_back(self: Arc<Self>) {
        let call = Message::Frames(wait_frame(Duration::ZERO).into());
        loop {
            self.owes_calls.notified().await;
            let (sessions, mut room) = (self.sessions.lock().unwrap().clone(), 0);
            for remote in sessions.iter().filter_map(|it| it.upgrade()) {
                while room == 0 && self.owes(&remote) {
                    sleep(TICK).await;
                    self.backlog();
                    room = self.pacer.lock().unwrap().tick(self.born.elapsed());
                }
                if self.owes(&remote) && self.line_wait() >= TICK {
                    self.owes_calls.notify_one();
                    self.pacer.lock().unwrap().pass_over();
                    room = 1;
                } else if self.owes(&remote) && !self.is_dead.load(Relaxed) {
                    room = room.saturating_sub(1);
                    kedge_core::count("n call");
                    (remote.place.lock().unwrap().get_or_insert_default())
                        .told(self.born.elapsed(), Duration::ZERO);
                    self.work(super::FRAME).await;
                    self.pay_for(1).await;
                    let (node, call) = (self.clone(), call.clone());
                    tokio::spawn(async move {
                        if node.pass(1).await && !node.loses_calls.load(Relaxed) {
                            remote.send(&call);
                        }
                    });
                }
            }
            self.pacer.lock().unwrap().pass_ended(self.born.elapsed());
            sleep(BETWEEN_PASSES).await;
        }
    }

    pub(super) async fn call_back_after_outages(self: Arc<Self>) {
        let mut is_up = self.registry.is_up.subscribe();
        while is_up.changed().await.is_ok() {
            self.registry.until_up().await;
            self.serves_again();
        }
    }

    pub(super) fn serves_again(&self) {
        let sessions = self.sessions.lock().unwrap().len();
        (self.pacer.lock().unwrap()).serves_again(sessions, self.born.elapsed());
        self.owes_calls.notify_one();
    }

    pub(super) async fn call_back_after_stalls(self: Arc<Self>) {
        while !self.is_dead.load(Relaxed) {
            let before = self.born.elapsed();
            sleep(PULSE).await;
            drop(self.thread.lock().await);
            let now = self.born.elapsed();
            if self.pacer.lock().unwrap().pulse(now, now - before) {
                self.owes_calls.notify_one();
            }
        }
    }

    pub fn standing(&self) -> Duration {
        self.pacer.lock().unwrap().sounder.standing()
    }

    /// How long a pause would be now.
    pub fn line(&self) -> Duration {
        self.pacer.lock().unwrap().line(self.born.elapsed())
    }

    fn owes(&self, remote: &Remote) -> bool {
        let place = *remote.place.lock().unwrap();
        place.is_some_and(|it| self.pacer.lock().unwrap().owes(it, self.born.elapsed()))
    }
}
