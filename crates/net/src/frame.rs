//! The framing of a link: a big-endian 32-bit length, then that many bytes. Two lengths stand for ping and pong.

use std::io;

use bytes::Bytes;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

/// Room for the registry's whole state in one message.
pub const MAX_FRAME_BYTES: usize = 64 << 20;

pub(crate) const HEADER_BYTES: usize = 4;
/// The most that one TLS record holds.
pub(crate) const RECORD_BYTES: usize = 16 << 10;

const PING: u32 = u32::MAX;
const PONG: u32 = u32::MAX - 1;

#[derive(Debug)]
pub(crate) enum Frame<Body = Bytes> {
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
                writer.write_u32(body.len() as u32).await?;
                writer.write_all(body).await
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
    let (start, size) = (body.len(), remaining.min(RECORD_BYTES));
    body.resize(start + size, 0);
    reader.read_exact(&mut body[start..]).await
}
