//! A busy thread's short replies, which leave together once it has answered what it read.
//!
//! A send runs through so much of the kernel that it pushes the node's own code and data out of the
//! processor's caches. So answering many and then sending many is cheaper than alternating.

use std::sync::Arc;

use kedge_service::turns::Turns;
use parking_lot::Mutex;
use tokio::{sync::Notify, task};

use super::sessions::Remote;

/// Of the thread's slices, about 100 µs each, for which a reply waits.
const MOST_SLICES: usize = 4;

#[derive(Default)]
pub struct Outbox {
    replies: Mutex<Vec<Reply>>,
    has_replies: Notify,
}

struct Reply {
    remote: Arc<Mutex<Remote>>,
    frames: Vec<u8>,
}

impl Outbox {
    pub fn start(turns: Arc<Turns>) -> Arc<Self> {
        let outbox = Arc::<Self>::default();
        tokio::spawn(outbox.clone().keep_sending(turns));
        outbox
    }

    pub fn post(&self, remote: Arc<Mutex<Remote>>, frames: Vec<u8>) {
        self.replies.lock().push(Reply { remote, frames });
        self.has_replies.notify_one();
    }

    async fn keep_sending(self: Arc<Self>, turns: Arc<Turns>) {
        loop {
            self.has_replies.notified().await;
            for _ in (0..MOST_SLICES).take_while(|_| turns.waiting() > 0) {
                task::yield_now().await;
            }
            for Reply { remote, frames } in self.replies.lock().drain(..) {
                remote.lock().send_frames(&frames);
            }
        }
    }
}
