//! A long reply of which only a part has come. On a narrow link it is not late, and a copy would only slow it.

use std::time::Duration;

use kedge_core::wire;
use tokio::time::Instant;

/// Longer than any one secret's.
const LONG_BYTES: usize = 96 << 10;
/// TCP repairs a loss sooner.
const STUCK: Duration = Duration::from_millis(500);

#[derive(Clone, Copy)]
pub(in crate::driver) struct Arrival {
    pub began: Instant,
    pub moved: Instant,
    bytes: usize,
    length: usize,
}

impl Arrival {
    /// `part` is the start of a frame, and `before` what was known of that frame.
    pub fn of(part: &[u8], before: Option<Self>, now: Instant) -> Option<Self> {
        let (length, body) = part.split_first_chunk()?;
        let (length, bytes) = (u32::from_le_bytes(*length) as usize, body.len());
        let moved = before
            .filter(|it| it.bytes == bytes)
            .map_or(now, |it| it.moved);
        let began = before.map_or(now, |it| it.began);
        (length > LONG_BYTES).then_some(Self {
            began,
            moved,
            bytes,
            length,
        })
    }

    /// At its pace so far. `None` if it has stopped.
    pub fn ends(&self, now: Instant) -> Option<Instant> {
        let whole = (now - self.began).mul_f32(self.length as f32 / self.bytes.max(1) as f32);
        (now - self.moved < STUCK).then_some(self.began + whole)
    }

    pub fn answers(part: &[u8], id: u64) -> bool {
        part[size_of::<u32>()..].starts_with(&wire::encode(&id))
    }
}
