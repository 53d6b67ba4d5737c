//! What all strangers together may make a server hold. Anyone can open thousands of links, so a limit for each link
//! is not enough.

use std::{
    collections::VecDeque,
    sync::{Arc, Weak},
};

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_util::sync::CancellationToken;

use crate::frame::RECORD_BYTES;

/// Delivered and not yet handled. Decoded, a message can take sixty times its bytes.
const UNHANDLED_BYTES: usize = 1 << 20;
/// Messages of more than one record that are being read. Beyond this the oldest one's link is closed, so slow senders
/// keep nobody out.
const MAX_LARGE: usize = 32;

/// A message's part of the strangers' allowance. Keep it until the message has been handled.
#[derive(Debug, Default)]
pub struct Charge {
    _permit: Option<OwnedSemaphorePermit>,
}

pub(crate) struct Strangers {
    unhandled: Arc<Semaphore>,
    large: Mutex<VecDeque<Weak<CancellationToken>>>,
}

impl Strangers {
    pub(crate) fn new() -> Self {
        Self {
            unhandled: Arc::new(Semaphore::new(UNHANDLED_BYTES)),
            large: Mutex::default(),
        }
    }

    /// Makes room to read a message from `link`, for as long as the result is kept.
    pub(crate) fn make_room(
        &self,
        bytes: usize,
        link: &CancellationToken,
    ) -> Option<Arc<CancellationToken>> {
        let place = (bytes > RECORD_BYTES).then(|| Arc::new(link.clone()))?;
        let mut large = self.large.lock();
        large.retain(|other| other.strong_count() > 0);
        if large.len() == MAX_LARGE
            && let Some(oldest) = large.pop_front().and_then(|oldest| oldest.upgrade())
        {
            oldest.cancel();
        }
        large.push_back(Arc::downgrade(&place));
        Some(place)
    }

    /// Only for a message that has arrived whole, so that no sender can sit on the allowance.
    pub(crate) async fn charge(&self, bytes: usize) -> Charge {
        let bytes = bytes.min(UNHANDLED_BYTES) as u32;
        let permit = self.unhandled.clone().acquire_many_owned(bytes).await;
        Charge {
            _permit: permit.ok(),
        }
    }
}
