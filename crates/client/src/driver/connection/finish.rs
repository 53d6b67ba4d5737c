//! What a session that has been opened in datagrams needs until its node has let it in.
//!
//! Any of their datagrams may be lost, and a request may overtake the finish.

use std::{io, time::Duration};

use kedge_core::frames::{
    self, Reply, ReplyFrame,
    datagram::{
        DATAGRAM_BYTES,
        opening::{Knock, Told},
    },
};
use tokio::{sync::oneshot, time::Instant};

use super::carrier::Carrier;
use crate::surroundings::Handshake;

/// A node has judged a finish by then, or has not had it.
const JUDGED_WITHIN: Duration = Duration::from_secs(2);
/// Besides the time that the welcome took.
const SLACK: Duration = Duration::from_millis(20);

pub(super) struct Finish {
    knock: Knock,
    /// Until the first flush.
    handshake: Option<Box<dyn Handshake>>,
    patience: Duration,
    sent: Instant,
    /// The node has said which app the client is.
    pub is_greeted: bool,
    /// Until then a reset may only mean that a request came too early.
    pub ends: Instant,
    /// One has.
    pub was_reset: bool,
    pub ruling: Option<oneshot::Sender<Vec<u8>>>,
}

impl Finish {
    pub fn new(knock: Knock, handshake: Box<dyn Handshake>, took: Duration) -> Self {
        Self {
            knock,
            handshake: Some(handshake),
            patience: 2 * took + SLACK,
            sent: Instant::now(),
            is_greeted: false,
            ends: Instant::now() + JUDGED_WITHIN,
            was_reset: false,
            ruling: None,
        }
    }

    /// The first time it takes these frames along, if they are few. It goes again before later ones, once it seems lost.
    pub fn send(&mut self, frames: &mut Vec<u8>, carrier: &mut Carrier) -> io::Result<()> {
        if let Some(mut handshake) = self.handshake.take() {
            let taken = (frames.len() <= DATAGRAM_BYTES).then(|| std::mem::take(frames));
            if !self
                .knock
                .load(handshake.finish(&taken.unwrap_or_default()))
            {
                return Err(io::ErrorKind::Unsupported.into());
            }
        } else if self.is_greeted || frames.is_empty() || self.sent.elapsed() < self.patience {
            return Ok(());
        }
        self.sent = Instant::now();
        carrier.send_all(&self.knock.datagrams())
    }

    pub fn is_declined_by(&mut self, datagram: &[u8]) -> bool {
        !self.is_greeted && self.knock.hear(datagram) == Some(Told::Declined)
    }

    /// Whether these replies count. † Those that come before the app's name could be taken for another app's.
    pub fn admits(&mut self, mut replies: &[u8]) -> bool {
        while !self.is_greeted
            && let Ok(Some((frame, length))) = frames::decode::<ReplyFrame>(replies)
        {
            if matches!((frame.id, frame.reply), (0, Reply::Status(_))) {
                (self.is_greeted, self.ends) = (true, Instant::now() + SLACK);
            }
            replies = &replies[length..];
        }
        self.is_greeted
    }
}
