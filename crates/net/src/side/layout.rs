//! Which bytes of a link's stream a side connection carries. It greets with the link's token and the offset of its
//! first piece, and then sends that piece and every 64th after it.

use std::time::Duration;

/// TLS begins with 22.
pub(crate) const FIRST_BYTE: u8 = b'S';
/// Together their first windows hold most of a megabyte.
pub(super) const SIDES: usize = 64;
/// Windows count packets, so a run of small messages must soon move on to the next connection.
pub(super) const PIECE_BYTES: usize = 4 << 10;
/// Of one backlog. It is as much as a term's first window admits.
pub(super) const MAX_COPIED_BYTES: usize = 4 << 20;
/// No side connection lasts longer.
pub(super) const LIFETIME: Duration = Duration::from_secs(3);

/// From the link's TLS session. Whoever overhears it can break the link, as he could anyway, and do no more.
pub(crate) type Token = [u8; 16];

pub(super) fn greeting(token: &Token, first: u64) -> Vec<u8> {
    [&[FIRST_BYTE][..], token, &first.to_be_bytes()].concat()
}

/// Where the stream's byte at `offset` is among those of the connection that begins at `first`, and how many more of
/// its piece there are from there.
pub(super) fn place(first: u64, offset: u64) -> Option<(usize, usize)> {
    let since = usize::try_from(offset.checked_sub(first)?).ok()?;
    let (lap, within) = (since / (SIDES * PIECE_BYTES), since % (SIDES * PIECE_BYTES));
    (within < PIECE_BYTES).then(|| (lap * PIECE_BYTES + within, PIECE_BYTES - within))
}
