//! What a stand-in node's requests wait for at the registry, and what it refuses once it has lost that.

use std::{sync::Arc, time::Duration};

use kedge_core::{
    frames::{
        self, Reply, ReplyFrame, Request, RequestFrame,
        datagram::{pacer::BEARABLE, stalled::Stalled},
    },
    timing::{CONFIRM_PATIENCE, MAX_REGISTRY_SILENCE, OUT_OF_TOUCH},
};
use tokio::time::{Instant, sleep, timeout};

use super::Node;

#[derive(Clone, Copy, Default)]
pub(super) struct Touch {
    /// With none, all is answered at once.
    round: Duration,
    lost_at: Option<Instant>,
    /// It has lost the other nodes too.
    is_cut_off: bool,
    /// The clients' app has no leases.
    confirms_derives: bool,
}

impl Node {
    pub fn confirm_in(&self, round: Duration) {
        self.touch.send_modify(|it| it.round = round);
    }

    pub fn turn_leases_off(&self) {
        self.touch.send_modify(|it| it.confirms_derives = true);
    }

    /// The same replies, with the hints that a real node adds.
    pub(super) fn with_checks(&self, replies: Vec<u8>) -> Vec<u8> {
        let touch = *self.touch.borrow();
        if !touch.confirms_derives {
            return replies;
        }
        let (mut output, mut rest) = (Vec::new(), &replies[..]);
        while let Ok(Some((ReplyFrame { reply, .. }, length))) = frames::decode(rest) {
            if matches!(reply, Reply::Keys(_) | Reply::Pong | Reply::Leased { .. }) {
                let reply = Reply::Check {
                    ms: touch.round.as_millis() as u16,
                };
                frames::encode(&ReplyFrame { id: 0, reply }, &mut output);
            }
            output.extend(&rest[..length]);
            rest = &rest[length..];
        }
        output
    }

    /// Its clients still reach it.
    pub async fn lose_registry(self: Arc<Self>, is_cut_off: bool, span: Duration) {
        (self.touch)
            .send_modify(|it| (it.lost_at, it.is_cut_off) = (Some(Instant::now()), is_cut_off));
        sleep(span).await;
        self.touch.send_modify(|it| it.lost_at = None);
        if span > OUT_OF_TOUCH + BEARABLE {
            self.serves_again();
        }
    }

    pub(super) fn refuses(&self, request: &Request<'_>) -> bool {
        let Touch {
            lost_at,
            is_cut_off,
            ..
        } = *self.touch.borrow();
        let lasts = match request {
            Request::Dated { .. } | Request::Ping if is_cut_off => OUT_OF_TOUCH,
            _ => MAX_REGISTRY_SILENCE,
        };
        !self.registry.is_up() || lost_at.is_some_and(|at| at.elapsed() >= lasts)
    }

    /// The frames that it answers at once, and those that wait for a confirm.
    pub(super) fn sort_out(&self, mut input: &[u8]) -> (Vec<u8>, Vec<u8>) {
        let mut sorted = (Vec::new(), Vec::new());
        while let Ok(Some((RequestFrame { request, .. }, length))) = frames::decode(input) {
            let is_instant = matches!(request, Request::Ping)
                || matches!(request, Request::Derive(_)) && !self.touch.borrow().confirms_derives
                || self.touch.borrow().round.is_zero()
                || self.refuses(&request);
            match is_instant {
                true => sorted.0.extend(&input[..length]),
                false => sorted.1.extend(&input[..length]),
            }
            input = &input[length..];
        }
        sorted
    }

    /// Returns whether it came in time.
    pub(super) async fn confirm(&self) -> bool {
        let (came, mut touch) = (self.born.elapsed(), self.touch.subscribe());
        let round = touch.borrow().round;
        let back = touch.wait_for(|it| it.lost_at.is_none());
        let has_come = timeout(CONFIRM_PATIENCE, back).await.is_ok();
        if has_come {
            sleep(round).await;
        }
        let now = self.born.elapsed();
        if Stalled::is_long(now - came) {
            let delay = self.stalled.lock().unwrap().delay(came, now);
            sleep(delay).await;
        }
        has_come
    }
}
