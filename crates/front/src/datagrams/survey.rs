//! While the node is short of time, keeps the lists of the apps and the sessions that it spares.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use kedge_core::frames::datagram::sieve::spared::Survey;
use kedge_service::turns;
use tokio::time::sleep;

use super::{Datagrams, sessions::SHARDS};

const PERIOD: Duration = Duration::from_millis(500);
/// The reader takes a turn between any two steps, so they must be few.
pub const SHARDS_A_STEP: usize = 16;

impl Datagrams {
    pub(super) async fn survey(&self) {
        loop {
            self.port.is_short.notified().await;
            let (mut survey, mut all, mut paused) = (Survey::default(), 0, 0);
            // It counts as one more app, so that a flood of it leaves room for the real ones.
            survey.add(None, 0, *self.port.junk.lock(), self.lane.seconds());
            for shard in 0..SHARDS {
                self.port.sessions.retain(shard, |it| {
                    if it.client.is_a_sessions() {
                        all += 1;
                        paused += u64::from(it.place.waits(self.port.now()));
                        survey.add(
                            Some(it.client.caller.app.clone()),
                            it.session.id,
                            it.pace,
                            it.client.lane.seconds(),
                        );
                    }
                    true
                });
                if shard % SHARDS_A_STEP == 0 {
                    turns::pause().await;
                }
            }
            (self.port.paused_percent).store(100 * paused / all.max(1), Relaxed);
            let (modest, spared) = survey.modest();
            *self.port.modest.lock() = modest.into_iter().flatten().collect();
            *self.port.spared.lock() = spared.into();
            sleep(PERIOD).await;
        }
    }
}
