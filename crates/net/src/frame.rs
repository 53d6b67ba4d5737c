//! The framing of a link: a big-endian 32-bit length, then that many bytes. Two lengths stand for ping and pong.

use std::io;

use bytes::{Buf, BufMut, Bytes};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

/// Room for the registry's whole state in one message: a view of up to 75 MiB, which a recovery keeps twice.
pub const MAX_FRAME_BYTES: usize = 256 << 20;

pub(crate) const HEADER_BYTES: usize = 4;
/// The most that one TLS record holds.
pub(crate) const RECORD_BYTES: usize = 16 << 10;

const PING: u32 = u32::MAX;
const PONG: u32 = u32::MAX - 1;

/// A message. Its middle may be shared with other messages, as a block is among a relay's children.
pub type Parts = [Bytes; 3];

pub(crate) fn whole(message: Bytes) -> Parts {
    [message, Bytes::new(), Bytes::new()]
}

pub(crate) fn len(message: &Parts) -> usize {
    message.iter().map(Bytes::len).sum()
}

#[derive(Debug)]
pub(crate) enum Frame<Body = Parts> {
    Ping,
    Pong,
    Message(Body),
}

impl Frame {
    /// Does not flush. A message must be at most [`MAX_FRAME_BYTES`].
    pub(crate) async fn write(&self, writer: &mut (impl AsyncWrite + Unpin)) -> io::Result<()> {
        match self {
            Self::Ping => writer.write_u32(PING).await,
            Self::Pong => writer.write_u32(PONG).await,
            Self::Message(body) => {
                let header = (len(body) as u32).to_be_bytes();
                let [first, middle, last] = body.each_ref().map(|part| &part[..]);
                let mut all = Buf::chain(Buf::chain(&header[..], first), Buf::chain(middle, last));
                writer.write_all_buf(&mut all).await
            }
        }
    }
}

/// Reads a header. A message's body, of the length returned, comes next.
pub(crate) async fn read_header(reader: &mut (impl AsyncRead + Unpin)) -> io::Result<Frame<usize>> {
    match reader.read_u32().await? {
        PING => Ok(Frame::Ping),
        PONG => Ok(Frame::Pong),
        length if length as usize <= MAX_FRAME_BYTES => Ok(Frame::Message(length as usize)),
        _ => Err(io::Error::other("a frame is over the size limit")),
    }
}

/// Appends the next piece of a body to `body`, and returns its size. Memory grows only as bytes arrive.
pub(crate) async fn read_piece(
    reader: &mut (impl AsyncRead + Unpin),
    remaining: usize,
    body: &mut Vec<u8>,
) -> io::Result<usize> {
    let most = remaining.min(RECORD_BYTES);
    body.reserve(most);
    match reader.read_buf(&mut body.limit(most)).await? {
        0 => Err(io::ErrorKind::UnexpectedEof.into()),
        size => Ok(size),
    }
}
