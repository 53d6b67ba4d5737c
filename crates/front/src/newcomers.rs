//! Where library clients keep arriving, they come in together, at a [beat](crate::datagrams::Beat).
//!
//! A first lease or a login needs a round of the registry, and alone each would wake every replica. At a beat it shares
//! the round of all nodes' reads, so the replicas' work does not grow with the arrivals.

use std::{io, sync::Arc};

use kedge_core::{hello::Need, timing::RENEWAL_BEAT};
use kedge_service::Lane;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::datagrams::{Beat, is_crowd};

pub struct Newcomers {
    firsts: Arc<Beat>,
    /// Nobody waits for these, and handshakes in a row find the caches warm.
    spares: Arc<Beat>,
    last: Mutex<Option<Instant>>,
}

impl Newcomers {
    pub fn start() -> io::Result<Self> {
        Ok(Self {
            firsts: Beat::of_busy_reads()?,
            spares: Beat::start(1)?,
            last: Mutex::default(),
        })
    }

    /// Returns whether it has waited. A client that comes alone, or is failing over, does not.
    pub async fn gather(&self, need: Need, lane: &Lane) -> bool {
        match need {
            _ if !is_crowd(lane) => return false,
            Need::Only if self.follows_another() => self.firsts.next().await,
            Need::Spare => self.spares.next().await,
            Need::Only | Need::Extra => return false,
        }
        true
    }

    fn follows_another(&self) -> bool {
        let now = Instant::now();
        (self.last.lock().replace(now)).is_some_and(|last| now < last + RENEWAL_BEAT)
    }
}
